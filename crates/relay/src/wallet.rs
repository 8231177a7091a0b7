//! An Ethereum account, and the transactions that it signs.

use alloy_rlp::{Encodable, encode_list};
use k256::ecdsa::SigningKey;
use larkspur_rollup::bundle::Digest;
use larkspur_text::json::{Data, Hex};
use serde_json::json;

use crate::ethereum::{Address, Ethereum, EthereumError, Quantity};
use crate::fees::Fees;

/// The type of an EIP-1559 transaction.
const DYNAMIC_FEE: u8 = 2;

/// What a transaction does: it calls the contract `to`, or else makes one.
pub(crate) struct Call {
    to: Option<Address>,
    data: Vec<u8>,
    gas: u64,
}

pub(crate) struct Transaction {
    pub chain: u64,
    pub nonce: u64,
    pub fees: Fees,
    pub call: Call,
}

impl Transaction {
    fn encode(&self, signature: &[&dyn Encodable]) -> Vec<u8> {
        let Self { chain, nonce, fees: Fees { tip, cap }, call: Call { to, data, gas } } = self;
        let (to, data) = (to.as_ref().map_or(&[][..], |to| &to.0), &data[..]);
        let (value, access_list) = (0_u64, Vec::<u64>::new());
        let fields: [&dyn Encodable; _] =
            [chain, nonce, tip, cap, gas, &to, &value, &data, &access_list];
        let mut out = vec![DYNAMIC_FEE];
        encode_list::<_, dyn Encodable>(&[&fields, signature].concat(), &mut out);
        out
    }
}

/// An account on the chain of one Ethereum node.
pub struct Wallet {
    /// The node.
    pub ethereum: Ethereum,
    key: SigningKey,
    pub(crate) fee_max: u64,
}

impl Wallet {
    /// The account with this `secret`, which never pays more than `fee_max` wei for a unit of gas.
    /// It is `None` if the secret is no secp256k1 key.
    pub fn new(ethereum: Ethereum, secret: &[u8; 32], fee_max: u64) -> Option<Self> {
        Some(Self { ethereum, key: SigningKey::from_slice(secret).ok()?, fee_max })
    }

    /// The account's address.
    pub fn address(&self) -> Address {
        address_from(&self.key.verifying_key().to_sec1_point(false).as_bytes()[1..])
    }

    /// The address of the contract that the account makes with this `nonce`.
    pub(crate) fn contract_address(&self, nonce: u64) -> Address {
        let (Hex(sender), mut list) = (self.address(), Vec::new());
        encode_list::<&dyn Encodable, dyn Encodable>(&[&sender, &nonce], &mut list);
        address_from(&list)
    }

    /// Finds the gas that a call needs. It fails if the call would revert, which then costs nothing.
    pub(crate) async fn prepare(
        &self,
        to: Option<Address>,
        data: Vec<u8>,
    ) -> Result<Call, EthereumError> {
        let call = json!({ "from": self.address(), "to": to, "data": Data(data.clone()) });
        // Some nodes would otherwise count transactions that are waiting, and may never be mined.
        let estimate =
            self.ethereum.request_with_retries("eth_estimateGas", json!([call, "latest"]));
        let Quantity(gas) = estimate.await?;
        Ok(Call { to, data, gas: gas.saturating_add(gas / 5) })
    }

    pub(crate) fn sign(&self, transaction: &Transaction) -> Vec<u8> {
        let Digest(hash) = Digest::of(&transaction.encode(&[]));
        let (signature, recovery) = self.key.sign_prehash_recoverable(&hash);
        let (r, s) = signature.split_bytes();
        // They are integers, which RLP writes without leading zeros.
        let [r, s] = [&r, &s].map(|half| &half[half.iter().take_while(|&&b| b == 0).count()..]);
        transaction.encode(&[&recovery.is_y_odd(), &r, &s])
    }
}

fn address_from(preimage: &[u8]) -> Address {
    Hex(*Digest::of(preimage).0.last_chunk().expect("a hash is longer than an address"))
}
