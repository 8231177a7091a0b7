//! How the verdict log tells that its file is the one that a run left, and how long ago that was.
//!
//! A second file gets an entry whenever the tenure is renewed, and after each change of the log. The
//! last one counts. It names the log's [fingerprint](Folder::fingerprint) and newest slot, so it is
//! void beside a copy of the log, after a reboot, and once the log has changed or lost its end.
//!
//! Invariant: a seal that is lost, torn or stale only ends the tenure. So no verdict waits for its
//! sync, and its failures are nobody's concern.

use std::io;
use std::time::Duration;

use larkspur_wire::Time;

use crate::{File, Folder};

const NAME: &str = "verdicts.seal";
const ENTRY_BYTES: usize = 40;
/// The length at which the file is begun afresh, which it reaches in about half a minute. Over 64 slots
/// it so comes round a whole number of times, as the log does.
const FILE_BYTES_MAX: usize = 64 * ENTRY_BYTES;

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

impl Sealed {
    /// The renewal, a hash of this log, and a checksum.
    fn entry(self, renewal: Renewal) -> Vec<u8> {
        let newest = self.newest.map_or(Vec::new(), |slot| slot.to_le_bytes().to_vec());
        let log = short_hash(&[&self.fingerprint[..], &newest].concat());
        let micros = renewal.uptime.as_micros() as u64;
        let numbers = [renewal.first_slot, micros, renewal.at.0].map(u64::to_le_bytes);
        let body = [numbers.as_flattened(), &log].concat();
        [&body[..], &short_hash(&body)].concat()
    }
}

fn short_hash(bytes: &[u8]) -> [u8; 8] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

/// The file of entries, and its length, while it is open for more.
#[derive(Default)]
pub(crate) struct Seal(Option<(Box<dyn File>, usize)>);

impl Seal {
    /// The last renewal that is not torn, if it was made beside `log` as that is now.
    pub fn last_renewal(folder: &dyn Folder, log: Sealed) -> Option<Renewal> {
        let bytes = folder.read(NAME, FILE_BYTES_MAX).ok()?;
        let is_whole =
            |it: &&[u8]| it.split_last_chunk().is_some_and(|(body, sum)| short_hash(body) == *sum);
        let entry = bytes.chunks_exact(ENTRY_BYTES).rfind(is_whole)?;
        let [first_slot, micros, at] =
            [0, 1, 2].map(|it| u64::from_le_bytes(entry.as_chunks().0[it]));
        let renewal = Renewal { first_slot, uptime: Duration::from_micros(micros), at: Time(at) };
        (log.entry(renewal) == entry).then_some(renewal)
    }

    /// Adds an entry, which is a blank if there is nothing to say.
    pub fn add(&mut self, folder: &dyn Folder, entry: Option<(Sealed, Renewal)>) -> io::Result<()> {
        let (mut file, length) = match self.0.take() {
            Some((file, length)) if length < FILE_BYTES_MAX => (file, length),
            _ => (folder.remove(NAME).and_then(|()| folder.create(NAME))?, 0),
        };
        file.append(&entry.map_or(vec![0; ENTRY_BYTES], |(log, renewal)| log.entry(renewal)))?;
        self.0 = Some((file, length + ENTRY_BYTES));
        Ok(())
    }

    /// Syncs what has been added, which is as much work for the disk as a verdict.
    pub fn sync(&mut self) -> io::Result<()> {
        let (mut file, length) = self.0.take().ok_or(io::ErrorKind::NotFound)?;
        file.sync().map(|()| self.0 = Some((file, length)))
    }
}
