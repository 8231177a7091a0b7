//! Shares a port's processor time among those who have shown a key, party by party.
//!
//! A connection is polled only in a turn, and the next turn goes to the party that has used least
//! time, as in start-time fair queueing (Goyal, Vin and Cheng, 1996). So neither the number of a
//! party's connections nor the cost of its requests gives it more.
//!
//! Invariant: there are fewer turns at once than the runtime has workers, unless it has only one.
//! The other connections wait here, and not in the runtime's queue ahead of the process's own tasks.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Party;
use super::turns::timed;

/// The queue in which the identified connections of one port wait.
#[derive(Debug)]
pub(super) struct Shares {
    queue: Arc<Mutex<Queue>>,
    by_party: Mutex<HashMap<Party, Weak<Share>>>,
}

/// What the connections of one party have in common.
#[derive(Debug)]
pub(super) struct Share {
    queue: Arc<Mutex<Queue>>,
    /// Only the connection that holds this is in the port's queue.
    first: tokio::sync::Mutex<()>,
    /// The connections that have a new request wait for this.
    newcomers: tokio::sync::Mutex<()>,
    used: Mutex<Duration>,
}

#[derive(Debug, Default)]
struct Queue {
    free_turns: usize,
    /// By the time that their party has used, and then by arrival.
    waiting: BTreeMap<(Duration, u64), oneshot::Sender<Turn>>,
    arrivals: u64,
    /// Every party counts as having used this much, so that an idle one saves nothing up.
    floor: Duration,
}

/// The right to be polled. It is passed on when it is dropped.
#[derive(Debug)]
struct Turn(Option<Arc<Mutex<Queue>>>);

impl Shares {
    /// Shares the current runtime.
    pub fn new() -> Self {
        let workers = tokio::runtime::Handle::current().metrics().num_workers();
        let queue = Queue { free_turns: (workers - 1).max(1), ..Queue::default() };
        Self { queue: Arc::new(Mutex::new(queue)), by_party: Mutex::default() }
    }

    /// The share of `party`.
    pub fn of(&self, party: Party) -> Arc<Share> {
        let mut by_party = self.by_party.lock();
        by_party.get(&party).and_then(Weak::upgrade).unwrap_or_else(|| {
            if by_party.len() == by_party.capacity() {
                by_party.retain(|_, share| share.strong_count() > 0);
            }
            let (first, newcomers, used) = Default::default();
            let share = Arc::new(Share { queue: self.queue.clone(), first, newcomers, used });
            by_party.insert(party, Arc::downgrade(&share));
            share
        })
    }
}

impl Share {
    /// Does `work` in a turn, and charges its time.
    pub async fn in_turn<T>(&self, work: impl FnOnce() -> T) -> T {
        let first = self.first.lock().await;
        let _turn = self.enqueue().await;
        drop(first);
        // Whatever else is ready runs now, or joins the queue. On one thread nobody would otherwise
        // find the turn taken.
        tokio::task::yield_now().await;
        let (result, time) = timed(work);
        *self.used.lock() += time;
        result
    }

    /// Lets one new request begin in each round of this party's connections. A call in progress may
    /// hold what other parties wait for, so it must not queue behind thousands of new ones.
    pub async fn begin_request(&self) {
        match self.newcomers.try_lock() {
            Ok(_held) => tokio::task::yield_now().await,
            Err(_) => drop(self.newcomers.lock().await),
        }
    }

    fn enqueue(&self) -> oneshot::Receiver<Turn> {
        let (mut queue, mut used) = (self.queue.lock(), self.used.lock());
        *used = queue.floor.max(*used);
        queue.arrivals += 1;
        let (rank, (sender, turn)) = ((*used, queue.arrivals), oneshot::channel());
        queue.waiting.insert(rank, sender);
        queue.hand_out(&self.queue);
        turn
    }
}

impl Queue {
    /// Gives the free turns to those who are next. `shared` is the lock around this queue.
    fn hand_out(&mut self, shared: &Arc<Mutex<Self>>) {
        while self.free_turns > 0
            && let Some(((used, _), waiter)) = self.waiting.pop_first()
        {
            self.floor = self.floor.max(used);
            match waiter.send(Turn(Some(shared.clone()))) {
                Ok(()) => self.free_turns -= 1,
                // Its connection has closed. This turn was never taken, so it is not given back.
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let Some(shared) = &self.0 {
            let mut queue = shared.lock();
            queue.free_turns += 1;
            queue.hand_out(shared);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use larkspur_runtime::tasks::errand;
    use tokio::task::JoinHandle;

    use super::*;

    /// Starts 500 connections of one party that always have costly work, and counts their turns.
    fn flood(shares: &Shares) -> (Arc<AtomicUsize>, Vec<JoinHandle<()>>) {
        let turns = Arc::new(AtomicUsize::new(0));
        let connections = Vec::from_iter((0..500).map(|_| {
            let (share, turns) = (shares.of(Party::Client(0)), turns.clone());
            errand(async move {
                loop {
                    share.in_turn(|| std::hint::black_box(blake3::hash(&vec![1; 4 << 20]))).await;
                    turns.fetch_add(1, Ordering::Relaxed);
                }
            })
        }));
        (turns, connections)
    }

    #[tokio::test]
    async fn many_connections_get_one_share() {
        let shares = Shares::new();
        let ((turns, _connections), modest) = (flood(&shares), shares.of(Party::Client(1)));
        for _ in 0..10 {
            modest.in_turn(|| ()).await;
        }
        assert!((1..=20).contains(&turns.load(Ordering::Relaxed)), "{turns:?}");
    }

    #[tokio::test]
    async fn costly_turns_are_fewer() {
        let shares = Shares::new();
        let (turns, _connections) = flood(&shares);
        let cheap = Vec::from_iter((0..200).map(|_| {
            let share = shares.of(Party::Client(1));
            errand(async move { share.in_turn(|| ()).await })
        }));
        futures_util::future::join_all(cheap).await;
        assert!(turns.load(Ordering::Relaxed) < 50, "{turns:?}");
    }

    #[tokio::test]
    async fn closed_connections_give_their_turns_back() {
        let shares = Shares::new();
        let (_, connections) = flood(&shares);
        shares.of(Party::Client(1)).in_turn(|| ()).await;
        connections.iter().for_each(JoinHandle::abort);
        futures_util::future::join_all(connections).await;
        assert_eq!(shares.queue.lock().free_turns, 1);
    }
}
