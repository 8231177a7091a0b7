//! The ground `silence`: in one whole window, fewer witnesses said "not yet" than deniers would.
//!
//! A denier that lacks its columns says "not yet" to each of its listeners once in a window, at a
//! secret moment, and in answer to a poll. One that holds another header shows it when polled. So a
//! listener polls its witnesses steadily, and their answers also show when its link works. This
//! module measures how much of a window that was, and `limit` says how many noes that allows.
//!
//! Invariants:
//! - No "not yet" is ever discarded, and a witness counts once however often it speaks.
//! - Times are those at which datagrams came off the link, and not those at which they were read.
//! - A window ends at an answer that has been read, so no unread "not yet" belongs to it.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use crate::limit::{Exposure, Limit, TICKS};
use crate::premises::Premises;
use crate::timetable::{ROUND_TRIP_MAX, Start, Timetable};
use crate::{Moment, Peer, odds};

/// One answer shows that the link worked for the time of so many polls, because about a third of the
/// witnesses are honest. A link that loses most datagrams both ways then earns less time.
const POLLS_PER_ANSWER: u32 = 3;
/// The most ticks before its own for which an answer vouches. A shorter break counts as loss.
const TICKS_VOUCHED: u32 = 2;

/// What happened in one step of time.
#[derive(Clone, Copy, Debug, Default)]
struct Tick {
    /// The polls that were sent.
    polls: u32,
    /// The tick in which the first of those was answered, which shows that they had left by then.
    left_by: Option<usize>,
    /// The answers that arrived within a round trip of their polls.
    answers: u32,
    /// Whether the downlink may have been dropping datagrams.
    was_full: bool,
}

/// How the noes of one window compare with what a withheld blob would cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tally {
    /// The witnesses that said "not yet", in the half of the bands and one more that have the most.
    /// Deniers fill so many bands. False deniers lie in all, so nearly half of those do not count.
    pub noes: u32,
    /// The most noes that pass, or `None` if the link was seen to work for too little of the window.
    pub allowed: Option<u32>,
}

impl Tally {
    /// Whether the window passes.
    pub fn passes(self) -> bool {
        self.allowed.is_some_and(|allowed| self.noes <= allowed)
    }
}

/// One listener's polls of its witnesses, and what it has heard from them.
#[derive(Clone, Debug)]
pub struct Window {
    premises: Premises,
    limit: Limit,
    /// The witnesses, in the secret order in which they are polled.
    order: Vec<Peer>,
    polled: usize,
    /// How many polls the witnesses will answer.
    polls_max: usize,
    poll_gap: Duration,
    /// When each poll that has not been answered was sent, by its witness and its nonce.
    awaited: FxHashMap<(Peer, u32), Moment>,
    /// When the first tick begins, and how long each is.
    origin: Moment,
    tick: Duration,
    ticks: Vec<Tick>,
    /// From when the witnesses' unasked words can have arrived.
    unasked_from: Moment,
    /// The latest tick with an answer in it. The ticks before it are complete.
    latest: usize,
    /// Each witness that has said "not yet": its band, and when it last did.
    noes: FxHashMap<Peer, (u16, Moment)>,
}

impl Window {
    /// Begins to listen to `witnesses`, which are those of the known validators that have a low lot.
    /// It polls `surplus` times as often as it must. More polls allow more noes.
    pub fn new(
        rng: &mut impl Rng,
        premises: &Premises,
        (timetable, start): (Timetable, Start),
        mut witnesses: Vec<Peer>,
        surplus: f64,
    ) -> Self {
        assert!(witnesses.len() as u32 <= premises.known && surplus >= 1.0);
        witnesses.shuffle(rng);
        let (limit, time) = (Limit::new(premises, timetable), start.of_answers());
        let tick = timetable.window / TICKS as u32;
        let ticks = time.end.saturating_sub(time.start).div_duration_f64(tick) as usize;
        Self {
            premises: *premises,
            limit,
            poll_gap: limit.poll_gap(witnesses.len() as u32, surplus),
            polls_max: witnesses.len() * timetable.laps as usize,
            order: witnesses,
            polled: 0,
            awaited: FxHashMap::default(),
            origin: time.start,
            tick,
            ticks: vec![Tick::default(); ticks],
            unasked_from: start.of_unasked(&timetable),
            latest: 0,
            noes: FxHashMap::default(),
        }
    }

    /// The time that should lie between two polls. Keeping to it is a matter of speed, and not of
    /// safety: the limit goes by the polls that were sent.
    pub fn poll_gap(&self) -> Duration {
        self.poll_gap
    }

    /// The witness to poll next, which then counts as polled `now` with this unguessable `nonce`. It
    /// is `None` once the witnesses would answer no more.
    pub fn next_to_poll(&mut self, now: Moment, nonce: u32) -> Option<Peer> {
        if self.polled == self.polls_max {
            cov_mark::hit!(window_has_spent_its_polls);
            return None;
        }
        let witness = self.order[self.polled % self.order.len()];
        self.polled += 1;
        self.awaited.insert((witness, nonce), now);
        if let Some(tick) = self.tick_of(now) {
            self.ticks[tick].polls += 1;
        }
        Some(witness)
    }

    /// Takes a "yes" that arrived `at`, and says whether it answers a poll.
    pub fn said_yes(&mut self, witness: Peer, nonce: u32, at: Moment) -> bool {
        let Some(polled_at) = self.awaited.remove(&(witness, nonce)) else {
            cov_mark::hit!(yes_answers_no_poll);
            return false;
        };
        if let Some(tick) = self.tick_of(polled_at) {
            self.ticks[tick].left_by = self.ticks[tick].left_by.or(self.tick_of(at));
        }
        // Colluders must not save up their answers, and spend them when the link is bad.
        if let Some(tick) = self.tick_of(at).filter(|_| at <= polled_at + ROUND_TRIP_MAX) {
            self.ticks[tick].answers += 1;
            self.latest = self.latest.max(tick);
        }
        true
    }

    /// Takes a "not yet" that arrived `at`, from a witness that keeps this column `band`.
    pub fn said_not_yet(&mut self, witness: Peer, band: u16, at: Moment) {
        assert!(band < self.premises.bands);
        let (_, latest) = self.noes.entry(witness).or_insert((band, at));
        *latest = at.max(*latest);
    }

    /// Notes that the downlink may have been dropping datagrams at any time in `span`. Colluders
    /// would repeat their answers, so answers prove nothing then.
    pub fn link_was_full(&mut self, span: Range<Moment>) {
        let [first, last] = [span.start, span.end].map(|at| self.ticks_before(at));
        self.ticks.iter_mut().take(last + 1).skip(first).for_each(|tick| tick.was_full = true);
    }

    /// When the latest window ends, or `None` if none is whole yet. A tally is worth taking again only
    /// once this has changed.
    pub fn ends_at(&self) -> Option<Moment> {
        (self.latest >= TICKS).then(|| self.start_of(self.latest))
    }

    /// How well the listener could hear in the latest window, if one is whole.
    pub fn exposure(&self) -> Option<Exposure> {
        let window = self.latest.checked_sub(TICKS)?..self.latest;
        Some(Exposure {
            working: self.working(window.clone()).iter().sum::<f64>() / TICKS as f64,
            is_spoken: self.start_of(window.start) >= self.unasked_from,
            drawing: self.drawing_within(window.clone()).min(self.drawing(window)),
        })
    }

    /// Judges the latest window, if one is whole.
    pub fn tally(&self) -> Option<Tally> {
        let (exposure, begins_at) = (self.exposure()?, self.start_of(self.latest - TICKS));
        // Noes that only answer polls dry up for a round trip if the uplink stalls or a path grows,
        // while colluders go on with answers that they have held back. So those count for longer.
        let longer = if exposure.is_spoken { Duration::ZERO } else { ROUND_TRIP_MAX };
        let noes = self.noes_since(begins_at.saturating_sub(longer));
        Some(Tally { noes, allowed: self.limit.allowed(exposure) })
    }

    /// For each tick of `window`, the share of it for which the link was seen to work.
    fn working(&self, window: Range<usize>) -> Vec<f64> {
        let (mut shares, mut vouched) = (vec![0.0; window.len()], Duration::ZERO);
        for (share, tick) in shares.iter_mut().zip(&self.ticks[window]).rev() {
            vouched += self.poll_gap * POLLS_PER_ANSWER * tick.answers;
            let used = vouched.min(self.tick);
            *share = if tick.was_full { 0.0 } else { used.div_duration_f64(self.tick) };
            vouched = (vouched - used).min(self.tick * TICKS_VOUCHED);
        }
        shares
    }

    /// How many polls would have had their answers while the link worked, in `window` or in the round
    /// trip before it.
    ///
    /// Only polls that were seen to leave count. Each left when it was sent, or else a stalled uplink
    /// held it until just before a colluder next door answered, so it counts for the worse of the two.
    /// Honest witnesses may be at any distance, and their paths may grow at any moment to the slowest
    /// round trip. This is for the worst such case, which on a sound link leaves a window's worth.
    fn drawing(&self, window: Range<usize>) -> f64 {
        let slowest = ROUND_TRIP_MAX.div_duration_f64(self.tick).ceil() as usize;
        let span = window.start.saturating_sub(slowest)..window.end;
        let working = [vec![0.0; span.start], self.working(span.clone())].concat();
        let drawing = |round_trip: usize| {
            // The sum so far if the round trip has not grown, and the least sum if it may have.
            let (mut steady, mut least) = (0.0, 0.0);
            for sent in span.start.saturating_sub(slowest)..span.end {
                let Tick { polls, left_by: Some(left_by), .. } = self.ticks[sent] else { continue };
                let heard = |after: usize| {
                    let working = |left: usize| working.get(left + after).copied().unwrap_or(0.0);
                    f64::from(polls) * working(sent).min(working(left_by))
                };
                steady += heard(round_trip);
                least = f64::min(steady, least + heard(slowest));
            }
            least
        };
        (0..=slowest).map(drawing).fold(f64::INFINITY, f64::min)
    }

    /// How many polls were seen to leave, and would have had their answers while the link worked in
    /// `window` itself, at the worst steady round trip. Earlier answers do not do alone, because the
    /// builder can hand the deniers a rival header just before the window.
    fn drawing_within(&self, window: Range<usize>) -> f64 {
        let working = self.working(window.clone());
        let left = |tick: Option<usize>| match tick.map(|tick| self.ticks[tick]) {
            Some(Tick { polls, left_by: Some(_), .. }) => f64::from(polls),
            _ => 0.0,
        };
        let drawing = |round_trip: usize| -> f64 {
            let ticks = window.clone().zip(&working);
            ticks.map(|(tick, share)| share * left(tick.checked_sub(round_trip))).sum()
        };
        let slowest = ROUND_TRIP_MAX.div_duration_f64(self.tick).ceil() as usize;
        (0..=slowest).map(drawing).fold(f64::INFINITY, f64::min)
    }

    fn noes_since(&self, from: Moment) -> u32 {
        let mut by_band = vec![0; self.premises.bands.into()];
        let recent = self.noes.values().filter(|(_, at)| *at >= from);
        recent.for_each(|&(band, _)| by_band[usize::from(band)] += 1);
        let (all, held) =
            (by_band.iter().sum::<u32>(), by_band.len() - self.premises.unheld() as usize);
        all - odds::sum_of_least(&mut by_band, held)
    }

    fn ticks_before(&self, at: Moment) -> usize {
        (at.saturating_sub(self.origin).as_nanos() / self.tick.as_nanos()) as usize
    }

    /// The tick that `at` lies in, if it is in the time for listening.
    fn tick_of(&self, at: Moment) -> Option<usize> {
        Some(self.ticks_before(at)).filter(|&tick| at >= self.origin && tick < self.ticks.len())
    }

    fn start_of(&self, tick: usize) -> Moment {
        self.origin + self.tick * tick as u32
    }
}
