//! Sending the polls of a [`Count`].
//!
//! A node polls for yeses from when it has the header until the count passes, on a [`Schedule`]. A
//! member of a large network polls faster while yeses come.

use std::time::Duration;

use larkspur_grid::Axis;
use larkspur_verdict::{Count, Counter, DOWN_MAX, Premises, Question, SeatCount, StakeCount};
use larkspur_wire::{Band, HeaderTag, Message, Poll, Validator};
use rand::RngExt;

use super::class_of;
use super::pace::Pace;
use crate::endpoint::Env;
use crate::node::context::{Addressed, SlotContext};
use crate::node::timers::{Timer, Timers};
use crate::tuning::roll_call::{MEMBERS_POLLED_FIRST, QUIET_SHARE, QUIET_YESES_MIN, Schedule};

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
        let question = slot.info.question_of(class);
        let bands = || {
            Band::all(&slot.context, Axis::Column)
                .map(|band| numbers(slot.custodians.all(band)))
                .collect()
        };
        let count: AnyCount = match (question, slot.info.validators.count_limits(&slot.network)) {
            (Question::Member, None) => {
                Box::new(Count::of_members(&mut env.rng, &premises, numbers(&slot.info.committee)))
            }
            (Question::Member, Some(limits)) => {
                Box::new(SeatCount::new(&mut env.rng, &limits, numbers(&slot.info.committee)))
            }
            (Question::Custodian, None) => Box::new(
                Count::of_custodians(&mut env.rng, &premises, bands())
                    .outlasting(premises.crashes_outlasted(class, env.network().silence)),
            ),
            (Question::Custodian, Some(limits)) => {
                Box::new(StakeCount::new(&mut env.rng, limits, bands()))
            }
        };
        let counting = Self {
            poll: Poll { slot: slot.info.slot, question, header, nonce: env.rng.random() },
            premises,
            pace: Pace::new(Timer::Poll, schedule.poll_gap, env.now()),
            gap: schedule.poll_gap,
            hasty_gap: schedule.hasty_poll_gap.unwrap_or(schedule.poll_gap),
        };
        (counting, count)
    }

    /// The next poll of `count`, if one is due.
    pub fn next_poll(
        &mut self,
        env: &Env,
        timers: &Timers,
        count: &mut AnyCount,
    ) -> Option<Addressed> {
        let (polled, yeses) = count.progress();
        if self.poll.question == Question::Member && polled >= MEMBERS_POLLED_FIRST + 2 * yeses {
            return None;
        }
        self.pace.set_gap(if self.is_failing(count) { self.gap } else { self.hasty_gap });
        let mut turns = std::iter::from_fn(|| count.next_to_poll());
        let is_known = |&peer: &u32| env.view().is_validated(Validator(peer));
        let peer = self.pace.take_turn(env.now(), timers).then(|| turns.find(is_known))??;
        Some((Validator(peer), Message::Poll(self.poll)))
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

    /// Whether `count` has had fewer yeses than colluders alone could have given.
    pub fn is_failing(&self, count: &AnyCount) -> bool {
        let (polled, yeses) = count.progress();
        yeses * (self.premises.validators as usize) < polled * self.premises.colluders as usize
    }
}
