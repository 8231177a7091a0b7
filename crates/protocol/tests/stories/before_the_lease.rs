//! What can happen at a witness between a subscription and its lease. The blob is withheld, under one
//! header. The listener and every denier that it knows are real nodes, among 10,000 scripted ones.
//! No datagram is lost anywhere, and the listener's own link and clock are perfect.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use larkspur_grid::{Hash, LineId};
use larkspur_protocol::{Endpoint, Input, Machine, Node, NodeSettings, Output};
use larkspur_wire::{
    Datagram, Keys, Message, NOTICE, PublicKey, SecretKey, Signature, SlotInfo, Time, Validator,
    Verdict,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{Disk, Fixtures, LINK, Population, Who, answer_to, blob, ms};

const NODES: usize = 10_000;
/// The default of `randomness_lead_s`, and the truth about this chain.
const LEAD: Duration = Duration::from_secs(4);
const JUNK: [u8; 1400] = [0; 1400];

/// Real signatures, and shared secrets that are cheap to make.
struct Cheap(SecretKey, PublicKey);

impl Keys for Cheap {
    fn public(&self) -> PublicKey {
        self.1
    }
    fn sign(&self, digest: &Hash) -> Signature {
        self.0.sign(digest)
    }
    fn verify(&self, signer: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        self.0.verify(signer, digest, signature)
    }
    fn shared(&self, peer: &PublicKey) -> Option<Hash> {
        Some(std::array::from_fn(|at| self.1.0[at] ^ peer.0[at]))
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct World {
    is_member: bool,
    /// Whether the listener and a quarter of the validators have never met.
    has_thin_view: bool,
    /// When the builder gives the listener its header and columns.
    header_at: Duration,
    /// When the deniers' clocks, which were right, step, and by how many milliseconds.
    step: Option<(Duration, i64)>,
    /// Junk at the port that they read keeps this much in the deniers' queues from 0 s until 2 s.
    standing_queue: Duration,
    /// How far the listener's clock and its chain are both behind.
    listener_lag: Duration,
    /// How far the deniers' clocks and their chains are both behind.
    denier_lag: Duration,
    /// How far the deniers' clocks have been ahead since they joined. Their chains are right.
    deniers_ahead: Duration,
    /// Until when the deniers' processes are paused, from the slot's start. Their sockets keep all.
    paused_until: Duration,
    /// Whether there are 401 validators on one continent, so that only the listener is no member.
    is_lone_outsider: bool,
    /// When the listener's downlink is cut, for colluders too, in milliseconds.
    cut: (u64, u64),
    /// Whether the listener knows only colluders until the randomness is out. They then introduce
    /// it to the honest custodians of the bands that the builder will seed.
    is_introduced: bool,
}

struct Denier {
    node: Endpoint<Node>,
    inbox: BTreeMap<(Time, u64), Bytes>,
    /// When the next datagram of junk comes off its link.
    junk_at: Time,
    has_stepped: bool,
}

fn colludes(who: Who) -> bool {
    who % 5 < 3 || who == NODES
}

/// Has discovery name `peers` to a node, four in a millisecond, and has them answer its hellos.
fn introduce(
    population: &Population,
    (me, node): (Who, &mut Endpoint<Node>),
    peers: impl Iterator<Item = Who>,
    mut now: Time,
) {
    for who in peers {
        now = now + Duration::from_micros(250);
        node.handle(now, Input::Peer(population.contacts[who]));
        while let Some(output) = node.poll(now) {
            if let Output::Send { to, bytes, .. } = output
                && let Ok(Datagram::FromPeer(datagram)) = Datagram::decode(bytes)
                && let Message::Hello(hello) = datagram.message
                && !hello.is_settled
            {
                let who = usize::from(to.port() - 1000);
                let bytes = population.datagram(who, me, 0, &answer_to(&hello).into());
                node.handle(now, Input::Datagram { from: to, bytes, waited: ms(0) });
            }
        }
    }
}

fn verdict(population: &Population, world: World, seed: usize) -> Verdict {
    let mut rng = ChaCha8Rng::seed_from_u64(seed as u64);
    let info = population.chain.slot(0);
    let (context, start, committee) = (population.context(0), info.start, population.committee(0));
    let is_fit = |it: &Who| !colludes(*it) && committee.contains(it) == world.is_member;
    let (voter, info) = if world.is_lone_outsider {
        let committee = (0..400).map(Validator).collect();
        (400, Arc::new(SlotInfo { committee, ..(*info).clone() }))
    } else {
        (population.nodes().filter(is_fit).nth(seed).unwrap(), info)
    };
    static FIXTURES: [OnceLock<Fixtures>; 2] = [const { OnceLock::new() }; 2];
    let fixtures = &FIXTURES[usize::from(world.is_lone_outsider)];
    let fixtures = fixtures.get_or_init(|| Fixtures::new(population, 0, &blob(0)));
    let is_up = |who: Who| !colludes(who) && !(who / 5).is_multiple_of(8);
    let lacks = |who: Who| population.column_band(who, 0).index <= context.bands / 2;
    let boot = |who: Who, knows: &dyn Fn(Who) -> bool, ahead: Duration| {
        let start = start + ahead;
        let settings =
            NodeSettings { randomness_lead: LEAD, holdable_bytes: Some(0), ..<_>::default() };
        let mut node = Endpoint::new(population.setup(who, knows), Node::new(settings));
        node.handle(start - NOTICE - ms(30_000), Input::Validators(info.validators.clone()));
        node.handle(start - NOTICE - ms(30_000), Input::Joined(Vec::new()));
        if world.is_introduced && who == voter {
            let holders = population.nodes().filter(|&it| it != voter && is_up(it) && !lacks(it));
            let from = start - NOTICE - LEAD - world.listener_lag + ms(200);
            introduce(population, (voter, &mut node), holders, from);
        }
        node.handle(start - NOTICE, Input::Slot(info.clone()));
        node
    };
    let knows = |who: Who| match world.is_introduced {
        true => colludes(who),
        false => !world.has_thin_view || !(who / 40).is_multiple_of(4),
    };
    let mut node = boot(voter, &knows, ms(0));
    let farthest = if world.is_lone_outsider { 50 } else { 150 };
    let one_way: Vec<_> = (0..NODES).map(|_| ms(rng.random_range(20..=farthest))).collect();
    let junk_takes = Duration::from_nanos(1428 * 8_000_000_000 / LINK.down_bits_per_s);
    let junk_ends = start + ms(2000) + world.standing_queue;

    let (mut coming, mut made) = (BTreeMap::new(), 0_u64);
    let mut order = || (made += 1, made).1;
    let sealed = |who, message: Message| (who, population.datagram(who, voter, 0, &message));
    let given = fixtures.manifest().chain(fixtures.columns(population.column_band(voter, 0)));
    for (message, turn) in given.zip(0..) {
        coming.insert(
            (start + world.header_at + ms(1) * turn, order()),
            sealed(population.builder, message),
        );
    }
    let denier = |who| {
        let node = boot(who, &|it| it == voter, world.deniers_ahead);
        (who, Denier { node, inbox: BTreeMap::new(), junk_at: start, has_stepped: false })
    };
    let denies = |&who: &Who| who != voter && knows(who) && is_up(who) && lacks(who);
    let mut deniers: BTreeMap<_, _> = population.nodes().filter(denies).map(denier).collect();
    let (mut disk, mut now) = (Disk::default(), start);
    while disk.verdicts.is_empty() {
        now = now + ms(1);
        while let Some(first) = coming.first_entry().filter(|it| it.key().0 <= now) {
            let ((at, _), (who, bytes)) = first.remove_entry();
            let (from, waited) = (population.address(who), now.since(at));
            if !(start + ms(world.cut.0)..start + ms(world.cut.1)).contains(&at) {
                node.handle(now, Input::Datagram { from, bytes, waited });
            }
        }
        // The loop runs by the listener's clock.
        let true_now = now + world.listener_lag;
        for (&who, it) in deniers.iter_mut().filter(|_| true_now >= start + world.paused_until) {
            let step = world.step.filter(|&(at, _)| true_now >= start + at);
            let clock = true_now + world.deniers_ahead - world.denier_lag;
            let clock = Time(clock.0.strict_add_signed(step.map_or(0, |(_, by)| by * 1000)));
            if step.is_some() && !std::mem::replace(&mut it.has_stepped, true) {
                it.node.handle(clock, Input::ClockStepped);
            }
            while !world.standing_queue.is_zero() && it.junk_at <= now.min(junk_ends) {
                let (from, waited) = (population.address(0), now.since(it.junk_at));
                let bytes = Bytes::from_static(&JUNK);
                it.node.handle(clock, Input::Datagram { from, bytes, waited });
                it.junk_at = it.junk_at + junk_takes;
            }
            while let Some(first) = it.inbox.first_entry().filter(|it| it.key().0 <= now) {
                let ((at, _), bytes) = first.remove_entry();
                let (from, waited) = (population.address(voter), now.since(at));
                it.node.handle(clock, Input::Datagram { from, bytes, waited });
            }
            while let Some(output) = it.node.poll(clock) {
                if let Output::Send { to, bytes, .. } = output
                    && to == population.address(voter)
                {
                    coming.insert((now + one_way[who], order()), (who, bytes));
                }
            }
        }
        while let Some(output) = node.poll(now) {
            let (to, bytes) = match output {
                Output::Send { to, bytes, .. } => (to, bytes),
                Output::Disk(request) => {
                    let replies = disk.execute(request).into_iter();
                    replies.for_each(|it| node.handle(now, Input::Disk(it)));
                    continue;
                }
                Output::Compute(job) => {
                    node.handle(now, Input::Computed(job.run()));
                    continue;
                }
                _ => continue,
            };
            let who = usize::from(to.port() - 1000);
            let Ok(Datagram::FromPeer(datagram)) = Datagram::decode(bytes.clone()) else {
                continue;
            };
            match datagram.message {
                Message::Ask { position, count, .. } if colludes(who) => {
                    for column in (position.column.0..).take(count.into()) {
                        let sample = fixtures.sample(LineId::Row(position.row).position(column));
                        coming.insert((now + ms(10), order()), sealed(who, sample));
                    }
                }
                Message::Ping { slot, nonce } if colludes(who) || (is_up(who) && !lacks(who)) => {
                    let at = now + if colludes(who) { ms(10) } else { 2 * one_way[who] };
                    coming.insert((at, order()), sealed(who, Message::Pong { slot, nonce }));
                }
                Message::Subscribe { .. } | Message::Ping { .. } if is_up(who) && lacks(who) => {
                    let denier = deniers.get_mut(&who).unwrap();
                    let at = now + one_way[who];
                    let at = at.max((at + world.standing_queue).min(junk_ends));
                    denier.inbox.insert((at, order()), bytes);
                }
                _ => {}
            }
        }
    }
    disk.verdicts.remove(&0).unwrap()
}

fn fooled(world: World) -> usize {
    const SEEDS: usize = 3;
    static POPULATIONS: [OnceLock<Population>; 2] = [const { OnceLock::new() }; 2];
    let (nodes, side) = if world.is_lone_outsider { (401, 64) } else { (NODES, 512) };
    let population = POPULATIONS[usize::from(world.is_lone_outsider)].get_or_init(|| {
        let addresses = (0..=nodes).map(|who| ([10, 0, 0, 1], 1000 + who as u16).into());
        let mut population = Population::with(addresses.collect(), |seed| {
            let key = SecretKey::from_seed(&seed);
            let public = key.public();
            Arc::new(Cheap(key, public))
        })
        .trusting_silence();
        population.network.committee = 400;
        population.network.samples = 75;
        population.network.side = larkspur_grid::Side::new(side).unwrap();
        population.network.band_custodians = larkspur_wire::BAND_CUSTODIANS;
        population.chain.network = population.network;
        population
    });
    let verdicts: Vec<_> = (0..SEEDS).map(|seed| verdict(population, world, seed)).collect();
    let fooled = verdicts.iter().filter(|it| it.is_available()).count();
    let Verdict { reason, heard, .. } = &verdicts[0];
    let (noes, allowed) = (heard.noes, heard.noes_allowed);
    println!("{fooled} of {SEEDS}: {world:?}; first: {reason:?}, {noes} noes, {allowed} allowed");
    fooled
}

#[test]
fn nobody_is_fooled_if_nothing_happens() {
    let worlds = [false, true].map(|is_member| World { is_member, ..World::default() });
    assert_eq!(worlds.map(fooled), [0; 2]);
}

#[test]
fn witnesses_whose_clocks_step_still_deny_to_other_nodes() {
    let stepped = |(at, by)| World { step: Some((ms(at), by)), ..World::default() };
    let steps = [(2200, -500), (2200, -750), (2200, -1000), (2200, 1000), (2200, 1900)];
    assert_eq!(steps.map(|it| fooled(stepped(it))), [0; 5]);
}

#[test]
fn witnesses_whose_clocks_step_still_deny_to_members() {
    let member = World { is_member: true, header_at: ms(1000), ..World::default() };
    let stepped = |(at, by)| World { step: Some((ms(at), by)), ..member };
    let steps = [(1500, -500), (1500, -1000), (1400, -750)];
    assert_eq!(steps.map(|it| fooled(stepped(it))), [0; 3]);
}

#[test]
fn flooded_witnesses_with_long_queues_still_deny() {
    let queued = |queue| World { standing_queue: ms(queue), has_thin_view: true, ..<_>::default() };
    assert_eq!([100, 600, 800].map(|it| fooled(queued(it))), [0; 3]);
}

#[test]
fn flooded_witnesses_with_long_queues_still_deny_in_a_full_view() {
    assert_eq!(fooled(World { standing_queue: ms(1000), ..World::default() }), 0);
}

/// Their chains are right throughout. In the last two worlds, every clock is right within 2 s too.
#[test]
fn witnesses_whose_clocks_step_past_the_end_of_their_duty_still_deny() {
    let member = World { is_member: true, header_at: ms(1000), ..World::default() };
    let worlds = [
        World { step: Some((ms(500), 10_000)), ..member },
        World { step: Some((ms(500), 10_000)), ..World::default() },
        World { step: Some((ms(500), 2000)), listener_lag: ms(2000), ..member },
        World { step: Some((ms(500), 2000)), listener_lag: ms(2000), ..World::default() },
    ];
    assert_eq!(worlds.map(fooled), [0; 4]);
}

#[test]
fn a_listener_that_is_two_seconds_behind_is_not_fooled() {
    let late = |is_member| World { is_member, listener_lag: ms(2000), ..World::default() };
    assert_eq!([false, true].map(late).map(fooled), [0; 2]);
}

#[test]
fn witnesses_whose_clocks_were_ahead_when_they_joined_still_deny() {
    let ahead = |by| World { is_member: true, deniers_ahead: ms(by), ..World::default() };
    assert_eq!([30_000, 60_000].map(ahead).map(fooled), [0; 2]);
}

#[test]
fn witnesses_that_read_their_subscriptions_late_still_deny() {
    let paused = |until| World { paused_until: ms(until), denier_lag: ms(1000), ..<_>::default() };
    assert_eq!([0, 2000, 2500].map(paused).map(fooled), [0; 3]);
}

#[test]
fn a_short_cut_does_not_fool_a_listener_that_is_alone_in_its_class() {
    let cut = |cut| World { is_lone_outsider: true, cut, ..World::default() };
    assert_eq!([(0, 0), (3080, 3165), (3480, 3565)].map(cut).map(fooled), [0; 3]);
}

#[test]
fn a_listener_that_is_behind_does_not_count_on_peers_that_it_met_after_the_randomness() {
    let member = World { is_member: true, is_introduced: true, ..World::default() };
    let behind = |lag| World { listener_lag: ms(lag), ..member };
    assert_eq!([0, 500, 2000].map(behind).map(fooled), [0; 3]);
}
