//! Whose `data_dir` is.
//!
//! A folder serves one key on one chain. Another's verdicts would be told as this node's own, so
//! such a folder is refused, and left as it is. The mark is the name of an empty file, which damage
//! to a sector does not change.
//!
//! Earlier versions made no mark. Their rows show whose a folder is, but only together with the
//! chain's word: a row passes only in its own chain's slot, and each slot gives a key its own row.
//! So a folder that has rows is marked once the chain has named a slot, before the machine hears that.

use std::fmt::Display;
use std::sync::{Arc, Mutex, PoisonError};

use larkspur_grid::{Axis, Hash};
use larkspur_protocol::{DiskError, Input};
use larkspur_store::{CustodyStore, Folder, Lock, RealFolder};
use larkspur_wire::{Band, Network, PublicKey, SlotInfo};

use super::config::Config;
use crate::error::InvalidSetting;
use crate::runtime::{InputSender, Stopped};

const MARK: &str = "owner-";
/// How many rows are looked at. Another key has a given row with a chance of 1 in 16 at most.
const ROWS_EXAMINED: usize = 9;

/// Opens and locks `data_dir` for a builder's `key` on `chain`.
pub(super) fn claim_for_builder(
    config: &Config,
    chain: &Hash,
    key: &PublicKey,
) -> Result<(RealFolder, Lock), InvalidSetting> {
    let (folder, lock, mark) = open(config, chain, key)?;
    if let Some(mark) = mark {
        if !rows_in(config, &folder)?.is_empty() {
            return Err(unusable(config, "it is a node's; give a builder a folder of its own"));
        }
        make_mark(&folder, &mark);
    }
    Ok((folder, lock))
}

/// Opens `data_dir` for a node's `key`. The store then takes a lock of its own.
pub(super) fn claim_for_node(
    config: &Config,
    network: Network,
    key: PublicKey,
) -> Result<(RealFolder, Option<Adoption>), InvalidSetting> {
    let (folder, _lock, mark) = open(config, &network.chain, &key)?;
    let Some(mark) = mark else { return Ok((folder, None)) };
    let rows = rows_in(config, &folder)?;
    if rows.is_empty() {
        make_mark(&folder, &mark);
        return Ok((folder, None));
    }
    let problem = format!(
        "its rows are not this key's on this chain; use an empty folder, or, if they are only \
         damaged or the chain's client is far behind, make an empty file {mark} in it"
    );
    let refusal = unusable(config, problem);
    Ok((folder.clone(), Some(Adoption { folder, mark, rows, network, key, refusal })))
}

/// Opens and locks `data_dir`, unless it is marked as another's. Gives the mark if it has none.
fn open(
    config: &Config,
    chain: &Hash,
    key: &PublicKey,
) -> Result<(RealFolder, Lock, Option<String>), InvalidSetting> {
    let folder = RealFolder::open(&config.data_dir).map_err(|it| unusable(config, it))?;
    let lock = folder.lock().map_err(|it| unusable(config, DiskError::from(it)))?;
    let of_chain = format!("{MARK}{}-", hex::encode(chain));
    let own = format!("{of_chain}{}", hex::encode(key.0));
    let mut marks = folder.list().map_err(|it| unusable(config, it))?;
    marks.retain(|name| name.starts_with(MARK));
    if let Some(other) = marks.iter().find(|&mark| *mark != own) {
        let what = if other.starts_with(&of_chain) { "key" } else { "chain" };
        let problem = format!("it belongs to another {what} ({other}); use an empty folder");
        return Err(unusable(config, problem));
    }
    Ok((folder, lock, marks.is_empty().then_some(own)))
}

fn rows_in(config: &Config, folder: &RealFolder) -> Result<Vec<u64>, InvalidSetting> {
    CustodyStore::slots_with_rows(folder).map_err(|it| unusable(config, it))
}

/// A disk that is full or failing shows in the health, and must not keep the hour from being served.
fn make_mark(folder: &RealFolder, mark: &str) {
    if let Err(error) = folder.create(mark).and_then(|_| folder.sync()) {
        tracing::warn!(%error, "`data_dir` cannot be marked as this key's before the next start");
    }
}

/// A folder that has rows and no mark, and the node that would make it its own.
pub(super) struct Adoption {
    folder: RealFolder,
    mark: String,
    /// The slots of its rows, in order.
    rows: Vec<u64>,
    network: Network,
    key: PublicKey,
    refusal: InvalidSetting,
}

impl Adoption {
    /// Passes inputs on to `send_input`, but first judges the folder by the first slots among them.
    /// If it is another's, `refuse` is told so, and no more is passed on.
    pub fn before(
        self,
        send_input: InputSender,
        refuse: impl Fn(InvalidSetting) + Send + Sync + 'static,
    ) -> InputSender {
        let progress = Mutex::new(Ok(Some(self)));
        Arc::new(move |input| {
            let slots = match &input {
                Input::Joined(slots) if !slots.is_empty() => &slots[..],
                Input::Slot(info) => std::slice::from_ref(info),
                _ => return send_input(input),
            };
            let mut progress = progress.lock().unwrap_or_else(PoisonError::into_inner);
            match progress.as_mut().map_err(|()| Stopped)?.take() {
                Some(it) if it.is_own(slots) => make_mark(&it.folder, &it.mark),
                Some(it) => {
                    *progress = Err(());
                    refuse(it.refusal);
                    return Err(Stopped);
                }
                None => {}
            }
            send_input(input)
        })
    }

    /// Whether at least half of the newest rows of these `slots` are this key's. With no such row,
    /// the folder may be one that has long lain idle, unless all of it is ahead of the chain.
    fn is_own(&self, slots: &[Arc<SlotInfo>]) -> bool {
        let is_own_row = |info: &Arc<SlotInfo>| {
            let context = info.context(&self.network);
            let band = Band::assigned(&context, &self.key, Axis::Row);
            CustodyStore::load(&self.folder, context, Axis::Row)
                .is_ok_and(|row| row.lines.iter().all(|line| band.contains(line.id())))
        };
        let kept = slots.iter().rev().filter(|info| self.rows.binary_search(&info.slot).is_ok());
        let examined: Vec<bool> = kept.take(ROWS_EXAMINED).map(is_own_row).collect();
        let own = examined.iter().filter(|&&it| it).count();
        2 * own >= examined.len() && slots.iter().any(|info| Some(&info.slot) >= self.rows.first())
    }
}

/// The refusal of `data_dir` for a `problem`.
pub(super) fn unusable(config: &Config, problem: impl Display) -> InvalidSetting {
    InvalidSetting::new("data_dir", format_args!("{}: {problem}", config.data_dir.display()))
}
