//! The ledger's index: which records list a digest. It is exact, however long the ledger grows.
//!
//! Slot numbers are cut into *volumes* of equal length. The digests of a volume are in memory until
//! the ledger has all its slots. Then it is *sealed*: they are sorted and written to the archive in
//! pages, and only the first key of each page stays in memory. A search reads one page of each
//! sealed volume. The index follows from the records, and a damaged volume is rebuilt from them.
//!
//! A record that is lost may be written again with another table, if the first was false. A sealed volume
//! never changes, since other gateways search it by the keys that they hold. So such a *late* record is named
//! beside its volume, and every search of that volume gives it as one that may list the digest.
//! The index's *revision* changes then, and a search reads again each volume that it has of another revision.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use larkspur_rollup::bundle::Digest;
use larkspur_runtime::compute::compute;
use tokio::time::sleep;

use super::archive::{Archive, ArchiveError};
use super::record::Record;

/// The slot numbers in a volume: 14 hours' worth. Their keys take 64 MiB if every table is full.
pub const VOLUME_SLOTS: u64 = 4096;
/// The entries in a page, each of which is a key and a slot number. That makes 16 KiB.
const PAGE_ENTRIES: usize = 1024;

/// The part of a digest that is indexed. A match only says which record to look at.
fn key(digest: Digest) -> u64 {
    u64::from_be_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

/// What the index needs of one record.
#[derive(Clone)]
pub(super) struct Keys {
    settles: RangeInclusive<u64>,
    sorted: Arc<[u64]>,
}

/// A sealed volume, whose pages are in the archive.
pub(super) struct Volume {
    pub number: u64,
    /// The slot numbers that its records settle.
    pub settles: RangeInclusive<u64>,
    first_keys: Vec<u64>,
    /// The slots whose records were written after it was sealed.
    late: Vec<u64>,
    /// The index's revision just before it was read, if it has been read.
    pub revision: Option<u64>,
}

/// The part of the index that is in memory.
pub(super) struct Index {
    volume_slots: u64,
    /// By volume, and then by slot.
    unsealed: BTreeMap<u64, BTreeMap<u64, Keys>>,
    pub sealed: BTreeMap<u64, Arc<Volume>>,
    /// By slot, the records that this run has seen and that a sealed volume may lack: it may have been
    /// loaded before they were named as late. They are at most those of the hour before a start or a dispute.
    beside: BTreeMap<u64, Keys>,
}

impl Index {
    pub fn new(volume_slots: u64) -> Self {
        Self {
            volume_slots,
            unsealed: BTreeMap::new(),
            sealed: BTreeMap::new(),
            beside: BTreeMap::new(),
        }
    }

    pub fn volume_of(&self, slot: u64) -> u64 {
        slot / self.volume_slots
    }

    pub fn slots_of(&self, volume: u64) -> RangeInclusive<u64> {
        volume * self.volume_slots..=volume * self.volume_slots + (self.volume_slots - 1)
    }

    pub fn add(&mut self, record: &Record) {
        let volume = self.volume_of(record.slot());
        let entries = record.blob.iter().flat_map(|blob| blob.table.entries());
        let mut sorted: Vec<_> = entries.map(|(digest, _)| key(digest)).collect();
        assert!(sorted.is_sorted(), "a table is sorted by digest");
        sorted.dedup();
        let records = match self.sealed.contains_key(&volume) {
            true => &mut self.beside,
            false => self.unsealed.entry(volume).or_default(),
        };
        records
            .insert(record.slot(), Keys { settles: record.settles.clone(), sorted: sorted.into() });
    }

    pub fn add_sealed(&mut self, volume: Volume) {
        self.unsealed.remove(&volume.number);
        self.sealed.insert(volume.number, Arc::new(volume));
    }

    /// Each volume that is not sealed, with what it has so far.
    pub fn unsealed(&self) -> impl Iterator<Item = (u64, &BTreeMap<u64, Keys>)> {
        self.unsealed.iter().map(|(number, records)| (*number, records))
    }

    /// The slots that may list `digest`, besides those that sealed volumes give.
    pub fn search(&self, digest: Digest) -> impl Iterator<Item = u64> {
        let records = self.unsealed.values().flatten().chain(&self.beside);
        records.filter(move |(_, it)| it.sorted.binary_search(&key(digest)).is_ok()).map(|it| *it.0)
    }
}

impl Volume {
    /// Writes a volume, given all its `records`. Its head comes last, and says that it is whole.
    pub async fn seal(
        archive: &Archive,
        number: u64,
        records: BTreeMap<u64, Keys>,
        is_rebuilt: bool,
    ) -> Result<Self, ArchiveError> {
        let (first, last) =
            records.values().next().zip(records.keys().last()).expect("it has some");
        let settles = *first.settles.start()..=*last;
        let entries = compute(records.values().map(|it| 8 * it.sorted.len()).sum(), move || {
            let of = |(&slot, keys): (_, &Keys)| {
                Vec::from_iter(keys.sorted.iter().map(|&it| [it, slot]))
            };
            let mut entries: Vec<_> = records.iter().flat_map(of).collect();
            entries.sort_unstable();
            entries
        });
        let entries = entries.await;
        let pages: Vec<_> = entries.chunks(PAGE_ENTRIES).collect();
        let write = async |page: usize| {
            archive.put_index(number, &page.to_string(), pages[page].as_flattened()).await
        };
        // A few at a time, so that the writes of puts do not queue behind thousands of pages.
        stream::iter(0..pages.len()).map(write).buffered(8).try_collect::<()>().await?;
        let first_keys: Vec<_> = pages.iter().map(|page| page[0][0]).collect();
        let head = [&[*settles.start(), *settles.end()], &first_keys[..]].concat();
        // Its pages have the late records now, so a name that is damaged can be dropped.
        let late = read_late(archive, number, true).await?.concat();
        let earlier = archive.index(number, "head").await;
        archive.put_index(number, "head", &head).await?;
        if earlier.as_ref() != Ok(&head) && (is_rebuilt || earlier != Err(ArchiveError::Missing)) {
            archive.revise().await?;
        }
        Ok(Self { number, settles, first_keys, late, revision: None })
    }

    /// Reads the head of a volume that some gateway has sealed. The index has had this `revision`.
    pub async fn load(archive: &Archive, number: u64, revision: u64) -> Result<Self, ArchiveError> {
        match &archive.index(number, "head").await?[..] {
            [first, last, keys @ ..] if first <= last => {
                let late = read_late(archive, number, false).await?.concat();
                let (settles, revision) = (*first..=*last, Some(revision));
                Ok(Self { number, settles, first_keys: keys.to_vec(), late, revision })
            }
            _ => Err(ArchiveError::Damaged),
        }
    }

    /// Names `slot` as late if the volume `number` is sealed. It must come before the slot's record is written.
    pub async fn note_late(archive: &Archive, number: u64, slot: u64) -> Result<(), ArchiveError> {
        let note = async {
            archive.insist(|| archive.index(number, "head")).await?;
            // Each part is written once, so no gateway overwrites a name that another has just added.
            loop {
                let parts = read_late(archive, number, false).await?;
                if parts.concat().contains(&slot)
                    || archive.put_index_once(number, &late_part(parts.len()), slot).await?
                {
                    return Ok(());
                }
            }
        };
        match note.await {
            Err(ArchiveError::Missing) => Ok(()),
            Err(error @ ArchiveError::Unreachable) => Err(error),
            // A volume that cannot be loaded is made from the records.
            _ => archive.revise().await.map(drop),
        }
    }

    /// The slots of this volume that may list `digest`.
    pub async fn search(
        &self,
        archive: &Archive,
        digest: Digest,
    ) -> Result<Vec<u64>, ArchiveError> {
        Ok([self.late.clone(), self.search_pages(archive, digest).await?].concat())
    }

    /// Whether its pages have all that `record` lists.
    pub async fn has_keys_of(
        &self,
        archive: &Archive,
        record: &Record,
    ) -> Result<bool, ArchiveError> {
        for (digest, _) in Vec::from_iter(record.blob.iter().flat_map(|blob| blob.table.entries()))
        {
            if !self.search_pages(archive, digest).await?.contains(&record.slot()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Reads all of it back, with a `pause` after each page, and names again the late slots that were lost.
    /// Gives the volume as it was read.
    pub async fn check(&self, archive: &Archive, pause: Duration) -> Result<Self, ArchiveError> {
        let revision = archive.revision().await?;
        let mut stored = archive.insist(|| Self::load(archive, self.number, revision)).await?;
        for &slot in &self.late {
            if !stored.late.contains(&slot) {
                Self::note_late(archive, self.number, slot).await?;
                stored.late.push(slot);
            }
        }
        for page in 0..stored.first_keys.len() {
            archive.insist(|| stored.page(archive, page)).await?;
            sleep(pause).await;
        }
        Ok(stored)
    }

    async fn search_pages(
        &self,
        archive: &Archive,
        digest: Digest,
    ) -> Result<Vec<u64>, ArchiveError> {
        let (key, mut slots) = (key(digest), Vec::new());
        // A key that many slots list may run on over several pages.
        let first = self.first_keys.partition_point(|it| *it < key).saturating_sub(1);
        for page in first..self.first_keys.partition_point(|it| *it <= key) {
            let words = self.page(archive, page).await?;
            let entries = words.as_chunks().0.iter();
            slots.extend(entries.filter(|[listed, _]| *listed == key).map(|[_, slot]| slot));
        }
        Ok(slots)
    }

    /// Reads a page, which counts as damaged if the volume has since been sealed with other keys.
    async fn page(&self, archive: &Archive, page: usize) -> Result<Vec<u64>, ArchiveError> {
        let words = archive.index(self.number, &page.to_string()).await?;
        (words.first() == self.first_keys.get(page)).then_some(words).ok_or(ArchiveError::Damaged)
    }
}

/// The parts that name a volume's late slots. If it `empties` those that are damaged, they are no error.
async fn read_late(
    archive: &Archive,
    volume: u64,
    empties: bool,
) -> Result<Vec<Vec<u64>>, ArchiveError> {
    let mut parts = Vec::new();
    loop {
        let name = late_part(parts.len());
        match archive.insist(|| archive.index(volume, &name)).await {
            Err(ArchiveError::Missing) => return Ok(parts),
            Err(ArchiveError::Damaged | ArchiveError::Unreadable) if empties => {
                archive.put_index(volume, &name, &[]).await?;
                parts.push(Vec::new());
            }
            slots => parts.push(slots?),
        }
    }
}

fn late_part(number: usize) -> String {
    if number == 0 { "late".into() } else { format!("late-{number}") }
}
