//! A node's verdict on a slot, and the vote that may follow it.
//!
//! Invariant: a verdict is on disk before it is voted. The types enforce that: a [`Verdict`] goes to
//! the disk, the disk answers with a [`SyncedVerdict`], and only that can be signed into a [`Vote`].

use std::fmt;

use bytes::BufMut;
use larkspur_grid::{Column, Hash, Position, Row};
use larkspur_verdict::Ground;

use crate::chain::validators::ValidatorSet;
use crate::cursor::{Cursor, Malformed};
use crate::header::{Header, HeaderId};
use crate::identity::{Keys, Signature, Validator, digest};

/// Why a node decided as it did. Every reason but the first means "unavailable".
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// Every sample verified, and this ground shows that the blob can be rebuilt.
    Available(Ground),
    /// No header and manifest arrived.
    NoHeader,
    /// The builder signed two headers.
    Equivocation,
    /// One of this node's own columns failed the encoding check.
    BadEncoding,
    /// Some samples did not arrive.
    SamplesMissing,
    /// Every sample verified, but no ground showed in time that the blob can be rebuilt. That is no
    /// evidence against the builder: colluders who keep quiet cause it too.
    Unproven,
    /// What earlier versions recorded in place of [`Reason::Unproven`]. It is only read.
    RollCallFailed,
    /// Everything came, but too late for "available" to be on disk by the deadline.
    Late,
    /// Something did not arrive, but the node knew too few peers to blame the builder for it. The
    /// node abstains.
    ThinView,
    /// What earlier versions recorded in place of [`Reason::Unproven`] outside the committee, if
    /// many peers had denied the blob. It is only read.
    Denied,
}

impl Reason {
    /// Every reason, in the order of their codes.
    pub const ALL: [Reason; 12] = [
        Self::Available(Ground::Silence),
        Self::Available(Ground::Held),
        Self::NoHeader,
        Self::Equivocation,
        Self::BadEncoding,
        Self::SamplesMissing,
        Self::RollCallFailed,
        Self::Late,
        Self::Available(Ground::Counted),
        Self::ThinView,
        Self::Denied,
        Self::Unproven,
    ];

    fn code(self) -> u8 {
        Self::ALL.iter().position(|&it| it == self).expect("every reason is listed") as u8
    }
}

/// What a roll call heard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Heard {
    /// Polls sent.
    pub polled: u32,
    /// Yeses, whether they answered a poll or came unasked.
    pub answered: u32,
    /// How many peers had denied the blob, in a record of a version that listened for that. It is only read.
    pub noes: u32,
    /// The highest `noes` with which that version would have passed the slot. It is only read.
    pub noes_allowed: u32,
}

/// One node's conclusion about a slot: "available" or not, and why.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// The slot.
    pub slot: u64,
    /// The header that it is about, if one was seen. "Available" always has one.
    pub header: Option<HeaderId>,
    /// That header as its builder signed it. Records of earlier versions lack it.
    pub signed_header: Option<Box<Header>>,
    /// Whether the blob is available, and why.
    pub reason: Reason,
    /// The samples that had not arrived: at most [`Verdict::MISSING_MAX`] of them.
    pub missing: Vec<Position>,
    /// What the roll call heard last.
    pub heard: Heard,
}

impl Verdict {
    /// How many missing samples a verdict lists.
    pub const MISSING_MAX: usize = 100;
    /// The largest encoding.
    pub const BYTES_MAX: usize = 8 + 33 + 1 + 16 + 1 + 4 * Self::MISSING_MAX + Header::BYTES;

    /// Whether it says "available".
    pub fn is_available(&self) -> bool {
        self.ground().is_some()
    }

    /// What its "available" rests on, or `None` if it says "unavailable".
    pub fn ground(&self) -> Option<Ground> {
        if let Reason::Available(ground) = self.reason { Some(ground) } else { None }
    }

    /// Whether all its samples had verified, and nothing had refuted their header. Without a ground
    /// that proves nothing, because colluders can answer one node's requests and nobody else's.
    pub fn has_sampled(&self) -> bool {
        use Reason::*;
        match self.reason {
            Available(_) | Unproven | RollCallFailed | Denied | Late => true,
            ThinView => self.header.is_some() && self.missing.is_empty(),
            NoHeader | Equivocation | BadEncoding | SamplesMissing => false,
        }
    }

    /// The encoding on disk.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_u64_le(self.slot);
        out.put_u8(self.header.is_some().into());
        out.put_slice(&self.header.map_or([0; 32], |id| id.0));
        out.put_u8(self.reason.code());
        let Heard { polled, answered, noes, noes_allowed } = self.heard;
        [polled, answered, noes, noes_allowed].into_iter().for_each(|n| out.put_u32_le(n));
        let missing = &self.missing[..self.missing.len().min(Self::MISSING_MAX)];
        out.put_u8(missing.len() as u8);
        for position in missing {
            out.put_u16_le(position.row.0);
            out.put_u16_le(position.column.0);
        }
        self.signed_header.iter().for_each(|header| out.put_slice(&header.to_bytes()));
        out
    }

    /// Reads the encoding on disk. It refuses any bytes that [`Verdict::to_bytes`] would not have
    /// written.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut input = Cursor::new(bytes);
        let slot = input.u64()?;
        let header = input.bool()?.then_some(HeaderId(input.array()?));
        let reason = *Reason::ALL.get(usize::from(input.u8()?)).ok_or(Malformed)?;
        let (polled, answered) = (input.u32()?, input.u32()?);
        let heard = Heard { polled, answered, noes: input.u32()?, noes_allowed: input.u32()? };
        let missing = (0..input.u8()?)
            .map(|_| Ok(Position { row: Row(input.u16()?), column: Column(input.u16()?) }))
            .collect::<Result<_, Malformed>>()?;
        let signed_header =
            header.and(input.array().ok()).map(|bytes| Header::from_bytes(&bytes).into());
        let verdict = Self { slot, header, signed_header, reason, missing, heard };
        let names_its_blob = header.is_some() || !verdict.is_available();
        (names_its_blob && verdict.to_bytes() == bytes).then_some(verdict).ok_or(Malformed)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Heard { polled, answered, noes, noes_allowed } = self.heard;
        let mut heard = format!("the roll call had {answered} yeses, with {polled} polls sent");
        if (noes, noes_allowed) != (0, 0) {
            heard += &format!(", and {noes} noes against {noes_allowed} allowed");
        }
        match self.reason {
            Reason::Available(Ground::Held) => {
                write!(f, "available (held): all samples verified, and the whole blob is on disk")
            }
            Reason::Available(ground) => {
                write!(f, "available ({ground}): all samples verified, and {heard}")
            }
            Reason::NoHeader => write!(f, "unavailable: no header arrived"),
            Reason::Equivocation => write!(f, "unavailable: the builder signed two headers"),
            Reason::BadEncoding => write!(f, "unavailable: a column failed the encoding check"),
            Reason::SamplesMissing => {
                write!(f, "unavailable: {} samples did not arrive", self.missing.len())
            }
            Reason::Unproven => {
                write!(f, "unavailable (unproven): all samples verified, but {heard}")
            }
            Reason::RollCallFailed => write!(f, "unavailable: {heard}"),
            Reason::Denied => {
                write!(
                    f,
                    "could not tell: many peers denied the blob, and it was not fetched in time"
                )
            }
            Reason::Late => write!(f, "unavailable: everything came, but too late"),
            Reason::ThinView => write!(f, "abstained: too few of the validators were in the view"),
        }
    }
}

/// A verdict that will survive a power cut.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncedVerdict(Verdict);

impl SyncedVerdict {
    /// Marks `verdict` as durable. Only the verdict log may call this, once its sync has returned
    /// without error.
    pub fn after_sync(verdict: Verdict) -> Self {
        Self(verdict)
    }

    /// The verdict.
    pub fn verdict(&self) -> &Verdict {
        &self.0
    }
}

/// A committee member's signed "available".
///
/// "Unavailable" is never signed, since a missing vote means the same. So two votes of one key
/// can differ only if the builder has signed two headers, and two processes have each seen one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vote {
    /// The slot.
    pub slot: u64,
    /// Who votes.
    pub voter: Validator,
    /// The header whose blob is available. A vote that names none is never valid.
    pub available: Option<HeaderId>,
    /// The voter's signature.
    pub signature: Signature,
}

impl Vote {
    /// Signs an "available" that is safely on disk.
    ///
    /// # Panics
    ///
    /// If the verdict is "unavailable".
    pub fn sign(keys: &dyn Keys, chain: &Hash, voter: Validator, synced: &SyncedVerdict) -> Self {
        let verdict = synced.verdict();
        let header = verdict.header.filter(|_| verdict.is_available());
        let header = header.expect("only \"available\" is signed");
        let signature = keys.sign(&Self::digest(chain, verdict.slot, header));
        Self { slot: verdict.slot, voter, available: Some(header), signature }
    }

    /// Whether the voter is among `validators`, and signed this vote for `chain`.
    pub fn is_valid(&self, keys: &dyn Keys, chain: &Hash, validators: &ValidatorSet) -> bool {
        self.available.zip(validators.key(self.voter)).is_some_and(|(header, key)| {
            keys.verify(key, &Self::digest(chain, self.slot, header), &self.signature)
        })
    }

    /// What a member signs to say that `header` is available in `slot`.
    pub fn digest(chain: &Hash, slot: u64, header: HeaderId) -> Hash {
        digest("larkspur vote v1", &[chain, &slot.to_le_bytes(), &[1], &header.0])
    }
}
