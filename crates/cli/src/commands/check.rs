//! `larkspur check`: judges a finished run from its records alone.

use std::path::PathBuf;

use clap::Args;
use larkspur_lab::records::Run;

use crate::exit::{Failure, Outcome};

#[derive(Debug, Args)]
pub struct Arguments {
    /// The run's folder, or one folder for each of its hosts
    #[arg(required = true, value_name = "DIR")]
    folders: Vec<PathBuf>,
}

pub fn run(arguments: Arguments) -> Outcome {
    let run = Run::open(&arguments.folders).map_err(Failure::bad_input)?;
    for slot in 0..run.slot_count() {
        println!("slot {slot}: {} entries", run.entries(slot).map_err(Failure::bad_input)?.len());
    }
    Ok(())
}
