//! An account's transactions, from their signing until long after they are mined.
//!
//! A transaction is *waiting* if the account's count at the present head has not passed its nonce.
//! Nothing else says so, and so one whose block is replaced is waiting again, and is sent again.
//!
//! Nothing is on disk. A new transaction takes the first nonce that is neither mined nor known here,
//! so after a restart it outbids whatever an earlier run left stuck, and never queues behind that.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use larkspur_rollup::bundle::Digest;
use larkspur_text::json::{Data, Hex};
use serde::Deserialize;
use serde_json::json;
use tokio::time::Instant;

use crate::ethereum::{Block, Ethereum, EthereumError, Quantity, with_retries};
use crate::fees::Fees;
use crate::wallet::{Call, Transaction, Wallet};

/// How many calls are made at once.
pub(crate) const AT_ONCE: usize = 8;
/// How long a transaction waits before it is sent again, in case the node has lost it.
const RESEND_AFTER: Duration = Duration::from_secs(15);
/// How long a transaction waits before its fees are raised.
const RAISE_AFTER: Duration = Duration::from_secs(45);
/// How many mined transactions are kept, in case their blocks are replaced.
const MINED_MAX: u64 = 512;
/// How often a mined transaction's receipt is asked for. There is none if another took its nonce.
const RECEIPT_TRIES: u8 = 10;
/// How long one round may go on asking for receipts.
const RECEIPTS_FOR: Duration = Duration::from_secs(2);

type Result<T> = std::result::Result<T, EthereumError>;

/// The receipt of a transaction.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Mined {
    pub transaction_hash: Hex<32>,
    pub gas_used: Quantity,
    status: Quantity,
}

impl Mined {
    pub fn has_succeeded(&self) -> bool {
        self.status == Quantity(1)
    }
}

/// What a node last said to a transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reception {
    /// It gave no answer, or refused it for a reason other than its nonce.
    Failed,
    Pooled,
    /// Another transaction with this nonce pays more.
    Outbid,
    /// The node has a block in which the nonce is spent.
    Spent,
}

struct Sent<T> {
    label: T,
    transaction: Transaction,
    /// The hash of each version, since any of them may be mined.
    hashes: Vec<Hex<32>>,
    reception: Reception,
    offered_at: Instant,
    /// When it began to wait with its present fees, and the number of the head then.
    waiting_since: (Instant, u64),
    receipt_tries_left: u8,
}

/// The transactions of one wallet, each with a label of the type `T`.
pub(crate) struct Outbox<'a, T> {
    wallet: &'a Wallet,
    sent: BTreeMap<u64, Sent<T>>,
    /// How many of the account's transactions are mined, as of the head.
    count: u64,
    chain: Option<u64>,
    /// The usual tip, once it has been asked for at this head.
    tip: Option<u64>,
    /// Since when the waiting transactions have been behind a nonce that none of them has.
    gap_since: Option<Instant>,
}

impl<'a, T: Copy + PartialEq> Outbox<'a, T> {
    pub fn new(wallet: &'a Wallet) -> Self {
        Self { wallet, sent: BTreeMap::new(), count: 0, chain: None, tip: None, gap_since: None }
    }

    /// The labels of the transactions that are not mined.
    pub fn waiting(&self) -> impl Iterator<Item = T> {
        self.sent.range(self.count..).map(|(_, sent)| sent.label)
    }

    pub fn is_waiting(&self, label: T) -> bool {
        self.waiting().any(|waiting| waiting == label)
    }

    /// The nonce that the next transaction gets.
    pub fn next_nonce(&self) -> u64 {
        (self.count..u64::MAX).find(|nonce| !self.sent.contains_key(nonce)).unwrap_or(u64::MAX)
    }

    /// Finds out which transactions are mined as of `head`. Each round begins with this.
    pub async fn follow(&mut self, head: &Block) -> Result<()> {
        let account = json!([self.wallet.address(), head.state()]);
        let count = self.wallet.ethereum.request_with_retries("eth_getTransactionCount", account);
        (Quantity(self.count), self.tip) = (count.await?, None);
        let now = Instant::now();
        self.sent = self.sent.split_off(&self.count.saturating_sub(MINED_MAX));
        for (_, sent) in self.sent.range_mut(..self.count) {
            (sent.offered_at, sent.waiting_since) = (now, (now, head.number.0));
        }
        let has_gap = self.next_nonce() == self.count && self.waiting().next().is_some();
        self.gap_since = has_gap.then(|| self.gap_since.unwrap_or(now));
        // No new transaction has filled the gap, so those behind it must be signed anew.
        if self.gap_since.is_some_and(|since| now - since >= RESEND_AFTER) {
            self.sent.split_off(&self.count);
        }
        Ok(())
    }

    /// The receipts of transactions that have been mined, each once. Some may never be found.
    pub async fn receipts(&mut self) -> Vec<(T, Mined)> {
        let (ethereum, began) = (&self.wallet.ethereum, Instant::now());
        let mined = self.sent.range_mut(..self.count).rev().map(|(_, sent)| sent);
        let unreported = mined.filter(|sent| sent.receipt_tries_left > 0);
        let lookups = unreported
            .take_while(|_| began.elapsed() < RECEIPTS_FOR)
            .map(|sent| sent.receipt(ethereum));
        let found: Vec<_> = stream::iter(lookups).buffered(AT_ONCE).collect().await;
        found.into_iter().rev().flatten().collect()
    }

    /// Signs and sends a transaction. After an error it is kept only if the node may have it.
    pub async fn send(&mut self, label: T, call: Call, head: &Block) -> Result<()> {
        let fees = self.current_fees(head).await?;
        let chain = ask_once(&self.wallet.ethereum, "eth_chainId", &mut self.chain).await?;
        let (nonce, now) = (self.next_nonce(), Instant::now());
        let mut sent = Sent {
            label,
            transaction: Transaction { chain, nonce, fees, call },
            hashes: Vec::new(),
            reception: Reception::Failed,
            offered_at: now,
            waiting_since: (now, head.number.0),
            receipt_tries_left: RECEIPT_TRIES,
        };
        let outcome = sent.offer(self.wallet).await;
        if !matches!(outcome, Err(EthereumError::Refused { .. })) {
            self.sent.insert(nonce, sent);
        }
        outcome
    }

    /// Sends those transactions again that have waited for long, with higher fees if they need them.
    pub async fn resend(&mut self, head: &Block) -> Result<()> {
        let is_due = |sent: &Sent<T>| {
            sent.reception == Reception::Failed || sent.offered_at.elapsed() >= RESEND_AFTER
        };
        let is_stuck = self.sent.get(&self.count).is_some_and(|first| {
            first.transaction.fees.cap == self.wallet.fee_max
                && first.waiting_since.0.elapsed() >= RAISE_AFTER
        });
        let outcome = if is_stuck { Err(EthereumError::TooDear) } else { Ok(()) };
        if !self.sent.range(self.count..).any(|(_, sent)| is_due(sent)) {
            return outcome;
        }
        let (current, gap) = (self.current_fees(head).await?, self.next_nonce());
        for (_, sent) in self.sent.range_mut(self.count..gap).filter(|(_, sent)| is_due(sent)) {
            let before = (sent.transaction.fees, sent.waiting_since);
            if sent.needs_raise(current, head)
                && let Some(fees) = sent.transaction.fees.raised(current, self.wallet.fee_max)
            {
                (sent.transaction.fees, sent.waiting_since) =
                    (fees, (Instant::now(), head.number.0));
            }
            if let Err(error) = sent.offer(self.wallet).await {
                // Otherwise fees would climb for as long as, say, the account is empty.
                (sent.transaction.fees, sent.waiting_since) = before;
                return Err(error);
            }
        }
        outcome
    }

    async fn current_fees(&mut self, head: &Block) -> Result<Fees> {
        let tip =
            ask_once(&self.wallet.ethereum, "eth_maxPriorityFeePerGas", &mut self.tip).await?;
        Fees::first(head.base_fee_per_gas.0, tip, self.wallet.fee_max).ok_or(EthereumError::TooDear)
    }
}

async fn ask_once(
    ethereum: &Ethereum,
    method: &'static str,
    known: &mut Option<u64>,
) -> Result<u64> {
    let Quantity(number) = match *known {
        Some(number) => Quantity(number),
        None => ethereum.request_with_retries(method, json!([])).await?,
    };
    Ok(*known.insert(number))
}

impl<T: Copy> Sent<T> {
    /// Time alone is no reason to pay more, since the node may have stopped following the chain.
    fn needs_raise(&self, current: Fees, head: &Block) -> bool {
        let ((since, block), own) = (self.waiting_since, self.transaction.fees);
        let is_too_low = head.number.0 > block || current.tip > own.tip || current.cap > own.cap;
        self.reception == Reception::Outbid || (is_too_low && since.elapsed() >= RAISE_AFTER)
    }

    async fn offer(&mut self, wallet: &Wallet) -> Result<()> {
        let signed = wallet.sign(&self.transaction);
        let hash = Hex(Digest::of(&signed).0);
        if !self.hashes.contains(&hash) {
            self.hashes.push(hash);
        }
        (self.reception, self.offered_at) = (Reception::Failed, Instant::now());
        let raw = json!([Data(signed)]);
        let send = || async {
            match wallet.ethereum.request("eth_sendRawTransaction", raw.clone()).await {
                Ok(Hex::<32>(_)) => Ok(Reception::Pooled),
                Err(error) => reception_of(&error).ok_or(error),
            }
        };
        self.reception = with_retries(send).await?;
        Ok(())
    }

    async fn receipt(&mut self, ethereum: &Ethereum) -> Option<(T, Mined)> {
        self.receipt_tries_left -= 1;
        for hash in self.hashes.iter().rev() {
            if let Some(mined) =
                ethereum.request("eth_getTransactionReceipt", json!([hash])).await.ok()?
            {
                self.receipt_tries_left = 0;
                return Some((self.label, mined));
            }
        }
        None
    }
}

/// What a node's refusal says of a transaction's nonce, if anything. Nodes have no codes for that.
fn reception_of(error: &EthereumError) -> Option<Reception> {
    let EthereumError::Refused { message, .. } = error else { return None };
    let phrases = [
        ("replacement", Reception::Outbid),
        ("underpriced", Reception::Outbid),
        ("nonce", Reception::Spent),
        ("already", Reception::Pooled),
        ("known transaction", Reception::Pooled),
    ];
    let message = message.to_lowercase();
    phrases
        .into_iter()
        .find_map(|(phrase, reception)| message.contains(phrase).then_some(reception))
}
