//! The uploads that each client has for one builder, and which of them give way to others'.
//!
//! Connections share a full link equally, so a client with many uploads would have nearly all of it.
//! An upload's *depth* is the bytes that its client already had here when it came. A deep upload
//! does not begin until other clients' shallow ones have ended.
//!
//! Invariants:
//! - An upload waits only for shallower ones, so some upload always runs.
//! - None waits here for longer than [`GATHERING`] and a slot's notice together.

use std::collections::HashSet;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

/// How long a deep upload waits for others to come. The puts that a blob has left out are all
/// offered again at once, and reach the new builder in any order.
const GATHERING: Duration = Duration::from_millis(500);

/// The uploads to one builder that are waiting or running.
pub(super) struct Backlogs {
    /// The length of the longest short upload.
    window: usize,
    /// The bytes that the wide lane carries at a time.
    width: usize,
    /// How long before its start a slot is announced, which is all the time that an upload has.
    notice: Duration,
    /// In order of arrival.
    uploads: Mutex<Vec<Upload>>,
}

#[derive(Clone)]
struct Upload {
    client: u64,
    bytes: usize,
    depth: usize,
    came: Instant,
    /// Closed when the upload ends, or is given up.
    end: watch::Receiver<()>,
}

impl Backlogs {
    pub fn new(window: usize, width: usize, notice: Duration) -> Self {
        Self { window, width, notice, uploads: Mutex::default() }
    }

    /// Adds an upload, and waits while it must give way. It counts until the result is dropped.
    pub async fn join(&self, client: u64, bytes: usize) -> watch::Sender<()> {
        let ((presence, end), came) = (watch::channel(()), Instant::now());
        let depth = {
            let mut uploads = self.uploads();
            // A client's long uploads do not hold up its short ones.
            let counts = |upload: &&Upload| bytes > self.window || upload.bytes <= self.window;
            let own = uploads.iter().filter(|upload| upload.client == client);
            let depth = own.filter(counts).map(|upload| upload.bytes).sum();
            uploads.push(Upload { client, bytes, depth, came, end });
            depth
        };
        if depth < self.window {
            return presence;
        }
        sleep(GATHERING).await;
        let busy: HashSet<_> = self
            .uploads()
            .iter()
            .filter(|upload| upload.depth >= self.window)
            .map(|upload| upload.client)
            .collect();
        let goes_first = |upload: &&Upload| {
            // Beside it, busy clients share the rest of the wide lane, and half of that lane at least.
            let beside = self.width - upload.bytes.min(self.width / 2);
            let sharers = busy.len() - usize::from(busy.contains(&upload.client));
            upload.client != client
                && upload.depth + beside.div_ceil(sharers) <= depth
                && upload.came <= came + GATHERING
                && upload.came.elapsed() < self.notice
        };
        let next = || self.uploads().iter().rfind(goes_first).cloned();
        while let Some(mut other) = next() {
            _ = timeout_at(other.came + self.notice, other.end.changed()).await;
        }
        presence
    }

    /// The uploads that have not ended.
    fn uploads(&self) -> MutexGuard<'_, Vec<Upload>> {
        let mut uploads = self.uploads.lock();
        uploads.retain(|upload| upload.end.has_changed().is_ok());
        uploads
    }
}
