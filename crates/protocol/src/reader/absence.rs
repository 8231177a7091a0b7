//! Whether a slot has no blob, or its custodians are only not answering.
//!
//! Silence proves nothing: a node may be busy, flooded or out of reach. So a reader that finds no
//! header polls a secret sample of the slot's validators, and believes that there is none only if
//! clearly more of them say so than can be colluding. In a set with stakes the sample is drawn by stake, and a
//! validator counts as often as it has been drawn.
//!
//! Invariant: only a validator that has said "absent" counts towards absence. One that is silent,
//! busy or at an unknown address does not.

use std::collections::BTreeMap;

use larkspur_wire::{Declined, Share, Time, Validator, ValidatorSet};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use crate::tuning::fetch::conclusive_share;
use crate::tuning::reader::{ABSENCE_POLL_SIZE, PROBE_AGAIN};

/// A poll of some validators on whether they hold anything of a slot.
pub(super) struct AbsencePoll {
    /// Each validator in the sample, with its number of draws and the latest thing that it has said.
    answers: BTreeMap<Validator, (usize, Option<Declined>)>,
    colluders_max: Share,
    /// When next to ask those that have not said "absent".
    pub due_at: Time,
}

impl AbsencePoll {
    pub fn new(rng: &mut impl Rng, validators: &ValidatorSet, colluders_max: Share) -> Self {
        let sample: Vec<_> = if validators.is_staked() {
            let draw = |_| validators.owner_of(rng.random_range(0..validators.total_stake()));
            (0..ABSENCE_POLL_SIZE).map(draw).collect()
        } else {
            validators.numbers().sample(rng, ABSENCE_POLL_SIZE).copied().collect()
        };
        let mut answers = BTreeMap::new();
        sample
            .into_iter()
            .for_each(|validator| answers.entry(validator).or_insert((0, None)).0 += 1);
        Self { answers, colluders_max, due_at: Time::default() }
    }

    /// Starts a round if one is due, and lists whom to ask.
    pub fn round(&mut self, now: Time) -> Vec<Validator> {
        if now < self.due_at {
            return Vec::new();
        }
        self.due_at = now + PROBE_AGAIN;
        let open = self.answers.iter().filter(|(_, (_, said))| *said != Some(Declined::Absent));
        open.map(|(&validator, _)| validator).collect()
    }

    /// Notes what `peer` has said, if it is in the sample.
    pub fn heard(&mut self, peer: Validator, reason: Declined) {
        self.answers.entry(peer).and_modify(|(_, said)| *said = Some(reason));
    }

    /// The size of the sample.
    pub fn asked(&self) -> usize {
        self.answers.values().map(|(draws, _)| draws).sum()
    }

    /// How many of the sample last gave this `reason`.
    pub fn count(&self, reason: Declined) -> usize {
        self.answers
            .values()
            .filter(|(_, said)| *said == Some(reason))
            .map(|(draws, _)| draws)
            .sum()
    }

    /// Whether clearly more say "absent" than can be colluding.
    pub fn is_conclusive(&self) -> bool {
        let share = conclusive_share(self.colluders_max);
        self.count(Declined::Absent) as f64 >= share * self.asked() as f64
    }
}

#[cfg(test)]
mod tests {
    use larkspur_wire::{Identity, PublicKey};
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn cheap_keys_cannot_convince_a_reader_that_there_is_no_blob() {
        let member = |number: u8| {
            let identity =
                Identity { validator: Validator(number.into()), key: PublicKey([number; 32]) };
            (identity, if number == 0 { 400 } else { 1 })
        };
        let set = ValidatorSet::staked(0, (0..=200).map(member)).unwrap();
        let mut poll = AbsencePoll::new(
            &mut ChaCha8Rng::seed_from_u64(1),
            &set,
            Share::at_least(0.34).unwrap(),
        );
        (1..=200).for_each(|number| poll.heard(Validator(number), Declined::Absent));
        assert!(!poll.is_conclusive());
        poll.heard(Validator(0), Declined::Absent);
        assert!(poll.is_conclusive());
    }
}
