//! One member's samples, among scripted custodians.

use larkspur_grid::LineId;
use larkspur_protocol::EventKind;
use larkspur_protocol::wire::{Cells, Message};

use crate::support::{Fixtures, Population, TestNet, blob, ms};

const NODES: usize = 320;

/// How many samples verify if every answer comes before the manifest, and one custodian that was
/// asked first sends so many `junk` answers.
fn verified_after(junk: usize) -> usize {
    let mut net = TestNet::new(Population::new(NODES));
    let (voter, builder) = (net.population.committee(0)[0], net.population.builder);
    net.start_node(voter, |_| true);
    net.begin(0);
    let fixtures = Fixtures::new(&net.population, 0, &blob(0));
    net.say(NODES - 1, voter, Message::Header { slot: 0, header: Box::new(fixtures.header) });
    net.run_for(ms(30));
    let asks = net.sent.iter().filter_map(|it| match it.message()? {
        Message::Ask { position, .. } => Some((net.population.at(it.to)?, position)),
        _ => None,
    });
    let asks: Vec<_> = asks.collect();

    let (colluder, position) = asks[0];
    let (line, first) = (LineId::Column(position.column), position.row.0);
    let cells = Cells { slot: 0, line, first, count: 1, proven: vec![0].into() };
    (0..junk).for_each(|_| net.say(colluder, voter, Message::Cells(cells.clone())));
    asks.iter().for_each(|&(who, position)| net.say(who, voter, fixtures.sample(position)));
    fixtures.manifest().for_each(|page| net.say(builder, voter, page));
    net.run_for(ms(5));
    let events = net.hosts[voter].events.iter();
    events.filter(|it| matches!(it.kind, EventKind::SampleVerified(..))).count()
}

#[test]
fn one_peer_cannot_push_out_the_samples_that_came_before_the_manifest() {
    let samples = Population::new(NODES).network.samples as usize;
    assert_eq!([0, 300].map(verified_after), [samples; 2]);
}
