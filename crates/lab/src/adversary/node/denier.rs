//! A node that says "not yet" whatever it holds.
//!
//! A listener counts each of its witnesses once in a window, so a denier speaks to each of its
//! listeners a little more often than that, from when they begin to listen.

use std::time::Duration;

use larkspur_protocol::Party;
use larkspur_verdict::{Class, WINDOW};
use larkspur_wire::{Message, Time, Validator};

use super::attacker::{Attacker, listens_from};
use super::strategy::Strategy;

/// The part of a window after which it speaks to a listener again, with room for jitter.
const REPEATS_AFTER: f64 = 0.8;

#[derive(Default)]
pub(super) struct Denier {
    rounds: Vec<Round>,
}

/// A denier's progress through one class of listeners, which it tells "not yet" in turn.
struct Round {
    listeners: std::iter::Cycle<std::vec::IntoIter<Validator>>,
    gap: Duration,
    due: Time,
    until: Time,
}

impl Round {
    /// The round of its honest listeners in one class, unless there are none.
    fn new(attacker: &mut Attacker, class: Class) -> Option<Self> {
        let info = &attacker.current.info;
        let (due, until) = (info.start + listens_from(class), info.deadline());
        let listeners = attacker.listeners(class);
        let gap = WINDOW.mul_f64(REPEATS_AFTER).checked_div(listeners.len() as u32)?;
        let listeners = attacker.memory.rng.choose(listeners, usize::MAX).into_iter().cycle();
        Some(Self { listeners, gap, due, until })
    }
}

impl Strategy for Denier {
    fn begin(&mut self, attacker: &mut Attacker) {
        let classes = [Class::Member, Class::Other].into_iter();
        self.rounds = classes.filter_map(|class| Round::new(attacker, class)).collect();
    }

    fn volunteer(&mut self, attacker: &mut Attacker) -> Option<(Party, Message)> {
        let (now, slot) = (attacker.env.now(), attacker.slot());
        self.rounds.retain(|round| now < round.until);
        let round = self.rounds.iter_mut().find(|round| round.due <= now)?;
        round.due = round.due + round.gap;
        Some((Party::Peer(round.listeners.next()?), Message::NotYet { slot }))
    }

    fn wake_at(&self) -> Option<Time> {
        self.rounds.iter().map(|round| round.due).min()
    }
}
