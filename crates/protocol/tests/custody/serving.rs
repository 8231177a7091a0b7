//! A holder that has a sound blob on its disk, and does not serve it.

use larkspur_protocol::{DiskReply, Endpoint, Input, Node, NodeSettings, is_assigned_server};
use larkspur_wire::{Fetch, Message, Validator};

use crate::stage::{
    NODE, Stranger, colludes, foreign_fetch, full_blob, half, play, secs, skip_to, stage, start_of,
};
use crate::support::{TestNet, ms};

/// The slot whose blob nobody else has.
const SOLE: u64 = 30;

/// The holder of the blobs of `SOLE` and of the `others` first slots, six minutes after `SOLE`.
fn holder(others: u64) -> TestNet {
    let mut net = stage(320, 16);
    for slot in (0..others).chain([SOLE]) {
        let blob = half(&full_blob(&net, slot, 0));
        net.hosts[NODE].disk.blobs.insert(slot, blob);
    }
    let now = start_of(&net, SOLE + 30) + secs(5);
    skip_to(&mut net, now);
    net.hosts[NODE].disk.delay = ms(5);
    net
}

fn assert_a_tenth_is_answered(reader: &Stranger) {
    let outcome = format!("{} of {} requests were answered", reader.answered, reader.asked);
    println!("{outcome}");
    assert!(reader.answered > reader.asked / 10, "only {outcome}");
}

/// A reader asks for the sole blob every 1.2 s. A stranger asks for so many `others` in turn, so many
/// `times` as often.
fn beside_a_stranger(others: u64, times: u64) {
    let mut net = holder(others);
    net.start_node(NODE, |_| true);
    let (mut reader, mut stranger) = (Stranger::new(1), Stranger::new(2));
    for turn in 0..500 {
        let request = foreign_fetch(&net, SOLE);
        reader.ask(&mut net, request);
        for step in 0..times {
            play(&mut net, ms(600 / times), |_, _, _| {});
            let request = foreign_fetch(&net, (turn * times + step) % others);
            stranger.ask(&mut net, request);
            play(&mut net, ms(600 / times), |_, _, _| {});
        }
    }
    assert_a_tenth_is_answered(&reader);
}

#[test]
fn control_a_reader_is_served_beside_a_stranger_who_asks_for_one_other_blob() {
    beside_a_stranger(1, 1);
    beside_a_stranger(1, 30);
}

#[test]
fn a_reader_is_served_beside_a_stranger_who_asks_for_thirty_other_blobs() {
    beside_a_stranger(30, 1);
    beside_a_stranger(30, 30);
}

/// The holder fetches a blob in every slot, and a reader asks for the sole blob every 1.2 s for ten
/// minutes. Nobody else asks for anything.
fn beside_handovers(colluders_accept: bool) {
    let mut net = holder(0);
    net.start_node(NODE, |_| true);
    let mut reader = Stranger::new(1);
    for turn in 0..550 {
        if turn % 10 == 0 {
            let fixtures = full_blob(&net, net.epoch - 1, 0);
            let (slot, result) = (fixtures.slot, Ok(Some(fixtures.id)));
            net.hosts[NODE].disk.blobs.insert(slot, half(&fixtures));
            net.give(NODE, Input::Disk(DiskReply::ColumnsHeld { slot, result }));
        }
        if turn >= 50 {
            let request = foreign_fetch(&net, SOLE);
            reader.ask(&mut net, request);
        }
        play(&mut net, ms(1200), |net, who, message| match message {
            Message::Offer { slot, .. } if colluders_accept && colludes(who) => {
                net.say(who, NODE, Message::Accept { slot, lacks_manifest: false });
            }
            _ => {}
        });
    }
    assert_a_tenth_is_answered(&reader);
}

#[test]
fn control_a_reader_is_served_while_nobody_accepts_other_blobs() {
    beside_handovers(false);
}

#[test]
fn a_reader_is_served_while_colluders_accept_other_blobs() {
    beside_handovers(true);
}

/// The holder restarts. Its client joins it with the slots from `first` on, and then sends those
/// that it missed.
fn after_a_join_from(first: u64) {
    let mut net = holder(0);
    let (chain, setup) = (net.population.chain.clone(), net.population.setup(NODE, |_| true));
    let node = Endpoint::new(setup, Node::new(NodeSettings::default()));
    net.hosts[NODE].machine = Some(Box::new(node));
    net.give(NODE, Input::Validators(chain.sets[0].clone()));
    net.give(NODE, Input::Joined((first..=net.epoch).map(|it| chain.slot(it)).collect()));
    play(&mut net, secs(1), |_, _, _| {});
    (0..first).for_each(|slot| net.give(NODE, Input::Slot(chain.slot(slot))));
    let accepted = Some(net.hosts[NODE].disk.blobs[&SOLE].header_id());
    net.give(NODE, Input::Decided { slot: SOLE, accepted });
    let mut reader = Stranger::new(1);
    for _ in 0..500 {
        let request = foreign_fetch(&net, SOLE);
        reader.ask(&mut net, request);
        play(&mut net, ms(1200), |_, _, _| {});
    }
    assert_a_tenth_is_answered(&reader);
}

#[test]
fn control_a_holder_serves_a_slot_that_the_join_had() {
    after_a_join_from(0);
}

#[test]
fn a_holder_serves_a_slot_that_came_after_the_join() {
    after_a_join_from(SOLE + 1);
}

/// The sound blob is not the newest, which is loaded first, nor the oldest, which wins a tie.
#[test]
fn blobs_that_cannot_be_read_do_not_keep_another_from_being_handed_on() {
    let mut net = holder(4);
    net.hosts[NODE].disk.unreadable_blobs.extend([0, 1, 2, SOLE]);
    net.start_node(NODE, |_| true);
    let mut pairs = 0;
    play(&mut net, secs(90), |net, who, message| match message {
        Message::Offer { slot, .. } => {
            net.say(who, NODE, Message::Accept { slot, lacks_manifest: true });
        }
        Message::Cells(cells) if cells.slot == 3 && !colludes(who) => pairs += 1,
        _ => {}
    });
    assert!(pairs >= 16 * 4, "honest custodians were sent {pairs} pairs");
}

/// The pairs that a custodian sends in a tenth of a second of the live slot, when every member that it
/// owes any asks for them.
fn pairs_for_members(holdable_bytes: Option<usize>) -> usize {
    let mut net = stage(1280, 64);
    let fixtures = full_blob(&net, 0, 0);
    let settings = NodeSettings { holdable_bytes, ..NodeSettings::default() };
    let setup = net.population.setup(NODE, |_| true);
    net.start(NODE, Endpoint::new(setup, Node::new(settings)));
    net.begin(0);
    let (builder, band) = (net.population.builder, net.population.column_band(NODE, 0));
    fixtures.manifest().chain(fixtures.columns(band)).for_each(|it| net.say(builder, NODE, it));
    play(&mut net, secs(2), |_, _, _| {});
    let (network, info) = (net.population.network, net.population.chain.slot(0));
    let is_owed = |it: &&Validator| is_assigned_server(&network, &info, Validator(0), **it);
    for member in info.committee.iter().filter(is_owed) {
        for line in band.lines().take(band.lines().count() / 2) {
            let fetch = Fetch { slot: 0, line, lines: 1, first: 0, count: 32, bare: false };
            net.say(member.0 as usize, NODE, Message::Fetch(fetch));
        }
    }
    let mut pairs = 0;
    play(&mut net, ms(100), |_, _, it| pairs += usize::from(matches!(it, Message::Cells(_))));
    pairs
}

#[test]
fn a_node_that_holds_no_blobs_serves_the_members_that_do_as_fast_as_any_other() {
    let [usual, none, rationed] = [None, Some(0), Some(1024)].map(pairs_for_members);
    println!("{usual} pairs as a rule, {none} if it holds none, and {rationed} of a long blob");
    assert!(usual > 2 * rationed, "the control");
    assert_eq!(none, usual);
}
