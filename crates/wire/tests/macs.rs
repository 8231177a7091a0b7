//! Tags that are made side by side, against the specification's own formula.

use larkspur_wire::{Channel, DATAGRAM_BYTES_MAX, Message, Seal, Validator};
use proptest::collection::vec;
use proptest::prelude::*;

/// A channel, a slot, and bytes that end with a tag. Many end near the edge of a block or a chunk.
fn datagrams() -> impl Strategy<Value = ([[u8; 32]; 2], [u32; 2], u64, Vec<u8>)> {
    let at_edge = (1..=22_usize, 11..=13_usize).prop_map(|(blocks, more)| 64 * blocks + more);
    let bytes = (prop_oneof![12..=DATAGRAM_BYTES_MAX, at_edge], any::<[u8; 32]>());
    let bytes = bytes.prop_map(|(length, seed)| {
        let mut bytes = vec![0; length];
        blake3::Hasher::new_keyed(&seed).finalize_xof().fill(&mut bytes);
        bytes
    });
    (any::<[[u8; 32]; 2]>(), any::<[u32; 2]>(), any::<u64>(), bytes)
}

proptest! {
    #[test]
    fn any_batch_gets_the_specified_tags(datagrams in vec(datagrams(), 0..50)) {
        let (mut seals, mut expected) = (Vec::new(), Vec::new());
        for &([secret, chain], [from, to], slot, ref bytes) in &datagrams {
            let numbers = [&from.to_le_bytes()[..], &to.to_le_bytes(), &slot.to_le_bytes()].concat();
            let key = blake3::keyed_hash(&secret, &[&b"larkspur mac v1\0"[..], &chain, &numbers].concat());
            let hash = blake3::keyed_hash(key.as_bytes(), &bytes[..bytes.len() - 12]);
            expected.push(*hash.as_bytes().first_chunk::<12>().unwrap());
            let channel = Channel { secret, chain, sender: Validator(from), recipient: Validator(to) };
            seals.push(channel.prepare(slot, 0, &Message::Done { slot: 0 }).split().1);
        }
        let batch = seals.iter().zip(datagrams.iter().map(|(.., bytes)| &bytes[..]));
        prop_assert_eq!(Seal::tags(&Vec::from_iter(batch)), expected);
    }
}
