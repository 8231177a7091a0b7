//! GF(2^16), built as pairs of bytes from the AES field GF(2^8).
//!
//! A symbol is `low + high * u`, where `u^2 = u + 0x20`. A product of symbols is then four
//! products of bytes, for which recent processors have an instruction and older ones need only
//! 8 KiB of tables. The usual polynomial basis needs 128 bytes of table for each of 65,536 factors.

use std::ops::{BitXor, Mul};
use std::sync::LazyLock;

/// The number of non-zero elements, and so the modulus of logarithms.
pub const ORDER: usize = 65_535;

/// `u^2 + u`: the first byte for which that equation has no root among the bytes.
pub const U_SQUARED_PLUS_U: u8 = 0x20;

/// Starts at one, and each element `b` has `b^2 + b` equal to the one before. In this basis the
/// transform's factors are themselves evaluation points, and derivatives need no products.
const CANTOR_BASIS: [u16; 16] = [
    0x0001, 0x00bc, 0x005c, 0x000c, 0x00ae, 0x005a, 0x000e, 0x0084, 0x01f6, 0xbc5c, 0x5c18, 0x0c7e,
    0xae46, 0x5a68, 0x0e02, 0x8456,
];

/// An element whose powers are all the non-zero elements.
const GENERATOR: Symbol = Symbol(0x0108);

/// The products of each byte with every low nibble, and with every high nibble.
pub static NIBBLE_PRODUCTS: [[[u8; 16]; 2]; 256] = nibble_products();

/// What the low byte and the high byte of an index contribute to its point.
static POINT_HALVES: [[u16; 256]; 2] = [span(0), span(8)];

/// An element of the field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Symbol(pub u16);

impl Symbol {
    /// The evaluation point with this index. The sum of two points is that of the indexes' XOR.
    #[inline]
    pub fn point(index: usize) -> Self {
        let [low, high] = (index as u16).to_le_bytes();
        Self(POINT_HALVES[0][usize::from(low)] ^ POINT_HALVES[1][usize::from(high)])
    }

    /// The element whose logarithm is `log`.
    pub fn exp(log: i64) -> Self {
        LOGARITHMS.exp[log.rem_euclid(ORDER as i64) as usize]
    }

    /// The logarithm. That of zero is given as 0, which leaves a zero factor out of a product.
    pub fn log(self) -> i64 {
        LOGARITHMS.log[usize::from(self.0)].into()
    }

    /// Multiplication by `self` as a matrix of bytes: `[to low, to high]` of `[low, high]`.
    #[inline]
    pub fn matrix(self) -> [[u8; 2]; 2] {
        let [low, high] = self.0.to_le_bytes();
        [[low, byte_product(U_SQUARED_PLUS_U, high)], [high, low ^ high]]
    }

    /// Puts a product together from the four products of its factors' bytes, `[of low, of high]`
    /// by `[low, high]`. It is linear, so each may as well be a sum of such products.
    #[inline]
    pub fn from_byte_products([[low_low, low_high], [high_low, high_high]]: [[u8; 2]; 2]) -> Self {
        let low = low_low ^ byte_product(U_SQUARED_PLUS_U, high_high);
        Self(u16::from_le_bytes([low, low_high ^ high_low ^ high_high]))
    }
}

impl BitXor for Symbol {
    type Output = Self;

    #[inline]
    fn bitxor(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

impl Mul for Symbol {
    type Output = Self;

    #[inline]
    fn mul(self, other: Self) -> Self {
        let other = other.0.to_le_bytes();
        Self::from_byte_products(self.0.to_le_bytes().map(|a| other.map(|b| byte_product(a, b))))
    }
}

/// The product in GF(2^8).
#[inline]
pub fn byte_product(a: u8, b: u8) -> u8 {
    let [low, high] = &NIBBLE_PRODUCTS[usize::from(a)];
    low[usize::from(b & 15)] ^ high[usize::from(b >> 4)]
}

/// 256 KiB, made by the first decoding in a process.
struct Logarithms {
    log: Vec<u16>,
    exp: Vec<Symbol>,
}

static LOGARITHMS: LazyLock<Logarithms> = LazyLock::new(|| {
    let powers = std::iter::successors(Some(Symbol(1)), |&power| Some(GENERATOR * power));
    let exp: Vec<Symbol> = powers.take(ORDER).collect();
    let mut log = vec![0; ORDER + 1];
    for (exponent, power) in exp.iter().enumerate() {
        log[usize::from(power.0)] = exponent as u16;
    }
    Logarithms { log, exp }
});

const fn nibble_products() -> [[[u8; 16]; 2]; 256] {
    let mut table = [[[0; 16]; 2]; 256];
    let mut entry = 0;
    while entry < 256 * 16 {
        let (byte, nibble) = (entry / 16, entry % 16);
        table[byte][0][nibble] = shift_and_add(byte as u8, nibble as u8);
        table[byte][1][nibble] = shift_and_add(byte as u8, (nibble as u8) << 4);
        entry += 1;
    }
    table
}

/// The product modulo x^8 + x^4 + x^3 + x + 1, a bit at a time.
const fn shift_and_add(mut a: u8, mut b: u8) -> u8 {
    let mut product = 0;
    while b != 0 {
        product ^= a * (b & 1);
        a = (a << 1) ^ (0x1b * (a >> 7));
        b >>= 1;
    }
    product
}

/// Every sum of the eight basis elements from `first` on.
const fn span(first: usize) -> [u16; 256] {
    let mut sums = [0; 256];
    let mut index = 1_usize;
    while index < 256 {
        let lowest_bit = index.trailing_zeros() as usize;
        sums[index] = sums[index & (index - 1)] ^ CANTOR_BASIS[first + lowest_bit];
        index += 1;
    }
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_multiply_as_in_the_aes_standard() {
        assert_eq!(byte_product(0x57, 0x83), 0xc1);
    }

    #[test]
    fn the_generator_reaches_every_non_zero_element_so_this_is_a_field() {
        assert!((1..=u16::MAX).map(Symbol).all(|symbol| Symbol::exp(symbol.log()) == symbol));
    }

    #[test]
    fn squaring_a_point_and_adding_it_halves_its_index() {
        for index in 0..=ORDER {
            let point = Symbol::point(index);
            assert_eq!((point * point) ^ point, Symbol::point(index / 2));
            assert_eq!(point == Symbol(0), index == 0);
        }
    }
}
