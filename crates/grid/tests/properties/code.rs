//! The erasure code by itself.

use larkspur_grid::Error;
use larkspur_grid::code::{decode, encode, shard_limit};
use proptest::prelude::*;

use crate::{choose, noise};

proptest! {
    #[test]
    fn any_k_shards_give_back_the_data(
        k in 1..70_usize, blocks in 1..4_usize, stretch in 1..=16_usize, seed: u64,
    ) {
        let (size, count) = (64 * blocks, stretch * k.next_power_of_two());
        let data = noise(seed, k * size);
        let coded = encode(k, size, &data, 0..count);
        prop_assert_eq!(&coded[..data.len()], &data);
        let kept = choose(seed, k, count).into_iter().map(usize::from);
        let shards = kept.map(|index| (index, &coded[index * size..][..size]));
        prop_assert_eq!(decode(k, size, shards), Ok(data));
    }

    #[test]
    fn a_shard_is_the_same_whichever_range_it_is_made_in(
        k in 1..40_usize, start in 0..150_usize, count in 0..150_usize, missing in 0..64_usize,
    ) {
        let mut data = noise(0, k * 64 - missing);
        let part = encode(k, 64, &data, start..start + count);
        data.resize(k * 64, 0);
        prop_assert_eq!(&part, &encode(k, 64, &data, 0..300)[start * 64..][..count * 64]);
    }
}

#[test]
fn the_last_shards_of_the_field_decode_too() {
    for k in [1, 5, 64, 1000] {
        let (data, indexes) = (noise(0, k * 64), shard_limit(k) - k..shard_limit(k));
        let coded = encode(k, 64, &data, indexes.clone());
        assert_eq!(decode(k, 64, indexes.zip(coded.chunks(64))), Ok(data));
    }
}

#[test]
fn repeated_misshapen_and_impossible_shards_are_errors() {
    let shard = &[0; 64][..];
    let repeated = decode(2, 64, [(3, shard), (3, shard)]);
    assert_eq!(repeated, Err(Error::TooFewShards { needed: 2, got: 1 }));
    let short = decode(1, 64, [(0, &shard[1..])]);
    assert_eq!(short, Err(Error::WrongLength { expected: 64, actual: 63 }));
    assert_eq!(decode(3, 64, [(shard_limit(3), shard)]), Err(Error::OutOfRange));
}
