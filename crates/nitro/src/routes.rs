//! JSON-RPC at `/nitro`, over HTTP. Nitro's client subscribes to nothing, so it needs no WebSocket.
//!
//! jsonrpsee's own server would buffer every body and every answer outside the gateway's rations of
//! memory, so only its formats are used.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Router};
use jsonrpsee_types::Id;
use larkspur_gateway::Client;
use larkspur_http::answers;
use larkspur_http::budget::Allowance;
use larkspur_http::http::{Caller, Problem};
use larkspur_http::ration::{Claim, Ration};
use larkspur_http::uploads::{Uploads, drain};
use larkspur_runtime::compute::compute;
use larkspur_settlement::NitroCertificate;
use larkspur_text::json::Hex;
use serde_json::json;

use crate::backend::Backend;
use crate::calls::{self, CERTIFICATE_BYTES_MAX, Call, Read, respond};
use crate::failure::Failure;
use crate::reader;
use crate::rollup::Rollup;
use crate::writer::Writer;

const JSON: &str = "application/json";
/// The room in a request for all but its batch.
const ENVELOPE_BYTES: usize = 4096;
/// How many certificates that are far too long can be judged at once. Each is copied several times on
/// its way to Ethereum, and only its request is in a ration.
const LONG_JUDGEMENTS_MAX: usize = 4;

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
    rollup: Rollup,
    writer: Writer,
    uploads: Uploads,
    parts: Arc<Ration>,
    long_judgements: Ration,
}

/// The route `/nitro`, on a network with this length of a `slot`. Each request must have its
/// [`Client`] among its extensions.
pub fn routes<S: Clone + Send + Sync + 'static>(
    backend: impl Backend,
    rollup: Rollup,
    slot: Duration,
    memory: Memory,
) -> Router<S> {
    let provider = Provider::new(backend, rollup, slot, memory);
    Router::new().route("/nitro", post(serve)).with_state(Arc::new(provider))
}

impl<B: Backend> Provider<B> {
    pub fn new(backend: B, rollup: Rollup, slot: Duration, memory: Memory) -> Self {
        let writer = Writer::new(backend.payload_bytes_max(), slot, memory.streams);
        let request_bytes_max = 2 * writer.bytes_max.max(CERTIFICATE_BYTES_MAX) + ENVELOPE_BYTES;
        Self {
            uploads: memory.uploads.up_to(request_bytes_max),
            parts: memory.parts,
            long_judgements: Ration::new("long Nitro certificates", LONG_JUDGEMENTS_MAX, 1.0),
            backend,
            rollup,
            writer,
        }
    }

    /// The response to `call`. `held` is the claim on its request, which a store keeps until it is a put.
    /// A read keeps it while its message is judged.
    pub async fn answer(
        self: &Arc<Self>,
        client: &Client,
        id: Id<'static>,
        call: Call,
        held: Option<Claim>,
    ) -> Response {
        let Self { backend, rollup, writer, .. } = &**self;
        let turn = match &call {
            Call::Validity(bytes) | Call::Read(Read::Batch { message: bytes, .. })
                if bytes.len() > ENVELOPE_BYTES =>
            {
                Some(self.long_judgements.claim(client.party, 1).await)
            }
            _ => None,
        };
        let validity = |is_valid| json!({ "proof": Hex([u8::from(is_valid)]) });
        let outcome = match call {
            Call::HeaderBytes => Ok(json!({ "headerBytes": Hex([NitroCertificate::PREFIX[0]]) })),
            Call::Validity(certificate) => reader::is_valid_now(backend, rollup, &certificate)
                .await
                .map(validity)
                .map_err(Failure::from),
            Call::Write(write) => writer.answer(backend, rollup, client, write, held).await,
            Call::Read(read) => {
                // This is outside `make`, which may run again when it is too late to answer with an error.
                let read = match reader::validate(rollup, read).await {
                    Ok(read) => read,
                    Err(failure) => return short(respond(id, Err(failure))),
                };
                drop((held, turn));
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
}

fn short(text: String) -> Response {
    ([(header::CONTENT_TYPE, JSON)], text).into_response()
}

async fn serve<B: Backend>(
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
    let (id, call) = compute(text.len(), move || calls::parse(&text)).await;
    let admitted = call.and_then(|call| {
        let place = provider.backend.admit(&client, matches!(call, Call::Write(_)));
        Ok((call, place.ok_or(Failure::NotNow("too many calls are in progress"))?))
    });
    let (call, _place) = match admitted {
        Ok(admitted) => admitted,
        Err(failure) => return Ok(short(respond(id, Err(failure)))),
    };
    Ok(caller.connection.kept_open(Box::pin(provider.answer(&client, id, call, Some(held)))).await)
}
