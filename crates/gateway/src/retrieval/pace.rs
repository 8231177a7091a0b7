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
        self.0.retain(|(_, came)| came.elapsed() < REMEMBERED);
        if self.0.back().is_none_or(|(last, _)| *last < due) {
            self.0.retain(|(earlier, came)| *earlier + came.elapsed() > due);
            self.0.push_back((due, Instant::now()));
        }
    }

    /// The least that the chain's time can be, if no announcement came before it was due.
    pub fn time_min(&self) -> Time {
        self.0.front().map_or(Time(0), |(due, came)| *due + came.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_announcement_from_far_ahead_is_forgotten_though_no_later_one_passes_it() {
        let (mut pace, far_ahead) = (Pace::default(), Time(0) + 24 * REMEMBERED);
        pace.note(far_ahead);
        assert_eq!(pace.time_min(), far_ahead);
        tokio::time::sleep(REMEMBERED).await;
        pace.note(Time(0) + REMEMBERED);
        assert_eq!(pace.time_min(), Time(0) + REMEMBERED);
    }
}
