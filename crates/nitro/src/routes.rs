//! JSON-RPC at `/nitro`, over HTTP and over WebSocket.
//!
//! jsonrpsee's own server would buffer every body and every answer outside the gateway's rations of
//! memory, so only its formats are used.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Router};
use futures_util::{TryStreamExt, stream};
use jsonrpsee_types::Id;
use larkspur_gateway::Client;
use larkspur_http::answers;
use larkspur_http::budget::Allowance;
use larkspur_http::http::{Caller, Problem, Upgraded};
use larkspur_http::ration::{Claim, Ration};
use larkspur_http::uploads::{Uploads, drain};
use larkspur_runtime::compute::compute;
use larkspur_settlement::NitroCertificate;
use larkspur_text::json::Hex;
use serde_json::json;
use tokio::io::AsyncWrite;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, interval_at, timeout};
use tungstenite::handshake::server::create_response_with_body;
use tungstenite::protocol::frame::coding::Control;

use crate::backend::Backend;
use crate::calls::{self, Call, respond};
use crate::contract::Contract;
use crate::failure::Failure;
use crate::reader;
use crate::socket::{Input, Output, PING_EVERY};
use crate::writer::Writer;

const JSON: &str = "application/json";
/// The room in a request for all but its batch.
const ENVELOPE_BYTES: usize = 4096;
/// More than any transaction can post. A request with such a certificate must get its "invalid",
/// however small blobs are, or the poster could stall every reader.
const CERTIFICATE_BYTES_MAX: usize = 1 << 20;
/// A socket's short requests and first fragments are in no ration, so there are few sockets. One client gets half.
const SOCKETS_MAX: usize = 16;
/// The calls in progress on one socket. Further ones wait in its buffers.
const SOCKET_CALLS_MAX: usize = 16;
/// How long a batch's answer waits behind others on its socket. It is then made again in its turn.
const QUEUED_MAX: Duration = Duration::from_secs(10);

/// The memory that this route shares with a gateway's others.
pub struct Memory<'a> {
    /// For requests.
    pub uploads: &'a Uploads,
    /// For what slow readers keep.
    pub parts: Arc<Ration>,
    /// For batches that come in chunks.
    pub streams: Option<Allowance>,
}

pub(crate) struct Provider<B> {
    backend: B,
    contract: Contract,
    writer: Writer,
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
    memory: Memory,
) -> Router<S> {
    let provider = Provider::new(backend, contract, slot, memory);
    Router::new().route("/nitro", post(over_http).get(upgrade)).with_state(Arc::new(provider))
}

impl<B: Backend> Provider<B> {
    pub fn new(backend: B, contract: Contract, slot: Duration, memory: Memory) -> Self {
        let writer = Writer::new(backend.payload_bytes_max(), slot, memory.streams);
        let request_bytes_max = 2 * writer.bytes_max.max(CERTIFICATE_BYTES_MAX) + ENVELOPE_BYTES;
        Self {
            uploads: memory.uploads.up_to(request_bytes_max),
            parts: memory.parts,
            sockets: Ration::new("Nitro's sockets", SOCKETS_MAX, 1.0),
            backend,
            contract,
            writer,
        }
    }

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

    /// The response to `call`. `held` is the claim on its request, which a store keeps until it is a put.
    pub async fn answer(
        self: &Arc<Self>,
        client: &Client,
        id: Id<'static>,
        call: Call,
        held: Option<Claim>,
    ) -> Response {
        let Self { backend, contract, writer, .. } = &**self;
        let held = held.filter(|_| matches!(call, Call::Write(_)));
        let validity = |is_valid| json!({ "proof": Hex([u8::from(is_valid)]) });
        let outcome = match call {
            Call::HeaderBytes => Ok(json!({ "headerBytes": Hex([NitroCertificate::PREFIX[0]]) })),
            Call::Validity(None) => Ok(validity(false)),
            Call::Validity(Some(certificate)) => {
                reader::is_valid_now(backend, contract, &certificate).await.map(validity)
            }
            Call::Write(write) => writer.answer(backend, contract, client, write, held).await,
            Call::Read(read) => {
                // This is outside `make`, which may run again when it is too late to answer with an error.
                let read = match reader::validate(contract, read).await {
                    Ok(read) => read,
                    Err(failure) => return short(respond(id, Err(failure))),
                };
                let asked = (self.clone(), client.clone(), id.clone(), read);
                let make = move || {
                    let (provider, client, id, read) = asked.clone();
                    async move { reader::answer(&provider.backend, &client, id, read).await }
                };
                match answers::send_content(JSON, self.parts.clone(), make).await {
                    Ok(response) => return response,
                    Err(failure) => Err(failure),
                }
            }
        };
        short(respond(id, outcome))
    }

    /// Answers one `request` of a socket. `None` means that the socket must be closed.
    async fn answer_message(
        self: &Arc<Self>,
        client: &Client,
        (request, held): (Bytes, Option<Claim>),
        output: &Mutex<Output<impl AsyncWrite + Unpin>>,
    ) -> Option<()> {
        let client = self.backend.renew(client)?;
        let (id, (call, _place)) = match self.admit(&client, request).await {
            (id, Ok(admitted)) => (id, admitted),
            (id, Err(failure)) => {
                drop(held);
                return output.lock().await.answer(short(respond(id, Err(failure)))).await;
            }
        };
        let again = if let Call::Read(read) = &call { Some(read.clone()) } else { None };
        let response = self.answer(&client, id.clone(), call, held).await;
        let mut turn = pin!(output.lock());
        let Some(read) = again else { return turn.await.answer(response).await };
        if let Ok(mut output) = timeout(QUEUED_MAX, &mut turn).await {
            return output.answer(response).await;
        }
        // An answer that nobody reads is cut short in the end, which would close the whole socket.
        drop(response);
        let mut output = turn.await;
        output.answer(self.answer(&client, id, Call::Read(read), None).await).await
    }

    /// Answers the calls on `socket`, each as soon as it can, until that fails or is closed.
    async fn converse(self: Arc<Self>, client: Client, socket: Upgraded) {
        let (input, output) = tokio::io::split(socket);
        let (replies, mut owed) = watch::channel((Control::Pong, Vec::new()));
        let input = Input::new(input, &self.uploads, client.party, &replies);
        let (provider, client, output) = (&self, &client, &Mutex::new(Output::new(output)));
        let requests = stream::unfold(input, |mut input| async move {
            Some((input.message().await.ok_or(()), input))
        });
        let calls = requests.try_for_each_concurrent(SOCKET_CALLS_MAX, |request| async move {
            provider.answer_message(client, request, output).await.ok_or(())
        });
        let controls = async {
            let mut pings = interval_at(Instant::now() + PING_EVERY, PING_EVERY);
            loop {
                let (kind, content) = tokio::select! {
                    _ = owed.changed() => owed.borrow_and_update().clone(),
                    _ = pings.tick() => (Control::Ping, Vec::new()),
                };
                let sent = output.lock().await.control(kind, &content).await;
                if sent.is_none() || kind == Control::Close {
                    break;
                }
            }
        };
        tokio::select! { _ = calls => (), () = controls => () }
    }
}

fn short(text: String) -> Response {
    ([(header::CONTENT_TYPE, JSON)], text).into_response()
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
    let (text, held) = provider.uploads.receive_held(client.party, body).await?;
    let (id, (call, _place)) = match provider.admit(&client, text).await {
        (id, Ok(admitted)) => (id, admitted),
        (id, Err(failure)) => return Ok(short(respond(id, Err(failure)))),
    };
    Ok(caller.connection.kept_open(Box::pin(provider.answer(&client, id, call, Some(held)))).await)
}

async fn upgrade<B: Backend>(
    State(provider): State<Arc<Provider<B>>>,
    Extension(caller): Extension<Caller>,
    Extension(client): Extension<Client>,
    request: Request,
) -> Result<Response, Problem> {
    let response =
        create_response_with_body(&request, Body::empty).map_err(Problem::bad_request)?;
    let place = provider.sockets.try_claim(client.party, 1).ok_or_else(|| {
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, "too many WebSockets are open; use HTTP")
    })?;
    caller.upgrade(request, |socket| async move {
        provider.converse(client, socket).await;
        drop(place);
    });
    Ok(response)
}
