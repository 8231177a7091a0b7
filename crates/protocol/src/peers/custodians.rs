//! Who keeps which band in one slot, and how a band's work is shared among its custodians.
//!
//! In a set without [duties](ValidatorSet::duties) the custodians of a band are equals. With them each has a
//! [weight](larkspur_wire::Duties::weight_at), and whoever picks among them goes by that.
//!
//! Invariants:
//! - Splitting a stake over more keys does not raise its weight.
//! - A custodian's part of the work goes by its own weight and its band's. Nothing goes by how evenly the
//!   band's weight is spread, which colluders can choose.

use std::sync::{Arc, OnceLock};

use larkspur_grid::{Axis, Context, Hash};
use larkspur_wire::{Band, Network, Validator, ValidatorSet, lottery};
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};
use rustc_hash::FxHashMap;

/// Some validators that pass chunks on to each other.
#[derive(Debug, Default)]
struct Group {
    /// In ascending order.
    members: Vec<Validator>,
    weight: u64,
    /// The [seat](lottery::seats) of each member, once one has been asked for.
    seats: OnceLock<Vec<u16>>,
}

impl Group {
    fn add(&mut self, member: Validator, weight: u64) {
        self.members.push(member);
        self.weight += weight;
    }
}

#[derive(Debug, Default)]
struct Roster {
    randomness: Hash,
    bands: FxHashMap<Band, Group>,
    /// Those whose home each column band is, and everybody's weight. Both are empty without duties.
    homes: FxHashMap<Band, Group>,
    weights: FxHashMap<Validator, u64>,
    /// The weights of all column bands together.
    total_weight: u64,
}

/// Who keeps which band in one slot.
#[derive(Clone, Debug)]
pub struct Custodians {
    roster: Arc<Roster>,
    is_at_home: bool,
}

impl Custodians {
    pub(super) fn new(network: &Network, context: &Context, validators: &ValidatorSet) -> Self {
        let mut roster = Roster { randomness: context.randomness, ..Roster::default() };
        let duties = validators.duties(network);
        for (index, member) in validators.iter().enumerate() {
            let weight = duties.as_ref().map_or(1, |duties| duties.weight_at(index));
            let [row, columns] = validators.bands_of(network, context, member);
            for band in row.iter().chain(columns.iter()) {
                roster.bands.entry(band).or_default().add(member.validator, weight);
            }
            if duties.is_some() {
                roster.homes.entry(columns.home()).or_default().add(member.validator, weight);
                roster.weights.insert(member.validator, weight);
            }
        }
        let columns = roster.bands.iter().filter(|(band, _)| band.axis == Axis::Column);
        roster.total_weight = columns.map(|(_, group)| group.weight).sum();
        Self { roster: Arc::new(roster), is_at_home: false }
    }

    /// The same with each validator in its [home band](larkspur_wire::KeptBands::home) alone, which is
    /// how the pages of the manifest travel.
    pub fn at_home(&self) -> Self {
        Self { roster: self.roster.clone(), is_at_home: self.is_weighted() }
    }

    /// Whether the slot's set has [duties](ValidatorSet::duties), so that a validator may keep several bands.
    pub fn is_weighted(&self) -> bool {
        !self.roster.weights.is_empty()
    }

    /// The custodians of `band` whose address `view` has validated. A node is not in its own view.
    pub fn of(&self, view: &super::View, band: Band) -> Vec<Validator> {
        self.all(band).iter().copied().filter(|&peer| view.is_validated(peer)).collect()
    }

    /// Every custodian of `band`, in ascending order, whether or not it is known or up.
    pub fn all(&self, band: Band) -> &[Validator] {
        self.group(band).map_or(&[], |group| &group.members)
    }

    /// The weights of all column bands together. Without duties that is the number of validators.
    pub fn total_weight(&self) -> u64 {
        self.roster.total_weight
    }

    /// The weight of `custodian` in each of its bands. It is never 0.
    pub fn weight(&self, custodian: Validator) -> u64 {
        self.roster.weights.get(&custodian).copied().unwrap_or(1)
    }

    /// The *crowd* of `custodian` in `band`: how many of its weight would weigh as much as the band.
    /// Among equals that is their number.
    pub fn crowd(&self, band: Band, custodian: Validator) -> usize {
        let weight = self.group(band).map_or(0, |group| group.weight);
        weight.div_ceil(self.weight(custodian)).min(u32::MAX.into()) as usize
    }

    /// The [lots](lottery) of `asker` with the custodians of `band`. Anybody else has the highest.
    pub fn lots(&self, band: Band, asker: Validator) -> impl Fn(Validator) -> u16 {
        let (group, randomness) = (self.group(band), &self.roster.randomness);
        let start = lottery::start(randomness, asker, band);
        move |custodian| {
            let seat = group.and_then(|Group { members, seats, .. }| {
                let place = members.binary_search(&custodian).ok()?;
                Some(seats.get_or_init(|| lottery::seats(randomness, members))[place])
            });
            seat.map_or(u16::MAX, |seat| seat.wrapping_sub(start))
        }
    }

    /// What orders custodians that have each drawn a uniform `lot`. The least goes first.
    pub fn rank(&self, custodian: Validator, lot: u32) -> u64 {
        // Positive floats are in the order of their bits.
        ((f64::from(lot) + 1.0) / self.weight(custodian) as f64).to_bits()
    }

    /// Puts `items` in a random order, in which each is first as often as the weight of its `custodian` says.
    pub fn shuffle<T>(
        &self,
        rng: &mut impl Rng,
        items: &mut [T],
        custodian: impl Fn(&T) -> Validator,
    ) {
        if !self.is_weighted() {
            return items.shuffle(rng);
        }
        items.sort_by_cached_key(|item| {
            let wait = (1.0 - rng.random::<f64>()).ln().abs();
            (wait / self.weight(custodian(item)) as f64).to_bits()
        });
    }

    fn group(&self, band: Band) -> Option<&Group> {
        let is_home = self.is_at_home && band.axis == Axis::Column;
        if is_home { &self.roster.homes } else { &self.roster.bands }.get(&band)
    }
}
