//! One key is run again and again, on folders that are swapped, copied, damaged, rolled back and rebooted,
//! with pauses, clients that lag and clocks that are wrong. The node and its log are the real ones. It has no
//! peer, so only the consensus client's fence keeps its runs apart.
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
}

/// A process, which may be paused between two of its runs.
struct Process {
    node: Endpoint<Node>,
    log: VerdictLog,
    /// The ID of its log.
    id: u64,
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
    /// The ID of the log that the client has given each slot to.
    given: BTreeMap<u64, u64>,
    /// Whether the client forgets that at each join.
    is_forgetful: bool,
}

impl Key {
    /// Starts and joins a process on `folder`.
    fn start(&mut self, run: Run, folder: &FakeFolder) -> Process {
        self.runs += 1;
        self.given.retain(|_, _| !self.is_forgetful);
        let log = Store::open(Arc::new(folder.clone())).unwrap().verdicts;
        let (mut node, end, now) = (node(), log.end(self.runs.into()), run.clock(run.from));
        let (slots, id) = ([&SLOTS[..2 - run.skipped], &SLOTS[2..]].concat(), end.id);
        let (listed, ahead) =
            slots.split_at(slots.partition_point(|info| run.heard_at(info) <= run.from));
        node.handle(now, Input::Disk(DiskReply::LogOpened(end)));
        listed.iter().for_each(|info| node.handle(now, self.give(info.slot, id)));
        node.handle(now, Input::Joined(listed.to_vec()));
        Process { node, log, id, ahead: ahead.iter().cloned().collect() }
    }

    /// Gives `slot` to the log with that `id`, unless another has it.
    fn give(&mut self, slot: u64, id: u64) -> Input {
        Input::Given { slot, is_ours: *self.given.entry(slot).or_insert(id) == id }
    }

    fn play(&mut self, run: Run, folder: &FakeFolder) {
        let mut process = self.start(run, folder);
        self.go_on(&mut process, run);
    }

    /// Lets a `process` have the processor during `run`.
    fn go_on(&mut self, process: &mut Process, run: Run) {
        self.runs += 1;
        let (Process { node, log, id, ahead }, mut now) = (process, run.from);
        let clock = |now| run.clock(now);
        while now < run.until {
            while let Some(info) = ahead.pop_front_if(|it| run.heard_at(it) <= now) {
                node.handle(clock(now), self.give(info.slot, *id));
                node.handle(clock(now), Input::Slot(info));
            }
            while let Some(output) = node.poll(clock(now)) {
                let Output::Disk(mut request) = output else { continue };
                if let DiskRequest::RecordVerdict(due) = &mut request {
                    due.verdict.header = Some(HeaderId([self.runs; 32]));
                }
                let mut reply = log.execute_by(request, || clock(now));
                if let Some(DiskReply::VerdictPrepared { sync }) = &mut reply {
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
            let next = Time::earliest([wake_at, ahead.front().map(|it| run.heard_at(it))]);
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
fn tells_two(seed: u64, lag_s: u64, skew_s: i64, is_forgetful: bool) -> bool {
    let (rng, mut key) =
        (&mut ChaCha8Rng::seed_from_u64(seed), Key { is_forgetful, ..Key::default() });
    let mut folders = [FakeFolder::default(), FakeFolder::default()];
    // The changes of run crowd round one slot, and most histories have few other faults.
    let window_s = *[12, 18, 30].choose(rng).unwrap();
    let last = at(4000) + span(rng, &[0, 12]);
    let mut changes: Vec<_> =
        (0..rng.random_range(2..7)).map(|_| last - span(rng, &[window_s])).collect();
    changes.sort();
    let (mut now, fault_odds) =
        (last - Duration::from_secs(42), *[10, 30, 1000].choose(rng).unwrap());
    let ahead_ms = 1000 * rng.random_range(0..=skew_s);
    for until in changes.into_iter().chain([last + 2 * SLOT]) {
        let run = Run {
            from: now,
            until,
            lag: Duration::from_secs(*[0, lag_s, rng.random_range(0..=lag_s)].choose(rng).unwrap()),
            behind_ms: 1000 * [0, 0, skew_s, rng.random_range(0..=skew_s)].choose(rng).unwrap()
                - ahead_ms,
            sync: *[DEADLINE, DEADLINE, span(rng, &[3])].choose(rng).unwrap(),
            skipped: 0,
        };
        let mut process = key.start(run, &folders[0]);
        let taken_at = now.max(until - span(rng, &[4, 8]));
        key.go_on(&mut process, Run { until: taken_at, ..run });
        let snapshot = folders[0].snapshot(seed);
        key.go_on(&mut process, Run { from: taken_at, ..run });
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
fn no_verdict_changes_whatever_the_lags_and_the_clocks() {
    for (lag_s, skew_s) in [(14, 6), (0, 20), (20, 20)] {
        assert_eq!(first_that_tells_two(lag_s, skew_s), None);
    }
}

#[test]
fn control_the_histories_find_two_verdicts_without_the_fence() {
    assert!((0..HISTORIES).into_par_iter().any(|seed| tells_two(seed, 0, 0, true)));
}

#[test]
fn after_any_break_a_member_decides_every_slot_for_whose_deadline_it_is_back() {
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
            run.from = run.until + span(rng, &[7, 14]);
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
    let mut paused = key.start(run(-30_000, away), &first);
    key.go_on(&mut paused, run(-30_000, away));
    key.play(Run { lag: SLOT / 2, sync: DEADLINE, ..run(away, back) }, &FakeFolder::default());
    key.go_on(&mut paused, run(back, until));
    (key, first)
}

#[test]
fn a_process_that_is_paused_between_any_two_moments_gives_no_second_verdict() {
    let moments: Vec<i64> = (-14_000..=3500).step_by(250).collect();
    moments.par_iter().for_each(|&away| {
        for back in moments.iter().copied().filter(|&back| back >= away) {
            let (key, first) = paused_beside_a_standby(away, back, 4001);
            let newest = VerdictLog::inspect(&first).unwrap().pop().map(|it| it.slot);
            // The standby gets the slot only if the first process has slept through its announcement.
            let is_owed = away > -8000 || back <= -2000;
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
                let is_owed = back < 3500 && (away > -8000 || back <= -2000);
                assert!(key.told.contains_key(&2) || !is_owed, "{away} {back} {awake}");
            }
        }
    });
}

#[test]
fn a_very_slow_standby_does_not_decide_again_by_restarting() {
    for restart in (500..=36_000).step_by(500) {
        let (mut key, standby) = (Key::default(), FakeFolder::default());
        key.play(Run { sync: DEADLINE, ..run(-30_000, 1) }, &FakeFolder::default());
        for run in [run(1, restart), run(restart, 100_000)] {
            let lag = Duration::from_secs(30);
            key.play(Run { lag, behind_ms: 30_000, ..run }, &standby);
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
fn a_slot_is_decided_after_a_minute_without_an_announcement() {
    let (mut key, folder) = (Key::default(), FakeFolder::default());
    for run in [run(-70_000, -8300), run(-7700, 5000)] {
        key.play(Run { skipped: 2, ..run }, &folder);
    }
    assert!(key.told.contains_key(&2));
}

/// Why a reboot costs a slot that was given out before it: the process gets the same inputs as on a restored image.
#[test]
fn a_reboot_looks_like_an_image_from_before_a_verdict() {
    let comeback = |is_image: bool| {
        let (mut key, folder) = (Key::default(), FakeFolder::default());
        let first = Run { sync: DEADLINE, ..run(-30_000, -1) };
        let mut process = key.start(first, &folder);
        key.go_on(&mut process, first);
        let image = folder.snapshot(0);
        if is_image {
            key.go_on(&mut process, run(-1, 10));
        }
        assert_eq!(key.told.contains_key(&2), is_image);
        drop(process);
        folder.reboot();
        let folder = if is_image { image } else { folder };
        (Store::open(Arc::new(folder)).unwrap().verdicts.end(99), key.given)
    };
    assert_eq!(comeback(true), comeback(false));
}
