//! The circumstances of one listener's slot. Times are true milliseconds from the slot's start.

use std::time::Duration;

use larkspur_verdict::{Class, Moment, NOTICE, Premises, Start, Timetable};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::link::{Link, some_of};
use crate::millis;

/// The sizes of network and their weights. A history costs more in a larger one.
const SIZES: [(u32, u32); 8] =
    [(256, 16), (400, 16), (512, 16), (1000, 16), (2048, 16), (5000, 8), (10_000, 11), (20_000, 1)];
/// How late a chain may announce the slot to a witness.
const LAG_MAX: f64 = 5000.0;
/// What a right clock reads when the slot starts.
const START: f64 = 100_000.0;

/// How one node's sense of time is wrong. The assumptions allow either fault, but not both.
#[derive(Clone, Copy, Debug)]
pub enum Timing {
    /// Its clock is right, and its chain announces the slot this much too late.
    Lags(f64),
    /// Its chain is on time, and its clock is this far ahead.
    Ahead(f64),
}

impl Timing {
    /// A node that has neither fault.
    pub const RIGHT: Self = Self::Lags(0.0);

    fn draw(rng: &mut ChaCha8Rng, lag_max: f64) -> Self {
        match rng.random_range(0..6) {
            0 => Self::Lags(some_of(rng, lag_max)),
            1 => Self::Ahead(rng.random_range(-1500.0..1500.0)),
            2 => Self::Ahead(rng.random_range(-7000.0..7000.0)),
            _ => Self::RIGHT,
        }
    }

    fn lag_and_lead(self) -> (f64, f64) {
        match self {
            Self::Lags(lag) => (lag, 0.0),
            Self::Ahead(lead) => (0.0, lead),
        }
    }

    /// What its clock reads `at` a true time.
    pub fn clock(self, at: f64) -> Moment {
        Duration::from_micros(((START + at + self.lag_and_lead().1) * 1e3) as u64)
    }

    /// The true time at which its clock reads `moment`.
    pub fn when(self, moment: Moment) -> f64 {
        millis(moment) - START - self.lag_and_lead().1
    }

    /// When it learns of the slot.
    pub fn announced_at(self) -> f64 {
        self.lag_and_lead().0 - millis(NOTICE)
    }

    /// The slot's start as it sees it.
    pub fn start(self) -> Start {
        Start::new(Self::RIGHT.clock(0.0), self.clock(self.announced_at()))
    }

    /// The start for a node that wrongly takes no notice of when it was told.
    pub fn start_by_clock_alone() -> Start {
        Self::RIGHT.start()
    }
}

/// What the builder does with the listener's header.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Builder {
    /// Every custodian that is up gets its columns, but for so many of the honest ones.
    Honest { lacking: u32 },
    /// It withholds the bands in which the listener knows the fewest honest custodians. This share
    /// of those get the columns of a rival header, and the rest get nothing.
    Withholds { rival_share: f64 },
}

/// When colluders say "yes" to a poll.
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
}

/// Everything about one history, but for the draws that are made as it is played.
#[derive(Clone, Debug)]
pub struct World {
    pub class: Class,
    pub validators: u32,
    pub colluders: u32,
    /// The share of the honest validators that the listener knows. It knows every colluder.
    pub view: f64,
    /// How many times as often as it must the listener polls its witnesses.
    pub surplus: f64,
    /// Whether it judges after every "yes", or only after each batch of arrivals.
    pub is_eager: bool,
    /// How long a header that it is shown waits for its signature check.
    pub check_takes: f64,
    pub builder: Builder,
    pub tactic: Tactic,
    /// When it has its header and begins to poll. Safety must not depend on that.
    pub polls_from: f64,
    pub listener: Timing,
    /// The timing of the honest validators with even numbers, and with odd ones.
    pub witnesses: [Timing; 2],
    /// The share of the deniers whose downlinks are flooded, so that they get no polls, and from when.
    pub flood: (f64, f64),
    pub link: Link,
}

impl World {
    /// A withheld blob, with 60% colluding and nothing else amiss.
    pub fn plain(class: Class, validators: u32) -> Self {
        Self {
            class,
            validators,
            colluders: validators * 6 / 10,
            view: 1.0,
            surplus: 3.0,
            is_eager: true,
            check_takes: 0.0,
            builder: Builder::Withholds { rival_share: 0.0 },
            tactic: Tactic::Split(0.4),
            polls_from: millis(Timetable::new(class, validators).polls_from),
            listener: Timing::RIGHT,
            witnesses: [Timing::RIGHT; 2],
            flood: (0.0, 0.0),
            link: Link::SOUND,
        }
    }

    /// Draws a withheld blob, in circumstances that keep the assumptions.
    pub fn draw(rng: &mut ChaCha8Rng) -> Self {
        let class = if rng.random() { Class::Member } else { Class::Other };
        let validators = SIZES.choose_weighted(rng, |it| it.1).unwrap().0;
        let timetable = Timetable::new(class, validators);
        let listener = Timing::draw(rng, 9000.0);
        let start = listener.when(listener.start().earliest());
        let polls_from = match rng.random_range(0..4) {
            0 => rng.random_range(0.0..3000.0),
            1 => start + rng.random_range(0.0..millis(timetable.polls_from)),
            _ => start + millis(timetable.polls_from),
        };
        let (polls_from, window) =
            (polls_from.max(listener.announced_at()), millis(timetable.window));
        let moments = [polls_from, polls_from + window, millis(timetable.speaks_from)];
        let witnesses = Timing::draw(rng, LAG_MAX);
        let split = Tactic::Split(rng.random());
        let tactics = [Tactic::Prompt, split, Tactic::Spread, Tactic::Timed, Tactic::Hoard];
        Self {
            class,
            validators,
            colluders: validators * [60, 60, 50, 34].choose(rng).unwrap() / 100,
            view: *[1.0, 1.0, 1.0, 0.9, 0.7, 0.5, 0.2, 0.03].choose(rng).unwrap(),
            surplus: rng.random_range(1.0..4.0),
            is_eager: rng.random(),
            check_takes: some_of(rng, 600.0),
            builder: Builder::Withholds { rival_share: some_of(rng, 1.0).powi(3) },
            tactic: *tactics.choose(rng).unwrap(),
            polls_from,
            listener,
            witnesses: [
                witnesses,
                if rng.random() { witnesses } else { Timing::draw(rng, LAG_MAX) },
            ],
            flood: (some_of(rng, 1.0).powi(2), polls_from + rng.random_range(-1000.0..1500.0)),
            link: Link::draw(rng, window, &moments),
        }
    }

    /// Draws a world from the corner in which silence is weakest. Every denier has a rival header, so
    /// only polls can find it out, and troubles crowd the first of those.
    pub fn draw_aimed(rng: &mut ChaCha8Rng) -> Self {
        let Self { class, tactic, is_eager, .. } = Self::draw(rng);
        let plain = Self::plain(class, 512);
        let window = millis(Timetable::new(class, plain.validators).window);
        let link = Link::draw_crowded(rng, window, plain.polls_from);
        let builder = Builder::Withholds { rival_share: 1.0 };
        Self { surplus: 4.2, is_eager, builder, tactic, link, ..plain }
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
