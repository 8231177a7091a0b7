//! Whether an archive's store works, and whether it is fit to hold a ledger.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;

use super::{Archive, ArchiveError, Result};
use larkspur_objects::lane::REQUESTS_MAX;

/// How many times the test of a store must see the same fault.
const TEST_WRITES: usize = 3;
/// How often a long write is tried after one has failed. A failure is reported for longer than that.
const ROOM_PROBE_EVERY: Duration = Duration::from_secs(8);
/// A write of up to this length takes no more room on a disk than the small probe does.
const BLOCK_BYTES: usize = 4000;
const NEEDS_CONDITIONS: &str =
    "the ledger needs a store that honours `If-None-Match`, or a folder that allows hard links";

impl Archive {
    /// Whether the last read failed. It says whom not to wait for, and nothing about any object.
    pub fn is_unreadable(&self) -> bool {
        self.reads.has_just_failed()
    }

    /// Whether the last read or the last write failed, or the store has been refused.
    pub fn is_failing(&self) -> bool {
        self.is_unreadable() || self.writes.has_just_failed() || self.refusal.lock().is_some()
    }

    /// The same, but reads count only if a probe's failed too. One object may be refused by itself.
    /// An archive that is [foreign](Self::is_foreign) counts too.
    pub fn is_down(&self) -> bool {
        (self.is_unreadable() && self.is_probe_unreadable.load(Ordering::Relaxed))
            || self.writes.has_just_failed()
            || self.refusal.lock().is_some()
            || self.is_foreign()
    }

    /// Whether the last listing failed. Puts and gets need none, but the checks are then incomplete.
    pub fn is_unlistable(&self) -> bool {
        self.listing_failure.lock().is_some()
    }

    /// Whether an operator should look at the store. A write that has failed counts for a while, even
    /// if others succeed. An object that cannot be read does not, since that is reported as damage.
    pub fn has_failed_lately(&self) -> bool {
        self.is_down() || self.writes.recent_failure().is_some()
    }

    /// Whether an object that can be read is sure to outlast a power cut. In a folder it is not.
    pub(in crate::retrieval) fn shows_only_durable_objects(&self) -> bool {
        self.store.is_remote()
    }

    /// Why the store cannot hold a ledger, if its [test](Self::test_store) has shown that.
    pub fn refusal(&self) -> Option<String> {
        self.refusal.lock().clone()
    }

    /// Tries a write and a read. Probes take turns among names, since they come in crowds and some
    /// stores take one write a second for each.
    pub async fn probe(&self) -> Result<()> {
        let name = format!("probes/{}", self.probes.fetch_add(1, Ordering::Relaxed) % REQUESTS_MAX);
        let written = self.write(&name, &[]).await;
        let read = self.read(&name).await;
        self.is_probe_unreadable.store(read == Err(ArchiveError::Unreachable), Ordering::Relaxed);
        // Callers pass the error on, so a probe that is missing must not pass for their own object.
        read.and(written).map_err(|_| ArchiveError::Unreachable)
    }

    /// Keeps trying a write as long as the longest that has failed. A disk that is nearly full passes the
    /// small probe, and would otherwise seem to have recovered whenever no put is waiting.
    pub(in crate::retrieval) async fn watch_room(&self) {
        loop {
            sleep(ROOM_PROBE_EVERY).await;
            let bytes = self.unwritten_bytes.load(Ordering::Relaxed);
            if bytes > BLOCK_BYTES && self.write("probes/long", &vec![0; bytes]).await.is_ok() {
                _ = self.write("probes/long", &[]).await;
            }
        }
    }

    /// Notes whether a write of so many `bytes` has failed, or has written them.
    pub(super) fn note_room(&self, bytes: usize, is_written: Option<bool>) {
        let update = |unwritten: usize| match is_written {
            None => Some(unwritten.max(bytes)),
            Some(is_written) => (is_written && bytes >= unwritten).then_some(0),
        };
        _ = self.unwritten_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, update);
    }

    /// Succeeds once the store has refused to replace an object. A store that replaces it, or that
    /// fails such writes while it takes others, is [refused](Self::refusal) until it passes.
    pub async fn test_store(&self) -> Result<()> {
        let mut has_passed = self.writes_once.lock().await;
        if *has_passed {
            return Ok(());
        }
        let (mut replaced, mut failed) = (0, 0);
        let fault = loop {
            match self.put("once", &[], false).await {
                Ok(false) => break None,
                Ok(true) => replaced += 1,
                Err(_) => {
                    self.probe().await?;
                    failed += 1;
                }
            }
            if replaced == TEST_WRITES {
                break Some("this one replaces an object all the same".into());
            } else if failed == TEST_WRITES {
                break Some(format!("this one says: {}", self.cause()));
            }
        };
        let refusal = fault.map(|fault: String| format!("{NEEDS_CONDITIONS}, but {fault}"));
        match (std::mem::replace(&mut *self.refusal.lock(), refusal.clone()), refusal) {
            (_, None) => *has_passed = true,
            (None, Some(error)) => tracing::error!(error, "the archive's store is refused"),
            (Some(_), Some(_)) => {}
        }
        has_passed.then_some(()).ok_or(ArchiveError::Unreachable)
    }

    /// Has the store tested anew whenever it replaces an object. A proxy or a provider can change.
    pub(in crate::retrieval) async fn watch_conditions(&self) {
        loop {
            sleep(self.network.timing.slot()).await;
            if !self.is_failing() && self.put("once", &[], false).await == Ok(true) {
                *self.writes_once.lock().await = false;
            }
        }
    }

    /// What an operator should be told of `error`.
    pub fn explain(&self, error: ArchiveError) -> String {
        match error {
            ArchiveError::Unreachable => self.refusal().unwrap_or_else(|| self.cause()),
            error => error.to_string(),
        }
    }

    /// What the store said of the latest failure.
    pub(super) fn cause(&self) -> String {
        let listing = self.listing_failure.lock().clone();
        let cause = self.writes.recent_failure().or(self.reads.recent_failure()).or(listing);
        cause.unwrap_or_else(|| ArchiveError::Unreachable.to_string())
    }
}
