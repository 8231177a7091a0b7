//! The peers that a fetch may ask, and what each has done for it so far.
//!
//! A source starts *unproven*, and is asked for next to nothing: a *trial*. Each unit that it
//! delivers in time widens its *window*, the number of units that it may owe at once. A request
//! *lapses* if it is not answered in time, and that makes the source unproven again. Nobody is
//! struck off, because an honest custodian may be busy, or still fetching its own lines.
//!
//! A source that says that it is *busy* serves a random share of the requests that it gets. Backing
//! off would leave that share to whoever floods it, so it is asked for full requests throughout.
//! A colluder that claims to be busy can thus raise a fetch's effort, and never lower it.
//!
//! Goals share what they learn of a source, but a goal's own [`SourceHistory`] comes first: a peer may
//! hold one column of its band and not the next.

use std::time::Duration;

use larkspur_verdict::ROUND_TRIP_MAX;
use larkspur_wire::{Time, Validator};
use rustc_hash::FxHashMap;

use super::Holders;
use crate::tuning::fetch::{BUSY_FOR, LAPSE_PER_UNIT, PLAN_GAP_MAX, PROMPT, Stake};

/// One peer that a fetch may ask, and its record so far.
#[derive(Debug)]
pub(super) struct Source {
    pub peer: Validator,
    round_trip: Duration,
    was_asked: bool,
    /// Whether the last thing that it did, for any goal, was to deliver.
    is_proven: bool,
    /// The units that it may owe at once, when it is proven.
    window: u16,
    owed: u16,
    /// The requests that it has let lapse since it last delivered.
    lapses: u8,
    busy_until: Time,
}

impl Source {
    /// Notes a request, and says when to stop waiting for it. That time is never extended, so a
    /// trickle of answers holds nobody up.
    pub fn asked(&mut self, now: Time, units: u16, stake: Stake) -> Time {
        (self.owed, self.was_asked) = (self.owed + units, true);
        // A window that has outgrown the usual one is on the path, and in no queue.
        let queued = self.owed.saturating_sub(self.window.saturating_sub(stake.window_units_max));
        now + self.round_trip * 9 / 8 + stake.slack + LAPSE_PER_UNIT * queued.into()
    }

    /// Whether it has lately said that it has more requests than it can serve.
    pub fn is_busy(&self, now: Time) -> bool {
        now < self.busy_until
    }

    pub fn delivered(&mut self, after: Duration, stake: Stake) {
        self.owed -= 1;
        let most = match after <= self.round_trip + PROMPT {
            true => stake.prompt_units_max,
            false => stake.window_units_max.max(self.window - 1),
        };
        self.window = (self.window + 1).min(most);
        self.round_trip = self.round_trip.min(after);
        (self.is_proven, self.lapses) = (true, 0);
    }

    /// Stops waiting for `units`, through no fault of the source.
    pub fn excused(&mut self, units: u16) {
        self.owed -= units;
    }

    pub fn lapsed(&mut self, units: u16, stake: Stake) {
        self.owed -= units;
        self.window = stake.window_units;
        (self.is_proven, self.lapses) = (false, self.lapses.saturating_add(1));
    }
}

/// Names a source for as long as its fetch lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct SourceId(u32);

/// For each source that one goal has asked, how many of that goal's requests it has let lapse since it
/// last delivered.
pub(super) type SourceHistory = FxHashMap<SourceId, u32>;

fn is_trusted(own: &SourceHistory, id: SourceId, source: &Source) -> bool {
    own.get(&id).map_or(source.is_proven, |&lapses| lapses == 0)
}

/// The sources that hold the same units.
#[derive(Debug, Default)]
struct Group {
    /// In the order in which they are to be tried.
    members: Vec<SourceId>,
    refill_at: Time,
}

/// Every source, and the groups that each is in. A source has one record for all its groups, so one
/// that has served pages is already proven when it is asked for lines.
#[derive(Debug)]
pub(super) struct Sources {
    pub stake: Stake,
    all: Vec<Source>,
    ids: FxHashMap<Validator, SourceId>,
    groups: FxHashMap<Holders, Group>,
    /// The groups in which everybody has been tried.
    pub run_out: Vec<Holders>,
}

impl Sources {
    pub fn new(stake: Stake) -> Self {
        let (all, ids, groups, run_out) = Default::default();
        Self { stake, all, ids, groups, run_out }
    }

    /// Adds a source to a group, unless it is in it already.
    pub fn add(&mut self, holders: Holders, peer: Validator, round_trip: Option<Duration>) -> bool {
        let id = *self.ids.entry(peer).or_insert_with(|| {
            let round_trip = round_trip.map_or(ROUND_TRIP_MAX, |it| it.min(ROUND_TRIP_MAX));
            let window = self.stake.window_units;
            self.all.push(Source {
                peer,
                round_trip,
                was_asked: false,
                is_proven: false,
                window,
                owed: 0,
                lapses: 0,
                busy_until: Time::default(),
            });
            SourceId(self.all.len() as u32 - 1)
        });
        let members = &mut self.groups.entry(holders).or_default().members;
        let is_new = !members.contains(&id);
        members.extend(is_new.then_some(id));
        is_new
    }

    /// Whether `peer` is in a group, and has been asked for anything.
    pub fn has_asked(&self, holders: Holders, peer: Validator) -> bool {
        self.members(holders).any(|(_, source)| source.peer == peer && source.was_asked)
    }

    /// Notes that `peer` has said that it is busy, if it is a source.
    pub fn mark_busy(&mut self, now: Time, peer: Validator) {
        if let Some(&id) = self.ids.get(&peer) {
            self.get(id).busy_until = now + BUSY_FOR;
        }
    }

    /// Whether `peer`, which must be a source, has lately said that it is busy.
    pub fn is_busy(&self, now: Time, peer: Validator) -> bool {
        self.all[self.ids[&peer].0 as usize].is_busy(now)
    }

    /// Counts on `peer`, which must be a source, as if it had delivered.
    pub fn prove(&mut self, peer: Validator) -> SourceId {
        let id = self.ids[&peer];
        self.get(id).is_proven = true;
        id
    }

    pub fn get(&mut self, id: SourceId) -> &mut Source {
        &mut self.all[id.0 as usize]
    }

    /// The nearest proven source that has room for `units`.
    pub fn proven(&self, holders: Holders, own: &SourceHistory, units: u16) -> Option<SourceId> {
        let with_room = self.members(holders).filter(|(_, it)| it.owed + units <= it.window);
        let proven = with_room.filter(|&(id, source)| is_trusted(own, id, source));
        proven.min_by_key(|(_, source)| source.round_trip).map(|(id, _)| id)
    }

    /// The next unproven source to try, unless `trials_max` of the group owe units already. Every
    /// stranger that is tried is another chance for a colluder to waste the downlink.
    pub fn unproven(
        &mut self,
        now: Time,
        holders: Holders,
        own: &SourceHistory,
        trials_max: usize,
    ) -> Option<SourceId> {
        if self.members(holders).filter(|(_, source)| source.owed > 0).count() >= trials_max {
            return None;
        }
        let idle =
            self.members(holders).filter(|&(id, it)| it.owed == 0 && !is_trusted(own, id, it));
        let next = idle.map(|(id, source)| (id, source.lapses)).min_by_key(|&(_, lapses)| lapses);
        let group = self.groups.entry(holders).or_default();
        if next.is_none_or(|(_, lapses)| lapses > 0) && group.refill_at <= now {
            group.refill_at = now + PLAN_GAP_MAX;
            self.run_out.push(holders);
        }
        next.map(|(id, _)| id)
    }

    /// The source that has failed one goal least often, whatever it owes to others or has done for them.
    pub fn least_tried(&self, holders: Holders, own: &SourceHistory) -> Option<SourceId> {
        self.members(holders).map(|(id, _)| id).min_by_key(|id| own.get(id))
    }

    fn members(&self, holders: Holders) -> impl Iterator<Item = (SourceId, &Source)> {
        let members = self.groups.get(&holders).map_or(&[][..], |group| &group.members);
        members.iter().map(|&id| (id, &self.all[id.0 as usize]))
    }
}
