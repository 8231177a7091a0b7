//! A builder's service, which puts many clients' payloads in one blob.
//!
//! Payloads reach a builder through its [`OfferServer`], and wait there in a fair queue. The builder
//! packs them behind a table, by which anybody who can read the blob can find them. While
//! full blobs are being denied, it keeps them small.

pub mod batch;
mod denial;
mod offer;
mod offer_server;
mod own_blobs;
mod queue;

pub use self::denial::Fallback;
pub use self::offer::{Offer, Sender, Standing, hash_payload, offer_stands};
pub use self::offer_server::{
    AFTER_HEADER, Gateways, LAST_LARGE_HEADER, NO_ROOM_HEADER, OfferServer, SLOT_START_HEADER,
    TICKET_HEADER, YIELDS_HEADER, offer_url,
};
pub use self::own_blobs::{BlobRefusal, OwnBlobs, sealing_time};
pub use self::queue::{Limits, Queue};
