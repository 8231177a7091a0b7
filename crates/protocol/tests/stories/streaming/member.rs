//! One member of a slot with streams, among scripted custodians.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::Dropped;
use larkspur_wire::{Hop, Message, Streamed, Time, Want};

use super::{NODES, full_blob, population, start, whole};
use crate::support::{Fixtures, LINK, TestNet, Who, ms};

/// A slot that has just begun. The member has the manifest, and its own lane looks healthy.
struct Stage {
    net: TestNet,
    member: Who,
    shown: Fixtures,
    start: Time,
}

impl Stage {
    fn new() -> Self {
        let mut net = TestNet::new(population(16));
        let member = net.population.committee(0)[0];
        let shown = Fixtures::new(&net.population, 0, &full_blob(0));
        let band = net.population.column_band(member, 0);
        start(&mut net, member, LINK);
        net.begin(0);
        shown.manifest().for_each(|page| net.say(NODES, member, page));
        (0..20).for_each(|strand| net.say(NODES, member, shown.piece(band, strand, Hop::ToMate)));
        Self { start: net.now, net, member, shown }
    }

    /// Runs for a tick, and gives the pings and the requests since the last call.
    fn wants(&mut self) -> Vec<(Who, Want)> {
        self.net.run_for(ms(5));
        let sent = std::mem::take(&mut self.net.sent).into_iter();
        sent.filter_map(|sent| match sent.message()? {
            Message::Want(want) => Some((self.net.population.at(sent.to)?, want)),
            _ => None,
        })
        .collect()
    }

    fn pong(&mut self, (landmark, ping): (Who, Want), is_busy: bool) {
        let Want { slot, turn, lane, .. } = ping;
        self.net.say(landmark, self.member, Message::Spent { slot, turn, lane, is_busy });
    }
}

#[test]
fn pongs_that_were_held_back_do_not_keep_a_far_member_from_streaming() {
    let mut stage = Stage::new();
    let (mut held_back, mut far) = (stage.wants(), VecDeque::new());
    held_back.retain(|(landmark, _)| super::colludes(*landmark));
    while stage.net.now < stage.start + ms(1300) {
        held_back.pop().into_iter().for_each(|ping| stage.pong(ping, false));
        for (to, want) in stage.wants() {
            if want.count > 0 {
                return;
            }
            far.extend((!super::colludes(to)).then_some((stage.net.now + ms(300), (to, want))));
        }
        while let Some((_, ping)) = far.pop_front_if(|(due, _)| *due <= stage.net.now) {
            stage.pong(ping, false);
        }
    }
    panic!("it has taken its host to be crowded");
}

/// When a member begins whose pongs wait 60 ms from 0.65 to 1.1 s, while it is sent so many Mbit/s of junk.
/// From 0.8 s they report whether the supply `is_hopeless`.
fn start_after_a_queue(junk_mbit: usize, is_hopeless: bool) -> Duration {
    let (mut stage, mut queued) = (Stage::new(), VecDeque::new());
    let (stranger, junk) = (([192, 0, 2, 1], 9).into(), Bytes::from(vec![0; 1250]));
    while stage.net.now < stage.start + ms(4000) {
        let age = stage.net.now.since(stage.start);
        let has_queue = (ms(650)..ms(1100)).contains(&age);
        let (delay, datagrams) = if has_queue { (ms(60), junk_mbit / 2) } else { (ms(0), 0) };
        (0..datagrams).for_each(|_| stage.net.deliver(stranger, stage.member, junk.clone()));
        for (to, want) in stage.wants() {
            if want.count > 0 {
                return age;
            }
            queued.push_back((stage.net.now + delay, (to, want)));
        }
        while let Some((_, ping)) = queued.pop_front_if(|(due, _)| *due <= stage.net.now) {
            stage.pong(ping, is_hopeless && age >= ms(800));
        }
    }
    panic!("it has never begun");
}

#[test]
fn a_burst_of_junk_puts_a_stream_off_only_while_it_lasts() {
    let began = start_after_a_queue(250, false);
    assert!(began < ms(1250), "{began:?}");
}

#[test]
fn a_burst_that_just_fills_a_narrow_link_is_forgotten_too() {
    let began = start_after_a_queue(50, false);
    assert!(began < ms(1250), "{began:?}");
}

#[test]
fn a_queue_of_its_neighbours_making_puts_a_stream_off_for_longer() {
    let began = start_after_a_queue(10, false);
    assert!(began > ms(2000), "{began:?}");
}

#[test]
fn a_crowded_member_whose_count_cannot_pass_begins_despite_the_queue() {
    let began = start_after_a_queue(10, true);
    assert!(began < ms(1000), "{began:?}");
}

#[test]
fn a_few_landmarks_that_bunch_their_reports_do_not_start_a_stream() {
    let (mut stage, mut few, mut bunch) = (Stage::new(), BTreeSet::new(), Vec::new());
    for tick in 0..160 {
        for (to, want) in stage.wants() {
            assert_eq!(want.count, 0, "it has begun to stream");
            if few.len() < 5 || few.contains(&to) {
                few.insert(to);
                bunch.push((to, want));
            } else {
                stage.pong((to, want), false);
            }
        }
        if tick == 100 {
            assert!(bunch.len() >= 10);
            bunch.drain(..).for_each(|ping| stage.pong(ping, true));
        }
    }
}

#[test]
fn pieces_that_the_network_duplicates_displace_no_others() {
    let mut stage = Stage::new();
    while stage.net.now < stage.start + ms(2000) {
        for (to, want) in stage.wants().into_iter().filter(|(_, want)| want.count > 0) {
            let (lane, strands) =
                (want.lane, vec![u8::MAX; stage.shown.layout.needed() / 8].into());
            stage.net.say(to, stage.member, Message::Has { slot: 0, lane, strands });
            for entry in want.strands.iter().flat_map(|entry| [entry; 6]) {
                let piece = stage.shown.strands[usize::from(entry.strand)].piece(lane, Hop::ToMate);
                stage.net.say(to, stage.member, Message::Streamed(whole(&piece, &want)));
            }
        }
    }
    assert_eq!(stage.net.dropped(stage.member, Dropped::OverBudget), 0);
    assert!(stage.net.hosts[stage.member].disk.blobs.contains_key(&0));
}

#[test]
fn strands_that_reach_few_lanes_are_asked_for_last() {
    const COMMON: u16 = 32;
    let (mut stage, mut began, mut asked) = (Stage::new(), None, Vec::new());
    let (mut greeted, mut answers) = (BTreeSet::new(), VecDeque::new());
    while asked.is_empty() {
        assert!(stage.net.now < stage.start + ms(2000), "it has made no second request");
        for (to, want) in stage.wants().into_iter().filter(|(_, want)| want.count > 0) {
            let (now, lane) = (stage.net.now, want.lane);
            if now > *began.get_or_insert(now) + ms(100) && greeted.contains(&(lane, to)) {
                asked.extend(want.strands.iter().map(|entry| entry.strand));
            } else if greeted.iter().all(|&(other, _)| other != lane) && !want.strands.is_empty() {
                greeted.insert((lane, to));
            }
            // One custodian works in each lane, 60 ms away.
            answers.extend(greeted.contains(&(lane, to)).then_some((now + ms(60), to, want)));
        }
        while let Some((_, to, want)) = answers.pop_front_if(|(due, ..)| *due <= stage.net.now) {
            // Each lane has four of the lowest strands to itself.
            let (lane, own) = (want.lane, 0xf << (4 * want.lane));
            let strands = (u64::MAX << COMMON | own).to_le_bytes().to_vec().into();
            stage.net.say(to, stage.member, Message::Has { slot: 0, lane, strands });
            for entry in want.strands.iter().take(1) {
                let piece = stage.shown.strands[usize::from(entry.strand)].piece(lane, Hop::ToMate);
                let last = Streamed { is_last: true, ..whole(&piece, &want) };
                stage.net.say(to, stage.member, Message::Streamed(last));
            }
        }
    }
    assert!(asked.iter().all(|&strand| strand >= COMMON), "{asked:?}");
}
