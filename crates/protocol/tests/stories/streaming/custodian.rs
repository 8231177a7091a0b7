//! One custodian of a slot with streams, among scripted members.

use larkspur_protocol::{Custodians, LinkRates, lanes_owed};
use larkspur_wire::{Hop, Listed, Message, Validator, Want};

use super::{NODES, full_blob, population, start};
use crate::support::{Fixtures, TestNet, Who, ms};

/// A custodian outside the committee that has 20 pieces of its lane.
struct Stage {
    net: TestNet,
    node: Who,
    lane: u8,
    fixtures: Fixtures,
    /// The members that its lane is owed to, and the others.
    owed: Vec<Who>,
    unowed: Vec<Who>,
}

impl Stage {
    /// Its uplink carries a piece in about 5 ms.
    fn new() -> Self {
        let mut net = TestNet::new(population(16));
        let (info, context) = (net.population.chain.slot(0), net.population.context(0));
        let members = net.population.committee(0);
        let node = (2..NODES).find(|who| !members.contains(who)).unwrap();
        let band = net.population.column_band(node, 0);
        let view = net.population.setup(node, |_| true).view;
        let (lane, custodians): (_, Custodians) = (
            band.lanes().start,
            view.custodians(&net.population.network, &context, &info.validators),
        );
        let is_owed = |&member: &Who| {
            lanes_owed(&info, &context, &custodians, Validator(member as u32)).contains(&lane)
        };
        let (owed, unowed) = members.into_iter().partition(is_owed);
        let fixtures = Fixtures::new(&net.population, 0, &full_blob(0));
        start(&mut net, node, LinkRates::new(2_000_000, 50_000_000));
        net.begin(0);
        (0..20).for_each(|strand| net.say(NODES, node, fixtures.piece(band, strand, Hop::ToMate)));
        net.run_for(ms(1000));
        net.sent.clear();
        Self { net, node, lane, fixtures, owed, unowed }
    }

    fn want(&mut self, member: Who, turn: u8, count: u8) {
        let strands = (0..20).map(|strand| Listed { strand, siblings: 0 }).collect();
        let (lane, ttl_ms, wants_bitmap) = (self.lane, 2000, false);
        let want = Want { slot: 0, turn, lane, count, ttl_ms, wants_bitmap, strands };
        self.net.say(member, self.node, Message::Want(want));
    }

    /// How many pieces, and how many notices, `member` has been sent since the last call.
    fn answers(&mut self, member: Who) -> (usize, usize) {
        let mail = self.net.mail(member);
        let count = |is_it: fn(&Message) -> bool| mail.iter().filter(|said| is_it(said)).count();
        (
            count(|said| matches!(said, Message::Streamed(_))),
            count(|said| matches!(said, Message::Spent { .. })),
        )
    }
}

#[test]
fn a_custodian_streams_only_to_members_that_the_lottery_gives_its_lane() {
    let mut stage = Stage::new();
    let members = stage.net.population.committee(0);
    let outsider = (0..NODES).find(|who| *who != stage.node && !members.contains(who)).unwrap();
    let askers = [stage.owed[0], stage.unowed[0], outsider];
    askers.into_iter().for_each(|asker| stage.want(asker, 1, 3));
    stage.net.run_for(ms(200));
    assert_eq!(askers.map(|asker| stage.answers(asker)), [(3, 0), (0, 0), (0, 0)]);
}

#[test]
fn a_member_gets_a_bounded_number_of_pongs_and_pieces_however_often_it_asks() {
    cov_mark::check!(member_has_used_its_turns);
    let mut stage = Stage::new();
    let member = stage.owed[0];
    (0..2).flat_map(|_| 0..=255).for_each(|turn| stage.want(member, turn, 0));
    stage.net.run_for(ms(100));
    assert_eq!(stage.answers(member), (0, 16));
    for turn in 0..8 {
        stage.want(member, turn, 20);
        stage.net.run_for(ms(200));
    }
    let custodians = stage.net.population.mates(stage.node, 0).len() + 1;
    let owed = (10 * stage.fixtures.layout.needed()).div_ceil(custodians) + 4;
    assert_eq!(stage.answers(member).0, owed);
}

#[test]
fn a_request_with_an_old_turn_gets_nothing() {
    let mut stage = Stage::new();
    let member = stage.owed[0];
    for turn in [5, 5, 4] {
        stage.want(member, turn, 2);
        stage.net.run_for(ms(100));
    }
    assert_eq!(stage.answers(member), (2, 0));
}

#[test]
fn a_modest_member_does_not_wait_for_those_that_claim_everything() {
    let mut stage = Stage::new();
    let (modest, hoarders) = (stage.owed[0], stage.owed[1..].to_vec());
    hoarders.iter().for_each(|&hoarder| stage.want(hoarder, 1, 255));
    stage.net.run_for(ms(300));
    stage.want(modest, 1, 4);
    stage.net.run_for(ms(40));
    assert_eq!(stage.answers(modest), (4, 0));
    assert!(hoarders.iter().all(|&hoarder| stage.answers(hoarder).0 < 16), "the uplink was free");
}

#[test]
fn requests_for_bitmaps_alone_wait_their_turn() {
    let mut stage = Stage::new();
    let (modest, pests) = (stage.owed[0], stage.owed[1..].to_vec());
    for (turn, &pest) in (0..100).flat_map(|turn| pests.iter().map(move |pest| (turn, pest))) {
        let (lane, strands) = (stage.lane, Vec::new());
        let want =
            Want { slot: 0, turn, lane, count: 1, ttl_ms: 2000, wants_bitmap: true, strands };
        stage.net.say(pest, stage.node, Message::Want(want));
    }
    stage.want(modest, 1, 4);
    stage.net.run_for(ms(60));
    assert_eq!(stage.answers(modest), (4, 0));
}

#[test]
fn a_storm_of_pings_does_not_bury_a_pong() {
    let mut stage = Stage::new();
    let (modest, pests) = (stage.owed[0], stage.owed[1..].to_vec());
    pests.iter().for_each(|&pest| stage.want(pest, 1, 255));
    for &pest in &pests {
        stage.want(pest, 240, 0);
    }
    stage.net.run_for(ms(200));
    for (turn, &pest) in (241..=255).flat_map(|turn| pests.iter().map(move |pest| (turn, pest))) {
        if (turn, pest) == (245, pests[0]) {
            stage.want(modest, 240, 0);
        }
        stage.want(pest, turn, 0);
    }
    stage.net.run_for(ms(50));
    assert_eq!(stage.answers(modest), (0, 1));
}

#[test]
fn requests_that_expire_at_once_do_not_bury_a_notice() {
    let mut stage = Stage::new();
    let (modest, pests) = (stage.owed[0], stage.owed[1..].to_vec());
    let (lane, node) = (stage.lane, stage.node);
    let ask = |net: &mut TestNet, member, turn, ttl_ms| {
        let strands = (0..20).map(|strand| Listed { strand, siblings: 0 }).collect();
        let want = Want { slot: 0, turn, lane, count: 20, ttl_ms, wants_bitmap: false, strands };
        net.say(member, node, Message::Want(want));
    };
    ask(&mut stage.net, modest, 1, 200);
    for turn in 0..25 {
        pests.iter().for_each(|&pest| ask(&mut stage.net, pest, turn, 8));
        stage.net.run_for(ms(10));
    }
    assert_eq!(stage.answers(modest).1, 1);
}

#[test]
fn mates_that_bring_nothing_get_only_a_few_pieces_before_the_streams() {
    let mut stage = Stage::new();
    stage.owed.clone().into_iter().for_each(|hoarder| stage.want(hoarder, 1, 255));
    stage.net.run_for(ms(20));
    let band = stage.net.population.column_band(stage.node, 0);
    let mates = stage.net.population.mates(stage.node, 0);
    stage.net.say(mates[0], stage.node, stage.fixtures.piece(band, 20, Hop::ToMate));
    for strand in 21..30 {
        stage.net.say(NODES, stage.node, stage.fixtures.piece(band, strand, Hop::ToRelay));
    }
    stage.net.run_for(ms(6 * (3 * mates.len() as u64 + 4) + 100));
    let relayed = |mate| {
        let is_relayed =
            |said: &&Message| matches!(said, Message::Piece(piece) if piece.hop() == Hop::ToMate);
        stage.net.mail(mate).iter().filter(is_relayed).count()
    };
    assert_eq!([mates[0], mates[1]].map(relayed), [5, 3]);
}

#[test]
fn relaying_goes_before_streams_that_fill_the_uplink() {
    let mut stage = Stage::new();
    stage.owed.clone().into_iter().for_each(|hoarder| stage.want(hoarder, 1, 255));
    stage.net.run_for(ms(20));
    let band = stage.net.population.column_band(stage.node, 0);
    stage.net.say(NODES, stage.node, stage.fixtures.piece(band, 25, Hop::ToRelay));
    let mates = stage.net.population.mates(stage.node, 0);
    stage.net.run_for(ms(6 * mates.len() as u64 + 30));
    for mate in mates {
        assert!(
            stage.net.mail(mate).iter().any(|said| matches!(said, Message::Piece(_))),
            "{mate}"
        );
    }
}
