//! Where gateways hand payloads to a builder.
//!
//! The offer port is the TCP port with the same number as the builder's UDP port. It speaks HTTP
//! inside TLS, in which each side shows its own key. So the chain's word on who builds a slot is
//! all that a gateway needs to find the builder and to know it. There is one route:
//!
//! `PUT /offers/{client}/{digest}` queues the body. With no body it renews an earlier offer, so a
//! payload that has to wait is uploaded only once. The answer is 202, or 404 for a renewal of
//! something that is not here, 400 for a wrong digest, 401 for an unknown gateway, 413 if it is too
//! large for the next blobs, or 503 if too much comes before it. `?urgent` puts the payload ahead of
//! that gateway's busy clients. The header `Larkspur-Slot-Start` names the slot that the offer is for,
//! by its start in microseconds. Only a blob of that slot, or of one that starts within 24 s, takes it.
//! `Larkspur-Gateway-Large` and `Larkspur-Client-Large` name in the same way the last slots in which that
//! gateway and that client had a payload of over half a blob.
//!
//! A 202 promises nothing. The queue is in memory, and gateways go by what they find in blobs.

use std::collections::HashSet;
use std::future::pending;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::body::{Body, HttpBody};
use axum::extract::{Path, RawQuery, State};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::put;
use axum::{Extension, Router};
use larkspur_grid::Side;
use larkspur_wire::{Decision, Keys, PublicKey, SecretKey, Time};

use super::denial::{Fallback, Outcome, Outcomes};
use super::format::{Digest, Payload, Table, pack, payload_bytes_max};
use super::queue::{LastLarge, Queue, Refusal, Sender, Standing};
use crate::json::Hex;
use crate::listener::Party;
use crate::listener::http::{self, Caller, Problem};
use crate::listener::tls::SelfSigned;
use crate::listener::uploads::{Uploads, drain};
use crate::runtime::steady_now;
use crate::tasks;

/// The header by which an offer names its slot.
pub(crate) const SLOT_START_HEADER: &str = "larkspur-slot-start";
/// The headers that give an offer's [`LastLarge`].
pub(crate) const LAST_LARGE_HEADERS: [&str; 2] =
    ["larkspur-gateway-large", "larkspur-client-large"];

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
    gateways: Gateways,
    uploads: Uploads,
    queue: Mutex<Queue>,
    fallback: Fallback,
    outcomes: Mutex<Outcomes>,
}

impl OfferServer {
    /// Starts to take offers at `address`, on a thread of its own. `seed` is the builder's key,
    /// and `fallback` is the largest blob that members can fetch whole before the deadline.
    pub fn start(
        address: SocketAddr,
        side: Side,
        seed: &[u8; 32],
        gateways: Gateways,
        fallback: impl Into<Fallback>,
    ) -> io::Result<Arc<Self>> {
        let uploads = Uploads::new(payload_bytes_max(side));
        let queue = Mutex::new(Queue::new(side));
        let outcomes = Mutex::new(Outcomes::new(SecretKey::from_seed(seed).public()));
        let server =
            Arc::new(Self { gateways, uploads, queue, fallback: fallback.into(), outcomes });
        let routes = Router::new().route("/offers/{client}/{digest}", put(offer));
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
        let mut outcomes = self.outcomes.lock().unwrap_or_else(PoisonError::into_inner);
        if !outcomes.add(slot, outcome) {
            return;
        }
        let mut queue = self.queue();
        let before = queue.blob_bytes_max();
        queue.keep_small(
            outcomes.small_blobs(),
            self.fallback.bytes(decision.info.validators.len() as u32),
        );
        match queue.blob_bytes_max() {
            bytes if bytes < before => {
                tracing::warn!(slot, bytes, "a slot may have been denied, so blobs are kept small");
            }
            bytes if bytes > before => tracing::info!(slot, bytes, "blobs may be full again"),
            _ => {}
        }
    }

    /// Takes in the `table` of another builder's blob, which this builder's next one follows.
    pub(crate) fn follow(&self, table: &Table) {
        self.queue().follow(table.entries().map(|(_, bytes)| bytes.len()).max().unwrap_or(0));
    }

    /// The most bytes that the next blob may have.
    pub fn blob_bytes_max(&self) -> usize {
        self.queue().blob_bytes_max()
    }

    /// The blob of the slot that begins at `start`: a bundle of the payloads whose turn it is, laid
    /// over the start of `filler`. With no payloads, a filler is left as it is.
    pub fn next_blob(&self, start: Time, mut filler: Vec<u8>) -> Vec<u8> {
        let mut queue = self.queue();
        queue.begin_slot(start);
        let payloads = queue.take(steady_now());
        drop(queue);
        if !payloads.is_empty() || filler.is_empty() {
            pack(&payloads, &mut filler);
        }
        filler
    }

    /// The bytes that are waiting.
    pub fn queued_bytes(&self) -> usize {
        self.queue().bytes()
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The gateway that `caller` is, if this builder takes its offers.
    fn gateway(&self, caller: &Caller) -> Option<Party> {
        let key = caller.key.filter(|key| match &self.gateways {
            Gateways::Any => true,
            Gateways::Only(keys) => keys.contains(key),
        });
        key.map(|key| Party::Key(key.0))
    }
}

/// Where a gateway offers a payload to the builder at `builder`.
pub(crate) fn offer_url(
    builder: SocketAddr,
    client: u64,
    digest: Digest,
    is_urgent: bool,
) -> String {
    let query = if is_urgent { "?urgent" } else { "" };
    format!("https://{builder}/offers/{client}/{}{query}", Hex(digest.0))
}

async fn offer(
    State(server): State<Arc<OfferServer>>,
    Extension(caller): Extension<Caller>,
    Path((client, Hex(digest))): Path<(u64, Hex<32>)>,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
    body: Body,
) -> Result<StatusCode, Problem> {
    let Some(gateway) = server.gateway(&caller) else {
        let unknown = Problem::new(StatusCode::UNAUTHORIZED, "this gateway's key is not listed");
        return Err(drain(body, unknown).await);
    };
    caller.connection.identify(gateway);
    let digest = Digest(digest);
    let mut upload = None;
    if !body.is_end_stream() {
        let payload = Payload::hash(server.uploads.receive(gateway, body).await?).await;
        if payload.digest != digest {
            return Err(Problem::bad_request("the digest is not the Keccak-256 of the body"));
        }
        upload = Some(payload);
    }
    let time = |name| headers.get(name).and_then(|it| it.to_str().ok()?.parse().ok().map(Time));
    let (start, last) =
        (time(SLOT_START_HEADER), LAST_LARGE_HEADERS.map(|it| time(it).unwrap_or_default()));
    let last_large = LastLarge { gateway: last[0], client: last[1] };
    let mut queue = server.queue();
    if start.is_some_and(|start| queue.has_met(digest, start)) {
        return Ok(StatusCode::ACCEPTED);
    }
    if let Some(payload) = upload {
        let queued =
            queue.push_after(last_large, payload, Sender { gateway, client }, steady_now());
        queued.map_err(|refusal| match refusal {
            Refusal::Full => Problem::new(StatusCode::SERVICE_UNAVAILABLE, "the queue is full"),
            Refusal::TooLarge => {
                Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "blobs are kept small for now")
            }
        })?;
    } else if !queue.renew(digest, steady_now()) {
        return Err(Problem::new(StatusCode::NOT_FOUND, "no such payload is waiting"));
    }
    if let Some(start) = start {
        queue.name_slot(digest, start);
    }
    queue.heed(
        gateway,
        digest,
        Standing { is_urgent: query.as_deref() == Some("urgent"), last_large },
    );
    Ok(StatusCode::ACCEPTED)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bundle::OFFER_STANDS;
    use crate::runtime::FEIGNED_SUSPENSION;

    #[test]
    fn an_offer_lapses_while_the_builder_is_suspended() {
        let address = ([127, 0, 0, 1], 0).into();
        let server = OfferServer::start(address, Side::MIN, &[1; 32], Gateways::Any, 0).unwrap();
        let sender = Sender { gateway: Party::Key([2; 32]), client: 0 };
        let payload = Payload::new(vec![7; 100].into());
        server.queue().push(payload, sender, steady_now()).unwrap();
        FEIGNED_SUSPENSION.set(OFFER_STANDS);
        assert!(server.next_blob(Time(0), Vec::new()).len() < 100);
    }
}
