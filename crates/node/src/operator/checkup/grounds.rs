//! Which grounds for "available" a running node's view can reach, and how to reach more.

use larkspur_chain_view::finding::{Check, Finding};
use larkspur_chain_view::location::Location;
use larkspur_chain_view::snapshot::Outlook;
use larkspur_protocol::readiness::Abstention;
use larkspur_wire::{Addresses, Ground};

/// Judges the `outlook` of a node that is at `location`.
///
/// A node that holds every blob needs nothing else. Any other needs the count for a healthy slot,
/// and a stream for one in which most validators keep quiet.
pub(super) fn judge_grounds(outlook: Outlook, location: &Location) -> Finding {
    let (grounds, widen) = (outlook.grounds, how_to_widen(location.protocol));
    Check::Grounds.failed(match outlook.abstention {
        Some(why @ Abstention::ThinView { .. }) => format!("{why}; {widen}"),
        _ if grounds.has_roll_call() && !grounds.contains(Ground::Counted) => {
            format!("the view is wide enough only for: {grounds}; {widen}")
        }
        _ => return Check::Grounds.passed(format!("the view can reach: {grounds}")),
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
