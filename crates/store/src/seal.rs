//! How the verdict log tells that its file is the one that a run left, and how long ago that was.
//!
//! The seal is the folder's [note](Folder::note), so it is neither rolled back with the file system nor
//! held up by the disk. It is written whenever the tenure is renewed, and after each change of the log,
//! before that is synced. It names the log's [fingerprint](Folder::fingerprint) and newest slot, so it is
//! void beside a copy of the log, after a reboot, and once the log has changed or lost its end.
//!
//! A fingerprint is known only after the change, and a kill may come in between. So for the time of a
//! change the seal also fits a file that has exactly the bytes which the log is [about to have](Sealer::expect).
//!
//! Invariants:
//! - A seal that is lost or void ends the tenure, and changes no verdict.
//! - Once a slot is [barred](Sealer::bar), no seal lets the tenure decide it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use larkspur_wire::Time;

use crate::Folder;

/// What stands in the seal for each number of a renewal, if there has been none.
const NEVER: u64 = u64::MAX;

/// A run's word that its tenure was still going on.
#[derive(Clone, Copy)]
pub(crate) struct Renewal {
    /// The log's [identity](crate::VerdictLog::identity). The notes of earlier versions have none.
    pub identity: Option<u64>,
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
    /// The hash of the contents that a change is giving it, while one is under way.
    pub expected: Option<blake3::Hash>,
}

impl Sealed {
    /// The renewal in the folder's seal, if that was made beside this log as it is now, or for a change
    /// that has given it these `contents`.
    fn read(self, folder: &dyn Folder, contents: &[u8]) -> Option<Renewal> {
        let note = folder.note()?;
        let (numbers, _hash) = note.split_last_chunk::<32>()?;
        let [first_slot, uptime, at] = numbers.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        let identity = numbers
            .as_chunks()
            .0
            .get(3)
            .copied()
            .map(u64::from_le_bytes)
            .filter(|&number| number != NEVER);
        let renewal =
            Renewal { identity, first_slot, uptime: Duration::from_micros(uptime), at: Time(at) };
        let was_expected = note
            .first_chunk::<32>()
            .is_some_and(|it| note.starts_with(&with_expected(it, Some(blake3::hash(contents)))));
        (uptime != NEVER && (self.with_hash(numbers) == note || was_expected)).then_some(renewal)
    }

    /// The seal of this log and of the last `renewal` of its tenure.
    fn encode(self, renewal: Option<Renewal>) -> Vec<u8> {
        let numbers = renewal.map_or([NEVER; 4], |Renewal { identity, first_slot, uptime, at }| {
            [first_slot, uptime.as_micros() as u64, at.0, identity.unwrap_or(NEVER)]
        });
        let numbers = numbers.map(u64::to_le_bytes);
        self.with_hash(&with_expected(numbers.as_flattened(), self.expected))
    }

    /// `numbers`, followed by a hash of those and of this log.
    fn with_hash(self, numbers: &[u8]) -> Vec<u8> {
        let newest = self.newest.map_or(Vec::new(), |slot| slot.to_le_bytes().to_vec());
        let hash = blake3::hash(&[numbers, &self.fingerprint, &newest].concat());
        [numbers, hash.as_bytes()].concat()
    }
}

/// `numbers`, followed by a hash of those and of any `expected` contents. Its length is fixed, so that
/// a kill never leaves half a note.
fn with_expected(numbers: &[u8], expected: Option<blake3::Hash>) -> Vec<u8> {
    let hash = expected.map_or([0; 32], |it| blake3::keyed_hash(it.as_bytes(), numbers).into());
    [numbers, &hash].concat()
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
    /// What the seal had when it was last read or written.
    last: Option<(Option<Renewal>, Sealed)>,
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
        if !state.last.is_some_and(|(renewal, log)| self.note(&mut state, renewal, log)) {
            cov_mark::hit!(tenure_ends_for_want_of_a_bar);
            _ = self.folder.set_note(&[]);
        }
    }

    /// Takes over the seal that the last run left beside `log`, whose file has these `contents`. One that
    /// cannot be written again is void, since that run may have failed to bar a slot in it.
    pub(crate) fn read(&self, log: Sealed, contents: &[u8]) -> Option<Renewal> {
        let mut state = self.state();
        let renewal = log.read(&*self.folder, contents);
        self.note(&mut state, renewal, log).then_some(renewal)?
    }

    /// Has the seal fit a file with these `contents` too, until it is next written.
    pub(crate) fn expect(&self, contents: &[u8]) {
        let mut state = self.state();
        if let Some((renewal, log)) = state.last {
            let expected = Some(blake3::hash(contents));
            self.note(&mut state, renewal, Sealed { expected, ..log });
        }
    }

    /// Seals `log` with the last `renewal`. If that fails, the seal before is void or older, so it only
    /// shortens the tenure. One that expects some contents is removed, since it would fit a backup.
    pub(crate) fn write(&self, renewal: Option<Renewal>, log: Sealed) {
        let mut state = self.state();
        if !self.note(&mut state, renewal, log)
            && state.last.is_some_and(|(_, last)| last.expected.is_some())
        {
            state.last = None;
            _ = self.folder.set_note(&[]);
        }
    }

    fn note(&self, state: &mut State, mut renewal: Option<Renewal>, log: Sealed) -> bool {
        if let Some(Renewal { first_slot, .. }) = &mut renewal {
            *first_slot = state.unbarred.max(*first_slot);
        }
        let outcome = self.folder.set_note(&log.encode(renewal));
        let was_failing = std::mem::replace(&mut state.is_failing, outcome.is_err());
        if let (Err(error), false) = (&outcome, was_failing) {
            tracing::warn!(%error, "every restart will cost a slot; set RUNTIME_DIRECTORY to a tmpfs with room");
        }
        outcome.map(|()| state.last = Some((renewal, log))).is_ok()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
