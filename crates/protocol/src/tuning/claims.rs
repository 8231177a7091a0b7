//! How a run claims a slot at its peers.

use std::time::Duration;

use super::ms;

/// The peers at which a run claims each slot. Where 65% are hostile or down, one validator in a
/// thousand has no honest one, and a second run of that one could be hidden.
pub const REGISTRARS: usize = 16;
/// How often the number of peers that get a claim doubles, once with each try that none of them has answered.
pub const DOUBLINGS_MAX: u32 = 5;
/// The time between the first tries, and between the later ones.
pub const TRY_GAPS: (Duration, Duration) = (ms(220), ms(880));
/// How often a silent registrar is asked, once another has answered.
pub const TRIES_MAX: u32 = 4;
/// The part of the notice for which a node that did not hold the last slot lets the holder go first.
pub const HEAD_START_IN: u32 = 8;
/// The runs of one validator whose claims a registrar keeps.
pub const RUNS_KEPT: usize = 3;
/// How long it keeps each.
pub const KEPT_FOR: Duration = Duration::from_secs(600);
