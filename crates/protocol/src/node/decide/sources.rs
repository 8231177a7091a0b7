//! The custodians from whom a sampler can have cells, and what it has learnt of them in this slot.

use larkspur_grid::LineId;
use larkspur_wire::{Band, Validator};
use rustc_hash::FxHashMap;

use crate::endpoint::Env;
use crate::node::context::SlotContext;

/// How a peer has shown that it works, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// It has served a good cell.
    Server,
    /// It has brought a good piece.
    Supplier,
}

/// The custodians that a sampler asks, and those that have served it.
#[derive(Default)]
pub(super) struct SampleSources {
    /// The known custodians of each band that has been asked, in the order of their lots.
    custodians: FxHashMap<Band, Vec<Validator>>,
    /// The first peer to serve a good cell of each band.
    servers: FxHashMap<Band, Validator>,
    /// Where blobs may go straight, what each peer has shown. It keeps many bands, and that holds for all of them.
    standings: FxHashMap<Validator, Standing>,
}

impl SampleSources {
    /// The custodians of the band of `column`, in the order in which to ask them.
    pub fn of(&mut self, env: &Env, slot: &SlotContext, column: LineId) -> &[Validator] {
        let band = Band::of_line(&slot.context, column);
        self.custodians.entry(band).or_insert_with(|| {
            let mut custodians = slot.custodians.of(env.view(), band);
            let lot = slot.custodians.lots(band, env.me().validator);
            custodians.sort_by_cached_key(|&peer| slot.custodians.rank(peer, lot(peer).into()));
            custodians
        })
    }

    /// The place of `peer` in the order in which the custodians of `column` are asked.
    pub fn place_of(&self, slot: &SlotContext, column: LineId, peer: Validator) -> Option<usize> {
        self.custodians
            .get(&Band::of_line(&slot.context, column))?
            .iter()
            .position(|&it| it == peer)
    }

    /// Notes that `peer` has served a good cell of `column`.
    pub fn served(&mut self, slot: &SlotContext, column: LineId, peer: Validator) {
        self.servers.entry(Band::of_line(&slot.context, column)).or_insert(peer);
        if slot.route.is_some() {
            self.standings.insert(peer, Standing::Server);
        }
    }

    /// Notes that these `peers` have sent this node pieces straight.
    pub fn supplied(&mut self, peers: &[Validator]) {
        peers.iter().for_each(|&peer| _ = self.standings.entry(peer).or_insert(Standing::Supplier));
    }

    /// The custodian of `column` that is likeliest to serve it, if any has shown that it works.
    pub fn best_of(
        &mut self,
        env: &Env,
        slot: &SlotContext,
        column: LineId,
    ) -> Option<(Validator, Standing)> {
        if slot.route.is_none() {
            let server = self.servers.get(&Band::of_line(&slot.context, column));
            return server.map(|&peer| (peer, Standing::Server));
        }
        let custodians = self.of(env, slot, column).to_vec().into_iter();
        let known = custodians.filter_map(|peer| Some((peer, *self.standings.get(&peer)?)));
        known.min_by_key(|&(_, standing)| standing)
    }
}
