//! Which of others' payloads an archive keeps.

use std::collections::BTreeSet;

use larkspur_rollup::namespace::Namespace;

use super::archive::Receipt;

/// What an archive keeps of every blob, whoever put it.
#[derive(Clone, Debug, Default)]
pub struct Wanted {
    pub(super) receipts: BTreeSet<Receipt>,
    skips_audits: bool,
}

impl Wanted {
    /// All of each blob if it is to keep `everything`, and otherwise these `namespaces`.
    pub fn new(everything: bool, namespaces: &[Namespace]) -> Self {
        let receipts = match everything {
            true => [Receipt::All].into(),
            false => namespaces.iter().copied().map(Receipt::Namespace).collect(),
        };
        // An archive of everything has the bytes themselves.
        Self { receipts, skips_audits: everything }
    }

    /// The same, but unless it `audits`, nothing else of a blob is read.
    pub fn auditing(self, audits: bool) -> Self {
        Self { skips_audits: self.skips_audits || !audits, ..self }
    }

    pub(super) fn needs_audits(&self) -> bool {
        !self.skips_audits
    }

    pub(super) fn is_covered_by(&self, receipts: &BTreeSet<Receipt>) -> bool {
        receipts.contains(&Receipt::All) || self.receipts.is_subset(receipts)
    }
}

impl From<bool> for Wanted {
    fn from(everything: bool) -> Self {
        Self::new(everything, &[])
    }
}
