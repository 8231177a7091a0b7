//! Decoys: a colluding distributor gives its pieces to the honest members of each band, and to nobody else.
//!
//! A member's own lane then fills early, with strands that no honest custodian has. It aims at any rule
//! by which a member takes its own lane to show what it can ask for.

use larkspur_protocol::Party;
use larkspur_wire::{Band, Hop, Message};
use rustc_hash::FxHashSet;

use super::attacker::{Attacker, SlotState};

/// One colluder's decoys in one slot.
#[derive(Default)]
pub(super) struct Decoys {
    /// The strand and lane of each piece that has been given.
    given: FxHashSet<(u16, u16)>,
}

impl Decoys {
    /// Sees what the honest node within says, and gives members each piece that it distributes.
    pub fn see(&mut self, attacker: &mut Attacker, message: &Message) {
        let Message::Piece(piece) = message else { return };
        if !attacker.memory.group.streams().decoys
            || piece.hop() != Hop::ToRelay
            || !self.given.insert((piece.strand(), piece.lane()))
        {
            return;
        }
        let SlotState { info, context, .. } = attacker.current;
        let custodians = attacker.env.custodians(context, &info.validators);
        for &peer in custodians.all(Band::of_lane(context, piece.lane())) {
            if info.in_committee(peer) && attacker.is_honest(peer) {
                // A piece that is marked as relayed is not passed on.
                attacker.send(Party::Peer(peer), Message::Piece(piece.with_hop(Hop::ToMate)));
            }
        }
    }
}
