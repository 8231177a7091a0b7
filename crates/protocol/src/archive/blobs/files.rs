//! The whole blobs on the disk: listing them, reading them back, and fetching again what is lost.
//!
//! A blob is one of its slot's files, like the bands. It is listed once a slot and read back in its
//! turn, so no single failure or late announcement hides it, and no damage stays unseen.
//!
//! Invariants:
//! - The blob that counts as held is under the slot's one header.
//! - This run has written it or read it back. An earlier one may have found it damaged, on a disk that
//!   took no note of that.

use larkspur_wire::{Band, HeaderId};

use super::confirmer::Cause;
use crate::archive::Archive;
use crate::archive::blob_files::BlobFile;
use crate::archive::serve::Shelf;
use crate::endpoint::Env;
use crate::machine::{BlobLabel, Custody, DiskError, DiskRequest, EventKind};
use crate::tuning::archive::RETRY_MAX;
use crate::tuning::blobs::FAILED_READS_MAX;

impl Archive {
    /// Asks the disk which blobs it has, unless it has yet to say.
    pub(in crate::archive) fn list_blobs(&mut self, env: &mut Env) {
        if !std::mem::replace(&mut self.blobs.files.is_listing, true) {
            env.use_disk(DiskRequest::ListBlobs);
        }
    }

    /// Takes a listing of the disk's blobs, which is in the order of their slots.
    pub(in crate::archive) fn blobs_listed(
        &mut self,
        env: &mut Env,
        listed: &Result<Vec<(u64, Option<BlobLabel>)>, DiskError>,
    ) {
        self.blobs.files.is_listing = false;
        self.blobs.files.take_turns(self.inventory.timing);
        let Ok(listed) = listed else { return };
        let is_gone = |slot: &u64| listed.binary_search_by_key(slot, |it| it.0).is_err();
        for slot in self.blobs.files.slots().filter(is_gone).collect::<Vec<_>>() {
            self.blob_is_lost(env, slot);
        }
        for &(slot, label) in listed {
            let (files, header) = (&mut self.blobs.files, label.map(|it| it.header));
            if let (None | Some(BlobFile::Unread), Some(label)) = (files.files.get(&slot), label) {
                files.unmatched.insert(slot, label.commitment);
            }
            match (files.files.get(&slot), header) {
                (None | Some(BlobFile::Unread), Some(header)) => {
                    let is_checked = false;
                    let file =
                        BlobFile::Sound { header, is_checked, failed_reads: 0, is_spread: false };
                    files.files.insert(slot, file);
                    if self.blobs.confirmer.is_pending(slot) {
                        files.check_soon(slot);
                    }
                    self.keep_blob_to_header(env, slot);
                }
                (None, None) => {
                    files.files.insert(slot, BlobFile::Unread);
                    files.doubted.insert(slot);
                }
                (Some(BlobFile::Sound { failed_reads: 0, .. }), None) => files.scrub_first(slot),
                _ => {}
            }
        }
        if std::mem::take(&mut self.blobs.files.is_unlisted) {
            self.blobs.files.take_turns(self.inventory.timing);
        }
        self.review_soon(env);
    }

    /// Notes that the blob of `header` has been written or read whole, and tells the client.
    pub(super) fn blob_is_sound(&mut self, env: &mut Env, slot: u64, header: HeaderId) {
        let file = BlobFile::Sound { header, is_checked: true, failed_reads: 0, is_spread: false };
        self.blobs.files.files.insert(slot, file);
        self.blobs.files.doubted.remove(&slot);
        self.keep_blob_to_header(env, slot);
        let outcome = || EventKind::Confirmed(header);
        if self.held(slot).is_some() && !self.blobs.confirmer.end(env, slot, outcome()) {
            env.note(slot, outcome());
        }
    }

    /// Makes the blob of `slot` and the slot's header agree. The chain's word goes first, and then
    /// the blob, which is worth more than a band.
    pub(in crate::archive) fn keep_blob_to_header(&mut self, env: &mut Env, slot: u64) {
        let entry = self.inventory.entries.get_mut(&slot);
        let Some((entry, header)) = entry.zip(self.blobs.files.served(slot)) else { return };
        let unmatched = self.blobs.files.unmatched.remove(&slot);
        let is_foreign =
            unmatched.is_some_and(|it| HeaderId::of(&entry.context(env), &it) != header);
        if is_foreign {
            // A damaged label looks the same. The load tells them apart, and mends that.
            self.blobs.files.doubted.insert(slot);
        }
        if is_foreign || entry.accepted().is_some_and(|accepted| accepted != header) {
            self.blobs.files.files.insert(slot, BlobFile::Lost);
            self.fetch_blob_again(env, slot);
        } else if entry.switch_to(header) {
            self.drop_rivals(slot, header);
        }
    }

    fn blob_is_lost(&mut self, env: &mut Env, slot: u64) {
        let files = &mut self.blobs.files;
        files.doubted.remove(&slot);
        if !self.inventory.entries.contains_key(&slot) {
            files.files.remove(&slot);
            files.mended_at.remove(&slot);
            files.unmatched.remove(&slot);
            return;
        }
        if files.files.insert(slot, BlobFile::Lost) != Some(BlobFile::Lost) {
            files.mended_at.remove(&slot);
            env.note(slot, EventKind::CustodyDamaged);
        }
        self.fetch_blob_again(env, slot);
    }

    /// Starts a confirmation, whose events tell the client too, unless one has been tried lately.
    fn fetch_blob_again(&mut self, env: &mut Env, slot: u64) {
        let (now, mended_at) = (env.now(), &mut self.blobs.files.mended_at);
        if mended_at.get(&slot).is_none_or(|&at| now >= at + RETRY_MAX)
            && let Some(entry) = self.inventory.entries.get(&slot)
        {
            mended_at.insert(slot, now);
            self.blobs.confirmer.add(env, &entry.info, Cause::Need);
        }
    }

    /// Takes the disk's answer to the load of a whole blob, and gives the blob if it is sound.
    pub(super) fn blob_read<'a>(
        &mut self,
        env: &mut Env,
        slot: u64,
        read: &'a Result<Custody, DiskError>,
    ) -> Option<&'a Custody> {
        self.blobs.files.doubted.remove(&slot);
        let blob = self.sound_part(env, slot, read)?;
        let header = blob.header_id();
        match self.blobs.files.files.get_mut(&slot) {
            Some(BlobFile::Sound {
                header: known,
                is_checked: true,
                failed_reads: failed @ ..FAILED_READS_MAX,
                ..
            }) if *known == header => {
                *failed = 0;
            }
            _ => self.blob_is_sound(env, slot, header),
        }
        (self.held(slot) == Some(header)).then_some(blob)
    }

    /// Takes the disk's answer to the load of one band of a blob.
    pub(in crate::archive) fn held_band_loaded(
        &mut self,
        env: &mut Env,
        (slot, band): (u64, Band),
        read: &Result<Custody, DiskError>,
    ) {
        self.loading_since = None;
        self.scheduler.loaded(env.now(), slot, Shelf::Held(band));
        if let Some(columns) = self.sound_part(env, slot, read)
            && let Some(BlobFile::Sound { header, is_spread, .. }) =
                self.blobs.files.files.get_mut(&slot)
            && *header == columns.header_id()
        {
            *is_spread = true;
            self.cache.put(env.now(), Shelf::Held(band), columns.clone());
        }
    }

    /// What has been `read` of the blob of `slot`, if the builder has signed it. A blob that is
    /// damaged or gone, or that keeps failing to be read, is fetched again.
    fn sound_part<'a>(
        &mut self,
        env: &mut Env,
        slot: u64,
        read: &'a Result<Custody, DiskError>,
    ) -> Option<&'a Custody> {
        self.review_soon(env);
        let (entry, files) = (self.inventory.entries.get(&slot)?, &mut self.blobs.files);
        match (read, files.files.get_mut(&slot)?) {
            (Ok(part), _) if entry.is_signed(env, &part.header) => return Some(part),
            (Err(DiskError::Failed(_)), BlobFile::Sound { failed_reads, .. }) => {
                *failed_reads = failed_reads.saturating_add(1);
                let failed_reads = *failed_reads;
                if failed_reads <= FAILED_READS_MAX {
                    files.scrub_first(slot);
                    files.mended_at.remove(&slot);
                }
                if failed_reads >= FAILED_READS_MAX {
                    self.fetch_blob_again(env, slot);
                }
            }
            // The listing has failed to read it already.
            (Err(DiskError::Failed(_)), BlobFile::Unread) => self.fetch_blob_again(env, slot),
            (Err(DiskError::Failed(_) | DiskError::Hung), _) => {}
            _ => self.blob_is_lost(env, slot),
        }
        None
    }
}
