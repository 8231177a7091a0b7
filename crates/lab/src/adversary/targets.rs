//! Ranks the column bands by weakness, for colluders to aim at. The assignment is public 8 s before
//! a slot, and they know who is honest.

use larkspur_grid::{Axis, Context};
use larkspur_protocol::Custodians;
use larkspur_wire::{Band, Validator};

use crate::population::Population;

/// Every column band with its honest custodians. Those with the fewest come first.
pub(super) fn weakest_bands(
    population: &Population,
    context: &Context,
    custodians: &Custodians,
) -> Vec<(Band, Vec<Validator>)> {
    let honest = |band| {
        let mut all = custodians.all(band).to_vec();
        all.retain(|peer| population.is_honest_node(peer.0));
        all.shrink_to_fit();
        (band, all)
    };
    let mut bands: Vec<_> = Band::all(context, Axis::Column).map(honest).collect();
    bands.sort_by_key(|(_, honest)| honest.len());
    bands
}
