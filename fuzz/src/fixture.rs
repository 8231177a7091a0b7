//! What every run starts from: a small network, and a few slots' worth of signed data.

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};

use larkspur_grid::{Column, Context, Grid, Hash, Position, Row, extend};
use larkspur_wire::{Keys, PublicKey, Share, Signature};

use crate::support::{Fixtures, Population, blob};

/// Enough for every band to have several custodians.
pub const NODES: usize = 24;
/// Slots that the builder has data for.
pub const SLOTS: u64 = 3;

/// For each slot: a blob, a rival blob, and a grid that is not a codeword.
pub static FIXTURES: LazyLock<Vec<[Fixtures; 3]>> = LazyLock::new(|| {
    let population = population();
    let honest = |slot, flavour| Fixtures::new(&population, slot, &blob(flavour));
    (0..SLOTS).map(|slot| [honest(slot, 0), honest(slot, 1), forged(&population, slot)]).collect()
});

/// Slot 0's first blob.
pub fn honest() -> &'static Fixtures {
    &FIXTURES[0][0]
}

/// A grid of three squares, whose trees are padded.
pub fn tall() -> &'static Grid {
    static TALL: LazyLock<Grid> = LazyLock::new(|| {
        let context = *honest().grid.manifest().context();
        let capacity = 3 * context.side.capacity_bytes();
        let bytes: Vec<_> = (0..).flat_map(blob).take(capacity - 1).collect();
        Grid::commit(Context { capacity, ..context }, &bytes).unwrap()
    });
    &TALL
}

pub fn population() -> Population {
    let address = |who| SocketAddr::from(([10, 0, 0, 1], 1000 + who as u16));
    let addresses = (0..=NODES).map(address).collect();
    let mut population = Population::with(addresses, |seed| Arc::new(QuickKeys(seed)));
    // If nobody could collude, one "yes" from each of two bands would rightly pass a count.
    // With more than these eight, and the one that may crash, no count could pass among so few.
    population.network.colluders_max = Share::from_thousandths(350).expect("a share");
    population.chain.network = population.network;
    population
}

/// A network in which members must stream. No count can pass with its nine colluders.
pub fn streaming_population() -> Population {
    let mut population = population();
    population.network.colluders_max = Share::from_thousandths(380).expect("a share");
    population.chain.network = population.network;
    population
}

fn forged(population: &Population, slot: u64) -> Fixtures {
    let mut cells = extend(population.network.side, &blob(2)).unwrap();
    for column in [1, 6, 11] {
        cells.cell_mut(Position { row: Row(9), column: Column(column) })[0] ^= 1;
    }
    let grid = Grid::commit_cells(population.context(slot), blob(2).len(), cells).unwrap();
    Fixtures::committed_to(population, &blob(2), grid)
}

/// Keys that are only hashes. A fuzzer cannot forge these either, and they are far faster.
struct QuickKeys(Hash);

impl Keys for QuickKeys {
    fn public(&self) -> PublicKey {
        PublicKey(self.0)
    }

    fn sign(&self, digest: &Hash) -> Signature {
        let hash = blake3::keyed_hash(&self.0, digest);
        Signature(std::array::from_fn(|index| hash.as_bytes()[index % 32]))
    }

    fn verify(&self, signer: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        // A plain comparison would show the fuzzer the right answer.
        blake3::hash(&Self(signer.0).sign(digest).0) == blake3::hash(&signature.0)
    }

    fn shared(&self, peer: &PublicKey) -> Option<Hash> {
        Some(std::array::from_fn(|index| self.0[index] ^ peer.0[index]))
    }
}
