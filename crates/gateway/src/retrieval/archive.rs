//! The archive: what a gateway keeps for good, and the names under which it keeps it.
//!
//! | Object, under the chain's identity | Content | Checked and mended by |
//! |---|---|---|
//! | `identity` | a random number, which each gateway notes in its `data_dir` | `ledger/identity` |
//! | `identities/N` | nothing: it has had that identity | `ledger/identity` |
//! | `migrated` | nothing: what earlier versions stored has been taken in | `migration` |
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
//! | `log/KEY/…`, `spool/…` | the log of puts, and the payloads of durable ones that have not ended | `puts/log`, `puts/upkeep` |
//! | `puts/ended/…` | the records of puts that were abandoned, or that ended under an earlier version | `archive/sweep` |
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
mod objects;
mod probes;
mod puts;
mod receipt;
mod sweep;

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use bytes::Bytes;
use futures_util::future::{join_all, try_join_all};
use futures_util::{Stream, TryStreamExt};
use larkspur_http::Party;
use larkspur_http::ration::Ration;
use larkspur_rollup::bundle::Digest;
use larkspur_wire::{Cursor, Network};
use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;

pub use self::annex::Annex;
#[cfg(test)]
pub(crate) use self::objects::checksum;
pub(super) use self::receipt::Receipt;
use super::record::{Evidence, Listing, Record};
use super::shared_work::SharedWork;
use larkspur_objects::lane::{LARGE_REQUESTS_MAX, Lane, REQUESTS_MAX};
use larkspur_objects::store::Store;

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
    /// The slots in which a put has got its lost receipt back, until settlement has filed them.
    returned_puts: Mutex<BTreeSet<u64>>,
    next_draw: AtomicU64,
    /// The key that makes nonces of draws, which anybody can guess.
    nonce_key: [u8; 32],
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
            returned_puts: Mutex::default(),
            next_draw: rand::random::<u64>().into(),
            nonce_key: rand::random(),
            refusal,
            probes,
            is_probe_unreadable: false.into(),
            unwritten_bytes: 0.into(),
            shared_reads,
            last_set: Mutex::default(),
            gets_bytes: Ration::new("bytes of reads from the archive", GETS_BYTES_MAX, 3.0),
        }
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

    /// The slot of every object in `blobs/`, in any order.
    pub(super) fn slots_with_blobs(&self) -> impl Stream<Item = Result<u64>> {
        self.slots_in("blobs")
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

#[cfg(test)]
mod tests;
