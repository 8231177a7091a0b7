//! The archive: what a gateway keeps for good, and the names under which it keeps it.
//!
//! | Object, under the chain's identity | Content | Checked and mended by |
//! |---|---|---|
//! | `identity` | a random number, which each gateway notes in its `data_dir` | `ledger/identity` |
//! | `identities/N` | nothing: it has had that identity | `ledger/identity` |
//! | `disputes/KEY` | the slots that the client of the gateway with that key disputes, each with its record | `ledger/disputes` |
//! | `origin` | the slot at which the ledger begins, if that is not the chain's first | `keeper/watches` |
//! | `reach` | the earlier slot back to which it has been filled since | `ledger/reach` |
//! | `slots/SLOT` | the `Record`, which is the ledger's entry for that slot | `keeper/checks` |
//! | `skips/FIRST-LAST` | the number of a slot whose record may say that the chain skipped that block of numbers | `keeper/checks` |
//! | `kept/SLOT/RECEIPT` | nothing: the name is a `Receipt` | `keeper/checks` |
//! | `reported/SLOT` | the receipts whose loss has been reported, which removing `kept/SLOT/` then gives up | `keeper/checks` |
//! | `index/VOLUME/head`, `index/VOLUME/N`, `index/VOLUME/late…` | which old records list which digests | `keeper/rounds` |
//! | `index/revision` | a number that changes whenever a sealed volume does | `keeper/rounds` |
//! | `decisions/SLOT`, `validators/HASH` | the chain's decision on a slot that has a blob, and the set that it names | `keeper/facts` |
//! | `tables/SLOT` | the proof of that blob's table, for other gateways | `keeper/facts` |
//! | `audits/SLOT` | the blob's header, and the digests that its table lists over other bytes | `keeper/facts` |
//! | `inventory/facts/SLOT` | the record's header, if any, and which of those three have been there | `keeper/facts` |
//! | `blobs/SLOT/evidence`, `blobs/SLOT/N` | the `Evidence`, and the bytes of segment N | `blob` |
//! | `blobs/SLOT/column-N` | one column, whose segment no source can give whole | `blob` |
//! | `payloads/XX/KECCAK` | the number of a slot from which that payload was archived | `blob` |
//! | `puts/…` | how durable puts have ended, as `outcomes` describes | `archive/sweep` |
//! | `settlement/…` | what proves payloads to Ethereum, as `larkspur-signers` describes | `archive/sweep` |
//! | `inventory/puts/…`, `inventory/settlement/…` | nothing: that object has been there | `archive/sweep` |
//! | `everything` | the slots of which it has yet to be seen whether they were copied | `keeper/custody` |
//! | `probes/N`, `probes/long` | nothing of use; they are written to find out whether the store works | nothing |
//! | `once` | nothing; it is written again and again to find out whether the store refuses that | nothing |
//!
//! Invariants:
//! - A write that has returned is durable. In a folder, an object that has only been read may not be.
//! - Each object ends with a hash of its name and content, so damage is noticed.
//! - The origin and the records are written once, and replaced only if they are damaged or overwritten. All else
//!   follows from them, so any two writes of it are equally good and gateways need no locks. Only
//!   the votes in a blob's evidence may differ, and each gateway keeps adding those that it has.
//! - Neither is written to a store that has yet to show that it can refuse a second write.
//! - An object that is missing proves nothing.

mod annex;
mod description;
mod facts;
mod health;
pub(crate) mod outcomes;
mod receipt;
mod sweep;

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use bytes::Bytes;
use futures_util::future::{OptionFuture, join_all, try_join_all};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use larkspur_http::Party;
use larkspur_http::ration::Ration;
use larkspur_rollup::bundle::Digest;
use larkspur_wire::{Cursor, Malformed, Network};
use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;
use tokio::time::timeout;

pub use self::annex::Annex;
pub(super) use self::receipt::Receipt;
use super::record::{Evidence, Listing, Record};
use crate::shared_work::SharedWork;
use larkspur_objects::lane::{LARGE_REQUESTS_MAX, Lane, REQUESTS_MAX, allowance};
use larkspur_objects::store::{Failure, REQUEST_TIMEOUT, Store, explain};

/// The bytes of segments that gets may be reading at once. That is as many as the store is asked for,
/// so gets wait by party, and not in order of arrival.
const GETS_BYTES_MAX: usize = LARGE_REQUESTS_MAX * (512 << 10);

/// The sizes of the blocks in `skips/`, as powers of two. Any run of skipped numbers is made of at
/// most 240 blocks, and any number lies in eight.
const BLOCK_BITS: [u32; 8] = [0, 4, 8, 12, 16, 20, 24, 28];

/// Why the archive did not give or take an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum ArchiveError {
    #[error("it is not in this gateway's archive")]
    Missing,
    #[error("the archive's copy is damaged")]
    Damaged,
    /// Only `Archive::insist` tells this from an archive that is out of reach.
    #[error("the archive's copy cannot be read")]
    Unreadable,
    #[error("the archive cannot be reached")]
    Unreachable,
}

type Result<T, E = ArchiveError> = std::result::Result<T, E>;

/// A connection to an archive.
pub struct Archive {
    /// The network whose blobs it holds.
    pub network: Network,
    store: Arc<dyn Store>,
    reads: Lane,
    writes: Lane,
    /// Why the last listing failed, if it did.
    listing_failure: Arc<Mutex<Option<String>>>,
    /// Whether the store has refused to replace an object, when that was last tried.
    writes_once: tokio::sync::Mutex<bool>,
    is_foreign: AtomicBool,
    /// The objects that `sweep` has found lost or damaged.
    damaged: Mutex<BTreeSet<String>>,
    next_draw: AtomicU64,
    /// Why the store has last failed that test.
    refusal: Mutex<Option<String>>,
    probes: AtomicUsize,
    is_probe_unreadable: AtomicBool,
    /// The length of the longest write that has failed, until one as long succeeds.
    unwritten_bytes: AtomicUsize,
    /// The reads of segments that are under way, by name.
    shared_reads: SharedWork<String, Result<Bytes>>,
    gets_bytes: Ration,
    /// The validator set that was last read or written.
    last_set: Mutex<Option<facts::NamedSet>>,
}

impl Archive {
    /// The archive of `network` in `store`.
    pub fn new(store: Arc<dyn Store>, network: Network) -> Self {
        let [reads, writes] = ["reads", "writes"].map(|name| Lane::new(name, store.is_remote()));
        let (listing_failure, writes_once, refusal, probes, shared_reads) = Default::default();
        Self {
            network,
            store,
            reads,
            writes,
            listing_failure,
            writes_once,
            is_foreign: false.into(),
            damaged: Mutex::default(),
            next_draw: rand::random::<u64>().into(),
            refusal,
            probes,
            is_probe_unreadable: false.into(),
            unwritten_bytes: 0.into(),
            shared_reads,
            last_set: Mutex::default(),
            gets_bytes: Ration::new("bytes of reads from the archive", GETS_BYTES_MAX, 3.0),
        }
    }

    /// Does `read`. An object that twice cannot be read from a store that otherwise works is
    /// [unreadable](ArchiveError::Unreadable), as when it lies on a bad sector.
    pub(super) async fn insist<T, F>(&self, read: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        for _ in 0..2 {
            match read().await {
                Err(ArchiveError::Unreachable) => self.probe().await?,
                outcome => return outcome,
            }
        }
        Err(ArchiveError::Unreadable)
    }

    pub(super) async fn record(&self, slot: u64) -> Result<Record> {
        self.decode(&format!("slots/{slot}"), |input| Record::decode(input, self.network.side))
            .await
    }

    /// Writes `record`, unless its slot has one. Tells whether the slot's record is now this one.
    pub(super) async fn put_record(&self, record: &Record) -> Result<bool> {
        self.note_skips(record).await?;
        self.write_once(&format!("slots/{}", record.slot()), &record.encode()).await
    }

    /// Makes `record` known to those who ask about a number that it says was skipped.
    pub(super) async fn note_skips(&self, record: &Record) -> Result<()> {
        let slot = record.slot().to_le_bytes();
        let note = async |block| match self.write_once(&skip_name(&block), &slot).await {
            // It was written for a record that never got in, or cannot be read.
            Ok(false) | Err(ArchiveError::Unreadable) => {
                self.write(&skip_name(&block), &slot).await
            }
            outcome => outcome.map(drop),
        };
        try_join_all(blocks_of(*record.settles.start()..record.slot()).map(note)).await.map(drop)
    }

    /// The later slot whose record may say that the chain skipped all of `block`.
    pub(super) async fn skipping(&self, block: &RangeInclusive<u64>) -> Result<u64> {
        self.decode(&skip_name(block), |input| input.u64()).await
    }

    /// Makes sure that `record` is there durably, even in place of one that cannot be read. So it
    /// must come from the ledger, unless that one has been given up for lost.
    pub(super) async fn keep_record(&self, record: &Record) -> Result<()> {
        self.keep(&format!("slots/{}", record.slot()), &record.encode()).await
    }

    /// Writes `record` even in place of a sound one.
    pub(super) async fn replace_record(&self, record: &Record) -> Result<()> {
        self.write(&format!("slots/{}", record.slot()), &record.encode()).await
    }

    /// Every slot that has a record, sound or damaged, in any order.
    pub(super) fn recorded_slots(&self) -> impl Stream<Item = Result<u64>> {
        self.slots_in("slots")
    }

    /// The slot of every receipt, in any order.
    pub(super) fn slots_with_receipts(&self) -> impl Stream<Item = Result<u64>> {
        self.slots_in("kept")
    }

    /// One of `slots` that has a record, sound or damaged, if any has.
    pub(super) async fn any_recorded(&self, slots: Range<u64>) -> Result<Option<u64>> {
        if slots.end - slots.start > REQUESTS_MAX as u64 {
            let among =
                self.recorded_slots().try_filter(|it| std::future::ready(slots.contains(it)));
            return Box::pin(among).try_next().await;
        }
        for (slot, record) in slots.clone().zip(join_all(slots.map(|it| self.record(it))).await) {
            match record {
                Ok(_) | Err(ArchiveError::Damaged) => return Ok(Some(slot)),
                Err(ArchiveError::Missing) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    pub(super) async fn evidence(&self, slot: u64) -> Result<Evidence> {
        // Its manifest grows with the grid, and its votes with the committee.
        let bytes = 256 * self.network.side.get().min(self.network.committee as usize);
        let evidence = self.read_sized(&format!("blobs/{slot}/evidence"), bytes).await?;
        let evidence = Evidence::decode(&mut Cursor::new(&evidence), &self.network, slot);
        evidence.ok().filter(Evidence::is_signed).ok_or(ArchiveError::Damaged)
    }

    pub(super) async fn put_evidence(&self, slot: u64, evidence: &Evidence) -> Result<()> {
        self.write(&format!("blobs/{slot}/evidence"), &evidence.encode()).await
    }

    /// Reads a segment for the gateway's own work.
    pub(super) async fn segment(
        &self,
        slot: u64,
        listing: &Listing,
        number: usize,
    ) -> Result<Bytes> {
        self.segment_for(None, slot, listing, number).await
    }

    /// The same in the turn of the `party` whose get needs it.
    pub(super) async fn segment_for(
        &self,
        party: Option<Party>,
        slot: u64,
        listing: &Listing,
        number: usize,
    ) -> Result<Bytes> {
        let length = listing.segment(number).len();
        let bytes = self.read_shared(party, format!("blobs/{slot}/{number}"), length).await?;
        (bytes.len() == length).then_some(bytes).ok_or(ArchiveError::Damaged)
    }

    pub(super) async fn put_segment(&self, slot: u64, number: usize, bytes: &[u8]) -> Result<()> {
        self.write(&format!("blobs/{slot}/{number}"), bytes).await
    }

    pub(super) async fn column(
        &self,
        slot: u64,
        listing: &Listing,
        number: usize,
    ) -> Result<Bytes> {
        let length = listing.column(number).len();
        let bytes = self.read_sized(&format!("blobs/{slot}/column-{number}"), length).await?;
        (bytes.len() == length).then_some(bytes).ok_or(ArchiveError::Damaged)
    }

    pub(super) async fn put_column(&self, slot: u64, number: usize, bytes: &[u8]) -> Result<()> {
        self.write(&format!("blobs/{slot}/column-{number}"), bytes).await
    }

    /// The digests that the blob of `slot` has been found to list falsely.
    pub(super) async fn audit(&self, slot: u64, listing: &Listing) -> Result<Vec<Digest>> {
        let bytes = self.read(&format!("audits/{slot}")).await?;
        let digests = bytes.strip_prefix(&listing.header.0[..]).ok_or(ArchiveError::Damaged)?;
        Ok(digests.as_chunks().0.iter().copied().map(Digest).collect())
    }

    pub(super) async fn put_audit(
        &self,
        slot: u64,
        listing: &Listing,
        lies: &[Digest],
    ) -> Result<()> {
        let bytes = listing.header.0.into_iter().chain(lies.iter().flat_map(|digest| digest.0));
        self.write(&format!("audits/{slot}"), &Vec::from_iter(bytes)).await
    }

    /// The slots of which it has yet to be seen whether they were copied. The last run has no end.
    pub(super) async fn uncounted(&self) -> Result<RangeInclusiveSet<u64>> {
        let decode = |input: &mut Cursor| {
            let mut slots = RangeInclusiveSet::from_iter([input.u64()?..=u64::MAX]);
            while let Ok(first) = input.u64() {
                slots.insert(first..=input.u64()?.max(first));
            }
            Ok(slots)
        };
        self.decode("everything", decode).await
    }

    pub(super) async fn put_uncounted(&self, slots: &RangeInclusiveSet<u64>) -> Result<()> {
        let bounds = slots.iter().rev().flat_map(|run| [*run.start(), *run.end()]);
        let bytes = bounds.filter(|bound| *bound != u64::MAX).flat_map(u64::to_le_bytes);
        self.write("everything", &Vec::from_iter(bytes)).await
    }

    pub(super) async fn slot_of(&self, digest: Digest) -> Result<u64> {
        self.decode(&name_in("payloads", digest), |input| input.u64()).await
    }

    /// Records that `slot` has the payload with `digest`, which the caller has found in its
    /// archived segments.
    pub(super) async fn put_slot_of(&self, digest: Digest, slot: u64) -> Result<()> {
        self.write(&name_in("payloads", digest), &slot.to_le_bytes()).await
    }

    /// Reads a part of the index, all of which consists of 64-bit words.
    pub(super) async fn index(&self, volume: u64, part: &str) -> Result<Vec<u64>> {
        let bytes = self.read(&format!("index/{volume}/{part}")).await?;
        Ok(bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)).collect())
    }

    pub(super) async fn put_index(&self, volume: u64, part: &str, words: &[u64]) -> Result<()> {
        let bytes: Vec<_> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
        self.write(&format!("index/{volume}/{part}"), &bytes).await
    }

    /// Writes a part of one `word`, unless there is a sound one. Tells whether it now is this.
    pub(super) async fn put_index_once(&self, volume: u64, part: &str, word: u64) -> Result<bool> {
        self.write_once(&format!("index/{volume}/{part}"), &word.to_le_bytes()).await
    }

    /// The index's revision. One that is damaged is replaced, which only has all volumes read again.
    pub(super) async fn revision(&self) -> Result<u64> {
        match self.insist(|| self.decode("index/revision", |input| input.u64())).await {
            Err(ArchiveError::Missing) => Ok(0),
            Err(ArchiveError::Damaged | ArchiveError::Unreadable) => self.revise().await,
            revision => revision,
        }
    }

    /// Tells all gateways that a sealed volume has changed. Returns the new revision.
    pub(super) async fn revise(&self) -> Result<u64> {
        let revision = self.draw();
        self.write("index/revision", &revision.to_le_bytes()).await.map(|()| revision)
    }

    async fn decode<T>(
        &self,
        name: &str,
        decode: impl FnOnce(&mut Cursor) -> Result<T, Malformed>,
    ) -> Result<T> {
        decode(&mut Cursor::new(&self.read(name).await?)).map_err(|_| ArchiveError::Damaged)
    }

    /// Reads a small object.
    async fn read(&self, name: &str) -> Result<Bytes> {
        self.read_sized(name, 0).await
    }

    /// Reads an object whose content never changes, together with all who want it now.
    async fn read_shared(&self, party: Option<Party>, name: String, bytes: usize) -> Result<Bytes> {
        let read = async || {
            let _turn =
                OptionFuture::from(party.map(|party| self.gets_bytes.claim(party, bytes))).await;
            self.read_sized(&name, bytes).await
        };
        let mut is_own = false;
        let own = async {
            is_own = true;
            read().await
        };
        match self.shared_reads.share(name.clone(), own).await {
            // Another's read may have begun before the object was written.
            Err(ArchiveError::Missing | ArchiveError::Damaged) if !is_own => read().await,
            outcome => outcome,
        }
    }

    /// Reads an object of about so many `bytes`.
    async fn read_sized(&self, name: &str, bytes: usize) -> Result<Bytes> {
        let (path, store) = (self.path(name), self.store.clone());
        let source = path.clone();
        let read = self.reads.request(bytes, async move { store.get(&source).await });
        let read = timeout(2 * allowance(bytes), read).await.ok().flatten();
        let mut content = read.ok_or(ArchiveError::Unreachable)?.ok_or(ArchiveError::Missing)?;
        let hash = content.split_off(content.len().saturating_sub(blake3::OUT_LEN));
        (hash[..] == checksum(&path, &content)).then_some(content).ok_or(ArchiveError::Damaged)
    }

    async fn write(&self, name: &str, content: &[u8]) -> Result<()> {
        self.put(name, content, true).await.map(drop)
    }

    /// Writes an object unless a sound one has that name. Tells whether it now has `content`.
    async fn write_once(&self, name: &str, content: &[u8]) -> Result<bool> {
        self.test_store().await?;
        if self.put(name, content, false).await? {
            return Ok(true);
        }
        match self.insist(|| self.read(name)).await {
            Err(ArchiveError::Damaged) => self.put(name, content, true).await,
            standing => Ok(standing? == content),
        }
    }

    /// Writes an object unless a sound and readable one has that name, which must have `content`.
    async fn keep(&self, name: &str, content: &[u8]) -> Result<()> {
        if self.store.is_remote() && self.read(name).await.is_ok_and(|standing| standing == content)
        {
            return Ok(());
        }
        match self.write_once(name, content).await {
            Err(ArchiveError::Unreadable) => self.write(name, content).await,
            is_there => is_there?.then_some(()).ok_or(ArchiveError::Damaged),
        }
    }

    async fn put(&self, name: &str, content: &[u8], may_replace: bool) -> Result<bool> {
        let (path, store) = (self.path(name), self.store.clone());
        let object = [content, &checksum(&path, content)].concat().into();
        let write = async move { store.put(&path, object, may_replace).await };
        let outcome = self.writes.request(content.len(), write).await;
        self.note_room(content.len(), outcome);
        outcome.ok_or(ArchiveError::Unreachable)
    }

    /// The slot numbers that follow `folder` in the names of its objects.
    fn slots_in(&self, folder: &str) -> impl Stream<Item = Result<u64>> + use<> {
        self.list(folder, |name| name.split('/').next()?.parse().ok())
    }

    /// What `parse` makes of the names below `folder`. A long list may take any time, so long as
    /// it keeps coming.
    fn list<T, P: Fn(&str) -> Option<T>>(
        &self,
        folder: &str,
        parse: P,
    ) -> impl Stream<Item = Result<T>> + use<T, P> {
        let folder = self.path(folder);
        let prefix = format!("{folder}/");
        let listing = (self.store.list(&folder), self.listing_failure.clone());
        let names = stream::try_unfold(listing, |(mut names, failure)| async {
            let name = async { timeout(REQUEST_TIMEOUT, names.next()).await?.transpose() }.await;
            let cause = name.as_ref().err().map(explain);
            match (std::mem::replace(&mut *failure.lock(), cause.clone()), cause) {
                (None, Some(error)) => tracing::error!(error, "the archive cannot be listed"),
                (Some(_), None) => tracing::info!("the archive can be listed again"),
                _ => {}
            }
            Ok::<_, Failure>(name?.map(|name| (name, (names, failure))))
        });
        names
            .map_err(|_| ArchiveError::Unreachable)
            // S3 lists a folder's marker too, which has the folder's own name.
            .try_filter_map(move |name| {
                std::future::ready(Ok(name.strip_prefix(&prefix).and_then(&parse)))
            })
    }

    fn path(&self, name: &str) -> String {
        format!("{}/{name}", hex::encode(self.network.chain))
    }
}

/// The blocks that have `slot`, smallest first. A *block* is a run of slot numbers whose length is a
/// power of 16, and which starts at a multiple of that. So a skip is found by name, with no listing.
pub(super) fn blocks_around(slot: u64) -> impl DoubleEndedIterator<Item = RangeInclusive<u64>> {
    BLOCK_BITS.into_iter().map(move |bits| slot >> bits << bits..=slot | ((1 << bits) - 1))
}

/// The fewest blocks that make up `slots`.
fn blocks_of(mut slots: Range<u64>) -> impl Iterator<Item = RangeInclusive<u64>> {
    std::iter::from_fn(move || {
        let is_within =
            |it: &RangeInclusive<u64>| slots.contains(it.start()) && slots.contains(it.end());
        let block = blocks_around(slots.start).rfind(is_within)?;
        slots.start = block.end() + 1;
        Some(block)
    })
}

fn skip_name(block: &RangeInclusive<u64>) -> String {
    format!("skips/{}-{}", block.start(), block.end())
}

fn name_in(folder: &str, digest: Digest) -> String {
    format!("{folder}/{:02x}/{}", digest.0[0], hex::encode(digest.0))
}

fn checksum(path: &str, content: &[u8]) -> [u8; blake3::OUT_LEN] {
    let key = blake3::derive_key("larkspur archive v1", path.as_bytes());
    blake3::keyed_hash(&key, content).into()
}

#[cfg(test)]
mod tests;
