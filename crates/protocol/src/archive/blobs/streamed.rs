//! What the archive offers a member's stream: a place for its columns, and the downlink.
//!
//! A stream is the slot's confirmation for as long as it is on. Whoever asks for that blob joins it,
//! and a download fetches only what it has left. By itself it reports nothing but a blob that is held.

use crate::archive::Archive;
use crate::endpoint::Env;
use crate::machine::{Custody, LanePiece};

impl Archive {
    /// Notes that a stream gathers the blob of `slot`. No download runs beside it, from the slot's
    /// start until [`Archive::end_stream`] or the slot's end. A stream that has ended may begin again.
    pub fn begin_stream(&mut self, env: &mut Env, slot: u64) {
        if self.held(slot).is_none() {
            self.inventory.entries.entry(slot).and_modify(|entry| entry.is_streamed = true);
            self.blobs.confirmer.streams.insert(slot);
            self.hold_own_columns(env, slot);
            self.tick_blobs(env);
        }
    }

    /// Keeps the node's own columns of `slot` as its blob, if that is being gathered and they are half of all,
    /// as a rich validator's are. It is then a holder like any other, with parity and a handover.
    pub(in crate::archive) fn hold_own_columns(&mut self, env: &mut Env, slot: u64) {
        if (self.is_streaming(slot) || self.wants_blob(slot))
            && self.inventory.entries.get(&slot).is_some_and(|entry| !entry.is_band_a_blob)
            && let Some(own) = self.cache.own_columns(slot)
            && own.lines.len() >= env.network().side.data_columns()
        {
            cov_mark::hit!(own_columns_are_held);
            self.blobs.confirmer.drafts.add(own.clone());
            self.blobs.confirmer.write(env, &self.inventory, &self.blobs.files);
        }
    }

    /// Whether the stream of `slot` is still of use. It is not once the blob is held, a write has
    /// failed, the node keeps another header, or the slot is over.
    pub fn is_streaming(&self, slot: u64) -> bool {
        self.blobs.confirmer.streams.contains(&slot)
    }

    /// Whether a confirmation waits for the blob of `slot`, so that a count should not end its stream.
    pub fn wants_blob(&self, slot: u64) -> bool {
        self.blobs.confirmer.is_pending(slot)
    }

    /// Takes a stream's new `pieces` for the disk, and any `columns` that it has rebuilt from those so far and
    /// that have passed. [`Archive::held`] has the blob once the pieces of half of its columns are synced.
    pub fn hand_streamed(&mut self, env: &mut Env, (columns, pieces): (Custody, Vec<LanePiece>)) {
        let (slot, header) = (columns.slot(), columns.header_id());
        let entry = self.inventory.entries.get_mut(&slot);
        if entry.is_some_and(|entry| entry.claim(header)) && self.held(slot).is_none() {
            self.blobs.confirmer.drafts.add_streamed(columns, Some(pieces));
        } else {
            self.blobs.confirmer.streams.remove(&slot);
        }
        self.tick_blobs(env);
    }

    /// Notes that the stream of `slot` has stopped. A download fetches the missing columns if it is to
    /// `go_on`, or if a confirmation is asked for by the slot's end. Otherwise the rest are deleted then.
    pub fn end_stream(&mut self, env: &mut Env, slot: u64, go_on: bool) {
        if self.blobs.confirmer.streams.remove(&slot) && go_on {
            self.confirm(env, slot);
        }
        self.tick_blobs(env);
    }
}
