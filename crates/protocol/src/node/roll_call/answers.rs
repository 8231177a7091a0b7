//! Answering other nodes' roll calls.
//!
//! "Yes" means rebuilt, passed and synced, for the asker's header. Others' safety rests on hearing
//! our "no", so nothing on the uplink comes before one. A node whose own disk has failed says
//! nothing, because its "no" would tell nothing about the builder.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::node::slot::{Addressed, Facts};
use crate::tuning::{BEAT, BEATS_LAST, LOOKS_MAX, POLLS_HELD_MAX, ROUND_TRIP_MAX};
use crate::wire::{Message, Poll, Status};
use crate::{Dropped, Env, HeaderId, HeaderTag, Time, Validator};

#[derive(Clone, Copy)]
struct Question {
    asker: Validator,
    poll: Poll,
    since: Time,
    from_committee: bool,
}

#[derive(Default)]
pub(in crate::node) struct Answers {
    holding: Option<HeaderTag>,
    silent: bool,
    polls_from: FxHashMap<Validator, u8>,
    /// Questions that were told "no" once, and will be told "yes" when that is so.
    held: Vec<Question>,
    /// Questions that are answered every beat: at most one for each committee member.
    beating: Vec<Question>,
    beat_at: Option<Time>,
    urgent: VecDeque<Question>,
    others: VecDeque<Question>,
}

impl Answers {
    pub fn polled(
        &mut self,
        env: &Env,
        facts: &Facts,
        asker: Validator,
        poll: Poll,
    ) -> Result<(), Dropped> {
        let polls = self.polls_from.entry(asker).or_default();
        if self.silent || usize::from(*polls) > LOOKS_MAX {
            return Err(Dropped::OverBudget);
        }
        *polls += 1;
        let from_committee = facts.info.in_committee(asker);
        let question = Question { asker, poll, since: env.now, from_committee };
        if poll.beating && from_committee {
            self.beating.retain(|earlier| earlier.asker != asker);
            self.beating.push(question);
            self.beat_at.get_or_insert(env.now + BEAT);
        } else if self.holding.is_none() && (from_committee || self.held.len() < POLLS_HELD_MAX) {
            self.held.push(question);
        }
        self.enqueue(question);
        Ok(())
    }

    pub fn dismissed(&mut self, asker: Validator) -> Result<(), Dropped> {
        self.beating.retain(|question| question.asker != asker);
        Ok(())
    }

    pub fn now_holding(&mut self, header: HeaderId) {
        (self.holding, self.silent) = (Some(header.tag()), false);
        for question in [self.beating.clone(), std::mem::take(&mut self.held)].concat() {
            self.enqueue(question);
        }
    }

    pub fn fall_silent(&mut self) {
        *self = Self { silent: true, ..Self::default() };
    }

    pub fn tick(&mut self, now: Time) {
        if self.beat_at.is_none_or(|at| at > now) {
            return;
        }
        self.beating.retain(|question| now < question.since + BEATS_LAST + ROUND_TRIP_MAX);
        self.beat_at = (!self.beating.is_empty()).then(|| now + BEAT);
        // If the last beat has not left yet, another would only queue behind it.
        if self.urgent.len() < POLLS_HELD_MAX {
            self.urgent.extend(&self.beating);
        }
    }

    fn enqueue(&mut self, question: Question) {
        let is_urgent = question.from_committee || self.holding != Some(question.poll.header);
        if is_urgent { &mut self.urgent } else { &mut self.others }.push_back(question);
    }

    /// Every "no", and every answer to the committee.
    pub fn next_urgent(&mut self, now: Time) -> Option<Addressed> {
        self.urgent.pop_front().map(|question| self.answer(now, question))
    }

    pub fn next_message(&mut self, now: Time) -> Option<Addressed> {
        self.others.pop_front().map(|question| self.answer(now, question))
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.beat_at
    }

    fn answer(&self, now: Time, Question { asker, poll, since, .. }: Question) -> Addressed {
        let age_ms = now.since(since).as_millis().try_into().unwrap_or(u16::MAX);
        let holds = self.holding == Some(poll.header);
        (asker, Message::Status(Status { slot: poll.slot, nonce: poll.nonce, holds, age_ms }))
    }
}
