//! The route by which a gateway is a source of history to another.

use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use larkspur_gateway::retrieval::archive::ArchiveError;
use larkspur_gateway::retrieval::finder::GetRefusal;
use larkspur_gateway::{Client, Gateway};
use larkspur_http::answers;
use larkspur_http::http::{Caller, Problem};

use super::limits::{Limits, admit_get};

pub(super) fn routes() -> Router<Arc<Gateway>> {
    Router::new().route("/v1/history/{slot}/{part}", get(part))
}

async fn part(
    State(gateway): State<Arc<Gateway>>,
    Extension(limits): Extension<Arc<Limits>>,
    Extension(caller): Extension<Caller>,
    Extension(Client { party, .. }): Extension<Client>,
    path: Result<Path<(i64, String)>, PathRejection>,
) -> Result<Response, Problem> {
    let Path((slot, part)) = path.map_err(Problem::bad_request)?;
    let slot = u64::try_from(slot).map_err(|_| Problem::bad_request("a slot is not negative"))?;
    let part = part.parse().map_err(Problem::bad_request)?;
    let _call = admit_get(&gateway, &limits, party)?;
    let make = move || {
        let gateway = gateway.clone();
        async move { gateway.finder.part(party, slot, part).await }
    };
    let answer = answers::send("application/octet-stream", limits.parts.clone(), make);
    match caller.connection.kept_open(Box::pin(answer)).await {
        // Not a 404, which says "never published" here, and which a wrong URL gets too.
        Err(GetRefusal::Archive(ArchiveError::Missing)) => {
            Ok(StatusCode::NO_CONTENT.into_response())
        }
        answer => Ok(answer?),
    }
}
