//! What a node must say in a roll call. Every listener's safety rests on honest nodes saying this.
//!
//! A listener *subscribes* to its witnesses, and names its header. A witness then says what it holds,
//! once in every window, for as long as that is anything else. So it makes no difference whether
//! the builder has given the witness nothing, or the columns of a second header.
//!
//! A flood can keep every subscription from a witness, but cannot stop it from speaking. So one that
//! has been flooded speaks to all its listeners, whatever leases they have. So does one whose columns are overdue. No limit counts
//! on that, but it keeps a listener on a very lossy link safe, unless the builder signs two headers.
//!
//! Invariant: a witness that does not hold a subscriber's blob never leaves it in silence.

use std::collections::hash_map::Entry;
use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::timetable::{DEADLINE, Start, Timetable};
use crate::{Moment, Peer};

/// What a node has that it could vouch for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing<Header> {
    /// Nothing so far. That includes columns that failed their check.
    Lacks,
    /// What is asked about, under this header.
    Holds(Header),
    /// Its disk has refused its columns. That says nothing about the builder, so it counts as down.
    Down,
}

impl<Header: PartialEq> Standing<Header> {
    /// Whether a node may say "yes" to a poll about `header`.
    pub fn vouches_for(&self, header: Header) -> bool {
        *self == Self::Holds(header)
    }

    /// Whether a witness that says this is denying `header`.
    pub fn denies(&self, header: Header) -> bool {
        !self.vouches_for(header) && *self != Self::Down
    }
}

/// A node's duty to one class of listeners in one slot.
#[derive(Clone, Debug)]
pub struct Witness<Header> {
    timetable: Timetable,
    overdue: Range<Moment>,
    standing: Standing<Header>,
    /// The header that each subscriber has named, and its lease.
    subscriptions: FxHashMap<Peer, (Header, Range<Moment>)>,
    /// The least span that covers the leases of all the subscribers whose header it denies.
    leased: Option<Range<Moment>>,
    /// Until when a subscription that it may have missed could be counted on.
    flooded_until: Moment,
    pings: FxHashMap<Peer, u32>,
}

impl<Header: Copy + PartialEq> Witness<Header> {
    /// The duty to the listeners that have this `timetable`, of a node that has no columns yet.
    pub fn new(timetable: Timetable, start: Start) -> Self {
        let overdue_at = start.earliest() + timetable.overdue;
        Self {
            timetable,
            overdue: overdue_at..overdue_at + timetable.lease,
            standing: Standing::Lacks,
            subscriptions: FxHashMap::default(),
            leased: None,
            flooded_until: Moment::ZERO,
            pings: FxHashMap::default(),
        }
    }

    /// The timetable of its listeners.
    pub fn timetable(&self) -> &Timetable {
        &self.timetable
    }

    /// Takes the subscription of a `listener`, for a lease that begins `from` then. It says whether that
    /// was the listener's first, since no other counts.
    pub fn subscribe(&mut self, listener: Peer, header: Header, from: Moment) -> bool {
        let Entry::Vacant(place) = self.subscriptions.entry(listener) else {
            cov_mark::hit!(subscription_is_repeated);
            return false;
        };
        let (_, lease) = place.insert((header, from..from + self.timetable.lease));
        if self.standing.denies(header) {
            self.leased = cover(self.leased.take(), lease);
        }
        true
    }

    /// Whether to answer a ping from `listener`. The limit is a number and not a rate, so no stall or
    /// queue can make an honest ping look early.
    pub fn admits_ping(&mut self, listener: Peer) -> bool {
        let pings = self.pings.entry(listener).or_default();
        *pings = pings.saturating_add(1);
        *pings <= self.timetable.pings
    }

    /// Notes that this node's columns are on disk, or that its disk has refused them.
    pub fn stand(&mut self, standing: Standing<Header>) {
        assert!(!matches!(self.standing, Standing::Holds(it) if !standing.vouches_for(it)));
        self.standing = standing;
        let denied = self.subscriptions.values().filter(|(header, _)| standing.denies(*header));
        self.leased = denied.fold(None, |span, (_, lease)| cover(span, lease));
    }

    /// Notes that the downlink was so full `at` this moment that it may have dropped subscriptions. No
    /// listener counts on one for longer than a slot's [`DEADLINE`].
    pub fn link_was_full(&mut self, at: Moment) {
        self.flooded_until = self.flooded_until.max(at + DEADLINE);
    }

    /// The first moment from `now` on at which it may have something to say to any listener.
    pub fn speaks_next(&self, now: Moment) -> Option<Moment> {
        let overdue = Some(&self.overdue).filter(|_| self.standing == Standing::Lacks);
        let spans = [self.leased.as_ref(), overdue].into_iter().flatten().filter(|it| now < it.end);
        let next = spans.map(|span| span.start.max(now)).min();
        if self.speaks_to_all(now) { Some(now) } else { next }
    }

    fn speaks_to_all(&self, now: Moment) -> bool {
        match self.standing {
            Standing::Lacks => now < self.flooded_until || self.overdue.contains(&now),
            Standing::Holds(_) => now < self.flooded_until,
            Standing::Down => false,
        }
    }

    /// What it must tell `listener`, whose turn comes once in every window, if that is `now`.
    pub fn word(&self, listener: Peer, now: Moment) -> Option<Standing<Header>> {
        let subscription = self.subscriptions.get(&listener);
        let is_leased = subscription
            .is_some_and(|(header, lease)| self.standing.denies(*header) && lease.contains(&now));
        let is_owed = is_leased || self.speaks_to_all(now);
        is_owed.then_some(self.standing)
    }
}

/// The least span that covers both `span` and `lease`.
fn cover(span: Option<Range<Moment>>, lease: &Range<Moment>) -> Option<Range<Moment>> {
    Some(span.map_or(lease.clone(), |span| span.start.min(lease.start)..span.end.max(lease.end)))
}
