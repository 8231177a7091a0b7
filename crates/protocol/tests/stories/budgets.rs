//! What one peer can make a node or a builder do, however often it asks.

use bytes::Bytes;
use larkspur_grid::{Column, Position, Row};
use larkspur_protocol::tuning::spread::REPAIR_CHUNKS;
use larkspur_protocol::{Dropped, EventKind, Input};
use larkspur_wire::{Band, Datagram, Hop, Message, Poll, Question};

use crate::support::{DISTRIBUTOR, Fixtures, Population, TestNet, Who, blob, ms};

const NODES: usize = 40;
const NODE: Who = 0;
const BUILDER: Who = NODES;

/// One node among scripted peers, at the start of slot 0.
fn lone_node() -> (TestNet, Fixtures) {
    let mut net = TestNet::new(Population::new(NODES));
    let fixtures = Fixtures::new(&net.population, 0, &blob(0));
    net.start_node(NODE, |_| true);
    net.begin(0);
    net.sent.clear();
    (net, fixtures)
}

/// The same node, once it has held its columns for a while.
fn custodian() -> (TestNet, Band) {
    let (mut net, fixtures) = lone_node();
    let band = net.population.column_band(NODE, 0);
    fixtures.manifest().chain(fixtures.columns(band)).for_each(|it| net.say(BUILDER, NODE, it));
    net.run_for(ms(500));
    (net, band)
}

/// Has `who` say `message` a thousand times, and counts the replies of one kind.
fn pester(net: &mut TestNet, who: Who, message: Message, is_reply: fn(&Message) -> bool) -> usize {
    for _ in 0..1000 {
        net.say(who, NODE, message.clone());
        net.run_for(ms(1));
    }
    net.mail(who).into_iter().filter(is_reply).count()
}

fn count_sent(net: &TestNet, is_kind: impl Fn(&Message) -> bool) -> usize {
    net.sent.iter().filter_map(|sent| sent.message()).filter(is_kind).count()
}

#[test]
fn a_greedy_sampler_gets_its_share_and_the_next_asker_is_still_served() {
    let (mut net, band) = custodian();
    let column = Column(band.lines().next().unwrap().index());
    let ask = Message::Ask { slot: 0, position: Position { row: Row(3), column }, count: 1 };
    let is_cell = |message: &Message| matches!(message, Message::Cells(_));
    let share = pester(&mut net, 1, ask.clone(), is_cell);
    assert!((1..70).contains(&share), "{share} cells");
    assert_eq!(pester(&mut net, 2, ask, is_cell), share);
}

#[test]
fn replays_after_a_restart_cost_their_sender_no_answer() {
    const SENDER: Who = 1;
    let answered = |restarts: bool| {
        let (mut net, band) = custodian();
        let column = Column(band.lines().next().unwrap().index());
        let ask = Message::Ask { slot: 0, position: Position { row: Row(3), column }, count: 1 };
        let recorded = [(); 3].map(|()| net.population.datagram(SENDER, NODE, 0, &ask));
        let replay = |net: &mut TestNet| {
            for bytes in recorded.iter().cycle().take(300) {
                net.deliver(net.population.address(SENDER), NODE, bytes.clone());
                net.run_for(ms(1));
            }
            net.mail(SENDER).iter().filter(|message| matches!(message, Message::Cells(_))).count()
        };
        assert_eq!(replay(&mut net), recorded.len());
        if restarts {
            // A new run that knows nothing of the last, and has the same slot and columns.
            (net, _) = custodian();
        }
        assert_eq!(replay(&mut net), if restarts { recorded.len() } else { 0 });
        pester(&mut net, SENDER, ask, |message| matches!(message, Message::Cells(_)))
    };
    let without_a_restart = answered(false);
    assert!(without_a_restart > 0);
    assert_eq!(answered(true), without_a_restart);
}

#[test]
fn a_request_for_a_cell_outside_the_band_or_the_grid_is_dropped() {
    let (mut net, band) = custodian();
    let column = band.lines().next().unwrap().index();
    for (row, column) in [(16, column), (0, column ^ 8), (u16::MAX, u16::MAX)] {
        let position = Position { row: Row(row), column: Column(column) };
        net.say(1, NODE, Message::Ask { slot: 0, position, count: 1 });
    }
    net.run_for(ms(10));
    assert_eq!(net.dropped(NODE, Dropped::Misdirected), 3);
}

#[test]
fn a_peer_is_answered_for_only_as_many_questions_of_the_roll_call_as_an_honest_one_asks() {
    let answers = |question, is_answer| {
        let (mut net, _) = custodian();
        let committee = net.population.committee(0);
        let bystander = net.population.nodes().rfind(|who| !committee.contains(who)).unwrap();
        let answers = pester(&mut net, bystander, question, is_answer);
        net.run_for(ms(2500));
        answers + net.mail(bystander).into_iter().filter(is_answer).count()
    };
    let header = lone_node().1.id.tag();
    let poll = Poll { slot: 0, question: Question::Custodian, header, nonce: 1 };
    assert_eq!(answers(Message::Poll(poll), |it| matches!(it, Message::Yes { .. })), 3);
}

#[test]
fn a_poll_is_kept_only_three_times_and_only_if_it_asks_what_the_pollers_class_counts() {
    // Other nodes count members only where the committee is large enough.
    let mut net = TestNet::new(Population::new(320));
    net.start_node(NODE, |_| true);
    net.begin(0);
    let committee = net.population.committee(0);
    for (is_member, counted, other) in [
        (true, Question::Custodian, Question::Member),
        (false, Question::Member, Question::Custodian),
    ] {
        let is_in_class = |who: &Who| committee.contains(who) == is_member;
        let poller = net.population.nodes().rfind(is_in_class).unwrap();
        let is_kept = |question| {
            let poll = Poll { slot: 0, question, header: [0; 20], nonce: 1 };
            let before = net.dropped(NODE, Dropped::OverBudget);
            net.say(poller, NODE, Message::Poll(poll));
            net.run_for(ms(1));
            net.dropped(NODE, Dropped::OverBudget) == before
        };
        assert_eq!(
            [other, counted, counted, counted, counted].map(is_kept),
            [false, true, true, true, false]
        );
    }
}

#[test]
fn a_mate_gets_only_so_many_pieces_and_anybody_else_gets_none() {
    let (mut net, _) = custodian();
    let mates = net.population.mates(NODE, 0);
    let outsider = net.population.nodes().rfind(|who| !mates.contains(who)).unwrap();
    let repair = Message::Repair {
        slot: 0,
        lane: net.population.column_band(NODE, 0).lanes().start,
        wanted: u16::MAX,
        settled_ms: 0,
        have: Bytes::new(),
    };
    let is_piece = |message: &Message| matches!(message, Message::Piece(_));
    let committee = net.population.committee(0);
    for is_member in [false, true] {
        let mate = mates.iter().find(|mate| committee.contains(mate) == is_member).unwrap();
        assert_eq!(pester(&mut net, *mate, repair.clone(), is_piece), REPAIR_CHUNKS);
    }
    assert_eq!(pester(&mut net, outsider, repair, is_piece), 0);
}

#[test]
fn only_the_builder_can_make_a_node_distribute() {
    for (sender, distributes) in [(1, false), (BUILDER, true)] {
        let (mut net, fixtures) = lone_node();
        net.say(sender, NODE, fixtures.page(0, Hop::ToDistributor));
        for seed in fixtures.strands[0].seeds() {
            net.say(sender, NODE, Message::Seed(seed));
        }
        net.run_for(ms(100));
        assert_eq!(count_sent(&net, |it| matches!(it, Message::Page(_))) > 0, distributes);
        assert_eq!(count_sent(&net, |it| matches!(it, Message::Piece(_))) > 0, distributes);
    }
}

#[test]
fn a_builder_cannot_give_one_node_all_the_strands() {
    let (mut net, fixtures) = lone_node();
    for seed in fixtures.strands.iter().flat_map(|strand| strand.seeds()) {
        net.say(BUILDER, NODE, Message::Seed(seed));
    }
    net.run_for(ms(100));
    let begun =
        net.hosts[NODE].events.iter().filter(|it| matches!(it.kind, EventKind::Distributing));
    assert!((1..fixtures.strands.len()).contains(&begun.count()));
}

#[test]
fn a_piece_for_another_band_or_with_a_changed_byte_is_neither_kept_nor_relayed() {
    let (net, fixtures) = lone_node();
    let (band, mate) = (net.population.column_band(NODE, 0), net.population.mates(NODE, 0)[0]);
    let piece = fixtures.piece(band, 0, Hop::ToRelay);
    let datagram = net.population.datagram(mate, NODE, 0, &piece);
    // The envelope takes 9 bytes and the tag 12. Nobody signs the next two, the kind and the hop.
    let changed = (11..datagram.len() - 12).filter_map(|place| {
        let mut changed = datagram.to_vec();
        changed[place] ^= 1;
        let Ok(Datagram::FromPeer(changed)) = Datagram::decode(changed.into()) else { return None };
        Some(changed.message)
    });
    let other = Band { index: band.index ^ 1, ..band };
    // A sender that has wasted a signature check is not heard again, so each gets a new node.
    for wrong in changed.chain([fixtures.piece(other, 0, Hop::ToRelay)]) {
        let mut net = TestNet::new(Population::new(NODES));
        net.start_node(NODE, |_| true);
        net.begin(0);
        net.say(DISTRIBUTOR, NODE, wrong);
        net.run_for(ms(300));
        assert_eq!(count_sent(&net, |it| matches!(it, Message::Piece(_))), 0);

        net.say(BUILDER, NODE, piece.clone());
        net.run_for(ms(300));
        assert!(net.mail(mate).contains(&fixtures.piece(band, 0, Hop::ToMate)));
    }
}

#[test]
fn one_liar_cannot_tell_the_builder_that_everybody_is_done() {
    let mut net = TestNet::new(Population::new(NODES));
    net.start_builder();
    net.begin(0);
    for who in net.population.nodes().chain([NODE; 100]) {
        net.say(who, BUILDER, Message::Greet { slot: 0 });
        net.say(NODE, BUILDER, Message::Done { slot: 0 });
    }
    net.give(BUILDER, Input::Blob { slot: 0, bytes: blob(0) });
    (0..100).for_each(|_| net.say(NODE, BUILDER, Message::Done { slot: 0 }));
    net.run_for(ms(100));
    let has_ended = |net: &TestNet| {
        net.hosts[BUILDER].events.iter().any(|it| matches!(it.kind, EventKind::SeedingEnded { .. }))
    };
    assert!(!has_ended(&net));

    net.population.nodes().for_each(|who| net.say(who, BUILDER, Message::Done { slot: 0 }));
    net.run_for(ms(100));
    assert!(has_ended(&net));
}

#[test]
fn a_builder_signs_one_header_a_slot_even_across_a_restart() {
    let mut net = TestNet::new(Population::new(NODES));
    net.start_builder();
    net.publish(0, blob(0));
    net.run_for(ms(100));
    net.give(BUILDER, Input::Blob { slot: 0, bytes: blob(1) });
    net.run_for(ms(100));
    net.start_builder();
    net.give(BUILDER, Input::Slot(net.population.chain.slot(0)));
    net.give(BUILDER, Input::Blob { slot: 0, bytes: blob(2) });
    net.finish();
    let events = net.hosts[BUILDER].events.iter();
    assert_eq!(events.filter(|it| matches!(it.kind, EventKind::Published(_))).count(), 1);
}
