//! The OP Stack's Alt-DA server API, as its real client speaks it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::rejection::PathRejection;
use axum::extract::{ConnectInfo, Path, Request, State};
use axum::http::StatusCode;
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::{get, post};
use futures_util::StreamExt;
use tokio::time::{Instant, timeout};

use super::Problem;
use crate::bundle::{Digest, Payload};
use crate::gateway::{Client, Commitment, Gateway, Refusal};
use crate::metrics::Metrics;

/// Lets clients that share an address, as behind a proxy, be told apart.
const CLIENT_HEADER: &str = "larkspur-client";
/// How long a client may take to send its payload.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a body that is refused is still read, so that its sender gets to see the answer.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// The routes of a gateway.
pub(crate) fn routes(gateway: Arc<Gateway>, metrics: Arc<Metrics>) -> Router {
    Router::new()
        .route("/put", post(put_generic))
        .route("/put/", post(put_generic))
        .route("/put/{commitment}", post(put_keccak))
        .route("/get/{commitment}", get(get_payload))
        .route_layer(middleware::from_fn_with_state(metrics, measure))
        .with_state(gateway)
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let status = match refusal {
            Refusal::Busy => StatusCode::TOO_MANY_REQUESTS,
            Refusal::NotNow(_) => StatusCode::SERVICE_UNAVAILABLE,
            Refusal::Unknown => StatusCode::NOT_FOUND,
        };
        Self::new(status, refusal)
    }
}

type CommitmentInPath = Result<Path<String>, PathRejection>;

fn parse(path: CommitmentInPath) -> Result<Commitment, Problem> {
    path.map_err(Problem::bad_request)?.parse().map_err(Problem::bad_request)
}

async fn put_generic(
    State(gateway): State<Arc<Gateway>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    request: Request,
) -> Result<Vec<u8>, Problem> {
    Ok(put(&gateway, peer, request, None).await?.to_bytes())
}

async fn put_keccak(
    State(gateway): State<Arc<Gateway>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    path: CommitmentInPath,
    request: Request,
) -> Result<Vec<u8>, Problem> {
    let Ok(keccak @ Commitment::Keccak(digest)) = parse(path) else {
        let problem = Problem::bad_request("a client's own commitment is 0x00 and 64 hex digits");
        return Err(drain(request.into_body(), problem).await);
    };
    put(&gateway, peer, request, Some(digest)).await?;
    Ok(keccak.to_bytes())
}

async fn get_payload(
    State(gateway): State<Arc<Gateway>>,
    path: CommitmentInPath,
) -> Result<Bytes, Problem> {
    Ok(gateway.get(&parse(path)?).await?)
}

async fn put(
    gateway: &Gateway,
    peer: SocketAddr,
    request: Request,
    claimed: Option<Digest>,
) -> Result<Commitment, Problem> {
    let name = request.headers().get(CLIENT_HEADER).map(|name| name.as_bytes().to_vec());
    let (body, bytes_max) = (request.into_body(), gateway.payload_bytes_max());
    let announced = body.size_hint().exact().map_or(bytes_max, |length| length as usize);
    if announced > bytes_max {
        return Err(drain(body, too_large(bytes_max)).await);
    }
    let ticket = match gateway.admit(&Client(peer.ip(), name), announced) {
        Ok(ticket) => ticket,
        Err(busy) => return Err(drain(body, busy.into()).await),
    };
    let slow = |_| Problem::new(StatusCode::REQUEST_TIMEOUT, "the payload did not arrive in time");
    let bytes = timeout(UPLOAD_TIMEOUT, receive(body, bytes_max)).await.map_err(slow)??;
    let payload = Payload::hash(bytes).await;
    if claimed.is_some_and(|digest| digest != payload.digest) {
        return Err(Problem::bad_request("the commitment is not the Keccak-256 of the body"));
    }
    let place = gateway.put(ticket, &payload).await?;
    tracing::info!(slot = place.slot, bytes = payload.bytes.len(), "confirmed a put");
    Ok(Commitment::Generic(place, payload.digest))
}

async fn receive(body: Body, bytes_max: usize) -> Result<Bytes, Problem> {
    let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
    while let Some(chunk) = chunks.next().await {
        bytes.extend_from_slice(&chunk.map_err(Problem::bad_request)?);
        if bytes.len() > bytes_max {
            return Err(drain(Body::from_stream(chunks), too_large(bytes_max)).await);
        }
    }
    if bytes.is_empty() {
        Err(Problem::bad_request("the payload is empty"))
    } else {
        Ok(bytes.into())
    }
}

fn too_large(bytes_max: usize) -> Problem {
    let message = format!("a payload on this network has at most {bytes_max} bytes");
    Problem::new(StatusCode::PAYLOAD_TOO_LARGE, message)
}

/// Closing a connection with unread bytes resets it, and the answer would be lost with it.
async fn drain(body: Body, problem: Problem) -> Problem {
    let chunks = body.into_data_stream().take_while(|chunk| std::future::ready(chunk.is_ok()));
    _ = timeout(DRAIN_TIMEOUT, chunks.count()).await;
    problem
}

async fn measure(State(metrics): State<Arc<Metrics>>, request: Request, next: Next) -> Response {
    let call = if request.uri().path().starts_with("/put") { "put" } else { "get" };
    let began = Instant::now();
    let response = next.run(request).await;
    metrics.gateway_answered(call, response.status().as_str(), began.elapsed());
    response
}
