//! Which hosts are being judged, and whether they were fit to be.
//!
//! A host that is lost, late or overloaded excuses nobody: its nodes stay steady, so whatever they
//! missed is a miss. Only the person who ran the test can say that they removed a host on purpose.

use std::collections::BTreeSet;

use super::findings::{Check, Findings, require};
use crate::records::Run;

/// A host that keeps a ready task waiting for this long distorts a slot of 4 s visibly.
const OVERLOADED_LAG_MS: u64 = 250;

/// How much of a run is being judged. By default, all of it.
#[derive(Clone, Debug, Default)]
pub struct Scope {
    /// Judge only the nodes of the hosts at hand, and let pass what needs the others' records.
    /// This is how each of several hosts ends its part of a run.
    pub own_host_only: bool,
    /// Hosts that the test itself took away. Their nodes are not steady, and are not audited.
    pub removed_hosts: Vec<u32>,
}

/// A [`Scope`], worked out node by node.
pub(super) struct Coverage {
    /// The nodes to judge, if not all.
    judged: Option<BTreeSet<u32>>,
    removed: BTreeSet<u32>,
}

impl Coverage {
    pub(super) fn new(run: &Run, scope: &Scope) -> Self {
        let nodes_of = |index| run.hosts.get(&index).into_iter().flat_map(|(host, _)| &host.nodes);
        let at_hand: BTreeSet<u32> =
            run.hosts.keys().copied().flat_map(nodes_of).copied().collect();
        let mut removed: BTreeSet<u32> =
            scope.removed_hosts.iter().copied().flat_map(nodes_of).copied().collect();
        // The nodes of hosts that left nothing cannot be told apart, so all are excused or none.
        let lost = lost_hosts(run);
        if !lost.is_empty() && lost.iter().all(|index| scope.removed_hosts.contains(index)) {
            removed.extend((0..run.setup.nodes).filter(|node| !at_hand.contains(node)));
        }
        Self { judged: scope.own_host_only.then_some(at_hand), removed }
    }

    pub(super) fn is_partial(&self) -> bool {
        self.judged.is_some()
    }

    pub(super) fn is_judged(&self, node: u32) -> bool {
        self.judged.as_ref().is_none_or(|judged| judged.contains(&node))
    }

    pub(super) fn is_removed(&self, node: u32) -> bool {
        self.removed.contains(&node)
    }
}

fn lost_hosts(run: &Run) -> Vec<u32> {
    (0..run.setup.hosts).filter(|index| !run.hosts.contains_key(index)).collect()
}

/// Fails the run for hosts that are lost, and returns warnings about the others.
pub(super) fn check(run: &Run, scope: &Scope, findings: &mut Findings) -> Vec<String> {
    let mut warnings = Vec::new();
    if scope.own_host_only {
        warnings.push(format!(
            "this is one of {} hosts: give all their folders to `larkspur check` to judge the run",
            run.setup.hosts
        ));
    }
    for index in 0..run.setup.hosts {
        let subject = format!("host {index}");
        match run.hosts.get(&index) {
            _ if scope.removed_hosts.contains(&index) => {
                warnings.push(format!("{subject} was removed by the test"));
            }
            None if scope.own_host_only => {}
            None => findings.fail(Check::Complete, || {
                format!("{subject} is lost: it left no records, and its nodes count as misses")
            }),
            Some((host, _)) => {
                let finished = require(host.finished, || "was lost before the run ended".into());
                findings.case(Check::Complete, &subject, finished);
                if host.late_ms > 0 {
                    warnings.push(format!("{subject} was late by {} ms", host.late_ms));
                }
                if host.lag_ms_max >= OVERLOADED_LAG_MS {
                    let lag_ms = host.lag_ms_max;
                    warnings.push(format!("{subject} was overloaded: it lagged by {lag_ms} ms"));
                }
            }
        }
    }
    warnings
}
