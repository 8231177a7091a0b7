//! `larkspur doctor`: checks a node's configuration against the real world.

use std::path::PathBuf;

use clap::Args;
use larkspur_chain_view::finding;
use larkspur_chain_view::finding::Finding;
use larkspur_node::operator::{Config, RunError, examine};

use crate::exit::{self, Failure, Outcome};

#[derive(Debug, Args)]
pub struct Arguments {
    /// The configuration to check. Its node may be running, and then more can be checked
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
}

pub fn run(Arguments { config: path }: Arguments) -> Outcome {
    let refuse = |problem: String| Failure::bad_input(format!("{}: {problem}", path.display()));
    let config = Config::load(&path).map_err(|error| refuse(error.to_string()))?;
    let findings = examine(&config).map_err(|error| match error {
        RunError::Config(wrong) => refuse(wrong.to_string()),
        RunError::Io(error) => Failure::failed(error),
    })?;
    for Finding { check, outcome, message } in &findings {
        let mark = match outcome {
            finding::Outcome::Passed => "ok",
            finding::Outcome::Failed => "FAILED",
            finding::Outcome::Unknown => "unknown",
        };
        exit::print(format!("{mark:8}{:11}{message}", check.name()))?;
    }
    match findings.iter().any(|it| it.outcome == finding::Outcome::Failed) {
        true => Err(Failure::ChecksFailed),
        false => Ok(()),
    }
}
