//! The payloads that wait, with running sums, so that an offer costs the same however many there are.

use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use larkspur_http::Party;
use larkspur_rollup::bundle::{HEAD_BYTES, Payload};
use larkspur_rollup::namespace::PutId;

use crate::offer::{Offer, Sender};

use super::link::Link;

#[derive(Debug)]
pub(super) struct Waiting {
    pub payload: Payload,
    /// What it counts as, in bytes.
    pub cost: usize,
    pub serial: u64,
    /// Its latest offer, but for the sender, who is the first.
    pub offer: Offer,
    pub offered: Instant,
    /// On what terms each gateway offers it. None can change another's.
    pub links: BTreeMap<Party, Link>,
}

impl Waiting {
    /// What it takes of a blob.
    pub fn bytes(&self) -> usize {
        self.payload.packed_bytes()
    }

    pub fn fits(&self, blob_bytes: usize) -> bool {
        HEAD_BYTES + self.bytes() <= blob_bytes
    }

    fn turn(&self) -> Turn {
        (self.offer.standing.ticket, self.serial)
    }
}

/// A payload's place among its sender's: its ticket, and then its arrival.
type Turn = (Option<u64>, u64);

/// What each gateway has waiting, and each of its clients.
#[derive(Debug, Default)]
pub(super) struct Backlogs(BTreeMap<Party, (usize, BTreeMap<u64, usize>)>);

impl Backlogs {
    pub fn of<'a>(payloads: impl IntoIterator<Item = &'a Waiting>) -> Self {
        let mut all = Self::default();
        payloads.into_iter().for_each(|waiting| all.add(waiting));
        all
    }

    fn add(&mut self, Waiting { offer: Offer { sender, .. }, cost, .. }: &Waiting) {
        let (sum, clients) = self.0.entry(sender.gateway).or_default();
        *sum += cost;
        *clients.entry(sender.client).or_default() += cost;
    }

    fn remove(&mut self, Waiting { offer: Offer { sender, .. }, cost, .. }: &Waiting) {
        let (sum, clients) = self.0.get_mut(&sender.gateway).expect("it was added");
        let left = clients.remove(&sender.client).expect("it was added") - cost;
        clients.extend((left > 0).then_some((sender.client, left)));
        *sum -= cost;
        if *sum == 0 {
            self.0.remove(&sender.gateway);
        }
    }

    /// What the gateway of `sender` has waiting, and what that client has.
    pub fn own(&self, sender: Sender) -> (usize, usize) {
        let Some((sum, clients)) = self.0.get(&sender.gateway) else { return (0, 0) };
        (*sum, clients.get(&sender.client).copied().unwrap_or(0))
    }

    /// What each other gateway has waiting, and each other client of the gateway of `sender`.
    pub fn rivals(&self, sender: Sender) -> [Vec<usize>; 2] {
        let gateways = self.0.iter().filter(|(key, _)| **key != sender.gateway);
        let clients = self.0.get(&sender.gateway).into_iter().flat_map(|(_, clients)| clients);
        let clients = clients.filter(|(key, _)| **key != sender.client).map(|(_, bytes)| *bytes);
        [gateways.map(|(_, (sum, _))| *sum).collect(), clients.collect()]
    }

    /// What each client has waiting.
    pub fn of_clients(&self) -> impl Iterator<Item = usize> {
        self.0.values().flat_map(|(_, clients)| clients.values().copied())
    }
}

/// All that waits at one builder.
#[derive(Debug, Default)]
pub(super) struct Stock {
    by_id: HashMap<PutId, Waiting>,
    by_sender: HashMap<Sender, BTreeMap<Turn, PutId>>,
    /// The sum of all costs.
    cost: usize,
    all: Backlogs,
    /// The length of a blob, and the backlogs of the payloads that fit it.
    fitting: (usize, Backlogs),
}

impl Stock {
    pub fn cost(&self) -> usize {
        self.cost
    }

    pub fn get(&self, id: PutId) -> Option<&Waiting> {
        self.by_id.get(&id)
    }

    pub fn values(&self) -> impl Iterator<Item = &Waiting> {
        self.by_id.values()
    }

    /// Adds a payload that is not waiting yet.
    pub fn insert(&mut self, waiting: Waiting) {
        let id = waiting.payload.id();
        self.by_sender.entry(waiting.offer.sender).or_default().insert(waiting.turn(), id);
        self.cost += waiting.cost;
        self.all.add(&waiting);
        if waiting.fits(self.fitting.0) {
            self.fitting.1.add(&waiting);
        }
        self.by_id.insert(id, waiting);
    }

    pub fn remove(&mut self, id: PutId) -> Option<Waiting> {
        let waiting = self.by_id.remove(&id)?;
        let turns = self.by_sender.get_mut(&waiting.offer.sender).expect("it was added");
        turns.remove(&waiting.turn());
        if turns.is_empty() {
            self.by_sender.remove(&waiting.offer.sender);
        }
        self.cost -= waiting.cost;
        self.all.remove(&waiting);
        if waiting.fits(self.fitting.0) {
            self.fitting.1.remove(&waiting);
        }
        Some(waiting)
    }

    /// Takes out the busiest sender's payload that is farthest back in line, or else its newest.
    pub fn evict(&mut self) {
        let lasts = self.by_sender.iter().filter_map(|(sender, turns)| {
            turns.last_key_value().map(|(turn, id)| (self.all.own(*sender), *turn, *id))
        });
        let (.., id) = lasts.max().expect("the queue is full");
        self.remove(id);
    }

    /// The backlogs of the payloads that fit a blob of `blob_bytes`, and how much of those goes before a
    /// new payload of `sender` that has this `ticket`.
    pub fn fitting(
        &mut self,
        blob_bytes: usize,
        (sender, ticket): (Sender, Option<u64>),
    ) -> (&Backlogs, usize) {
        let fits = |waiting: &&Waiting| waiting.fits(blob_bytes);
        if self.fitting.0 != blob_bytes {
            self.fitting = (blob_bytes, Backlogs::of(self.values().filter(fits)));
        }
        let turns = self.by_sender.get(&sender).filter(|_| ticket.is_some());
        let later = turns.into_iter().flat_map(|turns| turns.range((ticket, 0)..));
        let later = later.map(|(_, id)| &self.by_id[id]).filter(fits).map(|waiting| waiting.cost);
        (&self.fitting.1, self.fitting.1.own(sender).1 - later.sum::<usize>())
    }
}
