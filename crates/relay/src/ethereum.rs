//! A client of an Ethereum node's JSON-RPC, over HTTP.
//!
//! Providers put API keys anywhere in a URL, so no error repeats it.

use std::sync::Arc;
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
use futures_util::future::BoxFuture;
use larkspur_text::json::{Data, Hex};
use reqwest::Url;
use reqwest::redirect::Policy;
use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

const TIMEOUT: Duration = Duration::from_secs(30);
/// For how long a call that fails is repeated at once.
const RETRY_FOR: Duration = Duration::from_secs(2);
/// The longest answer that is read. A block with only its transactions' hashes is far shorter.
const ANSWER_BYTES_MAX: usize = 4 << 20;
/// The same for a block with its transactions, whose bytes are doubled by hex.
const WHOLE_BLOCK_BYTES_MAX: usize = 32 << 20;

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
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Block {
    /// Its height.
    pub number: Quantity,
    /// Its hash.
    pub hash: Hex<32>,
    /// The hash of the block before it.
    pub parent_hash: Hex<32>,
    /// Its Unix second.
    pub timestamp: Quantity,
    /// What it has burnt for each unit of gas, in wei.
    pub base_fee_per_gas: Quantity,
}

impl Block {
    /// The parameter that makes a node answer from this block's state, or fail if it lacks that.
    pub fn state(&self) -> Value {
        json!({ "blockHash": self.hash })
    }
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
    #[error("the Ethereum node is behind")]
    Behind,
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

impl Answer {
    fn into_result(self) -> Result<Value, EthereumError> {
        let Some(Refusal { message, data }) = self.error else { return Ok(self.result) };
        let data = serde_json::from_value(data).map_or(Vec::new(), |Data(data)| data);
        Err(EthereumError::Refused { message, data })
    }
}

#[derive(Deserialize)]
struct Refusal {
    message: String,
    #[serde(default)]
    data: Value,
}

/// What carries a call to an Ethereum node. That is HTTP, except in tests.
pub trait Transport: Send + Sync {
    /// The result of `method` for an array of `parameters`.
    fn request(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> BoxFuture<'_, Result<Value, EthereumError>>;
}

struct Http {
    url: Url,
    client: reqwest::Client,
    answer_bytes_max: usize,
}

impl Http {
    /// The answer to `request`, which errors call `name`.
    async fn post(&self, name: &'static str, request: Value) -> Result<Answer, EthereumError> {
        let post = self.client.post(self.url.clone()).header("content-type", "application/json");
        let (mut answer, mut body) = (post.body(request.to_string()).send().await?, Vec::new());
        while let Some(chunk) = answer.chunk().await? {
            body.extend(chunk);
            if body.len() > self.answer_bytes_max {
                return Err(EthereumError::Malformed(name));
            }
        }
        if !answer.status().is_success() {
            // A refusal says more than its status.
            serde_json::from_slice(&body).map_or(Ok(Value::Null), Answer::into_result)?;
            return Err(EthereumError::Unreachable(format!("HTTP {}", answer.status())));
        }
        serde_json::from_slice(&body).map_err(|_| EthereumError::Malformed(name))
    }
}

impl Transport for Http {
    fn request(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> BoxFuture<'_, Result<Value, EthereumError>> {
        let request = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": parameters });
        Box::pin(async move { self.post(method, request).await?.into_result() })
    }
}

/// A connection to one URL, behind which there may be several nodes that are at different blocks.
#[derive(Clone)]
pub struct Ethereum(pub Arc<dyn Transport>);

impl Ethereum {
    /// A client of the node at `url`.
    pub fn new(url: &str) -> Result<Self, EthereumError> {
        Self::connect(url, ANSWER_BYTES_MAX)
    }

    /// A client of the node at `url` that can read blocks with their transactions.
    pub fn for_whole_blocks(url: &str) -> Result<Self, EthereumError> {
        Self::connect(url, WHOLE_BLOCK_BYTES_MAX)
    }

    fn connect(url: &str, answer_bytes_max: usize) -> Result<Self, EthereumError> {
        let url = Url::parse(url).map_err(|_| EthereumError::NotAUrl)?;
        let http = reqwest::Client::builder().no_proxy().redirect(Policy::none()).timeout(TIMEOUT);
        let http = match url.scheme() {
            "https" => http,
            // Plain HTTP must work on a system that has no certificates.
            "http" => http.tls_certs_only([]),
            _ => return Err(EthereumError::NotAUrl),
        };
        Ok(Self(Arc::new(Http { url, client: http.build()?, answer_bytes_max })))
    }

    /// Calls `method` with an array of `parameters`.
    pub async fn request<T: DeserializeOwned>(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> Result<T, EthereumError> {
        let result = self.0.request(method, parameters).await?;
        serde_json::from_value(result).map_err(|_| EthereumError::Malformed(method))
    }

    /// Like [`request`](Self::request), [with retries](with_retries).
    pub(crate) async fn request_with_retries<T: DeserializeOwned>(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> Result<T, EthereumError> {
        with_retries(|| self.request(method, parameters.clone())).await
    }

    /// The block with this `name`, which is a tag such as `"latest"`, or a number in hex.
    pub(crate) async fn block(&self, name: &str) -> Result<Block, EthereumError> {
        let block = self.request_with_retries("eth_getBlockByNumber", json!([name, false]));
        Option::ok_or(block.await?, EthereumError::Behind)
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

/// Repeats a `call` that fails quickly. That gets past a rate limit, and past a node of a pool that lacks a block.
pub(crate) async fn with_retries<T, F: Future<Output = Result<T, EthereumError>>>(
    call: impl FnMut() -> F,
) -> Result<T, EthereumError> {
    let began = Instant::now();
    let pauses = ExponentialBuilder::new().with_min_delay(RETRY_FOR / 8).with_max_times(3);
    call.retry(pauses).sleep(sleep).when(|_| began.elapsed() < RETRY_FOR).await
}
