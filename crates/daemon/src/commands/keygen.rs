//! `larkspur keygen`: makes a secret key, and prints its public half.

use std::path::PathBuf;

use clap::Args;
use larkspur_node::operator::key::{self, KeyError};
use larkspur_text::json::Hex;
use larkspur_wire::{Keys, SecretKey};

use crate::exit::{self, Failure, Outcome};

#[derive(Debug, Args)]
pub struct Arguments {
    /// Where to write the key; an existing file is never replaced
    #[arg(default_value = "node.key")]
    file: PathBuf,
    /// Keep the key under the password in the first line of this file
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// Make no new key, but put this plain one under the password
    #[arg(long, value_name = "FILE", requires = "password_file", conflicts_with = "show")]
    from: Option<PathBuf>,
    /// Only print the public half of the key that is there
    #[arg(long)]
    show: bool,
}

pub fn run(arguments: Arguments) -> Outcome {
    let seed = read_or_create(&arguments).map_err(Failure::bad_input)?;
    exit::print(Hex(SecretKey::from_seed(&seed).public().0))
}

fn read_or_create(arguments: &Arguments) -> Result<[u8; 32], KeyError> {
    let password_file = arguments.password_file.as_deref();
    let seed = match &arguments.from {
        _ if arguments.show => return key::read(&arguments.file, password_file),
        Some(plain) => key::read(plain, password_file)?,
        None => key::generate(),
    };
    key::create(&arguments.file, seed, password_file).map(|()| seed)
}
