//! Evidence against builders, which outlives custody: a file for each slot and offence.

use larkspur_protocol::DiskError;
use larkspur_wire::{Evidence, Header, Offence};

use crate::Folder;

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
const BYTES_MAX: usize = 1 << 28;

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

/// Writes `evidence` by way of the file `draft`, and syncs it.
pub(crate) fn save(
    folder: &dyn Folder,
    draft: &str,
    slot: u64,
    evidence: &Evidence,
) -> Result<(), DiskError> {
    let (deed, bytes) = match evidence {
        Evidence::TwoHeaders(headers) => {
            ("two headers", headers.map(|header| header.to_bytes()).concat())
        }
        _ => ("a bad encoding", evidence.to_bytes()),
    };
    tracing::warn!("the builder of slot {slot} signed {deed}; keeping the evidence");
    folder.replace(&file_name(slot, evidence.offence()), draft, &bytes)?;
    Ok(())
}

/// The files among `names` that newer evidence has pushed out.
pub(crate) fn expired(names: &[String]) -> impl Iterator<Item = String> {
    [EQUIVOCATION, BAD_ENCODING].into_iter().flat_map(|kind| {
        let files = among(names).into_iter().rev().filter(move |file| file.1 == kind.offence);
        files.skip(kind.files_max).map(|(slot, offence)| file_name(slot, offence))
    })
}
