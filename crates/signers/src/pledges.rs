//! What a signer has signed, on disk, so that it never signs a rival.
//!
//! A pledge is the name of an empty file, `KIND-NUMBER-VALUE`, so no crash can tear one.
//! Invariant: [`Pledges::make`] succeeds for one value of a number at most, and only once that is durable.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use larkspur_store::Folder;

/// How many pledges of a kind are kept. That is more slots than any chain keeps in custody.
pub(crate) const KEPT: usize = 8192;

/// Why something must not be signed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("it has signed another, so its consensus client has contradicted itself")]
    Rival,
    #[error("it no longer remembers what it signed that long ago")]
    Forgotten,
    #[error("it cannot write down what it signs: {0}")]
    Disk(#[from] io::Error),
}

/// The pledges of one kind, by slot or by term.
pub(crate) struct Pledges {
    folder: Arc<dyn Folder>,
    kind: &'static str,
    made: BTreeMap<u64, Pledge>,
}

struct Pledge {
    value: Vec<u8>,
    /// One that was only found may be an earlier run's, which was killed before its sync.
    is_synced: bool,
}

impl Pledges {
    pub fn open(folder: Arc<dyn Folder>, kind: &'static str) -> io::Result<Self> {
        let parse = |name: &String| {
            let (number, value) = name.strip_prefix(kind)?.strip_prefix('-')?.split_once('-')?;
            Some((
                number.parse().ok()?,
                Pledge { value: hex::decode(value).ok()?, is_synced: false },
            ))
        };
        Ok(Self { made: folder.list()?.iter().filter_map(parse).collect(), folder, kind })
    }

    /// The only value that may be signed for `number`, if that is settled.
    pub fn get(&self, number: u64) -> Option<&[u8]> {
        self.made.get(&number).map(|pledge| &pledge.value[..])
    }

    /// Succeeds if `value` may now be signed for `number`. This blocks.
    pub fn make(&mut self, number: u64, value: &[u8]) -> Result<(), Refusal> {
        match self.made.get(&number) {
            Some(pledge) if pledge.value != value => return Err(Refusal::Rival),
            Some(pledge) if pledge.is_synced => return Ok(()),
            None if self.made.range(number..).count() >= KEPT => return Err(Refusal::Forgotten),
            _ => {}
        }
        // A write that fails may still reach the disk, so it binds from here on.
        self.made.insert(number, Pledge { value: value.to_vec(), is_synced: false });
        self.folder.replace(&self.name(number, value), "draft", &[])?;
        self.made.insert(number, Pledge { value: value.to_vec(), is_synced: true });
        while self.made.len() > KEPT
            && let Some((oldest, pledge)) = self.made.pop_first()
        {
            self.folder.remove(&self.name(oldest, &pledge.value))?;
        }
        Ok(())
    }

    fn name(&self, number: u64, value: &[u8]) -> String {
        format!("{}-{number}-{}", self.kind, hex::encode(value))
    }
}
