//! Writes each object, and writes it again if it is lost or damaged while it can still be made.
//!
//! Nothing is taken to be there because it was once written. Each object is read again after pauses
//! that double, and at once if a client has been refused it or has got it from memory.

use std::collections::BTreeSet;

use larkspur_gateway::retrieval::archive::ArchiveError;
use larkspur_settlement::{Certificate, Listings, Term};
use tokio::time::{Instant, sleep};

use super::gathering::worth;
use super::{Collector, Object};
use crate::pacing::{Retry, TICK, in_lull};

const REPAIRED: &str = "repaired a settlement object that was lost or damaged";

/// When an object is next looked at, and what the last look found.
pub(super) struct Check {
    retry: Retry,
    found: Option<Found>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Found {
    /// The archive has the object.
    Archived,
    /// It has just been written.
    Written,
    /// There is no such certificate or put, so far.
    Nothing,
    /// The archive or the custodians have failed.
    Failure,
}

impl Found {
    fn is_archived(self) -> bool {
        matches!(self, Self::Archived | Self::Written)
    }
}

impl Collector {
    /// Runs until it is dropped. Listings need a download, so the other objects do not queue behind them.
    pub(super) async fn keep_archived(&self) {
        let certificates = || {
            let terms = self.desk.named_terms().into_iter().map(|term| Object::Term(term.number));
            terms.chain(self.topics().into_iter().map(|(topic, _)| Object::of(topic))).collect()
        };
        let slots = || {
            self.desk
                .accepted()
                .into_iter()
                .map(|(decision, roster)| (decision.info.slot, roster.term.number))
        };
        // A source may have the certificate of a slot whose term this gateway was never told of.
        let listings = || {
            let has_sources = !self.gateway.ledger.sources.is_empty();
            let slots = self.desk.accepted_decisions().map(|decision| decision.info.slot);
            let provable = slots.filter(|slot| has_sources || self.desk.roster_of(*slot).is_some());
            provable.map(Object::Listings).collect()
        };
        let puts = || slots().map(|(slot, term)| Object::Put { term, slot }).collect();
        tokio::join!(
            self.keep(certificates),
            self.keep(listings),
            self.keep(puts),
            self.repair_reported(),
            self.file_returned_puts()
        );
    }

    /// Repairs what the archive's own rounds have found lost or damaged, if it can be made at any age or fetched.
    async fn repair_reported(&self) {
        loop {
            for name in self.archive().damaged_annexes() {
                let content = match name.split_once('/') {
                    Some(("puts" | "copies", _)) => Vec::new(),
                    Some(("terms", number)) if let Ok(number) = number.parse() => {
                        let Ok(term) = self.term(Some(number)).await else { continue };
                        term.to_bytes()
                    }
                    Some((folder, number)) if let Ok(number) = number.parse() => {
                        self.fetch_again(folder, number).await;
                        continue;
                    }
                    _ => continue,
                };
                if self.archive().annex(&name, &content).await.is_ok() {
                    tracing::warn!(object = name, "{REPAIRED}");
                }
            }
            sleep(self.desk.network.timing.slot()).await;
        }
    }

    /// Files the puts that a restored archive had lost, since another gateway's search may be past them.
    async fn file_returned_puts(&self) {
        loop {
            for slot in self.archive().returned_puts() {
                let is_done = match self.term_of(slot).await {
                    Ok(Some(term)) => {
                        let name = Object::Put { term: term.number, slot }.name();
                        self.archive().annex(&name, &[]).await.is_ok()
                    }
                    // It is before every term.
                    Ok(None) => true,
                    Err(_) => false,
                };
                if is_done {
                    self.archive().note_filed(slot);
                }
            }
            sleep(self.desk.network.timing.slot()).await;
        }
    }

    /// Asks for the object `folder/number` as a client would, so that a source's copy is archived.
    async fn fetch_again(&self, folder: &str, number: u64) {
        match folder {
            _ if self.gateway.ledger.sources.is_empty() => {}
            "handovers" => _ = self.handover(number).await,
            "roots" => _ = self.certificate(number).await,
            "listings" if let Ok(Certificate { subject, .. }) = self.certificate(number).await => {
                _ = self.fetch_listings(number, subject, ArchiveError::Damaged.into()).await;
            }
            _ => {}
        }
    }

    /// Has `object` looked at now, if it should be in the archive.
    pub(super) fn suspect(&self, object: Object) {
        if let Some(check) = self.checks.lock().get_mut(&object)
            && check.found.is_some_and(Found::is_archived)
        {
            check.retry = Retry::seldom(self.desk.network.timing.slot());
            check.retry.at = Instant::now();
        }
    }

    /// Looks now for a put in each slot that has none yet and is `wanted`. A put that is repeated
    /// can be confirmed long after its slot.
    pub(super) fn look_for_puts(&self, wanted: impl Fn(u64) -> bool) {
        self.checks.lock().retain(|object, check| {
            check.found != Some(Found::Nothing)
                || !matches!(object, Object::Put { slot, .. } if wanted(*slot))
        });
    }

    /// Looks after the objects that `live` gives, the most urgent first.
    async fn keep(&self, live: impl Fn() -> Vec<Object>) {
        let (slot, mut known) = (self.desk.network.timing.slot(), BTreeSet::new());
        loop {
            let objects = live();
            let before = std::mem::replace(&mut known, objects.iter().copied().collect());
            before.difference(&known).for_each(|old| self.forget(*old));
            let Some((object, before)) = self.take_due(objects) else {
                sleep(TICK).await;
                continue;
            };
            let found = self
                .restore(object, before.is_some_and(Found::is_archived))
                .await
                .unwrap_or(Found::Failure);
            if Some(found) != before || found == Found::Written {
                let retry = match found {
                    Found::Archived | Found::Written => Retry::seldom(slot),
                    Found::Nothing => Retry::seldom(5 * TICK),
                    Found::Failure => Retry::new(TICK, slot),
                };
                self.checks
                    .lock()
                    .entry(object)
                    .and_modify(|check| *check = Check { retry, found: Some(found) });
            }
        }
    }

    /// The first of `objects` that is due, and what was last found of it. Those that keep failing take
    /// turns after the others, since each failure may last long.
    fn take_due(&self, objects: Vec<Object>) -> Option<(Object, Option<Found>)> {
        let (mut checks, retry) =
            (self.checks.lock(), Retry::new(TICK, self.desk.network.timing.slot()));
        let due = objects.into_iter().filter_map(|object| {
            let Check { retry: Retry { at, .. }, found } =
                *checks.entry(object).or_insert(Check { retry, found: None });
            (at <= retry.at).then_some(((found == Some(Found::Failure)).then_some(at), object))
        });
        let (_, object) = due.min_by_key(|(failing, _)| *failing)?;
        let check = checks.get_mut(&object)?;
        check.retry.take().then_some((object, check.found))
    }

    fn forget(&self, object: Object) {
        self.checks.lock().remove(&object);
        self.certificates.lock().remove(&object);
        self.puts.lock().forget(object);
    }

    /// Writes `object` if that is needed and possible, unless something fails.
    async fn restore(&self, object: Object, was_archived: bool) -> Option<Found> {
        let (is_sound, content) = match object {
            Object::Term(number) => match self.read(object, Term::from_bytes).await {
                Ok(Some(_)) => (true, None),
                _ => (false, self.term(Some(number)).await.ok().map(|term| term.to_bytes())),
            },
            Object::Handover(_) | Object::Root(_) => self.reconcile(object).await,
            Object::Listings(slot) => match self.listings(slot).await {
                Ok(_) => (true, None),
                Err(_) => (false, Some(self.find_listings(slot).await?.to_bytes())),
            },
            Object::Put { slot, .. } => {
                if !self.puts.lock().noted.contains(&object)
                    && !self.archive().has_put_in(slot).await.ok()?
                {
                    return Some(Found::Nothing);
                }
                self.puts.lock().noted.insert(object);
                let is_sound = self.gateway.ledger.annexed(&object.name()).await.is_ok();
                (is_sound, (!is_sound).then(Vec::new))
            }
        };
        let Some(content) = content else {
            return Some(if is_sound { Found::Archived } else { Found::Nothing });
        };
        self.archive().annex(&object.name(), &content).await.ok()?;
        if was_archived && !is_sound {
            tracing::warn!(object = object.name(), "{REPAIRED}");
        }
        Some(Found::Written)
    }

    /// Whether the archive has a sound certificate in `object`, and the one in memory if that is better.
    async fn reconcile(&self, object: Object) -> (bool, Option<Vec<u8>>) {
        let archived = self.read(object, Certificate::from_bytes).await.ok().flatten();
        let (is_sound, mut certificates) = (archived.is_some(), self.certificates.lock());
        let known = certificates.get(&object);
        if known.map(worth) > archived.as_ref().map(worth) {
            return (is_sound, known.map(Certificate::to_bytes));
        }
        certificates.extend(archived.map(|certificate| (object, certificate)));
        (is_sound, None)
    }

    /// The true listings of the blob that the chain has accepted in `slot`.
    pub(super) async fn find_listings(&self, slot: u64) -> Option<Listings> {
        let decision = self.desk.state.read(|snapshot| snapshot.decisions.get(slot).cloned())?;
        let (header, version) = (decision.header()?, decision.info.version());
        let bundle = self.gateway.keeper.bundle(slot, header).await?;
        let list = move || Listings::of_blob(slot, version, header, &bundle);
        Some(in_lull(&self.desk.state, list).await)
    }
}
