//! Relays what one payload needs: the handovers up to its term, and its slot's root.

use std::time::Duration;

use larkspur_rollup::commitment::Commitment;
use larkspur_settlement::{PayloadProof, Term, abi};
use larkspur_text::json::{Data, Decimal, Hex};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::attempts::certificate_of;
use super::{Concern, FOUND_WITHIN, POLL_EVERY, Relay};
use crate::ethereum::Quantity;
use crate::report::{Item, RelayError, Result, Unserved};
use crate::served::{ServedProof, ServedRoot, get, wait_for};

/// One publication of a payload, and the term that has certified it.
struct Publication {
    proof: PayloadProof,
    term: Term,
}

/// How far a payload has come.
enum Standing<'a> {
    /// The contract verifies this copy, for so much gas.
    Verified(&'a Publication, u64),
    /// The contract can take this copy's root, now or after handovers. With it comes the contract's newest term.
    Open(&'a Publication, u64),
    Hopeless(RelayError),
}

impl Relay<'_> {
    /// Relays what the contract lacks to verify one payload, and has it do so. Gives the proof, and
    /// the gas of a transaction that did only that. It ends if something keeps failing for `patience`.
    pub async fn settle(
        mut self,
        commitment: &Commitment,
        patience: Duration,
    ) -> Result<(PayloadProof, u64)> {
        if let Some(verified) = self.verify_by_receipt(commitment).await {
            return Ok(verified);
        }
        let (mut copies, mut lacking) = self.copies(commitment, patience).await?;
        self.started_at = Instant::now();
        let (mut untroubled_at, mut reached) = (Instant::now(), 0);
        loop {
            match self.standing(&copies).await {
                Ok(Standing::Verified(copy, gas)) => return Ok((copy.proof.clone(), gas)),
                Ok(Standing::Hopeless(error)) => {
                    // A payload that the contract can no longer take may just have been put again.
                    self.warn(Concern::Gateway, lacking.ok_or(error)?.to_string());
                    (copies, lacking) = self.copies(commitment, patience).await?;
                }
                Ok(Standing::Open(copy, progress)) => {
                    // The root fails until its term is reached, however much must be sent first.
                    if progress > reached {
                        (untroubled_at, reached) = (Instant::now(), progress);
                    }
                    self.goal = Some((copy.proof.slot(), copy.term.number));
                    self.roots.want(copy.proof.slot(), copy.term.expiry);
                    self.step().await?;
                }
                Err(error)
                    if !self.has_seen_contract
                        && self.started_at.elapsed() >= patience.min(FOUND_WITHIN) =>
                {
                    return Err(error);
                }
                Err(error) => self.warn(Concern::Ethereum, error.to_string()),
            }
            // The root of a copy that has been given up no longer matters.
            let is_aside = |concern: &Concern| matches!(concern, Concern::Item(Item::Root(slot)) if self.goal.is_some_and(|goal| goal.0 != *slot));
            match self.troubles.iter().find(|(concern, _)| !is_aside(concern)) {
                Some((_, trouble)) if untroubled_at.elapsed() >= patience => {
                    return Err(RelayError::TimedOut(trouble.clone()));
                }
                Some(_) => {}
                None => untroubled_at = Instant::now(),
            }
            sleep(POLL_EVERY / 2).await;
        }
    }

    /// The proof of a payload whose root the contract has already, and its gas. That root stands in for the
    /// certificate, which a gateway lacks if it never knew the term.
    async fn verify_by_receipt(&self, commitment: &Commitment) -> Option<(PayloadProof, u64)> {
        let Commitment::Generic(place, _) = commitment else { return None };
        let receipt =
            self.contract.read(abi::receipt(place.slot), json!("latest"), abi::parse_receipt);
        let root = Hex(receipt.await.ok()??.root);
        let served = get(self.source, format!("proofs/{commitment}?root={root}")).await.ok()?;
        let proof = proof_in(&served, commitment).ok()?;
        let gas = self.gas_to_verify(&proof, json!("latest")).await.ok()??;
        Some((proof, gas))
    }

    /// The gas with which the contract verifies `proof`, if it does so in this `state`.
    async fn gas_to_verify(&self, proof: &PayloadProof, state: Value) -> Result<Option<u64>> {
        let call = abi::verify_payload(proof);
        if !self.contract.read(call.clone(), state, abi::parse_bool).await? {
            return Ok(None);
        }
        let call = json!([{ "to": self.contract.address, "data": Data(call) }]);
        let Quantity(gas) =
            self.wallet.ethereum.request_with_retries("eth_estimateGas", call).await?;
        Ok(Some(gas))
    }

    /// The publications of a payload that the gateway can prove, and why it cannot prove some other yet.
    async fn copies(
        &self,
        commitment: &Commitment,
        patience: Duration,
    ) -> Result<(Vec<Publication>, Option<RelayError>)> {
        let served: ServedProof =
            wait_for(self.source, format!("proofs/{commitment}"), patience).await?;
        let mut copies = vec![self.copy(commitment, &served, patience).await?];
        let mut lacking = None;
        for Decimal(slot) in served.other_slots {
            let path = format!("proofs/{commitment}?slot={slot}");
            let copy = async {
                self.copy(commitment, &get(self.source, path).await?, Duration::ZERO).await
            };
            match copy.await {
                Ok(copy) => copies.push(copy),
                Err(RelayError::Gateway(Unserved::Never(_))) => {}
                Err(error) => lacking = Some(error),
            }
        }
        Ok((copies, lacking))
    }

    async fn copy(
        &self,
        commitment: &Commitment,
        served: &ServedProof,
        patience: Duration,
    ) -> Result<Publication> {
        let proof = proof_in(served, commitment)?;
        let root: ServedRoot =
            wait_for(self.source, format!("slots/{}", proof.slot()), patience).await?;
        Ok(Publication {
            term: certificate_of(Item::Root(proof.slot()), &root.certificate)?.term,
            proof,
        })
    }

    async fn standing<'c>(&mut self, copies: &'c [Publication]) -> Result<Standing<'c>> {
        let view = self.read_contract().await?;
        self.follow_chain(&view.block).await?;
        let (mut open, mut why_not) = (None, RelayError::WrongAnswer);
        for copy @ Publication { proof, term } in copies {
            if let Some(gas) = self.gas_to_verify(proof, view.block.state()).await? {
                return Ok(Standing::Verified(copy, gas));
            }
            if self.contract.has_root(proof.slot(), &view.block).await? {
                why_not = RelayError::WrongAnswer;
            } else if let Some(refusal) = view.refusal_of(term) {
                why_not = RelayError::Refused(Item::Root(proof.slot()), refusal);
            } else {
                open = open.or(Some(copy));
            }
        }
        Ok(open
            .map_or(Standing::Hopeless(why_not), |copy| Standing::Open(copy, view.newest.number)))
    }
}

/// Reads the proof that a gateway has given for `commitment`.
fn proof_in(served: &ServedProof, commitment: &Commitment) -> Result<PayloadProof> {
    let is_asked_for = |proof: &PayloadProof| {
        [proof.commitment(), Commitment::Keccak(proof.digest())].contains(commitment)
    };
    PayloadProof::from_bytes(&served.proof.0)
        .ok()
        .filter(is_asked_for)
        .ok_or(RelayError::WrongAnswer)
}
