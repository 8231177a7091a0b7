//! Herding: a colluding distributor gives one piece to many honest custodians of its band, and asks
//! each to relay it. The band gains one piece, and spends an uplink's turn at every such node.
//!
//! A relay waits in proportion to its round. But the distributor knows the rounds too, so it can
//! serve the late ones first, and have all of them relay *in step*.

use std::time::Duration;

use larkspur_protocol::Party;
use larkspur_protocol::tuning::stream::ROUND_WAIT;
use larkspur_wire::{Band, Hop, Message, Piece, ROUNDS_ACCEPTED, Validator, digest};
use rustc_hash::FxHashSet;

use super::attacker::{Attacker, SlotState};

/// The time that is allowed for a piece's flight to the farthest relay.
const FLIGHT_MAX: Duration = Duration::from_millis(150);

/// One colluder's herding in one slot.
#[derive(Default)]
pub(super) struct Herder {
    /// The strand and lane of each piece that has been considered.
    seen: FxHashSet<(u16, u16)>,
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
        let Some((band, custodians)) = band else { return };
        let (now, rounds) = (attacker.env.now(), attacker.memory.group.herd_rounds);
        let last = rounds.min(ROUNDS_ACCEPTED).checked_sub(1);
        for &custodian in custodians {
            let leaves_at = last.map_or(Some(now), |last| {
                let ahead = last.checked_sub(round_of(attacker, *band, custodian, piece)?)?;
                Some(now + FLIGHT_MAX + ROUND_WAIT * ahead as u32 - attacker.flight_to(custodian))
            });
            if let Some(at) = leaves_at {
                attacker.send_at(at, Party::Peer(custodian), message.clone());
            }
        }
    }
}

/// The round in which `custodian` takes itself to be asked for `piece`, by `spec/seeding.md`.
fn round_of(attacker: &Attacker, band: Band, custodian: Validator, piece: &Piece) -> Option<usize> {
    let SlotState { info, context, .. } = attacker.current;
    let secret = attacker.env.shared_secret(info.slot, custodian)?;
    let seat = digest("larkspur seat v1", &[&secret, &context.randomness]);
    let start = u32::from(piece.strand()) * 257 + u32::from(piece.lane());
    let distance =
        u32::from_le_bytes(*seat.first_chunk()?).wrapping_sub(start.wrapping_mul(0x9e37_79b9));
    let crowd = attacker.env.custodians(context, &info.validators).crowd(band, custodian);
    Some(((u64::from(distance) * crowd as u64) >> u32::BITS) as usize)
}
