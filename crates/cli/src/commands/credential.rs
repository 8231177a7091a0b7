//! `larkspur credential`: as a network's authority, vouches for a validator's key.

use std::path::PathBuf;

use clap::Args;
use larkspur_node::operator::files::read_secret;
use larkspur_node::spelling::{CredentialHex, Hex};
use larkspur_protocol::{Credential, PublicKey, SecretKey, Validator};

use crate::exit::{Failure, Outcome};

#[derive(Debug, Args)]
pub struct Arguments {
    /// The validator's public key, as keygen printed it
    key: Hex<32>,
    /// The validator's number; give each number to one key only
    #[arg(long, value_name = "N")]
    validator: u32,
    /// The chain's ID
    #[arg(long, value_name = "0x...")]
    chain: Hex<32>,
    /// The secret key of the network's authority
    #[arg(long, value_name = "FILE")]
    authority: PathBuf,
}

pub fn run(Arguments { key, validator, chain, authority }: Arguments) -> Outcome {
    let authority = SecretKey::from_seed(&read_secret(&authority).map_err(Failure::bad_input)?);
    let issued = Credential::issue(&authority, &chain.0, Validator(validator), PublicKey(key.0));
    println!("{}", CredentialHex::from(issued));
    Ok(())
}
