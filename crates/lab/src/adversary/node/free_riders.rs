//! Strategies that serve nothing, and differ in what they claim: `silent`, `liar` and `turncoat`.
//!
//! None passes on a page: the manifest is as necessary as the cells.

use std::time::Duration;

use larkspur_protocol::Party;
use larkspur_wire::{Declined, Fetch, Header, Message, Poll};

use super::attacker::{Attacker, is_claim, is_question, is_request_for_data, is_unasked_data};
use super::strategy::Strategy;
use crate::scenario::Claims;

/// The earliest time at which to say "done". The builder would not count one that came before it
/// had begun.
pub(super) const BOAST_DELAY: Duration = Duration::from_millis(50);

/// The `silent` strategy, which sends nothing.
pub(super) struct Silent;

impl Strategy for Silent {
    fn hear(&mut self, _: &mut Attacker, _: Party, message: Message) -> Option<Message> {
        Some(message)
    }

    fn say(&mut self, _: &mut Attacker, _: Party, _: Message) -> Option<Message> {
        None
    }
}

/// The `liar` strategy, which claims to hold its lines as the group's `claims` key says.
pub(super) struct Liar;

impl Strategy for Liar {
    fn begin(&mut self, attacker: &mut Attacker) {
        if attacker.memory.group.claims == Claims::Early && attacker.mistreats(attacker.builder()) {
            let done = Message::Done { slot: attacker.slot() };
            attacker.send_at(attacker.current.info.start + BOAST_DELAY, attacker.builder(), done);
        }
    }

    fn see_header(&mut self, attacker: &mut Attacker, header: &Header) {
        if attacker.memory.group.claims != Claims::Early {
            return;
        }
        for (listener, vouch) in attacker.vouches(header) {
            if attacker.mistreats(Party::Peer(listener)) {
                attacker.send(Party::Peer(listener), vouch);
            }
        }
    }

    fn hear(&mut self, attacker: &mut Attacker, from: Party, message: Message) -> Option<Message> {
        // "Busy" keeps an asker coming back, with requests that could have gone to honest nodes.
        if let Message::Fetch(Fetch { slot, .. }) | Message::FetchPages { slot, .. } = message {
            attacker.send(from, Message::Decline { slot, reason: Declined::Busy });
        }
        match (message, attacker.memory.group.claims) {
            (Message::Poll(Poll { slot, nonce, .. }), Claims::Early) => {
                attacker.send(from, Message::Yes { slot, nonce });
                None
            }
            (message, Claims::Never) if is_question(&message) => None,
            (message, _) => (!is_request_for_data(&message)).then_some(message),
        }
    }

    fn say(&mut self, attacker: &mut Attacker, _: Party, message: Message) -> Option<Message> {
        match (message, attacker.memory.group.claims) {
            (message, Claims::Early | Claims::Never) if is_claim(&message) => None,
            (Message::Done { .. }, Claims::Never) => None,
            (message, _) => (!is_unasked_data(&message)).then_some(message),
        }
    }
}

/// The `turncoat` strategy, which takes what its mates give, and never says "yes" or "done".
pub(super) struct Turncoat;

impl Strategy for Turncoat {
    fn hear(&mut self, _: &mut Attacker, _: Party, message: Message) -> Option<Message> {
        (!is_request_for_data(&message)).then_some(message)
    }

    fn say(&mut self, _: &mut Attacker, _: Party, message: Message) -> Option<Message> {
        match message {
            Message::Yes { .. } | Message::Vouch { .. } | Message::Done { .. } => None,
            message => (!is_unasked_data(&message)).then_some(message),
        }
    }
}
