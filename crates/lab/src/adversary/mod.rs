//! Malicious nodes and builders, each written to win.
//!
//! An adversary is a role behind an ordinary endpoint, so it runs unchanged in the simulator and
//! in a devnet. It wraps the honest role, and decides what that role hears and what becomes of
//! what it says. A message that is held back costs no uplink.
//!
//! Colluders know all that follows from the [`Cast`]: who is honest, who the victims are, who will
//! crash. They do not know an honest node's secrets, and whatever else they share crosses the
//! links.

mod builder;
mod node;
mod tip;

use std::sync::Arc;

use larkspur_protocol::{Builder, Endpoint, Machine, Node, NodeSettings, Setup};

use self::builder::Rogue;
use self::node::{Malicious, Mute};
use crate::cast::{Cast, Who};

/// What `who` runs: the honest code, or whatever the scenario puts in its place.
pub fn machine(
    cast: &Arc<Cast>,
    who: Who,
    setup: Setup,
    settings: &NodeSettings,
) -> Box<dyn Machine> {
    let Who::Node(number) = who else {
        return match cast.scenario().builder.is_empty() {
            true => Box::new(Endpoint::new(setup, Builder::new())),
            false => Box::new(Endpoint::new(setup, Rogue::new(cast))),
        };
    };
    let node = Node::new(*settings);
    match cast.group(number) {
        None => Box::new(Endpoint::new(setup, node)),
        Some(group) if Mute::suits(group) => Box::new(Mute::default()),
        Some(group) => Box::new(Endpoint::new(setup, Malicious::new(cast, number, group, node))),
    }
}
