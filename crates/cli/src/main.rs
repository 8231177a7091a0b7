//! The `larkspur` command: arguments and output only.
//!
//! It has all of `larkspurd`'s subcommands, and adds the lab's, each of which is one file in
//! [`commands`].

#[allow(unsafe_code)]
mod allocator;
mod commands;
mod round_trip;
mod run_options;

use std::process::ExitCode;

use clap::Parser;
use larkspur_daemon::exit::{self, Failure};

/// Larkspur's data-availability layer, and the lab that tests it.
#[derive(Debug, Parser)]
#[command(name = "larkspur", version = larkspur_daemon::VERSION)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
    /// For a devnet's gateway, which must not outlive its supervisor
    #[arg(long, hide = true, global = true)]
    die_with: Option<u32>,
}

fn main() -> ExitCode {
    exit::run(|Arguments { command, die_with }| {
        die_with.map(larkspur_lab::devnet::die_with).transpose().map_err(Failure::failed)?;
        command.run()
    })
}
