//! Taking the planner's steps, and telling it what came of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use larkspur_builder::offer_stands;
use larkspur_rollup::bundle::ENTRY_BYTES;
use larkspur_rollup::commitment::Place;
use larkspur_rollup::namespace::PutId;
use larkspur_wire::Time;
use tokio::task::{Id, JoinSet};
use tokio::time::{Instant, sleep};

use super::book::Entry;
use super::copies::{Found, Unconfirmed};
use super::jobs::{Job, Jobs, Task};
use super::offers::{Offered, Sender};
use super::planner::{Case, Chain, Step, plan};
use super::record::{Confirmed, Intent, Put, Record, Window};
use crate::gateway::Gateway;
use crate::offer::Answer;
use crate::refusal::PutRefusal;

/// The least time between two plans, so that a burst of puts shares them.
pub(super) const PLAN_EVERY: Duration = Duration::from_millis(10);
/// A plan goes through every job, so with thousands the pause is longer, and planning takes a fraction of a core.
const PAUSE_PER_JOB: Duration = Duration::from_micros(4);

/// The most records that a window can reach over. One of an earlier version may be longer than two slots.
const WINDOW_RECORDS_MAX: usize = 64;

/// What a step has come to.
enum Done {
    Searched(Found),
    Confirmed(Result<Place, Unconfirmed>),
    Offered(Offered),
    /// The records of a put that is no longer offered are filed.
    Filed,
}

type Tasks = JoinSet<(PutId, Done)>;

impl Gateway {
    /// Plans whenever anything has changed, and takes the steps, until it is dropped.
    pub(crate) async fn drive(self: &Arc<Self>) {
        let (mut tasks, mut reads) = (Tasks::new(), 0);
        let told = |snapshot: &larkspur_chain_view::snapshot::Snapshot| {
            let (slots, decided) = (&snapshot.schedule.slots, snapshot.decisions.latest());
            (slots.keys().next_back().copied(), slots.len(), decided.map(|last| last.info.slot))
        };
        loop {
            let (ledger_changes, seen) = (self.keeper.ledger_changes(), self.state.read(told));
            let latest_reads = self.log.progress.borrow().reads;
            if std::mem::replace(&mut reads, latest_reads) != reads {
                self.recall_jobs();
            }
            while let Some(ended) = tasks.try_join_next_with_id() {
                self.finish(ended);
            }
            self.take_steps(&mut tasks);
            let next_plan =
                sleep(PLAN_EVERY.max(PAUSE_PER_JOB * self.jobs.lock().by_id.len() as u32));
            if self.jobs.lock().by_id.is_empty() {
                tokio::select! {
                    biased;
                    () = self.has_news.notified() => {}
                    () = self.log.until(|progress| progress.reads != reads) => {}
                }
            } else {
                tokio::select! {
                    biased;
                    Some(ended) = tasks.join_next_with_id() => self.finish(ended),
                    () = self.has_news.notified() => {}
                    () = ledger_changes => {}
                    () = self.state.wait_for(|snapshot| (told(snapshot) != seen).then_some(())) => {}
                    () = sleep(self.network.timing.slot() / 12) => {}
                }
            }
            next_plan.await;
        }
    }

    /// Makes a job for all that the log has open.
    pub(crate) fn recall_jobs(&self) {
        let (mut jobs, book) = (self.jobs.lock(), self.log.book());
        for (id, entry) in book.entries.iter().filter(|(_, entry)| entry.is_open()) {
            let is_new = !jobs.by_id.contains_key(id);
            let job = jobs.open(*id);
            job.is_recalled |= is_new;
            // It has been taken on, so it goes ahead even if it gets no room. The last run's limit bounds these.
            if let Some(Put { client, spot: Some(spot), .. }) =
                entry.queued_put().filter(|_| is_new)
            {
                job.room = self.admission.admit_durable(*client, spot.length).ok();
            }
        }
    }

    fn take_steps(self: &Arc<Self>, tasks: &mut Tasks) {
        let jobs = &mut *self.jobs.lock();
        if jobs.by_id.is_empty() {
            jobs.records.clear();
            return;
        }
        let recent = self.keeper.recent_records();
        let first_recent = recent.first().map_or(0, |record| record.slot());
        recent.into_iter().for_each(|record| jobs.observe(record));
        let (announced, decided, expired) = self.state.read(|snapshot| {
            let decided = snapshot.decisions.latest().map(|latest| latest.info.slot);
            (snapshot.schedule.slots.clone(), decided, snapshot.decisions.expired())
        });
        let (timing, now, origin) =
            (self.network.timing, (self.clock)(), self.ledger.known_origin());
        let (records, missing) = (&jobs.records, &jobs.missing);
        let chain = Chain {
            timing,
            now,
            announced: &announced,
            decided,
            origin,
            records,
            missing,
            expired,
        };
        let (book, no_entry) = (self.log.book(), Entry::default());
        let cases = Vec::from_iter(jobs.by_id.iter().map(|(id, job)| {
            let entry = book.entries.get(id).unwrap_or(&no_entry);
            let request = job.request.upgrade().map(|request| (request.turn, request.first_slot));
            let length =
                entry.queued_put().and_then(|put| put.spot.as_ref()).map_or(0, |spot| spot.length);
            let is_marked = length + ENTRY_BYTES <= self.filling_bytes();
            Case { id: *id, entry, findings: &job.findings, request, is_marked }
        }));
        let windows = BTreeSet::from_iter(
            cases.iter().filter_map(|case| Some(case.entry.open_window()?.slot)),
        );
        let steps = plan(cases, &chain);
        drop(book);
        let wanted = steps.iter().filter_map(|(_, step)| match step {
            Step::Await(slot) | Step::Unknown(slot) => Some(*slot),
            _ => None,
        });
        let wanted = BTreeSet::from_iter(wanted.filter(|slot| chain.has_passed(*slot)));
        if !wanted.is_subset(&jobs.wanted) {
            self.wants_records.notify_one();
        }
        jobs.missing.retain(|slot| wanted.contains(slot));
        jobs.wanted = wanted;
        // An old record stays while a window begins in it, or in one of the few before it.
        let mut since_window = usize::MAX;
        jobs.records.retain(|slot, record| {
            let has_window = windows.range(record.first_slot()..=*slot).next().is_some();
            since_window = if has_window { 0 } else { since_window.saturating_add(1) };
            *slot >= first_recent || since_window < WINDOW_RECORDS_MAX
        });
        for (id, step) in steps {
            let job = jobs.by_id.get_mut(&id).expect("it was planned for");
            let is_slotless = match step {
                Step::NoSlot => true,
                Step::Await(slot) => {
                    announced.range(slot..).next().is_none() && decided < Some(slot)
                }
                _ => false,
            };
            self.time_out_if_slotless(id, job, is_slotless);
            if !self.take(id, job, step, tasks) {
                jobs.by_id.remove(&id);
            }
        }
    }

    /// Refuses an ordinary put for which the chain has announced no slot in the time of two.
    fn time_out_if_slotless(&self, id: PutId, job: &mut Job, is_slotless: bool) {
        let since = (is_slotless && job.request.strong_count() > 0)
            .then(|| job.slotless_since.unwrap_or_else(Instant::now));
        job.slotless_since = since;
        if since.is_some_and(|since| since.elapsed() >= 2 * self.pace())
            && self.log.entry(id).queued_put().is_none()
        {
            let origin = self.ledger.known_origin();
            job.answer(Err(match self.latest_announced() {
                Some(latest) if latest.slot < origin => PutRefusal::BeforeOrigin(origin),
                _ => PutRefusal::NoSlot,
            }));
        }
    }

    /// Begins `step`, unless it is being taken. Tells whether the job goes on.
    fn take(self: &Arc<Self>, id: PutId, job: &mut Job, step: Step, tasks: &mut Tasks) -> bool {
        job.step = step.clone();
        if job.task.as_ref().is_some_and(|task| task.step == step) {
            return true;
        }
        let is_waiting =
            !matches!(step, Step::Search | Step::Confirm(_) | Step::Offer { .. } | Step::Close(_));
        if is_waiting && job.task.is_none() {
            return true;
        }
        let (entry, request, gateway) = (self.log.entry(id), job.request.upgrade(), self.clone());
        let put = entry.queued_put().or(entry.open_put().filter(|_| request.is_none())).cloned();
        if job.findings.uploads_to.is_some() {
            // An upload goes on while its put waits, unless nobody wants it any more.
            if is_waiting && (request.is_some() || entry.queued_put().is_some()) {
                return true;
            }
            (job.findings.uploads_to, job.findings.offered) = (None, None);
        }
        job.task = None;
        let handle = match (step.clone(), put, request) {
            (Step::Search, Some(put), _) => {
                let is_recalled = job.is_recalled;
                tasks.spawn(async move {
                    (id, Done::Searched(gateway.search(id, &put, is_recalled).await))
                })
            }
            (Step::Confirm(slot), Some(put), _) => {
                let pause = self.network.timing.slot() * job.findings.is_out_of_reach.into();
                tasks.spawn(async move {
                    sleep(pause).await;
                    (id, Done::Confirmed(gateway.confirm(id, &put, slot).await))
                })
            }
            (Step::Confirm(slot), None, Some(request)) => {
                let payload = request.payload.clone();
                tasks.spawn(async move {
                    let place = gateway.sight.read_back(slot, &payload).await;
                    (id, Done::Confirmed(place.ok_or(Unconfirmed::Refuted)))
                })
            }
            (Step::Offer { slot: info, after, .. }, put, request) => {
                let (own, give_up) = (put.as_ref().map_or(0, |put| put.stamp), job.give_up);
                let sender =
                    match (put.filter(|put| put.intent == Intent::Offer), request.zip(give_up)) {
                        (Some(put), _) => Sender::Durable(put),
                        (None, Some((request, give_up))) => {
                            Sender::Waiting(request.payload.clone(), request.client, give_up)
                        }
                        (None, None) => return true,
                    };
                let (lapses, builder) =
                    (info.start + offer_stands(info.timing), Some(info.builder.key));
                let window =
                    Window { stamp: self.stamp(), put: own, slot: info.slot, lapses, builder };
                if entry
                    .window
                    .is_none_or(|logged| Window { stamp: window.stamp, ..logged } != window)
                {
                    self.log.append(Record::Window(id, window));
                }
                (job.findings.offered, job.findings.uploads_to) =
                    (Some(info.slot), Some(info.builder));
                let logged = self.log.committed();
                tasks.spawn(async move {
                    (id, Done::Offered(gateway.offer(logged, (id, sender), info, after).await))
                })
            }
            (Step::Close(_), Some(put), None) => tasks.spawn(async move {
                let record = Record::Put(id, Put { spot: None, ..put });
                while gateway.log.file(id, record.clone()).await.is_err() {
                    sleep(gateway.network.timing.slot()).await;
                }
                (id, Done::Filed)
            }),
            (Step::Close(is_listed), None, None) => {
                self.close(id, is_listed, is_listed);
                return false;
            }
            _ => return true,
        };
        job.task = Some(Task { step, handle });
        true
    }

    /// Lets go of all that `id` has open. Its charge stays if it `is_spent`.
    fn close(&self, id: PutId, is_listed: bool, is_spent: bool) {
        self.settle(id, is_spent);
        self.log.book().entries.entry(id).and_modify(|entry| {
            (entry.window, entry.is_listed) = (entry.window.filter(|_| is_listed), is_listed);
            entry.put.take_if(|put| put.intent != Intent::Offer);
        });
    }

    fn finish(&self, ended: Result<(Id, (PutId, Done)), tokio::task::JoinError>) {
        let (task, (id, done)) = match ended {
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => return,
            Ok(ended) => ended,
        };
        let jobs = &mut *self.jobs.lock();
        let Some(job) = jobs.by_id.get_mut(&id) else { return };
        let Some(task) = job.task.take_if(|own| own.handle.id() == task) else { return };
        match (done, &task.step) {
            (Done::Searched(Found { listed, filed, gap }), _) => {
                (job.findings.is_searched, job.findings.gap) = (true, gap);
                job.findings.listed.extend(listed);
                filed.into_iter().for_each(|record| _ = self.log.book().apply(record));
            }
            (Done::Confirmed(Ok(place)), _) => self.end(jobs, id, place),
            (Done::Confirmed(Err(Unconfirmed::Refuted)), Step::Confirm(slot)) => {
                job.findings.refuted.insert(*slot);
                job.findings.is_out_of_reach = false;
            }
            (Done::Confirmed(Err(_)), _) => job.findings.is_out_of_reach = true,
            (Done::Offered(offered), step) => {
                self.take_answer(
                    jobs,
                    id,
                    offered,
                    matches!(step, Step::Offer { is_renewal: true, .. }),
                );
            }
            (Done::Filed, _) if job.request.strong_count() == 0 => {
                self.close(id, false, true);
                jobs.by_id.remove(&id);
            }
            (Done::Filed, _) => {}
        }
    }

    fn take_answer(&self, jobs: &mut Jobs, id: PutId, offered: Offered, is_renewal: bool) {
        let (entry, request) = (self.log.entry(id), jobs.request(id));
        let job = jobs.by_id.get_mut(&id).expect("its offer has ended");
        let length = match entry.queued_put() {
            Some(put) => put.spot.as_ref().map(|spot| spot.length),
            None => request.map(|request| request.payload.bytes.len()),
        };
        let (length, is_ordinary) = (length.unwrap_or(0), entry.queued_put().is_none());
        let trouble = offered.trouble.or(self.trouble_in(offered.answer, length));
        (job.findings.uploads_to, job.findings.trouble) = (None, trouble);
        // Only a newcomer is turned away, so that one builder cannot end the puts that wait.
        let is_turned_away = is_ordinary
            && std::mem::take(&mut job.is_newcomer)
            && matches!(trouble, Some(PutRefusal::Overloaded | PutRefusal::TooLargeForNow));
        let is_void = !is_renewal && (offered.answer == Answer::Unsent || is_turned_away);
        if let Some(window) = entry.window.filter(|_| is_void) {
            self.log.append(Record::Window(
                id,
                Window { stamp: self.stamp(), lapses: Time(0), ..window },
            ));
        }
        match trouble {
            Some(refusal) if is_turned_away || (is_ordinary && offered.trouble.is_some()) => {
                job.findings.offered = None;
                job.answer(Err(refusal));
            }
            Some(PutRefusal::NeverFits) => {
                jobs.misfit = Some((length, Instant::now()));
                self.admission.note_progress();
            }
            _ => {}
        }
    }

    /// Ends the job of `id`, whose payload has been confirmed at `place`.
    fn end(&self, jobs: &mut Jobs, id: PutId, place: Place) {
        let (put, request) = (self.log.entry(id).queued_put().cloned(), jobs.request(id));
        let mut job = jobs.by_id.remove(&id).expect("it has been confirmed");
        let start = job.findings.listed.get(&place.slot).copied().unwrap_or_else(|| (self.clock)());
        let confirmed = Confirmed { stamp: self.stamp(), place: place.clone(), start };
        self.log.append(Record::Confirmed(id, confirmed));
        let bytes = place.bytes().len();
        if put.is_some() {
            self.admission.note_progress();
            tracing::info!(slot = place.slot, bytes, "published a durable put");
        }
        let client = put.map(|put| self.admission.pseudonym_of(put.client));
        let client = client.or(request.map(|request| request.client));
        if let Some(client) = client.filter(|_| bytes > self.filling_bytes() / 2) {
            jobs.last_large.retain(|_, last| start.since(*last) < self.network.timing.custody());
            jobs.last_large
                .entry(client)
                .and_modify(|last| *last = start.max(*last))
                .or_insert(start);
            jobs.misfit.take_if(|(length, _)| *length <= bytes);
        }
        job.answer(Ok(place));
    }
}
