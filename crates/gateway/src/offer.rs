//! A gateway's side of the builders' offer ports, which `bundle` describes.
//!
//! A builder's answer is never taken as a confirmation. It can only end a put early, with a 503
//! that the client may answer by trying again.

mod batches;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use larkspur_builder::{
    AFTER_HEADER, LAST_LARGE_HEADER, NO_ROOM_HEADER, SLOT_START_HEADER, Standing, TICKET_HEADER,
    YIELDS_HEADER, offer_url,
};
use larkspur_http::Party;
use larkspur_http::ration::{Claim, Ration};
use larkspur_http::tls::SelfSigned;
use larkspur_rollup::bundle::{Digest, Payload};
pub use larkspur_text::root_cause;
use larkspur_wire::{FIRST_VERSION, Keys, Network, PublicKey, SecretKey, SlotInfo, Timing};
use parking_lot::Mutex;
use reqwest::StatusCode;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, timeout};

use self::batches::{BATCHED_BYTES_MAX, Batches};
use super::backlogs::Backlogs;

/// Offers in progress to one builder. The rest wait, and then reuse their connections.
const OFFERS_MAX: usize = 64;
/// The least that the bytes of one client's short uploads may add up to, however small blobs are.
const WINDOW_BYTES_MIN: usize = 128 << 10;
/// How many windows the wide lane of an [`Uplink`] carries. It is half a blob, or 5.4 s of 25 Mbit/s.
const WIDE_WINDOWS: usize = 8;
/// An upload is slow if it takes this share of the time from a slot's announcement to its start.
const SLOW_SHARE: f64 = 0.875;
/// For how many slots uploads go one at a time after most of those to some builder have been slow.
const NARROW_SLOTS: u32 = 5;
/// How long a builder may take to say whether it has a payload already.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(4);
/// How many slots an upload to a builder may take.
const UPLOAD_SLOTS_MAX: u32 = 2;
/// How many different failures are logged in one outage. A builder chooses what they say.
const WARNINGS_MAX: usize = 16;
const UNLISTED: &str = "this node's key is not in its `gateways`";

/// What came of an offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The builder says that the payload is in its queue.
    Queued,
    /// The builder says that the next blobs are spoken for.
    Full,
    /// The builder says that the next blobs are kept too small for the payload.
    TooLarge,
    /// The builder has queued it, but says that the chain's own payloads have lately left no room for it.
    NeverFits,
    /// The builder cannot be reached, is not who the chain says, or does not know this gateway. It has
    /// been sent no byte of the payload.
    Unsent,
    /// The upload has got no answer, so the builder may have the payload.
    None,
}

impl Answer {
    /// What a builder means by `status`, if it is one that takes this gateway's offers.
    fn from_status(status: StatusCode, lacks_room: bool) -> Option<Self> {
        match status {
            StatusCode::ACCEPTED if lacks_room => Some(Self::NeverFits),
            StatusCode::ACCEPTED => Some(Self::Queued),
            StatusCode::SERVICE_UNAVAILABLE => Some(Self::Full),
            StatusCode::PAYLOAD_TOO_LARGE => Some(Self::TooLarge),
            _ => None,
        }
    }
}

/// The slots' builders, as a gateway reaches them.
#[async_trait]
pub trait Builders: Send + Sync {
    /// Offers the payload of `client` to the builder of a slot.
    async fn offer(
        &self,
        info: &SlotInfo,
        client: u64,
        payload: &Payload,
        standing: Standing,
    ) -> Answer;

    /// The key by which builders know this gateway.
    fn key(&self) -> PublicKey {
        PublicKey([0; 32])
    }

    /// Finds out whether the builder of a slot would take an offer.
    async fn probe(&self, _: &SlotInfo) {}

    /// Whether offers have failed for longer than one builder's absence explains.
    fn are_out_of_reach(&self) -> bool;
}

/// The gateway's connections to builders' offer ports.
pub struct OfferPorts {
    identity: SelfSigned,
    key: PublicKey,
    /// The [`Uplink::window`] of each link.
    window: usize,
    timing: Timing,
    narrow_until: NarrowUntil,
    latest: Mutex<Option<Link>>,
    outage: Mutex<Option<Outage>>,
    batches: Batches,
}

/// The failures since a builder last answered.
struct Outage {
    first: Instant,
    latest: Instant,
    warnings: HashSet<String>,
}

/// The connections to one builder, which trust its key and no other.
#[derive(Clone)]
struct Link {
    builder: PublicKey,
    http: reqwest::Client,
    /// Each builder has its own, so one that stalls uploads holds up no offer to another.
    in_progress: Arc<Semaphore>,
    uplink: Arc<Uplink>,
}

/// The turns of the uploads to one builder.
///
/// An upload is of use only if it ends before the slot starts, and those that share a full link end
/// together. But one connection alone cannot fill a path that is far and lossy. So there are two
/// lanes, in both of which clients take turns. The wide one carries [`WIDE_WINDOWS`] at a time, or
/// one upload at a time if the link has lately proved too narrow. The other is for short uploads.
/// Before both, a busy client's uploads give way to others', as [`Backlogs`] describes.
struct Uplink {
    /// The length of the longest short upload.
    window: usize,
    timing: Timing,
    backlogs: Backlogs,
    short: Ration,
    /// The uploads that are next in the wide lane, of which each client has one lane's worth at most.
    next: Ration,
    wide: Semaphore,
    tally: Mutex<Tally>,
    narrow_until: NarrowUntil,
}

/// Until when the wide lane carries one upload at a time, whoever the builder is.
type NarrowUntil = Arc<Mutex<Option<Instant>>>;

/// How the uploads to one builder have fared.
#[derive(Default)]
struct Tally {
    prompt_bytes: u64,
    slow_bytes: u64,
    slow_uploads: u64,
}

/// An upload's place in a lane. When it is dropped, the upload is counted in the [`Tally`].
struct Turn<'a> {
    uplink: &'a Uplink,
    bytes: u64,
    began: Instant,
    is_answered: bool,
    _place: (Claim, Option<SemaphorePermit<'a>>),
    _in_backlog: watch::Sender<()>,
}

impl Uplink {
    fn new(window: usize, timing: Timing, narrow_until: NarrowUntil) -> Self {
        let width = WIDE_WINDOWS * window;
        let (short, next) =
            (Ration::new("uploads", 2 * window, 1.0), Ration::new("uploads", 2 * width, 1.0));
        let (wide, tally) = (Semaphore::new(width), Mutex::default());
        let backlogs = Backlogs::new(window, width, timing.notice());
        Self { window, timing, backlogs, short, next, wide, tally, narrow_until }
    }

    /// Waits until `client` may upload so many `bytes`.
    async fn turn(&self, client: u64, bytes: usize) -> Turn<'_> {
        let _in_backlog = self.backlogs.join(client, bytes).await;
        let party = Party::Client(client);
        let is_narrow = self.narrow_until.lock().is_some_and(|it| Instant::now() < it);
        let (is_short, width) = (bytes <= self.window, WIDE_WINDOWS * self.window);
        let weight = if is_narrow { width } else { bytes.min(width) };
        let wide = async {
            (self.next.claim(party, weight).await, self.wide.acquire_many(weight as u32).await.ok())
        };
        let _place = tokio::select! {
            biased;
            share = self.short.claim(party, bytes), if is_short => (share, None),
            place = wide, if !(is_short && is_narrow) => place,
        };
        Turn {
            uplink: self,
            bytes: bytes as u64,
            began: Instant::now(),
            is_answered: false,
            _place,
            _in_backlog,
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let (mut tally, timing) = (self.uplink.tally.lock(), self.uplink.timing);
        if self.began.elapsed() >= timing.notice().mul_f64(SLOW_SHARE) {
            tally.slow_bytes += self.bytes;
            tally.slow_uploads += 1;
            if tally.slow_uploads > 1 && tally.slow_bytes > tally.prompt_bytes {
                *self.uplink.narrow_until.lock() =
                    Some(Instant::now() + NARROW_SLOTS * timing.slot());
            }
        } else if self.is_answered {
            tally.prompt_bytes += self.bytes;
        }
    }
}

#[async_trait]
impl Builders for OfferPorts {
    async fn offer(
        &self,
        info: &SlotInfo,
        client: u64,
        payload: &Payload,
        standing: Standing,
    ) -> Answer {
        // A builder of the first version may close the connection on a batch, without an answer.
        if info.validators.version() > FIRST_VERSION
            && payload.bytes.len() <= BATCHED_BYTES_MAX
            && let Some(answer) =
                self.offer_in_batch(info, client, (payload.clone(), standing)).await
        {
            return answer;
        }
        let builder = info.builder.address;
        let url = offer_url(builder, client, payload.id(), standing.is_urgent);
        let Link { http, in_progress, uplink, .. } = self.link_to(info.builder.key);
        let send = async |body: Bytes, timeout| {
            let _turn = in_progress.acquire().await;
            let request = http.put(&url).header(SLOT_START_HEADER, info.start.0);
            let mut request = request.header(LAST_LARGE_HEADER, standing.last_large.0);
            if let Some(Digest(after)) = standing.after {
                request = request.header(AFTER_HEADER, format!("0x{}", hex::encode(after)));
            }
            if let Some(ticket) = standing.ticket {
                request = request.header(TICKET_HEADER, ticket);
            }
            if standing.yields {
                request = request.header(YIELDS_HEADER, 1);
            }
            let answer = request.timeout(timeout).body(body).send().await?;
            // A connection is used again only if its answer has been read. A long one is not.
            let status = (answer.status(), answer.headers().contains_key(NO_ROOM_HEADER));
            if answer.content_length().is_some_and(|bytes| bytes < 1024) {
                answer.bytes().await?;
            }
            Ok::<_, reqwest::Error>(status)
        };
        let mut unanswered = Answer::Unsent;
        let exchange = async {
            match send(Bytes::new(), RENEWAL_TIMEOUT).await? {
                (StatusCode::NOT_FOUND, _) => {
                    let mut turn = uplink.turn(client, payload.bytes.len()).await;
                    unanswered = Answer::None;
                    let status =
                        send(payload.bytes.clone(), UPLOAD_SLOTS_MAX * info.timing.slot()).await;
                    turn.is_answered = status.is_ok();
                    status
                }
                status => Ok(status),
            }
        };
        let why = match timeout(UPLOAD_SLOTS_MAX * info.timing.slot(), exchange).await {
            Ok(Ok((status, lacks_room)))
                if let Some(answer) = Answer::from_status(status, lacks_room) =>
            {
                *self.outage.lock() = None;
                return answer;
            }
            Ok(Ok((StatusCode::UNAUTHORIZED, _))) => UNLISTED.into(),
            Ok(Ok((status, _))) => format!("it answered {status}"),
            Ok(Err(error)) => root_cause(&error),
            Err(_) => "it is too slow".into(),
        };
        self.note_failure(&format!("the builder at {builder} takes no offers: {why}"));
        unanswered
    }

    fn key(&self) -> PublicKey {
        self.key
    }

    /// Renews an offer that was never made. A builder that is merely away starts no outage, since
    /// it costs an idle gateway nothing.
    async fn probe(&self, info: &SlotInfo) {
        let (builder, http) = (info.builder.address, self.link_to(info.builder.key).http);
        let answer = http
            .put(offer_url(builder, 0, Digest([0; 32]).into(), false))
            .timeout(RENEWAL_TIMEOUT)
            .send()
            .await;
        let why = match answer.map(|answer| answer.status()) {
            Ok(StatusCode::UNAUTHORIZED) => UNLISTED.into(),
            Ok(_) => return drop(self.outage.lock().take()),
            Err(error) if self.are_out_of_reach() => root_cause(&error),
            Err(_) => return,
        };
        self.note_failure(&format!("the builder at {builder} takes no offers: {why}"));
    }

    fn are_out_of_reach(&self) -> bool {
        let is_lasting = |outage: &Outage| {
            outage.latest >= outage.first + self.timing.slot()
                && outage.latest.elapsed() < 2 * self.timing.slot()
        };
        self.outage.lock().as_ref().is_some_and(is_lasting)
    }
}

impl OfferPorts {
    /// `seed` is the key by which builders know this gateway.
    pub fn new(seed: &[u8; 32]) -> Self {
        let (narrow_until, latest, outage) = Default::default();
        let identity = SelfSigned::new(seed);
        Self {
            identity,
            key: SecretKey::from_seed(seed).public(),
            window: WINDOW_BYTES_MIN,
            timing: Timing::DEFAULT,
            narrow_until,
            latest,
            outage,
            batches: Batches::default(),
        }
    }

    /// Has it follow the timing of `network`, and take uploads of up to a sixteenth of its blobs for short.
    pub fn for_network(self, network: &Network) -> Self {
        Self { window: self.window.max(network.capacity() / 16), timing: network.timing, ..self }
    }

    /// Records that a payload could not be offered, and warns once of each cause in an outage.
    fn note_failure(&self, why: &str) {
        let (mut outage, now) = (self.outage.lock(), Instant::now());
        // Failures that are far apart say nothing of the time between them.
        outage.take_if(|it| now >= it.latest + 2 * self.timing.slot());
        let outage =
            outage.get_or_insert(Outage { first: now, latest: now, warnings: HashSet::new() });
        outage.latest = now;
        if outage.warnings.len() < WARNINGS_MAX && outage.warnings.insert(why.into()) {
            tracing::warn!("{why}");
        }
    }

    fn link_to(&self, builder: PublicKey) -> Link {
        let mut latest = self.latest.lock();
        latest.take_if(|link| link.builder != builder);
        let connect = || {
            let http = reqwest::Client::builder()
                .no_proxy()
                .redirect(reqwest::redirect::Policy::none())
                .tls_backend_preconfigured(self.identity.client_of(builder));
            let http = http.build().expect("this client has nothing to load");
            let uplink = Arc::new(Uplink::new(self.window, self.timing, self.narrow_until.clone()));
            Link { builder, http, in_progress: Arc::new(Semaphore::new(OFFERS_MAX)), uplink }
        };
        latest.get_or_insert_with(connect).clone()
    }
}

#[cfg(test)]
mod tests;
