//! Reading a recorded blob from the sources, and keeping what has come in the archive.

use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use hashlink::LruCache;
use larkspur_grid::Manifest;
use larkspur_runtime::tasks;
use larkspur_wire::HeaderId;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

use super::Ledger;
use crate::retrieval::parts::SignedManifest;
use crate::retrieval::record::{Evidence, Listing, Record};

/// Segments of one read that are fetched at once.
const SEGMENTS_AT_ONCE: usize = 8;
/// How many parts may be waiting for the archive. As many of each kind stay in memory, for the gets
/// of their other payloads.
const UNWRITTEN_MAX: usize = 32;
/// How many gets may be reading ahead at once.
const READS_AHEAD_MAX: usize = 4;

/// A segment that has passed its check, and whether a get has had it archived.
type Segment = (Bytes, Arc<AtomicBool>);

/// What has lately come from the sources.
pub(super) struct Copies {
    manifests: Lately<HeaderId, SignedManifest>,
    segments: Lately<(HeaderId, usize), Segment>,
    reads_ahead: Arc<Semaphore>,
    writes: Arc<Semaphore>,
}

impl Default for Copies {
    fn default() -> Self {
        let [reads_ahead, writes] =
            [READS_AHEAD_MAX, UNWRITTEN_MAX].map(|turns| Arc::new(Semaphore::new(turns)));
        Self { manifests: Lately::new(), segments: Lately::new(), reads_ahead, writes }
    }
}

/// The latest fetches, whether they have ended or not.
struct Lately<K, T>(Mutex<LruCache<K, Arc<OnceCell<Option<T>>>>>);

impl<K: Eq + Hash, T: Clone> Lately<K, T> {
    fn new() -> Self {
        Self(Mutex::new(LruCache::new(UNWRITTEN_MAX)))
    }

    /// The outcome of the last fetch of `key`, unless that has failed, and otherwise of `fetch`.
    async fn or_fetch(&self, key: K, fetch: impl Future<Output = Option<T>>) -> Option<T> {
        let outcome = {
            let mut all = self.0.lock();
            let usable = all.remove(&key).filter(|outcome| !matches!(outcome.get(), Some(None)));
            let outcome = usable.unwrap_or_default();
            all.insert(key, outcome.clone());
            outcome
        };
        outcome.get_or_init(|| fetch).await.clone()
    }
}

impl Ledger {
    /// Reads `bytes` of the blob of `record` from the sources. If it `keeps` them, they are archived in the background.
    pub(in crate::retrieval) async fn read_from_sources(
        self: &Arc<Self>,
        record: &Record,
        bytes: &Range<usize>,
        keeps: bool,
    ) -> Option<Bytes> {
        let listing = record.blob.as_ref().filter(|_| !self.sources.is_empty())?;
        let (slot, manifest) = (record.slot(), &self.manifest(record, keeps).await?.manifest);
        let numbers = listing.segments_of(bytes);
        let segment = |number| async move {
            let (segment, is_kept) = self.segment(manifest, listing, number).await.ok_or(())?;
            if keeps && !is_kept.swap(true, Ordering::Relaxed) {
                let (ledger, copy) = (self.clone(), segment.clone());
                self.keep(async move { _ = ledger.archive.put_segment(slot, number, &copy).await })
                    .await;
            }
            Ok::<_, ()>(segment)
        };
        if keeps {
            self.read_ahead(manifest, listing, &numbers);
        }
        let reads = stream::iter(numbers).map(segment);
        let segments: Vec<_> = reads.buffered(SEGMENTS_AT_ONCE).try_collect().await.ok()?;
        Some(listing.cut(bytes, &segments))
    }

    async fn segment(
        &self,
        manifest: &Arc<Manifest>,
        listing: &Listing,
        number: usize,
    ) -> Option<Segment> {
        let fetch = async {
            Some((self.sources.segment(manifest.clone(), listing, number).await?, Arc::default()))
        };
        self.copies.segments.or_fetch((listing.header, number), fetch).await
    }

    /// Fetches the segments that follow those being `read`, since a rollup that syncs asks for its
    /// batches in order. They are archived only if a get comes for them.
    fn read_ahead(
        self: &Arc<Self>,
        manifest: &Arc<Manifest>,
        listing: &Listing,
        read: &Range<usize>,
    ) {
        let Ok(turn) = self.copies.reads_ahead.clone().try_acquire_owned() else { return };
        let following = read.end..listing.segments_of(&(0..listing.layout.length())).end;
        let numbers = following.take(SEGMENTS_AT_ONCE.min(2 * read.len()));
        let (ledger, manifest, listing) = (self.clone(), manifest.clone(), listing.clone());
        tasks::errand(async move {
            join_all(numbers.map(|number| ledger.segment(&manifest, &listing, number))).await;
            drop(turn);
        });
    }

    /// The evidence of the blob of `record`. If the archive lacks it, it is made from a source's
    /// manifest and the votes that this gateway's own client has given.
    pub(in crate::retrieval) async fn evidence_from_sources(
        self: &Arc<Self>,
        record: &Record,
    ) -> Option<Evidence> {
        match self.archive.evidence(record.slot()).await {
            Ok(evidence) => Some(evidence),
            Err(_) => self.keep_evidence(record, self.manifest(record, false).await?).await,
        }
    }

    async fn manifest(self: &Arc<Self>, record: &Record, keeps: bool) -> Option<SignedManifest> {
        let (slot, header) = (record.slot(), record.blob.as_ref()?.header);
        let fetch = async {
            let (archived, decision) =
                tokio::join!(biased; self.archive.evidence(slot), self.decision_of(record));
            if let Some(evidence) = archived.ok().filter(|evidence| evidence.header() == header) {
                return Some(evidence.into());
            }
            // A get needs no decision, and the archive may have lost it.
            let builder = decision.ok().map(|decision| decision.info.builder.key);
            let signed = self.sources.manifest(self.archive.network, slot, header, builder).await?;
            if keeps {
                let (ledger, record, copy) = (self.clone(), record.clone(), signed.clone());
                self.keep(async move { _ = ledger.keep_for_proofs(&record, copy).await }).await;
            }
            Some(signed)
        };
        self.copies.manifests.or_fetch(header, fetch).await
    }

    /// Archives what each proof of the slot needs besides its payload: the evidence, and the table's columns.
    async fn keep_for_proofs(&self, record: &Record, signed: SignedManifest) -> Option<()> {
        let (listing, manifest) = (record.blob.as_ref()?, signed.manifest.clone());
        self.keep_evidence(record, signed).await?;
        if self.archive.segment(record.slot(), listing, 0).await.is_err() {
            let first = self.sources.segment(manifest, listing, 0).await?;
            self.archive.put_segment(record.slot(), 0, &first).await.ok()?;
        }
        Some(())
    }

    async fn keep_evidence(&self, record: &Record, signed: SignedManifest) -> Option<Evidence> {
        let decision = self.sift(self.decision_of(record).await.ok()?).await;
        let evidence = Evidence::new(&decision, signed.header, signed.manifest);
        if !evidence.is_signed() {
            // It came while the builder's key could not be read. The next fetch passes over its source.
            self.copies.manifests.0.lock().remove(&evidence.header());
            return None;
        }
        _ = self.archive.put_evidence(record.slot(), &evidence).await;
        Some(evidence)
    }

    /// Starts `write`, once few enough are under way. An archive that fails says so itself, and a
    /// later get fetches the part again.
    async fn keep(&self, write: impl Future<Output = ()> + Send + 'static) {
        if !self.archive.is_failing() {
            let turn = self.copies.writes.clone().acquire_owned().await;
            tasks::errand(async move { (write.await, drop(turn)) });
        }
    }
}
