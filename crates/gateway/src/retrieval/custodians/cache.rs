//! The columns that have lately been read from the custodians.
//!
//! A gateway reads each new blob once, to audit it, and new blobs are what most gets are for. Those
//! gets then cost the custodians nothing. Invariant: a column is kept under its header's ID, which it
//! has been verified against, so nothing here can be out of date.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use larkspur_protocol::Retrieved;
use larkspur_wire::{Decision, HeaderId, Network};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Custodians, ReadClass, Unread};
use crate::shared_work::SharedWork;

/// How many full blobs are kept, and for how many slots.
const BLOBS_KEPT: u32 = 2;
/// The most reads that are kept, however short. Each holds a manifest, and a search goes through them all.
const READS_KEPT: usize = 256;

/// Custodians that are not asked again for what they have just given.
pub struct Cached<C> {
    custodians: C,
    bytes_max: usize,
    age_max: Duration,
    /// Oldest first.
    reads: Mutex<VecDeque<Arc<Kept>>>,
    running: SharedWork<(HeaderId, Range<usize>), Result<Arc<Kept>, ()>>,
}

struct Kept {
    read_at: Instant,
    /// Where in the blob its bytes are.
    place: Range<usize>,
    retrieved: Retrieved,
}

impl<C: Custodians> Cached<C> {
    /// An empty cache before `custodians`.
    pub fn new(custodians: C, network: &Network) -> Self {
        Self {
            custodians,
            bytes_max: BLOBS_KEPT as usize * network.side.capacity_bytes(),
            age_max: BLOBS_KEPT * network.timing.slot(),
            reads: Mutex::default(),
            running: SharedWork::default(),
        }
    }

    /// Puts `bytes` of a blob together from the reads that are kept, if those have them all.
    fn recall(&self, header: HeaderId, bytes: &Range<usize>) -> Option<Retrieved> {
        let (mut pieces, mut next, reads) = (Vec::new(), bytes.start, self.reads.lock());
        while next < bytes.end {
            let has_next =
                |kept: &&Arc<Kept>| kept.place.contains(&next) && kept.retrieved.header == header;
            let kept = reads.iter().rfind(has_next);
            let kept = kept.filter(|kept| kept.read_at.elapsed() < self.age_max)?;
            let end = bytes.end.min(kept.place.end);
            pieces.push((kept.clone(), next - kept.place.start..end - kept.place.start));
            next = end;
        }
        drop(reads);
        let Retrieved { signed, ref manifest, blob_length, .. } = pieces.first()?.0.retrieved;
        let cut = pieces.iter().map(|(kept, within)| &kept.retrieved.bytes[within.clone()]);
        let bytes = Vec::from_iter(cut).concat();
        Some(Retrieved { header, signed, manifest: manifest.clone(), blob_length, bytes })
    }

    fn keep(&self, start: usize, retrieved: Retrieved) -> Arc<Kept> {
        let place = start..start + retrieved.bytes.len();
        let kept = Arc::new(Kept { read_at: Instant::now(), place, retrieved });
        let mut reads = self.reads.lock();
        reads.push_back(kept.clone());
        let mut bytes: usize = reads.iter().map(|kept| kept.place.len()).sum();
        while let Some(oldest) = reads.front()
            && (bytes > self.bytes_max
                || reads.len() > READS_KEPT
                || oldest.read_at.elapsed() >= self.age_max)
        {
            bytes -= oldest.place.len();
            reads.pop_front();
        }
        kept
    }
}

#[async_trait]
impl<C: Custodians> Custodians for Cached<C> {
    async fn read(
        &self,
        class: ReadClass,
        decision: &Decision,
        bytes: Range<usize>,
    ) -> Result<Retrieved, Unread> {
        let read = self.custodians.read(class, decision, bytes.clone());
        // What a put reads goes into the archive, where gets look first.
        let Some(header) = decision.header().filter(|_| class != ReadClass::Put) else {
            return read.await;
        };
        if let Some(retrieved) = self.recall(header, &bytes) {
            return Ok(retrieved);
        }
        // No get may join this one, which waits while a slot is being decided.
        if class == ReadClass::Background {
            return Ok(self.keep(bytes.start, read.await?).retrieved.clone());
        }
        let own = async { Ok(self.keep(bytes.start, read.await.map_err(drop)?)) };
        let shared = self.running.share((header, bytes.clone()), own).await;
        Ok(shared.map_err(|()| Unread::Shared)?.retrieved.clone())
    }
}
