//! Whether a gateway can confirm puts. It finds that out with no put, since a load balancer sends
//! none to a gateway that is not ready.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;

use crate::gateway::Gateway;

/// By how many slots more than usual the decisions may lag the announcements.
const DECISION_LAG_SLOTS: u32 = 3;
/// How many blobs in a row may be unreadable. One may be lost through no fault of the gateway's.
const UNREAD_BLOBS_MAX: usize = 2;

/// Why a put could not be confirmed now, though its offer would be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum Hindrance {
    #[error("the gateway's ledger begins at slot {0}, which has not been announced")]
    BeforeOrigin(u64),
    #[error("the consensus client announces slots and gives no decisions, so no put is confirmed")]
    NoDecisions,
    #[error(
        "the gateway's ledger has stopped growing, so no put is confirmed: it cannot read from the validators, or its archive is slow"
    )]
    LedgerBehind,
    #[error("the gateway cannot read from the validators, so no put is confirmed")]
    NoReads,
    #[error("puts wait for an object or a file of their log that cannot be read; the log names it")]
    UnreadableQueue,
    #[error("the gateway is catching up with the last half hour's slots, and puts wait for that")]
    CatchingUp,
    #[error(
        "the gateway's archive is too slow for puts to be confirmed within `gateway.patience_s`"
    )]
    SlowArchive,
    #[error(
        "the consensus client gives decisions later than other hosts have them, and too late for puts"
    )]
    LateDecisions,
}

impl Gateway {
    /// What keeps puts from being confirmed, if anything does.
    pub fn hindrance(&self) -> Option<Hindrance> {
        if self.log.progress.borrow().is_held_up {
            return Some(Hindrance::UnreadableQueue);
        }
        if self.admission.store_pace.is_too_slow() {
            return Some(Hindrance::SlowArchive);
        }
        if self.admission.is_client_late.load(Ordering::Relaxed) {
            return Some(Hindrance::LateDecisions);
        }
        if self.sight.unread_blobs.load(Ordering::Relaxed) > UNREAD_BLOBS_MAX {
            return Some(Hindrance::NoReads);
        }
        let (slot, origin) = (self.network.timing.slot(), self.ledger.known_origin());
        let (head, told_for) = (
            self.keeper.head(),
            self.sight.obstacles.lock().joined.map(|joined| joined.elapsed()).unwrap_or_default(),
        );
        let caught_up = self.sight.obstacles.lock().caught_up;
        if caught_up.is_none_or(|time| time.elapsed() >= slot) && self.sight.lacks_many_records() {
            return Some(Hindrance::CatchingUp);
        }
        self.state.read(|snapshot| {
            let announced = snapshot.schedule.slots.values().next_back()?;
            if announced.slot.saturating_add(1) < origin {
                return Some(Hindrance::BeforeOrigin(origin));
            }
            let decided = snapshot.decisions.latest().map(|decision| &decision.info);
            // It counts from the first undecided slot, since the chain may have halted before that.
            let (_, undecided) = snapshot
                .schedule
                .slots
                .range(decided.map_or(0, |info| info.slot.saturating_add(1))..)
                .next()?;
            let undecided_for = (announced.start.since(undecided.start) + slot).min(told_for);
            let usual = snapshot.finality.delay() + DECISION_LAG_SLOTS * slot;
            if undecided_for > usual.max(self.admission.patience) {
                return Some(Hindrance::NoDecisions);
            }
            let first = head.map_or(origin, |(head, ..)| head + 1);
            let unrecorded =
                snapshot.decisions.iter().find(|decision| decision.info.slot >= first)?;
            // Many decisions may come at once, so the ledger must also have had the time.
            let has_had = self.sight.obstacles.lock().behind_since?.elapsed();
            let lag = decided?.start.since(unrecorded.info.start);
            (lag >= slot && has_had >= slot).then_some(Hindrance::LedgerBehind)
        })
    }

    /// Whether builders have been refusing this gateway's offers, or could not be reached with them.
    pub fn cannot_offer(&self) -> bool {
        self.builders.are_out_of_reach()
    }

    /// Whether the last probe of `data_dir` has failed.
    pub fn cannot_take_notes(&self) -> bool {
        self.sight.are_notes_failing.load(Ordering::Relaxed)
    }

    /// Keeps trying all that a put needs, so that a gateway that gets no puts still knows its health.
    pub async fn probe(self: Arc<Self>) {
        tokio::join!(
            self.probe_builders_and_notes(),
            self.probe_decisions(),
            self.admission.store_pace.watch(&self.ledger.archive, self.spare_time()),
        );
    }

    /// What is left of a put's timeout at its slot's deadline, if it had to wait longest for that slot.
    fn spare_time(&self) -> Duration {
        let timing = self.network.timing;
        self.admission.patience.saturating_sub(timing.slot() + timing.deadline())
    }

    /// While decisions are too late for puts, asks other hosts whether the chain is to blame. If it is,
    /// no standby could do better, and durable puts still work.
    async fn probe_decisions(&self) {
        // One look is not enough: an epoch's decisions reach some hosts a moment before others.
        let (survey, mut was_late) = (&self.state.survey, false);
        loop {
            let is_late = self.finality() > self.spare_time() && {
                let theirs =
                    survey.outcome(survey.next_round()).await.and_then(|report| report.decided);
                self.ledger.latest_decided().is_some_and(|own| theirs > Some(own.saturating_add(1)))
            };
            self.admission.is_client_late.store(is_late && was_late, Ordering::Relaxed);
            was_late = is_late;
            sleep(self.network.timing.slot()).await;
        }
    }

    async fn probe_builders_and_notes(&self) {
        let mut next = 0;
        loop {
            let latest = self.state.wait_for(|snapshot| {
                Some(snapshot.schedule.slots.range(next..).next_back()?.1.clone())
            });
            let info = latest.await;
            let notebook = &self.ledger.notebook;
            notebook.replace("probe".into(), "probe\n".into()).in_background();
            let (flushed, ()) = tokio::join!(notebook.flush(), self.builders.probe(&info));
            self.sight.are_notes_failing.store(flushed.is_err(), Ordering::Relaxed);
            let Some(after) = info.slot.checked_add(1) else { return };
            next = after;
        }
    }
}
