//! Noticing a path that drops long packets without a word, as some tunnels do.
//!
//! A node behind one keeps its peers, since greetings are short, and never gets a header.

use larkspur_chain_view::finding::{Check, Finding};
use larkspur_chain_view::state::NodeState;
use larkspur_grid::{Side, proven_page_bytes};
use larkspur_protocol::{Event, EventKind, Input, Output};
use larkspur_runtime::Observer;
use larkspur_wire::{HEADERS_BYTES, Header, Time};
use std::time::Duration;

/// What a packet with a page has besides the page, its path and the header: IP and UDP, the envelope,
/// and the message's own fields.
const PAGE_OVERHEAD_BYTES: usize = HEADERS_BYTES + 21 + 8;

/// Judges [`Check::Mtu`] by what comes between two of the chain's decisions.
pub(in crate::operator) struct PathMtu {
    state: NodeState,
    /// The length of the packets that bring a header. A path that passes these is not at fault.
    page_packet: usize,
    period: Period,
}

/// What has come since the chain's last decision.
#[derive(Default)]
struct Period {
    began: Option<Time>,
    longest_packet: usize,
    has_header: bool,
}

impl PathMtu {
    pub fn new(state: NodeState, side: Side) -> Self {
        let page_packet = PAGE_OVERHEAD_BYTES + Header::BYTES + proven_page_bytes(side);
        Self { state, page_packet, period: Period::default() }
    }
}

impl Period {
    /// What a period shows that ends `now`, with an accepted blob. A short one shows no fault, since a
    /// client that catches up sends many decisions at once.
    fn judge(&self, now: Time, page_packet: usize, slot: Duration) -> Option<Finding> {
        let longest = self.longest_packet;
        if self.has_header || longest >= page_packet {
            return Some(Check::Mtu.passed("long packets get in"));
        }
        (longest > 0 && now.since(self.began?) >= slot / 2).then(|| {
            Check::Mtu.failed(format!(
                "the chain accepted a blob, but no header came, nor any packet over {longest} bytes: \
                 if a tunnel or a firewall drops long packets or fragments, let 1,500 bytes through"
            ))
        })
    }
}

impl Observer for PathMtu {
    fn input(&mut self, now: Time, input: &Input) {
        match input {
            Input::Datagram { bytes, .. } => {
                let longest = &mut self.period.longest_packet;
                *longest = (bytes.len() + HEADERS_BYTES).max(*longest);
            }
            Input::Decided { accepted, .. } => {
                let next = Period { began: Some(now), ..Period::default() };
                let ended = std::mem::replace(&mut self.period, next);
                // Nobody sends a header to a node that is not in the set.
                let is_owed =
                    self.state.read(|now| now.outlook.is_some_and(|own| own.is_validator));
                if let Some(finding) = ended
                    .judge(now, self.page_packet, self.state.timing().slot())
                    .filter(|_| is_owed && accepted.is_some())
                {
                    self.state.update(|snapshot| _ = snapshot.findings.insert(Check::Mtu, finding));
                }
            }
            _ => {}
        }
    }

    fn output(&mut self, _: Time, output: &Output) {
        if let Output::Event(Event { kind: EventKind::ManifestKnown(_), .. }) = output {
            self.period.has_header = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_chain_view::finding::Outcome;

    use larkspur_wire::SLOT;

    use super::*;

    #[test]
    fn only_a_whole_slot_of_short_packets_without_a_header_fails_the_mtu_check() {
        let outcome = |longest_packet, has_header, length| {
            let period = Period { began: Some(Time(0)), longest_packet, has_header };
            period.judge(Time(0) + length, 1325, SLOT).map(|finding| finding.outcome)
        };
        assert_eq!(outcome(1280, false, SLOT), Some(Outcome::Failed));
        assert_eq!(outcome(1280, true, SLOT), Some(Outcome::Passed));
        assert_eq!(outcome(1325, false, SLOT), Some(Outcome::Passed));
        assert_eq!(outcome(0, false, SLOT), None, "a node that is cut off has another fault");
        assert_eq!(outcome(100, false, SLOT / 12), None);
    }
}
