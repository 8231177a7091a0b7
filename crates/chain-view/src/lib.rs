//! What a running process knows of the chain and of its own machine, off its packet path.
//!
//! [`state`] shares all of it among threads. The other modules are its parts.

pub mod confirmation;
pub mod decisions;
pub mod finality;
pub mod finding;
pub mod location;
pub mod log_copy;
pub mod progress;
pub mod schedule;
pub mod snapshot;
pub mod state;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
pub mod unverified;
