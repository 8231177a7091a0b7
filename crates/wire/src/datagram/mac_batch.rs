//! The MAC tags of sixteen datagrams at once.
//!
//! A tag is a chain of up to 26 steps of BLAKE3, each of which waits for the last. Sixteen chains fit
//! side by side in vector registers, and then take little longer than one. `blake3` does that only
//! for inputs of one key and one length, so this has the compression function of its specification
//! (section 2.2), in a loop that the compiler vectorises.
//!
//! Invariant: each tag is the one that `blake3` gives, which a test checks for every length.

use larkspur_grid::Hash;

use crate::limits::DATAGRAM_BYTES_MAX;

/// How many datagrams are hashed side by side.
pub(super) const WIDTH: usize = 16;

const BLOCK_BYTES: usize = blake3::BLOCK_LEN;
const CHUNK_BYTES: usize = blake3::CHUNK_LEN;
const _: () = assert!(DATAGRAM_BYTES_MAX <= 2 * CHUNK_BYTES, "a tree has one parent at most");

const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const PARENT: u32 = 4;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;

/// One word of each datagram's hash.
type Words = [u32; WIDTH];

/// What the hash of one datagram depends on.
#[derive(Clone, Copy)]
pub(super) struct Input<'a> {
    pub secret: &'a Hash,
    pub label: &'a [u8; BLOCK_BYTES],
    pub covered: &'a [u8],
}

impl Input<'_> {
    /// The hash of `covered`, under the key that `secret` and `label` give.
    pub fn hash(self) -> Hash {
        let key = blake3::keyed_hash(self.secret, self.label);
        blake3::keyed_hash(key.as_bytes(), self.covered).into()
    }
}

/// [`Input::hash`] of each of up to [`WIDTH`] inputs, followed by hashes that mean nothing.
#[allow(unsafe_code)]
pub(super) fn hash_each(inputs: &[Input]) -> [Hash; WIDTH] {
    #[cfg(target_arch = "x86_64")]
    if inputs.len() > 2 && inputs.iter().all(|input| input.covered.len() <= 2 * CHUNK_BYTES) {
        if is_x86_feature_detected!("avx512f") {
            // SAFETY: the processor has just been found to have the feature.
            return hash_with(inputs, |step| unsafe { compress_avx512(step) });
        } else if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has just been found to have the feature.
            return hash_with(inputs, |step| unsafe { compress_avx2(step) });
        }
    }
    std::array::from_fn(|lane| inputs.get(lane).map_or_else(Hash::default, |input| input.hash()))
}

/// The arguments of the compression function, for each datagram.
#[repr(C, align(64))]
struct Step {
    chain: [Words; 8],
    /// Each datagram's block, as it lies in memory.
    blocks: [[u8; BLOCK_BYTES]; WIDTH],
    counter: Words,
    length: Words,
    /// Zero for a datagram that has no more blocks, and whose `chain` stays as it is.
    flags: Words,
}

impl Step {
    fn new(chain: [Words; 8], counter: u32) -> Self {
        let (blocks, counter) = ([[0; BLOCK_BYTES]; WIDTH], [counter; WIDTH]);
        Self { chain, blocks, counter, length: [BLOCK_BYTES as u32; WIDTH], flags: [0; WIDTH] }
    }
}

#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
fn hash_with(inputs: &[Input], compress: impl Fn(&mut Step)) -> [Hash; WIDTH] {
    let mut secrets = [Words::default(); 8];
    inputs.iter().enumerate().for_each(|(lane, input)| set_lane(&mut secrets, lane, input.secret));
    let is_long = |input: &Input| input.covered.len() > CHUNK_BYTES;
    let keys = hash_chunk(&compress, secrets, 0, inputs, |input| (input.label, ROOT));
    let first = hash_chunk(&compress, keys, 0, inputs, |input| match is_long(input) {
        true => (&input.covered[..CHUNK_BYTES], 0),
        false => (input.covered, ROOT),
    });
    let mut parent = Step::new(keys, 0);
    if inputs.iter().any(is_long) {
        let second = hash_chunk(&compress, keys, 1, inputs, |input| {
            (input.covered.get(CHUNK_BYTES..).unwrap_or_default(), 0)
        });
        for (lane, block) in parent.blocks.iter_mut().enumerate() {
            let (left, right) = block.split_at_mut(BLOCK_BYTES / 2);
            get_lane(&first, lane, left);
            get_lane(&second, lane, right);
        }
        parent.flags = [KEYED_HASH | PARENT | ROOT; WIDTH];
        compress(&mut parent);
    }
    let mut hashes = [Hash::default(); WIDTH];
    for (lane, (hash, input)) in hashes.iter_mut().zip(inputs).enumerate() {
        get_lane(if is_long(input) { &parent.chain } else { &first }, lane, hash);
    }
    hashes
}

/// Hashes the chunk with this `number` of each input. `chunk` gives its bytes, and any further flag
/// for its last block.
fn hash_chunk<'a>(
    compress: impl Fn(&mut Step),
    keys: [Words; 8],
    number: u32,
    inputs: &[Input<'a>],
    chunk: impl Fn(&Input<'a>) -> (&'a [u8], u32),
) -> [Words; 8] {
    let mut step = Step::new(keys, number);
    let longest = inputs.iter().map(|input| chunk(input).0.len()).fold(1, usize::max);
    for at in (0..longest).step_by(BLOCK_BYTES) {
        let flags = KEYED_HASH | if at == 0 { CHUNK_START } else { 0 };
        step.flags = Words::default();
        for (lane, (bytes, last_flag)) in (0..WIDTH).zip(inputs.iter().map(&chunk)) {
            // An empty chunk has one block.
            let Some(rest) = bytes.get(at..).filter(|rest| at == 0 || !rest.is_empty()) else {
                continue;
            };
            if let Some(block) = rest.first_chunk::<BLOCK_BYTES>() {
                step.blocks[lane] = *block;
            } else {
                step.blocks[lane] = [0; BLOCK_BYTES];
                step.blocks[lane][..rest.len()].copy_from_slice(rest);
            }
            step.length[lane] = rest.len().min(BLOCK_BYTES) as u32;
            step.flags[lane] =
                flags | if rest.len() <= BLOCK_BYTES { CHUNK_END | last_flag } else { 0 };
        }
        compress(&mut step);
    }
    step.chain
}

#[inline(always)]
fn set_lane(words: &mut [Words], lane: usize, bytes: &[u8]) {
    for (words, bytes) in words.iter_mut().zip(bytes.as_chunks().0) {
        words[lane] = u32::from_le_bytes(*bytes);
    }
}

#[inline(always)]
fn get_lane(words: &[Words], lane: usize, bytes: &mut [u8]) {
    for (bytes, words) in bytes.as_chunks_mut().0.iter_mut().zip(words) {
        *bytes = words[lane].to_le_bytes();
    }
}

/// Moving the blocks' words one by one would take longer than hashing them. Four perfect shuffles do it.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
#[allow(unsafe_code)]
fn compress_avx512(step: &mut Step) {
    use std::arch::x86_64::{__m512i, _mm512_permutex2var_epi32, _mm512_setr_epi32};
    use std::mem::transmute;

    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = _mm512_setr_epi32(8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
    // SAFETY: both types are as many bytes, of which any are valid.
    let mut rows = unsafe { transmute::<[[u8; BLOCK_BYTES]; WIDTH], [__m512i; 16]>(step.blocks) };
    for _ in 0..4 {
        let before = rows;
        for row in 0..8 {
            rows[2 * row] = _mm512_permutex2var_epi32(before[row], low, before[row + 8]);
            rows[2 * row + 1] = _mm512_permutex2var_epi32(before[row], high, before[row + 8]);
        }
    }
    // SAFETY: both types are as many bytes, of which any are valid.
    compress(step, &unsafe { transmute::<[__m512i; 16], [Words; 16]>(rows) });
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn compress_avx2(step: &mut Step) {
    compress_plainly(step);
}

#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
fn compress_plainly(step: &mut Step) {
    let mut block = [Words::default(); 16];
    step.blocks.iter().enumerate().for_each(|(lane, bytes)| set_lane(&mut block, lane, bytes));
    compress(step, &block);
}

/// The rounds are written out, since only a loop without inner loops is vectorised.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
fn compress(Step { chain, counter, length, flags, .. }: &mut Step, block: &[Words; 16]) {
    for lane in 0..WIDTH {
        let (mut state, mut message) = ([0; 16], [0; 16]);
        for word in 0..8 {
            state[word] = chain[word][lane];
            (message[word], message[word + 8]) = (block[word][lane], block[word + 8][lane]);
        }
        [state[8], state[9], state[10], state[11]] = IV;
        [state[12], state[14], state[15]] = [counter[lane], length[lane], flags[lane]];
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        let kept = if flags[lane] == 0 { u32::MAX } else { 0 };
        for word in 0..8 {
            chain[word][lane] = chain[word][lane] & kept | (state[word] ^ state[word + 8]) & !kept;
        }
    }
}

#[inline(always)]
fn round(state: &mut [u32; 16], message: &mut [u32; 16]) {
    let words = *message;
    mix(state, [0, 4, 8, 12], words[0], words[1]);
    mix(state, [1, 5, 9, 13], words[2], words[3]);
    mix(state, [2, 6, 10, 14], words[4], words[5]);
    mix(state, [3, 7, 11, 15], words[6], words[7]);
    mix(state, [0, 5, 10, 15], words[8], words[9]);
    mix(state, [1, 6, 11, 12], words[10], words[11]);
    mix(state, [2, 7, 8, 13], words[12], words[13]);
    mix(state, [3, 4, 9, 14], words[14], words[15]);
    for word in 0..16 {
        message[word] = words[PERMUTATION[word]];
    }
}

/// The specification's quarter-round, `G`.
#[inline(always)]
fn mix(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], first: u32, second: u32) {
    state[a] = state[a].wrapping_add(first).wrapping_add(state[b]);
    state[d] = (state[d] ^ state[a]).rotate_right(16);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(12);
    state[a] = state[a].wrapping_add(second).wrapping_add(state[b]);
    state[d] = (state[d] ^ state[a]).rotate_right(8);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(7);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashing_side_by_side_is_plain_keyed_blake3_at_every_length() {
        let mut bytes = vec![0; 5 * CHUNK_BYTES];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let input = |length: usize| Input {
            secret: bytes[length..].first_chunk().unwrap(),
            label: bytes[length + 1..].first_chunk().unwrap(),
            covered: &bytes[length + 2..][..length],
        };
        // In steps of one a batch's lengths are alike, and in steps of 131 they differ widely.
        for (stride, count) in [(1, WIDTH), (131, WIDTH), (131, 5)] {
            let lengths = (0..=2 * CHUNK_BYTES).map(|index| index * stride % (2 * CHUNK_BYTES + 1));
            for batch in Vec::from_iter(lengths.map(input)).chunks(count) {
                let singly: Vec<_> = batch.iter().map(|input| input.hash()).collect();
                assert_eq!(hash_each(batch)[..batch.len()], singly);
                assert_eq!(hash_with(batch, compress_plainly)[..batch.len()], singly);
            }
        }
    }
}
