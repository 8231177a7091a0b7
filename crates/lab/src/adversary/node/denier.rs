//! A node that acts as if it had never been seeded: it serves nothing, and never says "yes".
//!
//! No message denies a live slot's blob, so it sends honest nodes a steady noise instead.

use std::time::Duration;

use larkspur_protocol::Party;
use larkspur_verdict::Class;
use larkspur_wire::{Message, Time, Validator};

use super::attacker::{Attacker, pestered_from};
use super::strategy::Strategy;

/// The time between two of its messages to one node.
const REPEATS_AFTER: Duration = Duration::from_millis(320);

#[derive(Default)]
pub(super) struct Denier {
    rounds: Vec<Round>,
}

/// A denier's progress through one class of nodes, to which it sends noise in turn.
struct Round {
    targets: std::iter::Cycle<std::vec::IntoIter<Validator>>,
    gap: Duration,
    due: Time,
    until: Time,
}

impl Round {
    /// The round of its targets in one class, unless there are none.
    fn new(attacker: &mut Attacker, class: Class) -> Option<Self> {
        let info = &attacker.current.info;
        let (due, until) = (info.start + pestered_from(class), info.deadline());
        let targets = attacker.pestered(class);
        let gap = REPEATS_AFTER.checked_div(targets.len() as u32)?;
        let targets = attacker.memory.rng.choose(targets, usize::MAX).into_iter().cycle();
        Some(Self { targets, gap, due, until })
    }
}

impl Strategy for Denier {
    fn begin(&mut self, attacker: &mut Attacker) {
        let classes = [Class::Member, Class::Other].into_iter();
        self.rounds = classes.filter_map(|class| Round::new(attacker, class)).collect();
    }

    fn volunteer(&mut self, attacker: &mut Attacker) -> Option<(Party, Message)> {
        let now = attacker.env.now();
        self.rounds.retain(|round| now < round.until);
        let round = self.rounds.iter_mut().find(|round| round.due <= now)?;
        round.due = round.due + round.gap;
        Some((Party::Peer(round.targets.next()?), attacker.noise()))
    }

    fn wake_at(&self) -> Option<Time> {
        self.rounds.iter().map(|round| round.due).min()
    }
}
