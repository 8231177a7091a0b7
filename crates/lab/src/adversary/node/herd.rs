//! Herding: a colluding distributor gives one piece to every honest custodian of its band at once,
//! and asks each to relay it. The band gains one piece, and spends an uplink's turn at every node.

use larkspur_protocol::Party;
use larkspur_wire::{Band, Hop, Message, Validator};
use rustc_hash::FxHashSet;

use super::attacker::Attacker;

/// One colluder's herding in one slot.
#[derive(Default)]
pub(super) struct Herder {
    /// The strand and lane of each piece that has been considered.
    seen: FxHashSet<(u16, u8)>,
}

impl Herder {
    /// Sees what the honest node within says, and herds a share of the pieces that it distributes
    /// to the bands of `focus`, which come with their honest custodians.
    pub fn see(
        &mut self,
        attacker: &mut Attacker,
        focus: &[(Band, Vec<Validator>)],
        message: &Message,
    ) {
        let Message::Piece(piece) = message else { return };
        let is_first =
            piece.hop() == Hop::ToRelay && self.seen.insert((piece.strand(), piece.lane()));
        if !is_first || !attacker.memory.rng.chance(attacker.memory.group.herd_share) {
            return;
        }
        let band = focus.iter().find(|(band, _)| band.lanes().contains(&piece.lane()));
        for &custodian in band.into_iter().flat_map(|(_, custodians)| custodians) {
            attacker.send(Party::Peer(custodian), message.clone());
        }
    }
}
