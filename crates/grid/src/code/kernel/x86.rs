//! The inner loops' arithmetic for x86-64: AVX-512 with GFNI, or else AVX2.
//!
//! This and `neon` are the crate's only unsafe code. An instruction may run only on a processor that
//! has it, so each set has a token that nothing but detection makes. Memory is touched only
//! through references to whole arrays.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use super::{Block, Lanes, Task, fold};
use crate::code::field::{NIBBLE_PRODUCTS, Symbol};

/// Asks for the cache line that `block` starts in, and does not wait for it.
#[inline(always)]
pub fn prefetch(block: &Block) {
    // SAFETY: every x86-64 processor has SSE, and a prefetch changes nothing that a program can see.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(block.as_ptr().cast()) }
}

/// Shows that the processor has AVX-512 and GFNI, which multiplies 64 pairs of bytes at once.
#[derive(Clone, Copy)]
pub struct Gfni(());

impl Gfni {
    pub fn detect() -> Option<Self> {
        let present = is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("gfni");
        present.then_some(Self(()))
    }

    pub fn run(self, task: Task<'_>) {
        #[target_feature(enable = "avx512bw,gfni")]
        fn enabled(lanes: Gfni, task: Task<'_>) {
            task.run_on(lanes);
        }
        // SAFETY: `self` shows that the features are present.
        unsafe { enabled(self, task) }
    }

    #[inline(always)]
    fn swap_halves(self, vector: __m512i) -> __m512i {
        // SAFETY: `self` shows that the features are present.
        unsafe { _mm512_shuffle_i64x2::<0b01_00_11_10>(vector, vector) }
    }

    #[inline(always)]
    fn byte_products(self, a: __m512i, b: __m512i) -> __m512i {
        // SAFETY: `self` shows that the features are present.
        unsafe { _mm512_gf2p8mul_epi8(a, b) }
    }

    /// 32 copies of `low`, then 32 of `high`.
    #[inline(always)]
    fn spread(self, low: u8, high: u8) -> __m512i {
        // SAFETY: `self` shows that the features are present.
        unsafe { _mm512_mask_set1_epi8(_mm512_set1_epi8(low as i8), u64::MAX << 32, high as i8) }
    }
}

impl Lanes for Gfni {
    type Vector = __m512i;
    /// The diagonal of the symbol's matrix, and the other two entries.
    type Factor = [__m512i; 2];
    type ByteFactor = __m512i;
    const IS_ROOMY: bool = true;

    #[inline(always)]
    fn load(self, block: &Block) -> __m512i {
        // SAFETY: the features are present, and a block is 64 bytes.
        unsafe { _mm512_loadu_si512(block.as_ptr().cast()) }
    }

    #[inline(always)]
    fn store(self, vector: __m512i, block: &mut Block) {
        // SAFETY: the features are present, and a block is 64 bytes.
        unsafe { _mm512_storeu_si512(block.as_mut_ptr().cast(), vector) }
    }

    #[inline(always)]
    fn add(self, a: __m512i, b: __m512i) -> __m512i {
        // SAFETY: `self` shows that the features are present.
        unsafe { _mm512_xor_si512(a, b) }
    }

    #[inline(always)]
    fn factor(self, symbol: Symbol) -> Self::Factor {
        let [to_low, to_high] = symbol.matrix();
        [self.spread(to_low[0], to_high[1]), self.spread(to_low[1], to_high[0])]
    }

    #[inline(always)]
    fn multiply(self, vector: __m512i, [straight, crossed]: Self::Factor) -> __m512i {
        let swapped = self.swap_halves(vector);
        self.add(self.byte_products(vector, straight), self.byte_products(swapped, crossed))
    }

    #[inline(always)]
    fn byte_factor(self, byte: u8) -> Self::ByteFactor {
        // SAFETY: `self` shows that the features are present.
        unsafe { _mm512_set1_epi8(byte as i8) }
    }

    #[inline(always)]
    fn scale(self, vector: Self::Vector, factor: Self::ByteFactor) -> Self::Vector {
        self.byte_products(vector, factor)
    }

    #[inline(always)]
    fn dot(self, a: &[Block], b: &[Block]) -> Symbol {
        let [mut straight, mut crossed] = [self.load(&[0; 64]); 2];
        for (a, b) in a.iter().zip(b) {
            let (a, b) = (self.load(a), self.load(b));
            straight = self.add(straight, self.byte_products(a, b));
            crossed = self.add(crossed, self.byte_products(a, self.swap_halves(b)));
        }
        let mut sums = [[0; 64]; 2];
        self.store(straight, &mut sums[0]);
        self.store(crossed, &mut sums[1]);
        fold::sum_of_byte_products(&sums[0], &sums[1])
    }
}

/// Shows that the processor has AVX2, which looks up 32 nibbles in a table at once.
#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }

    pub fn run(self, task: Task<'_>) {
        #[target_feature(enable = "avx2")]
        fn enabled(lanes: Avx2, task: Task<'_>) {
            task.run_on(lanes);
        }
        // SAFETY: `self` shows that the feature is present.
        unsafe { enabled(self, task) }
    }

    #[inline(always)]
    fn tables(self, byte: u8) -> [__m256i; 2] {
        let [low, high] = &NIBBLE_PRODUCTS[usize::from(byte)];
        // SAFETY: the feature is present, and each table is 16 bytes.
        unsafe {
            [
                _mm256_broadcastsi128_si256(_mm_loadu_si128(low.as_ptr().cast())),
                _mm256_broadcastsi128_si256(_mm_loadu_si128(high.as_ptr().cast())),
            ]
        }
    }

    #[inline(always)]
    fn byte_products(self, bytes: __m256i, [low, high]: [__m256i; 2]) -> __m256i {
        // SAFETY: `self` shows that the feature is present.
        unsafe {
            let nibble = _mm256_set1_epi8(15);
            let shifted = _mm256_srli_epi16::<4>(bytes);
            _mm256_xor_si256(
                _mm256_shuffle_epi8(low, _mm256_and_si256(bytes, nibble)),
                _mm256_shuffle_epi8(high, _mm256_and_si256(shifted, nibble)),
            )
        }
    }
}

impl Lanes for Avx2 {
    /// The low bytes and the high bytes.
    type Vector = [__m256i; 2];
    /// The nibble tables of each entry of the symbol's matrix, row by row.
    type Factor = [[__m256i; 2]; 4];
    type ByteFactor = [__m256i; 2];

    #[inline(always)]
    fn load(self, block: &Block) -> Self::Vector {
        let halves = block.as_ptr().cast::<__m256i>();
        // SAFETY: the feature is present, and a block is twice 32 bytes.
        unsafe { [_mm256_loadu_si256(halves), _mm256_loadu_si256(halves.add(1))] }
    }

    #[inline(always)]
    fn store(self, [low, high]: Self::Vector, block: &mut Block) {
        let halves = block.as_mut_ptr().cast::<__m256i>();
        // SAFETY: the feature is present, and a block is twice 32 bytes.
        unsafe {
            _mm256_storeu_si256(halves, low);
            _mm256_storeu_si256(halves.add(1), high);
        }
    }

    #[inline(always)]
    fn add(self, a: Self::Vector, b: Self::Vector) -> Self::Vector {
        // SAFETY: `self` shows that the feature is present.
        unsafe { [_mm256_xor_si256(a[0], b[0]), _mm256_xor_si256(a[1], b[1])] }
    }

    #[inline(always)]
    fn factor(self, symbol: Symbol) -> Self::Factor {
        let [[a, b], [c, d]] = symbol.matrix();
        [self.tables(a), self.tables(b), self.tables(c), self.tables(d)]
    }

    #[inline(always)]
    fn byte_factor(self, byte: u8) -> Self::ByteFactor {
        self.tables(byte)
    }

    #[inline(always)]
    fn scale(self, [low, high]: Self::Vector, factor: Self::ByteFactor) -> Self::Vector {
        [self.byte_products(low, factor), self.byte_products(high, factor)]
    }

    #[inline(always)]
    fn multiply(self, [low, high]: Self::Vector, [a, b, c, d]: Self::Factor) -> Self::Vector {
        let of_low = [self.byte_products(low, a), self.byte_products(low, c)];
        let of_high = [self.byte_products(high, b), self.byte_products(high, d)];
        self.add(of_low, of_high)
    }
}
