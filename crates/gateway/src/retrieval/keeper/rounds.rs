//! The order in which slots are checked: troubled ones, those of the last hour, and all older ones.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::TryStreamExt;
use tokio::time::{Instant, sleep};

use super::{Keeper, PAUSE};

impl Keeper {
    /// Checks the troubled slots of the last hour. It chooses anew before each, since decisions come
    /// newest first after a restart, and it is the oldest slots that cannot wait.
    pub(super) async fn check_recent_troubles(&self) {
        // For each slot, how often it has been checked, and when it is next due.
        let mut tried = BTreeMap::<u64, (u32, Instant)>::new();
        loop {
            tried.retain(|slot, _| self.ledger.decision(*slot).is_some());
            let slots: Vec<_> = self.notes().troubles.keys().copied().collect();
            let due = slots.into_iter().filter_map(|slot| {
                let (checks, at) = tried.get(&slot).copied().unwrap_or((0, Instant::now()));
                // One failure may be bad luck. After two checks, slots take turns behind the others.
                let again = (checks >= 2).then_some(at);
                (at <= Instant::now()).then_some((again, self.turn_of(slot)?, checks, slot))
            });
            let Some((_, _, checks, slot)) = due.min_by_key(|it| (it.0, it.1)) else {
                sleep(PAUSE).await;
                continue;
            };
            self.check(slot).await;
            tried.insert(slot, (checks + 1, Instant::now() + PAUSE));
        }
    }

    /// Checks the older troubled slots, which are in no hurry.
    pub(super) async fn check_old_troubles(&self) {
        loop {
            let slots: Vec<_> = self.notes().troubles.keys().copied().collect();
            for slot in slots {
                if self.ledger.decision(slot).is_none() {
                    self.check(slot).await;
                    sleep(PAUSE).await;
                }
            }
            sleep(PAUSE).await;
        }
    }

    /// Goes round the last hour. A slot that is new to it, as all are after a restart, comes next.
    pub(super) async fn check_last_hour(&self) {
        let mut checked = BTreeMap::<u64, Instant>::new();
        loop {
            let mut slots: Vec<_> = self.ledger.catalogue.borrow().recent.keys().copied().collect();
            checked.retain(|slot, _| Some(slot) >= slots.first());
            slots.retain(|slot| !self.notes().troubles.contains_key(slot));
            if let Some(slot) = slots.into_iter().min_by_key(|slot| checked.get(slot)) {
                self.check(slot).await;
                checked.insert(slot, Instant::now());
            }
            sleep(PAUSE).await;
        }
    }

    /// Goes round the sealed volumes of the index.
    pub(super) async fn check_index(&self) {
        let archive = &self.ledger.archive;
        loop {
            sleep(self.ledger.timing().slot()).await;
            let volumes =
                Vec::from_iter(self.ledger.catalogue.borrow().index.sealed.values().cloned());
            // A revision that is lost must not pass for the first.
            if !volumes.is_empty() && archive.revision().await == Ok(0) {
                _ = archive.revise().await;
            }
            for volume in volumes {
                match volume.check(archive, PAUSE).await {
                    Ok(stored) => {
                        self.ledger.catalogue.send_modify(|catalogue| catalogue.renew(stored))
                    }
                    Err(error) => self.ledger.rebuild(volume.number, error),
                }
                sleep(PAUSE).await;
            }
        }
    }

    /// Checks every slot that has a record, and every settled one that a record names as the one
    /// before it. The first round starts anywhere, so that frequent restarts leave no part out.
    pub(super) async fn check_history(&self, mut skipped_share: f64) {
        loop {
            sleep(self.ledger.timing().slot()).await;
            let listed = self.ledger.archive.recorded_slots().try_collect::<BTreeSet<_>>().await;
            let Ok(mut slots) = listed else { continue };
            // An archive that goes back loses whole runs of records, to which no other leads.
            if let Ok(owed) =
                self.ledger.archive.slots_with_receipts().try_collect::<BTreeSet<_>>().await
            {
                owed.difference(&slots).for_each(|slot| self.suspect(*slot));
            }
            for _ in 0..(slots.len() as f64 * std::mem::take(&mut skipped_share)) as usize {
                slots.pop_last();
            }
            while let Some(slot) = slots.pop_last() {
                let recent = self.ledger.catalogue.borrow().recent.get(&slot).cloned();
                let record = match recent {
                    Some(record) => Some(record),
                    None => (self.check(slot).await, sleep(PAUSE).await).0,
                };
                slots.extend(record.and_then(|record| record.settles.start().checked_sub(1)));
            }
        }
    }
}
