//! What a custodian serves before the deadline when everybody asks for all that it can get.

use larkspur_grid::{Position, Row};
use larkspur_protocol::quota::Quota;
use larkspur_protocol::tuning::sampling::{ASKING_OTHERS, EXTRAS_SERVED, RANK_MAX, ROWS_MAX};
use larkspur_protocol::{Custodians, EventKind};
use larkspur_wire::{ASK_CELLS_MAX, Band, Message, Validator};

use crate::support::{Fixtures, Population, TestNet, Who, blob, ms};

const NODES: usize = 320;

/// One node outside the committee, among scripted askers.
struct Custodian {
    net: TestNet,
    who: Who,
    band: Band,
    custodians: Custodians,
    /// The mates that have brought its pieces.
    feeders: Vec<Who>,
}

impl Custodian {
    /// The custodian at the start of slot 0, with its columns and all but some `missing` samples.
    fn new(missing: usize) -> Self {
        Self::fed_by(0, false, missing)
    }

    /// The same, if so many `mates` have brought its pieces. With none, the builder has. If they `are_last`, they follow
    /// it in the ring, so that askers turn to nearly all its other mates between them and it.
    fn fed_by(mates: usize, are_last: bool, missing: usize) -> Self {
        let mut net = TestNet::new(Population::new(NODES));
        let committee = net.population.committee(0);
        let who = net.population.nodes().find(|it| !committee.contains(it)).unwrap();
        let band = net.population.column_band(who, 0);
        let fixtures = Fixtures::new(&net.population, 0, &blob(0));
        let (population, info) = (&net.population, net.population.chain.slot(0));
        let view = population.setup(who, |_| true).view;
        let custodians =
            view.custodians(&population.network, &population.context(0), &info.validators);
        let mut feeders = population.mates(who, 0);
        if are_last {
            let lots = custodians.lots(band, Validator(0));
            let lot = |who: Who| lots(Validator(who as u32));
            feeders.sort_by_key(|&mate| lot(mate).wrapping_sub(lot(who)));
        }
        feeders.truncate(mates);
        net.start_node(who, |_| true);
        net.begin(0);
        let mut mates = feeders.iter().copied().cycle();
        fixtures.manifest().for_each(|page| net.say(NODES, who, page));
        fixtures.columns(band).for_each(|piece| net.say(mates.next().unwrap_or(NODES), who, piece));
        net.run_for(ms(10));
        let drawn = net.hosts[who].events.iter().find_map(|it| match &it.kind {
            EventKind::SamplesDrawn(_, drawn) => Some(drawn.clone()),
            _ => None,
        });
        let elsewhere =
            drawn.unwrap().into_iter().filter(|it| it.column.0 / band.width != band.index);
        elsewhere.skip(missing).for_each(|it| net.say(NODES - 1, who, fixtures.sample(it)));
        Self { net, who, band, custodians, feeders }
    }

    /// The other validators that are in the committee, or that are not.
    fn askers(&self, are_members: bool) -> Vec<Who> {
        let committee = self.net.population.committee(0);
        let is_it = |it: &Who| *it != self.who && committee.contains(it) == are_members;
        self.net.population.nodes().filter(is_it).collect()
    }

    /// What this custodian owes `asker`.
    fn quota(&self, asker: Who) -> Quota {
        self.quota_of(asker, self.who)
    }

    fn quota_of(&self, asker: Who, custodian: Who) -> Quota {
        let population = &self.net.population;
        let band = (population.column_band(custodian, 0), &self.custodians);
        let [asker, custodian] = [asker, custodian].map(|it| Validator(it as u32));
        Quota::new(&population.network, &population.chain.slot(0), band, asker, custodian)
    }

    /// Has each of `askers` ask for the band's cells of so many `rows`.
    fn ask(&mut self, askers: &[Who], rows: usize) {
        let column = self.band.lines().next().unwrap().position(0).column;
        for (&asker, row) in askers.iter().flat_map(|it| (0..rows).map(move |row| (it, row))) {
            let position = Position { row: Row(row as u16), column };
            self.net.say(
                asker,
                self.who,
                Message::Ask { slot: 0, position, count: ASK_CELLS_MAX as u8 },
            );
        }
    }

    /// Has `asker` ask for one sample.
    fn ask_sample(&mut self, asker: Who) {
        let position = self.band.lines().next().unwrap().position(0);
        self.net.say(asker, self.who, Message::Ask { slot: 0, position, count: 1 });
    }

    /// How many of its feeders `asker` turns to before this custodian.
    fn rank(&self, asker: Who) -> usize {
        let mates = self.feeders.iter().copied();
        mates.filter(|&mate| self.quota_of(asker, mate).lot < self.quota(asker).lot).count()
    }

    /// The cells that `asker` has been sent since this was last asked.
    fn served(&mut self, asker: Who) -> usize {
        self.net.mail(asker).iter().filter(|it| matches!(it, Message::Cells(_))).count()
    }
}

#[test]
fn everybody_gets_its_quota_and_all_together_only_a_few_cells_more() {
    let mut custodian = Custodian::new(0);
    let askers = [custodian.askers(true), custodian.askers(false)].concat();
    custodian.ask(&askers, ROWS_MAX);
    custodian.net.finish();
    let mut extras = 0;
    for asker in askers {
        let (served, owed) = (custodian.served(asker), custodian.quota(asker).cells());
        assert!(served >= owed, "{asker} had {served} of {owed} cells");
        extras += served - owed;
    }
    assert_eq!(extras, EXTRAS_SERVED);
}

#[test]
fn a_member_that_asks_for_rows_after_all_others_have_does_not_wait_for_their_extras() {
    let mut custodian = Custodian::new(0);
    let mut askers = [custodian.askers(true), custodian.askers(false)].concat();
    let place = askers.iter().position(|&it| custodian.quota(it).for_rows > 0).unwrap();
    let member = askers.remove(place);
    custodian.ask(&askers, ROWS_MAX);
    custodian.net.run_for(ms(2000));
    let for_rows = custodian.quota(member).for_rows;
    custodian.ask(&[member], for_rows / usize::from(ASK_CELLS_MAX));
    custodian.net.run_for(ms(10));
    assert_eq!(custodian.served(member), for_rows);
}

#[test]
fn a_custodian_serves_the_rows_of_other_nodes_once_it_has_needed_one_itself() {
    let served_with = |missing| {
        let mut custodian = Custodian::new(missing);
        let askers = custodian.askers(false);
        custodian.ask(&askers, 2);
        custodian.net.run_for(ASKING_OTHERS.rows_from + ms(600));
        let served: usize = askers.iter().map(|&it| custodian.served(it)).sum();
        let owed: usize = askers.iter().map(|&it| custodian.quota(it).cells()).sum();
        (served, owed, askers.len() * 2 * usize::from(ASK_CELLS_MAX))
    };
    let (served, owed, _) = served_with(0);
    assert_eq!(served, owed + EXTRAS_SERVED);
    let (served, _, asked) = served_with(1);
    assert_eq!(served, asked);
}

#[test]
fn askers_with_no_earlier_working_custodian_are_served_first() {
    let mut custodian = Custodian::fed_by(6, false, 0);
    let (members, others) = (custodian.askers(true), custodian.askers(false));
    // This keeps the uplink busy while the others ask.
    custodian.ask(&members, ROWS_MAX);
    others.iter().for_each(|&asker| custodian.ask_sample(asker));
    custodian.net.run_for(ms(1000));
    let sent = custodian.net.sent.iter();
    let ranks: Vec<_> = (sent.filter(|sent| matches!(sent.message(), Some(Message::Cells(_)))))
        .map(|sent| custodian.net.population.at(sent.to).unwrap())
        .filter(|&asker| others.contains(&asker) && custodian.quota(asker).samples > 0)
        .map(|asker| custodian.rank(asker).min(RANK_MAX))
        .collect();
    assert!(ranks.is_sorted() && ranks[0] == 0 && ranks.ends_with(&[RANK_MAX]), "{ranks:?}");
}

#[test]
fn an_asker_whose_servers_are_all_idle_gets_its_sample_though_the_extras_are_spent() {
    let mut custodian = Custodian::fed_by(3, true, 0);
    custodian.ask(&custodian.askers(true), ROWS_MAX);
    custodian.net.run_for(ms(500));
    let mut unowed = custodian.askers(false);
    unowed.retain(|&asker| custodian.quota(asker).samples == 0);
    for (rank, cells) in [(0, 1), (2, 0)] {
        let asker = *unowed.iter().find(|&&asker| custodian.rank(asker) == rank).unwrap();
        custodian.ask_sample(asker);
        custodian.net.run_for(ms(10));
        assert_eq!(custodian.served(asker), cells, "at rank {rank}");
    }
}
