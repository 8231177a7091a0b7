//! Brings a gateway's certificates to the contract.
//!
//! Each *round* compares what the gateway has confirmed with what the contract has at one block, and
//! sends the difference. Nothing is on disk, so a relay goes on after any restart.
//!
//! Invariants:
//! - Each root and each handover has its own retries, and its failure ends no round.
//! - What was read at a block counts only while that block is on the chain.
//! - Only a final block makes the relay give a root up, or call the contract dead.
//!
//! | Module | What it decides |
//! |---|---|
//! | `attempts` | whether one item is sent now, left to another relay, or tried later |
//! | `roots` | which roots are wanted, and in which order |
//! | `handover` | when the contract moves to the next term |
//! | `settle` | when one payload is done |

mod attempts;
mod handover;
mod lasting;
mod roots;
mod settle;

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use larkspur_text::json::Hex;
use tokio::time::{Instant, sleep};

use self::attempts::Attempts;
use self::handover::Hold;
use self::roots::Roots;
use crate::ethereum::{Address, Block, EthereumError};
use crate::outbox::Outbox;
use crate::report::{Event, Item, RelayError, Result};
use crate::served::{ServedTerm, Source, get};
use crate::view::{Contract, Heads, View};
use crate::wallet::Wallet;

/// The pause between two rounds.
const POLL_EVERY: Duration = Duration::from_secs(2);
/// How long a new relay looks for its contract. A node may lack the deployment's block for a while.
const FOUND_WITHIN: Duration = Duration::from_secs(30);
/// A node whose latest block is older than this is syncing, so it may lack any contract.
const HEAD_AGE_MAX: Duration = Duration::from_mins(5);

/// What a warning is about. Each is repeated only when its text changes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Concern {
    Ethereum,
    Gateway,
    PreviousTerm,
    Sending,
    Resending,
    Item(Item),
}

/// A relay from one gateway to one contract.
pub struct Relay<'a> {
    wallet: &'a Wallet,
    source: &'a dyn Source,
    contract: Contract<'a>,
    report: &'a dyn Fn(Event),
    /// The one slot that is to be settled and its term's number, unless all are.
    goal: Option<(u64, u64)>,
    outbox: Outbox<'a, Item>,
    heads: Heads,
    /// The latest block, and when it was first seen.
    head: Option<(Block, Instant)>,
    finalized: Option<Block>,
    roots: Roots,
    attempts: BTreeMap<Item, Attempts>,
    holds: BTreeMap<u64, Hold>,
    /// How long an item is left to another relay, which has won the last race.
    standby: Duration,
    troubles: BTreeMap<Concern, String>,
    started_at: Instant,
    has_seen_contract: bool,
    has_matched_terms: bool,
}

impl<'a> Relay<'a> {
    /// A relay that tells `report` of each of its transactions, and of each trouble.
    pub fn new(
        wallet: &'a Wallet,
        source: &'a dyn Source,
        contract: Address,
        report: &'a dyn Fn(Event),
    ) -> Self {
        Self {
            wallet,
            source,
            contract: Contract { ethereum: &wallet.ethereum, address: contract },
            report,
            goal: None,
            outbox: Outbox::new(wallet),
            heads: Heads::default(),
            head: None,
            finalized: None,
            roots: Roots::default(),
            attempts: BTreeMap::new(),
            holds: BTreeMap::new(),
            standby: Duration::ZERO,
            troubles: BTreeMap::new(),
            started_at: Instant::now(),
            has_seen_contract: false,
            has_matched_terms: false,
        }
    }

    /// Relays every handover, and the root of each slot in which the gateway has confirmed a put. It
    /// outlasts any outage of either end, and returns only what no waiting can repair.
    pub async fn run(mut self) -> RelayError {
        loop {
            if let Err(fatal) = self.step().await {
                return fatal;
            }
            sleep(POLL_EVERY).await;
        }
    }

    /// Makes a round, and fails only if the contract is dead or the relay was given the wrong one.
    async fn step(&mut self) -> Result<()> {
        match self.round().await {
            Err(error @ (RelayError::Expired(_) | RelayError::OtherTerm(..))) => return Err(error),
            Err(error @ RelayError::NoContract(_)) if self.has_wrong_address() => {
                return Err(error);
            }
            outcome => self.note(Concern::Ethereum, outcome),
        };
        Ok(())
    }

    async fn round(&mut self) -> Result<()> {
        let view = self.read_contract().await?;
        self.follow_chain(&view.block).await?;
        if view.block.timestamp.0 >= view.newest.expiry {
            return Err(self.why_expired(&view).await?);
        }
        let resent = self.outbox.resend(&view.block).await;
        self.note(Concern::Resending, resent.map_err(RelayError::from));

        let served = match self.newest_term(&view).await {
            Err(error @ RelayError::OtherTerm(..)) if !self.has_matched_terms => return Err(error),
            served => self.note(Concern::Gateway, served),
        };
        let knows_older_roots = self.list_roots(&view, served.as_ref()).await;
        let handover = self.due_handover(&view, served);
        let is_last_call = handover.is_some() && self.is_last_call(&view);
        self.send_roots(&view, is_last_call).await;
        if let Some(handover) = handover {
            self.send_handover(&view, handover, knows_older_roots, is_last_call).await;
        }
        self.drop_closed_roots(&view).await;
        Ok(())
    }

    async fn read_contract(&mut self) -> Result<View> {
        let ethereum = self.contract.ethereum;
        let head = ethereum.block("latest").await?;
        if self.head.is_none_or(|(known, _)| known.hash != head.hash) {
            self.head = Some((head, Instant::now()));
            // Roots are relayed all the same while a node names no final block.
            self.finalized = ethereum.block("finalized").await.ok();
        }
        if self.finalized.is_some_and(|finalized| head.number.0 < finalized.number.0) {
            return Err(EthereumError::Behind.into());
        }
        let view = self.contract.view(head).await?;
        self.has_seen_contract = true;
        Ok(view)
    }

    /// Undoes what was read at blocks that have been replaced, and finds out what has been mined.
    async fn follow_chain(&mut self, head: &Block) -> Result<()> {
        let shared = self.heads.follow(self.contract.ethereum, head).await?;
        for slot in self.roots.undo_after(shared) {
            self.withdraw_handovers_after(slot);
        }
        self.outbox.follow(head).await?;
        let receipts = self.outbox.receipts().await;
        self.take_receipts(&receipts);
        Ok(())
    }

    /// Whether an expiry that the latest block shows is final.
    async fn why_expired(&self, view: &View) -> Result<RelayError> {
        let finalized = self.contract.ethereum.block("finalized").await?;
        let is_final = finalized.timestamp.0 >= view.newest.expiry
            && self.contract.newest_term(finalized.state()).await? == view.newest;
        let term = view.newest.number;
        Ok(if is_final { RelayError::Expired(term) } else { RelayError::Expiring(term) })
    }

    /// What the gateway has of the contract's newest term.
    async fn newest_term(&mut self, View { newest, .. }: &View) -> Result<ServedTerm> {
        let served: ServedTerm =
            get(self.source, format!("terms/{}?newest=true", newest.number)).await?;
        if served.id.0 != newest.id.0 {
            return Err(RelayError::OtherTerm(newest.number, served.id, Hex(newest.id.0)));
        }
        self.has_matched_terms = true;
        Ok(served)
    }

    fn has_wrong_address(&self) -> bool {
        let is_recent = |(head, _): (Block, _)| {
            let now = UNIX_EPOCH.elapsed().unwrap_or_default();
            now.saturating_sub(Duration::from_secs(head.timestamp.0)) < HEAD_AGE_MAX
        };
        !self.has_seen_contract
            && self.started_at.elapsed() >= FOUND_WITHIN
            && self.head.is_some_and(is_recent)
    }

    /// How long it is until the Unix second `time`, by Ethereum's clock.
    fn time_until(&self, time: u64) -> Duration {
        let (head, seen_at) = self.head.expect("each round begins by reading the head");
        Duration::from_secs(time.saturating_sub(head.timestamp.0)).saturating_sub(seen_at.elapsed())
    }

    /// Warns of a failure unless that has been done, and gives the value of a success.
    fn note<T>(&mut self, concern: Concern, outcome: Result<T>) -> Option<T> {
        match &outcome {
            Ok(_) => _ = self.troubles.remove(&concern),
            Err(error) => self.warn(concern, error.to_string()),
        }
        outcome.ok()
    }

    fn warn(&mut self, concern: Concern, trouble: String) {
        if self.troubles.insert(concern, trouble.clone()).as_ref() != Some(&trouble) {
            (self.report)(Event::Trouble(trouble));
        }
    }
}
