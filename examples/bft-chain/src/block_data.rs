//! The chain's own data, waiting beside a builder: a folder with a file for each turn.

use std::fs;
use std::path::{Path, PathBuf};

use eyre::Result;

use crate::chain::Chain;
use crate::types::{Hash, Height};

/// Whether `file` is to be all of a blob, which leaves no room for rollups.
pub fn is_whole_blob(file: &Path) -> bool {
    file.extension().is_some_and(|end| end == "blob")
}

fn is_waiting(file: &Path) -> bool {
    is_whole_blob(file) || file.extension().is_some_and(|end| end == "payload")
}

/// The folder, and the file that the builder has signed a header for.
pub struct BlockData {
    folder: PathBuf,
    given: Option<(PathBuf, Height, Hash)>,
}

impl BlockData {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, given: None }
    }

    /// The first by name of the files that wait.
    pub fn next(&self) -> Result<Option<PathBuf>> {
        let paths = fs::read_dir(&self.folder)?.filter_map(|entry| Some(entry.ok()?.path()));
        Ok(paths.filter(|path| is_waiting(path)).min())
    }

    /// Notes that the builder will publish `file` in `slot`, under `header`.
    pub fn given(&mut self, file: PathBuf, slot: Height, header: Hash) {
        self.given = Some((file, slot, header));
    }

    /// Renames the given file after its block, once that is final with its header. If the block has
    /// none or another, the file waits for the builder's next turn.
    pub fn settle(&mut self, chain: &Chain) -> Result<()> {
        if let Some((file, slot, header)) =
            self.given.take_if(|given| chain.block(given.1).is_some())
            && chain.block(slot).and_then(|block| Some(block.blob.as_ref()?.header)) == Some(header)
        {
            fs::rename(&file, file.with_extension(format!("in-block-{slot}")))?;
        }
        Ok(())
    }
}
