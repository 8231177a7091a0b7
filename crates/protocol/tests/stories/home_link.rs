//! One member among 10,000 scripted validators, behind a model of a home link. The blob is withheld.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use larkspur_grid::{Axis, LineId};
use larkspur_protocol::{Endpoint, Input, Machine, Node, NodeSettings, Output};
use larkspur_verdict::{Class, Timetable, WINDOW};
use larkspur_wire::{Band, Datagram, Message, NOTICE, Time, Verdict};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{Disk, Fixtures, LINK, Population, Who, blob, ms};

const NODES: usize = 10_000;
/// A pulse of junk comes at so many times the link's rate.
const PULSE_RATE: u32 = 20;

#[derive(Clone, Copy, Debug)]
struct World {
    /// The link drops what would wait for longer than this.
    queue: Duration,
    /// Junk comes to the port that the node reads, for the first time in every second time.
    pulses: Option<(Duration, Duration)>,
    /// A firewall admits only those whom the node has sent to: in this slot, or this share before it.
    firewall: Option<f64>,
    /// How far the honest witnesses' clocks and chains are behind the member's.
    skew: Duration,
    /// The least and the most milliseconds from an honest peer.
    one_way_ms: (u64, u64),
    /// When the builder gives the member its header and columns.
    header_at: Duration,
    /// When the deniers get the columns of a rival header.
    rival_at: Duration,
    /// From when until when the member's uplink holds every datagram. It loses none.
    stall: Option<(Duration, Duration)>,
    /// From when until when junk comes to the port that the node reads.
    junk: Option<(Duration, Duration)>,
}

const SOUND: World = World {
    queue: ms(100),
    pulses: None,
    firewall: None,
    skew: ms(0),
    one_way_ms: (20, 150),
    header_at: ms(0),
    rival_at: ms(60_000),
    stall: None,
    junk: None,
};

fn colludes(who: Who) -> bool {
    who % 5 < 3 || who == NODES
}

fn verdict(population: &Population, world: World, seed: usize) -> Verdict {
    let mut rng = ChaCha8Rng::seed_from_u64(seed as u64);
    let info = population.chain.slot(0);
    let (context, start) = (population.context(0), info.start);
    let voter = population.committee(0).into_iter().filter(|&it| !colludes(it)).nth(seed).unwrap();
    static FIXTURES: std::sync::OnceLock<Fixtures> = std::sync::OnceLock::new();
    let fixtures = FIXTURES.get_or_init(|| Fixtures::new(population, 0, &blob(0)));
    let band = |who: Who| Band::assigned(&context, &population.keys[who].public(), Axis::Column);
    let is_up = |who: Who| !colludes(who) && !(who / 5).is_multiple_of(8) && who != voter;
    let lacks = |who: Who| band(who).index <= context.bands / 2;
    let settings = NodeSettings { holdable_bytes: Some(0), ..<_>::default() };
    let mut node = Endpoint::new(population.setup(voter, |_| true), Node::new(settings));
    node.handle(start - NOTICE - ms(1000), Input::Validators(info.validators.clone()));
    node.handle(start - NOTICE - ms(1000), Input::Joined(Vec::new()));
    node.handle(start - NOTICE, Input::Slot(info.clone()));

    let (near, far) = world.one_way_ms;
    let one_way: Vec<_> = (0..NODES).map(|_| ms(rng.random_range(near..=far))).collect();
    let mut open: BTreeSet<_> =
        (0..NODES).filter(|_| rng.random_bool(world.firewall.unwrap_or(1.0))).collect();
    let (mut coming, mut made) = (BTreeMap::new(), 0_u64);
    let mut send = |coming: &mut BTreeMap<_, _>, at: Time, who: Who, message: Option<Message>| {
        made += 1;
        coming.insert((at, made), (who, message));
    };
    for (message, turn) in fixtures.manifest().chain(fixtures.columns(band(voter))).zip(0..) {
        send(&mut coming, start + world.header_at + ms(1) * turn, NODES, Some(message));
    }
    let takes =
        |len: usize| Duration::from_nanos((len as u64 + 28) * 8_000_000_000 / LINK.down_bits_per_s);
    let in_pulse = |at: Time| {
        world.pulses.is_some_and(|(on, period)| {
            at >= start + ms(2200)
                && at.since(start + ms(2200)).as_micros() % period.as_micros() < on.as_micros()
        })
    };
    let mut at = start + ms(2200);
    while world.pulses.is_some() && at < start + ms(3600) {
        if in_pulse(at) {
            send(&mut coming, at, NODES, None);
        }
        at = at + takes(1200) / PULSE_RATE;
    }

    if let Some((from, until)) = world.junk {
        let times = std::iter::successors(Some(start + from), |&at| Some(at + takes(1200) / 50));
        times
            .take_while(|&at| at < start + until)
            .for_each(|at| send(&mut coming, at, NODES, None));
    }

    let lease = Timetable::new(Class::Member, NODES as u32).lease;
    let (mut disk, mut busy_until, mut through) = (Disk::default(), start, BTreeMap::new());
    let mut now = start;
    while disk.verdicts.is_empty() {
        now = now + Duration::from_micros(250);
        while let Some(first) = coming.first_entry().filter(|it| it.key().0 <= now) {
            let ((at, order), (who, message)) = first.remove_entry();
            if busy_until.since(at) <= world.queue && (colludes(who) || open.contains(&who)) {
                let bytes = match message {
                    Some(message) => population.datagram(who, voter, 0, &message),
                    None => Bytes::from_static(&[0; 1200]),
                };
                busy_until = busy_until.max(at) + takes(bytes.len());
                through.insert((busy_until, order), (who, bytes));
            }
        }
        while let Some(first) = through.first_entry().filter(|it| it.key().0 <= now) {
            let ((at, _), (who, bytes)) = first.remove_entry();
            let (from, waited) = (population.address(who), now.since(at));
            node.handle(now, Input::Datagram { from, bytes, waited });
        }
        while let Some(output) = node.poll(now) {
            let (to, bytes) = match output {
                Output::Send { to, bytes, .. } => (to, bytes),
                Output::Disk(request) => {
                    disk.execute(request)
                        .into_iter()
                        .for_each(|it| node.handle(now, Input::Disk(it)));
                    continue;
                }
                Output::Compute(job) => {
                    node.handle(now, Input::Computed(job.run()));
                    continue;
                }
                _ => continue,
            };
            let who = usize::from(to.port() - 1000);
            let Ok(Datagram::FromPeer(datagram)) = Datagram::decode(bytes) else { continue };
            open.insert(who);
            let sent_at = now;
            let now = match world.stall {
                Some((from, until)) if now >= start + from => {
                    now.max(start + until + now.since(start + from) / 20)
                }
                _ => now,
            };
            // A witness knows of the slot from eight seconds before it starts by its own chain.
            let is_reached = is_up(who) && now + one_way[who] >= start + world.skew - NOTICE;
            match datagram.message {
                Message::Ask { position, count, .. } if colludes(who) => {
                    for column in (position.column.0..).take(count.into()) {
                        let sample = fixtures.sample(LineId::Row(position.row).position(column));
                        send(&mut coming, now + ms(10), who, Some(sample));
                    }
                }
                Message::Ping { slot, nonce } if colludes(who) => {
                    // Half of the colluders hold their answers back for as long as they count.
                    let holds_back = world.stall.is_some() && who % 10 < 5;
                    let now = if holds_back { now.max(sent_at + ms(380)) } else { now };
                    // Colluders repeat an answer that has to get through one of their pulses.
                    let copies = if in_pulse(now + ms(10)) { 30 } else { 1 };
                    for _ in 0..copies {
                        let at = now + ms(10) + Duration::from_micros(rng.random_range(0..500));
                        send(&mut coming, at, who, Some(Message::Pong { slot, nonce }));
                    }
                }
                Message::Ping { slot, nonce } if is_reached => {
                    send(
                        &mut coming,
                        now + 2 * one_way[who],
                        who,
                        Some(Message::Pong { slot, nonce }),
                    );
                }
                Message::Poll(poll) if is_reached && !lacks(who) => {
                    let yes = Message::Yes { slot: poll.slot, nonce: poll.nonce };
                    send(&mut coming, now + 2 * one_way[who], who, Some(yes));
                }
                Message::Subscribe { slot, delay_ms, .. } if is_reached && lacks(who) => {
                    let first = now
                        + one_way[who]
                        + ms(delay_ms.into())
                        + rng.random_range(Duration::ZERO..WINDOW);
                    for at in
                        (0..lease.div_duration_f64(WINDOW) as u32).map(|it| first + WINDOW * it)
                    {
                        let word = match at < start + world.rival_at {
                            true => Message::NotYet { slot },
                            false => Message::Holds { slot, header: [1; 20] },
                        };
                        send(&mut coming, at + one_way[who], who, Some(word));
                    }
                }
                _ => {}
            }
        }
    }
    disk.verdicts.remove(&0).unwrap()
}

/// How many of `SEEDS` members say "available".
fn fooled(population: &Population, world: World) -> usize {
    const SEEDS: usize = 10;
    let verdicts: Vec<_> = (0..SEEDS).map(|seed| verdict(population, world, seed)).collect();
    let fooled = verdicts.iter().filter(|it| it.is_available()).count();
    let Verdict { reason, heard, .. } = &verdicts[0];
    println!(
        "{fooled} of {SEEDS}: {world:?}\n     first: {reason:?}, {} noes, {} allowed",
        heard.noes, heard.noes_allowed
    );
    fooled
}

fn population() -> Population {
    let mut population = Population::new(NODES).trusting_silence();
    population.network.committee = 400;
    population.network.samples = 75;
    population.network.side = larkspur_grid::Side::new(512).unwrap();
    population.chain.network = population.network;
    println!("{} bands", population.context(0).bands);
    population
}

#[test]
fn a_sound_link_and_a_steady_flood_fool_nobody() {
    let population = population();
    assert_eq!(fooled(&population, SOUND), 0);
    assert_eq!(fooled(&population, World { header_at: ms(2300), ..SOUND }), 0);
    assert_eq!(
        fooled(&population, World { queue: ms(5), pulses: Some((ms(80), ms(80))), ..SOUND }),
        0
    );
}

#[test]
fn a_flood_in_pulses_fools_no_member_behind_a_short_queue_or_a_usual_one() {
    let population = population();
    let pulsed =
        |queue| World { queue: ms(queue), pulses: Some((ms(64 - queue), ms(74))), ..SOUND };
    assert_eq!([10, 50].map(|queue| fooled(&population, pulsed(queue))), [0, 0]);
}

#[test]
fn clocks_that_are_seconds_apart_fool_nobody() {
    let population = population();
    let skewed = |skew| World { skew: ms(skew), one_way_ms: (100, 200), ..SOUND };
    assert_eq!([200, 500, 3000].map(|skew| fooled(&population, skewed(skew))), [0; 3]);
}

#[test]
fn a_firewall_that_admits_only_answers_fools_nobody() {
    let population = population();
    let behind = |(share, at)| World { firewall: Some(share), header_at: ms(at), ..SOUND };
    let worlds = [(0.0, 0), (0.0, 2000), (0.0, 2300), (0.1, 2300), (0.3, 2300)];
    assert_eq!(worlds.map(|it| fooled(&population, behind(it))), [0; 5]);
}

#[test]
fn a_rival_header_in_mid_slot_fools_nobody_despite_a_stalled_uplink_and_a_short_flood() {
    let population = population();
    for at in [600, 2600].map(ms) {
        let (stall, junk) = (Some((at - ms(50), at + ms(350))), Some((at + ms(30), at + ms(105))));
        let world = World { one_way_ms: (40, 80), rival_at: at, stall, junk, ..SOUND };
        assert_eq!(fooled(&population, world), 0);
    }
}
