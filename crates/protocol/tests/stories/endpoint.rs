//! The endpoint: who gets in, and what may be sent to an address that nobody has proven.

use std::collections::VecDeque;
use std::net::SocketAddr;

use larkspur_grid::{Axis, LineId};
use larkspur_protocol::tuning::endpoint::REPLAY_TAGS_MAX;
use larkspur_protocol::{
    Dropped, Endpoint, Env, Input, Machine, Node, NodeSettings, Op, Party, Role,
};
use larkspur_verdict::Question;
use larkspur_wire::{
    Cells, Cookie, Datagram, HEADERS_BYTES, Header, Hello, Hop, Message, NOTICE, Page, Signature,
    Time, Validator,
};

use crate::support::{Fixtures, LINK, Population, Sent, TestNet, Who, answer_to, blob, ms};

const NODE: Who = 0;
const FRIEND: Who = 1;
const STRANGER: Who = 2;

/// Answers a request for `count` pages with as many large messages.
#[derive(Default)]
struct Generous(VecDeque<(Party, Message)>);

impl Role for Generous {
    fn receive(&mut self, _: &mut Env, from: Party, message: Message) {
        if let Message::FetchPages { count, .. } = message {
            self.0.extend(std::iter::repeat_n((from, gift()), count.into()));
        }
    }

    fn handle(&mut self, _: &mut Env, _: Input) {}

    fn tick(&mut self, _: &mut Env) {}

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn next_message(&mut self, _: &mut Env) -> Option<(Party, Message)> {
        self.0.pop_front()
    }
}

fn request(count: u16) -> Message {
    Message::FetchPages { slot: 0, first: 0, count }
}

fn gift() -> Message {
    let (line, proven) = (LineId::new(Axis::Row, 0), vec![7; 1200].into());
    Message::Cells(Cells { slot: 0, line, first: 0, count: 2, proven })
}

fn elsewhere() -> SocketAddr {
    ([192, 0, 2, 1], 53).into()
}

/// A generous node that knows only its friend.
fn generous() -> TestNet {
    let mut net = TestNet::new(Population::new(4));
    net.start(
        NODE,
        Endpoint::new(net.population.setup(NODE, |it| it == FRIEND), Generous::default()),
    );
    net
}

/// Delivers `bytes` as if from `address`, and takes what the node sends there.
fn deliver(net: &mut TestNet, address: SocketAddr, bytes: bytes::Bytes) -> Vec<Sent> {
    net.deliver(address, NODE, bytes);
    net.run_for(ms(100));
    net.take_sent(address)
}

/// The same, for a message that `who` authenticates.
fn knock_as(net: &mut TestNet, who: Who, address: SocketAddr, message: Message) -> Vec<Sent> {
    let bytes = net.population.datagram(who, NODE, net.epoch, &message);
    deliver(net, address, bytes)
}

fn replies_in(sent: &[Sent]) -> usize {
    sent.iter().filter(|it| it.message() == Some(gift())).count()
}

fn challenge(sent: &[Sent]) -> Hello {
    sent.iter().find_map(Sent::hello).expect("the node sent a hello")
}

/// A hello to the node that names the address `from`, and asks for an answer.
fn hello(net: &TestNet, from: SocketAddr) -> Hello {
    Hello { cookie: Cookie([9; 8]), ..Hello::new(from, net.population.address(NODE)) }
}

/// Has `who` send the node such a hello, from its own address.
fn say_hello(net: &mut TestNet, who: Who) {
    net.say(who, NODE, hello(net, net.population.address(who)).into());
}

fn on_the_wire(sent: &[Sent]) -> usize {
    sent.iter().map(|it| it.bytes.len() + HEADERS_BYTES).sum()
}

fn echo_as(net: &mut TestNet, who: Who, from: SocketAddr, hello: Hello) -> Vec<Sent> {
    knock_as(net, who, from, Hello { from: from.into(), ..answer_to(&hello) }.into())
}

#[test]
fn a_known_peer_is_served_with_no_handshake() {
    let mut net = generous();
    net.say(FRIEND, NODE, request(2));
    net.run_for(ms(1));
    assert_eq!(net.mail(FRIEND), [gift(), gift()]);
}

#[test]
fn a_validator_outside_the_view_is_served_once_it_has_proven_its_address() {
    let mut net = generous();
    let home = net.population.address(STRANGER);
    let first = knock_as(&mut net, STRANGER, home, request(3));
    assert_eq!(replies_in(&first), 0);
    let second = echo_as(&mut net, STRANGER, home, challenge(&first));
    assert_eq!(replies_in(&second), 3);
}

#[test]
fn a_borrowed_or_invented_number_gets_nothing() {
    let mut net = generous();
    for claimed in [NODE as u32, FRIEND as u32, 3, u32::MAX] {
        let bytes = net.population.datagram_as(STRANGER, NODE, 0, &request(1), Validator(claimed));
        deliver(&mut net, elsewhere(), bytes);
    }
    assert!(net.sent.is_empty());
    assert_eq!(net.dropped(NODE, Dropped::Unauthenticated), 4);
}

#[test]
fn no_bit_of_an_authenticated_datagram_can_be_changed_and_none_cut_off() {
    let mut net = generous();
    let (home, authentic) =
        (net.population.address(FRIEND), net.population.datagram(FRIEND, NODE, 0, &request(1)));
    for bit in 0..8 * authentic.len() {
        let mut changed = authentic.to_vec();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(replies_in(&deliver(&mut net, home, changed.into())), 0, "bit {bit}");
        assert_eq!(replies_in(&deliver(&mut net, home, authentic.slice(..bit / 8))), 0);
    }
    assert_eq!(replies_in(&deliver(&mut net, home, authentic)), 1);
}

#[test]
fn a_datagram_for_somebody_else_or_from_ourselves_is_refused() {
    let mut net = generous();
    let diverted = net.population.datagram(FRIEND, STRANGER, 0, &request(1));
    let reflected = net.population.datagram(NODE, FRIEND, 0, &request(1));
    for bytes in [diverted, reflected] {
        let home = net.population.address(FRIEND);
        assert!(deliver(&mut net, home, bytes).is_empty());
    }
}

#[test]
fn a_datagram_works_once_however_many_slots_pass() {
    // Its sender may have heard of one slot fewer than the node, or of one more.
    for made_in in [0, 1, 2] {
        let mut net = generous();
        let home = net.population.address(FRIEND);
        let authentic = net.population.datagram(FRIEND, NODE, made_in, &request(1));
        net.announce(1);
        assert_eq!(replies_in(&deliver(&mut net, home, authentic.clone())), 1);
        // A datagram shows only the low byte of its slot, which comes round again.
        for slot in 1..260 {
            net.announce(slot);
            assert_eq!(
                replies_in(&deliver(&mut net, home, authentic.clone())),
                0,
                "in slot {slot}"
            );
        }
    }
}

#[test]
fn a_spoofed_address_is_sent_at_most_three_times_what_it_sent() {
    let mut net = generous();
    let (mut received, mut sent) = (0, 0);
    let asking = hello(&net, elsewhere());
    let messages = [request(50), asking.into(), Hello { is_settled: true, ..asking }.into()];
    for (round, message) in messages.iter().cycle().take(300).enumerate() {
        let bytes = net.population.datagram([STRANGER, FRIEND][round % 2], NODE, 0, message);
        received += bytes.len() + HEADERS_BYTES;
        sent += on_the_wire(&deliver(&mut net, elsewhere(), bytes));
        assert!(sent <= 3 * received, "{sent} B for {received} B");
    }
}

#[test]
fn a_cookie_for_one_address_does_not_prove_another() {
    let mut net = generous();
    let home = net.population.address(STRANGER);
    let cookie = challenge(&knock_as(&mut net, STRANGER, home, request(0)));
    echo_as(&mut net, STRANGER, elsewhere(), cookie);
    assert_eq!(replies_in(&knock_as(&mut net, STRANGER, elsewhere(), request(5))), 0);
}

#[test]
fn a_peer_that_moves_is_followed_only_after_it_echoes_from_there() {
    let mut net = generous();
    let named = hello(&net, elsewhere());
    let first = knock_as(&mut net, FRIEND, elsewhere(), named.into());
    let second = knock_as(&mut net, FRIEND, elsewhere(), request(1));
    assert_eq!((replies_in(&second), net.mail(FRIEND)), (0, vec![gift()]));

    echo_as(&mut net, FRIEND, elsewhere(), challenge(&first));
    assert_eq!(replies_in(&knock_as(&mut net, FRIEND, elsewhere(), request(1))), 1);
    assert_eq!(net.mail(FRIEND), []);
}

#[test]
fn a_hello_is_answered_at_the_address_that_it_names_wherever_it_came_from() {
    let mut net = generous();
    let asking = hello(&net, net.population.address(STRANGER));
    assert!(knock_as(&mut net, STRANGER, elsewhere(), asking.into()).is_empty());
    assert_eq!(challenge(&net.take_sent(net.population.address(STRANGER))).echo, asking.cookie);
}

#[test]
fn a_reader_needs_a_cookie_for_its_own_address_from_the_last_two_slots() {
    let mut net = generous();
    let request = |cookie| Datagram::Request(cookie, request(4)).encode();
    let refusal = deliver(&mut net, elsewhere(), request(Cookie::default()));
    let [Datagram::Cookie(cookie)] = refusal.iter().map(Sent::datagram).collect::<Vec<_>>()[..]
    else {
        panic!("expected only a cookie, not {refusal:?}");
    };
    assert!(refusal[0].bytes.len() < request(cookie).len());

    let next_port = SocketAddr::new(elsewhere().ip(), elsewhere().port() + 1);
    assert_eq!(replies_in(&deliver(&mut net, next_port, request(cookie))), 0);
    for (slot, served) in [(0, 4), (1, 4), (2, 0)] {
        net.announce(slot);
        assert_eq!(replies_in(&deliver(&mut net, elsewhere(), request(cookie))), served);
    }
}

#[test]
fn the_uplink_is_kept_full_but_not_overfull_even_if_the_clock_steps_back() {
    let mut net = generous();
    net.say(FRIEND, NODE, request(10_000));
    for lag_ms in [0, 60_000] {
        net.hosts[NODE].clock_lag = ms(lag_ms);
        net.say(FRIEND, NODE, request(0));
        net.run_for(ms(1000));
        let bits = 8 * on_the_wire(&net.take_sent(net.population.address(FRIEND)));
        let share = bits as f64 / LINK.up_bits_per_s as f64;
        assert!((0.98..1.01).contains(&share), "{share} of the link");
    }
}

#[test]
fn a_flood_of_challenges_leaves_most_of_the_uplink_to_the_role() {
    let mut net = generous();
    net.say(FRIEND, NODE, request(10_000));
    for _ in 0..200 {
        (0..60).for_each(|_| say_hello(&mut net, FRIEND));
        net.run_for(ms(1));
    }
    let sent = net.take_sent(net.population.address(FRIEND));
    let useful: Vec<_> = sent.iter().filter(|it| it.message() == Some(gift())).cloned().collect();
    assert!(on_the_wire(&useful) > on_the_wire(&sent) * 8 / 10);
}

#[test]
fn a_validators_flood_makes_nobody_elses_datagram_replayable() {
    cov_mark::check!(sender_has_filled_its_replay_share);
    let mut net = generous();
    let (home, once) =
        (net.population.address(FRIEND), net.population.datagram(FRIEND, NODE, 0, &request(1)));
    assert_eq!(replies_in(&deliver(&mut net, home, once.clone())), 1);
    for first in 0..REPLAY_TAGS_MAX as u32 {
        net.say(STRANGER, NODE, Message::FetchPages { slot: first.into(), first: 0, count: 0 });
        net.run_for(ms(0));
    }
    assert_eq!(replies_in(&deliver(&mut net, home, once)), 0);
}

#[test]
fn a_validators_flood_displaces_nobody_elses_challenge_or_parked_answer() {
    let (mut net, newcomer) = (generous(), 3);
    let flood = |net: &mut TestNet| {
        let asking = hello(net, net.population.address(STRANGER));
        for message in [request(10), asking.into()].iter().cycle().take(2000) {
            net.say(STRANGER, NODE, message.clone());
        }
    };
    flood(&mut net);
    net.say(newcomer, NODE, request(2));
    flood(&mut net);
    // The role answers in order, so the newcomer's answers come after many of the flooder's.
    net.run_for(ms(2000));
    let home = net.population.address(newcomer);
    let cookie = challenge(&net.take_sent(home));
    assert_eq!(replies_in(&echo_as(&mut net, newcomer, home, cookie)), 2);
}

#[test]
fn a_stranger_causes_no_signature_check_and_a_validator_wastes_one_a_slot() {
    let population = Population::new(4);
    let fixtures = Fixtures::new(&population, 0, &blob(0));
    let Message::Page(page) = fixtures.page(0, Hop::ToMate) else { panic!("it is a page") };
    let header = Header { signature: Signature([1; 64]), ..page.header(&population.context(0)) };
    let forged = Message::Page(Page::new(Hop::ToMate, 0, 0, &header, page.proven()));

    let (now, info) = (population.chain.start_of(0), population.chain.slot(0));
    let mut node =
        Endpoint::new(population.setup(NODE, |_| true), Node::new(NodeSettings::default()));
    node.handle(now - NOTICE, Input::Joined(Vec::new()));
    node.handle(now - NOTICE, Input::Slot(info));
    let mut checks = |make: &dyn Fn() -> bytes::Bytes| {
        (0..100).for_each(|_| node.handle(now, Input::datagram(elsewhere(), make())));
        node.take_work().get(Op::Verify)
    };
    assert_eq!(checks(&|| Datagram::Open(forged.clone()).encode()), 0);
    assert_eq!(
        checks(&|| population.datagram_as(STRANGER, NODE, 0, &forged, Validator(FRIEND as u32))),
        0
    );
    assert_eq!(checks(&|| population.datagram(STRANGER, NODE, 0, &forged)), 1);
    assert_eq!(checks(&|| population.datagram(FRIEND, NODE, 0, &fixtures.page(0, Hop::ToMate))), 1);
}

#[test]
fn answers_that_waited_for_many_echoes_at_once_leave_most_of_the_uplink_to_the_role() {
    let (mut net, strangers) = (TestNet::new(Population::new(200)), STRANGER..200);
    let setup = net.population.setup(NODE, |it| it == FRIEND);
    net.start(NODE, Endpoint::new(setup, Generous::default()));
    strangers.clone().for_each(|who| net.say(who, NODE, request(4)));
    net.run_for(ms(100));
    for who in strangers {
        let home = net.population.address(who);
        let echo = answer_to(&challenge(&net.take_sent(home)));
        net.say(who, NODE, echo.into());
    }
    net.say(FRIEND, NODE, request(10_000));
    net.run_for(ms(200));
    let all = on_the_wire(&net.sent);
    assert!(on_the_wire(&net.take_sent(net.population.address(FRIEND))) > all * 8 / 10);
}

#[test]
fn a_peers_datagram_that_a_third_party_passes_on_does_not_cancel_the_echo_to_that_peer() {
    cov_mark::check!(hello_was_sent_elsewhere);
    let mut net = TestNet::new(Population::new(200));
    let setup = net.population.setup(NODE, |it| it == FRIEND);
    net.start(NODE, Endpoint::new(setup, Generous::default()));
    // The strangers' challenges keep the friend's waiting.
    (FRIEND..200).rev().for_each(|who| say_hello(&mut net, who));
    let genuine = hello(&net, net.population.address(FRIEND));
    let passed_on = Hello { cookie: Cookie([1; 8]), to: elsewhere(), ..genuine };
    knock_as(&mut net, FRIEND, elsewhere(), passed_on.into());
    assert!(matches!(&net.mail(FRIEND)[..], [Message::Hello(it)] if it.echo == genuine.cookie));
}

#[test]
fn a_search_for_a_peer_at_a_third_partys_address_does_not_cancel_the_echo_to_that_peer() {
    cov_mark::check!(hello_is_already_queued);
    let mut net = TestNet::new(Population::new(200));
    let setup = net.population.setup(NODE, |it| it == FRIEND);
    net.start(NODE, Endpoint::new(setup, Generous::default()));
    (FRIEND..200).rev().for_each(|who| say_hello(&mut net, who));
    let genuine = hello(&net, net.population.address(FRIEND));
    knock_as(&mut net, FRIEND, elsewhere(), request(0));
    assert!(matches!(&net.mail(FRIEND)[..], [Message::Hello(it)] if it.echo == genuine.cookie));
}

/// The vouch is refused once the header comes, in the same call as the check of the builder's signature.
#[test]
fn one_peers_refused_message_does_not_get_another_distrusted() {
    let mut net = TestNet::running(40);
    net.announce(0);
    let vouch = Message::Vouch { slot: 0, question: Question::Custodian, header: [7; 20] };
    (0..40).filter(|&who| who != STRANGER).for_each(|who| net.say(STRANGER, who, vouch.clone()));
    net.run_until(net.population.chain.start_of(0));
    net.give(net.population.builder, Input::Blob { slot: 0, bytes: blob(0) });
    net.finish();
    assert_eq!((0..40).map(|who| net.dropped(who, Dropped::OverBudget)).sum::<u64>(), 0);
    assert!((0..40).all(|who| net.verdict(who, 0).is_some_and(|verdict| verdict.is_available())));
}

#[test]
fn a_peer_that_is_one_announcement_apart_is_heard_although_the_chain_skips_numbers() {
    let mut net = TestNet::new(Population::new(4));
    net.start_node(NODE, |_| true);
    [0, 10, 20].into_iter().for_each(|slot| net.announce(slot));
    let mut is_heard = |(theirs, slot)| {
        let refused = net.dropped(NODE, Dropped::Unauthenticated);
        net.epoch = theirs;
        net.say(FRIEND, NODE, Message::Greet { slot });
        net.run_for(ms(1));
        net.dropped(NODE, Dropped::Unauthenticated) == refused
    };
    assert_eq!([(10, 10), (30, 20)].map(&mut is_heard), [true; 2]);
    assert_eq!([(0, 0), (0, 20), (30, 10)].map(is_heard), [false; 3]);
}
