//! The inner loops' arithmetic for 64-bit ARM: NEON, which looks up 16 nibbles in a table at once.
//!
//! This module is compiled only for targets that always have NEON, so nothing is detected at run
//! time. Memory is touched only through references to whole arrays. `tests/neon` runs the crate's
//! tests on it under emulation.
#![allow(unsafe_code)]

use std::arch::aarch64::*;

use super::{Block, Lanes};
use crate::code::field::{NIBBLE_PRODUCTS, Symbol};

/// The NEON instruction set.
#[derive(Clone, Copy)]
pub struct Neon;

impl Neon {
    /// The products of `byte` with every low nibble, and with every high one.
    #[inline(always)]
    fn tables(self, byte: u8) -> [uint8x16_t; 2] {
        let [low, high] = &NIBBLE_PRODUCTS[usize::from(byte)];
        // SAFETY: the target has NEON, and each table is 16 bytes.
        unsafe { [vld1q_u8(low.as_ptr()), vld1q_u8(high.as_ptr())] }
    }

    #[inline(always)]
    fn xor(self, a: uint8x16_t, b: uint8x16_t) -> uint8x16_t {
        // SAFETY: the target has NEON.
        unsafe { veorq_u8(a, b) }
    }

    #[inline(always)]
    fn byte_products(self, bytes: uint8x16_t, [low, high]: [uint8x16_t; 2]) -> uint8x16_t {
        // SAFETY: the target has NEON.
        unsafe {
            let of_low = vqtbl1q_u8(low, vandq_u8(bytes, vdupq_n_u8(15)));
            veorq_u8(of_low, vqtbl1q_u8(high, vshrq_n_u8::<4>(bytes)))
        }
    }

    /// The low and the high bytes of the products of 16 symbols, from theirs.
    #[inline(always)]
    fn products(
        self,
        [low, high]: [uint8x16_t; 2],
        [a, b, c, d]: <Self as Lanes>::Factor,
    ) -> [uint8x16_t; 2] {
        [
            self.xor(self.byte_products(low, a), self.byte_products(high, b)),
            self.xor(self.byte_products(low, c), self.byte_products(high, d)),
        ]
    }
}

impl Lanes for Neon {
    /// Two registers of low bytes, then two of high bytes.
    type Vector = uint8x16x4_t;
    /// The nibble tables of each entry of the symbol's matrix, row by row.
    type Factor = [[uint8x16_t; 2]; 4];
    type ByteFactor = [uint8x16_t; 2];

    #[inline(always)]
    fn load(self, block: &Block) -> Self::Vector {
        // SAFETY: the target has NEON, and a block is four times 16 bytes.
        unsafe { vld1q_u8_x4(block.as_ptr()) }
    }

    #[inline(always)]
    fn store(self, vector: Self::Vector, block: &mut Block) {
        // SAFETY: the target has NEON, and a block is four times 16 bytes.
        unsafe { vst1q_u8_x4(block.as_mut_ptr(), vector) }
    }

    #[inline(always)]
    fn add(self, a: Self::Vector, b: Self::Vector) -> Self::Vector {
        uint8x16x4_t(self.xor(a.0, b.0), self.xor(a.1, b.1), self.xor(a.2, b.2), self.xor(a.3, b.3))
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
    fn scale(self, vector: Self::Vector, factor: Self::ByteFactor) -> Self::Vector {
        let scale = |bytes| self.byte_products(bytes, factor);
        uint8x16x4_t(scale(vector.0), scale(vector.1), scale(vector.2), scale(vector.3))
    }

    #[inline(always)]
    fn multiply(self, vector: Self::Vector, factor: Self::Factor) -> Self::Vector {
        let first = self.products([vector.0, vector.2], factor);
        let second = self.products([vector.1, vector.3], factor);
        uint8x16x4_t(first[0], second[0], first[1], second[1])
    }
}
