//! The route by which a consensus client gives its builder the blob of a slot.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, PathRejection};
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use larkspur_builder::BlobRefusal;
use larkspur_http::http::Problem;
use larkspur_runtime::system_time;
use larkspur_text::json::{Decimal, Hex};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::session::Session;

pub(super) fn routes(session: Arc<Session>) -> Router {
    let limit = DefaultBodyLimit::max(session.api.network.side.capacity_bytes());
    Router::new().route("/chain/v1/blobs/{slot}", post(give).layer(limit)).with_state(session)
}

async fn give(
    State(session): State<Arc<Session>>,
    slot: Result<Path<u64>, PathRejection>,
    blob: Result<Bytes, BytesRejection>,
) -> Result<Json<Value>, Problem> {
    let Path(slot) = slot.map_err(Problem::bad_request)?;
    let blob = blob.map_err(|rejection| Problem::new(rejection.status(), rejection))?;
    let (info, api) = (session.announced(slot)?, &session.api);
    let own_blobs = api.own_blobs.as_ref().filter(|_| api.me == Some(info.builder.identity()));
    let own_blobs = own_blobs.filter(|_| info.validators.is_version_known());
    let own_blobs = own_blobs
        .ok_or(Problem::new(StatusCode::CONFLICT, "this process does not build that slot"))?;
    let context = info.context(&api.network);
    let given = timeout(info.start.since(system_time()), own_blobs.give(context, blob)).await;
    let header = given.unwrap_or(Err(BlobRefusal::Closed));
    let header = header.map_err(|refusal| Problem::new(StatusCode::CONFLICT, refusal))?;
    Ok(Json(json!({
        "slot": Decimal(slot),
        "header": Hex(header.id(&context).0),
        "signed_header": Hex(header.to_bytes()),
        "length": Decimal(header.commitment.length),
    })))
}
