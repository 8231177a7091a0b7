//! The subcommands, one to a file. Each has an `Arguments` type and a `run` function.

mod adopt_archive;
mod begin_ledger;
mod doctor;
mod follow;
mod get;
mod keygen;
mod node;
mod put;
mod settlement;
mod verify;

use clap::Subcommand;
use larkspur_node::operator::{run_builder, run_gateway, run_node};

use self::node::DevChainConnector;
use crate::exit::Outcome;

/// Everything that an operator or a rollup needs.
#[derive(Debug, Subcommand)]
pub enum Command {
    /// Store a file through a gateway, and print its commitment
    Put(put::Arguments),
    /// Fetch a payload by its commitment, or a slot's blob from its custodians
    Get(get::Arguments),
    /// Print the commitments of a namespace's payloads, slot after slot
    Follow(follow::Arguments),
    /// Run one node, and optionally a gateway
    Node(node::Arguments),
    /// Run one builder
    Builder(node::Arguments),
    /// Run a gateway for rollups, which need not be a validator
    Gateway(node::Arguments),
    /// Say, once for each archive, from which slot on its gateways answer
    BeginLedger(begin_ledger::Arguments),
    /// Make what lies at `archive.location` a gateway's own archive, even if it is empty
    AdoptArchive(adopt_archive::Arguments),
    /// Check a node's configuration against the real world, and say what to change
    Doctor(doctor::Arguments),
    /// Check, offline, a proof that a payload was published
    Verify(verify::Arguments),
    /// Let a contract on Ethereum check that payloads were published
    #[command(subcommand)]
    Settlement(settlement::Command),
    /// Make a secret key
    Keygen(keygen::Arguments),
}

impl Command {
    /// Runs the chosen subcommand. `connect` gives a client of the development chain at an address,
    /// if this program has one.
    pub fn run(self, connect: DevChainConnector) -> Outcome {
        match self {
            Self::Put(arguments) => put::run(arguments),
            Self::Get(arguments) => get::run(arguments),
            Self::Follow(arguments) => follow::run(arguments),
            Self::Node(arguments) => node::run(arguments, run_node, connect),
            Self::Builder(arguments) => node::run(arguments, run_builder, connect),
            Self::Gateway(arguments) => node::run(arguments, run_gateway, connect),
            Self::BeginLedger(arguments) => begin_ledger::run(arguments),
            Self::AdoptArchive(arguments) => adopt_archive::run(arguments),
            Self::Doctor(arguments) => doctor::run(arguments),
            Self::Verify(arguments) => verify::run(arguments),
            Self::Settlement(command) => settlement::run(command),
            Self::Keygen(arguments) => keygen::run(arguments),
        }
    }
}
