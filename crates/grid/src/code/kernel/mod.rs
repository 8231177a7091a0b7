//! The inner loops: transforms and linear combinations of shards, 32 symbols at a time.
//!
//! Each loop is written once, over [`Lanes`], and compiled for each instruction set. The best one
//! that the processor has is picked at run time, so one binary serves every machine.

mod fold;
#[cfg(all(target_arch = "aarch64", target_feature = "neon"))]
mod neon;
#[cfg(any(test, not(all(target_arch = "aarch64", target_feature = "neon"))))]
mod portable;
mod transform;
#[cfg(target_arch = "x86_64")]
mod x86;

use super::field::Symbol;
pub use fold::Pairs;
use transform::Transform;

/// The size of a [`Block`], of which every shard has a whole number.
pub const BLOCK_BYTES: usize = 64;

/// The low bytes of 32 symbols, then their high bytes.
type Block = [u8; BLOCK_BYTES];

/// Arithmetic on a block held in registers. A value of the type shows that the processor has them.
trait Lanes: Copy {
    type Vector: Copy;
    /// A symbol, prepared to multiply many vectors.
    type Factor: Copy;
    /// The same for a symbol whose high byte is zero, which takes half the work.
    type ByteFactor: Copy;
    /// Whether the registers hold two dozen vectors.
    const IS_ROOMY: bool = false;

    fn load(self, block: &Block) -> Self::Vector;
    fn store(self, vector: Self::Vector, block: &mut Block);
    fn add(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn factor(self, symbol: Symbol) -> Self::Factor;
    fn multiply(self, vector: Self::Vector, factor: Self::Factor) -> Self::Vector;
    fn byte_factor(self, byte: u8) -> Self::ByteFactor;
    fn scale(self, vector: Self::Vector, factor: Self::ByteFactor) -> Self::Vector;

    /// The sum of the products of corresponding symbols.
    #[inline(always)]
    fn dot(self, a: &[Block], b: &[Block]) -> Symbol {
        fold::dot(a, b)
    }
}

/// One call of an inner loop.
pub enum Task<'a> {
    /// Turns a polynomial's coefficients, a power of two of shards, into its values at as many
    /// points from `first_point` on, which is a multiple of that number.
    Evaluate { shards: &'a mut [u8], shard_bytes: usize, first_point: usize },
    /// The inverse of `Evaluate`.
    Interpolate { shards: &'a mut [u8], shard_bytes: usize, first_point: usize },
    /// `target += source`.
    Add { target: &'a mut [u8], source: &'a [u8] },
    /// `target = source * factor`.
    Scale { target: &'a mut [u8], source: &'a [u8], factor: Symbol },
    /// Adds `source` to each of the `targets`, times its factor.
    AddMultiples { targets: &'a mut [u8], source: &'a [u8], factors: &'a [Symbol] },
    /// Appends `a M b` to `results` for each of the `pairs`, little-endian. Each of the `cells` is a row of `M`.
    Fold { cells: &'a [u8], pairs: &'a Pairs, results: &'a mut Vec<u8> },
}

impl Task<'_> {
    /// Does the work with the best instructions at hand.
    pub fn run(self) {
        #[cfg(target_arch = "x86_64")]
        if let Some(lanes) = x86::Gfni::detect() {
            return lanes.run(self);
        } else if let Some(lanes) = x86::Avx2::detect() {
            return lanes.run(self);
        }
        #[cfg(all(target_arch = "aarch64", target_feature = "neon"))]
        self.run_on(neon::Neon);
        #[cfg(not(all(target_arch = "aarch64", target_feature = "neon")))]
        self.run_on(portable::Portable);
    }

    // Everything below is inlined into a caller that has the instruction set enabled.
    #[inline(always)]
    fn run_on<L: Lanes>(self, lanes: L) {
        match self {
            Task::Evaluate { shards, shard_bytes, first_point } => {
                Transform::new(lanes, shards, shard_bytes, first_point).evaluate();
            }
            Task::Interpolate { shards, shard_bytes, first_point } => {
                Transform::new(lanes, shards, shard_bytes, first_point).interpolate();
            }
            Task::Add { target, source } => {
                for (target, source) in blocks_mut(target).iter_mut().zip(blocks(source)) {
                    lanes.store(lanes.add(lanes.load(target), lanes.load(source)), target);
                }
            }
            Task::Scale { target, source, factor } => {
                let factor = lanes.factor(factor);
                for (target, source) in blocks_mut(target).iter_mut().zip(blocks(source)) {
                    lanes.store(lanes.multiply(lanes.load(source), factor), target);
                }
            }
            Task::AddMultiples { targets, source, factors } => {
                for (target, &factor) in targets.chunks_exact_mut(source.len()).zip(factors) {
                    let factor = lanes.factor(factor);
                    for (target, source) in blocks_mut(target).iter_mut().zip(blocks(source)) {
                        let product = lanes.multiply(lanes.load(source), factor);
                        lanes.store(lanes.add(lanes.load(target), product), target);
                    }
                }
            }
            Task::Fold { cells, pairs, results } => match L::IS_ROOMY {
                true => pairs.fold::<L, { fold::PLANE_BLOCKS }>(lanes, blocks(cells), results),
                false => pairs.fold::<L, 1>(lanes, blocks(cells), results),
            },
        }
    }
}

/// Starts to bring `bytes` into the cache. A processor does that by itself only within a page that it is reading.
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn prefetch(bytes: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    blocks(bytes).iter().for_each(x86::prefetch);
}

fn blocks(bytes: &[u8]) -> &[Block] {
    bytes.as_chunks().0
}

fn blocks_mut(bytes: &mut [u8]) -> &mut [Block] {
    bytes.as_chunks_mut().0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::Domain;

    /// Runs every kind of task, each on what the one before left.
    fn exercise(run: impl Fn(Task<'_>)) -> (Vec<u8>, Vec<u8>) {
        let mut source = vec![0; 16 * 512];
        Domain::CHALLENGE.expand(&[], &mut source);
        let (mut shards, mut results) = (vec![0; source.len()], Vec::new());
        run(Task::Scale { target: &mut shards, source: &source, factor: Symbol(0xbeef) });
        run(Task::Interpolate { shards: &mut shards, shard_bytes: 128, first_point: 0x1240 });
        run(Task::Add { target: &mut shards, source: &source });
        run(Task::Evaluate { shards: &mut shards, shard_bytes: 512, first_point: 0xfff0 });
        run(Task::Evaluate { shards: &mut shards, shard_bytes: 64, first_point: 256 });
        let factors = &[Symbol(0xfeed), Symbol(3)];
        run(Task::AddMultiples { targets: &mut shards, source: &source[..512], factors });
        let pairs = &Pairs::new(&source, 16);
        run(Task::Fold { cells: &shards, pairs, results: &mut results });
        (shards, results)
    }

    #[test]
    #[cfg(all(target_arch = "aarch64", target_feature = "neon"))]
    fn neon_agrees_with_the_portable_code() {
        let expected = exercise(|task| task.run_on(portable::Portable));
        assert_eq!(exercise(|task| task.run_on(neon::Neon)), expected);
        assert_eq!(exercise(|task| task.run()), expected);
    }

    #[test]
    #[cfg(target_arch = "x86_64")]
    fn every_instruction_set_of_this_processor_agrees_with_the_portable_code() {
        let expected = exercise(|task| task.run_on(portable::Portable));
        if let Some(lanes) = x86::Avx2::detect() {
            assert_eq!(exercise(|task| lanes.run(task)), expected);
        }
        if let Some(lanes) = x86::Gfni::detect() {
            assert_eq!(exercise(|task| lanes.run(task)), expected);
        }
    }
}
