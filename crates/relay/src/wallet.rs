//! An Ethereum account that sends one transaction at a time, and sees it mined.
//!
//! It keeps no state. Each transaction takes the account's first nonce that is not mined, so after a
//! restart it replaces whatever an earlier run left waiting, and never queues behind that.

use std::time::Duration;

use alloy_rlp::{Encodable, encode_list};
use k256::ecdsa::SigningKey;
use larkspur_rollup::bundle::Digest;
use larkspur_text::json::{Data, Hex};
use serde::Deserialize;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::ethereum::{Address, Ethereum, EthereumError, Quantity};

/// The type of an EIP-1559 transaction.
const DYNAMIC_FEE: u8 = 2;
/// How long a transaction may wait for a block before it is sent again with higher fees.
const RAISE_AFTER: Duration = Duration::from_secs(48);
/// The shortest and the longest pause between two looks for a receipt.
const POLL_EVERY: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(2));

type Result<T> = std::result::Result<T, EthereumError>;

/// The receipt of a transaction.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Mined {
    /// The transaction.
    pub transaction_hash: Hex<32>,
    /// The gas of the whole transaction.
    pub gas_used: Quantity,
    /// The contract that it has made, if any.
    pub contract_address: Option<Address>,
    status: Quantity,
}

struct Transaction {
    chain: u64,
    nonce: u64,
    /// What the block's builder gets for each unit of gas, in wei.
    tip: u64,
    /// The most that a unit of gas may cost with its tip, in wei.
    fee: u64,
    gas: u64,
    to: Option<Address>,
    data: Vec<u8>,
}

impl Transaction {
    fn encode(&self, signature: &[&dyn Encodable]) -> Vec<u8> {
        let Self { chain, nonce, tip, fee, gas, to, data } = self;
        let (to, data) = (to.as_ref().map_or(&[][..], |to| &to.0), &data[..]);
        let (value, access_list) = (0_u64, Vec::<u64>::new());
        let fields: [&dyn Encodable; _] =
            [chain, nonce, tip, fee, gas, &to, &value, &data, &access_list];
        let mut out = vec![DYNAMIC_FEE];
        encode_list::<_, dyn Encodable>(&[&fields, signature].concat(), &mut out);
        out
    }

    fn sign(&self, key: &SigningKey) -> Vec<u8> {
        let (signature, recovery) = key.sign_prehash_recoverable(&Digest::of(&self.encode(&[])).0);
        let (r, s) = signature.split_bytes();
        // They are integers, which RLP writes without leading zeros.
        let [r, s] = [&r, &s].map(|half| &half[half.iter().take_while(|&&b| b == 0).count()..]);
        self.encode(&[&recovery.is_y_odd(), &r, &s])
    }
}

/// An account on the chain of one Ethereum node.
pub struct Wallet {
    /// The node.
    pub ethereum: Ethereum,
    key: SigningKey,
    fee_max: u64,
}

impl Wallet {
    /// The account with this `secret`, which never pays more than `fee_max` wei for a unit of gas.
    /// It is `None` if the secret is no secp256k1 key.
    pub fn new(ethereum: Ethereum, secret: &[u8; 32], fee_max: u64) -> Option<Self> {
        Some(Self { ethereum, key: SigningKey::from_slice(secret).ok()?, fee_max })
    }

    /// The account's address.
    pub fn address(&self) -> Address {
        let Digest(hash) =
            Digest::of(&self.key.verifying_key().to_sec1_point(false).as_bytes()[1..]);
        Hex(*hash.last_chunk().expect("a hash is longer than an address"))
    }

    /// Calls the contract `to`, or makes one, and waits until that is in a block. A call that would
    /// revert is not sent, and costs nothing.
    pub async fn send(&self, to: Option<Address>, data: Vec<u8>) -> Result<Mined> {
        let (mut transaction, mut sent) = (self.draft(to, data).await?, Vec::new());
        loop {
            let signed = transaction.sign(&self.key);
            sent.push(Hex(Digest::of(&signed).0));
            let sending = self.ethereum.request("eth_sendRawTransaction", json!([Data(signed)]));
            match sending.await {
                Ok(Hex::<32>(_)) => {}
                // A transaction with this nonce is waiting or has just been mined. The wait tells whose.
                Err(EthereumError::Refused { message, .. }) if is_about_a_rival(&message) => {}
                Err(error) => return Err(error),
            }
            match self.wait_for(&sent, transaction.nonce).await? {
                Some(mined) if mined.status == Quantity(1) => return Ok(mined),
                Some(mined) => return Err(EthereumError::Reverted(mined.transaction_hash)),
                None if transaction.fee == self.fee_max => return Err(EthereumError::TooDear),
                None => {}
            }
            // Nodes take a replacement only if both of its fees are a tenth higher.
            for fee in [&mut transaction.tip, &mut transaction.fee] {
                *fee = fee.saturating_add(*fee / 4 + 1).min(self.fee_max);
            }
        }
    }

    async fn draft(&self, to: Option<Address>, data: Vec<u8>) -> Result<Transaction> {
        let ask = async |method, parameters| {
            self.ethereum.request(method, parameters).await.map(|Quantity(number)| number)
        };
        // The nonce comes first. If a twin's transaction is mined meanwhile, either the estimate or the nonce fails.
        let nonce = self.next_nonce().await?;
        let call = json!({ "from": self.address(), "to": to, "data": Data(data.clone()) });
        // Some nodes would otherwise count transactions that are waiting, and may never be mined.
        let gas = ask("eth_estimateGas", json!([call, "latest"])).await?;
        let Quantity(base) = self.ethereum.latest_block().await?.base_fee_per_gas;
        if base > self.fee_max {
            return Err(EthereumError::TooDear);
        }
        let tip = ask("eth_maxPriorityFeePerGas", json!([])).await?.min(self.fee_max);
        let fee = base.saturating_mul(2).saturating_add(tip).min(self.fee_max);
        let chain = ask("eth_chainId", json!([])).await?;
        Ok(Transaction { chain, nonce, tip, fee, gas: gas.saturating_add(gas / 5), to, data })
    }

    async fn next_nonce(&self) -> Result<u64> {
        let mined = json!([self.address(), "latest"]);
        self.ethereum.request("eth_getTransactionCount", mined).await.map(|Quantity(count)| count)
    }

    /// The receipt of whichever of `sent` is mined, unless it is time to raise the fees first.
    async fn wait_for(&self, sent: &[Hex<32>], nonce: u64) -> Result<Option<Mined>> {
        let (until, mut pause) = (Instant::now() + RAISE_AFTER, POLL_EVERY.0);
        let mut is_spent = false;
        while Instant::now() < until {
            for hash in sent {
                let receipt = self.ethereum.request("eth_getTransactionReceipt", json!([hash]));
                if let Some(mined) = receipt.await? {
                    return Ok(Some(mined));
                }
            }
            if is_spent {
                return Err(EthereumError::Superseded);
            }
            // A node may show the nonce as spent a moment before it has the receipt.
            is_spent = self.next_nonce().await? > nonce;
            sleep(if is_spent { POLL_EVERY.1 } else { pause }).await;
            pause = (2 * pause).min(POLL_EVERY.1);
        }
        Ok(None)
    }
}

/// Whether a node's refusal says that another transaction has the same nonce. Nodes have no code for that.
fn is_about_a_rival(refusal: &str) -> bool {
    let refusal = refusal.to_lowercase();
    ["already", "nonce", "replacement", "underpriced"].iter().any(|word| refusal.contains(word))
}
