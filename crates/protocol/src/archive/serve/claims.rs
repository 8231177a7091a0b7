//! What a custodian owes validators in the current slot, however many others ask.
//!
//! Every validator needs a few cells from half of the column bands for its row, and a member may
//! need the whole blob. If they could claim that from any custodian, 6,000 colluders could claim
//! from each honest one more than its uplink carries in a slot. So the slot's randomness gives each
//! asker a few *assigned servers* in every band, and only those owe it anything. Whatever else it
//! asks for takes its chance with everybody's requests.
//!
//! Invariants:
//! - What a peer is owed does not depend on what any other has claimed.
//! - Before a member's n-th datagram of the blob, no other member is sent many more than n.

use std::collections::BTreeMap;

use larkspur_grid::{Axis, LineId};
use larkspur_wire::{
    Band, Fetch, Message, Network, Quotas, SlotInfo, Time, Validator, WHOLE_WEIGHT,
};
use rustc_hash::FxHashMap;

use super::{BandCache, Request};
use crate::archive::entry::Entry;
use crate::endpoint::Env;
use crate::tuning::serve::REQUEST_LIFE;

/// Whether the column custodian `server` owes `asker` the cells where their bands cross and, if
/// that is a member, [part of its band](pairs_owed_to_member).
pub fn is_assigned_server(
    network: &Network,
    info: &SlotInfo,
    server: Validator,
    asker: Validator,
) -> bool {
    // Numbers are fixed before the randomness is known, so a cheap mix cannot be gamed.
    let salt = u64::from_le_bytes(std::array::from_fn(|index| info.randomness[index]));
    let mut mix = salt ^ (u64::from(server.0) << 32 | u64::from(asker.0));
    for multiplier in [0xbf58_476d_1ce4_e5b9, 0x94d0_49bb_1331_11eb] {
        mix = (mix ^ mix >> 31).wrapping_mul(multiplier);
    }
    let servers = Quotas::of(network, &info.validators).assigned_servers;
    let bands = u64::from(info.context(network).bands);
    if let Some(duties) = info.validators.duties(network) {
        let weight = info.validators.index_of(server).map_or(0, |index| duties.weight_at(index));
        return (mix >> 16) % WHOLE_WEIGHT < servers * bands * weight;
    }
    (mix >> 32) % (info.validators.len() as u64) < servers * bands
}

/// The pairs of cells that an assigned server owes a member: half of its `band`.
///
/// A member needs half of the bands, and has about two honest servers in each even where 65% are
/// useless. So it is owed twice what it needs, and a colluder can claim no more than that either.
pub fn pairs_owed_to_member(band: Band, used_rows: usize) -> usize {
    usize::from(band.width / 2) * used_rows.div_ceil(2)
}

/// What a validator can be owed cells for, the more urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Need {
    Row,
    Blob,
}

/// The requests that are within what their senders are owed. Whoever has claimed least goes first.
#[derive(Debug, Default)]
pub(super) struct Claims {
    /// The datagrams that each peer has claimed, in each of the latest slots.
    claimed: BTreeMap<u64, FxHashMap<(Need, Validator), usize>>,
    /// Each request and when it came, by what its sender had claimed before it.
    waiting: BTreeMap<(Need, usize, Validator, u64), (Request, Time)>,
}

impl Claims {
    /// Queues `request`, which is for a running slot and can be answered from `cache`, if `peer`
    /// is still owed it. Says whether it did.
    pub fn claim(
        &mut self,
        env: &Env,
        (entry, cache): (&Entry, &BandCache),
        peer: Validator,
        request: &Request,
    ) -> bool {
        if !self.claimed.contains_key(&request.slot)
            && self.claimed.len() >= env.timing().slots_running()
            && let Some((over, _)) = self.claimed.pop_first()
        {
            self.waiting.retain(|&(.., slot), _| slot != over);
        }
        let claimed = self.claimed.entry(request.slot).or_default();
        let Some((need, claimed_max)) = terms(env, (entry, cache), peer, request) else {
            return false;
        };
        let claimed = claimed.entry((need, peer)).or_default();
        let is_owed = *claimed <= claimed_max;
        if is_owed {
            self.waiting.insert((need, *claimed, peer, request.slot), (request.clone(), env.now()));
            *claimed += request.datagrams_left();
        }
        is_owed
    }

    /// The next datagram, passing over requests that their senders no longer wait for.
    pub fn next_answer(
        &mut self,
        env: &mut Env,
        cache: &mut BandCache,
    ) -> Option<(Validator, Message)> {
        loop {
            let mut first = self.waiting.first_entry()?;
            let (peer, (request, since)) = (first.key().2, first.get_mut());
            let is_awaited = env.now().since(*since) < REQUEST_LIFE;
            match is_awaited.then(|| request.next_answer(env, cache)).flatten() {
                Some(answer) => return Some((peer, answer)),
                None => first.remove(),
            };
        }
    }
}

/// What `peer` can claim `request` for, and how many datagrams it may already have claimed for that
/// need. Rows can be claimed only after the deadline: nobody needs one sooner, and it would hold up
/// the members' downloads.
fn terms(
    env: &Env,
    (entry, cache): (&Entry, &BandCache),
    peer: Validator,
    request: &Request,
) -> Option<(Need, usize)> {
    let (info, bands) = (&entry.info, entry.holding(Axis::Column).bands);
    if !bands.contains(request.source()?)
        || !is_assigned_server(&env.network(), info, env.me().validator, peer)
    {
        return None;
    }
    let mut rows =
        Band::assigned(&entry.context(env), info.validators.key(peer)?, Axis::Row).lines();
    if env.now() >= info.deadline() && rows.any(|row| is_for_row(request.cells, row)) {
        // Enough to get the band's cells twice: bare, two columns to a datagram, and then, if the
        // row has failed its check, with a proof for each column.
        let owed = usize::from(bands.width() / 2 + bands.width());
        return Some((Need::Row, owed.checked_sub(request.datagrams_left())?));
    }
    let used_rows = cache.any(info.slot)?.manifest.layout().used_rows();
    let owed = bands.count() * pairs_owed_to_member(bands.home(), used_rows);
    Some((Need::Blob, owed.checked_sub(1)?)).filter(|_| info.in_committee(peer))
}

/// Whether `cells` are no more of any column than the pair that holds its cell of `row`.
fn is_for_row(cells: Option<Fetch>, row: LineId) -> bool {
    cells.is_some_and(|fetch| match fetch.line.axis() {
        Axis::Row => fetch.bare && fetch.line == row,
        Axis::Column => (fetch.first, fetch.count) == (row.index() & !1, 2),
    })
}
