//! The listener's link, and the paths between it and its peers. Times are in milliseconds.

use std::ops::Range;

use larkspur_verdict::{ROUND_TRIP_MAX, WINDOW};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::millis;

/// The most loss each way.
const LOSS_MAX: f64 = 0.05;
/// The share of a window's words that may go missing unseen besides, so that 65% are left.
const UNSEEN_MAX: f64 = 0.28;
/// The share of a window that the two ends of a break can hide: four ticks of forty.
const BREAK_HIDES: f64 = 0.1;
/// How many times faster a queue drains than it would have filled in a stall.
const DRAIN_SPEED: f64 = 20.0;

/// One thing that goes wrong in one direction.
#[derive(Clone, Debug)]
pub enum Trouble {
    /// The link holds every datagram for this time, and loses none.
    Stall(Range<f64>),
    /// The link loses every datagram for this time.
    Cut(Range<f64>),
    /// Junk fills the downlink, and the listener sees that. Only colluders, who repeat themselves,
    /// get through.
    Full(Range<f64>),
    /// Junk that the listener cannot see fills the downlink, which delivers only this `share` of anybody's
    /// datagrams. Colluders send so many `copies` of each pong meanwhile.
    Crowd { span: Range<f64>, share: f64, copies: u32 },
    /// The listener gets another address `from` then on, and is not told. Only colluders, and answers
    /// that go to where a ping came from, still reach it.
    Move { from: f64 },
    /// A queue grows to `delay` in the time of `growing`, and drains from `until` on.
    Queue { growing: Range<f64>, delay: f64, until: f64 },
    /// The paths of honest peers take `delay` longer `from` then on. Colluders are spared.
    Detour { from: f64, delay: f64 },
}

impl Trouble {
    /// The time in which honest peers are harder to hear.
    pub fn span(&self) -> Range<f64> {
        match self {
            Self::Stall(span) | Self::Cut(span) | Self::Full(span) => span.clone(),
            Self::Crowd { span, .. } => span.clone(),
            Self::Move { from } => *from..f64::INFINITY,
            Self::Queue { growing, delay, .. } => growing.start..growing.end + delay,
            Self::Detour { from, delay } => *from..from + delay,
        }
    }

    /// When a datagram that meets this trouble `at` some time is past it, unless it is lost.
    fn pass(&self, at: f64, is_honest: bool) -> Option<f64> {
        match self {
            Self::Stall(span) if at >= span.start => {
                Some(at.max(span.end + (at - span.start) / DRAIN_SPEED))
            }
            Self::Cut(span) if span.contains(&at) => None,
            Self::Full(span) if span.contains(&at) && is_honest => None,
            Self::Queue { growing, delay, until } => {
                let grown = delay * ((at - growing.start) / (growing.end - growing.start)).min(1.0);
                let drained = (at - until).max(0.0) * (1.0 - 1.0 / DRAIN_SPEED);
                Some(at + (grown - drained).max(0.0))
            }
            Self::Detour { from, delay } if at >= *from && is_honest => Some(at + delay),
            _ => Some(at),
        }
    }
}

/// The far end of a path.
#[derive(Clone, Copy, Debug)]
pub enum End {
    /// An honest peer, with the time that a datagram takes each way.
    Honest(f64),
    /// A colluder. It is next door, and loses nothing by chance.
    Colluder,
}

/// All that happens to datagrams between the listener and its peers.
#[derive(Clone, Debug)]
pub struct Link {
    /// The round trips to the nearest and the farthest honest peer.
    pub round_trips: Range<f64>,
    /// Each honest datagram takes up to this much longer, so they overtake each other.
    pub jitter: f64,
    /// The chance that an honest datagram is lost.
    pub loss: f64,
    /// Further chances that a subscription is lost, and a word. Pings and pongs are spared these.
    pub subscription_loss: f64,
    pub word_loss: f64,
    /// The troubles of each direction, in the order in which a datagram meets them.
    pub up: Vec<Trouble>,
    pub down: Vec<Trouble>,
}

impl Link {
    /// A link on which nothing goes wrong.
    pub const SOUND: Self = Self {
        round_trips: 10.0..300.0,
        jitter: 0.0,
        loss: 0.0,
        subscription_loss: 0.0,
        word_loss: 0.0,
        up: Vec::new(),
        down: Vec::new(),
    };

    /// Draws a link that keeps the assumptions of silence, and often only just. Its troubles tend to
    /// begin near one of the `moments`, or where another ends.
    pub fn draw(rng: &mut ChaCha8Rng, moments: &[f64]) -> Self {
        let jitter = some_of(rng, 40.0);
        let far = rng.random_range(30.0..millis(ROUND_TRIP_MAX) - 2.0 * jitter);
        // A node at the end of the world has no honest peer nearby.
        let near = f64::max(5.0, some_of(rng, 0.9 * far));
        let mut link =
            Self { round_trips: near..far, jitter, loss: some_of(rng, LOSS_MAX), ..Self::SOUND };
        let mut spare =
            Spare { round_trip: millis(ROUND_TRIP_MAX) - far - 2.0 * jitter, unseen: UNSEEN_MAX };
        let mut moments = moments.to_vec();
        for _ in 0..rng.random_range(0..=4) {
            let from = match rng.random_range(0..3) {
                0 => rng.random_range(moments[0]..moments[0] + 3000.0),
                _ => moments[rng.random_range(0..moments.len())] + rng.random_range(-50.0..50.0),
            };
            let longest = if rng.random() { 1.2 * millis(WINDOW) } else { 1600.0 };
            let span = from..from + rng.random_range(10.0..longest);
            moments.push(span.end);
            link.add_trouble(rng, span, &mut spare);
        }
        link.finish(rng, spare)
    }

    /// Draws a link on which all honest peers are about equally far, and troubles follow each other
    /// closely `from` some time on.
    pub fn draw_crowded(rng: &mut ChaCha8Rng, from: f64) -> Self {
        let far = rng.random_range(30.0..millis(ROUND_TRIP_MAX));
        let mut link = Self { round_trips: 0.9 * far..far, loss: LOSS_MAX, ..Self::SOUND };
        let mut spare = Spare { round_trip: millis(ROUND_TRIP_MAX) - far, unseen: UNSEEN_MAX };
        let mut ends = [from; 2];
        for _ in 0..rng.random_range(2..=5) {
            let from = ends[rng.random_range(0..2)] + rng.random_range(-50.0..50.0);
            let span = from..from + rng.random_range(10.0..1.2 * millis(WINDOW));
            ends = [ends[1], span.end];
            link.add_trouble(rng, span, &mut spare);
        }
        link.finish(rng, spare)
    }

    /// Puts the paths beyond the link, and loses up to as many words as there is room for.
    fn finish(mut self, rng: &mut ChaCha8Rng, spare: Spare) -> Self {
        self.up.sort_by_key(|it| matches!(it, Trouble::Detour { .. }));
        self.down.sort_by_key(|it| !matches!(it, Trouble::Detour { .. }));
        let unseen = some_of(rng, spare.unseen);
        let subscription_loss = some_of(rng, unseen);
        Self {
            subscription_loss,
            word_loss: 1.0 - (1.0 - unseen) / (1.0 - subscription_loss),
            ..self
        }
    }

    /// Adds a trouble of some kind, if the assumptions have room for it. Stalls, the queues of the
    /// uplink, cuts and junk may be of any length.
    fn add_trouble(&mut self, rng: &mut ChaCha8Rng, span: Range<f64>, spare: &mut Spare) {
        let (from, long) = (span.start, span.end - span.start);
        let queue = |rng: &mut ChaCha8Rng, delay| {
            let growing = from..from + rng.random_range(10.0..300.0);
            Trouble::Queue { until: growing.end + rng.random_range(0.0..2000.0), growing, delay }
        };
        let (is_up, is_down) = [(true, false), (false, true), (true, true)][rng.random_range(0..3)];
        match rng.random_range(0..8) {
            0..3 => {
                self.up.extend(is_up.then(|| Trouble::Stall(span.clone())));
                self.down.extend(is_down.then_some(Trouble::Stall(span)));
            }
            3..5 if spare.unseen >= BREAK_HIDES => {
                spare.unseen -= BREAK_HIDES;
                self.up.extend(is_up.then(|| Trouble::Cut(span.clone())));
                self.down.extend(is_down.then_some(Trouble::Cut(span)));
            }
            5 if rng.random() || spare.unseen < UNSEEN_MAX => self.down.push(Trouble::Full(span)),
            // The trains notice only the loss that the limit has no room for.
            5 => {
                spare.unseen = 0.0;
                let share: f64 = rng.random_range(0.02..0.7);
                let copies = (rng.random_range(0.5..3.0) / share).ceil() as u32;
                self.down.push(Trouble::Crowd { span, share, copies });
            }
            6 if is_up => self.up.push(queue(rng, long)),
            6 => self.down.push(queue(rng, spare.take_inbound(long))),
            _ if is_up => self.up.push(Trouble::Detour { from, delay: spare.take(long) }),
            _ => self.down.push(Trouble::Detour { from, delay: spare.take_inbound(long) }),
        }
    }

    /// Draws the path to an honest peer. More of them are near than far.
    pub fn draw_path(&self, rng: &mut ChaCha8Rng) -> End {
        let (Range { start, end }, farness) = (&self.round_trips, rng.random::<f64>());
        End::Honest((start + (end - start) * farness * farness.sqrt()) / 2.0)
    }

    /// When a datagram that the listener sends `at` some time reaches `end`, unless it is lost.
    pub fn outbound(&self, rng: &mut ChaCha8Rng, end: End, at: f64) -> Option<f64> {
        Some(through(&self.up, end, at)? + self.travel(rng, end)?)
    }

    /// When a datagram that `end` sends `at` some time reaches the listener, unless it is lost.
    pub fn inbound(&self, rng: &mut ChaCha8Rng, end: End, at: f64) -> Option<f64> {
        let at = through(&self.down, end, at + self.travel(rng, end)?)?;
        self.crowd(at).is_none_or(|(share, _)| rng.random_bool(share)).then_some(at)
    }

    /// The share that the downlink delivers `at` some time, and the copies that colluders send, if it is
    /// crowded then.
    pub fn crowd(&self, at: f64) -> Option<(f64, u32)> {
        self.down.iter().find_map(|trouble| match trouble {
            Trouble::Crowd { span, share, copies } if span.contains(&at) => Some((*share, *copies)),
            _ => None,
        })
    }

    /// Whether the listener has moved by this time.
    pub fn has_moved(&self, at: f64) -> bool {
        self.down.iter().any(|it| matches!(it, Trouble::Move { from } if *from <= at))
    }

    fn travel(&self, rng: &mut ChaCha8Rng, end: End) -> Option<f64> {
        let End::Honest(one_way) = end else { return Some(1.0) };
        let [loss, jitter] = [(); 2].map(|()| f64::from(rng.random::<f32>()));
        (loss >= self.loss).then_some(one_way + jitter * self.jitter)
    }
}

fn through(troubles: &[Trouble], end: End, at: f64) -> Option<f64> {
    troubles.iter().try_fold(at, |at, trouble| trouble.pass(at, matches!(end, End::Honest(_))))
}

/// What the assumptions still have room for.
struct Spare {
    /// How much longer the longest round trip may become.
    round_trip: f64,
    /// The share of a window's words that may still go missing unseen.
    unseen: f64,
}

impl Spare {
    /// As much of `delay` as the round trip has room for.
    fn take(&mut self, delay: f64) -> f64 {
        let delay = delay.min(self.round_trip);
        self.round_trip -= delay;
        delay
    }

    /// The same for a delay on the way in, whose growth also thins the words of one window.
    fn take_inbound(&mut self, delay: f64) -> f64 {
        let window = millis(WINDOW);
        let delay = self.take(delay.min(self.unseen * window));
        self.unseen = (self.unseen - delay / window).max(0.0);
        delay
    }
}

/// Draws none of `most`, all of it, or a part, with equal chances. Breaks lie at the extremes.
pub fn some_of(rng: &mut ChaCha8Rng, most: f64) -> f64 {
    most * rng.random_range(-1.0..2.0f64).clamp(0.0, 1.0)
}
