//! Three gateways on two archives, driven through seeded histories in virtual time.
//!
//! The gateways are the real code, from `Gateway::put` and `Finder::get` down to the archive's
//! objects. Their store, custodians, builder, clocks and consensus clients are made up, and fail at
//! random: restarts, steps of a clock, archives that are full, hung, damaged or emptied, outages of
//! over an hour, decisions that are late, dropped, repeated or false, and other hosts whose reports
//! on the chain are behind, ahead or missing. Three in four also have archives that go back, syncs
//! that fail, bad sectors, slow finality, late offers, and false decisions that get into a ledger.
//! Some are run again with gets for puts in progress, gateways that begin a ledger, and throttled stores.
//!
//! `SEEDS=7..8 cargo test -p larkspur-gateway histories` runs one history. A seed replays exactly, so
//! nothing that a history runs may use the real clock, another thread or unseeded chance.

mod chain;
mod disk;
mod hard_cases;
mod history;
mod overload;
mod process;
mod put_model;
mod reporters;
mod spoilt_table;
mod stories;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;

use larkspur_wire::Timing;

use self::history::History;

/// A promise that was not kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Broken {
    Wrong404,
    WrongBytes,
    /// An archive lacks a confirmed payload, though its gateways had a calm minute to mend it.
    Lost,
    LossUnreported,
    /// A put was confirmed that a power cut would have undone.
    NotDurable,
    FalseRecord,
    PublishedTwice,
    /// A gateway takes its own archive for another.
    Disowned,
}

/// A fault that no gateway could make up for. Each stands for a bug, and shows that it would be found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    /// Receipts are written and never read, so only memory says what is owed.
    ReceiptsAreIgnored,
    /// A record is written with no regard for what is there.
    RecordsAreOverwritten,
    /// A table that is read after its slot counts as listing nothing.
    OldTablesReadAsEmpty,
    /// The first host to report how far the chain has got speaks for all.
    FirstReportIsEnough,
    /// An offer still stands when its gateway has stopped watching for it.
    OffersOutliveTheirWatch,
    /// An object that a write finds in place is taken for durable.
    WhatIsThereIsNotSynced,
    /// Nothing in `data_dir` outlasts a restart.
    NotesAreLost,
    /// A builder ignores which slot an offer names.
    LateOffersAreNew,
    /// A get's answer takes no account of the puts in progress.
    WaitingPutsAreDenied,
}

/// What happened in some histories.
#[derive(Debug, Default)]
struct Outcome {
    counts: BTreeMap<&'static str, usize>,
    /// One example of each promise that was broken.
    broken: BTreeMap<Broken, String>,
    /// It differs if any history has taken another course.
    fingerprint: u64,
}

impl Outcome {
    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn note(&mut self, broken: Broken, example: impl Display) {
        self.broken.entry(broken).or_insert_with(|| example.to_string());
    }

    fn merge(mut self, other: Self) -> Self {
        self.fingerprint ^= other.fingerprint;
        other.counts.into_iter().for_each(|(what, n)| *self.counts.entry(what).or_default() += n);
        other.broken.into_iter().for_each(|(broken, example)| self.note(broken, example));
        self
    }
}

fn run(history: impl FnOnce(u64) -> History, seed: u64) -> Outcome {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    let mut outcome = runtime.block_on(async { history(seed).run().await });
    outcome.broken.values_mut().for_each(|example| *example = format!("seed {seed}: {example}"));
    if !outcome.broken.is_empty() {
        outcome.count("histories that broke a promise");
    }
    outcome
}

fn run_all(seeds: Range<u64>, bug: Option<Bug>) -> Outcome {
    run_each(seeds, |seed| History::new(seed, bug))
}

/// Runs histories on all cores. They get threads of their own, because a commitment uses rayon's,
/// and a thread that waited for it there would begin another history inside its own.
fn run_each(
    seeds: impl Iterator<Item = u64> + Clone + Send,
    history: impl Fn(u64) -> History + Copy + Send,
) -> Outcome {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        let share = |first| {
            let own = seeds.clone().skip(first).step_by(threads);
            scope.spawn(move || {
                own.map(|seed| run(history, seed)).fold(Outcome::default(), Outcome::merge)
            })
        };
        let shares: Vec<_> = (0..threads).map(share).collect();
        shares.into_iter().map(|it| it.join().unwrap()).fold(Outcome::default(), Outcome::merge)
    })
}

fn seeds() -> Range<u64> {
    let seeds = std::env::var("SEEDS").unwrap_or("0..10000".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range, such as 7..8");
    first.parse().unwrap()..end.parse().unwrap()
}

/// The further faults bring excuses, so each seed that has them is run without them too.
#[test]
fn no_history_without_the_further_faults_breaks_a_promise() {
    let seeds = seeds().filter(|seed| history::has_further_faults(*seed));
    let Outcome { broken, .. } = run_each(seeds, |seed| History::new(seed, None).plain());
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn no_history_denies_garbles_or_loses_a_confirmed_payload() {
    let Outcome { counts, broken, fingerprint } = run_all(seeds(), None);
    println!("{counts:#?}\nfingerprint {fingerprint:016x}");
    assert!(broken.is_empty(), "{broken:#?}");
    assert!(counts["gets served"] > counts["puts confirmed"] && counts["right 404s"] > 0);
}

#[test]
fn no_history_in_which_clients_say_how_far_the_chain_has_got_breaks_a_promise() {
    let Outcome { counts, broken, .. } =
        run_each(seeds().step_by(7), |seed| History::new(seed, None).with_finality());
    assert!(broken.is_empty() && counts["right 404s"] > 0, "{broken:#?}");
}

#[test]
fn no_history_denies_a_put_in_progress_or_one_from_before_a_new_ledger() {
    let history = |bug| move |seed| History::new(seed, bug).with_early_gets(seed);
    let Outcome { counts, broken, .. } = run_each(seeds().step_by(21), history(None));
    println!("{counts:#?}");
    assert!(broken.is_empty(), "{broken:#?}");
    assert!(counts["gets of a put in progress"] > 0 && counts["gets served by a newcomer"] > 0);
    let planted = run_each(0..20, history(Some(Bug::WaitingPutsAreDenied)));
    assert!(planted.broken.contains_key(&Broken::Wrong404), "the planted bug is missed");
}

#[test]
fn no_history_with_failing_notes_and_changing_sources_breaks_a_promise() {
    let Outcome { counts, broken, .. } =
        run_each(seeds().step_by(11), |seed| History::new(seed, None).with_operations(seed));
    println!("{counts:#?}");
    assert!(broken.is_empty(), "{broken:#?}");
    for what in ["puts confirmed", "right 404s", "notes that went back", "lives with a source"] {
        assert!(counts.contains_key(what), "no {what}");
    }
}

#[test]
fn no_history_with_other_slot_lengths_breaks_a_promise() {
    for slot_s in [3, 6, 30, 60] {
        let history =
            move |seed| History::new(seed, None).with_slots_of(slot_s).with_operations(seed);
        let Outcome { counts, broken, .. } = run_each(seeds().take(16), history);
        assert!(broken.is_empty(), "{slot_s} s: {broken:#?}");
        assert!(counts["puts confirmed"] > 0 && counts["right 404s"] > 0, "{slot_s} s");
    }
}

#[test]
fn no_history_with_other_deadlines_notices_and_custody_breaks_a_promise() {
    let timings = [
        (2000, 1000, 1000, 3600),
        (12_000, 1000, 11_000, 3600),
        (12_000, 11_000, 1000, 7200),
        (60_000, 4000, 2000, 14_400),
    ];
    for (slot_ms, deadline_ms, notice_ms, custody_s) in timings {
        let timing = Timing::new(slot_ms, deadline_ms, Some(notice_ms), custody_s).unwrap();
        let history =
            move |seed| History::new(seed, None).with_timing(timing).with_operations(seed);
        let Outcome { counts, broken, .. } = run_each(seeds().take(16), history);
        assert!(broken.is_empty(), "{timing:?}: {broken:#?}");
        assert!(counts["puts confirmed"] > 0 && counts["right 404s"] > 0, "{timing:?}");
    }
}

#[test]
fn no_history_with_restores_of_both_folders_and_many_lies_breaks_a_promise() {
    let Outcome { counts, broken, .. } =
        run_each(seeds().step_by(13), |seed| History::new(seed, None).with_restores(seed));
    println!("{counts:#?}");
    assert!(broken.is_empty(), "{broken:#?}");
    assert!(counts["restores of both folders"] > 0 && counts["lies believed"] > 0);
}

#[test]
fn a_seed_replays_exactly() {
    let [first, second] = [(); 2].map(|()| run_all(0..100, None));
    assert_eq!((first.counts, first.fingerprint), (second.counts, second.fingerprint));
}

#[test]
fn each_planted_bug_is_found() {
    let planted = [
        (Bug::ReceiptsAreIgnored, Broken::Lost),
        (Bug::ReceiptsAreIgnored, Broken::LossUnreported),
        (Bug::RecordsAreOverwritten, Broken::FalseRecord),
        (Bug::OldTablesReadAsEmpty, Broken::Wrong404),
        (Bug::FirstReportIsEnough, Broken::Wrong404),
        (Bug::OffersOutliveTheirWatch, Broken::PublishedTwice),
        (Bug::WhatIsThereIsNotSynced, Broken::NotDurable),
        (Bug::NotesAreLost, Broken::Lost),
        (Bug::LateOffersAreNew, Broken::PublishedTwice),
    ];
    for (bug, expected) in planted {
        let mut batches =
            (0..10_000).step_by(100).map(|first| run_all(first..first + 100, Some(bug)));
        let example = batches.find_map(|mut outcome| outcome.broken.remove(&expected));
        println!(
            "{bug:?}: {expected:?} in {}",
            example.unwrap_or_else(|| panic!("{bug:?} is missed"))
        );
    }
}
