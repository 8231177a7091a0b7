//! Gateways' admission and a builder's queue together, under loads that last, in virtual time.
//! The loop between them is that of `Gateway::put`, on a chain that accepts every blob.

use std::cell::RefCell;
use std::collections::HashSet;
use std::rc::Rc;
use std::time::Duration;

use larkspur_grid::Side;
use larkspur_wire::SLOT;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::admission::{Admission, Client};
use crate::bundle::{Digest, Payload, Queue, Sender, payload_bytes_max};
use crate::listener::Party;

const BLOB: usize = 128 << 10;
const SLOTS: u32 = 100;
const PATIENCE: Duration = Duration::from_secs(64);
/// From the start of a slot to its decision and the announcement of the next.
const DEADLINE: Duration = Duration::from_secs(4);

/// Clients that together offer a steady `share` of the blobs, each put at a random gateway.
#[derive(Clone, Copy)]
struct Load {
    clients: u8,
    share: f64,
    lengths: (usize, usize),
}

const MODEST: Load = Load { clients: 3, share: 0.18, lengths: (1 << 10, 4 << 10) };
const HOG: Load = Load { clients: 1, share: 2.0, lengths: (1 << 10, BLOB / 4) };
const WHALE: Load = Load { clients: 1, share: 0.25, lengths: (BLOB, BLOB) };
const CROWD: Load = Load { clients: 64, share: 1.5, lengths: (1 << 10, 4 << 10) };

/// What became of the puts of one load.
#[derive(Clone, Debug, Default)]
struct Outcome {
    /// How long each confirmed put took.
    waits: Vec<Duration>,
    refused_at_once: usize,
    lapsed: usize,
}

impl Outcome {
    fn p99(&self) -> Duration {
        let mut waits = self.waits.clone();
        waits.sort();
        waits[(waits.len() * 99).div_ceil(100) - 1]
    }
}

struct Bench {
    gateways: Vec<Admission>,
    queue: RefCell<Queue>,
    /// The start of the slot that is announced last, and what the blob before it holds.
    chain: watch::Sender<(Instant, HashSet<Digest>)>,
    outcomes: RefCell<Vec<Outcome>>,
}

impl Bench {
    async fn put(self: Rc<Self>, load: usize, gateway: u8, client: Client, payload: Payload) {
        let (began, bytes) = (Instant::now(), payload.bytes.len());
        let Ok(ticket) = self.gateways[gateway as usize].admit(&client, bytes) else {
            return self.outcomes.borrow_mut()[load].refused_at_once += 1;
        };
        let sender = Sender { gateway: Party::Key([gateway; 32]), client: ticket.pseudonym };
        let publish = async {
            let (mut chain, mut is_first_slot) = (self.chain.subscribe(), true);
            loop {
                let start = chain.wait_for(|it| it.0 > Instant::now()).await.unwrap().0;
                let now = Instant::now().into_std();
                let offered = self.queue.borrow_mut().push(payload.clone(), sender, now);
                if offered.is_err() && is_first_slot {
                    return false;
                }
                if start + DEADLINE + 2 * SLOT > began + PATIENCE {
                    self.queue.borrow_mut().make_urgent(sender.gateway, payload.digest);
                }
                if chain.wait_for(|it| it.0 > start).await.unwrap().1.contains(&payload.digest) {
                    return true;
                }
                is_first_slot = false;
            }
        };
        let ended = timeout(PATIENCE, publish).await;
        let outcome = &mut self.outcomes.borrow_mut()[load];
        match ended {
            Ok(true) => {
                ticket.served();
                outcome.waits.push(began.elapsed());
            }
            Ok(false) => outcome.refused_at_once += 1,
            Err(_) => outcome.lapsed += 1,
        }
    }

    async fn send(self: Rc<Self>, number: usize, load: Load, side: Side) {
        let (mut rng, (least, most)) = (StdRng::seed_from_u64(number as u64), load.lengths);
        loop {
            let length = least as f64 * (most as f64 / least as f64).powf(rng.random());
            let mut bytes = vec![0; payload_bytes_max(side).min(length as usize)];
            rng.fill(&mut bytes[..32]);
            let name = rng.random_range(0..load.clients).to_string();
            let client = Client { party: Party::Key([number as u8; 32]), name, quota: None };
            let gateway = rng.random_range(0..self.gateways.len() as u8);
            spawn_local(self.clone().put(number, gateway, client, Payload::new(bytes.into())));
            sleep(SLOT.mul_f64(length / (load.share * BLOB as f64))).await;
        }
    }
}

/// Returns the outcome of each load, and the median fill of a blob.
async fn run<const N: usize>(gateways: u8, loads: [Load; N]) -> ([Outcome; N], f64) {
    let side = Side::new(2 * Side::MIN.get()).unwrap();
    assert_eq!(side.capacity_bytes(), BLOB);
    let bench = Rc::new(Bench {
        gateways: (0..gateways).map(|_| Admission::new(side, PATIENCE)).collect(),
        queue: RefCell::new(Queue::new(side)),
        chain: watch::Sender::new((Instant::now() + SLOT, HashSet::new())),
        outcomes: RefCell::new(vec![Outcome::default(); N]),
    });
    let mut fills = Vec::new();
    let slots = async {
        for (number, load) in loads.into_iter().enumerate() {
            spawn_local(bench.clone().send(number, load, side));
        }
        for _ in 0..SLOTS {
            let start = bench.chain.borrow().0;
            sleep_until(start).await;
            let blob = bench.queue.borrow_mut().take(start.into_std());
            fills.push(blob.iter().map(|it| it.bytes.len()).sum::<usize>());
            sleep(DEADLINE).await;
            bench.chain.send_replace((start + SLOT, blob.iter().map(|it| it.digest).collect()));
        }
    };
    LocalSet::new().run_until(slots).await;
    fills.sort();
    (bench.outcomes.take().try_into().unwrap(), fills[fills.len() / 2] as f64 / BLOB as f64)
}

#[tokio::test(start_paused = true)]
async fn busy_clients_do_not_crowd_out_the_modest_ones_of_their_gateways() {
    for (gateways, hogs, slots_max) in [(1, 1, 1), (1, 4, 1), (3, 1, 2)] {
        let ([modest, _], fill) = run(gateways, [MODEST, Load { clients: hogs, ..HOG }]).await;
        assert_eq!((modest.refused_at_once, modest.lapsed), (0, 0));
        assert!(modest.p99() <= slots_max * SLOT + DEADLINE, "{:?}", modest.p99());
        assert!(fill >= 0.95);
    }
}

#[tokio::test(start_paused = true)]
async fn whole_blobs_pass_a_hog_and_cost_modest_clients_one_slot() {
    let ([modest, _, whale], _) = run(1, [MODEST, HOG, WHALE]).await;
    for served in [modest, whale] {
        assert_eq!((served.refused_at_once, served.lapsed), (0, 0));
        assert!(served.p99() <= 2 * SLOT + DEADLINE, "{:?}", served.p99());
    }
}

#[tokio::test(start_paused = true)]
async fn what_the_blobs_cannot_hold_is_refused_at_once() {
    for gateways in [1, 3] {
        let ([crowd], fill) = run(gateways, [CROWD]).await;
        assert!(crowd.refused_at_once > 0 && fill >= 0.95);
        assert_eq!(crowd.lapsed, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn below_the_capacity_every_put_is_in_the_next_blob() {
    for gateways in [1, 3] {
        let ([crowd], _) = run(gateways, [Load { share: 0.9, ..CROWD }]).await;
        assert_eq!((crowd.refused_at_once, crowd.lapsed), (0, 0));
        assert!(crowd.p99() <= SLOT + DEADLINE);
    }
}
