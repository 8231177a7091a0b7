//! When a member begins to stream.
//!
//! A stream takes its downlink and much of every custodian's uplink, and a slot that a count settles needs
//! none. But colluders can behave well for as long as they like, so nothing that they say may put the start
//! off beyond a fixed time. A poor supply brings it forward.
//!
//! Only congestion at its own end puts it off. That makes a healthy slot look poor and its count slow, and a
//! stream would then keep the yeses from every node on the host.

use std::time::Duration;

use larkspur_verdict::DOWN_MAX;
use larkspur_wire::Network;

use crate::tuning::stream::{COUNT_MARGIN, STARTS_AT_LATEST, STARTS_BY, SUPPLY_SETTLED};

/// Whether a member that no count has settled begins, at this `age` of the slot.
pub(super) fn is_due(
    network: &Network,
    age: Duration,
    supply: Option<f64>,
    is_crowded: bool,
) -> bool {
    let colluders = network.colluders_max.get();
    let is_below = |least| supply.is_some_and(|supply| supply < least);
    let honest_make_a_count = 1.0 - colluders - DOWN_MAX >= colluders + COUNT_MARGIN;
    let is_unlikely = age >= SUPPLY_SETTLED && is_below(colluders + COUNT_MARGIN);
    let is_overdue = age >= STARTS_BY && !honest_make_a_count;
    age >= STARTS_AT_LATEST || !is_crowded && (is_below(colluders) || is_unlikely || is_overdue)
}
