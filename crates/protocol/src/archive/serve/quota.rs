//! The cells that a peer is owed for its own row in the current slot, however many others ask.
//!
//! Every validator needs a few cells from half of the column bands. If it could claim them from any
//! custodian, 6,000 flooders could claim from each honest one more than its uplink carries in a
//! slot. So the slot's randomness gives each asker a few *assigned servers* in every band, and only
//! those owe it anything.
//!
//! Invariant: what a peer is owed does not depend on what any other has claimed.

use larkspur_grid::{Axis, LineId};
use larkspur_wire::{ASSIGNED_SERVERS, Band, Fetch, Network, SlotInfo, Validator};
use rustc_hash::FxHashMap;

use super::Request;
use crate::archive::inventory::Entry;
use crate::endpoint::Env;

/// Whether the column custodian `server` owes `asker` the cells where their bands cross and, if
/// that is a member, [part of its band](super::pairs_owed_to_member).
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
    let bands = u64::from(info.context(network).bands);
    (mix >> 32) % (info.validators.len() as u64) < ASSIGNED_SERVERS * bands
}

/// The datagrams that each peer has claimed in one slot. Only peers that are owed any are listed.
#[derive(Debug, Default)]
pub(super) struct Quotas {
    slot: u64,
    claimed: FxHashMap<Validator, usize>,
}

impl Quotas {
    /// Whether `peer` is still owed all of `request`. If so it is now owed that much less.
    pub fn claim(&mut self, env: &Env, entry: &Entry, peer: Validator, request: &Request) -> bool {
        if self.slot != request.slot {
            *self = Self { slot: request.slot, claimed: FxHashMap::default() };
        }
        let claimed = self.claimed.get(&peer).unwrap_or(&0) + request.datagrams_left();
        let is_owed = request.cells.is_some_and(|fetch| claimed <= quota(env, entry, peer, fetch));
        if is_owed {
            self.claimed.insert(peer, claimed);
        }
        is_owed
    }
}

/// How many datagrams `peer` is owed in all, if it asks for such cells as these.
fn quota(env: &Env, entry: &Entry, peer: Validator, fetch: Fetch) -> usize {
    let is_owed = is_assigned_server(&env.network(), &entry.info, env.me().validator, peer)
        && entry.info.validators.key(peer).is_some_and(|key| {
            let rows = Band::assigned(&entry.context(env), key, Axis::Row);
            rows.lines().any(|row| is_for_row(fetch, row))
        });
    let width = usize::from(entry.holding(Axis::Column).band.width);
    // Once bare, two columns to a datagram, and once more with a proof in each column.
    if is_owed { width / 2 + width } else { 0 }
}

/// Whether `fetch` takes no more from any column than the pair that holds its cell of `row`.
fn is_for_row(fetch: Fetch, row: LineId) -> bool {
    match fetch.line.axis() {
        Axis::Row => fetch.bare && fetch.line == row,
        Axis::Column => (fetch.first, fetch.count) == (row.index() & !1, 2),
    }
}
