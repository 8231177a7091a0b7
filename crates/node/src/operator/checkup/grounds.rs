//! Which grounds for "available" a running node's view can reach, and how to widen it.

use larkspur_protocol::Addresses;
use larkspur_protocol::readiness::Abstention;

use crate::finding::{Check, Finding};
use crate::state::NodeState;

/// Judges the view, if this is a node that is among the next slot's validators.
pub(super) fn judge_grounds(state: &NodeState) -> Option<Finding> {
    let (outlook, own) = state.read(|snapshot| (snapshot.outlook, snapshot.location.protocol));
    Some(match outlook.filter(|it| it.is_validator)?.abstention {
        Some(why @ Abstention::ThinView { .. }) => {
            Check::Grounds.failed(format!("{why}; {}", how_to_widen(own)))
        }
        _ => Check::Grounds.passed("the view is wide enough to vote"),
    })
}

/// What to change for a node with the addresses `own` to reach more validators.
fn how_to_widen(own: Addresses) -> &'static str {
    match own.iter().next() {
        Some(first) if first.is_ipv6() => {
            "this node has only IPv6, and cannot reach those that have only IPv4: give it both"
        }
        _ => "see that peers can reach this node, and add boot nodes to `discovery.boot`",
    }
}
