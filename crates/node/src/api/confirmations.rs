//! The chain interface's routes for asking whether a node has a whole blob, and for having it fetch
//! one.

use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use larkspur_chain_view::confirmation::Confirmation;
use larkspur_http::http::Problem;
use larkspur_protocol::Input;
use larkspur_text::json::{Decimal, Hex};
use serde_json::{Value, json};

use super::session::Session;

pub(super) fn routes(session: Arc<Session>) -> Router {
    Router::new()
        .route("/chain/v1/confirmations/{slot}", get(status).post(confirm))
        .with_state(session)
}

async fn status(
    State(session): State<Arc<Session>>,
    slot: Result<Path<u64>, PathRejection>,
) -> Result<Json<Value>, Problem> {
    let Path(slot) = slot.map_err(Problem::bad_request)?;
    let confirmation = look_up(&session, slot)?;
    // An earlier run's blob is read back now, and not only in its turn.
    if confirmation == Confirmation::Pending
        && !session.api.state.read(|snapshot| snapshot.confirmations.contains_key(&slot))
    {
        ask(&session, slot)?;
    }
    Ok(Json(confirmation_json(slot, confirmation)))
}

/// Has the machine confirm `slot`. An earlier run's blob cannot be checked until the client has
/// announced its slot again, and stays pending until then.
fn ask(session: &Session, slot: u64) -> Result<(), Problem> {
    if !session.is_announced(slot) {
        return Ok(());
    }
    session.api.state.expect_confirmation(slot);
    (session.api.send_input)(Input::Confirm { slot })
        .map_err(|stopped| Problem::new(StatusCode::SERVICE_UNAVAILABLE, stopped))
}

async fn confirm(
    State(session): State<Arc<Session>>,
    slot: Result<Path<u64>, PathRejection>,
) -> Result<Json<Value>, Problem> {
    let Path(slot) = slot.map_err(Problem::bad_request)?;
    if !matches!(look_up(&session, slot)?, Confirmation::Confirmed(_)) {
        if !session.is_validator() {
            let why =
                "no validator set has this node, so no peer serves it; read the blob with `get`";
            return Err(Problem::new(StatusCode::CONFLICT, why));
        }
        ask(&session, slot)?;
    }
    Ok(Json(confirmation_json(slot, look_up(&session, slot)?)))
}

fn look_up(session: &Session, slot: u64) -> Result<Confirmation, Problem> {
    let is_announced = session.is_announced(slot);
    session.api.state.read(|snapshot| match snapshot.confirmations.get(&slot) {
        Some(&confirmation) => Ok(confirmation),
        None if snapshot.listed_blobs.contains(&slot) => Ok(Confirmation::Pending),
        None if !is_announced => {
            let unknown = format!("slot {slot} is not among those announced in the last hour");
            Err(Problem::new(StatusCode::NOT_FOUND, unknown))
        }
        None if snapshot.has_earlier_confirmations => Ok(Confirmation::Unconfirmed),
        None => {
            let why = "the disk is failing, or this process is not a node and keeps no blobs";
            Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why))
        }
    })
}

pub(super) fn confirmation_json(slot: u64, confirmation: Confirmation) -> Value {
    let header =
        if let Confirmation::Confirmed(it) = confirmation { Some(Hex(it.0)) } else { None };
    json!({ "slot": Decimal(slot), "status": confirmation.name(), "header": header })
}
