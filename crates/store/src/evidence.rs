//! Evidence against builders, which outlives custody: a file for each slot and offence.
//!
//! Invariant: evidence is given out for reporting only once it is durable.

use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_protocol::DiskError;
use larkspur_wire::{Evidence, Header, Offence};

use crate::health::Part;
use crate::{Folder, Health};

const DRAFT: &str = "evidence.draft";
/// How many bad encodings wait in memory for a failed disk. Each may be as long as a blob.
const UNSAVED_BAD_ENCODINGS_MAX: usize = 4;

/// The files of one offence.
struct Kind {
    offence: Offence,
    extension: &'static str,
    /// How many are kept.
    files_max: usize,
}

/// Such a file is the two headers end to end, which is 296 bytes.
const EQUIVOCATION: Kind =
    Kind { offence: Offence::Equivocation, extension: "evidence", files_max: 1024 };
/// Such a file is the evidence's encoding. It is 0.7 MB, but with one band it may be a whole blob.
const BAD_ENCODING: Kind =
    Kind { offence: Offence::BadEncoding, extension: "bad-encoding", files_max: 32 };

/// More than any evidence takes.
const BYTES_MAX: usize = 2 * larkspur_grid::BLOB_BYTES_MAX;

fn file_name(slot: u64, offence: Offence) -> String {
    let kind = if offence == Offence::Equivocation { EQUIVOCATION } else { BAD_ENCODING };
    format!("{slot:010}.{}", kind.extension)
}

/// The slot and the offence of each file of evidence among `names`, in ascending order.
fn among(names: &[String]) -> Vec<(u64, Offence)> {
    let parse = |name: &String| {
        let (slot, extension) = name.split_once('.')?;
        let kind =
            [EQUIVOCATION, BAD_ENCODING].into_iter().find(|kind| kind.extension == extension);
        Some((slot.parse().ok()?, kind?.offence))
    };
    let mut files: Vec<_> = names.iter().filter_map(parse).collect();
    files.sort_unstable();
    files
}

/// The slot and the offence of all evidence in `folder`, in ascending order.
pub fn list(folder: &dyn Folder) -> Result<Vec<(u64, Offence)>, DiskError> {
    Ok(among(&folder.list()?))
}

/// The encoding of the evidence of `offence` in `slot`. Only [`Offence::proven_by`] shows it sound.
pub fn load(folder: &dyn Folder, slot: u64, offence: Offence) -> Result<Vec<u8>, DiskError> {
    let bytes = folder.read(&file_name(slot, offence), BYTES_MAX)?;
    match (offence, bytes.as_chunks().0) {
        (Offence::BadEncoding, _) => Ok(bytes),
        (Offence::Equivocation, [first, second]) => {
            Ok(Evidence::TwoHeaders([first, second].map(Header::from_bytes)).to_bytes())
        }
        (Offence::Equivocation, _) => Err(DiskError::Damaged),
    }
}

/// Logs that the builder of `slot` has cheated.
pub fn warn_of(slot: u64, evidence: &Evidence) {
    let is_equivocation = evidence.offence() == Offence::Equivocation;
    let deed = if is_equivocation { "two headers" } else { "a bad encoding" };
    tracing::warn!("the builder of slot {slot} signed {deed}; keeping the evidence");
}

/// Takes evidence to the disk, and keeps in memory whatever that has yet to take.
pub(crate) struct Writer {
    folder: Arc<dyn Folder>,
    health: Health,
    unsaved: BTreeMap<(Offence, u64), Arc<Evidence>>,
    /// What the latest save has made durable, until it is taken.
    saved: Vec<(u64, Arc<Evidence>)>,
}

impl Writer {
    pub fn new(folder: Arc<dyn Folder>, health: Health) -> Self {
        Self { folder, health, unsaved: BTreeMap::new(), saved: Vec::new() }
    }

    /// Adds `evidence` to what the next [`Writer::save`] writes.
    pub fn add(&mut self, slot: u64, evidence: Arc<Evidence>) {
        let offence = evidence.offence();
        self.unsaved.insert((offence, slot), evidence);
        let room = match offence {
            Offence::Equivocation => EQUIVOCATION.files_max,
            Offence::BadEncoding => UNSAVED_BAD_ENCODINGS_MAX,
        };
        if let Some(&oldest) = self.unsaved.keys().rev().filter(|key| key.0 == offence).nth(room) {
            tracing::error!(slot = oldest.1, "evidence is lost: the disk has failed for too long");
            self.unsaved.remove(&oldest);
        }
    }

    /// Writes and syncs all that is unsaved. The health fails for as long as any is left.
    pub fn save(&mut self) {
        let mut outcome = Ok(());
        self.saved.clear();
        self.unsaved.retain(|&(offence, slot), evidence| {
            let bytes = match &**evidence {
                Evidence::TwoHeaders(headers) => headers.map(|header| header.to_bytes()).concat(),
                _ => evidence.to_bytes(),
            };
            let Err(error) = self.folder.replace(&file_name(slot, offence), DRAFT, &bytes) else {
                self.saved.push((slot, evidence.clone()));
                return false;
            };
            // On a full disk, half a draft would take the room that verdicts need.
            _ = self.folder.remove(DRAFT);
            outcome = Err(error.into());
            true
        });
        _ = self.health.note(Part::Evidence, outcome);
    }

    pub fn take_saved(&mut self) -> Vec<(u64, Arc<Evidence>)> {
        std::mem::take(&mut self.saved)
    }
}

impl Drop for Writer {
    /// The disk may have recovered since the last try.
    fn drop(&mut self) {
        self.save();
    }
}

/// The files among `names` that newer evidence has pushed out.
pub(crate) fn expired(names: &[String]) -> impl Iterator<Item = String> {
    [EQUIVOCATION, BAD_ENCODING].into_iter().flat_map(|kind| {
        let files = among(names).into_iter().rev().filter(move |file| file.1 == kind.offence);
        files.skip(kind.files_max).map(|(slot, offence)| file_name(slot, offence))
    })
}
