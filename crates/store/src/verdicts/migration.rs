//! The one place that knows the verdict log's older formats. It turns a log's bytes into the current format.
//!
//! | Older | Becomes |
//! |---|---|
//! | A record `LkV1`, which does not name its slot's randomness | a record whose randomness is not known |
//! | A provisional record `LkP2`, which was never given out | nothing; the final record follows it, if there was one |
//! | A file `verdicts.overdue-HASH`, which struck out the record with that hash | that record, with the reason `late` |

use larkspur_wire::Reason;

use super::record::{HEAD_BYTES, Record, checked_verdict};

/// How the name of a file starts that strikes out a record. It can go once the log has been written again.
pub(super) const OVERDUE: &str = "verdicts.overdue-";

/// The `bytes` of a log in the current format, given the `names` of the files beside it. Damage is passed on.
pub(super) fn migrate(mut bytes: &[u8], names: &[String]) -> Vec<u8> {
    let mut current = Vec::with_capacity(bytes.len());
    while let Some(&first) = bytes.first() {
        let Some((record, length)) = decode(bytes) else {
            current.push(first);
            bytes = &bytes[1..];
            continue;
        };
        let (stored, rest) = bytes.split_at(length);
        if let Some(mut record) = record {
            if names.contains(&format!("{OVERDUE}{}", &blake3::hash(stored).to_hex()[..32])) {
                record.verdict.reason = Reason::Late;
            }
            current.extend(record.encode());
        }
        bytes = rest;
    }
    current
}

/// What remains of the record that `bytes` start with, in any format, and that record's length.
fn decode(bytes: &[u8]) -> Option<(Option<Record>, usize)> {
    match bytes.first_chunk()? {
        b"LkV1" => checked_verdict(bytes, 4)
            .map(|(verdict, length)| (Some(Record { verdict, randomness: None }), length)),
        b"LkP2" => checked_verdict(bytes, HEAD_BYTES).map(|(_, length)| (None, length)),
        _ => Record::decode(bytes).map(|(record, length)| (Some(record), length)),
    }
}
