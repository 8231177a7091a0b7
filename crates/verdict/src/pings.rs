//! What the answers to a listener's pings show: when its link works, and who cannot reach it.
//!
//! Colluders can repeat a pong until a copy gets through a link that loses nearly everything. But
//! they cannot make *exactly one* copy get through: if a link delivers a share `q`, no number of
//! copies does that with a chance above the greater of `q` and a half, and it tends to 1/e as `q`
//! falls. So pings go to a witness in *trains*, and a train shows that the link works only if each
//! of its pings has one pong. Single pings show only that the link is not cut.
//!
//! A witness that could not tell the listener "not yet" answers "astray" in place of a pong. It is
//! then a *stray*, and may be a denier.
//!
//! Invariant: no second copy of a pong, and no "astray", makes the link seem to work better.

use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::limit::{MISSED_MAX, TICKS};
use crate::premises::Premises;
use crate::timetable::{ROUND_TRIP_MAX, WINDOW};
use crate::{Moment, Peer};

/// The step in which a window is measured.
const TICK: Duration = WINDOW.checked_div(TICKS as u32).unwrap();
/// The longest time before its own tick for which an answer vouches. A shorter break counts as loss.
/// Datagrams that are this close together are taken to share their fate.
pub(crate) const CLOSE: Duration = TICK.checked_mul(2).unwrap();
/// The fewest ticks in a row with no pong that are a *cut*. A shorter run counts as loss.
const CUT_TICKS: usize = 15;
/// The most of a window for which colluders may be able to vouch through a link that delivers almost
/// nothing. No window passes on so little.
const FEIGNED_MAX: f64 = 0.37;
/// How many deniers a stray stands for, for each that it would in a fair sample. A window's pings are
/// few, and the strays of its last round trip have yet to be heard.
const STRAY_WEIGHT: f64 = 1.25;

/// What happened in one step of time.
#[derive(Clone, Copy, Debug, Default)]
struct Tick {
    /// Whether any pong arrived within a round trip of its ping.
    has_pong: bool,
    /// The trains that were answered in full, once and together, within a round trip.
    answers: u32,
    /// Whether the downlink may have been dropping datagrams.
    was_full: bool,
}

/// A train, or a single ping.
#[derive(Clone, Copy, Debug)]
struct Sent {
    at: Moment,
    /// The sending of a batch of subscriptions that it followed closely, if any.
    batch: Option<usize>,
    /// How many more pongs make it an answer, or `None` if none can.
    lacks: Option<usize>,
    first_pong_at: Option<Moment>,
    /// The tick among whose answers it counts.
    answered_in: Option<usize>,
}

/// One listener's pings in one slot, and their answers.
#[derive(Clone, Debug)]
pub(crate) struct Pings {
    /// How many pings a train has.
    pub train: usize,
    /// The time between two trains, and the time for which one answer vouches.
    gap: Duration,
    per_answer: Duration,
    /// The share of the witnesses that may be all the deniers.
    denying: f64,
    sent: Vec<Sent>,
    /// The times of all in `sent`, in order. A window is judged often, and counts the recent ones.
    sent_times: Vec<Moment>,
    /// Each ping, by its witness and its nonce: its place in `sent`, and whether it has had a pong.
    places: FxHashMap<(Peer, u32), (usize, bool)>,
    /// For each place in `sent` that has had "astray" and no pong: who said so, and when it first did.
    strays: FxHashMap<usize, (Peer, Moment)>,
    /// When the first tick begins.
    origin: Moment,
    ticks: Vec<Tick>,
    /// The latest tick with a pong in it. The ticks before it are complete.
    latest: usize,
}

impl Pings {
    /// The pings of a listener that may listen for this `time`, and leaves `gap` between two trains.
    pub fn new(premises: &Premises, time: Range<Moment>, gap: Duration) -> Self {
        // Only the honest witnesses need answer. A link that loses most datagrams earns less time.
        let trains_per_answer = premises.known.div_ceil(premises.honest().max(1));
        // A thinner view has more colluders for each honest witness, and so needs longer trains.
        let colluding = f64::from(premises.colluders) / f64::from(premises.known.max(1));
        let feigned = colluding.min(1.0) * f64::from(trains_per_answer);
        let denying = f64::from(premises.deniers().max(1)) / f64::from(premises.known.max(1));
        let ticks = time.end.saturating_sub(time.start).div_duration_f64(TICK) as usize;
        Self {
            train: libm::log(feigned / FEIGNED_MAX).ceil().max(2.0) as usize,
            gap,
            per_answer: gap * trains_per_answer,
            denying,
            sent: Vec::new(),
            sent_times: Vec::new(),
            places: FxHashMap::default(),
            strays: FxHashMap::default(),
            origin: time.start,
            ticks: vec![Tick::default(); ticks],
            latest: 0,
        }
    }

    /// Notes that pings with these `nonces` go to `witness` `at` this time, right behind any `batch`.
    pub fn send(&mut self, witness: Peer, nonces: &[u32], at: Moment, batch: Option<usize>) {
        self.places.extend(nonces.iter().map(|&it| ((witness, it), (self.sent.len(), false))));
        let lacks = (nonces.len() == self.train).then_some(self.train);
        self.sent.push(Sent { at, batch, lacks, first_pong_at: None, answered_in: None });
        let (Ok(place) | Err(place)) = self.sent_times.binary_search(&at);
        self.sent_times.insert(place, at);
    }

    /// Takes a pong that arrived `at`. If it is the first to some ping, this gives that ping's batch.
    pub fn ponged(&mut self, witness: Peer, nonce: u32, at: Moment) -> Option<Option<usize>> {
        let tick = self.tick_of(at);
        let Some((place, has_pong)) = self.places.get_mut(&(witness, nonce)) else {
            cov_mark::hit!(pong_answers_no_ping);
            return None;
        };
        let sent = &mut self.sent[*place];
        if std::mem::replace(has_pong, true) {
            sent.lacks = None;
            sent.answered_in.take().into_iter().for_each(|tick| self.ticks[tick].answers -= 1);
            return None;
        }
        // Pongs go the way of words, so this witness's words arrive after all.
        self.strays.remove(place);
        let is_together = at <= *sent.first_pong_at.get_or_insert(at) + CLOSE;
        sent.lacks = sent.lacks.filter(|_| is_together).map(|it| it - 1);
        // Colluders must not save up their answers, and spend them when the link is bad.
        if let Some(tick) = tick.filter(|_| at <= sent.at + ROUND_TRIP_MAX) {
            sent.answered_in = (sent.lacks == Some(0)).then_some(tick);
            self.ticks[tick].answers += u32::from(sent.answered_in.is_some());
            self.ticks[tick].has_pong = true;
            self.latest = self.latest.max(tick);
        }
        Some(sent.batch)
    }

    /// Takes an "astray" that arrived `at`, and says whether it answers a ping.
    pub fn strayed(&mut self, witness: Peer, nonce: u32, at: Moment) -> bool {
        let Some(&(place, _)) = self.places.get(&(witness, nonce)) else { return false };
        if self.sent[place].first_pong_at.is_none() {
            self.strays.entry(place).or_insert((witness, at));
        }
        true
    }

    /// Notes that the downlink may have been dropping datagrams at any time in `span`.
    pub fn link_was_full(&mut self, span: Range<Moment>) {
        let [first, last] = [span.start, span.end].map(|at| self.ticks_before(at));
        self.ticks.iter_mut().take(last + 1).skip(first).for_each(|tick| tick.was_full = true);
    }

    /// The latest window, or `None` if none is whole yet.
    pub fn span(&self) -> Option<Range<Moment>> {
        Some(self.start_of(self.latest.checked_sub(TICKS)?)..self.start_of(self.latest))
    }

    /// The share of the latest window for which deniers could be heard, as far as pings show. A witness
    /// that `has_spoken` in it counts among the noes, and so is no stray.
    pub fn working(&self, has_spoken: impl Fn(Peer) -> bool) -> f64 {
        let first = self.latest - TICKS;
        let (mut working, mut vouched) = (Duration::ZERO, Duration::ZERO);
        for tick in self.ticks[..self.latest].iter().skip(self.healed_by().max(first)).rev() {
            vouched += self.per_answer * tick.answers;
            let used = vouched.min(TICK);
            working += if tick.was_full { Duration::ZERO } else { used };
            vouched = (vouched - used).min(CLOSE);
        }
        // A word is heard if a subscription and it both get through, which is as likely as a pong.
        // Where everybody answers, a link can lose more than the limit allows and still fill every tick.
        let answers = self.ticks[first..self.latest].iter().map(|tick| tick.answers).sum();
        let answered = (self.gap * answers).div_duration_f64(WINDOW);
        let delivered = libm::pow(answered, 1.0 / self.train as f64);

        let working = working.div_duration_f64(WINDOW).min(delivered + MISSED_MAX);
        // Every stray may be a denier.
        let unheard = STRAY_WEIGHT * self.straying(self.start_of(first), has_spoken) / self.denying;
        (working - unheard).max(0.0)
    }

    /// The share of the witnesses that are strays, for a window that begins `since` then.
    fn straying(&self, since: Moment, has_spoken: impl Fn(Peer) -> bool) -> f64 {
        let strays = self.strays.iter().filter(|&(_, &(peer, _))| !has_spoken(peer));
        let heard = strays.clone().filter(|&(_, &(_, at))| at >= since).count() as u32;
        // Strays are heard only while pings are sent. If those stop, colluders can still fill a window
        // with late pongs, so every ping that could be answered in it must be judged with it.
        let is_recent = |sent_at: Moment| sent_at + ROUND_TRIP_MAX >= since;
        let pinged = strays.filter(|&(&place, _)| is_recent(self.sent[place].at)).count();
        let sent = self.sent_times[self.sent_times.partition_point(|&at| !is_recent(at))..].len();
        (self.gap * heard).div_duration_f64(WINDOW).max(pinged as f64 / sent.max(1) as f64)
    }

    /// Whether it is too long since the latest pong for the link to be trusted when the next comes.
    pub fn is_cut(&self, now: Moment) -> bool {
        self.ticks_before(now) > self.latest + CUT_TICKS
    }

    /// The first tick by which every path has had a round trip to come back from the latest cut.
    /// Colluders may be nearer than honest peers, and so be heard again sooner.
    fn healed_by(&self) -> usize {
        let is_cut = |ticks: &[Tick]| ticks.iter().all(|tick| !tick.has_pong);
        let began = self.ticks[..self.latest].windows(CUT_TICKS).rposition(is_cut);
        began.map_or(0, |it| it + CUT_TICKS + ROUND_TRIP_MAX.div_duration_f64(TICK) as usize)
    }

    fn ticks_before(&self, at: Moment) -> usize {
        (at.saturating_sub(self.origin).as_nanos() / TICK.as_nanos()) as usize
    }

    /// The tick that `at` lies in, if it is in the time for listening.
    fn tick_of(&self, at: Moment) -> Option<usize> {
        Some(self.ticks_before(at)).filter(|&tick| at >= self.origin && tick < self.ticks.len())
    }

    fn start_of(&self, tick: usize) -> Moment {
        self.origin + TICK * tick as u32
    }
}
