//! A scratch file beside the verdict log, whose sync is as much work for the disk as a verdict's.

use std::io;

use crate::{File, Folder};

/// It once held the seal. Nothing in it is read any more.
const NAME: &str = "verdicts.seal";
const ENTRY: [u8; 40] = [0; 40];
/// After how many entries the file is begun afresh. Over 64 slots it so comes round a whole number of
/// times, as the log does.
const ENTRIES_MAX: usize = 64;

/// The file and the number of its entries, while it is open for more.
#[derive(Default)]
pub(crate) struct Probe(Option<(Box<dyn File>, usize)>);

impl Probe {
    /// Appends an entry, and syncs it.
    pub fn sync(&mut self, folder: &dyn Folder) -> io::Result<()> {
        let (mut file, entries) = match self.0.take() {
            Some((file, entries)) if entries < ENTRIES_MAX => (file, entries),
            _ => (folder.remove(NAME).and_then(|()| folder.create(NAME))?, 0),
        };
        file.append(&ENTRY).and_then(|()| file.sync())?;
        self.0 = Some((file, entries + 1));
        Ok(())
    }
}
