//! A builder among scripted distributors, who report their room.

use larkspur_protocol::{Builder, Endpoint, Input, Machine, Output};
use larkspur_wire::{Message, Room};

use super::{BUILDER, NEEDED, NODES, large_blob, population, strands_seeded};
use crate::support::{TestNet, Who, ms};

const COLLUDERS: usize = NODES / 3;
const ENDLESS: Room = Room { slot: 0, turn: 0, strands: u16::MAX, gap_us: 1 };
const AT_REST: Room = Room { slot: 0, turn: 0, strands: 0, gap_us: 0 };
/// One strand at once, and one more in every half second.
const SLOW: Room = Room { slot: 0, turn: 0, strands: 1, gap_us: 500_000 };

/// A builder on a fast link that has had these `reports`, and has just been given its blob.
fn builder(reports: impl Fn(Who) -> Option<Room>) -> TestNet {
    let mut net = TestNet::new(population());
    let mut setup = net.population.setup(BUILDER, |_| true);
    setup.link.up_bits_per_s = 10_000_000_000;
    net.start(BUILDER, Endpoint::new(setup, Builder::new()));
    net.begin(0);
    for who in 0..NODES {
        reports(who).into_iter().for_each(|room| net.say(who, BUILDER, Message::Room(room)));
    }
    net.give(BUILDER, Input::Blob { slot: 0, bytes: large_blob() });
    net
}

/// How many strands each validator is sent in the next `span_ms`.
fn strands_within(net: &mut TestNet, span_ms: u64) -> Vec<usize> {
    net.run_for(ms(span_ms));
    let is_first_seed =
        |message: &Message| matches!(message, Message::Seed(seed) if seed.index == 0);
    (0..NODES).map(|who| net.mail(who).into_iter().filter(is_first_seed).count()).collect()
}

#[test]
fn a_report_lowers_only_its_senders_share() {
    let unreported = strands_within(&mut builder(|_| None), 1200);
    let reported = strands_within(&mut builder(|who| (who < COLLUDERS).then_some(SLOW)), 1200);
    assert!(reported[..COLLUDERS].iter().all(|strands| (2..=3).contains(strands)), "{reported:?}");
    assert!((COLLUDERS..NODES).all(|who| reported[who] >= unreported[who]), "{reported:?}");
}

#[test]
fn overstating_gains_nothing() {
    let unreported = strands_within(&mut builder(|who| (who >= COLLUDERS).then_some(SLOW)), 1200);
    let mut net = builder(|who| Some(if who < COLLUDERS { ENDLESS } else { SLOW }));
    let reported = strands_within(&mut net, 1200);
    assert!((0..COLLUDERS).all(|who| reported[who] <= unreported[who]), "{reported:?}");
}

#[test]
fn room_grows_while_the_builder_is_drowned() {
    let strands = strands_within(&mut builder(|_| Some(SLOW)), 2600);
    assert!(strands.iter().all(|&strands| strands >= 5), "{strands:?}");
    assert!(strands.iter().sum::<usize>() >= 2 * NEEDED);
}

#[test]
fn a_screen_admits_few_reports() {
    let population = population();
    let mut builder = Endpoint::new(population.setup(BUILDER, |_| true), Builder::new()).threaded();
    let slot = population.chain.slot(0);
    builder.handle(slot.start, Input::Slot(slot.clone()));
    builder.handle(slot.start, Input::Blob { slot: 0, bytes: large_blob() });
    let screen = |output| if let Output::Screen(screen) = output { screen } else { None };
    let mut screen = std::iter::from_fn(|| builder.poll(slot.start)).find_map(screen).unwrap();
    let report = |turn| population.datagram(3, BUILDER, 0, &Message::Room(Room { turn, ..SLOW }));
    let turns = (0..=u8::MAX).flat_map(|turn| [turn, turn]);
    assert_eq!(turns.filter(|&turn| screen.admits(&report(turn))).count(), Room::TURNS.into());
}

#[test]
fn a_later_report_counts_whichever_comes_first() {
    let mut net = builder(|_| Some(Room { turn: 1, ..ENDLESS }));
    (0..NODES).for_each(|who| net.say(who, BUILDER, Message::Room(AT_REST)));
    assert!(strands_within(&mut net, 500).iter().all(|&strands| strands > 2));
}

#[test]
fn only_the_honest_share_at_rest_stops_it() {
    let mut net = builder(|who| (who < 18).then_some(AT_REST));
    assert!(strands_within(&mut net, 1000)[18..].iter().all(|&strands| strands > 5));
    assert_eq!(strands_seeded(&net), None);
    net.say(18, BUILDER, Message::Room(AT_REST));
    net.run_for(ms(1));
    assert!(strands_seeded(&net).is_some());
}
