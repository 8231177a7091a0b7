//! Reading a recorded blob from the sources, and keeping what has come in the archive.

use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use hashlink::LruCache;
use larkspur_runtime::tasks;
use larkspur_wire::HeaderId;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

use super::Ledger;
use crate::retrieval::parts::SignedManifest;
use crate::retrieval::record::{Evidence, Record};

/// Segments of one read that are fetched at once.
const SEGMENTS_AT_ONCE: usize = 8;
/// How many parts may be waiting for the archive. As many of each kind stay in memory, for the gets
/// of their other payloads.
const UNWRITTEN_MAX: usize = 32;

/// What has lately come from the sources.
pub(super) struct Copies {
    manifests: Lately<HeaderId, SignedManifest>,
    segments: Lately<(HeaderId, usize), Bytes>,
    writes: Arc<Semaphore>,
}

impl Default for Copies {
    fn default() -> Self {
        let writes = Arc::new(Semaphore::new(UNWRITTEN_MAX));
        Self { manifests: Lately::new(), segments: Lately::new(), writes }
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
        let segment = |number| async move {
            let fetch = async {
                let segment = self.sources.segment(manifest.clone(), listing, number).await?;
                if keeps {
                    let (ledger, copy) = (self.clone(), segment.clone());
                    self.keep(
                        async move { _ = ledger.archive.put_segment(slot, number, &copy).await },
                    )
                    .await;
                }
                Some(segment)
            };
            self.copies.segments.or_fetch((listing.header, number), fetch).await.ok_or(())
        };
        let reads = stream::iter(listing.segments_of(bytes)).map(segment);
        let segments: Vec<_> = reads.buffered(SEGMENTS_AT_ONCE).try_collect().await.ok()?;
        Some(listing.cut(bytes, &segments))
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
            let archived = self.archive.evidence(slot).await.ok();
            if let Some(evidence) = archived.filter(|evidence| evidence.header() == header) {
                return Some(evidence.into());
            }
            let signed = self.sources.manifest(self.archive.network, slot, header).await?;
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
