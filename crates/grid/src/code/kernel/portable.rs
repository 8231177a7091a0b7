//! The inner loops' arithmetic for any processor.
//!
//! It multiplies a bit at a time, with masks, because compilers turn that into whatever vector
//! instructions the target has. Looking bytes up in tables would stay one byte at a time.

use std::array::from_fn;

use super::{Block, Lanes};
use crate::code::field::{Symbol, byte_product};

#[derive(Clone, Copy)]
pub struct Portable;

impl Lanes for Portable {
    type Vector = Block;
    /// The symbol's product with each single bit, as low and high bytes.
    type Factor = [[u8; 2]; 16];
    type ByteFactor = [u8; 8];

    #[inline(always)]
    fn load(self, block: &Block) -> Block {
        *block
    }

    #[inline(always)]
    fn store(self, vector: Block, block: &mut Block) {
        *block = vector;
    }

    #[inline(always)]
    fn add(self, a: Block, b: Block) -> Block {
        from_fn(|index| a[index] ^ b[index])
    }

    fn factor(self, symbol: Symbol) -> Self::Factor {
        from_fn(|bit| (symbol * Symbol(1 << bit)).0.to_le_bytes())
    }

    #[inline(always)]
    fn byte_factor(self, byte: u8) -> Self::ByteFactor {
        from_fn(|bit| byte_product(byte, 1 << bit))
    }

    #[inline(always)]
    fn scale(self, mut vector: Self::Vector, factor: Self::ByteFactor) -> Self::Vector {
        let mut product = [0; 64];
        for multiple in factor.into_iter().rev() {
            for (product, byte) in product.iter_mut().zip(&mut vector) {
                *product ^= (byte.cast_signed() >> 7).cast_unsigned() & multiple;
                *byte <<= 1;
            }
        }
        product
    }

    #[inline(always)]
    fn multiply(self, vector: Block, factor: Self::Factor) -> Block {
        let mut product = [0; 64];
        for (half, factor) in vector.as_chunks::<32>().0.iter().zip(factor.as_chunks::<8>().0) {
            let mut bytes = *half;
            for &[low, high] in factor.iter().rev() {
                for index in 0..32 {
                    let top_bit = (bytes[index].cast_signed() >> 7).cast_unsigned();
                    product[index] ^= top_bit & low;
                    product[index + 32] ^= top_bit & high;
                    bytes[index] <<= 1;
                }
            }
        }
        product
    }
}
