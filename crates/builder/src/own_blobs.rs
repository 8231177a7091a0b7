//! What the chain itself gives its builder ahead of a slot: the whole blob, or its first payload.
//!
//! Invariant: a header is signed here only for the slot that is open, and only for the blob that
//! [`OwnBlobs::close`] then returns. So the builder publishes under that header, or under none.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_grid::{Context, Grid};
use larkspur_rollup::bundle::{Digest, Payload};
use larkspur_runtime::compute::compute;
use larkspur_wire::{Header, Keys, SlotInfo, Time};
use tokio::sync::{Mutex, watch};

use crate::offer_server::OfferServer;

/// When a blob that begins with the chain's payload takes its last offer.
///
/// Gateways upload only once the slot is announced, so a blob that was sealed at once would have
/// none of their payloads. The rest of the notice is for committing, and for the chain to use the header.
pub fn sealing_time(info: &SlotInfo) -> Time {
    info.start - info.timing.notice() / 4
}

/// Why a blob was not taken. Nothing has been signed for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum BlobRefusal {
    #[error(
        "the slot has started, or names another address, or an earlier run may have signed a header for it"
    )]
    Closed,
    #[error("a header has been signed for another blob in this slot")]
    OtherBlob,
    #[error(transparent)]
    TooLong(#[from] larkspur_grid::Error),
}

/// Where a consensus client and a builder's publishing loop meet.
pub struct OwnBlobs {
    keys: Arc<dyn Keys>,
    offers: Arc<OfferServer>,
    turn: watch::Sender<Turn>,
    sealed: Mutex<Option<Sealed>>,
}

/// The latest bundle that was made for a payload of the chain's. A repeated request gets the same one.
struct Sealed {
    slot: u64,
    own: Digest,
    bundle: Bytes,
}

#[derive(Default)]
struct Turn {
    /// Every earlier slot is closed.
    slot: u64,
    is_open: bool,
    given: Option<(Bytes, Arc<Grid>)>,
}

impl Turn {
    fn is_open_for(&self, slot: u64) -> bool {
        self.is_open && self.slot == slot
    }
}

impl OwnBlobs {
    /// No slot is open yet. Headers will be signed with `keys`, and bundles filled from `offers`.
    pub fn new(keys: Arc<dyn Keys>, offers: Arc<OfferServer>) -> Self {
        Self { keys, offers, turn: watch::Sender::default(), sealed: Mutex::default() }
    }

    /// Lets `slot` be given a blob. The builder must have recorded durably that it may sign in it.
    pub fn open(&self, slot: u64) {
        let before = self.turn.send_replace(Turn { slot, is_open: true, given: None });
        assert!(!before.is_open && before.slot <= slot, "a slot is opened once");
    }

    /// Closes every slot before `next`, and returns any blob of the open one, with its grid.
    pub fn close(&self, next: u64) -> Option<(Bytes, Arc<Grid>)> {
        self.turn.send_replace(Turn { slot: next, ..Turn::default() }).given
    }

    /// Makes `blob` that of the slot of `context`, and signs its header. It waits until that slot is
    /// opened or closed. To repeat a blob is harmless.
    pub async fn give(&self, context: Context, blob: Bytes) -> Result<Header, BlobRefusal> {
        let (slot, bytes) = (context.slot, blob.clone());
        // Every cell is hashed, however short the blob.
        let grid = compute(context.capacity, move || Grid::of_blob(context, bytes));
        let grid = Arc::new(grid.await?);
        let commitment = *grid.manifest().commitment();
        self.reach(slot).await;
        let mut outcome = Err(BlobRefusal::Closed);
        self.turn.send_modify(|turn| {
            if turn.is_open_for(slot) {
                let (_, first) = turn.given.get_or_insert((blob, grid));
                let is_first = *first.manifest().commitment() == commitment;
                outcome = is_first.then_some(()).ok_or(BlobRefusal::OtherBlob);
            }
        });
        outcome.map(|()| Header::sign(&*self.keys, &context, commitment))
    }

    /// The bundle to [give](Self::give) for the slot of `info`: the chain's `own` payload, and then as
    /// many of the offers as fit. No offer is used up for a slot that cannot take the bundle.
    pub async fn seal(&self, info: &SlotInfo, own: Payload) -> Result<Bytes, BlobRefusal> {
        let (slot, digest) = (info.slot, own.digest);
        self.reach(slot).await;
        let mut sealed = self.sealed.lock().await;
        if !self.turn.borrow().is_open_for(slot) {
            return Err(BlobRefusal::Closed);
        }
        if let Some(earlier) = sealed.as_ref().filter(|earlier| earlier.slot == slot) {
            let is_repeat = earlier.own == digest;
            return is_repeat.then(|| earlier.bundle.clone()).ok_or(BlobRefusal::OtherBlob);
        }
        if self.turn.borrow().given.is_some() {
            return Err(BlobRefusal::OtherBlob);
        }
        let (offers, info) = (self.offers.clone(), info.clone());
        let packing = compute(offers.blob_bytes_max(), move || offers.bundle_behind(own, &info));
        let bundle = Bytes::from(packing.await);
        *sealed = Some(Sealed { slot, own: digest, bundle: bundle.clone() });
        Ok(bundle)
    }

    /// Waits until `slot` is opened or closed.
    async fn reach(&self, slot: u64) {
        _ = self.turn.subscribe().wait_for(|turn| turn.slot > slot || turn.is_open_for(slot)).await;
    }
}

#[cfg(test)]
mod tests {
    use larkspur_grid::Side;
    use larkspur_wire::{Network, SecretKey};

    use super::*;
    use crate::offer_server::Gateways;

    const NETWORK: Network = Network { side: Side::MIN, ..Network::full_size([2; 32]) };

    #[tokio::test]
    #[ignore = "known bug deadline-4: a blob above the fallback size is signed"]
    async fn own_blob_keeps_to_the_fallback() {
        use larkspur_chain_view::testing;

        let (address, sizes) = (([127, 0, 0, 1], 0).into(), (NETWORK, None));
        let offers = OfferServer::start(address, sizes, &[1; 32], Gateways::Any, 1000).unwrap();
        offers.heed(&testing::decision(4, None, None));
        assert_eq!(offers.blob_bytes_max(), 1000);
        let blobs = OwnBlobs::new(Arc::new(SecretKey::from_seed(&[1; 32])), offers);
        let context = testing::slot(5, <_>::default()).context(&NETWORK);
        blobs.open(5);
        let header = blobs.give(context, vec![1; 1001].into()).await;
        assert!(header.is_err(), "a blob above the fallback size is signed");
    }

    #[tokio::test]
    async fn only_the_first_blob_of_the_open_slot_is_signed() {
        let (address, sizes) = (([127, 0, 0, 1], 0).into(), (NETWORK, None));
        let offers = OfferServer::start(address, sizes, &[1; 32], Gateways::Any, 0).unwrap();
        let blobs = OwnBlobs::new(Arc::new(SecretKey::from_seed(&[1; 32])), offers);
        let context =
            |slot| larkspur_chain_view::testing::slot(slot, <_>::default()).context(&NETWORK);
        let give = |slot, text: &'static str| blobs.give(context(slot), text.into());
        blobs.open(5);
        assert_eq!(give(4, "late").await, Err(BlobRefusal::Closed));
        let header = give(5, "first").await.unwrap();
        assert_eq!(give(5, "other").await, Err(BlobRefusal::OtherBlob));
        assert_eq!(give(5, "first").await, Ok(header));
        assert_eq!(blobs.close(6).unwrap().0, "first");
        assert_eq!(give(5, "other").await, Err(BlobRefusal::Closed));
    }
}
