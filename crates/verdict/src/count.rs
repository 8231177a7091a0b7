//! The ground `counted`: more peers have said "yes" than colluders could account for.
//!
//! A count assumes only that colluders are [bounded](crate::Premises::colluders), and were fixed
//! before the slot's randomness. It knows no time and no view. A validator that the listener cannot
//! reach has its turn like any other, and like a lost or late message can only make the count fail.
//!
//! - *Of custodians.* The bands take turns, so that after `m` rounds each has had `m` polls. In the
//!   bands that no honest node holds, only colluders say "yes". The count passes if, for some `m`,
//!   the poorer half of the bands and one more have more yeses than that.
//! - *Of members.* A member says "yes" only if it has counted custodians. The count
//!   passes if, for some `m`, the first `m` members have more yeses than colluders have seats there.
//!   It is the same rule with one group, and takes a tenth of the polls.
//!
//! Those who have said "yes" may crash, and a builder can serve just the ones that will. So a count of
//! custodians [takes all of those off](Count::surviving) the yeses of the poorer bands.
//!
//! Invariant: the order is drawn once, and never depends on what has been heard. So each prefix of it
//! is a fair sample.

use rand::Rng;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use crate::premises::{Premises, ln_budget};
use crate::{Peer, odds};

/// The yeses that one listener has had from the custodians of every band, or from the committee.
#[derive(Clone, Debug)]
pub struct Count {
    validators: u32,
    colluders: u32,
    /// How many peers each group has.
    sizes: Vec<u32>,
    /// The same, in ascending order.
    sorted_sizes: Vec<u32>,
    /// How many groups have no honest "yes" if the blob cannot be rebuilt.
    unheld: u32,
    /// How many yeses come off for crashes, however few peers have been polled.
    crashed: u32,
    ln_budget: f64,
    order: Vec<Peer>,
    /// The round and the group of each peer that has been polled, and has not said "yes".
    awaited: FxHashMap<Peer, (usize, usize)>,
    /// The round and the group of each place in `order`.
    places: Vec<(u32, u16)>,
    polled: usize,
    /// For each round that has begun, whether each group's peer has said "yes".
    yeses: Vec<Vec<bool>>,
}

impl Count {
    /// A count of custodians. `bands` has all the custodians of each column band.
    ///
    /// Other nodes rely on every member's count at once, so it has a member's share of the budget.
    pub fn of_custodians(rng: &mut impl Rng, premises: &Premises, bands: Vec<Vec<Peer>>) -> Self {
        assert_eq!(bands.len(), usize::from(premises.bands));
        assert_eq!(bands.iter().map(Vec::len).sum::<usize>(), premises.validators as usize);
        Self::new(rng, premises, bands, premises.unheld(), premises.ln_budget_of_custodians())
    }

    /// A count of all the `members` of the committee, for a listener outside it.
    pub fn of_members(rng: &mut impl Rng, premises: &Premises, members: Vec<Peer>) -> Self {
        assert_eq!(members.len(), premises.committee as usize);
        Self::new(rng, premises, vec![members], 1, ln_budget(1.0))
    }

    /// The same count, which passes only if the blob would survive any so many `crashes` of honest
    /// peers that have said "yes". That is a bound, also against an adversary who sees the order.
    #[must_use]
    pub fn surviving(self, crashes: u32) -> Self {
        Self { crashed: crashes, ..self }
    }

    /// The same count, in which the peers that are `first` have their groups' first turns. It must have
    /// polled nobody.
    ///
    /// They must be a uniform draw from each group, or a prefix would be no fair sample.
    #[must_use]
    pub fn beginning_with(mut self, first: impl Fn(Peer) -> bool) -> Self {
        assert_eq!(self.polled, 0);
        let mut groups = vec![Vec::new(); self.sizes.len()];
        for (&peer, &(_, group)) in self.order.iter().zip(&self.places) {
            groups[usize::from(group)].push(peer);
        }
        groups.iter_mut().for_each(|peers| peers.sort_by_cached_key(|&peer| !first(peer)));
        let peer_at = |&(round, group): &(u32, u16)| groups[usize::from(group)][round as usize];
        self.order = self.places.iter().map(peer_at).collect();
        self
    }

    fn new(
        rng: &mut impl Rng,
        premises: &Premises,
        mut groups: Vec<Vec<Peer>>,
        unheld: u32,
        ln_budget: f64,
    ) -> Self {
        premises.assert_valid();
        groups.iter_mut().for_each(|group| group.shuffle(rng));
        let rounds = groups.iter().map(Vec::len).max().unwrap_or(0);
        let turns = (0..rounds).flat_map(|round| {
            let groups = groups.iter().zip(0..);
            groups
                .filter_map(move |(peers, group)| Some((*peers.get(round)?, (round as u32, group))))
        });
        let (order, places) = turns.unzip();
        let sizes: Vec<_> = groups.iter().map(|group| group.len() as u32).collect();
        let mut sorted_sizes = sizes.clone();
        sorted_sizes.sort_unstable();
        Self {
            validators: premises.validators,
            colluders: premises.colluders,
            sizes,
            sorted_sizes,
            unheld,
            crashed: 0,
            // Every round is a further try.
            ln_budget: ln_budget - (rounds.max(1) as f64).ln(),
            order,
            awaited: FxHashMap::default(),
            places,
            polled: 0,
            yeses: Vec::new(),
        }
    }

    /// The peer to poll next, which then counts as polled. Each is given once.
    pub fn next_to_poll(&mut self) -> Option<Peer> {
        let (peer, (round, group)) = (*self.order.get(self.polled)?, self.places[self.polled]);
        self.polled += 1;
        self.yeses.resize_with(round as usize + 1, || vec![false; self.sizes.len()]);
        let earlier = self.awaited.insert(peer, (round as usize, group.into()));
        assert!(earlier.is_none(), "a peer is in one group, once");
        Some(peer)
    }

    /// How many peers have had their turn, and how many of them have said "yes".
    pub fn progress(&self) -> (usize, usize) {
        (self.polled, self.polled - self.awaited.len())
    }

    /// About how many polls the count takes, if each has a "yes" by the chance `yes_share`. It is `None` if
    /// all of them may be too few. This sets the pace of the polls, and no verdict rests on it.
    pub fn polls_needed(&self, yes_share: f64) -> Option<usize> {
        let (groups, unheld) = (self.sizes.len() as f64, f64::from(self.unheld));
        let is_enough = |&polls: &usize| {
            let each = polls as f64 / groups;
            // The poorer half of the groups falls short by 0.8 deviations each, and an unlucky
            // listener by two deviations of their sum besides.
            let deviation = (each * yes_share * (1.0 - yes_share)).sqrt();
            let shortfall = deviation * (0.4 * groups + 2.0 * unheld.sqrt());
            let turns = each * unheld;
            let lasting = ((yes_share * turns - shortfall) as u32).saturating_sub(self.crashed);
            odds::ln_at_least(lasting, turns as u32, self.colluders, self.validators)
                <= self.ln_budget
        };
        (0..=self.order.len()).step_by(self.sizes.len()).find(is_enough)
    }

    /// Takes a "yes" to the listener's header, and says whether it was awaited.
    pub fn said_yes(&mut self, peer: Peer) -> bool {
        let place = self.awaited.remove(&peer);
        place.inspect(|&(round, group)| self.yeses[round][group] = true).is_some()
    }

    /// Whether the yeses so far show that honest nodes hold the blob.
    pub fn passes(&self) -> bool {
        self.passes_without(self.crashed)
    }

    /// Whether they show that even after so many of those who said "yes" have `crashed`, whichever.
    pub fn passes_without(&self, crashed: u32) -> bool {
        let mut by_group = vec![0; self.sizes.len()];
        self.yeses.iter().zip(1..).any(|(round, rounds)| {
            by_group.iter_mut().zip(round).for_each(|(sum, &yes)| *sum += u32::from(yes));
            self.passes_after(rounds, &by_group, crashed)
        })
    }

    /// Whether every choice of unheld groups has had too many `yeses` in the first `rounds`.
    ///
    /// A small group runs out of peers, so some choices have had fewer turns than others. Each is
    /// measured by its *lead*: its yeses, less the colluders' share of its turns. No choice has less
    /// than the least lead, so that must be enough for every number of turns that a choice can have.
    fn passes_after(&self, rounds: u32, yeses: &[u32], crashed: u32) -> bool {
        let (all, colluders) = (i64::from(self.validators), i64::from(self.colluders));
        let least = |mut by_group: Vec<_>| odds::sum_of_least(&mut by_group, self.unheld as usize);
        let turns = || self.sizes.iter().map(|&size| i64::from(size.min(rounds)));
        // It is in units of 1 / `all`, so that it is whole.
        let lead = |(&yeses, turns)| i64::from(yeses) * all - turns * colluders;
        let lead: i64 = least(yeses.iter().zip(turns()).map(lead).collect());
        let ascending = self.sorted_sizes.iter().map(|&size| i64::from(size.min(rounds)));
        let fewest: i64 = ascending.clone().take(self.unheld as usize).sum();
        let most = ascending.rev().take(self.unheld as usize).sum();
        (fewest..=most).rev().all(|turns| {
            let yeses = ((lead + turns * colluders).max(0) as u64).div_ceil(all as u64) as u32;
            let lasting = yeses.min(turns as u32).saturating_sub(crashed);
            let ln_chance =
                odds::ln_at_least(lasting, turns as u32, self.colluders, self.validators);
            ln_chance <= self.ln_budget
        })
    }
}
