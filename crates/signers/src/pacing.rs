//! Keeps the work of settlement away from a slot's deadline, and spaces out its retries.

use std::thread;
use std::time::Duration;

use larkspur_chain_view::state::NodeState;
use larkspur_runtime::system_time;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

/// How often a task with nothing to do looks again.
pub(crate) const TICK: Duration = Duration::from_millis(100);
/// No work begins this shortly before a slot. The longest job, a full blob's root, takes about half of it.
const LEAD: Duration = Duration::from_secs(1);
/// The niceness of the thread that works. A job that overruns gets a tenth of a core that the slot wants.
const NICENESS: i32 = 10;
/// The longest pause between two tries of something that has failed, in slots. A fault may end just
/// before a blob leaves custody.
const PAUSE_SLOTS_MAX: u32 = 3;
/// The longest pause between two looks at something that is in order.
const LOOK_EVERY_MAX: Duration = Duration::from_mins(10);

/// Waits until no slot is being decided, or is about to be. Where slots overlap there is no such time, and
/// only the work's low priority keeps it out of their way.
pub(crate) async fn wait_for_lull(state: &NodeState) {
    let timing = state.timing();
    if timing.overlaps() {
        return;
    }
    let lead = LEAD.min((timing.slot() - timing.deadline()) / 2);
    let is_deciding = |time| state.read(|snapshot| snapshot.schedule.is_deciding(time));
    while is_deciding(system_time()) || is_deciding(system_time() + lead) {
        sleep(TICK).await;
    }
}

/// Does `work` between two slots, on a thread that gives way to all others.
pub(crate) async fn in_lull<T: Send + 'static>(
    state: &NodeState,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    wait_for_lull(state).await;
    // A thread cannot take its priority back, so this is not one of the pool's.
    let meekly = || {
        _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
        work()
    };
    let done = spawn_blocking(|| thread::scope(|scope| scope.spawn(meekly).join().ok())).await;
    done.ok().flatten().expect("the work of settlement does not panic")
}

/// When something is next tried. Each pause is twice the last, up to a limit.
#[derive(Clone, Copy)]
pub(crate) struct Retry {
    pub at: Instant,
    pause: Duration,
    pause_max: Duration,
}

impl Retry {
    /// For something that must succeed, on a chain with this `slot`. The first try is due now, and the second a `pause` later.
    pub fn new(pause: Duration, slot: Duration) -> Self {
        Self { at: Instant::now(), pause, pause_max: PAUSE_SLOTS_MAX * slot }
    }

    /// For something that is in order, but may change. The first look is due after a `pause`.
    pub fn seldom(pause: Duration) -> Self {
        Self { at: Instant::now() + pause, pause: 2 * pause, pause_max: LOOK_EVERY_MAX }
    }

    /// Whether a try is due. If so, it counts as made.
    pub fn take(&mut self) -> bool {
        let is_due = self.at <= Instant::now();
        if is_due {
            (self.at, self.pause) =
                (Instant::now() + self.pause, self.pause_max.min(2 * self.pause));
        }
        is_due
    }
}
