//! `larkspur adopt-archive`: makes what lies at `archive.location` a gateway's own archive.

use std::path::PathBuf;

use clap::Args;
use larkspur_node::operator::{Config, adopt_archive};

use crate::exit::{self, Failure, Outcome};

#[derive(Debug, Args)]
pub struct Arguments {
    /// The gateway's configuration. Its archive must be mounted
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
}

pub fn run(Arguments { config: path }: Arguments) -> Outcome {
    let config = Config::load(&path)
        .map_err(|error| Failure::bad_input(format!("{}: {error}", path.display())))?;
    adopt_archive(&config).map_err(Failure::failed)?;
    exit::print(format!("{} is this gateway's archive.", config.archive.location))
}
