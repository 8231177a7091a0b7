//! Whose `data_dir` is.
//!
//! A folder serves one key on one chain. Another's verdicts would be told as this node's own, so
//! such a folder is refused, and left as it is. The mark is the name of an empty file, which damage
//! to a sector does not change.
//!
//! Earlier versions made no mark. Their rows show whose a folder is, but only together with the
//! chain's word: a row passes only in its own chain's slot, and each slot gives a key its own row.
//! So such a folder is judged as the chain names the slots of its rows, each before the machine hears of
//! it. If the join names too few, it is adopted meanwhile.
//!
//! Invariant: the verdicts that a folder had before its mark are told only once its rows have shown
//! whose they are, or its operator has said so. Until then a second empty file names the newest of them.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io;
use std::sync::{Arc, Mutex, PoisonError};

use larkspur_grid::{Axis, Hash};
use larkspur_protocol::{DiskError, Input};
use larkspur_store::{CustodyStore, Folder, Lock, RealFolder, VerdictLog};
use larkspur_wire::{Band, Network, PublicKey, SlotInfo};

use super::config::Config;
use crate::error::InvalidSetting;
use crate::runtime::{InputSender, Stopped};
use crate::state::{NodeState, Unproven};

const MARK: &str = "owner-";
/// With a slot's number it names a file, which says that the verdicts up to that may be another's.
const UNPROVEN: &str = "unproven-";
/// How many rows are looked at. Another key has a given row with a chance of 1 in 16 at most.
const ROWS_EXAMINED: usize = 9;
/// How many of them must be this key's to prove a folder that has so many.
const ROWS_PROVING: usize = 3;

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
        make_marks(&folder, [mark]);
    }
    Ok((folder, lock))
}

/// Opens `data_dir` for a node's `key`, and tells `state` which of its verdicts may be another's. The
/// store then takes a lock of its own.
pub(super) fn claim_for_node(
    config: &Config,
    (network, key): (Network, PublicKey),
    state: &NodeState,
) -> Result<(RealFolder, Option<Adoption>), InvalidSetting> {
    let (folder, _lock, mark) = open(config, &network.chain, &key)?;
    let names = folder.list().map_err(|it| unusable(config, it))?;
    let mut noted = names.iter().filter_map(|it| it.strip_prefix(UNPROVEN)?.parse().ok()).max();
    // The operator has removed the log, whose numbers this key may now come to itself.
    if let Some(slot) = noted.take_if(|_| newest_verdict(&folder) == Ok(None)) {
        _ = folder.remove(&format!("{UNPROVEN}{slot}"));
    }
    state.update(|it| it.unproven = noted.map(Unproven::Adopted));
    let Some(mark) = mark else { return Ok((folder, None)) };
    let newest = newest_verdict(&folder).map_err(|it| unusable(config, it))?;
    let rows = rows_in(config, &folder)?;
    let problem = format!(
        "its rows are not this key's on this chain; use an empty folder, or, if they are only \
         damaged or the chain's client is far behind, make an empty file {mark} in it"
    );
    let (refusal, state) = (unusable(config, problem), state.clone());
    let mut it = Adoption {
        folder: folder.clone(),
        mark,
        rows,
        examined: BTreeMap::new(),
        newest,
        is_adopted: false,
        network,
        key,
        state,
        refusal,
    };
    // Once a folder has been adopted, its rows may be the adopter's own work.
    if it.rows.is_empty() || noted.is_some() {
        it.newest = noted.or(newest);
        it.adopt_unproven();
        return Ok((folder, None));
    }
    it.state.update(|snapshot| snapshot.unproven = newest.map(Unproven::Unjudged));
    Ok((folder, Some(it)))
}

fn newest_verdict(folder: &RealFolder) -> Result<Option<u64>, DiskError> {
    Ok(VerdictLog::inspect(folder)?.last().map(|it| it.slot))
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

/// Durably makes these empty files, each only after those before it. A disk that is full or failing shows in
/// the health, and must not keep the hour from being served.
fn make_marks(folder: &RealFolder, marks: impl IntoIterator<Item = String>) {
    let make = |mark: String| match folder.create(&mark) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => folder.sync(),
    };
    if let Err(error) = marks.into_iter().try_for_each(make) {
        tracing::warn!(%error, "`data_dir` cannot be marked as this key's before the next start");
    }
}

/// A folder that had no mark, and the node that would make it its own.
pub(super) struct Adoption {
    folder: RealFolder,
    mark: String,
    /// The slots of the rows that it had, in order.
    rows: Vec<u64>,
    /// For each of those that has been examined, whether it is this key's.
    examined: BTreeMap<u64, bool>,
    /// The slot of the newest verdict that it had.
    newest: Option<u64>,
    /// Whether it has been marked, although it has yet to be judged.
    is_adopted: bool,
    network: Network,
    key: PublicKey,
    state: NodeState,
    refusal: InvalidSetting,
}

impl Adoption {
    /// Passes inputs on to `send_input`, but first judges the folder by the slots among them, until that
    /// is done. If it is another's, `refuse` is told so, and no more is passed on.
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
            if let Some(mut it) = progress.as_mut().map_err(|()| Stopped)?.take() {
                match it.is_own(slots) {
                    Some(true) => it.adopt(),
                    Some(false) => {
                        *progress = Err(());
                        it.give_back();
                        refuse(it.refusal);
                        return Err(Stopped);
                    }
                    None => {
                        it.adopt_unproven();
                        *progress = Ok(Some(it));
                    }
                }
            }
            send_input(input)
        })
    }

    /// Examines the newest rows of these `slots`, and says whether at least half of all so far are this
    /// key's. With too few it cannot tell, unless all of the folder is ahead of the chain.
    fn is_own(&mut self, slots: &[Arc<SlotInfo>]) -> Option<bool> {
        let is_own_row = |info: &Arc<SlotInfo>| {
            let context = info.context(&self.network);
            let band = Band::assigned(&context, &self.key, Axis::Row);
            match CustodyStore::load(&self.folder, context, Axis::Row) {
                // It may have expired since the start.
                Err(DiskError::Missing) => None,
                row => Some(row.is_ok_and(|it| it.lines.iter().all(|it| band.contains(it.id())))),
            }
        };
        let kept = slots.iter().rev().filter(|info| self.rows.binary_search(&info.slot).is_ok());
        for (slot, is_own) in
            kept.filter_map(|it| Some((it.slot, is_own_row(it)?))).take(ROWS_EXAMINED)
        {
            // By a second look the machine may have put its own row there.
            self.examined.entry(slot).or_insert(is_own);
        }
        let own = self.examined.values().filter(|&&it| it).count();
        let is_ahead =
            !self.is_adopted && slots.iter().all(|it| Some(&it.slot) < self.rows.first());
        if 2 * own < self.examined.len() || is_ahead {
            return Some(false);
        }
        (own >= ROWS_PROVING.min(self.rows.len())).then_some(true)
    }

    fn unproven_mark(&self) -> Option<String> {
        self.newest.map(|slot| format!("{UNPROVEN}{slot}"))
    }

    fn adopt(&self) {
        self.unproven_mark().iter().for_each(|name| _ = self.folder.remove(name));
        make_marks(&self.folder, [self.mark.clone()]);
        self.state.update(|snapshot| snapshot.unproven = None);
    }

    /// Takes the folder for what this key does from now on, and leaves open whose its verdicts are.
    fn adopt_unproven(&mut self) {
        if std::mem::replace(&mut self.is_adopted, true) {
            return;
        }
        make_marks(&self.folder, self.unproven_mark().into_iter().chain([self.mark.clone()]));
        self.state.update(|snapshot| snapshot.unproven = self.newest.map(Unproven::Adopted));
        if let Some(slot) = self.newest {
            tracing::warn!("{}", Unproven::Adopted(slot));
        }
    }

    /// Takes the marks off another's folder, unless this key has put a verdict in it meanwhile.
    fn give_back(&self) {
        if self.is_adopted && newest_verdict(&self.folder) == Ok(self.newest) {
            let mut marks = [self.mark.clone()].into_iter().chain(self.unproven_mark());
            _ = marks.try_for_each(|it| self.folder.remove(&it).and_then(|()| self.folder.sync()));
        }
    }
}

/// The refusal of `data_dir` for a `problem`.
pub(super) fn unusable(config: &Config, problem: impl Display) -> InvalidSetting {
    InvalidSetting::new("data_dir", format_args!("{}: {problem}", config.data_dir.display()))
}
