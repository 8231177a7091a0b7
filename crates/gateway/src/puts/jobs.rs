//! The payloads that this run is seeing to, and what it has seen of the ledger for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use larkspur_http::ration::Claim;
use larkspur_rollup::bundle::{Digest, Payload};
use larkspur_rollup::commitment::Place;
use larkspur_rollup::namespace::PutId;
use larkspur_runtime::watch;
use larkspur_wire::Time;
use parking_lot::Mutex;
use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::planner::{Findings, Step};
use crate::refusal::PutRefusal;
use crate::retrieval::keeper::SlotRecord;

/// An ordinary put. It lasts for as long as any client waits for it.
pub(crate) struct Request {
    pub payload: Payload,
    /// The pseudonym of its first client.
    pub client: u64,
    pub turn: u64,
    /// The first slot in which a copy counts.
    pub first_slot: u64,
    pub answer: watch::Sender<Option<Result<Place, PutRefusal>>>,
}

/// One payload in one namespace, which has an open put, an open window or a held charge.
#[derive(Default)]
pub(crate) struct Job {
    pub findings: Findings,
    pub request: Weak<Request>,
    /// When the last client of that request stops waiting.
    pub give_up: Option<Instant>,
    /// Whether no builder has queued that request yet. Only such a one is turned away by a full builder.
    pub is_newcomer: bool,
    /// Whether its records are an earlier process's, so that its put may have ended since.
    pub is_recalled: bool,
    /// What the planner has last said.
    pub step: Step,
    /// Since when its request has had no slot to be offered for.
    pub slotless_since: Option<Instant>,
    pub task: Option<Task>,
    /// Its share of the bytes that may wait, if it is a durable put.
    pub room: Option<Claim>,
    /// Its share of the jobs that there may be.
    pub place: Option<Claim>,
}

/// A step that is being taken. To drop it is to stop that.
pub(crate) struct Task {
    pub step: Step,
    pub handle: AbortHandle,
}

impl Drop for Task {
    fn drop(&mut self) {
        self.handle.abort();
    }
}

impl Job {
    /// Answers all who wait for its request.
    pub fn answer(&mut self, answer: Result<Place, PutRefusal>) {
        if let Some(request) = std::mem::take(&mut self.request).upgrade() {
            request.answer.send_modify(|own| *own = Some(answer));
        }
    }
}

/// All of a gateway's jobs.
#[derive(Default)]
pub(crate) struct Jobs {
    pub by_id: BTreeMap<PutId, Job>,
    /// The records against which every job has been held.
    pub records: BTreeMap<u64, SlotRecord>,
    /// The slots of windows that the ledger has passed, and whose records are to be read from the archive.
    pub wanted: BTreeSet<u64>,
    /// Those of them that it lacks.
    pub missing: BTreeSet<u64>,
    /// The start of the last slot in which each client had a payload of over half a blob.
    pub last_large: BTreeMap<u64, Time>,
    /// The length of the last payload that a builder had no room for beside the chain's own, and when.
    pub misfit: Option<(usize, Instant)>,
}

impl Jobs {
    /// The job of `id`, which is made if there is none.
    pub fn open(&mut self, id: PutId) -> &mut Job {
        self.by_id.entry(id).or_insert_with(|| {
            let listing = self.records.values().filter(|record| record.place_of(id).is_some());
            let listed = listing.map(|record| (record.slot(), record.start())).collect();
            Job { findings: Findings { listed, ..Findings::default() }, ..Job::default() }
        })
    }

    /// Holds every job against `record`, unless that has been done.
    pub fn observe(&mut self, record: SlotRecord) {
        let slot = record.slot();
        if self.records.get(&slot).is_some_and(|known| known.is(&record)) {
            return;
        }
        for (id, Job { findings, .. }) in &mut self.by_id {
            match record.place_of(*id) {
                Some(_) => findings.listed.insert(slot, record.start()),
                None => findings.listed.remove(&slot),
            };
        }
        self.records.insert(slot, record);
    }

    /// The same for an old `record` that settles `slot`. Puts that waited for that are searched for again.
    pub fn fill_in(&mut self, slot: u64, record: SlotRecord) {
        self.observe(record);
        for Job { findings, .. } in self.by_id.values_mut() {
            findings.is_searched &= findings.gap.take_if(|gap| *gap == slot).is_none();
        }
    }

    /// The request of `id`, if a client waits for one.
    pub fn request(&self, id: PutId) -> Option<Arc<Request>> {
        self.by_id.get(&id)?.request.upgrade()
    }
}

/// The puts that have come and may have no job yet, by digest.
#[derive(Default)]
pub(crate) struct Arrivals(Mutex<BTreeMap<Digest, usize>>);

/// One of those puts.
pub(crate) struct Arrival<'a>(&'a Arrivals, Digest);

impl Arrivals {
    /// Notes a put of `digest`, for as long as the result is kept.
    pub fn note(&self, digest: Digest) -> Arrival<'_> {
        *self.0.lock().entry(digest).or_default() += 1;
        Arrival(self, digest)
    }

    pub fn has(&self, digest: Digest) -> bool {
        self.0.lock().contains_key(&digest)
    }
}

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.0.lock();
        if let Some(count @ 2..) = counts.remove(&self.1) {
            counts.insert(self.1, count - 1);
        }
    }
}
