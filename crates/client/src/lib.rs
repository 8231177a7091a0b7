//! A client of Larkspur's gateways. It puts, gets, follows and verifies payloads, and fails over from one
//! gateway to the next. Every call blocks.
//!
//! ```no_run
//! use larkspur_client::{Gateway, Gateways};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let gateways = Gateways::new(Gateway::new("https://one.example:3100", None, None)?)
//!     .or(Gateway::new("https://two.example:3100", None, None)?);
//! let namespace = "my-rollup".parse()?;
//! let commitment = gateways.put("a batch", Some(namespace))?;
//! assert_eq!(gateways.get(&commitment)?, "a batch");
//! for listing in gateways.follow(namespace, 0) {
//!     for commitment in listing?.commitments {
//!         println!("{commitment}");
//!     }
//! }
//! # Ok(())
//! # }
//! ```
//!
//! No gateway is trusted with a payload or a proof. A [`Listing`] is its gateway's word, until
//! [`Gateways::verify_listing`] has checked it.

mod error;
mod failover;
mod follow;
mod gateway;
mod stream;
#[cfg(test)]
mod tests;
mod verify;

pub use larkspur_rollup::commitment::Commitment;
pub use larkspur_rollup::namespace::Namespace;
pub use larkspur_rollup::proof::{Proof, Trusted};
pub use larkspur_text::json::ValidatorSetJson;
pub use larkspur_wire::HeaderId;

pub use self::error::ClientError;
pub use self::failover::Gateways;
pub use self::follow::Following;
pub use self::gateway::Gateway;
pub use self::stream::Listing;
pub use self::verify::{Unproven, Verified};
