//! Slots with an early deadline, in which too many keep silent for a count.

use larkspur_wire::{Ground, Reason, Share, Timing};

use crate::support::{Population, TestNet, blob};

const NODES: usize = 48;
const RUNNING: usize = 30;

#[test]
fn members_hold_a_short_blob_by_any_deadline() {
    for deadline_ms in [1000, 1250, 1500, 1750, 2000, 3000] {
        let mut population = Population::new(NODES);
        population.network.colluders_max = Share::at_least(0.6).unwrap();
        population.network.timing = Timing::new(12_000, deadline_ms, Some(8000), 3600).unwrap();
        population.chain.network = population.network;
        let mut net = TestNet::new(population);
        (0..RUNNING).for_each(|who| net.start_node(who, |_| true));
        net.start_builder();
        net.publish(0, blob(0).slice(..100));
        net.finish();
        let info = net.population.chain.slot(0);
        let members =
            (0..RUNNING).filter(|&who| info.in_committee(net.population.identity(who).validator));
        let reasons = Vec::from_iter(members.map(|who| net.verdict(who, 0).unwrap().reason));
        assert_eq!(
            reasons,
            vec![Reason::Available(Ground::Held); reasons.len().max(1)],
            "{deadline_ms} ms"
        );
    }
}
