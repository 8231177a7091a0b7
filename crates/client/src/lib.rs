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
//!
//! The gateway that last answered is asked first. The next is asked at once after an error or a wrong
//! answer, and otherwise after 3 s, or 70 s for a put. A put that fails over can be published twice. A
//! call fails when every gateway has, and counts as "not found" only if all of them said 404 themselves,
//! and no proxy for them. Of several downloads only one goes on, and it fails only when it stalls.

mod download;
mod error;
mod failover;
mod follow;
mod gateway;
mod race;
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
