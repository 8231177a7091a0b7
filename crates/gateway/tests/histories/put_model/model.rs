//! What clients have sent and been told, and what must hold of that.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_rollup::bundle::Payload;
use larkspur_rollup::commitment::Place;

use super::world::{SLOTS, World};
use crate::{PutRefusal, PutStatus};

/// The gateway of each client.
pub const GATEWAY_OF: [usize; 4] = [0, 0, 0, 1];
/// The least that a payload is charged as.
pub const PRICE: u64 = 8 << 10;

/// Whether a put waits because both copies of its payload are lost.
pub fn is_damaged(status: &PutStatus) -> bool {
    matches!(status, PutStatus::Queued { cause, .. } if *cause == PutRefusal::Damaged.to_string())
}

/// What clients have sent and been told of one payload.
pub struct Known {
    pub payload: Payload,
    /// How often each client has put it.
    pub tries: BTreeMap<usize, usize>,
    /// The gateways that have acknowledged a durable put of it.
    pub acknowledged: BTreeSet<usize>,
    /// Whether neither copy of its log has kept its record and its bytes.
    pub is_lost: bool,
    /// How often both copies of its log have gone back since it came. Only the chain then knows of its offers.
    setbacks: usize,
    /// Whether it has been unknown, and so has been retried.
    is_retried: bool,
    place: Option<Place>,
}

impl Known {
    pub fn new(payload: Payload) -> Self {
        let (tries, acknowledged, is_lost, setbacks, is_retried, place) = Default::default();
        Self { payload, tries, acknowledged, is_lost, setbacks, is_retried, place }
    }

    /// Two gateways cannot agree on who publishes it, or when.
    fn is_at_two_gateways(&self) -> bool {
        BTreeSet::from_iter(self.tries.keys().map(|client| GATEWAY_OF[*client])).len() > 1
    }

    /// How many copies it may have beyond the first.
    fn spare_copies(&self) -> usize {
        let gateways = 1 + usize::from(self.is_at_two_gateways());
        gateways * (1 + usize::from(self.is_retried)) + self.setbacks - 1
    }

    fn price(&self) -> u64 {
        PRICE.max(self.payload.bytes.len() as u64)
    }
}

#[derive(Default)]
pub struct Model {
    pub known: Vec<Known>,
    /// The payloads whose first put by each client got 202, in the order of those answers.
    pub lines: [Vec<usize>; GATEWAY_OF.len()],
    pub counts: BTreeMap<&'static str, usize>,
}

impl Model {
    pub fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    /// Holds a `status` that a client has been told against the chain, and against earlier ones.
    pub fn hear(&mut self, number: usize, status: &PutStatus, world: &World) {
        let known = &mut self.known[number];
        let is_alone = known.setbacks == 0 && !known.is_at_two_gateways();
        match status {
            PutStatus::Published(place) => {
                let header = world.chain.truth().decisions[place.slot as usize].0.header();
                let is_there = world.blobs.lock()[&place.slot].contains(&known.payload.digest);
                assert!(
                    is_there && header == Some(place.header),
                    "put {number} is not at {place:?}"
                );
                let first = known.place.get_or_insert(place.clone());
                let may_differ = known.setbacks > 0 || (known.is_retried && !is_alone);
                assert!(first == place || may_differ, "the commitment of put {number} has changed");
            }
            _ if known.place.is_some() && is_alone => {
                panic!("put {number} was published, and is {status:?}")
            }
            _ if is_damaged(status) || *status == PutStatus::Abandoned => {
                // The other gateway's spool may have the bytes.
                known.is_lost |= known.setbacks > 0 && known.is_at_two_gateways();
                assert!(known.is_lost, "put {number} is {status:?}");
            }
            PutStatus::Queued { .. } => {}
            PutStatus::Unknown(_) => {
                let timing = world.network.timing;
                let may_have_gap = timing.slot() * (world.stop + SLOTS / 2) >= timing.custody();
                assert!(may_have_gap || known.setbacks > 0, "put {number} is {status:?}");
                known.is_retried = true;
            }
            PutStatus::Abandoned | PutStatus::Failed(_) => panic!("put {number} is {status:?}"),
        }
    }

    /// Notes that both copies of the log of gateway `who` have gone back, and left these `files`.
    pub fn lose_both(&mut self, who: usize, files: &BTreeMap<String, Vec<u8>>) {
        self.count("restores of both copies");
        let own_log = format!("/log/{}/", hex::encode([who as u8; 32]));
        let has = |is_named: &dyn Fn(&str) -> bool, part: &[u8]| {
            let mut named = files.iter().filter(|(name, _)| is_named(name));
            named.any(|(_, bytes)| bytes.windows(part.len()).any(|window| window == part))
        };
        for known in self
            .known
            .iter_mut()
            .filter(|known| known.tries.keys().any(|key| GATEWAY_OF[*key] == who))
        {
            let record = format!("put {} ", known.payload.id());
            known.setbacks += 1;
            known.is_lost |=
                !has(&|name| name == "log" || name.contains(&own_log), record.as_bytes())
                    || !has(&|name| name.contains("spool/"), &known.payload.bytes[..16]);
        }
    }

    /// Holds the end against the chain. Each client has `spent` so many bytes of its quota.
    pub fn judge(&mut self, world: &World, spent: [u64; GATEWAY_OF.len()]) {
        let truth = world.chain.truth();
        let copies =
            |known: &Known| truth.published.get(&known.payload.digest).map_or(0, |count| *count);
        for (number, known) in self.known.iter().enumerate() {
            assert!(copies(known) <= 1 + known.spare_copies(), "put {number} is published twice");
            let is_owed = !known.acknowledged.is_empty() && !known.is_lost;
            assert!(known.place.is_some() || !is_owed, "put {number} is lost");
            *self.counts.entry("acknowledged puts").or_default() += usize::from(is_owed);
            *self.counts.entry("puts that were unknown").or_default() +=
                usize::from(known.is_retried);
        }
        for (key, line) in self.lines.iter().enumerate() {
            for namespace in [None, "rollup".parse().ok()] {
                let places = Vec::from_iter(line.iter().filter_map(|number| {
                    let known = &self.known[*number];
                    let is_ordered =
                        known.spare_copies() == 0 && known.payload.namespace == namespace;
                    let place = known.place.as_ref().filter(|_| is_ordered)?;
                    Some((place.slot, place.range.start, number))
                }));
                assert!(
                    places.is_sorted(),
                    "the puts of client {key} are out of order: {places:?}"
                );
                *self.counts.entry("puts whose order was checked").or_default() += places.len();
            }
            let own = || self.known.iter().filter(|known| known.tries.contains_key(&key));
            let is_due =
                |known: &&Known| copies(known) > 0 && known.tries.len() == 1 && known.setbacks == 0;
            let least: u64 = own().filter(is_due).map(Known::price).sum();
            let most =
                own().map(|known| known.price() * (copies(known).min(1) + known.setbacks) as u64);
            // A little has been earned back.
            let due = least.saturating_sub(PRICE / 2)..=most.sum();
            assert!(
                due.contains(&spent[key]),
                "client {key} has spent {}, and not {due:?}",
                spent[key]
            );
        }
    }
}
