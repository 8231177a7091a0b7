//! Noticing a path that drops long packets without a word, as some tunnels do.
//!
//! A node behind one keeps its peers, since greetings are short, and never gets a header. That shows
//! at the protocol's own port, whatever the [probes](super::path) at discovery's have found.

use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_chain_view::finding::{Check, Finding, Outcome};
use larkspur_chain_view::state::NodeState;
use larkspur_grid::{Side, proven_page_bytes};
use larkspur_protocol::{Event, EventKind, Input, Output};
use larkspur_runtime::Observer;
use larkspur_wire::{HEADERS_BYTES, Header, Time};
use parking_lot::Mutex;

/// What a datagram with a page has besides the page, its path and the header: the envelope, and the
/// message's own fields.
const PAGE_OVERHEAD_BYTES: usize = 21 + 8;

/// The length of a datagram that brings a page, and with it a header.
pub(super) fn page_datagram_bytes(side: Side) -> usize {
    PAGE_OVERHEAD_BYTES + Header::BYTES + proven_page_bytes(side.square())
}

/// The two findings from which [`Check::Mtu`] follows: that of the probes, and that of what has arrived.
/// It fails if either does.
#[derive(Clone)]
pub(in crate::operator) struct MtuFindings {
    state: NodeState,
    latest: Arc<Mutex<[Option<Finding>; 2]>>,
}

impl MtuFindings {
    pub fn new(state: NodeState) -> Self {
        Self { state, latest: Arc::default() }
    }

    /// Takes what the probes have found.
    pub(super) fn probed(&self, finding: Finding) {
        self.note(0, finding);
    }

    fn observed(&self, finding: Finding) {
        self.note(1, finding);
    }

    fn note(&self, place: usize, finding: Finding) {
        let mut latest = self.latest.lock();
        latest[place] = Some(finding);
        let worst = latest.iter().flatten().min_by_key(|it| it.outcome != Outcome::Failed).cloned();
        self.state.update(|snapshot| snapshot.findings.extend(worst.map(|it| (Check::Mtu, it))));
    }
}

/// The most undecided slots that are remembered.
const SLOTS_MAX: usize = 1024;

/// Judges [`Check::Mtu`] by what came in each slot whose blob the chain accepts, however late it does so.
pub(in crate::operator) struct PathMtu {
    findings: MtuFindings,
    /// The length of the packets that bring a header. A path that passes these is not at fault.
    page_packet: usize,
    undecided: BTreeMap<u64, Period>,
    /// Whether a slot that this run has watched has been decided. In the first, the builder may not know the
    /// node yet.
    is_settled: bool,
}

/// What has come from a slot's announcement to its deadline, or to the next announcement if that is later,
/// as it is by a fast clock.
struct Period {
    deadline: Time,
    longest_packet: usize,
    has_header: bool,
}

impl PathMtu {
    pub fn new(findings: MtuFindings, side: Side) -> Self {
        let page_packet = HEADERS_BYTES + page_datagram_bytes(side);
        Self { findings, page_packet, undecided: BTreeMap::new(), is_settled: false }
    }

    /// What `slot` shows, whose blob has been accepted. A later one can show that a fault is over.
    fn judge(&self, slot: u64) -> Option<Finding> {
        let is_sound = |it: &Period| it.has_header || it.longest_packet >= self.page_packet;
        if self.undecided.range(slot..).any(|(_, period)| is_sound(period)) {
            return Some(Check::Mtu.passed(
                "headers get in, and no other node has answered a probe with a longer packet",
            ));
        }
        let longest = self.undecided.get(&slot)?.longest_packet;
        (longest > 0 && self.is_settled).then(|| {
            Check::Mtu.failed(format!(
                "the chain accepted a blob, but no header came, nor any packet over {longest} bytes: \
                 if a tunnel or a firewall drops long packets or fragments, let 1,500 bytes through"
            ))
        })
    }
}

impl Observer for PathMtu {
    fn input(&mut self, now: Time, input: &Input) {
        match *input {
            // A client that catches up announces slots whose packets have long gone.
            Input::Slot(ref info) if now <= info.start => {
                let new =
                    Period { deadline: info.deadline(), longest_packet: 0, has_header: false };
                self.undecided.entry(info.slot).or_insert(new);
                if self.undecided.len() > SLOTS_MAX {
                    self.undecided.pop_first();
                }
            }
            Input::Datagram { ref bytes, .. } => {
                let newest_first = self.undecided.values_mut().rev().enumerate();
                for (_, open) in
                    newest_first.take_while(|(age, it)| *age == 0 || now <= it.deadline)
                {
                    open.longest_packet = open.longest_packet.max(bytes.len() + HEADERS_BYTES);
                }
            }
            Input::Decided { slot, accepted } => {
                // Nobody sends a header to a node that is not in the set, or that has met nobody.
                let is_owed = self.findings.state.read(|now| {
                    now.outlook.is_some_and(|own| own.is_validator)
                        && !now.peers.contacts().is_empty()
                });
                if let Some(finding) = self.judge(slot).filter(|_| is_owed && accepted.is_some()) {
                    self.findings.observed(finding);
                }
                self.is_settled |= self.undecided.range(..=slot).next().is_some();
                self.undecided = self.undecided.split_off(&slot.saturating_add(1));
            }
            _ => {}
        }
    }

    fn output(&mut self, _: Time, output: &Output) {
        if let Output::Event(Event { slot, kind: EventKind::ManifestKnown(_) }) = output
            && let Some(period) = self.undecided.get_mut(slot)
        {
            period.has_header = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_chain_view::testing;
    use larkspur_wire::{HeaderId, SLOT};

    use super::*;

    /// What slot 0 shows, if each slot from it on has been announced `late` and brought one of these packets.
    fn outcome(packets: &[usize], is_late: bool) -> Option<Outcome> {
        let mut mtu = PathMtu::new(MtuFindings::new(NodeState::default()), Side::MIN);
        (mtu.page_packet, mtu.is_settled) = (1325, true);
        for (slot, &packet) in (0..).zip(packets) {
            let info = testing::slot(slot, Time(0) + SLOT * slot as u32);
            let now = if is_late { info.deadline() } else { info.start };
            mtu.input(now, &Input::Slot(info.into()));
            if let Some(length) = packet.checked_sub(HEADERS_BYTES) {
                let from = ([192, 0, 2, 1], 1).into();
                mtu.input(now, &Input::datagram(from, vec![0; length].into()));
            }
        }
        mtu.judge(0).map(|finding| finding.outcome)
    }

    #[test]
    fn only_a_whole_slot_of_short_packets_fails_the_mtu_check() {
        assert_eq!(outcome(&[1280], false), Some(Outcome::Failed));
        assert_eq!(outcome(&[1325], false), Some(Outcome::Passed));
        assert_eq!(outcome(&[0], false), None, "a node that is cut off has another fault");
        assert_eq!(outcome(&[100], true), None);
    }

    #[test]
    fn a_header_or_a_long_packet_counts_even_if_a_fast_clock_calls_it_late() {
        let (info, from) = (testing::slot(0, Time(0)), ([192, 0, 2, 1], 1).into());
        for (length, has_header) in [(100, true), (1400, false)] {
            let mut mtu = PathMtu::new(MtuFindings::new(NodeState::default()), Side::MIN);
            mtu.input(info.start, &Input::Slot(info.clone().into()));
            mtu.input(info.start, &Input::datagram(from, vec![0; 100].into()));
            mtu.input(info.end(), &Input::datagram(from, vec![0; length].into()));
            if has_header {
                let kind = EventKind::ManifestKnown(HeaderId([1; 32]));
                mtu.output(info.end(), &Output::Event(Event { slot: 0, kind }));
            }
            assert_eq!(mtu.judge(0).unwrap().outcome, Outcome::Passed);
        }
    }

    #[test]
    fn only_the_decision_of_a_watched_slot_ends_the_grace() {
        let mut mtu = PathMtu::new(MtuFindings::new(NodeState::default()), Side::MIN);
        for slot in [5, 6] {
            let (info, from) =
                (testing::slot(slot, Time(0) + SLOT * slot as u32), ([192, 0, 2, 1], 1).into());
            mtu.input(info.start, &Input::Slot(info.clone().into()));
            mtu.input(info.start, &Input::datagram(from, vec![0; 100].into()));
        }
        let decided = |slot| Input::Decided { slot, accepted: Some(HeaderId([1; 32])) };
        mtu.input(Time(0) + SLOT * 7, &decided(4));
        assert!(mtu.judge(5).is_none(), "a replayed decision has ended the grace");
        mtu.input(Time(0) + SLOT * 7, &decided(5));
        assert_eq!(mtu.judge(6).unwrap().outcome, Outcome::Failed);
    }

    #[test]
    fn a_late_decision_is_judged_by_its_own_slot_and_not_by_the_quiet_ones_since() {
        assert_eq!(outcome(&[1325, 100, 100], false), Some(Outcome::Passed));
        assert_eq!(outcome(&[1280, 100, 100], false), Some(Outcome::Failed));
        assert_eq!(outcome(&[1280, 1325], false), Some(Outcome::Passed));
    }
}
