//! What a gateway serves under `/v1/settlement/`.

use std::time::Duration;

use futures_util::future::BoxFuture;
use larkspur_text::json::{Data, Decimal, Hex};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::report::{RelayError, Result, Unserved};

/// A gateway. Nothing but a deployment takes it at its word.
pub trait Source {
    /// The body at `/v1/settlement/PATH`.
    fn get(&self, path: String) -> BoxFuture<'_, Result<Vec<u8>, Unserved>>;
}

pub(crate) async fn get<T: DeserializeOwned>(source: &dyn Source, path: String) -> Result<T> {
    serde_json::from_slice(&source.get(path).await?).map_err(|_| RelayError::WrongAnswer)
}

/// Like [`get`], but waits for `patience` if the gateway does not have the answer yet.
pub(crate) async fn wait_for<T: DeserializeOwned>(
    source: &dyn Source,
    path: String,
    patience: Duration,
) -> Result<T> {
    with_patience(patience, || get(source, path.clone())).await
}

/// Repeats a `call` for `patience`, while the gateway does not have what that needs yet.
pub(crate) async fn with_patience<T, F: Future<Output = Result<T>>>(
    patience: Duration,
    call: impl Fn() -> F,
) -> Result<T> {
    let began = Instant::now();
    loop {
        match call().await {
            Err(RelayError::Gateway(Unserved::NotYet(_))) if began.elapsed() < patience => {
                sleep(Duration::from_millis(500)).await;
            }
            outcome => return outcome,
        }
    }
}

/// The answer at `terms/TERM`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ServedTerm {
    /// Its number.
    pub term: Decimal<u64>,
    /// Its ID.
    pub id: Hex<32>,
    /// The number of the last term before it that the gateway knows, and that is not void.
    pub previous: Option<Decimal<u64>>,
    /// The numbers of the terms before it that may not have expired, in order.
    pub unexpired: Vec<Decimal<u64>>,
    /// Whether a repeated put can still be confirmed in a slot before it.
    pub young: bool,
    /// The first slot that it signs.
    pub first_slot: Decimal<u64>,
    /// When its signatures cease to count.
    pub expiry_unix_s: Decimal<u64>,
    /// The term, as the contract's constructor takes it.
    pub encoding: Data,
    /// The certificate by which it names its successor, once there is one.
    pub handover: Option<Data>,
    /// Its slots in which the gateway has confirmed a put, in order.
    pub slots_with_puts: Vec<Decimal<u64>>,
    /// Whether the archive has failed or is still being read, so that `previous` and `slots_with_puts` may leave some out.
    pub incomplete: bool,
}

/// The answer at `slots/SLOT`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ServedRoot {
    /// The term that has signed.
    pub term: Decimal<u64>,
    /// How many of its signers have not.
    pub absent: Decimal<usize>,
    /// The certificate of the slot's root.
    pub certificate: Data,
}

/// The answer at `proofs/COMMITMENT`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ServedProof {
    /// The slot whose root the contract needs.
    pub slot: Decimal<u64>,
    /// The other slots that may have the payload. The contract may have one's root and not another's.
    #[serde(default)]
    pub other_slots: Vec<Decimal<u64>>,
    /// The payload's Keccak-256.
    pub digest: Hex<32>,
    /// The path from the payload to that root.
    pub proof: Data,
    /// The opening of the 32 bytes that were asked for, if any were.
    pub opening: Option<Data>,
    /// The call of `verifyPayload`, or with an opening that of `readPayload`.
    pub calldata: Data,
}
