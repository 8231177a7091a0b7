//! The collector's work in the background, which fills the archive.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use larkspur_gateway::retrieval::archive::ArchiveError;
use larkspur_settlement::{Certificate, Hash, Listings};
use larkspur_wire::Decision;
use tokio::time::{Instant, sleep};

use super::{Collector, name_of};
use crate::pacing::{Retry, TICK, in_lull, wait_for_lull};
use crate::roster::Roster;
use crate::share::Topic;

/// The first pause after the archive or the custodians have failed.
const PAUSE: Duration = Duration::from_secs(1);
/// How long shares may come before they are added up, unless all have. Each absentee costs gas.
const GRACE: Duration = Duration::from_secs(2);
/// After how many slots the lack of a certificate is reported.
const OVERDUE_SLOTS: u32 = 5;

/// How far the certificate on one topic has come.
struct Progress {
    /// How many shares there were when they were last added up.
    counted: usize,
    /// When those that have come since are to be.
    count_at: Option<Instant>,
    /// When to report that there is no certificate. It is `None` once there is one, or that is reported.
    overdue_at: Option<Instant>,
}

/// What is left to do for a slot in custody.
enum Chore {
    FindListings(Retry),
    /// A put's confirmation can come at any time in the slot's hour.
    LookForPuts(Retry),
    Nothing,
}

impl Collector {
    /// Fills the archive from the first term on, until it is dropped.
    pub async fn run(self: Arc<Self>) {
        self.desk.wait_for_term(|_| true).await;
        tokio::join!(self.keep_terms(), self.keep_certificates(), self.keep_listings());
    }

    async fn keep_terms(&self) {
        let mut kept = BTreeSet::new();
        loop {
            let before = std::mem::take(&mut kept);
            for term in self.desk.rosters().iter().map(|roster| roster.term) {
                if before.contains(&term.number)
                    || self
                        .archive()
                        .annex(&format!("terms/{}", term.number), &term.to_bytes())
                        .await
                        .is_ok()
                {
                    kept.insert(term.number);
                }
            }
            self.puts.lock().retain(|term, _| kept.contains(term));
            sleep(PAUSE).await;
        }
    }

    /// What should get a certificate: the handovers that are due, and then the slots from the newest.
    fn topics(&self) -> Vec<(Topic, Arc<Roster>)> {
        let ended = self.desk.handovers().into_iter();
        let slots = self
            .desk
            .accepted()
            .into_iter()
            .map(|(decision, roster)| (Some(decision.info.slot), roster));
        let all = ended.map(|[roster, _]| (None, roster)).chain(slots);
        all.map(|(slot, roster)| (Topic { term: roster.term.number, slot }, roster)).collect()
    }

    async fn keep_certificates(&self) {
        let mut all = BTreeMap::new();
        loop {
            wait_for_lull(&self.desk.state).await;
            let mut before = std::mem::take(&mut all);
            let overdue_at = Some(Instant::now() + OVERDUE_SLOTS * self.desk.network.timing.slot());
            for (topic, roster) in self.topics() {
                let progress = before.remove(&topic).unwrap_or(Progress {
                    counted: 0,
                    count_at: None,
                    overdue_at,
                });
                self.advance(topic, roster, all.entry(topic).or_insert(progress)).await;
            }
            sleep(TICK).await;
        }
    }

    async fn advance(&self, topic: Topic, roster: Arc<Roster>, progress: &mut Progress) {
        let counts =
            self.desk.pool.lock().get(&topic).map(|tally| (tally.heard(), tally.agreeing()));
        let ((heard, agreeing), signers) =
            (counts.unwrap_or_default(), usize::from(roster.term.count));
        let (now, Topic { term, slot }) = (Instant::now(), topic);
        if heard == progress.counted {
            if progress.overdue_at.take_if(|at| *at <= now).is_some() {
                tracing::warn!(
                    term,
                    slot,
                    agreeing,
                    signers,
                    "no certificate: too few signers have been heard"
                );
            }
        } else if heard == signers || *progress.count_at.get_or_insert(now + GRACE) <= now {
            let tally = self.desk.pool.lock().get(&topic).cloned().unwrap_or_default();
            if let Some(certificate) =
                in_lull(&self.desk.state, move || tally.certify(&roster)).await
            {
                if self.keep_if_better(topic, &certificate).await.is_err() {
                    return sleep(PAUSE).await;
                }
                progress.overdue_at = None;
            }
            (progress.counted, progress.count_at) = (heard, None);
        }
    }

    /// Another gateway, or an earlier run, may have heard more signers. If the chain named a term
    /// late, the one before may have signed its first slots too, and the contract would refuse that.
    async fn keep_if_better(&self, topic: Topic, new: &Certificate) -> Result<(), ArchiveError> {
        let worth =
            |certificate: &Certificate| (certificate.term.number, Reverse(certificate.absentees()));
        match self.read(&name_of(topic), Certificate::from_bytes).await {
            Ok(Some(old)) if worth(&old) >= worth(new) => return Ok(()),
            _ => self.archive().annex(&name_of(topic), &new.to_bytes()).await?,
        }
        tracing::info!(term = topic.term, slot = topic.slot, absent = new.absentees(), "certified");
        Ok(())
    }

    async fn keep_listings(&self) {
        let mut chores = BTreeMap::new();
        loop {
            let accepted = self.desk.accepted();
            let oldest = accepted.last().map_or(u64::MAX, |(decision, _)| decision.info.slot);
            chores = chores.split_off(&(oldest, 0));
            let key =
                |decision: &Decision, roster: &Roster| (decision.info.slot, roster.term.number);
            let next = accepted.iter().find(|(decision, roster)| {
                match chores
                    .entry(key(decision, roster))
                    .or_insert(Chore::FindListings(Retry::new(TICK)))
                {
                    Chore::FindListings(retry) | Chore::LookForPuts(retry) => retry.take(),
                    Chore::Nothing => false,
                }
            });
            let Some((decision, roster)) = next else {
                sleep(TICK).await;
                continue;
            };
            let key @ (slot, term) = key(decision, roster);
            let left = match chores[&key] {
                Chore::FindListings(_) => self.find_listings(decision).await.map(|listings| {
                    let is_empty = listings.root() == Hash::default();
                    if is_empty { Chore::Nothing } else { Chore::LookForPuts(Retry::new(PAUSE)) }
                }),
                _ => (self.note_puts(term, slot).await == Ok(true)).then_some(Chore::Nothing),
            };
            chores.extend(left.map(|left| (key, left)));
        }
    }

    /// The true listings of an accepted blob, once they are in the archive.
    async fn find_listings(&self, decision: &Decision) -> Option<Listings> {
        let (slot, header) = (decision.info.slot, decision.header()?);
        if let Ok(listings) = self.listings(slot).await {
            return Some(listings);
        }
        let bundle = self.gateway.keeper.bundle(slot, header).await?;
        let listings =
            in_lull(&self.desk.state, move || Listings::of_blob(slot, header, &bundle)).await;
        self.archive().annex(&format!("listings/{slot}"), &listings.to_bytes()).await.ok()?;
        Some(listings)
    }

    /// Notes that `slot` has a confirmed put, and tells whether it has.
    async fn note_puts(&self, term: u64, slot: u64) -> Result<bool, ArchiveError> {
        let has_put = self.archive().has_put_in(slot).await?;
        if has_put {
            self.archive().annex(&format!("puts/{term}/{slot}"), &[]).await?;
            self.puts.lock().entry(term).or_default().slots.insert(slot);
        }
        Ok(has_put)
    }
}
