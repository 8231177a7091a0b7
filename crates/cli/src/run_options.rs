//! The options that `sim` and `devnet` share.

use std::path::{Path, PathBuf};

use clap::Args;
use larkspur_lab::population::Population;
use larkspur_lab::scenario::{DOWN_MBIT, Overrides, Scenario};
use larkspur_lab::world::World;
use larkspur_protocol::{Confirm, NodeSettings};

use larkspur_daemon::exit::{Failure, Outcome};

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
    /// When nodes fetch the whole blob after their verdict: never, as-needed or always
    #[arg(long, value_name = "WHEN", default_value_t = Confirm::AsNeeded)]
    pub confirm: Confirm,
    /// The nodes' downlink in a scenario that names none
    #[arg(long, value_name = "N", default_value_t = DOWN_MBIT)]
    pub down_mbit: f64,
}

impl RunOptions {
    /// Draws the population of the scenario in the file `scenario`, as these options change it.
    pub fn population(&self, scenario: &Path) -> Outcome<Population> {
        self.population_of(self.load(scenario)?)
    }

    /// Reads the file `scenario`, with the downlink of these options but not scaled down.
    pub fn load(&self, scenario: &Path) -> Outcome<Scenario> {
        Scenario::load_on(scenario, self.down_mbit).map_err(Failure::bad_input)
    }

    /// Draws the population of `scenario`, as these options change it.
    pub fn population_of(&self, scenario: Scenario) -> Outcome<Population> {
        let grid = self.grid.map(|grid| grid as usize);
        let Self { seed, slots, .. } = *self;
        let scenario = scenario.with(Overrides { seed, slots, grid });
        let world = World::open(self.world.as_deref()).map_err(Failure::bad_input)?;
        let population =
            scenario.and_then(|it| Population::new(it, world)).map_err(Failure::bad_input)?;
        if let Err(shortfall) = population.check_capacity() {
            eprintln!("warning: an operator's node would refuse these parameters: {shortfall}");
        }
        Ok(population)
    }

    /// What every node is set to.
    pub fn settings(&self) -> NodeSettings {
        NodeSettings { confirm: self.confirm, ..NodeSettings::default() }
    }

    /// The folder for the records of a run called `name`.
    pub fn out_dir(&self, name: &str) -> PathBuf {
        self.out.clone().unwrap_or_else(|| PathBuf::from("runs").join(name))
    }
}
