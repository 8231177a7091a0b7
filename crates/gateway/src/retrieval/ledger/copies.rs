//! Reading a recorded blob from the sources, and keeping what has come in the archive.

use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use hashlink::LruCache;
use larkspur_builder::hash_payload;
use larkspur_grid::Manifest;
use larkspur_rollup::bundle::Payload;
use larkspur_runtime::tasks;
use larkspur_wire::HeaderId;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::timeout;

use super::Ledger;
use crate::retrieval::archive::Receipt;
use crate::retrieval::parts::SignedManifest;
use crate::retrieval::record::{Evidence, Listing, Record};

/// The most segments that one get reads ahead.
const SEGMENTS_AHEAD_MAX: usize = 8;
/// How many parts may be waiting for the archive. As many of each kind stay in memory, for the gets
/// of their other payloads.
const UNWRITTEN_MAX: usize = 32;
/// How many gets may be reading ahead at once.
const READS_AHEAD_MAX: usize = 4;

/// How many of the payloads after a get's are put together and hashed before they are asked for.
const PAYLOADS_AHEAD: usize = 2;
/// The longest for which that is done. Nor is it for one that is shorter than a column, and hashed in no time.
const FORESEEN_BYTES_MAX: usize = 2 << 20;
/// How long a get waits for such a payload, before it asks the archive and the others as usual.
const FORESEEN_PATIENCE: Duration = Duration::from_millis(250);

/// A segment that has passed its check, and whether a get has had it archived.
type Segment = (Bytes, Arc<AtomicBool>);

/// What has lately come from the sources.
pub(super) struct Copies {
    manifests: Lately<HeaderId, SignedManifest>,
    segments: Lately<(HeaderId, usize), Segment>,
    /// By header and place. Each has been hashed from segments that have passed their check.
    foreseen: Lately<(HeaderId, Range<usize>), Payload>,
    reads_ahead: Arc<Semaphore>,
    writes: Arc<Semaphore>,
}

impl Default for Copies {
    fn default() -> Self {
        let [reads_ahead, writes] =
            [READS_AHEAD_MAX, UNWRITTEN_MAX].map(|turns| Arc::new(Semaphore::new(turns)));
        Self {
            manifests: Lately::new(UNWRITTEN_MAX),
            segments: Lately::new(UNWRITTEN_MAX),
            foreseen: Lately::new(READS_AHEAD_MAX * PAYLOADS_AHEAD),
            reads_ahead,
            writes,
        }
    }
}

/// The latest fetches, whether they have ended or not.
struct Lately<K, T>(Mutex<LruCache<K, Arc<OnceCell<Option<T>>>>>);

impl<K: Eq + Hash, T: Clone> Lately<K, T> {
    fn new(capacity: usize) -> Self {
        Self(Mutex::new(LruCache::new(capacity)))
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
        let manifest = &self.manifest(record, keeps).await?.manifest;
        if keeps {
            self.read_ahead(manifest, listing, bytes);
        }
        let segment = async |number| match keeps {
            true => match self.kept_segment(manifest, listing, number).await {
                None => Box::pin(self.fetch_columns(record, number, bytes)).await.ok_or(()),
                Some(segment) => Ok(segment),
            },
            false => Ok(self.segment(manifest, listing, number).await.ok_or(())?.0),
        };
        listing.gather(bytes, segment).await.ok()
    }

    /// The payload at `bytes` with its true digest, if an earlier get has read ahead to it. It is archived as any other.
    pub(in crate::retrieval) async fn read_foreseen(
        self: &Arc<Self>,
        record: &Record,
        bytes: &Range<usize>,
    ) -> Option<Payload> {
        let listing = record.blob.as_ref()?;
        let foreseen = self.copies.foreseen.0.lock().remove(&(listing.header, bytes.clone()))?;
        let payload = timeout(FORESEEN_PATIENCE, foreseen.get_or_init(async || None));
        let payload = payload.await.ok()?.clone()?;
        cov_mark::hit!(payload_is_foreseen);
        let manifest = &self.manifest(record, true).await?.manifest;
        self.read_ahead(manifest, listing, bytes);
        for number in listing.segments_of(bytes) {
            self.kept_segment(manifest, listing, number).await?;
        }
        Some(payload)
    }

    /// Fetches a segment, and has it archived in the background.
    async fn kept_segment(
        self: &Arc<Self>,
        manifest: &Arc<Manifest>,
        listing: &Listing,
        number: usize,
    ) -> Option<Bytes> {
        let (segment, is_kept) = self.segment(manifest, listing, number).await?;
        if !self.archive.is_failing() && !is_kept.swap(true, Ordering::Relaxed) {
            let (ledger, slot, copy) = (self.clone(), manifest.context().slot, segment.clone());
            let write = async move {
                // With either of the two, the next check of the slot makes up for the other.
                let (written, noted) = (
                    ledger.archive.put_segment(slot, number, &copy).await,
                    ledger.archive.put_receipt(slot, Receipt::Segment(number)).await,
                );
                is_kept.store(written.and(noted).is_ok(), Ordering::Relaxed);
            };
            self.keep(write).await;
        }
        Some(segment)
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

    /// Fetches the segments that follow the `bytes` being read, and hashes the next payloads, since a rollup
    /// that syncs asks for its batches in order. They are archived only if a get comes for them.
    fn read_ahead(
        self: &Arc<Self>,
        manifest: &Arc<Manifest>,
        listing: &Listing,
        bytes: &Range<usize>,
    ) {
        let Ok(turn) = self.copies.reads_ahead.clone().try_acquire_owned() else { return };
        let mut next = Vec::from_iter(
            listing.table.entries().map(|(_, place)| place).filter(|place| place.end > bytes.end),
        );
        next.sort_unstable_by_key(|place| place.start);
        next.truncate(PAYLOADS_AHEAD);
        next.retain(|it| (listing.layout.column_bytes()..=FORESEEN_BYTES_MAX).contains(&it.len()));
        let read = listing.segments_of(bytes);
        let following = read.end..listing.segments_of(&(0..listing.layout.length())).end;
        let numbers = following.take(SEGMENTS_AHEAD_MAX.min(2 * read.len()));
        let (ledger, manifest, listing) = (self.clone(), manifest.clone(), listing.clone());
        tasks::errand(async move {
            let segments = numbers.map(|number| ledger.segment(&manifest, &listing, number));
            let payloads = next.iter().map(|bytes| ledger.foresee(&manifest, &listing, bytes));
            tokio::join!(biased; join_all(payloads), join_all(segments));
            drop(turn);
        });
    }

    async fn foresee(&self, manifest: &Arc<Manifest>, listing: &Listing, bytes: &Range<usize>) {
        let segment =
            async |number| Ok::<_, ()>(self.segment(manifest, listing, number).await.ok_or(())?.0);
        let fetch = async { Some(hash_payload(listing.gather(bytes, segment).await.ok()?).await) };
        self.copies.foreseen.or_fetch((listing.header, bytes.clone()), fetch).await;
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

    pub(super) async fn manifest(
        self: &Arc<Self>,
        record: &Record,
        keeps: bool,
    ) -> Option<SignedManifest> {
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
        for number in listing.segments_of(&listing.start_columns()) {
            if self.archive.segment(record.slot(), listing, number).await.is_err() {
                let segment = self.sources.segment(manifest.clone(), listing, number).await?;
                self.archive.put_segment(record.slot(), number, &segment).await.ok()?;
            }
        }
        self.archive.put_receipt(record.slot(), Receipt::Table).await.ok()
    }

    async fn keep_evidence(&self, record: &Record, signed: SignedManifest) -> Option<Evidence> {
        let decision =
            self.decision_of(record).await.inspect_err(|_| self.want_again(record.slot()));
        let decision = self.sift(decision.ok()?).await;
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
