//! Tiles: a row custodian's work.
//!
//! It forwards each seed to its row mates and to the custodians of that seed's column. With half of
//! a row it decodes the rest, and deals it to the columns. Rendezvous hashing splits the dealing,
//! recipient by recipient, among the mates that it has seen deliver. So a mate that is counted on
//! and then stops leaves different holes at each custodian of a column, which mending can fill.

use std::collections::VecDeque;

use bytes::Bytes;
use larkspur_grid::{Axis, CELL_BYTES, Column, Line, LineId, Manifest};
use rand::seq::{IndexedRandom, SliceRandom};
use rustc_hash::FxHashSet;

use super::{ColumnStock, Outgoing};
use crate::node::slot::Facts;
use crate::rival::RIVAL;
use crate::wire::{Pair, RivalMessage};
use crate::{Band, Env, Op, Validator};

struct Row {
    id: LineId,
    /// Its verified pairs, until it is decoded.
    pairs: Vec<Option<Bytes>>,
    count: usize,
    /// What a mate has sent here, and so is taken to have sent to the column.
    offered: Vec<Option<Bytes>>,
    /// What this node has itself sent to the column.
    forwarded: Vec<bool>,
    decoded: bool,
}

pub(super) struct Rows {
    band: Band,
    rows: Vec<Row>,
    workers: Vec<Validator>,
    done: FxHashSet<(Validator, LineId)>,
    notices: VecDeque<Outgoing>,
    to_mates: VecDeque<(Validator, Pair)>,
    to_columns: VecDeque<(Validator, Pair)>,
    backups: VecDeque<(Validator, Pair)>,
}

impl Rows {
    pub fn new(env: &Env, facts: &Facts) -> Self {
        let band = Band::assigned(&facts.context, &env.me.key, Axis::Row);
        let half = env.network.side.half();
        let row = |id| Row {
            id,
            pairs: vec![None; half],
            count: 0,
            offered: vec![None; half],
            forwarded: vec![false; half],
            decoded: false,
        };
        Self {
            band,
            rows: band.lines().map(row).collect(),
            workers: Vec::new(),
            done: FxHashSet::default(),
            notices: VecDeque::new(),
            to_mates: VecDeque::new(),
            to_columns: VecDeque::new(),
            backups: VecDeque::new(),
        }
    }

    /// The row that still wants `pair`, and the pair's place in it.
    fn open_row(&mut self, pair: &Pair) -> Option<(&mut Row, usize)> {
        let place = usize::from(pair.first / 2);
        let is_open = |row: &&mut Row| row.id == pair.line && !row.decoded;
        self.rows.iter_mut().find(is_open).filter(|row| place < row.pairs.len()).zip(Some(place))
    }

    pub fn offered(&mut self, pair: &Pair) {
        if let Some((row, place)) = self.open_row(pair) {
            row.offered[place] = Some(pair.proven.clone());
        }
    }

    /// Forwards a seed, unless a mate has sent the very same.
    pub fn seeded(&mut self, env: &mut Env, facts: &Facts, pair: &Pair) {
        let Some((row, place)) = self.open_row(pair) else { return };
        if row.pairs[place].is_some() || row.offered[place].as_ref() == Some(&pair.proven) {
            return;
        }
        row.forwarded[place] = true;
        let copy = |to| (to, pair.clone());
        self.to_mates.extend(facts.custodians.of(&env.view, self.band).into_iter().map(copy));
        self.to_columns.extend(column_custodians(env, facts, pair.first).into_iter().map(copy));
    }

    /// Keeps a pair that has verified.
    pub fn insert(&mut self, mate: Option<Validator>, pair: Pair) {
        let is_ours = Band::of_line(pair.line) == self.band;
        self.workers.extend(mate.filter(|mate| is_ours && !self.workers.contains(mate)));
        if let Some((row, place)) = self.open_row(&pair) {
            row.count += usize::from(row.pairs[place].replace(pair.proven).is_none());
        }
    }

    pub fn mate_is_done(&mut self, mate: Validator, row: LineId) {
        if Band::of_line(row) == self.band {
            self.done.insert((mate, row));
        }
    }

    /// Decodes and deals each row of which half has come.
    pub fn decode(&mut self, env: &mut Env, facts: &Facts, of: &Manifest, own: &mut ColumnStock) {
        let side = env.network.side;
        while let Some(index) =
            self.rows.iter().position(|row| !row.decoded && 2 * row.count >= side.half())
        {
            let row = &mut self.rows[index];
            row.decoded = true;
            row.offered = Vec::new();
            let pairs = std::mem::take(&mut row.pairs);
            env.work.add(Op::Decode, side.half() * CELL_BYTES);
            env.work.add(Op::BuildLine, side.get());
            let cells =
                (0..).step_by(2).zip(&pairs).filter_map(|(at, it)| Some((at, it.as_ref()?)));
            let cells = cells.flat_map(|(at, pair)| (at..at + 2).zip(pair.chunks(CELL_BYTES)));
            let Ok(line) = Line::rebuild(of, row.id, cells) else { continue };
            own.insert(env.now, &pair_of(&line, 2 * facts.band.index));
            let notice = |&mate| (mate, RivalMessage::RowDone(line.id()));
            self.notices.extend(self.workers.iter().map(notice));
            self.deal(env, facts, index, &line, &pairs);
        }
    }

    fn deal(
        &mut self,
        env: &mut Env,
        facts: &Facts,
        row: usize,
        line: &Line,
        had: &[Option<Bytes>],
    ) {
        let (mut deals, mut backups) = (Vec::new(), Vec::new());
        for place in (0..had.len()).filter(|&place| !self.rows[row].forwarded[place]) {
            let pair = pair_of(line, 2 * place as u16);
            let custodians = column_custodians(env, facts, pair.first);
            if had[place].is_some() {
                let chosen = custodians.sample(&mut env.rng, RIVAL.backup);
                backups.extend(chosen.map(|&to| (to, pair.clone())));
                continue;
            }
            let name = u64::from(line.id().index()) << 16 | place as u64;
            for to in custodians {
                let score = |mate: Validator| mix(mix(name, to.0.into()), mate.0.into());
                let own_score = score(env.me.validator);
                if self.workers.iter().all(|&mate| score(mate) < own_score) {
                    deals.push((to, pair.clone()));
                }
            }
        }
        deals.shuffle(&mut env.rng);
        backups.shuffle(&mut env.rng);
        self.to_columns.extend(deals);
        self.backups.extend(backups);
    }

    pub fn next_message(&mut self) -> Option<Outgoing> {
        let mut to_mates = std::iter::from_fn(|| self.to_mates.pop_front());
        (self.notices.pop_front())
            .or_else(|| {
                let (to, pair) = to_mates.find(|(to, it)| !self.done.contains(&(*to, it.line)))?;
                Some((to, RivalMessage::RowPair(pair)))
            })
            .or_else(|| self.to_columns.pop_front().map(for_column))
    }

    pub fn next_backup(&mut self) -> Option<Outgoing> {
        self.backups.pop_front().map(for_column)
    }
}

fn for_column((to, pair): (Validator, Pair)) -> Outgoing {
    (to, RivalMessage::ColumnPair(pair))
}

fn pair_of(line: &Line, first: u16) -> Pair {
    Pair { line: line.id(), first, proven: line.prove(first, 2).into() }
}

fn column_custodians(env: &Env, facts: &Facts, column: u16) -> Vec<Validator> {
    facts.custodians.of(&env.view, Band::of_line(LineId::Column(Column(column))))
}

fn mix(one: u64, other: u64) -> u64 {
    let mixed = one.wrapping_mul(0x9E37_79B9_7F4A_7C15) ^ other.wrapping_mul(0xC2B2_AE3D_27D4_EB4F);
    let mixed = (mixed ^ mixed >> 31).wrapping_mul(0xD6E8_FEB8_6659_FD93);
    mixed ^ mixed >> 32
}
