//! What one put costs its API key, and when that is charged.

use std::sync::Arc;

use larkspur_rollup::namespace::PutId;
use tokio::time::Instant;

use super::{Hold, Quota, Stage};
use crate::Clock;
use crate::notebook::Notebook;
use crate::refusal::PutRefusal;
use crate::repeats::REPEATS_WITHIN;

/// The quota of the API key with the hash `key`, and where it is kept.
#[derive(Clone)]
pub(crate) struct Account {
    pub quota: Arc<Quota>,
    pub key: [u8; 32],
    pub notebook: Notebook,
    pub clock: Clock,
}

/// What has become of a payload.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    Published,
    Unpublished,
    Unknown,
}

/// One put's share in the hold of its payload.
pub(crate) enum Bill {
    /// Its client has no quota.
    Free,
    /// The quota does not cover it. It succeeds only if it turns out to cost nothing.
    Uncovered(PutRefusal),
    Held(Account, PutId),
}

impl Account {
    /// Holds the price of a payload of `length`, unless that is held or paid already.
    pub fn bill(&self, id: PutId, length: usize) -> Bill {
        let (quota, mut bucket) = (&self.quota, self.quota.bucket.lock());
        if let Some(hold) = bucket.holds.get_mut(&id) {
            hold.puts += 1;
        } else {
            let price = match quota.price_if_covered(&bucket, length) {
                Ok(price) => price,
                Err(refusal) => return Bill::Uncovered(refusal),
            };
            bucket.held += price;
            bucket.holds.insert(id, Hold { length, price, stage: Stage::Reserved, puts: 1 });
        }
        Bill::Held(self.clone(), id)
    }

    /// The payloads that have a hold.
    pub fn holds(&self) -> Vec<PutId> {
        self.quota.bucket.lock().holds.keys().copied().collect()
    }

    /// Ends the hold of `id` by its `fate`, unless a put of it is in progress.
    pub fn settle(&self, id: PutId, fate: impl FnOnce() -> Fate) {
        // The lock is kept, so that no new try can begin after the fate has been looked up.
        let bucket = &mut *self.quota.bucket.lock();
        let next = match bucket.holds.get(&id).filter(|hold| hold.puts == 0).map(|hold| hold.stage)
        {
            Some(Stage::Open) => match fate() {
                Fate::Published => {
                    bucket.spend(id);
                    Stage::Paid(Instant::now())
                }
                Fate::Unpublished => Stage::Closed,
                Fate::Unknown => return,
            },
            Some(Stage::Paid(paid)) if paid.elapsed() > REPEATS_WITHIN => Stage::Closed,
            _ => return,
        };
        self.advance(bucket, id, next).in_background();
    }
}

impl Bill {
    /// Fails if the quota does not cover the put.
    pub fn check(&self) -> Result<(), PutRefusal> {
        match self {
            Self::Uncovered(refusal) => Err(*refusal),
            _ => Ok(()),
        }
    }

    /// Makes the price due if the payload is published. Nothing that can publish it may come before.
    pub async fn open(&self) -> Result<(), PutRefusal> {
        let Self::Held(account, id) = self else { return self.check() };
        let note = {
            let bucket = &mut *account.quota.bucket.lock();
            match bucket.holds[id].stage {
                Stage::Reserved | Stage::Closed => account.advance(bucket, *id, Stage::Open),
                Stage::Open | Stage::Paid(_) => account.notebook.changes_to(account.file()),
            }
        };
        Ok(note.saved().await?)
    }

    /// Charges the price if it is due, and ends the hold.
    pub async fn charge(self) {
        let Self::Held(account, id) = &self else { return };
        let note = {
            let bucket = &mut *account.quota.bucket.lock();
            match bucket.holds[id].stage {
                Stage::Reserved | Stage::Closed => return,
                Stage::Open => bucket.spend(*id),
                Stage::Paid(_) => {}
            }
            account.advance(bucket, *id, Stage::Closed)
        };
        if note.saved_soon().await.is_err() {
            tracing::debug!("a charge is not yet on disk, where its hold stands for it");
        }
    }
}

impl Drop for Bill {
    fn drop(&mut self) {
        let Self::Held(account, id) = self else { return };
        let mut bucket = account.quota.bucket.lock();
        let hold = bucket.holds.get_mut(id).expect("this put has kept it");
        hold.puts -= 1;
        if hold.puts == 0 && matches!(hold.stage, Stage::Reserved | Stage::Closed) {
            bucket.advance(*id, Stage::Closed);
        }
    }
}
