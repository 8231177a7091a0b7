//! How a holder shares its uplink among blobs that all have takers, when those may all be colluders.
//!
//! Colluders can accept the offers of every blob but the one that honest custodians lack. No count of one blob's
//! takers shows which that is. But the same validators cannot make many blobs look urgent without showing themselves.
//! So the holder offers each such blob to one secret *panel*. Each seat of the panel has one vote. That goes
//! to whichever of the blobs that it accepts has been sent least, and each blob gets the uplink in proportion to its votes.
//!
//! Invariant: colluders command no more of the uplink than their share of the panel's votes, however many blobs
//! they accept. The panel is sent offers and nothing else.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_wire::{Message, Time, Validator};

use super::handover::Handover;
use crate::archive::inventory::Inventory;
use crate::endpoint::Env;
use crate::tuning::blobs::{PANEL_SEATS, SURVEY_GAP};

/// One blob's claim on the uplink.
#[derive(Debug, Default)]
struct Claim {
    /// The panellists that have accepted its latest survey, and the one before, in case a flood hides an answer.
    takers: [BTreeSet<Validator>; 2],
    surveyed_at: Option<Time>,
    /// The datagrams that it is owed, less those that it has had.
    credit: f64,
    /// Whether it had takers waiting at the last tick, and how many datagrams it had been sent by then.
    is_waiting: bool,
    sent: usize,
}

/// The claims of the blobs that compete for the uplink.
#[derive(Debug, Default)]
pub(super) struct Shares {
    /// Each panellist's seats. They are drawn by stake, once two blobs compete.
    panel: BTreeMap<Validator, u32>,
    claims: BTreeMap<u64, Claim>,
    /// The datagrams that have been sent, and not yet credited to anybody.
    unshared: f64,
    unsent: Vec<(Validator, Message)>,
    survey_at: Option<Time>,
}

impl Shares {
    /// Credits the `waiting` blobs with their shares of what has been sent, and surveys one of them if it is time.
    pub fn tick(
        &mut self,
        env: &mut Env,
        inventory: &Inventory,
        waiting: &BTreeMap<u64, &Handover>,
    ) {
        let (now, slot_time) = (env.now(), env.timing().slot());
        self.share_out();
        // A blob has no takers for a moment between two rounds, and keeps its claim through that.
        self.claims.retain(|slot, claim| {
            claim.is_waiting = waiting.contains_key(slot);
            claim.is_waiting || claim.surveyed_at.is_some_and(|at| now < at + 2 * slot_time)
        });
        if waiting.len() < 2 {
            self.survey_at = None;
            if self.claims.len() < 2 {
                *self = Self::default();
            }
            return;
        }
        for (&slot, handover) in waiting {
            let claim = self.claims.entry(slot).or_default();
            (claim.is_waiting, claim.sent) = (true, handover.sent);
        }
        if self.survey_at.is_some_and(|at| now < at) {
            return;
        }
        self.survey_at = Some(now + SURVEY_GAP);
        let claims = self.claims.iter_mut().filter(|(_, claim)| claim.is_waiting);
        if let Some((&slot, claim)) = claims.min_by_key(|(_, claim)| claim.surveyed_at)
            && claim.surveyed_at.is_none_or(|at| now >= at + slot_time)
            && self.unsent.is_empty()
            && let Some(entry) = inventory.entries.get(&slot)
        {
            // Validators that have left give up their seats.
            self.panel.retain(|&peer, _| env.registry().is_validator(peer));
            for _ in self.panel.values().sum()..PANEL_SEATS {
                let Some(peer) = env.draw_peer(&entry.info.validators) else { break };
                *self.panel.entry(peer).or_default() += 1;
            }
            claim.takers = [BTreeSet::new(), std::mem::take(&mut claim.takers[0])];
            claim.surveyed_at = Some(now);
            let offer = Message::Offer { slot, header: waiting[&slot].header.tag() };
            self.unsent = self.panel.keys().map(|&peer| (peer, offer.clone())).collect();
        }
    }

    fn share_out(&mut self) {
        let mut waiting: Vec<_> =
            self.claims.values_mut().filter(|claim| claim.is_waiting).collect();
        if self.unshared == 0.0 || waiting.is_empty() {
            return;
        }
        waiting.sort_by_key(|claim| claim.sent);
        // The holder has a vote too, so that no blob stands still.
        let mut votes = vec![0; waiting.len()];
        votes[0] = 1;
        for (peer, seats) in &self.panel {
            let accepts =
                |claim: &&mut Claim| claim.takers.iter().any(|takers| takers.contains(peer));
            waiting.iter().position(accepts).into_iter().for_each(|place| votes[place] += seats);
        }
        let per_vote = std::mem::take(&mut self.unshared) / f64::from(votes.iter().sum::<u32>());
        for (claim, votes) in waiting.into_iter().zip(votes) {
            claim.credit += f64::from(votes) * per_vote;
        }
    }

    /// Notes that `peer` has accepted an offer of `slot`, and says whether it was on the panel.
    pub fn accepted(&mut self, slot: u64, peer: Validator) -> bool {
        let claim = self.claims.get_mut(&slot).filter(|_| self.panel.contains_key(&peer));
        claim.map(|claim| claim.takers[0].insert(peer)).is_some()
    }

    /// Notes that a datagram of `slot` has gone to a taker.
    pub fn sent(&mut self, slot: u64) {
        if let Some(claim) = self.claims.get_mut(&slot).filter(|claim| claim.is_waiting) {
            claim.credit -= 1.0;
            self.unshared += 1.0;
        }
    }

    /// How many datagrams `slot` has had beyond its share. The blob with the least goes next.
    pub fn excess(&self, slot: u64) -> i64 {
        self.claims.get(&slot).map_or(0, |claim| -claim.credit as i64)
    }

    pub fn next_offer(&mut self) -> Option<(Validator, Message)> {
        self.unsent.pop()
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.survey_at
    }
}
