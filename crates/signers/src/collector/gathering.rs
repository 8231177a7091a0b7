//! Adds shares up to certificates, and reports those that are overdue.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use larkspur_settlement::Certificate;
use tokio::time::{Instant, sleep};

use super::{Collector, Object};
use crate::pacing::{TICK, in_lull, wait_for_lull};
use crate::roster::Roster;
use crate::share::Topic;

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
    /// When the lack of a certificate is worth a warning, and whether that has been given.
    overdue_at: Instant,
    has_warned: bool,
}

impl Collector {
    /// Fills the archive from the first term on, until it is dropped.
    pub async fn run(self: Arc<Self>) {
        self.desk.wait_for_term(|_| true).await;
        tokio::join!(self.keep_certificates(), self.keep_archived());
    }

    /// What should get a certificate: the handovers that are due, and then the slots from the newest.
    pub(super) fn topics(&self) -> Vec<(Topic, Arc<Roster>)> {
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
            let overdue_at = Instant::now() + OVERDUE_SLOTS * self.desk.network.timing.slot();
            for (topic, roster) in self.topics() {
                if topic.slot.is_none() && !before.contains_key(&topic) {
                    // Their term may soon expire, and a repeated put may have been confirmed in one.
                    self.look_for_puts(|slot| slot < roster.term.first_slot);
                }
                let progress = before.remove(&topic).unwrap_or(Progress {
                    counted: 0,
                    count_at: None,
                    overdue_at,
                    has_warned: false,
                });
                self.advance(topic, roster, all.entry(topic).or_insert(progress)).await;
            }
            let is_overdue = |(topic, progress): &(&Topic, &Progress)| {
                progress.has_warned && !self.is_certified(**topic)
            };
            self.note_overdue(all.iter().filter(is_overdue).map(|(topic, _)| *topic).collect());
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
            if !progress.has_warned && progress.overdue_at <= now && !self.is_certified(topic) {
                progress.has_warned = true;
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
                let absent = certificate.absentees();
                if self.keep_if_better(Object::of(topic), certificate) {
                    tracing::info!(term, slot, absent, "certified");
                }
            }
            (progress.counted, progress.count_at) = (heard, None);
        }
    }

    fn is_certified(&self, topic: Topic) -> bool {
        self.certificates
            .lock()
            .get(&Object::of(topic))
            .is_some_and(|known| known.term.number >= topic.term)
    }

    /// Remembers a certificate and has it archived, unless one as good is known. Tells whether it did.
    fn keep_if_better(&self, object: Object, new: Certificate) -> bool {
        let mut certificates = self.certificates.lock();
        let is_better = certificates.get(&object).is_none_or(|old| worth(old) < worth(&new));
        if is_better {
            certificates.insert(object, new);
            self.checks.lock().remove(&object);
        }
        is_better
    }
}

/// How good a certificate is. Another gateway, or an earlier run, may have heard more signers. If the chain
/// named a term late, the one before may have signed its first slots too, and the contract would refuse that.
pub(super) fn worth(certificate: &Certificate) -> (u64, Reverse<usize>) {
    (certificate.term.number, Reverse(certificate.absentees()))
}
