//! Slots whose deadlines come after the next slot has begun.

use std::collections::BTreeSet;

use larkspur_grid::Axis;
use larkspur_protocol::{
    Builder, DiskReply, Endpoint, Input, LinkRates, LogEnd, Machine, Node, Output, Setup,
};
use larkspur_wire::{Cookie, Datagram, Hello, Message, Time, seeding};

use crate::support::{Fixtures, LINK, Population, Sent, TestNet, Who, blob, ms};

const NODES: usize = 24;
const BUILDER: Who = NODES;
const SLOTS: u64 = 8;
/// The slot that gets no blob, and the first of a set that has lost one node and gained another.
const REJECTED: u64 = 2;
const NEW_SET: u64 = 4;
const LEAVER: Who = 0;
const NEWCOMER: Who = NODES - 1;
/// The nodes that restart during this slot: on the same log, and on an empty disk.
const RESTART: u64 = 3;
const RESUMED: Who = 1;
const WIPED: Who = 2;

/// What the chain and the operators do. Steps that fall together come in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Decide(u64),
    Announce(u64),
    Publish(u64),
    Restart,
}

/// Gives the node `who` a new process on its old log, to which its client has given every open slot.
fn resume(net: &mut TestNet, who: Who) {
    let chain = net.population.chain.clone();
    net.stop(who);
    let node = Endpoint::new(net.population.setup(who, |_| true), Node::new(<_>::default()));
    net.hosts[who].machine = Some(Box::new(node));
    let closed = net.hosts[who].disk.decided.clone();
    net.give(who, Input::Disk(DiskReply::LogOpened(LogEnd { id: 1, closed })));
    (0..=net.epoch).for_each(|slot| net.give(who, Input::Given { slot, is_ours: true }));
    net.give(who, Input::Joined((0..=net.epoch).map(|slot| chain.slot(slot)).collect()));
}

/// Plays the slots. Every other blob comes as late as it can, which is after the next slot's if they overlap.
/// Gives the time of the restarts too.
fn play(timing: [u64; 3]) -> (TestNet, Time) {
    let population = Population::new(NODES).with_timing(timing);
    let population = population.with_set(0, 0..NEWCOMER).with_set(NEW_SET, LEAVER + 1..NODES);
    let mut net = TestNet::running_in(population);
    let (chain, timing) = (net.population.chain.clone(), net.population.network.timing);
    (0..=BUILDER).for_each(|who| net.give(who, Input::Validators(chain.sets[1].clone())));
    let restart_at = chain.start_of(RESTART) + ms(100);
    let mut steps = BTreeSet::from([(restart_at, Step::Restart)]);
    // Further slots keep the chain busy, and have no blobs.
    for info in (0..2 * SLOTS).map(|slot| chain.slot(slot)) {
        let is_late = info.slot % 2 == 1;
        let blob_at =
            info.start.max(info.deadline() - if is_late { ms(2000) } else { timing.deadline() });
        steps.insert((info.start - timing.notice(), Step::Announce(info.slot)));
        steps.insert((info.deadline(), Step::Decide(info.slot)));
        steps.extend(has_blob(info.slot).then_some((blob_at, Step::Publish(info.slot))));
    }
    for (at, step) in steps {
        net.run_until(at);
        net.sent.clear();
        match step {
            Step::Announce(slot) => net.announce(slot),
            Step::Publish(slot) => net.give(BUILDER, Input::Blob { slot, bytes: blob(slot as u8) }),
            Step::Decide(slot) => {
                let mut votes = net.hosts.iter().flat_map(|host| &host.votes);
                let accepted = votes.find(|vote| vote.slot == slot).and_then(|vote| vote.available);
                (0..NODES).for_each(|who| net.give(who, Input::Decided { slot, accepted }));
            }
            Step::Restart => {
                resume(&mut net, RESUMED);
                net.hosts[WIPED].disk = <_>::default();
                net.start_node(WIPED, |_| true);
                net.give(WIPED, Input::Validators(chain.sets[1].clone()));
                net.give(RESUMED, Input::Validators(chain.sets[1].clone()));
            }
        }
    }
    (net, restart_at)
}

fn has_blob(slot: u64) -> bool {
    slot < SLOTS && slot != REJECTED
}

fn check(timing: [u64; 3]) {
    let (net, restart_at) = play(timing);
    for info in (0..SLOTS).map(|slot| net.population.chain.slot(slot)) {
        let (slot, committee) = (info.slot, net.population.committee(info.slot));
        let was_out = info.start - info.timing.notice() <= restart_at;
        for who in 0..NODES {
            let (host, case) = (&net.hosts[who], format!("{timing:?}: node {who} in slot {slot}"));
            let said = net.verdict(who, slot).map(|verdict| verdict.is_available());
            if who == if slot < NEW_SET { NEWCOMER } else { LEAVER } {
                assert_eq!(said, None, "{case}");
                continue;
            }
            for axis in [Axis::Row, Axis::Column] {
                assert_eq!(host.disk.bands.contains_key(&(slot, axis)), has_blob(slot), "{case}");
            }
            if who == WIPED && was_out {
                assert_eq!(said, None, "{case}");
            } else if who == RESUMED && (info.start..info.deadline()).contains(&restart_at) {
                assert!(said == Some(false) || said == Some(has_blob(slot)), "{case}");
            } else {
                assert_eq!(said, Some(has_blob(slot)), "{case}");
                let has_voted = host.votes.iter().any(|vote| vote.slot == slot);
                assert_eq!(has_voted, has_blob(slot) && committee.contains(&who), "{case}");
            }
        }
    }
}

/// Checks the corners of the range for one length of slots, and both sides of each edge within it.
fn check_all(slot: u64) {
    let deadlines = [1000, slot - 1000, slot - 999, slot, slot + 1, 2 * slot - 999, 2 * slot];
    for deadline in BTreeSet::from(deadlines.map(|deadline| deadline.min(60_000))) {
        [1000, slot].into_iter().for_each(|notice| check([slot, deadline, notice]));
    }
}

#[test]
fn any_timing_of_the_shortest_slots_holds() {
    check_all(2000);
}

#[test]
fn any_timing_of_short_slots_holds() {
    check_all(3000);
}

#[test]
fn any_timing_of_the_usual_slots_holds() {
    check_all(12_000);
}

#[test]
fn any_timing_of_the_longest_slots_holds() {
    check_all(60_000);
}

/// A builder among scripted peers, with so many bits a second of uplink.
fn lone_builder(up_bits_per_s: u64) -> TestNet {
    let mut net = TestNet::new(Population::new(NODES).with_timing([3000, 6000, 3000]));
    let link = LinkRates::new(up_bits_per_s, up_bits_per_s);
    let setup = Setup { link, ..net.population.setup(BUILDER, |_| true) };
    net.start(BUILDER, Endpoint::new(setup, Builder::new()));
    net
}

/// Nobody says "done", so the earlier slot's spare strands would fill the link for as long as they last.
#[test]
fn a_builder_sends_what_the_earlier_slot_needs_first() {
    let mut net = lone_builder(500_000);
    net.begin(0);
    net.announce(1);
    [1, 0].into_iter().for_each(|slot| net.give(BUILDER, Input::Blob { slot, bytes: blob(0) }));
    net.run_for(ms(5000));
    let strand_of = |sent: &Sent| match sent.message()? {
        Message::Seed(seed) if seed.index == 0 => Message::Seed(seed).slot(),
        _ => None,
    };
    let strands = Vec::from_iter(net.sent.iter().filter_map(strand_of));
    let needed = Fixtures::new(&net.population, 0, &blob(0)).layout.needed();
    let at_worst = seeding::worst_case(&net.population.network, needed);
    // The later blob has come first, and so has had the idle link for one strand.
    let turns = Vec::from_iter(strands[1..].chunk_by(u64::eq).map(|run| (run[0], run.len())));
    assert_eq!(turns[..2], [(0, at_worst), (1, at_worst - 1)]);
}

#[test]
fn a_builder_that_never_stops_seeding_meets_its_peers() {
    let mut net = lone_builder(25_000_000);
    net.publish(0, blob(0));
    net.announce(1);
    let hello = Hello::new(net.population.address(3), net.population.address(BUILDER));
    net.say(3, BUILDER, hello.into());
    net.run_for(ms(100));
    assert!(net.mail(3).iter().any(|said| matches!(said, Message::Hello(_))));
}

#[test]
fn a_screen_admits_each_open_slot_and_a_few_greetings() {
    let population = Population::new(NODES).with_timing([3000, 6000, 3000]);
    let mut builder = Endpoint::new(population.setup(BUILDER, |_| true), Builder::new()).threaded();
    let mut screen = None;
    for slot in 0..3 {
        let now = population.chain.start_of(slot) - ms(3000);
        builder.handle(now, Input::Slot(population.chain.slot(slot)));
        if let Some(slot) = slot.checked_sub(1) {
            builder.handle(now, Input::Blob { slot, bytes: blob(0) });
        }
        for output in std::iter::from_fn(|| builder.poll(now)) {
            if let Output::Screen(new) = output {
                screen = new;
            }
        }
    }
    let mut screen = screen.expect("it is seeding");
    let mut admits = |message| screen.admits(&population.datagram(3, BUILDER, 2, &message));
    assert_eq!([0, 1, 2, 0].map(|slot| admits(Message::Done { slot })), [true, true, false, false]);
    assert_eq!((0..50).filter(|_| admits(Message::Greet { slot: 2 })).count(), 4);
}

/// The disk does one thing at a time, so a verdict that came just after a timed sync would take two.
#[test]
fn no_sync_is_timed_just_before_an_earlier_verdict() {
    for deadline in (3000..=6000).step_by(250) {
        let mut population = Population::new(NODES);
        population.network.committee = NODES as u32;
        let mut net = TestNet::new(population.with_timing([3000, deadline, 3000]));
        net.hosts[0].disk.delay = ms(200);
        net.start_node(0, |_| true);
        let (chain, mut timed_at) = (net.population.chain.clone(), Time::ZERO);
        let mut announced = 0;
        while net.verdict(0, 1).is_none() {
            if chain.announced_by(net.now) == Some(announced) {
                net.announce(announced);
                announced += 1;
            }
            let (timed, decided) = (net.hosts[0].disk.timings, net.hosts[0].disk.decided.len());
            net.run_for(ms(10));
            if net.hosts[0].disk.decided.len() > decided {
                assert!(net.now.since(timed_at) >= ms(400), "{deadline}");
            }
            timed_at = if net.hosts[0].disk.timings > timed { net.now } else { timed_at };
        }
        assert!(net.hosts[0].disk.timings >= 5);
    }
}

/// Its uplink is too slow for one slot's relaying, so it is never idle.
#[test]
fn a_node_that_is_always_busy_serves_readers() {
    let mut net = TestNet::running_in(Population::new(NODES).with_timing([3000, 6000, 3000]));
    let link = LinkRates { up_bits_per_s: 40_000, ..LINK };
    let setup = Setup { link, ..net.population.setup(0, |_| true) };
    net.start(0, Endpoint::new(setup, Node::new(<_>::default())));
    let (reader, request) =
        (([192, 0, 2, 1], 1).into(), Message::FetchPages { slot: 0, first: 0, count: 1 });
    let (mut cookie, mut pages) = (Cookie::default(), 0);
    for slot in 0..12 {
        net.publish(slot, blob(slot as u8));
        net.announce(slot + 1);
        for _ in 0..if slot < 4 { 0 } else { 6 } {
            net.deliver(reader, 0, Datagram::Request(cookie, request.clone()).encode());
            net.run_for(ms(500));
            for answer in net.take_sent(reader) {
                match answer.datagram() {
                    Datagram::Cookie(new) => cookie = new,
                    _ => pages += usize::from(matches!(answer.message(), Some(Message::Page(_)))),
                }
            }
        }
    }
    assert!(pages >= 2, "{pages}");
}
