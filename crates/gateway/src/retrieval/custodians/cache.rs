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
use larkspur_wire::{Decision, HeaderId, Timing};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Custodians, Excerpt, ReadClass, Unread};
use crate::retrieval::shared_work::SharedWork;

/// How many full blobs are kept, and for how many slots.
const BLOBS_KEPT: u32 = 2;
/// The most reads that are kept, however short: those of two of the longest blobs. A search goes through them all.
const READS_KEPT: usize = 1024;

/// Custodians that are not asked again for what they have just given.
pub struct Cached<C> {
    custodians: C,
    bytes_max: usize,
    age_max: Duration,
    /// Oldest first.
    reads: Mutex<VecDeque<Arc<Kept>>>,
    running: SharedWork<(HeaderId, Range<usize>), Result<Excerpt, ()>>,
}

struct Kept {
    read_at: Instant,
    /// Where in the blob its bytes are.
    place: Range<usize>,
    header: HeaderId,
    excerpt: Excerpt,
}

impl<C: Custodians> Cached<C> {
    /// An empty cache before `custodians`, for blobs of up to `blob_bytes`.
    pub fn new(custodians: C, blob_bytes: usize, timing: Timing) -> Self {
        Self {
            custodians,
            bytes_max: BLOBS_KEPT as usize * blob_bytes,
            age_max: BLOBS_KEPT * timing.slot(),
            reads: Mutex::default(),
            running: SharedWork::default(),
        }
    }

    /// Has it keep only half a blob if the archive `keeps_everything`, since gets look there first.
    pub fn before_archive(self, keeps_everything: bool) -> Self {
        let parts = if keeps_everything { 2 * BLOBS_KEPT as usize } else { 1 };
        Self { bytes_max: self.bytes_max / parts, ..self }
    }

    /// Puts `bytes` of a blob together from the reads that are kept, if those have them all.
    fn recall(&self, header: HeaderId, bytes: &Range<usize>) -> Option<Excerpt> {
        let (mut pieces, mut next, reads) = (Vec::new(), bytes.start, self.reads.lock());
        while next < bytes.end {
            let has_next = |kept: &&Arc<Kept>| kept.place.contains(&next) && kept.header == header;
            let kept = reads.iter().rfind(has_next);
            let kept = kept.filter(|kept| kept.read_at.elapsed() < self.age_max)?;
            let end = bytes.end.min(kept.place.end);
            pieces.push((kept.clone(), next - kept.place.start..end - kept.place.start));
            next = end;
        }
        drop(reads);
        let first = pieces.first()?.0.excerpt.clone();
        // A slice would keep all of a read in memory, so only a whole one is shared.
        if pieces[0].0.place == *bytes {
            return Some(first);
        }
        let cut = pieces.iter().map(|(kept, within)| &kept.excerpt.bytes[within.clone()]);
        let is_provable = pieces.iter().all(|(kept, _)| kept.excerpt.is_provable);
        Some(Excerpt { bytes: Vec::from_iter(cut).concat().into(), is_provable, ..first })
    }

    fn keep(&self, header: HeaderId, start: usize, excerpt: &Excerpt) {
        let (place, excerpt) = (start..start + excerpt.bytes.len(), excerpt.clone());
        let mut reads = self.reads.lock();
        reads.push_back(Arc::new(Kept { read_at: Instant::now(), place, header, excerpt }));
        let mut bytes: usize = reads.iter().map(|kept| kept.place.len()).sum();
        while let Some(oldest) = reads.front()
            && (bytes > self.bytes_max
                || reads.len() > READS_KEPT
                || oldest.read_at.elapsed() >= self.age_max)
        {
            bytes -= oldest.place.len();
            reads.pop_front();
        }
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
        let header = decision.header().expect("only accepted blobs are read");
        let Excerpt { signed, manifest, bytes, is_provable } =
            self.excerpt(class, decision, bytes).await?;
        let blob_length = manifest.layout().length();
        Ok(Retrieved { header, signed, manifest, blob_length, bytes: bytes.into(), is_provable })
    }

    async fn excerpt(
        &self,
        class: ReadClass,
        decision: &Decision,
        bytes: Range<usize>,
    ) -> Result<Excerpt, Unread> {
        let read = self.custodians.excerpt(class, decision, bytes.clone());
        // What a put reads goes into the archive, where gets look first.
        let Some(header) = decision.header().filter(|_| class != ReadClass::Put) else {
            return read.await;
        };
        if let Some(excerpt) = self.recall(header, &bytes) {
            return Ok(excerpt);
        }
        let read = async { read.await.inspect(|excerpt| self.keep(header, bytes.start, excerpt)) };
        // No get may join this one, which waits while a slot is being decided.
        if class == ReadClass::Background {
            return read.await;
        }
        let shared =
            self.running.share((header, bytes.clone()), async { read.await.map_err(drop) });
        shared.await.map_err(|()| Unread::Shared)
    }
}
