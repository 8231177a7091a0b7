//! The settlement contract, as an Ethereum node shows it.
//!
//! A certificate is as valid at the end of the block in which it was posted as it ever will be. So
//! that block's state decides, and so does the state of any block after it.

use larkspur_relay::{Address, Ethereum, Quantity};
use larkspur_runtime::system_time;
use larkspur_settlement::{Hash, NitroCertificate, Receipt, abi};
use larkspur_text::json::Hex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::failure::Failure;

/// A node whose latest block is older than this may have missed a relay.
const HEAD_AGE_MAX_S: u64 = 300;

const NO_CONTRACT: Failure =
    Failure::NotNow("the Ethereum node shows no settlement contract there");

/// How deep in Ethereum a root must be before a certificate quotes it. If its block is replaced after
/// that, the batch counts as empty.
///
/// A lesser depth makes a store up to 19 minutes shorter (derived). The default is the greatest, because
/// the others can lose a batch. Use them only on a chain that never replaces a block, or in a test. See
/// journal/nitro.md.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Depth {
    /// In a block that is final.
    #[default]
    Finalized,
    /// In a block that is justified.
    Safe,
    /// In any block.
    Latest,
}

#[derive(Deserialize)]
struct Block {
    hash: Hex<32>,
    number: Quantity,
    timestamp: Quantity,
}

/// The contract that a Nitro chain's disputes call.
pub struct Contract {
    /// A node of the chain that it is on, which is trusted as Nitro trusts its own.
    pub ethereum: Ethereum,
    /// Its address.
    pub address: Address,
    /// What a store waits for.
    pub depth: Depth,
}

pub(crate) fn unix_s() -> u64 {
    system_time().0 / 1_000_000
}

fn at_hash(block: Hash) -> Value {
    json!({ "blockHash": Hex(block) })
}

impl Contract {
    /// Whether it can take no more roots, because its newest term has expired.
    pub(crate) async fn has_expired(&self) -> Result<bool, Failure> {
        let answer = self.call(abi::newest_term(), json!(Depth::Latest)).await?;
        Ok(abi::parse_newest_term(&answer).map_err(|_| NO_CONTRACT)?.expiry <= unix_s())
    }

    /// The receipt of `slot`, if that is deep enough for a certificate.
    pub(crate) async fn deep_receipt(&self, slot: u64) -> Result<Option<Receipt>, Failure> {
        self.receipt(slot, json!(self.depth)).await
    }

    /// Whether `certificate`, which was posted in `block`, is valid for good. If not, it is invalid for good.
    pub(crate) async fn judge(
        &self,
        certificate: &NitroCertificate,
        block: Hash,
    ) -> Result<bool, Failure> {
        let slot = certificate.proof.slot();
        // A poster reads its batch back before it posts it, and then names no block.
        if block == Hash::default() && certificate.is_valid(self.deep_receipt(slot).await?) {
            return Ok(true);
        }
        // A node must show that it has the block, and not merely fail to object to its hash.
        if self.number_in_chain(block).await?.is_some() {
            let then = self.ethereum.call(self.address.0, abi::receipt(slot), at_hash(block)).await;
            if let Ok(Ok(receipt)) = then.as_deref().map(abi::parse_receipt) {
                return Ok(certificate.is_valid(receipt));
            }
        }
        // Most nodes keep the state of only the last blocks, which reach back to the final one.
        let finalized = self.block(json!(Depth::Finalized)).await?;
        let receipt = self.receipt(slot, at_hash(finalized.hash.0)).await?;
        let is_later = |number| number > finalized.number.0;
        if receipt.is_none() && self.number_in_chain(block).await?.is_none_or(is_later) {
            return Err(Failure::NotNow(
                "the Ethereum node cannot show the batch's block as final",
            ));
        }
        Ok(certificate.is_valid(receipt))
    }

    /// What the contract would say of `certificate` in a dispute now.
    pub(crate) async fn judge_now(&self, certificate: &NitroCertificate) -> Result<bool, Failure> {
        let head = self.block(json!(Depth::Latest)).await?;
        let receipt = self.receipt(certificate.proof.slot(), at_hash(head.hash.0)).await?;
        match certificate.is_valid(receipt) {
            false if unix_s().saturating_sub(head.timestamp.0) > HEAD_AGE_MAX_S => {
                Err(Failure::NotNow("the Ethereum node is behind"))
            }
            is_valid => Ok(is_valid),
        }
    }

    /// The number of `block`, if it is on the chain that the node follows.
    async fn number_in_chain(&self, block: Hash) -> Result<Option<u64>, Failure> {
        let found = self.ethereum.request("eth_getBlockByHash", json!([Hex(block), false])).await?;
        let Some(Block { number: Quantity(number), .. }) = found else { return Ok(None) };
        Ok((self.block(json!(format!("{number:#x}"))).await?.hash.0 == block).then_some(number))
    }

    /// The block with this number or tag.
    async fn block(&self, name: Value) -> Result<Block, Failure> {
        let found =
            self.ethereum.request::<Option<Block>>("eth_getBlockByNumber", json!([name, false]));
        found.await?.ok_or(Failure::NotNow("the Ethereum node does not have that block"))
    }

    async fn receipt(&self, slot: u64, block: Value) -> Result<Option<Receipt>, Failure> {
        abi::parse_receipt(&self.call(abi::receipt(slot), block).await?).map_err(|_| NO_CONTRACT)
    }

    async fn call(&self, data: Vec<u8>, block: Value) -> Result<Vec<u8>, Failure> {
        Ok(self.ethereum.call(self.address.0, data, block).await?)
    }
}
