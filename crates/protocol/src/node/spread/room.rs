//! A distributor's reports to the builder of how many strands it has room for.
//!
//! The first goes by the rate of the uplink. Later ones go by what has really left, so a link or a
//! thread that is slower than it was thought to be slows the builder down. Each also says how fast
//! the room grows, so a builder that hears no more of them carries on at full speed.
//!
//! Invariant: at most [`Room::TURNS`] are sent in a slot, and the last few are kept for "enough".

use std::time::Duration;

use larkspur_wire::{Message, Room, Time};

use super::straight::Straight;
use crate::endpoint::Env;
use crate::node::context::{Addressed, SlotContext};
use crate::tuning::straight::{PIECE_LINK_BITS, PIECES_PER_S_MAX, ROOM_BEFORE, ROOM_WINDOW};

/// The turns that are left for reports that the custodians have enough.
const TURNS_TO_REST: u8 = 4;

/// What this node has told the builder of its room.
#[derive(Default)]
pub(super) struct Reporter {
    last: Option<Room>,
    /// How many of the reports before the slot have been made.
    early: usize,
    /// When to look whether the room has changed, while strands are coming.
    look_at: Option<Time>,
    /// The strands of which a seed had come at the last report.
    taken: usize,
    unsent: Option<Room>,
}

impl Reporter {
    pub fn wake_at(&self, slot: &SlotContext) -> Option<Time> {
        let early = ROOM_BEFORE.get(self.early).map(|&before| slot.info.start - before);
        Time::earliest([early, self.look_at])
    }

    /// Begins the reports within the slot, because its blob goes straight.
    pub fn begin(&mut self, now: Time, slot: &SlotContext) {
        if now < slot.info.deadline() {
            self.look_at.get_or_insert(now + look_gap(slot));
        }
    }

    /// Makes a report if one is due. Seeds of so many strands have been `taken`, and `rests` says
    /// whether every custodian that works has enough.
    pub fn tick(
        &mut self,
        env: &Env,
        slot: &SlotContext,
        straight: &Straight,
        (taken, rests): (usize, impl FnOnce() -> bool),
    ) {
        let now = env.now();
        if self.wake_at(slot).is_none_or(|at| now < at) {
            return;
        }
        let early = ROOM_BEFORE.iter().filter(|&&before| slot.info.start - before <= now).count();
        let is_early = std::mem::replace(&mut self.early, early) < early;
        self.look_at = self.look_at.map(|_| now + look_gap(slot));
        self.look_at.take_if(|at| *at > slot.info.deadline());

        let pieces_per_s = (env.link().up_bits_per_s / PIECE_LINK_BITS).clamp(1, PIECES_PER_S_MAX);
        let pieces = straight.strand_pieces().max(1) as u64;
        let gap_us = (1_000_000 * pieces / pieces_per_s).clamp(1, u32::MAX.into());
        let window = (ROOM_WINDOW.as_micros() as u64).div_ceil(gap_us) as usize;
        let (strands, gap_us, turns) = match rests() {
            true => (0, 0, Room::TURNS),
            false => {
                let strands = taken.saturating_sub(straight.backlog()) + window;
                (strands.min(u16::MAX.into()) as u16, gap_us as u32, Room::TURNS - TURNS_TO_REST)
            }
        };
        // Strands that come to a distributor at rest show that its report was lost.
        let is_missed = gap_us == 0 && std::mem::replace(&mut self.taken, taken) < taken;
        let is_news = self.last.is_none_or(|last| (last.strands, last.gap_us) != (strands, gap_us));
        let turn = self.last.map_or(0, |last| last.turn + 1);
        if (is_early || is_news || is_missed) && turn < turns {
            self.last = Some(Room { slot: slot.info.slot, turn, strands, gap_us });
            self.unsent = self.last;
        }
    }

    pub fn next_message(&mut self, slot: &SlotContext) -> Option<Addressed> {
        Some((slot.info.builder.validator, Message::Room(self.unsent.take()?)))
    }
}

/// The time between two looks, at which the turns last until the deadline.
fn look_gap(slot: &SlotContext) -> Duration {
    slot.info.timing.deadline() / u32::from(Room::TURNS - 2 * TURNS_TO_REST)
}
