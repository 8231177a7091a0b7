//! Confirming the accepted slots that a node was down for, if it confirms every slot.
//!
//! A join lists up to an hour. As routine downloads, those slots would get only scraps of time between the live
//! ones, and end as "unconfirmed". So each keeps the link as a client's request does, but begins only while
//! no other blob is wanted.
//!
//! Invariant: a live slot's confirmation waits for one missed slot at most.

use super::confirmer::Cause;
use crate::archive::Archive;
use crate::archive::entry::Entry;
use crate::endpoint::Env;

impl Archive {
    /// Says whether the node confirms every slot, and so also those that it was down for.
    pub fn confirming_all(mut self, confirms_all: bool) -> Self {
        self.blobs.confirms_all = confirms_all;
        self
    }

    /// Sets out to confirm the newest accepted slot that this run has missed, if the link is free.
    pub(in crate::archive) fn confirm_missed(&mut self, env: &mut Env) {
        // Peers serve no node that is in none of their sets.
        if !self.blobs.confirms_all
            || self.blobs.files.is_unlisted
            || !env.registry().is_validator(env.me().validator)
        {
            return;
        }
        let (earliest, entries) = (self.inventory.custody_from(env.now()), &self.inventory.entries);
        let is_wanted = |entry: &Entry| {
            entry.header.is_some() && self.blobs.confirmer.is_pending(entry.info.slot)
        };
        let is_missed = |entry: &&Entry| {
            entry.accepted().is_some()
                && !entry.was_to_be_confirmed
                && !entry.is_expired
                && entry.info.start >= earliest
                && entry.info.validators.is_version_known()
                && self.blobs.files.served(entry.info.slot).is_none()
        };
        if !entries.values().any(is_wanted)
            && let Some(entry) = entries.values().rfind(is_missed)
        {
            self.confirm_for(env, entry.info.slot, Cause::Request);
        }
    }
}
