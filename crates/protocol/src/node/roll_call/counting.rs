//! Sending the polls of a [`Count`].
//!
//! The first turns are those of its [vouchers](larkspur_wire::vouching), who need no poll. For any more yeses
//! a node polls, from when it has the header until the count passes, on a [`Schedule`]. A
//! member of a large network polls faster while yeses come, and while it is polling [ahead](super::ahead).
//! Once everybody has had a turn it asks again those who have not answered, since a poll or a "yes" may be lost.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_grid::Axis;
use larkspur_verdict::{
    Class, Count, Counter, DOWN_MAX, Peer, Premises, Question, ROUND_TRIP_MAX, SeatCount,
    StakeCount,
};
use larkspur_wire::vouching::{Ring, arc};
use larkspur_wire::{Band, HeaderTag, Message, Poll, Time, Validator};
use rand::RngExt;
use rustc_hash::FxHashSet;

use super::ahead::Ahead;
use super::class_of;
use super::pace::Pace;
use super::reminders::Reminders;
use crate::endpoint::Env;
use crate::node::context::{Addressed, Estimate, SlotContext};
use crate::node::timers::{Timer, Timers};
use crate::tuning::roll_call::{
    ANSWERED_SHARE, LUCKY_SHARE, MEMBERS_POLLED_FIRST, POLL_REPEATS, QUIET_SHARE, QUIET_YESES_MIN,
    STEP, Schedule,
};

/// A count by heads, by stake or by seats.
pub(super) type AnyCount = Box<dyn Counter + Send>;

/// The polls of one count.
pub(super) struct Counting {
    /// What it sends to every peer.
    poll: Poll,
    premises: Premises,
    pace: Pace,
    /// The time between two polls, and the same while the count is not failing.
    gap: Duration,
    hasty_gap: Duration,
    ahead: Option<Ahead>,
    reminders: Reminders,
    /// The share of yeses below which a count of custodians that has vouchers sends no more batches.
    least_share: f64,
    /// See [`Schedule::samples_first`], and whether its polls are waiting for that now.
    samples_first: bool,
    awaits_samples: bool,
    /// How many more times it may ask those who have not answered, and who is left this time.
    repeats: usize,
    repeating: VecDeque<Peer>,
    polled_at: Time,
    /// Whether every peer has had its turn.
    is_through: bool,
    /// Whom it has polled since it last began to ask, and who has said "yes".
    polled: Vec<Peer>,
    answered: FxHashSet<Peer>,
}

impl Counting {
    /// Begins a count about `header`, and draws the order of its peers.
    pub fn new(
        env: &mut Env,
        slot: &SlotContext,
        header: HeaderTag,
        (premises, schedule): (Premises, &Schedule),
    ) -> (Self, AnyCount) {
        let class = class_of(&slot.info, env.me().validator);
        let numbers = |peers: &[Validator]| peers.iter().map(|peer| peer.0).collect();
        let question = slot.info.question_of(&env.network(), class);
        let bands = || {
            Band::all(&slot.context, Axis::Column)
                .map(|band| numbers(slot.custodians.all(band)))
                .collect()
        };
        let vouchers = vouchers(env, slot, class);
        let is_voucher = |peer| vouchers.contains(&Validator(peer));
        let limits = slot.info.validators.count_limits(&env.network());
        let mut count: AnyCount = match (question, limits) {
            (Question::Member, Some(limits)) if slot.info.validators.is_staked() => {
                Box::new(SeatCount::new(&mut env.rng, &limits, numbers(&slot.info.committee)))
            }
            (Question::Member, _) => Box::new(
                Count::of_members(&mut env.rng, &premises, numbers(&slot.info.committee))
                    .beginning_with(is_voucher),
            ),
            (Question::Custodian, None) => Box::new(
                Count::of_custodians(&mut env.rng, &premises, bands())
                    .beginning_with(is_voucher)
                    .surviving(premises.crashes()),
            ),
            (Question::Custodian, Some(limits)) => {
                Box::new(StakeCount::new(&mut env.rng, limits, bands()))
            }
        };
        let turns = std::iter::from_fn(|| count.next_to_poll()).take(vouchers.len());
        let polled: Vec<_> =
            turns.filter(|&peer| env.view().is_validated(Validator(peer))).collect();
        let is_vouched = question == Question::Custodian && !vouchers.is_empty();
        let counting = Self {
            least_share: if is_vouched { least_share(&count) } else { 0.0 },
            reminders: Reminders::new(polled.clone(), count.polls_needed(ANSWERED_SHARE)),
            poll: Poll { slot: slot.info.slot, question, header, nonce: env.rng.random() },
            premises,
            pace: Pace::new(schedule.poll_gap, env.now()),
            gap: schedule.poll_gap,
            hasty_gap: schedule.hasty_poll_gap,
            ahead: schedule.polls_ahead.then(|| Ahead::new(&premises, class, &count)),
            repeats: POLL_REPEATS,
            samples_first: schedule.samples_first,
            awaits_samples: false,
            repeating: VecDeque::new(),
            polled_at: env.now(),
            is_through: false,
            polled,
            answered: FxHashSet::default(),
        };
        (counting, count)
    }

    /// Takes note of how the slot seems to be going.
    pub fn expect(&mut self, now: Time, estimate: &Estimate, count: &AnyCount) {
        self.awaits_samples =
            self.samples_first && estimate.lacks_samples && now >= estimate.out_at;
        self.reminders.out_at = Some(estimate.out_at);
        self.ahead.iter_mut().for_each(|ahead| ahead.revise(now, estimate, count));
    }

    /// The next poll of `count`, if one is due.
    pub fn next_poll(
        &mut self,
        env: &Env,
        timers: &Timers,
        count: &mut AnyCount,
    ) -> Option<Addressed> {
        let reminds_at = self.reminders.due_at(&self.answered);
        if reminds_at.is_some_and(|at| at <= env.now()) {
            return self.remind(env.now(), timers);
        }
        timers.set(Timer::Remind, reminds_at);
        let is_ahead = self.gate(env.now(), timers, count)?;
        // While the vouchers fail the count, the other peers would too.
        if !is_ahead && reminds_at.is_some() && self.falls_short(count) {
            return None;
        }
        if self.is_through && self.repeating.is_empty() {
            self.begin_repeat(env.now(), timers)?;
        }
        self.pace.set_gap(if !is_ahead && self.is_failing(count) {
            self.gap
        } else {
            self.hasty_gap
        });
        let mut turns =
            std::iter::from_fn(|| count.next_to_poll().or_else(|| self.repeating.pop_front()));
        let is_known = |&peer: &u32| env.view().is_validated(Validator(peer));
        let peer = self.pace.take_turn(env.now(), timers).then(|| turns.find(is_known))?;
        let Some(peer) = peer else {
            self.is_through = true;
            timers.set(Timer::Poll, (self.repeats > 0).then(|| env.now() + STEP));
            return None;
        };
        self.polled.push(peer);
        self.polled_at = env.now();
        self.ahead.iter_mut().filter(|_| is_ahead).for_each(|ahead| ahead.polled(env.now()));
        Some((Validator(peer), Message::Poll(self.poll)))
    }

    /// The poll for a voucher that is overdue, if the pace allows one.
    fn remind(&mut self, now: Time, timers: &Timers) -> Option<Addressed> {
        self.pace.set_gap(self.hasty_gap);
        let is_earned = self.reminders.is_earned();
        let peer = self.pace.take_turn(now, timers).then(|| self.reminders.take(now))??;
        self.ahead.iter_mut().filter(|_| is_earned).for_each(|ahead| ahead.polled(now));
        Some((Validator(peer), Message::Poll(self.poll)))
    }

    /// Whether the next poll belongs to a batch that goes ahead, or `None` if it must wait.
    fn gate(&mut self, now: Time, timers: &Timers, count: &AnyCount) -> Option<bool> {
        let ((polled, yeses), falls_short) = (count.progress(), self.falls_short(count));
        if let Some(ahead) = self.ahead.as_mut().filter(|ahead| !ahead.is_hopeless()) {
            if polled < ahead.polls() && !self.is_through {
                return Some(true);
            }
            if now < ahead.pause_ends_at() {
                timers.set(Timer::Poll, ahead.pause_ends_at());
                return None;
            }
            if !falls_short && !self.is_through {
                ahead.add_batch(count);
                return Some(true);
            }
        }
        let is_earned = polled < MEMBERS_POLLED_FIRST + 2 * yeses;
        let is_due = self.poll.question == Question::Custodian || is_earned;
        (is_due && !self.awaits_samples).then_some(false)
    }

    /// Begins to ask again, if it still may and the last poll has had time for its answer.
    fn begin_repeat(&mut self, now: Time, timers: &Timers) -> Option<()> {
        let (left, due_at) = (self.repeats.checked_sub(1)?, self.polled_at + ROUND_TRIP_MAX);
        if now < due_at {
            timers.set(Timer::Poll, due_at);
            return None;
        }
        let unanswered = self.polled.drain(..).filter(|peer| !self.answered.contains(peer));
        (self.repeats, self.repeating) = (left, unanswered.collect());
        Some(())
    }

    /// Notes that `peer` need not be asked again.
    pub fn said_yes(&mut self, peer: Peer) {
        self.answered.insert(peer);
    }

    /// The same for a peer whose "yes" answers a poll.
    pub fn answered_poll(&mut self, peer: Peer) {
        self.said_yes(peer);
        self.reminders.answered(peer);
    }

    /// Whether `peer` has said "yes".
    pub fn has_heard(&self, peer: Peer) -> bool {
        self.answered.contains(&peer)
    }

    /// Whether a "yes" with this `nonce` answers its polls.
    pub fn is_ours(&self, nonce: u32) -> bool {
        nonce == self.poll.nonce
    }

    /// Whether `count` has had about the yeses that the validators who are honest and up would give.
    pub fn is_quiet(&self, count: &AnyCount) -> bool {
        let ((polled, yeses), all) = (count.progress(), f64::from(self.premises.validators));
        let honest = 1.0 - f64::from(self.premises.colluders) / all - DOWN_MAX;
        yeses >= QUIET_YESES_MIN && yeses as f64 >= QUIET_SHARE * honest * polled as f64
    }

    /// Whether `count` would not pass on everybody's turn, if the rest answered as these have.
    fn falls_short(&self, count: &AnyCount) -> bool {
        let (polled, yeses) = count.progress();
        self.is_failing(count) || (yeses as f64) < self.least_share * polled as f64
    }

    /// Whether `count` has had fewer yeses than colluders alone could have given.
    fn is_failing(&self, count: &AnyCount) -> bool {
        let (polled, yeses) = count.progress();
        yeses * (self.premises.validators as usize) < polled * self.premises.colluders as usize
    }
}

/// About the least share of yeses with which `count` can pass.
fn least_share(count: &AnyCount) -> f64 {
    let is_too_few = |&percent: &u8| count.polls_needed(f64::from(percent) / 100.0).is_none();
    Vec::from_iter(0..100).partition_point(is_too_few) as f64 / 100.0 - LUCKY_SHARE
}

/// Those who vouch to this node, which is of this `class`.
fn vouchers(env: &Env, slot: &SlotContext, class: Class) -> FxHashSet<Validator> {
    let groups = match slot.info.question_of(&env.network(), class) {
        Question::Member => vec![&slot.info.committee[..]],
        Question::Custodian => {
            Band::all(&slot.context, Axis::Column).map(|band| slot.custodians.all(band)).collect()
        }
    };
    let (arc, me) = (arc(&env.network(), &slot.info, class), env.me().validator);
    let of_group = |group| Vec::from_iter(Ring::new(&slot.info, group, arc).vouchers(me));
    groups.into_iter().flat_map(of_group).collect()
}
