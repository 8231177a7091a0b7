//! What a running node knows, for everything that is not on its packet path.
//!
//! The machine's thread writes here as an [`Observer`]. HTTP handlers, the gateway and discovery
//! read, and wait for changes. Readers hold the lock only to copy something out, so they cannot
//! delay a verdict. Nothing here is the record: the verdicts are copies of what the log has synced.

use std::sync::Arc;
use std::time::Duration;

use larkspur_protocol::{
    AddressBook, Backlog, BlobLabel, DiskError, DiskReply, DiskRequest, DueVerdict, Event,
    EventKind, Input, Output,
};
use larkspur_runtime::{Observer, system_time, watch};
use larkspur_wire::{
    Decision, Evidence, Ground, HeaderId, SyncedVerdict, Time, Timing, Validator, Verdict, Vote,
};
use tokio::sync::broadcast;

use crate::confirmation::Confirmation;
use crate::decisions::Contradiction;
use crate::log_copy::keep;
use crate::progress::Survey;
use crate::snapshot::{Outlook, Snapshot};
use crate::unverified::Unverified;

/// How many notices a subscriber may fall behind by: four minutes' worth.
const NOTICES_MAX: usize = 64;
/// How many pieces of evidence stay in memory. One may be as long as a blob.
const EVIDENCE_KEPT: usize = 2;

/// Something that a consensus client wants to hear at once.
#[derive(Clone, Debug)]
pub enum Notice {
    /// A verdict has been synced.
    Verdict(Verdict),
    /// The node has voted.
    Vote(Vote),
    /// The node would vote in this slot, as this member and for this header, but lacks the member's key.
    VoteDue(u64, Validator, HeaderId),
    /// The node has proof against the builder of a slot.
    Evidence(u64, Arc<Evidence>),
    /// The outcome of fetching a slot's whole blob, or that it is still coming at the slot's end.
    Confirmation(u64, Confirmation),
    /// A blob that the node holds no longer depends on it.
    HandedOn(u64, HeaderId),
}

/// A process's [`Snapshot`], shared between its threads, with notice of each change.
#[derive(Clone, Debug)]
pub struct NodeState {
    snapshot: watch::Sender<Snapshot>,
    notices: broadcast::Sender<Notice>,
    /// What other hosts report on the chain, when a gateway asks.
    pub survey: Survey,
    /// The addresses that its machine has been given.
    pub unverified: Unverified,
}

impl Default for NodeState {
    /// A state that knows nothing yet.
    fn default() -> Self {
        let snapshot = watch::Sender::new(Snapshot::default());
        Self {
            snapshot,
            notices: broadcast::Sender::new(NOTICES_MAX),
            survey: Survey::default(),
            unverified: Unverified::default(),
        }
    }
}

impl NodeState {
    /// The state of a process that has heard nothing yet, on a chain with this `timing`.
    pub fn new(timing: Timing) -> Self {
        let state = Self::default();
        state.update(|snapshot| snapshot.schedule.timing = timing);
        state
    }

    /// The chain's timing.
    pub fn timing(&self) -> Timing {
        self.read(|snapshot| snapshot.schedule.timing)
    }

    /// Takes in `all` that the log holds, if it could give that, and says whether it could.
    pub fn restore_verdicts(&self, all: Result<Vec<SyncedVerdict>, DiskError>) -> bool {
        self.snapshot.send_modify(|snapshot| {
            snapshot.log.is_log_copied = all.is_ok();
            let Ok(all) = &all else { return };
            let untold = std::mem::take(&mut snapshot.log.untold);
            snapshot.log.writing = None;
            for verdict in all.iter().map(SyncedVerdict::verdict) {
                keep(&mut snapshot.log.verdicts, verdict.slot, verdict.clone());
                if untold.contains(&verdict.slot) {
                    _ = self.notices.send(Notice::Verdict(verdict.clone()));
                }
            }
        });
        all.is_ok()
    }

    /// Reports `evidence` against the builder of `slot`, which must be durable.
    pub fn report_evidence(&self, slot: u64, evidence: Arc<Evidence>) {
        self.update(|snapshot| {
            snapshot.evidence.insert((slot, evidence.offence()), evidence.clone());
            if snapshot.evidence.len() > EVIDENCE_KEPT {
                snapshot.evidence.pop_first();
            }
        });
        _ = self.notices.send(Notice::Evidence(slot, evidence));
    }

    /// Notes that the log is about to write `due`.
    pub fn expect_verdict(&self, due: &DueVerdict) {
        let writing = due.is_available().then_some((due.slot, due.deadline));
        self.update(|snapshot| snapshot.log.writing = writing);
    }

    /// Takes in the blobs that earlier runs left, if the disk could list them, and says whether
    /// it could.
    pub fn restore_confirmations(
        &self,
        earlier: Result<Vec<(u64, Option<BlobLabel>)>, DiskError>,
    ) -> bool {
        let Ok(earlier) = earlier else { return false };
        self.follow_listing(&earlier);
        self.update(|snapshot| snapshot.has_earlier_confirmations = true);
        true
    }

    /// Forgets the confirmations of blobs that have left the disk. The machine's events tell of all else.
    fn follow_listing(&self, listed: &[(u64, Option<BlobLabel>)]) {
        self.snapshot.send_modify(|snapshot| {
            snapshot.listed_blobs = listed.iter().map(|&(slot, _)| slot).collect();
            snapshot.confirmations.retain(|slot, confirmation| {
                !matches!(confirmation, Confirmation::Confirmed(_))
                    || snapshot.listed_blobs.contains(slot)
            });
        });
    }

    /// Notes that the machine is about to be asked to confirm `slot`, unless it has already.
    pub fn expect_confirmation(&self, slot: u64) {
        self.snapshot.send_modify(|snapshot| {
            if !matches!(snapshot.confirmations.get(&slot), Some(Confirmation::Confirmed(_))) {
                keep(&mut snapshot.confirmations, slot, Confirmation::Pending);
            }
        });
    }

    /// Gives `copy` the current snapshot. It holds a lock that the machine needs, so it must be
    /// quick.
    pub fn read<T>(&self, copy: impl FnOnce(&Snapshot) -> T) -> T {
        copy(&self.snapshot.borrow())
    }

    /// Calls `find` on the snapshot after each change, until it gives something.
    pub async fn wait_for<T>(&self, mut find: impl FnMut(&Snapshot) -> Option<T>) -> T {
        let mut changes = self.changes();
        loop {
            if let Some(found) = self.read(&mut find) {
                return found;
            }
            changes.changed().await.expect("this node state is a sender");
        }
    }

    /// Waits until no slot is being decided.
    pub async fn wait_until_idle(&self) {
        while self.read(|snapshot| snapshot.schedule.is_deciding(system_time())) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// A channel that tells of every change to the snapshot from now on.
    pub fn changes(&self) -> watch::Receiver<Snapshot> {
        self.snapshot.subscribe()
    }

    /// A channel that tells of every verdict, vote and confirmation from now on.
    pub fn notices(&self) -> broadcast::Receiver<Notice> {
        self.notices.subscribe()
    }

    /// Changes the snapshot. `change` holds a lock that the machine needs, so it must be quick.
    pub fn update(&self, change: impl FnOnce(&mut Snapshot)) {
        self.snapshot.send_modify(change);
    }

    /// Replaces the copy of the view. The old one is freed outside the lock.
    pub fn set_peers(&self, mut peers: Arc<AddressBook>) {
        self.snapshot.send_modify(|snapshot| std::mem::swap(&mut snapshot.peers, &mut peers));
    }

    /// Notes the outcome of the latest readiness test.
    pub fn set_outlook(&self, outlook: Outlook) {
        self.snapshot.send_modify(|snapshot| snapshot.outlook = Some(outlook));
    }

    /// Notes the backlog. It is logged at its first slot, every twenty after that, and its last.
    fn set_backlog(&self, backlog: Backlog) {
        let before = self.read(|snapshot| snapshot.backlog).unwrap_or_default();
        self.snapshot.send_modify(|snapshot| snapshot.backlog = Some(backlog));
        let Backlog { pending: backlog_slots, lost: lost_slots, .. } = backlog;
        if lost_slots > before.lost {
            tracing::warn!(backlog_slots, lost_slots, "a slot is beyond repair: no peer has it");
        } else if backlog_slots == 0 && before.pending > 0 {
            tracing::info!(backlog_slots, lost_slots, "custody is restored");
        } else if backlog_slots.div_ceil(20) != before.pending.div_ceil(20) {
            tracing::info!(backlog_slots, lost_slots, "restoring custody");
        }
    }

    /// Takes the chain's decision on a slot, and tells whether it is new.
    pub fn decide(&self, decision: &Arc<Decision>) -> Result<bool, Contradiction> {
        let (slot, mut outcome) = (decision.info.slot, Ok(false));
        self.snapshot.send_if_modified(|snapshot| {
            outcome = snapshot.decisions.add(decision);
            if outcome == Ok(true) {
                keep(&mut snapshot.decided_at, slot, system_time());
                if snapshot.decisions.latest().is_some_and(|latest| latest.info.slot == slot) {
                    let announced = snapshot.schedule.slots.values().next_back();
                    let lag = announced.map(|it| it.start.since(decision.info.start));
                    // Where slots overlap, a rejection comes that much later, however quick this one was.
                    let timing = decision.info.timing;
                    let lag = lag.unwrap_or_default().max(timing.overlap());
                    snapshot.finality.advance(lag, timing.slot());
                }
            }
            outcome == Ok(true)
        });
        outcome.inspect_err(|conflict| tracing::warn!(slot, %conflict, "a decision was refused"))
    }

    /// Takes back the decision on `slot`, which has turned out to contradict a gateway's ledger.
    pub fn retract(&self, slot: u64) {
        self.snapshot.send_modify(|snapshot| snapshot.decisions.remove(slot));
    }

    fn record(&self, now: Time, verdict: &Verdict) {
        let (available, ground) = (verdict.is_available(), verdict.ground().map(Ground::name));
        tracing::info!(slot = verdict.slot, available, ground, "{verdict}");
        self.snapshot.send_modify(|snapshot| {
            keep(&mut snapshot.log.verdicts, verdict.slot, verdict.clone());
            keep(&mut snapshot.log.synced_at, verdict.slot, now);
        });
        _ = self.notices.send(Notice::Verdict(verdict.clone()));
    }

    fn set_confirmation(&self, slot: u64, confirmation: Confirmation) {
        confirmation.log(slot, self.read(|snapshot| snapshot.log.ground_of(slot)));
        self.snapshot.send_modify(|snapshot| keep(&mut snapshot.confirmations, slot, confirmation));
        if confirmation != Confirmation::Pending {
            _ = self.notices.send(Notice::Confirmation(slot, confirmation));
        }
    }
}

impl Observer for NodeState {
    fn input(&mut self, now: Time, input: &Input) {
        match input {
            Input::Joined(slots) => {
                tracing::info!(earlier_slots = slots.len(), "joined the chain");
                self.snapshot.send_modify(|snapshot| snapshot.schedule.join(now, slots));
            }
            Input::Validators(set) => self.snapshot.send_modify(|snapshot| {
                snapshot.schedule.sets.entry(set.first_slot()).or_insert_with(|| set.clone());
            }),
            Input::Peer(contact) => {
                let set =
                    self.read(|snapshot| snapshot.schedule.sets.values().next_back().cloned());
                self.unverified
                    .add(*contact, set.is_some_and(|set| set.contains(contact.validator)));
            }
            &Input::Given { slot, is_ours: false } => self.update(|snapshot| {
                snapshot.not_given.retain(|earlier| snapshot.schedule.slots.contains_key(earlier));
                snapshot.not_given.insert(slot);
            }),
            Input::Slot(info) => {
                self.snapshot.send_modify(|snapshot| snapshot.schedule.announce(now, info))
            }
            Input::Disk(DiskReply::BlobsListed(Ok(listed))) => self.follow_listing(listed),
            Input::Disk(DiskReply::VerdictRecorded { slot, result }) => match result {
                Ok(synced) => self.record(now, synced.verdict()),
                Err(error) => tracing::error!(slot, %error, "no verdict, and so no vote"),
            },
            Input::Disk(DiskReply::VerdictRecalled(synced)) => {
                _ = self.notices.send(Notice::Verdict(synced.verdict().clone()));
            }
            _ => {}
        }
    }

    fn output(&mut self, now: Time, output: &Output) {
        if let Output::Vote(vote) = output {
            tracing::info!(slot = vote.slot, "voted");
            self.snapshot.send_modify(|snapshot| keep(&mut snapshot.votes, vote.slot, **vote));
            _ = self.notices.send(Notice::Vote(**vote));
        } else if let &Output::Event(Event { slot, kind: EventKind::VoteDue(voter, header) }) =
            output
        {
            tracing::info!(slot, "asked the consensus client to sign the vote");
            self.update(|snapshot| keep(&mut snapshot.votes_due, slot, (voter, header)));
            _ = self.notices.send(Notice::VoteDue(slot, voter, header));
        } else if let Output::Disk(DiskRequest::SaveEvidence { slot, evidence }) = output {
            larkspur_store::evidence::warn_of(*slot, evidence);
        } else if let Output::Disk(DiskRequest::RecordVerdict(verdict)) = output {
            self.update(|snapshot| keep(&mut snapshot.log.written_at, verdict.slot, now));
        } else if let Output::Event(Event { kind: EventKind::Backlog(backlog), .. }) = output {
            self.set_backlog(*backlog);
        } else if let &Output::Event(Event { slot, kind: EventKind::HandedOn(header) }) = output {
            tracing::info!(slot, "handed on: the blob is safe with its custodians");
            _ = self.notices.send(Notice::HandedOn(slot, header));
        } else if let Output::Event(event) = output
            && let Some(confirmation) = Confirmation::from_event(&event.kind)
        {
            self.set_confirmation(event.slot, confirmation);
            // A client is owed a word at the slot's end, even if there is no outcome yet.
            if matches!(event.kind, EventKind::StillConfirming) {
                tracing::warn!(
                    slot = event.slot,
                    "pending: the slot is over, and its blob is still coming"
                );
                _ = self.notices.send(Notice::Confirmation(event.slot, confirmation));
            }
        }
    }
}

#[cfg(test)]
mod tests;
