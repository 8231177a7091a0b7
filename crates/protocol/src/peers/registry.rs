//! What one node has been told of validators and builders in the last hour.
//!
//! Invariants:
//! - A number stands for one key. Input that gives it another is refused, and changes nothing.
//! - The set of a slot never changes once the slot has been announced.

use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_wire::{
    Contact, Contradiction, Identity, PublicKey, SlotInfo, Timing, Validator, ValidatorSet,
};

use crate::tuning::archive::slots_kept;

/// Everybody whom the chain has named for the last hour or for the future, and for which slots.
///
/// Those who have left stay here for the hour in which they serve their last blobs. Those who are
/// yet to join are here as soon as their set is, so that they can find their peers in good time.
#[derive(Clone, Debug)]
pub struct Registry {
    /// The node that keeps this registry. It knows its own key whatever the chain says.
    owner: Option<Identity>,
    /// The validator sets, by their first slot.
    sets: BTreeMap<u64, Arc<ValidatorSet>>,
    /// The builder of each slot that has been announced.
    builders: BTreeMap<u64, Contact>,
    builder_keys: BTreeMap<Validator, PublicKey>,
    /// How many slots before the newest it remembers.
    slots_kept: usize,
}

impl Registry {
    /// The registry of `owner`, before the chain has said anything. A plain gateway's has none.
    pub fn new(owner: impl Into<Option<Identity>>, timing: Timing) -> Self {
        let (owner, slots_kept) = (owner.into(), slots_kept(timing, timing.custody()));
        Self { owner, sets: [].into(), builders: [].into(), builder_keys: [].into(), slots_kept }
    }

    /// Takes in a validator set. Repeating one is harmless, but a new one is refused if it would
    /// cover a slot that has been announced. A set whose slots are all more than an hour old is
    /// ignored.
    pub fn add_set(&mut self, set: &Arc<ValidatorSet>) -> Result<(), Contradiction> {
        if self.set_of(self.oldest_kept()).is_some_and(|kept| kept.first_slot() > set.first_slot())
        {
            return Ok(());
        }
        self.check_set(set)?;
        self.sets.entry(set.first_slot()).or_insert_with(|| set.clone());
        debug_assert!(set.iter().all(|it| self.key(it.validator) == Some(&it.key)));
        Ok(())
    }

    /// Takes in a slot's validator set and its builder, and forgets the sets and builders of slots
    /// that are more than an hour old.
    pub fn add_slot(&mut self, info: &SlotInfo) -> Result<(), Contradiction> {
        let (set, builder) = (&info.validators, info.builder.identity());
        let is_superseded =
            self.set_of(info.slot).is_some_and(|it| it.first_slot() > set.first_slot());
        if set.first_slot() > info.slot || is_superseded {
            return Err(Contradiction::OtherSet(info.slot));
        }
        self.check_key(builder)?;
        if set.named_key(builder.validator).is_some_and(|key| *key != builder.key) {
            return Err(Contradiction::OtherKey(builder.validator));
        }
        self.add_set(set)?;
        self.builders.entry(info.slot).or_insert(info.builder.contact());
        self.builder_keys.insert(builder.validator, builder.key);
        self.forget_before(self.oldest_kept());
        Ok(())
    }

    /// The set that `slot` has, or will have if the chain names no other before then.
    pub fn set_of(&self, slot: u64) -> Option<&Arc<ValidatorSet>> {
        self.sets.range(..=slot).next_back().map(|(_, set)| set)
    }

    /// Every set that it knows, the earliest first.
    pub fn sets(&self) -> impl Iterator<Item = &Arc<ValidatorSet>> {
        self.sets.values()
    }

    /// Whether `slot` is more than an hour old, and its set is no longer known.
    pub fn has_forgotten(&self, slot: u64) -> bool {
        self.set_of(slot).is_none() && slot < self.oldest_kept()
    }

    /// The set of `slot`, or else the first that the chain has named for a later one.
    pub fn set_from(&self, slot: u64) -> Option<&Arc<ValidatorSet>> {
        self.set_of(slot).or(self.sets.values().next())
    }

    /// The key of a validator or a builder.
    pub fn key(&self, validator: Validator) -> Option<&PublicKey> {
        let named = self.sets.values().rev().find_map(|set| set.named_key(validator));
        named.or_else(|| self.builder_keys.get(&validator))
    }

    /// The key of `validator`, if it is one of the validators of `slot` or is its builder.
    pub fn key_in_slot(&self, slot: u64, validator: Validator) -> Option<&PublicKey> {
        self.set_of(slot)?.key(validator).or_else(|| {
            self.builder_of(slot).filter(|it| it.validator == validator)?;
            self.builder_keys.get(&validator)
        })
    }

    /// The key that secures the datagrams of `party` in `slot`. One who is not in that slot's set
    /// goes by the last set that had it, or else by the first that will.
    pub fn network_key(&self, slot: u64, party: Validator) -> Option<&PublicKey> {
        (self.sets.range(..=slot).rev().find_map(|(_, set)| set.network_key(party)))
            .or_else(|| self.sets.range(slot..).find_map(|(_, set)| set.network_key(party)))
            .or_else(|| self.builder_keys.get(&party))
    }

    /// The builder of `slot`, at the address that the chain has given, if it has been announced.
    pub fn builder_of(&self, slot: u64) -> Option<Contact> {
        self.builders.get(&slot).copied()
    }

    /// The highest slot that has been announced.
    pub fn latest_slot(&self) -> Option<u64> {
        self.builders.keys().next_back().copied()
    }

    /// The highest slot below `slot` that has been announced.
    pub fn slot_before(&self, slot: u64) -> Option<u64> {
        self.builders.range(..slot).next_back().map(|(&before, _)| before)
    }

    /// Whether `number` is a validator in any set, and so has a node that speaks under that number.
    pub fn is_validator(&self, number: Validator) -> bool {
        self.sets.values().any(|set| set.contains(number))
    }

    /// The oldest slot of the last hour. Slots are counted, as custody counts them, because their
    /// numbers may skip.
    fn oldest_kept(&self) -> u64 {
        self.builders.keys().rev().nth(self.slots_kept).copied().unwrap_or(0)
    }

    fn check_set(&self, set: &Arc<ValidatorSet>) -> Result<(), Contradiction> {
        let ends_at =
            self.sets.range(set.first_slot()..).next().map_or(u64::MAX, |(&next, _)| next);
        match self.sets.get(&set.first_slot()) {
            Some(known) if known == set => Ok(()),
            None if self.builders.range(set.first_slot()..ends_at).next().is_none() => set
                .iter()
                .chain(set.builders().iter().copied())
                .try_for_each(|it| self.check_key(it)),
            _ => Err(Contradiction::OtherSet(set.first_slot())),
        }
    }

    fn check_key(&self, Identity { validator, key }: Identity) -> Result<(), Contradiction> {
        let own = self.owner.as_ref().filter(|it| it.validator == validator).map(|it| &it.key);
        match own.or_else(|| self.key(validator)) {
            Some(known) if *known != key => Err(Contradiction::OtherKey(validator)),
            _ => Ok(()),
        }
    }

    fn forget_before(&mut self, oldest: u64) {
        if let Some(first_slot) = self.set_of(oldest).map(|set| set.first_slot()) {
            self.sets = self.sets.split_off(&first_slot);
        }
        while let Some(entry) = self.builders.first_entry().filter(|it| *it.key() < oldest) {
            let builder = entry.remove().validator;
            if self.builders.values().all(|other| other.validator != builder) {
                self.builder_keys.remove(&builder);
            }
        }
    }
}
