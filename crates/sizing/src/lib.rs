//! What a network's links can carry, worked out from its parameters before it runs.

pub mod capacity;
pub mod holdable;
mod shares;
