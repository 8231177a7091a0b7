//! Polling the vouchers that have not been heard.
//!
//! Vouchers are a fair sample, so if most of them are quiet, no number of polls will pass the count. But their
//! yeses may also have been lost. A listener therefore *reminds* a few of them in each round trip, and many more
//! for each that then answers.
//!
//! Invariant: a voucher is reminded once at most, and nothing that peers do stops the reminders.

use larkspur_verdict::{Peer, ROUND_TRIP_MAX};
use larkspur_wire::Time;
use rustc_hash::FxHashSet;

use crate::tuning::roll_call::{REMINDED_ONE_IN, REMINDERS_EARNED, YESES_TAKE};

/// The reminders of one count.
pub(super) struct Reminders {
    /// The vouchers that have not had a reminder, next last. Those that are heard stay until their turn.
    waiting: Vec<Peer>,
    reminded: FxHashSet<Peer>,
    /// How many go in each round trip, whatever comes back.
    helping: usize,
    /// How many are left of the latest helping, and when that was.
    left: usize,
    helped_at: Option<Time>,
    /// How many more the answers have earned.
    earned: usize,
    /// How many more may go before it pauses, to see whether those have been enough.
    enough: Option<usize>,
    pause_ends_at: Time,
    /// When the data is expected to be out, once that has been estimated.
    pub out_at: Option<Time>,
}

impl Reminders {
    /// The reminders for these `vouchers`, which are in the order of their turns. The yeses of `enough`
    /// should pass the count.
    pub fn new(mut vouchers: Vec<Peer>, enough: Option<usize>) -> Self {
        vouchers.reverse();
        Self {
            helping: vouchers.len().div_ceil(REMINDED_ONE_IN),
            waiting: vouchers,
            reminded: FxHashSet::default(),
            left: 0,
            helped_at: None,
            earned: 0,
            enough,
            pause_ends_at: Time::ZERO,
            out_at: None,
        }
    }

    /// When the next reminder is due, if any voucher that has not `answered` is left.
    pub fn due_at(&mut self, answered: &FxHashSet<Peer>) -> Option<Time> {
        while self.waiting.pop_if(|peer| answered.contains(peer)).is_some() {}
        let overdue_at = self.out_at.filter(|_| !self.waiting.is_empty())? + YESES_TAKE;
        Some(match self.helped_at {
            Some(_) if self.left + self.earned > 0 => self.pause_ends_at,
            Some(at) => at + ROUND_TRIP_MAX,
            None => overdue_at,
        })
    }

    /// Whether the next reminder has been earned by an answer, which shows that yeses were lost.
    pub fn is_earned(&self) -> bool {
        self.earned > 0
    }

    /// The voucher to remind `now`, when a reminder is due.
    pub fn take(&mut self, now: Time) -> Option<Peer> {
        match (self.earned, self.left) {
            (1.., _) => self.earned -= 1,
            (0, 1..) => self.left -= 1,
            (0, 0) => (self.left, self.helped_at) = (self.helping - 1, Some(now)),
        }
        self.enough = self.enough.and_then(|enough| enough.checked_sub(1));
        if self.enough == Some(0) {
            self.pause_ends_at = now + YESES_TAKE;
        }
        self.waiting.pop().inspect(|&peer| _ = self.reminded.insert(peer))
    }

    /// Notes that the first "yes" of `peer` has come in answer to a poll.
    pub fn answered(&mut self, peer: Peer) {
        if self.reminded.remove(&peer) {
            self.earned += REMINDERS_EARNED;
        }
    }
}
