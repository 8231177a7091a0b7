//! Other gateways, from which this one fetches the parts of blobs that it lacks.
//!
//! None is trusted. Invariant: a part leaves here only if it has passed its check in `parts`
//! against a header that this gateway's own chain accepted. That a source lacks one counts for nothing.

mod http;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use larkspur_grid::Manifest;
use larkspur_runtime::compute::compute;
use larkspur_wire::{Decision, HeaderId, Network, PublicKey};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use self::http::HttpSource;
use super::parts::{Part, SignedManifest, check_table, is_segment};
use super::record::Listing;

/// How long a source may take before the next is asked too.
const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// How long a source may take in all.
const TIMEOUT: Duration = Duration::from_secs(30);
/// How often the log says that a source is failing.
const WARN_EVERY: Duration = Duration::from_secs(60);

/// Another gateway, which may answer anything.
#[async_trait]
pub(super) trait Source: Send + Sync {
    /// What it gives for `part` of the blob of `slot`, or `None` if it says that it lacks that.
    async fn part(&self, slot: u64, part: Part) -> Result<Option<Bytes>, String>;

    /// What the log calls it.
    fn name(&self) -> String;
}

/// The gateways in `archive.sources`.
#[derive(Default)]
pub struct Sources {
    sources: Vec<Watched>,
    /// The one that last delivered, which is asked first.
    preferred: AtomicUsize,
}

struct Watched {
    source: Box<dyn Source>,
    warned: Mutex<Option<Instant>>,
}

impl Sources {
    /// The gateways at `urls`. An API key is the password in a URL.
    pub fn new(urls: &[String]) -> Result<Self, String> {
        let open = |url: &String| Ok(Box::new(HttpSource::new(url)?) as Box<dyn Source>);
        urls.iter().map(open).collect::<Result<_, _>>().map(Self::of)
    }

    pub(super) fn of(sources: Vec<Box<dyn Source>>) -> Self {
        let watch = |source| Watched { source, warned: Mutex::default() };
        Self { sources: sources.into_iter().map(watch).collect(), preferred: 0.into() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.sources.is_empty()
    }

    /// What the blob of `decision` lists, and the part that proves it.
    pub(super) async fn table(
        &self,
        network: Network,
        decision: &Arc<Decision>,
    ) -> Option<(Listing, Bytes)> {
        let (slot, decision) = (decision.info.slot, decision.clone());
        let check = move |part: Bytes| Some((check_table(&network, &decision, &part)?, part));
        self.fetch(slot, Part::Table, check).await
    }

    /// The manifest of the header that was `accepted` in `slot`, signed by its `builder` if that is known.
    pub(super) async fn manifest(
        &self,
        network: Network,
        slot: u64,
        accepted: HeaderId,
        builder: Option<PublicKey>,
    ) -> Option<SignedManifest> {
        let check =
            move |part: Bytes| SignedManifest::check(&network, slot, accepted, builder, &part);
        self.fetch(slot, Part::Manifest, check).await
    }

    /// Segment `number` of the blob that has this `manifest` and this `listing`.
    pub(super) async fn segment(
        &self,
        manifest: Arc<Manifest>,
        listing: &Listing,
        number: usize,
    ) -> Option<Bytes> {
        let (slot, bytes) = (manifest.context().slot, listing.segment(number));
        let check = move |part: Bytes| is_segment(&manifest, &bytes, &part).then_some(part);
        self.fetch(slot, Part::Segment(number), check).await
    }

    /// Asks one source after another, until an answer passes `check`. One that is slow holds up no other.
    async fn fetch<T: Send + 'static>(
        &self,
        slot: u64,
        part: Part,
        check: impl Fn(Bytes) -> Option<T> + Clone + Send + Sync + 'static,
    ) -> Option<T> {
        let (count, first) = (self.sources.len(), self.preferred.load(Ordering::Relaxed));
        let ask = |number: usize| {
            let (watched, check) = (&self.sources[number], check.clone());
            async move {
                let answer = timeout(TIMEOUT, watched.source.part(slot, part)).await;
                let answer = answer.unwrap_or_else(|_| Err("it is too slow".into()));
                let bytes = answer.inspect_err(|cause| watched.warn(slot, part, cause)).ok()??;
                let checked = compute(bytes.len(), move || check(bytes)).await;
                match checked {
                    Some(_) => self.preferred.store(number, Ordering::Relaxed),
                    None => watched.warn(slot, part, "its bytes do not match the accepted header"),
                }
                checked
            }
        };
        let (mut asked, mut running) = (0, FuturesUnordered::new());
        loop {
            if asked < count {
                running.push(ask((first + asked) % count));
                asked += 1;
            }
            if let Ok(ended) = timeout(HEDGE_AFTER, running.next()).await
                && let Some(checked) = ended?
            {
                return Some(checked);
            }
        }
    }
}

impl Watched {
    fn warn(&self, slot: u64, part: Part, cause: &str) {
        let mut warned = self.warned.lock();
        if warned.is_none_or(|warned| warned.elapsed() > WARN_EVERY) {
            *warned = Some(Instant::now());
            let source = self.source.name();
            tracing::warn!(source, slot, %part, cause, "a gateway in `archive.sources` has failed");
        }
    }
}
