//! What a consensus client gets back: verdicts and votes by slot, and those and confirmations as
//! they happen.

use std::convert::Infallible;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::routing::get;
use axum::{Json, Router};
use futures_util::{StreamExt, stream};
use larkspur_chain_view::confirmation::Confirmation;
use larkspur_chain_view::log_copy::{Unproven, Untellable};
use larkspur_chain_view::state::{NodeState, Notice};
use larkspur_http::http::Problem;
use larkspur_runtime::system_time;
use larkspur_text::json::{Decimal, Hex, reason_name};
use larkspur_wire::{Ground, Header, Heard, Verdict, Vote};
use serde_json::{Value, json};

use super::confirmations::confirmation_json;
use super::evidence::evidence_json;

const TOPICS: [&str; 6] =
    ["verdict", "vote", "unsigned_vote", "confirmation", "handover", "evidence"];
/// The headers of a stream. A proxy that fills a buffer before it passes anything on would hold votes past
/// their deadline. nginx and its kin heed the first header, and those that compress heed the second.
pub(super) const UNBUFFERED: [(&str, &str); 2] =
    [("x-accel-buffering", "no"), ("cache-control", "no-cache, no-transform")];
/// A new stream starts with the confirmations of this many of the latest slots. The next slot is
/// announced while one is still being confirmed, so it takes two.
const CONFIRMATIONS_REPLAYED: usize = 2;

pub(super) fn routes(state: NodeState) -> Router {
    Router::new()
        .route("/chain/v1/verdicts/{slot}", get(verdict))
        .route("/chain/v1/events", get(events))
        .with_state(state)
}

/// Gives the log's record of a slot. It says `available` only until the deadline, since after that nothing but a
/// vote shows that the record was durable in time.
async fn verdict(
    State(state): State<NodeState>,
    slot: Result<Path<u64>, PathRejection>,
) -> Result<Json<Value>, Problem> {
    let Path(slot) = slot.map_err(Problem::bad_request)?;
    let (verdict, vote) = state.read(|snapshot| {
        let verdict = snapshot.verdict(slot, system_time()).map(Option::<&_>::cloned);
        (verdict, snapshot.votes.get(&slot).copied())
    });
    let verdict = verdict.map_err(|why| match why {
        Untellable::InDoubt | Untellable::Unproven(Unproven::Unjudged(_)) => {
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, why)
        }
        Untellable::OtherChain(_) | Untellable::Unproven(Unproven::Adopted(_)) => {
            Problem::new(StatusCode::CONFLICT, why)
        }
    })?;
    let no_record = Problem::new(StatusCode::NOT_FOUND, "no record, which is not \"unavailable\"");
    let verdict = verdict.ok_or(no_record)?;
    let mut answer =
        if is_open(&state, slot) { live_json(&verdict) } else { record_json(&verdict) };
    answer["vote"] = vote.as_ref().map(vote_json).into();
    Ok(Json(answer))
}

/// Streams verdicts, votes and confirmations as they happen. A client that falls behind loses its
/// stream, so it never misses an event without knowing it. A new stream starts with what has
/// happened in the slots that are being decided or confirmed, so a break costs no vote.
async fn events(
    State(state): State<NodeState>,
    query: Result<Query<Vec<(String, String)>>, QueryRejection>,
) -> Result<impl IntoResponse, Problem> {
    let topics = topics(&query.map_err(Problem::bad_request)?)?;
    let notices = stream::unfold(state.notices(), async |mut notices| {
        Some((notices.recv().await.ok()?, notices))
    });
    let so_far = state.read(|snapshot| {
        let open = snapshot
            .schedule
            .slots
            .values()
            .rev()
            .take_while(|info| system_time() < info.deadline());
        let of_slot = |slot: &u64| {
            let verdict = snapshot.verdict(*slot, system_time()).ok().flatten();
            let verdict = verdict.cloned().map(Notice::Verdict);
            let vote = snapshot.votes.get(slot).copied().map(Notice::Vote);
            let due = snapshot.votes_due.get(slot);
            let due = due.map(|&(voter, header)| Notice::VoteDue(*slot, voter, header));
            verdict.into_iter().chain(vote).chain(due)
        };
        let latest = snapshot.schedule.slots.keys().rev().take(CONFIRMATIONS_REPLAYED);
        let outcomes = latest.filter_map(|&slot| match snapshot.confirmations.get(&slot)? {
            Confirmation::Pending => None,
            &outcome => Some(Notice::Confirmation(slot, outcome)),
        });
        let evidence = snapshot.evidence.iter();
        let evidence = evidence.map(|(&(slot, _), proof)| Notice::Evidence(slot, proof.clone()));
        open.map(|info| &info.slot)
            .flat_map(of_slot)
            .chain(outcomes)
            .chain(evidence)
            .collect::<Vec<_>>()
    });
    let notices = stream::iter(so_far).chain(notices);
    let timely = notices.filter(move |notice| std::future::ready(!is_too_late(&state, notice)));
    let events = timely.filter_map(move |notice| {
        let (topic, data) = match notice {
            Notice::Verdict(verdict) => ("verdict", live_json(&verdict)),
            Notice::Vote(vote) => ("vote", vote_json(&vote)),
            Notice::VoteDue(slot, voter, header) => {
                let (slot, voter) = (Decimal(slot), Decimal(voter.0));
                (
                    "unsigned_vote",
                    json!({ "slot": slot, "validator": voter, "header": Hex(header.0) }),
                )
            }
            Notice::Evidence(slot, evidence) => ("evidence", evidence_json(slot, &evidence)),
            Notice::Confirmation(slot, it) => ("confirmation", confirmation_json(slot, it)),
            Notice::HandedOn(slot, header) => {
                ("handover", json!({ "slot": Decimal(slot), "header": Hex(header.0) }))
            }
        };
        let event = Event::default().event(topic).data(data.to_string());
        std::future::ready(topics.contains(&topic).then_some(Ok::<_, Infallible>(event)))
    });
    Ok((UNBUFFERED, Sse::new(events).keep_alive(KeepAlive::default())))
}

/// Whether `notice` is a verdict or a vote whose deadline has passed. A client acts on those as
/// it gets them, so the clock is read at the last moment, whether the disk or the stream was slow.
fn is_too_late(state: &NodeState, notice: &Notice) -> bool {
    let slot = match notice {
        Notice::Verdict(verdict) => verdict.slot,
        Notice::Vote(vote) => vote.slot,
        Notice::VoteDue(slot, ..) => *slot,
        _ => return false,
    };
    !is_open(state, slot)
}

/// Whether `slot` has been announced, and its deadline has not passed.
fn is_open(state: &NodeState, slot: u64) -> bool {
    state.read(|snapshot| {
        snapshot.schedule.slots.get(&slot).is_some_and(|info| system_time() <= info.deadline())
    })
}

fn topics(query: &[(String, String)]) -> Result<Vec<&'static str>, Problem> {
    let asked = query.iter().filter(|(key, _)| key == "topics").flat_map(|(_, it)| it.split(','));
    let topics: Option<Vec<_>> = asked.map(|it| TOPICS.into_iter().find(|t| *t == it)).collect();
    let unknown = || Problem::bad_request(format!("ask for some of ?topics={}", TOPICS.join(",")));
    topics.filter(|topics| !topics.is_empty()).ok_or_else(unknown)
}

/// A verdict that is given out by its deadline.
fn live_json(verdict: &Verdict) -> Value {
    let mut json = record_json(verdict);
    json["available"] = verdict.is_available().into();
    json
}

/// What the log has, which never changes and does not claim to have been on time.
fn record_json(verdict: &Verdict) -> Value {
    let Heard { polled, answered, noes, noes_allowed } = verdict.heard;
    let missing = verdict.missing.iter().map(|it| [Decimal(it.row.0), Decimal(it.column.0)]);
    json!({
        "slot": Decimal(verdict.slot),
        "recorded": if verdict.is_available() { "available" } else { "unavailable" },
        "ground": verdict.ground().map(Ground::name),
        "header": verdict.header.map(|header| Hex(header.0)),
        "signed_header": verdict.signed_header.as_deref().map(Header::to_bytes).map(Hex),
        "length": verdict.signed_header.as_ref().map(|header| Decimal(header.commitment.length)),
        "reason": reason_name(verdict.reason),
        "sampled": verdict.has_sampled(),
        "explanation": verdict.to_string(),
        "missing_samples": missing.collect::<Vec<_>>(),
        "roll_call": {
            "polled": Decimal(polled),
            "answered": Decimal(answered),
            "noes": Decimal(noes),
            "noes_allowed": Decimal(noes_allowed),
        },
    })
}

fn vote_json(vote: &Vote) -> Value {
    json!({
        "slot": Decimal(vote.slot),
        "validator": Decimal(vote.voter.0),
        "available": vote.available.is_some(),
        "header": vote.available.map(|header| Hex(header.0)),
        "signature": Hex(vote.signature.0),
    })
}

#[cfg(test)]
mod tests {
    use larkspur_protocol::{self as protocol, EventKind, Output};
    use larkspur_runtime::Observer;
    use larkspur_wire::{HeaderId, Time};
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    /// The first event that a client of `topic` reads, if a blob is handed on and then one is unconfirmed.
    async fn first_event(topic: &str) -> (String, Value) {
        let mut state = NodeState::default();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let serving = axum::serve(listener, routes(state.clone())).into_future();
        let reading = async {
            let request = format!("GET /chain/v1/events?topics={topic} HTTP/1.0\r\n\r\n");
            client.write_all(request.as_bytes()).await.unwrap();
            let mut lines = BufReader::new(client).lines();
            assert_eq!(lines.next_line().await.unwrap().unwrap(), "HTTP/1.0 200 OK");
            while !lines.next_line().await.unwrap().unwrap().is_empty() {}
            for kind in [EventKind::HandedOn(HeaderId([7; 32])), EventKind::Unconfirmed] {
                state.output(Time(0), &Output::Event(protocol::Event { slot: 41, kind }));
            }
            let mut field = async |name| loop {
                if let Some(it) = lines.next_line().await.unwrap().unwrap().strip_prefix(name) {
                    break it.to_owned();
                }
            };
            (field("event: ").await, serde_json::from_str(&field("data: ").await).unwrap())
        };
        tokio::select! {
            event = reading => event,
            ended = serving => panic!("the server has ended: {ended:?}"),
        }
    }

    #[tokio::test]
    async fn a_handover_is_told_to_those_who_ask_for_its_topic() {
        let data = json!({ "slot": "41", "header": format!("0x{}", "07".repeat(32)) });
        assert_eq!(first_event("handover,confirmation").await, ("handover".to_owned(), data));
        assert_eq!(first_event("confirmation").await.0, "confirmation");
    }
}
