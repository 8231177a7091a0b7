//! Evidence against builders: what this node has kept, and the check of what another has.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, PathRejection};
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use larkspur_http::http::Problem;
use larkspur_protocol::DiskError;
use larkspur_store::{Folder, evidence};
use larkspur_text::json::{Decimal, Hex};
use larkspur_wire::{Evidence, Offence, SecretKey};
use serde_json::{Value, json};
use tokio::task::spawn_blocking;

use super::session::Session;

pub(super) fn routes(session: Arc<Session>) -> Router {
    // The longest evidence is a blob with its manifest.
    let limit = DefaultBodyLimit::max(
        2 * session.api.network.capacity().max(session.api.network.side.capacity_bytes()),
    );
    Router::new()
        .route("/chain/v1/evidence", get(list))
        .route("/chain/v1/evidence/{slot}", post(check).layer(limit))
        .route("/chain/v1/evidence/{slot}/{offence}", get(fetch))
        .with_state(session)
}

/// The data of an `evidence` event. That of a bad encoding would hold up votes, so it is left out.
pub(super) fn evidence_json(slot: u64, evidence: &Evidence) -> Value {
    let offence = evidence.offence();
    let bytes = (offence == Offence::Equivocation).then(|| evidence.to_bytes());
    let text = bytes.map(|bytes| format!("0x{}", hex::encode(bytes)));
    json!({ "slot": Decimal(slot), "offence": offence.name(), "evidence": text })
}

async fn list(State(session): State<Arc<Session>>) -> Result<Json<Value>, Problem> {
    let all = from_disk(&session, evidence::list).await?;
    let entry = |(slot, offence): (u64, Offence)| json!({ "slot": Decimal(slot), "offence": offence.name() });
    Ok(Json(all.into_iter().map(entry).collect()))
}

async fn fetch(
    State(session): State<Arc<Session>>,
    path: Result<Path<(u64, String)>, PathRejection>,
) -> Result<Vec<u8>, Problem> {
    let Path((slot, offence)) = path.map_err(Problem::bad_request)?;
    let unknown = |_| Problem::bad_request("the offence is `equivocation` or `bad_encoding`");
    let offence = offence.parse().map_err(unknown)?;
    from_disk(&session, move |folder| evidence::load(folder, slot, offence)).await
}

async fn check(
    State(session): State<Arc<Session>>,
    slot: Result<Path<u64>, PathRejection>,
    evidence: Result<Bytes, BytesRejection>,
) -> Result<Json<Value>, Problem> {
    let Path(slot) = slot.map_err(Problem::bad_request)?;
    let evidence = evidence.map_err(|rejection| Problem::new(rejection.status(), rejection))?;
    let info = session.announced(slot)?;
    let (context, builder) = (info.context(&session.api.network), info.builder.key);
    let verifier = SecretKey::from_seed(&[0; 32]);
    let proven =
        spawn_blocking(move || Offence::proven_by(&evidence, &verifier, &context, &builder));
    let offence = proven.await.expect("checking does not panic").map_err(|unfounded| {
        Problem::new(
            StatusCode::UNPROCESSABLE_ENTITY,
            format!("{}: {unfounded}", unfounded.reason()),
        )
    })?;
    Ok(Json(
        json!({ "slot": Decimal(slot), "offence": offence.name(), "builder_key": Hex(builder.0) }),
    ))
}

/// Runs `read` on the node's folder, off the event loop. What it finds is durable: a file gets its name after
/// its own sync, and the names are synced here.
async fn from_disk<T: Send + 'static>(
    session: &Session,
    read: impl FnOnce(&dyn Folder) -> Result<T, DiskError> + Send + 'static,
) -> Result<T, Problem> {
    let no_node = Problem::new(StatusCode::NOT_FOUND, "only a validator's node keeps evidence");
    let folder = session.api.folder.clone().ok_or(no_node)?;
    let durable = move || read(&*folder).and_then(|found| Ok(folder.sync().map(|()| found)?));
    let outcome = spawn_blocking(durable).await.expect("reading does not panic");
    outcome.map_err(|error| match error {
        DiskError::Missing => Problem::new(StatusCode::NOT_FOUND, error),
        _ => Problem::new(StatusCode::SERVICE_UNAVAILABLE, error),
    })
}
