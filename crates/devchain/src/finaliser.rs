//! How the development chain decides: it accepts a header as soon as a quorum of the committee has
//! voted for it, and none if that has not happened shortly after the deadline.
//!
//! Invariant: a decision never changes. An acceptance is synced before anybody hears of it, and is
//! made under the same lock and by the same clock as the finding that time is up.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use larkspur_wire::{Decision, SlotCodec, SlotInfo, Time, Timing, VoteTally};
use tokio::sync::Notify;

use crate::frames;

/// How many slots the chain remembers: those in custody, and those announced.
pub(super) fn slots_kept(timing: Timing) -> u64 {
    timing.slots_in(timing.custody()) as u64 + 2
}

/// How long after the deadline a vote may still be on its way.
const VOTE_GRACE: Duration = Duration::from_millis(500);

/// The part of a chain service that turns tallies into decisions.
pub struct Finaliser {
    quorum: usize,
    /// Where the log is. The lock lets one caller at a time read all of it.
    path: Mutex<PathBuf>,
    accepted: Mutex<Accepted>,
    changed: Notify,
}

/// The recent decisions that accepted a header, and the file that has them all.
struct Accepted {
    by_slot: BTreeMap<u64, Arc<Decision>>,
    log: File,
    codec: SlotCodec,
    timing: Timing,
}

impl Finaliser {
    /// A finaliser that accepts on `quorum` votes, and remembers its decisions in the file `log`.
    pub fn open(quorum: usize, log: &Path, timing: Timing) -> io::Result<Self> {
        let path = Mutex::new(log.to_owned());
        let log = File::options().read(true).append(true).create(true).open(log)?;
        let (mut accepted, mut end) =
            (Accepted { by_slot: BTreeMap::new(), log, codec: SlotCodec::default(), timing }, 0);
        let mut codec = SlotCodec::new(timing);
        while let Ok(decision) =
            frames::read_answer(&accepted.log, |it| Decision::decode(&mut codec, it))
        {
            accepted.remember(decision);
            end = accepted.log.stream_position()?;
        }
        // What follows was cut short by a crash, so nobody has heard of it.
        accepted.log.set_len(end)?;
        Ok(Self { quorum, path, accepted: Mutex::new(accepted), changed: Notify::new() })
    }

    /// Accepts the header that has a quorum in `tally`, if there is one and the slot is still open.
    pub(super) fn consider(&self, tally: &VoteTally, clock: &dyn Fn() -> Time) -> io::Result<()> {
        let Some(certificate) = tally.certificate(self.quorum) else { return Ok(()) };
        let mut accepted = self.accepted.lock().unwrap_or_else(PoisonError::into_inner);
        let info = tally.info().clone();
        if accepted.by_slot.contains_key(&info.slot) || clock() >= info.deadline() + VOTE_GRACE {
            return Ok(());
        }
        let previous = info.slot.checked_sub(1);
        let decision = Decision { info, previous, accepted: Some(certificate) };
        let end = accepted.log.metadata()?.len();
        let mut codec = std::mem::take(&mut accepted.codec);
        frames::write_decision(&accepted.log, &mut codec, &decision)
            .and_then(|()| accepted.log.sync_data())
            .inspect_err(|_| _ = accepted.log.set_len(end))?;
        accepted.codec = codec;
        accepted.remember(decision);
        self.changed.notify_waiters();
        Ok(())
    }

    /// The decisions on `slots`, which must be over. They are read from the log, so this blocks.
    pub(super) fn recall(
        &self,
        slots: Vec<Arc<SlotInfo>>,
        clock: &dyn Fn() -> Time,
    ) -> io::Result<Vec<Decision>> {
        let (length, mut codec) = {
            let accepted = self.accepted.lock().unwrap_or_else(PoisonError::into_inner);
            if slots.iter().any(|info| clock() < info.deadline() + VOTE_GRACE) {
                return Err(io::ErrorKind::NotFound.into());
            }
            (accepted.log.metadata()?.len(), SlotCodec::new(accepted.timing))
        };
        let mut decisions =
            BTreeMap::from_iter(slots.into_iter().map(|info| (info.slot, no_blob(info))));
        let path = self.path.lock().unwrap_or_else(PoisonError::into_inner);
        let mut log = BufReader::new(File::open(&*path)?).take(length);
        while log.limit() > 0 {
            let logged =
                frames::read_answer(&mut log, |frame| Decision::decode(&mut codec, frame))?;
            if let Some(decision) = decisions.get_mut(&logged.info.slot) {
                *decision = logged;
            }
        }
        Ok(decisions.into_values().collect())
    }

    /// Waits for the decision on a slot. Gives `None` if that is too old to be remembered.
    pub(super) async fn wait_for(
        &self,
        info: Arc<SlotInfo>,
        clock: &(dyn Fn() -> Time + Sync),
    ) -> Option<Arc<Decision>> {
        let slot = info.slot;
        loop {
            let changed = self.changed.notified();
            let left = {
                let accepted = self.accepted.lock().unwrap_or_else(PoisonError::into_inner);
                if slot < accepted.first_remembered() || accepted.by_slot.contains_key(&slot) {
                    return accepted.by_slot.get(&slot).cloned();
                }
                (info.deadline() + VOTE_GRACE).since(clock())
            };
            if left.is_zero() {
                return Some(Arc::new(no_blob(info)));
            }
            _ = tokio::time::timeout(left, changed).await;
        }
    }
}

fn no_blob(info: Arc<SlotInfo>) -> Decision {
    Decision { previous: info.slot.checked_sub(1), info, accepted: None }
}

impl Accepted {
    fn remember(&mut self, decision: Decision) {
        self.by_slot.insert(decision.info.slot, Arc::new(decision));
        self.by_slot = self.by_slot.split_off(&self.first_remembered());
    }

    fn first_remembered(&self) -> u64 {
        self.by_slot
            .keys()
            .next_back()
            .map_or(0, |latest| latest.saturating_sub(slots_kept(self.timing)))
    }
}
