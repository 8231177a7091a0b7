//! JSON-RPC at `/nitro`, over HTTP and over WebSocket.
//!
//! jsonrpsee's own server would buffer every body and every answer outside the gateway's rations of
//! memory, so only its formats are used.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Router};
use jsonrpsee_types::Id;
use larkspur_gateway::Client;
use larkspur_http::answers;
use larkspur_http::http::{Caller, Problem};
use larkspur_http::ration::{Claim, Ration};
use larkspur_http::uploads::{Uploads, drain};
use larkspur_runtime::compute::compute;
use larkspur_settlement::NitroCertificate;
use larkspur_text::json::Hex;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, timeout};

use crate::backend::Backend;
use crate::calls::{self, Call, respond};
use crate::contract::Contract;
use crate::failure::Failure;
use crate::reader;
use crate::writer::Writer;

const JSON: &str = "application/json";
/// The room in a request for all but its batch.
const ENVELOPE_BYTES: usize = 4096;
/// More than any transaction can post. A request with such a certificate must get its "invalid",
/// however small blobs are, or the poster could stall every reader.
const CERTIFICATE_BYTES_MAX: usize = 1 << 20;
/// A socket's request is buffered before it can be rationed, so there are few. One client gets half.
const SOCKETS_MAX: usize = 16;
/// The calls in progress on one socket. Further ones wait in its buffers.
const SOCKET_CALLS_MAX: usize = 16;
/// A socket is pinged this often, and is closed if it is silent for three such times, or takes one to read an answer.
const PING_EVERY: Duration = Duration::from_secs(30);

struct Provider<B> {
    backend: B,
    contract: Contract,
    writer: Writer,
    request_bytes_max: usize,
    uploads: Uploads,
    parts: Arc<Ration>,
    sockets: Ration,
}

/// The route `/nitro`, on a network with this length of a `slot`. Each request must have its
/// [`Client`] among its extensions.
pub fn routes<S: Clone + Send + Sync + 'static>(
    backend: impl Backend,
    contract: Contract,
    slot: Duration,
) -> Router<S> {
    let writer = Writer::new(backend.payload_bytes_max(), slot);
    let request_bytes_max = 2 * writer.bytes_max.max(CERTIFICATE_BYTES_MAX) + ENVELOPE_BYTES;
    let provider = Provider {
        uploads: Uploads::new(request_bytes_max, 1),
        parts: Arc::new(answers::parts_ration(writer.bytes_max)),
        sockets: Ration::new("Nitro's sockets", SOCKETS_MAX, 1.0),
        backend,
        contract,
        writer,
        request_bytes_max,
    };
    Router::new().route("/nitro", post(over_http).get(upgrade)).with_state(Arc::new(provider))
}

impl<B: Backend> Provider<B> {
    /// Reads a request, and takes its call on.
    async fn admit(
        &self,
        client: &Client,
        text: Bytes,
    ) -> (Id<'static>, Result<(Call, Claim), Failure>) {
        let (id, call) = compute(text.len(), move || calls::parse(&text)).await;
        let admitted = call.and_then(|call| {
            let place = self.backend.admit(client, matches!(call, Call::Write(_)));
            Ok((call, place.ok_or(Failure::NotNow("too many calls are in progress"))?))
        });
        (id, admitted)
    }

    /// The response to `call`, with a claim on its memory if it is made from a batch.
    async fn answer(
        &self,
        client: &Client,
        id: Id<'static>,
        call: Call,
    ) -> (String, Option<Claim>) {
        let Self { backend, contract, writer, .. } = self;
        let validity = |is_valid| json!({ "proof": Hex([u8::from(is_valid)]) });
        let outcome = match call {
            Call::HeaderBytes => Ok(json!({ "headerBytes": Hex([NitroCertificate::PREFIX[0]]) })),
            Call::Validity(None) => Ok(validity(false)),
            Call::Validity(Some(certificate)) => {
                contract.judge_now(&certificate).await.map(validity)
            }
            Call::Write(write) => writer.answer(backend, contract, client, write).await,
            Call::Read(read) => {
                match reader::answer(backend, contract, client, id.clone(), read).await {
                    Ok((text, memory)) => return (text, Some(memory)),
                    Err(failure) => Err(failure),
                }
            }
        };
        (respond(id, outcome), None)
    }

    async fn answer_message(
        self: Arc<Self>,
        client: Client,
        text: Bytes,
    ) -> (String, Option<Claim>) {
        match self.admit(&client, text).await {
            (id, Ok((call, _place))) => self.answer(&client, id, call).await,
            (id, Err(failure)) => (respond(id, Err(failure)), None),
        }
    }

    /// Answers the calls on `socket`, each as soon as it can, until that fails or the key is revoked.
    async fn converse(self: Arc<Self>, client: Client, mut socket: WebSocket) -> Option<()> {
        let (mut calls, mut heard) = (JoinSet::new(), Instant::now());
        let mut pings = interval_at(heard + PING_EVERY, PING_EVERY);
        loop {
            let (message, _memory) = tokio::select! {
                message = socket.recv(), if calls.len() < SOCKET_CALLS_MAX => {
                    heard = Instant::now();
                    if let request @ (Message::Text(_) | Message::Binary(_)) = message?.ok()? {
                        let client = self.backend.renew(&client)?;
                        calls.spawn(self.clone().answer_message(client, request.into_data()));
                    }
                    continue;
                }
                Some(answer) = calls.join_next() => {
                    answer.map(|(text, memory)| (Message::text(text), memory)).ok()?
                }
                _ = pings.tick() => {
                    let is_alive = calls.len() == SOCKET_CALLS_MAX || heard.elapsed() < 3 * PING_EVERY;
                    is_alive.then_some((Message::Ping(Bytes::new()), None))?
                }
            };
            timeout(PING_EVERY, socket.send(message)).await.ok()?.ok()?;
        }
    }
}

async fn over_http<B: Backend>(
    State(provider): State<Arc<Provider<B>>>,
    Extension(caller): Extension<Caller>,
    Extension(client): Extension<Client>,
    body: Body,
) -> Result<Response, Problem> {
    if provider.uploads.declared_bytes(&body).is_err() {
        // Nitro's client puts the body of a refusal into its error, where the poster finds the phrase.
        return Err(
            drain(body, Problem::new(StatusCode::PAYLOAD_TOO_LARGE, Failure::TooLarge)).await
        );
    }
    let short = |text: String| ([(header::CONTENT_TYPE, JSON)], text).into_response();
    let text = provider.uploads.receive(client.party, body).await?;
    let (id, (call, _place)) = match provider.admit(&client, text).await {
        (id, Ok(admitted)) => (id, admitted),
        (id, Err(failure)) => return Ok(short(respond(id, Err(failure)))),
    };
    let answer = async move {
        let Call::Read(read) = call else {
            return short(provider.answer(&client, id, call).await.0);
        };
        let parts = provider.parts.clone();
        let make = move || {
            let (provider, client) = (provider.clone(), client.clone());
            let (id, call) = (id.clone(), Call::Read(read.clone()));
            async move {
                match provider.answer(&client, id, call).await {
                    (text, Some(memory)) => Ok((text.into(), memory)),
                    (refusal, None) => Err(refusal),
                }
            }
        };
        answers::send(JSON, parts, make).await.unwrap_or_else(short)
    };
    Ok(caller.connection.kept_open(Box::pin(answer)).await)
}

async fn upgrade<B: Backend>(
    State(provider): State<Arc<Provider<B>>>,
    Extension(client): Extension<Client>,
    request: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response, Problem> {
    let (request, bytes_max) = (request.map_err(Problem::bad_request)?, provider.request_bytes_max);
    let place = provider.sockets.try_claim(client.party, 1).ok_or_else(|| {
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, "too many WebSockets are open; use HTTP")
    })?;
    Ok(request.max_message_size(bytes_max).max_frame_size(bytes_max).on_upgrade(async |socket| {
        provider.converse(client, socket).await;
        drop(place);
    }))
}
