//! What the records say about a run before it starts.

use larkspur_protocol::Silence;

use super::Population;
use crate::records::{Mode, Setup};

impl Population {
    /// The description of this run, of the scenario called `name`, for its records.
    pub fn setup(&self, mode: Mode, name: &str, silence: Silence, hosts: u32) -> Setup {
        let network = self.scenario.network;
        Setup {
            mode,
            scenario: name.into(),
            world: self.world.name().into(),
            seed: self.scenario.seed,
            slots: self.scenario.slots,
            nodes: self.nodes(),
            grid: network.grid as u32,
            samples: network.samples as u32,
            trusts_silence: silence == Silence::Trust,
            hosts,
            expect: self.scenario.expect.clone(),
        }
    }
}
