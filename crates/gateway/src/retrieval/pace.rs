//! How far the chain must have got, going by the most punctual announcement that this gateway has had.
//!
//! A client that has once been ahead of this host's clock, and has fallen back, either announced
//! early then or lags now, together with the clock. So a 404 waits as if it lagged, until a
//! [challenge](super::horizon) shows that it does not. This can only put a 404 off.
//!
//! That announcement is noted in `data_dir`: by the machine's uptime for a restart, and by its lead
//! over the wall clock for a reboot.

use std::time::Duration;

use larkspur_wire::{Time, Timing};
use tokio::time::Instant;

/// When an announcement was due, and when it came.
type Arrival = (Time, Instant);

/// What announcements have shown of the chain's time.
#[derive(Default)]
pub(super) struct Pace {
    most_punctual: Option<Arrival>,
    latest: Option<Arrival>,
}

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

fn time_by(arrival: Option<Arrival>) -> Time {
    arrival.map_or(Time(0), |(due, came)| due + came.elapsed())
}

impl Pace {
    /// The note for the next run, once there has been an announcement. The wall clock shows `now`.
    pub fn text(&self, boot: &Boot, now: Time) -> Option<String> {
        let (due, came) = self.most_punctual?;
        let (uptime, lead) = (boot.uptime_at(came).as_micros(), self.time_min().since(now));
        Some(format!("{} {} {uptime} {}", boot.id, due.0, lead.as_secs()))
    }

    /// Takes in the `text` of an earlier run.
    pub fn recall(&mut self, boot: &Boot, text: &str, now: Time) -> Option<()> {
        let mut words = text.split(' ');
        let (id, mut numbers) = (words.next()?, words.map_while(|word| word.parse().ok()));
        let (due, uptime) = (Time(numbers.next()?), Duration::from_micros(numbers.next()?));
        self.raise_to(match id == boot.id {
            true => due + boot.uptime_at(Instant::now()).saturating_sub(uptime),
            false => now + Duration::from_secs(numbers.next().filter(|lead| *lead > 0)?),
        });
        Some(())
    }

    /// Notes that the latest announcement, which was `due` then, has come by now.
    pub fn note(&mut self, due: Time) {
        if self.latest.is_none_or(|(last, _)| last != due) {
            self.latest = Some((due, Instant::now()));
            self.raise_to(due);
        }
    }

    fn raise_to(&mut self, time: Time) {
        if time > self.time_min() {
            self.most_punctual = Some((time, Instant::now()));
        }
    }

    /// Notes that the chain's time is at most `time_max`. An announcement that says otherwise was early.
    pub fn refute(&mut self, time_max: Time) {
        if self.time_min() > time_max {
            tracing::info!("an announcement had come early, and no longer puts 404s off");
            self.most_punctual = None;
        }
    }

    /// The least that the chain's time can be, if no announcement came before it was due.
    pub fn time_min(&self) -> Time {
        time_by(self.most_punctual)
    }

    /// Whether the latest announcement was over half a slot late by that time.
    pub fn is_late(&self, timing: Timing) -> bool {
        self.latest.is_some() && self.time_min().since(time_by(self.latest)) > timing.slot() / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_hours(24);

    #[tokio::test(start_paused = true)]
    async fn an_announcement_counts_until_it_is_refuted() {
        let (mut pace, far_ahead) = (Pace::default(), Time(0) + 9 * DAY);
        pace.note(far_ahead);
        tokio::time::sleep(DAY).await;
        pace.refute(far_ahead + DAY);
        assert_eq!(pace.time_min(), far_ahead + DAY);
        pace.refute(Time(0) + DAY);
        pace.note(far_ahead);
        pace.note(Time(0) + DAY);
        assert_eq!(pace.time_min(), Time(0) + DAY);
    }
}
