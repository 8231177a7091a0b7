//! A namespace's payloads: listed for a slot, proven, and followed as a stream.

use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use futures_util::stream;
use larkspur_gateway::retrieval::finder::{GetRefusal, SlotListing};
use larkspur_gateway::{Client, Gateway};
use larkspur_http::answers;
use larkspur_http::http::{Caller, Problem};
use larkspur_rollup::namespace::Namespace;
use larkspur_text::json::{Decimal, Hex};
use serde::Deserialize;
use serde_json::{Value, json};

use super::limits::{Limits, admit_get};
use super::notices::UNBUFFERED;

pub(super) fn routes() -> Router<Arc<Gateway>> {
    Router::new()
        .route("/v1/namespaces/{namespace}/slots/{slot}", get(list))
        .route("/v1/namespaces/{namespace}/slots/{slot}/proof", get(prove))
        .route("/v1/namespaces/{namespace}/stream", get(follow))
}

type SlotInPath = Result<Path<(Namespace, u64)>, PathRejection>;

#[derive(Deserialize)]
struct Start {
    from: u64,
}

async fn list(
    State(gateway): State<Arc<Gateway>>,
    Extension(limits): Extension<Arc<Limits>>,
    Extension(Client { party, .. }): Extension<Client>,
    path: SlotInPath,
) -> Result<Json<Value>, Problem> {
    let Path((namespace, slot)) = path.map_err(Problem::bad_request)?;
    let _call = admit_get(&gateway, &limits, party)?;
    Ok(Json(listing_json(slot, &gateway.finder.list(namespace, slot).await?)))
}

async fn prove(
    State(gateway): State<Arc<Gateway>>,
    Extension(limits): Extension<Arc<Limits>>,
    Extension(caller): Extension<Caller>,
    Extension(Client { party, .. }): Extension<Client>,
    path: SlotInPath,
) -> Result<Response, Problem> {
    let Path((_, slot)) = path.map_err(Problem::bad_request)?;
    let _call = admit_get(&gateway, &limits, party)?;
    let make = move || {
        let gateway = gateway.clone();
        async move {
            match gateway.finder.prove_table(party, slot).await {
                Ok((proof, room)) => {
                    Ok((serde_json::to_vec(&proof).expect("a proof is JSON").into(), room))
                }
                Err(GetRefusal::Unknown) => Err(Problem::new(
                    StatusCode::NOT_FOUND,
                    "the chain accepted no blob in this slot",
                )),
                Err(refusal) => Err(refusal.into()),
            }
        }
    };
    let answer = answers::send("application/json", limits.parts.clone(), make);
    caller.connection.kept_open(Box::pin(answer)).await
}

/// Each event is made from the ledger when the client has read the last, so a slow one misses
/// nothing, and nothing is queued for it.
async fn follow(
    State(gateway): State<Arc<Gateway>>,
    Extension(limits): Extension<Arc<Limits>>,
    Extension(Client { party, .. }): Extension<Client>,
    path: Result<Path<Namespace>, PathRejection>,
    query: Result<Query<Start>, QueryRejection>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let Path(namespace) = path.map_err(Problem::bad_request)?;
    let from = match headers.get("last-event-id") {
        Some(id) => {
            let next = id.to_str().ok().and_then(|id| id.parse::<u64>().ok()?.checked_add(1));
            next.ok_or_else(|| Problem::bad_request("Last-Event-ID is not a slot"))?
        }
        None => query.map_err(|_| Problem::bad_request("name the first slot, as ?from=SLOT"))?.from,
    };
    let place = limits.streams.try_claim(party, 1).ok_or(GetRefusal::Busy)?;
    // What is known not to come is refused with a status, while there can still be one.
    match gateway.finder.list(namespace, from).await {
        Ok(_) | Err(GetRefusal::Undecided) => {}
        Err(refusal) => return Err(refusal.into()),
    }
    let events =
        stream::unfold((gateway, place, Some(from)), move |(gateway, place, next)| async move {
            let (event, next) = match gateway.finder.list_when_settled(namespace, next?).await {
                Ok(listing) => {
                    let event = Event::default().event("listing").id(listing.slot.to_string());
                    (
                        event.data(listing_json(next?, &listing).to_string()),
                        listing.slot.checked_add(1),
                    )
                }
                Err(refusal) => {
                    let data = json!({"slot": Decimal(next?), "message": refusal.to_string()});
                    (Event::default().event("refusal").data(data.to_string()), None)
                }
            };
            Some((Ok::<_, Infallible>(event), (gateway, place, next)))
        });
    Ok((UNBUFFERED, Sse::new(events).keep_alive(KeepAlive::default())).into_response())
}

fn listing_json(first_slot: u64, SlotListing { slot, header, commitments }: &SlotListing) -> Value {
    json!({
        "first_slot": Decimal(first_slot),
        "slot": Decimal(*slot),
        "header": header.map(|header| Hex(header.0)),
        "commitments": Vec::from_iter(commitments.iter().map(ToString::to_string)),
    })
}
