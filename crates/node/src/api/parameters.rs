//! The query parameters of every route. Any other gets 400, since a request that is carried out
//! without a mistyped one would do something else than its client means.

use axum::extract::{MatchedPath, Query, Request};
use axum::middleware::Next;
use axum::response::Response;
use larkspur_http::http::Problem;
use larkspur_http::uploads::drain;

/// The parameters that `route` takes. `openapi.yaml` describes each.
///
/// `commitment_mode` and `l1_inclusion_block_number` are sent by EigenDA's clients, and mean nothing here.
fn known_to(route: &str) -> &'static [&'static str] {
    match route {
        "/put" | "/put/" | "/put/{commitment}" | "/v1/puts" => {
            &["namespace", "after", "commitment_mode"]
        }
        "/get/{commitment}" => &["commitment_mode", "l1_inclusion_block_number"],
        "/v1/puts/{id}" | "/v1/puts/{id}/retry" => &["namespace"],
        "/v1/namespaces/{namespace}/stream" => &["from"],
        "/v1/settlement/terms/{term}" => &["newest"],
        "/v1/settlement/proofs/{commitment}" => &["slot", "root", "offset"],
        "/chain/v1/slots" => &["life"],
        "/chain/v1/events" => &["topics"],
        "/chain/v1/shares" => &["from", "wait_ms"],
        _ => &[],
    }
}

/// Middleware that refuses a request with a parameter which its route does not take.
pub(crate) async fn refuse_unknown(
    route: MatchedPath,
    Query(parameters): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let known = known_to(route.as_str());
    let Some((name, _)) = parameters.iter().find(|(name, _)| !known.contains(&name.as_str()))
    else {
        return Ok(next.run(request).await);
    };
    let taken = if known.is_empty() { "none".into() } else { known.join(", ") };
    let message = format!("unknown query parameter `{name:.40}`; this route takes {taken}");
    Err(drain(request.into_body(), Problem::bad_request(message)).await)
}
