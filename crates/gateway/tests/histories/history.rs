//! One history: what is done to the gateways, and what is demanded of them.

mod early_gets;
mod faults;
mod operations;
mod restores;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::Bytes;
use larkspur_http::Party;
use larkspur_rollup::bundle::{Digest, Payload};
use larkspur_rollup::commitment::{Commitment, Place};
use larkspur_wire::{Certificate, Decision, HeaderId, Network, RETENTION, SLOT, Timing};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use super::chain::{Chain, NETWORK};
use super::disk::{Condition, Disk};
use super::process::{Faults, Host, Process, tell};
use super::{Broken, Bug, Outcome};
use crate::notebook::{Memory, Notebook};
use crate::retrieval::archive::Archive;
use crate::retrieval::finder::GetRefusal;
use crate::{Client, Gateway, PutRefusal};

/// The archive of each gateway. Two share one.
const DISK_OF: [usize; 3] = [0, 0, 1];

/// A put that was confirmed.
#[derive(Clone)]
struct Confirmed {
    payload: Payload,
    place: Place,
    gateway: usize,
    /// Whether its gateway has lost its `data_dir` since, and whether its archive has been emptied or
    /// gone back since the last calm.
    /// After both, nobody knows that the payload was owed.
    is_forgotten: bool,
    is_wiped: bool,
    /// Whether the archive lost something of it when no copy could be had.
    is_excused: bool,
}

#[derive(Default)]
struct Log {
    confirmed: Vec<Confirmed>,
    /// The confirmed puts that other gateways have been asked for at once.
    chased: usize,
    /// The slot whose blob the first gateway's client has denied, and the payloads that were in it.
    misled: Option<u64>,
    denied: Vec<Digest>,
    outcome: Outcome,
}

pub struct History {
    rng: StdRng,
    /// Draws the faults of [`Self::strike_further`], in the histories that have them.
    further: Option<StdRng>,
    /// Draws the faults of [`Self::ask_early`], in the histories that have them.
    early: Option<StdRng>,
    /// Draws the faults of [`Self::operate`], in the histories that have them.
    operator: Option<operations::Operator>,
    /// Draws the faults of [`Self::go_back`], in the histories that have them.
    restorer: Option<restores::Restorer>,
    /// How likely the first gateway is to be misled about a stormy slot, with the further faults.
    misleading: f64,
    /// A gateway that has just begun an archive of its own.
    newcomer: Option<Process>,
    /// The puts that have begun, each with its gateway. One is in progress while its `Weak` is alive.
    begun: Vec<(usize, Digest, Weak<()>)>,
    notebooks: [Arc<Memory>; 3],
    /// Whether each archive may rightly be taken for another: it, or a gateway's notes of it, have been
    /// replaced, or it has lost what shows which one it is.
    may_be_foreign: [bool; 2],
    /// An earlier state of each archive.
    backups: [BTreeMap<String, Bytes>; 2],
    chain: Arc<Chain>,
    disks: [Arc<Disk>; 2],
    processes: [Option<Process>; 3],
    keeps_everything: bool,
    /// For each archive, the records that a lie has contradicted. They are spared from damage, as a
    /// lie that nothing contradicts is the chain's word.
    witnesses: [BTreeSet<String>; 2],
    log: Arc<Mutex<Log>>,
}

impl History {
    pub fn new(seed: u64, bug: Option<Bug>) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let disks = [(); 2].map(|()| Disk::new(StdRng::from_rng(&mut rng), bug));
        let (processes, witnesses, log) = Default::default();
        let (keeps_everything, chain) = (rng.random(), Chain::new(bug));
        let further = has_further_faults(seed).then(|| StdRng::seed_from_u64(!seed));
        let (notebooks, backups) = Default::default();
        Self {
            rng,
            further,
            early: None,
            operator: None,
            restorer: None,
            misleading: 0.03,
            newcomer: None,
            begun: Vec::new(),
            notebooks,
            may_be_foreign: [false; 2],
            backups,
            chain,
            disks,
            processes,
            keeps_everything,
            witnesses,
            log,
        }
    }

    /// The same history with no further faults.
    pub fn plain(self) -> Self {
        Self { further: None, ..self }
    }

    /// The same history with slots of `slot_s`, a third of which is the deadline and the rest the notice.
    pub fn with_slots_of(self, slot_s: u64) -> Self {
        let third_ms = 1000 * slot_s / 3;
        let timing =
            Timing::new(3 * third_ms, third_ms, Some(2 * third_ms), RETENTION.as_secs()).unwrap();
        self.with_timing(timing)
    }

    /// The same history with this `timing`, whose notice must be shorter than a slot.
    pub fn with_timing(self, timing: Timing) -> Self {
        Self { chain: Chain::of(Network { timing, ..NETWORK }, self.chain.bug), ..self }
    }

    /// The same history, with clients that say how far the chain had decided.
    pub fn with_finality(self) -> Self {
        self.chain.truth().tells_finality = true;
        self
    }

    /// The same history, with gets that come before a put has ended or a new ledger has filled.
    pub fn with_early_gets(self, seed: u64) -> Self {
        Self { early: Some(StdRng::seed_from_u64(seed.rotate_left(32))), ..self }
    }

    /// Twice over: a storm of faults, a calm in which to mend, the end of custody, and an audit.
    pub async fn run(mut self) -> Outcome {
        for _ in 0..2 {
            self.restore_order();
            for _ in 0..self.rng.random_range(2..8) {
                self.run_slot(true).await;
            }
            self.restore_order();
            for _ in 0..5.max(60 / self.chain.network.timing.slot().as_secs()) {
                self.run_slot(false).await;
            }
            self.chain.truth().custody.clear();
            self.log().confirmed.iter_mut().for_each(|put| put.is_wiped = false);
            if self.rng.random_bool(0.25) {
                self.outage().await;
            }
            self.audit().await;
        }
        self.check_ledgers().await;
        let fingerprint = self.disks[0].fingerprint() ^ self.disks[1].fingerprint().rotate_left(1);
        Outcome { fingerprint, ..std::mem::take(&mut self.log().outcome) }
    }

    async fn run_slot(&mut self, is_stormy: bool) {
        let skipped =
            if is_stormy { [0, 0, 0, 0, 0, 1, 3, 200].choose(&mut self.rng) } else { None };
        self.chain.announce(skipped.copied().unwrap_or(0));
        let timing = self.chain.network.timing;
        let built_at =
            (24 * timing.notice().as_millis()).div_ceil(timing.slot().as_millis()) as i32;
        let (decided_at, mut blob) = (self.rng.random_range(built_at..24), None::<Vec<Payload>>);
        for half_second in 0..24 {
            if half_second == built_at {
                blob = self.build();
            }
            if half_second == decided_at {
                let digests = blob.iter().flatten().map(|it| it.digest).collect();
                self.chain.decide(blob.take());
                if is_stormy
                    && self.further.as_mut().is_some_and(|it| it.random_bool(self.misleading))
                {
                    self.mislead(digests);
                }
            }
            if is_stormy {
                self.strike().await;
                self.strike_further();
                self.ask_early().await;
                self.operate();
                self.go_back();
            }
            self.adopt_archives();
            self.chase();
            sleep(self.chain.network.timing.slot() / 24).await;
        }
    }

    /// The next blob, or `None` if the chain is to reject it. A builder may leave its offers waiting,
    /// or list a confirmed payload over other bytes.
    fn build(&mut self) -> Option<Vec<Payload>> {
        let mut payloads =
            if self.rng.random_bool(0.8) { self.chain.take_offers() } else { vec![] };
        if let Some(victim) = self.pick_confirmed().filter(|_| self.rng.random_bool(0.1)) {
            payloads.push(Payload { bytes: "forged".into(), ..victim.payload });
        }
        (self.rng.random_bool(0.8) && (!payloads.is_empty() || self.rng.random()))
            .then_some(payloads)
    }

    fn start(&mut self, who: usize, is_stormy: bool) {
        let (disk, everything) =
            (self.disks[DISK_OF[who]].clone(), who == 2 && self.keeps_everything);
        let reporters_seed = self.further.as_mut().is_some_and(|rng| rng.random());
        let host = Host {
            notebook: Notebook::new(self.notebooks[who].clone()),
            source: self.draw_source(who),
            reporters_seed: Some(reporters_seed.into()),
        };
        let process =
            Process::start_on(host, &self.chain, disk, everything, StdRng::from_rng(&mut self.rng));
        if is_stormy {
            *process.faults() = draw_faults(&mut self.rng);
        }
        self.processes[who] = Some(process);
        self.pick_confirmed().into_iter().for_each(|put| self.get(who, put, false));
    }

    fn kill(&mut self, who: usize) {
        self.processes[who] = None;
        let keeps_data_dir = self.further.as_mut().is_some_and(|it| it.random_bool(0.7));
        if !keeps_data_dir || self.chain.bug == Some(Bug::NotesAreLost) {
            self.notebooks[who] = Arc::default();
        }
        if !keeps_data_dir {
            self.forget_puts_of(who);
        }
    }

    fn forget_puts_of(&self, who: usize) {
        for put in self.log().confirmed.iter_mut().filter(|put| put.gateway == who) {
            (put.is_forgotten, put.is_excused) = (true, put.is_excused || put.is_wiped);
        }
    }

    fn put(&mut self, who: usize) {
        let length = self.rng.random_range(16..200);
        let payload = Payload::new((0..length).map(|_| self.rng.random::<u8>()).collect());
        let disk = self.disks[DISK_OF[who]].clone();
        let in_progress = Arc::new(());
        self.begun.push((who, payload.digest, Arc::downgrade(&in_progress)));
        self.call(who, async move |gateway, log| {
            let _in_progress = in_progress;
            let client = Client { party: Party::Key([0; 32]), name: String::new(), quota: None };
            let mut outcome = gateway.put(&client, &payload).await;
            if outcome == Err(PutRefusal::Late) {
                log.lock().unwrap().outcome.count("puts repeated");
                outcome = gateway.put(&client, &payload).await;
            }
            if let Ok(place) = outcome {
                let (is_forgotten, is_wiped, is_excused) = Default::default();
                let (mut log, gateway) = (log.lock().unwrap(), who);
                log.outcome.count("puts confirmed");
                let needs = [format!("slots/{}", place.slot), format!("blobs/{}/0", place.slot)];
                if let Some(name) = needs.iter().find(|it| !disk.lock().synced.contains(&path(it)))
                {
                    log.outcome.note(Broken::NotDurable, name);
                }
                log.confirmed.push(Confirmed {
                    payload,
                    place,
                    gateway,
                    is_forgotten,
                    is_wiped,
                    is_excused,
                });
            }
        });
    }

    /// Asks every gateway for each payload as soon as it has been confirmed.
    fn chase(&mut self) {
        let mut log = self.log();
        let news = log.confirmed[log.chased..].to_vec();
        log.chased = log.confirmed.len();
        drop(log);
        news.into_iter().for_each(|put| (0..3).for_each(|who| self.get(who, put.clone(), false)));
    }

    /// Asks for a payload under both its commitments.
    fn get(&mut self, who: usize, Confirmed { payload, place, .. }: Confirmed, is_owed: bool) {
        let slot = place.slot;
        let knows_better = |it: &Process| who == 1 && it.told.lock().unwrap().contains(&slot);
        let knows_better = self.processes[who].as_ref().is_some_and(knows_better);
        for name in [Commitment::Keccak(payload.digest), Commitment::Generic(place, payload.digest)]
        {
            let (expected, disk) = (payload.bytes.clone(), self.disks[DISK_OF[who]].clone());
            self.call(who, async move |gateway, log| {
                let answer = gateway.finder.get(&name).await;
                let was_lied_about = DISK_OF[who] == 0 && log.lock().unwrap().misled == Some(slot);
                let is_misled = was_lied_about && has_denied_blob(&disk, slot).await;
                let (may_deny, is_owed) = (is_misled && !knows_better, is_owed && !is_misled);
                let outcome = &mut log.lock().unwrap().outcome;
                match answer {
                    Ok(bytes) if bytes == expected => outcome.count("gets served"),
                    Ok(_) => outcome.note(Broken::WrongBytes, name),
                    Err(GetRefusal::Unknown) if may_deny => {
                        outcome.count("404s on a client's false word")
                    }
                    Err(GetRefusal::Unknown) => outcome.note(Broken::Wrong404, name),
                    Err(GetRefusal::Disputed(_)) if !is_owed => {
                        outcome.count("gets put off by a dispute")
                    }
                    Err(why) if is_owed => outcome.note(Broken::Lost, format!("{name}: {why}")),
                    Err(_) => outcome.count("gets put off"),
                }
            });
        }
    }

    /// With custody over, each archive must give all that it owes, or show that it is damaged.
    async fn audit(&mut self) {
        let confirmed = self.log().confirmed.clone();
        for (put, who) in confirmed.iter().flat_map(|put| (0..3).map(move |who| (put, who))) {
            self.get(who, put.clone(), DISK_OF[who] == DISK_OF[put.gateway] && !put.is_excused);
        }
        for (who, disk) in DISK_OF.into_iter().enumerate() {
            let may_be_foreign = self.may_be_foreign[disk];
            self.call(who, async move |gateway, log| {
                if gateway.ledger.archive.is_foreign() && !may_be_foreign {
                    log.lock().unwrap().outcome.note(Broken::Disowned, format!("gateway {who}"));
                }
                let never_put = Commitment::Keccak(Digest([7; 32]));
                let answer = gateway.finder.get(&never_put).await;
                if answer == Err(GetRefusal::Unknown) {
                    log.lock().unwrap().outcome.count("right 404s");
                }
            });
        }
        self.run_slot(false).await;
        self.run_slot(false).await;
        let false_slot = self.false_slot().await;
        for put in confirmed {
            let (digest, slot) = (put.payload.digest, put.place.slot);
            // A payload is offered once more if the ledger denies the blob that had it.
            let is_denied = DISK_OF[put.gateway] == 0
                && false_slot.is_some()
                && self.log().denied.contains(&digest);
            if self.chain.truth().published[&digest] > 1 + usize::from(is_denied) {
                self.log().outcome.note(Broken::PublishedTwice, format!("first in slot {slot}"));
            }
            let archive = self.as_it_lies(DISK_OF[put.gateway]);
            let (Ok(record), Ok(receipts)) =
                (archive.record(slot).await, archive.receipts(slot).await)
            else {
                continue;
            };
            let Some(listing) = &record.blob else { continue };
            let is_lost = archive.segment(slot, listing, 0).await.is_err();
            let status = self.processes[put.gateway].as_ref().unwrap().gateway.keeper.status();
            if is_lost && !receipts.is_empty() && status.damaged_slots == 0 {
                self.log().outcome.note(Broken::LossUnreported, format!("slot {slot}"));
            }
        }
    }

    /// Every sound record in each archive must say what the chain decided.
    async fn check_ledgers(&self) {
        let decisions = self.chain.truth().decisions.clone();
        for disk in [0, 1] {
            let (archive, misled) =
                (self.as_it_lies(disk), self.false_slot().await.filter(|_| disk == 0));
            for (decision, _) in decisions.iter().filter(|it| Some(it.0.info.slot) != misled) {
                if archive.record(decision.info.slot).await.is_ok_and(|it| !it.is_of(decision)) {
                    self.log().outcome.note(Broken::FalseRecord, decision.info.slot);
                }
            }
        }
    }

    /// The slot of which a false record has got into the first archive.
    async fn false_slot(&self) -> Option<u64> {
        let slot = self.log().misled?;
        has_denied_blob(&self.disks[0], slot).await.then_some(slot)
    }

    /// A copy of an archive as it is now, which answers at once and has no faults.
    fn as_it_lies(&self, disk: usize) -> Archive {
        Archive::new(Arc::new(self.disks[disk].snapshot()), NETWORK)
    }

    /// Makes a call to a gateway, if it is running. The call ends if the gateway is killed.
    fn call<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        who: usize,
        call: impl FnOnce(Arc<Gateway>, Arc<Mutex<Log>>) -> F,
    ) {
        if let Some(Process { gateway, tasks, .. }) = &mut self.processes[who] {
            while let Some(ended) = tasks.try_join_next() {
                ended.expect("a gateway does not panic");
            }
            tasks.spawn(call(gateway.clone(), self.log.clone()));
        }
    }

    fn pick_confirmed(&mut self) -> Option<Confirmed> {
        self.log.lock().unwrap().confirmed.choose(&mut self.rng).cloned()
    }

    fn log(&self) -> MutexGuard<'_, Log> {
        self.log.lock().unwrap()
    }
}

/// Whether a gateway has ever written a record to `disk` which says that `slot` had no blob.
async fn has_denied_blob(disk: &Disk, slot: u64) -> bool {
    for version in disk.versions(&path(&format!("slots/{slot}"))) {
        let archive = Archive::new(Arc::new(version), NETWORK);
        if archive.record(slot).await.is_ok_and(|it| it.blob.is_none()) {
            return true;
        }
    }
    false
}

pub fn has_further_faults(seed: u64) -> bool {
    !seed.is_multiple_of(4)
}

fn path(name: &str) -> String {
    format!("{}/{name}", hex::encode(NETWORK.chain))
}

fn draw_faults(rng: &mut StdRng) -> Faults {
    Faults {
        clock_ahead_s: *[0, 0, -3600, -20, -20, -5, 3, 30].choose(rng).unwrap(),
        lag_s: *[[0, 0], [0, 0], [0, 5], [0, 30], [3, 3], [20, 20]].choose(rng).unwrap(),
        is_silent: rng.random_bool(0.15),
        is_careless: rng.random_bool(0.2),
    }
}
