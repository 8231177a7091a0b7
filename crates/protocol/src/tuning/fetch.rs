//! Fetching from custodians. A *unit* is one datagram: a page, or a pair of cells.

use std::time::Duration;

use larkspur_wire::Share;

use super::ms;

/// How much a fetch asks of peers that have not yet shown that they serve.
#[derive(Clone, Copy, Debug)]
pub struct Stake {
    /// Peers of one band that may owe units, before no unproven one is tried. Each failure adds one.
    pub trials: usize,
    /// Units that a peer may owe once it has delivered one.
    pub window_units: u16,
    /// The most that this grows to, by one for each unit that the peer delivers.
    pub window_units_max: u16,
    /// The most that it grows to while the peer's units come within [`PROMPT`] of its round trip.
    pub prompt_units_max: u16,
    /// The time that a request is given on top of its round trip.
    pub slack: Duration,
}

/// The stake of a fetch that needs particular lines, whose time goes mostly to round trips.
///
/// If a third of the peers serve, all twelve trials fail once in 170 times. The window is 20 ms of
/// a usual uplink, and the slack is for jitter and a load from disk.
pub const STAKE_FOR_LINES: Stake = Stake {
    trials: 12,
    window_units: 48,
    window_units_max: 96,
    prompt_units_max: 96,
    slack: ms(45),
};
/// The stake of a fetch of a whole blob, for which any half of the columns will do.
///
/// Its time goes to its downlink, of which a colluder can waste as much as it is asked for, by
/// answering too late. So the window is small. The slack is long, because the fetch has other
/// columns to get on with while a custodian serves other members first.
pub const STAKE_FOR_BLOB: Stake = Stake {
    trials: 6,
    window_units: 4,
    window_units_max: 12,
    prompt_units_max: 12,
    slack: ms(170),
};
/// How much later than its round trip a unit can come without having queued. Its peer may have slept for half of that.
pub const PROMPT: Duration = ms(20);
/// The most that [`Stake::trials`] grows to.
pub const TRIALS_MAX: usize = 96;
/// Units asked of an unproven peer: all that a corrupt one can make us receive.
pub const TRIAL_UNITS: u16 = 2;
/// How many datagrams that came without a reservation are remembered. They used the downlink too,
/// so that much of any unused reservation is not handed back.
pub const UNRESERVED_UNITS_MAX: isize = 256;
/// For every so many units that a goal needs, one more is asked for, so that a loss costs no round
/// trip.
pub const SPARE_SHARE: usize = 12;
/// The lowest chance of success that is assumed for a trial, when a line is fetched from the lines
/// that cross it. It bounds how many more are asked than are needed.
pub const ACROSS_ODDS_MIN: f32 = 0.25;
/// Requests that must go unanswered in a row before a goal backs off. Where a fifth of the peers
/// serve, that happens less than once in a million times.
pub const BACKOFF_REQUESTS: u32 = 64;
/// The least time between the requests of a goal that has backed off, and between rounds of planning
/// once a whole round trip has brought nothing.
pub const BACKOFF_GAP: Duration = ms(60);
/// The units that a repair may ask for before it has any goal: three rounds of trials.
pub const CREDIT_AT_FIRST: f64 = 72.0;
/// The units that it may ask for on the strength of each that comes, and of each that a goal of its first attempt
/// needs. Where a third of the peers serve, that never holds it up.
pub const CREDIT_PER_UNIT: f64 = 4.0;
/// The units a second that it may ask for although nothing comes.
pub const CREDIT_PER_S: f64 = 32.0;
/// The time that a request is given for each unit that its peer owes: a datagram at 10 Mbit/s.
pub const LAPSE_PER_UNIT: Duration = ms(1);
/// How long a peer that has said "busy" is asked for full requests. Under the heaviest flood only one
/// lost request in ten gets that answer, so it must outlast dozens of them.
pub const BUSY_FOR: Duration = ms(6000);
/// The share of those asked whose word shows that something is absent: halfway from the colluders' to all. That
/// leaves equal room for an unlucky sample and for honest nodes that are down.
pub fn conclusive_share(colluders_max: Share) -> f64 {
    (1.0 + colluders_max.get()) / 2.0
}
/// The share of those asked whose word shows that an absent slot has expired. It is nearer to the colluders',
/// since peers with new disks cannot know that, and a mistake only hides the loss of a slot over an hour old.
pub fn expiry_share(colluders_max: Share) -> f64 {
    (1.0 + 7.0 * colluders_max.get()) / 8.0
}
/// The least time between rounds of planning, which then serve many datagrams each.
pub const PLAN_GAP: Duration = ms(2);
/// The most time between rounds of planning. Only so often does a band call for more peers.
pub const PLAN_GAP_MAX: Duration = ms(250);
/// The strides that a fetch's open goals are divided into, unless they would be too long.
pub const STRIDES: usize = 4;
/// The longest stride, as time on the downlink. It is an eighth of a reader's `TRICKLE`.
pub const STRIDE_LINK_TIME: Duration = ms(750);
