//! A node whose data is always first, and always wrong.
//!
//! Every fake is well-formed and of the right size, so it takes its room on the downlink and its
//! check. Half are garbage and half are genuine, but of another place or slot. A fake piece goes
//! out under the index of the real one, in the hope of being taken for it.

use bytes::Bytes;
use larkspur_grid::{Axis, CELL_BYTES, Context, LineId, Shape, page_count};
use larkspur_protocol::{Custody, Party};
use larkspur_wire::{Cells, Fetch, Hop, Message, Page, Piece, Poll, SlimPiece};

use super::attacker::{Attacker, is_unasked_data};
use super::strategy::Strategy;
use crate::rng::SeededRng;

/// The most fakes sent in answer to one request. More would only crowd out this node's other
/// answers.
const ANSWERS_MAX: u16 = 8;

#[derive(Default)]
pub(super) struct Corrupt {
    /// The latest genuine data that this node has been sent, which it passes off as other data.
    piece: Option<Piece>,
    page: Option<Page>,
    /// The node's columns of this slot or, until it has those, of the slot before.
    columns: Option<Custody>,
}

impl Strategy for Corrupt {
    fn hear(&mut self, attacker: &mut Attacker, from: Party, message: Message) -> Option<Message> {
        let fakes: Vec<_> = match message {
            Message::Ask { slot, position, count } => {
                let columns = (position.column.0..)
                    .take(count.into())
                    .map(|it| LineId::new(Axis::Column, it));
                columns
                    .map(|column| self.cells(attacker, slot, column, position.row.0, 1))
                    .collect()
            }
            Message::Fetch(fetch) if fetch.bare => spoilers(&mut attacker.memory.rng, fetch),
            Message::Fetch(Fetch { slot, line, first, count, .. }) => {
                let pairs = (first & !1..first.saturating_add(count)).step_by(2);
                let pairs = pairs.take(ANSWERS_MAX.into());
                pairs.map(|first| self.cells(attacker, slot, line, first, 2)).collect()
            }
            Message::Repair { wanted, .. } | Message::RepairWindow { wanted, .. } => {
                self.pieces(attacker, wanted.min(ANSWERS_MAX))
            }
            Message::FetchPages { count, .. } => self.pages(attacker, count.min(ANSWERS_MAX)),
            Message::Poll(Poll { slot, nonce, .. }) => vec![Message::Yes { slot, nonce: !nonce }],
            message => {
                self.remember(&message);
                return Some(message);
            }
        };
        fakes.into_iter().for_each(|fake| attacker.send(from, fake));
        None
    }

    fn say(&mut self, attacker: &mut Attacker, _: Party, message: Message) -> Option<Message> {
        let rng = &mut attacker.memory.rng;
        match &message {
            Message::Piece(real) if is_unasked_data(&message) => {
                Some(fake_piece(rng, real, real.strand(), self.piece.as_ref()))
            }
            Message::Page(real) if is_unasked_data(&message) => {
                Some(fake_page(rng, &attacker.current.context, real, real.index()))
            }
            Message::Slim(real) => {
                let proven = flipped(rng, &real.proven).into();
                Some(Message::Slim(SlimPiece { proven, ..real.clone() }))
            }
            Message::Done { .. } => None,
            &Message::Vouch { slot, question, header } => {
                Some(Message::Vouch { slot, question, header: header.map(|byte| !byte) })
            }
            _ => Some(message),
        }
    }

    fn uses_strands(&self) -> bool {
        true
    }
}

impl Corrupt {
    fn remember(&mut self, message: &Message) {
        match message {
            Message::Piece(piece) => self.piece = Some(piece.clone()),
            Message::Page(page) => self.page = Some(page.clone()),
            _ => {}
        }
    }

    fn cells(
        &mut self,
        attacker: &mut Attacker,
        slot: u64,
        line: LineId,
        first: u16,
        count: u8,
    ) -> Message {
        self.columns = attacker.current.columns.clone().or(self.columns.take());
        let length = attacker.memory.population.blob_len(slot);
        let (shape, rng) =
            (Shape::new(attacker.env.network().side, length), &mut attacker.memory.rng);
        let proven = match self.columns.as_ref().filter(|_| rng.chance(0.5)) {
            Some(held) => rng.pick(&held.lines).prove(first ^ 2, count.into()),
            None => vec![rng.bits() as u8; shape.proven_cells_bytes(line.axis(), count.into())],
        };
        Message::Cells(Cells { slot, line, first, count, proven: Bytes::from(proven) })
    }

    /// Fake pieces that claim strands which are yet to come, so that the asker has to check a
    /// signature.
    fn pieces(&self, attacker: &mut Attacker, count: u16) -> Vec<Message> {
        let Some(real) = self.piece.as_ref().map(|it| it.with_hop(Hop::ToAsker)) else {
            return Vec::new();
        };
        let rng = &mut attacker.memory.rng;
        let fake = |_| {
            let strand = real.strand().wrapping_add(rng.within(1..256) as u16);
            fake_piece(rng, &real, strand, None)
        };
        (0..count).map(fake).collect()
    }

    fn pages(&self, attacker: &mut Attacker, count: u16) -> Vec<Message> {
        let Some(real) = self.page.as_ref().map(|it| it.with_hop(Hop::ToAsker)) else {
            return Vec::new();
        };
        let context = attacker.current.context;
        let shape = real.header(&context).commitment.shape(context.side);
        let (pages, rng) = (page_count(shape), &mut attacker.memory.rng);
        let fake = |_| {
            let index = rng.below(pages as u64) as u16;
            fake_page(rng, &context, &real, index)
        };
        (0..count).map(fake).collect()
    }
}

/// Wrong cells without a proof, which make the asker fetch its whole row in vain.
fn spoilers(rng: &mut SeededRng, Fetch { slot, line, first, count, .. }: Fetch) -> Vec<Message> {
    let proven = Bytes::from(vec![rng.bits() as u8; 2 * CELL_BYTES]);
    let pairs = (first..first.saturating_add(count)).step_by(2).take(ANSWERS_MAX.into());
    let spoiler = |first| Cells { slot, line, first, count: 2, proven: proven.clone() };
    pairs.map(spoiler).map(Message::Cells).collect()
}

/// A piece that goes where `real` would, with a flipped bit, or with the contents of `other`.
fn fake_piece(rng: &mut SeededRng, real: &Piece, strand: u16, other: Option<&Piece>) -> Message {
    let other = other.filter(|other| other.strand() != strand && rng.chance(0.5));
    let (proof, proven) = match other {
        Some(other) => (other.proof(), other.proven().to_vec()),
        None => (real.proof(), flipped(rng, real.proven())),
    };
    Message::Piece(Piece::new(
        real.hop(),
        real.slot(),
        real.used_rows(),
        (strand, real.lane()),
        &proof,
        &proven,
    ))
}

/// A page with a flipped bit, or one whose header would be an equivocation if it were signed.
fn fake_page(rng: &mut SeededRng, context: &Context, real: &Page, index: u16) -> Message {
    let (mut header, mut proven) = (real.header(context), real.proven().to_vec());
    match rng.chance(0.5) {
        true => header.commitment.lines_root[0] ^= rng.within(1..256) as u8,
        false => proven = flipped(rng, &proven),
    }
    Message::Page(Page::new(real.hop(), real.slot(), index, &header, &proven))
}

fn flipped(rng: &mut SeededRng, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    let place = rng.below(bytes.len() as u64) as usize;
    bytes.get_mut(place).into_iter().for_each(|byte| *byte ^= 1);
    bytes
}
