//! A validator whose own key is not on its host, and whose network key is replaced.

use std::sync::Arc;

use larkspur_protocol::{Dropped, Endpoint, EventKind, Input, Node, NodeSettings, Setup};
use larkspur_wire::{
    Channel, Identity, KeyRing, Keys, Message, SecretKey, Validator, ValidatorSet,
};

use crate::support::{Population, TestNet, Who, blob, ms};

const NODES: usize = 24;
const STAKER: Who = 0;
const OLD: [u8; 32] = [1; 32];
const NEW: [u8; 32] = [2; 32];

/// A network in which everybody votes, and the staker's network key is `OLD` until `NEW` replaces it
/// at slot 1. Its node holds the keys of these `seeds`.
fn replacing(seeds: &[[u8; 32]]) -> TestNet {
    let mut population = Population::new(NODES).with_set(1, 0..NODES);
    population.network.committee = NODES as u32;
    population.chain.network = population.network;
    for (set, seed) in population.chain.sets.iter_mut().zip([OLD, NEW]) {
        let key = SecretKey::from_seed(&seed).public();
        let named = Identity { validator: Validator(STAKER as u32), key };
        *set = Arc::new(ValidatorSet::clone(set).with_network_keys([named]));
    }
    let mut net = TestNet::running_in(population);
    let ring = KeyRing::from_seed(&seeds[0]);
    ring.add_network_keys(&seeds[1..]);
    let setup = Setup { keys: Arc::new(ring), ..net.population.setup(STAKER, |_| true) };
    net.start(STAKER, Endpoint::new(setup, Node::new(NodeSettings::default())));
    let next = net.population.chain.sets[1].clone();
    (0..=NODES).for_each(|who| net.give(who, Input::Validators(next.clone())));
    net
}

/// Runs three slots, and gives those in which the staker's node has asked for a vote to be signed.
fn votes_due(net: &mut TestNet) -> Vec<u64> {
    for slot in 0..3 {
        net.publish(slot, blob(slot as u8));
        net.finish();
    }
    assert!(net.hosts[STAKER].votes.is_empty(), "a network key signs no vote");
    let due = net.hosts[STAKER].events.iter().filter_map(|event| {
        let EventKind::VoteDue(_, header) = event.kind else { return None };
        let verdict = net.verdict(STAKER, event.slot).expect("it is on disk");
        assert!(verdict.is_available() && verdict.header == Some(header));
        Some(event.slot)
    });
    due.collect()
}

#[test]
fn replacing_a_network_key_loses_no_slot_and_no_datagram() {
    let mut net = replacing(&[OLD, NEW]);
    assert_eq!(votes_due(&mut net), [0, 1, 2]);
    assert!((0..=NODES).all(|who| net.dropped(who, Dropped::Unauthenticated) == 0));
}

#[test]
fn a_node_without_its_new_network_key_is_mute() {
    let mut net = replacing(&[OLD]);
    assert_eq!(votes_due(&mut net), [0]);
    let changed_at = net.population.chain.start_of(1);
    assert!(net.sent.iter().all(|sent| sent.from != STAKER || sent.at < changed_at));
}

#[test]
fn a_replaced_network_key_is_refused_whichever_slot_it_claims() {
    let (mut net, peer) = (replacing(&[OLD, NEW]), 1);
    votes_due(&mut net);
    let mut is_refused = |seed, claimed_slot| {
        let secret = SecretKey::from_seed(seed).shared(&net.population.identity(peer).key).unwrap();
        let [sender, recipient] = [STAKER, peer].map(|who| Validator(who as u32));
        let channel = Channel { secret, chain: net.population.network.chain, sender, recipient };
        let before = net.dropped(peer, Dropped::Unauthenticated);
        let datagram = channel.encode(claimed_slot, 0, &Message::Greet { slot: 2 });
        net.deliver(net.population.address(STAKER), peer, datagram);
        net.run_for(ms(1));
        net.dropped(peer, Dropped::Unauthenticated) > before
    };
    assert!(!is_refused(&NEW, 2));
    assert!((0..4).all(|slot| is_refused(&OLD, slot)));
}
