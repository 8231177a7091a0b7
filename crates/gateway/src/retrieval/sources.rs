//! Other gateways, from which this one fetches the parts of blobs that it lacks.
//!
//! None is trusted. Invariant: a part leaves here only if it has passed its check against a header or
//! a term that this gateway has from its own chain. That a source lacks one says nothing of the chain.

mod http;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use larkspur_grid::Manifest;
use larkspur_runtime::compute::compute;
use larkspur_text::secret::SecretUrl;
use larkspur_wire::{Decision, HeaderId, Network, PublicKey};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use self::http::HttpSource;
use super::archive::Annex;
use super::parts::{Part, SignedManifest, check_table, is_segment};
use super::record::Listing;

/// How long a source may take before the next is asked too.
const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// How soon a source's slowness is half forgotten. So each is tried again, but a slow one seldom.
const HALF_LIFE: Duration = Duration::from_secs(20);
/// What it counts for at least that a source has not delivered a part which another had.
const MISS_COST: Duration = Duration::from_millis(50);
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
}

struct Watched {
    source: Box<dyn Source>,
    warned: Mutex<Option<Instant>>,
    /// The longest time that it has cost a fetch lately, as of this instant.
    peak: Mutex<Option<(Duration, Instant)>>,
}

impl Sources {
    /// The gateways at `urls`. An API key is the password in a URL.
    pub fn new(urls: &[SecretUrl]) -> Result<Self, String> {
        let open =
            |url: &SecretUrl| Ok(Box::new(HttpSource::new(url.expose())?) as Box<dyn Source>);
        urls.iter().map(open).collect::<Result<_, _>>().map(Self::of)
    }

    pub(super) fn of(sources: Vec<Box<dyn Source>>) -> Self {
        let watch = |source| Watched { source, warned: Mutex::default(), peak: Mutex::default() };
        Self { sources: sources.into_iter().map(watch).collect() }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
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

    /// Whether a source says that it lacks the table of `slot`.
    pub(super) async fn one_lacks_table(&self, slot: u64) -> bool {
        let answers = self
            .sources
            .iter()
            .map(|watched| timeout(TIMEOUT, watched.source.part(slot, Part::Table)));
        let answers = FuturesUnordered::from_iter(answers);
        answers.any(async |answer| answer == Ok(Ok(None))).await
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
        self.columns(manifest, Part::Segment(number), listing.segment(number)).await
    }

    /// The `part` of that blob which is the whole columns at `bytes`.
    pub(super) async fn columns(
        &self,
        manifest: Arc<Manifest>,
        part: Part,
        bytes: Range<usize>,
    ) -> Option<Bytes> {
        let slot = manifest.context().slot;
        let check = move |part: Bytes| is_segment(&manifest, &bytes, &part).then_some(part);
        self.fetch(slot, part, check).await
    }

    /// What `check` makes of the first answer that passes it, for the `annex` of the slot or term `number`.
    pub async fn annex<T: Send + 'static>(
        &self,
        annex: Annex,
        number: u64,
        check: impl Fn(Bytes) -> Option<T> + Clone + Send + Sync + 'static,
    ) -> Option<T> {
        self.fetch(number, Part::Annex(annex), check).await
    }

    /// Whether every source says that it lacks that, so that there is none to wait for.
    pub async fn all_lack(&self, annex: Annex, number: u64) -> bool {
        let asked = self.sources.iter();
        let asked =
            asked.map(|watched| timeout(TIMEOUT, watched.source.part(number, Part::Annex(annex))));
        join_all(asked).await.iter().all(|answer| *answer == Ok(Ok(None)))
    }

    /// Asks one source after another, the cheapest first, until an answer passes `check`. One that is slow holds up no other.
    async fn fetch<T: Send + 'static>(
        &self,
        slot: u64,
        part: Part,
        check: impl Fn(Bytes) -> Option<T> + Clone + Send + Sync + 'static,
    ) -> Option<T> {
        let ask = |rank: usize, number: usize| {
            let (watched, check) = (&self.sources[number], check.clone());
            async move {
                let asked_at = Instant::now();
                let answer = timeout(TIMEOUT, watched.source.part(slot, part)).await;
                let answer = answer.unwrap_or_else(|_| Err("it is too slow".into()));
                let bytes = answer.inspect_err(|cause| watched.warn(slot, part, cause)).ok()??;
                watched.charge(asked_at.elapsed());
                let checked = compute(bytes.len(), move || check(bytes)).await;
                if checked.is_none() {
                    watched.warn(slot, part, "its bytes do not match what the chain says");
                }
                Some((rank, checked?))
            }
        };
        let mut order = Vec::from_iter(0..self.sources.len());
        order.sort_by_cached_key(|&number| self.sources[number].cost());
        let (began, mut running) = (Instant::now(), FuturesUnordered::new());
        let mut unasked = order.clone().into_iter().enumerate();
        loop {
            running.extend(unasked.next().map(|(rank, number)| ask(rank, number)));
            if let Ok(ended) = timeout(HEDGE_AFTER, running.next()).await
                && let Some((rank, checked)) = ended?
            {
                // Those that were asked before it have not delivered, and so go behind it.
                let cost = began.elapsed() + self.sources[order[rank]].cost() + MISS_COST;
                order[..rank].iter().for_each(|&number| self.sources[number].charge(cost));
                return Some(checked);
            }
        }
    }
}

impl Watched {
    /// What asking it may cost. Quick answers do not lower that, so a source cannot earn its place
    /// with a few and then drip.
    fn cost(&self) -> Duration {
        self.peak.lock().map_or(Duration::ZERO, |(peak, at)| {
            peak.mul_f64(0.5_f64.powf(at.elapsed().div_duration_f64(HALF_LIFE)))
        })
    }

    fn charge(&self, time: Duration) {
        let peak = self.cost().max(time);
        *self.peak.lock() = Some((peak, Instant::now()));
    }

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
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tokio::time::sleep;

    use super::*;

    /// A source that answers truly after each of its delays in turn, and counts the requests.
    struct Delayed(&'static [u64], Arc<AtomicUsize>);

    #[async_trait]
    impl Source for Delayed {
        async fn part(&self, _: u64, _: Part) -> Result<Option<Bytes>, String> {
            let earlier = self.1.fetch_add(1, Ordering::Relaxed);
            sleep(Duration::from_millis(self.0[earlier % self.0.len()])).await;
            Ok(Some(Bytes::new()))
        }

        fn name(&self) -> String {
            String::new()
        }
    }

    /// The milliseconds and the requests that 100 fetches take, from sources with these delays.
    async fn cost(delays_ms: [&'static [u64]; 2]) -> (u128, usize) {
        let (requests, began) = (Arc::new(AtomicUsize::new(0)), Instant::now());
        let source = |ms| Box::new(Delayed(ms, requests.clone())) as _;
        let sources = Sources::of(delays_ms.map(source).into());
        for _ in 0..100 {
            sources.fetch(0, Part::Table, Some).await.unwrap();
        }
        (began.elapsed().as_millis(), requests.load(Ordering::Relaxed))
    }

    #[tokio::test(start_paused = true)]
    async fn a_source_that_drips_true_parts_does_not_set_the_pace() {
        assert_eq!(cost([&[900], &[1]]).await, (900 + 99, 100));
    }

    #[tokio::test(start_paused = true)]
    async fn quick_answers_between_drips_earn_nothing() {
        assert_eq!(cost([&[900, 1], &[5]]).await, (900 + 99 * 5, 100));
        assert_eq!(cost([&[1, 900], &[100]]).await, (1 + 1 + 900 + 97 * 100, 100));
    }

    #[tokio::test(start_paused = true)]
    async fn the_slower_of_two_distant_sources_is_seldom_asked() {
        assert_eq!(cost([&[100], &[120]]).await, (98 * 100 + 2 * 120, 100));
    }
}
