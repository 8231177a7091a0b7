//! Addresses: moving, not knowing one's own, being lied to about it, and the two IP families.

use std::net::SocketAddr;
use std::sync::{Arc, mpsc};

use larkspur_protocol::{Endpoint, Env, Input, Party, Role, Setup};
use larkspur_wire::{
    Addresses, Contact, Hello, Message, SecretKey, Share, Time, Validator, ValidatorSet,
};

use crate::support::{Population, TestNet, Who, answer_to, ms};

const NODE: Who = 0;
const PEER: Who = 1;
const NODES: usize = 20;

/// What a machine knew when it was asked.
#[derive(Debug)]
struct Knowledge {
    contacts: Vec<Contact>,
    second_contacts: Vec<Contact>,
    settled: Vec<Who>,
    believed: Addresses,
}

/// A role that greets [`PEER`] in each slot, and tells what it knows when a slot is decided.
struct Spy {
    validators: Arc<ValidatorSet>,
    greeting: Option<Message>,
    tell: mpsc::Sender<Knowledge>,
}

impl Role for Spy {
    fn receive(&mut self, _: &mut Env, _: Party, _: Message) {}

    fn handle(&mut self, env: &mut Env, input: Input) {
        match input {
            Input::Slot(info) => self.greeting = Some(Message::Greet { slot: info.slot }),
            Input::Decided { .. } => {
                _ = self.tell.send(Knowledge {
                    contacts: env.view().contacts().copied().collect(),
                    second_contacts: env.view().second_contacts().collect(),
                    settled: env.settled_peers(&self.validators).map(|it| it.0 as Who).collect(),
                    believed: env.own_address().believed(),
                });
            }
            _ => {}
        }
    }

    fn tick(&mut self, _: &mut Env) {}

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn next_message(&mut self, _: &mut Env) -> Option<(Party, Message)> {
        Some((Party::Peer(Validator(PEER as u32)), self.greeting.take()?))
    }
}

/// Twenty validators, each at an IP address of its own, of whom twelve may collude.
struct Stage {
    net: TestNet,
    channel: (mpsc::Sender<Knowledge>, mpsc::Receiver<Knowledge>),
}

impl Stage {
    fn new() -> Self {
        Self::with(|population| population)
    }

    /// The same stage, after a `change` to its population.
    fn with(change: impl FnOnce(Population) -> Population) -> Self {
        let homes = (0..=NODES).map(|who| at(who as u8)).collect();
        let mut population = Population::with(homes, |seed| Arc::new(SecretKey::from_seed(&seed)));
        population.network.colluders_max = Share::at_least(0.6).unwrap();
        Self { net: TestNet::new(change(population)), channel: mpsc::channel() }
    }

    /// Starts `who`, which is told that it is at `addresses` and knows nobody.
    fn start(&mut self, who: Who, addresses: impl Into<Addresses>) {
        let population = &self.net.population;
        let setup = Setup { addresses: addresses.into(), ..population.setup(who, |_| false) };
        let (validators, tell) = (population.chain.sets[0].clone(), self.channel.0.clone());
        self.net.start(who, Endpoint::new(setup, Spy { validators, greeting: None, tell }));
        for coming in self.net.population.chain.sets.clone().into_iter().skip(1) {
            self.net.give(who, Input::Validators(coming));
        }
    }

    /// Tells `who` that `other` is at `address`, and lets the two talk.
    fn introduce(&mut self, who: Who, other: Who, address: SocketAddr) {
        self.net.give(who, Input::Peer(Contact { validator: Validator(other as u32), address }));
        self.net.run_for(ms(200));
    }

    /// Starts all of `peers` at their own addresses, and introduces them to [`NODE`].
    fn meet(&mut self, peers: std::ops::Range<Who>) {
        for who in peers {
            self.start(who, at(who as u8));
            self.introduce(NODE, who, at(who as u8));
        }
    }

    fn ask(&mut self, who: Who) -> Knowledge {
        self.net.give(who, Input::Decided { slot: 0, accepted: None });
        self.net.run_for(ms(0));
        self.channel.1.try_recv().expect("a spy answers at once")
    }

    /// Where `who` has validated `other`.
    fn finds(&mut self, who: Who, other: Who) -> Option<SocketAddr> {
        let contacts = self.ask(who).contacts;
        contacts.iter().find(|it| it.validator.0 as Who == other).map(|it| it.address)
    }

    /// Passes datagrams between [`NODE`] and [`PEER`] through `middle`, for half a second.
    fn relay(&mut self, middle: SocketAddr) {
        for _ in 0..10 {
            for sent in self.net.take_sent(middle) {
                self.net.deliver(middle, if sent.from == PEER { NODE } else { PEER }, sent.bytes);
            }
            self.net.run_for(ms(50));
        }
    }

    /// Has each of `liars` tell `victim` that it reaches it at `address`.
    fn lie(&mut self, liars: std::ops::Range<Who>, victim: Who, address: SocketAddr) {
        for liar in liars {
            self.introduce(victim, liar, at(liar as u8));
            let sent = self.net.take_sent(at(liar as u8));
            let hello = sent.iter().filter(|it| it.from == victim).find_map(|it| it.hello());
            let lie = Hello { to: address, ..answer_to(&hello.expect("it is greeted")) };
            self.net.say(liar, victim, lie.into());
        }
        self.net.run_for(ms(200));
    }
}

fn at(host: u8) -> SocketAddr {
    ([192, 0, 2, host], 9300).into()
}

/// The address of a machine that knows only its port.
fn unsure() -> SocketAddr {
    ([0; 4], 9300).into()
}

#[test]
fn a_node_that_moves_counts_only_on_peers_that_have_followed_it_and_keeps_telling_the_rest() {
    let mut stage = Stage::new();
    stage.start(NODE, at(0));
    stage.meet(1..4);
    assert_eq!(stage.ask(NODE).settled, [1, 2, 3]);

    stage.net.loses = Box::new(|sent| sent.to == at(3));
    stage.net.hosts[NODE].moved_to = Some(at(100));
    stage.net.give(NODE, Input::Addresses(at(100).into()));
    assert_eq!(stage.ask(NODE).settled, []);
    stage.net.run_for(ms(200));
    assert_eq!(stage.ask(NODE).settled, [1, 2]);
    assert_eq!([2, 3].map(|who| stage.finds(who, NODE)), [Some(at(100)), Some(at(0))]);

    stage.net.loses = Box::new(|_| false);
    stage.net.begin(0);
    assert_eq!(stage.ask(NODE).settled, [1, 2, 3]);
    assert_eq!(stage.finds(3, NODE), Some(at(100)));
}

#[test]
fn a_peer_that_never_got_the_echo_is_not_settled_until_it_has() {
    let mut stage = Stage::new();
    stage.start(NODE, at(0));
    stage.net.loses = Box::new(|sent| sent.hello().is_some_and(|it| it.is_settled));
    stage.meet(1..2);
    assert_eq!((stage.finds(NODE, PEER), stage.finds(PEER, NODE)), (Some(at(1)), None));
    assert_eq!(stage.ask(NODE).settled, []);

    stage.net.loses = Box::new(|_| false);
    stage.net.begin(0);
    assert_eq!((stage.ask(NODE).settled, stage.ask(PEER).settled), (vec![PEER], vec![NODE]));
}

#[test]
fn two_peers_that_move_at_once_meet_again_on_a_third_partys_word() {
    let mut stage = Stage::new();
    stage.start(NODE, at(0));
    stage.meet(1..2);
    for (who, address) in [(NODE, at(100)), (PEER, at(101))] {
        stage.net.hosts[who].moved_to = Some(address);
        stage.net.give(who, Input::Addresses(address.into()));
    }
    stage.introduce(NODE, PEER, at(101));
    assert_eq!((stage.ask(NODE).settled, stage.ask(PEER).settled), (vec![PEER], vec![NODE]));
}

#[test]
fn a_node_that_knows_only_its_port_is_found_and_followed() {
    let mut stage = Stage::new();
    stage.start(NODE, unsure());
    stage.net.begin(0);
    stage.meet(1..NODES);
    let known = stage.ask(NODE);
    assert_eq!((known.believed, known.settled), (at(0).into(), Vec::from_iter(1..NODES)));

    stage.net.hosts[NODE].moved_to = Some(at(100));
    stage.net.begin(1);
    assert_eq!(stage.ask(NODE).believed, at(100).into());
    assert!((1..NODES).all(|who| stage.finds(who, NODE) == Some(at(100))));
}

#[test]
fn what_the_validators_of_a_coming_set_have_said_counts_once_that_set_is_in_force() {
    let mut stage = Stage::with(|it| it.with_set(0, 0..10).with_set(1, 0..NODES));
    stage.start(NODE, unsure());
    stage.net.begin(0);
    stage.meet(1..NODES);
    assert_eq!(stage.ask(NODE).believed, at(0).into());

    // The nine peers of the first set are too few among twenty.
    stage.net.begin(1);
    assert_eq!(stage.ask(NODE).believed, at(0).into());
}

#[test]
fn liars_neither_move_a_node_nor_keep_it_from_honest_peers() {
    for given in [at(0), unsure()] {
        let mut stage = Stage::new();
        stage.start(NODE, given);
        stage.net.begin(0);
        stage.lie(8..NODES, NODE, at(200));
        stage.meet(1..8);
        assert_eq!(stage.ask(NODE).believed, given.into());
        assert!((1..8).all(|who| stage.finds(who, NODE) == Some(at(0))));
        assert!((1..8).all(|who| stage.finds(NODE, who) == Some(at(who as u8))));
    }
}

#[test]
fn liars_do_not_come_between_two_nodes_whatever_those_know_of_their_addresses() {
    for given in [[at(0), at(1)], [unsure(), at(1)], [at(0), unsure()], [unsure(), unsure()]] {
        let (mut stage, middle) = (Stage::new(), at(200));
        [NODE, PEER].into_iter().for_each(|who| stage.start(who, given[who]));
        stage.net.begin(0);
        [NODE, PEER].into_iter().for_each(|who| stage.lie(8..NODES, who, middle));
        stage.introduce(NODE, PEER, middle);
        stage.introduce(PEER, NODE, middle);
        stage.relay(middle);
        for found in [stage.finds(PEER, NODE), stage.finds(NODE, PEER)] {
            assert_ne!(found, Some(middle), "{given:?}");
        }

        stage.introduce(NODE, PEER, at(1));
        stage.introduce(PEER, NODE, at(0));
        let found = [stage.finds(PEER, NODE), stage.finds(NODE, PEER)];
        let expected = if given == [unsure(); 2] { [None; 2] } else { [at(0), at(1)].map(Some) };
        assert_eq!(found, expected, "{given:?}");
    }
}

#[test]
fn a_hello_that_says_it_was_sent_elsewhere_is_not_answered() {
    let mut stage = Stage::new();
    stage.start(NODE, at(0));
    stage.net.say(PEER, NODE, Hello::new(at(1), at(200)).into());
    stage.net.run_for(ms(200));
    assert!(stage.net.sent.is_empty());
}

#[test]
fn two_nodes_that_know_only_their_ports_meet_once_most_peers_agree_where_one_is() {
    let mut stage = Stage::new();
    [NODE, PEER].into_iter().for_each(|who| stage.start(who, unsure()));
    stage.net.begin(0);
    stage.meet(2..NODES);
    (2..NODES).for_each(|who| stage.introduce(PEER, who, at(who as u8)));
    stage.introduce(NODE, PEER, at(1));
    assert_eq!([stage.finds(PEER, NODE), stage.finds(NODE, PEER)], [at(0), at(1)].map(Some));
}

#[test]
fn a_node_with_both_families_serves_either_and_keeps_to_ipv4_where_it_can() {
    let v6 = |host: u8| format!("[2001:db8::{host}]:9300").parse::<SocketAddr>().unwrap();
    let both = |host| Addresses::from_iter([at(host), v6(host)]);
    let mut stage = Stage::new();
    stage.net.also_at = vec![(v6(0), NODE), (v6(2), 2), (v6(3), 3)];
    for (who, addresses) in [both(0), at(1).into(), v6(2).into(), both(3)].into_iter().enumerate() {
        stage.start(who, addresses);
    }
    for (who, address) in [(1, at(0)), (2, v6(0)), (3, v6(0))] {
        stage.introduce(who, NODE, address);
    }
    stage.introduce(1, 2, v6(2));
    assert_eq!([1, 2, 3].map(|who| stage.finds(NODE, who)), [at(1), v6(2), at(3)].map(Some));
    assert_eq!([1, 2, 3].map(|who| stage.finds(who, NODE)), [at(0), v6(0), at(0)].map(Some));
    assert_eq!((stage.finds(1, 2), stage.finds(2, 1)), (None, None));
    let known = stage.ask(NODE);
    assert_eq!(known.settled, [1, 2, 3]);
    assert_eq!(known.second_contacts, [Contact { validator: Validator(3), address: v6(3) }]);
}
