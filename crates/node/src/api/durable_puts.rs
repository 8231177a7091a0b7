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

pub(super) fn routes() -> Router<Arc<Gateway>> {
    Router::new().route("/v1/puts", post(put)).route("/v1/puts/{id}", get(status))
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
    let status =
        caller.connection.kept_open(Box::pin(gateway.put_durably(&client, payload))).await?;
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
    let Ok(Commitment::Keccak(digest)) = path.map_err(Problem::bad_request)?.parse() else {
        return Err(Problem::bad_request(
            "a put's ID is 0x00 and the 64 hex digits of its Keccak-256",
        ));
    };
    let id = PutId { digest, namespace: namespace_in(query)? };
    let _call = admit_get(&gateway, &limits, client.party)?;
    let unknown =
        || Problem::new(StatusCode::NOT_FOUND, "this gateway knows of no such durable put");
    Ok(status_json(id, gateway.status(id).await?.ok_or_else(unknown)?))
}

fn status_json(id: PutId, status: PutStatus) -> Json<Value> {
    let (status, field, value) = match status {
        PutStatus::Queued { expected_slot } => {
            ("queued", "expected_slot", json!(expected_slot.map(Decimal)))
        }
        PutStatus::Published(place) => {
            ("published", "commitment", json!(Commitment::Generic(place, id.digest).to_string()))
        }
        PutStatus::Failed(cause) => ("failed", "cause", json!(cause)),
    };
    let keccak = Commitment::Keccak(id.digest).to_string();
    Json(json!({"id": keccak, "namespace": id.namespace, "status": status, field: value}))
}
