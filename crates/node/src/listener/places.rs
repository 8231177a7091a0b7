//! Something scarce, such as connections or memory for uploads, that nobody can hold against others.
//!
//! Taking a place never fails. When too much is in use, a place is taken away: the one that has
//! been idle for longest if that is past a grace period, and otherwise the idlest one of the party
//! that holds most. This is "longest queue drop" (Suter, Lakshman, Stiliadis and Choudhury, 1998).
//!
//! Invariant: the weights of all places add up to the capacity at most.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

/// How often the log says that places are being taken away.
const WARN_EVERY: Duration = Duration::from_secs(60);

/// Somebody among whom things are shared out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party {
    /// Whoever is at this IPv4 address, or in this IPv6 site.
    Address(IpAddr),
    /// The holder of a key: a public key, or the hash of a secret one.
    Key([u8; 32]),
}

impl Party {
    /// The party at `address`. A whole IPv6 /48 is one party, because one customer can have it.
    pub fn at(address: SocketAddr) -> Self {
        Self::Address(match address.ip().to_canonical() {
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 80 << 80).into(),
            ip => ip,
        })
    }
}

/// A capacity, and who holds how much of it.
#[derive(Debug)]
pub(crate) struct Places {
    name: String,
    capacity: usize,
    grace: Duration,
    state: Mutex<State>,
}

/// A part of the capacity, which is given back when this is dropped.
#[derive(Debug)]
pub(crate) struct Place {
    places: Arc<Places>,
    serial: u64,
    held: watch::Receiver<()>,
}

#[derive(Debug, Default)]
struct State {
    /// Every place, the idlest first: a place gets a new serial number each time that it grows.
    entries: BTreeMap<u64, Entry>,
    holdings: HashMap<Party, Holding>,
    /// Each party's weight and idlest place. The last is the next to lose one.
    ranking: BTreeSet<(usize, Reverse<u64>)>,
    weight: usize,
    serials: u64,
    warned: Option<Instant>,
}

#[derive(Debug)]
struct Entry {
    party: Party,
    weight: usize,
    active: Instant,
    /// Dropping it tells the holder that the place is lost.
    holder: watch::Sender<()>,
}

#[derive(Debug, Default)]
struct Holding {
    weight: usize,
    serials: BTreeSet<u64>,
}

impl Places {
    /// Places that weigh `capacity` in all. `name` is what the log calls them.
    pub fn new(name: String, capacity: usize, grace: Duration) -> Arc<Self> {
        Arc::new(Self { name, capacity, grace, state: Mutex::default() })
    }

    /// Gives `party` a place of `weight`.
    pub fn take(self: &Arc<Self>, party: Party, weight: usize) -> Place {
        let (holder, held) = watch::channel(());
        let serial = self.seat(&mut self.state(), party, weight, holder);
        Place { places: self.clone(), serial, held }
    }

    /// Gives `party` a place of `weight`, unless that would cost one that is in use, and whose
    /// party has no more than `party` would. Those who finish by themselves must not displace
    /// each other, or with retries none would finish.
    pub fn take_fairly(self: &Arc<Self>, party: Party, weight: usize) -> Option<Place> {
        let mut state = self.state();
        while state.weight + weight > self.capacity {
            let serial = state.next_loser(self.grace)?;
            let (loser, held) =
                (&state.entries[&serial], |it| state.holdings.get(&it).map_or(0, |it| it.weight));
            if loser.active.elapsed() <= self.grace && held(loser.party) <= held(party) + weight {
                return None;
            }
            state.remove(serial);
        }
        let (holder, held) = watch::channel(());
        let serial = self.seat(&mut state, party, weight, holder);
        Some(Place { places: self.clone(), serial, held })
    }

    /// Whether `party` holds any place.
    pub fn is_used_by(&self, party: Party) -> bool {
        self.state().holdings.contains_key(&party)
    }

    fn seat(&self, state: &mut State, party: Party, weight: usize, to: watch::Sender<()>) -> u64 {
        let serial = state.insert(Entry { party, weight, active: Instant::now(), holder: to });
        while state.weight > self.capacity {
            let loser = state.next_loser(self.grace).and_then(|serial| state.remove(serial));
            let party = loser.expect("what weighs something is held by somebody").party;
            if state.warned.is_none_or(|at| at.elapsed() > WARN_EVERY) {
                state.warned = Some(Instant::now());
                tracing::warn!(?party, "there are too many {}, so some are cut off", self.name);
            }
        }
        serial
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Place {
    /// Adds `weight` to this place, which also counts as activity.
    pub fn grow(&mut self, weight: usize) {
        let mut state = self.places.state();
        if let Some(it) = state.remove(self.serial) {
            self.serial = self.places.seat(&mut state, it.party, it.weight + weight, it.holder);
        }
    }

    /// Makes this place weigh `weight`, unless that would cost another. It counts as activity.
    pub fn try_resize(&mut self, weight: usize) {
        let mut state = self.places.state();
        if let Some(it) = state.remove(self.serial) {
            let fits = state.weight + weight <= self.places.capacity;
            let weight = if fits { weight } else { it.weight };
            self.serial = self.places.seat(&mut state, it.party, weight, it.holder);
        }
    }

    /// What this place weighs, unless it has been taken away.
    pub fn weight(&self) -> Option<usize> {
        Some(self.places.state().entries.get(&self.serial)?.weight)
    }

    /// Whether this place has been taken away.
    pub fn is_lost(&self) -> bool {
        self.held.has_changed().is_err()
    }

    /// Waits until this place has been taken away.
    pub async fn lost(&mut self) {
        _ = self.held.changed().await;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.places.state().remove(self.serial);
    }
}

impl State {
    fn next_loser(&self, grace: Duration) -> Option<u64> {
        let ((idlest, entry), (_, Reverse(of_largest))) =
            self.entries.first_key_value().zip(self.ranking.last())?;
        Some(if entry.active.elapsed() > grace { *idlest } else { *of_largest })
    }

    fn insert(&mut self, entry: Entry) -> u64 {
        self.serials += 1;
        let serial = self.serials;
        self.weight += entry.weight;
        self.amend(entry.party, |holding| {
            holding.weight += entry.weight;
            holding.serials.insert(serial);
        });
        self.entries.insert(serial, entry);
        serial
    }

    fn remove(&mut self, serial: u64) -> Option<Entry> {
        let entry = self.entries.remove(&serial)?;
        self.weight -= entry.weight;
        self.amend(entry.party, |holding| {
            holding.weight -= entry.weight;
            holding.serials.remove(&serial);
        });
        Some(entry)
    }

    /// Changes what `party` holds, and its rank with it.
    fn amend(&mut self, party: Party, change: impl FnOnce(&mut Holding)) {
        let rank = |it: &Holding| Some((it.weight, Reverse(*it.serials.first()?)));
        let mut holding = self.holdings.remove(&party).unwrap_or_default();
        if let Some(old) = rank(&holding) {
            self.ranking.remove(&old);
        }
        change(&mut holding);
        if let Some(new) = rank(&holding) {
            self.ranking.insert(new);
            self.holdings.insert(party, holding);
        }
        debug_assert_eq!(self.ranking.len(), self.holdings.len());
    }
}
