//! Who the validators are, by the chain's word.
//!
//! The chain names a [`ValidatorSet`] for each epoch, and a builder for each slot. No other party
//! can add a key.
//!
//! Invariants:
//! - A set is never empty, and no two of its members share a number or a key.
//! - Either every member has a stake or none has. No stake is zero, and their sum fits 64 bits.
//!
//! A set does not say where a validator is, or whether it is up. Each node finds that out for
//! itself, and no two nodes need agree on it.

use std::borrow::Cow;
use std::fmt;
use std::num::NonZeroU8;
use std::sync::{Arc, OnceLock};

use larkspur_grid::Hash;

use crate::chain::committee::{draw_committee, draw_seats};

use crate::duties::{Duties, Terms};
use crate::identity::{Identity, PublicKey, Validator, digest};
use crate::limits::{FIRST_VERSION, LATEST_VERSION};

/// How the chain's input contradicts itself, or what the chain said before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Contradiction {
    /// A set has no member.
    #[error("a validator set is empty")]
    Empty,
    /// A set has this validator's number, or its key, twice.
    #[error("the number or the key of validator {} is in the set twice", .0.0)]
    Repeated(Validator),
    /// This number was given another key before.
    #[error("validator {} is known by another key", .0.0)]
    OtherKey(Validator),
    /// This slot was given another set before.
    #[error("slot {0} has another validator set")]
    OtherSet(u64),
    /// This validator has a stake of zero, or none although others of its set have one.
    #[error("validator {} needs a stake above 0, since its set has stakes", .0.0)]
    NoStake(Validator),
    /// A set's stakes add up to 2^64 or more.
    #[error("the sum of the stakes does not fit 64 bits: give them in a larger unit")]
    TooMuchStake,
    /// This builder is given a stake, although it is no validator.
    #[error("builder {} is no validator, and cannot have a stake", .0.0)]
    StakedBuilder(Validator),
}

/// The validators of every slot from [`ValidatorSet::first_slot`] until the next set's.
///
/// They are the slot's custodians, the only nodes that are given strands or are heard in its roll
/// call, and those from whom its committee is drawn.
///
/// A set may give each of them a [stake](ValidatorSet::staked). Every share of the set is then a share
/// of its stake. Without stakes, each validator counts as one.
///
/// A set also names the version of the protocol that its slots have. Sets are named well ahead, so
/// a node learns in good time that it must be upgraded.
#[derive(Clone, PartialEq, Eq)]
pub struct ValidatorSet {
    first_slot: u64,
    version: u8,
    lanes_max: Option<NonZeroU8>,
    /// The members' numbers, in ascending order. They are kept apart from the keys so that a search
    /// touches little memory.
    numbers: Vec<Validator>,
    keys: Vec<PublicKey>,
    /// The stake of each member and of all before it together. It is empty in a set without stakes.
    running_stakes: Vec<u64>,
    duties: CachedDuties,
    builders: Vec<Identity>,
    /// The members and builders whose datagrams another key than their own secures, in ascending order.
    network_keys: Vec<Identity>,
}

/// A set's duties on the first network that it was asked about, and the digest of its members. They are no
/// part of its value.
#[derive(Clone, Default)]
struct CachedDuties(OnceLock<(Terms, Option<Arc<Duties>>)>, OnceLock<Hash>);

impl PartialEq for CachedDuties {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for CachedDuties {}

impl ValidatorSet {
    /// The set of `members`, given in any order, that takes over at `first_slot`. It has the first
    /// version of the protocol, until it is [given another](Self::with_version).
    pub fn new(
        first_slot: u64,
        members: impl IntoIterator<Item = Identity>,
    ) -> Result<Self, Contradiction> {
        let mut members: Vec<_> = members.into_iter().collect();
        members.sort_unstable_by_key(|member| member.key);
        let same_key = members.windows(2).find(|pair| pair[0].key == pair[1].key).map(|it| it[1]);
        members.sort_unstable_by_key(|member| member.validator);
        let same_number = members.windows(2).find(|pair| pair[0].validator == pair[1].validator);
        if let Some(repeated) = same_key.or(same_number.map(|pair| pair[1])) {
            return Err(Contradiction::Repeated(repeated.validator));
        }
        if members.is_empty() {
            return Err(Contradiction::Empty);
        }
        debug_assert!(members.is_sorted_by(|a, b| a.validator < b.validator));
        let (numbers, keys) = members.iter().map(|it| (it.validator, it.key)).unzip();
        let (running_stakes, builders, network_keys) = Default::default();
        Ok(Self {
            first_slot,
            version: FIRST_VERSION,
            lanes_max: None,
            numbers,
            keys,
            running_stakes,
            duties: CachedDuties::default(),
            builders,
            network_keys,
        })
    }

    /// The set of `members` and their stakes, given in any order, that takes over at `first_slot`.
    pub fn staked(
        first_slot: u64,
        members: impl IntoIterator<Item = (Identity, u64)>,
    ) -> Result<Self, Contradiction> {
        let mut members: Vec<_> = members.into_iter().collect();
        members.sort_unstable_by_key(|(member, _)| member.validator);
        let mut set = Self::new(first_slot, members.iter().map(|&(member, _)| member))?;
        let mut sum = 0_u64;
        for (member, stake) in members {
            if stake == 0 {
                return Err(Contradiction::NoStake(member.validator));
            }
            sum = sum.checked_add(stake).ok_or(Contradiction::TooMuchStake)?;
            set.running_stakes.push(sum);
        }
        Ok(set)
    }

    /// The same set, with a list of the builders who are not validators and may build its slots.
    /// Being listed gives them no part in any slot, but lets them find their peers before their
    /// first slot is announced.
    pub fn with_builders(
        mut self,
        builders: impl IntoIterator<Item = Identity>,
    ) -> Result<Self, Contradiction> {
        for builder in builders {
            if self.named_key(builder.validator).is_some() {
                return Err(Contradiction::Repeated(builder.validator));
            }
            let place = self.builders.partition_point(|it| it.validator < builder.validator);
            self.builders.insert(place, builder);
        }
        Ok(self)
    }

    /// The same set, in which these members or builders have these [network keys](Self::network_key).
    pub fn with_network_keys(mut self, keys: impl IntoIterator<Item = Identity>) -> Self {
        self.network_keys =
            keys.into_iter().filter(|named| self.named_key(named.validator).is_some()).collect();
        self.network_keys.sort_unstable_by_key(|named| named.validator);
        self
    }

    /// Whether the set names a network key for `number`, and that is not its own key.
    pub fn has_network_key(&self, number: Validator) -> bool {
        !self.network_keys.is_empty() && self.network_key(number) != self.named_key(number)
    }

    /// The key that secures the datagrams of a member, or of a builder that the set names. It is the
    /// party's own key unless the set gives it another, which a later set may replace.
    pub fn network_key(&self, number: Validator) -> Option<&PublicKey> {
        match self.network_keys.binary_search_by_key(&number, |named| named.validator) {
            Ok(index) => Some(&self.network_keys[index].key),
            Err(_) => self.named_key(number),
        }
    }

    /// The same set, for slots that have this `version` of the protocol.
    pub fn with_version(self, version: u8) -> Self {
        Self { version, duties: CachedDuties::default(), ..self }
    }

    /// The same set, with this [cap on the lanes](Self::lanes_max).
    pub fn with_lanes_max(self, lanes_max: Option<NonZeroU8>) -> Self {
        Self { lanes_max, duties: CachedDuties::default(), ..self }
    }

    /// The most lanes that a validator keeps where version 2 shares the blobs out, if the chain has named a cap.
    pub fn lanes_max(&self) -> Option<NonZeroU8> {
        self.lanes_max
    }

    /// The version of the protocol that its slots have.
    pub fn version(&self) -> u8 {
        self.version
    }

    /// Whether this program implements that version. If not, it takes no part in the set's slots.
    pub fn is_version_known(&self) -> bool {
        (FIRST_VERSION..=LATEST_VERSION).contains(&self.version)
    }

    /// The builders that it names, in ascending order of their numbers.
    pub fn builders(&self) -> &[Identity] {
        &self.builders
    }

    /// The first slot that has this set.
    pub fn first_slot(&self) -> u64 {
        self.first_slot
    }

    /// How many validators it has.
    #[expect(clippy::len_without_is_empty, reason = "a set is never empty")]
    pub fn len(&self) -> usize {
        self.numbers.len()
    }

    /// The validators' numbers, in ascending order.
    pub fn numbers(&self) -> &[Validator] {
        &self.numbers
    }

    /// The validators, in ascending order of their numbers.
    pub fn iter(&self) -> impl Iterator<Item = Identity> {
        let members = self.numbers.iter().zip(&self.keys);
        members.map(|(&validator, &key)| Identity { validator, key })
    }

    /// The index of `validator` in [`ValidatorSet::numbers`], if it is a member.
    pub fn index_of(&self, validator: Validator) -> Option<usize> {
        // Many sets are numbered from zero without a gap, and then no search is needed.
        let guess = validator.0 as usize;
        if self.numbers.get(guess) == Some(&validator) {
            return Some(guess);
        }
        self.numbers.binary_search(&validator).ok()
    }

    /// Whether `validator` is a member.
    pub fn contains(&self, validator: Validator) -> bool {
        self.index_of(validator).is_some()
    }

    /// The key of `validator`, if it is a member.
    pub fn key(&self, validator: Validator) -> Option<&PublicKey> {
        Some(&self.keys[self.index_of(validator)?])
    }

    /// Whether the chain has given its members stakes.
    pub fn is_staked(&self) -> bool {
        !self.running_stakes.is_empty()
    }

    /// The members' stakes, in the order of [`ValidatorSet::numbers`]. Each is 1 in a set without stakes.
    pub fn stakes(&self) -> impl Iterator<Item = u64> + Clone {
        (0..self.len()).map(|index| self.stake_at(index))
    }

    /// The stake of `validator`, which is 0 if it is no member.
    pub fn stake(&self, validator: Validator) -> u64 {
        self.index_of(validator).map_or(0, |index| self.stake_at(index))
    }

    /// The stake of these `validators` together. None may be given twice.
    pub fn stake_of(&self, validators: impl IntoIterator<Item = Validator>) -> u64 {
        validators.into_iter().map(|validator| self.stake(validator)).fold(0, u64::saturating_add)
    }

    /// How many members of the mean stake have as much as these `validators`, rounded down. In a set
    /// without stakes that is their number.
    pub fn equivalent_of(&self, validators: impl IntoIterator<Item = Validator>) -> usize {
        let stake = u128::from(self.stake_of(validators));
        (stake * self.len() as u128 / u128::from(self.total_stake())) as usize
    }

    /// The stake of all members.
    pub fn total_stake(&self) -> u64 {
        self.running_stakes.last().copied().unwrap_or(self.len() as u64)
    }

    /// The member that owns this `unit` of the stake, which must be below the total. The units are
    /// numbered through the members in ascending order, so a random one draws a member by its stake.
    pub fn owner_of(&self, unit: u64) -> Validator {
        match self.is_staked() {
            true => self.numbers[self.running_stakes.partition_point(|&sum| sum <= unit)],
            false => self.numbers[unit as usize],
        }
    }

    /// How many seats its committee has, on a network whose committees have `size`.
    pub fn seats(&self, size: u32) -> usize {
        if self.is_staked() { size as usize } else { self.len().min(size as usize) }
    }

    /// The committee that `randomness` draws from it, in ascending order, with an entry for each seat.
    /// Only in a set with stakes can a validator have several.
    pub fn draw_committee(&self, randomness: Hash, size: u32) -> Vec<Validator> {
        match self.is_staked() {
            true => draw_seats(randomness, &self.numbers, &self.running_stakes, size),
            false => draw_committee(randomness, &self.numbers, size),
        }
    }

    /// Its members' duties on these `terms`.
    pub(crate) fn duties_on(&self, terms: Terms) -> Cow<'_, Option<Arc<Duties>>> {
        let work_out = || Duties::new(terms, &Vec::from_iter(self.stakes())).map(Arc::new);
        let (cached_terms, cached) = self.duties.0.get_or_init(|| (terms, work_out()));
        if *cached_terms == terms { Cow::Borrowed(cached) } else { Cow::Owned(work_out()) }
    }

    /// The digest of its members' numbers, keys and stakes.
    pub(crate) fn members_digest(&self) -> &Hash {
        self.duties.1.get_or_init(|| {
            let mut bytes = Vec::new();
            for (member, stake) in self.iter().zip(self.stakes()) {
                bytes.extend(member.validator.0.to_le_bytes());
                bytes.extend(member.key.0);
                bytes.extend(stake.to_le_bytes());
            }
            digest("larkspur members v1", &[&bytes])
        })
    }

    fn stake_at(&self, index: usize) -> u64 {
        let before = || index.checked_sub(1).map_or(0, |before| self.running_stakes[before]);
        self.running_stakes.get(index).map_or(1, |sum| sum - before())
    }

    /// The key of a member, or of a builder that the set names.
    pub fn named_key(&self, number: Validator) -> Option<&PublicKey> {
        let builder = || self.builders.binary_search_by_key(&number, |it| it.validator).ok();
        self.key(number).or_else(|| Some(&self.builders[builder()?].key))
    }
}

impl fmt::Debug for ValidatorSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} validators from slot {}", self.len(), self.first_slot)
    }
}
