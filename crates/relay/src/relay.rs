//! Brings a gateway's certificates to the contract.
//!
//! A relay keeps no state. It asks the contract what that lacks before each transaction, so it goes on
//! after any restart, and two relays waste gas only if they send one certificate in the same block.
//!
//! The contract takes roots from its two newest terms. So a term's roots go before its handover, and
//! the term before is looked at again for certificates that came late.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use larkspur_rollup::commitment::Commitment;
use larkspur_settlement::abi::{self, NewestTerm};
use larkspur_settlement::{Certificate, PayloadProof, Refusal, Subject, Term};
use larkspur_text::json::{Data, Decimal, Hex};
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::ethereum::{Address, EthereumError, Quantity};
use crate::served::{ServedProof, ServedRoot, ServedTerm};
use crate::wallet::{Mined, Wallet};

/// How many slots one round looks at. After a restart there are two terms of them, and new ones must not wait for that.
const LOOKS_MAX: usize = 64;
/// The longest pause between two looks at a slot that has no certificate, or whose relay is not final.
const PAUSE_MAX: Duration = Duration::from_secs(60);

/// A gateway. Nothing but a deployment takes it at its word.
pub trait Source {
    /// The body at `/v1/settlement/PATH`.
    fn get(&self, path: &str) -> Result<Vec<u8>, Unserved>;
}

/// Why a gateway has not given something, in its own words.
#[derive(Debug, thiserror::Error)]
pub enum Unserved {
    /// It may have it later.
    #[error("{0}")]
    NotYet(String),
    /// It never will.
    #[error("{0}")]
    Never(String),
    /// It could not answer.
    #[error("{0}")]
    Failed(String),
}

/// Why a relay has not done all that it was to.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum RelayError {
    #[error(transparent)]
    Gateway(#[from] Unserved),
    #[error(transparent)]
    Ethereum(#[from] EthereumError),
    #[error("the gateway gave a wrong answer")]
    WrongAnswer,
    #[error("there is no settlement contract at {0}")]
    NoContract(Address),
    #[error("the gateway's term {0} has the ID {1}, and not {2}")]
    OtherTerm(u64, Hex<32>, Hex<32>),
    #[error(
        "the contract has halted for good, since its term {0} has expired with no handover; deploy a new one"
    )]
    Expired(u64),
    #[error("the contract refuses {0}: {1}")]
    Refused(Item, Refusal),
}

type Result<T, E = RelayError> = std::result::Result<T, E>;

/// What one transaction relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item {
    /// The root of this slot.
    Root(u64),
    /// The successor of this term.
    Handover(u64),
}

impl fmt::Display for Item {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Root(slot) => write!(f, "the root of slot {slot}"),
            Self::Handover(term) => write!(f, "the handover of term {term}"),
        }
    }
}

fn get<T: DeserializeOwned>(source: &dyn Source, path: &str) -> Result<T> {
    serde_json::from_slice(&source.get(path)?).map_err(|_| RelayError::WrongAnswer)
}

/// Makes a contract that trusts the term `number`, or else the current one, and gives that term too.
/// It must have the ID `expected`, if that is given.
pub async fn deploy(
    wallet: &Wallet,
    source: &dyn Source,
    number: Option<u64>,
    expected: Option<Hex<32>>,
) -> Result<(Term, Mined)> {
    let name = number.map_or("current".into(), |number| number.to_string());
    let ServedTerm { encoding, .. } = get(source, &format!("terms/{name}"))?;
    let term = Term::from_bytes(&encoding.0).map_err(|_| RelayError::WrongAnswer)?;
    if let Some(expected) = expected.filter(|expected| expected.0 != term.id().0) {
        return Err(RelayError::OtherTerm(term.number, Hex(term.id().0), expected));
    }
    if wallet.ethereum.latest_block().await?.timestamp.0 >= term.expiry {
        return Err(Unserved::Never(format!("term {} has expired", term.number)).into());
    }
    Ok((term, wallet.send(None, abi::create(&term)).await?))
}

/// A relay from one gateway to one contract.
pub struct Relay<'a> {
    wallet: &'a Wallet,
    source: &'a dyn Source,
    contract: Address,
    report: &'a dyn Fn(Item, Result<&Mined, Refusal>),
    looked_at: BTreeMap<u64, Look>,
}

/// When a slot was first looked at, and when it is next, unless it is done with.
struct Look {
    first: Instant,
    next: Option<Instant>,
}

impl<'a> Relay<'a> {
    /// A relay that tells `report` of each of its transactions, and of each root that it gives up.
    pub fn new(
        wallet: &'a Wallet,
        source: &'a dyn Source,
        contract: Address,
        report: &'a dyn Fn(Item, Result<&Mined, Refusal>),
    ) -> Self {
        Self { wallet, source, contract, report, looked_at: BTreeMap::new() }
    }

    /// One round of relaying every handover, and the root of each slot in which the gateway has confirmed a put.
    pub async fn catch_up(&mut self) -> Result<()> {
        loop {
            let (newest, served) = self.newest_term().await?;
            let mut slots = served.slots_with_puts;
            if let Some(before) = newest.number.checked_sub(1) {
                match get::<ServedTerm>(self.source, &format!("terms/{before}")) {
                    Err(RelayError::Gateway(Unserved::NotYet(_))) => {}
                    earlier => slots = [earlier?.slots_with_puts, slots].concat(),
                }
            }
            let has_seen_all = self.try_roots(&slots).await?;
            let Some(handover) = served.handover.filter(|_| has_seen_all) else { return Ok(()) };
            self.submit(Item::Handover(newest.number), &handover).await?;
        }
    }

    /// Relays what the contract lacks to verify one payload, and has it do so. Gives the proof, and
    /// the gas of a transaction that did only that.
    pub async fn settle(&self, commitment: &Commitment) -> Result<(PayloadProof, u64)> {
        let ServedProof { proof, .. } = get(self.source, &format!("proofs/{commitment}"))?;
        let is_asked_for = |proof: &PayloadProof| {
            [proof.commitment(), Commitment::Keccak(proof.digest())].contains(commitment)
        };
        let proof = PayloadProof::from_bytes(&proof.0).ok().filter(is_asked_for);
        let proof = proof.ok_or(RelayError::WrongAnswer)?;
        if !self.has(Item::Root(proof.slot()), "latest").await? {
            let ServedRoot { term, certificate, .. } =
                get(self.source, &format!("slots/{}", proof.slot()))?;
            while let (newest, served) = self.newest_term().await?
                && newest.number < term.0
            {
                let item = Item::Handover(newest.number);
                let lacking = || Unserved::NotYet(format!("{item} has no certificate yet"));
                self.submit(item, &served.handover.ok_or_else(lacking)?).await?;
            }
            self.submit(Item::Root(proof.slot()), &certificate).await?;
        }
        let call = abi::verify_payload(&proof);
        if !self.view(call.clone(), "latest", abi::parse_bool).await? {
            return Err(RelayError::WrongAnswer);
        }
        let call = json!([{ "to": self.contract, "data": Data(call) }]);
        let Quantity(gas) = self.wallet.ethereum.request("eth_estimateGas", call).await?;
        Ok((proof, gas))
    }

    /// The contract's newest term, which must be the gateway's too, and alive.
    async fn newest_term(&self) -> Result<(NewestTerm, ServedTerm)> {
        // The time comes first, so that a handover in between cannot look like a halt.
        let Quantity(now) = self.wallet.ethereum.latest_block().await?.timestamp;
        let newest = self.view(abi::newest_term(), "latest", abi::parse_newest_term).await?;
        if now >= newest.expiry {
            return Err(RelayError::Expired(newest.number));
        }
        let served: ServedTerm = get(self.source, &format!("terms/{}", newest.number))?;
        if served.id.0 != newest.id.0 {
            return Err(RelayError::OtherTerm(newest.number, served.id, Hex(newest.id.0)));
        }
        Ok((newest, served))
    }

    /// Tries those of `slots` that are due, from the newest, and tells whether each has now had a try.
    async fn try_roots(&mut self, slots: &[Decimal<u64>]) -> Result<bool> {
        self.looked_at = self.looked_at.split_off(&slots.first().map_or(u64::MAX, |first| first.0));
        let now = Instant::now();
        let is_due = |slot: &u64| {
            self.looked_at.get(slot).is_none_or(|look| look.next.is_some_and(|next| next <= now))
        };
        let due = slots.iter().rev().map(|slot| slot.0).filter(is_due).take(LOOKS_MAX);
        for slot in Vec::from_iter(due) {
            let first = self.looked_at.get(&slot).map_or(now, |look| look.first);
            let next =
                (!self.try_root(slot).await?).then(|| now + PAUSE_MAX.min((now - first) / 4));
            self.looked_at.insert(slot, Look { first, next });
        }
        Ok(slots.iter().all(|slot| self.looked_at.contains_key(&slot.0)))
    }

    /// Relays the root of `slot` if that is needed and possible, and tells whether the slot is done
    /// with. One that has been relayed is so only once that is final, since Ethereum may reorganise.
    async fn try_root(&self, slot: u64) -> Result<bool> {
        let item = Item::Root(slot);
        if self.has(item, "latest").await? {
            return Ok(self.has(item, "finalized").await.unwrap_or(false));
        }
        let relayed = match get(self.source, &format!("slots/{slot}")) {
            Ok(ServedRoot { certificate, .. }) => self.submit(item, &certificate).await,
            Err(error) => Err(error),
        };
        match relayed {
            Ok(()) | Err(RelayError::Gateway(Unserved::NotYet(_))) => Ok(false),
            Err(RelayError::Gateway(Unserved::Never(_))) => Ok(true),
            Err(RelayError::Refused(_, Refusal::Taken)) => Ok(false),
            Err(RelayError::Refused(_, refusal)) => {
                (self.report)(item, Err(refusal));
                Ok(true)
            }
            Err(error) => Err(error),
        }
    }

    async fn submit(&self, item: Item, Data(certificate): &Data) -> Result<()> {
        let is_of_item = |certificate: &Certificate| match certificate.subject {
            Subject::Root { slot, .. } => item == Item::Root(slot),
            Subject::Handover(_) => item == Item::Handover(certificate.term.number),
        };
        let certificate = Certificate::from_bytes(certificate).ok().filter(is_of_item);
        let call = abi::submit(&certificate.ok_or(RelayError::WrongAnswer)?);
        match self.wallet.send(Some(self.contract), call).await {
            Ok(mined) => (self.report)(item, Ok(&mined)),
            // Another relay was quicker.
            Err(_) if self.has(item, "latest").await? => {}
            Err(EthereumError::Refused { data, .. })
                if let Some(refusal) = abi::parse_refusal(&data) =>
            {
                return Err(RelayError::Refused(item, refusal));
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    async fn has(&self, item: Item, block: &str) -> Result<bool> {
        Ok(match item {
            Item::Root(slot) => {
                self.view(abi::receipt(slot), block, abi::parse_receipt).await?.is_some()
            }
            Item::Handover(term) => {
                self.view(abi::newest_term(), block, abi::parse_newest_term).await?.number > term
            }
        })
    }

    async fn view<T, E>(
        &self,
        call: Vec<u8>,
        block: &str,
        parse: fn(&[u8]) -> Result<T, E>,
    ) -> Result<T> {
        let answer = self.wallet.ethereum.call(self.contract.0, call, json!(block)).await?;
        parse(&answer).map_err(|_| RelayError::NoContract(self.contract))
    }
}
