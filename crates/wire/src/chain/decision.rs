//! What the chain finally decided about a slot: the header that it accepted, or none.
//!
//! One node's verdict does not make a blob part of the chain, and nobody's silence shows that a
//! slot had none. Only a [`Decision`] does either. Each one names the slot that was decided before
//! it, so a decision that was missed can be told from a slot number that the chain skipped.

use std::num::NonZeroU8;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::BufMut;
use larkspur_verdict::Timing;

use crate::chain::slot::{SlotBuilder, SlotInfo};
use crate::chain::validators::ValidatorSet;
use crate::cursor::{Cursor, Malformed, put_contact};
use crate::header::HeaderId;
use crate::identity::{Contact, Identity, PublicKey, Signature, Validator};
use crate::time::Time;

/// The chain's final decision on one slot. It is never taken back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decision {
    /// The slot as it was announced, so that a decision also makes up for a missed announcement.
    pub info: Arc<SlotInfo>,
    /// The slot that the chain decided before this one. Only the chain's first slot has none.
    pub previous: Option<u64>,
    /// The header that the chain accepted, with its votes, or `None` if the slot has no blob.
    pub accepted: Option<Certificate>,
}

/// A header, and the committee's "available" votes on which the chain accepted it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    /// The header.
    pub header: HeaderId,
    /// Each voter with its vote's signature, in ascending order of the voters.
    pub votes: Vec<(Validator, Signature)>,
}

impl Decision {
    /// The header that the chain accepted, if it accepted one.
    pub fn header(&self) -> Option<HeaderId> {
        self.accepted.as_ref().map(|certificate| certificate.header)
    }

    /// The slot numbers that this decision settles: its own, and those skipped just before it.
    pub fn settles(&self) -> RangeInclusive<u64> {
        self.previous.map_or(0, |previous| previous.saturating_add(1))..=self.info.slot
    }

    /// Appends the encoding.
    pub fn encode(&self, codec: &mut SlotCodec, out: &mut Vec<u8>) {
        codec.encode(out, &self.info);
        out.put_u8(self.previous.is_some().into());
        self.previous.iter().for_each(|previous| out.put_u64_le(*previous));
        out.put_u8(self.accepted.is_some().into());
        self.accepted.iter().for_each(|certificate| certificate.encode(out));
    }

    /// Reads what [`Decision::encode`] writes.
    pub fn decode(codec: &mut SlotCodec, input: &mut Cursor) -> Result<Self, Malformed> {
        Ok(Self {
            info: Arc::new(codec.decode(input)?),
            previous: input.bool()?.then(|| input.u64()).transpose()?,
            accepted: input.bool()?.then(|| Certificate::decode(input)).transpose()?,
        })
    }
}

impl Certificate {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.header.0);
        out.put_u32_le(self.votes.len() as u32);
        for (voter, signature) in &self.votes {
            out.put_u32_le(voter.0);
            out.put_slice(&signature.0);
        }
    }

    fn decode(input: &mut Cursor) -> Result<Self, Malformed> {
        let (header, count) = (HeaderId(input.array()?), input.u32()?);
        let votes = (0..count).map(|_| Ok((input.validator()?, Signature(input.array()?))));
        Ok(Self { header, votes: votes.collect::<Result<_, _>>()? })
    }
}

// What the first byte of an encoded slot says of its validator set.
const SAME_SET: u8 = 0;
const NEW_SET: u8 = 1;
const NEW_STAKED_SET: u8 = 2;
/// A cap on the lanes follows, and then a set of either kind.
const NEW_CAPPED_SET: u8 = 3;

/// Encodes or decodes the slots of one stream. A validator set is large, so it is written only
/// when it differs from that of the slot before.
#[derive(Debug, Default)]
pub struct SlotCodec {
    set: Option<Arc<ValidatorSet>>,
    timing: Timing,
}

impl SlotCodec {
    /// A codec for the slots of a network with this `timing`, which the encoding leaves out.
    pub fn new(timing: Timing) -> Self {
        Self { set: None, timing }
    }

    /// The same codec, as it is after a slot that had `set`.
    pub fn after(self, set: Arc<ValidatorSet>) -> Self {
        Self { set: Some(set), ..self }
    }

    /// Appends the stream's next slot.
    pub fn encode(&mut self, out: &mut Vec<u8>, info: &SlotInfo) {
        let set = &info.validators;
        if self.set.replace(set.clone()).as_ref() == Some(set) {
            out.put_u8(SAME_SET);
        } else {
            set.encode(out);
        }
        out.put_u64_le(info.slot);
        out.put_u64_le(info.start.0);
        out.put_slice(&info.randomness);
        out.put_u32_le(info.committee.len() as u32);
        info.committee.iter().for_each(|member| out.put_u32_le(member.0));
        put_contact(out, &info.builder.contact());
        out.put_slice(&info.builder.key.0);
    }

    /// Reads the stream's next slot.
    pub fn decode(&mut self, input: &mut Cursor) -> Result<SlotInfo, Malformed> {
        let kind = input.u8()?;
        if kind != SAME_SET {
            self.set = Some(ValidatorSet::decode_as(kind, input)?.into());
        }
        Ok(SlotInfo {
            validators: self.set.clone().ok_or(Malformed)?,
            slot: input.u64()?,
            start: Time(input.u64()?),
            timing: self.timing,
            randomness: input.array()?,
            committee: (0..input.u32()?).map(|_| input.validator()).collect::<Result<_, _>>()?,
            builder: {
                let Contact { validator, address } = input.contact()?;
                SlotBuilder { validator, address, key: PublicKey(input.array()?) }
            },
        })
    }
}

impl ValidatorSet {
    /// Appends the encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        if let Some(lanes_max) = self.lanes_max() {
            out.put_slice(&[NEW_CAPPED_SET, lanes_max.get()]);
        }
        out.put_u8(if self.is_staked() { NEW_STAKED_SET } else { NEW_SET });
        out.put_u64_le(self.first_slot());
        put_identities(out, &self.iter().collect::<Vec<_>>());
        self.stakes().filter(|_| self.is_staked()).for_each(|stake| out.put_u64_le(stake));
        put_identities(out, self.builders());
        out.put_u8(self.version());
    }

    /// Reads what [`ValidatorSet::encode`] writes.
    pub fn decode(input: &mut Cursor) -> Result<Self, Malformed> {
        Self::decode_as(input.u8()?, input)
    }

    fn decode_as(kind: u8, input: &mut Cursor) -> Result<Self, Malformed> {
        let (lanes_max, kind) = match kind {
            NEW_CAPPED_SET => (Some(NonZeroU8::new(input.u8()?).ok_or(Malformed)?), input.u8()?),
            _ => (None, kind),
        };
        let (first_slot, members) = (input.u64()?, identities(input)?);
        let set = match kind {
            NEW_SET => Self::new(first_slot, members),
            NEW_STAKED_SET => {
                let staked = members.into_iter().map(|member| Ok((member, input.u64()?)));
                Self::staked(first_slot, staked.collect::<Result<Vec<_>, Malformed>>()?)
            }
            _ => return Err(Malformed),
        };
        let set = set.map_err(|_| Malformed)?;
        let set = set.with_builders(identities(input)?).map_err(|_| Malformed)?;
        Ok(set.with_version(input.u8()?).with_lanes_max(lanes_max))
    }
}

fn put_identities(out: &mut Vec<u8>, identities: &[Identity]) {
    out.put_u32_le(identities.len() as u32);
    for Identity { validator, key } in identities {
        out.put_u32_le(validator.0);
        out.put_slice(&key.0);
    }
}

fn identities(input: &mut Cursor) -> Result<Vec<Identity>, Malformed> {
    let count = input.u32()?;
    let identity =
        |_| Ok(Identity { validator: input.validator()?, key: PublicKey(input.array()?) });
    (0..count).map(identity).collect()
}
