//! The gateway: puts rollups' payloads into blobs, and gets them back.
//!
//! It trusts only the chain's decisions, and what it has read from custodians and verified. All
//! that it has confirmed is in its archive, so killing it loses nothing, and any other gateway with
//! that archive can take its place.
//!
//! - `puts` logs each put, and offers its payload to one builder after another, until it has been read
//!   back out of a blob that the chain accepted.
//! - `offer` talks to the builders, and `backlogs` holds a busy client's uploads back.
//! - `admission` and `quota` say which puts are taken on, and `sight` finds a payload in recent blobs.
//! - `order` confirms each client's puts in the order in which they came.
//! - `retrieval` does that reading back, keeps the archive, and answers gets.
//! - `memory` divides the memory for payloads.
//! - `notebook` has the little that a gateway keeps outside its archive.

mod admission;
mod backlogs;
mod config;
mod gateway;
mod gathering;
mod memory;
pub mod notebook;
pub mod offer;
mod order;
mod puts;
mod quota;
mod readiness;
mod refusal;
pub mod retrieval;
mod sight;
mod store_pace;

pub use self::admission::Client;
pub use self::config::ArchiveConfig;
pub use self::gateway::Gateway;
pub use self::memory::Memory;
pub use self::offer::root_cause;
pub use self::puts::status::{PutStatus, QueueStatus};
pub use self::quota::Quota;
pub use self::readiness::Hindrance;
pub use self::refusal::PutRefusal;
pub use self::retrieval::custodians::read_from_custodians;

/// A put's timeout, unless the operator sets another.
pub const DEFAULT_PATIENCE: std::time::Duration = std::time::Duration::from_secs(64);
