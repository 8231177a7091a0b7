//! What the records say about a run before it starts.

use larkspur_protocol::Silence;

use super::Population;
use crate::records::{Expectations, Mode, Setup, Slots};
use crate::scenario::SlotSet;

impl Population {
    /// The description of this run, of the scenario called `name`, for its records.
    pub fn setup(&self, mode: Mode, name: &str, silence: Silence, hosts: u32) -> Setup {
        let (network, expect) = (self.scenario.network, &self.scenario.expect);
        let slots = |set: &SlotSet| Slots(set.bounds());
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
            expect: Expectations {
                available: slots(&expect.available),
                min_share: expect.min_share,
                min_honest_share: expect.min_honest_share,
                none_available: slots(&expect.none_available),
                only_victims: slots(&expect.only_victims),
                only_by_silence: slots(&expect.only_by_silence),
                confirmed: slots(&expect.confirmed),
                available_unsteady: slots(&expect.available_unsteady),
                audit: slots(&expect.audit),
                audit_ages_ms: expect
                    .audit_ages
                    .iter()
                    .map(|age| age.0.as_millis() as u64)
                    .collect(),
                reads_succeed: expect.reads_succeed,
            },
        }
    }
}
