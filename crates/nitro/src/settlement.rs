//! The settlement contract in which batches are stored now. Nothing that is read here judges a batch.

use larkspur_relay::{Address, Ethereum, View};
use larkspur_settlement::abi::{self, NewestTerm};
use larkspur_settlement::{Receipt, Term};
use serde_json::json;

use crate::ethereum::{Block, CannotTell, Tag};
use crate::failure::Failure;
use crate::rollup::Rollup;

const NO_CONTRACT: CannotTell = CannotTell("the Ethereum node shows no settlement contract there");

pub(crate) struct Settlement<'a> {
    ethereum: &'a Ethereum,
    address: Address,
}

impl<'a> Settlement<'a> {
    /// The newest of those that the validator contract of `rollup` lists.
    pub async fn newest(rollup: &'a Rollup) -> Result<Self, Failure> {
        let address = rollup.newest_settlement().await?;
        let none = Failure::Fallback("the validator contract lists no settlement contract yet");
        Ok(Self { ethereum: &rollup.ethereum, address: address.ok_or(none)? })
    }

    /// Its newest term. It fails with a fallback if that has expired.
    pub async fn open_term(&self) -> Result<NewestTerm, Failure> {
        let head = Block::with_tag(self.ethereum, Tag::Latest).await?;
        // A node that lacks the head can show an open term. Only the head's own state shows an expiry.
        for state in [json!(Tag::Latest), head.state()] {
            let answer = self.ethereum.call(self.address.0, abi::newest_term(), state).await;
            let answer = answer.map_err(CannotTell::from)?;
            let newest = abi::parse_newest_term(&answer).map_err(|_| NO_CONTRACT)?;
            if head.timestamp.0 < newest.expiry {
                return Ok(newest);
            }
        }
        Err(Failure::Fallback("the contract's last term has expired"))
    }

    /// Whether it is known to take no more roots of `term`.
    pub async fn has_passed(&self, term: &Term) -> bool {
        let view = View::latest(self.ethereum, self.address).await;
        view.is_ok_and(|view| view.refusal_of(term).is_some())
    }

    /// Its receipt of `slot`, as of the block with this `tag`.
    pub async fn receipt(&self, slot: u64, tag: Tag) -> Result<Option<Receipt>, CannotTell> {
        let answer = self.ethereum.call(self.address.0, abi::receipt(slot), json!(tag)).await?;
        abi::parse_receipt(&answer).map_err(|_| NO_CONTRACT)
    }
}
