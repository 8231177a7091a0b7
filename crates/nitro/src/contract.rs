//! The settlement contract, as an Ethereum node shows it.
//!
//! A certificate is as valid at the end of the block in which it was posted as it ever will be. So
//! that block's state decides, and so does the state of any block after it.
//!
//! A chain whose contract has expired goes on with another. Each batch is judged by the contract that
//! was in use at its block, so what a node was told of it never changes.

use std::time::Duration;

use larkspur_relay::{Address, Ethereum, Quantity, View};
use larkspur_runtime::system_time;
use larkspur_settlement::abi::{self, NewestTerm};
use larkspur_settlement::{Hash, NitroCertificate, Receipt, Term};
use larkspur_text::json::Hex;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::failure::Failure;

/// A node whose latest block is older than this may have missed a relay.
const HEAD_AGE_MAX_S: u64 = 300;
/// How long a node may take to show a new block. That allows for two missed ones.
const NEXT_BLOCK_WITHIN: Duration = Duration::from_secs(40);
/// A node must have so many blocks before a batch, a day's, to show that its anchor is no block's hash.
const HISTORY_BLOCKS: u64 = 7200;
/// A node counts as having dropped a block's state once it has failed to show that in so many rounds.
const STATE_ROUNDS: usize = 3;
/// The calls of a round. They follow each other, so a pool that takes turns gives them to several nodes.
const STATE_CALLS: usize = 4;
const STATE_PAUSE: Duration = Duration::from_millis(100);

const NO_CONTRACT: Failure =
    Failure::NotNow("the Ethereum node shows no settlement contract there");

const UNLISTED: &str = "`gateway.nitro.earlier` omits a contract that this gateway has served; list it, \
    or remove its file from `data_dir/nitro-contracts` if the chain never used it";

const BEHIND: Failure = Failure::NotNow("the Ethereum node is behind");
const NO_BLOCK: Failure = Failure::NotNow("the Ethereum node does not have that block");
const NOT_FINAL: Failure =
    Failure::NotNow("the Ethereum node cannot show the batch's block as final");

/// How deep in Ethereum a root is. A certificate quotes only a final one, since a root that is mined
/// again has another anchor, and the batch would then count as empty.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Depth {
    /// In a block that is final.
    Finalized,
    /// In any block.
    Latest,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Block {
    hash: Hex<32>,
    number: Quantity,
    timestamp: Quantity,
    /// Without it, any log may be in the block.
    logs_bloom: Option<Hex<256>>,
    /// Only an Arbitrum chain's blocks have this.
    l1_block_number: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct Log {
    address: Address,
}

/// A contract that the chain used before its present one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Earlier {
    /// Its address.
    pub contract: Address,
    /// The last Ethereum block whose batches it judges.
    pub last_block: u64,
}

/// The contract that a Nitro chain's disputes call.
pub struct Contract {
    /// A node of the chain that it is on, which is trusted as Nitro trusts its own.
    pub ethereum: Ethereum,
    /// Its address.
    pub address: Address,
    /// The contracts before it, in any order. It is `None` if the operator has not said whether there are any.
    pub earlier: Option<Vec<Earlier>>,
    /// Whether the gateway has served a contract that is neither this one nor in `earlier`. It is `None`
    /// if the gateway's notes have failed.
    pub has_unlisted: Option<bool>,
}

pub(crate) fn unix_s() -> u64 {
    system_time().0 / 1_000_000
}

fn at_hash(block: Hash) -> Value {
    json!({ "blockHash": Hex(block) })
}

fn at_number(number: u64) -> Value {
    json!(format!("{number:#x}"))
}

/// Logs that an unlisted contract may hold `certificate` valid, and gives the answer for that.
fn report_doubt(certificate: &NitroCertificate) -> Failure {
    const WHY: &str = "another settlement contract may hold the batch valid; list all of the chain's \
        earlier contracts in `gateway.nitro.earlier`, or set that to [] if it has had none";
    tracing::error!(slot = certificate.proof.slot(), anchor = %Hex(certificate.anchor), "{WHY}");
    Failure::NotNow(WHY)
}

impl Contract {
    /// Its newest term. It fails with a fallback if a batch that is posted now could not be valid.
    pub(crate) async fn open_term(&self) -> Result<NewestTerm, Failure> {
        if self.has_unlisted == Some(true) {
            return Err(Failure::Fallback(UNLISTED));
        }
        let head = self.block(json!(Depth::Latest)).await?;
        if self.in_use_at(head.number.0) != self.address {
            return Err(Failure::Fallback("the new contract is not in use yet"));
        }
        // A node that lacks the head can show an open term. Only the head's own state shows an expiry.
        for state in [json!(Depth::Latest), at_hash(head.hash.0)] {
            let answer = self.ethereum.call(self.address.0, abi::newest_term(), state).await?;
            let newest = abi::parse_newest_term(&answer).map_err(|_| NO_CONTRACT)?;
            if head.timestamp.0 < newest.expiry {
                return Ok(newest);
            }
        }
        Err(Failure::Fallback("the contract's last term has expired"))
    }

    /// Whether it is known to take no more roots of `term`.
    pub(crate) async fn has_passed(&self, term: &Term) -> bool {
        let view = View::latest(&self.ethereum, self.address).await;
        view.is_ok_and(|view| view.refusal_of(term).is_some())
    }

    /// Waits for a block that was made after this call, whose state so lacks nothing from before it.
    async fn next_block(&self) -> Result<Block, Failure> {
        let called_at = unix_s();
        let wait = async {
            loop {
                match self.block(json!(Depth::Latest)).await? {
                    head if head.timestamp.0 > called_at => return Ok(head),
                    _ => sleep(Duration::from_secs(1)).await,
                }
            }
        };
        timeout(NEXT_BLOCK_WITHIN, wait).await.unwrap_or(Err(BEHIND))
    }

    /// Its receipt of `slot` at this `depth`.
    pub(crate) async fn receipt_at(
        &self,
        slot: u64,
        depth: Depth,
    ) -> Result<Option<Receipt>, Failure> {
        self.receipt(self.address, slot, json!(depth)).await
    }

    /// Whether `certificate`, which was posted in `block`, is valid for good. If not, it is invalid for good.
    pub(crate) async fn judge(
        &self,
        certificate: &NitroCertificate,
        block: Hash,
    ) -> Result<bool, Failure> {
        let (slot, is_unposted) = (certificate.proof.slot(), block == Hash::default());
        // A poster reads its batch back before it posts it, and then names no block.
        if is_unposted && certificate.matches(self.receipt_at(slot, Depth::Finalized).await?) {
            return self.verdict_on_match(self.address, certificate).await;
        }
        // A node must show that it has the block, and not merely fail to object to its hash.
        let number = self.number_in_chain(block).await?;
        let address = number.map_or(self.address, |number| self.in_use_at(number));
        let receipt = match number {
            Some(number) => self.deciding_receipt(slot, block, number).await?,
            // A final receipt decides for any block, if it is known which contract's that must be.
            None if is_unposted || self.earlier().next().is_none() => {
                Some(self.receipt_at(slot, Depth::Finalized).await?.ok_or(NOT_FINAL)?)
            }
            None => return Err(NOT_FINAL),
        };
        let number = match is_unposted {
            true => Some(self.block(json!(Depth::Latest)).await?.number.0),
            false => number,
        };
        let is_valid = self.verdict(address, certificate, receipt, number).await?;
        if is_valid || is_unposted {
            return Ok(is_valid);
        }
        // The list may be wrong though no note shows it. A poster cannot add to the blocks before a deployment.
        let number = number.ok_or(NOT_FINAL)?;
        if self.is_deployed_after(address, block, number).await?
            && self.may_be_anothers(certificate, number).await?
        {
            return Err(report_doubt(certificate));
        }
        Ok(false)
    }

    /// Whether the node shows that `block`, which has this `number`, has no contract at `address`.
    ///
    /// That takes the block's state. A node that has dropped it must not let a poster stall the chain, and
    /// each client words that error differently. So only its persistence tells it from a passing fault.
    async fn is_deployed_after(
        &self,
        address: Address,
        block: Hash,
        number: u64,
    ) -> Result<bool, Failure> {
        let call_at = |state| self.ethereum.call(address.0, abi::newest_term(), state);
        for _ in 0..STATE_ROUNDS {
            for call in 0..STATE_CALLS {
                if call > 0 {
                    sleep(STATE_PAUSE).await;
                }
                if let Ok(answer) = call_at(at_hash(block)).await {
                    return Ok(answer.is_empty());
                }
            }
            // The failures count only if the node takes such a call right after them, and has the block.
            call_at(json!(Depth::Latest)).await?;
            self.block(at_number(number)).await?;
        }
        Ok(false)
    }

    /// What the contract would say of `certificate` in a dispute now.
    pub(crate) async fn judge_now(&self, certificate: &NitroCertificate) -> Result<bool, Failure> {
        self.judge_at(certificate, &self.block(json!(Depth::Latest)).await?).await
    }

    /// Like [`judge_now`](Self::judge_now), if the signers have certified the root. It may then be in a
    /// block that the node lacks, however recent its head.
    pub(crate) async fn judge_certified_now(
        &self,
        certificate: &NitroCertificate,
    ) -> Result<bool, Failure> {
        let (head, slot) = (self.block(json!(Depth::Latest)).await?, certificate.proof.slot());
        let is_valid = self.judge_at(certificate, &head).await?;
        if is_valid || self.receipt(self.address, slot, at_hash(head.hash.0)).await?.is_some() {
            return Ok(is_valid);
        }
        self.judge_at(certificate, &self.next_block().await?).await
    }

    /// What the contract would say of `certificate` in a dispute after `head`. A dispute may call an
    /// earlier contract only until that one's last block.
    async fn judge_at(
        &self,
        certificate: &NitroCertificate,
        head: &Block,
    ) -> Result<bool, Failure> {
        let slot = certificate.proof.slot();
        let is_behind = unix_s().saturating_sub(head.timestamp.0) > HEAD_AGE_MAX_S;
        for earlier in self.unended_at(head.number.0) {
            if certificate
                .matches(self.receipt(earlier.contract, slot, at_hash(head.hash.0)).await?)
                && self.takes_length(earlier.contract, certificate).await?
            {
                return if is_behind { Err(BEHIND) } else { Ok(true) };
            }
        }
        let receipt = self.receipt(self.address, slot, at_hash(head.hash.0)).await?;
        match self.verdict(self.address, certificate, receipt, Some(head.number.0)).await? {
            false if is_behind => Err(BEHIND),
            is_valid => Ok(is_valid),
        }
    }

    fn earlier(&self) -> impl Iterator<Item = &Earlier> {
        self.earlier.as_deref().unwrap_or_default().iter()
    }

    /// The earlier contracts whose last block is not before the one with this `number`.
    fn unended_at(&self, number: u64) -> impl Iterator<Item = &Earlier> {
        self.earlier().filter(move |earlier| number <= earlier.last_block)
    }

    /// The contract that judges the batches of the block with this `number`.
    fn in_use_at(&self, number: u64) -> Address {
        self.unended_at(number)
            .min_by_key(|earlier| earlier.last_block)
            .map_or(self.address, |earlier| earlier.contract)
    }

    /// The receipt of `slot` that decides for a batch in `block`, which has this `number`.
    async fn deciding_receipt(
        &self,
        slot: u64,
        block: Hash,
        number: u64,
    ) -> Result<Option<Receipt>, Failure> {
        let address = self.in_use_at(number);
        if let Ok(answer) = self.ethereum.call(address.0, abi::receipt(slot), at_hash(block)).await
            && let Ok(receipt) = abi::parse_receipt(&answer)
        {
            return Ok(receipt);
        }
        // Most nodes keep the state of only the last blocks. Those may not even reach back to the final one.
        let finalized = self.block(json!(Depth::Finalized)).await?;
        match self.receipt(address, slot, at_hash(finalized.hash.0)).await {
            Ok(Some(receipt)) => Ok(Some(receipt)),
            // The block must be on the chain now that it is known how much of that is final.
            _ if number > finalized.number.0 || self.number_in_chain(block).await?.is_none() => {
                Err(NOT_FINAL)
            }
            Ok(None) => Ok(None),
            Err(failure) => match self.block(json!(Depth::Latest)).await? {
                head if head.number.0 < finalized.number.0 => Err(failure),
                head => self.receipt(address, slot, at_hash(head.hash.0)).await,
            },
        }
    }

    /// Whether the `receipt` at `address` makes `certificate` valid, in the block with this `number` if that is known.
    ///
    /// An operator may have replaced `contract` and not named the old one, whose batches must stay valid.
    async fn verdict(
        &self,
        address: Address,
        certificate: &NitroCertificate,
        receipt: Option<Receipt>,
        number: Option<u64>,
    ) -> Result<bool, Failure> {
        if certificate.matches(receipt) {
            return self.verdict_on_match(address, certificate).await;
        }
        if self.may_have_unlisted()
            && receipt.is_none_or(|receipt| receipt.anchor != certificate.anchor)
            && self.may_be_anothers(certificate, number.ok_or(NOT_FINAL)?).await?
        {
            return Err(report_doubt(certificate));
        }
        Ok(false)
    }

    /// Whether `certificate`, which matches the receipt at `address`, is valid.
    async fn verdict_on_match(
        &self,
        address: Address,
        certificate: &NitroCertificate,
    ) -> Result<bool, Failure> {
        // The unlisted contract may have been in use at the batch's block, and have called it invalid.
        if self.has_unlisted == Some(true) {
            return Err(Failure::NotNow(UNLISTED));
        }
        match self.takes_length(address, certificate).await? {
            // An older deployment that took the root in the same block has the same anchor, and allows any length.
            false if self.may_have_unlisted() && !self.took_alone(address, certificate).await? => {
                Err(report_doubt(certificate))
            }
            is_valid => Ok(is_valid),
        }
    }

    /// Whether the logs show that only the contract at `address` took the root of `certificate` in the
    /// block after its anchor. A node that has dropped them shows none.
    async fn took_alone(
        &self,
        address: Address,
        certificate: &NitroCertificate,
    ) -> Result<bool, Failure> {
        let Some(before) = self.number_in_chain(certificate.anchor).await? else {
            return Ok(false);
        };
        let block = self.block(at_number(before + 1)).await?.hash;
        let topics = abi::root_taken_topics(certificate.proof.slot()).map(Hex);
        let filter = json!([{ "blockHash": block, "topics": topics }]);
        let logs = self.ethereum.request::<Vec<Log>>("eth_getLogs", filter).await;
        Ok(matches!(logs.as_deref(), Ok([log]) if log.address == address))
    }

    /// Whether the chain may have used a contract that the configuration does not name.
    fn may_have_unlisted(&self) -> bool {
        self.earlier.is_none() || self.has_unlisted != Some(false)
    }

    /// Whether the contract at `address`, whose receipt matches `certificate`, allows its batch's length.
    /// It must be asked about an unprovable one, since older deployments allow those.
    pub(crate) async fn takes_length(
        &self,
        address: Address,
        certificate: &NitroCertificate,
    ) -> Result<bool, Failure> {
        if certificate.is_provable() {
            return Ok(true);
        }
        let head = at_hash(self.block(json!(Depth::Latest)).await?.hash.0);
        if !certificate
            .matches(self.receipt(address, certificate.proof.slot(), head.clone()).await?)
        {
            return Err(BEHIND);
        }
        let answer =
            self.ethereum.call(address.0, abi::validate_certificate(certificate), head).await?;
        abi::parse_bool(&answer).map_err(|_| NO_CONTRACT)
    }

    /// Whether any contract may have taken the root of `certificate` in the block after its anchor.
    /// It fails if the node has dropped the blocks shortly before `number`, which the anchor may name.
    async fn may_be_anothers(
        &self,
        certificate: &NitroCertificate,
        number: u64,
    ) -> Result<bool, Failure> {
        let anchor = match self.block_by_hash(certificate.anchor).await? {
            None => self.block_before(certificate.anchor, number).await?,
            found => found,
        };
        let Some(before) = self.number_if_in_chain(certificate.anchor, anchor).await? else {
            return Ok(false);
        };
        let bloom = self.block(at_number(before + 1)).await?.logs_bloom;
        Ok(bloom
            .is_none_or(|Hex(bloom)| abi::may_have_taken_root(&bloom, certificate.proof.slot())))
    }

    /// The block with this `hash`, from a node that has the day's blocks up to `number`. Only an answer
    /// to the same request shows that, since the next may reach another node of a pool.
    async fn block_before(&self, hash: Hash, number: u64) -> Result<Option<Block>, Failure> {
        let calls = vec![
            (
                "eth_getBlockByNumber",
                json!([at_number(number.saturating_sub(HISTORY_BLOCKS)), false]),
            ),
            ("eth_getBlockByNumber", json!([at_number(number), false])),
            ("eth_getBlockByHash", json!([Hex(hash), false])),
        ];
        match self.ethereum.batch::<[Option<Block>; 3]>(calls).await? {
            [Some(_), Some(_), found] => Ok(found),
            _ => Err(NO_BLOCK),
        }
    }

    /// The number of `block`, if it is on the chain that the node follows. A node that lacks it gives none too.
    async fn number_in_chain(&self, block: Hash) -> Result<Option<u64>, Failure> {
        self.number_if_in_chain(block, self.block_by_hash(block).await?).await
    }

    /// The number of the block that was `found` for this `hash`, if it is on the chain that the node follows.
    async fn number_if_in_chain(
        &self,
        hash: Hash,
        found: Option<Block>,
    ) -> Result<Option<u64>, Failure> {
        let Some(Block { number: Quantity(number), .. }) = found else { return Ok(None) };
        Ok((self.block(at_number(number)).await?.hash.0 == hash).then_some(number))
    }

    async fn block_by_hash(&self, hash: Hash) -> Result<Option<Block>, Failure> {
        Ok(self.ethereum.request("eth_getBlockByHash", json!([Hex(hash), false])).await?)
    }

    /// The block with this number or tag.
    async fn block(&self, name: Value) -> Result<Block, Failure> {
        let found =
            self.ethereum.request::<Option<Block>>("eth_getBlockByNumber", json!([name, false]));
        match found.await? {
            // The hashes that a contract sees there can be foreseen, and with them a certificate's anchor.
            Some(Block { l1_block_number: Some(_), .. }) => Err(Failure::NotNow(
                "`gateway.nitro.ethereum` is a node of an Arbitrum chain, where a posted batch could turn valid later",
            )),
            block => block.ok_or(NO_BLOCK),
        }
    }

    async fn receipt(
        &self,
        address: Address,
        slot: u64,
        block: Value,
    ) -> Result<Option<Receipt>, Failure> {
        let answer = self.ethereum.call(address.0, abi::receipt(slot), block).await?;
        abi::parse_receipt(&answer).map_err(|_| NO_CONTRACT)
    }
}
