//! Strategies that relay real data, but only where that does harm: `boycott` and `incite`.
//!
//! In the roll call they are turncoats.

use larkspur_protocol::Party;
use larkspur_wire::{Band, Hop, Message};
use rustc_hash::FxHashSet;

use super::attacker::Attacker;
use super::free_riders::{BOAST_DELAY, Turncoat};
use super::strategy::Strategy;

/// Works well for all column bands but the weakest few, and says "done" with the rest.
///
/// The other bands finish early and ease off, and so may the builder. Nearly every node has a
/// sample in a band that is left behind.
#[derive(Default)]
pub(super) struct Boycott {
    starved: Vec<Band>,
}

impl Strategy for Boycott {
    fn begin(&mut self, attacker: &mut Attacker) {
        let weakest = attacker.weakest_bands(attacker.memory.group.starve_share);
        self.starved = weakest.into_iter().map(|(band, _)| band).collect();
        if self.starved.contains(&attacker.current.band) && attacker.mistreats(attacker.builder()) {
            let done = Message::Done { slot: attacker.slot() };
            attacker.send_at(attacker.current.info.start + BOAST_DELAY, attacker.builder(), done);
        }
    }

    fn hear(&mut self, attacker: &mut Attacker, from: Party, message: Message) -> Option<Message> {
        Turncoat.hear(attacker, from, message)
    }

    fn say(&mut self, attacker: &mut Attacker, to: Party, message: Message) -> Option<Message> {
        match (&message, to) {
            (Message::Piece(_) | Message::Slim(_), Party::Peer(peer)) => {
                attacker.band_of(peer).filter(|band| !self.starved.contains(band)).map(|_| message)
            }
            (Message::Done { .. }, _) => Some(message),
            _ => Turncoat.say(attacker, to, message),
        }
    }

    fn uses_strands(&self) -> bool {
        true
    }
}

/// Tells honest mates that each is the relay of a piece, so that all of them relay it.
#[derive(Default)]
pub(super) struct Incitement {
    mates: FxHashSet<Party>,
}

impl Strategy for Incitement {
    fn begin(&mut self, attacker: &mut Attacker) {
        self.mates = attacker
            .current
            .kept
            .iter()
            .flat_map(|band| attacker.honest_mates(band))
            .map(Party::Peer)
            .collect();
    }

    fn hear(&mut self, attacker: &mut Attacker, from: Party, message: Message) -> Option<Message> {
        Turncoat.hear(attacker, from, message)
    }

    fn say(&mut self, attacker: &mut Attacker, to: Party, message: Message) -> Option<Message> {
        let is_incited = self.mates.contains(&to);
        match &message {
            Message::Piece(piece) if is_incited => {
                Some(Message::Piece(piece.with_hop(Hop::ToRelay)))
            }
            Message::Page(page) if is_incited && page.hop() == Hop::ToMate => {
                Some(Message::Page(page.with_hop(Hop::ToRelay)))
            }
            _ => Turncoat.say(attacker, to, message),
        }
    }
}
