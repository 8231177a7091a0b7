//! A gateway's terms, certificates and payload proofs, in the form in which the contract takes them.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Extension, Json, Router};
use larkspur_gateway::retrieval::archive::ArchiveError;
use larkspur_gateway::{Client, Gateway};
use larkspur_http::http::Problem;
use larkspur_relay::{ServedProof, ServedRoot, ServedTerm};
use larkspur_rollup::commitment::Commitment;
use larkspur_runtime::compute::compute;
use larkspur_settlement::{abi, open_payload};
use larkspur_signers::{Collector, Lacking};
use larkspur_text::json::{Data, Decimal, Hex};
use serde::Deserialize;
use tokio::time::timeout;

use super::limits::{CommitmentInPath, Limits, admit_get};

/// How long a term waits for the archive. That is less than a relay waits for the term.
const PARTS_WITHIN: Duration = Duration::from_secs(15);

pub(super) fn routes() -> Router<Arc<Gateway>> {
    Router::new()
        .route("/v1/settlement/terms/{term}", get(term))
        .route("/v1/settlement/slots/{slot}", get(root))
        .route("/v1/settlement/proofs/{commitment}", get(proof))
}

fn refuse(lacking: impl Into<Lacking>) -> Problem {
    let lacking = lacking.into();
    let status = match lacking {
        Lacking::NoBlob | Lacking::Unlisted => StatusCode::NOT_FOUND,
        Lacking::Missed => StatusCode::GONE,
        Lacking::Term | Lacking::NotYet => StatusCode::TOO_EARLY,
        Lacking::Disputed | Lacking::Sources | Lacking::Archive(_) => {
            StatusCode::SERVICE_UNAVAILABLE
        }
    };
    Problem::new(status, lacking)
}

#[derive(Deserialize)]
struct TermQuery {
    /// Whether the caller is a relay, and this is its contract's newest term.
    #[serde(default)]
    newest: bool,
}

async fn term(
    State(gateway): State<Arc<Gateway>>,
    Extension(collector): Extension<Arc<Collector>>,
    Extension(limits): Extension<Arc<Limits>>,
    Extension(Client { party, .. }): Extension<Client>,
    path: Result<Path<String>, PathRejection>,
    query: Result<Query<TermQuery>, QueryRejection>,
) -> Result<Json<ServedTerm>, Problem> {
    let Path(name) = path.map_err(Problem::bad_request)?;
    let Query(TermQuery { newest }) = query.map_err(Problem::bad_request)?;
    let number = name.parse().ok().filter(|_| name.len() <= 19 && !name.starts_with('+'));
    if number.is_none() && name != "current" {
        return Err(Problem::bad_request("a term is a number of up to 19 digits, or `current`"));
    }
    let _call = admit_get(&gateway, &limits, party)?;
    let term = collector.term(number).await.map_err(refuse)?;
    if newest {
        collector.note_relayed(&term);
    }
    // A relay needs the handover even if the slots cannot be listed, and the slots even if that is damaged.
    let list = async {
        let previous = collector.term_before(term.number).await;
        let (slots, is_complete) = collector.slots_with_puts(&term, previous.unwrap_or(None)).await;
        (previous.unwrap_or(None), slots, is_complete && previous.is_ok())
    };
    let (handover, listed) = tokio::join!(
        timeout(PARTS_WITHIN, collector.handover(term.number)),
        timeout(PARTS_WITHIN, list)
    );
    let handover = handover.ok().and_then(Result::ok).flatten();
    let (previous, slots, is_complete) = listed.unwrap_or_default();
    Ok(Json(ServedTerm {
        term: Decimal(term.number),
        id: Hex(term.id().0),
        previous: previous.map(Decimal),
        unexpired: collector.unexpired_before(&term).map(Decimal).collect(),
        young: collector.is_young(&term),
        first_slot: Decimal(term.first_slot),
        expiry_unix_s: Decimal(term.expiry),
        encoding: Data(term.to_bytes()),
        handover: handover.map(|certificate| Data(certificate.to_bytes())),
        slots_with_puts: slots.into_iter().map(Decimal).collect(),
        incomplete: !is_complete,
    }))
}

async fn root(
    State(gateway): State<Arc<Gateway>>,
    Extension(collector): Extension<Arc<Collector>>,
    Extension(limits): Extension<Arc<Limits>>,
    Extension(Client { party, .. }): Extension<Client>,
    path: Result<Path<u64>, PathRejection>,
) -> Result<Json<ServedRoot>, Problem> {
    let Path(slot) = path.map_err(Problem::bad_request)?;
    let _call = admit_get(&gateway, &limits, party)?;
    let certificate = collector.certificate(slot).await.map_err(refuse)?;
    Ok(Json(ServedRoot {
        term: Decimal(certificate.term.number),
        absent: Decimal(certificate.absentees()),
        certificate: Data(certificate.to_bytes()),
    }))
}

#[derive(Deserialize)]
struct ProofQuery {
    slot: Option<u64>,
    offset: Option<u64>,
    /// The root that the caller's contract has for the proof's slot.
    root: Option<Hex<32>>,
}

async fn proof(
    State(gateway): State<Arc<Gateway>>,
    Extension(collector): Extension<Arc<Collector>>,
    Extension(limits): Extension<Arc<Limits>>,
    Extension(Client { party, .. }): Extension<Client>,
    path: CommitmentInPath,
    query: Result<Query<ProofQuery>, QueryRejection>,
) -> Result<Json<ServedProof>, Problem> {
    let commitment: Commitment =
        path.map_err(Problem::bad_request)?.parse().map_err(Problem::bad_request)?;
    let Query(ProofQuery { slot, offset, root }) = query.map_err(Problem::bad_request)?;
    let _call = admit_get(&gateway, &limits, party)?;
    let mut slots = collector.slots_of(&commitment).await.map_err(refuse)?;
    let mut proof = match (slot, root) {
        (Some(slot), Some(Hex(root))) => collector.prove_against(slot, root, &commitment).await,
        (Some(slot), None) => collector.prove_in(slot, &commitment).await,
        (None, None) => collector.prove(&commitment, &slots).await,
        (None, Some(Hex(root))) => match slots.first() {
            Some(&oldest) => collector.prove_against(oldest, root, &commitment).await,
            None => Err(Lacking::NotYet),
        },
    };
    // After a failure of the archive, an older slot may yet be proven.
    if slot.is_none()
        && root.is_none()
        && proof.as_ref().is_err_and(|lacking| *lacking != ArchiveError::Unreachable.into())
        && let Some(further) =
            Box::pin(gateway.finder.further_slot(party, &commitment, &slots)).await
    {
        slots.push(further);
        proof = collector.prove(&commitment, &[further]).await;
    }
    let proof = proof.map_err(refuse)?;
    let (mut calldata, mut opening) = (abi::verify_payload(&proof), None);
    if let Some(offset) = offset {
        let found = gateway.finder.get_for(party, &proof.commitment()).await?;
        let opened = compute(found.0.len(), move || {
            let (payload, _room) = found;
            open_payload(&payload, offset)
        });
        calldata = abi::read_payload(&proof, offset, &opening.insert(Data(opened.await)).0);
    }
    Ok(Json(ServedProof {
        slot: Decimal(proof.slot()),
        other_slots: slots.into_iter().filter(|slot| *slot != proof.slot()).map(Decimal).collect(),
        digest: Hex(proof.digest().0),
        proof: Data(proof.to_bytes()),
        opening,
        calldata: Data(calldata),
    }))
}
