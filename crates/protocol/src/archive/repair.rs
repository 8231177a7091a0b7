//! One attempt to fetch what a slot lacks: the manifest if need be, and then the lines.
//!
//! Rows are first sought in the columns, which is how every slot is completed, and columns first
//! among mates. Whatever that leaves is sought the other way. A node that holds half of the
//! columns needs nobody for its row.
//!
//! A row's cells are asked for *bare*, which means without proofs, and are checked together against
//! the row's root. If that fails, they are all asked for again with proofs.

use std::sync::Arc;

use larkspur_grid::{Axis, Line, LineId};
use larkspur_wire::{Declined, Message, Time, Validator};

use super::inventory::Entry;
use super::serve::is_assigned_server;
use crate::endpoint::{Env, Party};
use crate::fetch::{Found, Goal, Holders, NodeFetcher};
use crate::machine::{Custody, Dropped, Op};
use crate::tuning::archive::{DOWNLINK_SHARE, STALL, STALL_WITHOUT_HEADER};

/// One attempt to fetch the lines that one slot lacks.
#[derive(Debug)]
pub(super) struct RepairTask {
    pub slot: u64,
    fetcher: NodeFetcher,
    /// The lines that are still sought.
    lacking: Vec<LineId>,
    /// Lines that wait for the rest of their band, so that it is written once.
    found: Vec<Arc<Line>>,
    /// Whether rows are sought with proofs.
    wants_proofs: bool,
    /// Whether bare cells have turned out to be wrong in this attempt.
    pub had_bad_cells: bool,
    /// Whether the first way of seeking the lines has stalled, so that rows are now sought among
    /// their own custodians, and columns in the rows.
    is_fallback: bool,
    /// Whether the slot is known to have a header, so that silence means more than a wrong guess.
    has_header: bool,
    has_found: bool,
    was_interrupted: bool,
    is_over: bool,
}

impl RepairTask {
    /// Begins to fetch what `entry` lacks. `known` is any custody of that slot, which saves
    /// fetching the manifest.
    pub fn new(env: &mut Env, entry: &Entry, known: Option<&Custody>, wants_proofs: bool) -> Self {
        let mut task = Self {
            slot: entry.info.slot,
            fetcher: NodeFetcher::new(env, entry.subject(env), &entry.info, DOWNLINK_SHARE),
            lacking: entry.holdings.iter().flat_map(|holding| holding.lacking()).collect(),
            found: Vec::new(),
            wants_proofs,
            had_bad_cells: false,
            is_fallback: false,
            has_header: entry.header.is_some(),
            has_found: false,
            was_interrupted: false,
            is_over: false,
        };
        match known {
            Some(known) => {
                task.fetcher.set_manifest(known.header, known.manifest.clone());
                task.cut_row(env, known);
                task.seek_lines(env);
            }
            None => task.fetcher.want(env.now(), Goal::Manifest, &mut env.work),
        }
        task.collect(env);
        task
    }

    /// Takes in a peer's answer.
    pub fn receive(&mut self, env: &mut Env, from: Party, message: &Message) {
        let outcome = match (from, message) {
            (Party::Peer(peer), Message::Cells(cells)) if cells.is_bare() => {
                self.fetcher.receive_bare(env.now(), peer, cells, &mut env.work)
            }
            (Party::Peer(peer), Message::Decline { reason: Declined::Busy, .. }) => {
                return self.fetcher.receive_busy(env.now(), peer);
            }
            _ => self.fetcher.receive_proven(env, message),
        };
        outcome.unwrap_or_else(|cause| env.counters.count(cause));
        self.collect(env);
    }

    /// Makes new requests. After a stall it falls back on the other way, and after a second it ends.
    pub fn tick(&mut self, env: &mut Env, entry: &Entry) {
        if self.stalls_at() <= env.now() {
            if self.is_fallback || self.fetcher.manifest().is_none() {
                return self.stop();
            }
            self.is_fallback = true;
            self.seek_lines(env);
        }
        let (network, me) = (env.network(), env.me().validator);
        self.fetcher.tick_among_peers(env, |holders, peer: Validator| {
            matches!(holders, Holders::Of(band) if band.axis == Axis::Column)
                && is_assigned_server(&network, &entry.info, peer, me)
        });
    }

    pub fn wake_at(&self) -> Time {
        self.fetcher.wake_at().map_or(self.stalls_at(), |at| at.min(self.stalls_at()))
    }

    pub fn next_request(&mut self) -> Option<(Party, Message)> {
        self.fetcher.next_request().map(|(peer, request)| (Party::Peer(peer), request))
    }

    /// Ends the attempt early, so that its failure says nothing about the slot.
    pub fn interrupt(&mut self) {
        (self.is_over, self.was_interrupted) = (true, true);
    }

    fn stop(&mut self) {
        self.is_over = true;
    }

    /// Whether the attempt ran to its end without finding a line.
    pub fn was_in_vain(&self) -> bool {
        !self.has_found && !self.was_interrupted
    }

    pub fn is_over(&self) -> bool {
        self.is_over || self.lacking.is_empty()
    }

    /// The lines along `axis` that have been found, once no more are to be expected.
    pub fn take_band(&mut self, axis: Axis) -> Option<Custody> {
        let is_settled = self.is_over || self.lacking.iter().all(|line| line.axis() != axis);
        let (header, manifest) = self.fetcher.manifest().filter(|_| is_settled)?;
        let mut lines: Vec<_> = self.found.extract_if(.., |it| it.id().axis() == axis).collect();
        lines.sort_by_key(|line| line.id());
        (!lines.is_empty()).then(|| Custody { header, manifest: manifest.clone(), lines })
    }

    fn stalls_at(&self) -> Time {
        let has_header = self.has_header || self.fetcher.header().is_some();
        let patience = if has_header { STALL } else { STALL_WITHOUT_HEADER };
        self.fetcher.progressed_at() + patience
    }

    /// Works out the row from the node's own columns, if it has half of them. In so small a network
    /// there may be nobody else to ask.
    fn cut_row(&mut self, env: &mut Env, Custody { manifest, lines, .. }: &Custody) {
        let side = manifest.context().side;
        let columns = lines.iter().filter(|line| line.id().axis() == Axis::Column);
        let row = self.lacking.iter().copied().find(|line| line.axis() == Axis::Row);
        let Some(row) = row.filter(|_| columns.clone().count() >= side.half()) else { return };
        env.work.add(Op::BuildLine, side.get());
        let cells = columns.map(|column| (column.id().index(), column.cell(row.index())));
        if let Ok(line) = Line::rebuild(manifest, row, cells) {
            self.stop_seeking(row);
            self.found.push(Arc::new(line));
            self.has_found = true;
        }
    }

    fn seek_lines(&mut self, env: &mut Env) {
        for &line in &self.lacking {
            let goal = match (line.axis(), self.is_fallback) {
                (Axis::Row, false) if !self.wants_proofs => Goal::Bare(line),
                (Axis::Row, false) | (Axis::Column, true) => Goal::across(line),
                (Axis::Row, true) | (Axis::Column, false) => Goal::Line(line),
            };
            self.fetcher.want(env.now(), goal, &mut env.work);
        }
    }

    fn collect(&mut self, env: &mut Env) {
        while let Some(found) = self.fetcher.next_found() {
            match found {
                Found::Manifest => self.seek_lines(env),
                Found::Line(line) if self.lacking.contains(&line.id()) => {
                    self.stop_seeking(line.id());
                    self.found.push(line);
                    self.has_found = true;
                }
                Found::Refused(Goal::Manifest) => self.stop(),
                // A line that fails by its own cells would fail whoever sent them.
                Found::Refused(Goal::Line(line)) => self.stop_seeking(line),
                Found::Refused(Goal::Bare(row)) if self.lacking.contains(&row) => {
                    env.counters.count(Dropped::Unverifiable);
                    (self.wants_proofs, self.had_bad_cells) = (true, true);
                    self.fetcher.want(env.now(), Goal::across(row), &mut env.work);
                }
                Found::Line(_) | Found::Refused(Goal::Across(_) | Goal::Bare(_)) => {}
            }
        }
    }

    fn stop_seeking(&mut self, line: LineId) {
        self.lacking.retain(|&other| other != line);
        self.fetcher.cancel(Goal::Line(line));
        self.fetcher.cancel(Goal::Bare(line));
        if self.lacking.iter().all(|&other| Goal::across(other) != Goal::across(line)) {
            self.fetcher.cancel(Goal::across(line));
        }
    }
}
