//! Choosing the custodians that a member may ask for a lane, and the order in which it first tries them.
//!
//! Without stakes it may ask them all. With stakes it draws each light one by its weight, so that cheap keys
//! cannot use up its requests.
//!
//! Invariant: a custodian's chance depends on its share of the band's weight, and not on how the rest is split.

use larkspur_wire::{Band, Validator};
use rand::RngExt;

use super::source::Source;
use crate::endpoint::Env;
use crate::node::stream::terms::{CROWD_MAX, serving_crowd};
use crate::peers::Custodians;

/// A member's sources among the `known` custodians of `band`. Both are in ascending order.
pub(super) fn sources(
    env: &mut Env,
    custodians: &Custodians,
    band: Band,
    mut known: Vec<Validator>,
) -> Vec<Source> {
    if custodians.is_weighted() {
        known.retain(|&peer| env.rng.random_range(0..custodians.crowd(band, peer)) < CROWD_MAX);
    }
    let (count, own_place) = (known.len(), env.me().validator.0 as usize);
    let source = |(place, peer)| {
        let crowd = serving_crowd(custodians, band, peer);
        // A light custodian that is drawn stands for those that are not.
        let weight =
            custodians.weight(peer) as f64 * (custodians.crowd(band, peer) as f64 / crowd as f64);
        // Each member has an order of its own, so that they do not all try the same ones.
        let order = match custodians.is_weighted() {
            true => usize::from(env.rng.random::<u16>()) * crowd,
            false => (place + own_place) % count,
        };
        Source::new(peer, crowd, weight as f32, order as u32)
    };
    known.into_iter().enumerate().map(source).collect()
}
