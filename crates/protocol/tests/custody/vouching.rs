//! A builder gives its blob to the members, and to no custodian. No other node may count on them.

use larkspur_protocol::{DiskReply, Input};
use larkspur_wire::{Ground, Message, Poll, Question, Reason};

use crate::stage::{NODE, colludes, full_blob, half, play, population, secs};
use crate::support::{TestNet, Who};

/// Whether a member that has passed on the ground `held` says "yes" to a node outside the committee, when
/// those validators for which `says_yes` is true answer its own polls from then on.
fn holder_vouches(says_yes: fn(Who) -> bool) -> bool {
    let mut population = population(640, 32);
    population.network.committee = 600;
    population.chain.network = population.network;
    let mut net = TestNet::new(population);
    net.hosts.truncate(1);
    net.loses = Box::new(|_| true);
    let (blob, committee) = (full_blob(&net, 0, 0), net.population.committee(0));
    let outsider = (1..640).find(|who| !committee.contains(who)).unwrap();
    net.start_node(NODE, |_| true);
    net.begin(0);
    blob.manifest().for_each(|page| net.say(net.population.builder, NODE, page));
    let poll = Poll { slot: 0, question: Question::Member, header: blob.id.tag(), nonce: 7 };
    net.say(outsider, NODE, Message::Poll(poll));
    net.hosts[NODE].disk.blobs.insert(0, half(&blob));
    net.give(NODE, Input::Disk(DiskReply::ColumnsHeld { slot: 0, result: Ok(Some(blob.id)) }));
    let (mut polls, mut has_vouched) = (Vec::new(), false);
    play(&mut net, secs(3), |net, who, message| {
        match message {
            Message::Ask { position, .. } => net.say(who, NODE, blob.sample(position)),
            Message::Poll(poll) if says_yes(who) => polls.push((who, poll.nonce)),
            Message::Yes { nonce: 7, .. } | Message::Vouch { question: Question::Member, .. } => {
                has_vouched = true
            }
            _ => {}
        }
        if net.verdict(NODE, 0).is_some() {
            polls
                .drain(..)
                .for_each(|(who, nonce)| net.say(who, NODE, Message::Yes { slot: 0, nonce }));
        }
    });
    assert_eq!(net.verdict(NODE, 0).unwrap().reason, Reason::Available(Ground::Held));
    has_vouched
}

#[test]
fn a_member_that_holds_a_blob_which_no_custodian_has_does_not_vouch_for_it() {
    assert!(!holder_vouches(colludes));
}

#[test]
fn a_member_that_holds_the_blob_goes_on_counting_and_vouches_once_that_passes() {
    assert!(holder_vouches(|_| true));
}
