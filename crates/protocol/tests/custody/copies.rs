//! A blob of which only half of the columns pass, which its only holder sends whole to members.

use larkspur_grid::{Axis, Column, Grid, LineId, Position, Row, extend};
use larkspur_protocol::{Confirm, DiskReply, Endpoint, EventKind, Input, Node, NodeSettings};
use larkspur_wire::{Message, Validator};

use crate::stage::{
    NODE, custody, foreign_fetch, full_blob, play, population, secs, serve, skip_to, start_of,
};
use crate::support::{Fixtures, TestNet, Who, ms};

/// The nodes that run besides the holder, and whether each ends up with the whole blob. The holder
/// knows only those: two members and two others. It has the blob so many ms into the slot, and loses one
/// of its datagrams in `loss_one_in`.
fn who_holds(held_ms: u64, loss_one_in: usize, confirm: Confirm) -> [bool; 4] {
    let mut net = TestNet::new(population(1280, 128));
    let (population, side) = (net.population.clone(), net.population.network.side);
    let info = population.chain.slot(0);
    let some = |are_members| {
        let others = (1..1280).filter(|&it| info.in_committee(Validator(it as u32)) == are_members);
        others.take(2).collect::<Vec<Who>>()
    };
    let takers: [Who; 4] = [some(true), some(false)].concat().try_into().unwrap();
    net.hosts.truncate(takers.iter().max().unwrap() + 1);
    net.start_node(NODE, |who| takers.contains(&who));
    for who in takers {
        let settings = NodeSettings { confirm, ..NodeSettings::default() };
        net.start(who, Endpoint::new(population.setup(who, |it| it == NODE), Node::new(settings)));
    }
    let mut sent = 0;
    net.loses = Box::new(move |it| {
        let is_pair = it.from == NODE && matches!(it.message(), Some(Message::Cells(_)));
        sent += usize::from(is_pair);
        is_pair && sent % loss_one_in == 0
    });

    let mut bytes = vec![0; side.capacity_bytes()];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    let mut cells = extend(side, &bytes).unwrap();
    for column in (1..128).step_by(2).map(Column) {
        cells.cell_mut(Position { row: Row(127), column })[0] ^= 1;
    }
    let grid = Grid::commit_cells(population.context(0), bytes.len(), cells).unwrap();
    let fixtures = Fixtures::committed_to(&population, &bytes, grid);
    net.announce(0);
    let until_held = (start_of(&net, 0) + ms(held_ms)).since(net.now);
    play(&mut net, until_held, |_, _, _| {});
    let passing = (0..128).step_by(2).map(|it| LineId::new(Axis::Column, it));
    net.hosts[NODE].disk.blobs.insert(0, custody(&fixtures, passing));
    let result = Ok(Some(fixtures.id));
    net.give(NODE, Input::Disk(DiskReply::ColumnsHeld { slot: 0, result }));
    play(&mut net, secs(20), |_, _, _| {});
    for who in &takers[2..] {
        let has_band = net.hosts[*who].disk.bands.contains_key(&(0, Axis::Column));
        assert!(has_band, "the bands must follow the copies");
    }
    takers.map(|who| net.hosts[who].disk.blobs.get(&0).is_some_and(|it| it.lines.len() == 64))
}

/// Some of these copies come during the next slot.
#[test]
fn members_keep_a_copy_whenever_it_comes() {
    for held_ms in (6000..18_000).step_by(1500) {
        let holds = who_holds(held_ms, usize::MAX, Confirm::AsNeeded);
        assert_eq!(holds, [true, true, false, false], "held at {held_ms} ms");
    }
}

#[test]
fn a_copy_outlasts_the_loss_of_one_pair_in_twenty_one() {
    assert_eq!(who_holds(6000, 21, Confirm::AsNeeded), [true, true, false, false]);
}

#[test]
fn a_member_that_never_confirms_keeps_no_copy() {
    assert_eq!(who_holds(6000, usize::MAX, Confirm::Never), [false; 4]);
}

/// The blobs that a member sets out to fetch in two minutes, and how often. Four slots are over. A colluder
/// offers each of them every second, with its manifest and a pair from outside the member's band.
fn fetched_for_a_colluder(has_a_seat: bool, lacking: &[u64], is_served: bool) -> Vec<u64> {
    let mut population = population(320, 16);
    population.network.committee = if has_a_seat { 320 } else { 1 };
    population.chain.network = population.network;
    let mut net = TestNet::new(population);
    net.hosts.truncate(1);
    let blobs: Vec<_> = (0..4).map(|slot| full_blob(&net, slot, 0)).collect();
    for blob in blobs.iter().filter(|it| !lacking.contains(&it.slot)) {
        let columns = custody(blob, net.population.column_band(NODE, blob.slot).lines());
        net.hosts[NODE].disk.bands.insert((blob.slot, Axis::Column), columns);
    }
    let now = start_of(&net, 4) + secs(5);
    skip_to(&mut net, now);
    net.start_node(NODE, |_| true);
    play(&mut net, ms(500), |_, _, _| {});
    for _ in 0..120 {
        for blob in &blobs {
            net.give(NODE, Input::Decided { slot: blob.slot, accepted: Some(blob.id) });
            net.say(2, NODE, Message::Offer { slot: blob.slot, header: blob.id.tag() });
            let pages = Message::FetchPages { slot: blob.slot, first: 0, count: 16 };
            for request in [pages, foreign_fetch(&net, blob.slot)] {
                serve(&mut net, 2, blob, &request);
            }
        }
        play(&mut net, secs(1), |net, who, request| {
            blobs.iter().filter(|_| is_served).for_each(|it| serve(net, who, it, &request));
        });
    }
    let events = net.hosts[NODE].events.iter();
    events.filter(|it| matches!(it.kind, EventKind::Confirming)).map(|it| it.slot).collect()
}

#[test]
fn a_colluder_starts_a_copy_only_where_a_member_lacks_its_own_columns() {
    assert_eq!(fetched_for_a_colluder(true, &[], true), [0; 0]);
    assert_eq!(fetched_for_a_colluder(false, &[0, 1, 2, 3], false), [0; 0]);
    assert_eq!(fetched_for_a_colluder(true, &[2], true), [2]);
}

#[test]
fn a_member_with_an_empty_disk_takes_one_copy_at_a_time_until_it_has_mended_its_columns() {
    assert_eq!(fetched_for_a_colluder(true, &[0, 1, 2, 3], true), [0]);
    let in_vain = fetched_for_a_colluder(true, &[0, 1, 2, 3], false);
    assert!((1..=5).contains(&in_vain.len()), "each has its 24 s: {in_vain:?}");
}
