//! Many small runs with faults, adversaries and a chain drawn at random, to find what nobody thought of.
//!
//! A seed makes a scenario, and the scenario makes a run, so the seed replays a failure exactly.
//! The draws stay within what the promises assume (at most 60% malicious and 5% gone for good),
//! and then ask only for safety: the standing checks, and no "available" for a withheld blob. [`shares`] draws another kind of
//! network, which must also be on time.

pub mod shares;

use std::any::Any;
use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::time::Duration;

use crate::check::{Scope, judge};
use crate::population::Population;
use crate::records::Run;
use crate::rng::SeededRng;
use crate::scenario::*;
use crate::sim::{self, Options, SimError};
use crate::world::World;

const MALICIOUS_SHARE_MAX: f64 = 0.6;
const LOST_SHARE_MAX: f64 = 0.05;

/// Runs `scenario` on one thread, with its records in `folder`, and judges it.
///
/// It gives `None` if every check holds, and otherwise what went wrong.
pub fn trial(scenario: Scenario, folder: &Path) -> Result<Option<String>, SimError> {
    let options =
        Options { name: format!("swarm-{}", scenario.seed), threads: 1, ..Options::default() };
    let population =
        Population::new(scenario, World::built_in()).expect("the built-in world will do");
    let run = || sim::run(population, &options, folder, |_| ControlFlow::Continue(()));
    match catch_unwind(AssertUnwindSafe(run)) {
        Ok(finished) => finished?,
        Err(panic) => return Ok(Some(format!("panicked: {}", message(&*panic)))),
    };
    let judgement = judge(&Run::open(&[folder])?, &Scope::default(), Some(folder), |_| {})?;
    let failed = judgement.findings.iter().filter(|(_, finding)| !finding.passed());
    let lines = failed.map(|(check, it)| format!("{}: {}", check.name(), it.first_offences[0]));
    Ok((!judgement.passed()).then(|| lines.collect::<Vec<_>>().join("; ")))
}

fn message(panic: &(dyn Any + Send)) -> &str {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message")
}

/// The scenario that `seed` stands for.
pub fn scenario(seed: u64) -> Scenario {
    let rng = &mut SeededRng::new(seed, "swarm", 0);
    let grid = *rng.pick(&[16, 16, 16, 32]);
    // An `old-disk` fault has something to bring back only in a run of over a minute.
    let slots = *rng.pick(&[2, 2, 3, 3, 4, 7]);
    let small = Overrides { seed: Some(seed), slots: Some(slots), grid: Some(grid) };
    let is_narrow = SeededRng::new(seed, "swarm downlinks", 0).chance(0.5);
    let down_mbit =
        if is_narrow { larkspur_wire::Network::MEMBER_DOWN_MBIT.into() } else { DOWN_MBIT };
    let defaults = Scenario::parse_on("", down_mbit);
    let mut scenario = defaults.and_then(|full| full.with(small)).expect("the defaults scale");
    scenario.network.nodes = grid * rng.within(4..9) as usize;
    // A smaller network has at most two bands, and so no roll call.
    let sizing = &mut SeededRng::new(seed, "swarm size", 0);
    if sizing.chance(0.2) {
        scenario.network.nodes = sizing.within(256..320) as usize;
    }
    scenario.network.committee = scenario.network.nodes / *rng.pick(&[2, 4, 8]);
    roughen(&mut scenario, rng);
    scenario.builder = (0..slots).map(|slot| builder(slot, grid, rng)).collect();
    scenario.malicious = groups(slots, rng);
    scenario.fault = faults(slots, rng);
    scenario.fault.extend(link_faults(slots, &mut SeededRng::new(seed, "swarm links", 0)));
    scenario.chain = chain(slots, &mut SeededRng::new(seed, "swarm chain", 0));
    scenario.reads = Reads { per_second: *rng.pick(&[0.0, 1.0]), zipf: 1.1, whole_blob_share: 0.2 };

    let withholds = |plan: &&BuilderPlan| {
        use BuilderBehaviour::{Absent, Victims, Withhold};
        matches!(plan.behaviour, Withhold | Victims | Absent)
    };
    let withheld = scenario.builder.iter().filter(withholds).map(|plan| plan.slots.to_string());
    scenario.expect.none_available = slot_set(withheld.collect::<Vec<_>>().join(","));
    scenario
}

fn roughen(scenario: &mut Scenario, rng: &mut SeededRng) {
    let links = &mut scenario.links;
    links.builder_up_mbit *= rng.pick(&[0.5, 1.0, 4.0]);
    links.latency = *rng.pick(&[Latency::World, Latency::World, Latency::RoundTrip(ms(30))]);
    links.builder_city.extend(rng.chance(0.3).then(|| "Sydney".into()));
    links.jitter_ms = *rng.pick(&[0.0, 5.0, 40.0]);
    links.loss = *rng.pick(&[0.0, 0.01, 0.03]);
    links.loss_burst = *rng.pick(&[1.0, 4.0]);
    links.queue_ms = *rng.pick(&[20.0, 100.0, 500.0]);
    links.clock_skew_ms = *rng.pick(&[0.0, 50.0, 500.0]);
    scenario.machines.node_cores = *rng.pick(&[1, 2, 4]);
    scenario.views = Views {
        unsure: 0.0,
        known: *rng.pick(&[1.0, 0.9, 0.75]),
        builder_known: *rng.pick(&[1.0, 0.8]),
        stale: *rng.pick(&[0.0, 0.2]),
        malicious_always_known: rng.chance(0.5),
    };
    scenario.blob.fill = (0..3).map(|_| *rng.pick(&[1.0, 1.0, 0.6, 0.1, 0.001])).collect();
}

fn builder(slot: u64, grid: usize, rng: &mut SeededRng) -> BuilderPlan {
    use BuilderBehaviour::*;
    let dishonest = *rng.pick(&[Withhold, Victims, BadEncoding, Equivocate, Late, Absent]);
    BuilderPlan {
        slots: slot_set(slot.to_string()),
        behaviour: if rng.chance(0.6) { Honest } else { dishonest },
        pattern: *rng.pick(&[Pattern::Square, Pattern::Rows, Pattern::Random]),
        share: *rng.pick(&[0.0, 0.0, 0.9, 1.0]),
        victims: rng.within(1..4) as usize,
        cells: *rng.pick(&[1, 3, grid, grid * grid / 4]),
        delay_ms: rng.within(0..5000),
        ..BuilderPlan::default()
    }
}

fn groups(slots: u64, rng: &mut SeededRng) -> Vec<Group> {
    use Behaviour::*;
    let count = rng.below(4);
    let share = MALICIOUS_SHARE_MAX * rng.pick(&[0.2, 0.6, 1.0]) / count.max(1) as f64;
    let group = |_| Group {
        share,
        behaviour: *rng.pick(&[Silent, Slow, Corrupt, Liar, Turncoat, Flood, Victims, Deny]),
        claims: *rng.pick(&[Claims::True, Claims::Early, Claims::Never]),
        from_slot: rng.below(slots) * rng.below(2),
        placement: *rng.pick(&[Placement::Random, Placement::NearestBuilder]),
        target: *rng.pick(&[Target::All, Target::All, Target::Committee]),
        serve_share: *rng.pick(&[0.0, 0.0, 0.3]),
        delays: *rng.pick(&[Delays::Cells, Delays::All]),
        flood_mbit: 0.1,
        ..Group::default()
    };
    (0..count).map(group).collect()
}

/// A quarter of the chains are reliable. The others lag, skip and stall.
fn chain(slots: u64, rng: &mut SeededRng) -> Chain {
    let mut some_slots = |chance| {
        let chosen = (0..slots).filter(|_| rng.chance(chance)).map(|slot| slot.to_string());
        slot_set(chosen.collect::<Vec<_>>().join(","))
    };
    let chain = Chain {
        skipped: some_slots(0.1),
        stalled: some_slots(0.15),
        share: *rng.pick(&[0.05, 0.3, 1.0]),
        lag_ms: *rng.pick(&[300, 7000, 13_000, 30_000]),
        dropped: *rng.pick(&[0.0, 0.0, 0.2]),
        ..Chain::default()
    };
    if rng.chance(0.25) { Chain::default() } else { chain }
}

fn faults(slots: u64, rng: &mut SeededRng) -> Vec<Fault> {
    use FaultKind::*;
    let passing = [Restart, Restart, Pause, Partition, DiskFull, Degrade];
    let mut faults = Vec::new();
    for _ in 0..rng.within(1..5) {
        let (kind, share) = (*rng.pick(&passing), *rng.pick(&[0.02, 0.1, 0.3]));
        let every = Span(ms(*rng.pick(&[0, 0, 5000, 12_000])));
        faults.push(Fault { every, ..fault(kind, share, slots, rng) });
    }
    for kind in [Crash, WipeDisk, OldDisk] {
        let fault = fault(kind, LOST_SHARE_MAX, slots, rng);
        faults.extend(rng.chance(0.5).then_some(fault));
    }
    faults
}

/// Faults of a link that its node may not notice.
fn link_faults(slots: u64, rng: &mut SeededRng) -> Vec<Fault> {
    use FaultKind::*;
    let count = rng.below(3);
    let draw = |_| {
        let (kind, share) = (*rng.pick(&[Stall, Crowd, Detour, Move]), *rng.pick(&[0.02, 0.3]));
        Fault {
            on: Trigger::Time,
            load: *rng.pick(&[0.5, 5.0]),
            delay: Span(ms(*rng.pick(&[50, 400]))),
            spares_colluders: rng.chance(0.5),
            ..fault(kind, share, slots, rng)
        }
    };
    (0..count).map(draw).collect()
}

fn fault(kind: FaultKind, share: f64, slots: u64, rng: &mut SeededRng) -> Fault {
    // Most of what can go wrong does so between a slot's start and its deadline.
    let span_ms = *rng.pick(&[2000, 4200, 12_000]);
    let regional = Placement::Region(Region::Europe);
    Fault {
        kind,
        share,
        placement: *rng.pick(&[Placement::Random, Placement::Committee, regional]),
        at: Span(ms(12_000 * rng.below(slots) + rng.below(span_ms))),
        lasts: Span(ms(*rng.pick(&[0, 200, 1500, 5000, 15_000]))),
        every: Span(Duration::ZERO),
        on: *rng.pick(&[Trigger::Time, Trigger::Time, Trigger::Vote]),
        rate: *rng.pick(&[0.0, 0.05, 0.5]),
        loss: *rng.pick(&[0.0, 0.3]),
        ..Fault::default()
    }
}

fn slot_set(text: String) -> SlotSet {
    text.parse().expect("a list of numbers is a slot set")
}

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}
