//! One key is run again and again, on folders that are swapped, copied, damaged, rolled back and rebooted,
//! with pauses, clients that lag and clocks that are wrong. The node and its log are the real ones.
//!
//! Each verdict is marked with its run on the way to the log, so two runs that decide one slot tell
//! two verdicts, whatever they found.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use larkspur_grid::Side;
use larkspur_protocol::*;
use larkspur_store::{FakeFolder, Folder, Store, VerdictLog};
use larkspur_wire::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const HISTORIES: u64 = 20_000;
const GENESIS: Time = Time(1_000_000_000);

static KEY: LazyLock<Arc<SecretKey>> = LazyLock::new(|| Arc::new(SecretKey::from_seed(&[1; 32])));
static CHAIN: LazyLock<DevChain> = LazyLock::new(|| {
    let me = Identity { validator: Validator(0), key: KEY.public() };
    let key = SecretKey::from_seed(&[2; 32]).public();
    let builder = SlotBuilder { validator: Validator(1), key, address: ([127, 0, 0, 1], 2).into() };
    let network = Network {
        side: Side::MIN,
        committee: 1,
        samples: 8,
        band_custodians: 1,
        ..Network::full_size([0; 32])
    };
    let sets = vec![Arc::new(ValidatorSet::new(0, [me]).unwrap())];
    DevChain { seed: [9; 32], network, genesis: GENESIS, builders: vec![builder], sets }
});
static SLOTS: LazyLock<Vec<Arc<SlotInfo>>> =
    LazyLock::new(|| (0..32).map(|slot| CHAIN.slot(slot)).collect());

/// So many milliseconds after the start of slot 2.
fn at(ms: i64) -> Time {
    Time(SLOTS[2].start.0.strict_add_signed(1000 * ms))
}

/// One process, from its join to its death. Its times are true ones.
#[derive(Clone, Copy, Debug, Default)]
struct Run {
    from: Time,
    until: Time,
    /// How late its client hears of each slot.
    lag: Duration,
    /// How far its clock is behind.
    behind_ms: i64,
    /// How long it takes a sync to be. One of 4 s makes it give up just as a slot starts.
    sync: Duration,
    /// How many slots before slot 2 the chain leaves out.
    skipped: usize,
    /// Whether a boot node tells it the true time, a second after it has begun.
    is_told_the_time: bool,
}

/// A process, which may be paused between two of its runs.
struct Process {
    node: Endpoint<Node>,
    log: VerdictLog,
    /// What its log said at the join.
    end: LogEnd,
    /// The slots of which it has yet to hear.
    ahead: VecDeque<Arc<SlotInfo>>,
}

impl Run {
    fn clock(&self, now: Time) -> Time {
        Time(now.0.strict_add_signed(-1000 * self.behind_ms))
    }

    fn heard_at(&self, info: &SlotInfo) -> Time {
        info.start - NOTICE + self.lag
    }

    /// Starts and joins a process on `folder`.
    fn start(&self, folder: &FakeFolder) -> Process {
        folder.set_uptime(self.from.since(Time::ZERO));
        let log = Store::open(Arc::new(folder.clone())).unwrap().verdicts;
        let now = self.clock(self.from);
        let (mut node, end) = (node(), log.end(now));
        let slots = [&SLOTS[..2 - self.skipped], &SLOTS[2..]].concat();
        let (listed, ahead) =
            slots.split_at(slots.partition_point(|it| self.heard_at(it) <= self.from));
        node.handle(now, Input::Disk(DiskReply::LogOpened(end)));
        node.handle(now, Input::Joined(listed.to_vec()));
        Process { node, log, end, ahead: ahead.iter().cloned().collect() }
    }
}

fn run(from_ms: i64, until_ms: i64) -> Run {
    Run { from: at(from_ms), until: at(until_ms), ..Run::default() }
}

/// What the runs of the key have told.
#[derive(Default)]
struct Key {
    runs: u8,
    told: BTreeMap<u64, Verdict>,
    has_told_two: bool,
}

impl Key {
    /// Plays `run` on `folder`, and gives what its log said at the join.
    fn play(&mut self, run: Run, folder: &FakeFolder) -> LogEnd {
        let mut process = run.start(folder);
        self.go_on(&mut process, run, folder);
        process.end
    }

    /// Lets a `process` have the processor during `run`.
    fn go_on(&mut self, process: &mut Process, run: Run, folder: &FakeFolder) {
        self.runs += 1;
        let (Process { node, log, ahead, .. }, mut now) = (process, run.from);
        let clock = |now| run.clock(now);
        let mut told_at = run.is_told_the_time.then_some(now + Duration::from_secs(1));
        while now < run.until {
            folder.set_uptime(now.since(Time::ZERO));
            while let Some(info) = ahead.pop_front_if(|it| run.heard_at(it) <= now) {
                node.handle(clock(now), Input::Slot(info));
            }
            if told_at.take_if(|it| *it <= now).is_some() {
                node.handle(clock(now), Input::OthersTime(now));
            }
            while let Some(output) = node.poll(clock(now)) {
                let Output::Disk(mut request) = output else { continue };
                if let DiskRequest::RecordVerdict(due) = &mut request {
                    due.verdict.header = Some(HeaderId([self.runs; 32]));
                }
                let mut reply = log.execute_by(request, || clock(now));
                if let Some(DiskReply::VerdictPrepared { sync, .. }) = &mut reply {
                    // A node believes only two such syncs in a row.
                    *sync = run.sync;
                    node.handle(clock(now), Input::Disk(reply.clone().unwrap()));
                }
                reply.into_iter().for_each(|reply| node.handle(clock(now), Input::Disk(reply)));
            }
            for synced in log.all().unwrap_or_default() {
                let verdict = synced.verdict();
                self.has_told_two |=
                    self.told.entry(verdict.slot).or_insert(verdict.clone()) != verdict;
            }
            let wake_at = node.wake_at().map(|it| now + it.since(clock(now)));
            let next = Time::earliest([wake_at, told_at, ahead.front().map(|it| run.heard_at(it))]);
            now = next.unwrap_or(run.until).max(now + Duration::from_millis(1));
        }
    }
}

fn node() -> Endpoint<Node> {
    let setup = Setup {
        network: CHAIN.network,
        keys: KEY.clone(),
        me: Identity { validator: Validator(0), key: KEY.public() },
        addresses: std::net::SocketAddr::from(([127, 0, 0, 1], 1)).into(),
        view: View::new(Arc::new(AddressBook::new(Vec::new())), |_| true),
        link: LinkRates::new(25_000_000, 50_000_000),
        secret: [3; 32],
    };
    Endpoint::new(setup, Node::new(NodeSettings::default()))
}

/// A whole number of half seconds, up to one of these limits, and now and then a moment more.
fn span(rng: &mut ChaCha8Rng, limits_s: &[u64]) -> Duration {
    let halves = 2 * limits_s.choose(rng).unwrap();
    Duration::from_millis(500 * rng.random_range(0..=halves) + rng.random_range(0..2))
}

/// Whether a random history has two verdicts on a slot. Its clients lag by up to `lag_s`, and its
/// clocks differ by up to `skew_s`.
fn tells_two(seed: u64, lag_s: u64, skew_s: i64, is_told_the_time: bool) -> bool {
    let (rng, mut key) = (&mut ChaCha8Rng::seed_from_u64(seed), Key::default());
    let mut folders = [FakeFolder::default(), FakeFolder::default()];
    // The changes of run crowd round one slot, and most histories have few other faults.
    let window_s = *[12, 18, 30].choose(rng).unwrap();
    let last = at(4000) + span(rng, &[0, 12]);
    let mut changes: Vec<_> =
        (0..rng.random_range(2..7)).map(|_| last - span(rng, &[window_s])).collect();
    changes.sort();
    let (mut now, fault_odds) =
        (last - Duration::from_secs(42), *[10, 30, 1000].choose(rng).unwrap());
    let ahead_ms = 1000 * rng.random_range(0..=if is_told_the_time { 0 } else { skew_s });
    for until in changes.into_iter().chain([last + 2 * SLOT]) {
        let run = Run {
            from: now,
            until,
            lag: Duration::from_secs(*[0, lag_s, rng.random_range(0..=lag_s)].choose(rng).unwrap()),
            behind_ms: 1000 * [0, 0, skew_s, rng.random_range(0..=skew_s)].choose(rng).unwrap()
                - ahead_ms,
            sync: *[DEADLINE, DEADLINE, span(rng, &[3])].choose(rng).unwrap(),
            skipped: 0,
            is_told_the_time,
        };
        let mut process = run.start(&folders[0]);
        let taken_at = now.max(until - span(rng, &[4, 8]));
        key.go_on(&mut process, Run { until: taken_at, ..run }, &folders[0]);
        let snapshot = folders[0].snapshot(seed);
        key.go_on(&mut process, Run { from: taken_at, ..run }, &folders[0]);
        drop(process);
        now = now.max(until) + span(rng, &[0, 0, 0, 4]);
        let [used, other] = &mut folders;
        used.set_fault(None);
        match rng.random_range(0..fault_odds) {
            0 => *other = FakeFolder::default(),
            1 | 2 => *other = used.snapshot(seed),
            3 => used.lose_power(seed),
            4 => used.reboot(),
            5 => used
                .damage("verdicts", |bytes| bytes.iter_mut().rev().take(1).for_each(|it| *it ^= 1)),
            6 => _ = used.set_note(&[&used.note().unwrap_or_default()[..], &[0]].concat()[1..]),
            7 => used.fail_after(rng.random_range(0..40)),
            8 | 9 => used.roll_back(&snapshot),
            _ => {}
        }
        if rng.random_bool(0.7) {
            folders.swap(0, 1);
        }
    }
    key.has_told_two
}

fn first_that_tells_two(lag_s: u64, skew_s: i64) -> Option<u64> {
    (0..HISTORIES).into_par_iter().find_first(|&seed| tells_two(seed, lag_s, skew_s, false))
}

#[test]
fn no_verdict_changes_while_clocks_agree_within_six_seconds_whatever_the_clients_do() {
    assert_eq!(first_that_tells_two(14, 6), None);
}

#[test]
fn no_verdict_changes_while_clients_are_punctual_whatever_the_clocks_do() {
    assert_eq!(first_that_tells_two(0, 20), None);
}

#[test]
fn no_verdict_changes_while_a_boot_node_tells_the_time_to_hosts_that_lag_and_are_slow() {
    let tells_two = |&seed: &u64| tells_two(seed, 20, 20, true);
    assert_eq!((0..HISTORIES / 2).into_par_iter().find_first(tells_two), None);
}

/// Only its claims keep a node from this, and here it has no peer.
#[test]
fn control_the_histories_find_two_verdicts_with_lagging_clients_and_clocks_that_differ_by_more() {
    assert!(first_that_tells_two(14, 7).is_some());
}

#[test]
fn a_member_whose_breaks_are_short_has_a_verdict_on_every_slot_for_whose_deadline_it_is_back() {
    (0..HISTORIES / 20).into_par_iter().for_each(|seed| {
        let (rng, mut key) = (&mut ChaCha8Rng::seed_from_u64(seed), Key::default());
        let (folder, mut run) = (FakeFolder::default(), run(-9000, 1100));
        for _ in 0..10 {
            key.play(run, &folder);
            let is_owed =
                |it: &&Arc<SlotInfo>| run.from < it.deadline() && it.deadline() < run.until;
            assert!(
                SLOTS[2..].iter().filter(is_owed).all(|it| key.told.contains_key(&it.slot)),
                "{seed}"
            );
            run.from = run.until + span(rng, &[7]);
            run.until = run.from + span(rng, &[1, 14]) + Duration::from_millis(1);
        }
    });
}

#[test]
fn a_failover_to_an_empty_folder_and_back_at_any_two_moments_brings_at_most_one_verdict() {
    let moments: Vec<i64> = (-14_000..=5000).step_by(250).collect();
    moments.par_iter().for_each(|&away| {
        for back in moments.iter().copied().filter(|&back| back >= away) {
            let (mut key, first) = (Key::default(), FakeFolder::default());
            let standby = Run { lag: SLOT / 2, sync: DEADLINE, ..run(away, back) };
            key.play(run(-30_000, away), &first);
            key.play(standby, &FakeFolder::default());
            key.play(run(back, 6000), &first);
            assert!(!key.has_told_two, "away at {away} ms, and back at {back} ms");
        }
    });
}

/// Pauses a process `away` at one moment, lets a standby have its key, and wakes it `back` at another, `until` a third.
fn paused_beside_a_standby(away: i64, back: i64, until: i64) -> (Key, FakeFolder) {
    let (mut key, first) = (Key::default(), FakeFolder::default());
    let mut paused = run(-30_000, away).start(&first);
    key.go_on(&mut paused, run(-30_000, away), &first);
    key.play(Run { lag: SLOT / 2, sync: DEADLINE, ..run(away, back) }, &FakeFolder::default());
    key.go_on(&mut paused, run(back, until), &first);
    (key, first)
}

#[test]
fn a_process_that_is_paused_between_any_two_moments_gives_no_second_verdict() {
    let moments: Vec<i64> = (-14_000..=3500).step_by(250).collect();
    moments.par_iter().for_each(|&away| {
        for back in moments.iter().copied().filter(|&back| back >= away) {
            let (key, first) = paused_beside_a_standby(away, back, 4001);
            let newest = VerdictLog::inspect(&first).unwrap().pop().map(|it| it.slot);
            let is_owed = back - away < 7500 || back < -8000;
            assert!(newest == Some(2) || !is_owed, "away at {away} ms, and back at {back} ms");
            assert!(!key.has_told_two, "{away} {back}");
        }
    });
}

/// It is killed in the pause, or woken only to be stopped.
#[test]
fn a_restart_after_a_pause_beside_a_standby_between_any_two_moments_brings_no_second_verdict() {
    let moments: Vec<i64> = (-14_000..=5000).step_by(250).collect();
    moments.par_iter().for_each(|&away| {
        for back in moments.iter().copied().filter(|&back| back >= away) {
            for awake in [0, 1] {
                let (mut key, first) = paused_beside_a_standby(away, back, back + awake);
                key.play(run(back + awake, 6000), &first);
                assert!(!key.has_told_two, "{away} {back} {awake}");
                let is_owed = back < 3500 && (back - away < 7500 || back < -8000);
                assert!(key.told.contains_key(&2) || !is_owed, "{away} {back} {awake}");
            }
        }
    });
}

#[test]
fn a_slow_standby_that_has_been_told_the_time_does_not_decide_again_by_restarting() {
    for restart in (500..=36_000).step_by(500) {
        let (mut key, standby) = (Key::default(), FakeFolder::default());
        key.play(Run { sync: DEADLINE, ..run(-30_000, 1) }, &FakeFolder::default());
        for run in [run(1, restart), run(restart, 100_000)] {
            let lag = Duration::from_secs(30);
            key.play(Run { lag, behind_ms: 30_000, is_told_the_time: true, ..run }, &standby);
        }
        assert!(key.told.contains_key(&7) && !key.has_told_two, "{restart}");
    }
}

#[test]
fn a_standby_with_a_slow_clock_and_a_lagging_client_does_not_decide_again_by_restarting() {
    for behind_ms in (0..=6000).step_by(250) {
        for restart in (250..=12_000).step_by(250) {
            let (mut key, standby) = (Key::default(), FakeFolder::default());
            key.play(Run { sync: DEADLINE, ..run(-30_000, 1) }, &FakeFolder::default());
            for run in [run(1, restart), run(restart, 24_000)] {
                key.play(Run { lag: NOTICE + SLOT / 4, behind_ms, ..run }, &standby);
            }
            assert!(key.told.contains_key(&2) && !key.has_told_two, "{behind_ms} {restart}");
        }
    }
}

#[test]
fn a_tenure_lasts_through_a_minute_without_an_announcement() {
    let (mut key, folder) = (Key::default(), FakeFolder::default());
    for run in [run(-70_000, -8300), run(-7700, 5000)] {
        key.play(Run { skipped: 2, ..run }, &folder);
    }
    assert!(key.told.contains_key(&2));
}

/// Why runtime-27 has no fix. The standby is a newcomer that heard the announcement, so it owes a
/// verdict. The run that comes back gets the same inputs with it as without it.
#[test]
fn a_log_that_was_away_from_the_announcement_to_the_start_cannot_tell_whether_a_standby_ran() {
    let comeback = |has_standby: bool| {
        let (mut key, first) = (Key::default(), FakeFolder::default());
        key.play(run(-30_000, -8002), &first);
        if has_standby {
            key.play(Run { sync: DEADLINE, ..run(-8001, 10) }, &FakeFolder::default());
        }
        assert_eq!(key.told.contains_key(&2), has_standby);
        key.play(run(10, 6000), &first)
    };
    assert_eq!(comeback(true), comeback(false));
}
