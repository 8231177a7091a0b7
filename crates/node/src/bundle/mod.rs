//! Many clients' payloads in one blob.
//!
//! Payloads reach a builder through its [`OfferServer`], and wait there in a fair queue. The builder
//! packs them behind a [`Table`], by which anybody who can read the blob can find them.

mod format;
mod offer_server;
#[cfg(test)]
mod policies;
mod queue;

pub use self::format::{Digest, Table, is_bundle, payload_bytes_max};
pub(crate) use self::format::{Payload, charged_bytes};
pub(crate) use self::offer_server::offer_url;
pub use self::offer_server::{Gateways, OfferServer};
#[cfg(test)]
pub(crate) use self::queue::{Queue, Sender};
