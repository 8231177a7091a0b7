//! The options that `sim` and `devnet` share.

use std::path::PathBuf;

use clap::{Args, ValueEnum};

/// How to run a scenario.
#[derive(Clone, Debug, Args)]
pub struct RunOptions {
    /// Folder for the run's records [default: runs/NAME]
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// Replaces the scenario's seed
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Replaces the scenario's number of slots (0: until stopped)
    #[arg(long, value_name = "N")]
    pub slots: Option<u64>,
    /// Scales the scenario down to a grid of this side, keeping its ratios
    #[arg(long, value_name = "G")]
    pub grid: Option<u32>,
    /// Folder with cities.csv and rtt_ms.csv [default: a built-in world]
    #[arg(long, value_name = "DIR")]
    pub world: Option<PathBuf>,
    /// What a committee member does when many peers deny having their columns
    #[arg(long, value_enum, default_value_t = OnDenial::Refuse)]
    pub on_denial: OnDenial,
}

/// The choice between never being fooled and never being stalled by false denials.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum OnDenial {
    /// Say "unavailable"
    Refuse,
    /// Fetch secretly chosen columns, and say "available" if they pass
    Download,
}

impl RunOptions {
    /// The folder for the records of a run called `name`.
    pub fn out_dir(&self, name: &str) -> PathBuf {
        self.out.clone().unwrap_or_else(|| PathBuf::from("runs").join(name))
    }
}
