//! The chain's own data, waiting beside a builder: a folder with a file for each turn.
//!
//! A file's name is all of its state. `NAME.payload` is renamed `NAME.payload.turn-N.STAGE` durably
//! before it is read, so neither a restart nor a newer file of that name can be mistaken for it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use eyre::Result;

use crate::chain::Chain;
use crate::types::{Hash, Height};

/// The longest name that leaves room for a turn and a header, within a file system's 255 bytes.
const NAME_BYTES_MAX: usize = 150;

/// What has become of a file in its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The builder may or may not have it.
    Sending,
    /// The builder publishes it under this header, or not at all.
    Signed(Hash),
    /// It is in no block, and goes first in the next turn.
    Missed,
    /// No blob can take it.
    Refused,
    /// The builder's answer was lost, and the turn's block has a blob, which may hold it.
    Unsure,
}

impl Stage {
    fn name(self) -> String {
        match self {
            Self::Sending => "sending".into(),
            Self::Signed(header) => header.to_string(),
            Self::Missed => "missed".into(),
            Self::Refused => "refused".into(),
            Self::Unsure => "unsure".into(),
        }
    }

    /// The stage of this name, unless it is one in which a file stays.
    fn open(name: &str) -> Option<Self> {
        let plain = [Self::Sending, Self::Missed].into_iter().find(|stage| stage.name() == name);
        plain.or_else(|| Hash::parse(name).ok().map(Self::Signed))
    }
}

/// A file that has been taken for a turn.
pub struct Claim {
    /// The path under which it came.
    origin: PathBuf,
    slot: Height,
    stage: Stage,
}

impl Claim {
    fn parse(path: &Path) -> Option<Self> {
        let stage = Stage::open(path.extension()?.to_str()?)?;
        let turn = path.with_extension("");
        let slot = turn.extension()?.to_str()?.strip_prefix("turn-")?.parse().ok()?;
        Some(Self { origin: turn.with_extension(""), slot: Height(slot), stage })
    }

    /// Where the file is now.
    pub fn path(&self) -> PathBuf {
        self.origin.with_added_extension(format!("turn-{}.{}", self.slot, self.stage.name()))
    }

    /// Whether it is to be all of a blob, which leaves no room for rollups.
    pub fn is_whole_blob(&self) -> bool {
        is_whole_blob(&self.origin)
    }

    /// Records durably that it has reached `stage`.
    pub fn reach(self, stage: Stage) -> Result<()> {
        rename(&self.path(), &Self { stage, ..self }.path())
    }
}

/// The folder.
pub struct BlockData(PathBuf);

impl BlockData {
    pub fn new(folder: PathBuf) -> Self {
        Self(folder)
    }

    /// The file that was being sent for `slot` when the answer was lost. To repeat it is harmless.
    pub fn unanswered(&self, slot: Height) -> Result<Option<Claim>> {
        Ok(self.claims()?.find(|claim| (claim.slot, claim.stage) == (slot, Stage::Sending)))
    }

    /// Whether the next file is a whole blob.
    pub fn has_blob_next(&self) -> bool {
        matches!(self.next(), Ok(Some((_, origin))) if is_whole_blob(&origin))
    }

    /// The path and the origin of the next file: one that has missed a turn, or else the first by name.
    /// There is none while an earlier one's turn is undecided.
    fn next(&self) -> Result<Option<(PathBuf, PathBuf)>> {
        let has_room = |path: &PathBuf| {
            let has_room = path.file_name().is_some_and(|name| name.len() <= NAME_BYTES_MAX);
            if !has_room {
                tracing::error!("{path:?} is passed over: a name may have {NAME_BYTES_MAX} bytes");
            }
            has_room
        };
        let is_waiting = |path: &PathBuf| {
            path.is_file() && path.extension().is_some_and(|end| end == "blob" || end == "payload")
        };
        Ok(match self.claims()?.min_by_key(|claim| claim.stage == Stage::Missed) {
            Some(claim) => (claim.stage == Stage::Missed).then(|| (claim.path(), claim.origin)),
            None => self
                .paths()?
                .into_iter()
                .filter(is_waiting)
                .filter(has_room)
                .min()
                .map(|path| (path.clone(), path)),
        })
    }

    /// Takes the next file for `slot`.
    pub fn claim(&self, slot: Height) -> Result<Option<Claim>> {
        let Some((path, origin)) = self.next()? else { return Ok(None) };
        let claim = Claim { origin, slot, stage: Stage::Sending };
        rename(&path, &claim.path())?;
        Ok(Some(claim))
    }

    /// Renames each file whose turn is decided: after its block, if that has its header.
    pub fn settle(&self, chain: &Chain) -> Result<()> {
        for claim in self.claims()?.filter(|claim| claim.stage != Stage::Missed) {
            let Some(block) = chain.block(claim.slot) else { continue };
            match (claim.stage, &block.blob) {
                (Stage::Signed(header), Some(blob)) if blob.header == header => {
                    let published = claim.origin.with_extension(format!("in-block-{}", claim.slot));
                    rename(&claim.path(), &published)?;
                }
                (Stage::Sending, Some(_)) => {
                    tracing::error!("{:?} may or may not be in block {}", claim.origin, claim.slot);
                    claim.reach(Stage::Unsure)?;
                }
                _ => claim.reach(Stage::Missed)?,
            }
        }
        Ok(())
    }

    fn paths(&self) -> Result<Vec<PathBuf>> {
        fs::read_dir(&self.0)?.map(|entry| Ok(entry?.path())).collect()
    }

    fn claims(&self) -> Result<impl Iterator<Item = Claim>> {
        Ok(self.paths()?.into_iter().filter_map(|path| Claim::parse(&path)))
    }
}

fn is_whole_blob(origin: &Path) -> bool {
    origin.extension().is_some_and(|end| end == "blob")
}

/// Renames a file within its folder, and returns once that is on disk.
fn rename(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to)?;
    Ok(File::open(to.with_file_name("."))?.sync_all()?)
}
