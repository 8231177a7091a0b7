//! What a node and the chain tell each other: slots and validators one way, and votes the other.
//!
//! Consensus is somebody else's job. `spec/` says what the chain must provide.

pub mod committee;
mod custody;
pub mod decision;
pub mod dev_chain;
pub mod share;
pub mod slot;
pub mod validators;
pub mod vote;
pub mod vote_tally;
