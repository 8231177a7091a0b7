//! All that a builder signs for one blob, for a story to hand out as it likes.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_grid::{
    Grid, LineId, Pages, Position, StrandEncoder, StrandLayout, page_count, pages_needed,
};
use larkspur_wire::seeding::{self, ProvenStrand};
use larkspur_wire::{BATCH_STRANDS, Band, Cells, Header, HeaderId, Hop, Message, Page, Validator};

use super::{Population, Who};

/// The node that every strand names as its distributor.
pub const DISTRIBUTOR: Who = 1;

/// A blob that uses half of the smallest grid's rows, and differs for each `flavour`.
pub fn blob(flavour: u8) -> Bytes {
    let mut bytes = vec![0; 15_000];
    blake3::Hasher::new().update(&[flavour]).finalize_xof().fill(&mut bytes);
    bytes.into()
}

pub struct Fixtures {
    pub slot: u64,
    pub grid: Arc<Grid>,
    pub header: Header,
    pub id: HeaderId,
    pub layout: StrandLayout,
    /// The first few batches.
    pub strands: Vec<ProvenStrand>,
    pages: Pages,
}

impl Fixtures {
    pub fn new(population: &Population, slot: u64, blob: &[u8]) -> Self {
        Self::committed_to(population, blob, Grid::commit(population.context(slot), blob).unwrap())
    }

    /// The strands of `blob`, under a header that commits to `grid`.
    pub fn committed_to(population: &Population, blob: &[u8], grid: Grid) -> Self {
        let (keys, context) = (&*population.keys[population.builder], *grid.manifest().context());
        let header = Header::sign(keys, &context, *grid.manifest().commitment());
        let layout = seeding::layout(&context, context.side.used_rows(blob.len())).unwrap();
        let encoder = StrandEncoder::new(layout, blob);
        let named = [Validator(DISTRIBUTOR as u32); BATCH_STRANDS];
        let strands =
            (0..2).flat_map(|at| seeding::make_batch(keys, &context, &encoder, at, &named));
        Self {
            slot: context.slot,
            header,
            id: header.id(&context),
            layout,
            strands: strands.collect(),
            pages: Pages::new(grid.manifest()),
            grid: Arc::new(grid),
        }
    }

    /// A page. The index wraps round.
    pub fn page(&self, index: usize, hop: Hop) -> Message {
        let index = (index % page_count(self.layout.shape())) as u16;
        Message::Page(Page::new(hop, self.slot, index, &self.header, &self.pages.page(index)))
    }

    /// Just enough pages for the manifest.
    pub fn manifest(&self) -> impl Iterator<Item = Message> {
        (0..pages_needed(self.layout.shape())).map(|index| self.page(index, Hop::ToMate))
    }

    /// The piece of a strand for a band of one lane. The index wraps round.
    pub fn piece(&self, band: Band, strand: usize, hop: Hop) -> Message {
        Message::Piece(self.strands[strand % self.strands.len()].piece(band.lanes().start, hop))
    }

    /// Just enough pieces for a band.
    pub fn columns(&self, band: Band) -> impl Iterator<Item = Message> {
        (0..self.layout.needed()).map(move |strand| self.piece(band, strand, Hop::ToMate))
    }

    /// One cell, or a pair, proven in `line`.
    pub fn cells(&self, line: LineId, first: u16, count: u8) -> Message {
        let proven = self.grid.line(line).prove(first, count.into()).into();
        Message::Cells(Cells { slot: self.slot, line, first, count, proven })
    }

    /// The answer to a request for a sample.
    pub fn sample(&self, position: Position) -> Message {
        self.cells(LineId::Column(position.column), position.row.0, 1)
    }
}
