//! Sending what a [`Witness`] must say, by going round its listeners.

use std::collections::VecDeque;

use larkspur_verdict::{Class, Standing, Start, Timetable, WINDOW, Witness};
use larkspur_wire::{HeaderTag, Message, SlotInfo, Time, Validator};
use rand::seq::SliceRandom;

use super::is_listener;
use crate::endpoint::Env;
use crate::machine::Op;
use crate::node::context::Addressed;
use crate::node::roll_call::class_of;
use crate::node::roll_call::pace::Pace;
use crate::node::timers::{Timer, Timers};
use crate::tuning::roll_call::STEP;

/// This node as the witness of one class of listeners.
pub(super) struct Speaker {
    class: Class,
    pub witness: Witness<HeaderTag>,
    /// The timer of its turns.
    turns: Timer,
    /// Its listeners in a secret order, the next first. A node that never speaks never draws them.
    /// If they are few, empty turns lie between them, so that each has a secret moment all the same.
    round: Option<(VecDeque<Option<Validator>>, Pace)>,
}

impl Speaker {
    pub fn new(class: Class, info: &SlotInfo, start: Start) -> Self {
        let witness = Witness::new(Timetable::new(class, info.validators.len() as u32), start);
        let turns = if class == Class::Member { Timer::NextMember } else { Timer::NextOther };
        Self { class, turns, witness, round: None }
    }

    /// What it says to the listener whose turn it is, if it has anything to say and one is due.
    pub fn next_word(
        &mut self,
        env: &mut Env,
        info: &SlotInfo,
        timers: &Timers,
    ) -> Option<Addressed> {
        let now = env.now();
        env.downlink().full_at().into_iter().for_each(|at| self.witness.link_was_full(at.into()));
        let speaks_at = self.witness.speaks_next(now.into()).map(Time::from);
        if speaks_at != Some(now) {
            timers.set(self.turns, speaks_at);
            return None;
        }
        if self.round.is_none() {
            let listeners = self.draw_listeners(env, info);
            let gap = WINDOW / listeners.len() as u32;
            self.round = Some((listeners, Pace::new(self.turns, gap, now)));
        }
        let (listeners, pace) = self.round.as_mut()?;
        // The timer may still be set for a later lease.
        timers.set(self.turns, timers.get(self.turns).filter(|&at| at <= now + STEP));
        while pace.take_turn(now, timers) {
            let listener = listeners[0];
            listeners.rotate_left(1);
            if let Some(listener) = listener
                && let Some(word) = self.witness.word(listener.0, now.into())
                && env.view().is_validated(listener)
            {
                return Some((listener, message(info.slot, word)));
            }
        }
        None
    }

    fn draw_listeners(&self, env: &mut Env, info: &SlotInfo) -> VecDeque<Option<Validator>> {
        let mut listeners = info.validators.numbers().to_vec();
        listeners.retain(|&peer| peer != env.me().validator && class_of(info, peer) == self.class);
        env.work.add(Op::DrawLot, listeners.len());
        listeners.retain(|&peer| is_listener(env, info, peer));
        let mut turns: Vec<_> = listeners.into_iter().map(Some).collect();
        turns.resize(turns.len().max(WINDOW.div_duration_f64(STEP) as usize), None);
        turns.shuffle(&mut env.rng);
        turns.into()
    }
}

fn message(slot: u64, word: Standing<HeaderTag>) -> Message {
    match word {
        Standing::Holds(header) => Message::Holds { slot, header },
        _ => Message::NotYet { slot },
    }
}
