//! Whose `data_dir` is.
//!
//! A folder serves one key on one chain. Another's verdicts would be told as this node's own, so
//! such a folder is refused, and left as it is. The mark is the name of an empty file, which damage
//! to a sector does not change.
//!
//! Earlier versions made no mark. Their rows show whose a folder is, but only together with the
//! chain's word: a row passes only in its own chain's slot, and each slot gives a key its own row.
//! So such a folder is judged as the chain names the slots of its rows, each before the machine hears of
//! it. If the join names too few, it is adopted meanwhile. Only a sound row shows a key: one that is
//! another's refuses the folder, and so many of this key's as no other would have by chance prove it.
//! Another chain's rows look damaged. So while all that have been examined are, the machine hears nothing,
//! and writes over nothing, until a sound row settles it. It is refused after a few rows whose headers this
//! chain's builders have not signed, or if it has no later row.
//!
//! Invariant: the verdicts that a folder had before its mark are told only once its rows have shown
//! whose they are, or its operator has said so. Until then a second empty file names the newest of them.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::io;
use std::sync::{Arc, Mutex, PoisonError};

use larkspur_chain_view::log_copy::Unproven;
use larkspur_chain_view::state::NodeState;
use larkspur_grid::{Axis, Hash};
use larkspur_protocol::{DiskError, Input};
use larkspur_runtime::{InputSender, Stopped};
use larkspur_store::{CustodyStore, Folder, Lock, RealFolder, VerdictLog, is_row_of_another_chain};
use larkspur_wire::{Band, Keys, Network, PublicKey, SlotInfo};

use super::config::Config;
use crate::error::InvalidSetting;

const MARK: &str = "owner-";
/// With a slot's number it names a file, which says that the verdicts up to that may be another's.
const UNPROVEN: &str = "unproven-";
/// The rows that prove a folder are another key's too with a chance of 1 in 2 to this power, which is under 1e-9.
const PROOF_BITS: u32 = 30;
/// So many rows of another chain, with no sound one, refuse a folder. Fewer may have damaged headers.
const FOREIGN_MAX: usize = 3;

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

/// Locks `data_dir` for a gateway that is no validator, or fails if another process has it. Any other
/// trouble with the folder is no reason to keep the archive from being served.
pub(super) fn claim_for_gateway(config: &Config) -> Result<Option<Lock>, InvalidSetting> {
    match RealFolder::open(&config.data_dir).and_then(|folder| folder.lock()) {
        Ok(lock) => Ok(Some(lock)),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            let advice = "stop that, or give this gateway a `data_dir` of its own";
            Err(unusable(config, format_args!("{}; {advice}", DiskError::Locked)))
        }
        Err(error) => {
            tracing::warn!(%error, "`data_dir` cannot be locked");
            Ok(None)
        }
    }
}

/// Opens `data_dir` for a node's `key`, and tells `state` which of its verdicts may be another's. The
/// store then takes a lock of its own.
pub(super) fn claim_for_node(
    config: &Config,
    (network, key): (Network, PublicKey),
    keys: Arc<dyn Keys>,
    state: &NodeState,
) -> Result<(RealFolder, Option<Adoption>), InvalidSetting> {
    let (folder, _lock, mark) = open(config, &network.chain, &key)?;
    let names = folder.list().map_err(|it| unusable(config, it))?;
    super::colluders_mark::check(&names, network.colluders_max)?;
    let mut noted = names.iter().filter_map(|it| it.strip_prefix(UNPROVEN)?.parse().ok()).max();
    // The operator has removed the log, whose numbers this key may now come to itself.
    if let Some(slot) = noted.take_if(|_| newest_verdict(&folder) == Ok(None)) {
        _ = folder.remove(&format!("{UNPROVEN}{slot}"));
    }
    state.update(|it| it.log.unproven = noted.map(Unproven::Adopted));
    let Some(mark) = mark else { return Ok((folder, None)) };
    let newest = newest_verdict(&folder).map_err(|it| unusable(config, it))?;
    let rows = rows_in(config, &folder)?.into_iter().collect();
    let problem = format!(
        "its rows are not this key's on this chain; use an empty folder, or, if they are only \
         damaged or the chain's client is far behind, make an empty file {mark} in it"
    );
    let (refusal, state) = (unusable(config, problem), state.clone());
    let mut it = Adoption {
        folder: folder.clone(),
        mark,
        rows,
        own: 0,
        damaged: 0,
        foreign: 0,
        newest,
        is_adopted: false,
        network,
        key,
        keys,
        state,
        refusal,
    };
    // Once a folder has been adopted, its rows may be the adopter's own work.
    if it.rows.is_empty() || noted.is_some() {
        it.newest = noted.or(newest);
        it.adopt_unproven();
        return Ok((folder, None));
    }
    it.state.update(|snapshot| snapshot.log.unproven = newest.map(Unproven::Unjudged));
    Ok((folder, Some(it)))
}

fn newest_verdict(folder: &RealFolder) -> Result<Option<u64>, DiskError> {
    Ok(VerdictLog::inspect(folder)?.iter().map(|verdict| verdict.slot).max())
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
    /// The slots of the rows that it had, and that have yet to be examined.
    rows: BTreeSet<u64>,
    /// How many of the others were this key's.
    own: u32,
    /// How many of them did not pass.
    damaged: usize,
    /// How many of those seem to be another chain's.
    foreign: usize,
    /// The slot of the newest verdict that it had.
    newest: Option<u64>,
    /// Whether it has been marked, although it has yet to be judged.
    is_adopted: bool,
    network: Network,
    key: PublicKey,
    keys: Arc<dyn Keys>,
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
        let progress = Mutex::new((Ok(Some(self)), Vec::new()));
        Arc::new(move |input| {
            let slots = match &input {
                Input::Joined(slots) => &slots[..],
                Input::Slot(info) => std::slice::from_ref(info),
                _ => return send_input(input),
            };
            let mut progress = progress.lock().unwrap_or_else(PoisonError::into_inner);
            let (progress, held) = &mut *progress;
            let judging = progress.as_mut().map_err(|()| Stopped)?;
            if let Some(mut adoption) = judging.take_if(|_| !slots.is_empty()) {
                match adoption.is_own(slots) {
                    Some(true) => adoption.adopt(),
                    Some(false) => {
                        *progress = Err(());
                        adoption.give_back();
                        refuse(adoption.refusal);
                        return Err(Stopped);
                    }
                    None if adoption.has_only_damage() => {
                        tracing::warn!(
                            "a row in `data_dir` is damaged or another chain's; waiting for a later slot"
                        );
                        *progress = Ok(Some(adoption));
                        held.push(input);
                        return Ok(());
                    }
                    None => {
                        adoption.adopt_unproven();
                        *progress = Ok(Some(adoption));
                    }
                }
            }
            held.drain(..).chain([input]).try_for_each(&*send_input)
        })
    }

    /// Examines the rows of these `slots`, newest first, until they show whether the folder is this key's.
    /// One that is all ahead of the chain is not.
    fn is_own(&mut self, slots: &[Arc<SlotInfo>]) -> Option<bool> {
        if !self.is_adopted && slots.iter().all(|it| Some(&it.slot) < self.rows.first()) {
            return Some(false);
        }
        for info in slots.iter().rev() {
            // Each gets one look, since by a second the machine may have put its own row there.
            if !self.rows.remove(&info.slot) {
                continue;
            }
            let context = info.context(&self.network);
            let band = Band::assigned(&context, &self.key, Axis::Row);
            match CustodyStore::load(&self.folder, context, Axis::Row).map(|it| it.lines) {
                Ok(lines) if lines.iter().any(|it| !band.contains(it.id())) => return Some(false),
                Ok(lines) if !lines.is_empty() => self.own += 1,
                Err(DiskError::Damaged) => {
                    let (keys, builder) = (&*self.keys, &info.builder.key);
                    self.damaged += 1;
                    self.foreign +=
                        usize::from(is_row_of_another_chain(&self.folder, keys, &context, builder));
                }
                // A file that is empty, unreadable or expired shows nothing.
                _ => {}
            }
            if self.own * Band::count(&context, Axis::Row).ilog2() >= PROOF_BITS {
                return Some(true);
            }
        }
        // Only the rows of later slots are sure to be named.
        let has_later = self.rows.last() > slots.iter().map(|info| &info.slot).max();
        (self.has_only_damage() && (self.foreign >= FOREIGN_MAX || !has_later)).then_some(false)
    }

    fn has_only_damage(&self) -> bool {
        self.own == 0 && self.damaged > 0
    }

    fn unproven_mark(&self) -> Option<String> {
        self.newest.map(|slot| format!("{UNPROVEN}{slot}"))
    }

    fn adopt(&self) {
        self.unproven_mark().iter().for_each(|name| _ = self.folder.remove(name));
        make_marks(&self.folder, [self.mark.clone()]);
        self.state.update(|snapshot| snapshot.log.unproven = None);
    }

    /// Takes the folder for what this key does from now on, and leaves open whose its verdicts are.
    fn adopt_unproven(&mut self) {
        if std::mem::replace(&mut self.is_adopted, true) {
            return;
        }
        make_marks(&self.folder, self.unproven_mark().into_iter().chain([self.mark.clone()]));
        self.state.update(|snapshot| snapshot.log.unproven = self.newest.map(Unproven::Adopted));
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
