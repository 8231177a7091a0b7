//! Scenarios, links, adversaries, the simulator, the devnet, checks and reports.

pub mod records;
