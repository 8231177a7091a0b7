//! `larkspur settlement`: registers a signer, deploys the contract, and relays roots to it.

use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use clap::{Args, Subcommand};
use larkspur_node::api::{Client, ClientError};
use larkspur_node::operator::{Config, key, signer_registration};
use larkspur_relay::{
    Address, Ethereum, Event, Relay, RelayError, Source, Unserved, Wallet, addition, deploy,
    deploy_validator, first_term,
};
use larkspur_rollup::commitment::Commitment;
use larkspur_runtime::tasks;
use larkspur_text::json::Hex;
use tokio::task::spawn_blocking;

use crate::exit::{self, Failure, Outcome};
use crate::remote::Remote;

/// How long the gateway may take to answer. A relay does nothing else meanwhile.
const ANSWER_WITHIN: Duration = Duration::from_secs(20);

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
        #[command(flatten)]
        first: FirstTerm,
        #[command(flatten)]
        ends: Ends,
    },
    /// Deploy the contract that a Nitro chain's prover asks for good, and print its address
    DeployValidator {
        /// The address of the rollup's bridge
        #[arg(long, value_name = "ADDRESS")]
        bridge: Address,
        /// A contract that the chain used before the prover's present one, and the bridge's count of batches when it stopped
        #[arg(long, value_name = "ADDRESS:COUNT", value_parser = parse_earlier)]
        earlier: Vec<(Address, u64)>,
        /// The chain has used no contract but the prover's present one
        #[arg(long, conflicts_with = "earlier")]
        no_earlier: bool,
        #[command(flatten)]
        payer: Payer,
    },
    /// Print the call with which a Nitro chain's owner adds a settlement contract, and the address that it will have
    Add {
        /// The address of the rollup's bridge
        #[arg(long, value_name = "ADDRESS")]
        bridge: Address,
        #[command(flatten)]
        first: FirstTerm,
        #[command(flatten)]
        chain: Chain,
        #[command(flatten)]
        remote: Remote,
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

/// The term that a new settlement contract trusts.
#[derive(Debug, Args)]
pub struct FirstTerm {
    /// The first term that it trusts [default: the last that began half an hour ago]
    #[arg(long, value_name = "N")]
    term: Option<u64>,
    /// That term's ID, as the chain publishes it [default: take the gateway's word]
    #[arg(long, value_name = "ID")]
    term_id: Option<Hex<32>>,
}

/// An Ethereum node.
#[derive(Debug, Args)]
pub struct Chain {
    /// The JSON-RPC address of an Ethereum node
    #[arg(long, value_name = "URL")]
    ethereum: String,
    /// How long to wait for a term or a certificate that the gateway does not have yet, or for a failure to pass
    #[arg(long, value_name = "SECONDS", default_value_t = 180)]
    patience: u64,
}

/// An Ethereum account.
#[derive(Debug, Args)]
pub struct Payer {
    #[command(flatten)]
    chain: Chain,
    /// The file with the secret key of the account that pays, as 64 hex digits
    #[arg(long, value_name = "FILE")]
    account: PathBuf,
    /// The most to pay for a unit of gas
    #[arg(long, value_name = "GWEI", default_value_t = 100)]
    max_fee_gwei: u32,
}

/// The gateway at one end, and the Ethereum account at the other.
#[derive(Debug, Args)]
pub struct Ends {
    #[command(flatten)]
    payer: Payer,
    #[command(flatten)]
    remote: Remote,
}

fn parse_earlier(text: &str) -> Result<(Address, u64), &'static str> {
    let parts = text.split_once(':');
    parts
        .and_then(|(address, count)| address.parse().ok().zip(count.parse().ok()))
        .ok_or("expected an address, a colon and a count of batches")
}

struct Gateway(Arc<Client>);

impl Source for Gateway {
    fn get(&self, path: String) -> Pin<Box<dyn Future<Output = Result<Vec<u8>, Unserved>> + Send>> {
        let client = self.0.clone();
        Box::pin(async move {
            let answer = spawn_blocking(move || client.settlement(&path, ANSWER_WITHIN)).await;
            answer.expect("a call does not panic").map(Vec::from).map_err(|error| match error {
                ClientError::Refused(425, _) => Unserved::NotYet(error.to_string()),
                ClientError::Refused(404 | 410, _) => Unserved::Never(error.to_string()),
                _ => Unserved::Failed(error.to_string()),
            })
        })
    }
}

impl Chain {
    fn connect(&self) -> Outcome<Ethereum> {
        Ethereum::new(&self.ethereum).map_err(Failure::bad_input)
    }

    fn patience(&self) -> Duration {
        Duration::from_secs(self.patience)
    }
}

impl Payer {
    fn connect(&self) -> Outcome<Wallet> {
        let ethereum = self.chain.connect()?;
        let secret = key::read(&self.account, None).map_err(Failure::bad_input)?;
        let wallet = Wallet::new(ethereum, &secret, u64::from(self.max_fee_gwei) * 1_000_000_000);
        wallet.ok_or_else(|| {
            Failure::bad_input(format!("{}: not a secp256k1 key", self.account.display()))
        })
    }
}

impl Ends {
    fn connect(&self) -> Outcome<(Wallet, Gateway)> {
        Ok((self.payer.connect()?, Gateway(self.remote.client()?.into())))
    }
}

fn blame(error: RelayError) -> Failure {
    match error {
        RelayError::NoContract(_)
        | RelayError::Unfit(_)
        | RelayError::OtherTerm(..)
        | RelayError::Outdated(_)
        | RelayError::TooYoung(..) => Failure::bad_input(error),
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
        Command::Deploy { first: FirstTerm { term, term_id }, ends } => {
            let (wallet, gateway) = ends.connect()?;
            let patience = ends.payer.chain.patience();
            let term = threads
                .block_on(first_term(&gateway, &wallet.ethereum, term, term_id, patience))
                .map_err(blame)?;
            let deployed =
                threads.block_on(deploy(&wallet, &term, patience, &report)).map_err(blame)?;
            let (number, id) = (term.number, Hex(term.id().0));
            let cost = deployed.gas.map(|gas| format!(" for {gas} gas")).unwrap_or_default();
            exit::warn(format!("deployed{cost}; it trusts term {number}, whose ID is {id}"));
            exit::print(deployed.address)
        }
        Command::DeployValidator { bridge, earlier, no_earlier, payer } => {
            let (wallet, patience) = (payer.connect()?, payer.chain.patience());
            let earlier = (no_earlier || !earlier.is_empty()).then_some(earlier);
            let deployment = deploy_validator(&wallet, bridge, earlier, patience, &report);
            let deployed = threads.block_on(deployment).map_err(blame)?;
            let cost = deployed.gas.map(|gas| format!(" for {gas} gas")).unwrap_or_default();
            exit::warn(format!("deployed{cost}; make it the prover's `customDAValidator`"));
            exit::print(deployed.address)
        }
        Command::Add { bridge, first: FirstTerm { term, term_id }, chain, remote } => {
            let (ethereum, gateway) = (chain.connect()?, Gateway(remote.client()?.into()));
            let term = first_term(&gateway, &ethereum, term, term_id, chain.patience());
            let term = threads.block_on(term).map_err(blame)?;
            let call = threads.block_on(addition(&ethereum, bridge, &term)).map_err(blame)?;
            let (number, id) = (term.number, Hex(term.id().0));
            exit::warn(format!(
                "nothing was sent; this call adds a contract that trusts term {number}, whose ID is {id}"
            ));
            exit::print(serde_json::json!(call))
        }
        Command::Relay { commitment, contract, ends } => {
            let (wallet, gateway) = ends.connect()?;
            let relay = Relay::new(&wallet, &gateway, contract, &report);
            let Some(commitment) = commitment else {
                return Err(blame(threads.block_on(relay.run())));
            };
            let patience = ends.payer.chain.patience();
            let (proof, gas) =
                threads.block_on(relay.settle(&commitment, patience)).map_err(blame)?;
            let (slot, bytes) = (proof.slot(), proof.to_bytes().len());
            exit::print(format!(
                "the contract verifies the payload in slot {slot}: {gas} gas, with a proof of {bytes} bytes"
            ))
        }
    }
}

fn report(event: Event) {
    exit::warn(event.to_string());
}
