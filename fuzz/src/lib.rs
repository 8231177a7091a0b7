//! Fuzz targets for every decoder and state machine. `fuzz/run` runs them.
//!
//! A target is a function of some bytes that panics if it finds a fault. Random bytes would never
//! get past a hash or a signature, so most targets read theirs as choices: which genuine data to
//! take, how to damage it, and what to do next. The tests here run each target briefly, on stable
//! Rust, so that none goes stale.

mod evidence;
mod fixture;
mod grid;
mod operator;
mod play;
mod settlement;
mod store;
#[path = "../../crates/protocol/tests/stories/support/mod.rs"]
mod support;
mod tape;
#[cfg(test)]
mod tests;
mod wire;

use self::play::{builder, node, reader, streams};

/// Something to fuzz.
pub struct Target {
    pub name: &'static str,
    /// Panics if the input shows a fault.
    pub run: fn(&[u8]),
    /// Inputs that get far.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

const fn target(name: &'static str, run: fn(&[u8]), seeds: fn() -> Vec<Vec<u8>>) -> Target {
    Target { name, run, seeds }
}

/// Every target.
pub const TARGETS: &[Target] = &[
    target("node", |input| _ = node::play(input), node::scripts),
    target("streams", |input| _ = streams::play(input), streams::scripts),
    target("builder", |input| _ = builder::play(input), builder::scripts),
    target("reader", |input| _ = reader::play(input), reader::scripts),
    target("datagram", wire::datagram, wire::datagrams),
    target("verdict", wire::verdict, wire::verdicts),
    target("evidence", evidence::accuse, evidence::accusations),
    target("settlement", settlement::forge, settlement::forgeries),
    target("cells", grid::cells, grid::in_order),
    target("manifest", grid::manifest, grid::in_order),
    target("pieces", grid::pieces, grid::in_order),
    target("erasure-code", grid::erasure_code, grid::in_order),
    target("verdict-log", store::verdict_log, store::undamaged),
    target("custody-files", store::custody_files, store::undamaged),
    target("scenario", operator::scenario, operator::scenarios),
    target("config", operator::config, operator::configs),
    target("gateway", operator::gateway, operator::gateway_inputs),
    target("node-record", operator::node_record, operator::node_records),
    target("chain-frames", operator::chain_frames, operator::some_frames),
];
