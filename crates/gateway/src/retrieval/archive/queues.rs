//! The objects of a gateway's mirror, which is the archive's copy of its queue of durable puts.
//!
//! | Object | Content |
//! |---|---|
//! | `queues/KEY/cells` | a number above that of every cell in use |
//! | `queues/KEY/CELL` | the length and the name of a file in `data_dir`, or nothing if the cell is free |
//! | `queues/KEY/CELL-PART` | a part of that file, or nothing |

use bytes::Bytes;
use futures_util::TryStreamExt;
use larkspur_wire::PublicKey;

use super::{Archive, ArchiveError, Result};

/// The length of each part of a file but the last.
pub(crate) const PART_BYTES: usize = 512 << 10;

/// Says which file a cell has.
pub(crate) struct Label {
    pub file: String,
    pub length: usize,
}

/// The mirror of the gateway with one key.
pub(crate) struct Queue<'a> {
    archive: &'a Archive,
    folder: String,
}

impl Archive {
    pub(crate) fn queue(&self, key: PublicKey) -> Queue<'_> {
        Queue { archive: self, folder: format!("queues/{}", hex::encode(key.0)) }
    }
}

/// An object that cannot be read stays an error, since the store may still have it.
fn empty_if_lost(content: Result<Bytes>) -> Result<Bytes> {
    match content {
        Err(ArchiveError::Missing | ArchiveError::Damaged) => Ok(Bytes::new()),
        content => content,
    }
}

impl Queue<'_> {
    /// A number above that of every cell in use. If its object is damaged, a listing tells.
    pub async fn cells(&self) -> Result<u64> {
        let (archive, name) = (self.archive, format!("{}/cells", self.folder));
        match archive.insist(|| archive.decode(&name, |input| input.u64())).await {
            Err(ArchiveError::Missing) => Ok(0),
            Err(ArchiveError::Damaged | ArchiveError::Unreadable) => {
                let cells = archive.slots_in(&self.folder);
                cells.try_fold(0, async |count, cell| Ok(count.max(cell + 1))).await
            }
            count => count,
        }
    }

    pub async fn put_cells(&self, count: u64) -> Result<()> {
        self.archive.write(&format!("{}/cells", self.folder), &count.to_le_bytes()).await
    }

    pub fn label_name(&self, cell: u64) -> String {
        format!("{}/{cell}", self.folder)
    }

    pub fn part_name(&self, cell: u64, part: usize) -> String {
        format!("{}/{cell}-{part}", self.folder)
    }

    /// Whether the label of `cell` is lost or damaged, or with no cell their count.
    pub async fn lacks(&self, cell: Option<u64>) -> Result<bool> {
        let name = cell.map_or("cells".into(), |cell| cell.to_string());
        let name = format!("{}/{name}", self.folder);
        Ok(self.archive.if_there(|| self.archive.read(&name)).await?.is_none())
    }

    /// The label of `cell`, unless that is free or lost.
    pub async fn label(&self, cell: u64) -> Result<Option<Label>> {
        let name = self.label_name(cell);
        let content = empty_if_lost(self.archive.insist(|| self.archive.read(&name)).await)?;
        Ok(str::from_utf8(&content).ok().and_then(|text| {
            let (length, file) = text.split_once(' ')?;
            Some(Label { file: file.into(), length: length.parse().ok()? })
        }))
    }

    /// Tells whether it took one try. Otherwise the write may yet happen again.
    pub async fn put_label(&self, cell: u64, label: Option<&Label>) -> Result<bool> {
        let text = label.map(|label| format!("{} {}", label.length, label.file));
        self.archive.replace(&self.label_name(cell), text.unwrap_or_default().as_bytes()).await
    }

    /// A part of the file in `cell`, which is empty if it is lost.
    pub async fn part(&self, cell: u64, part: usize) -> Result<Bytes> {
        let name = self.part_name(cell, part);
        empty_if_lost(self.archive.insist(|| self.archive.read_sized(&name, PART_BYTES)).await)
    }

    /// Tells whether it took one try.
    pub async fn put_part(&self, cell: u64, part: usize, bytes: &[u8]) -> Result<bool> {
        self.archive.replace(&self.part_name(cell, part), bytes).await
    }
}
