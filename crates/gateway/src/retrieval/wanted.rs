//! Which of others' payloads an archive keeps.

use std::collections::BTreeSet;

use larkspur_rollup::namespace::Namespace;

use super::archive::Receipt;

/// What an archive keeps of every blob, whoever put it.
#[derive(Clone, Debug, Default)]
pub struct Wanted(pub(super) BTreeSet<Receipt>);

impl Wanted {
    /// All of each blob if it is to keep `everything`, and otherwise these `namespaces`.
    pub fn new(everything: bool, namespaces: &[Namespace]) -> Self {
        match everything {
            true => Self([Receipt::All].into()),
            false => Self(namespaces.iter().copied().map(Receipt::Namespace).collect()),
        }
    }

    pub(super) fn is_covered_by(&self, receipts: &BTreeSet<Receipt>) -> bool {
        receipts.contains(&Receipt::All) || self.0.is_subset(receipts)
    }
}

impl From<bool> for Wanted {
    fn from(everything: bool) -> Self {
        Self::new(everything, &[])
    }
}
