//! Fetching a whole blob: any half of its columns, from whichever custodians deliver.
//!
//! Every column is wanted from the start, band after band in a secret order. The fetcher gives the
//! downlink to the first that can use it, so a band that is dead or slow is simply overtaken, and
//! nothing has to notice that or decide to replace it.
//!
//! Every pair of cells comes with its proof. Bare pairs would save a fifth of the bytes, but one
//! colluder in each band could spoil its columns (`journal/holding.md`).

use std::sync::Arc;

use larkspur_grid::{Axis, Line};
use larkspur_wire::{Band, Message, SlotInfo, Time, Validator};
use rand::seq::SliceRandom;

use crate::archive::inventory::Entry;
use crate::archive::serve::is_assigned_server;
use crate::endpoint::Env;
use crate::fetch::{Found, Goal, NodeFetcher};
use crate::machine::Custody;
use crate::tuning::blobs::DOWNLINK_SHARE;
use crate::tuning::fetch::STAKE_FOR_BLOB;

/// One attempt to fetch half of a slot's columns.
#[derive(Debug)]
pub(super) struct Download {
    pub slot: u64,
    info: Arc<SlotInfo>,
    fetcher: NodeFetcher,
    /// How many more columns it takes.
    lacking: usize,
    /// The columns that have passed, and have yet to go to the disk.
    passed: Vec<Arc<Line>>,
    /// How many have gone to the disk.
    written: usize,
}

impl Download {
    /// Begins to fetch the blob of `entry`. `known` is any custody of that slot, which saves
    /// fetching the manifest and its columns.
    pub fn new(env: &mut Env, entry: &Entry, known: Option<&Custody>) -> Self {
        let mut download = Self {
            slot: entry.info.slot,
            info: entry.info.clone(),
            fetcher: NodeFetcher::new(env, entry.subject(env), &entry.info, DOWNLINK_SHARE),
            lacking: env.network().side.half(),
            passed: Vec::new(),
            written: 0,
        };
        match known {
            Some(known) => {
                download.fetcher.set_manifest(known.header, known.manifest.clone());
                let columns = known.lines.iter().filter(|line| line.id().axis() == Axis::Column);
                columns.for_each(|column| download.add(column.clone()));
                download.want_columns(env);
            }
            None => download.fetcher.want(env.now(), Goal::Manifest, &mut env.work),
        }
        download
    }

    /// Takes in a page or a pair of cells.
    pub fn receive(&mut self, env: &mut Env, message: &Message) {
        let outcome = self.fetcher.receive_proven(env, message);
        outcome.unwrap_or_else(|cause| env.counters.count(cause));
        while let Some(found) = self.fetcher.next_found() {
            match found {
                Found::Manifest => self.want_columns(env),
                Found::Line(column) => self.add(column),
                // The builder has cheated, and half of the columns may pass all the same.
                Found::Refused(_) => {}
            }
        }
    }

    /// Makes new requests, first of the custodians that owe this node an answer.
    pub fn tick(&mut self, env: &mut Env) {
        let (network, me) = (env.network(), env.me().validator);
        self.fetcher
            .tick_among_peers(env, |_, peer| is_assigned_server(&network, &self.info, peer, me));
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.fetcher.wake_at()
    }

    pub fn next_request(&mut self) -> Option<(Validator, Message)> {
        self.fetcher.next_request()
    }

    /// Whether half of the columns have passed.
    pub fn is_complete(&self) -> bool {
        self.lacking == 0
    }

    /// The columns that have passed since the last call, and how many earlier calls have given.
    pub fn take_columns(&mut self) -> Option<(Custody, usize)> {
        let (header, manifest) = self.fetcher.manifest().filter(|_| !self.passed.is_empty())?;
        let (lines, earlier) = (std::mem::take(&mut self.passed), self.written);
        self.written += lines.len();
        Some((Custody { header, manifest: manifest.clone(), lines }, earlier))
    }

    fn want_columns(&mut self, env: &mut Env) {
        self.fetcher.set_stake(STAKE_FOR_BLOB);
        let context = self.info.context(&env.network());
        let mut bands: Vec<_> = Band::all(&context, Axis::Column).collect();
        bands.shuffle(&mut env.rng);
        for column in bands.into_iter().flat_map(Band::lines) {
            if !self.is_complete() && self.passed.iter().all(|own| own.id() != column) {
                self.fetcher.want(env.now(), Goal::Line(column), &mut env.work);
            }
        }
    }

    fn add(&mut self, column: Arc<Line>) {
        if !self.is_complete() {
            self.passed.push(column);
            self.lacking -= 1;
        }
        if self.is_complete() {
            self.fetcher.cancel_all();
        }
    }
}
