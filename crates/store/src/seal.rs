//! How the verdict log tells that its file is the one that a run left, how long ago that was, and
//! whether that run was still waiting for the sync of an "available".
//!
//! The seal is the folder's [note](Folder::note), so it is neither rolled back with the file system nor
//! held up by the disk. It is written whenever the tenure is renewed, and after each change of the log,
//! before that is synced. It names the log's [fingerprint](Folder::fingerprint) and newest slot, so it is
//! void beside a copy of the log, after a reboot, and once the log has changed or lost its end.
//!
//! Invariants:
//! - A seal that is lost or void ends the tenure, and changes no verdict.
//! - A record is never told while a seal may say that it is still due.
//! - Once a slot is [barred](Sealer::bar), no seal lets the tenure decide it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use larkspur_wire::Time;

use crate::Folder;

/// What stands in the seal for an uptime that it does not have.
const NEVER: u64 = u64::MAX;

/// A run's word that its tenure was still going on.
#[derive(Clone, Copy)]
pub(crate) struct Renewal {
    /// The lowest slot that the tenure may decide.
    pub first_slot: u64,
    /// The [uptime](Folder::uptime) at that moment.
    pub uptime: Duration,
    /// The wall clock's time at that moment.
    pub at: Time,
}

/// A log, as far as the seal knows it.
#[derive(Clone, Copy)]
pub(crate) struct Sealed {
    /// That of its file.
    pub fingerprint: [u8; 32],
    /// The newest slot on which it has a verdict, or may have.
    pub newest: Option<u64>,
}

/// What a run leaves for the next one on its log.
#[derive(Clone, Copy, Default)]
pub(crate) struct Seal {
    /// The last renewal of a tenure whose verdicts are all in the log.
    pub renewal: Option<Renewal>,
    /// The uptime by which the newest record, an "available", has to be durable, until it is.
    pub due: Option<Duration>,
}

impl Seal {
    /// The folder's seal, which is empty unless it was made beside `log` as that is now.
    pub fn read(folder: &dyn Folder, log: Sealed) -> Self {
        let decode = |bytes: Vec<u8>| {
            let numbers: &[[u8; 8]; 4] = bytes.as_chunks().0.first_chunk()?;
            let [first_slot, uptime, at, due] = numbers.map(u64::from_le_bytes);
            let span = |micros| (micros != NEVER).then(|| Duration::from_micros(micros));
            let renewal = span(uptime).map(|uptime| Renewal { first_slot, uptime, at: Time(at) });
            Some(Self { renewal, due: span(due) }).filter(|it| it.encode(log) == bytes)
        };
        folder.note().and_then(decode).unwrap_or_default()
    }

    /// Its numbers, and a hash of those and of `log`.
    pub fn encode(self, log: Sealed) -> Vec<u8> {
        let micros = |span: Duration| span.as_micros() as u64;
        let [first_slot, uptime, at] =
            self.renewal.map_or([NEVER; 3], |it| [it.first_slot, micros(it.uptime), it.at.0]);
        let numbers =
            [first_slot, uptime, at, self.due.map_or(NEVER, micros)].map(u64::to_le_bytes);
        let newest = log.newest.map_or(Vec::new(), |slot| slot.to_le_bytes().to_vec());
        let hash = blake3::hash(&[numbers.as_flattened(), &log.fingerprint, &newest].concat());
        [numbers.as_flattened(), hash.as_bytes()].concat()
    }
}

/// What writes a folder's seal. Clones share it, so that a slot can be barred while the log's thread waits for the disk.
#[derive(Clone)]
pub struct Sealer {
    folder: Arc<dyn Folder>,
    /// It is locked only while the note is read or written.
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// The seal that was last read or written, with its log.
    last: Option<(Seal, Sealed)>,
    /// The lowest slot that this run has not barred.
    unbarred: u64,
    /// Whether the last write has failed, which has then been logged.
    is_failing: bool,
}

impl Sealer {
    pub(crate) fn new(folder: Arc<dyn Folder>) -> Self {
        Self { folder, state: Arc::default() }
    }

    /// Keeps every later run of the tenure from deciding `slot` or an earlier one. It waits for no disk, and
    /// does not renew the tenure.
    pub fn bar(&self, slot: u64) {
        let mut state = self.state();
        state.unbarred = state.unbarred.max(slot.saturating_add(1));
        if !state.last.is_some_and(|(seal, log)| self.note(&mut state, seal, log)) {
            cov_mark::hit!(tenure_ends_for_want_of_a_bar);
            _ = self.folder.set_note(&[]);
        }
    }

    /// Takes over the seal that the last run left beside `log`.
    pub(crate) fn read(&self, log: Sealed) -> Seal {
        let mut state = self.state();
        state.last.insert((Seal::read(&*self.folder, log), log)).0
    }

    /// Makes `seal` that of `log`, and says whether that has worked.
    pub(crate) fn write(&self, seal: Seal, log: Sealed) -> bool {
        self.note(&mut self.state(), seal, log)
    }

    fn note(&self, state: &mut State, mut seal: Seal, log: Sealed) -> bool {
        seal.renewal.iter_mut().for_each(|it| it.first_slot = it.first_slot.max(state.unbarred));
        let outcome = self.folder.set_note(&seal.encode(log));
        let was_failing = std::mem::replace(&mut state.is_failing, outcome.is_err());
        if let (Err(error), false) = (&outcome, was_failing) {
            tracing::warn!(%error, "every restart will cost a slot; set RUNTIME_DIRECTORY to a tmpfs with room");
        }
        outcome.map(|()| state.last = Some((seal, log))).is_ok()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
