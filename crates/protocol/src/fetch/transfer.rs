//! One goal in progress: which units have come, which are owed, and what to ask for next.
//!
//! Invariant: no unit is asked of two sources at once. There are twice as many units as it takes,
//! so one that does not come is replaced by another, and still counts if it turns up late.
//!
//! The worse the answers, the more peers are asked, so a goal that nobody can serve would cost the
//! most of all. One that has long asked in vain therefore backs off: it sends only an occasional
//! request, until a unit comes or a source says that it is busy.

use std::ops::Range;

use larkspur_grid::{CELL_BYTES, Context, Manifest, Shape};
use larkspur_wire::{REQUEST_DATAGRAMS_MAX, Time, Validator};

use super::source::{SourceHistory, SourceId, Sources};
use super::{Goal, Holders};
use crate::tuning::fetch::{
    ACROSS_ODDS_MIN, BACKOFF_GAP, BACKOFF_REQUESTS, SPARE_SHARE, TRIAL_UNITS, TRIALS_MAX,
};

/// The state of one unit of a goal.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Unit {
    Wanted,
    Owed,
    Zero,
    Here(Box<[u8]>),
}

/// A request that is still being waited for.
#[derive(Debug)]
struct Outstanding {
    source: SourceId,
    units: Range<u16>,
    owed: u16,
    /// Whether its source was unproven.
    is_trial: bool,
    sent_at: Time,
    lapses_at: Time,
}

/// Whom to ask, and for what.
struct Choice {
    source: SourceId,
    units: Range<u16>,
    is_trial: bool,
}

/// One goal that is being fetched.
#[derive(Debug)]
pub(super) struct Transfer {
    goal: Goal,
    context: Context,
    units: Vec<Unit>,
    needed: usize,
    lacking: usize,
    outstanding: Vec<Outstanding>,
    history: SourceHistory,
    /// Where the search for units to ask for goes on.
    cursor: u16,
    trials_passed: u32,
    trials_failed: u32,
    /// When a unit last came, and how many of the requests made since then have lapsed.
    delivered_at: Time,
    asks_in_vain: u32,
    /// When the next request may be made, once this transfer has backed off.
    probe_at: Time,
}

impl Transfer {
    /// A transfer that has nothing yet. `offset` spreads different askers over the lines that cross
    /// `goal`.
    pub fn new(goal: Goal, context: &Context, manifest: Option<&Manifest>, offset: u16) -> Self {
        let (count, enough) = goal.units(context.side.square());
        let cursor = if goal.is_scattered() { offset % count as u16 } else { 0 };
        let mut transfer = Self {
            goal,
            context: *context,
            units: vec![Unit::Wanted; count],
            needed: enough,
            lacking: enough,
            outstanding: Vec::new(),
            history: SourceHistory::default(),
            cursor,
            trials_passed: 0,
            trials_failed: 0,
            delivered_at: Time::default(),
            asks_in_vain: 0,
            probe_at: Time::default(),
        };
        manifest.into_iter().for_each(|manifest| transfer.fill_in_zeros(manifest));
        transfer
    }

    /// Takes the grid's size, for which the least stood in until it was known. Nothing may have come yet.
    pub fn reshape(&mut self, shape: Shape) {
        let (count, enough) = self.goal.units(shape);
        self.units.resize(count, Unit::Wanted);
        (self.needed, self.lacking) = (enough, enough);
    }

    /// Counts the units that `manifest` shows to be zeros. Nothing else may have come yet.
    pub fn fill_in_zeros(&mut self, manifest: &Manifest) {
        self.reshape(manifest.shape());
        let zeros = self.goal.zero_units(manifest);
        self.needed -= zeros.len();
        self.lacking = self.needed;
        self.units[zeros].fill(Unit::Zero);
    }

    /// The units that it takes in all.
    pub fn needed(&self) -> usize {
        self.needed
    }

    pub fn is_complete(&self) -> bool {
        self.lacking == 0
    }

    /// How much of it is here, from 0 to 1.
    pub fn share_done(&self) -> f64 {
        1.0 - self.lacking as f64 / self.needed.max(1) as f64
    }

    pub fn lacks(&self, unit: u16) -> bool {
        matches!(self.units.get(usize::from(unit)), Some(Unit::Wanted | Unit::Owed))
    }

    pub fn units(&self) -> impl Iterator<Item = (u16, &[u8])> {
        (0..).zip(&self.units).filter_map(|(index, unit)| match unit {
            Unit::Here(bytes) => Some((index, &bytes[..])),
            Unit::Zero => Some((index, &[0; 2 * CELL_BYTES][..])),
            Unit::Wanted | Unit::Owed => None,
        })
    }

    /// Takes in a unit that it lacks. The credit goes to whoever was asked for it, since
    /// the sender of a page or of a reader's cells cannot be known.
    pub fn add(&mut self, now: Time, sources: &mut Sources, unit: u16, bytes: &[u8]) {
        self.units[usize::from(unit)] = Unit::Here(bytes.into());
        self.lacking -= 1;
        (self.delivered_at, self.asks_in_vain) = (now, 0);
        let Some(place) = self.outstanding.iter().position(|ask| ask.units.contains(&unit)) else {
            return;
        };
        let ask = &mut self.outstanding[place];
        let stake = sources.stake;
        sources.get(ask.source).delivered(now.since(ask.sent_at), stake);
        self.history.insert(ask.source, 0);
        self.trials_passed += u32::from(std::mem::take(&mut ask.is_trial));
        ask.owed -= 1;
        if ask.owed == 0 {
            self.outstanding.swap_remove(place);
        }
    }

    /// Gives up on the requests that are overdue.
    pub fn lapse(&mut self, now: Time, sources: &mut Sources) {
        for ask in self.outstanding.extract_if(.., |ask| ask.lapses_at <= now) {
            let units = &mut self.units[ask.units.start.into()..ask.units.end.into()];
            units.iter_mut().filter(|unit| **unit == Unit::Owed).for_each(|it| *it = Unit::Wanted);
            self.trials_failed += u32::from(ask.is_trial);
            if sources.get(ask.source).is_busy(now) {
                self.asks_in_vain = 0;
            } else {
                self.asks_in_vain += u32::from(ask.sent_at > self.delivered_at);
            }
            // A source that has left more than half unanswered is to blame. Less may be plain loss.
            if 2 * usize::from(ask.owed) > units.len() {
                let stake = sources.stake;
                sources.get(ask.source).lapsed(ask.owed, stake);
                *self.history.entry(ask.source).or_default() += 1;
            } else {
                sources.get(ask.source).excused(ask.owed);
            }
        }
    }

    /// Forgets the requests that `source` has let lapse, and stops backing off.
    pub fn forgive(&mut self, source: SourceId) {
        self.history.remove(&source);
        self.asks_in_vain = 0;
    }

    /// The units that have been asked for, and are still waited for.
    pub fn owed_units(&self) -> usize {
        self.outstanding.iter().map(|ask| usize::from(ask.owed)).sum()
    }

    pub fn next_lapse(&self) -> Option<Time> {
        self.outstanding.iter().map(|ask| ask.lapses_at).min()
    }

    /// Stops waiting for every outstanding request, without counting that against its source.
    pub fn excuse_all(&mut self, sources: &mut Sources) {
        self.outstanding.drain(..).for_each(|ask| sources.get(ask.source).excused(ask.owed));
    }

    /// The next request, if what is owed falls short. `with_spare` asks for enough to cover loss.
    pub fn ask(
        &mut self,
        now: Time,
        sources: &mut Sources,
        with_spare: bool,
    ) -> Option<(Validator, Range<u16>)> {
        if self.asks_in_vain >= BACKOFF_REQUESTS {
            if now < self.probe_at {
                return None;
            }
            self.probe_at = now + BACKOFF_GAP;
        }
        let Choice { source, units, is_trial } = match self.goal.is_scattered() {
            true => self.choose_across(now, sources)?,
            false => self.choose_along(now, sources, with_spare)?,
        };
        debug_assert!(units.clone().all(|unit| self.units[usize::from(unit)] == Unit::Wanted));
        // A busy peer that has let a request lapse will probably do so again, so others may be asked
        // for the same units meanwhile. The last few would otherwise take most of a read's time.
        let has_lapsed = self.history.get(&source).is_some_and(|&lapses| lapses > 0);
        if !(has_lapsed && sources.get(source).is_busy(now)) {
            self.units[units.start.into()..units.end.into()].fill(Unit::Owed);
        }
        self.cursor = units.end % self.units.len() as u16;
        let (owed, stake, asked) = (units.len() as u16, sources.stake, sources.get(source));
        let lapses_at = asked.asked(now, owed, stake);
        self.outstanding.push(Outstanding {
            source,
            units: units.clone(),
            owed,
            is_trial,
            sent_at: now,
            lapses_at,
        });
        Some((asked.peer, units))
    }

    /// Chooses the next request for a goal whose units all have the same holders. Small trials find
    /// some that serve, and only those are counted on, so a useless source costs no time.
    fn choose_along(&self, now: Time, sources: &mut Sources, with_spare: bool) -> Option<Choice> {
        let spare = if with_spare { self.spare() } else { 0 };
        let short = (self.lacking + spare).checked_sub(self.expected(0.0) as usize)?;
        let size = short.min(REQUEST_DATAGRAMS_MAX.min(sources.stake.window_units).into()) as u16;
        let first = self.wanted_from_cursor().next().filter(|_| size > 0)?;
        let holders = self.goal.holders(&self.context, first);
        match sources.proven(holders, &self.history, size) {
            Some(source) => Some(Choice { source, units: self.run(first, size), is_trial: false }),
            None => {
                // Peers that serve nothing have idle links, so they look nearest and tend to be
                // tried first. Each failed trial therefore allows one more at a time.
                let trials_max =
                    (sources.stake.trials + self.trials_failed as usize).min(TRIALS_MAX);
                let in_turn = sources.unproven(now, holders, &self.history, trials_max);
                let source = self.overlooked(sources, holders).or(in_turn)?;
                let is_busy = sources.get(source).is_busy(now);
                let units =
                    self.run(first, if is_busy { REQUEST_DATAGRAMS_MAX } else { TRIAL_UNITS });
                Some(Choice { source, units, is_trial: true })
            }
        }
    }

    /// Chooses the next request for a goal whose units are scattered over many bands. Each band has
    /// only a few, so nearly every request is a trial. As many are made as should be enough, going
    /// by how the earlier ones went.
    fn choose_across(&self, now: Time, sources: &mut Sources) -> Option<Choice> {
        let trials = self.trials_passed + self.trials_failed;
        let odds = ((self.trials_passed + 1) as f32 / (trials + 1) as f32).max(ACROSS_ODDS_MIN);
        if self.expected(odds) >= (self.lacking + self.spare()) as f32 {
            return None;
        }
        self.wanted_from_cursor().find_map(|first| {
            let holders = self.goal.holders(&self.context, first);
            let proven = sources.proven(holders, &self.history, 1);
            let source =
                proven.or_else(|| sources.unproven(now, holders, &self.history, TRIALS_MAX))?;
            let is_trial = proven.is_none();
            Some(Choice { source, units: self.run(first, REQUEST_DATAGRAMS_MAX), is_trial })
        })
    }

    /// A source for a trial out of turn, once very many have failed. Goals that nobody can serve may keep
    /// the only source of this one owing all the time, and ruin its record. There is one such trial at a time.
    fn overlooked(&self, sources: &Sources, holders: Holders) -> Option<SourceId> {
        (self.trials_failed >= BACKOFF_REQUESTS).then_some(())?;
        let source = sources.least_tried(holders, &self.history)?;
        self.outstanding.iter().all(|ask| ask.source != source).then_some(source)
    }

    /// The units that are asked for on top of those that are lacking.
    fn spare(&self) -> usize {
        2 + self.needed / SPARE_SHARE
    }

    /// The units that are likely to come, if a trial succeeds with these odds.
    fn expected(&self, odds: f32) -> f32 {
        let likely =
            |ask: &Outstanding| f32::from(ask.owed) * if ask.is_trial { odds } else { 1.0 };
        self.outstanding.iter().map(likely).sum()
    }

    fn wanted_from_cursor(&self) -> impl Iterator<Item = u16> {
        let in_turn = (self.cursor..self.units.len() as u16).chain(0..self.cursor);
        in_turn.filter(|&unit| self.units[usize::from(unit)] == Unit::Wanted)
    }

    /// Up to `length_max` wanted units from `first` on that have the same holders.
    fn run(&self, first: u16, length_max: u16) -> Range<u16> {
        let holders = self.goal.holders(&self.context, first);
        let fits = |&unit: &u16| {
            self.units.get(usize::from(unit)) == Some(&Unit::Wanted)
                && self.goal.holders(&self.context, unit) == holders
        };
        first..first + (first..first + length_max).take_while(fits).count() as u16
    }
}
