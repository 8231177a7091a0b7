//! The validator contract that a Nitro chain's prover asks, found from the chain's bridge.
//!
//! Invariant: [`Invalid`] is made in one place, from the answer to one call. Any two calls may reach two
//! nodes of a pool, so the contract checks in that call all that its answer rests on: that the prover
//! names it, that the bridge has the batch, and that the state descends from the batch's block. A wrong
//! answer to any other call can only make that one fail.
//!
//! Invariant: no reorganisation can change a verdict that is given. Nitro notices one only by the bridge's
//! accumulators, and two blocks of one Ethereum slot can have the same batch, with and without its root.

use larkspur_relay::{Address, Ethereum, EthereumError, provers_contract};
use larkspur_settlement::Hash;
use larkspur_settlement::abi::validator;
use larkspur_text::json::Hex;
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::calls::MESSAGE_HEAD_BYTES;
use crate::ethereum::{Block, CannotTell, Tag};

const NO_VALIDATOR: CannotTell = CannotTell(
    "the Ethereum node shows no validator contract at the prover of `gateway.nitro.bridge`; \
    see `larkspurd settlement deploy-validator`",
);
const NOT_FINAL: CannotTell =
    CannotTell("the verdict on the batch could still change, until its block is final");

/// The validator contract's word that a batch has been posted, and will never be valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Invalid(());

/// What holds of a posted batch for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Valid,
    Invalid(Invalid),
}

/// A Nitro chain's contracts on Ethereum.
pub struct Rollup {
    pub(crate) ethereum: Ethereum,
    bridge: Address,
    /// Where the prover's contract was last found. That is only a hint, which each call checks.
    validator: Mutex<Option<Address>>,
}

impl Rollup {
    /// The chain that has this `bridge`, as the nodes behind one URL show it.
    pub fn new(ethereum: Ethereum, bridge: Address) -> Self {
        Self { ethereum, bridge, validator: Mutex::default() }
    }

    /// Judges the sequencer `message` that is said to be the `batch` with this number, posted in `block`.
    pub(crate) async fn judge(
        &self,
        batch: u64,
        block: Hash,
        message: &[u8],
    ) -> Result<Verdict, CannotTell> {
        let block = Block::with_hash(&self.ethereum, block).await?;
        let is_valid = self.is_valid_from(&block, batch, message).await?;
        // A store waits until its certificate is valid in a final block, so only other batches wait here.
        let certificate = &message[MESSAGE_HEAD_BYTES..];
        if !(is_valid && self.is_valid(certificate, json!(Tag::Finalized)).await == Ok(true)) {
            let finalized = Block::with_tag(&self.ethereum, Tag::Finalized).await?;
            if finalized.number.0 < block.number.0
                || self.is_valid_from(&finalized, batch, message).await? != is_valid
            {
                return Err(NOT_FINAL);
            }
        }
        Ok(if is_valid { Verdict::Valid } else { Verdict::Invalid(Invalid(())) })
    }

    /// Whether the posted `batch` is valid on the chain of `block`. It fails unless the bridge has `message` there.
    async fn is_valid_from(
        &self,
        block: &Block,
        batch: u64,
        message: &[u8],
    ) -> Result<bool, CannotTell> {
        let call = |ancestor| validator::judge_batch(self.bridge.0, batch, message, ancestor);
        let number = block.number.0;
        // Most nodes keep the state of only the last blocks. Any later one gives the same verdict.
        let calls = [
            (call((number.saturating_sub(1), block.parent_hash.0)), block.state()),
            (call((number, block.hash.0)), json!(Tag::Latest)),
        ];
        self.ask(&calls, validator::parse_verdict).await
    }

    /// Whether a dispute in this `state` would find `certificate` valid. One that is not may still become so.
    pub(crate) async fn is_valid(
        &self,
        certificate: &[u8],
        state: Value,
    ) -> Result<bool, CannotTell> {
        let call = validator::judge_certificate(self.bridge.0, certificate);
        self.ask(&[(call, state)], validator::parse_verdict).await
    }

    /// The settlement contract in which batches are stored now, if the chain has one.
    pub(crate) async fn newest_settlement(&self) -> Result<Option<Address>, CannotTell> {
        let call = (validator::newest_settlement(self.bridge.0), json!(Tag::Latest));
        let address = self.ask(&[call], validator::parse_address).await?;
        Ok((address != [0; 20]).then_some(Hex(address)))
    }

    /// The validator's answer to the first of `calls` that gets one. Each has its data and its state.
    async fn ask<T, E>(
        &self,
        calls: &[(Vec<u8>, Value)],
        parse: fn(&[u8]) -> Result<T, E>,
    ) -> Result<T, CannotTell> {
        let ask_at = async |validator: Address| {
            let mut failure = None;
            for (data, state) in calls {
                let answer = self.ethereum.call(validator.0, data.clone(), state.clone()).await;
                match answer.map(|answer| parse(&answer).ok()) {
                    Ok(Some(answer)) => return Ok(answer),
                    other => failure = other.err(),
                }
            }
            Err(match failure {
                // A contract reverts without data if it has no such function.
                Some(EthereumError::Refused { message, data })
                    if data.is_empty() && message.contains("revert") =>
                {
                    NO_VALIDATOR
                }
                failure => failure.map_or(NO_VALIDATOR, CannotTell::from),
            })
        };
        let known = *self.validator.lock();
        let failure = match known {
            Some(validator) => match ask_at(validator).await {
                Ok(answer) => return Ok(answer),
                Err(failure) => failure,
            },
            None => NO_VALIDATOR,
        };
        match provers_contract(&self.ethereum, self.bridge).await? {
            Some(validator) if Some(validator) != known => {
                *self.validator.lock() = Some(validator);
                ask_at(validator).await
            }
            _ => Err(failure),
        }
    }
}
