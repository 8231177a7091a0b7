//! Where gateways hand payloads to a builder.
//!
//! The offer port is the TCP port with the same number as the builder's UDP port. It speaks HTTP
//! inside TLS, in which each side shows its own key. So the chain's word on who builds a slot is
//! all that a gateway needs to find the builder and to know it. Offers come singly, or in a [batch](crate::batch).
//!
//! `PUT /offers/{client}/{digest}` queues the body. With no body it renews an earlier offer, so a
//! payload that has to wait is uploaded only once. The answer is 202, or 404 for a renewal of
//! something that is not here, 400 for a wrong digest, 401 for an unknown gateway, 413 if it is too
//! large for the next blobs, or 503 if too much comes before it. `?urgent` puts a modest client's payload ahead of
//! that gateway's others. The header `Larkspur-Slot-Start` names the slot that the offer is for,
//! by its start in microseconds. Only a blob of that slot, or of one that starts within 24 s, takes it.
//! `Larkspur-Client-Large` names in the same way the last slot in which that client had a payload of over half a blob.
//! A dot and a namespace may follow the digest. `Larkspur-After` gives the digest of a payload that this one must follow,
//! and `Larkspur-Ticket` a number that is greater than that payload's. A full queue keeps a client's lowest tickets.
//! An offer with `Larkspur-Yields` also follows whatever other offers of the same bytes must follow.
//!
//! A 202 has `Larkspur-No-Room` if the chain's own payloads have lately left no room for the payload.
//! A 202 promises nothing. The queue is in memory, and gateways go by what they find in blobs.

use std::collections::{HashMap, HashSet};
use std::future::pending;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::str::FromStr;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{Path, RawQuery, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::routing::{post, put};
use axum::{Extension, Router};
use larkspur_http::http::{self, Caller, Problem};
use larkspur_http::tls::SelfSigned;
use larkspur_http::uploads::{Uploads, drain};
use larkspur_http::{Party, Pass};
use larkspur_rollup::bundle::{Digest, Payload, Table, pack, payload_bytes_max};
use larkspur_rollup::namespace::PutId;
use larkspur_runtime::compute::compute;
use larkspur_runtime::{steady_now, tasks};
use larkspur_text::json::Hex;
use larkspur_wire::{Decision, Keys, Network, PublicKey, SecretKey, SlotInfo, Time};
use parking_lot::{Mutex, MutexGuard};

use super::batch::{self, BATCH_BYTES_MAX, read_offers};
use super::denial::{Fallback, Outcome, Outcomes};
use super::offer::{Offer, Refusal, Sender, Standing};
use super::queue::{BLOBS_MAX, Limits, Queue};
use crate::offer::hash_payload;

/// The header by which an offer names its slot.
pub const SLOT_START_HEADER: &str = "larkspur-slot-start";
/// The header that gives an offer's [`Standing::last_large`].
pub const LAST_LARGE_HEADER: &str = "larkspur-client-large";
/// The header that gives an offer's [`Standing::after`].
pub const AFTER_HEADER: &str = "larkspur-after";
/// The header that gives an offer's [`Standing::ticket`].
pub const TICKET_HEADER: &str = "larkspur-ticket";
/// The header of an offer that [yields](Standing::yields).
pub const YIELDS_HEADER: &str = "larkspur-yields";
/// The header of an answer for which [`Queue::never_fits`] holds.
pub const NO_ROOM_HEADER: &str = "larkspur-no-room";

/// The most of the longest payloads that may be on their way in at once.
const UPLOADS_MAX: usize = 8;

/// The gateways from which a builder takes offers.
#[derive(Clone, Debug)]
pub enum Gateways {
    /// Anybody. Keys cost nothing to make, so this suits only a network for development.
    Any,
    /// The holders of these keys.
    Only(HashSet<PublicKey>),
}

/// A builder's offer port, and the queue of payloads behind it.
#[derive(Debug)]
pub struct OfferServer {
    network: Network,
    /// The pass of each listed gateway, or under `None` that of anybody.
    passes: Mutex<HashMap<Option<PublicKey>, Pass>>,
    uploads: Uploads,
    queue: Mutex<Queue>,
    fallback: Fallback,
    outcomes: Mutex<Outcomes>,
}

impl OfferServer {
    /// The least memory for payloads, in blobs: two that wait, and one on its way in, with short ones beside it.
    pub const MEMORY_BLOBS_MIN: usize = 4;

    /// Starts to take offers at `address`, on a thread of its own. `seed` is the builder's key,
    /// and `fallback` is the largest blob that members can fetch whole before the deadline.
    /// Payloads take at most `memory_bytes`, or by default 14 blobs.
    pub fn start(
        address: SocketAddr,
        (network, memory_bytes): (Network, Option<usize>),
        seed: &[u8; 32],
        gateways: Gateways,
        fallback: impl Into<Fallback>,
    ) -> io::Result<Arc<Self>> {
        let capacity = network.capacity();
        let blobs =
            memory_bytes.map_or(usize::MAX, |bytes| bytes / capacity).max(Self::MEMORY_BLOBS_MIN);
        let queued = BLOBS_MAX.min(blobs - 2);
        let uploads =
            Uploads::new(payload_bytes_max(capacity), UPLOADS_MAX.min(blobs - queued - 1));
        let passes = Mutex::default();
        let queue = Mutex::new(Queue::new(capacity, network.timing).within(queued * capacity));
        let outcomes =
            Mutex::new(Outcomes::new(SecretKey::from_seed(seed).public(), network.timing));
        let server =
            Arc::new(Self { network, passes, uploads, queue, fallback: fallback.into(), outcomes });
        server.set_gateways(gateways);
        let routes = Router::new()
            .route("/offers/{client}/{digest}", put(offer))
            .route("/offers/{client}", post(offer_batch));
        let (listener, tls) = (TcpListener::bind(address)?, SelfSigned::new(seed).acceptor());
        let serving =
            http::serve(listener, Some(tls), routes.with_state(server.clone()), pending());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let serve = move || runtime.block_on(serving).expect("the port for offers can be served");
        tasks::spawn_thread("offers", serve)?;
        Ok(server)
    }

    /// Takes in the chain's decision on any builder's slot. After one that accepts no blob, the next
    /// blobs are kept small enough to be held. Decisions may come in any order, and more than once.
    pub fn heed(&self, decision: &Decision) {
        let (slot, builder) = (decision.info.slot, decision.info.builder.key);
        let outcome = Outcome { builder, is_accepted: decision.accepted.is_some() };
        let mut outcomes = self.outcomes.lock();
        if outcomes.add(slot, outcome) | outcomes.add_set(&decision.info.validators) {
            self.limit_blobs(slot, &outcomes);
        }
    }

    /// Takes in the announcement of a slot, whose validators may hold less than those before.
    pub fn expect(&self, info: &SlotInfo) {
        drop(self.queue_for(info));
        let mut outcomes = self.outcomes.lock();
        if outcomes.add_set(&info.validators) {
            self.limit_blobs(info.slot, &outcomes);
        }
    }

    fn limit_blobs(&self, slot: u64, outcomes: &Outcomes) {
        let blobs = outcomes.small_blobs();
        let bytes = if blobs > 0 { outcomes.small_bytes(self.fallback) } else { 0 };
        let mut queue = self.queue();
        let before = queue.blob_bytes_max();
        queue.keep_small(blobs, bytes);
        match queue.blob_bytes_max() {
            bytes if bytes < before => {
                tracing::warn!(slot, bytes, "a slot may have been denied, so blobs are kept small");
            }
            bytes if bytes > before => tracing::info!(slot, bytes, "blobs may be full again"),
            _ => {}
        }
    }

    /// Takes in the `table` of another builder's blob, which this builder's slot at `start` follows.
    pub fn follow(&self, start: Time, table: &Table) {
        self.queue()
            .follow(start, table.entries().map(|(_, bytes)| bytes.len()).max().unwrap_or(0));
    }

    /// Takes offers from these `gateways` from now on, and closes the connections of all others.
    pub fn set_gateways(&self, gateways: Gateways) {
        let holders = match gateways {
            Gateways::Any => HashSet::from([None]),
            Gateways::Only(keys) => keys.into_iter().map(Some).collect(),
        };
        let mut passes = self.passes.lock();
        passes.retain(|holder, _| holders.contains(holder));
        holders.into_iter().for_each(|holder| _ = passes.entry(holder).or_default());
    }

    /// Whether it takes anybody's offers.
    pub fn is_open(&self) -> bool {
        self.passes.lock().contains_key(&None)
    }

    /// The most bytes that the next blob may have.
    pub fn blob_bytes_max(&self) -> usize {
        self.queue().blob_bytes_max()
    }

    /// The blob of the slot of `info`: a bundle of the payloads whose turn it is, laid
    /// over the start of `filler`. With no payloads, a filler is left as it is.
    pub fn next_blob(&self, info: &SlotInfo, mut filler: Vec<u8>) -> Vec<u8> {
        let payloads = self.queue_for(info).take(info.start, steady_now());
        if !payloads.is_empty() || filler.is_empty() {
            pack(&payloads, &mut filler);
        }
        filler
    }

    /// A bundle for the slot of `info`: the chain's `own` payload, and then those whose turn it is.
    pub(crate) fn bundle_behind(&self, own: Payload, info: &SlotInfo) -> Vec<u8> {
        let (payloads, mut blob) =
            (self.queue_for(info).take_behind(own, info.start, steady_now()), Vec::new());
        pack(&payloads, &mut blob);
        blob
    }

    /// The bytes that are waiting.
    pub fn queued_bytes(&self) -> usize {
        self.queue().bytes()
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock()
    }

    /// The queue, which now keeps to the limits of the slot of `info`.
    fn queue_for(&self, info: &SlotInfo) -> MutexGuard<'_, Queue> {
        let mut queue = self.queue();
        queue.keep_to(Limits::new(&self.network, &info.validators));
        queue
    }

    /// Lets in the gateway that `caller` is, if this builder takes its offers.
    fn admit(&self, caller: &Caller) -> Option<Party> {
        let (gateway, passes) = (Party::Key(caller.key?.0), self.passes.lock());
        caller.connection.identify(gateway, passes.get(&caller.key).or(passes.get(&None))?);
        Some(gateway)
    }
}

/// Where a gateway offers a payload to the builder at `builder`.
pub fn offer_url(builder: SocketAddr, client: u64, id: PutId, is_urgent: bool) -> String {
    let query = if is_urgent { "?urgent" } else { "" };
    format!("https://{builder}/offers/{client}/0x{id}{query}")
}

async fn offer(
    State(server): State<Arc<OfferServer>>,
    Extension(caller): Extension<Caller>,
    Path((client, id)): Path<(u64, String)>,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let Some(gateway) = server.admit(&caller) else { return Err(drain(body, unlisted()).await) };
    let Some(id) = id.strip_prefix("0x").and_then(PutId::parse) else {
        return Err(
            drain(body, Problem::bad_request("the digest or the namespace is malformed")).await
        );
    };
    let mut upload = None;
    if !body.is_end_stream() {
        let (bytes, _held) = server.uploads.receive_held(gateway, body).await?;
        let payload = hash_payload(bytes).await;
        if payload.digest != id.digest {
            return Err(Problem::bad_request("the digest is not the Keccak-256 of the body"));
        }
        upload = Some(Payload { namespace: id.namespace, ..payload });
    }
    let standing = Standing {
        is_urgent: query.as_deref() == Some("urgent"),
        last_large: Time(header(&headers, LAST_LARGE_HEADER).unwrap_or(0)),
        after: header(&headers, AFTER_HEADER).map(|Hex(digest)| Digest(digest)),
        ticket: header(&headers, TICKET_HEADER),
        yields: headers.contains_key(YIELDS_HEADER),
    };
    let start = header(&headers, SLOT_START_HEADER).map(Time);
    let offer = Offer { sender: Sender { gateway, client }, start, standing };
    let mut queue = server.queue();
    let Err(refusal) = queue.offer(id, upload, offer, steady_now()) else {
        let no_room = queue.never_fits(id).then_some([(NO_ROOM_HEADER, "1")]);
        return Ok((StatusCode::ACCEPTED, no_room, ()));
    };
    let status = match refusal {
        Refusal::Unknown => StatusCode::NOT_FOUND,
        Refusal::Full => StatusCode::SERVICE_UNAVAILABLE,
        Refusal::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
    };
    Err(Problem::new(status, refusal))
}

async fn offer_batch(
    State(server): State<Arc<OfferServer>>,
    Extension(caller): Extension<Caller>,
    Path(client): Path<u64>,
    headers: HeaderMap,
    body: Body,
) -> Result<Vec<u8>, Problem> {
    let Some(gateway) = server.admit(&caller) else { return Err(drain(body, unlisted()).await) };
    let (body, _held) = server.uploads.up_to(BATCH_BYTES_MAX).receive_held(gateway, body).await?;
    let offers = compute(body.len(), move || read_offers(&body)).await;
    let offers =
        offers.map_err(|_| Problem::bad_request("an offer is malformed, or has a wrong digest"))?;
    let (sender, start) =
        (Sender { gateway, client }, header(&headers, SLOT_START_HEADER).map(Time));
    let outcomes = offers.into_iter().map(|(id, standing, upload)| {
        let mut queue = server.queue();
        match queue.offer(id, upload, Offer { sender, start, standing }, steady_now()) {
            Ok(()) if queue.never_fits(id) => batch::Outcome::NeverFits,
            Ok(()) => batch::Outcome::Queued,
            Err(Refusal::Unknown) => batch::Outcome::Unknown,
            Err(Refusal::Full) => batch::Outcome::Full,
            Err(Refusal::TooLarge) => batch::Outcome::TooLarge,
        }
    });
    Ok(outcomes.map(|outcome| outcome as u8).collect())
}

fn unlisted() -> Problem {
    Problem::new(StatusCode::UNAUTHORIZED, "this gateway's key is not listed")
}

/// The value of the header `name`, if it is there and well formed.
fn header<T: FromStr>(headers: &HeaderMap, name: &str) -> Option<T> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use larkspur_chain_view::testing;
    use larkspur_rollup::bundle::Payload;
    use larkspur_runtime::FEIGNED_SUSPENSION;
    use larkspur_wire::{Identity, Validator, ValidatorSet};

    use super::*;
    use crate::offer_stands;

    #[test]
    fn after_a_slot_without_a_blob_the_builder_keeps_to_the_published_downlink() {
        let key = |number: u32| PublicKey(*blake3::hash(&number.to_le_bytes()).as_bytes());
        let identity = |number| Identity { validator: Validator(number), key: key(number) };
        let validators = Arc::new(ValidatorSet::new(0, (0..10_000).map(identity)).unwrap());
        let info = Arc::new(SlotInfo { validators, ..testing::slot(0, Time(0)) });
        let fallback_mib = |member_down_mbit| {
            let network = Network { member_down_mbit, ..Network::full_size([0; 32]) };
            let (address, fallback) = (([127, 0, 0, 1], 0).into(), Fallback::AsPublished(network));
            let server =
                OfferServer::start(address, (network, None), &[1; 32], Gateways::Any, fallback)
                    .unwrap();
            assert_eq!(server.blob_bytes_max(), 32 << 20);
            server.heed(&Decision { info: info.clone(), previous: None, accepted: None });
            server.blob_bytes_max() >> 20
        };
        assert_eq!([50, 150, 250].map(fallback_mib), [7, 19, 32]);
    }

    #[test]
    fn the_fallback_is_that_of_the_newest_validators() {
        let key = |number: u32| PublicKey(*blake3::hash(&number.to_le_bytes()).as_bytes());
        let identity = |number| Identity { validator: Validator(number), key: key(number) };
        let [old, new, next] = [(0, 10_000), (50, 5000), (400, 1024)].map(|(first_slot, size)| {
            Arc::new(ValidatorSet::new(first_slot, (0..size).map(identity)).unwrap())
        });
        let network = Network { member_down_mbit: 250, ..Network::full_size([0; 32]) };
        let (address, sizes) = (([127, 0, 0, 1], 0).into(), (network, None));
        let server = OfferServer::start(
            address,
            sizes,
            &[1; 32],
            Gateways::Any,
            Fallback::AsPublished(network),
        )
        .unwrap();
        for slot in (0..400).rev() {
            let Decision { info, accepted, .. } =
                &*testing::decision(slot, None, (slot < 399).then_some(1));
            let validators = if slot < 50 { old.clone() } else { new.clone() };
            let info = Arc::new(SlotInfo { validators, ..testing::slot(slot, info.start) });
            server.heed(&Decision { info, previous: None, accepted: accepted.clone() });
        }
        assert_eq!(server.blob_bytes_max() >> 20, 11);
        server.expect(&SlotInfo { validators: next, ..testing::slot(400, Time(0)) });
        assert_eq!(server.blob_bytes_max() >> 20, 6);
    }

    #[test]
    fn an_offer_lapses_while_the_builder_is_suspended() {
        let address = ([127, 0, 0, 1], 0).into();
        let server = OfferServer::start(
            address,
            (Network::full_size([0; 32]), None),
            &[1; 32],
            Gateways::Any,
            0,
        )
        .unwrap();
        let sender = Sender { gateway: Party::Key([2; 32]), client: 0 };
        let payload = Payload::new(vec![7; 100].into());
        let offer = Offer { sender, start: None, standing: Standing::default() };
        server.queue().offer(payload.digest, Some(payload), offer, steady_now()).unwrap();
        FEIGNED_SUSPENSION.set(offer_stands(<_>::default()));
        assert!(server.next_blob(&testing::slot(0, Time(0)), Vec::new()).len() < 100);
    }
}
