//! The records of the verdict log: their bytes, and how a file of them is read.

use larkspur_grid::Hash;
use larkspur_wire::{SyncedVerdict, Verdict};

/// The bytes that start every record. The last byte is the format's version.
pub(super) const MAGIC: [u8; 4] = *b"LkV2";
/// The bytes of a record before its length: the magic, and the mark of the randomness.
pub(super) const HEAD_BYTES: usize = 12;
const CHECKSUM_BYTES: usize = 16;

/// A verdict, and the randomness of its slot.
pub(super) struct Record {
    pub verdict: Verdict,
    /// The oldest logs did not record it.
    pub randomness: Option<RandomnessMark>,
}

/// As much of a slot's randomness as tells it from another chain's slot of that number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RandomnessMark([u8; 8]);

impl RandomnessMark {
    /// What a record has in place of a mark if the randomness is not known.
    const UNKNOWN: Self = Self([0; 8]);

    /// The mark of `randomness`.
    pub fn of(randomness: &Hash) -> Self {
        Self(*blake3::hash(randomness).as_bytes().first_chunk().expect("a hash is longer"))
    }
}

impl Record {
    /// Its verdict, which must be durable.
    pub fn synced(&self) -> SyncedVerdict {
        SyncedVerdict::after_sync(self.verdict.clone())
    }

    /// The magic, the mark, the verdict's length, the verdict, and a checksum of all that.
    pub fn encode(&self) -> Vec<u8> {
        let mark = self.randomness.unwrap_or(RandomnessMark::UNKNOWN);
        let body = self.verdict.to_bytes();
        let mut record = [&MAGIC[..], &mark.0, &(body.len() as u16).to_le_bytes(), &body].concat();
        record.extend_from_slice(&blake3::hash(&record).as_bytes()[..CHECKSUM_BYTES]);
        record
    }

    /// The record that `bytes` start with, and its length.
    pub fn decode(bytes: &[u8]) -> Option<(Self, usize)> {
        let mark = RandomnessMark(*bytes.strip_prefix(&MAGIC)?.first_chunk()?);
        let (verdict, length) = checked_verdict(bytes, HEAD_BYTES)?;
        let randomness = (mark != RandomnessMark::UNKNOWN).then_some(mark);
        Some((Self { verdict, randomness }, length))
    }
}

/// The verdict and the length of the record that `bytes` start with, whose head has `head_bytes`, if its checksum is right.
pub(super) fn checked_verdict(bytes: &[u8], head_bytes: usize) -> Option<(Verdict, usize)> {
    let (length, rest) = bytes.get(head_bytes..)?.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
    let checked = &bytes[..bytes.len() - rest.len()];
    rest.starts_with(&blake3::hash(checked).as_bytes()[..CHECKSUM_BYTES]).then_some(())?;
    Some((Verdict::from_bytes(body).ok()?, checked.len() + CHECKSUM_BYTES))
}

/// The sound records in a log's `bytes`, in the order of their writing. A slot's first stands.
pub(super) fn parse(mut bytes: &[u8]) -> Vec<Record> {
    let (mut records, mut damaged_bytes) = (Vec::<Record>::new(), 0);
    while !bytes.is_empty() {
        match Record::decode(bytes) {
            Some((record, length)) => {
                if records.iter().all(|earlier| earlier.verdict.slot != record.verdict.slot) {
                    records.push(record);
                }
                bytes = &bytes[length..];
            }
            None => (damaged_bytes, bytes) = (damaged_bytes + 1, &bytes[1..]),
        }
    }
    if damaged_bytes > 0 {
        cov_mark::hit!(verdict_log_has_a_torn_record);
        tracing::warn!("dropped {damaged_bytes} torn or damaged bytes from the verdict log");
    }
    records
}
