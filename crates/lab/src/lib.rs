//! Scenarios, links, adversaries, the simulator, the devnet, checks and reports.
//!
//! A run goes through four stages.
//!
//! | Stage | Module | What it does |
//! |---|---|---|
//! | describe | [`scenario`], [`world`] | read what is to happen, and where |
//! | | [`population`], [`rng`] | work out who is who, from the seed |
//! | run | [`participants`], [`adversary`] | make everybody's machine, honest or not |
//! | | [`link`], `probes` | model a link; audit custodians, and send readers |
//! | | [`sim`], [`devnet`] | drive all of those, in virtual time or as real processes |
//! | record | [`records`] | keeps what was seen to happen |
//! | judge | [`check`] | holds the records against the promises |
//! | | [`breakdown`], [`report`] | show where the time and the bytes went |
//!
//! [`swarm`] does all of it thousands of times, with scenarios drawn at random, and [`search`] to
//! find the adversary that makes a slot slowest.

pub mod adversary;
pub mod breakdown;
pub mod check;
pub mod devnet;
pub mod link;
pub mod participants;
pub mod population;
mod probes;
pub mod records;
pub mod report;
pub mod rng;
pub mod scenario;
pub mod search;
mod sharing;
pub mod sim;
pub mod swarm;
mod timer_queue;
pub mod world;
