//! A client of an Ethereum node's JSON-RPC, over HTTP.
//!
//! Providers put API keys anywhere in a URL, so no error repeats it.

use std::time::Duration;

use larkspur_text::json::{Data, Hex};
use reqwest::Url;
use reqwest::redirect::Policy;
use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};

const TIMEOUT: Duration = Duration::from_secs(30);
/// The longest answer that is read. A block with only its transactions' hashes is far shorter.
const ANSWER_BYTES_MAX: usize = 4 << 20;

/// An account or a contract.
pub type Address = Hex<20>;

/// An integer, written as `0x` and hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quantity(pub u64);

impl<'de> Deserialize<'de> for Quantity {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let number =
            text.strip_prefix("0x").and_then(|digits| u64::from_str_radix(digits, 16).ok());
        number.map(Self).ok_or(de::Error::custom("expected 0x and up to 16 hex digits"))
    }
}

/// The little that is needed of a block.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Block {
    /// Its Unix second.
    pub timestamp: Quantity,
    /// What it has burnt for each unit of gas, in wei.
    pub base_fee_per_gas: Quantity,
}

/// Why a call to Ethereum failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum EthereumError {
    #[error("an Ethereum node's URL begins with http:// or https://")]
    NotAUrl,
    #[error("cannot reach the Ethereum node: {0}")]
    Unreachable(String),
    /// The message is the node's own, and the data is that of a revert.
    #[error("the Ethereum node says: {message}")]
    Refused { message: String, data: Vec<u8> },
    #[error("the Ethereum node gave a malformed answer to {0}")]
    Malformed(&'static str),
    #[error("transaction {0} was reverted")]
    Reverted(Hex<32>),
    #[error("another transaction of this account was mined in its place")]
    Superseded,
    #[error("gas costs more than the limit on fees")]
    TooDear,
}

impl From<reqwest::Error> for EthereumError {
    fn from(error: reqwest::Error) -> Self {
        Self::Unreachable(larkspur_text::root_cause(&error.without_url()))
    }
}

#[derive(Deserialize)]
struct Answer {
    #[serde(default)]
    result: Value,
    error: Option<Refusal>,
}

#[derive(Deserialize)]
struct Refusal {
    message: String,
    #[serde(default)]
    data: Value,
}

/// A connection to one Ethereum node.
#[derive(Clone)]
pub struct Ethereum {
    url: Url,
    http: reqwest::Client,
}

impl Ethereum {
    /// A client of the node at `url`.
    pub fn new(url: &str) -> Result<Self, EthereumError> {
        let url = Url::parse(url).map_err(|_| EthereumError::NotAUrl)?;
        let http = reqwest::Client::builder().no_proxy().redirect(Policy::none()).timeout(TIMEOUT);
        let http = match url.scheme() {
            "https" => http,
            // Plain HTTP must work on a system that has no certificates.
            "http" => http.tls_certs_only([]),
            _ => return Err(EthereumError::NotAUrl),
        };
        Ok(Self { url, http: http.build()? })
    }

    /// Calls `method` with an array of `parameters`.
    pub async fn request<T: DeserializeOwned>(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> Result<T, EthereumError> {
        let call = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": parameters });
        let request = self.http.post(self.url.clone()).header("content-type", "application/json");
        let (mut answer, mut body) = (request.body(call.to_string()).send().await?, Vec::new());
        while let Some(chunk) = answer.chunk().await? {
            body.extend(chunk);
            if body.len() > ANSWER_BYTES_MAX {
                return Err(EthereumError::Malformed(method));
            }
        }
        match serde_json::from_slice(&body) {
            Ok(Answer { error: Some(Refusal { message, data }), .. }) => {
                let data = serde_json::from_value(data).map_or(Vec::new(), |Data(data)| data);
                Err(EthereumError::Refused { message, data })
            }
            _ if !answer.status().is_success() => {
                Err(EthereumError::Unreachable(format!("HTTP {}", answer.status())))
            }
            answer => answer
                .and_then(|Answer { result, .. }| serde_json::from_value(result))
                .map_err(|_| EthereumError::Malformed(method)),
        }
    }

    /// The newest block.
    pub async fn latest_block(&self) -> Result<Block, EthereumError> {
        self.request("eth_getBlockByNumber", json!(["latest", false])).await
    }

    /// What the contract `to` returns for `data` as of `block`, which is a tag such as `"latest"`, or an object.
    pub async fn call(
        &self,
        to: [u8; 20],
        data: Vec<u8>,
        block: Value,
    ) -> Result<Vec<u8>, EthereumError> {
        let call = json!([{ "to": Hex(to), "data": Data(data) }, block]);
        self.request("eth_call", call).await.map(|Data(returned)| returned)
    }
}
