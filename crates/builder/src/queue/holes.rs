//! What the queue remembers of the payloads in [lines](super::lines) for which it had no room.
//!
//! A line's offers come in any order, and each names only the one before it. So the front of a line
//! that is longer than the queue can be told from its back only with the links that were turned away.

use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use larkspur_http::Party;
use larkspur_rollup::bundle::ENTRIES_MAX;
use larkspur_rollup::namespace::PutId;
use larkspur_wire::Timing;

use super::Waiting;
use crate::offer::{Sender, offer_stands};

/// A gateway gets no more holes once it has an equal share of so many.
const HOLES_MAX: usize = 64 * ENTRIES_MAX;

/// A payload as a part of its line.
#[derive(Clone, Copy, Debug)]
struct Link {
    after: Option<PutId>,
    cost: usize,
}

impl Link {
    fn of(waiting: &Waiting) -> Self {
        Self { after: waiting.after(), cost: waiting.cost }
    }
}

/// How far a payload is from the front of its line.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub is_behind_hole: bool,
    /// The bytes that are known to be before it.
    bytes: usize,
}

/// The links of refused and evicted offers, and when each lapses. They are kept by gateway, so that
/// none can lengthen another's line.
#[derive(Debug, Default)]
pub(super) struct Holes(BTreeMap<Party, HashMap<PutId, (Link, Instant)>>);

impl Holes {
    /// Remembers the link of a payload that is `left_out`, if it follows another.
    pub fn note(&mut self, left_out: &Waiting, timing: Timing) {
        if left_out.after().is_none() {
            return;
        }
        let (id, share) = (left_out.payload.id(), HOLES_MAX / self.0.len().max(1));
        let own = self.0.entry(left_out.offer.sender.gateway).or_default();
        if own.len() < share || own.contains_key(&id) {
            own.insert(id, (Link::of(left_out), left_out.offered + offer_stands(timing)));
        }
    }

    pub fn close(&mut self, admitted: &Waiting) {
        if let Some(own) = self.0.get_mut(&admitted.offer.sender.gateway) {
            own.remove(&admitted.payload.id());
        }
    }

    pub fn expire(&mut self, now: Instant) {
        self.0.values_mut().for_each(|own| own.retain(|_, (_, lapses)| now < *lapses));
        self.0.retain(|_, own| !own.is_empty());
    }

    /// The bytes that are known to be before `new` in its line. The count stops once it is over
    /// `limit`, and so it ends on a line that is a circle.
    pub fn bytes_before(
        &self,
        new: &Waiting,
        queued: &HashMap<PutId, Waiting>,
        limit: usize,
    ) -> usize {
        let own = self.0.get(&new.offer.sender.gateway);
        let hole = |id| Some(own?.get(&id).filter(|(_, lapses)| new.offered < *lapses)?.0);
        let (mut earlier, mut bytes) = (new.after(), 0);
        while bytes <= limit
            && let Some(id) = earlier
            && let Some(link) = queued.get(&id).map(Link::of).or_else(|| hole(id))
        {
            (earlier, bytes) = (link.after, bytes + link.cost);
        }
        bytes
    }

    /// The place and the serial of each payload that `sender` has `queued`.
    pub fn places(
        &self,
        sender: Sender,
        queued: &HashMap<PutId, Waiting>,
    ) -> Vec<(Place, u64, PutId)> {
        let holes = self.0.get(&sender.gateway);
        let own = || queued.iter().filter(|(_, waiting)| waiting.offer.sender == sender);
        let links = holes.into_iter().flatten().map(|(id, (link, _))| (*id, *link));
        let links =
            HashMap::<_, _>::from_iter(links.chain(own().map(|(id, it)| (*id, Link::of(it)))));
        let (mut followers, mut reached) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        for (id, link) in &links {
            match link.after {
                Some(earlier) if links.contains_key(&earlier) => {
                    followers.entry(earlier).or_default().push(id);
                }
                earlier => {
                    let is_behind_hole = earlier.is_some_and(|it| !queued.contains_key(&it));
                    reached.push((id, Place { is_behind_hole, bytes: 0 }));
                }
            }
        }
        let mut places = HashMap::new();
        while let Some((id, place)) = reached.pop() {
            let is_behind_hole = place.is_behind_hole || !queued.contains_key(id);
            let next = Place { is_behind_hole, bytes: place.bytes + links[id].cost };
            reached.extend(followers.remove(id).into_iter().flatten().map(|id| (id, next)));
            places.insert(id, place);
        }
        let in_circle = Place { is_behind_hole: true, bytes: usize::MAX };
        own().map(|(id, it)| (*places.get(id).unwrap_or(&in_circle), it.serial, *id)).collect()
    }
}
