//! Every tuning number, with its unit and the reason for its value.
//!
//! Each subject has a file. A node can change any of these numbers by itself, and still work with
//! nodes that have not. Numbers on which all nodes must agree are not tuning: they are in
//! [`larkspur_wire`] and in [`larkspur_verdict`].

pub mod archive;
pub mod blobs;
pub mod builder;
pub mod claims;
pub mod endpoint;
pub mod fetch;
pub mod reader;
pub mod roll_call;
pub mod sampling;
pub mod serve;
pub mod slot;
pub mod spread;
pub mod straight;
pub mod stream;

use std::time::Duration;

pub(crate) const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}
