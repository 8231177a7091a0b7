//! What the stories are played with. The fuzz targets and the node's flood test use it too.

#![allow(dead_code, unused_imports, reason = "each user needs a different part")]

mod disk;
mod fixtures;
mod net;
mod population;
mod shared;

use std::time::Duration;

pub use disk::Disk;
pub use fixtures::{DISTRIBUTOR, Fixtures, blob};
pub use net::{Host, LATENCY, Sent, TestNet, answer_to};
pub use population::{LINK, Population, Who};
pub use shared::Shared;

/// So many milliseconds.
pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}
