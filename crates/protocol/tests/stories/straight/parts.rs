//! One node among scripted peers, as a distributor and as a custodian.

use larkspur_protocol::{Dropped, EventKind, Input};
use larkspur_wire::{Hop, Message, Need, Room, Seed, SlimPiece};

use super::{BUILDER, NEEDED, NODES, kept, large_blob, population};
use crate::support::{DISTRIBUTOR, Fixtures, TestNet, Who, ms};

const HUNGRY: Need = Need { slot: 0, turn: 0, lacks_pages: true, supply: 100, pieces_per_s: 5000 };
const STRANDS: usize = 8;
const CUSTODIAN: Who = 2;

/// A network in which only `who` runs, at the start of slot 0.
fn lone(who: Who) -> (TestNet, Fixtures) {
    let mut net = TestNet::new(population());
    net.start_node(who, |_| true);
    net.begin(0);
    let fixtures = Fixtures::new(&net.population, 0, &large_blob());
    (net, fixtures)
}

/// A distributor that has been told each peer's `need`, and has then been given some strands.
fn distributor(need: impl Fn(Who) -> Option<Need>) -> TestNet {
    let (mut net, fixtures) = lone(DISTRIBUTOR);
    for who in (0..NODES).filter(|&who| who != DISTRIBUTOR) {
        need(who).into_iter().for_each(|need| net.say(who, DISTRIBUTOR, Message::Need(need)));
    }
    for seed in fixtures.strands[..STRANDS].iter().flat_map(|strand| strand.seeds()) {
        net.say(BUILDER, DISTRIBUTOR, Message::Seed(Seed { slack_ms: 1, ..seed }));
    }
    net
}

fn is_piece(message: &Message) -> bool {
    matches!(message, Message::Piece(_) | Message::Slim(_))
}

/// How many strands' worth of pieces `who` has been sent.
fn strands_sent(net: &mut TestNet, who: Who) -> usize {
    net.mail(who).into_iter().filter(is_piece).count() / kept(&net.population, who).count()
}

#[test]
fn a_need_changes_only_what_its_sender_gets() {
    let mut net = distributor(|who| match who {
        3 => Some(Need { pieces_per_s: 0, ..HUNGRY }),
        4 => Some(Need { pieces_per_s: 1, ..HUNGRY }),
        5 => None,
        _ => Some(HUNGRY),
    });
    net.run_for(ms(1000));
    assert_eq!(strands_sent(&mut net, 3), 0);
    assert!(strands_sent(&mut net, 4) <= 1);
    assert!((5..NODES).all(|who| strands_sent(&mut net, who) == STRANDS));
    let rooms = net.mail(BUILDER).into_iter().filter_map(|message| match message {
        Message::Room(Room { strands, .. }) => Some(usize::from(strands)),
        _ => None,
    });
    assert!(rooms.last() > Some(STRANDS), "the crawling custodian does not hold up the builder");
}

#[test]
fn a_late_strand_waits_for_the_custodians_clock() {
    let (mut net, fixtures) = lone(DISTRIBUTOR);
    // Node 3 takes 40 strands in a second, and so does node 4, to which only half of them come.
    for who in (0..NODES).filter(|&who| who != DISTRIBUTOR) {
        let pieces_per_s = 40 * kept(&net.population, who).count() as u32;
        let need = match who {
            3 => Need { pieces_per_s, ..HUNGRY },
            4 => Need { pieces_per_s, supply: 50, ..HUNGRY },
            _ => Need { pieces_per_s: 0, ..HUNGRY },
        };
        net.say(who, DISTRIBUTOR, Message::Need(need));
    }
    for seed in fixtures.strands[40].seeds() {
        net.say(BUILDER, DISTRIBUTOR, Message::Seed(Seed { slack_ms: 1, ..seed }));
    }
    for (span_ms, sent) in [(400, [0, 0]), (400, [0, 1]), (400, [1, 0])] {
        net.run_for(ms(span_ms));
        assert_eq!([3, 4].map(|who| strands_sent(&mut net, who)), sent);
    }
}

#[test]
fn an_overflowing_socket_slows_the_distributors_for_a_while() {
    cov_mark::check!(custodian_slows_its_distributors);
    let (mut net, fixtures) = lone(CUSTODIAN);
    let lane = kept(&net.population, CUSTODIAN).lanes().next().unwrap();
    for strand in &fixtures.strands[..40] {
        if strand.index == 1 {
            net.give(CUSTODIAN, Input::Overrun);
        }
        net.say(DISTRIBUTOR, CUSTODIAN, Message::Piece(strand.piece(lane, Hop::ToMate)));
        net.run_for(ms(50));
    }
    let rate = |said| if let Message::Need(need) = said { Some(need.pieces_per_s) } else { None };
    let rates = Vec::from_iter(net.mail(7).into_iter().filter_map(rate));
    assert_eq!(rates[1], rates[0].div_ceil(2));
    assert_eq!(rates.last(), rates.first());
}

#[test]
fn the_unheard_go_last_and_runs_are_short() {
    let mut net = distributor(|who| (who >= 10).then_some(HUNGRY));
    net.run_for(ms(1000));
    let pieces = net.sent.iter().filter(|sent| sent.message().as_ref().is_some_and(is_piece));
    let recipients = Vec::from_iter(pieces.filter_map(|sent| net.population.at(sent.to)));
    let last_heard = recipients.iter().rposition(|&who| who >= 10).unwrap();
    // The first strands are sent while the others are still arriving.
    assert!(recipients[last_heard / 2..last_heard].iter().all(|&who| who >= 10));
    let longest = recipients.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap();
    assert!((4..=8).contains(&longest), "{longest}");
}

#[test]
fn slim_pieces_may_overtake_their_proof_and_are_checked() {
    let (mut net, fixtures) = lone(CUSTODIAN);
    let lanes = Vec::from_iter(kept(&net.population, CUSTODIAN).lanes());
    fixtures.manifest().for_each(|page| net.say(DISTRIBUTOR, CUSTODIAN, page));
    for strand in &fixtures.strands[..NEEDED] {
        let wrong = SlimPiece { lane: lanes[1], ..strand.slim_piece(lanes[2]) };
        net.say(DISTRIBUTOR, CUSTODIAN, Message::Slim(strand.slim_piece(lanes[2])));
        net.say(DISTRIBUTOR, CUSTODIAN, Message::Piece(strand.piece(lanes[0], Hop::ToMate)));
        net.say(7, CUSTODIAN, Message::Slim(wrong));
        for &lane in lanes[1..].iter().filter(|&&lane| lane != lanes[2]) {
            net.say(DISTRIBUTOR, CUSTODIAN, Message::Slim(strand.slim_piece(lane)));
        }
    }
    net.run_for(ms(100));
    assert_eq!(net.dropped(CUSTODIAN, Dropped::Unverifiable), NEEDED as u64);
    assert!(
        net.hosts[CUSTODIAN]
            .events
            .iter()
            .any(|event| matches!(event.kind, EventKind::ColumnsSynced))
    );
    let has_enough = |said: &Message| matches!(said, Message::Need(Need { pieces_per_s: 0, .. }));
    assert!((3..NODES).all(|who| net.mail(who).iter().any(has_enough)));
}

#[test]
fn nobody_can_have_a_piece_relayed() {
    let (mut net, fixtures) = lone(CUSTODIAN);
    let lane = kept(&net.population, CUSTODIAN).lanes().next().unwrap();
    net.say(DISTRIBUTOR, CUSTODIAN, Message::Piece(fixtures.strands[0].piece(lane, Hop::ToRelay)));
    net.say(DISTRIBUTOR, CUSTODIAN, fixtures.page(0, Hop::ToRelay));
    net.run_for(ms(500));
    assert!(!net.sent.iter().any(|sent| sent.message().is_some_and(|message| message.is_data())));
}
