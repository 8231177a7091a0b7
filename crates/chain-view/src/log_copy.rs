//! A copy of what the verdict log has synced, and which of it may be told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_store::RandomnessMark;
use larkspur_wire::{Ground, Time, Verdict};

use crate::schedule::Schedule;

/// How many verdicts, votes and confirmations are kept to be asked for: more than a day's.
const VERDICTS_KEPT: usize = 8192;

/// Why a node cannot say whether it has a verdict on a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum Untellable {
    #[error("the verdict log cannot be used, or has yet to settle this verdict")]
    InDoubt,
    #[error("the log has a verdict on this number from another chain, in which slot {0} differed")]
    OtherChain(u64),
    #[error(transparent)]
    Unproven(Unproven),
}

/// Why the verdicts up to a slot may be another key's or another chain's: the folder had no mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum Unproven {
    #[error("`data_dir` has no mark, and the join has yet to show whose it is")]
    Unjudged(u64),
    #[error(
        "nothing shows that the verdicts up to slot {0} in `data_dir` are this key's on this chain, \
         so they are not told; if they are, remove the file unproven-{0} there and start again"
    )]
    Adopted(u64),
}

/// The verdicts of this run and of earlier ones.
#[derive(Debug, Default)]
pub struct LogCopy {
    /// The verdicts, by slot.
    pub verdicts: BTreeMap<u64, Verdict>,
    /// Whether `verdicts` has all that the log has. If not, one that is missing may exist.
    pub(crate) is_log_copied: bool,
    /// Those of them that are not told, since they may be another's.
    pub unproven: Option<Unproven>,
    /// The slots whose verdict the log failed to sync, and may yet give.
    pub untold: BTreeSet<u64>,
    /// The slot and the deadline of the last "available" that the log has begun to write.
    pub(crate) writing: Option<(u64, Time)>,
    /// The randomness that slots had when they were decided, as of the last copy of the log.
    pub logged_randomness: BTreeMap<u64, RandomnessMark>,
    /// When each verdict of this run was handed to the disk, by slot.
    pub(crate) written_at: BTreeMap<u64, Time>,
    /// When each verdict of this run was synced, by slot.
    pub synced_at: BTreeMap<u64, Time>,
}

impl LogCopy {
    /// The verdict on `slot` that may be told at `now`, or `None` if there is no record.
    pub(crate) fn verdict(
        &self,
        schedule: &Schedule,
        slot: u64,
        now: Time,
    ) -> Result<Option<&Verdict>, Untellable> {
        let Some(verdict) = self.verdicts.get(&slot) else {
            // After the deadline a client may take "no record" as final.
            let is_known = self.is_log_copied && !self.is_overdue(slot, now);
            return is_known.then_some(None).ok_or(Untellable::InDoubt);
        };
        if let Some(why @ (Unproven::Unjudged(through) | Unproven::Adopted(through))) =
            self.unproven
            && slot <= through
        {
            return Err(Untellable::Unproven(why));
        }
        // A chain that has begun anew under its old ID differs in every slot from some point on.
        let differs = |(slot, logged): &(&u64, &RandomnessMark)| {
            schedule
                .slots
                .get(slot)
                .is_some_and(|info| RandomnessMark::of(&info.randomness) != **logged)
        };
        match self.logged_randomness.range(..=slot).find(differs) {
            Some((&first, _)) if !self.written_at.contains_key(&slot) => {
                Err(Untellable::OtherChain(first))
            }
            _ => Ok(Some(verdict)),
        }
    }

    /// Whether the log's last "available" is on `slot`, and its deadline has passed at `now`.
    fn is_overdue(&self, slot: u64, now: Time) -> bool {
        self.writing.is_some_and(|(writing, deadline)| writing == slot && now > deadline)
    }

    /// The ground of the node's verdict on `slot`, if it has one that says "available".
    pub fn ground_of(&self, slot: u64) -> Option<Ground> {
        self.verdicts.get(&slot)?.ground()
    }

    /// How long the disk took over each of the last `count` verdicts.
    pub fn sync_times(&self, count: usize) -> Vec<Duration> {
        let time = |(slot, synced): (_, &Time)| Some(synced.since(*self.written_at.get(slot)?));
        self.synced_at.iter().rev().take(count).filter_map(time).collect()
    }
}

/// Adds `value`, and forgets the oldest if there are too many.
pub(crate) fn keep<T>(by_slot: &mut BTreeMap<u64, T>, slot: u64, value: T) {
    by_slot.insert(slot, value);
    if by_slot.len() > VERDICTS_KEPT {
        by_slot.pop_first();
    }
}
