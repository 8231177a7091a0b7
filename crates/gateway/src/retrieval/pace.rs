//! How far the chain must have got, going by the most punctual announcement of the last hour.
//!
//! A client that has once been ahead of this host's clock, and has fallen back, either announced
//! early then or lags now, together with the clock. Nothing tells the two apart, so a 404 waits as if
//! it lagged. This reads only the steady clock, and can only put a 404 off.
//!
//! That announcement is noted in `data_dir` by the machine's uptime, so it outlasts a restart, but no reboot.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_wire::Time;
use tokio::time::Instant;

/// For how long an announcement counts. Without a limit, one early one would slow 404s for good.
const REMEMBERED: Duration = Duration::from_hours(1);

/// When recent announcements were due and when they came. Each is more punctual than all later ones.
#[derive(Default)]
pub(super) struct Pace(VecDeque<(Time, Instant)>);

/// The machine's current boot, by whose uptime two runs can compare their steady clocks.
#[derive(Clone)]
pub struct Boot {
    id: String,
    /// What the uptime was at some instant.
    uptime: (Duration, Instant),
}

impl Boot {
    /// The boot with this `id`, which has now lasted for `uptime`.
    pub fn new(id: &str, uptime: Duration) -> Self {
        Self { id: id.trim().into(), uptime: (uptime, Instant::now()) }
    }

    fn uptime_at(&self, instant: Instant) -> Duration {
        let (uptime, then) = self.uptime;
        (uptime + instant.duration_since(then)).saturating_sub(then.duration_since(instant))
    }
}

impl Pace {
    /// The note for the next run, once there has been an announcement.
    pub fn text(&self, boot: &Boot) -> Option<String> {
        let (due, came) = self.0.front()?;
        Some(format!("{} {} {}", boot.id, due.0, boot.uptime_at(*came).as_micros()))
    }

    /// Takes in the `text` of an earlier run, if that is of this `boot` and still counts.
    pub fn recall(&mut self, boot: &Boot, text: &str) -> Option<()> {
        let (due, uptime) = text.strip_prefix(&format!("{} ", boot.id))?.split_once(' ')?;
        let (due, uptime) = (Time(due.parse().ok()?), Duration::from_micros(uptime.parse().ok()?));
        let age = boot.uptime_at(Instant::now()).saturating_sub(uptime);
        let came = Instant::now().checked_sub(age).filter(|_| age < REMEMBERED)?;
        (due + age > self.time_min()).then(|| self.0.push_front((due, came)))
    }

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
