//! Where unconfirmed puts stand, so that a repeat goes on from there.
//!
//! A chain may take longer to decide than any client waits. A repeat that began afresh would then
//! publish the payload again, and be no nearer to its confirmation.

use std::collections::HashMap;
use std::time::Duration;

use larkspur_http::Party;
use larkspur_http::ration::{Claim, Ration};
use larkspur_rollup::bundle::Digest;
use larkspur_wire::{PublicKey, Time};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use super::FINALITY_MAX;

/// How many trails are kept. Beyond that, the party with most loses its oldest.
const TRAILS_MAX: usize = 50_000;

/// The slots that could have a payload, by the offers that have been made of it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Trail {
    /// The first that the ledger has not shown to lack it.
    pub unseen: u64,
    /// When the last offer lapses. No slot that starts later can have it.
    pub lapses: Time,
    /// The builder that had the last offer. No other's slot from `unseen` on can have it.
    pub builder: PublicKey,
}

/// The trails of one gateway, by digest.
pub(super) struct Trails {
    places: Ration,
    trails: Mutex<HashMap<Digest, Entry>>,
}

struct Entry {
    trail: Trail,
    noted: Instant,
    /// When a repeat first found that the chain had decided the trail's next slot.
    resumed: Option<Instant>,
    place: Option<Claim>,
}

impl Trails {
    pub fn new() -> Self {
        let places = Ration::new("puts whose outcome is not known", TRAILS_MAX, f64::INFINITY);
        Self { places, trails: Mutex::default() }
    }

    /// Where earlier puts of `digest` have left off, on a chain that has `decided` so far.
    ///
    /// If repeats have got no further for all of `patience` though the chain has decided, that slot
    /// is a gap or cannot be read. The next starts afresh, since a second copy is better than none.
    pub fn resume(
        &self,
        digest: Digest,
        decided: Option<u64>,
        patience: Duration,
    ) -> Option<Trail> {
        let mut trails = self.trails();
        let entry = trails.get_mut(&digest).filter(|it| it.noted.elapsed() < FINALITY_MAX)?;
        let is_stuck = decided >= Some(entry.trail.unseen)
            && entry.resumed.get_or_insert_with(Instant::now).elapsed() >= patience;
        (!is_stuck).then_some(entry.trail)
    }

    pub fn note(&self, party: Party, digest: Digest, trail: Trail) {
        let mut trails = self.trails();
        trails.insert(
            digest,
            Entry {
                trail,
                noted: Instant::now(),
                resumed: None,
                place: self.places.seize(party, FINALITY_MAX),
            },
        );
        if trails.len() > 2 * TRAILS_MAX {
            trails.retain(|_, entry| entry.place.as_ref().is_some_and(|place| !place.is_revoked()));
        }
    }

    /// When the last offer of `digest` lapses, if its outcome is not known.
    pub fn lapses(&self, digest: Digest) -> Option<Time> {
        Some(self.trails().get(&digest)?.trail.lapses)
    }

    pub fn forget(&self, digest: Digest) {
        self.trails().remove(&digest);
    }

    fn trails(&self) -> MutexGuard<'_, HashMap<Digest, Entry>> {
        self.trails.lock()
    }
}
