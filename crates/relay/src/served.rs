//! What a gateway serves under `/v1/settlement/`.

use larkspur_text::json::{Data, Decimal, Hex};
use serde::{Deserialize, Serialize};

/// The answer at `terms/TERM`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ServedTerm {
    /// Its number.
    pub term: Decimal<u64>,
    /// Its ID.
    pub id: Hex<32>,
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
    /// The payload's Keccak-256.
    pub digest: Hex<32>,
    /// The path from the payload to that root.
    pub proof: Data,
    /// The opening of the 32 bytes that were asked for, if any were.
    pub opening: Option<Data>,
    /// The call of `verifyPayload`, or with an opening that of `readPayload`.
    pub calldata: Data,
}
