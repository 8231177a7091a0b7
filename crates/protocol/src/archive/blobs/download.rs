//! Fetching a whole blob: any half of its columns, from whichever custodians deliver.
//!
//! Every column is wanted from the start, band after band in a secret order. The fetcher gives the
//! downlink to the first that can use it, so a band that is dead or slow is simply overtaken, and
//! nothing has to notice that or decide to replace it.
//!
//! Every pair of cells comes with its proof. Bare pairs would save a fifth of the bytes, but one
//! colluder in each band could spoil its columns (`journal/holding.md`).

use larkspur_grid::{Axis, Manifest};
use larkspur_wire::{Band, SLOT, Time};
use rand::seq::SliceRandom;

use crate::archive::fetcher::NodeFetcher;
use crate::archive::inventory::Entry;
use crate::endpoint::Env;
use crate::fetch::Goal;
use crate::machine::{Custody, DiskRequest};
use crate::tuning::blobs::{DOWNLINK_SHARE, FINISH_GRACE, OTHERS_HOLD_FROM, PIECE_OVERHEAD};
use crate::tuning::fetch::STAKE_FOR_BLOB;

/// Whether the blob of `manifest` takes this node's downlink longer than any slot leaves for it.
pub(super) fn outlasts_a_slot(env: &Env, manifest: &Manifest) -> bool {
    let bits = 8.0 * PIECE_OVERHEAD * manifest.layout().length() as f64;
    bits > (SLOT - OTHERS_HOLD_FROM).as_secs_f64() * env.link().down_bits_per_s as f64
}

/// One attempt to fetch half of a slot's columns.
#[derive(Debug)]
pub(super) struct Download {
    pub fetcher: NodeFetcher,
    /// How many columns have gone to the disk.
    written: usize,
    /// Whether it began because a holder is sending the blob unasked.
    pub is_copy: bool,
    /// Whether the node's own columns have been sought on the disk for it.
    pub has_sought_own: bool,
    /// When it must give way, once another slot is waiting for it.
    yields_at: Option<Time>,
}

impl Download {
    /// Begins to fetch the blob of `entry`. `known` is any custody of that slot, which saves
    /// fetching the manifest and its columns.
    pub fn new(env: &mut Env, entry: &Entry, known: Option<&Custody>) -> Self {
        let mut fetcher = NodeFetcher::new(env, entry, known, DOWNLINK_SHARE);
        fetcher.set_stake(STAKE_FOR_BLOB);
        let mut bands: Vec<_> = Band::all(&entry.context(env), Axis::Column).collect();
        bands.shuffle(&mut env.rng);
        for column in bands.into_iter().flat_map(Band::lines) {
            match known.and_then(|known| known.lines.iter().find(|own| own.id() == column)) {
                Some(own) => fetcher.supply(own.clone()),
                None => fetcher.want(env.now(), column, Goal::Line, &mut env.work),
            }
        }
        Self { fetcher, written: 0, is_copy: false, has_sought_own: false, yields_at: None }
    }

    pub fn of_a_copy(self) -> Self {
        Self { is_copy: true, ..self }
    }

    /// Whether it may go on although another slot is waiting. It may once, briefly, if it is half done.
    pub fn may_finish(&mut self, env: &Env) -> bool {
        2 * self.written >= env.network().side.half()
            && env.now() < *self.yields_at.get_or_insert(env.now() + FINISH_GRACE)
    }

    pub fn has_columns(&self) -> bool {
        self.written > 0
    }

    /// Whether all the columns that it takes have gone to the disk.
    pub fn is_written(&self, env: &Env) -> bool {
        self.written == env.network().side.half()
    }

    pub fn had_grace(&self) -> bool {
        self.yields_at.is_some()
    }

    /// Whether it has columns of a blob that outlasts a slot. If such a download gave way to each
    /// newer slot, none would ever end.
    pub fn is_long(&self, env: &Env) -> bool {
        self.has_columns() && self.fetcher.manifest().is_some_and(|it| outlasts_a_slot(env, it.1))
    }

    /// Hands the disk the columns that have passed since the last call, if there are any, and says
    /// whether they are the last that it takes.
    pub fn write(&mut self, env: &mut Env) -> Option<bool> {
        let (half, earlier) = (env.network().side.half(), self.written);
        let mut columns = self.fetcher.take_custody(Axis::Column)?;
        columns.lines.truncate(half - earlier);
        self.written += columns.lines.len();
        env.use_disk(DiskRequest::HoldColumns { columns, earlier });
        if self.written == half {
            self.fetcher.cancel_all();
        }
        Some(self.written == half)
    }
}
