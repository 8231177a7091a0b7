//! Whole runs in the simulator, judged by the checks.

mod common;
mod streamed;

use std::ops::ControlFlow;

use common::parse;
use larkspur_lab::check::{Check, Flows, Judgement, Scope, Slot, judge};
use larkspur_lab::population::{LabTime, Population};
use larkspur_lab::records::{Actor, Entry, Fact, Place, Run};
use larkspur_lab::scenario::{Overrides, Scenario};
use larkspur_lab::sim::{self, Finished, Options, Progress};
use larkspur_lab::swarm;
use larkspur_lab::world::World;
use larkspur_protocol::{Confirm, NodeSettings};
use larkspur_wire::Timing;
use rayon::prelude::*;

/// The same as under `larkspur sim`, for its speed.
#[global_allocator]
static HEAP: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The seeds of `larkspur swarm` that every test run repeats.
const SWARM_SEEDS: std::ops::Range<u64> = 0..96;

struct Outcome {
    finished: Finished,
    judgement: Judgement,
    run: Run,
    _folder: tempfile::TempDir,
}

impl Outcome {
    fn passed(self) -> Self {
        assert!(self.judgement.passed(), "{}", self.judgement.findings);
        self
    }

    fn cases(&self, check: Check) -> u64 {
        self.judgement.findings.iter().find(|(it, _)| *it == check).map_or(0, |(_, it)| it.cases)
    }

    /// What a steady honest node sent for custody in each slot, on average.
    fn custody_bytes(&self) -> Vec<u64> {
        let mut means = Vec::new();
        let note = |slot: &Slot| {
            let sent = slot.steady().filter_map(|node| node.up_bytes().get("custody").copied());
            means.push(sent.sum::<u64>() / slot.steady().count() as u64);
        };
        judge(&self.run, &Scope::default(), None, note).unwrap();
        means
    }

    fn entries(&self, slot: u64) -> Vec<Entry> {
        self.run.entries(slot).unwrap()
    }
}

fn public(name: &str, overrides: Overrides) -> Scenario {
    parse(&common::text(name)).with(overrides).unwrap()
}

fn small(text: &str) -> Scenario {
    parse(text).with(Overrides { grid: Some(16), ..Overrides::default() }).unwrap()
}

fn simulate_until(scenario: Scenario, threads: usize, stops: fn(Progress) -> bool) -> Outcome {
    simulate_with(scenario, &Options { threads, ..Options::default() }, stops)
}

fn simulate_with(scenario: Scenario, options: &Options, stops: fn(Progress) -> bool) -> Outcome {
    let (population, folder) =
        (Population::new(scenario, World::built_in()), tempfile::tempdir().unwrap());
    let progress = |at| if stops(at) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    let finished = sim::run(population.unwrap(), options, folder.path(), progress).unwrap();
    let run = Run::open(&[folder.path()]).unwrap();
    let judgement = judge(&run, &Scope::default(), None, |_| {}).unwrap();
    Outcome { finished, judgement, run, _folder: folder }
}

fn simulate(scenario: Scenario) -> Outcome {
    simulate_until(scenario, 4, |_| false)
}

#[test]
fn a_seed_gives_the_same_run_on_any_number_of_threads() {
    let run = |seed, threads| {
        let overrides = Overrides { seed: Some(seed), slots: Some(2), grid: Some(16) };
        let scenario = parse(&common::text("faults")).with(overrides).unwrap();
        let outcome = simulate_until(scenario, threads, |_| false);
        (outcome.entries(0), outcome.entries(1), outcome.finished)
    };
    let alone = run(1, 1);
    assert!(run(1, 3) == alone && run(1, 16) == alone);
    assert_ne!(run(2, 3).2.trace_hash, alone.2.trace_hash);
}

#[test]
fn the_census_accounts_for_every_datagram() {
    let text = "slots = 1\nmalicious = [{ share = 0.4, behaviour = 'liar' }]";
    let outcome = simulate(small(text));
    let summary = &outcome.judgement.summary;
    let census = &summary.datagrams_by_kind[0];
    let total = |part: fn(&Flows) -> u64| census.values().map(part).sum::<u64>();
    let of_others = outcome.entries(0).into_iter().filter(|it| !matches!(it.by, Actor::Node(_)));
    let of_others: u64 = of_others.filter_map(|it| Some(it.fact.traffic()?.packets)).sum();
    let honest = total(|flows| flows.among_honest.whole_slot + flows.to_colluders.whole_slot);
    assert_eq!(summary.honest_packets_by_slot, [honest + of_others]);
    let colluding = total(|flows| flows.from_colluders.whole_slot);
    assert_eq!(summary.packets_by_slot, [honest + of_others + colluding]);

    // Liars ask for samples as honest nodes do, and serve none.
    let Flows { among_honest, to_colluders, from_colluders } = census["cells"];
    assert!(among_honest.by_deadline > 0 && to_colluders.by_deadline > 0);
    assert_eq!(from_colluders.whole_slot, 0);
    assert!(census["ask"].from_colluders.by_deadline > 0);
}

#[test]
fn a_run_with_forgers_is_the_same_when_every_node_computes_every_hash_itself() {
    let scenario = small(
        "slots = 2
        malicious = [{ share = 0.3, behaviour = 'corrupt' }, { share = 0.3, behaviour = 'ruthless' }]
        builder = [{ slots = '1', behaviour = 'bad-encoding' }]
        expect.audit = '0'",
    );
    let run = |options| {
        let outcome = simulate_with(scenario.clone(), &options, |_| false);
        (outcome.entries(0), outcome.entries(1), outcome.finished)
    };
    // A machine that is tampered with makes its own MACs.
    let tamper: sim::Tamper = std::sync::Arc::new(|_, machine| machine);
    let apart = Options { without_memo: true, tamper: Some(tamper), ..Options::default() };
    assert!(run(apart) == run(Options::default()));
}

#[test]
fn nodes_on_crowded_hosts_are_on_time_from_the_first_slot_and_on_any_number_of_threads() {
    // A smaller network sends fewer packets, so its racks take fewer.
    let mut scenario = public("crowded-liar", Overrides { grid: Some(32), ..Overrides::default() });
    scenario.machines.rack_packets_per_s = 25_000.0;
    scenario.expect.min_honest_share = 0.0;
    let run = |threads| simulate_until(scenario.clone(), threads, |_| false).passed().finished;
    assert_eq!(run(1), run(3));
}

#[test]
fn a_partition_that_heals_during_the_roll_call_leaves_no_trace_in_later_slots() {
    let cut =
        |lasts| format!("{{ kind = 'partition', share = 0.05, at = '2.2s', for = '{lasts}ms' }}");
    let cuts = [500, 800, 1100, 1400].map(cut).join(", ");
    leaves_no_trace(2, &format!("fault = [{cuts}]\nmalicious = [{{ share = 0.5 }}]"));
}

#[test]
fn colluders_who_answer_late_leave_no_trace_in_later_slots() {
    leaves_no_trace(
        1,
        "fault = [{ share = 0.05 }]
        malicious = [{ behaviour = 'slow', delays = 'all', delay_ms = [400, 700] }]",
    );
}

/// In `slot`, members are on time and the others have their samples. With so many colluders the
/// others can pass no count, so it is played again with a third, and then all must be on time.
fn leaves_no_trace(slot: u64, text: &str) {
    let slots = slot + 1;
    let scenario = parse(&format!("slots = {slots}\nexpect.available = '{slot}'\n{text}"));
    let mut scenario = scenario.with(Overrides { grid: Some(64), ..Overrides::default() }).unwrap();
    scenario.expect.min_sampled_share = 0.99;
    simulate(scenario.clone()).passed();

    (scenario.network.colluders_max, scenario.malicious[0].share) = (0.34, 0.33);
    scenario.expect.min_honest_share = 0.99;
    simulate(scenario).passed();
}

#[test]
fn the_deadline_holds_at_full_scale_against_liars() {
    let scenario = public("hostile-liar", Overrides { slots: Some(1), ..Overrides::default() });
    let outcome = simulate_until(scenario, 0, |_| false).passed();
    assert!(outcome.cases(Check::Audit) > 3500);
}

#[test]
fn rows_cost_under_half_a_megabyte_at_full_scale_against_liars() {
    let scenario = public("hostile-liar", Overrides { slots: Some(1), ..Overrides::default() });
    // Members that confirm would fetch far more than the rows, whose cost is bounded here.
    let settings = NodeSettings { confirm: Confirm::Never, ..NodeSettings::default() };
    let options = Options { threads: 0, settings, ..Options::default() };
    let outcome = simulate_with(scenario, &options, |_| false).passed();
    assert!(outcome.cases(Check::Audit) > 3500);
    assert!(outcome.custody_bytes()[0] < 500_000, "{:?}", outcome.custody_bytes());
}

#[test]
fn spoilers_cost_a_second_fetch_of_the_row_once_and_then_only_its_proofs() {
    let run = |spoilers: f64| {
        let groups = format!(
            "{{ share = {}, behaviour = 'liar' }}, {{ share = {spoilers}, behaviour = 'corrupt' }}",
            0.6 - spoilers
        );
        let text = format!("slots = 2\nmalicious = [{groups}]\nexpect.audit = 'all'");
        let overrides = Overrides { grid: Some(32), ..Overrides::default() };
        simulate(parse(&text).with(overrides).unwrap()).passed().custody_bytes()
    };
    let (clean, spoilt) = (run(0.0), run(0.3));
    assert!(clean[1] < spoilt[1] && spoilt[1] < spoilt[0], "{clean:?} {spoilt:?}");
}

#[test]
fn every_kind_of_fault_costs_time_but_no_right_answer_for_an_hour() {
    let scenario = public("faults", Overrides { grid: Some(32), ..Overrides::default() });
    let outcome = simulate(scenario).passed();
    assert!(outcome.cases(Check::ReadsSucceed) > 4000);
}

#[test]
fn a_node_that_loses_power_as_it_votes_repeats_its_verdict_unless_its_disk_is_gone() {
    let replies = |kind| {
        let fault = format!("kind = '{kind}', share = 1.0, placement = 'committee', on = 'vote'");
        let entries =
            simulate(small(&format!("slots = 1\nfault = [{{ {fault} }}]"))).passed().entries(0);
        let count =
            |wanted: fn(&Fact) -> bool| entries.iter().filter(|it| wanted(&it.fact)).count();
        // A member that is back on its log before the deadline repeats its very vote.
        let mut votes = Vec::new();
        for entry in entries.iter().filter(|entry| matches!(entry.fact, Fact::Voted(_))) {
            if kind != "restart" || !votes.contains(&(entry.by, &entry.fact)) {
                votes.push((entry.by, &entry.fact));
            }
        }
        assert_eq!(votes.len(), 13);
        count(|fact| matches!(fact, Fact::Shown { place: Place::Reply, .. }))
    };
    assert_eq!([replies("restart"), replies("wipe-disk"), replies("old-disk")], [13, 0, 0]);
}

#[test]
fn nodes_that_restart_just_before_a_slot_keep_its_blob_and_decide_it_only_with_their_logs() {
    let struck_and_deciding = |fault: &str| {
        let fault = format!("{fault}, at = '5s', for = '2s'");
        let scenario = small(&format!("slots = 2\nfault = [{{ {fault} }}]\nexpect.audit = '1'"));
        let population = Population::new(scenario.clone(), World::built_in()).unwrap();
        let entries = simulate(scenario).passed().entries(1);
        let verdicts = entries.iter().filter(|entry| matches!(entry.fact, Fact::Writing { .. }));
        let deciders: Vec<Actor> = verdicts.map(|entry| entry.by).collect();
        let decides = |node: &u32| deciders.contains(&Actor::Node(*node));
        let (struck, spared): (Vec<u32>, Vec<u32>) = (0..population.nodes()).partition(|&node| {
            !population.strikes_on(node, Timing::DEFAULT.slot_start(1)).is_empty()
        });
        assert!(spared.iter().all(decides));
        (struck.len(), struck.into_iter().filter(decides).count())
    };
    assert_eq!(struck_and_deciding("kind = 'restart', share = 1.0"), (313, 313));
    assert_eq!(struck_and_deciding("kind = 'wipe-disk', share = 0.05"), (16, 0));
}

#[test]
fn a_run_without_an_end_finishes_the_announced_slot_when_it_is_stopped() {
    let scenario = small("slots = 0\nexpect.available = 'all'");
    let outcome = simulate_until(scenario, 4, |at| at.now > Timing::DEFAULT.slot_start(1)).passed();
    assert_eq!(outcome.run.slot_count().unwrap(), 3);
    assert_eq!(outcome.cases(Check::Retrievable), 3);
}

#[test]
fn random_faults_and_adversaries_break_no_promise() {
    let failure = |seed| {
        let problem =
            swarm::trial(swarm::scenario(seed), tempfile::tempdir().unwrap().path()).unwrap()?;
        Some(format!("larkspur swarm --runs 1 --seed {seed}: {problem}"))
    };
    let failures: Vec<String> = SWARM_SEEDS.into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn networks_that_the_doctor_accepts_are_on_time() {
    let failure = |seed| {
        // The larger ones are for `larkspur swarm --shares`.
        let scenario =
            Some(swarm::shares::scenario(seed)).filter(|drawn| drawn.network.nodes <= 100)?;
        let problem = swarm::trial(scenario, tempfile::tempdir().unwrap().path()).unwrap()?;
        Some(format!("larkspur swarm --shares --runs 1 --seed {seed}: {problem}"))
    };
    let failures: Vec<String> = SWARM_SEEDS.into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
