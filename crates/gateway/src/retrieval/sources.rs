//! Other gateways, from which this one fetches the parts of blobs that it lacks.
//!
//! None is trusted. Invariant: a part leaves here only if it has passed its check in `parts`
//! against a header that this gateway's own chain accepted. That a source lacks one counts for nothing.

mod http;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use larkspur_grid::Manifest;
use larkspur_runtime::compute::compute;
use larkspur_text::secret::SecretUrl;
use larkspur_wire::{Decision, HeaderId, Network, PublicKey};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use self::http::HttpSource;
use super::parts::{Part, SignedManifest, check_table, is_segment};
use super::record::Listing;

/// How long a source may take before the next is asked too.
const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// After a fetch that has taken this long, the next asks all sources at once, and the quickest is preferred. Otherwise
/// one that gives true bytes just before [`HEDGE_AFTER`] would set the pace for good.
const SLOW: Duration = Duration::from_millis(50);
/// How often that happens at most, since sources that are all far away are all slow.
const RACE_EVERY: Duration = Duration::from_secs(1);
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
    /// The one that last stood in for another or won a race, which is asked first.
    preferred: AtomicUsize,
    was_slow: AtomicBool,
    raced_at: Mutex<Option<Instant>>,
}

struct Watched {
    source: Box<dyn Source>,
    warned: Mutex<Option<Instant>>,
}

impl Sources {
    /// The gateways at `urls`. An API key is the password in a URL.
    pub fn new(urls: &[SecretUrl]) -> Result<Self, String> {
        let open =
            |url: &SecretUrl| Ok(Box::new(HttpSource::new(url.expose())?) as Box<dyn Source>);
        urls.iter().map(open).collect::<Result<_, _>>().map(Self::of)
    }

    pub(super) fn of(sources: Vec<Box<dyn Source>>) -> Self {
        let watch = |source| Watched { source, warned: Mutex::default() };
        Self { sources: sources.into_iter().map(watch).collect(), ..Self::default() }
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
                    // A late answer of the first that was asked must not undo what a race has found meanwhile.
                    Some(_) if number == first => {}
                    Some(_) => self.preferred.store(number, Ordering::Relaxed),
                    None => watched.warn(slot, part, "its bytes do not match the accepted header"),
                }
                checked
            }
        };
        let (mut asked, mut running) = (0, FuturesUnordered::new());
        let (began, mut at_once) = (Instant::now(), if self.is_race_due() { count } else { 1 });
        loop {
            for _ in 0..std::mem::replace(&mut at_once, 1).min(count - asked) {
                running.push(ask((first + asked) % count));
                asked += 1;
            }
            if let Ok(ended) = timeout(HEDGE_AFTER, running.next()).await
                && let Some(checked) = ended?
            {
                self.was_slow.store(began.elapsed() >= SLOW, Ordering::Relaxed);
                return Some(checked);
            }
        }
    }

    fn is_race_due(&self) -> bool {
        let mut raced_at = self.raced_at.lock();
        let is_due = self.was_slow.load(Ordering::Relaxed)
            && raced_at.is_none_or(|raced_at| raced_at.elapsed() >= RACE_EVERY);
        if is_due {
            *raced_at = Some(Instant::now());
        }
        is_due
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

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// A source that answers truly after a delay, and counts the requests.
    struct Delayed(Duration, Arc<AtomicUsize>);

    #[async_trait]
    impl Source for Delayed {
        async fn part(&self, _: u64, _: Part) -> Result<Option<Bytes>, String> {
            self.1.fetch_add(1, Ordering::Relaxed);
            sleep(self.0).await;
            Ok(Some(Bytes::new()))
        }

        fn name(&self) -> String {
            String::new()
        }
    }

    /// The milliseconds and the requests that 100 fetches take, from sources with these delays.
    async fn cost(delays_ms: [u64; 2]) -> (u128, usize) {
        let (requests, began) = (Arc::new(AtomicUsize::new(0)), Instant::now());
        let source = |ms| Box::new(Delayed(Duration::from_millis(ms), requests.clone())) as _;
        let sources = Sources::of(delays_ms.map(source).into());
        for _ in 0..100 {
            sources.fetch(0, Part::Table, Some).await.unwrap();
        }
        (began.elapsed().as_millis(), requests.load(Ordering::Relaxed))
    }

    #[tokio::test(start_paused = true)]
    async fn a_source_that_drips_true_parts_does_not_set_the_pace() {
        assert_eq!(cost([900, 1]).await, (900 + 99, 101));
    }

    #[tokio::test(start_paused = true)]
    async fn distant_sources_race_only_once_a_second() {
        assert_eq!(cost([100, 120]).await, (10_000, 110));
    }
}
