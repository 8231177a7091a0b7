//! The chain interface's routes for asking whether a node has a whole blob, and for having it fetch
//! one.

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use larkspur_protocol::Input;
use serde_json::{Value, json};

use crate::confirmation::Confirmation;
use crate::json::{Decimal, Hex};
use crate::listener::http::Problem;
use crate::runtime::InputSender;
use crate::state::NodeState;

pub(super) fn routes(state: NodeState, send_input: InputSender) -> Router {
    Router::new()
        .route("/chain/v1/confirmations/{slot}", get(status).post(confirm))
        .with_state((state, send_input))
}

async fn status(
    State((state, _)): State<(NodeState, InputSender)>,
    slot: Result<Path<u64>, PathRejection>,
) -> Result<Json<Value>, Problem> {
    let Path(slot) = slot.map_err(Problem::bad_request)?;
    Ok(Json(confirmation_json(slot, look_up(&state, slot)?)))
}

async fn confirm(
    State((state, send_input)): State<(NodeState, InputSender)>,
    slot: Result<Path<u64>, PathRejection>,
) -> Result<Json<Value>, Problem> {
    let Path(slot) = slot.map_err(Problem::bad_request)?;
    if !matches!(look_up(&state, slot)?, Confirmation::Confirmed(_)) {
        state.expect_confirmation(slot);
        send_input(Input::Confirm { slot })
            .map_err(|stopped| Problem::new(StatusCode::SERVICE_UNAVAILABLE, stopped))?;
    }
    Ok(Json(confirmation_json(slot, look_up(&state, slot)?)))
}

fn look_up(state: &NodeState, slot: u64) -> Result<Confirmation, Problem> {
    state.read(|snapshot| match snapshot.confirmations.get(&slot) {
        Some(&confirmation) => Ok(confirmation),
        None if !snapshot.slots.contains_key(&slot) => {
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
