//! What the records say about a run before it starts.

use super::Population;
use crate::records::{Mode, Setup};
use crate::scenario::Stake;

impl Population {
    /// The description of this run, of the scenario called `name`, for its records.
    pub fn setup(&self, mode: Mode, name: &str, hosts: u32) -> Setup {
        let network = self.scenario.network;
        let total_stake: u64 = self.stakes[..network.nodes].iter().sum();
        let malicious = self.scenario.builder.iter().filter(|plan| !plan.is_honest());
        Setup {
            mode,
            scenario: name.into(),
            world: self.world.name().into(),
            seed: self.scenario.seed,
            slots: self.scenario.slots,
            nodes: self.nodes(),
            grid: network.grid as u32,
            blob_bytes: self.network().blob_bytes,
            samples: network.samples as u32,
            stakes: if network.stake == Stake::Equal { Vec::new() } else { self.stakes.clone() },
            total_stake,
            timing: self.timing(),
            hosts,
            malicious_builders: malicious.map(|plan| plan.slots.clone()).collect(),
            expect: self.scenario.expect.clone(),
        }
    }
}
