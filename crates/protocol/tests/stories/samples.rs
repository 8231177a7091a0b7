//! One member's samples, among scripted custodians.

use larkspur_grid::{LineId, Position};
use larkspur_protocol::EventKind;
use larkspur_wire::{Cells, Hop, Message};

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
    fixtures.manifest().take(1).for_each(|page| net.say(builder, voter, page));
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

/// One member that has the manifest, and whose custodians answer only when a story says so.
struct Asker {
    net: TestNet,
    voter: usize,
    fixtures: Fixtures,
    /// The samples that have not been served.
    missing: Vec<Position>,
}

impl Asker {
    /// The member, 100 ms into the slot.
    fn new() -> Self {
        let mut net = TestNet::new(Population::new(NODES));
        let (voter, builder) = (net.population.committee(0)[0], net.population.builder);
        net.start_node(voter, |_| true);
        net.begin(0);
        let fixtures = Fixtures::new(&net.population, 0, &blob(0));
        fixtures.manifest().for_each(|page| net.say(builder, voter, page));
        net.run_for(ms(100));
        let missing = net.hosts[voter].events.iter().find_map(|it| match &it.kind {
            EventKind::SamplesDrawn(_, drawn) => Some(drawn.clone()),
            _ => None,
        });
        Self { net, voter, fixtures, missing: missing.expect("it has drawn") }
    }

    /// Runs for `span_ms`, in which a colluder serves one good sample every 50 ms if it `drips`.
    fn run(&mut self, span_ms: u64, drips: bool) {
        for _ in 0..span_ms / 50 {
            if let Some(position) = self.missing.pop_if(|_| drips) {
                let colluder = (self.voter + 1) % NODES;
                self.net.say(colluder, self.voter, self.fixtures.sample(position));
            }
            self.net.run_for(ms(50));
        }
    }

    /// How many custodians it has asked for the sample that would be dripped last.
    fn asked(&self) -> usize {
        let is_it = |it: &Message| matches!(it, Message::Ask { position, .. } if *position == self.missing[0]);
        self.net.sent.iter().filter_map(|it| it.message()).filter(is_it).count()
    }
}

#[test]
fn dripped_samples_do_not_keep_the_first_round_from_growing() {
    let asked = |drips| {
        let mut asker = Asker::new();
        asker.run(100, drips);
        let (before, band) = (asker.asked(), asker.net.population.column_band(asker.voter, 0));
        // Few strands arrive, which shows that few custodians work.
        for strand in [12, 16, 20] {
            let piece = asker.fixtures.piece(band, strand, Hop::ToMate);
            asker.net.say((asker.voter + 1) % NODES, asker.voter, piece);
            asker.run(500, false);
        }
        (before, asker.asked())
    };
    let (before, after) = asked(false);
    assert!(after > 2 * before, "it asked {before} custodians, and then {after}");
    assert_eq!(asked(true), (before, after));
}

#[test]
fn dripped_samples_neither_hasten_the_second_round_nor_keep_putting_it_off() {
    let mut asker = Asker::new();
    let first_round = asker.asked();
    asker.run(50, true);
    asker.run(2200, false);
    assert_eq!(asker.asked(), first_round, "one early sample does not show that the data is out");
    asker.run(300, true);
    assert!(asker.asked() > first_round, "the data has been out for 250 ms");
}
