//! Getting evidence against a builder that has shown each node just one of two headers.
//!
//! A peer is a *suspect* if its poll or vouch names another header than this node's. Once the slot is over, the node
//! asks its suspects for one page each, which carries their signed header. A small network has no polls. There all
//! peers are suspects, if the chain does not accept the node's header.
//!
//! Anybody can name a false header. So the suspects are asked in a secret order, at a fixed rate, and only so many.
//!
//! Invariants:
//! - No verdict depends on it, since nothing is asked in a live slot.
//! - Each suspect costs at most one request and one signature check in a slot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use larkspur_wire::{Evidence, Header, HeaderId, HeaderTag, Message, Time, Validator};
use rand::seq::IteratorRandom;

use super::entry::Entry;
use super::inventory::Inventory;
use crate::endpoint::Env;
use crate::machine::DiskRequest;
use crate::tuning::archive::{SUSPECT_GAP, SUSPECTS_ASKED_MAX};

/// What a node knows of the headers of one slot.
#[derive(Debug, Default)]
struct Inquiry {
    /// The header that its live slot stayed with, and the tag by which polls name it.
    own: Option<(Header, HeaderId, HeaderTag)>,
    /// The peers that are still to be asked, each with the header that it has named, if any.
    suspects: BTreeMap<Validator, Option<HeaderTag>>,
    /// Those that have been asked, and those of them whose answer has yet to come.
    asked: BTreeSet<Validator>,
    awaited: BTreeSet<Validator>,
    has_evidence: bool,
}

impl Inquiry {
    fn suspect(&mut self, peer: Validator, tag: Option<HeaderTag>) -> bool {
        let is_suspect = !self.has_evidence
            && self.own.is_none_or(|(_, _, own)| Some(own) != tag)
            && self.asked.len() < SUSPECTS_ASKED_MAX
            && !self.asked.contains(&peer);
        if is_suspect {
            self.suspects.insert(peer, tag);
        }
        is_suspect
    }
}

/// The search for second headers, in all slots that the node remembers.
#[derive(Debug, Default)]
pub(super) struct Rivals {
    inquiries: BTreeMap<u64, Inquiry>,
    unsent: Option<(Validator, Message)>,
    wake_at: Option<Time>,
}

impl Rivals {
    /// Takes the header that the live slot of `entry` stays with.
    pub fn learn(&mut self, env: &Env, entry: &Entry, header: Header, id: HeaderId) {
        let own = entry.info.validators.poll_tag(&env.network(), id);
        let inquiry = self.inquiries.entry(entry.info.slot).or_default();
        if inquiry.own.replace((header, id, own)).is_none() {
            inquiry.suspects.retain(|_, tag| *tag != Some(own));
        }
    }

    /// Notes that `peer` has named a `header` in the roll call of `entry`.
    pub fn heard(&mut self, now: Time, entry: &Entry, peer: Validator, header: HeaderTag) {
        let ends_at = entry.info.live_until();
        if now < ends_at
            && self.inquiries.entry(entry.info.slot).or_default().suspect(peer, Some(header))
        {
            self.wake_at = Time::earliest([self.wake_at, Some(ends_at)]);
        }
    }

    /// Takes the chain's decision on `entry`.
    pub fn decided(&mut self, now: Time, entry: &Entry) {
        let Some(inquiry) = self.inquiries.get_mut(&entry.info.slot) else { return };
        if entry.is_band_a_blob
            && inquiry.own.is_some_and(|(_, own, _)| Some(own) != entry.accepted())
        {
            entry
                .info
                .validators
                .numbers()
                .iter()
                .for_each(|&peer| _ = inquiry.suspect(peer, None));
            self.wake_at = Time::earliest([self.wake_at, Some(now + SUSPECT_GAP)]);
        }
    }

    /// Ends the search in `slot`, of which the node has evidence.
    pub fn close(&mut self, slot: u64) {
        self.inquiries.insert(slot, Inquiry { has_evidence: true, ..Inquiry::default() });
    }

    /// Forgets the slots before the `oldest`.
    pub fn expire(&mut self, oldest: u64) {
        self.inquiries = self.inquiries.split_off(&oldest);
    }

    /// Draws the next suspect, if it is time.
    pub fn tick(&mut self, env: &mut Env, inventory: &Inventory) {
        let now = env.now();
        if self.wake_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        let open = self.inquiries.iter_mut().filter(|(_, inquiry)| !inquiry.suspects.is_empty());
        let mut open =
            open.filter_map(|(slot, inquiry)| Some((inventory.entries.get(slot)?, inquiry)));
        let Some((entry, inquiry)) = open.next() else { return };
        let free_at = inventory.quiet_until(now).unwrap_or(now).max(entry.info.live_until());
        self.wake_at = Some(free_at.max(now + SUSPECT_GAP));
        if now < free_at || self.unsent.is_some() {
            return;
        }
        inquiry.suspects.retain(|&peer, _| inquiry.own.is_some() && env.view().is_validated(peer));
        let Some(peer) = inquiry.suspects.keys().copied().choose(&mut env.rng) else { return };
        inquiry.suspects.remove(&peer);
        inquiry.asked.insert(peer);
        inquiry.awaited.insert(peer);
        if inquiry.asked.len() == SUSPECTS_ASKED_MAX {
            inquiry.suspects.clear();
        }
        self.unsent =
            Some((peer, Message::FetchPages { slot: entry.info.slot, first: 0, count: 1 }));
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }

    pub fn next_request(&mut self) -> Option<(Validator, Message)> {
        self.unsent.take()
    }

    /// Takes the `header` of a page that `peer` has sent for `entry`, and keeps any evidence that it makes.
    pub fn receive(&mut self, env: &mut Env, entry: &Entry, peer: Validator, header: Header) {
        let slot = entry.info.slot;
        if let Some(inquiry) = self.inquiries.get_mut(&slot)
            && inquiry.awaited.remove(&peer)
            && let Some((own, ..)) = inquiry.own
            && own.commitment != header.commitment
            && entry.is_signed(env, &header)
        {
            let evidence = Arc::new(Evidence::TwoHeaders([own, header]));
            env.use_disk(DiskRequest::SaveEvidence { slot, evidence });
            self.close(slot);
        }
    }
}
