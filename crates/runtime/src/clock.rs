//! The system's clocks: the wall clock, which can be set, and the steady one, which cannot.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use larkspur_wire::Time;
use rustix::time::{ClockId, clock_gettime};

/// The least change of the wall clock that a machine is told of. Smaller ones add up until they reach it.
const SET_MIN: Duration = Duration::from_millis(1);
/// The least jump of the clock after which the stamps of datagrams are not believed.
const STEP_MIN: Duration = Duration::from_millis(20);
/// The longest sleep of a task that waits for a time of the wall clock, which may be set meanwhile.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// The system's wall clock.
pub fn system_time() -> Time {
    Time(SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64))
}

/// The steady clock: the monotonic one, but counting through suspensions of the host.
pub fn steady_now() -> Instant {
    Instant::now() + suspended()
}

/// For how long the host has been suspended since this was first called. An [`Instant`] leaves that out.
pub(crate) fn suspended() -> Duration {
    fn uptime() -> Duration {
        clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
    }
    static FIRST: LazyLock<(Instant, Duration)> = LazyLock::new(|| (Instant::now(), uptime()));
    static MOST_MS: AtomicU64 = AtomicU64::new(0);
    // In this order of readings, a thread that is held up between two can only find too little.
    let (began, was_up) = *FIRST;
    let found_ms =
        uptime().saturating_sub(was_up).saturating_sub(began.elapsed()).as_millis() as u64;
    let most = Duration::from_millis(MOST_MS.fetch_max(found_ms, Ordering::Relaxed).max(found_ms));
    #[cfg(any(test, feature = "testing"))]
    let most = most + FEIGNED_SUSPENSION.get();
    most
}

#[cfg(any(test, feature = "testing"))]
thread_local! {
    /// What a test adds to [`suspended`] on its own thread.
    pub static FEIGNED_SUSPENSION: std::cell::Cell<Duration> = Default::default();
}

/// Returns once the wall `clock` shows the time `at`, even if it is set or the host is suspended meanwhile.
pub async fn sleep_until_wall(at: Time, clock: impl Fn() -> Time) {
    while clock() < at {
        tokio::time::sleep(at.since(clock()).min(LOOK_EVERY)).await;
    }
}

/// A wait for the `start` of a slot that is being announced as this is called, with this `notice`.
///
/// The wall `clock` says when that is now, and so does the announcement. If it is set meanwhile, it is
/// followed only between those two. So a clock that is put right counts, and one that strays does not.
pub fn slot_start(
    start: Time,
    notice: Duration,
    clock: impl Fn() -> Time,
) -> impl Future<Output = ()> {
    let steady = || tokio::time::Instant::now() + suspended();
    let (began, by_clock) = (steady(), start.since(clock()));
    let (earliest, latest) = (began + by_clock.min(notice), began + by_clock.max(notice));
    async move {
        loop {
            let now = steady();
            let left = (now + start.since(clock())).clamp(earliest, latest) - now;
            if left.is_zero() {
                return;
            }
            tokio::time::sleep(left.min(LOOK_EVERY)).await;
        }
    }
}

/// A reading of a wall clock, between those of the monotonic clock just before and after it.
#[derive(Clone, Copy, Debug)]
struct Reading {
    before: Instant,
    wall: Time,
    after: Instant,
}

impl Reading {
    fn of(now: impl FnOnce() -> Time) -> Self {
        Self { before: Instant::now(), wall: now(), after: Instant::now() }
    }

    /// The quickest of a few readings, since a thread may be held up in one.
    fn exact(now: impl Fn() -> Time) -> Self {
        let readings = [(); 3].map(|()| Self::of(&now)).into_iter();
        readings.min_by_key(|it| it.after - it.before).expect("there are three")
    }
}

/// A change of the wall clock against the monotonic one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Jump {
    /// What the wall clock would show if it had not been set. It does count a suspension.
    pub from: Time,
    /// Whether it is larger than [`STEP_MIN`]. A suspension counts here too.
    pub is_step: bool,
}

/// Notices when a wall clock jumps, and by how much, by comparing it with the monotonic one.
#[derive(Debug)]
pub(super) struct StepWatch {
    /// The first reading since the last jump, and what [`suspended`] then was.
    anchor: (Reading, Duration),
    latest: Time,
}

impl StepWatch {
    pub fn new(now: impl Fn() -> Time) -> Self {
        let reading = Reading::exact(now);
        Self { anchor: (reading, suspended()), latest: reading.wall }
    }

    /// The reading that was last checked. It goes back only in a jump.
    pub fn reading(&self) -> Time {
        self.latest
    }

    /// Reads the clock, and gives the jump that it has made since the last, if any. A thread that is held
    /// up between its readings only widens the bounds, so it cannot feign one.
    pub fn look(&mut self, now: impl Fn() -> Time) -> Option<Jump> {
        let (anchor, was_suspended) = self.anchor;
        let expected = |reading: Reading| {
            let (least, most) = (reading.before - anchor.after, reading.after - anchor.before);
            reading.wall.clamp(anchor.wall + least, anchor.wall + most)
        };
        let off = |it: Reading| Duration::from_micros(it.wall.0.abs_diff(expected(it).0));
        let reading = Reading::of(&now);
        if off(reading) < SET_MIN {
            self.latest = self.latest.max(reading.wall);
            return None;
        }
        *self = Self::new(now);
        let (reading, suspended) = self.anchor;
        let slept = suspended - was_suspended;
        Some(Jump { from: expected(reading) + slept, is_step: off(reading).max(slept) > STEP_MIN })
    }
}

#[cfg(test)]
mod tests {
    use larkspur_wire::NOTICE;

    use super::*;

    impl StepWatch {
        fn has_stepped(&mut self, now: impl Fn() -> Time) -> bool {
            self.look(now).is_some_and(|jump| jump.is_step)
        }
    }

    #[test]
    fn a_jump_either_way_is_noticed_once_and_a_slow_reading_is_no_jump() {
        let (mut watch, hour) = (StepWatch::new(system_time), Duration::from_secs(3600));
        assert!(watch.has_stepped(|| system_time() + hour));
        assert!(!watch.has_stepped(|| system_time() + hour));
        assert!(watch.has_stepped(system_time));
        assert!(!watch.has_stepped(|| {
            std::thread::sleep(3 * STEP_MIN);
            system_time()
        }));
        assert!(!watch.has_stepped(system_time));
    }

    #[test]
    fn a_jump_is_measured_and_a_suspension_is_time_that_has_passed() {
        let (mut watch, hour) = (StepWatch::new(system_time), Duration::from_secs(3600));
        let is_near = |jump: Jump, to: Time| jump.from.0.abs_diff(to.0) < 60_000_000;
        let set = watch.look(|| system_time() - hour).unwrap();
        assert!(set.is_step && is_near(set, system_time()));
        FEIGNED_SUSPENSION.set(hour);
        let woken = watch.look(system_time).unwrap();
        assert!(woken.is_step && is_near(woken, system_time()));
    }

    #[test]
    fn jumps_that_are_each_too_small_to_notice_add_up() {
        let mut watch = StepWatch::new(system_time);
        let mut jumps = (1..10_000).map(|count| watch.look(|| system_time() + count * SET_MIN / 4));
        assert!(jumps.any(|jump| jump.is_some()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_for_the_wall_clock_ends_when_that_has_been_set_past_it() {
        let (began, secs) = (tokio::time::Instant::now(), Duration::from_secs);
        let lag = || if began.elapsed() < secs(2) { secs(40) } else { Duration::ZERO };
        sleep_until_wall(Time(0) + secs(108), || Time(0) + secs(100) + began.elapsed() - lag())
            .await;
        assert_eq!(began.elapsed(), secs(8));
    }

    /// How long a slot that is announced on time is waited for, if the clock is ahead by the first of
    /// `ahead_s` for 2 s, by the second for another, and then by the third.
    async fn wait_for_a_slot(ahead_s: [i64; 3]) -> Duration {
        let (began, announced) = (tokio::time::Instant::now(), Time(1 << 40));
        let clock = || {
            let ahead_s = ahead_s[began.elapsed().as_secs().clamp(1, 3) as usize - 1];
            Time((announced + began.elapsed()).0.strict_add_signed(ahead_s * 1_000_000))
        };
        slot_start(announced + NOTICE, NOTICE, clock).await;
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_slot_starts_on_time_by_a_clock_that_is_put_right_or_that_strays() {
        for ahead_s in [[0; 3], [-40, 0, 0], [3, 0, 0], [0, 3600, 0], [0, 9, 0], [0, -3600, -3600]]
        {
            assert_eq!(wait_for_a_slot(ahead_s).await, NOTICE, "{ahead_s:?}");
        }
        assert_eq!(wait_for_a_slot([3; 3]).await, Duration::from_secs(5), "or the chain is late");
    }
}
