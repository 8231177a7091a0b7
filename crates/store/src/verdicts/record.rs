//! The records of the verdict log: their bytes in every version, and how a file of them is read.
//!
//! Invariant: records follow each other in the order of their slots, and a final one follows its provisional form.

use std::io::ErrorKind;

use larkspur_grid::Hash;
use larkspur_protocol::DiskError;
use larkspur_wire::{Reason, SyncedVerdict, Verdict};

use crate::Folder;

/// The name of the log's file.
pub(super) const NAME: &str = "verdicts";
/// Earlier versions named an empty file so, followed by a record's hash, to turn that record into `late`.
const OVERDUE: &str = "verdicts.overdue-";
/// The bytes that start every record. The last byte is the format's version.
const MAGIC: [u8; 4] = *b"LkV2";
/// The same for a record that does not name its slot's randomness, as none did at first.
const MAGIC_V1: [u8; 4] = *b"LkV1";
/// The same for a provisional record.
const MAGIC_PROVISIONAL: [u8; 4] = *b"LkP2";
const CHECKSUM_BYTES: usize = 16;
/// The most that is read of the file: several times the longest log. A damaged length then cannot
/// exhaust memory.
pub(super) const FILE_BYTES_MAX: usize = 1 << 23;

/// A verdict, and the randomness of its slot.
pub(super) struct Record {
    pub verdict: Verdict,
    pub randomness: Option<RandomnessMark>,
    /// Whether it is an "available" that is not known to have been durable in time.
    pub is_provisional: bool,
    /// The bytes of its provisional form, if the file has that before it.
    pub earlier: Vec<u8>,
}

/// As much of a slot's randomness as tells it from another chain's slot of that number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RandomnessMark([u8; 8]);

impl RandomnessMark {
    /// The mark of `randomness`.
    pub fn of(randomness: &Hash) -> Self {
        Self(*blake3::hash(randomness).as_bytes().first_chunk().expect("a hash is longer"))
    }
}

impl Record {
    pub fn new(verdict: Verdict, randomness: Option<RandomnessMark>, is_provisional: bool) -> Self {
        Self { verdict, randomness, is_provisional, earlier: Vec::new() }
    }

    /// Its verdict, if that is final.
    pub fn synced(&self) -> Option<SyncedVerdict> {
        (!self.is_provisional).then(|| SyncedVerdict::after_sync(self.verdict.clone()))
    }

    /// Whether it is of a later slot than all `records`, or is the final form of their last.
    fn may_follow(&self, records: &[Self]) -> bool {
        let place = |record: &Self| (record.verdict.slot, !record.is_provisional);
        records.last().is_none_or(|last| place(last) < place(self))
    }

    pub fn add_to(mut self, records: &mut Vec<Self>) {
        assert!(self.may_follow(records), "the log only moves forwards");
        if let Some(provisional) = records.pop_if(|last| last.verdict.slot == self.verdict.slot) {
            self.earlier = provisional.encode();
        }
        records.push(self);
    }

    /// The magic, any randomness, the verdict's length, the verdict, and a checksum of all that.
    pub fn encode(&self) -> Vec<u8> {
        let magic = if self.is_provisional { MAGIC_PROVISIONAL } else { MAGIC };
        let head = self.randomness.map_or(MAGIC_V1.to_vec(), |it| [&magic[..], &it.0].concat());
        let body = self.verdict.to_bytes();
        let mut record = [&head[..], &(body.len() as u16).to_le_bytes(), &body].concat();
        record.extend_from_slice(&blake3::hash(&record).as_bytes()[..CHECKSUM_BYTES]);
        record
    }

    /// The record that `bytes` start with, and what follows it.
    fn decode(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (randomness, rest) = match bytes.split_first_chunk()? {
            (&(MAGIC | MAGIC_PROVISIONAL), rest) => {
                rest.split_first_chunk().map(|(it, rest)| (Some(RandomnessMark(*it)), rest))?
            }
            (&MAGIC_V1, rest) => (None, rest),
            _ => return None,
        };
        let (length, rest) = rest.split_first_chunk()?;
        let (body, _) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
        let is_provisional = bytes.starts_with(&MAGIC_PROVISIONAL);
        let record = Self::new(Verdict::from_bytes(body).ok()?, randomness, is_provisional);
        let rest = bytes.strip_prefix(record.encode().as_slice())?;
        Some((record, rest))
    }
}

/// Makes the newest of `records` `late` if an earlier version has marked it so, and gives the mark's name.
pub(super) fn apply_overdue_mark(
    folder: &dyn Folder,
    records: &mut [Record],
) -> Result<Option<String>, DiskError> {
    let Some(newest) = records.last_mut() else { return Ok(None) };
    let name = format!("{OVERDUE}{}", &blake3::hash(&newest.encode()).to_hex()[..32]);
    let is_marked = folder.list()?.contains(&name);
    if is_marked {
        newest.verdict.reason = Reason::Late;
    }
    Ok(is_marked.then_some(name))
}

/// The sound records of a folder's log.
pub(super) fn read(folder: &dyn Folder) -> Result<Vec<Record>, DiskError> {
    let bytes = match folder.read(NAME, FILE_BYTES_MAX) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        outcome => outcome?,
    };
    let (mut records, mut damaged_bytes, mut bytes) = (Vec::<Record>::new(), 0, &bytes[..]);
    while !bytes.is_empty() {
        match Record::decode(bytes) {
            Some((record, rest)) if record.may_follow(&records) => {
                record.add_to(&mut records);
                bytes = rest;
            }
            _ => (damaged_bytes, bytes) = (damaged_bytes + 1, &bytes[1..]),
        }
    }
    if damaged_bytes > 0 {
        cov_mark::hit!(verdict_log_has_a_torn_record);
        tracing::warn!("dropped {damaged_bytes} torn or damaged bytes from the verdict log");
    }
    Ok(records)
}
