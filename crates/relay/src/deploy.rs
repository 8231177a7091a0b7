//! Makes a contract.
//!
//! Its address follows from the account and the nonce, and is reported before anything is sent. The
//! chain's state then shows whether it is there, so a receipt that is late or lost loses nothing.

use std::time::Duration;

use larkspur_settlement::{Term, abi};
use tokio::time::{Instant, sleep};

use crate::ethereum::{Address, Block, EthereumError, with_retries};
use crate::first_term::refuse_expired;
use crate::outbox::Outbox;
use crate::report::{Event, RelayError, Result};
use crate::wallet::Wallet;

const POLL_EVERY: Duration = Duration::from_secs(1);
/// How long the receipt is waited for once the contract is there. It only tells the gas.
const RECEIPT_WITHIN: Duration = Duration::from_secs(10);

/// A contract that is in a block.
#[derive(Debug)]
pub struct Deployed {
    /// Its address.
    pub address: Address,
    /// The gas of its deployment, if the node has given the receipt.
    pub gas: Option<u64>,
}

/// A contract that is to be made.
pub(crate) struct Creation<'a> {
    /// The data of its transaction.
    pub code: Vec<u8>,
    /// A call that tells it from any other contract of the account's, by how its `answer` begins.
    pub getter: Vec<u8>,
    pub answer: Vec<u8>,
    /// The term that it trusts, which must not have expired.
    pub term: Option<&'a Term>,
}

/// Makes a settlement contract that trusts `term`. Once that is sent, it outlasts failures for `patience`.
pub async fn deploy(
    wallet: &Wallet,
    term: &Term,
    patience: Duration,
    report: &dyn Fn(Event),
) -> Result<Deployed> {
    let (code, answer) = (abi::create(term), term.id().0.into());
    let creation = Creation { code, getter: abi::newest_term(), answer, term: Some(term) };
    create(wallet, &creation, patience, report).await
}

pub(crate) async fn create(
    wallet: &Wallet,
    creation: &Creation<'_>,
    patience: Duration,
    report: &dyn Fn(Event),
) -> Result<Deployed> {
    let outbox = Outbox::new(wallet);
    let mut deployment =
        Deployment { wallet, creation, report, outbox, address: None, found_at: None };
    let mut worked_at = Instant::now();
    loop {
        match (deployment.advance().await, deployment.address) {
            (Ok(Some(deployed)), _) => return Ok(deployed),
            (Ok(None), _) => worked_at = Instant::now(),
            (Err(error), None)
            | (Err(error @ RelayError::Ethereum(EthereumError::Reverted(_))), _) => {
                return Err(error);
            }
            (Err(error), Some(address)) if worked_at.elapsed() >= patience => {
                return Err(RelayError::Unconfirmed(address, error.into()));
            }
            (Err(_), Some(_)) => {}
        }
        sleep(POLL_EVERY).await;
    }
}

struct Deployment<'a> {
    wallet: &'a Wallet,
    creation: &'a Creation<'a>,
    report: &'a dyn Fn(Event),
    outbox: Outbox<'a, Address>,
    /// Where the contract will be, once a node may have its transaction.
    address: Option<Address>,
    found_at: Option<Instant>,
}

impl Deployment<'_> {
    async fn advance(&mut self) -> Result<Option<Deployed>> {
        let ethereum = &self.wallet.ethereum;
        let head = ethereum.block("latest").await?;
        self.outbox.follow(&head).await?;
        let Some(address) = self.address else { return self.send(&head).await.map(|()| None) };
        if self.outbox.is_waiting(address) {
            self.outbox.resend(&head).await?;
            return Ok(None);
        }
        let found = self.outbox.receipts().await.into_iter().find(|(made, _)| *made == address);
        if let Some((_, mined)) = found {
            return match mined.has_succeeded() {
                true => Ok(Some(Deployed { address, gas: Some(mined.gas_used.0) })),
                false => Err(EthereumError::Reverted(mined.transaction_hash).into()),
            };
        }
        let Creation { getter, answer, .. } = self.creation;
        let shown = with_retries(|| ethereum.call(address.0, getter.clone(), head.state())).await?;
        if !shown.starts_with(answer) {
            // Another transaction of the account has taken the nonce.
            return self.send(&head).await.map(|()| None);
        }
        let waited = self.found_at.get_or_insert_with(Instant::now).elapsed();
        Ok((waited >= RECEIPT_WITHIN).then_some(Deployed { address, gas: None }))
    }

    async fn send(&mut self, head: &Block) -> Result<()> {
        if let Some(term) = self.creation.term {
            refuse_expired(term, head)?;
        }
        let call = self.wallet.prepare(None, self.creation.code.clone()).await?;
        let address = self.wallet.contract_address(self.outbox.next_nonce());
        (self.report)(Event::Deploying(address));
        let outcome = self.outbox.send(address, call, head).await;
        self.address = self.outbox.is_waiting(address).then_some(address);
        Ok(outcome?)
    }
}
