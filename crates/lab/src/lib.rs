//! Scenarios, links, adversaries, the simulator, the devnet, checks and reports.

pub mod cast;
pub mod dice;
pub mod link;
pub mod breakdown;
pub mod check;
pub mod records;
pub mod scenario;
pub mod world;
