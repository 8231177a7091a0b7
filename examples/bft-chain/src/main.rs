//! An example chain whose blobs are kept by Larkspur. README.md says how to run it.
//!
//! | Module | What it is |
//! |---|---|
//! | [`larkspur`], [`fence`], [`escrow`], [`block_data`] | the client of Larkspur's chain interface, and the part to copy |
//! | [`block`], [`chain`], [`committee`], [`slashing`], [`timing`] | the blocks, and the rules on which all members agree |
//! | [`author`] | one validator's votes, blocks and opinions |
//! | [`engine`] | Malachite, and this chain's types in its terms |
//! | [`replica`], [`store`] | the loop that joins them, and its disk |

mod author;
mod block;
mod block_data;
mod chain;
mod committee;
mod engine;
mod escrow;
mod fence;
mod larkspur;
mod replica;
mod slashing;
mod store;
#[cfg(test)]
mod tests;
mod timing;
mod types;

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::Parser;
use ed25519_dalek::SigningKey;
use eyre::{Result, WrapErr};
use tokio::sync::mpsc;

use crate::block_data::BlockData;
use crate::chain::Chain;
use crate::engine::{Engine, Signer};
use crate::fence::Fence;
use crate::larkspur::Node;
use crate::replica::{History, Replica};
use crate::store::Store;
use crate::types::{Hex, Number};

/// Follows the chain beside one `larkspur node` or `larkspur builder`, and validates it while its
/// number is in the validator set. Prints each final block as a line of JSON.
#[derive(Parser)]
struct Arguments {
    /// The chain's genesis, in JSON
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The node's `validator`
    #[arg(long, value_name = "NUMBER")]
    validator: u32,
    /// The validator's or the builder's own key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The node's `http.listen`, as a URL
    #[arg(long, value_name = "URL")]
    node: String,
    /// The node's `chain.jwt_secret_file`
    #[arg(long, value_name = "FILE")]
    jwt_secret: PathBuf,
    /// The folder for the blocks, the engine's log and the fence
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Where other members of the chain reach this one
    #[arg(long, value_name = "IPV4:PORT")]
    listen: SocketAddr,
    /// Other members
    #[arg(long, value_name = "IPV4:PORT", num_args = 1..)]
    peers: Vec<SocketAddr>,
    /// A JSON list of validators to endorse, which is read again every few seconds
    #[arg(long, value_name = "FILE")]
    wanted_validators: Option<PathBuf>,
    /// Beside a builder: a folder whose files NAME.blob become the blobs of its turns
    #[arg(long, value_name = "DIR")]
    block_data: Option<PathBuf>,
    /// The least that is worth a line on standard error
    #[arg(long, value_name = "LEVEL", default_value = "error")]
    log: tracing::Level,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let it = Arguments::parse();
    tracing_subscriber::fmt().with_max_level(it.log).with_writer(std::io::stderr).init();
    let genesis = std::fs::read(&it.genesis).wrap_err("cannot read the genesis")?;
    let chain = Chain::new(serde_json::from_slice(&genesis)?)?;
    let signer = Signer { chain: chain.id(), key: SigningKey::from_bytes(&Hex::read(&it.key)?.0) };
    let me = Number(it.validator);
    let node = Node::new(&it.node, Hex::read(&it.jwt_secret)?, me, signer.clone())?;

    let (store, records) = Store::open(&it.data).wrap_err("cannot open the blocks")?;
    let fence =
        Fence::open(&it.data).wrap_err("cannot read fence.json; remove it if it is damaged")?;
    let (history, ballots) = History::replay(chain, store.clone(), records)?;
    let chain = history.chain.subscribe();
    let engine = Engine::start(
        &chain.borrow(),
        me,
        signer.clone(),
        (store, ballots),
        &it.data,
        it.listen,
        &it.peers,
    )
    .await?;
    let (found, findings) = mpsc::channel(16);
    let attending =
        tokio::spawn(node.attend(fence, chain, it.block_data.map(BlockData::new), found));
    tokio::select! {
        outcome = Replica::new(history, engine, me, signer).run(findings, it.wanted_validators) => outcome,
        outcome = attending => outcome.wrap_err("the node is no longer attended"),
    }
}
