//! The terms on which one gateway offers a payload.

use larkspur_rollup::namespace::PutId;
use larkspur_wire::{Time, Timing};

use crate::offer::{Offer, offer_stands};

/// The terms on which one gateway offers a payload.
#[derive(Clone, Copy, Debug)]
pub(super) struct Link {
    /// The start of the slot that it names.
    start: Option<Time>,
    pub after: Option<PutId>,
    pub yields: bool,
}

impl Link {
    pub fn new(id: PutId, offer: &Offer) -> Self {
        let after = offer.standing.after.map(|digest| PutId { digest, namespace: id.namespace });
        Self { start: offer.start, after, yields: offer.standing.yields }
    }

    /// Takes in another offer of the same gateway. Offers arrive in any order.
    pub fn renew(&mut self, other: Self) {
        if other.start > self.start {
            *self = other;
        } else if other.start == self.start {
            self.after = self.after.and(other.after);
            self.yields &= other.yields;
        }
    }

    /// Whether it holds for the slot at `start`. Its gateway does not look in one before the named slot.
    pub fn stands(&self, start: Time, timing: Timing) -> bool {
        self.start.is_none_or(|named| {
            named.since(start) < timing.slot() / 2 && start.since(named) < offer_stands(timing)
        })
    }
}
