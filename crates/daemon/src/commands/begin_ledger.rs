//! `larkspur begin-ledger`: says where the ledger of a new archive begins.

use std::path::PathBuf;

use clap::Args;
use larkspur_node::operator::{Config, begin_ledger};

use crate::exit::{self, Failure, Outcome};

#[derive(Debug, Args)]
pub struct Arguments {
    /// The configuration of a gateway on that archive
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
    /// A slot before which your rollups published nothing. It can never be changed
    #[arg(long, value_name = "SLOT")]
    first_slot: u64,
}

pub fn run(Arguments { config: path, first_slot }: Arguments) -> Outcome {
    let config = Config::load(&path)
        .map_err(|error| Failure::bad_input(format!("{}: {error}", path.display())))?;
    begin_ledger(&config, first_slot).map_err(Failure::failed)?;
    exit::print(format!("The ledger in {} begins at slot {first_slot}.", config.archive.location))
}
