//! Each node's stake, by the scenario's `network.stake`, and the seats that it wins.

use std::num::NonZeroU8;

use larkspur_sizing::capacity;
use larkspur_wire::{
    DevChain, Identity, PublicKey, Validator, ValidatorSet, digest, draw_committee, draw_seats,
};

use super::Population;
use crate::rng::SeededRng;
use crate::scenario::{Holding, Network, Scenario, Stake};

/// The most stake that a node has. The poorest has at least 1.
const RICHEST: f64 = 1e12;

/// Each node's place among the scenario's nodes by stake, from 0 for the richest.
pub(super) fn ranks(scenario: &Scenario) -> Vec<usize> {
    let ranks = (0..scenario.network.nodes).collect();
    SeededRng::new(scenario.seed, "stakes", 0).choose(ranks, usize::MAX)
}

/// The stake of each of the scenario's nodes.
pub(super) fn deal(scenario: &Scenario) -> Vec<u64> {
    let Network { nodes, stake, .. } = scenario.network;
    let by_rank: Vec<f64> = match stake {
        Stake::Equal => return vec![1; nodes],
        Stake::Zipf(exponent) => {
            (1..=nodes).map(|place| RICHEST / (place as f64).powf(exponent)).collect()
        }
        Stake::Shares(holdings) => {
            // These are rounded down and the rest up, so a holding fits in a group of the same share.
            let parts = |&Holding { share, nodes }: &Holding| {
                let part = (RICHEST * share / f64::from(nodes.get())).floor().max(1.0);
                std::iter::repeat_n(part, nodes.get() as usize)
            };
            let mut stakes: Vec<_> = holdings.iter().flatten().flat_map(parts).collect();
            let rest = (RICHEST - stakes.iter().sum::<f64>()).max(1.0);
            stakes.resize(nodes, rest / (nodes - stakes.len()) as f64);
            stakes.sort_by(|one, other| other.total_cmp(one));
            stakes
        }
    };
    ranks(scenario).into_iter().map(|rank| by_rank[rank].ceil() as u64).collect()
}

impl Population {
    /// The stake of `node`, in the slots of which it is a validator.
    pub fn stake(&self, node: u32) -> u64 {
        self.stakes[node as usize]
    }

    /// Whether the chain names stakes. It names equal ones only where an operator is advised to: where
    /// the links cannot carry the wide bands of a set without stakes.
    pub fn is_staked(&self) -> bool {
        self.scenario.network.stake != Stake::Equal
            || self.newcomers == 0 && self.needs_narrow_bands()
    }

    /// The set that begins at `first_slot`, if each validator has the key that `key_of` gives.
    pub fn validator_set(
        &self,
        first_slot: u64,
        key_of: impl Fn(Validator) -> PublicKey,
    ) -> ValidatorSet {
        let members = self.validators_of(first_slot).into_iter();
        let members = members.map(|validator| Identity { validator, key: key_of(validator) });
        let with_stake = |member: Identity| (member, self.stake(member.validator.0));
        let set = match self.is_staked() {
            true => ValidatorSet::staked(first_slot, members.map(with_stake)),
            false => ValidatorSet::new(first_slot, members),
        };
        let set = set.expect("each has a key of its own");
        let set = set.with_version(self.scenario.chain.version_of(first_slot));
        // Unless the scenario says, the chain names the cap that its operators are advised to.
        let advised =
            || capacity::advised_lanes_max(&self.network(), &set, |peer| self.link_rates(peer));
        let lanes_max = self.scenario.chain.lanes_max.map_or_else(advised, NonZeroU8::new);
        set.with_lanes_max(lanes_max)
    }

    /// The same with keys that only stand in for the nodes' own, which are slow to make.
    pub fn stand_in_set(&self, first_slot: u64) -> ValidatorSet {
        let key_of = |Validator(number)| {
            PublicKey(digest("larkspur lab stand-in key", &[&number.to_le_bytes()]))
        };
        self.validator_set(first_slot, key_of)
    }

    /// The holder of each seat of `slot`, in order.
    pub(super) fn seats(&self, slot: u64) -> Vec<u32> {
        let randomness = DevChain::randomness(&self.chain_seed(), slot);
        let size = self.scenario.network.committee as u32;
        let mut validators = self.validators_of(slot);
        let seats = if self.is_staked() {
            let add = |sum: &mut u64, member: &Validator| {
                *sum += self.stake(member.0);
                Some(*sum)
            };
            draw_seats(
                randomness,
                &validators,
                &Vec::from_iter(validators.iter().scan(0, add)),
                size,
            )
        } else {
            validators.extend((self.nodes()..).take(self.newcomers as usize).map(Validator));
            draw_committee(randomness, &validators, size)
        };
        seats.into_iter().map(|holder| holder.0).filter(|&node| node < self.nodes()).collect()
    }

    /// Takes `candidates` in their order, passing over those that would bring them above `share` of the stake.
    pub(super) fn take_stake(&self, mut candidates: Vec<u32>, share: f64) -> Vec<u32> {
        let mut left = (share * self.stakes.iter().sum::<u64>() as f64) as u64;
        candidates
            .retain(|&node| left.checked_sub(self.stake(node)).map(|rest| left = rest).is_some());
        candidates
    }
}
