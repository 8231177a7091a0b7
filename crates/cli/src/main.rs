//! The `larkspur` command: arguments and output only.
//!
//! Each subcommand is one file in [`commands`]. It returns an [`exit::Outcome`], and this file
//! turns that into the exit status: 0 for success, 1 for a failure and 2 for bad input.

#[allow(unsafe_code)]
mod allocator;
mod commands;
mod exit;
mod remote;
mod run_options;

use std::process::ExitCode;

use clap::Parser;
use clap::error::ErrorKind;

use crate::exit::Failure;

/// Larkspur's data-availability layer, and the lab that tests it.
#[derive(Debug, Parser)]
#[command(name = "larkspur", version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let outcome = match Arguments::try_parse() {
        Ok(arguments) => arguments.command.run(),
        Err(error) if asks_for_help(&error) => error.exit(),
        Err(error) => Err(Failure::bad_input(first_paragraph(&error))),
    };
    outcome.map_or_else(Failure::announce, |()| ExitCode::SUCCESS)
}

fn asks_for_help(error: &clap::Error) -> bool {
    !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand
}

/// What clap says is wrong, without the usage text that it appends.
fn first_paragraph(error: &clap::Error) -> String {
    let text = error.to_string();
    text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default().to_owned()
}
