//! The verified pairs of this node's column band.
//!
//! With tiles a pair lies in a row, across both columns of the band. With PANDAS it lies in one
//! column. Either way it has one *place* in the bitmaps that mates exchange.

use std::time::Duration;

use larkspur_grid::{Axis, CELL_BYTES, LineId, Side, code};

use super::{has_bit, set_bit};
use crate::node::slot::Facts;
use crate::rival::{RIVAL, Seeding};
use crate::wire::Pair;
use crate::{Band, Env, Op, Time};

pub(in crate::node) struct ColumnStock {
    side: Side,
    band: Band,
    /// In order of arrival, each with its place.
    pairs: Vec<(Time, usize, Pair)>,
    have: Vec<u8>,
    /// The cells that each column lacks.
    lacking: Vec<usize>,
    completed_at: Option<Time>,
}

impl ColumnStock {
    pub fn new(facts: &Facts) -> Self {
        let (side, width) = (facts.context.side, usize::from(RIVAL.width));
        let (have, lacking) = (vec![0; width * side.half() / 8], vec![side.half(); width]);
        Self { side, band: facts.band, pairs: Vec::new(), have, lacking, completed_at: None }
    }

    /// The place of `pair`, if it belongs to this band.
    pub fn place(&self, pair: &Pair) -> Option<usize> {
        let position = pair.line.position(pair.first);
        let (row, column) = (usize::from(position.row.0), usize::from(position.column.0));
        if Band::of_line(LineId::Column(position.column)) != self.band || row >= self.side.get() {
            return None;
        }
        match (RIVAL.seeding, pair.line.axis()) {
            (Seeding::Tiles, Axis::Row) => Some(row),
            (Seeding::Pandas, Axis::Column) => {
                Some(column % self.lacking.len() * self.side.half() + row / 2)
            }
            _ => None,
        }
    }

    /// `pair` must have verified.
    pub fn insert(&mut self, now: Time, pair: &Pair) {
        let Some(place) = self.place(pair).filter(|&it| !has_bit(&self.have, it)) else { return };
        set_bit(&mut self.have, place);
        if self.completed_at.is_some() {
            return;
        }
        self.pairs.push((now, place, pair.clone()));
        for (column, _, _) in cells(pair) {
            self.lacking[column] = self.lacking[column].saturating_sub(1);
        }
        self.completed_at = (self.lacking() == 0).then_some(now);
    }

    /// The most cells that a column lacks.
    pub fn lacking(&self) -> usize {
        self.lacking.iter().copied().max().unwrap_or(0)
    }

    /// The pairs that are not wanted: those held, and all those of a column that is complete.
    pub fn unwanted(&self) -> Vec<u8> {
        let mut bitmap = self.have.clone();
        let columns = bitmap.chunks_mut(self.side.half() / 8).zip(&self.lacking);
        columns.filter(|(_, lacking)| **lacking == 0).for_each(|(bits, _)| bits.fill(u8::MAX));
        bitmap
    }

    pub fn all(&self) -> &[(Time, usize, Pair)] {
        &self.pairs
    }

    pub fn completed_at(&self) -> Option<Time> {
        self.completed_at
    }

    /// How long the rest will take, at the rate at which the latest quarter came.
    pub fn remaining(&self) -> Option<Duration> {
        let (have, needed) = (self.pairs.len(), self.side.half() * self.lacking.len() / 2);
        if have < needed / 2 {
            return None;
        }
        let span = self.pairs[have - 1].0.since(self.pairs[have - 1 - have / 4].0);
        Some(span * (self.lacking() * self.lacking.len() / 2) as u32 / (have / 4) as u32)
    }

    /// The first half of each of the band's columns, once there are enough cells.
    pub fn decode(&self, env: &mut Env) -> Option<Vec<Vec<u8>>> {
        self.completed_at?;
        let half = self.side.half();
        env.work.add(Op::Decode, self.lacking.len() * half * CELL_BYTES);
        let decode = |wanted| {
            let all = self.pairs.iter().flat_map(|(_, _, pair)| cells(pair));
            let own = all.filter(|&(column, _, _)| column == wanted);
            code::decode(half, CELL_BYTES, own.map(|(_, row, cell)| (row, cell))).ok()
        };
        (0..self.lacking.len()).map(decode).collect()
    }
}

/// Both cells, each with its column's place in the band and its row.
fn cells(pair: &Pair) -> impl Iterator<Item = (usize, usize, &[u8])> {
    (pair.first..pair.first + 2).zip(pair.proven.chunks(CELL_BYTES)).map(|(index, cell)| {
        let position = pair.line.position(index);
        (usize::from(position.column.0 % RIVAL.width), usize::from(position.row.0), cell)
    })
}
