//! Converts the protocol's values to their form in the records.

use larkspur_grid::{CELL_BYTES, Column, Grid, Position, Row, Side};
use larkspur_protocol::Publication;
use larkspur_rollup::bundle::is_bundle;
use larkspur_wire::{HeaderId, Vote};

use super::{Answer, Committed, Digest, Ground, Tag, Verdict};

/// The number by which the records know a cell's position.
pub fn position(side: Side, Position { row, column }: Position) -> u32 {
    u32::from(column.0) * side.get() as u32 + u32::from(row.0)
}

impl From<HeaderId> for Digest {
    fn from(id: HeaderId) -> Self {
        Self::from_hash(&id.0)
    }
}

impl From<&larkspur_wire::Verdict> for Verdict {
    fn from(verdict: &larkspur_wire::Verdict) -> Self {
        if verdict.is_available() {
            Self { answer: Answer::Available, commitment: verdict.header.map(Digest::from) }
        } else {
            Self { answer: Answer::Unavailable, commitment: None }
        }
    }
}

impl Ground {
    /// The record of `ground`, unless it is one on which no node may pass.
    pub fn of(ground: larkspur_wire::Ground) -> Option<Self> {
        match ground {
            larkspur_wire::Ground::Held => Some(Self::Held),
            larkspur_wire::Ground::Counted => Some(Self::Counted),
            larkspur_wire::Ground::Silence => None,
        }
    }
}

impl From<&Vote> for Verdict {
    fn from(vote: &Vote) -> Self {
        Self { answer: Answer::Available, commitment: vote.available.map(Digest::from) }
    }
}

impl Committed {
    /// Records what a builder published. A blob that the builder was not `given` is read off its
    /// grid.
    pub fn of(Publication { header, grid }: &Publication, given: Option<&[u8]>) -> Self {
        let context = grid.manifest().context();
        let side = context.side.columns() as u16;
        Self {
            commitment: header.id(context).into(),
            blob: given.map_or_else(|| Digest::of(&blob_in(grid)), Digest::of),
            parts: given
                .filter(|blob| is_bundle(blob))
                .map_or_else(Vec::new, |it| parts(it, context.side)),
            grid: (0..side).flat_map(|column| cells(grid, column)).map(Tag::of).collect(),
        }
    }
}

fn parts(blob: &[u8], side: Side) -> Vec<(u64, Digest)> {
    let length = side.data_columns() * CELL_BYTES;
    (0..).step_by(length).zip(blob.chunks(length).map(Digest::of)).collect()
}

fn cells(grid: &Grid, column: u16) -> impl Iterator<Item = &[u8]> {
    let rows = 0..grid.manifest().context().side.get() as u16;
    rows.map(move |row| grid.cell(Position { row: Row(row), column: Column(column) }))
}

fn blob_in(grid: &Grid) -> Vec<u8> {
    let (layout, side) = (grid.manifest().layout(), grid.manifest().context().side);
    let mut blob = Vec::with_capacity(layout.length());
    for column in 0..side.data_columns() as u16 {
        blob.extend(cells(grid, column).flatten().take(layout.blob_range(Column(column)).len()));
    }
    blob
}
