//! The circumstances of one listener's slot. Times are true milliseconds from the slot's start.

use std::ops::Range;
use std::time::Duration;

use larkspur_verdict::{Class, Premises, Silence, Timetable, WINDOW};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::link::{Link, Trouble, some_of};
use crate::millis;
use crate::schedule::Schedule;
use crate::timing::Timing;

/// The sizes of network and their weights. A history costs more in a larger one.
const SIZES: [(u32, u32); 8] =
    [(256, 16), (400, 16), (512, 16), (1000, 16), (2048, 16), (5000, 8), (10_000, 11), (20_000, 1)];

/// What the builder does with the listener's header.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Builder {
    /// Every custodian that is up gets its columns, but for so many of the honest ones.
    Honest { lacking: u32 },
    /// It withholds the bands in which the listener knows the fewest honest custodians. This share
    /// of those get the columns of a rival header, and the rest get nothing.
    Withholds { rival_share: f64 },
}

/// When colluders answer a ping. Unless they are silent, they also say "yes" to every poll.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Tactic {
    /// Never.
    Silent,
    /// At once.
    Prompt,
    /// This share of them at once, and the others at the last moment that counts.
    Split(f64),
    /// At any time that counts.
    Spread,
    /// They know the link's troubles, and spend their answers in them as far as those still count.
    Timed,
    /// They save up all their answers for the next trouble, however late that makes them.
    Hoard,
    /// At once, but after a batch only if at least this share of it went to them.
    Picky(f64),
}

/// Everything about one history, but for the draws that are made as it is played.
#[derive(Clone, Debug)]
pub struct World {
    pub class: Class,
    pub validators: u32,
    pub colluders: u32,
    /// The share of the honest validators that the listener knows. It knows every colluder.
    pub view: f64,
    pub schedule: Schedule,
    /// Whether it judges after every pong, or only after each batch of arrivals.
    pub is_eager: bool,
    pub builder: Builder,
    pub tactic: Tactic,
    /// The time in which the deniers that get a rival header have its columns on disk.
    pub handover: Range<f64>,
    pub listener: Timing,
    /// The timing of the honest validators with even numbers, and with odd ones.
    pub witnesses: [Timing; 2],
    /// The share of the honest validators whose downlinks are flooded, so that they get nothing, and
    /// when.
    pub flood: (f64, Range<f64>),
    pub link: Link,
    /// For how long the listener stands still with all its clocks, after it has subscribed and just
    /// before its leases begin. Its link's troubles go by its own time, and the witnesses' by theirs.
    pub stop: f64,
    /// Whether the validators that are down answer pings, with "astray".
    pub is_down_astray: bool,
    /// For how long before a window the listener counts noes too. The limit must hold without that, so
    /// it is zero where a withheld blob keeps the assumptions.
    pub look_back: Duration,
    /// The setting of its network. These histories are about one that trusts silence.
    pub silence: Silence,
}

impl World {
    /// A withheld blob, with 60% colluding and nothing else amiss.
    pub fn plain(class: Class, validators: u32) -> Self {
        Self {
            class,
            validators,
            colluders: validators * 6 / 10,
            view: 1.0,
            schedule: Schedule::real(class),
            is_eager: true,
            builder: Builder::Withholds { rival_share: 0.0 },
            tactic: Tactic::Split(0.4),
            handover: -9000.0..-9000.0,
            listener: Timing::RIGHT,
            witnesses: [Timing::RIGHT; 2],
            flood: (0.0, 0.0..0.0),
            link: Link::SOUND,
            stop: 0.0,
            is_down_astray: false,
            look_back: Duration::ZERO,
            silence: Silence::Trust,
        }
    }

    /// Draws a withheld blob, in circumstances that keep the assumptions.
    pub fn draw(rng: &mut ChaCha8Rng) -> Self {
        let class = if rng.random() { Class::Member } else { Class::Other };
        let validators = SIZES.choose_weighted(rng, |it| it.1).unwrap().0;
        let listener = Timing::of_listener(rng);
        let schedule = Schedule::draw(rng, class, listener.when(listener.start().earliest()));
        let from =
            listener.when(listener.start().of_listening().start).max(schedule.subscribes_from);
        let (window, lease) = (millis(WINDOW), millis(Timetable::new(class, validators).lease));
        let leases = from.max(schedule.leases_from);
        let handover = draw_span(rng, from - 1000.0..leases + 2500.0, 600.0);
        // A moment at which it has subscribed, or is doing so, and its leases have yet to begin.
        let early = rng.random_range(from..=leases);
        let moments =
            [from, early, leases + window, leases + 2.0 * window, leases + lease, handover.start];
        let flooded_at = *[from, from, early].choose(rng).unwrap();
        let witnesses = Timing::of_witness(rng, listener);
        let (split, picky) =
            (Tactic::Split(rng.random()), Tactic::Picky(rng.random_range(0.3..0.7)));
        let tactics = [Tactic::Prompt, split, Tactic::Spread, Tactic::Timed, Tactic::Hoard, picky];
        Self {
            class,
            validators,
            colluders: validators * [60, 60, 50, 34].choose(rng).unwrap() / 100,
            view: *[1.0, 1.0, 1.0, 0.9, 0.7, 0.5, 0.2, 0.03].choose(rng).unwrap(),
            schedule,
            is_eager: rng.random(),
            builder: Builder::Withholds { rival_share: some_of(rng, 1.0) },
            tactic: *tactics.choose(rng).unwrap(),
            handover,
            listener,
            witnesses: [
                witnesses,
                if rng.random() { witnesses } else { Timing::of_witness(rng, listener) },
            ],
            flood: (
                some_of(rng, 1.0).powi(2),
                draw_span(rng, flooded_at - 600.0..flooded_at + 600.0, 3000.0),
            ),
            link: Link::draw(rng, &moments),
            stop: 0.0,
            is_down_astray: false,
            look_back: Duration::ZERO,
            silence: Silence::Trust,
        }
    }

    /// Draws a world in which witnesses cannot reach the listener, or have left it behind: they hear of
    /// the slot late or never, or it has moved, or its clocks have stood still.
    pub fn draw_astray(rng: &mut ChaCha8Rng) -> Self {
        let drawn = Self::draw(rng);
        let schedule = Schedule::real(drawn.class);
        let link = Link { round_trips: 10.0..rng.random_range(30.0..400.0), ..Link::SOUND };
        let mut world =
            Self { schedule, link, listener: Timing::RIGHT, flood: (0.0, 0.0..0.0), ..drawn };
        world.witnesses = [Timing::RIGHT; 2];
        // Strays are heard only while pings leave.
        let gap = draw_span(rng, schedule.leases_at()..4000.0, 800.0);
        world.link.up.extend(rng.random_bool(0.5).then_some(Trouble::Cut(gap)));
        world.tactic = if rng.random() { world.tactic } else { Tactic::Split(0.0) };
        match rng.random_range(0..3) {
            0 => world.witnesses = [Timing::Lags(rng.random_range(5000.0..13_000.0)); 2],
            // A later move is like a detour: for a round trip, nothing shows it. `margins` has that.
            1 => world
                .link
                .down
                .push(Trouble::Move { from: rng.random_range(0.0..=schedule.leases_at()) }),
            _ => world.stop = rng.random_range(0.0..6000.0),
        }
        world
    }

    /// Draws a world from the corners in which silence is weakest. The network is small, and troubles
    /// crowd the subscriptions, either end of their leases, or the moment at which every denier gets a
    /// rival header.
    pub fn draw_aimed(rng: &mut ChaCha8Rng) -> Self {
        let drawn = Self::draw(rng);
        let plain = Self::plain(drawn.class, *[256, 512, 1000].choose(rng).unwrap());
        let from = drawn.schedule.subscribes_from.clamp(0.0, 2750.0);
        let lease = millis(Timetable::new(plain.class, plain.validators).lease);
        let leases = from.max(drawn.schedule.leases_from);
        let (early, late) = (rng.random_range(from..=leases), rng.random_range(0.0..lease));
        let at = *[from, from, early, leases, leases + lease, leases + late].choose(rng).unwrap();
        // The flood may last for as long as the listener subscribes.
        let flood = draw_span(rng, from - 100.0..from + 300.0, 600.0 + leases - from);
        let mut link = Link::draw_crowded(rng, at);
        let handover = draw_span(rng, at - 100.0..at + 400.0, 60.0);
        if rng.random_bool(0.25) {
            // The builder floods the listener while the first words about the rival arrive.
            let Range { start: near, end: far } = link.round_trips;
            link.down.push(Trouble::Full(handover.start + near / 2.0..handover.end + far / 2.0));
        }
        Self {
            schedule: Schedule { subscribes_from: from, ..drawn.schedule },
            is_eager: drawn.is_eager,
            builder: Builder::Withholds { rival_share: 1.0 },
            tactic: drawn.tactic,
            handover,
            flood: (drawn.flood.0, flood),
            link,
            ..plain
        }
    }

    /// The premises of a listener that knows so many peers.
    pub fn premises(&self, known: u32) -> Premises {
        Premises {
            validators: self.validators,
            colluders: self.colluders,
            committee: 400.min(self.validators / 3),
            known,
            bands: 1 << (self.validators / 64).min(128).ilog2(),
        }
    }
}

/// Draws a time that begins within `begins`, and lasts up to `longest`.
fn draw_span(rng: &mut ChaCha8Rng, begins: Range<f64>, longest: f64) -> Range<f64> {
    let from = rng.random_range(begins);
    from..from + rng.random_range(0.0..longest)
}
