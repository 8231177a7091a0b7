//! One copy in memory of each line and manifest, however many nodes hold it.
//!
//! Every node decodes and checks its own lines, for real. But 10,000 nodes' lines come to 17 GB a
//! slot, and the grid to 0.3 GB, so on their way back from the disk they are swapped for equal
//! ones that are shared.

use std::hash::Hash;
use std::sync::{Arc, Mutex, Weak};

use larkspur_grid::{Line, LineId, Manifest};
use larkspur_protocol::DiskReply;
use larkspur_wire::HeaderId;
use rustc_hash::FxHashMap;

use super::lock;

/// Interns lines and manifests. It holds weak references, and so keeps none of them alive.
#[derive(Default)]
pub(super) struct Interner {
    manifests: Mutex<FxHashMap<HeaderId, Weak<Manifest>>>,
    /// The shared lines, by their roots.
    lines: Mutex<FxHashMap<(LineId, larkspur_grid::Hash), Weak<Line>>>,
}

impl Interner {
    /// Swaps whatever custody is in `reply` for the shared copies.
    pub(super) fn share(&self, reply: &mut DiskReply) {
        let (DiskReply::CustodySaved { custody, .. }
        | DiskReply::CustodyLoaded { result: Ok(custody), .. }
        | DiskReply::HeldBandLoaded { result: Ok(custody), .. }
        | DiskReply::BlobLoaded { result: Ok(custody), .. }) = reply
        else {
            return;
        };
        let header = HeaderId::of(custody.manifest.context(), custody.manifest.commitment());
        custody.manifest = shared(&self.manifests, header, &custody.manifest);
        for line in &mut custody.lines {
            *line = shared(&self.lines, (line.id(), line.root()), line);
        }
    }

    /// Forgets what nobody holds any more.
    pub(super) fn tidy(&self) {
        lock(&self.manifests).retain(|_, manifest| manifest.strong_count() > 0);
        lock(&self.lines).retain(|_, line| line.strong_count() > 0);
    }
}

fn shared<K: Hash + Eq, T>(
    interner: &Mutex<FxHashMap<K, Weak<T>>>,
    key: K,
    own: &Arc<T>,
) -> Arc<T> {
    let mut interner = lock(interner);
    let place = interner.entry(key).or_default();
    place.upgrade().unwrap_or_else(|| {
        *place = Arc::downgrade(own);
        own.clone()
    })
}
