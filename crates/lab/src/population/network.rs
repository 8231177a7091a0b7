//! The protocol's parameters in a run, and whether its links can carry them.

use larkspur_grid::Side;
use larkspur_protocol::LinkRates;
use larkspur_sizing::capacity;
use larkspur_sizing::capacity::Shortfall;
use larkspur_wire::{Network, Share, Validator, column_bands, shares_blobs};

use super::Population;
use crate::rng::secret;
use crate::scenario::{Machines, Target};

/// The slots whose committees decide on what machines their members run.
const FIRST_SLOTS: u64 = 8;

impl Population {
    /// What every node of the run is told about the network.
    pub fn network(&self) -> Network {
        let sizes = self.scenario.network;
        let downlinks = self.scenario.links.classes.iter().map(|class| class.down_mbit);
        Network {
            chain: secret(self.scenario.seed, "chain", 0),
            side: Side::new(sizes.grid).expect("a valid scenario has a valid side"),
            blob_bytes: sizes.blob_mib.map(|mib| (mib * f64::from(1 << 20)) as u32),
            committee: sizes.committee as u32,
            samples: sizes.samples as u32,
            colluders_max: Share::at_least(sizes.colluders_max).expect("the scenario is valid"),
            band_custodians: sizes.band_custodians,
            timing: self.timing(),
            member_down_mbit: (downlinks.fold(f64::MAX, f64::min).round() as u32).max(1),
        }
    }

    /// Whether a set without stakes would have wider bands than it need, and than some uplinks carry.
    pub(super) fn needs_narrow_bands(&self) -> bool {
        let (network, validators) = (self.network(), self.scenario.network.nodes as u32);
        let bands = |validators| column_bands(network.side, validators, network.band_custodians);
        let needed_mbit = capacity::custodian_link(&network, validators).up_bits_per_s as f64 / 1e6;
        !shares_blobs(self.scenario.chain.version_of(0), network.colluders_max)
            && (2..bands(u32::MAX)).contains(&bands(validators))
            && self.scenario.links.classes.iter().any(|class| class.up_mbit < needed_mbit)
    }

    /// The committees of the run's first few slots, which in most runs are all.
    pub fn first_committees(&self) -> impl Iterator<Item = Vec<u32>> {
        (0..FIRST_SLOTS)
            .filter(|&slot| self.scenario.has_slot(slot))
            .map(|slot| self.committee(slot))
    }

    /// The `net.core.rmem_max` of a node's machine.
    pub fn rmem_max(&self, node: u32) -> usize {
        let Machines { rmem_max, rmem_max_for, .. } = self.scenario.machines;
        let has_it = rmem_max_for == Target::All
            || self.first_committees().any(|committee| committee.contains(&node));
        if has_it { rmem_max } else { Machines::default().rmem_max }
    }

    /// The rates of the link of `validator`.
    pub(super) fn link_rates(&self, validator: Validator) -> LinkRates {
        let class = self.scenario.links.classes[self.places.class(validator.0)];
        LinkRates::new((class.up_mbit * 1e6) as u64, (class.down_mbit * 1e6) as u64)
    }

    /// Checks the links of the builder and of each validator as an operator's process would, in every set of the
    /// run. The lab runs a scenario that fails all the same.
    pub fn check_capacity(&self) -> Result<(), Shortfall> {
        let (network, builder) =
            (self.network(), (self.scenario.links.builder_up_mbit * 1e6) as u64);
        for set in self.scenario.first_slots().into_iter().take(FIRST_SLOTS as usize) {
            let set = self.stand_in_set(set);
            capacity::check_all(&network, &set, |validator| self.link_rates(validator))?;
            let works =
                |peer: &&Validator| self.is_honest(peer.0) && self.is_up(peer.0, set.first_slot());
            let uplinks =
                set.numbers().iter().filter(works).map(|&peer| self.link_rates(peer).up_bits_per_s);
            capacity::check_uplinks(&network, &set, uplinks.sum())?;
            capacity::check_builder_in_set(&network, &set, LinkRates::new(builder, builder))?;
        }
        Ok(())
    }
}
