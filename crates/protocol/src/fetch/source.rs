//! The peers that a fetch may ask, and what each has done for it so far.
//!
//! A source starts *unproven*, and is asked for next to nothing. Each unit that it delivers in time
//! widens its window. One that lets a request lapse is unproven again, and rests. Nobody is struck
//! off, because an honest custodian may be busy, or still fetching its own lines.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Holders;
use crate::tuning::fetch::{
    LAPSE_PER_UNIT, LAPSE_SLACK, REFILL_GAP, REST, REST_DOUBLINGS_MAX, ROUND_TRIP_MAX,
    WINDOW_UNITS_MAX, WINDOW_UNITS_MIN,
};
use crate::{Time, Validator};

#[derive(Debug)]
pub(super) struct Source {
    pub peer: Validator,
    round_trip: Duration,
    /// The units that it may owe us at once. Zero while it is unproven.
    window: u16,
    owed: u16,
    lapses: u8,
    rests_until: Time,
}

impl Source {
    pub fn is_proven(&self) -> bool {
        self.window > 0
    }

    /// How many more units it may be asked for.
    pub fn room(&self) -> u16 {
        self.window.saturating_sub(self.owed)
    }

    /// Notes a request, and says when to stop waiting for it. That time is never extended, so a
    /// trickle of answers holds nobody up.
    pub fn asked(&mut self, now: Time, units: u16) -> Time {
        self.owed += units;
        now + self.round_trip * 9 / 8 + LAPSE_SLACK + LAPSE_PER_UNIT * self.owed.into()
    }

    pub fn delivered(&mut self, after: Duration) {
        self.owed -= 1;
        self.window = (self.window + 1).clamp(WINDOW_UNITS_MIN, WINDOW_UNITS_MAX);
        self.round_trip = self.round_trip.min(after);
        self.lapses = 0;
    }

    /// Stops waiting for `units`, through no fault of the source.
    pub fn excused(&mut self, units: u16) {
        self.owed -= units;
    }

    pub fn lapsed(&mut self, now: Time, units: u16) {
        self.owed -= units;
        self.window = 0;
        self.rests_until = now + REST * (1 << self.lapses.min(REST_DOUBLINGS_MAX));
        self.lapses = self.lapses.saturating_add(1);
    }
}

/// Names a source for as long as its fetch lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SourceId(u32);

#[derive(Debug, Default)]
struct Group {
    /// In the order in which they are to be tried.
    members: Vec<SourceId>,
    refill_at: Time,
}

/// Every source, and the groups that each is in. One that has served pages is proven for its lines.
#[derive(Debug, Default)]
pub(super) struct Sources {
    all: Vec<Source>,
    ids: FxHashMap<Validator, SourceId>,
    groups: FxHashMap<Holders, Group>,
    /// The groups in which everybody has been tried.
    pub run_out: Vec<Holders>,
}

impl Sources {
    /// Adds a source to a group, unless it is in it already.
    pub fn add(&mut self, holders: Holders, peer: Validator, round_trip: Option<Duration>) -> bool {
        let id = *self.ids.entry(peer).or_insert_with(|| {
            let round_trip = round_trip.map_or(ROUND_TRIP_MAX, |it| it.min(ROUND_TRIP_MAX));
            let rests_until = Time::default();
            self.all.push(Source { peer, round_trip, window: 0, owed: 0, lapses: 0, rests_until });
            SourceId(self.all.len() as u32 - 1)
        });
        let members = &mut self.groups.entry(holders).or_default().members;
        let is_new = !members.contains(&id);
        members.extend(is_new.then_some(id));
        is_new
    }

    pub fn get(&mut self, id: SourceId) -> &mut Source {
        &mut self.all[id.0 as usize]
    }

    /// The nearest proven source that has room for `units`.
    pub fn proven(&self, holders: Holders, units: u16) -> Option<SourceId> {
        let willing = self.members(holders).filter(|(_, source)| source.room() >= units);
        willing.min_by_key(|(_, source)| source.round_trip).map(|(id, _)| id)
    }

    /// The next unproven source to try, unless `trials_max` are being tried.
    pub fn unproven(&mut self, now: Time, holders: Holders, trials_max: usize) -> Option<SourceId> {
        let unproven = || self.members(holders).filter(|(_, source)| !source.is_proven());
        if unproven().filter(|(_, source)| source.owed > 0).count() >= trials_max {
            return None;
        }
        let idle = unproven().filter(|(_, source)| source.owed == 0 && source.rests_until <= now);
        let next = idle.map(|(id, source)| (id, source.lapses)).min_by_key(|&(_, lapses)| lapses);
        let group = self.groups.entry(holders).or_default();
        if next.is_none_or(|(_, lapses)| lapses > 0) && group.refill_at <= now {
            group.refill_at = now + REFILL_GAP;
            self.run_out.push(holders);
        }
        next.map(|(id, _)| id)
    }

    fn members(&self, holders: Holders) -> impl Iterator<Item = (SourceId, &Source)> {
        let members = self.groups.get(&holders).map_or(&[][..], |group| &group.members);
        members.iter().map(|&id| (id, &self.all[id.0 as usize]))
    }
}
