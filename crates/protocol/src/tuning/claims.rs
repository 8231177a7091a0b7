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
/// The tries that a run waits out if most registrars are silent. Together they outlast the slowest round trip.
pub const TRIES_AWAITED: u32 = 2;
/// How often a silent registrar is asked, once another has answered.
pub const TRIES_MAX: u32 = 4;
/// The part of the notice for which a node that did not hold the last slot lets the holder go first.
pub const HEAD_START_IN: u32 = 8;
/// For how many slots after its join a run may still be finding its peers.
pub const NEW_FOR_SLOTS: u32 = 2;
/// The share of the stake that such a node must have found, unless it has one of its first candidates.
/// It is less than the 35% who are honest and up.
pub const NEW_VIEW_SHARE: f64 = 0.3;
/// The part of the notice for which a new builder insists on most of its first candidates, since it may
/// still be finding them.
pub const INSISTS_IN: u32 = 4;
/// The runs of one validator whose claims a registrar keeps.
pub const RUNS_KEPT: usize = 3;
/// How long it keeps each.
pub const KEPT_FOR: Duration = Duration::from_secs(600);
