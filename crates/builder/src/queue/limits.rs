//! How much a blob takes, and how much may wait for one.

use larkspur_rollup::bundle::{ENTRY_BYTES, PAYLOADS_MAX, PLAIN_ENTRIES_MAX, RUNS_MAX};
use larkspur_wire::{FIRST_VERSION, Network, ValidatorSet};

/// What the blob of one slot may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The length of the longest blob.
    pub bytes: usize,
    /// Whether its table may have pages. Gateways that speak only the protocol's first version find nothing in those.
    pub has_pages: bool,
}

impl Limits {
    /// Those of the slots that have these `validators`.
    pub fn new(network: &Network, validators: &ValidatorSet) -> Self {
        let has_pages = validators.version() > FIRST_VERSION;
        Self { bytes: network.capacity_with(validators), has_pages }
    }

    /// Whether a table may have so many `payloads`, in so many `namespaces`.
    pub(super) fn allow(self, payloads: usize, namespaces: usize) -> bool {
        match self.has_pages {
            true => payloads <= PAYLOADS_MAX && namespaces <= RUNS_MAX,
            false => payloads + namespaces <= PLAIN_ENTRIES_MAX,
        }
    }

    /// What a payload of `bytes` counts as when a blob is shared out. An entry in the table is scarce
    /// too, so the smallest payload costs an entry's share of the blob.
    pub(super) fn cost(self, bytes: usize) -> usize {
        let entries = if self.has_pages { PAYLOADS_MAX } else { PLAIN_ENTRIES_MAX };
        (ENTRY_BYTES + bytes).clamp(self.bytes / entries, self.bytes)
    }
}
