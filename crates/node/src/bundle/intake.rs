//! Where gateways hand payloads to a builder.
//!
//! The intake is HTTP on the TCP port with the same number as the builder's UDP port, so the
//! chain's word on who builds a slot is all that a gateway needs to find it. It has one route:
//!
//! `PUT /offers/{slot}/{client}/{digest}` queues the body for that slot. With no body it renews an
//! earlier offer, so a payload that has to wait is uploaded only once. The answer is 202, or 404
//! for a renewal of something that is not here, 400 for a wrong digest, 413, or 429 when full.
//!
//! A 202 promises nothing. The queue is in memory, and gateways go by what they find in blobs.

use std::future::pending;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{ConnectInfo, Path, State};
use axum::http::StatusCode;
use axum::routing::put;
use larkspur_grid::Side;
use larkspur_protocol::SLOT;
use tokio::sync::Semaphore;

use super::queue::{Queue, Sender};
use super::{Digest, Payload, pack, payload_bytes_max};
use crate::spelling::Hex;

/// How many full blobs may be on their way in at once.
const UPLOADING_BLOBS_MAX: usize = 4;

/// A builder's queue of payloads.
#[derive(Debug)]
pub struct Intake {
    side: Side,
    queue: Mutex<Queue>,
    uploading_bytes: Semaphore,
}

impl Intake {
    /// Starts to take offers at `address`, on a thread of its own.
    pub fn serve(address: SocketAddr, side: Side) -> io::Result<Arc<Self>> {
        let intake = Arc::new(Self {
            side,
            queue: Mutex::new(Queue::new(side)),
            uploading_bytes: Semaphore::new(UPLOADING_BLOBS_MAX * side.capacity_bytes()),
        });
        let routes = Router::new().route("/offers/{slot}/{client}/{digest}", put(offer));
        let routes = routes.with_state(intake.clone());
        let listener = TcpListener::bind(address)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new()
            .name("intake".into())
            .spawn(move || runtime.block_on(crate::api::serve(listener, routes, pending())))?;
        Ok(intake)
    }

    /// The blob for `slot`: a bundle of the payloads whose turn it is, laid over the start of
    /// `filler`. With no payloads, a filler is left as it is.
    pub fn blob(&self, slot: u64, mut filler: Vec<u8>) -> Vec<u8> {
        let payloads = self.queue().take(slot);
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

    async fn upload(&self, body: Body) -> Result<Payload, StatusCode> {
        let length = body.size_hint().exact().ok_or(StatusCode::LENGTH_REQUIRED)?;
        if length > payload_bytes_max(self.side) as u64 {
            return Err(StatusCode::PAYLOAD_TOO_LARGE);
        }
        let room = self.uploading_bytes.try_acquire_many(length as u32);
        let _room = room.map_err(|_| StatusCode::TOO_MANY_REQUESTS)?;
        match tokio::time::timeout(2 * SLOT, axum::body::to_bytes(body, length as usize)).await {
            Ok(Ok(bytes)) => Ok(Payload::hash(bytes).await),
            Ok(Err(_)) => Err(StatusCode::BAD_REQUEST),
            Err(_) => Err(StatusCode::REQUEST_TIMEOUT),
        }
    }
}

/// Where a gateway offers a payload to the builder at `builder`.
pub(crate) fn offer_url(builder: SocketAddr, slot: u64, client: u64, digest: Digest) -> String {
    format!("http://{builder}/offers/{slot}/{client}/{}", Hex(digest.0))
}

async fn offer(
    State(intake): State<Arc<Intake>>,
    ConnectInfo(gateway): ConnectInfo<SocketAddr>,
    Path((slot, client, Hex(digest))): Path<(u64, u64, Hex<32>)>,
    body: Body,
) -> Result<StatusCode, StatusCode> {
    if body.is_end_stream() {
        let renewed = intake.queue().renew(Digest(digest), slot);
        return renewed.then_some(StatusCode::ACCEPTED).ok_or(StatusCode::NOT_FOUND);
    }
    let payload = intake.upload(body).await?;
    if payload.digest != Digest(digest) {
        return Err(StatusCode::BAD_REQUEST);
    }
    let queued = intake.queue().push(payload, Sender { gateway: gateway.ip(), client }, slot);
    queued.map(|()| StatusCode::ACCEPTED).map_err(|_| StatusCode::TOO_MANY_REQUESTS)
}
