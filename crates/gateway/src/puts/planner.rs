//! What to do next for each payload. It is a pure function of the log, the ledger and the schedule.
//!
//! Invariants:
//! - A payload is offered for a slot only if the ledger shows that every earlier slot of its window
//!   lacks it. Nothing that a builder says counts towards that, or towards a confirmation.
//! - A durable put is offered only if the one before it in its line is listed by an accepted blob, or
//!   is offered for the same slot. The offer then names it, and builders keep that order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use larkspur_rollup::bundle::Digest;
use larkspur_rollup::namespace::PutId;
use larkspur_wire::{SlotBuilder, SlotInfo, Time, Timing};

use super::book::Entry;
use super::record::{Intent, Put, Window};
use crate::admission::ClientId;
use crate::refusal::PutRefusal;
use crate::retrieval::keeper::SlotRecord;
use crate::sight::REPEATS_WITHIN;

/// The client whose line goes before all others of its namespace. It has the puts that an earlier
/// version had queued for several clients at once.
pub(crate) const EVERYBODY: ClientId = ClientId(0);

/// What is known of the chain.
pub(crate) struct Chain<'a> {
    pub timing: Timing,
    pub now: Time,
    pub announced: &'a BTreeMap<u64, Arc<SlotInfo>>,
    pub decided: Option<u64>,
    /// The ledger does not answer for slots before this one, so nothing is put there.
    pub origin: u64,
    /// The ledger's records of the last hour, and older ones that have been looked up.
    pub records: &'a BTreeMap<u64, SlotRecord>,
    /// The slots whose record the archive has been seen to lack.
    pub missing: &'a BTreeSet<u64>,
    /// The last slot whose custody is known to be over.
    pub expired: Option<u64>,
}

/// What this run has found out about one payload.
#[derive(Debug, Default)]
pub(crate) struct Findings {
    /// Whether the ledger has been searched for copies that were there before.
    pub is_searched: bool,
    /// A slot that the ledger lacks, and that may have it by an offer which the log has lost.
    pub gap: Option<u64>,
    /// The slots that list it, each with its start.
    pub listed: BTreeMap<u64, Time>,
    /// The slots from which it could not be confirmed, and which are passed over.
    pub refuted: BTreeSet<u64>,
    /// Whether a slot lists it whose custody is over, and whose blob could not be had.
    pub is_out_of_reach: bool,
    /// The last slot for which it has been offered.
    pub offered: Option<u64>,
    /// The builder to whom that offer is still on its way. Its standby has the same key, and is another.
    pub uploads_to: Option<SlotBuilder>,
    /// Why its last offer had no prospect, if it had none.
    pub trouble: Option<PutRefusal>,
}

/// A payload that has to be seen to.
pub(crate) struct Case<'a> {
    pub id: PutId,
    pub entry: &'a Entry,
    pub findings: &'a Findings,
    /// If the client of an ordinary put waits for it, that put's turn, and the first slot that counts for it.
    pub request: Option<(u64, u64)>,
    /// Whether it is offered under the marker of its line's namespace. One that fills a blob is not.
    pub is_marked: bool,
}

/// The next thing to do for a payload.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum Step {
    /// Look for copies that were there before.
    #[default]
    Search,
    /// Read it back from this slot, and archive it.
    Confirm(u64),
    /// Log a window, and offer it.
    Offer {
        slot: Arc<SlotInfo>,
        /// The payload that it must follow.
        after: Option<Digest>,
        /// Whether an earlier offer stands for that slot too.
        is_renewal: bool,
    },
    /// This slot may have it, and has no record yet.
    Await(u64),
    /// The same, but its custody is over, and the archive lacks its record.
    Unknown(u64),
    /// It is behind an earlier put of its line.
    Follow,
    /// No slot is open to offers.
    NoSlot,
    /// It is only looked for.
    Hold,
    /// Nobody wants it offered, and no offer stands. It says whether its window lists it.
    Close(bool),
}

/// Where a line has got to, for the put that comes next in it.
#[derive(Clone, Copy)]
enum Line {
    /// This payload is the last of those that are offered for this slot.
    Offered(Digest, u64),
    Blocked,
}

/// The next step for each of `cases`, in the order in which to take them.
pub(crate) fn plan(mut cases: Vec<Case>, chain: &Chain) -> Vec<(PutId, Step)> {
    cases.sort_by_cached_key(Case::turn);
    let mut lengths = BTreeMap::<_, usize>::new();
    for case in &cases {
        let line = case.entry.queued_put().map(|put| (put.client, case.id.namespace));
        line.into_iter().for_each(|line| *lengths.entry(line).or_default() += 1);
    }
    let mut lines = BTreeMap::new();
    let step_of = |case: Case| {
        let Some(put) = case.entry.queued_put() else {
            return (case.id, case.step(chain, None, false));
        };
        let line = (put.client, case.id.namespace);
        let before = lines.get(&line).or(lines.get(&(EVERYBODY, line.1))).copied();
        let step = case.step(chain, before, before.is_none() && lengths[&line] > 1);
        let offered = match &step {
            Step::Confirm(_) => return (case.id, step),
            Step::Offer { slot, .. } => Some(slot.slot),
            Step::Await(slot) => case.findings.offered.filter(|offered| offered >= slot),
            _ => None,
        };
        // Offers behind one that has no prospect would only fill the log.
        let offered = offered.filter(|_| case.is_marked && case.findings.trouble.is_none());
        lines.insert(
            line,
            offered.map_or(Line::Blocked, |slot| Line::Offered(case.id.digest, slot)),
        );
        (case.id, step)
    };
    cases.into_iter().map(step_of).collect()
}

impl Case<'_> {
    fn turn(&self) -> u64 {
        let queued = self.entry.queued_put().map(|put| put.turn);
        queued.or(self.request.map(|(turn, _)| turn)).unwrap_or(0)
    }

    /// The durable put whose terms count. An ordinary put goes by its own, unless that one is queued.
    fn put(&self) -> Option<&Put> {
        self.entry.open_put().filter(|put| put.intent == Intent::Offer || self.request.is_none())
    }

    fn is_own(&self, window: &Window) -> bool {
        self.put().is_some_and(|put| put.stamp == window.put)
    }

    /// The first slot that lists a copy which counts for it.
    fn listing(&self, chain: &Chain) -> Option<u64> {
        let counts = |slot: u64, start: Time| {
            let is_in = |window: &&Window| slot >= window.slot;
            let window = self.entry.open_window().filter(is_in);
            match (self.put(), self.request) {
                (Some(put), _) => {
                    slot >= put.first_slot
                        && (start >= put.first_start
                            || window.is_some_and(|open| self.is_own(open)))
                }
                (None, Some((_, first_slot))) => slot >= first_slot && chain.is_recent(start),
                (None, None) => window.is_some(),
            }
        };
        let Findings { listed, refuted, .. } = self.findings;
        let mut listed = listed.iter().filter(|(slot, _)| !refuted.contains(slot));
        listed.find(|(slot, start)| counts(**slot, **start)).map(|(slot, _)| *slot)
    }

    /// The first slot of its window that is not known to lack it, and the earliest start of that.
    ///
    /// An old window of another put does not count, since a put after half an hour is a new one.
    fn unsettled(&self, chain: &Chain) -> Option<(u64, Time)> {
        let window = self.entry.open_window()?;
        let is_stale = !chain.is_recent(window.lapses) || chain.is_long_past(window.lapses);
        if is_stale && !self.is_own(window) {
            return None;
        }
        let length = chain.timing.slot();
        let mut next = (window.slot, window.lapses - larkspur_builder::offer_stands(chain.timing));
        while next.1 < window.lapses {
            let (slot, start) = next;
            let announced = chain.announced.range(slot..).next().map(|(_, info)| info);
            // The chain may skip numbers. But if there was time for a slot between, its announcement may have been missed.
            let announced =
                announced.filter(|info| info.slot == slot || info.start < start + length);
            let (settled, start) = match (chain.settling(slot), announced) {
                (Some(record), _) => (record.slot(), record.start()),
                _ if self.findings.refuted.contains(&slot) => (slot, start),
                (None, Some(info))
                    if info.start >= window.lapses
                        || window.builder.is_some_and(|key| key != info.builder.key) =>
                {
                    (info.slot, info.start)
                }
                (None, Some(info)) => return Some((info.slot, info.start)),
                (None, None) => return Some(next),
            };
            next = (settled.checked_add(1)?, start + length);
        }
        None
    }

    /// Whether it leaves the slot of `info` alone, at random. Where slots overlap, a lost offer is known only
    /// some slots later. A retry at that fixed distance could meet the same bad builder every time.
    fn sits_out(&self, chain: &Chain, info: &SlotInfo) -> bool {
        let has_waited = self.findings.offered.is_some_and(|offered| offered + 1 < info.slot);
        chain.timing.overlaps() && has_waited && info.randomness[0] & 1 == 1
    }

    /// Its next step, behind the puts `before` it in its line. If it `leads` others, they need time for their uploads too.
    fn step(&self, chain: &Chain, before: Option<Line>, leads: bool) -> Step {
        let (put, findings) = (self.put(), self.findings);
        if put.is_some() && !findings.is_searched {
            return Step::Search;
        }
        if let Some(slot) = self.listing(chain) {
            let is_wanted = put.is_some() || self.request.is_some();
            return if is_wanted { Step::Confirm(slot) } else { Step::Close(true) };
        }
        if let Some(slot) = findings.gap.filter(|_| self.entry.queued_put().is_some()) {
            return Step::Unknown(slot);
        }
        let (intent, unsettled) = (put.map(|put| &put.intent), self.unsettled(chain));
        let wait = match unsettled {
            Some((slot, start)) if put.is_some() && chain.is_lost(slot, start) => {
                Step::Unknown(slot)
            }
            // Reading back gives a slot up in the end, if the ledger has gone on without it.
            Some((slot, _))
                if put.is_none() && self.request.is_some() && chain.has_passed(slot) =>
            {
                Step::Confirm(slot)
            }
            Some((slot, _)) => Step::Await(slot),
            None if before.is_some() => Step::Follow,
            None => Step::NoSlot,
        };
        let first_slot = match (intent, self.request) {
            (Some(Intent::Offer), _) => put.map_or(0, |put| put.first_slot),
            (None, Some((_, first_slot))) => first_slot,
            _ if matches!(wait, Step::Await(_)) => return wait,
            (Some(Intent::Hold), _) => return if unsettled.is_some() { wait } else { Step::Hold },
            _ => return Step::Close(false),
        };
        let window = self.entry.open_window().filter(|_| unsettled.is_some());
        let floors =
            [window.map(|window| window.slot), findings.offered.map(|slot| slot.saturating_add(1))];
        let first = floors.into_iter().flatten().fold(first_slot.max(chain.origin), u64::max);
        let arrives_by = if leads { chain.now + chain.timing.notice() / 4 } else { chain.now };
        let is_open =
            |info: &&Arc<SlotInfo>| arrives_by < info.start && chain.decided < Some(info.slot);
        let mut open =
            chain.announced.range(first..).map(|(_, info)| info).rev().take_while(is_open);
        let (info, after) = match before {
            None => (open.last().filter(|info| !self.sits_out(chain, info)), None),
            Some(Line::Offered(digest, slot)) if self.is_marked => {
                (open.find(|info| info.slot == slot), Some(digest))
            }
            Some(_) => (None, None),
        };
        match info {
            Some(info)
                if unsettled.is_none_or(|(slot, _)| slot >= info.slot)
                    && findings.uploads_to != Some(info.builder) =>
            {
                Step::Offer { slot: info.clone(), after, is_renewal: unsettled.is_some() }
            }
            Some(info) if wait == Step::NoSlot => Step::Await(info.slot),
            _ => wait,
        }
    }
}

impl Chain<'_> {
    fn settling(&self, slot: u64) -> Option<&SlotRecord> {
        let (_, record) = self.records.range(slot..).next()?;
        (record.first_slot() <= slot).then_some(record)
    }

    fn head(&self) -> Option<&SlotRecord> {
        self.records.values().next_back()
    }

    /// Whether the ledger has a later record than that of `slot`.
    pub fn has_passed(&self, slot: u64) -> bool {
        self.head().is_some_and(|head| head.slot() > slot)
    }

    /// Whether a copy in a slot with this `start` is young enough for a repeat.
    fn is_recent(&self, start: Time) -> bool {
        self.head().is_none_or(|head| head.start().since(start) < REPEATS_WITHIN)
    }

    /// Whether a slot with this `start` is out of custody by the announcements, which may go on when decisions stop.
    fn is_long_past(&self, start: Time) -> bool {
        let latest = self.announced.values().next_back();
        latest.is_some_and(|latest| latest.start.since(start) > self.timing.custody())
    }

    /// Whether only a source can give the record of `slot`, which began at `start` or soon after.
    fn is_lost(&self, slot: u64, start: Time) -> bool {
        let is_old =
            self.head().is_some_and(|head| head.start().since(start) > self.timing.custody());
        self.missing.contains(&slot) && (is_old || Some(slot) <= self.expired)
    }
}
