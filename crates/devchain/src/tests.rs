#![allow(clippy::disallowed_methods, reason = "votes are made here without a verdict log")]

use std::io::{Seek, SeekFrom, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};

use larkspur_grid::Side;
use larkspur_protocol::{AddressBook, Input};
use larkspur_runtime::Stopped;
use larkspur_wire::{
    DevChain, Ground, HeaderId, Heard, Keys, NOTICE, Network, Reason, SecretKey, SlotBuilder,
    SyncedVerdict, Time, Validator, ValidatorSet, Verdict, Vote,
};
use tempfile::{NamedTempFile, TempDir};

use super::*;

/// A chain of one validator, whose clock stands a microsecond before slot 3 is announced.
struct Fixture {
    server: ChainServer,
    client: ChainClient,
    chain: DevChain,
    clock: Arc<AtomicU64>,
    keys: SecretKey,
    _folder: TempDir,
}

fn fixture() -> Fixture {
    fixture_with(deciding_here(&NamedTempFile::new().unwrap()))
}

fn deciding_here(log: &NamedTempFile) -> Deciding {
    Deciding::Here(Finaliser::open(1, log.path(), <_>::default()).unwrap(), None)
}

impl Fixture {
    fn vote(&self, slot: u64, header: HeaderId) -> std::io::Result<()> {
        let (header, reason) = (Some(header), Reason::Available(Ground::Counted));
        let verdict = Verdict {
            slot,
            header,
            signed_header: None,
            reason,
            missing: Vec::new(),
            heard: Heard::default(),
        };
        let (voter, synced) =
            (self.chain.builders[0].validator, SyncedVerdict::after_sync(verdict));
        self.client.vote(&Vote::sign(&self.keys, &self.chain.network.chain, voter, &synced))
    }

    /// What the chain decided on slots 0 to 2.
    fn decided(&self) -> Vec<Option<HeaderId>> {
        let (deliver, decisions) = mpsc::channel();
        self.client.follow_decisions(move |it| deliver.send(it).map_err(|_| Stopped)).unwrap();
        decisions.iter().take(3).map(|decision| decision.header()).collect()
    }
}

fn fixture_with(deciding: Deciding) -> Fixture {
    let (keys, address) = (SecretKey::from_seed(&[2; 32]), "127.0.0.1:9".parse().unwrap());
    let builder = SlotBuilder { validator: Validator(0), key: keys.public(), address };
    let sets = vec![Arc::new(ValidatorSet::new(0, [builder.identity()]).unwrap())];
    let network = Network {
        side: Side::new(16).unwrap(),
        committee: 1,
        samples: 75,
        band_custodians: larkspur_wire::BAND_CUSTODIANS,
        ..Network::full_size([7; 32])
    };
    let chain =
        DevChain { seed: [3; 32], network, genesis: Time(1 << 40), builders: vec![builder], sets };
    let clock = Arc::new(AtomicU64::new((chain.start_of(3) - NOTICE).0 - 1));
    let shared = clock.clone();
    let folder = TempDir::new().unwrap();
    let setup = ChainSetup {
        chain: chain.clone(),
        book: Arc::new(AddressBook::new(vec![builder.contact()])),
        newcomers: folder.path().join("newcomers"),
        has_other_hosts: false,
        term_slots: None,
        clock: Box::new(move || Time(shared.load(Ordering::Relaxed))),
        deciding,
    };
    let server = ChainServer::start(TcpListener::bind("127.0.0.1:0").unwrap(), setup).unwrap();
    Fixture { client: ChainClient(server.address()), server, chain, clock, keys, _folder: folder }
}

#[test]
fn a_node_is_told_what_is_out_already_and_then_of_each_new_slot() {
    let Fixture { client, chain, clock, server: _server, .. } = fixture();
    let (deliver, inputs) = mpsc::channel();
    client.follow(None, move |input| deliver.send(input).map_err(|_| Stopped)).unwrap();
    let out = [0, 1, 2].map(|slot| chain.slot(slot));
    assert!(matches!(inputs.recv(), Ok(Input::Joined(slots)) if slots == out));
    clock.fetch_add(1, Ordering::Relaxed);
    assert!(matches!(inputs.recv(), Ok(Input::Slot(info)) if info == chain.slot(3)));
}

#[test]
fn an_open_slot_goes_to_one_log_of_a_validator() {
    let Fixture { client, clock, server: _server, .. } = fixture();
    clock.fetch_add(1, Ordering::Relaxed);
    let given = [(0, 7), (0, 8), (0, 7), (1, 8)].map(|(validator, log_id)| {
        let (deliver, inputs) = mpsc::channel();
        let node = Some((Validator(validator), log_id));
        client.follow(node, move |input| deliver.send(input).map_err(|_| Stopped)).unwrap();
        Vec::from_iter(inputs.iter().map_while(|input| match input {
            Input::Given { slot, is_ours: true } => Some(slot),
            _ => None,
        }))
    });
    // Slot 2 is open too, but it was out before the service started.
    assert_eq!(given, [vec![3], vec![], vec![3], vec![3]]);
}

#[test]
fn a_newcomer_gets_the_network_and_its_peers_even_after_garbage() {
    let Fixture { client, chain, server, .. } = fixture();
    TcpStream::connect(server.address()).unwrap().write_all(&[0xff; 64]).unwrap();
    assert_eq!(client.network().unwrap(), chain.network);
    assert_eq!(client.peers().unwrap(), [chain.builders[0].contact()]);
}

#[test]
fn a_newcomer_is_a_validator_from_the_next_slot_to_be_announced_and_is_in_the_draw() {
    let Fixture { client, chain, clock, server: _server, _folder, .. } = fixture();
    let key = SecretKey::from_seed(&[3; 32]).public();
    let number = client.enrol(key).unwrap();
    clock.fetch_add(1, Ordering::Relaxed);
    assert_eq!(client.enrol(key).unwrap(), number);

    let (deliver, inputs) = mpsc::channel();
    client.follow(None, move |input| deliver.send(input).map_err(|_| Stopped)).unwrap();
    let Ok(Input::Joined(slots)) = inputs.recv() else { panic!("the join comes first") };
    assert_eq!(slots[2], chain.slot(2));
    assert_eq!(slots[3].validators.key(number), Some(&key));
    let (set, seats) = (slots[3].validators.numbers(), chain.network.committee);
    assert_eq!(slots[3].committee, larkspur_wire::draw_committee(slots[3].randomness, set, seats));
}

#[test]
fn a_vote_counts_once_and_only_if_its_slot_is_out() {
    let chain = fixture();
    chain.vote(2, HeaderId([1; 32])).unwrap();
    chain.vote(2, HeaderId([1; 32])).unwrap();
    assert_eq!(chain.server.votes(2), 1);
    assert!(chain.vote(3, HeaderId([1; 32])).is_err());
}

#[test]
fn only_a_timely_quorum_is_accepted_and_every_host_and_every_restart_says_the_same() {
    let (log, header) = (NamedTempFile::new().unwrap(), HeaderId([1; 32]));
    let first = fixture_with(deciding_here(&log));
    let second = fixture_with(Deciding::Elsewhere(first.client));
    second.vote(1, header).unwrap();
    second.vote(2, header).unwrap();
    log.as_file().seek(SeekFrom::End(0)).and_then(|_| log.as_file().write_all(b"torn")).unwrap();
    for service in [first, second, fixture_with(deciding_here(&log))].iter() {
        assert_eq!(service.decided(), [None, None, Some(header)]);
    }
}

#[test]
fn old_decisions_are_given_after_the_hour_and_open_ones_never() {
    let (log, header) = (NamedTempFile::new().unwrap(), HeaderId([1; 32]));
    let first = fixture_with(deciding_here(&log));
    let second = fixture_with(Deciding::Elsewhere(first.client));
    assert!(first.client.decisions_until(2).is_err());
    first.vote(2, header).unwrap();
    first.clock.store(first.chain.start_of(400).0, Ordering::Relaxed);
    second.clock.store(first.chain.start_of(400).0, Ordering::Relaxed);
    first.vote(400, header).unwrap();
    for service in [&first, &second] {
        let decisions = service.client.decisions_until(3).unwrap();
        let headers = Vec::from_iter(decisions.iter().map(|decision| decision.header()));
        assert_eq!(headers, [None, None, Some(header), None]);
    }
}

#[test]
fn a_newcomer_at_any_host_has_the_same_number_and_first_slot_at_all() {
    let (first, key) = (fixture(), SecretKey::from_seed(&[3; 32]).public());
    let second = fixture_with(Deciding::Elsewhere(first.client));
    let number = second.client.enrol(key).unwrap();
    while second.client.newcomers().unwrap().is_empty() {
        std::thread::yield_now();
    }
    assert_eq!(first.client.enrol(key).unwrap(), number);
    let late = fixture_with(Deciding::Elsewhere(first.client));
    for host in [first, second, late].iter() {
        assert_eq!(host.client.newcomers().unwrap(), [(key, 3)]);
    }
}
