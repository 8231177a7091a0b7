//! Sending what a [`Witness`] must say: going round its listeners, and answering polls.

use std::collections::VecDeque;

use larkspur_verdict::{Class, Standing, Start, Witness, Word};
use larkspur_wire::{Header, HeaderTag, Message, Poll, SlotInfo, Time, Validator};
use rand::seq::SliceRandom;

use super::pace::Pace;
use super::{class_of, lot};
use crate::endpoint::Env;
use crate::machine::Op;
use crate::node::context::Addressed;
use crate::node::timers::{Timer, Timers};

/// A header that this node vouches for, with the short form by which polls name it.
pub(super) type Vouched = (HeaderTag, Header);

/// This node as the witness of one class of listeners.
pub(super) struct Speaker {
    class: Class,
    witness: Witness,
    /// The timer of its turns.
    turns: Timer,
    /// Its listeners in a secret order, the next first, and the pace at which it goes round them.
    /// They are drawn only when it first has something to say unasked.
    round: Option<(VecDeque<Validator>, Pace)>,
}

impl Speaker {
    pub fn new(class: Class, info: &SlotInfo, start: Start, timers: &Timers) -> Self {
        let (validators, members) = (info.validators.len() as u32, info.committee.len() as u32);
        let witness = Witness::new(class, validators, members, start);
        let (beginning, turns) = match class {
            Class::Member => (Timer::SpeakToMembers, Timer::NextMember),
            Class::Other => (Timer::SpeakToOthers, Timer::NextOther),
        };
        timers.set(beginning, Time::from(witness.speaks_from()));
        Self { class, turns, witness, round: None }
    }

    /// Whether `poll` is one that this node owes an answer to.
    pub fn admits(&mut self, env: &Env, info: &SlotInfo, from: Validator, poll: &Poll) -> bool {
        let timetable = *self.witness.timetable();
        let is_listener =
            || lot(env, info, env.me().validator, from).is_some_and(|it| timetable.pairs(it));
        self.witness.admits(from.0, poll.question, is_listener)
    }

    /// What it says unasked to the listener whose turn it is, if it has anything to say and one is due.
    pub fn next_unasked(
        &mut self,
        env: &mut Env,
        info: &SlotInfo,
        timers: &Timers,
        standing: Standing<&Vouched>,
    ) -> Option<Addressed> {
        let full_at = env.downlink().full_at().map(Into::into);
        let word = self.witness.unasked(standing, env.now().into(), full_at)?;
        if self.round.is_none() {
            let listeners = self.draw_listeners(env, info);
            let gap = self.witness.timetable().window / listeners.len().max(1) as u32;
            self.round = Some((listeners, Pace::new(self.turns, gap, env.now())));
        }
        let (listeners, pace) =
            self.round.as_mut().filter(|(listeners, _)| !listeners.is_empty())?;
        while pace.take_turn(env.now(), timers) {
            let listener = listeners[0];
            listeners.rotate_left(1);
            if env.view().is_validated(listener) {
                return Some((listener, message(info.slot, word, 0)));
            }
        }
        None
    }

    fn draw_listeners(&self, env: &mut Env, info: &SlotInfo) -> VecDeque<Validator> {
        let (me, timetable) = (env.me().validator, self.witness.timetable());
        let mut listeners = info.validators.numbers().to_vec();
        listeners.retain(|&peer| peer != me && class_of(info, peer) == self.class);
        env.work.add(Op::DrawLot, listeners.len());
        listeners.retain(|&peer| lot(env, info, me, peer).is_some_and(|it| timetable.pairs(it)));
        listeners.shrink_to_fit();
        listeners.shuffle(&mut env.rng);
        listeners.into()
    }
}

/// Polls that have been admitted, in the order in which they came.
#[derive(Default)]
pub(super) struct Answers {
    /// Those that have had no answer at all.
    new: VecDeque<(Validator, Poll)>,
    /// Those that wait for this node to hold what they ask about.
    kept: VecDeque<(Validator, Poll)>,
}

impl Answers {
    pub fn push(&mut self, from: Validator, poll: Poll) {
        self.new.push_back((from, poll));
    }

    /// The next answer that a node with this `standing` owes.
    pub fn next(&mut self, standing: Standing<&Vouched>) -> Option<Addressed> {
        let lacks = standing == Standing::Lacks;
        loop {
            let kept = self.kept.pop_front_if(|_| !lacks);
            let (from, poll) = kept.or_else(|| self.new.pop_front())?;
            self.kept.extend(lacks.then_some((from, poll)));
            if let Some(word) = standing.answer(poll.question, |(tag, _)| *tag == poll.header) {
                return Some((from, message(poll.slot, word, poll.nonce)));
            }
        }
    }
}

fn message(slot: u64, word: Word<&Vouched>, nonce: u32) -> Message {
    match word {
        Word::NotYet => Message::NotYet { slot },
        Word::Yes => Message::Yes { slot, nonce },
        Word::Shows((_, header)) => Message::Header { slot, header: Box::new(*header) },
    }
}
