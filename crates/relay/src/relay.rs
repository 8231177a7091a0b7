//! Brings a gateway's certificates to the contract.
//!
//! Each *round* compares what the gateway has confirmed with what the contract has at one block, and
//! sends the difference. Nothing is on disk, so a relay goes on after any restart.
//!
//! Invariants:
//! - Each root and each handover has its own retries, and its failure ends no round.
//! - Nothing waits for a root. The contract takes each until its term expires, whatever has come since.
//! - What was read at a block counts only while that block is on the chain.
//! - Only a final block makes the relay give a root up, or call the contract dead.
//!
//! | Module | What it decides |
//! |---|---|
//! | `attempts` | whether one item is sent now, left to another relay, or tried later |
//! | `roots` | which roots are wanted, and in which order |
//! | `settle` | when one payload is done |

mod attempts;
mod roots;
mod settle;

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use larkspur_text::json::{Data, Hex};
use tokio::time::{Instant, sleep};

use self::attempts::{Attempts, certificate_of};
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
    EarlierTerm(u64),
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
            Err(
                error @ (RelayError::Expired(_)
                | RelayError::OtherTerm(..)
                | RelayError::Outdated(_)),
            ) => return Err(error),
            Err(error @ RelayError::NoContract(_)) if self.has_wrong_address() => {
                return Err(error);
            }
            outcome => self.note(Concern::Ethereum, outcome),
        };
        Ok(())
    }

    async fn round(&mut self) -> Result<()> {
        let view = self.read_contract().await?;
        let first_term = view.first_number.ok_or(RelayError::Outdated(self.contract.address))?;
        self.follow_chain(&view.block).await?;
        let resent = self.outbox.resend(&view.block).await;
        self.note(Concern::Resending, resent.map_err(RelayError::from));

        let served = match self.newest_term(&view).await {
            Err(error @ RelayError::OtherTerm(..)) if !self.has_matched_terms => return Err(error),
            served => self.note(Concern::Gateway, served),
        };
        let has_expired = view.block.timestamp.0 >= view.newest.expiry;
        if let Some(served) = served {
            if !has_expired {
                self.send_handover(&view, served.handover.as_ref()).await;
            }
            if self.goal.is_none() {
                self.list_roots(&view, first_term, served).await;
            }
        }
        // An earlier term may expire after the newest, so its roots go even then.
        self.send_roots(&view).await;
        self.drop_expired_roots().await;
        if has_expired { Err(self.why_expired(&view).await?) } else { Ok(()) }
    }

    /// Sends the handover of the contract's newest term, as soon as the gateway has its `certificate`.
    async fn send_handover(&mut self, view: &View, certificate: Option<&Data>) {
        let (term, item) = (view.newest.number, Item::Handover(view.newest.number));
        let is_past = |item: &Item| matches!(item, Item::Handover(old) if *old != term);
        self.attempts.retain(|item, _| !is_past(item));
        self.troubles.retain(|concern, _| !matches!(concern, Concern::Item(item) if is_past(item)));
        if self.goal.is_some_and(|(_, wanted)| wanted <= term) || !self.is_due(item) {
            return;
        }
        let step = match certificate.map(|bytes| certificate_of(item, bytes)) {
            Some(Ok(certificate)) => self.plan(item, &certificate).await,
            Some(Err(error)) => Err(error),
            None if self.goal.is_none() => return,
            None => {
                self.troubles.insert(Concern::Item(item), format!("{item} has no certificate yet"));
                return;
            }
        };
        self.take(view, item, step, view.newest.expiry).await;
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
        self.roots.undo_after(shared);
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
