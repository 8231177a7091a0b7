//! What a custodian owes the members who fetch the current slot's whole blob.
//!
//! Colluders have most of the seats, and may all ask for the blob whether or not they need it. So a
//! member is owed only half of the custodian's band, and only by its few
//! [assigned servers](is_assigned_server) in that band. The member that has claimed least is served
//! first. Whatever else a member asks for takes its chance with everybody's requests.
//!
//! Invariant: before a member's n-th datagram, no other member is sent many more than n.

use std::collections::BTreeMap;

use larkspur_grid::Axis;
use larkspur_wire::{Band, Message, Time, Validator};
use rustc_hash::FxHashMap;

use super::{BandCache, Request, is_assigned_server};
use crate::archive::inventory::Entry;
use crate::endpoint::Env;
use crate::tuning::serve::REQUEST_LIFE;

/// The pairs of cells that an assigned server owes a member: half of its `band`.
///
/// A member needs half of the bands, and has about two honest servers in each even where 65% are
/// useless. So it is owed twice what it needs, and a colluder can claim no more than that either.
pub fn pairs_owed_to_member(band: Band, used_rows: usize) -> usize {
    usize::from(band.width / 2) * used_rows.div_ceil(2)
}

/// The requests of members that are within what they are owed.
#[derive(Debug, Default)]
pub(super) struct MemberQueue {
    slot: u64,
    /// The datagrams that each member has claimed in that slot.
    claimed: FxHashMap<Validator, usize>,
    /// Each request and when it came, by what its member had claimed before it.
    waiting: BTreeMap<(usize, Validator), (Request, Time)>,
}

impl MemberQueue {
    /// Queues `request` if `peer` is still owed anything, and says whether it did.
    pub fn claim(
        &mut self,
        env: &Env,
        (entry, cache): (&Entry, &BandCache),
        peer: Validator,
        request: &Request,
    ) -> bool {
        if self.slot != request.slot {
            *self = Self { slot: request.slot, ..Self::default() };
        }
        let (band, me) = (entry.holding(Axis::Column).band, env.me().validator);
        let is_owed = request.source().is_some_and(|line| band.contains(line))
            && entry.info.in_committee(peer)
            && is_assigned_server(&env.network(), &entry.info, me, peer);
        let Some(known) = cache.any(self.slot).filter(|_| is_owed) else { return false };
        let quota = pairs_owed_to_member(band, known.manifest.layout().used_rows());
        let claimed = self.claimed.entry(peer).or_default();
        let is_within = *claimed < quota;
        if is_within {
            self.waiting.insert((*claimed, peer), (request.clone(), env.now()));
            *claimed += request.datagrams_left();
        }
        is_within
    }

    /// The next datagram, passing over requests that their members no longer wait for.
    pub fn next_answer(
        &mut self,
        env: &mut Env,
        cache: &mut BandCache,
    ) -> Option<(Validator, Message)> {
        loop {
            let mut first = self.waiting.first_entry()?;
            let (member, (request, since)) = (first.key().1, first.get_mut());
            let is_awaited = env.now().since(*since) < REQUEST_LIFE;
            match is_awaited.then(|| request.next_answer(env, cache)).flatten() {
                Some(answer) => return Some((member, answer)),
                None => first.remove(),
            };
        }
    }
}
