//! The chain's decisions of the custody period, and the gaps among them.
//!
//! The period is counted in slots, as custody counts it. So it does not end while the chain is halted.
//!
//! Decisions may arrive in any order, and more than once. Invariant: the slot numbers that two
//! decisions settle never overlap, so each number has at most one decision that speaks for it.

use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_wire::{Decision, Timing};

/// How many decisions are *recent*, so that the one before each is asked for.
const fn recent_max(timing: Timing) -> usize {
    timing.slots_in(timing.custody()) + 1
}

/// How many are kept. One beyond the custody period shows that nothing is missing after it.
pub const fn decisions_kept(timing: Timing) -> usize {
    recent_max(timing) + 1
}

/// For how many new slots refusals are remembered. A refused decision may name a `previous` that no
/// client can send, and that must not keep the node from asking for the true one.
const REFUSALS_LAST_SLOTS: u32 = 3;

/// How a decision contradicts what the chain said before.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum Contradiction {
    #[error("it contradicts the decision on slot {0}, and decisions are final")]
    Decision(u64),
    #[error("it contradicts what this gateway's archive has of slot {0}, and decisions are final")]
    Ledger(u64),
}

/// Recent decisions, by slot.
#[derive(Debug, Default)]
pub struct Decisions {
    taken: BTreeMap<u64, Arc<Decision>>,
    /// For each missing decision that was sent and refused, the recent slot that it named before it.
    refused: BTreeMap<u64, Option<u64>>,
    /// How often the chain has moved on since the last new refusal.
    slots_since_refusal: u32,
}

impl Decisions {
    /// Adds `decision`, and tells whether it is new. A repeat may carry other votes.
    pub fn add(&mut self, decision: &Arc<Decision>) -> Result<bool, Contradiction> {
        let (from, slot) = decision.settles().into_inner();
        assert!(from <= slot, "a decision comes after the previous one");
        if let Some((&other, known)) = self.taken.range(from..).next()
            && *known.settles().start() <= slot
        {
            let is_repeat = (&known.info, known.previous, known.header())
                == (&decision.info, decision.previous, decision.header());
            return if is_repeat { Ok(false) } else { Err(Contradiction::Decision(other)) };
        }
        if self.latest().is_some_and(|latest| latest.info.slot < slot) {
            self.slots_since_refusal = self.slots_since_refusal.saturating_add(1);
            if self.slots_since_refusal >= REFUSALS_LAST_SLOTS {
                self.refused.clear();
            }
        }
        self.refused.remove(&slot);
        self.taken.insert(slot, decision.clone());
        while self.taken.len() > decisions_kept(decision.info.timing) {
            self.taken.pop_first();
        }
        Ok(true)
    }

    /// Notes that `decision` was refused. If it is missing, those before it are asked for first.
    pub fn note_refused(&mut self, decision: &Decision) {
        let slot = decision.info.slot;
        if self.missing().any(|missing| missing == slot) {
            let previous = decision.previous.filter(|it| *it < slot && self.is_recent(decision));
            if self.refused.insert(slot, previous).is_none() {
                self.slots_since_refusal = 0;
            }
        }
    }

    /// Forgets the decision on `slot`, so that it is missing again.
    pub fn remove(&mut self, slot: u64) {
        self.taken.remove(&slot);
    }

    /// The decision on `slot`.
    pub fn get(&self, slot: u64) -> Option<&Arc<Decision>> {
        self.taken.get(&slot)
    }

    /// The decision on `slot`, or the later one which shows that the chain skipped it.
    pub fn settling(&self, slot: u64) -> Option<&Arc<Decision>> {
        self.taken.range(slot..).next().map(|(_, it)| it).filter(|it| it.settles().contains(&slot))
    }

    /// Every decision that is kept, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Decision>> {
        self.taken.values()
    }

    /// The decision with the highest slot number.
    pub fn latest(&self) -> Option<&Arc<Decision>> {
        self.taken.values().next_back()
    }

    /// The last slot of each gap in the last hour, newest first. Then come the slots that only
    /// a refused decision names, and last those whose decision was refused.
    pub fn missing(&self) -> impl Iterator<Item = u64> {
        let count = self.latest().map_or(0, |latest| recent_max(latest.info.timing));
        let recent = self.taken.values().rev().take(count);
        let gaps = recent.filter_map(|it| it.previous).filter(|it| !self.taken.contains_key(it));
        let named = self.refused.values().rev().flatten().copied();
        let wanted = gaps.chain(named.filter(|slot| self.settling(*slot).is_none()));
        let refused = self.refused.keys().rev().copied();
        wanted
            .filter(|slot| !self.refused.contains_key(slot))
            .chain(refused.filter(|slot| self.settling(*slot).is_none()))
    }

    /// The last slot whose hour is known to be over, so that its decision is no longer kept.
    pub fn expired(&self) -> Option<u64> {
        self.taken
            .values()
            .next()
            .filter(|oldest| !self.is_recent(oldest))?
            .settles()
            .start()
            .checked_sub(1)
    }

    fn is_recent(&self, decision: &Decision) -> bool {
        self.taken
            .keys()
            .rev()
            .nth(recent_max(decision.info.timing) - 1)
            .is_none_or(|first| *first <= decision.info.slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::decision;

    #[test]
    fn a_gap_is_asked_for_until_it_is_filled_and_a_skipped_number_is_not() {
        let mut decisions = Decisions::default();
        let mut add = |slot, previous| {
            assert_eq!(decisions.add(&decision(slot, previous, None)), Ok(true));
            decisions.missing().collect::<Vec<_>>()
        };
        assert_eq!(add(9, Some(5)), [5]);
        assert_eq!(add(3, Some(2)), [5, 2]);
        assert_eq!(add(5, Some(3)), [2]);
        assert_eq!(add(2, None), [0; 0]);
    }

    #[test]
    fn a_decision_may_be_repeated_but_never_changed_or_put_where_the_chain_skipped() {
        let mut decisions = Decisions::default();
        decisions.add(&decision(9, Some(5), Some(1))).unwrap();
        assert_eq!(decisions.add(&decision(9, Some(5), Some(1))), Ok(false));
        let wrong = [(9, 5, Some(2)), (9, 5, None), (9, 6, Some(1)), (7, 5, None), (10, 8, None)];
        for (slot, previous, header) in wrong {
            let added = decisions.add(&decision(slot, Some(previous), header));
            assert_eq!(added, Err(Contradiction::Decision(9)));
        }
    }

    #[test]
    fn the_asking_goes_on_past_refused_decisions_and_comes_back_to_them() {
        let mut decisions = Decisions::default();
        let missing = |decisions: &Decisions| decisions.missing().collect::<Vec<_>>();
        decisions.add(&decision(9, Some(8), None)).unwrap();
        decisions.note_refused(&decision(5, Some(4), None));
        assert_eq!(missing(&decisions), [8], "nobody asked for that one");
        decisions.note_refused(&decision(8, Some(7), None));
        assert_eq!(missing(&decisions), [7, 8]);
        decisions.note_refused(&decision(7, Some(5), None));
        assert_eq!(missing(&decisions), [5, 8, 7]);
        decisions.add(&decision(5, Some(4), None)).unwrap();
        assert_eq!(missing(&decisions), [4, 8, 7]);
        decisions.add(&decision(8, Some(5), None)).unwrap();
        assert_eq!(missing(&decisions), [4]);
    }

    #[test]
    fn a_false_previous_holds_up_no_other_gap_and_the_true_decision_only_for_a_while() {
        let mut decisions = Decisions::default();
        decisions.add(&decision(2, Some(1), None)).unwrap();
        decisions.add(&decision(9, Some(8), None)).unwrap();
        for slot in 10..10 + u64::from(REFUSALS_LAST_SLOTS) {
            decisions.note_refused(&decision(8, Some(6), None));
            assert_eq!(decisions.missing().collect::<Vec<_>>(), [1, 6, 8]);
            decisions.add(&decision(slot, Some(slot - 1), None)).unwrap();
        }
        assert_eq!(decisions.missing().collect::<Vec<_>>(), [8, 1]);
    }

    #[test]
    fn filling_backwards_ends_after_an_hour() {
        let (mut decisions, mut next) = (Decisions::default(), Some(1000));
        while let Some(slot) = next {
            decisions.add(&decision(slot, Some(slot - 1), None)).unwrap();
            next = decisions.missing().next();
        }
        assert_eq!(decisions.taken.len(), 302);
    }
}
