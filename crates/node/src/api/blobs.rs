//! The routes by which a consensus client gives its builder the blob of a slot, or its first payload.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, PathRejection};
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use larkspur_builder::{BlobRefusal, OwnBlobs, hash_payload, sealing_time};
use larkspur_grid::Context;
use larkspur_http::http::Problem;
use larkspur_rollup::bundle::{Table, payload_bytes_max};
use larkspur_runtime::system_time;
use larkspur_text::json::{Decimal, Hex};
use larkspur_wire::SlotInfo;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::session::Session;

pub(super) fn routes(session: Arc<Session>) -> Router {
    let network = session.api.network;
    let blobs = post(give_blob).layer(DefaultBodyLimit::max(network.capacity()));
    let payloads =
        post(give_payload).layer(DefaultBodyLimit::max(payload_bytes_max(network.capacity())));
    Router::new()
        .route("/chain/v1/blobs/{slot}", blobs)
        .route("/chain/v1/payloads/{slot}", payloads)
        .with_state(session)
}

async fn give_blob(
    State(session): State<Arc<Session>>,
    slot: Result<Path<u64>, PathRejection>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Json<Value>, Problem> {
    let (turn, blob) = Turn::asked(&session, slot, body)?;
    turn.sign(blob).await.map(Json)
}

async fn give_payload(
    State(session): State<Arc<Session>>,
    slot: Result<Path<u64>, PathRejection>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Json<Value>, Problem> {
    let (turn, bytes) = Turn::asked(&session, slot, body)?;
    if bytes.is_empty() {
        return Err(Problem::bad_request("a payload cannot be empty"));
    }
    let own = hash_payload(bytes).await;
    let digest = own.digest;
    sleep(sealing_time(&turn.info).since(system_time())).await;
    let bundle = turn.before_start(turn.own_blobs.seal(&turn.info, own)).await?;
    let place = Table::parse(&bundle, bundle.len(), turn.info.version()).find(digest);
    let offset = place.expect("a bundle lists what it was sealed for").start;
    let mut answer = turn.sign(bundle).await?;
    answer["digest"] = json!(Hex(digest.0));
    answer["offset"] = json!(Decimal(offset));
    Ok(Json(answer))
}

/// An announced slot that this process builds.
struct Turn<'a> {
    info: Arc<SlotInfo>,
    context: Context,
    own_blobs: &'a OwnBlobs,
}

impl<'a> Turn<'a> {
    /// The turn that a request names, and its body.
    fn asked(
        session: &'a Session,
        slot: Result<Path<u64>, PathRejection>,
        body: Result<Bytes, BytesRejection>,
    ) -> Result<(Self, Bytes), Problem> {
        let Path(slot) = slot.map_err(Problem::bad_request)?;
        let body = body.map_err(|rejection| Problem::new(rejection.status(), rejection))?;
        let (info, api) = (session.announced(slot)?, &session.api);
        let own_blobs = api.own_blobs.as_ref().filter(|_| api.me == Some(info.builder.identity()));
        let own_blobs = own_blobs.filter(|_| info.validators.is_version_known());
        let own_blobs = own_blobs
            .ok_or(Problem::new(StatusCode::CONFLICT, "this process does not build that slot"))?;
        Ok((Self { context: info.context(&api.network), info, own_blobs }, body))
    }

    /// Makes `blob` the slot's, and describes its header.
    async fn sign(&self, blob: Bytes) -> Result<Value, Problem> {
        let header = self.before_start(self.own_blobs.give(self.context, blob)).await?;
        Ok(json!({
            "slot": Decimal(self.info.slot),
            "header": Hex(header.id(&self.context).0),
            "signed_header": Hex(header.to_bytes()),
            "length": Decimal(header.commitment.length),
        }))
    }

    async fn before_start<T>(
        &self,
        step: impl Future<Output = Result<T, BlobRefusal>>,
    ) -> Result<T, Problem> {
        let outcome = timeout(self.info.start.since(system_time()), step).await;
        let outcome = outcome.unwrap_or(Err(BlobRefusal::Closed));
        outcome.map_err(|refusal| Problem::new(StatusCode::CONFLICT, refusal))
    }
}
