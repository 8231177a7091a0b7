//! How an honest builder outlasts denial. This is its own policy, and no rule of the protocol.
//!
//! Enough validators who falsely deny having their columns can make the committee refuse any blob
//! that is too large for a member to fetch whole before the deadline. They cannot stop a smaller
//! one. So after a slot in which the chain accepted no blob, a builder *pauses*: for some slots it
//! publishes only blobs that can be held, and then it tries a full one again.
//!
//! The pause depends on nothing but the chain's decisions, whoever built the slots. So builders who
//! take turns pause together and lose one slot between them, and a restart forgets nothing. Only a
//! builder that the others take for down, and so do not pause for, pauses by itself.
//! `journal/outlasting-denial.md` has the policies that lost.

use std::collections::BTreeMap;

use larkspur_wire::PublicKey;

/// The length of a pause, in slots, after a lone failure. Most of those are a builder's mishap.
const SHORT_PAUSE: usize = 1;
/// The length of a pause, in slots, after a failure that closely follows another. Lasting denial
/// then costs one slot in seven, and full blobs are back within seven slots of its end.
const LONG_PAUSE: usize = 6;
/// How many slots apart two failures may be for the second to count as following the first. It is
/// one more than they are under lasting denial.
const FOLLOWS_WITHIN: usize = LONG_PAUSE + 2;
/// How many of its own slots in a row a builder must miss to be taken for down.
const MISSES_WHEN_DOWN: usize = 3;
/// How many decisions are remembered: an hour's.
const OUTCOMES_KEPT: usize = 300;

/// Who was to build a slot, and whether the chain accepted a blob in it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Outcome {
    pub builder: PublicKey,
    pub is_accepted: bool,
}

/// The outcomes of the latest slots that the chain has decided.
#[derive(Debug, Default)]
pub(super) struct Outcomes(BTreeMap<u64, Outcome>);

impl Outcomes {
    /// Notes a slot's outcome, and tells whether it is new. They may come in any order.
    pub fn add(&mut self, slot: u64, outcome: Outcome) -> bool {
        let is_new = self.0.insert(slot, outcome).is_none();
        if self.0.len() > OUTCOMES_KEPT {
            self.0.pop_first();
        }
        is_new
    }

    /// How many more of the blobs of the builder `me` should be small enough to be held.
    pub fn pause(&self, me: PublicKey) -> usize {
        let newest_first: Vec<_> = self.0.values().rev().copied().collect();
        shared_pause(&newest_first).max(own_pause(&newest_first, me))
    }
}

/// The slots that are left of the pause that all builders keep.
fn shared_pause(newest_first: &[Outcome]) -> usize {
    let mut failures = (0..newest_first.len()).filter(|&age| may_be_denial(&newest_first[age..]));
    let Some(age) = failures.next() else { return 0 };
    let follows_another = failures.next().is_some_and(|older| older - age <= FOLLOWS_WITHIN);
    (if follows_another { LONG_PAUSE } else { SHORT_PAUSE }).saturating_sub(age)
}

/// The turns that are left of the pause that `me` keeps alone, after a failure for which it was
/// taken for down. Deniers who strike only its slots could otherwise shut it out for good.
fn own_pause(newest_first: &[Outcome], me: PublicKey) -> usize {
    let mut own = (0..newest_first.len()).filter(|&age| newest_first[age].builder == me);
    let is_excused =
        |age: usize| !newest_first[age].is_accepted && !may_be_denial(&newest_first[age..]);
    own.position(is_excused).map_or(0, |turns| LONG_PAUSE.saturating_sub(turns))
}

/// Whether the first of these slots, which go back in time, may have been denied.
///
/// A decision does not say why a slot has no blob. But denial strikes every builder, so one that
/// keeps missing its slots while the others succeed is down, and must not keep their blobs small.
fn may_be_denial(newest_first: &[Outcome]) -> bool {
    let [slot, earlier @ ..] = newest_first else { return false };
    let is_builder_down = || {
        let own = newest_first.iter().filter(|it| it.builder == slot.builder);
        own.take_while(|it| !it.is_accepted).count() >= MISSES_WHEN_DOWN
            && earlier.first().is_some_and(|before| before.is_accepted)
    };
    !slot.is_accepted && !is_builder_down()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 200 slots among `builders` who take turns and always have a full blob to publish.
    /// `fails` is given the slot, its builder and whether the blob is full. In the result a slot is
    /// `F` if a full blob was accepted, `s` if a small one was, and `-` if none was.
    fn run(builders: u32, fails: impl Fn(usize, u32, bool) -> bool) -> String {
        run_for(200, builders, fails)
    }

    fn run_for(slots: usize, builders: u32, fails: impl Fn(usize, u32, bool) -> bool) -> String {
        let mut outcomes = Outcomes::default();
        let slot = |slot: usize| {
            let key = PublicKey([(slot as u32 % builders) as u8; 32]);
            let (builder, is_full) = (slot as u32 % builders, outcomes.pause(key) == 0);
            let is_accepted = !fails(slot, builder, is_full);
            outcomes.add(slot as u64, Outcome { builder: key, is_accepted });
            match (is_accepted, is_full) {
                (true, true) => 'F',
                (true, false) => 's',
                (false, _) => '-',
            }
        };
        (0..slots).map(slot).collect()
    }

    #[test]
    fn a_lone_failure_costs_one_small_blob_and_lasting_denial_one_slot_in_seven() {
        assert!(run(1, |slot, _, _| slot == 1).starts_with("F-sFFF"));
        assert!(run(1, |_, _, is_full| is_full).starts_with("-s-ssssss-ssssss-s"));
    }

    #[test]
    fn three_denied_slots_in_four_are_accepted_and_full_blobs_return_within_seven() {
        for builders in 1..=60 {
            for end in 1..100 {
                let slots = run(builders, |slot, _, is_full| is_full && slot < end);
                assert!(slots[end..][..7].contains('F'), "{builders} builders: {slots}");
                let accepted = slots[..end].matches('s').count();
                assert!(end % 20 != 0 || 4 * accepted >= 3 * end, "{builders} builders: {slots}");
            }
        }
    }

    #[test]
    fn a_builder_that_is_down_does_not_keep_the_others_blobs_small() {
        for builders in 2..=50 {
            let slots = run(builders, |_, builder, _| builder == 0);
            assert!(!slots[110..].contains('s'), "{builders} builders: {slots}");
        }
    }

    #[test]
    fn denial_is_outlasted_after_an_outage_that_every_builder_has_failed_in() {
        for builders in 1..=20 {
            let slots = run(builders, |slot, _, is_full| slot < 100 || is_full);
            assert!(slots[100..].matches('s').count() >= 75, "{builders} builders: {slots}");
        }
    }

    /// The deniers strike only honest builders, and one more of them after every fourth round, so
    /// that each in turn is taken for down.
    #[test]
    fn deniers_who_pick_off_the_honest_builders_one_by_one_shut_none_out() {
        for builders in 7..=50 {
            let honest: Vec<_> =
                (0..builders - 1).filter(|it| [0, 2].contains(&(it % 5))).collect();
            let slots = run_for(5000, builders, |slot, builder, is_full| {
                let mut targets = honest.iter().take(1 + slot / builders as usize / 4);
                is_full && targets.any(|&it| it == builder)
            });
            assert!(slots[1000..].matches('-').count() <= 1000, "{builders} builders: {slots}");
            for &builder in &honest {
                let own = slots.chars().skip(builder as usize).step_by(builders as usize);
                let (accepted, missed): (Vec<_>, Vec<_>) = own.partition(|&it| it != '-');
                assert!(2 * accepted.len() >= missed.len(), "{builder} of {builders}: {slots}");
            }
        }
    }
}
