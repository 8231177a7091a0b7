//! How an honest builder outlasts denial. This is its own policy, and no rule of the protocol.
//!
//! Enough validators who falsely deny having their columns can make the committee refuse any blob
//! that is too large for a member to fetch whole before the deadline. They cannot stop a smaller
//! one. So a builder publishes only a blob that can be held:
//!
//! - if its own last slot failed. Deniers can therefore never take two of its turns in a row,
//!   whichever slots they choose to strike.
//! - during a *pause*, which is the few slots after anybody's failure. Builders who take turns
//!   then lose one slot between them, where each would otherwise have to find out for itself.
//!
//! Where slots overlap, a builder hears of a failure only after the next slot or two have begun. Those are
//! lost with it, and count as one failure.
//!
//! Both depend on nothing but the chain's decisions, which a restarted builder is given again.
//! `journal/outlasting-denial.md` has the policies that lost.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use larkspur_sizing::holdable::Holdable;
use larkspur_wire::{Network, PublicKey, Timing, ValidatorSet};

/// The length of a pause, in slots, after a lone failure. Most of those are a builder's mishap.
const SHORT_PAUSE: usize = 1;
/// The length of a pause, in slots, after a failure that closely follows another. Lasting denial
/// then costs one slot in seven, and full blobs are back within eight slots of its end.
const LONG_PAUSE: usize = 6;
/// How many slots apart two failures may be for the second to count as following the first. Under
/// lasting denial they are this far apart if a pause ends with a builder whose last slot failed.
const FOLLOWS_WITHIN: usize = LONG_PAUSE + 2;
/// How many decisions are remembered.
const OUTCOMES_KEPT: usize = 300;

/// The size to which a builder keeps its blobs after a failure.
#[derive(Clone, Copy, Debug)]
pub enum Fallback {
    /// What the committee holds on the links that this network asks for.
    AsPublished(Network),
    /// So many bytes, which its operator has chosen.
    Fixed(usize),
}

impl Fallback {
    /// The size among these `validators`.
    fn bytes(self, validators: &ValidatorSet) -> usize {
        match self {
            Self::AsPublished(network) => Holdable::as_published_in(&network, validators).bytes,
            Self::Fixed(bytes) => bytes,
        }
    }
}

impl From<usize> for Fallback {
    fn from(bytes: usize) -> Self {
        Self::Fixed(bytes)
    }
}

/// Who was to build a slot, and whether the chain accepted a blob in it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Outcome {
    pub builder: PublicKey,
    pub is_accepted: bool,
}

/// What one builder knows of the slots that the chain has decided.
#[derive(Debug)]
pub(super) struct Outcomes {
    own_key: PublicKey,
    /// How many later slots can begin before a slot's failure is known.
    lag: usize,
    /// This builder's last slot, however long ago that was, and whether its blob was accepted.
    own_last: Option<(u64, bool)>,
    latest: BTreeMap<u64, Outcome>,
    /// The validators who must hold the next blob, and how much they can.
    newest_set: Option<(Arc<ValidatorSet>, OnceLock<usize>)>,
}

impl Outcomes {
    /// No outcomes yet, for the builder whose key is `own_key`.
    pub fn new(own_key: PublicKey, timing: Timing) -> Self {
        let lag = timing.slots_running() - 1;
        Self { own_key, lag, own_last: None, latest: BTreeMap::new(), newest_set: None }
    }

    /// Notes a slot's outcome, and tells whether that changes anything. They may come in any order.
    pub fn add(&mut self, slot: u64, outcome: Outcome) -> bool {
        let own_before = self.own_last;
        if outcome.builder == self.own_key {
            self.own_last = self.own_last.max(Some((slot, outcome.is_accepted)));
        }
        let is_new = self.latest.insert(slot, outcome).is_none();
        if self.latest.len() > OUTCOMES_KEPT {
            self.latest.pop_first();
        }
        is_new && self.latest.contains_key(&slot) || self.own_last != own_before
    }

    /// Notes that a slot has these `validators`, and tells whether they are the newest yet.
    pub fn add_set(&mut self, validators: &Arc<ValidatorSet>) -> bool {
        let is_newer = self
            .newest_set
            .as_ref()
            .is_none_or(|(set, _)| set.first_slot() < validators.first_slot());
        if is_newer {
            self.newest_set = Some((validators.clone(), OnceLock::new()));
        }
        is_newer
    }

    /// The length of a small blob among the newest validators. It is worked out once for each set.
    pub fn small_bytes(&self, fallback: Fallback) -> usize {
        self.newest_set
            .as_ref()
            .map_or(0, |(set, bytes)| *bytes.get_or_init(|| fallback.bytes(set)))
    }

    /// How many of this builder's next blobs should be small enough to be held, if the next slots
    /// were all its own.
    pub fn small_blobs(&self) -> usize {
        let has_failed = self.own_last.is_some_and(|(_, is_accepted)| !is_accepted);
        self.pause().max(has_failed.into())
    }

    /// How many slots are left of the pause.
    fn pause(&self) -> usize {
        let newest_first: Vec<_> = self.latest.values().rev().copied().collect();
        let mut failures =
            (0..newest_first.len()).filter(|&age| may_be_denial(&newest_first[age..]));
        let Some(age) = failures.next() else { return 0 };
        let follows_another =
            failures.next().is_some_and(|older| older - age <= FOLLOWS_WITHIN + 2 * self.lag);
        (if follows_another { LONG_PAUSE } else { SHORT_PAUSE }).saturating_sub(age)
    }
}

/// Whether the first of these slots, which go back in time, may have been denied.
///
/// A decision does not say why a slot has no blob. But a builder's blob is small after a failure,
/// so its second in a row is no denial. It is down, and must not keep the others' blobs small.
fn may_be_denial(newest_first: &[Outcome]) -> bool {
    let [slot, earlier @ ..] = newest_first else { return false };
    let turn_before = || earlier.iter().find(|it| it.builder == slot.builder);
    !slot.is_accepted && turn_before().is_none_or(|it| it.is_accepted)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Runs `slots` slots among `builders` who take turns and always have a full blob to publish.
    /// `fails` is given the slot, its builder and whether the blob is full. In the result a slot is
    /// `F` if a full blob was accepted, `s` if a small one was, and `-` if none was.
    fn run(slots: usize, builders: usize, fails: impl Fn(usize, usize, bool) -> bool) -> String {
        run_with(Timing::DEFAULT, (slots, builders), fails)
    }

    /// The same on a chain with this `timing`, which decides each slot at its end.
    fn run_with(
        timing: Timing,
        (slots, builders): (usize, usize),
        fails: impl Fn(usize, usize, bool) -> bool,
    ) -> String {
        let mut undecided = std::collections::VecDeque::new();
        let key = |builder: usize| PublicKey(*blake3::hash(&builder.to_le_bytes()).as_bytes());
        let mut all =
            Vec::from_iter((0..builders).map(|builder| Outcomes::new(key(builder), timing)));
        let slot = |slot: usize| {
            let builder = slot % builders;
            let is_full = all[builder].small_blobs() == 0;
            let is_accepted = !fails(slot, builder, is_full);
            let outcome = Outcome { builder: key(builder), is_accepted };
            undecided.push_back((slot as u64, outcome));
            if undecided.len() == timing.slots_running() {
                let (slot, outcome) = undecided.pop_front().unwrap();
                all.iter_mut().for_each(|outcomes| _ = outcomes.add(slot, outcome));
            }
            match (is_accepted, is_full) {
                (true, true) => 'F',
                (true, false) => 's',
                (false, _) => '-',
            }
        };
        (0..slots).map(slot).collect()
    }

    /// Whether any of `builders` who take turns has lost two of its own in a row.
    fn has_lost_two_turns(slots: &str, builders: usize) -> bool {
        slots.chars().zip(slots.chars().skip(builders)).any(|turns| turns == ('-', '-'))
    }

    #[test]
    fn a_lone_failure_costs_one_small_blob_and_lasting_denial_one_slot_in_seven() {
        assert!(run(200, 1, |slot, _, _| slot == 1).starts_with("F-sFFF"));
        assert!(run(200, 1, |_, _, is_full| is_full).starts_with("-s-ssssss-ssssss-s"));
    }

    #[test]
    fn three_denied_slots_in_four_are_accepted_and_full_blobs_return_within_eight() {
        for builders in 1..=60 {
            for end in 1..100 {
                let slots = run(end + 8, builders, |slot, _, is_full| is_full && slot < end);
                assert!(slots[end..].contains('F'), "{builders} builders: {slots}");
                let accepted = slots[..end].matches('s').count();
                assert!(end % 20 != 0 || 4 * accepted >= 3 * end, "{builders} builders: {slots}");
            }
        }
    }

    #[test]
    fn denial_is_outlasted_where_slots_overlap() {
        for (deadline, builders) in
            [3000, 6000].into_iter().flat_map(|ms| (1..=30).map(move |n| (ms, n)))
        {
            let timing = Timing::new(3000, deadline, Some(3000), 3600).unwrap();
            let slots = run_with(timing, (412, builders), |slot, _, is_full| is_full && slot < 400);
            assert!(slots[400..].contains('F'), "{builders} builders: {slots}");
            assert!(3 * slots.matches('s').count() >= 2 * 400, "{builders} builders: {slots}");
        }
    }

    #[test]
    fn a_builder_that_is_down_does_not_keep_the_others_blobs_small() {
        for builders in 2..=50 {
            let slots = run(200, builders, |_, builder, _| builder == 0);
            assert!(!slots[2..].contains('s'), "{builders} builders: {slots}");
        }
    }

    #[test]
    fn denial_is_outlasted_after_an_outage_that_every_builder_has_failed_in() {
        for builders in 1..=20 {
            let slots = run(200, builders, |slot, _, is_full| slot < 100 || is_full);
            assert!(slots[100..].matches('s').count() >= 75, "{builders} builders: {slots}");
        }
    }

    /// Two builders in five are honest. The deniers strike only those, and one more of them after
    /// every fourth round, so that each looks like a builder that has gone down.
    #[test]
    fn deniers_who_pick_off_the_honest_builders_one_by_one_shut_none_out() {
        for builders in 7..=50 {
            let honest = Vec::from_iter((0..builders - 1).filter(|it| [0, 2].contains(&(it % 5))));
            let slots = run(5000, builders, |slot, builder, is_full| {
                let mut targets = honest.iter().take(1 + slot / builders / 4);
                is_full && targets.any(|&it| it == builder)
            });
            assert!(!has_lost_two_turns(&slots, builders), "{builders} builders: {slots}");
            assert!(slots[1000..].matches('-').count() <= 1000, "{builders} builders: {slots}");
        }
    }

    #[test]
    fn a_builder_whose_turns_are_more_than_an_hour_apart_is_not_shut_out() {
        let builders = OUTCOMES_KEPT + 10;
        let slots = run(builders + 1, builders, |_, builder, is_full| is_full && builder == 0);
        assert!(slots.ends_with('s'), "{slots}");
    }

    proptest! {
        #[test]
        fn whichever_slots_deniers_strike_they_take_no_two_turns_in_a_row_nor_a_quarter_of_all(
            builders in 1..30_usize,
            struck in (0.1..1.0).prop_flat_map(|it| prop::collection::vec(prop::bool::weighted(it), 200)),
        ) {
            let slots = run(struck.len(), builders, |slot, _, is_full| is_full && struck[slot]);
            prop_assert!(!has_lost_two_turns(&slots, builders), "{slots}");
            prop_assert!(4 * slots.matches('-').count() <= slots.len(), "{slots}");
        }
    }
}
