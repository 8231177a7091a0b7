//! The namespace by which the chain's tables name an archive's own puts.
//!
//! A restore can take away every local trace of a put, but not its listing. So a put that asks for no
//! namespace is offered in one that is named after the archive's identity. Only builders see that
//! name: IDs, statuses and repeats still treat the put as having none.

use larkspur_rollup::bundle::{ENTRY_BYTES, payload_bytes_max};
use larkspur_rollup::namespace::Namespace;

/// An archive, as the chain's tables name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Own {
    /// The number that tells the archive from all others.
    pub identity: u64,
    pub(super) capacity: usize,
}

impl Own {
    /// The namespace in which to offer a payload of `payload_bytes`, whose put has `asked` for one or not.
    pub fn namespace_for(
        self,
        asked: Option<Namespace>,
        payload_bytes: usize,
    ) -> Option<Namespace> {
        asked
            .or(has_room_for_marker(self.capacity, payload_bytes)
                .then(|| namespace_of(self.identity)))
    }
}

pub(super) fn namespace_of(identity: u64) -> Namespace {
    format!("archive-{identity:016x}").parse().expect("it is short and plain")
}

/// Whether a payload can be in a namespace. The longest ones leave no room for the entry that names it.
pub(super) fn has_room_for_marker(capacity: usize, payload_bytes: usize) -> bool {
    payload_bytes + ENTRY_BYTES <= payload_bytes_max(capacity)
}
