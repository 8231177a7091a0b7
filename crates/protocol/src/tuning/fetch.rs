//! Fetching from custodians. A *unit* is one datagram: a page, or a pair of cells.

use std::time::Duration;

use super::ms;

/// How much a fetch asks of peers that have not yet shown that they serve.
#[derive(Clone, Copy, Debug)]
pub struct Stake {
    /// Unproven peers of one band that are tried at first.
    pub trials: usize,
    /// Units that a peer may owe once it has delivered one.
    pub window_units: u16,
    /// The time that a request is given on top of its round trip.
    pub slack: Duration,
}

/// The stake of a fetch that needs particular lines, whose time goes mostly to round trips.
///
/// If a third of the peers serve, all twelve trials fail once in 170 times. The window is 20 ms of
/// a usual uplink, and the slack is for jitter and a load from disk.
pub const STAKE_FOR_LINES: Stake = Stake { trials: 12, window_units: 48, slack: ms(45) };
/// The stake of a fetch of a whole blob, for which any half of the columns will do.
///
/// Its time goes to its downlink, of which a colluder can waste as much as it is asked for, by
/// answering too late. So the window is small. The slack is long, because the fetch has other
/// columns to get on with while a custodian serves other members first.
pub const STAKE_FOR_BLOB: Stake = Stake { trials: 6, window_units: 8, slack: ms(170) };
/// The most unproven peers that are tried at once, after many have failed.
pub const TRIALS_MAX: usize = 96;
/// Units asked of an unproven peer: all that a corrupt one can make us receive.
pub const TRIAL_UNITS: u16 = 2;
/// The share of the requests to unproven peers whose answers the downlink is reserved for.
pub const TRIAL_ODDS: f32 = 0.5;
/// How many datagrams that came without a reservation are remembered. They used the downlink too,
/// so that much of any unused reservation is not handed back.
pub const UNRESERVED_UNITS_MAX: f32 = 256.0;
/// Units in one request.
pub const REQUEST_UNITS: u16 = larkspur_wire::REQUEST_DATAGRAMS_MAX;
/// The most units that a peer may owe, so that no fetch depends on one custodian.
pub const WINDOW_UNITS_MAX: u16 = 96;
/// For every so many units that a goal needs, one more is asked for, so that a loss costs no round
/// trip.
pub const SPARE_SHARE: usize = 12;
/// Spare units that are asked for when a line is fetched from the lines that cross it, so that one
/// more round is rarely needed.
pub const ACROSS_SPARE_UNITS: usize = 6;
/// The lowest chance of success that is assumed for a trial, when a line is fetched from the lines
/// that cross it. It bounds how many more are asked than are needed.
pub const ACROSS_ODDS_MIN: f32 = 0.25;
/// Requests that must go unanswered in a row before a goal backs off. Where a fifth of the peers
/// serve, that happens less than once in a million times.
pub const BACKOFF_REQUESTS: u32 = 64;
/// The least time between the requests of a goal that has backed off, and between rounds of planning
/// once a whole round trip has brought nothing.
pub const BACKOFF_GAP: Duration = ms(60);
/// The longest round trip that is waited for, and what an unknown one is taken to be.
pub const ROUND_TRIP_MAX: Duration = larkspur_verdict::ROUND_TRIP_MAX;
/// The time that a request is given for each unit that its peer owes: a datagram at 10 Mbit/s.
pub const LAPSE_PER_UNIT: Duration = ms(1);
/// How long a peer is left alone after it has let a request lapse.
pub const REST: Duration = ms(200);
/// How often [`REST`] doubles when a peer lets further requests lapse.
pub const REST_DOUBLINGS_MAX: u8 = 4;
/// How long a peer that has said "busy" is asked without rest. Under the heaviest flood only one
/// lost request in ten gets that answer, so it must outlast dozens of them.
pub const BUSY_FOR: Duration = ms(6000);
/// The least time between calls for more peers of one band.
pub const REFILL_GAP: Duration = ms(250);
/// The least time between rounds of planning, which then serve many datagrams each.
pub const PLAN_GAP: Duration = ms(2);
/// The most time between rounds of planning. By then a peer that was resting may be asked again.
pub const PLAN_GAP_MAX: Duration = ms(250);
