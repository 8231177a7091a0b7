//! The strand encoder against the specification's own formulas, which share no code with it.

use larkspur_grid::{CELL_BYTES, StrandEncoder, StrandLayout};
use proptest::prelude::*;

use crate::{cases, choose, context};

const BASIS: [u16; 16] = [
    0x0001, 0x00bc, 0x005c, 0x000c, 0x00ae, 0x005a, 0x000e, 0x0084, 0x01f6, 0xbc5c, 0x5c18, 0x0c7e,
    0xae46, 0x5a68, 0x0e02, 0x8456,
];

fn point(index: usize) -> u16 {
    (0..16).filter(|bit| index >> bit & 1 == 1).fold(0, |sum, bit| sum ^ BASIS[bit])
}

fn byte_product(a: u8, b: u8) -> u8 {
    let doubled = |byte: u8| (byte << 1) ^ (0x1b * (byte >> 7));
    (0..8).rev().fold(0, |sum, bit| doubled(sum) ^ (a * (b >> bit & 1)))
}

fn product(x: u16, y: u16) -> u16 {
    let ([a, b], [c, d]) = (x.to_le_bytes(), y.to_le_bytes());
    let low = byte_product(a, c) ^ byte_product(0x20, byte_product(b, d));
    u16::from_le_bytes([low, byte_product(a, d) ^ byte_product(b, c) ^ byte_product(b, d)])
}

/// `x` to the power of 65,534.
fn inverse(x: u16) -> u16 {
    (0..15).fold(1, |power, _| product(product(power, x), product(power, x)))
}

/// Strand number `index`, by Lagrange's formula.
fn strand(layout: StrandLayout, blob: &[u8], index: usize) -> Vec<u8> {
    let (k, half) = (layout.needed(), layout.side().half());
    let (n, share_bytes) = (k.next_power_of_two(), layout.used_rows() * CELL_BYTES / k);
    let at = point(if index < k { index } else { index - k + n });
    let weight = |known: usize| {
        let others = |x| (0..n).filter(|&j| j != known).map(|j| x ^ point(j)).fold(1, product);
        product(others(at), inverse(others(point(known))))
    };
    let weights: Vec<_> = (0..k).map(weight).collect();
    let mut padded = blob.to_vec();
    padded.resize(half * k * share_bytes, 0);
    let mut strand = vec![0; half * share_bytes];
    for (share, column) in strand.chunks_mut(share_bytes).zip(padded.chunks(k * share_bytes)) {
        for (shard, &weight) in column.chunks(share_bytes).zip(&weights) {
            for low in (0..share_bytes).filter(|offset| offset % 64 < 32) {
                let term = product(weight, u16::from_le_bytes([shard[low], shard[low + 32]]));
                share[low] ^= term as u8;
                share[low + 32] ^= (term >> 8) as u8;
            }
        }
    }
    strand
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn strands_are_what_lagranges_formula_gives(
        case in cases(), split in prop::sample::select(&[1, 2, 4]),
    ) {
        let (blob, rows) = (case.blob(), case.side.used_rows(case.length));
        let layout = StrandLayout::new(&context(case.side), rows, 2 * split, split).unwrap();
        let (encoder, k) = (StrandEncoder::new(layout, &blob), layout.needed());
        let block_end = k + k.next_power_of_two().max(64);
        let edges = [0, k - 1, block_end - 1, layout.strand_count() - 2];
        let others = choose(case.seed, 2, layout.strand_count() - 1).into_iter().map(usize::from);
        for first in others.chain(edges) {
            let expected = [first, first + 1].map(|index| strand(layout, &blob, index));
            prop_assert!(encoder.strands(first..first + 2) == expected, "from strand {first}");
        }
    }
}
