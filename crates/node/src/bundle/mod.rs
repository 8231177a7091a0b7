//! Many clients' payloads in one blob.
//!
//! Payloads reach a builder through its [`OfferServer`], and wait there in a fair queue. The builder
//! packs them behind a [`Table`], by which anybody who can read the blob can find them. While
//! full blobs are being denied, it keeps them small.

mod denial;
mod format;
mod offer_server;
mod queue;

pub use self::denial::Fallback;
#[cfg(test)]
pub(crate) use self::format::pack;
pub use self::format::{Digest, Table, is_bundle, payload_bytes_max};
pub(crate) use self::format::{Payload, charged_bytes};
pub use self::offer_server::{Gateways, OfferServer};
pub(crate) use self::offer_server::{LAST_LARGE_HEADERS, SLOT_START_HEADER, offer_url};
pub(crate) use self::queue::{LastLarge, OFFER_STANDS, Standing, is_large};
#[cfg(test)]
pub(crate) use self::queue::{Queue, Sender};
