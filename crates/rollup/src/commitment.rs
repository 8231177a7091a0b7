//! The names by which a rollup asks for its payload, in the OP Stack's two forms.
//!
//! - Keccak: `00`, and the digest.
//! - Generic: `01`, the layer `4c`, the version `00`, the slot (8), the header ID (32), the
//!   offset (4), the length (4), and the digest.
//!
//! Numbers are big-endian, so that they can be read in the hex.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use larkspur_text::json::field;
use larkspur_wire::HeaderId;

use crate::bundle::Digest;

const KECCAK: u8 = 0;
/// "Generic", then Larkspur's layer byte, which is an L, then the version.
const GENERIC: [u8; 3] = [1, b'L', 0];
const GENERIC_FIELDS_BYTES: usize = 8 + 32 + 4 + 4 + 32;

/// Some bytes of one blob.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    /// The blob's slot.
    pub slot: u64,
    /// The blob's header.
    pub header: HeaderId,
    /// The bytes. Their offset and their number each fit 32 bits.
    pub range: Range<u64>,
}

impl Place {
    /// The bytes, as indexes into the blob.
    pub fn bytes(&self) -> Range<usize> {
        self.range.start as usize..self.range.end as usize
    }
}

/// The name of a payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Commitment {
    /// Made by the client. It says what the payload is, and not where.
    Keccak(Digest),
    /// Made by a gateway. It says both.
    Generic(Place, Digest),
}

/// Text or bytes that are not a commitment.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a commitment is 0x00 and 64 hex digits, or 0x014c00 and 160")]
pub struct NotACommitment;

impl Commitment {
    /// The digest of the payload.
    pub fn digest(&self) -> Digest {
        let (Self::Keccak(digest) | Self::Generic(_, digest)) = self;
        *digest
    }

    /// The encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        match self {
            Self::Keccak(digest) => [&[KECCAK][..], &digest.0].concat(),
            Self::Generic(Place { slot, header, range }, digest) => {
                let [offset, length] =
                    [range.start, range.end - range.start].map(|it| (it as u32).to_be_bytes());
                [&GENERIC[..], &slot.to_be_bytes(), &header.0, &offset, &length, &digest.0].concat()
            }
        }
    }

    /// Whether `text` is a generic commitment that names another layer than Larkspur.
    pub fn is_of_another_layer(text: &str) -> bool {
        let bytes = text.strip_prefix("0x").and_then(|digits| hex::decode(digits).ok());
        matches!(bytes.as_deref(), Some(&[kind, layer, _, ..]) if kind == GENERIC[0] && layer != GENERIC[1])
    }

    /// Reads the encoding.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, NotACommitment> {
        if let Some(digest) = bytes.strip_prefix(&[KECCAK]) {
            return Ok(Self::Keccak(Digest(digest.try_into().map_err(|_| NotACommitment)?)));
        }
        let fields = bytes.strip_prefix(&GENERIC).filter(|it| it.len() == GENERIC_FIELDS_BYTES);
        let fields = fields.ok_or(NotACommitment)?;
        let [offset, length] = [40, 44].map(|at| u64::from(u32::from_be_bytes(field(fields, at))));
        let place = Place {
            slot: u64::from_be_bytes(field(fields, 0)),
            header: HeaderId(field(fields, 8)),
            range: offset..offset + length,
        };
        Ok(Self::Generic(place, Digest(field(fields, 48))))
    }
}

impl FromStr for Commitment {
    type Err = NotACommitment;

    fn from_str(text: &str) -> Result<Self, NotACommitment> {
        let digits = text.strip_prefix("0x").ok_or(NotACommitment)?;
        Self::from_bytes(&hex::decode(digits).map_err(|_| NotACommitment)?)
    }
}

impl fmt::Display for Commitment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "0x{}", hex::encode(self.to_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_fields_make_a_commitment_with_one_encoding() {
        let text = format!("0x014c00{}", "ff".repeat(GENERIC_FIELDS_BYTES));
        assert_eq!(text.parse::<Commitment>().unwrap().to_string(), text);
    }
}
