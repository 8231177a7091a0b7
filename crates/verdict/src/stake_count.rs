//! The ground `counted` in a set with stakes.
//!
//! - [`StakeCount`] is the count of custodians. Its [limits](Stakes) do not depend on the order of the
//!   polls, so it polls the richest first, and cheap keys cost it no time.
//! - [`SeatCount`] is the count of members. Each seat is a draw by stake, so it is the
//!   [count of members](Count::of_members) over seats, with one poll for all the seats of a validator.
//!
//! Invariant: a validator's "yes" counts once, for its stake or for its seats.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::Rng;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use crate::Peer;
use crate::count::Count;
use crate::premises::Premises;
use crate::stakes::Stakes;

/// The most polls that a listener sends at once to one validator of a set with stakes.
const STAKED_POLLS_MAX: usize = 3;
/// A validator is polled once more for each such share of the stake or of the seats, so that one lost
/// datagram cannot fail a count.
const SHARE_PER_POLL: f64 = 0.01;
/// The most polls that a count by stake is forecast to take, since the rest may all be to cheap keys.
const FORECAST_MAX: usize = 10_000;
/// Seats are reckoned as drawn from so many units of stake, without replacement.
const UNITS: u32 = 16_000_000;

/// What a listener needs of a count, of whichever kind.
pub trait Counter {
    /// The peer to poll next, which then counts as polled.
    fn next_to_poll(&mut self) -> Option<Peer>;
    /// How many have had their turn, and so many times the share of them that has said "yes".
    fn progress(&self) -> (usize, usize);
    /// Takes a "yes" to the listener's header, and says whether the peer has been polled for one.
    fn said_yes(&mut self, peer: Peer) -> bool;
    /// Whether the yeses so far show that honest nodes hold the blob.
    fn passes(&self) -> bool;
    /// See [`Count::polls_needed`].
    fn polls_needed(&self, yes_share: f64) -> Option<usize>;
    /// Takes the listener's own "yes", for which it sends no poll, and says whether that counts. It does
    /// only by stake, where one validator may be much of the whole.
    fn holds_own_columns(&mut self, _listener: Peer) -> bool {
        false
    }
}

impl Counter for Count {
    fn polls_needed(&self, yes_share: f64) -> Option<usize> {
        Count::polls_needed(self, yes_share)
    }

    fn next_to_poll(&mut self) -> Option<Peer> {
        Count::next_to_poll(self)
    }

    fn progress(&self) -> (usize, usize) {
        Count::progress(self)
    }

    fn said_yes(&mut self, peer: Peer) -> bool {
        Count::said_yes(self, peer)
    }

    fn passes(&self) -> bool {
        Count::passes(self)
    }
}

impl<C: Counter + ?Sized> Counter for Box<C> {
    fn polls_needed(&self, yes_share: f64) -> Option<usize> {
        C::polls_needed(self, yes_share)
    }

    fn next_to_poll(&mut self) -> Option<Peer> {
        C::next_to_poll(self)
    }

    fn progress(&self) -> (usize, usize) {
        C::progress(self)
    }

    fn said_yes(&mut self, peer: Peer) -> bool {
        C::said_yes(self, peer)
    }

    fn passes(&self) -> bool {
        C::passes(self)
    }

    fn holds_own_columns(&mut self, listener: Peer) -> bool {
        C::holds_own_columns(self, listener)
    }
}

/// How many polls at once are sent to a validator with this `share` of the stake, or of the seats.
pub fn polls_at_once(share: f64) -> usize {
    (1 + (share / SHARE_PER_POLL) as usize).min(STAKED_POLLS_MAX)
}

/// The yeses that one listener has had from the custodians of a set with stakes.
#[derive(Clone, Debug)]
pub struct StakeCount {
    stakes: Arc<Stakes>,
    unpolled: VecDeque<Peer>,
    custodians: FxHashMap<Peer, Custodian>,
    polled: usize,
    /// The shares of the stake that have been polled, and that have said "yes".
    polled_share: f64,
    yes_share: f64,
    leads: Vec<f64>,
}

#[derive(Clone, Debug, Default)]
struct Custodian {
    share: f64,
    /// A bit for each of its bands, from `first_band` on.
    bands: u128,
    first_band: usize,
    is_polled: bool,
    has_said_yes: bool,
}

impl Custodian {
    /// Adds `factor` times its weight to the lead of each of its bands.
    fn add_to(&self, leads: &mut [f64], factor: f64) {
        let (weight, mut bands) = (self.share / f64::from(self.bands.count_ones()), self.bands);
        for _ in 0..self.bands.count_ones() {
            leads[self.first_band + bands.trailing_zeros() as usize] += factor * weight;
            bands &= bands - 1;
        }
    }
}

impl StakeCount {
    /// A count that has polled nobody. `bands` has all the custodians of each column band.
    pub fn new(rng: &mut impl Rng, stakes: Arc<Stakes>, bands: Vec<Vec<Peer>>) -> Self {
        assert!(bands.len() == usize::from(stakes.bands));
        let mut custodians = FxHashMap::<Peer, Custodian>::default();
        for (band, peers) in bands.iter().enumerate() {
            for &peer in peers {
                let custodian = custodians
                    .entry(peer)
                    .or_insert(Custodian { first_band: band, ..Custodian::default() });
                custodian.bands |= 1 << (band - custodian.first_band);
            }
        }
        assert_eq!(custodians.len(), stakes.holders.len());
        // Equals are polled in an order of this listener's own, or all listeners would poll the same at once.
        let mut holders = stakes.holders.clone();
        holders.chunk_by_mut(|a, b| a.stake == b.stake).for_each(|equals| equals.shuffle(rng));
        let (mut leads, mut unpolled) = (vec![0.0; bands.len()], VecDeque::new());
        for holder in holders {
            let custodian = custodians.get_mut(&holder.peer).expect("everybody keeps a band");
            assert_eq!(custodian.bands.count_ones(), u32::from(holder.bands));
            custodian.share = holder.stake as f64 / stakes.total;
            if crate::trial::WIDE_PASS_AT.is_none() {
                custodian.add_to(&mut leads, -stakes.colluding);
            }
            unpolled.extend(std::iter::repeat_n(holder.peer, polls_at_once(custodian.share)));
        }
        Self { stakes, unpolled, custodians, polled: 0, polled_share: 0.0, yes_share: 0.0, leads }
    }

    fn mark_polled(&mut self, peer: Peer) {
        if let Some(custodian) = self.custodians.get_mut(&peer)
            && !std::mem::replace(&mut custodian.is_polled, true)
        {
            self.polled += 1;
            self.polled_share += custodian.share;
        }
    }
}

impl Counter for StakeCount {
    fn polls_needed(&self, yes_share: f64) -> Option<usize> {
        self.stakes.is_likely_to_pass(yes_share).then_some(self.custodians.len().min(FORECAST_MAX))
    }

    fn next_to_poll(&mut self) -> Option<Peer> {
        self.unpolled.pop_front().inspect(|&peer| self.mark_polled(peer))
    }

    fn progress(&self) -> (usize, usize) {
        let share = self.yes_share / self.polled_share.max(f64::MIN_POSITIVE);
        (self.polled, (share * self.polled as f64).round() as usize)
    }

    fn said_yes(&mut self, peer: Peer) -> bool {
        let polled = self.custodians.get_mut(&peer).filter(|custodian| custodian.is_polled);
        let Some(custodian) = polled else { return false };
        if !std::mem::replace(&mut custodian.has_said_yes, true) {
            self.yes_share += custodian.share;
            custodian.add_to(&mut self.leads, 1.0);
        }
        true
    }

    fn passes(&self) -> bool {
        self.stakes.passes(self.yes_share, &self.leads)
    }

    fn holds_own_columns(&mut self, listener: Peer) -> bool {
        self.mark_polled(listener);
        self.said_yes(listener)
    }
}

/// The yeses that a listener outside the committee has had from the holders of its seats.
#[derive(Clone, Debug)]
pub struct SeatCount {
    /// The count, whose peers are the seats' numbers.
    count: Count,
    holders: Vec<Peer>,
    /// For each member that has been polled, its seats that have had their turn, or `None` once it has
    /// said "yes".
    awaited: FxHashMap<Peer, Option<Vec<Peer>>>,
    /// The further polls of the member that was polled last.
    repeats: Vec<Peer>,
}

impl SeatCount {
    /// A count of the seats that have these `holders`, and were drawn by these `stakes`.
    pub fn new(rng: &mut impl Rng, stakes: &Stakes, holders: Vec<Peer>) -> Self {
        let (Stakes { bands, colluding, .. }, seats) = (stakes, holders.len() as u32);
        // With a unit more for each seat, no draw is less likely to be a colluder's than with replacement.
        let colluders =
            seats.saturating_add((colluding * f64::from(UNITS)).ceil() as u32).min(UNITS);
        let premises =
            Premises { validators: UNITS, colluders, committee: seats, known: 0, bands: *bands };
        let count = Count::of_members(rng, &premises, (0..seats).collect());
        Self { count, holders, awaited: FxHashMap::default(), repeats: Vec::new() }
    }
}

impl Counter for SeatCount {
    fn polls_needed(&self, yes_share: f64) -> Option<usize> {
        self.count.polls_needed(yes_share)
    }

    fn next_to_poll(&mut self) -> Option<Peer> {
        for _ in 0..self.holders.len() {
            if !self.repeats.is_empty() {
                break;
            }
            let seat = self.count.next_to_poll()?;
            let holder = self.holders[seat as usize];
            match self.awaited.entry(holder).or_insert(Some(Vec::new())) {
                None => _ = self.count.said_yes(seat),
                Some(earlier) => {
                    if earlier.is_empty() {
                        let seats = self.holders.iter().filter(|&&other| other == holder).count();
                        self.repeats =
                            vec![holder; polls_at_once(seats as f64 / self.holders.len() as f64)];
                    }
                    earlier.push(seat);
                }
            }
        }
        self.repeats.pop()
    }

    fn progress(&self) -> (usize, usize) {
        self.count.progress()
    }

    fn said_yes(&mut self, peer: Peer) -> bool {
        let Some(awaited) = self.awaited.get_mut(&peer) else { return false };
        awaited.take().into_iter().flatten().for_each(|seat| _ = self.count.said_yes(seat));
        true
    }

    fn passes(&self) -> bool {
        self.count.passes()
    }
}
