//! How far the chain must have got, going by the most punctual announcement of the last hour.
//!
//! A client that has once been ahead of this host's clock, and has fallen back, either announced
//! early then or lags now, together with the clock. Nothing tells the two apart, so a 404 waits as if
//! it lagged. This reads only the steady clock, and can only put a 404 off.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_wire::Time;
use tokio::time::Instant;

/// For how long an announcement counts. Without a limit, one early one would slow 404s for good.
const REMEMBERED: Duration = Duration::from_hours(1);

/// When recent announcements were due and when they came. Each is more punctual than all later ones.
#[derive(Default)]
pub(super) struct Pace(VecDeque<(Time, Instant)>);

impl Pace {
    /// Notes that the announcement which was `due` then has come by now.
    pub fn note(&mut self, due: Time) {
        if self.0.back().is_none_or(|(last, _)| *last < due) {
            self.0.retain(|(earlier, came)| {
                came.elapsed() < REMEMBERED && *earlier + came.elapsed() > due
            });
            self.0.push_back((due, Instant::now()));
        }
    }

    /// The least that the chain's time can be, if no announcement came before it was due.
    pub fn time_min(&self) -> Time {
        self.0.front().map_or(Time(0), |(due, came)| *due + came.elapsed())
    }
}
