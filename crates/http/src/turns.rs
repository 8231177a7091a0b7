//! Shares a small budget of processor time among strangers, address by address.
//!
//! A stranger's handler is polled only when it has the turn, and the time that the poll took is
//! charged to the budget. So the rule needs no list of what is costly. Addresses are hashed to
//! lanes, and lanes take turns, as in stochastic fair queueing (McKenney, 1990): however many
//! connections one address has, another waits for one of them at most.

use std::hash::{BuildHasher, RandomState};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep_until};

use super::Party;

const LANES: usize = 1024;
/// Strangers have one part in this many of a core.
const SHARE_OF_CORE: u32 = 4;
/// For how long an unused share is saved up. It covers the connections that start a slot.
const SAVED_MAX: Duration = Duration::from_secs(1);

/// The queue in which the strangers of one port wait.
pub(super) struct Turns {
    lanes: Vec<Mutex<()>>,
    lane_of: RandomState,
    /// Whoever holds this lock has the turn. Both kinds of lock are first come, first served.
    paid_off_at: Mutex<Instant>,
}

/// Remembers that a handler wants to be polled, until it has the turn.
#[derive(Default)]
struct Woken(Notify);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Turns {
    pub fn new() -> Self {
        let lanes = (0..LANES).map(|_| Mutex::new(())).collect();
        Self { lanes, lane_of: RandomState::new(), paid_off_at: Mutex::new(Instant::now()) }
    }

    /// Polls `handler` in the turns of `party` until `found` gives something. `None` means that
    /// the handler ended first.
    pub async fn run_until<T>(
        &self,
        party: Party,
        mut handler: Pin<&mut impl Future>,
        found: impl Fn() -> Option<T>,
    ) -> Option<T> {
        let lane = &self.lanes[self.lane_of.hash_one(party) as usize % LANES];
        let woken = Arc::new(Woken::default());
        let waker = Waker::from(woken.clone());
        loop {
            let poll = || handler.as_mut().poll(&mut Context::from_waker(&waker)).is_ready();
            if self.in_turn(lane, poll).await {
                return None;
            }
            if let Some(found) = found() {
                return Some(found);
            }
            woken.0.notified().await;
        }
    }

    async fn in_turn<T>(&self, lane: &Mutex<()>, work: impl FnOnce() -> T) -> T {
        let _first_in_lane = lane.lock().await;
        let mut paid_off_at = self.paid_off_at.lock().await;
        if *paid_off_at > Instant::now() + SAVED_MAX {
            sleep_until(*paid_off_at - SAVED_MAX).await;
        }
        let (began, spent_before) = (Instant::now(), processor_time());
        let result = work();
        *paid_off_at = began.max(*paid_off_at) + (processor_time() - spent_before) * SHARE_OF_CORE;
        result
    }
}

/// The time that this thread has run. The wall clock would charge strangers for a busy host.
fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
