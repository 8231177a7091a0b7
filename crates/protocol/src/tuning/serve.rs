//! Serving pages and cells.

use std::time::Duration;

use larkspur_wire::Timing;

use super::ms;

/// Bands in memory. At 10,000 validators, one of columns takes 1.2 MB.
pub const CACHED_BANDS: usize = 4;
/// How long a band that nobody asks for stays in memory. It outlasts the live slot, in which repairs pause.
pub fn cache_idle(timing: Timing) -> Duration {
    ms(6000).max(timing.deadline() + ms(2000))
}

/// The share of the uplink in which the cells for members who fetch a whole blob go before other
/// nodes' samples. They need about half of that, and would otherwise lose a second to colluders who
/// ask for samples.
pub const CONFIRMING_SHARE: f64 = 0.15;
/// The share of the uplink for readers and for repair. A flood can make a node spend no more.
pub const OPEN_SHARE: f64 = 0.5;
/// The requests of readers and for repair that may wait, which is a second's worth at most. As many
/// declines may wait while the live slot has the uplink.
pub const WAITING_MAX: usize = 64;
/// How long a request may wait. By then its sender has asked somebody else.
pub const REQUEST_LIFE: Duration = ms(1000);
/// The least time between two loads for askers, which keeps their checking to 3% of a core.
pub const LOAD_GAP: Duration = ms(25);
/// How long a load has taken when those who wait for the disk are told "busy". Their requests lapse soon after.
pub const SLOW_LOAD: Duration = ms(300);
/// The longest that the disk rests after a load for askers. A request that waits outlives it.
pub const DISK_REST_MAX: Duration = ms(500);
/// The share of the uplink for saying "busy" and "absent": 7,000 a second on a usual link.
pub const DECLINES_SHARE: f64 = 0.1;
