//! The slots of the development chain, as a pure function of its seed. Only the lab and the tests
//! use it.

use std::sync::Arc;

use larkspur_grid::Hash;

use crate::chain::slot::{Network, SlotBuilder, SlotInfo};
use crate::chain::validators::ValidatorSet;
use crate::identity::digest;
use crate::time::Time;

/// A chain that needs no set-up: everything follows from a seed and a start time.
///
/// Whoever knows the seed knows all future randomness, so it is for development only.
#[derive(Clone, Debug)]
pub struct DevChain {
    /// The source of all randomness.
    pub seed: Hash,
    /// The network that it serves.
    pub network: Network,
    /// When slot 0 starts.
    pub genesis: Time,
    /// The builders, who take turns. There must be at least one.
    pub builders: Vec<SlotBuilder>,
    /// The validator sets, in the order of their first slots. The first must be slot 0's.
    pub sets: Vec<Arc<ValidatorSet>>,
}

impl DevChain {
    /// When `slot` starts.
    pub fn start_of(&self, slot: u64) -> Time {
        Time(
            self.genesis
                .0
                .saturating_add(slot.saturating_mul(self.network.timing.slot().as_micros() as u64)),
        )
    }

    /// The latest slot whose randomness is out at `now`.
    pub fn announced_by(&self, now: Time) -> Option<u64> {
        let elapsed_us = (now + self.network.timing.notice()).0.checked_sub(self.genesis.0)?;
        Some(elapsed_us / self.network.timing.slot().as_micros() as u64)
    }

    /// The validators of `slot`.
    pub fn validators(&self, slot: u64) -> &Arc<ValidatorSet> {
        &self.sets[self.sets.partition_point(|set| set.first_slot() <= slot) - 1]
    }

    /// Everything about `slot`.
    pub fn slot(&self, slot: u64) -> Arc<SlotInfo> {
        let (randomness, validators) = (Self::randomness(&self.seed, slot), self.validators(slot));
        Arc::new(SlotInfo {
            slot,
            start: self.start_of(slot),
            timing: self.network.timing,
            randomness,
            validators: validators.clone(),
            committee: validators.draw_committee(randomness, self.network.committee),
            builder: self.builders[slot as usize % self.builders.len()],
        })
    }

    /// The randomness of `slot` on the chain with this `seed`.
    pub fn randomness(seed: &Hash, slot: u64) -> Hash {
        digest("larkspur dev randomness v1", &[seed, &slot.to_le_bytes()])
    }
}
