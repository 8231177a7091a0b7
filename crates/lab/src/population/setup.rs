//! What the records say about a run before it starts.

use larkspur_wire::Silence;

use super::Population;
use crate::records::{Mode, Setup};

/// A count is owed once the steady honest nodes exceed `colluders_max` by this share of all nodes.
const COUNT_MARGIN: f64 = 0.25;

impl Population {
    /// The description of this run, of the scenario called `name`, for its records.
    pub fn setup(&self, mode: Mode, name: &str, hosts: u32) -> Setup {
        let network = self.scenario.network;
        let counting = network.colluders_max + COUNT_MARGIN;
        Setup {
            mode,
            scenario: name.into(),
            world: self.world.name().into(),
            seed: self.scenario.seed,
            slots: self.scenario.slots,
            nodes: self.nodes(),
            grid: network.grid as u32,
            samples: network.samples as u32,
            trusts_silence: network.silence == Silence::Trust,
            counted_from: (counting * network.nodes as f64 - 1e-6).ceil() as u32,
            timing: self.timing(),
            hosts,
            expect: self.scenario.expect.clone(),
        }
    }
}
