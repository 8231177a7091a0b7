//! A chain that a process follows by calling it, and not through the HTTP chain interface.
//!
//! The development chain is the only such chain. It is plugged in from outside, so that the program
//! which operators run has none of it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use larkspur_gateway::retrieval::ledger::Ledger;
use larkspur_protocol::Output;
use larkspur_runtime::{InputSender, Observer};
use larkspur_settlement::Registration;
use larkspur_signers::Desk;
use larkspur_wire::{Decision, Time, Validator, Vote};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// Gives the decision on a slot, and some of those before it. It blocks.
pub type History = Arc<dyn Fn(u64) -> io::Result<Vec<Decision>> + Send + Sync>;

/// Gives `ledger` the old decisions that it wants, for ever.
pub(super) async fn supply_history(ledger: Arc<Ledger>, history: History) {
    loop {
        while let Some(slot) = ledger.wanted_history() {
            let history = history.clone();
            match spawn_blocking(move || history(slot)).await.expect("asking does not panic") {
                Ok(decisions) => ledger.take_history(decisions).await,
                Err(error) => {
                    tracing::warn!(slot, %error, "the chain did not give an old decision");
                    sleep(ledger.timing().slot()).await;
                }
            }
        }
        sleep(Duration::from_secs(1)).await;
    }
}

/// The client of a chain.
pub trait ChainFeed {
    /// Starts to pass on, from other threads, the chain's slots and its decisions. A `node` names its
    /// validator and the ID of its verdict log, and is told which slots are its own.
    fn subscribe(
        &self,
        node: Option<(Validator, u64)>,
        slots: InputSender,
        decisions: Box<dyn Fn(Arc<Decision>) + Send>,
    ) -> io::Result<()>;

    /// What asks the chain for old decisions.
    fn history(&self) -> History;

    /// Hands a vote to the chain. It must not block.
    fn hand_in(&self, vote: &Vote);

    /// The task that brings the chain's terms and shares to a desk, and takes its own shares to the chain.
    fn settle(&self, part: Settling) -> Pin<Box<dyn Future<Output = ()> + Send>>;
}

/// A process's part in settlement.
pub struct Settling {
    /// Where it keeps terms and shares.
    pub desk: Arc<Desk>,
    /// Its number and its registration, if it is a node.
    pub signer: Option<(Validator, Registration)>,
    /// Whether it wants the others' shares, as a gateway does.
    pub collects: bool,
}

impl Observer for &dyn ChainFeed {
    fn output(&mut self, _: Time, output: &Output) {
        if let Output::Vote(vote) = output {
            self.hand_in(vote);
        }
    }
}
