//! A custodian's side of a handover: gathering the columns that holders send it.
//!
//! An intake asks for nothing and trusts nobody. Every page and every pair proves itself, so it
//! takes them from anybody, and a colluder's empty offer is in no honest holder's way.

use std::sync::Arc;

use larkspur_grid::{Axis, Line, LineId};
use larkspur_wire::{HeaderTag, Message, Time, Validator};

use crate::archive::inventory::Entry;
use crate::endpoint::Env;
use crate::fetch::{Found, Goal, NodeFetcher};
use crate::machine::Custody;
use crate::tuning::blobs::{ACCEPTANCES_MAX, HANDOVER_SPAN, INTAKE_PAUSE};

/// The columns of one slot, as far as they have come.
#[derive(Debug)]
pub(super) struct Intake {
    slot: u64,
    /// It is never ticked, so it makes no requests.
    fetcher: NodeFetcher,
    lacking: Vec<LineId>,
    /// Columns that wait for the rest of their band, so that it is written once.
    passed: Vec<Arc<Line>>,
    /// The holders whose offers have yet to be accepted.
    offers: Vec<Validator>,
}

impl Intake {
    /// Whether the slot of `entry` is one that may be handed on at `now`, and lacks columns.
    fn is_open(now: Time, entry: &Entry) -> bool {
        (entry.info.live_until()..entry.info.start + HANDOVER_SPAN).contains(&now)
            && !entry.holding(Axis::Column).is_whole()
    }

    /// Whether it is still of use. The chain may have accepted another header than the one whose
    /// columns it has begun to gather.
    pub fn is_current(&self, now: Time, entry: &Entry) -> bool {
        let begun = self.fetcher.header_id();
        Self::is_open(now, entry) && begun.zip(entry.header).is_none_or(|(own, kept)| own == kept)
    }

    /// Whether to accept an offer of columns under `header`.
    pub fn is_wanted(env: &Env, entry: &Entry, header: HeaderTag) -> bool {
        Self::is_open(env.now(), entry) && entry.header.is_none_or(|own| own.tag() == header)
    }

    /// An intake for the columns that `entry` lacks. `known` is any custody of that slot.
    pub fn new(env: &mut Env, entry: &Entry, known: Option<&Custody>) -> Self {
        let mut intake = Self {
            slot: entry.info.slot,
            fetcher: NodeFetcher::new(env, entry.subject(env), &entry.info, 0.0),
            lacking: entry.holding(Axis::Column).lacking().collect(),
            passed: Vec::new(),
            offers: Vec::new(),
        };
        match known {
            Some(known) => {
                intake.fetcher.set_manifest(known.header, known.manifest.clone());
                intake.want_columns(env);
            }
            None => intake.fetcher.want(env.now(), Goal::Manifest, &mut env.work),
        }
        intake
    }

    /// Accepts the offer of `holder`.
    pub fn accept(&mut self, holder: Validator) {
        if self.offers.len() < ACCEPTANCES_MAX && !self.offers.contains(&holder) {
            self.offers.push(holder);
        }
    }

    pub fn next_acceptance(&mut self) -> Option<(Validator, Message)> {
        let lacks_manifest = self.fetcher.manifest().is_none();
        Some((self.offers.pop()?, Message::Accept { slot: self.slot, lacks_manifest }))
    }

    /// Takes in a page or a pair of cells.
    pub fn receive(&mut self, env: &mut Env, message: &Message) {
        let outcome = self.fetcher.receive_proven(env, message);
        outcome.unwrap_or_else(|cause| env.counters.count(cause));
        while let Some(found) = self.fetcher.next_found() {
            match found {
                Found::Manifest => self.want_columns(env),
                Found::Line(column) => self.passed.push(column),
                Found::Refused(_) => {}
            }
        }
    }

    /// When to save the columns that have passed: once all have, or nothing more is coming.
    pub fn wake_at(&self) -> Option<Time> {
        let last_at = Some(self.fetcher.progressed_at()).filter(|_| !self.passed.is_empty())?;
        Some(if self.fetcher.goals().next().is_none() { last_at } else { last_at + INTAKE_PAUSE })
    }

    /// The columns to save, if it is time.
    pub fn take_columns(&mut self, now: Time) -> Option<Custody> {
        self.wake_at().filter(|&at| at <= now)?;
        let (header, manifest) = self.fetcher.manifest()?;
        self.passed.sort_by_key(|column| column.id());
        let lines = std::mem::take(&mut self.passed);
        Some(Custody { header, manifest: manifest.clone(), lines })
    }

    fn want_columns(&mut self, env: &mut Env) {
        for &column in &self.lacking {
            self.fetcher.want(env.now(), Goal::Line(column), &mut env.work);
        }
    }
}
