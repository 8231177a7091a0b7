//! A gateway, Ethereum and relays, in virtual time.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use larkspur_relay::{Address, Ethereum, Event, Relay, RelayError, Wallet};
use larkspur_text::json::Hex;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::{Instant, sleep};

use crate::chain::{Chain, GWEI};
use crate::gateway::Gateway;
use crate::provider::{Habits, Provider};

pub const CONTRACT: Address = Hex([5; 20]);
pub const FEE_MAX: u64 = 100 * GWEI;
pub const BLOCK_S: u64 = 12;
pub const DAY_S: u64 = 86_400;

pub struct State {
    pub gateway: Gateway,
    pub chain: Chain,
    pub habits: Habits,
    /// The share of the blocks that are missed.
    pub missed: f64,
    pub random: StdRng,
    pub events: Vec<Event>,
    began: (Instant, u64),
}

impl State {
    /// The Unix second.
    pub fn now(&self) -> u64 {
        self.began.1 + self.began.0.elapsed().as_secs()
    }
}

#[derive(Clone)]
pub struct World(Arc<Mutex<State>>);

/// Plays a `story` in a world whose contract trusts term 0, which lasts for so many seconds.
pub fn play(first_term_s: u64, story: impl AsyncFnOnce(World)) {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    LocalSet::new().block_on(&runtime.unwrap(), async {
        let (now, mut gateway) = (UNIX_EPOCH.elapsed().unwrap().as_secs(), Gateway::default());
        gateway.begin_term(0, now + first_term_s);
        let world = World(Arc::new(Mutex::new(State {
            chain: Chain::new(now, gateway.terms[0]),
            gateway,
            habits: Habits::default(),
            missed: 0.0,
            random: StdRng::seed_from_u64(0),
            events: Vec::new(),
            began: (Instant::now(), now),
        })));
        spawn_local(world.clone().make_blocks());
        story(world).await;
    });
}

pub async fn pass(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

impl World {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.try_lock().expect("there is one thread")
    }

    pub fn wallet(&self, account: u8) -> Wallet {
        Wallet::new(
            Ethereum(Arc::new(Provider(self.clone(), account))),
            &[account + 1; 32],
            FEE_MAX,
        )
        .unwrap()
    }

    pub fn start_relay(&self, account: u8) -> JoinHandle<RelayError> {
        let world = self.clone();
        spawn_local(async move {
            let report = |event| world.state().events.push(event);
            Relay::new(&world.wallet(account), &world, CONTRACT, &report).run().await
        })
    }

    pub fn begin_term(&self, number: u64, lasts_s: u64) {
        let expiry = self.state().now() + lasts_s;
        self.state().gateway.begin_term(number, expiry);
    }

    pub fn put(&self) -> u64 {
        self.state().gateway.put()
    }

    pub fn put_many(&self, count: usize) -> Vec<u64> {
        (0..count).map(|_| self.put()).collect()
    }

    /// The contract's newest term.
    pub fn term(&self) -> u64 {
        self.state().chain.head().contract.as_ref().unwrap().newest_term().number
    }

    /// The slots with puts whose roots the contract lacks.
    pub fn unsettled(&self) -> Vec<u64> {
        let state = self.state();
        let contract = state.chain.head().contract.as_ref().unwrap();
        state
            .gateway
            .puts
            .iter()
            .copied()
            .filter(|slot| contract.receipt(*slot).is_none())
            .collect()
    }

    pub async fn expect_within(&self, seconds: u64, what: &str, holds: impl Fn() -> bool) {
        for _ in 0..seconds {
            pass(1).await;
            if holds() {
                return;
            }
        }
        let last = Vec::from_iter(self.state().events.iter().rev().take(10).map(Event::to_string));
        let (term, lacking) = (self.term(), self.unsettled());
        panic!(
            "not within {seconds} s: {what}; term {term} lacks {lacking:?}; the relays last said {last:#?}"
        );
    }

    pub async fn expect_settled_within(&self, seconds: u64) {
        let last = self.state().gateway.terms.last().unwrap().number;
        let is_settled = || self.unsettled().is_empty() && self.term() == last;
        self.expect_within(seconds, "the contract has every root and handover", is_settled).await;
    }

    async fn make_blocks(self) {
        loop {
            pass(BLOCK_S).await;
            let state = &mut *self.state();
            if !state.random.random_bool(state.missed) {
                state.chain.mine(state.now());
            }
        }
    }
}
