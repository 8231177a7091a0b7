//! Favouritism: relaying to every mate but the committee's honest members and a few more.
//!
//! An honest relay that is asked later has had the piece already, and sees no reason to pass it on.
//! Colluders that also distribute their own strands give those only to each other, so the favoured
//! finish early and stop relaying, and the builder may stop too. The rest are left to repair.

use larkspur_protocol::Party;
use larkspur_wire::Message;

use super::attacker::{Attacker, is_relayed};
use crate::rng::mix;

/// Whom colluders leave out in one slot.
pub(super) struct Favouritism {
    /// The seed that chooses the few others who are left out. It is the same for all colluders.
    salt: u64,
}

impl Favouritism {
    pub fn new(attacker: &Attacker) -> Self {
        Self { salt: attacker.memory.population.rng("starved", attacker.slot()).bits() }
    }

    /// Whether `message` is to be sent, or `None` if favouritism does not apply to it.
    pub fn decide(&self, attacker: &Attacker, to: Party, message: &Message) -> Option<bool> {
        let Party::Peer(peer) = to else { return None };
        if !is_relayed(message) {
            return (matches!(message, Message::Piece(_) | Message::Slim(_))
                && attacker.is_honest(peer))
            .then_some(false);
        }
        let draw = mix(self.salt ^ u64::from(peer.0)) as f64 / u64::MAX as f64;
        let is_skipped = attacker.is_member(to) || draw < attacker.memory.group.skip_share;
        Some(!is_skipped || !attacker.is_honest(peer))
    }
}
