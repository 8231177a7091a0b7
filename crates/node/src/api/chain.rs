//! The chain interface for a real consensus client: validator sets and slots go in,
//! and verdicts, votes and confirmations come out.
//!
//! The node never decides a slot twice because the chain tells it, at every start, which slots are
//! already out. So that answer has to be fresh. Each *life* of the node has a random name, and a
//! join must quote it: an answer that was put together for an earlier life is refused.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{DefaultBodyLimit, Query, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use larkspur_chain_view::snapshot::Snapshot;
use larkspur_http::Party;
use larkspur_http::http::{Caller, Problem, parse_json};
use larkspur_protocol::readiness::Abstention;
use larkspur_runtime::system_time;
use larkspur_text::json::{Decimal, SlotJson, ValidatorSetJson};
use serde::Deserialize;
use serde_json::{Value, json};

use super::fence::{Given, Life, UNFENCED};
use super::session::{ChainApi, Session, checked_sets, must_join};
use super::{blobs, confirmations, decisions, evidence, jwt, notices, terms};

/// The longest request body. It has room for an hour of slots, and for a dozen sets of fifty
/// thousand validators.
const BODY_BYTES_MAX: usize = 64 << 20;

/// The party whose connections have shown the JWT secret.
const CONSENSUS_CLIENT: Party = Party::Key([0; 32]);

const IN_THE_CLEAR: &str = "a token that crosses the network in the clear can be replayed; call on \
    loopback, or set `http.tls`, or set `http.plaintext = true` if the network is private";

/// The routes for a consensus client.
pub(crate) fn routes(api: ChainApi) -> Router {
    let notices = notices::routes(api.state.clone());
    let session = Arc::new(Session::new(api));
    Router::new()
        .route("/chain/v1/status", get(status))
        .route("/chain/v1/join", post(join))
        .route("/chain/v1/validators", post(name_validators))
        .route("/chain/v1/slots", post(announce))
        .route("/chain/v1/decisions", post(decisions::decide))
        .route("/chain/v1/history", post(decisions::hear_history))
        .route("/chain/v1/finality", post(decisions::hear_finality))
        .with_state(session.clone())
        .merge(notices)
        .merge(confirmations::routes(session.clone()))
        .merge(blobs::routes(session.clone()))
        .merge(evidence::routes(session.clone()))
        .merge(terms::routes(session.api.desk.clone()))
        .route_layer(middleware::from_fn_with_state(session, authenticate))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
}

async fn authenticate(
    State(session): State<Arc<Session>>,
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if session.api.is_loopback_only && !caller.connection.peer.ip().to_canonical().is_loopback() {
        return Err(Problem::new(StatusCode::UNAUTHORIZED, IN_THE_CLEAR));
    }
    let header = request.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
    jwt::check(&session.api.jwt_secret, header.unwrap_or(""), system_time().0 as f64 / 1e6)
        .map_err(|error| Problem::new(StatusCode::UNAUTHORIZED, error))?;
    caller.connection.trust(CONSENSUS_CLIENT);
    Ok(next.run(request).await)
}

async fn status(State(session): State<Arc<Session>>) -> Json<Value> {
    let latest = session.latest_since_join();
    let outlook = session.api.state.read(|snapshot| snapshot.outlook);
    Json(json!({
        "life": session.life,
        "joined": latest.is_some(),
        "latest_slot": latest.flatten().map(Decimal),
        "abstaining": outlook.and_then(|it| it.abstention).map(Abstention::name),
        "grounds": session.api.state.read(Snapshot::grounds),
    }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Join {
    life: Life,
    validator_sets: Vec<ValidatorSetJson>,
    slots: Vec<SlotJson>,
    given: Option<Vec<Given>>,
}

async fn join(State(session): State<Arc<Session>>, body: Bytes) -> Result<StatusCode, Problem> {
    let Join { life, validator_sets, slots, given } = parse_json(&body)?;
    // A gateway that is no validator decides and signs nothing.
    let given = given.or(session.api.me.is_none().then(Vec::new));
    let given = given.ok_or_else(|| Problem::bad_request(UNFENCED))?;
    let validator_sets = checked_sets(validator_sets)?;
    if life != session.life {
        return Err(must_join("the node has restarted since it gave that life"));
    }
    session.tell(validator_sets, slots, &given, true)
}

async fn name_validators(
    State(session): State<Arc<Session>>,
    body: Bytes,
) -> Result<StatusCode, Problem> {
    session.tell(checked_sets(vec![parse_json(&body)?])?, Vec::new(), &[], false)
}

/// The query of an announcement.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Recipient {
    /// The process that the slot has been given to.
    life: Option<Life>,
}

async fn announce(
    State(session): State<Arc<Session>>,
    query: Result<Query<Recipient>, QueryRejection>,
    body: Bytes,
) -> Result<StatusCode, Problem> {
    let Query(Recipient { life }) = query.map_err(Problem::bad_request)?;
    let slot: SlotJson = parse_json(&body)?;
    let given =
        Vec::from_iter(life.map(|life| Given { slot: Decimal(slot.slot()), life: Some(life) }));
    session.tell(Vec::new(), vec![slot], &given, false)
}
