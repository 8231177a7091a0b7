//! The validators of a story, and the slot that they play.

use std::sync::{Arc, OnceLock};

use larkspur_grid::{Axis, Hash, Side};
use larkspur_wire::{BAND_CUSTODIANS, Band, Keys, PublicKey, SecretKey, Signature, SlotInfo};

use crate::support::{Fixtures, Population, Who, blob};

pub fn colludes(who: Who) -> bool {
    who % 5 < 3
}

pub fn is_up(who: Who) -> bool {
    !colludes(who) && !(who / 5).is_multiple_of(8)
}

/// Real signatures, and shared secrets that are cheap to make.
struct Cheap(SecretKey, PublicKey);

impl Keys for Cheap {
    fn public(&self) -> PublicKey {
        self.1
    }
    fn sign(&self, digest: &Hash) -> Signature {
        self.0.sign(digest)
    }
    fn verify(&self, signer: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        self.0.verify(signer, digest, signature)
    }
    fn shared(&self, peer: &PublicKey) -> Option<Hash> {
        Some(std::array::from_fn(|at| self.1.0[at] ^ peer.0[at]))
    }
}

/// A network, the slot under test, and two blobs that its builder can sign for it.
pub struct Setting {
    pub population: Population,
    pub info: Arc<SlotInfo>,
    pub withheld: Fixtures,
    pub rival: Fixtures,
    /// Whether each validator keeps a withheld band. Those are the ones with the fewest honest custodians.
    pub is_starved: Vec<bool>,
}

impl Setting {
    pub fn new(nodes: usize, side: usize, slot: u64) -> Self {
        let addresses = (0..=nodes).map(|who| ([10, 0, 0, 1], 1000 + who as u16).into());
        let mut population = Population::with(addresses.collect(), |seed| {
            let key = SecretKey::from_seed(&seed);
            let public = key.public();
            Arc::new(Cheap(key, public))
        });
        population.network.committee = 400;
        population.network.samples = 75;
        population.network.side = Side::new(side).unwrap();
        population.network.band_custodians = BAND_CUSTODIANS;
        population.chain.network = population.network;
        let [withheld, rival] = [0, 1].map(|it| Fixtures::new(&population, slot, &blob(it)));
        let context = population.context(slot);
        let band =
            |who: Who| Band::assigned(&context, &population.keys[who].public(), Axis::Column);
        let kept: Vec<_> = population.nodes().map(|who| band(who).index).collect();
        let mut bands: Vec<_> = (0..context.bands).collect();
        bands.sort_by_cached_key(|&band| {
            (0..nodes).filter(|&it| is_up(it) && kept[it] == band).count()
        });
        let is_starved = kept.iter().map(|band| bands[..=bands.len() / 2].contains(band)).collect();
        Self { info: population.chain.slot(slot), withheld, rival, is_starved, population }
    }

    /// 10,000 validators and the full grid.
    pub fn full() -> &'static Self {
        static FULL: OnceLock<Setting> = OnceLock::new();
        FULL.get_or_init(|| Self::new(10_000, 512, 0))
    }

    /// 1,200 validators and a grid of 64.
    pub fn small() -> &'static Self {
        static SMALL: OnceLock<Setting> = OnceLock::new();
        SMALL.get_or_init(|| Self::new(1200, 64, 0))
    }
}
