//! The subcommands, one to a file. Each has an `Arguments` type and a `run` function.

mod check;
mod report;

use clap::Subcommand;

use crate::exit::Outcome;

/// Everything that `larkspur` can do.
#[derive(Debug, Subcommand)]
pub enum Command {
    /// Judge a finished run from its records alone
    Check(check::Arguments),
    /// Write report.html, one page that explains a finished run
    Report(report::Arguments),
}

impl Command {
    /// Runs the chosen subcommand.
    pub fn run(self) -> Outcome {
        match self {
            Self::Check(arguments) => check::run(arguments),
            Self::Report(arguments) => report::run(arguments),
        }
    }
}
