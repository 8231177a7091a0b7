//! Puts that are answered as soon as they are on the gateway's disk and in its archive, and their status.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use larkspur_gateway::{Client, Gateway, PutRefusal, PutStatus};
use larkspur_http::http::{Caller, Problem};
use larkspur_http::uploads::drain;
use larkspur_rollup::commitment::Commitment;
use larkspur_rollup::namespace::PutId;
use larkspur_text::json::Decimal;
use serde_json::{Value, json};

use super::limits::{CommitmentInPath, Limits, admit_get};
use super::payloads::{NamespaceInQuery, Upload, namespace_in};

const ABANDONED: &str = "this gateway has stopped offering it; an offer that stands may still \
                         publish it, and a restore can undo this";

pub(super) fn routes() -> Router<Arc<Gateway>> {
    Router::new()
        .route("/v1/puts", post(put))
        .route("/v1/puts/{id}", get(status).delete(abandon))
        .route("/v1/puts/{id}/retry", post(retry))
}

async fn put(
    State(gateway): State<Arc<Gateway>>,
    Extension(limits): Extension<Arc<Limits>>,
    Extension(caller): Extension<Caller>,
    Extension(client): Extension<Client>,
    query: NamespaceInQuery,
    body: Body,
) -> Result<Response, Problem> {
    // A repeat needs no room, and only its bytes show that it is one. So a full queue is not refused yet.
    let upload = match Upload::expect(&gateway, &limits, query, None, &body) {
        Ok(upload) => upload,
        Err(problem) => return Err(drain(body, problem).await),
    };
    // The payload stays on the upload's account, since the gateway may wait before it gives it room.
    let (bytes, _held) = limits.uploads.receive_held(client.party, body).await?;
    let payload = upload.check(&client, bytes).await?;
    let (id, bytes) = (payload.id(), payload.bytes.len());
    let _call = limits.puts.try_claim(client.party, 1).ok_or(PutRefusal::Overloaded)?;
    let put = Box::pin(gateway.put_durably_after(&client, payload, upload.after));
    let status = caller.connection.kept_open(put).await?;
    limits.count_bytes(&client, "put", bytes);
    let is_published = matches!(status, PutStatus::Published(_));
    let code = if is_published { StatusCode::OK } else { StatusCode::ACCEPTED };
    let query = id.namespace.map(|name| format!("?namespace={name}")).unwrap_or_default();
    let location = format!("/v1/puts/{}{query}", Commitment::Keccak(id.digest));
    Ok((code, [(header::LOCATION, location)], status_json(id, status)).into_response())
}

async fn status(
    State(gateway): State<Arc<Gateway>>,
    Extension(limits): Extension<Arc<Limits>>,
    Extension(client): Extension<Client>,
    path: CommitmentInPath,
    query: NamespaceInQuery,
) -> Result<Json<Value>, Problem> {
    let (id, _call) = (id_in(path, query)?, admit_get(&gateway, &limits, client.party)?);
    known_status(id, Box::pin(gateway.status(id)).await?)
}

async fn abandon(
    State(gateway): State<Arc<Gateway>>,
    Extension(limits): Extension<Arc<Limits>>,
    Extension(client): Extension<Client>,
    path: CommitmentInPath,
    query: NamespaceInQuery,
) -> Result<Json<Value>, Problem> {
    let (id, _call) = (id_in(path, query)?, admit_get(&gateway, &limits, client.party)?);
    known_status(id, Box::pin(gateway.abandon(&client, id)).await?)
}

async fn retry(
    State(gateway): State<Arc<Gateway>>,
    Extension(limits): Extension<Arc<Limits>>,
    Extension(client): Extension<Client>,
    path: CommitmentInPath,
    query: NamespaceInQuery,
) -> Result<Json<Value>, Problem> {
    let (id, _call) = (id_in(path, query)?, admit_get(&gateway, &limits, client.party)?);
    known_status(id, Box::pin(gateway.retry(&client, id)).await?)
}

fn id_in(path: CommitmentInPath, query: NamespaceInQuery) -> Result<PutId, Problem> {
    let Ok(Commitment::Keccak(digest)) = path.map_err(Problem::bad_request)?.parse() else {
        return Err(Problem::bad_request(
            "a put's ID is 0x00 and the 64 hex digits of its Keccak-256",
        ));
    };
    Ok(PutId { digest, namespace: namespace_in(query)? })
}

fn known_status(id: PutId, status: Option<PutStatus>) -> Result<Json<Value>, Problem> {
    let unknown =
        || Problem::new(StatusCode::NOT_FOUND, "this gateway knows of no such durable put");
    Ok(status_json(id, status.ok_or_else(unknown)?))
}

fn status_json(id: PutId, status: PutStatus) -> Json<Value> {
    let mut answer = match status {
        PutStatus::Queued { expected_slot, since, cause } => json!({
            "status": "queued",
            "expected_slot": expected_slot.map(Decimal),
            "since_unix_s": Decimal(since.0 / 1_000_000),
            "cause": cause,
        }),
        PutStatus::Published(place) => {
            let commitment = Commitment::Generic(place, id.digest).to_string();
            json!({"status": "published", "commitment": commitment})
        }
        PutStatus::Unknown(cause) => json!({"status": "unknown", "cause": cause}),
        PutStatus::Abandoned => json!({"status": "abandoned", "cause": ABANDONED}),
        PutStatus::Failed(cause) => json!({"status": "failed", "cause": cause}),
    };
    answer["id"] = json!(Commitment::Keccak(id.digest).to_string());
    answer["namespace"] = json!(id.namespace);
    Json(answer)
}
