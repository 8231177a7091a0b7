//! What a gateway says with an offer, and why a builder may refuse one.

use std::time::Duration;

use bytes::Bytes;
use larkspur_http::Party;
use larkspur_rollup::bundle::{Digest, Payload};
use larkspur_runtime::compute::compute;
use larkspur_wire::{Time, Timing};

/// How long an offer stands. By then its gateway has renewed it, or has gone to another builder.
pub fn offer_stands(timing: Timing) -> Duration {
    2 * timing.slot()
}

/// An offer of some payload.
#[derive(Clone, Copy, Debug)]
pub struct Offer {
    /// Who offers it.
    pub sender: Sender,
    /// The start of the slot that it is for, if it names one.
    pub start: Option<Time>,
    /// What the gateway says of the payload's turn.
    pub standing: Standing,
}

/// Who offered a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sender {
    /// The gateway.
    pub gateway: Party,
    /// The gateway's word for which of its clients this is. It divides only that gateway's share.
    pub client: u64,
}

/// What a gateway says of a payload's turn, which a new builder could not know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// Whether its client is about to give up. If that client is modest, it then goes before its gateway's others.
    pub is_urgent: bool,
    /// The start of the last slot in which its client had a payload of over half a blob, or zero.
    pub last_large: Time,
    /// A payload of the same namespace that is not yet published. Only a blob that has it may take this one, after it.
    pub after: Option<Digest>,
    /// A number that rises along a line of such payloads. They arrive in any order, so a full queue needs it to keep the front.
    pub ticket: Option<u64>,
    /// Whether it can wait while another offer has the same bytes behind an earlier payload.
    pub yields: bool,
}

/// Why a payload was not queued.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("no such payload is waiting")]
    Unknown,
    #[error("the queue is full")]
    Full,
    #[error("blobs are kept small for now")]
    TooLarge,
}

/// Makes a payload, hashing it off the event loop, because a full blob takes a tenth of a second.
pub async fn hash_payload(bytes: Bytes) -> Payload {
    compute(bytes.len(), || Payload::new(bytes)).await
}
