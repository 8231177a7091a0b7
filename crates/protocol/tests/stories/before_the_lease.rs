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
    Datagram, Keys, Message, NOTICE, PublicKey, SecretKey, Signature, Time, Verdict,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{Disk, Fixtures, LINK, Population, Who, blob, ms};

const NODES: usize = 10_000;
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

fn verdict(population: &Population, world: World, seed: usize) -> Verdict {
    let mut rng = ChaCha8Rng::seed_from_u64(seed as u64);
    let info = population.chain.slot(0);
    let (context, start, committee) = (population.context(0), info.start, population.committee(0));
    let is_fit = |it: &Who| !colludes(*it) && committee.contains(it) == world.is_member;
    let voter = population.nodes().filter(is_fit).nth(seed).unwrap();
    static FIXTURES: OnceLock<Fixtures> = OnceLock::new();
    let fixtures = FIXTURES.get_or_init(|| Fixtures::new(population, 0, &blob(0)));
    let is_up = |who: Who| !colludes(who) && !(who / 5).is_multiple_of(8);
    let lacks = |who: Who| population.column_band(who, 0).index <= context.bands / 2;
    let boot = |who: Who, knows: &dyn Fn(Who) -> bool| {
        let settings = NodeSettings { holdable_bytes: Some(0), ..<_>::default() };
        let mut node = Endpoint::new(population.setup(who, knows), Node::new(settings));
        node.handle(start - NOTICE - ms(1000), Input::Validators(info.validators.clone()));
        node.handle(start - NOTICE - ms(1000), Input::Joined(Vec::new()));
        node.handle(start - NOTICE, Input::Slot(info.clone()));
        node
    };
    let knows = |who: Who| !world.has_thin_view || (who / 40) % 4 != 0;
    let mut node = boot(voter, &knows);
    let one_way: Vec<_> = (0..NODES).map(|_| ms(rng.random_range(20..=150))).collect();
    let junk_takes = Duration::from_nanos(1428 * 8_000_000_000 / LINK.down_bits_per_s);
    let junk_ends = start + ms(2000) + world.standing_queue;

    let (mut coming, mut made) = (BTreeMap::new(), 0_u64);
    let mut order = || (made += 1, made).1;
    let sealed = |who, message: Message| (who, population.datagram(who, voter, 0, &message));
    let given = fixtures.manifest().chain(fixtures.columns(population.column_band(voter, 0)));
    for (message, turn) in given.zip(0..) {
        coming.insert((start + world.header_at + ms(1) * turn, order()), sealed(NODES, message));
    }
    let denier = |who| {
        let node = boot(who, &|it| it == voter);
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
            node.handle(now, Input::Datagram { from, bytes, waited });
        }
        for (&who, it) in &mut deniers {
            let step = world.step.filter(|&(at, _)| now >= start + at);
            let clock = Time(now.0.strict_add_signed(step.map_or(0, |(_, by)| by * 1000)));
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
                let (from, bytes) = (population.address(voter), first.remove());
                it.node.handle(clock, Input::Datagram { from, bytes, waited: ms(0) });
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
    static POPULATION: OnceLock<Population> = OnceLock::new();
    let population = POPULATION.get_or_init(|| {
        let addresses = (0..=NODES).map(|who| ([10, 0, 0, 1], 1000 + who as u16).into());
        let mut population = Population::with(addresses.collect(), |seed| {
            let key = SecretKey::from_seed(&seed);
            let public = key.public();
            Arc::new(Cheap(key, public))
        });
        population.network.committee = 400;
        population.network.samples = 75;
        population.network.side = larkspur_grid::Side::new(512).unwrap();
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
