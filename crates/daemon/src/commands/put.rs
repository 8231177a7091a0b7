//! `larkspur put`: hands a file to a gateway, and prints its commitment once it is confirmed.

use std::io::Read;
use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use indicatif::ProgressBar;
use larkspur_client::{Gateways, Namespace};

use crate::exit::{self, Failure, Outcome};
use crate::remote::Remote;

#[derive(Debug, Args)]
pub struct Arguments {
    /// The payload, or - for standard input
    file: PathBuf,
    /// Name it by its Keccak-256, and not by its place in a blob
    // The caller then knows the commitment before the put. That gain was not measured. It is off
    // because such a payload must be searched for, and may have only 130,672 bytes by default. Turn
    // it on for a rollup that uses Keccak commitments. See journal/finding-a-keccak-commitment.md.
    #[arg(long)]
    keccak: bool,
    /// List it in this namespace
    #[arg(long, value_name = "NAME")]
    namespace: Option<Namespace>,
    #[command(flatten)]
    remote: Remote,
}

pub fn run(Arguments { file, keccak, namespace, remote }: Arguments) -> Outcome {
    let mut payload = Vec::new();
    let read = match file.to_str() {
        Some("-") => std::io::stdin().read_to_end(&mut payload),
        _ => std::fs::File::open(&file).and_then(|mut file| file.read_to_end(&mut payload)),
    };
    read.map_err(|error| Failure::bad_input(format!("{}: {error}", file.display())))?;

    let spinner = ProgressBar::new_spinner().with_message("waiting for an accepted blob");
    spinner.enable_steady_tick(Duration::from_millis(100));
    let put = if keccak { Gateways::put_keccak } else { Gateways::put };
    let commitment = put(&remote.gateways()?, payload, namespace);
    spinner.finish_and_clear();
    exit::print(commitment?)
}
