//! What a process claims, and knows of others on one key. [`twin`](crate::twin) has the exchange.

use std::net::SocketAddr;
use std::time::Duration;

use enr::NodeId;
use hashlink::LruCache;
use larkspur_chain_view::state::NodeState;
use larkspur_grid::Hash;
use larkspur_runtime::system_time;
use larkspur_wire::{Cursor, Keys, SecretKey, Signature, Time, digest, put_address};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The pause after which a process no longer claims its key.
const CLAIM_LASTS: Duration = Duration::from_secs(8);

/// How often a node looks whether it has anything to ask.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(500);
/// How often it gives the boot nodes its addresses again.
pub(super) const REGISTER_EVERY: Duration = Duration::from_secs(300);
/// How long an address is kept after it was last given.
pub(super) const KEPT: Duration = REGISTER_EVERY.saturating_mul(2);
/// The addresses that are kept for one key: those of two processes, in both IP families.
const ADDRESSES_MAX: usize = 4;
/// The keys whose addresses a boot node keeps, in under 8 MB.
const KEYS_MAX: usize = 1 << 14;

/// What makes a request unlike any other.
pub(super) type Token = [u8; 16];

/// A process's statement that it is following a chain. Of two on one chain, the lesser goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Claim {
    pub chain: Hash,
    /// Since when it has followed without a break, by its own clock. A wrong clock only changes which
    /// process goes on, since both compare the same two numbers.
    pub since: Time,
    /// A random number that tells one process from another.
    pub run: u64,
    /// The number after the latest slot that its client has announced, or 0 before the first.
    pub next_slot: u64,
}

impl Claim {
    pub fn sign(self, key: &SecretKey, token: &Token) -> Vec<u8> {
        let numbers = [self.since.0, self.run, self.next_slot].map(u64::to_le_bytes);
        let claim = [&self.chain[..], numbers.as_flattened()].concat();
        [&claim[..], &key.sign(&signed(token, &claim)).0].concat()
    }

    /// The claim in `answer`, if `key` has signed it for `token`.
    pub fn checked(answer: &[u8], key: &SecretKey, token: &Token) -> Option<Self> {
        let (claim, signature) = answer.split_last_chunk()?;
        key.verify(&key.public(), &signed(token, claim), &Signature(*signature)).then_some(())?;
        let mut input = Cursor::new(claim);
        let (chain, since) = (input.array().ok()?, Time(input.u64().ok()?));
        Some(Self { chain, since, run: input.u64().ok()?, next_slot: input.u64().ok()? })
    }

    pub fn is_junior_to(self, other: Self) -> bool {
        other.chain == self.chain && other.run != self.run && other < self
    }

    /// Whether a process that decides no slot before `first_slot` must end. An elder that has not heard
    /// of such a slot may be one that its client has just left, and then nobody would be left to vote.
    pub fn gives_way_to(self, other: Self, first_slot: u64) -> bool {
        self.is_junior_to(other)
            && other.next_slot >= self.next_slot
            && other.next_slot > first_slot
    }
}

fn signed(token: &Token, claim: &[u8]) -> Hash {
    digest("larkspur twin v1", &[token, claim])
}

/// What a process knows of twins, its own and those of the nodes that it is a boot node to.
pub(super) struct Twins {
    pub own: NodeId,
    /// The addresses that each key's holders have given, each with when, the newest first.
    addresses: Mutex<LruCache<NodeId, Vec<(SocketAddr, Instant)>>>,
    /// This process's claim, and when it was last found to hold.
    pub claim: Mutex<Option<(Claim, Instant)>>,
}

impl Twins {
    pub fn new(own: NodeId) -> Self {
        Self { own, addresses: Mutex::new(LruCache::new(KEYS_MAX)), claim: Mutex::default() }
    }

    /// The answer to a `request` that came in a session which names `asker`, by the holder of `key`.
    pub fn answer(&self, key: &SecretKey, asker: NodeId, request: &[u8]) -> Option<Vec<u8>> {
        let (token, given) = request.split_first_chunk()?;
        self.note(asker, &decode(given));
        if asker == self.own {
            return self.claim().map(|claim| claim.sign(key, token));
        }
        Some(encode(&self.addresses_of(asker)))
    }

    pub fn note(&self, holder: NodeId, addresses: &[SocketAddr]) {
        let mut all = self.addresses.lock();
        let mut known = all.remove(&holder).unwrap_or_default();
        known.retain(|(address, _)| !addresses.contains(address));
        let new = addresses.iter().map(|&address| (address, Instant::now()));
        all.insert(holder, new.chain(known).take(ADDRESSES_MAX).collect());
    }

    pub fn addresses_of(&self, holder: NodeId) -> Vec<SocketAddr> {
        let known = self.addresses.lock().get(&holder).cloned().unwrap_or_default();
        known
            .into_iter()
            .filter(|(_, at)| at.elapsed() < KEPT)
            .map(|(address, _)| address)
            .collect()
    }

    /// This process's claim. A pause ends it, so that a standby which has taken over is the one to go on.
    pub fn claim(&self) -> Option<Claim> {
        self.claim.lock().filter(|(_, at)| at.elapsed() < CLAIM_LASTS).map(|(claim, _)| claim)
    }

    /// Keeps the claim up to date, for ever.
    pub async fn follow(&self, chain: Hash, state: &NodeState) {
        let run = rand::random();
        loop {
            let now = system_time();
            let since = self.claim().map_or(now, |claim| claim.since);
            let next = state.read(|snapshot| {
                let next =
                    snapshot.schedule.slots.keys().next_back().map_or(0, |latest| latest + 1);
                snapshot.schedule.is_current(now).then_some(next)
            });
            let claim = next.map(|next_slot| Claim { chain, since, run, next_slot });
            *self.claim.lock() = claim.map(|claim| (claim, Instant::now()));
            sleep(LOOK_EVERY).await;
        }
    }
}

pub(super) fn encode(addresses: &[SocketAddr]) -> Vec<u8> {
    let mut bytes = Vec::new();
    addresses.iter().for_each(|&address| put_address(&mut bytes, address));
    bytes
}

pub(super) fn decode(bytes: &[u8]) -> Vec<SocketAddr> {
    let mut input = Cursor::new(bytes);
    std::iter::from_fn(|| input.address().ok()).take(ADDRESSES_MAX).collect()
}
