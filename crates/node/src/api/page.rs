//! The page that a gateway serves to browsers, and the list of recent slots that it shows.
//!
//! `page.html` is generated from `clients/typescript/page`, by `npm run bundle` in that package. It
//! is committed so that building a node needs no JavaScript tools, and a test keeps it up to date.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Html;
use axum::routing::get;
use axum::{Json, Router};
use larkspur_chain_view::snapshot::Snapshot;
use larkspur_chain_view::state::NodeState;
use larkspur_gateway::Gateway;
use larkspur_text::json::{Decimal, Hex};
use larkspur_wire::{Ground, SlotInfo, Time};
use serde::Serialize;

/// How many slots are listed. They are copied under a lock that the machine needs, so they are few.
const SLOTS_LISTED: usize = 32;

/// How a slot went, as far as this gateway knows.
#[derive(Serialize)]
struct SlotOutcome {
    slot: Decimal<u64>,
    start_unix_us: Decimal<u64>,
    verdict: Option<OwnVerdict>,
    confirmation: Option<&'static str>,
    decision: Option<ChainDecision>,
}

#[derive(Serialize)]
struct OwnVerdict {
    available: bool,
    ground: Option<&'static str>,
    after_ms: Decimal<u64>,
}

#[derive(Serialize)]
struct ChainDecision {
    header: Option<Hex<32>>,
    votes: Decimal<usize>,
    after_ms: Decimal<u64>,
    length: Option<Decimal<usize>>,
}

/// The page's routes. They need no API key, since they tell nothing of any client's payloads.
pub(crate) fn routes(gateway: Arc<Gateway>, state: NodeState) -> Router {
    Router::new()
        .route("/", get(Html(include_str!("page.html"))))
        .route("/v1/slots", get(recent_slots))
        .with_state((gateway, state))
}

async fn recent_slots(
    State((gateway, state)): State<(Arc<Gateway>, NodeState)>,
) -> Json<Vec<SlotOutcome>> {
    let mut slots: Vec<_> = state.read(|snapshot| {
        let latest = snapshot.schedule.slots.values().rev().take(SLOTS_LISTED);
        latest.map(|info| outcome(snapshot, info)).collect()
    });
    // The lengths are under another lock, which must not be waited for while the snapshot is held.
    for SlotOutcome { slot, decision, .. } in &mut slots {
        if let Some(decision) = decision {
            decision.length = gateway.finder.blob_length(slot.0).map(Decimal);
        }
    }
    Json(slots)
}

fn outcome(snapshot: &Snapshot, info: &SlotInfo) -> SlotOutcome {
    let slot = info.slot;
    let after_ms = |time: &Time| Decimal(time.since(info.start).as_millis() as u64);
    let verdict = snapshot.log.verdicts.get(&slot).zip(snapshot.log.synced_at.get(&slot));
    let decision = snapshot.decisions.get(slot).zip(snapshot.decided_at.get(&slot));
    SlotOutcome {
        slot: Decimal(slot),
        start_unix_us: Decimal(info.start.0),
        verdict: verdict.map(|(verdict, synced)| OwnVerdict {
            available: verdict.is_available(),
            ground: verdict.ground().map(Ground::name),
            after_ms: after_ms(synced),
        }),
        confirmation: snapshot.confirmations.get(&slot).map(|it| it.name()),
        decision: decision.map(|(decision, heard)| ChainDecision {
            header: decision.header().map(|header| Hex(header.0)),
            votes: Decimal(decision.accepted.as_ref().map_or(0, |accepted| {
                accepted.votes.iter().map(|&(voter, _)| decision.info.seats(voter)).sum()
            })),
            after_ms: after_ms(heard),
            length: None,
        }),
    }
}
