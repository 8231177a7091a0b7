//! What all of a gateway's routes share: the limits on their calls.

use std::sync::Arc;

use axum::extract::Path;
use axum::extract::rejection::PathRejection;
use larkspur_gateway::retrieval::finder::GetRefusal;
use larkspur_gateway::{Client, Gateway};
use larkspur_http::Party;
use larkspur_http::ration::{Claim, Ration};
use larkspur_http::uploads::Uploads;

use super::frame_order::FrameOrder;
use crate::metrics::Metrics;

/// The longest input that the OP Stack derives from under a Keccak commitment.
pub(crate) const OP_NODE_INPUT_BYTES_MAX: usize = 130_672;

/// What keeps op-node from dropping a payload that has been confirmed.
pub(crate) struct OpRules {
    pub keccak_bytes_max: usize,
    pub frame_bytes_max: usize,
    pub frame_order: FrameOrder,
}

/// The limits on calls. One that is within them is never cut off for another.
pub(super) struct Limits {
    pub puts: Ration,
    pub gets: Ration,
    /// A stream's connection can be closed to make room, so these are not among the calls.
    pub streams: Ration,
    pub uploads: Uploads,
    pub parts: Arc<Ration>,
    pub keccak_bytes_max: usize,
    pub frame_bytes_max: usize,
    pub frame_order: FrameOrder,
    pub metrics: Arc<Metrics>,
}

impl Limits {
    /// Counts the `bytes` of a payload for billing. On an open gateway callers choose their names, so those count as one.
    pub fn count_bytes(&self, client: &Client, call: &str, bytes: usize) {
        let name = if matches!(client.party, Party::Key(_)) { &client.name[..] } else { "" };
        self.metrics.gateway_moved(name, call, bytes);
    }
}

pub(super) type CommitmentInPath = Result<Path<String>, PathRejection>;

/// Takes on a get or a proof, or refuses it at once.
pub(super) fn admit_get(
    gateway: &Gateway,
    limits: &Limits,
    party: Party,
) -> Result<Claim, GetRefusal> {
    let call = limits.gets.try_claim(party, 1);
    call.filter(|_| !gateway.finder.is_backlogged(party)).ok_or(GetRefusal::Busy)
}
