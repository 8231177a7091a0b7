//! `larkspurd`, the program that operators run. It links no lab, adversary or development chain.

use std::process::ExitCode;

use clap::Parser;
use larkspur_daemon::{Command, exit};

/// A node, a builder or a gateway of Larkspur's data-availability layer.
#[derive(Debug, Parser)]
#[command(name = "larkspurd", version = larkspur_daemon::VERSION)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    exit::run(|arguments: Arguments| arguments.command.run(|_| None))
}
