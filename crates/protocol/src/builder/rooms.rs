//! Holding each distributor's strands back to the room that it reports, where a blob goes [straight](crate::route).
//!
//! Turns still come by stake, at the times of the [`Departures`]. A turn that finds no room waits
//! for its own distributor, and others pass it. A validator that reports nothing has room for all.
//!
//! Invariants:
//! - All have their turns by one clock, and nobody can slow that down. So a report lowers only its
//!   sender's share, and to overstate gains no more than to keep silent.
//! - Room grows by itself between reports, so it is not lowered by drowning the builder.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use larkspur_grid::StrandLayout;
use larkspur_wire::{Room, Time, Validator, ValidatorSet, seeding};

use super::departures::Departures;
use crate::endpoint::Env;
use crate::route::Route;
use crate::tuning::straight::{PAGES_SHARE, SPARE_LAG, TURNS_HASTE};

/// Who gets one strand, and when.
#[derive(Clone, Copy)]
pub(super) struct Deal {
    pub distributor: Validator,
    /// The earliest time at which it may leave.
    pub due: Time,
    /// Where it goes straight: whether enough have been dealt before it, whoever colludes.
    pub is_spare: Option<bool>,
}

#[derive(Clone, Default)]
struct Account {
    /// The latest report, and when it came.
    room: Option<(Time, Room)>,
    strands: usize,
    pages: usize,
    /// Its turns that have come, and have had no strand yet.
    owed: usize,
    /// When the latest of those came.
    turn_at: Time,
    /// When it can have the next strand, if it is owed any and is not at rest.
    due: Option<Time>,
}

/// What each distributor of one slot has reported, and has been dealt.
pub(super) struct Rooms {
    set: Arc<ValidatorSet>,
    /// In the order of the set.
    accounts: Vec<Account>,
    /// The accounts that have a `due`, by that.
    waiting: BTreeSet<(Time, usize)>,
    turns: usize,
    /// The turns that come sooner while there are not enough strands, and the time that they have gained. They
    /// end where the others could take the indexes that the honest need.
    hasty_turns: Range<usize>,
    gained: Duration,
    strands: usize,
    /// How many strands must reach honest distributors, and the least share of the stake that those have.
    enough: usize,
    honest_share: f64,
    has_enough: bool,
    /// The pages that take as long on an uplink as one strand.
    strand_pages: f64,
    deadline: Time,
    resting_stake: u64,
}

impl Rooms {
    /// For a blob of this `layout`. The slot has the `set` and the `deadline`.
    pub fn new(
        env: &Env,
        (set, route): (Arc<ValidatorSet>, Route),
        layout: &StrandLayout,
        deadline: Time,
    ) -> Self {
        let honest_share = seeding::honest_share(&env.network());
        let first_spare = seeding::worst_case(&env.network(), layout.needed());
        let enough = (first_spare as f64 * honest_share) as usize;
        let affordable = layout.strand_count().saturating_sub(enough) as f64 / (1.0 - honest_share);
        Self {
            hasty_turns: first_spare..affordable as usize,
            gained: Duration::ZERO,
            accounts: vec![Account::default(); set.len()],
            waiting: BTreeSet::new(),
            turns: 0,
            strands: 0,
            enough,
            honest_share,
            has_enough: false,
            strand_pages: route.strand_pieces as f64 / set.len() as f64,
            deadline,
            resting_stake: 0,
            set,
        }
    }

    /// Takes the report of `peer`, unless a later one has overtaken it.
    pub fn report(&mut self, now: Time, peer: Validator, room: Room) {
        let Some(index) = self.set.index_of(peer) else { return };
        let last = self.accounts[index].room.map(|(_, last)| last);
        if last.is_none_or(|last| last.turn < room.turn) {
            let resting = |room: Room| if room.gap_us == 0 { self.set.stake(peer) } else { 0 };
            self.resting_stake = self.resting_stake - last.map_or(0, resting) + resting(room);
            self.accounts[index].room = Some((now, room));
            self.schedule(index);
        }
    }

    /// Whether the honest share of the stake is at rest. Much of that is honest, and has been told
    /// "enough" by every custodian that it can hear.
    pub fn are_at_rest(&self) -> bool {
        self.resting_stake as f64 >= self.honest_share * self.set.total_stake() as f64
    }

    /// The earliest time at which there may be a further deal.
    pub fn next_at(&self, departures: &Departures) -> Option<Time> {
        let turn_at = self.turn_at(departures);
        let waiting = self.waiting.first().map(|&(due, _)| due);
        Time::earliest([Some(turn_at), waiting]).filter(|&at| at < self.deadline)
    }

    /// The next deal, if there is one that is due `by` then. `next_turn` says whose turn comes next.
    pub fn deal(
        &mut self,
        (now, by): (Time, Time),
        departures: &Departures,
        mut next_turn: impl FnMut() -> Option<Validator>,
    ) -> Option<Deal> {
        loop {
            self.next_at(departures).filter(|&at| at <= by)?;
            let turn_at = self.turn_at(departures);
            if let Some(&(due, index)) =
                self.waiting.first().filter(|(due, _)| *due <= turn_at.max(now))
            {
                return Some(self.take(index, due));
            }
            let index = self.set.index_of(next_turn()?)?;
            if !self.has_enough && self.hasty_turns.contains(&self.turns) {
                let gap = departures.due(self.turns + 1).since(departures.due(self.turns));
                self.gained += gap.mul_f64(TURNS_HASTE);
            }
            self.turns += 1;
            let account = &mut self.accounts[index];
            (account.owed, account.turn_at) = (account.owed + 1, turn_at);
            self.schedule(index);
        }
    }

    /// Whether `peer` has room for a further page. If so, that is counted.
    pub fn admit_page(&mut self, now: Time, peer: Validator) -> bool {
        let Some(account) = self.set.index_of(peer).map(|index| &mut self.accounts[index]) else {
            return false;
        };
        let has_room = account.room.is_none_or(|(at, Room { strands, gap_us, .. })| {
            let room = f64::from(strands) + now.since(at).as_micros() as f64 / f64::from(gap_us);
            gap_us > 0 && (account.pages as f64) < room * self.strand_pages * PAGES_SHARE
        });
        account.pages += usize::from(has_room);
        has_room
    }

    /// Looks whether enough strands have been dealt, so that further ones are spare.
    pub fn review(&mut self) {
        if !self.has_enough && self.strands >= self.enough && self.surely_honest() >= self.enough {
            self.has_enough = true;
            (0..self.accounts.len()).for_each(|index| self.schedule(index));
        }
    }

    /// How many of the strands dealt are with honest distributors at least. The others have no more than
    /// their share of the turns, and no more than the stake that has been dealt most for its size.
    fn surely_honest(&self) -> usize {
        let mut holders: Vec<_> = (self.accounts.iter().zip(self.set.stakes()))
            .map(|(account, stake)| (account.strands as f64 / stake as f64, stake as f64))
            .collect();
        holders.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
        let mut left = (1.0 - self.honest_share) * self.set.total_stake() as f64;
        let held = holders.into_iter().map(|(density, stake)| {
            let taken = stake.min(left);
            left -= taken;
            density * taken
        });
        let lost = held.sum::<f64>().min((1.0 - self.honest_share) * self.turns as f64);
        self.strands.saturating_sub(lost as usize)
    }

    /// When the next turn comes.
    fn turn_at(&self, departures: &Departures) -> Time {
        let is_beyond = !self.has_enough && self.turns >= self.hasty_turns.end;
        departures.due(self.turns) - if is_beyond { Duration::ZERO } else { self.gained }
    }

    fn take(&mut self, index: usize, due: Time) -> Deal {
        let account = &mut self.accounts[index];
        (account.owed, account.strands) = (account.owed - 1, account.strands + 1);
        self.strands += 1;
        self.schedule(index);
        Deal { distributor: self.set.numbers()[index], due, is_spare: Some(self.has_enough) }
    }

    fn schedule(&mut self, index: usize) {
        let account = &mut self.accounts[index];
        if let Some(due) = account.due {
            self.waiting.remove(&(due, index));
        }
        let has_room_at = match account.room {
            None => Some(Time::ZERO),
            Some((_, Room { gap_us: 0, .. })) => None,
            Some((at, Room { strands, gap_us, .. })) => {
                let time_of =
                    |strands: usize| Duration::from_micros(strands as u64 * u64::from(gap_us));
                let lag = if self.has_enough { SPARE_LAG } else { Duration::ZERO };
                Some(
                    at + (lag + time_of(account.strands + 1))
                        .saturating_sub(time_of(strands.into())),
                )
            }
        };
        account.due = has_room_at.filter(|_| account.owed > 0).map(|at| at.max(account.turn_at));
        self.waiting.extend(account.due.map(|due| (due, index)));
    }
}
