//! Tells whether what must precede a frame is on L1, whoever confirmed it.
//!
//! A channel's later frame follows the one before it, which must be in the batch inbox, as a
//! commitment or as calldata. A channel's first frame follows the rollup's earlier blocks, which
//! op-node must have derived. Both are read anew at each look, so they hold across reorganisations
//! and restarts.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use larkspur_gateway::Gateway;
use larkspur_gateway::retrieval::finder::GetRefusal;
use larkspur_http::Party;
use larkspur_relay::{Address, Block, Ethereum, EthereumError};
use larkspur_rollup::commitment::Commitment;
use larkspur_rollup::frames::{Frame, FrameId, frames};
use larkspur_text::json::{Data, Hex};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use tokio::time::{Instant, timeout};

use super::channel::{self, Start};

/// For how many blocks of L1 op-node keeps a channel open.
pub(super) const CHANNEL_BLOCKS: u64 = 50;
/// How many blocks of L1 are searched.
const BLOCKS_SEARCHED: usize = 64;
/// For how long frames wait if none passes. It is the time of a channel's blocks on Ethereum.
pub(super) const STALL_MAX: Duration = Duration::from_secs(600);
/// The time for one look. The blocks that it has read are kept for the next.
const LOOK_TIMEOUT: Duration = Duration::from_secs(10);
/// The first byte of a batcher's transaction that carries a commitment.
const ALT_DA: u8 = 1;

/// What a frame must follow.
#[derive(Clone, Copy, Debug)]
pub(super) enum Position {
    /// This frame of its channel.
    After(FrameId),
    /// The rollup's blocks before this one.
    Opens(Start),
}

impl Position {
    /// That of `frame`, unless it opens a channel whose start cannot be read.
    pub fn of(frame: &Frame) -> Option<Self> {
        match frame.id.number.checked_sub(1) {
            Some(number) => Some(Self::After(FrameId { number, ..frame.id })),
            None => channel::start(frame.data).map(Self::Opens),
        }
    }
}

/// What a look at L1 has shown of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sight {
    /// What precedes it is there, or has been missing for so long that only the batcher can repair that.
    Clear,
    /// It must wait.
    Wait,
    /// The nodes have failed or stood still for so long that the gateway must do without them.
    Blind,
}

/// Where the commitments in the inbox are resolved.
pub(in crate::api) trait Payloads {
    /// The payload that `commitment` names.
    fn get(
        &self,
        commitment: &Commitment,
    ) -> impl Future<Output = Result<Bytes, GetRefusal>> + Send;
}

impl Payloads for (&Gateway, Party) {
    async fn get(&self, commitment: &Commitment) -> Result<Bytes, GetRefusal> {
        Box::pin(self.0.finder.get_for(self.1, commitment)).await.map(|(payload, _)| payload)
    }
}

#[derive(Debug, thiserror::Error)]
enum LookError {
    #[error("`ethereum`: {0}")]
    Ethereum(#[from] EthereumError),
    #[error("`op_node`: {0}")]
    OpNode(EthereumError),
    #[error("a commitment in the inbox: {0}")]
    Payload(#[from] GetRefusal),
    #[error("no answer in time")]
    Timeout,
}

#[derive(Deserialize)]
struct RollupConfig {
    genesis: Genesis,
    block_time: u64,
    batch_inbox_address: Address,
}

#[derive(Deserialize)]
struct Genesis {
    l2_time: u64,
}

#[derive(Deserialize)]
struct SyncStatus {
    local_safe_l2: L2Block,
}

#[derive(Deserialize)]
struct L2Block {
    timestamp: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct FullBlock {
    parent_hash: Hex<32>,
    transactions: Vec<Transaction>,
}

#[derive(Deserialize)]
struct Transaction {
    from: Address,
    to: Option<Address>,
    input: Data,
}

/// What is kept of a block of L1.
struct Posted {
    parent: [u8; 32],
    frames: Vec<FrameId>,
}

/// Whether what precedes a frame is on L1.
enum Predecessor {
    Present,
    /// The inbox lacks the frame before it, up to the block of this height.
    Unposted(u64),
    /// op-node has not derived the blocks before it.
    Underived,
}

/// A time in which frames have waited, and none has passed.
struct Stall {
    waited: Duration,
    last_look: Instant,
    /// The height of L1 when a frame was first missed in the inbox.
    first_height: Option<u64>,
}

/// A view of one rollup's batches on L1.
pub(crate) struct Watch {
    ethereum: Ethereum,
    op_node: Ethereum,
    batcher: Address,
    /// The blocks that have been read, by hash.
    blocks: tokio::sync::Mutex<HashMap<[u8; 32], Posted>>,
    stall: Mutex<Option<Stall>>,
}

impl Watch {
    /// Watches what `batcher` posts on `ethereum`, for the rollup of `op_node`.
    pub fn new(ethereum: Ethereum, op_node: Ethereum, batcher: Address) -> Self {
        Self { ethereum, op_node, batcher, blocks: Default::default(), stall: Mutex::default() }
    }

    /// Looks once whether a frame at `position` may be confirmed.
    pub(super) async fn look(&self, position: Position, payloads: &impl Payloads) -> Sight {
        let found = timeout(LOOK_TIMEOUT, self.find_predecessor(position, payloads)).await;
        let (found, now) = (found.unwrap_or(Err(LookError::Timeout)), Instant::now());
        let mut stall = self.stall.lock();
        if let Ok(Predecessor::Present) = found {
            *stall = None;
            return Sight::Clear;
        }
        let stall = stall.get_or_insert(Stall {
            waited: Duration::ZERO,
            last_look: now,
            first_height: None,
        });
        // Time in which the batcher was away does not count.
        stall.waited += (now - stall.last_look).min(2 * LOOK_TIMEOUT);
        stall.last_look = now;
        let is_lost = match found {
            Ok(Predecessor::Unposted(height)) => {
                height.saturating_sub(*stall.first_height.get_or_insert(height)) >= CHANNEL_BLOCKS
            }
            Ok(_) => false,
            Err(error) => {
                tracing::warn!(%error, "cannot follow `gateway.op_stack`");
                false
            }
        };
        if stall.waited < STALL_MAX {
            return Sight::Wait;
        }
        tracing::warn!(
            ?position,
            "stopped waiting for a frame's predecessor; check `gateway.op_stack`"
        );
        // A reorganisation can drop a frame that the batcher takes for posted. It begins the channel
        // anew only after it has posted the rest.
        if is_lost { Sight::Clear } else { Sight::Blind }
    }

    async fn find_predecessor(
        &self,
        position: Position,
        payloads: &impl Payloads,
    ) -> Result<Predecessor, LookError> {
        let rollup = self.op_node.request("optimism_rollupConfig", json!([])).await;
        let rollup: RollupConfig = rollup.map_err(LookError::OpNode)?;
        let start = match position {
            Position::After(frame) => {
                return self.search(frame, rollup.batch_inbox_address, payloads).await;
            }
            Position::Opens(Start::Unix(time)) => time,
            Position::Opens(Start::AfterGenesis(time)) => {
                time.saturating_add(rollup.genesis.l2_time)
            }
        };
        let status = self.op_node.request("optimism_syncStatus", json!([])).await;
        let status: SyncStatus = status.map_err(LookError::OpNode)?;
        let is_next = start.saturating_sub(rollup.block_time) <= status.local_safe_l2.timestamp;
        Ok(if is_next { Predecessor::Present } else { Predecessor::Underived })
    }

    /// Searches the `inbox` for `frame`, in the latest blocks.
    async fn search(
        &self,
        frame: FrameId,
        inbox: Address,
        payloads: &impl Payloads,
    ) -> Result<Predecessor, LookError> {
        let head: Block =
            self.ethereum.request("eth_getBlockByNumber", json!(["latest", false])).await?;
        let (mut blocks, mut hash) = (self.blocks.lock().await, head.hash.0);
        if blocks.len() > 4 * BLOCKS_SEARCHED {
            blocks.clear();
        }
        for _ in (0..=head.number.0).take(BLOCKS_SEARCHED) {
            let block = match blocks.remove(&hash) {
                Some(block) => block,
                None => self.read(hash, inbox, payloads).await?,
            };
            let block = blocks.entry(hash).or_insert(block);
            if block.frames.contains(&frame) {
                return Ok(Predecessor::Present);
            }
            hash = block.parent;
        }
        Ok(Predecessor::Unposted(head.number.0))
    }

    /// Reads the frames that the batcher has posted to `inbox` in the block with this `hash`.
    async fn read(
        &self,
        hash: [u8; 32],
        inbox: Address,
        payloads: &impl Payloads,
    ) -> Result<Posted, LookError> {
        let block: FullBlock =
            self.ethereum.request("eth_getBlockByHash", json!([Hex(hash), true])).await?;
        let mut posted = Posted { parent: block.parent_hash.0, frames: Vec::new() };
        for Transaction { from, to, input: Data(input) } in block.transactions {
            if (from, to) != (self.batcher, Some(inbox)) {
                continue;
            }
            let payload = match input.strip_prefix(&[ALT_DA]).map(Commitment::from_bytes) {
                Some(Ok(commitment)) => match payloads.get(&commitment).await {
                    Err(GetRefusal::Unknown) => continue,
                    payload => payload?,
                },
                _ => input.into(),
            };
            posted.frames.extend(frames(&payload).into_iter().flatten().map(|frame| frame.id));
        }
        Ok(posted)
    }
}
