//! Shares a small budget of processor time among strangers, address by address.
//!
//! A stranger's handler is polled only when it has the turn, and the time that the poll took is
//! charged to the budget. So the rule needs no list of what is costly. Addresses are hashed to
//! lanes, and lanes take turns, as in stochastic fair queueing (McKenney, 1990): however many
//! connections one address has, another waits for one of them at most.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::Party;

const LANES: usize = 1024;
/// Strangers have one part in this many of a core.
const SHARE_OF_CORE: u32 = 4;
/// Accepting and closing their connections may take one part in this many. What that leaves of their
/// share lets a newcomer show its key during a flood of connections.
const ACCEPTING_SHARE_OF_CORE: u32 = 6;
/// Familiar addresses may take one part in this many without waiting for a turn. It comes out of the
/// strangers' share, since strangers can be at such an address too.
const EXPRESS_SHARE_OF_CORE: u32 = 16;
/// For how long an unused share is saved up. It covers the connections that start a slot.
const SAVED_MAX: Duration = Duration::from_secs(1);

/// The queue in which the strangers of one port wait.
pub(super) struct Turns {
    lanes: Vec<Mutex<()>>,
    lane_of: RandomState,
    /// Whoever holds this lock has the turn. Both kinds of lock are first come, first served.
    turn: Mutex<()>,
    all: Budget,
    accepting: Budget,
    express: Budget,
}

/// One part in so many of a core.
struct Budget {
    one_in: u32,
    paid_off_at: parking_lot::Mutex<Instant>,
}

impl Turns {
    pub fn new() -> Self {
        let [all, accepting, express] =
            [SHARE_OF_CORE, ACCEPTING_SHARE_OF_CORE, EXPRESS_SHARE_OF_CORE]
                .map(|one_in| Budget { one_in, paid_off_at: Instant::now().into() });
        let lanes = (0..LANES).map(|_| Mutex::new(())).collect();
        Self { lanes, lane_of: RandomState::new(), turn: Mutex::new(()), all, accepting, express }
    }

    /// Does `work` in a turn of `party`, and charges its time.
    pub async fn in_turn<T>(&self, party: Party, work: impl FnOnce() -> T) -> T {
        let _first_in_lane = self.lanes[self.lane_of.hash_one(party) as usize % LANES].lock().await;
        let _turn = self.turn.lock().await;
        self.all.wait().await;
        let (result, time) = timed(work);
        self.all.charge(time);
        result
    }

    /// Whether work for a familiar address may be done without waiting.
    pub fn has_express_time(&self) -> bool {
        self.express.spent_until().is_none()
    }

    /// Does `work` for a familiar address out of turn, and charges its time.
    pub fn express<T>(&self, work: impl FnOnce() -> T) -> T {
        let (result, time) = timed(work);
        self.all.charge(time);
        self.express.charge(time);
        result
    }

    /// Takes the `time` in which a familiar address was accepted from the express share, unless that is spent.
    pub fn accept_express(&self, time: Duration) -> bool {
        self.has_express_time().then(|| self.express.charge(time)).is_some()
    }

    /// When there will be time to accept another connection, if there is none now.
    pub fn accepting_spent_until(&self) -> Option<Instant> {
        self.accepting.spent_until()
    }

    /// Waits until there is time to accept another connection.
    pub async fn may_accept(&self) {
        self.accepting.wait().await;
    }

    /// Does `work`, which accepts or closes a connection, and charges its time.
    pub fn charge_accepting<T>(&self, work: impl FnOnce() -> T) -> T {
        let (result, time) = timed(work);
        self.all.charge(time);
        self.accepting.charge(time);
        result
    }
}

impl Budget {
    fn spent_until(&self) -> Option<Instant> {
        let paid_off_at = *self.paid_off_at.lock();
        (paid_off_at > Instant::now() + SAVED_MAX).then(|| paid_off_at - SAVED_MAX)
    }

    async fn wait(&self) {
        if let Some(until) = self.spent_until() {
            sleep_until(until).await;
        }
    }

    fn charge(&self, time: Duration) {
        let mut paid_off_at = self.paid_off_at.lock();
        *paid_off_at = Instant::now().max(*paid_off_at) + time * self.one_in;
    }
}

/// Does `work`, and gives the time that this thread has run for it. The wall clock would charge
/// callers for a busy host.
pub(super) fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (before, result) = (now(), work());
    (result, now() - before)
}
