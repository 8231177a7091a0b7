//! Copying parts of one accepted blob from its custodians to the archive.
//!
//! That is how a put is confirmed, how `archive.everything` is kept, how damage is mended,
//! and how false listings are found out.
//! Everybody who works on one [`Blob`] shares each read and each write.

mod pointers;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use larkspur_grid::Inclusion;
use larkspur_rollup::bundle::{Digest, Payload};
use larkspur_rollup::namespace::PutId;
use larkspur_rollup::proof::TableColumns;
use larkspur_runtime::compute::compute;
use larkspur_wire::{Signature, Validator};
use tokio::sync::{OnceCell, Semaphore};

use super::archive::{ArchiveError, Receipt};
use super::custodians::{Excerpt, ReadClass, Unread};
use super::ledger::Ledger;
use super::parts::{check_table, encode_table};
use super::record::{Evidence, Listing, Record, is_valid_vote};

/// Segments that one caller works on at once. Objects of a few bytes go four times as many.
const AT_ONCE: usize = 8;
/// To verify a vote takes about as long as to hash this many bytes.
const VOTE_AS_BYTES: usize = 16 << 10;
/// So many bytes are compared in the time that one is hashed.
const COMPARED_PER_HASHED: usize = 32;

/// Why part of a blob is not in the archive.
#[derive(Debug, thiserror::Error)]
pub(super) enum CopyError {
    #[error(transparent)]
    Custodians(#[from] Unread),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("its object in `{0}/`: {1}")]
    Object(&'static str, ArchiveError),
}

type Result<T, E = CopyError> = std::result::Result<T, E>;

/// A blob whose record is in the ledger, with what has been read and archived of it so far.
pub(super) struct Blob {
    ledger: Arc<Ledger>,
    record: Arc<Record>,
    class: ReadClass,
    /// Whether the ledger answers for this slot. It is set once the record is known to be durable,
    /// which one that has only been read may not be.
    recorded: OnceCell<bool>,
    is_record_kept: OnceCell<()>,
    evidence: Part<Evidence>,
    segments: Vec<Part<Bytes>>,
    /// For each segment, whether its reader has found that it has a proof.
    provable: Vec<AtomicBool>,
    /// Whether the columns with the table can be proven, and are archived if so.
    has_table: OnceCell<bool>,
    is_table_noted: OnceCell<()>,
    has_written: AtomicBool,
    /// Turns to check a put. Each takes a thread, and a blob can have thousands of puts.
    checks: Semaphore,
}

/// What one object of the archive should hold, and whether it is known to.
struct Part<T> {
    content: OnceCell<T>,
    archived: OnceCell<()>,
}

impl<T> Part<T> {
    fn new() -> Self {
        Self { content: OnceCell::new(), archived: OnceCell::new() }
    }
}

impl Blob {
    /// The blob of `record`, which must have one. Its reads from custodians are of `class`.
    pub fn new(ledger: Arc<Ledger>, record: Arc<Record>, class: ReadClass) -> Self {
        let listing = record.blob.as_ref().expect("the slot has a blob");
        let numbers = listing.segments_of(&(0..listing.layout.length()));
        let (segments, provable) = numbers.map(|_| (Part::new(), false.into())).unzip();
        let (recorded, evidence) = (OnceCell::new(), Part::new());
        Self {
            ledger,
            record,
            class,
            recorded,
            evidence,
            segments,
            provable,
            is_record_kept: OnceCell::new(),
            has_table: OnceCell::new(),
            is_table_noted: OnceCell::new(),
            has_written: false.into(),
            checks: Semaphore::new(AT_ONCE),
        }
    }

    /// Archives `payload`, which the table lists at `bytes`, and tells whether it did. It does not
    /// if the custodians have other bytes there, or bytes that cannot be proven, or if the ledger
    /// begins after this slot.
    pub async fn confirm(&self, payload: &Payload, bytes: Range<usize>) -> Result<bool> {
        // The download comes first, so that no turn is held while the custodians answer.
        let columns = self.listing().layout.whole_columns(&bytes);
        let keep_record = || async { Ok(self.ledger.archive.keep_record(&self.record).await?) };
        let (parts, ()) = tokio::try_join!(
            async { self.parts(&columns).await.map_err(CopyError::from) },
            self.is_record_kept.get_or_try_init(keep_record)
        )?;
        let check = self.checks.acquire().await;
        let (manifest, numbers) =
            (self.evidence().await?.manifest.clone(), self.listing().segments_of(&bytes));
        let (table, expected) = (self.listing().table_columns(&bytes), payload.bytes.clone());
        // Each segment is checked where it lies, so that the payload is not in memory a third time.
        let is_provable = self.is_provable(&bytes);
        let proven_bytes = parts.iter().map(|(_, part)| part.len()).sum();
        let is_there = compute(
            if is_provable { bytes.len() / COMPARED_PER_HASHED } else { proven_bytes },
            move || {
                expected.len() == bytes.len()
                    && parts.iter().all(|(start, around)| {
                        let own = bytes.start.max(*start)..bytes.end.min(start + around.len());
                        around[own.start - start..own.end - start]
                            == expected[own.start - bytes.start..own.end - bytes.start]
                            && (is_provable || Inclusion::prove(&manifest, own, around).is_ok())
                    })
            },
        );
        if !is_there.await {
            return Ok(false);
        }
        drop(check);
        if let Some(columns) = table
            && !*self.has_table.get_or_try_init(|| self.keep_table(columns)).await?
        {
            return Ok(false);
        }
        let is_table_apart = numbers.start > 0;
        let writes = stream::iter(numbers).map(|number| self.write_segment(number));
        let (archive, slot) = (&self.ledger.archive, self.record.slot());
        tokio::try_join!(writes.buffered(AT_ONCE).try_collect::<()>(), self.write_evidence())?;
        if is_table_apart {
            self.note_table().await?;
        }
        // From here on no later origin can be declared, so this is the time to look for one.
        let is_answered_for =
            || async { Ok::<_, ArchiveError>(self.ledger.origin().await? <= slot) };
        let (is_answered_for, ()) = tokio::try_join!(
            self.recorded.get_or_try_init(is_answered_for),
            archive.keep_earlier_slot(payload.digest, slot)
        )?;
        if !is_answered_for {
            return Ok(false);
        }
        archive.put_slot_of(payload.digest, slot).await?;
        // This comes last, or a check that ran meanwhile would take the rest for lost.
        archive.put_receipt(slot, Receipt::Payload(payload.digest)).await?;
        Ok(true)
    }

    /// Whether the custodians have given all that it takes to confirm the put `id`.
    pub fn has_read(&self, id: PutId) -> bool {
        let Some(place) = self.record.place_of_put(id) else { return false };
        let needed =
            self.listing().table_columns(&place.bytes()).into_iter().chain([place.bytes()]);
        needed
            .flat_map(|bytes| self.listing().segments_of(&bytes))
            .all(|number| self.segments[number].content.initialized())
    }

    /// Whether `bytes` are known to have a proof. If not, only an attempt can tell.
    fn is_provable(&self, bytes: &Range<usize>) -> bool {
        let mut numbers = self.listing().segments_of(bytes);
        numbers.all(|number| self.provable[number].load(Ordering::Relaxed))
    }

    /// Archives the `columns` with the table if they can be proven, and tells whether they can.
    async fn keep_table(&self, columns: Range<usize>) -> Result<bool> {
        let (bytes, manifest) =
            (self.read(&columns).await?, self.evidence().await?.manifest.clone());
        let is_provable =
            compute(bytes.len(), move || TableColumns::prove(&manifest, 0, bytes).is_ok());
        if !is_provable.await {
            return Ok(false);
        }
        let writes = stream::iter(self.listing().segments_of(&columns));
        let writes = writes.map(|number| self.write_segment(number));
        writes.buffered(AT_ONCE).try_collect::<()>().await.map(|()| true)
    }

    async fn note_table(&self) -> Result<()> {
        let write = || self.ledger.archive.put_receipt(self.record.slot(), Receipt::Table);
        self.is_table_noted.get_or_try_init(write).await?;
        Ok(())
    }

    /// Reads back all that `receipts` cover, and writes whatever is missing or damaged. Gives the
    /// number of bytes that it has gone through.
    pub async fn restore(&self, receipts: &BTreeSet<Receipt>) -> Result<usize> {
        let (mut digests, mut owes_listings) = (BTreeSet::new(), false);
        let mut needed = Vec::new();
        for receipt in receipts {
            match *receipt {
                Receipt::Payload(digest) => digests.extend([digest]),
                Receipt::Namespace(namespace) => {
                    digests.extend(self.listing().table.digests_in(namespace));
                    owes_listings = true;
                }
                Receipt::All => {}
                Receipt::Table => owes_listings = true,
                Receipt::Segment(number) => needed
                    .extend((number < self.segments.len()).then(|| self.listing().segment(number))),
                Receipt::Column(number) => needed
                    .extend(Some(self.listing().column(number)).filter(|bytes| !bytes.is_empty())),
            }
        }
        let is_owed = |digest| receipts.contains(&Receipt::All) || digests.contains(&digest);
        let owed: Vec<_> = self.listing().table.entries().filter(|it| is_owed(it.0)).collect();
        let mut numbers: BTreeSet<_> =
            owed.iter().flat_map(|(_, bytes)| self.listing().segments_of(bytes)).collect();
        // A proof needs the table too. One that has no receipt yet can be had only within the hour.
        let is_noted = receipts.contains(&Receipt::Table);
        let is_apart = numbers.first().map_or(receipts.contains(&Receipt::All), |&first| first > 0);
        let needs_table = is_apart && self.ledger.decision(self.record.slot()).is_some();
        // That a namespace has nothing in a blob takes a proof too.
        owes_listings |= needs_table;
        if owes_listings && !self.segments.is_empty() {
            needed.push(self.listing().start_columns());
        }
        numbers.extend(needed.iter().flat_map(|bytes| self.listing().segments_of(bytes)));
        needed.extend(owed.iter().map(|(_, bytes)| bytes.clone()));
        let bytes = numbers.iter().map(|&number| self.listing().segment(number).len()).sum();
        // One part that cannot be had must not keep the others from being mended.
        let segments = stream::iter(numbers).map(|number| self.restore_segment(number, &needed));
        let mut outcomes: Vec<_> = segments.buffer_unordered(AT_ONCE).collect().await;
        if owes_listings || !owed.is_empty() {
            outcomes.push(self.restore_evidence().await);
        }
        outcomes.into_iter().collect::<Result<()>>()?;
        if needs_table && !is_noted {
            self.note_table().await?;
        }
        let pointers = stream::iter(owed).map(|(digest, bytes)| {
            self.restore_pointer(digest, bytes, receipts.contains(&Receipt::Payload(digest)))
        });
        pointers.buffer_unordered(4 * AT_ONCE).try_collect::<()>().await?;
        Ok(bytes)
    }

    /// Archives all that `receipts` cover, and then the receipts.
    pub async fn keep(&self, receipts: &BTreeSet<Receipt>) -> Result<()> {
        self.restore(receipts).await?;
        for receipt in receipts {
            self.ledger.archive.put_receipt(self.record.slot(), *receipt).await?;
        }
        Ok(())
    }

    /// Archives the chain's decision and the proof of the table, unless they are there. Another
    /// gateway needs that proof to make its own record of the slot.
    pub async fn keep_facts(&self) -> Result<()> {
        let (archive, slot) = (&self.ledger.archive, self.record.slot());
        self.ledger.keep_decision(&self.record).await?;
        let decision = self.ledger.decision(slot).ok_or(Unread::NoDecision)?;
        // It may be of a false decision that has since been undone.
        let archived = self.if_sound(|| archive.table(slot)).await?;
        if archived.is_some_and(|table| check_table(&archive.network, &decision, &table).is_some())
        {
            return Ok(());
        }
        let start = 0..self.listing().start_columns().end.max(1);
        let (columns, evidence) = self.ledger.read_blob(self.class, &self.record, start).await?;
        if let Some(table) = compute(columns.len(), move || encode_table(evidence, columns)).await {
            archive.put_table(slot, &table).await?;
        }
        Ok(())
    }

    /// Notes in the archive which of the blob's listings are false, unless that has been done. A put that
    /// has one of these `receipts` has shown its own to be true.
    pub async fn audit(&self, receipts: BTreeSet<Receipt>) -> Result<()> {
        let (archive, slot, listing) = (&self.ledger.archive, self.record.slot(), self.listing());
        let mut entries: Vec<_> =
            listing.table.entries().filter(|(_, bytes)| !bytes.is_empty()).collect();
        if entries.is_empty() || self.if_sound(|| archive.audit(slot, listing)).await?.is_some() {
            return Ok(());
        }
        self.fetch(entries.iter().flat_map(|(_, bytes)| listing.segments_of(bytes)).collect())
            .await?;
        entries.retain(|(digest, _)| !receipts.contains(&Receipt::Payload(*digest)));
        // Each group is hashed on a thread of its own, since one core hashes only 500 MB/s.
        let group_length = entries.len().div_ceil(AT_ONCE).max(1);
        let lies_in = async |group: &[(Digest, Range<usize>)]| {
            let mut claims = Vec::new();
            for (digest, bytes) in group {
                claims.push((*digest, self.parts(bytes).await?));
            }
            let is_lie = |(digest, parts): &(Digest, Vec<(usize, Bytes)>)| {
                Digest::of_parts(parts.iter().map(|(_, part)| &part[..])) != *digest
            };
            let find =
                move || Vec::from_iter(claims.into_iter().filter(is_lie).map(|claim| claim.0));
            Ok::<_, Unread>(compute(group.iter().map(|(_, bytes)| bytes.len()).sum(), find).await)
        };
        let groups = Vec::from_iter(entries.chunks(group_length).map(lies_in));
        let lies = try_join_all(groups).await?.concat();
        Ok(archive.put_audit(slot, listing, &lies).await?)
    }

    /// The blob up to the end of its last listed payload.
    pub async fn bundle(&self) -> Result<Bytes, Unread> {
        let Some(end) = self.listing().table.entries().map(|(_, bytes)| bytes.end).max() else {
            return Ok(Bytes::new());
        };
        self.fetch(self.listing().segments_of(&(0..end)).collect()).await?;
        self.read(&(0..end)).await
    }

    /// Brings these segments into memory, from the archive or else from the custodians.
    async fn fetch(&self, numbers: BTreeSet<usize>) -> Result<(), Unread> {
        let (archive, slot, listing) = (&self.ledger.archive, self.record.slot(), self.listing());
        let fetch = async |number: usize| {
            let archived = || archive.segment(slot, listing, number);
            _ = self.segments[number].content.get_or_try_init(archived).await;
            self.segment(number).await.map(drop)
        };
        // So many are joined into one read. More would take memory, and gain nothing on their share of the link.
        stream::iter(numbers).map(fetch).buffer_unordered(AT_ONCE).try_collect().await
    }

    /// Whether anything has had to be written to the archive, other than a table that was not yet owed.
    pub fn has_mended(&self) -> bool {
        self.has_written.load(Ordering::Relaxed) && !self.is_table_noted.initialized()
    }

    /// Makes sure of segment `number`, or else of those of its columns that hold `needed` bytes.
    async fn restore_segment(&self, number: usize, needed: &[Range<usize>]) -> Result<()> {
        let archived = || self.ledger.archive.segment(self.record.slot(), self.listing(), number);
        match self.if_sound(archived).await? {
            // It is not kept, or each round of checks would hold a whole blob.
            Some(_) => Ok(()),
            None => match self.write_segment(number).await {
                Err(CopyError::Custodians(Unread::NoDecision))
                    if self.restore_columns(number, needed).await =>
                {
                    Ok(())
                }
                written => written,
            },
        }
    }

    async fn restore_columns(&self, number: usize, needed: &[Range<usize>]) -> bool {
        let columns = BTreeSet::from_iter(
            needed.iter().flat_map(|bytes| self.listing().columns_of(number, bytes)),
        );
        for column in columns {
            if self.ledger.kept_column(&self.record, column).await.is_none() {
                return false;
            }
        }
        true
    }

    async fn restore_evidence(&self) -> Result<()> {
        let (archive, slot) = (&self.ledger.archive, self.record.slot());
        let Some(mut evidence) = self.if_sound(|| archive.evidence(slot)).await? else {
            return self.write_evidence().await;
        };
        // Two gateways may have written at once, and each has been told other votes.
        if let Some(votes) = self.best_votes(&evidence).await
            && votes != evidence.accepted.votes
        {
            evidence.accepted.votes = votes;
            archive.put_evidence(slot, &evidence).await?;
        }
        Ok(())
    }

    /// The votes that this gateway has been told, and those of `archived` that verify. Gateways
    /// may be told different ones, and none may make another's proofs weaker.
    async fn best_votes(&self, archived: &Evidence) -> Option<Vec<(Validator, Signature)>> {
        let (network, header) = (self.ledger.archive.network, archived.header());
        let decision = self.ledger.decision(self.record.slot())?;
        let told = decision.accepted.as_ref().filter(|it| it.header == header)?;
        let mut votes = BTreeMap::from_iter(told.votes.iter().copied());
        let mut others = archived.accepted.votes.clone();
        others.retain(|(voter, _)| !votes.contains_key(voter));
        let verify = compute(others.len() * VOTE_AS_BYTES, move || {
            others.retain(|vote| is_valid_vote(&network, &decision.info, header, vote));
            others
        });
        votes.extend(verify.await);
        Some(votes.into_iter().collect())
    }

    /// Does `read`, and turns an object that needs mending into `None`.
    async fn if_sound<T, F>(&self, read: impl Fn() -> F) -> Result<Option<T>>
    where
        F: Future<Output = Result<T, ArchiveError>>,
    {
        Ok(self.ledger.archive.if_there(read).await?)
    }

    async fn write_segment(&self, number: usize) -> Result<()> {
        let (bytes, slot) = (self.segment(number).await?, self.record.slot());
        let archive = &self.ledger.archive;
        // Uploads outlast a put that times out. If its repeats began anew, a slow store would never get the rest.
        let may_be_there = self.class == ReadClass::Put
            && self.ledger.latest_decided() > Some(slot)
            && archive.shows_only_durable_objects();
        let write = async {
            let archived = || Box::pin(archive.segment(slot, self.listing(), number));
            if may_be_there && archived().await.is_ok_and(|archived| archived == bytes) {
                return Ok(());
            }
            archive.put_segment(slot, number, &bytes).await
        };
        self.write(&self.segments[number], write).await
    }

    async fn write_evidence(&self) -> Result<()> {
        let (archive, slot) = (&self.ledger.archive, self.record.slot());
        let own = self.evidence().await?;
        let write = async {
            let mut evidence = own.clone();
            if let Ok(archived) = archive.evidence(slot).await
                && let Some(votes) = self.best_votes(&archived).await
            {
                evidence.accepted.votes = votes;
            }
            archive.put_evidence(slot, &evidence).await
        };
        // A proof is of no use without the chain's facts to check it by. A put waits for both.
        let decision = self.ledger.keep_decision(&self.record);
        self.write(&self.evidence, async { tokio::try_join!(write, decision).map(drop) }).await
    }

    async fn write<T>(
        &self,
        part: &Part<T>,
        write: impl Future<Output = Result<(), ArchiveError>>,
    ) -> Result<()> {
        part.archived.get_or_try_init(|| write).await?;
        self.has_written.store(true, Ordering::Relaxed);
        Ok(())
    }

    async fn digest_of(&self, bytes: &Range<usize>) -> Result<Digest, Unread> {
        let parts = self.parts(bytes).await?;
        let hash = move || Digest::of_parts(parts.iter().map(|(_, part)| &part[..]));
        Ok(compute(bytes.len(), hash).await)
    }

    /// The part of `bytes` that lies in each segment, after its offset in the blob. None is a copy.
    async fn parts(&self, bytes: &Range<usize>) -> Result<Vec<(usize, Bytes)>, Unread> {
        let part = async |number| {
            let held = self.listing().segment(number);
            let (start, end) = (bytes.start.max(held.start), bytes.end.min(held.end));
            Ok((start, self.segment(number).await?.slice(start - held.start..end - held.start)))
        };
        stream::iter(self.listing().segments_of(bytes))
            .map(part)
            .buffered(AT_ONCE)
            .try_collect()
            .await
    }

    async fn read(&self, bytes: &Range<usize>) -> Result<Bytes, Unread> {
        self.listing().gather(bytes, |number| self.segment(number)).await
    }

    async fn segment(&self, number: usize) -> Result<Bytes, Unread> {
        let read = || async {
            let bytes = self.listing().segment(number);
            match self.ledger.read_excerpt(self.class, &self.record, bytes.clone()).await {
                Ok((Excerpt { signed, manifest, bytes, is_provable }, decision)) => {
                    if !self.evidence.content.initialized() {
                        _ = self.evidence.content.set(Evidence::new(&decision, signed, manifest));
                    }
                    self.provable[number].store(is_provable, Ordering::Relaxed);
                    Ok(bytes)
                }
                // A put is confirmed only from what the custodians have.
                Err(error) if self.class == ReadClass::Put => Err(error),
                Err(error) => {
                    self.ledger.read_from_sources(&self.record, &bytes, false).await.ok_or(error)
                }
            }
        };
        self.segments[number].content.get_or_try_init(read).await.cloned()
    }

    /// The evidence, which comes with any read from the custodians.
    async fn evidence(&self) -> Result<&Evidence, Unread> {
        let read = || async {
            match self.ledger.read_blob(self.class, &self.record, 0..1).await {
                Err(error) if self.class != ReadClass::Put && !self.ledger.sources.is_empty() => {
                    self.ledger.evidence_from_sources(&self.record).await.ok_or(error)
                }
                read => Ok(read?.1),
            }
        };
        self.evidence.content.get_or_try_init(read).await
    }

    fn listing(&self) -> &Listing {
        self.record.blob.as_ref().expect("the slot has a blob")
    }
}
