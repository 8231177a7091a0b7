//! The inner loops' arithmetic for any processor, a byte at a time.

use super::{Block, Lanes};
use crate::code::field::{Symbol, byte_product};

#[derive(Clone, Copy)]
pub struct Portable;

impl Lanes for Portable {
    type Vector = Block;
    type Factor = [[u8; 2]; 2];

    fn load(self, block: &Block) -> Block {
        *block
    }

    fn store(self, vector: Block, block: &mut Block) {
        *block = vector;
    }

    fn add(self, a: Block, b: Block) -> Block {
        std::array::from_fn(|index| a[index] ^ b[index])
    }

    fn factor(self, symbol: Symbol) -> Self::Factor {
        symbol.matrix()
    }

    fn multiply(self, vector: Block, matrix: Self::Factor) -> Block {
        std::array::from_fn(|index| {
            let [of_low, of_high] = matrix[index / 32];
            byte_product(of_low, vector[index % 32])
                ^ byte_product(of_high, vector[index % 32 + 32])
        })
    }
}
