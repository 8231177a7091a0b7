//! `larkspur settlement`: registers a signer, deploys the contract, and relays roots to it.

use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use clap::{Args, Subcommand};
use larkspur_node::api::{Client, ClientError};
use larkspur_node::operator::{Config, key, signer_registration};
use larkspur_relay::{
    Address, Ethereum, Item, Mined, Relay, RelayError, Source, Unserved, Wallet, deploy,
};
use larkspur_rollup::commitment::Commitment;
use larkspur_runtime::tasks;
use larkspur_settlement::Refusal;
use larkspur_text::json::Hex;
use tokio::task::block_in_place;

use crate::exit::{self, Failure, Outcome};
use crate::remote::Remote;

/// The pause between two looks at the gateway.
const POLL_EVERY: Duration = Duration::from_secs(2);

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Print what a validator gives its chain, to be drawn as a signer
    Register {
        /// The node's configuration
        #[arg(long, value_name = "FILE", default_value = "node.toml")]
        config: PathBuf,
    },
    /// Deploy the contract, and print its address
    Deploy {
        /// The first term that it trusts [default: the current one]
        #[arg(long, value_name = "N")]
        term: Option<u64>,
        /// That term's ID, as the chain publishes it [default: take the gateway's word]
        #[arg(long, value_name = "ID")]
        term_id: Option<Hex<32>>,
        #[command(flatten)]
        ends: Ends,
    },
    /// Relay every handover, and the root of each slot in which the gateway confirms a put, until stopped
    Relay {
        /// Relay only what this payload needs, have the contract verify it, and end
        commitment: Option<Commitment>,
        /// The contract's address
        #[arg(long, value_name = "ADDRESS")]
        contract: Address,
        #[command(flatten)]
        ends: Ends,
    },
}

/// The gateway at one end, and the Ethereum account at the other.
#[derive(Debug, Args)]
pub struct Ends {
    /// The JSON-RPC address of an Ethereum node
    #[arg(long, value_name = "URL")]
    ethereum: String,
    /// The file with the secret key of the account that pays, as 64 hex digits
    #[arg(long, value_name = "FILE")]
    account: PathBuf,
    /// The most to pay for a unit of gas
    #[arg(long, value_name = "GWEI", default_value_t = 100)]
    max_fee_gwei: u32,
    /// How long to wait for a term or a certificate that the gateway does not have yet
    #[arg(long, value_name = "SECONDS", default_value_t = 180)]
    patience: u64,
    #[command(flatten)]
    remote: Remote,
}

struct Gateway(Client);

impl Source for Gateway {
    fn get(&self, path: &str) -> Result<Vec<u8>, Unserved> {
        block_in_place(|| self.0.settlement(path)).map(Vec::from).map_err(|error| match error {
            ClientError::Refused(425, _) => Unserved::NotYet(error.to_string()),
            ClientError::Refused(404 | 410, _) => Unserved::Never(error.to_string()),
            _ => Unserved::Failed(error.to_string()),
        })
    }
}

impl Ends {
    fn connect(&self) -> Outcome<(Wallet, Gateway)> {
        let ethereum = Ethereum::new(&self.ethereum).map_err(Failure::bad_input)?;
        let secret = key::read(&self.account, None).map_err(Failure::bad_input)?;
        let wallet = Wallet::new(ethereum, &secret, u64::from(self.max_fee_gwei) * 1_000_000_000);
        let unfit =
            || Failure::bad_input(format!("{}: not a secp256k1 key", self.account.display()));
        Ok((wallet.ok_or_else(unfit)?, Gateway(self.remote.client()?)))
    }

    /// Repeats `attempt` for as long as it only comes too early.
    fn patiently<T>(&self, attempt: impl Fn() -> Result<T, RelayError>) -> Outcome<T> {
        let began = Instant::now();
        loop {
            match attempt() {
                Err(RelayError::Gateway(Unserved::NotYet(_)))
                    if began.elapsed().as_secs() < self.patience =>
                {
                    sleep(POLL_EVERY / 4);
                }
                outcome => return outcome.map_err(blame),
            }
        }
    }
}

fn blame(error: RelayError) -> Failure {
    match error {
        RelayError::NoContract(_) | RelayError::OtherTerm(..) => Failure::bad_input(error),
        _ => Failure::failed(error),
    }
}

pub fn run(command: Command) -> Outcome {
    let threads = tasks::runtime(Some(1)).map_err(Failure::failed)?;
    match command {
        Command::Register { config: path } => {
            let wrong =
                |problem: String| Failure::bad_input(format!("{}: {problem}", path.display()));
            let config = Config::load(&path).map_err(|error| wrong(error.to_string()))?;
            let registration =
                signer_registration(&config).map_err(|error| wrong(error.to_string()))?;
            exit::print(serde_json::json!(registration))
        }
        Command::Deploy { term, term_id, ends } => {
            let (wallet, gateway) = ends.connect()?;
            let (term, mined) =
                ends.patiently(|| threads.block_on(deploy(&wallet, &gateway, term, term_id)))?;
            let (number, id, gas) = (term.number, Hex(term.id().0), mined.gas_used.0);
            exit::warn(format!(
                "deployed for {gas} gas; it trusts term {number}, whose ID is {id}"
            ));
            exit::print(
                mined.contract_address.ok_or(Failure::failed("the receipt names no contract"))?,
            )
        }
        Command::Relay { commitment, contract, ends } => {
            let (wallet, gateway) = ends.connect()?;
            let mut relay = Relay::new(&wallet, &gateway, contract, &report);
            let Some(commitment) = commitment else {
                return keep_relaying(|| threads.block_on(relay.catch_up()));
            };
            let (proof, gas) = ends.patiently(|| threads.block_on(relay.settle(&commitment)))?;
            let (slot, bytes) = (proof.slot(), proof.to_bytes().len());
            exit::print(format!(
                "the contract verifies the payload in slot {slot}: {gas} gas, with a proof of {bytes} bytes"
            ))
        }
    }
}

fn report(item: Item, outcome: Result<&Mined, Refusal>) {
    exit::warn(match outcome {
        Ok(mined) => {
            format!("relayed {item}: {} gas, in {}", mined.gas_used.0, mined.transaction_hash)
        }
        Err(refusal) => format!("warning: skipped {item}: {refusal}"),
    });
}

/// Outlasts any outage of either end, and stops only at what no waiting can repair.
fn keep_relaying(mut catch_up: impl FnMut() -> Result<(), RelayError>) -> Outcome {
    let (mut has_worked, mut last_warning) = (false, None);
    loop {
        match catch_up() {
            Ok(()) => (has_worked, last_warning) = (true, None),
            Err(error @ (RelayError::Expired(_) | RelayError::OtherTerm(..))) => {
                return Err(blame(error));
            }
            // Later on, that is an Ethereum node which is syncing again.
            Err(error @ RelayError::NoContract(_)) if !has_worked => return Err(blame(error)),
            Err(error) => {
                if last_warning.replace(error.to_string()) != last_warning {
                    exit::warn(format!("warning: {error}; trying again"));
                }
            }
        }
        sleep(POLL_EVERY);
    }
}
