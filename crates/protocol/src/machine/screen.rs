//! What a builder reads while it seeds, as a test that another thread can make.
//!
//! Invariant: a screen admits a few datagrams for each validator at most. So neither strangers nor
//! colluders can give the builder's own thread more work than a healthy network does.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use larkspur_grid::Hash;
use larkspur_wire::{
    Channel, Datagram, Keys, Message, PeerDatagram, Room, Validator, ValidatorSet,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::tuning::slot::SCREENED_GREETINGS_MAX;
use crate::tuning::straight::VALIDATORS_MAX;

/// The slots that a builder is seeding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seeding {
    /// The earliest of them.
    pub first: u64,
    /// The latest of them.
    pub last: u64,
    /// Whether a later slot of this builder has been announced, for which it has to meet its peers.
    pub has_next: bool,
}

/// Picks each validator's first authentic "done" of each slot that is being seeded out of all that
/// arrives. If the builder has a next slot, it also picks the few datagrams that prepare for that. In a
/// small set it picks the reports of room, too.
pub struct Screen {
    seeding: Seeding,
    latest_slot: u64,
    /// The validator sets from that of the earliest slot on, by their first slots.
    sets: BTreeMap<u64, Arc<ValidatorSet>>,
    chain: Hash,
    builder: Validator,
    keys: Arc<dyn Keys>,
    done: FxHashSet<(u64, Validator)>,
    greetings: FxHashMap<Validator, u8>,
    /// The turn of each validator's latest report of its room, in each slot.
    rooms: FxHashMap<(u64, Validator), u8>,
}

impl Screen {
    /// The screen of `builder`, who has `keys`, and has been told of `latest_slot`. The validator `sets`
    /// of `chain` must cover the slots from the first that it is `seeding`.
    pub fn new(
        (chain, sets): (Hash, impl IntoIterator<Item = Arc<ValidatorSet>>),
        (seeding, latest_slot): (Seeding, u64),
        (builder, keys): (Validator, Arc<dyn Keys>),
    ) -> Self {
        let sets = sets.into_iter().map(|set| (set.first_slot(), set)).collect();
        let (done, greetings, rooms) = Default::default();
        Self { seeding, latest_slot, sets, chain, builder, keys, done, greetings, rooms }
    }

    /// Whether the builder needs this datagram.
    pub fn admits(&mut self, bytes: &Bytes) -> bool {
        let Ok(Datagram::FromPeer(datagram)) = Datagram::decode(bytes.clone()) else {
            return false;
        };
        let (Seeding { first, last, has_next }, sender) = (self.seeding, datagram.sender);
        match datagram.message {
            Message::Done { slot } => {
                (first..=last).contains(&slot)
                    && self.verify(&datagram).is_some()
                    && self.done.insert((slot, sender))
            }
            Message::Room(Room { slot, turn, .. }) => {
                let set = self.sets.range(..=slot).next_back();
                let is_news = (first..=self.latest_slot).contains(&slot)
                    && set.is_some_and(|(_, set)| set.len() <= VALIDATORS_MAX)
                    && turn < Room::TURNS
                    && self.rooms.get(&(slot, sender)) < Some(&turn)
                    && self.verify(&datagram).is_some();
                self.rooms.extend(is_news.then_some(((slot, sender), turn)));
                is_news
            }
            Message::Greet { .. } | Message::Hello(_) | Message::Rivals { .. }
                if has_next && self.verify(&datagram).is_some() =>
            {
                let count = self.greetings.entry(sender).or_default();
                *count = count.saturating_add(1);
                *count <= SCREENED_GREETINGS_MAX
            }
            _ => false,
        }
    }

    /// The slot of the key of `datagram`, if its MAC is right. Where slots overlap, that is later
    /// than the slot which it names.
    fn verify(&self, datagram: &PeerDatagram) -> Option<u64> {
        let (sender, recipient) = (datagram.sender, self.builder);
        let slot = datagram.key_slot(self.latest_slot)?;
        let key = |party| {
            let mut sets = self.sets.range(..=slot).rev().chain(self.sets.range(slot..));
            sets.find_map(|(_, set)| set.network_key(party).copied())
        };
        let own = key(recipient).unwrap_or_else(|| self.keys.public());
        let secret = self.keys.shared_as(&own, &key(sender)?)?;
        Channel { secret, chain: self.chain, sender, recipient }
            .directed(false)
            .verify(datagram, self.latest_slot)
    }
}

/// Leaves out the keys.
impl std::fmt::Debug for Screen {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Screen").field("seeding", &self.seeding).finish_non_exhaustive()
    }
}
