//! Many clients' payloads in one blob.
//!
//! Payloads reach a builder through its [`OfferServer`], and wait there in a fair queue. The builder
//! packs them behind a [`Table`], by which anybody who can read the blob can find them. While
//! full blobs are being denied, it keeps them small.

mod denial;
mod format;
mod offer;
mod offer_server;
mod queue;

pub use self::denial::Fallback;
#[cfg(test)]
pub(crate) use self::format::pack;
pub use self::format::{Digest, Table, is_bundle, payload_bytes_max};
pub(crate) use self::format::{Payload, charged_bytes};
pub(crate) use self::offer::{OFFER_STANDS, Standing};
#[cfg(test)]
pub(crate) use self::offer::{Offer, Sender};
pub use self::offer_server::{Gateways, OfferServer};
pub(crate) use self::offer_server::{LAST_LARGE_HEADER, SLOT_START_HEADER, offer_url};
#[cfg(test)]
pub(crate) use self::queue::Queue;
