//! Which puts a gateway takes on: those that it can expect to serve within a client's patience.
//!
//! The bytes that wait are [rationed](larkspur_http::ration) among clients, and the excess is
//! refused at once. A put that has been taken on is never dropped for another.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use larkspur_http::Party;
use larkspur_http::ration::{Claim, Ration};
use larkspur_rollup::bundle::{ENTRY_BYTES, PLAIN_ENTRIES_MAX};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::memory::Memory;
use super::quota::Quota;
use super::refusal::PutRefusal;
use super::store_pace::StorePace;

/// After so many slots without a confirmation, besides the time that the chain takes to decide, a queue
/// counts as stuck. It covers one failed slot.
pub(crate) const STUCK_SLOTS: u32 = 3;

/// One in so many bytes of a blob is kept for short puts, which fit beside the large ones that wait.
const RESERVE_ONE_IN: usize = 8;
/// The least that an ordinary put counts as, for the memory of its connection.
const ORDINARY_BYTES_MIN: usize = 16 << 10;
/// The least that a durable put counts as, for the memory of its job.
const DURABLE_BYTES_MIN: usize = 1 << 10;

/// Whoever calls a gateway.
#[derive(Clone, Debug)]
pub struct Client {
    /// The client's API key, or on an open gateway its address.
    pub party: Party,
    /// The client's name in the configuration, or on an open gateway the name that it gave.
    pub name: String,
    /// The limit on its puts.
    pub quota: Option<Arc<Quota>>,
}

/// A name for a [`Client`] that lasts across restarts. It never leaves the gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ClientId(pub u128);

impl Client {
    /// The holder of a key stays the same client under another name.
    pub(crate) fn id(&self) -> ClientId {
        let name = if matches!(self.party, Party::Key(_)) { "" } else { &self.name };
        let hash = blake3::hash(format!("{:?} {name}", self.party).as_bytes());
        ClientId(u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")))
    }
}

/// The puts that are waiting at one gateway.
#[derive(Debug)]
pub(super) struct Admission {
    /// The length of the longest blob that there is memory for.
    blob_bytes: usize,
    /// The length of a slot.
    slot: Duration,
    /// How long a put may take before the client is told to try elsewhere.
    pub patience: Duration,
    /// Builders learn which payloads share a client, and nothing else about it.
    pseudonyms: RandomState,
    bytes: Ration,
    /// When a put was last confirmed, and whether one has since waited in vain.
    progress: Mutex<(Instant, bool)>,
    /// Whether the archive's store leaves puts the time.
    pub store_pace: StorePace,
    /// Whether the consensus client's decisions come too late for puts, and later than other hosts'.
    pub is_client_late: AtomicBool,
}

impl Admission {
    pub fn new(slot: Duration, patience: Duration, memory: &Memory) -> Self {
        assert!(patience >= 2 * slot, "a put needs a slot to wait for and a slot to be in");
        // Busy clients leave the last of these blobs to a quiet one. One alone gets a third of them.
        let blobs = (patience.as_millis() / slot.as_millis() + 1) as usize;
        let reserve = memory.blob_bytes / RESERVE_ONE_IN;
        let bytes = Ration::new("puts", blobs * memory.blob_bytes + reserve, 0.5)
            .within(Some(memory.puts.clone()));
        Self {
            blob_bytes: memory.blob_bytes,
            slot,
            patience,
            pseudonyms: RandomState::new(),
            bytes,
            progress: Mutex::new((Instant::now(), false)),
            store_pace: StorePace::default(),
            is_client_late: false.into(),
        }
    }

    pub fn pseudonym(&self, client: &Client) -> u64 {
        self.pseudonym_of(client.id())
    }

    pub fn pseudonym_of(&self, client: ClientId) -> u64 {
        self.pseudonyms.hash_one(client)
    }

    /// Takes on a put of `bytes`, for as long as the result is kept.
    pub fn admit(&self, client: &Client, bytes: usize) -> Result<Claim, PutRefusal> {
        let room = self.find_room(client.id(), bytes)?;
        self.store_pace.note_taken_on(bytes.min(self.blob_bytes), self.patience);
        Ok(room)
    }

    /// Claims room for a put of `bytes`, which may never be uploaded.
    pub fn find_room(&self, client: ClientId, bytes: usize) -> Result<Claim, PutRefusal> {
        let party = Party::Client(self.pseudonym_of(client));
        // One put of each client is let in, to find out whether the trouble has ended.
        if self.progress.lock().1 && self.bytes.held(party) > 0 {
            cov_mark::hit!(gateway_is_stuck);
            return Err(PutRefusal::Stuck);
        }
        self.claim(party, bytes, ORDINARY_BYTES_MIN)
    }

    /// Takes on a durable put of `bytes`. It waits out any outage, so it has a share apart from its
    /// client's ordinary puts, and is taken on even if those are stuck.
    pub fn admit_durable(&self, client: ClientId, bytes: usize) -> Result<Claim, PutRefusal> {
        self.claim(Party::Client(!self.pseudonym_of(client)), bytes, DURABLE_BYTES_MIN)
    }

    fn claim(&self, party: Party, bytes: usize, least: usize) -> Result<Claim, PutRefusal> {
        // If only two such payloads fit a blob, each uses up half of one.
        let blob_bytes = self.blob_bytes;
        let charged =
            (ENTRY_BYTES + bytes).clamp(least.min(blob_bytes / PLAIN_ENTRIES_MAX), blob_bytes);
        let bytes = blob_bytes / (blob_bytes / charged);
        self.bytes
            .try_claim_sparing(party, bytes, blob_bytes / RESERVE_ONE_IN)
            .ok_or(PutRefusal::Overloaded)
    }

    /// Notes that the network works: a put was confirmed, or waits only because of its own length.
    pub fn note_progress(&self) {
        *self.progress.lock() = (Instant::now(), false);
    }

    /// Runs `put`, and notes whether it is confirmed or waits in vain, which it does from
    /// `stuck_after` on. A client that hangs up early has shown nothing about the network.
    pub async fn watch<T>(
        &self,
        put: impl Future<Output = Result<T, PutRefusal>>,
        stuck_after: impl Fn() -> Duration,
    ) -> Result<T, PutRefusal> {
        let (began, mut put) = (Instant::now(), std::pin::pin!(put));
        let mut pause = STUCK_SLOTS * self.slot;
        loop {
            tokio::select! {
                biased;
                outcome = &mut put => {
                    if matches!(outcome, Err(PutRefusal::Late)) {
                        self.store_pace.note_late();
                    }
                    return outcome.inspect(|_| self.note_progress());
                }
                () = sleep(pause) => pause = self.slot / 12,
            }
            let (served_at, is_stuck) = &mut *self.progress.lock();
            *is_stuck |= began.max(*served_at).elapsed() > stuck_after();
        }
    }
}

#[cfg(test)]
mod tests;
