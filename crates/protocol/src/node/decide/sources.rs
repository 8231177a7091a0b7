//! The custodians from whom a sampler can have cells, and what it has learnt of them in this slot.

use larkspur_grid::LineId;
use larkspur_wire::{Band, Validator};
use rustc_hash::FxHashMap;

use crate::endpoint::Env;
use crate::node::context::SlotContext;

/// The custodians that a sampler asks, and those that have served it.
#[derive(Default)]
pub(super) struct SampleSources {
    /// The known custodians of each band that has been asked, in the order of their lots.
    custodians: FxHashMap<Band, Vec<Validator>>,
    /// The first peer to serve a good cell of each band.
    servers: FxHashMap<Band, Validator>,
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
    }

    /// A peer that has served the band of `column`, and so is likely to again.
    pub fn server_of(&self, slot: &SlotContext, column: LineId) -> Option<Validator> {
        self.servers.get(&Band::of_line(&slot.context, column)).copied()
    }
}
