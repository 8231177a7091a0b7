//! A member's handovers while colluders keep quiet, in a network that ignores silence.

use larkspur_protocol::{DiskReply, Endpoint, Input, Node, NodeSettings};
use larkspur_wire::{Message, Poll};

use crate::stage::{NODE, colludes, full_blob, half, play, population, secs, start_of};
use crate::support::{TestNet, Who};

/// The member holds the blob of slot 0, which nobody else has, and then that of slot 1, to which the
/// honest validators say "yes" if it `is_out`. Only colluders accept offers, and its uplink is too narrow
/// for both. This gives the cells that it sends of each in the next minute.
fn cells_sent(is_out: bool) -> [usize; 2] {
    let mut population = population(640, 64);
    population.network.committee = 640;
    population.chain.network = population.network;
    let mut net = TestNet::new(population);
    net.hosts.truncate(1);
    net.loses = Box::new(|_| true);
    let mut setup = net.population.setup(NODE, |_| true);
    setup.link.up_bits_per_s = 1_000_000;
    net.start(NODE, Endpoint::new(setup, Node::new(NodeSettings::default())));
    net.begin(0);
    let mut sent = [0; 2];
    for slot in 0..2 {
        let mut peers = |net: &mut TestNet, who: Who, message| match message {
            Message::Poll(Poll { slot: 1, nonce, .. }) if is_out && !colludes(who) => {
                net.say(who, NODE, Message::Yes { slot: 1, nonce });
            }
            Message::Offer { slot, .. } if colludes(who) => {
                net.say(who, NODE, Message::Accept { slot, lacks_manifest: true });
            }
            Message::Cells(cells) if slot == 1 => sent[cells.slot as usize] += 1,
            _ => {}
        };
        let (blob, wait) = (full_blob(&net, slot, 0), start_of(&net, slot).since(net.now));
        play(&mut net, wait, &mut peers);
        blob.manifest().for_each(|page| net.say(net.population.builder, NODE, page));
        play(&mut net, secs(3), &mut peers);
        net.hosts[NODE].disk.blobs.insert(slot, half(&blob));
        net.give(NODE, Input::Disk(DiskReply::ColumnsHeld { slot, result: Ok(Some(blob.id)) }));
        play(&mut net, secs(60 * slot), &mut peers);
    }
    sent
}

#[test]
fn the_blob_of_a_quiet_slot_is_handed_on_after_one_that_nobody_has_vouched_for() {
    let [in_danger, quiet] = cells_sent(true);
    assert!(in_danger > 2 * quiet, "{in_danger} and {quiet} cells");
}

#[test]
fn control_two_blobs_that_nobody_has_vouched_for_share_the_uplink() {
    let [older, newer] = cells_sent(false);
    assert!(older > 0 && 3 * older < 4 * newer, "{older} and {newer} cells");
}
