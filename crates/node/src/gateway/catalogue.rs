//! The table of every blob of the last hour, which is how a Keccak commitment is found.
//!
//! The catalogue is read from the custodians, one slot after another, and is never stored. So it is
//! the same at every gateway, and after a restart, whoever took the put.
//!
//! Its harder job is to know when a payload is *not* there. A slot is settled when its table has
//! been read, or when there is good evidence that it had no blob: this node saw no header, and
//! most of the peers that it asks afterwards answer, and none has one. This node's "unavailable"
//! alone settles nothing, because another gateway may rightly have said "available".

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use larkspur_protocol::{
    HeaderId, RETENTION, Read, ReadError, Reason, SLOT, SlotInfo, Time, Verdict,
};
use tokio::sync::watch;
use tokio::time::timeout;

use super::reads::{Errand, Unread};
use super::{Gateway, Place};
use crate::bundle::{Digest, Table};
use crate::ledger::Facts;
use crate::runtime::system_time;

/// Old slots that are surveyed at once. A new slot does not wait for them.
const SURVEYS_MAX: usize = 12;
/// The longest that a survey which has come due goes unnoticed.
const TICK: Duration = Duration::from_millis(250);
/// The first read of a table. It covers a hundred payloads.
const FIRST_READ_BYTES: usize = 4096;
/// The share of the peers asked that must answer before their lack of a header means anything. A
/// blob can become available among the 35% that are honest, so they must not all be out of reach.
const ALIVE_SHARE_MIN: f64 = 0.75;
/// The longest wait before a slot that could not be settled is tried again.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(30);

/// What is known of one slot's blob.
#[derive(Clone, Debug, Default)]
enum Finding {
    #[default]
    Unsure,
    NoBlob,
    Table(HeaderId, Table),
    /// The table of one of two blobs that the builder signed.
    OneOfTwo(HeaderId, Table),
}

#[derive(Debug, Default)]
struct Entry {
    finding: Finding,
    surveying: bool,
    next_survey: Time,
}

/// What the catalogue has on one digest.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Search {
    /// Where it is said to be, newest first.
    pub places: Vec<Place>,
    /// How many slots might hold it besides.
    pub unsure: usize,
}

#[derive(Debug, Default)]
pub(super) struct Catalogue(watch::Sender<BTreeMap<u64, Entry>>);

impl Catalogue {
    /// Looks in those of `slots` that had started by `asked`.
    pub fn search(&self, digest: Digest, slots: &[Arc<SlotInfo>], asked: Time) -> Search {
        let (entries, mut search) = (self.0.borrow(), Search::default());
        for info in slots.iter().rev().filter(|info| info.start <= asked) {
            let finding = entries.get(&info.slot).map_or(&Finding::Unsure, |it| &it.finding);
            if let Finding::Table(header, table) | Finding::OneOfTwo(header, table) = finding {
                let place = |range| Place { slot: info.slot, header: *header, range };
                search.places.extend(table.find(digest).map(place));
            }
            let settled = matches!(finding, Finding::NoBlob | Finding::Table(..));
            search.unsure += usize::from(!settled && asked < info.start + RETENTION);
        }
        search
    }

    /// Tells of every change from now on.
    pub fn changes(&self) -> watch::Receiver<impl Sized + use<>> {
        self.0.subscribe()
    }

    /// Picks the slots to survey now, newest first, and forgets those that have expired.
    fn start_surveys(&self, facts: &Facts, now: Time) -> Vec<Arc<SlotInfo>> {
        let mut due = Vec::new();
        self.0.send_if_modified(|entries| {
            entries.retain(|slot, _| facts.slots.contains_key(slot));
            let running = entries.values().filter(|entry| entry.surveying).count();
            for info in facts.slots.values().rev() {
                let entry = entries.entry(info.slot).or_default();
                let is_over = facts.verdicts.contains_key(&info.slot) || info.deadline() < now;
                let has_room = running + due.len() < SURVEYS_MAX && !facts.is_deciding(now);
                let is_new = now < info.start + SLOT;
                if is_over && (is_new || has_room) && !entry.surveying && entry.next_survey <= now {
                    entry.surveying = true;
                    due.push(info.clone());
                }
            }
            false
        });
        due
    }

    fn end_survey(&self, info: &SlotInfo, finding: Finding, now: Time) {
        let age = now.since(info.start);
        let next_survey = match finding {
            Finding::Unsure => now + (age / 4).min(RETRY_AFTER_MAX),
            // Absence is only ever evidence, so it is tested again whenever its age has doubled.
            Finding::NoBlob => now + age,
            Finding::Table(..) | Finding::OneOfTwo(..) => Time(u64::MAX),
        };
        self.0.send_modify(|entries| {
            entries.insert(info.slot, Entry { finding, surveying: false, next_survey });
        });
    }
}

impl Gateway {
    /// How many slots that have started are not settled. Until none is, there is no 404.
    pub fn slots_unsure(&self) -> usize {
        self.catalogue.search(Digest([0; 32]), &self.slots(), system_time() - SLOT).unsure
    }

    pub(super) fn slots(&self) -> Vec<Arc<SlotInfo>> {
        self.ledger.read(|facts| facts.slots.values().cloned().collect())
    }

    pub(super) async fn keep_catalogue(self: Arc<Self>) {
        let (mut facts, mut findings) = (self.ledger.changes(), self.catalogue.changes());
        loop {
            for info in self.ledger.read(|it| self.catalogue.start_surveys(it, system_time())) {
                let gateway = self.clone();
                tokio::spawn(async move {
                    let finding = gateway.survey(&info).await;
                    gateway.catalogue.end_survey(&info, finding, system_time());
                });
            }
            let change = async {
                tokio::select! { _ = facts.changed() => (), _ = findings.changed() => () }
            };
            _ = timeout(TICK, change).await;
        }
    }

    async fn survey(&self, info: &Arc<SlotInfo>) -> Finding {
        let (verdict, peers) = self
            .ledger
            .read(|facts| (facts.verdicts.get(&info.slot).cloned(), facts.peers.contacts().len()));
        let available = verdict.as_ref().filter(|it| it.is_available()).and_then(|it| it.header);
        let view_share = peers as f64 / f64::from(self.network.nodes);
        conclude(self.read_table(info, available).await, verdict.as_ref(), view_share)
    }

    async fn read_table(
        &self,
        info: &Arc<SlotInfo>,
        header: Option<HeaderId>,
    ) -> Result<(HeaderId, Table), Unread> {
        let read = |header, end| {
            let read = Read { slot: info.clone(), header, bytes: 0..end, patience: SLOT / 2 };
            self.custodians.read(Errand::Catalogue, read)
        };
        let mut start = read(header, FIRST_READ_BYTES).await?;
        let needed = Table::bytes_needed(&start.bytes);
        if needed > FIRST_READ_BYTES {
            start = read(Some(start.header), needed).await?;
        }
        Ok((start.header, Table::parse(&start.bytes, start.blob_length)))
    }
}

/// What a survey shows, given this node's own verdict and the share of the nodes that it knows.
fn conclude(
    outcome: Result<(HeaderId, Table), Unread>,
    verdict: Option<&Verdict>,
    view_share: f64,
) -> Finding {
    let seen = verdict.and_then(|verdict| verdict.header);
    let equivocated = verdict.is_some_and(|verdict| verdict.reason == Reason::Equivocation);
    match outcome {
        Ok((header, table)) if equivocated || seen.is_some_and(|seen| seen != header) => {
            Finding::OneOfTwo(header, table)
        }
        Ok((header, table)) => Finding::Table(header, table),
        Err(Unread::Network(ReadError::NoManifest { asked, alive })) if seen.is_none() => {
            let alive_share = alive as f64 / asked as f64 * view_share.min(1.0);
            if alive_share >= ALIVE_SHARE_MIN { Finding::NoBlob } else { Finding::Unsure }
        }
        Err(_) => Finding::Unsure,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(reason: Reason, header: Option<HeaderId>) -> Verdict {
        Verdict { slot: 0, header, reason, missing: Vec::new(), heard: Default::default() }
    }

    fn nobody_has_a_header(alive: usize) -> Result<(HeaderId, Table), Unread> {
        Err(ReadError::NoManifest { asked: 100, alive }.into())
    }

    #[test]
    fn a_slot_had_no_blob_only_if_most_of_the_network_was_heard_to_lack_one() {
        assert!(matches!(conclude(nobody_has_a_header(90), None, 1.0), Finding::NoBlob));
        assert!(matches!(conclude(nobody_has_a_header(60), None, 1.0), Finding::Unsure));
        assert!(matches!(conclude(nobody_has_a_header(100), None, 0.1), Finding::Unsure));
    }

    #[test]
    fn a_header_that_this_node_saw_keeps_a_slot_open_until_its_own_table_is_read() {
        let [seen, other] = [HeaderId([1; 32]), HeaderId([2; 32])];
        let missed = verdict(Reason::SamplesMissing, Some(seen));
        let finding = |outcome| conclude(outcome, Some(&missed), 1.0);
        assert!(matches!(finding(nobody_has_a_header(100)), Finding::Unsure));
        assert!(matches!(finding(Ok((other, Table::default()))), Finding::OneOfTwo(..)));
        assert!(matches!(finding(Ok((seen, Table::default()))), Finding::Table(..)));
    }
}
