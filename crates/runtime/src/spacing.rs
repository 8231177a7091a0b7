//! Spacing a sender's datagrams evenly at the rate of its uplink.
//!
//! A machine hands over some milliseconds of its uplink at a time, and a network card sends those at its own
//! rate. A policer or a shallow queue further on drops all but the first few. So they leave in short
//! *bursts*, each when a link of the configured rate would take it.
//!
//! Each burst costs a wake-up, so those of a link above 480 Mbit/s are longer, in step with its rate.
//!
//! A thread that wakes late has lost time, which only a longer burst can make up. That is put off for as long
//! as can be, so that a policer sees a rare long burst and not many, and a link with a deep queue loses no rate.
//!
//! A node loses only the datagrams of such a burst, but a builder loses every strand that is under way. So
//! a builder leaves a *calm* between two of them, and gives up the time that it cannot make up so.
//!
//! Invariant: without a calm, spacing holds no datagram back for more than [`LAG_MAX`] after such a link would
//! have taken it. With one, a sender that loses under a tenth of its time still keeps its rate.

use std::time::{Duration, Instant};

/// The bytes that may leave at once on any link, headers included: four full datagrams. A thread that wakes
/// late sends two such bursts together, which a queue of 16 kB still holds.
const BURST_BYTES: usize = 6000;
/// The time on the link that a burst may take, if that is more. No thread can sleep much more briefly.
const BURST_TIME: Duration = Duration::from_micros(100);
/// How far a sender falls behind before it makes all of that up.
const LAG_MAX: Duration = Duration::from_millis(10);
/// A builder's calm. It is four times as long as a strand is under way, so most get through a policer.
pub(super) const BUILDERS_CALM: Duration = Duration::from_millis(90);
/// A shorter wait is left out, since a sleep would miss its end by more.
const SLEEP_MIN: Duration = Duration::from_micros(20);

/// The timetable of one uplink, which all its sending threads share.
#[derive(Debug)]
pub(super) struct Spacing {
    bits_per_s: u64,
    /// When a link of that rate would have carried all that has been booked.
    link_free_at: Instant,
    /// When the next burst may leave.
    next_at: Instant,
    /// When the latest long burst began. It has all that was due by then.
    caught_up_at: Instant,
    /// The least time from one long burst to the next.
    calm: Duration,
}

impl Spacing {
    pub fn new(bits_per_s: u64, calm: Duration, now: Instant) -> Self {
        Self {
            bits_per_s: bits_per_s.max(1),
            link_free_at: now,
            next_at: now,
            caught_up_at: now,
            calm,
        }
    }

    /// The most bytes that leave at once, headers included.
    pub fn burst_bytes(&self) -> usize {
        BURST_BYTES.max((self.bits_per_s as f64 / 8.0 * BURST_TIME.as_secs_f64()) as usize)
    }

    /// Books a burst of `bytes` that the machine gave out at `handed_at`, and says when it may leave.
    pub fn book(&mut self, handed_at: Instant, bytes: usize, now: Instant) -> Instant {
        let mut due = self.link_free_at.max(handed_at);
        if due + LAG_MAX < now {
            if !self.calm.is_zero() {
                due = now - LAG_MAX;
            }
            if self.caught_up_at + self.calm <= now {
                self.caught_up_at = now;
            }
        }
        self.link_free_at = due + self.time_for(bytes);
        let leaves_at = if due < self.caught_up_at { now } else { self.next_at.max(now) };
        self.next_at = leaves_at + self.time_for(bytes);
        leaves_at
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_nanos(8_000_000_000 * bytes as u64 / self.bits_per_s)
    }
}

/// Returns at about `time`, or at once if that has passed.
pub(super) fn wait_until(time: Instant) {
    let left = time.saturating_duration_since(Instant::now());
    if left >= SLEEP_MIN {
        std::thread::sleep(left);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time of one burst at 480 Mbit/s.
    const GAP: Duration = Duration::from_micros(100);

    /// When each of 10,000 bursts leaves, if they are handed over 5 ms ahead of the link and the thread
    /// is so `late` for each.
    fn departures(calm: Duration, late: impl Fn(u32) -> Duration) -> Vec<Duration> {
        let start = Instant::now();
        let (mut spacing, mut now) = (Spacing::new(480_000_000, calm, start), start);
        let depart = |index: u32| {
            let handed_at = start + GAP * index.saturating_sub(50);
            let leaves_at = spacing.book(handed_at, BURST_BYTES, now.max(handed_at));
            now = if leaves_at > now { leaves_at + late(index) } else { now };
            now - start
        };
        (0..10_000).map(depart).collect()
    }

    /// Whether a policer at the link's rate, with a bucket of 16 kB, passes each.
    fn policed(departures: &[Duration]) -> impl Iterator<Item = bool> {
        let mut full_at = Duration::ZERO;
        departures.iter().map(move |&at| {
            let after = full_at.max(at) + GAP;
            let passes = after - at <= GAP * 16_000 / BURST_BYTES as u32;
            full_at = if passes { after } else { full_at };
            passes
        })
    }

    #[test]
    fn a_timely_thread_passes_a_policer_at_full_rate() {
        let times = departures(BUILDERS_CALM, |index| GAP * (index % 10) / 10);
        assert!(policed(&times).all(|passes| passes));
        assert!(times[9999] <= GAP * 10_001);
    }

    #[test]
    fn a_late_node_loses_no_rate() {
        for late in [GAP * 3, GAP * 30] {
            let times = departures(Duration::ZERO, |_| late);
            assert!(
                times.iter().zip(0..).all(|(&at, index)| at <= GAP * (index + 2) + LAG_MAX + late)
            );
        }
    }

    #[test]
    fn rare_stalls_cost_a_policer_only_their_own_time() {
        let times =
            departures(
                BUILDERS_CALM,
                |index| if index % 200 == 199 { GAP * 10 } else { Duration::ZERO },
            );
        let passed = Vec::from_iter(policed(&times));
        assert!(passed.iter().filter(|&&passes| passes).count() > 9500);
        assert!(passed.windows(2).filter(|pair| pair == &[true, false]).count() <= 5);
        assert!(times[9999] <= GAP * 10_000 + 2 * LAG_MAX);
    }

    #[test]
    fn most_strands_of_a_late_builder_pass_a_policer() {
        let times =
            departures(
                BUILDERS_CALM,
                |index| if index % 20 == 19 { GAP * 10 } else { Duration::ZERO },
            );
        // A strand of a full grid is under way for 240 bursts.
        let passed = Vec::from_iter(policed(&times));
        assert!(passed.windows(240).filter(|span| !span.contains(&false)).count() > 5000);
    }
}
