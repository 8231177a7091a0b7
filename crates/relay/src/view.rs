//! The contract as of one block, and which of the blocks that were read have been replaced.
//!
//! Two calls to one URL may reach two nodes. So each read names its block by hash, and fails at a
//! node that lacks it.

use std::collections::BTreeMap;

use larkspur_settlement::abi::{self, NewestTerm};
use larkspur_settlement::{Refusal, Term};
use larkspur_text::json::{Data, Hex};
use serde_json::{Value, json};

use crate::ethereum::{Address, Block, Ethereum};
use crate::report::{Item, RelayError, Result};

/// How many heads are remembered. After a deeper reorganisation everything is read again.
const HEADS_MAX: usize = 256;

/// A deployed contract.
#[derive(Clone, Copy)]
pub(crate) struct Contract<'a> {
    pub ethereum: &'a Ethereum,
    pub address: Address,
}

/// The terms whose certificates the contract takes after one block.
pub struct View {
    pub(crate) block: Block,
    pub(crate) newest: NewestTerm,
    /// The number of its first term. A contract that keeps only its last two terms does not tell.
    pub(crate) first_number: Option<u64>,
}

impl View {
    /// The contract at `address` as of the latest block.
    pub async fn latest(ethereum: &Ethereum, address: Address) -> Result<Self> {
        Contract { ethereum, address }.view(ethereum.block("latest").await?).await
    }

    /// Why the contract will take no more roots of `term`, if that is before its newest.
    pub fn refusal_of(&self, term: &Term) -> Option<Refusal> {
        if term.number >= self.newest.number {
            None
        } else if term.number < self.first_number.unwrap_or(self.newest.number - 1) {
            Some(Refusal::UnknownTerm)
        } else {
            (term.expiry <= self.block.timestamp.0).then_some(Refusal::Expired)
        }
    }
}

impl Contract<'_> {
    pub async fn view(&self, block: Block) -> Result<View> {
        let parse = |answer: &[u8]| {
            abi::parse_newest_term(answer)
                .and_then(|term| Ok((term, abi::parse_first_number(answer)?)))
        };
        let (newest, first_number) = self.read(abi::newest_term(), block.state(), parse).await?;
        Ok(View { block, newest, first_number })
    }

    pub async fn newest_term(&self, state: Value) -> Result<NewestTerm> {
        self.read(abi::newest_term(), state, abi::parse_newest_term).await
    }

    pub async fn has_root(&self, slot: u64, block: &Block) -> Result<bool> {
        Ok(self.read(abi::receipt(slot), block.state(), abi::parse_receipt).await?.is_some())
    }

    /// Whether the node expects `item` to be in the next block. Not every node can tell.
    pub async fn is_pending(&self, item: Item) -> bool {
        let ask = async |call| {
            self.ethereum.call(self.address.0, call, json!("pending")).await.unwrap_or_default()
        };
        match item {
            Item::Root(slot) => {
                matches!(abi::parse_receipt(&ask(abi::receipt(slot)).await), Ok(Some(_)))
            }
            Item::Handover(term) => abi::parse_newest_term(&ask(abi::newest_term()).await)
                .is_ok_and(|newest| newest.number > term),
        }
    }

    pub async fn read<T, E>(
        &self,
        call: Vec<u8>,
        state: Value,
        parse: fn(&[u8]) -> Result<T, E>,
    ) -> Result<T> {
        let call = json!([{ "to": self.address, "data": Data(call) }, state]);
        let Data(answer) = self.ethereum.request_with_retries("eth_call", call).await?;
        parse(&answer).map_err(|_| RelayError::NoContract(self.address))
    }
}

/// The hashes of the latest blocks that a relay has read, by number. Each is an ancestor of the next.
#[derive(Default)]
pub(crate) struct Heads(BTreeMap<u64, Hex<32>>);

impl Heads {
    /// Moves to `head`, and gives the number of the last block read so far that is on its chain.
    /// What was read at any later block may no longer be true.
    pub async fn follow(&mut self, ethereum: &Ethereum, head: &Block) -> Result<Option<u64>> {
        let mut shared = None;
        for (&number, &known) in self.0.range(..=head.number.0).rev() {
            let hash = match head.number.0 - number {
                0 => head.hash,
                1 => head.parent_hash,
                _ => ethereum.block(&format!("{number:#x}")).await?.hash,
            };
            if hash == known {
                shared = Some(number);
                break;
            }
        }
        self.0.retain(|&number, _| Some(number) <= shared);
        // With the parent known, an answer from a node that is one block behind undoes little.
        self.0.extend(head.number.0.checked_sub(1).map(|number| (number, head.parent_hash)));
        self.0.insert(head.number.0, head.hash);
        while self.0.len() > HEADS_MAX {
            self.0.pop_first();
        }
        Ok(shared)
    }
}
