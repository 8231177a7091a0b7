//! `larkspur node`, `builder` and `gateway`: run one by hand, from a configuration file.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::Args;
use larkspur_node::operator::config::Chain;
use larkspur_node::operator::{ChainFeed, Config, RunError};

use crate::exit::{Failure, Outcome};

#[derive(Debug, Args)]
pub struct Arguments {
    /// The configuration; deploy/node.toml documents every key
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
}

/// Gives a client of the development chain at an address, if the program has one.
pub type DevChainConnector = fn(SocketAddr) -> Option<Box<dyn ChainFeed>>;

type Process = fn(&Config, Option<&dyn ChainFeed>) -> Result<(), RunError>;

pub fn run(arguments: Arguments, run: Process, connect: DevChainConnector) -> Outcome {
    larkspur_node::VERSION.get_or_init(|| crate::VERSION);
    let path = arguments.config;
    let refuse = |problem: String| Failure::bad_input(format!("{}: {problem}", path.display()));
    let config = Config::load(&path).map_err(|error| refuse(error.to_string()))?;
    let feed = if let Chain::Dev(address) = config.chain { connect(address) } else { None };
    run(&config, feed.as_deref()).map_err(|error| match error {
        RunError::Config(wrong) => refuse(wrong.to_string()),
        RunError::Io(error) => Failure::failed(error),
    })
}
