//! The development chain as a service, which announces slots, tallies votes and decides.
//!
//! A node could work out a [`DevChain`](larkspur_wire::DevChain) from its own clock, but must
//! not: with an old disk and a clock that has stepped back, it would decide a slot twice. So it
//! asks a [`ChainServer`], through a [`ChainClient`], which slots are already out, and which are its own.
//!
//! Each TCP connection carries one request. Nothing is authenticated and anybody may enrol, so the
//! service is for development only.

mod client;
mod courier;
mod enrolment;
mod fence;
mod finaliser;
mod frames;
mod server;
mod terms;
#[cfg(test)]
mod tests;

pub use client::ChainClient;
pub use finaliser::Finaliser;
pub use server::{ChainServer, ChainSetup, Deciding};
