//! Charging for puts that have failed, and are published all the same.
//!
//! A put that runs out of time is refunded, but its offer stands. On a chain that decides later than a put
//! waits, that is every put. So the ledger is watched until the offer has lapsed, and a key pays for what it shows.
//!
//! Invariant: a payload is charged once, whether its listing or the confirmation of a repeat comes first.

use std::collections::HashMap;
use std::sync::Arc;

use larkspur_rollup::bundle::Payload;
use larkspur_rollup::namespace::PutId;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::FINALITY_MAX;
use crate::admission::{Client, ClientId};
use crate::gateway::Gateway;
use crate::put::REPEATS_WITHIN;

/// The failed puts of keys that have a quota.
#[derive(Default)]
pub(crate) struct Arrears {
    puts: Arc<Mutex<HashMap<(ClientId, PutId), Standing>>>,
    watches: Mutex<JoinSet<()>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// So many of its offers may yet be taken.
    Offered(usize),
    /// It has been published, and charged.
    Paid,
}

impl Arrears {
    /// Whether `client` has paid for a put of `id` that failed. A repeat is then free.
    pub fn is_paid(&self, client: &Client, id: PutId) -> bool {
        self.puts.lock().get(&(client.id(), id)) == Some(&Standing::Paid)
    }

    /// Notes that a put of `id` has been confirmed, and tells whether it was paid for already.
    pub fn close(&self, client: &Client, id: PutId) -> bool {
        self.puts.lock().remove(&(client.id(), id)) == Some(Standing::Paid)
    }
}

impl Gateway {
    /// Charges `client` for `payload`, whose put has failed, if the last offer is taken.
    pub(crate) fn charge_if_published(&self, client: &Client, payload: &Payload) {
        let (id, length) = (payload.id(), payload.bytes.len());
        let (Some(quota), Some(trail)) = (client.quota.clone(), self.trails.get(id)) else {
            return;
        };
        let (puts, key) = (self.arrears.puts.clone(), (client.id(), id));
        match puts.lock().entry(key).or_insert(Standing::Offered(0)) {
            Standing::Offered(offers) => *offers += 1,
            Standing::Paid => return,
        }
        let (keeper, save) = (self.keeper.clone(), self.sync_quota(client));
        let mut watches = self.arrears.watches.lock();
        while watches.try_join_next().is_some() {}
        watches.spawn(async move {
            let is_taken = keeper.comes_to_list(id, trail.unseen, trail.lapses);
            let is_taken = timeout(FINALITY_MAX, is_taken).await.unwrap_or(false);
            {
                let mut puts = puts.lock();
                match puts.get_mut(&key) {
                    Some(standing @ Standing::Offered(_)) if is_taken => *standing = Standing::Paid,
                    Some(Standing::Offered(1)) => {
                        puts.remove(&key);
                        return;
                    }
                    Some(Standing::Offered(offers)) => return *offers -= 1,
                    Some(Standing::Paid) | None => return,
                }
            }
            quota.overdraw(quota.charge(length));
            save.await;
            sleep(REPEATS_WITHIN).await;
            puts.lock().remove(&key);
        });
    }
}
