//! What the chain said of a slot: its announcement, its validators and its decision.
//!
//! Every node has those of the last hour. A gateway has older ones in its archive, so that a proof
//! can be checked for as long as it is served.

use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::get;
use axum::{Extension, Json, Router};
use larkspur_chain_view::state::NodeState;
use larkspur_gateway::Gateway;
use larkspur_gateway::retrieval::archive::ArchiveError;
use larkspur_gateway::retrieval::finder::{Finder, GetRefusal};
use larkspur_http::http::{Caller, Problem};
use larkspur_http::ration::{Claim, Ration};
use larkspur_http::{Party, answers};
use larkspur_text::json::{Hex, IdentityJson, SlotJson, ValidatorSetJson};
use serde::{Deserialize, Serialize};

use super::public::long_list;

/// The reads of the archive at once, with the answers that are made from them. These routes need
/// no key, so strangers must not take the gets' turns or memory.
const ARCHIVE_READS_MAX: usize = 8;
/// About how long the JSON of a set of 10,000 is.
const SET_BYTES: usize = 1 << 20;

/// What the chain decided about a slot.
#[derive(Serialize, Deserialize)]
pub(super) struct Decided {
    /// The header that it accepted, if any.
    pub header: Option<Hex<32>>,
}

struct Facts {
    state: NodeState,
    gateway: Option<Arc<Gateway>>,
    reads: Ration,
    parts: Arc<Ration>,
}

type SlotPath = Result<Path<u64>, PathRejection>;

pub(crate) fn routes(state: NodeState, gateway: Option<Arc<Gateway>>) -> Router {
    let reads = Ration::new("reads of old slots", ARCHIVE_READS_MAX, 1.0);
    let parts = Arc::new(answers::parts_ration(SET_BYTES));
    Router::new()
        .route("/v1/slots/{slot}", get(slot))
        .route("/v1/slots/{slot}/decision", get(decision))
        .route("/v1/slots/{slot}/validators", get(validators))
        .with_state(Arc::new(Facts { state, gateway, reads, parts }))
}

impl Facts {
    /// Does `read` of `slot` in a gateway's archive, in the turn of `party`.
    async fn archived<'a, T, Read: Future<Output = Result<T, GetRefusal>>>(
        &'a self,
        party: Party,
        slot: u64,
        read: impl FnOnce(&'a Finder, u64) -> Read,
    ) -> Result<(T, Claim), Problem> {
        let unknown = || {
            let message = format!(
                "this node has no such record of slot {slot}, which may be over an hour old"
            );
            Problem::new(StatusCode::NOT_FOUND, message)
        };
        let finder = &self.gateway.as_ref().ok_or_else(unknown)?.finder;
        let turn = self.reads.claim(party, 1).await;
        match read(finder, slot).await {
            Err(GetRefusal::Archive(ArchiveError::Missing) | GetRefusal::Undecided) => {
                Err(unknown())
            }
            fact => Ok((fact?, turn)),
        }
    }
}

async fn slot(
    State(facts): State<Arc<Facts>>,
    Extension(caller): Extension<Caller>,
    slot: SlotPath,
) -> Result<Json<SlotJson>, Problem> {
    let (Path(slot), party) =
        (slot.map_err(Problem::bad_request)?, Party::at(caller.connection.peer));
    let info = match facts.state.read(|snapshot| snapshot.schedule.slots.get(&slot).cloned()) {
        Some(info) => info,
        None => facts.archived(party, slot, Finder::archived_slot).await?.0,
    };
    Ok(Json((&*info).into()))
}

async fn decision(
    State(facts): State<Arc<Facts>>,
    Extension(caller): Extension<Caller>,
    slot: SlotPath,
) -> Result<Json<Decided>, Problem> {
    let (Path(slot), party) =
        (slot.map_err(Problem::bad_request)?, Party::at(caller.connection.peer));
    let header = match facts.state.read(|snapshot| snapshot.decisions.settling(slot).cloned()) {
        // A number that the chain has skipped has no blob.
        Some(decision) => decision.header().filter(|_| decision.info.slot == slot),
        None => facts.archived(party, slot, Finder::archived_header).await?.0,
    };
    Ok(Json(Decided { header: header.map(|header| Hex(header.0)) }))
}

async fn validators(
    State(facts): State<Arc<Facts>>,
    Extension(caller): Extension<Caller>,
    slot: SlotPath,
) -> Result<Response, Problem> {
    let (Path(slot), party) =
        (slot.map_err(Problem::bad_request)?, Party::at(caller.connection.peer));
    let recent = facts.state.read(|snapshot| snapshot.schedule.slots.get(&slot).cloned());
    let Some(set) = recent.map(|info| info.validators.clone()) else {
        let parts = facts.parts.clone();
        let make = move || {
            let facts = facts.clone();
            async move {
                let (info, turn) = facts.archived(party, slot, Finder::archived_slot).await?;
                let json = serde_json::to_vec(&ValidatorSetJson::from(&*info.validators));
                Ok((json.expect("a set is JSON").into(), turn))
            }
        };
        return answers::send("application/json", parts, make).await;
    };
    let version = match set.version() {
        larkspur_wire::FIRST_VERSION => String::new(),
        later => format!(r#""version":"{later}","#),
    };
    let cap = set.lanes_max().map_or(String::new(), |cap| format!(r#""lanes_max":"{cap}","#));
    let before = format!(r#"{{"first_slot":"{}",{version}{cap}"validators":["#, set.first_slot());
    let entries = (0..set.len()).map(move |index| IdentityJson::member(&set, index));
    Ok(long_list(before, entries, "]}"))
}
