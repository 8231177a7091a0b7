//! What is read of Ethereum's blocks, and what it means that a node fails.

use larkspur_relay::{Ethereum, EthereumError, Quantity};
use larkspur_runtime::system_time;
use larkspur_settlement::Hash;
use larkspur_settlement::abi::validator;
use larkspur_text::json::Hex;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Ethereum has given no answer to rely on. The text is fixed, so it never repeats a node's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CannotTell(pub &'static str);

impl From<EthereumError> for CannotTell {
    fn from(error: EthereumError) -> Self {
        if let EthereumError::Refused { data, .. } = &error
            && let Some(meaning) = validator::parse_refusal(data)
        {
            return Self(meaning);
        }
        tracing::warn!(%error, "cannot read the Nitro chain's contracts");
        Self("the Ethereum node gives no answer; the gateway's log says why")
    }
}

/// The newest block of some kind.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Tag {
    Finalized,
    Latest,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Block {
    pub hash: Hex<32>,
    pub parent_hash: Hex<32>,
    pub number: Quantity,
    pub timestamp: Quantity,
    /// Only an Arbitrum chain's blocks have this.
    l1_block_number: Option<IgnoredAny>,
}

impl Block {
    pub async fn with_tag(ethereum: &Ethereum, tag: Tag) -> Result<Self, CannotTell> {
        Self::usable(ethereum.request("eth_getBlockByNumber", json!([tag, false])).await?)
    }

    pub async fn with_hash(ethereum: &Ethereum, hash: Hash) -> Result<Self, CannotTell> {
        let found: Option<Self> =
            ethereum.request("eth_getBlockByHash", json!([Hex(hash), false])).await?;
        Self::usable(found.filter(|block| block.hash.0 == hash))
    }

    /// The parameter that has a call run at this block's state.
    pub fn state(&self) -> Value {
        json!({ "blockHash": self.hash })
    }

    fn usable(found: Option<Self>) -> Result<Self, CannotTell> {
        match found {
            // The hashes that a contract sees there can be foreseen, and with them a certificate's anchor.
            Some(Self { l1_block_number: Some(_), .. }) => Err(CannotTell(
                "`gateway.nitro.ethereum` is a node of an Arbitrum chain, where a posted batch could turn valid later",
            )),
            block => block.ok_or(CannotTell("the Ethereum node does not have that block")),
        }
    }
}

pub(crate) fn unix_s() -> u64 {
    system_time().0 / 1_000_000
}
