//! The ledger: a record in the archive for every slot, each of which names the one before it.
//!
//! The chain's decisions are entered as they come, while custodians still have their blobs' tables.
//! Older slots are known from the archive, where this gateway or another has entered them, or are backfilled.
//!
//! Invariant: what is in the ledger stays. A decision that would change a record, or that says that
//! the chain skipped a slot which has one, is refused. It is the ledger that may be wrong, though, if
//! another gateway was misled. So the slot is then *disputed*, until the client bears the ledger out.

mod absences;
mod backfill;
mod columns;
mod copies;
mod disputes;
mod identity;
mod loading;
mod pacing;
mod reach;
mod remaking;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{OptionFuture, try_join_all};
use larkspur_chain_view::decisions::Contradiction;
use larkspur_chain_view::progress::Survey;
use larkspur_chain_view::state::NodeState;
use larkspur_runtime::compute::compute;
use larkspur_runtime::watch;
use larkspur_wire::{Certificate, Decision, Timing};
use tokio::time::{sleep, timeout};

pub use self::backfill::OLD_DECISIONS_MAX;
pub use self::identity::{IdentityError, adopt};
use super::archive::{Archive, ArchiveError, blocks_around};
use super::catalogue::Catalogue;
use super::custodians::{Custodians, Excerpt, ReadClass, Unread};
pub use super::pace::Boot;
use super::pace::Pace;
use super::record::{Evidence, Listing, Record, is_valid_vote};
use super::sources::Sources;
use crate::notebook::Notebook;

/// The time between two attempts: the shortest, doubling up to the longest.
const RETRY_AFTER: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(8));
/// How long the archive is waited for, when there is something to do without it.
pub(super) const ARCHIVE_PATIENCE: Duration = Duration::from_secs(2);
/// How many attempts in a row must find a slot's objects unreadable before a decision may take their
/// place, as it may that of damaged ones. A store that only fails now and then never gets that far.
const UNREADABLE_ATTEMPTS: u32 = 8;

/// Why a decision is not in the ledger.
#[derive(Debug, thiserror::Error)]
enum Unentered {
    #[error(transparent)]
    Contradiction(#[from] Contradiction),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Custodians(#[from] Unread),
    #[error("no source has proven its table")]
    Sources,
}

/// One gateway's access to its ledger, and to the blobs that the ledger names.
pub struct Ledger {
    /// Where the records and the payloads are stored.
    pub archive: Archive,
    pub(super) catalogue: watch::Sender<Catalogue>,
    /// Where the chain's decisions come from.
    pub state: NodeState,
    /// What is kept outside the archive.
    pub notebook: Notebook,
    /// The gateways from which this one fetches what it lacks.
    pub sources: Sources,
    copies: copies::Copies,
    identity: identity::Identity,
    archived_disputes: disputes::Archived,
    round: watch::Sender<backfill::Round>,
    pub(super) pace: parking_lot::Mutex<Pace>,
    /// The rounds of [challenges](super::horizon). Each gives the slot that has its nonce, as `begun`.
    pub(crate) challenges: Survey,
    boot: Option<Boot>,
    custodians: Arc<dyn Custodians>,
}

impl Ledger {
    /// The chain's timing.
    pub fn timing(&self) -> Timing {
        self.archive.network.timing
    }

    /// The ledger in `archive`, whose index has volumes of `volume_slots`. It reads nothing yet.
    pub fn new(
        archive: Archive,
        state: NodeState,
        custodians: Arc<dyn Custodians>,
        volume_slots: u64,
    ) -> Self {
        let catalogue = watch::Sender::new(Catalogue::new(volume_slots, archive.network.timing));
        Self {
            archive,
            catalogue,
            state,
            notebook: Notebook::default(),
            pace: Default::default(),
            challenges: Survey::default(),
            boot: None,
            sources: Sources::default(),
            copies: Default::default(),
            identity: Default::default(),
            archived_disputes: Default::default(),
            round: watch::Sender::new(Default::default()),
            custodians,
        }
    }

    /// Has the gateway keep its notes in `notebook`, for its next run.
    pub fn with_notebook(self, notebook: Notebook) -> Self {
        Self { notebook, ..self }
    }

    /// Has the gateway fetch what it lacks from `sources`, and fill its ledger back to `history_from`.
    pub fn with_sources(self, sources: Sources, history_from: u64) -> Self {
        // One that is set counts without sources too: a rollup's batches may lie that far back.
        let history_from = (history_from > 0 || !sources.is_empty()).then_some(history_from);
        self.catalogue.send_modify(|catalogue| catalogue.history_from = history_from);
        Self { sources, ..self }
    }

    /// Drops the votes that do not verify, since one of them would spoil each proof of the slot. The
    /// chain's library may be more lenient, and to refuse its decision would let one member make a gap.
    pub async fn sift(&self, mut decision: Decision) -> Decision {
        let network = self.archive.network;
        let sift = move || {
            if let Some(Certificate { header, votes }) = &mut decision.accepted {
                let (slot, all) = (decision.info.slot, votes.len());
                votes.retain(|vote| is_valid_vote(&network, &decision.info, *header, vote));
                if votes.len() < all {
                    tracing::warn!(slot, all, valid = votes.len(), "some votes do not verify");
                }
            }
            decision
        };
        compute(usize::MAX, sift).await
    }

    /// Refuses a decision that contradicts the ledger, before the node takes it.
    ///
    /// A node must go on while its archive is down or slow, so then the decision passes. It is
    /// checked again before it is entered, and until then it is no ground for anything.
    pub async fn vet(&self, decision: &Decision) -> Result<(), Contradiction> {
        let patience = if self.archive.is_unreadable() { Duration::ZERO } else { ARCHIVE_PATIENCE };
        match timeout(patience, self.compare(decision, false)).await {
            Ok(Err(Unentered::Contradiction(contradiction))) => {
                tracing::warn!(slot = decision.info.slot, %contradiction, "a decision was refused");
                self.dispute(decision.info.slot, &contradiction).await;
                self.state.update(|snapshot| snapshot.decisions.note_refused(decision));
                Err(contradiction)
            }
            Ok(Ok(Some(_))) => {
                self.end_disputes(decision).await;
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Gives the ledger's record of `decision`, or `None` if the ledger has room for one. What is
    /// unreadable counts as damaged if it `is_given_up`.
    async fn compare(
        &self,
        decision: &Decision,
        is_given_up: bool,
    ) -> Result<Option<Arc<Record>>, Unentered> {
        let (from, slot) = decision.settles().into_inner();
        let recent = self.catalogue.borrow().settling(from..=slot).cloned();
        let (known, evidence) = match recent {
            Some(record) => (Some(record), Ok(None)),
            // A new slot has neither, and its puts wait for both reads.
            None => {
                let evidence = self.if_sound(is_given_up, || self.archive.evidence(slot));
                let (record, evidence) = tokio::join!(self.archived(slot, is_given_up), evidence);
                (record?.map(Arc::new), evidence)
            }
        };
        let contradicted = match known {
            Some(record) if record.is_of(decision) => return Ok(Some(record)),
            Some(record) => Some(record.slot()),
            // A record may have been lost. Its blob's evidence then still tells what it said.
            None => match evidence? {
                Some(evidence) if Some(evidence.header()) != decision.header() => Some(slot),
                _ => self.archive.any_recorded(from..slot).await?,
            },
        };
        contradicted.map_or(Ok(None), |slot| Err(Contradiction::Ledger(slot).into()))
    }

    /// Whether a later record says that the chain skipped `slot`.
    pub(super) async fn is_skipped(&self, slot: u64) -> Result<bool, ArchiveError> {
        let recent = self.catalogue.borrow().settling(slot..=slot).map(|it| it.slot());
        Ok(match recent {
            Some(settling) => settling > slot,
            None => self.archived(slot, true).await?.is_some_and(|it| it.slot() > slot),
        })
    }

    /// The archive's record of `slot`, or the later one which says that the chain skipped it.
    pub(super) async fn archived(
        &self,
        slot: u64,
        is_given_up: bool,
    ) -> Result<Option<Record>, ArchiveError> {
        let read = |slot| self.if_sound(is_given_up, move || self.archive.record(slot));
        // A block that has a record was not skipped, which as a rule leaves one to ask about.
        let is_empty = |block: &RangeInclusive<u64>| {
            self.catalogue.borrow().recent.range(block.clone()).next().is_none()
        };
        let skipping =
            async |block| self.if_sound(is_given_up, || self.archive.skipping(&block)).await;
        let skips = || try_join_all(blocks_around(slot).filter(is_empty).map(skipping));
        // As a rule a new slot has no record, so its puts need not wait to hear that first.
        let is_new = self.catalogue.borrow().recent.keys().next_back().is_some_and(|&it| it < slot);
        let (record, later) = tokio::join!(read(slot), OptionFuture::from(is_new.then(skips)));
        if let Some(record) = record? {
            return Ok(Some(record));
        }
        let later = match later {
            Some(later) => later?,
            None => skips().await?,
        };
        for later in later.into_iter().flatten() {
            if let Some(record) = read(later).await?.filter(|it| it.settles.contains(&slot)) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    /// Does `read`, and turns an object that is missing, damaged or given up into `None`.
    pub(super) async fn if_sound<T, F>(
        &self,
        is_given_up: bool,
        read: impl Fn() -> F,
    ) -> Result<Option<T>, ArchiveError>
    where
        F: Future<Output = Result<T, ArchiveError>>,
    {
        match self.archive.insist(read).await {
            Err(ArchiveError::Missing | ArchiveError::Damaged) => Ok(None),
            Err(ArchiveError::Unreadable) if is_given_up => Ok(None),
            object => object.map(Some),
        }
    }

    /// Enters `decision`, and tells whether it could. It tries until the slot's hour has ended.
    pub(super) async fn enter(&self, decision: &Arc<Decision>) -> bool {
        let (slot, mut failures, mut unreadable) = (decision.info.slot, 0, 0);
        let entered = loop {
            let is_given_up = unreadable >= UNREADABLE_ATTEMPTS;
            match self.try_to_enter(decision, failures == 0, is_given_up).await {
                Ok(record) => break Some(record),
                Err(Unentered::Contradiction(conflict)) => {
                    tracing::error!(slot, %conflict, "a decision was taken back");
                    self.dispute(slot, &conflict).await;
                    self.state.retract(slot);
                    break None;
                }
                Err(error) if self.decision(slot).is_none() => {
                    tracing::error!(slot, %error, "a slot's hour has ended, and it has no record");
                    break None;
                }
                Err(Unentered::Archive(ArchiveError::Unreadable)) => unreadable += 1,
                Err(_) => unreadable = 0,
            }
            sleep(pause(if unreadable > 0 { 1 } else { failures })).await;
            failures += 1;
        };
        let first_told = self.state.read(|it| Some(it.decisions.iter().next()?.info.slot));
        self.catalogue.send_modify(|catalogue| {
            catalogue.first_told = first_told.unwrap_or(u64::MAX);
            catalogue.pending.remove(&slot);
            entered.iter().for_each(|record| catalogue.add(record.clone()));
        });
        if entered.is_some() {
            self.end_disputes(decision).await;
        }
        entered.is_some()
    }

    async fn try_to_enter(
        &self,
        decision: &Arc<Decision>,
        is_first_try: bool,
        is_given_up: bool,
    ) -> Result<Arc<Record>, Unentered> {
        // Gets can use the table meanwhile, so an archive that hangs must not keep it from them.
        let patience = if is_first_try { ARCHIVE_PATIENCE } else { Duration::MAX };
        let compared = timeout(patience, self.compare(decision, is_given_up)).await;
        let room = match compared.unwrap_or(Err(ArchiveError::Unreachable.into())) {
            Ok(Some(record)) => return Ok(record),
            Err(refusal @ Unentered::Contradiction(_)) => return Err(refusal),
            room => room,
        };
        let record = self.draft(decision).await?;
        room?;
        self.write_record(&record, is_given_up).await?;
        Ok(record)
    }

    async fn write_record(&self, record: &Record, is_given_up: bool) -> Result<(), Unentered> {
        if record.blob.is_some() {
            self.note_if_late(record).await?;
        }
        self.note_header(record).await?;
        match self.archive.put_record(record).await {
            Ok(true) => Ok(()),
            Ok(false) => Err(Contradiction::Ledger(record.slot()).into()),
            Err(ArchiveError::Unreadable) if is_given_up => {
                Ok(self.archive.keep_record(record).await?)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Makes the record of `decision`, with its blob's table from the custodians, or else from a source.
    async fn draft(&self, decision: &Arc<Decision>) -> Result<Arc<Record>, Unentered> {
        let slot = decision.info.slot;
        if let Some(record) = self.catalogue.borrow().pending.get(&slot) {
            return Ok(record.clone());
        }
        let mut listing = None;
        if let Some(header) = decision.header() {
            // Puts and gets wait for the latest table, so it does not queue behind old ones.
            let is_latest = self.latest_decided() == Some(slot);
            let class = if is_latest { ReadClass::Put } else { ReadClass::Background };
            listing = Some(match self.custodians.read_table(class, decision).await {
                Ok(start) => Listing::new(
                    header,
                    start.manifest.layout(),
                    &start.bytes,
                    decision.info.version(),
                ),
                // No put may wait for a source that stalls.
                Err(error) if is_latest || self.sources.is_empty() => return Err(error.into()),
                Err(_) => self.listing_from_sources(decision).await?,
            });
        }
        let record = Arc::new(Record::new(decision, listing));
        self.catalogue.send_modify(|catalogue| _ = catalogue.pending.insert(slot, record.clone()));
        Ok(record)
    }

    /// The slot at which the ledger begins, as far as is known.
    pub fn known_origin(&self) -> u64 {
        self.catalogue.borrow().origin.unwrap_or(0)
    }

    /// The slot at which the ledger begins. That may be declared at any time, so "none" is not kept.
    pub(super) async fn origin(&self) -> Result<u64, ArchiveError> {
        if let Some(origin) = self.catalogue.borrow().origin {
            return Ok(origin);
        }
        let origin = self.if_sound(true, || self.archive.origin()).await?;
        self.catalogue.send_if_modified(|it| {
            origin.is_some() && std::mem::replace(&mut it.origin, origin) != origin
        });
        Ok(origin.unwrap_or(0))
    }

    /// The runs of slots that the chain has decided and that are not settled.
    pub(super) fn gaps(&self) -> Vec<RangeInclusive<u64>> {
        let first = self.first_served();
        self.latest_decided().map_or(Vec::new(), |last| self.catalogue.borrow().gaps(first, last))
    }

    /// The first announced slot whose hour of custody is not about to end.
    pub(super) fn first_served(&self) -> Option<u64> {
        self.state.read(|snapshot| {
            let latest = snapshot.schedule.slots.values().next_back()?.start;
            let served = snapshot
                .schedule
                .slots
                .values()
                .find(|info| latest.since(info.start) < self.timing().custody());
            Some(served?.slot)
        })
    }

    /// The latest slot that is known to have been decided.
    pub fn latest_decided(&self) -> Option<u64> {
        self.state.read(|snapshot| Some(snapshot.decisions.latest()?.info.slot))
    }

    /// The last slot whose hour is known to be over.
    pub(super) fn expired(&self) -> Option<u64> {
        self.state.read(|snapshot| snapshot.decisions.expired())
    }

    /// Whether `slot` is before all the decisions that the client has given or will be asked for. Just
    /// after a start, one that has no decision may still be in custody.
    pub(super) fn is_past_custody(&self, slot: u64) -> bool {
        self.state.read(|snapshot| {
            let first = snapshot.decisions.iter().next().map(|first| first.info.slot);
            Some(slot) <= snapshot.decisions.expired()
                || (Some(slot) < first && snapshot.missing_decisions().next().is_none())
        })
    }

    /// The chain's decision on `slot`, if that is of the last hour.
    pub(super) fn decision(&self, slot: u64) -> Option<Arc<Decision>> {
        self.state.read(|snapshot| snapshot.decisions.get(slot).cloned())
    }

    /// The decision from which `record` was made, from memory or else from the archive.
    pub(super) async fn decision_of(&self, record: &Record) -> Result<Decision, ArchiveError> {
        let decision = match self.decision(record.slot()) {
            Some(told) => Decision::clone(&told),
            None => self.archive.decision(record.slot()).await?,
        };
        record.is_of(&decision).then_some(decision).ok_or(ArchiveError::Damaged)
    }

    /// Makes sure that the archive has that decision, while this gateway still does.
    pub(super) async fn keep_decision(&self, record: &Record) -> Result<(), ArchiveError> {
        let told = self.decision(record.slot()).filter(|told| record.is_of(told));
        let Some(told) = told else { return Ok(()) };
        match self.archive.decision(record.slot()).await {
            Ok(archived) if record.is_of(&archived) => Ok(()),
            _ => self.archive.put_decision(&told).await,
        }
    }

    /// Reads `bytes` of the blob of `record` from its custodians.
    pub(super) async fn read_blob(
        &self,
        class: ReadClass,
        record: &Record,
        bytes: Range<usize>,
    ) -> Result<(Bytes, Evidence), Unread> {
        let (excerpt, decision) = self.read_excerpt(class, record, bytes).await?;
        Ok((excerpt.bytes, Evidence::new(&decision, excerpt.signed, excerpt.manifest)))
    }

    /// The same as the custodians give it, with the decision by which it was read.
    pub(super) async fn read_excerpt(
        &self,
        class: ReadClass,
        record: &Record,
        bytes: Range<usize>,
    ) -> Result<(Excerpt, Arc<Decision>), Unread> {
        let decision = self.decision(record.slot()).filter(|decision| record.is_of(decision));
        let decision = decision.ok_or(Unread::NoDecision)?;
        Ok((self.custodians.excerpt(class, &decision, bytes).await?, decision))
    }
}

fn pause(failures: u32) -> Duration {
    let (shortest, longest) = RETRY_AFTER;
    shortest.saturating_mul(2_u32.saturating_pow(failures)).min(longest)
}
