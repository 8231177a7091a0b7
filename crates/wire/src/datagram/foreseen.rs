//! The MAC tags of datagrams that have arrived together, made side by side before each is taken in.
//!
//! Invariant: a tag is used only for the very bytes and the very key that it was made from. So a
//! datagram verifies with its tag made ahead just if it does without.

use std::collections::VecDeque;

use bytes::Bytes;

use super::mac::{Channel, FROM_PEER, PeerDatagram, Seal, TAG_BYTES};
use crate::cursor::Cursor;
use crate::identity::Validator;
use crate::limits::{DATAGRAM_BYTES_MAX, VERSION};

/// The tags that the next few datagrams must have, in their order.
#[derive(Default)]
pub struct Foreseen(VecDeque<((Bytes, Seal), [u8; TAG_BYTES])>);

impl Foreseen {
    /// How many datagrams are best foreseen at once.
    pub const BATCH: usize = super::mac_batch::WIDTH;

    /// Whether hashing `datagram` costs much more than finding its key a second time.
    pub fn is_worth_it(datagram: &[u8]) -> bool {
        (256..=DATAGRAM_BYTES_MAX).contains(&datagram.len())
    }

    /// The tags of `datagrams` for a recipient at `latest_slot`. `channel` finds the one from a sender in a slot.
    pub fn new(
        datagrams: &[&Bytes],
        latest_slot: u64,
        channel: impl Fn(Validator, u64) -> Option<Channel>,
    ) -> Self {
        let with_seal = |&bytes: &&Bytes| {
            let mut prefix = Cursor::new(bytes.strip_prefix(&[VERSION, FROM_PEER])?);
            let (sender, slot_low) = (prefix.validator().ok()?, prefix.u8().ok()?);
            let slot = super::mac::nearby(latest_slot).find(|&slot| slot as u8 == slot_low)?;
            Some((bytes.clone(), channel(sender, slot)?.seal(slot)))
        };
        let mut sealed = Vec::with_capacity(datagrams.len());
        sealed.extend(
            datagrams.iter().filter(|bytes| Self::is_worth_it(bytes)).filter_map(with_seal),
        );
        let tags =
            Seal::tags(&Vec::from_iter(sealed.iter().map(|(bytes, seal)| (seal, &bytes[..]))));
        Self(sealed.into_iter().zip(tags).collect())
    }

    /// [`Channel::verify`], with no hashing if `datagram` has been foreseen.
    pub fn verify(
        &mut self,
        channel: &Channel,
        datagram: &PeerDatagram,
        latest_slot: u64,
    ) -> Option<u64> {
        channel.verify_by(datagram, latest_slot, |seal| self.take(seal, &datagram.bytes))
    }

    /// The tag that `seal` gives `datagram`, if it has been made. Those before it are forgotten.
    fn take(&mut self, seal: &Seal, datagram: &[u8]) -> Option<[u8; TAG_BYTES]> {
        // Bytes that are held cannot change, so the same place means the same bytes.
        let place = self.0.iter().position(|((bytes, _), _)| std::ptr::eq(&bytes[..], datagram))?;
        let ((_, foreseen), tag) = self.0.drain(..=place).next_back()?;
        (foreseen == *seal).then_some(tag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::datagram::message::Message;

    #[test]
    fn a_foreseen_datagram_verifies_only_as_it_would_alone() {
        let channel =
            |sender, secret| Channel { secret, chain: [2; 32], sender, recipient: Validator(99) };
        let have = vec![7; 1100].into();
        let message = Message::Repair { slot: 7, lane: 0, wanted: 0, settled_ms: 0, have };
        let made = |sender: u32| {
            let mut bytes = channel(Validator(sender), [1; 32])
                .encode(6 + u64::from(sender % 4), 0, &message)
                .to_vec();
            bytes[1050] ^= u8::from(sender.is_multiple_of(3));
            Bytes::from(bytes)
        };
        let datagrams = Vec::from_iter((0..16).map(made));
        for (before, after, passing) in [(1, 1, 8), (1, 5, 0), (5, 1, 8)] {
            let keys = |sender, _| Some(channel(sender, [before; 32]));
            let (mut foreseen, mut passed) =
                (Foreseen::new(&Vec::from_iter(&datagrams), 7, keys), 0);
            assert_eq!(foreseen.0.len(), 12);
            for datagram in
                datagrams.iter().map(|bytes| PeerDatagram::decode(bytes.clone()).unwrap())
            {
                let channel = channel(datagram.sender, [after; 32]);
                let slot = foreseen.verify(&channel, &datagram, 7);
                assert_eq!(slot, channel.verify(&datagram, 7));
                passed += usize::from(slot.is_some());
            }
            assert_eq!((passed, foreseen.0.len()), (passing, 0));
        }
    }
}
