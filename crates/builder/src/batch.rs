//! Many offers of one client in one request, which `POST /offers/{client}` takes in version 2.
//!
//! The body is a run of offers, with little-endian numbers:
//!
//! | Bytes | Content |
//! |---|---|
//! | 32 | the digest |
//! | 1, and so many | the namespace, which is empty for none |
//! | 1 | flags: 1 for urgent, 2 if it yields, 4 if it has a ticket, and 8 if it comes after another |
//! | 8 | [`Standing::last_large`] |
//! | 8 and 32 | the ticket and that other's digest, each only if it has one |
//! | 4, and so many | the payload, which is empty in a renewal |
//!
//! The answer has one [`Outcome`] for each, as a byte.

use bytes::{BufMut, Bytes};
use larkspur_rollup::bundle::{Digest, Payload};
use larkspur_rollup::namespace::PutId;
use larkspur_wire::{Cursor, Malformed, Time};

use crate::offer::Standing;

/// The longest body.
pub const BATCH_BYTES_MAX: usize = 1 << 20;
/// The most that an offer takes of it besides its payload.
pub const OFFER_BYTES_MAX: usize = 32 + 29 + 1 + 8 + 8 + 32 + 4;

/// What a builder has done with one offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The payload is waiting.
    Queued,
    /// The same, but the chain's own payloads have lately left no room for it.
    NeverFits,
    /// It was a renewal of something that is not waiting.
    Unknown,
    /// Too much comes before it.
    Full,
    /// The next blobs are too small for it.
    TooLarge,
}

impl Outcome {
    /// Reads a byte of an answer.
    pub fn from_byte(byte: u8) -> Option<Self> {
        let all = [Self::Queued, Self::NeverFits, Self::Unknown, Self::Full, Self::TooLarge];
        all.into_iter().find(|outcome| *outcome as u8 == byte)
    }
}

/// Appends an offer of `id` to `body`. With no `bytes` it is a renewal.
pub fn append_offer(body: &mut Vec<u8>, id: PutId, standing: Standing, bytes: &[u8]) {
    let Standing { is_urgent, last_large, after, ticket, yields } = standing;
    let name = id.namespace.map(String::from).unwrap_or_default();
    body.put_slice(&id.digest.0);
    body.put_u8(name.len() as u8);
    body.put_slice(name.as_bytes());
    let flags = [after.is_some(), ticket.is_some(), yields, is_urgent];
    body.put_u8(flags.into_iter().fold(0, |bits, flag| bits << 1 | u8::from(flag)));
    body.put_u64_le(last_large.0);
    ticket.into_iter().for_each(|ticket| body.put_u64_le(ticket));
    after.into_iter().for_each(|earlier| body.put_slice(&earlier.0));
    body.put_u32_le(bytes.len() as u32);
    body.put_slice(bytes);
}

/// The offers in `body`, each with its payload unless it is a renewal. It fails if one has another digest than it names.
pub(crate) fn read_offers(
    mut body: &[u8],
) -> Result<Vec<(PutId, Standing, Option<Payload>)>, Malformed> {
    let mut offers = Vec::new();
    while !body.is_empty() {
        let mut input = Cursor::new(body);
        let (digest, name_bytes) = (Digest(input.array()?), input.u8()?.into());
        let (name, rest) = input.rest().split_at_checked(name_bytes).ok_or(Malformed)?;
        let name = str::from_utf8(name).map_err(|_| Malformed)?;
        let namespace =
            (!name.is_empty()).then(|| name.parse()).transpose().map_err(|_| Malformed)?;
        let mut input = Cursor::new(rest);
        let flags = input.u8()?;
        let standing = Standing {
            is_urgent: flags & 1 > 0,
            yields: flags & 2 > 0,
            last_large: Time(input.u64()?),
            ticket: (flags & 4 > 0).then(|| input.u64()).transpose()?,
            after: (flags & 8 > 0).then(|| input.array().map(Digest)).transpose()?,
        };
        let length = input.u32()? as usize;
        let (bytes, rest) = input.rest().split_at_checked(length).ok_or(Malformed)?;
        // A slice would keep the whole batch in memory for as long as one payload waits.
        let upload = (length > 0)
            .then(|| Payload { namespace, ..Payload::new(Bytes::copy_from_slice(bytes)) });
        if upload.as_ref().is_some_and(|payload| payload.digest != digest) {
            return Err(Malformed);
        }
        offers.push((PutId { digest, namespace }, standing, upload));
        body = rest;
    }
    Ok(offers)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_read_back_whole_or_not_at_all() {
        let payload =
            Payload { namespace: "a".repeat(28).parse().ok(), ..Payload::new("batch".into()) };
        let (after, ticket) = (Some(Digest([3; 32])), Some(4));
        let standing =
            Standing { is_urgent: true, last_large: Time(2), after, ticket, yields: false };
        let mut body = Vec::new();
        append_offer(&mut body, payload.id(), standing, &payload.bytes);
        assert_eq!(body.len(), OFFER_BYTES_MAX + 5);
        assert!((1..body.len()).all(|end| read_offers(&body[..end]).is_err()));
        let yielding = Standing { yields: true, ..Standing::default() };
        append_offer(&mut body, payload.digest.into(), yielding, &[]);
        let expected = [
            (payload.id(), standing, Some(payload.clone())),
            (payload.digest.into(), yielding, None),
        ];
        assert_eq!(read_offers(&body).unwrap(), expected);
        body[OFFER_BYTES_MAX] ^= 1;
        assert!(read_offers(&body).is_err());
    }
}
