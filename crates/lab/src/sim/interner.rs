//! One copy in memory of each manifest, however many nodes hold it.
//!
//! The manifests of 10,000 nodes come to 0.5 GB a slot, so on their way back from the disk they are
//! swapped for an equal one that is shared. Lines are shared by the [memo](larkspur_grid::memo).

use std::sync::{Arc, Mutex, Weak};

use larkspur_grid::Manifest;
use larkspur_protocol::DiskReply;
use larkspur_wire::HeaderId;
use rustc_hash::FxHashMap;

use super::lock;

/// Interns manifests. It holds weak references, and so keeps none of them alive.
#[derive(Default)]
pub(super) struct Interner(Mutex<FxHashMap<HeaderId, Weak<Manifest>>>);

impl Interner {
    /// Swaps the manifest in `reply`, if it has one, for the shared copy.
    pub(super) fn share(&self, reply: &mut DiskReply) {
        let (DiskReply::CustodySaved { custody, .. }
        | DiskReply::CustodyLoaded { result: Ok(custody), .. }
        | DiskReply::HeldBandLoaded { result: Ok(custody), .. }
        | DiskReply::BlobLoaded { result: Ok(custody), .. }) = reply
        else {
            return;
        };
        let header = HeaderId::of(custody.manifest.context(), custody.manifest.commitment());
        let mut manifests = lock(&self.0);
        let place = manifests.entry(header).or_default();
        match place.upgrade() {
            Some(shared) => custody.manifest = shared,
            None => *place = Arc::downgrade(&custody.manifest),
        }
    }

    /// Forgets what nobody holds any more.
    pub(super) fn tidy(&self) {
        lock(&self.0).retain(|_, manifest| manifest.strong_count() > 0);
    }
}
