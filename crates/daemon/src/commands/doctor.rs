//! `larkspur doctor`: checks a node's configuration against the real world.

use std::path::{Path, PathBuf};

use clap::Args;
use larkspur_chain_view::finding;
use larkspur_chain_view::finding::Finding;
use larkspur_node::operator::{Config, RunError, examine};
use larkspur_text::json::{ValidatorSetJson, from_json};
use larkspur_wire::ValidatorSet;

use crate::exit::{self, Failure, Outcome};

#[derive(Debug, Args)]
pub struct Arguments {
    /// The configuration to check. Its node may be running, and then more can be checked
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
    /// A validator set in the chain interface's JSON, to see which link this node needs in it
    #[arg(long, value_name = "FILE")]
    validators: Option<PathBuf>,
}

pub fn run(Arguments { config: path, validators }: Arguments) -> Outcome {
    let refuse = |problem: String| Failure::bad_input(format!("{}: {problem}", path.display()));
    let config = Config::load(&path).map_err(|error| refuse(error.to_string()))?;
    let read = |path: PathBuf| {
        read_set(&path).map_err(|error| Failure::bad_input(format!("{}: {error}", path.display())))
    };
    let set = validators.map(read).transpose()?;
    let findings = examine(&config, set.as_ref()).map_err(|error| match error {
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

fn read_set(path: &Path) -> Result<ValidatorSet, Box<dyn std::error::Error>> {
    let text = larkspur_text::file::read(path)?;
    Ok(from_json::<ValidatorSetJson>(text.as_bytes())?.try_into()?)
}
