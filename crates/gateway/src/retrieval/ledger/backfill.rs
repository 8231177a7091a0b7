//! Closing the ledger's old gaps: the consensus client gives each slot's decision, and a source
//! proves its blob's table against that.
//!
//! Invariant: no record is made from a source's word. Without the client's decision, or without a
//! proof, the slot stays a gap.
//!
//! A *round* goes through the gaps from the newest slot back, and asks for each decision once. So a
//! table that no source has holds up no other, and is tried again in the next round.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use larkspur_wire::Decision;
use rangemap::RangeInclusiveSet;
use tokio::time::{sleep, timeout};

use super::{Ledger, Unentered};
use crate::retrieval::record::{Listing, Record};

/// The most old decisions that a client may give at once. More are taken only while fewer wait.
pub const OLD_DECISIONS_MAX: usize = 256;
/// How many are worked on at once. The archive has turns to spare for puts beside them.
const AT_ONCE: usize = 8;
/// How long a client is kept waiting for room, which paces it. Its announcements may be waiting too.
const ROOM_TIMEOUT: Duration = Duration::from_millis(250);
/// The pause after a slot that has failed, so that history which no source has costs them little.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(250);
/// The pause between two rounds doubles so often, from one slot, while none closes anything.
const DOUBLINGS_MAX: u32 = 6;

/// The round that is under way.
#[derive(Default)]
pub(super) struct Round {
    /// The slots whose decision the client has given.
    given: RangeInclusiveSet<u64>,
    waiting: VecDeque<Arc<Decision>>,
    /// The slots whose record or decision a check has missed since the client last gave it.
    lost: RangeInclusiveSet<u64>,
    /// For the number of each old dispute, the slot whose decision settles it.
    disputed: BTreeMap<u64, u64>,
}

impl Ledger {
    /// The newest slot before the last hour whose decision this gateway wants from its client.
    pub fn wanted_history(&self) -> Option<u64> {
        let last_old = self.state.read(|snapshot| {
            let has_the_hour = snapshot.missing_decisions().next().is_none();
            let oldest = snapshot.decisions.iter().next().filter(|_| has_the_hour)?;
            oldest.previous
        })?;
        let gaps = self.wanted_up_to(last_old);
        let round = self.round.borrow();
        gaps.iter().rev().find_map(|gap| Some(*round.given.gaps(gap).last()?.end()))
    }

    fn wanted_up_to(&self, last: u64) -> RangeInclusiveSet<u64> {
        let (mut wanted, mut disputed) = {
            let round = self.round.borrow();
            (round.lost.clone(), round.disputed.clone())
        };
        disputed.retain(|number, _| self.catalogue.borrow().disputed.contains_key(number));
        // Only the client can end a dispute, and it does not repeat an old decision unasked.
        wanted.extend(disputed.into_values().map(|slot| slot..=slot));
        wanted.remove(last + 1..=u64::MAX);
        if !self.sources.is_empty() {
            wanted.extend(self.catalogue.borrow().gaps(None, last));
        }
        wanted
    }

    /// Has the client asked for the decisions that would end the old disputes. A dispute has the number
    /// of a refused decision, which the chain may have skipped, so the ledger says which slot settles it.
    pub(super) async fn want_disputed(&self) {
        let Some(expired) = self.expired() else { return };
        let numbers =
            Vec::from_iter(self.catalogue.borrow().disputed.range(..=expired).map(|it| *it.0));
        for number in numbers {
            let is_wanted = self.round.borrow().disputed.contains_key(&number);
            if !is_wanted && let Ok(record) = self.archived(number, true).await {
                let slot = record.map_or(number, |record| record.slot());
                self.round.send_modify(|round| _ = round.disputed.insert(number, slot));
            }
        }
    }

    /// Has the client asked for the decision on an old `slot`, whose record or decision is lost.
    pub(in crate::retrieval) fn want_again(&self, slot: u64) {
        // It is no news, or the pause between two rounds would never end.
        self.round.send_if_modified(|round| {
            round.lost.insert(slot..=slot);
            false
        });
    }

    /// Takes old `decisions` from the client. Those for which there is no room stay wanted.
    pub async fn take_history(&self, mut decisions: Vec<Decision>) {
        let mut round = self.round.subscribe();
        let room = async {
            while round.borrow_and_update().waiting.len() >= OLD_DECISIONS_MAX {
                round.changed().await.expect("the ledger is a sender");
            }
        };
        if timeout(ROOM_TIMEOUT, room).await.is_err() {
            return;
        }
        let Some(wanted) = self.wanted_history() else { return };
        let gaps = self.wanted_up_to(wanted);
        decisions.retain(|decision| gaps.overlaps(&decision.settles()));
        decisions.sort_by_key(|decision| decision.info.slot);
        self.round.send_modify(|round| {
            for decision in decisions.into_iter().rev().take(OLD_DECISIONS_MAX) {
                round.given.insert(decision.settles());
                round.waiting.push_back(Arc::new(decision));
            }
        });
    }

    /// Enters the old decisions as they are given, round after round.
    pub(in crate::retrieval) async fn backfill(&self) {
        let (mut news, mut running) = (self.round.subscribe(), FuturesUnordered::new());
        let mut fruitless_rounds = 0;
        loop {
            self.round.send_if_modified(|round| {
                let count = round.waiting.len().min(AT_ONCE - running.len());
                running.extend(round.waiting.drain(..count).map(|old| self.enter_old(old)));
                count > 0
            });
            let pause = self.timing().slot() * (1 << fruitless_rounds.min(DOUBLINGS_MAX));
            tokio::select! {
                biased;
                () = sleep(pause), if running.is_empty() => {
                    fruitless_rounds += u32::from(!self.round.borrow().given.is_empty());
                    self.round.send_modify(|round| round.given.clear());
                }
                Some(is_entered) = running.next() => fruitless_rounds *= u32::from(!is_entered),
                _ = news.changed() => {}
            }
        }
    }

    /// Tries once to enter `decision`, and tells whether it could.
    async fn enter_old(&self, decision: Arc<Decision>) -> bool {
        let slot = decision.info.slot;
        let was_recorded = self.round.borrow().lost.contains(&slot);
        self.round.send_modify(|round| round.lost.remove(decision.settles()));
        match self.old_record(&decision, was_recorded).await {
            Ok(record) => {
                self.catalogue.send_modify(|catalogue| catalogue.add(record));
                self.end_disputes(&decision).await;
                return true;
            }
            Err(Unentered::Contradiction(conflict)) => {
                tracing::error!(slot, %conflict, "an old decision was refused");
            }
            Err(error) => tracing::debug!(slot, %error, "an old slot stays a gap"),
        }
        sleep(PAUSE_AFTER_FAILURE).await;
        false
    }

    /// The record of an old `decision`, which is written if need be. If the slot `was_recorded`, the
    /// decision takes the place of whatever cannot be read.
    pub(super) async fn old_record(
        &self,
        decision: &Arc<Decision>,
        was_recorded: bool,
    ) -> Result<Arc<Record>, Unentered> {
        let standing = self.compare(decision, was_recorded).await?;
        if was_recorded && decision.accepted.is_some() {
            self.archive.put_decision(decision).await?;
        }
        if let Some(record) = standing {
            return Ok(record);
        }
        let mut listing = None;
        if decision.accepted.is_some() {
            listing = Some(self.old_listing(decision, was_recorded).await?);
        }
        let record = Record::new(decision, listing);
        self.write_record(&record, was_recorded).await.map(|()| Arc::new(record))
    }

    /// Has a source prove what the blob of `decision` lists, and archives both.
    pub(super) async fn listing_from_sources(
        &self,
        decision: &Arc<Decision>,
    ) -> Result<Listing, Unentered> {
        let (archive, slot) = (&self.archive, decision.info.slot);
        let proven = self.sources.table(archive.network, decision).await;
        let (listing, part) = proven.ok_or(Unentered::Sources)?;
        tokio::try_join!(archive.put_table(slot, &part), archive.put_decision(decision))?;
        Ok(listing)
    }
}
