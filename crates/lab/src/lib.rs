//! Scenarios, links, adversaries, the simulator, the devnet, checks and reports.

pub mod actors;
pub mod adversary;
pub mod audit;
pub mod breakdown;
pub mod cast;
pub mod check;
pub mod devnet;
pub mod dice;
pub mod errand;
pub mod link;
pub mod records;
pub mod report;
pub mod scenario;
pub mod sim;
pub mod swarm;
pub mod world;
