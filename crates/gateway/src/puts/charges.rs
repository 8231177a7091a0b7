//! Quotas, which follow from the log.
//!
//! A put is charged when it is taken on, in the batch that lets it be offered. An ordinary put gets
//! its charge back once the ledger shows that it was not published.
//!
//! Invariant: all tries of a put share one charge, whenever the process ends.

use larkspur_rollup::namespace::PutId;
use larkspur_wire::Time;

use super::jobs::Jobs;
use super::record::{Charge, Debt, Record};
use crate::admission::{Client, ClientId};
use crate::gateway::Gateway;
use crate::quota::Spent;
use crate::refusal::PutRefusal;

impl Gateway {
    /// The time by which quotas refill. A step of the clock does not move it.
    fn steady_now(&self) -> Time {
        self.started.0 + self.started.1.elapsed()
    }

    /// The debt of `client`. One from the future, by an earlier run's clock, counts from this run's start.
    fn debt(&self, client: ClientId) -> Debt {
        let debt = self.log.book().debts.get(&client).copied().unwrap_or_default();
        Debt {
            time: if debt.time > self.steady_now() { self.started.0 } else { debt.time },
            ..debt
        }
    }

    /// The bytes that the quota of `client` lacks now.
    pub(crate) fn spent_by(&self, client: &Client) -> u64 {
        let debt = self.debt(client.id());
        let passed = self.steady_now().since(debt.time);
        client.quota.as_ref().map_or(0, |quota| quota.left_of(debt.bytes, passed))
    }

    /// What a new payload of `length` costs `client`, if its quota covers that.
    pub(crate) fn price(
        &self,
        jobs: &Jobs,
        client: &Client,
        length: usize,
    ) -> Result<u64, PutRefusal> {
        let Some(quota) = &client.quota else { return Ok(0) };
        quota.price(length, self.spent_by(client), || {
            let (mut spent, book, client) = (Spent::default(), self.log.book(), client.id());
            for (id, job) in &jobs.by_id {
                let charge = book.entries.get(id).and_then(|entry| entry.held_charge());
                let held =
                    charge.filter(|charge| charge.client == client).map_or(0, |own| own.held);
                spent.held += held;
                spent.held_for_failures += if job.request.strong_count() == 0 { held } else { 0 };
            }
            spent
        })
    }

    /// Whether a put of `id` that counts from `first_slot` has been charged, and has yet to end.
    pub(crate) fn is_paid(&self, id: PutId, first_slot: u64) -> bool {
        let entry = self.log.entry(id);
        entry.open_put().is_some_and(|put| put.spot.is_some() && put.first_slot >= first_slot)
            || entry.held_charge().is_some_and(|charge| charge.first_slot == first_slot)
    }

    /// Charges `client` for a payload of `length`, and gives the price.
    pub(crate) fn charge(
        &self,
        jobs: &Jobs,
        client: &Client,
        length: usize,
    ) -> Result<u64, PutRefusal> {
        let price = self.price(jobs, client, length)?;
        if price > 0 {
            let (bytes, time) = (self.spent_by(client) + price, self.steady_now());
            self.log.append(Record::Debt(client.id(), Debt { stamp: self.stamp(), time, bytes }));
        }
        Ok(price)
    }

    /// Ends the hold of `id`, if it has one, and gives its price back unless it `is_spent`.
    pub(crate) fn settle(&self, id: PutId, is_spent: bool) {
        let Some(charge) = self.log.entry(id).held_charge().copied() else { return };
        let settled = Charge { stamp: self.stamp(), held: 0, is_spent, ..charge };
        self.log.append(Record::Charge(id, settled));
        if !is_spent {
            let debt = self.debt(charge.client);
            let (stamp, bytes) = (self.stamp(), debt.bytes.saturating_sub(charge.held));
            self.log.append(Record::Debt(charge.client, Debt { stamp, bytes, ..debt }));
        }
    }
}
