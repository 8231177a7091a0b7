//! A gateway's background work for puts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use larkspur_chain_view::progress::Progress;
use larkspur_rollup::bundle::Payload;
use larkspur_rollup::commitment::Commitment;
use larkspur_rollup::namespace::PutId;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::log::RETRY_AFTER;
use super::record::{Intent, Spot};
use crate::admission::Client;
use crate::gateway::{Gateway, Stage};
use crate::retrieval::finder::OWN_READS;

/// How often both copies of each spool are read back.
const CHECK_SPOOLS_EVERY: Duration = Duration::from_mins(5);
/// After how long in its line a put is reported in the log. The alert has the same time.
const STUCK_AFTER: Duration = Duration::from_mins(15);
/// How many slots a challenge may take, besides the wait for a decision.
const CHALLENGE_SLOTS: u32 = 2;
/// How many spools are repaired or emptied at once.
const SPOOLS_AT_ONCE: usize = 4;

impl Gateway {
    /// Takes up what earlier runs left unfinished, and sees each put to its end, until it is dropped.
    pub async fn run_puts(self: Arc<Self>) {
        let watch = async {
            loop {
                self.sight.watch_obstacles();
                sleep(self.network.timing.slot() / 4).await;
            }
        };
        let serve = async {
            self.log.until(|progress| progress.reads > 0).await;
            Box::pin(self.migrate_queue()).await;
            // Every line is whole before any offer is made, or a put could pass an earlier one.
            self.recall_jobs();
            self.has_news.notify_one();
            let namespaces =
                BTreeSet::from_iter(self.log.book().entries.keys().map(|id| id.namespace));
            self.keeper.recover_in(namespaces.into_iter().flatten());
            self.stage.send_modify(|stage| *stage = Stage::Recalled);
            let migrate = async {
                Box::pin(self.migrate_outcomes()).await;
                self.has_migrated.send_modify(|has_migrated| *has_migrated = true);
            };
            tokio::join!(
                biased;
                self.repair_spools(),
                self.empty_spools(),
                self.return_receipts(),
                self.report_stuck_lines(),
                migrate,
            );
        };
        let drive = async {
            self.reach(Stage::Read).await;
            tokio::join!(biased; self.drive(), self.read_old_records());
        };
        tokio::join!(
            biased;
            self.log.run(),
            self.spools.run(|| self.stamp()),
            serve,
            drive,
            self.ledger.notebook.clone().keep_saving(),
            self.sight.probe_reads(),
            self.ledger.challenges.clone().serve(|| Box::pin(self.challenge())),
            watch,
        );
    }

    /// Puts a nonce, and gives the slot that has it. That slot was undecided when this was called.
    async fn challenge(&self) -> Option<Progress> {
        let client = Client { party: OWN_READS, name: String::new(), quota: None };
        let (nonce, began) = (Payload::new(self.ledger.archive.nonce().into()), Instant::now());
        let give_up = began + CHALLENGE_SLOTS * self.pace() + self.finality();
        let place = timeout_at(give_up, self.request(&client, &nonce, 0, give_up)).await;
        let slot = place.ok()?.ok()?.slot;
        // A blob that is accepted was made by its slot's deadline, and this one after the nonce.
        let info = self.state.read(|snapshot| snapshot.schedule.slots.get(&slot).cloned());
        info.inspect(|info| self.ledger.refute_pace(info.deadline() + began.elapsed()));
        Some(Progress { begun: slot, decided: None })
    }

    /// Reads the records that windows need and the ledger has passed. Sources may fill in a missing one at any time.
    async fn read_old_records(&self) {
        loop {
            _ = timeout(self.network.timing.slot(), self.wants_records.notified()).await;
            let wanted = self.jobs.lock().wanted.clone();
            for slot in wanted {
                match self.keeper.record_of(slot).await {
                    Ok(Some(record)) => self.jobs.lock().fill_in(slot, record),
                    Ok(None) if self.ledger.check_identity().await.is_ok() => {
                        _ = self.jobs.lock().missing.insert(slot)
                    }
                    _ => continue,
                }
                self.has_news.notify_one();
            }
        }
    }

    /// Names the first put of each line that is stuck, and those that are held, since an operator needs their IDs.
    async fn report_stuck_lines(&self) {
        loop {
            sleep(STUCK_AFTER / 3).await;
            let mut firsts = BTreeMap::new();
            for (id, entry) in &self.log.book().entries {
                let Some(put) = entry.open_put() else { continue };
                let is_held = put.intent == Intent::Hold;
                if is_held
                    || (put.intent == Intent::Offer
                        && (self.clock)().since(put.since) > STUCK_AFTER)
                {
                    let first = firsts.entry((put.client, id.namespace, is_held.then_some(*id)));
                    let own = (put.turn, *id);
                    first.and_modify(|first| *first = own.min(*first)).or_insert(own);
                }
            }
            for (_, id) in firsts.into_values() {
                let (put, status) =
                    (Commitment::Keccak(id.digest), Box::pin(self.status(id)).await);
                tracing::warn!(%put, namespace = ?id.namespace, ?status, "a durable put is stuck");
            }
        }
    }

    /// The payloads of open puts, by spool.
    fn open_spots(&self) -> BTreeMap<String, Vec<(PutId, Spot)>> {
        let (mut spools, book) = (BTreeMap::<_, Vec<_>>::new(), self.log.book());
        for (id, entry) in &book.entries {
            let Some(spot) = entry.open_put().and_then(|put| put.spot.clone()) else { continue };
            spools.entry(spot.spool.clone()).or_default().push((*id, spot));
        }
        spools
    }

    /// Gives each side the spools that it lacks, at the start and then now and again.
    async fn repair_spools(&self) {
        loop {
            let repair = async |(spool, spots): (String, Vec<(PutId, Spot)>)| {
                // A spool that has ended meanwhile must not be filled again.
                let _turn = self.spool_upkeep.read().await;
                let open =
                    spots.into_iter().filter(|(id, _)| self.log.entry(*id).open_put().is_some());
                self.spools.repair(&spool, open.map(|(_, spot)| spot).collect()).await
            };
            let repairs = stream::iter(self.open_spots()).map(repair);
            let outcomes: Vec<_> = repairs.buffer_unordered(SPOOLS_AT_ONCE).collect().await;
            if outcomes.iter().all(Result::is_ok) {
                self.stage.send_modify(|stage| *stage = Stage::Copied);
                sleep(CHECK_SPOOLS_EVERY).await;
            }
            sleep(4 * RETRY_AFTER).await;
        }
    }

    /// Empties the spools whose puts have ended.
    async fn empty_spools(&self) {
        let named = {
            let book = self.log.book();
            let spots = book.entries.values().filter_map(|entry| entry.put.as_ref()?.spot.as_ref());
            BTreeSet::from_iter(spots.map(|spot| spot.spool.clone()))
        };
        self.spools.recall(Vec::from_iter(named)).await;
        loop {
            sleep(self.network.timing.slot() / 2).await;
            // In this order, no spool can go from its lease to a record between the two looks.
            let mut spent = self.spools.unleased();
            if spent.is_empty() {
                continue;
            }
            let open = self.open_spots();
            spent.retain(|spool| !open.contains_key(spool));
            self.log.insist().await;
            drop(self.spool_upkeep.write().await);
            let emptied = stream::iter(spent).map(|spool| self.spools.empty(spool));
            emptied.buffer_unordered(SPOOLS_AT_ONCE).count().await;
        }
    }

    /// Gives the latest confirmed puts their receipts back. A copy of a live archive may have the log
    /// and lack those. The keeper then repairs the payloads, or reports them.
    async fn return_receipts(&self) {
        let confirmed = Vec::from_iter(
            self.log
                .book()
                .entries
                .iter()
                .filter_map(|(id, entry)| Some((*id, entry.confirmed.clone()?))),
        );
        for (id, confirmed) in confirmed {
            loop {
                sleep(RETRY_AFTER / 2).await;
                if self.keeper.keep_receipt(&confirmed.place, id.digest).await.is_ok() {
                    break;
                }
            }
        }
    }
}
