//! Fetching a whole blob: any half of its columns, from whichever custodians deliver.
//!
//! Every column is wanted from the start, band after band in a secret order. The fetcher gives the
//! downlink to the first that can use it, so a band that is dead or slow is simply overtaken, and
//! nothing has to notice that or decide to replace it.
//!
//! Every pair of cells comes with its proof. Bare pairs would save a fifth of the bytes, but one
//! colluder in each band could spoil its columns (`journal/holding.md`).

use larkspur_grid::{Axis, Manifest};
use larkspur_wire::Time;

use super::drafts::Drafts;
use crate::archive::entry::Entry;
use crate::archive::fetcher::NodeFetcher;
use crate::endpoint::Env;
use crate::fetch::Goal;
use crate::machine::Custody;
use crate::tuning::archive::{BUSY_TIMEOUT, STALL};
use crate::tuning::blobs::{DOWNLINK_SHARE, FINISH_GRACE, OTHERS_HOLD_FROM, PIECE_OVERHEAD};
use crate::tuning::fetch::STAKE_FOR_BLOB;

/// Whether the blob of `manifest` takes this node's downlink longer than any slot leaves for it.
pub(super) fn outlasts_a_slot(env: &Env, manifest: &Manifest) -> bool {
    let bits = 8.0 * PIECE_OVERHEAD * manifest.layout().length() as f64;
    bits > (env.timing().slot() - env.timing().hasten(OTHERS_HOLD_FROM)).as_secs_f64()
        * env.link().down_bits_per_s as f64
}

/// One attempt to fetch half of a slot's columns.
#[derive(Debug)]
pub(super) struct Download {
    pub fetcher: NodeFetcher,
    /// How many columns the slot's draft has.
    gathered: usize,
    /// Whether it began because a holder is sending the blob unasked.
    pub is_copy: bool,
    /// Whether the node's own columns have been sought on the disk for it.
    pub has_sought_own: bool,
    /// When it must give way, once another slot is waiting for it.
    yields_at: Option<Time>,
    /// The earliest time for its next search for a holder.
    searches_at: Time,
    ticked_at: Time,
}

impl Download {
    /// Begins to fetch what `drafts` lacks of the blob of `entry`. `known` is any custody of that slot,
    /// which saves fetching the manifest and its columns.
    pub fn new(env: &mut Env, entry: &Entry, known: Option<&Custody>, drafts: &Drafts) -> Self {
        let taken = drafts.taken(entry.info.slot, entry.header);
        let mut fetcher = NodeFetcher::new(env, entry, known, DOWNLINK_SHARE);
        fetcher.set_stake(STAKE_FOR_BLOB);
        let mut columns = fetcher.shuffled_columns(env);
        columns.retain(|id| taken.len() < env.network().side.data_columns() && !taken.contains(id));
        for column in columns {
            match known.and_then(|known| known.lines.iter().find(|own| own.id() == column)) {
                Some(own) => fetcher.supply(own.clone()),
                None => fetcher.want(env.now(), column, Goal::Line, &mut env.work),
            }
        }
        Self {
            fetcher,
            gathered: taken.len(),
            is_copy: false,
            has_sought_own: false,
            yields_at: None,
            searches_at: entry.info.end(),
            ticked_at: env.now(),
        }
    }

    /// Makes new requests. If the custodians do not deliver an accepted blob, it seeks anybody who holds that.
    pub fn tick(&mut self, env: &mut Env, entry: &Entry) {
        // A pause for a live slot is no stall.
        if env.now() >= std::mem::replace(&mut self.ticked_at, env.now()) + STALL {
            self.searches_at = self.searches_at.max(env.now() + STALL);
        }
        let stalls_at = self.searches_at.max(self.fetcher.progressed_at() + STALL);
        if entry.accepted().is_some() && !self.is_complete(env) && env.now() >= stalls_at {
            self.searches_at = env.now() + BUSY_TIMEOUT;
            self.fetcher.seek_holders(env);
        }
        self.fetcher.tick(env);
    }

    pub fn of_a_copy(self) -> Self {
        Self { is_copy: true, ..self }
    }

    /// Whether it may go on although another slot is waiting. It may once, briefly, if it is half done.
    pub fn may_finish(&mut self, env: &Env) -> bool {
        2 * self.gathered >= env.network().side.data_columns()
            && env.now() < *self.yields_at.get_or_insert(env.now() + FINISH_GRACE)
    }

    pub fn has_columns(&self) -> bool {
        self.gathered > 0
    }

    /// Whether all the columns that it takes have been gathered.
    pub fn is_complete(&self, env: &Env) -> bool {
        self.gathered == env.network().side.data_columns()
    }

    pub fn had_grace(&self) -> bool {
        self.yields_at.is_some()
    }

    /// Whether it has columns of a blob that outlasts a slot. If such a download gave way to each
    /// newer slot, none would ever end.
    pub fn is_long(&self, env: &Env) -> bool {
        self.has_columns() && self.fetcher.manifest().is_some_and(|it| outlasts_a_slot(env, it.1))
    }

    /// Adds to `drafts` the columns that have passed since the last call.
    pub fn deliver(&mut self, env: &Env, drafts: &mut Drafts) {
        if let Some(columns) = self.fetcher.take_custody(Axis::Column) {
            self.gathered = drafts.add(columns);
            if self.is_complete(env) {
                self.fetcher.cancel_all();
            }
        }
    }
}
