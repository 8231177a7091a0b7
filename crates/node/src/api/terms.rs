//! The chain interface's routes for settlement: terms go in, and shares go in and out.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use larkspur_http::http::{Problem, parse_json};
use larkspur_runtime::compute::compute;
use larkspur_signers::{Desk, TermRefusal};
use larkspur_text::json::{Data, Decimal, Hex, Object};
use serde::Deserialize;
use serde_json::{Value, json};

/// The most shares in one call. A slot has up to 400, and a handover as many.
const SHARES_MAX: usize = 1024;
/// The longest that a call may wait for a share.
const WAIT_MAX: Duration = Duration::from_secs(30);

pub(super) fn routes(desk: Arc<Desk>) -> Router {
    Router::new()
        .route("/chain/v1/terms", post(name_term))
        .route("/chain/v1/shares", get(own_shares).post(take_shares))
        .with_state(desk)
}

async fn name_term(State(desk): State<Arc<Desk>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let Object(named) = compute(body.len(), move || parse_json(&body)).await?;
    let roster = desk.name_term(named).await.map_err(|refusal| match refusal {
        TermRefusal::Validators(_) => Problem::bad_request(refusal),
        TermRefusal::Contradiction(_) => Problem::new(StatusCode::CONFLICT, refusal),
    })?;
    let signers = roster.iter().flat_map(|roster| roster.signers.members());
    let signers = Vec::from_iter(signers.map(|signer| Decimal(signer.validator.0)));
    Ok(Json(json!({ "id": roster.map(|roster| Hex(roster.id.0)), "signers": signers })))
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Poll {
    from: u64,
    wait_ms: u64,
}

async fn own_shares(
    State(desk): State<Arc<Desk>>,
    poll: Result<Query<Poll>, QueryRejection>,
) -> Result<Json<Value>, Problem> {
    let Query(Poll { from, wait_ms }) = poll.map_err(Problem::bad_request)?;
    let (shares, next) = desk.own_shares(from, Duration::from_millis(wait_ms).min(WAIT_MAX)).await;
    let shares = Vec::from_iter(shares.iter().map(|share| Data(share.to_bytes())));
    Ok(Json(json!({ "shares": shares, "next": Decimal(next) })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Brought {
    shares: Vec<Data>,
}

async fn take_shares(State(desk): State<Arc<Desk>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let Object(Brought { shares }) = compute(body.len(), move || parse_json(&body)).await?;
    if shares.len() > SHARES_MAX {
        return Err(Problem::bad_request(format!("a call takes at most {SHARES_MAX} shares")));
    }
    let shares = Vec::from_iter(shares.into_iter().map(|Data(share)| share));
    Ok(Json(json!({ "results": desk.take_shares(&shares).await })))
}
