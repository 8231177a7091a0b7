//! Networks that assume an honest two thirds, on links that the doctor only just accepts.
//!
//! A seed draws the size, the stakes, the links, the timing and the changes of the set. The links are then scaled to the
//! least that [`Population::check_capacity`] accepts, or a little more. Colluders and crashes stay within the
//! assumptions, so nobody may be fooled, and the committee must pass each honest blob of version 2 in time.

use std::num::NonZeroU32;

use super::{LOST_SHARE_MAX, ms, slot_set};
use crate::population::Population;
use crate::rng::SeededRng;
use crate::scenario::*;
use crate::world::World;

const VALIDATORS: [f64; 2] = [4.0, 2000.0];
/// The deadline from which validators may be anywhere in the world.
const WORLDWIDE_FROM_MS: u64 = 3000;
/// The factors by which the drawn links may be scaled, and how many halvings find the least that will do.
const SCALES: [f64; 2] = [0.01, 10_000.0];
const HALVINGS: usize = 9;

/// The scenario that `seed` stands for.
pub fn scenario(seed: u64) -> Scenario {
    let rng = &mut SeededRng::new(seed, "swarm shares", 0);
    let mut scenario = Scenario::parse("").expect("the defaults are valid");
    (scenario.seed, scenario.slots) = (seed, *rng.pick(&[2, 2, 3]));
    scenario.network = network(rng);
    scenario.chain = chain(scenario.slots, rng);
    scenario.churn.share = *rng.pick(&[0.0, 0.0, 0.1, 0.5]);
    scenario.links = links(&scenario.chain, rng);
    scenario.blob.fill = (0..3).map(|_| *rng.pick(&[1.0, 1.0, 1.0, 0.3, 0.001])).collect();
    scenario.builder = (0..scenario.slots).map(|slot| builder(slot, rng)).collect();
    scenario.malicious = groups(&scenario.network, rng);
    let share = at_most(LOST_SHARE_MAX, &scenario.network);
    let crash = Fault { kind: FaultKind::Crash, share, ..Fault::default() };
    // Who crashes is drawn among all sets together, so in one of several they could be too many.
    scenario.fault.extend((scenario.churn.share == 0.0 && rng.chance(0.8)).then_some(crash));

    let is_accepted = fit_links(&mut scenario, *rng.pick(&[1.0, 1.0, 1.5, 5.0]));
    let slots_where = |holds: &dyn Fn(u64, bool) -> bool| {
        let is_honest = |slot| scenario.builder_plan(slot).behaviour == BuilderBehaviour::Honest;
        let slots = (0..scenario.slots).filter(|&slot| holds(slot, is_honest(slot)));
        slot_set(Vec::from_iter(slots.map(|slot| slot.to_string())).join(","))
    };
    let is_promised = |slot| is_accepted && slot >= scenario.chain.upgrade_slot;
    let available = slots_where(&|slot, is_honest| is_honest && is_promised(slot));
    let none_available = slots_where(&|_, is_honest| !is_honest);
    scenario.expect = Expect { available, none_available, ..Expect::default() };
    scenario
}

fn network(rng: &mut SeededRng) -> Network {
    // Small sets are cheap, and differ most from one another.
    let [fewest, most] = VALIDATORS;
    let nodes = (fewest * (most / fewest).powf(rng.unit().powf(1.5))).round() as usize;
    let grid = *rng.pick(if nodes > 200 { &[16, 32, 64] } else { &[16, 64, 128] });
    let square_mib = (grid * grid * 128) as f64 / f64::from(1 << 20);
    let holding = |share, nodes| NonZeroU32::new(nodes).map(|nodes| Holding { share, nodes });
    let mut holdings = [None; 8];
    holdings[0] = holding(*rng.pick(&[0.05, 0.2, 0.33, 0.7]), 1);
    holdings[1] = holding(*rng.pick(&[0.01, 0.25]), rng.within(0..nodes as u64 / 2) as u32);
    let zipf = Stake::Zipf(*rng.pick(&[0.3, 0.7, 1.0, 2.0]));
    Network {
        nodes,
        grid,
        blob_mib: rng.chance(0.2).then_some(3.0 * square_mib),
        committee: nodes.min(*rng.pick(&[20, 100, 400])),
        colluders_max: *rng.pick(&[0.34, 0.34, 0.334, 0.35, 0.2]),
        stake: *rng.pick(&[Stake::Equal, zipf, Stake::Shares(holdings)]),
        ..Network::default()
    }
}

fn chain(slots: u64, rng: &mut SeededRng) -> Chain {
    let usual = Chain {
        upgrade_slot: if rng.chance(0.25) { rng.within(1..slots) } else { 0 },
        lanes_max: rng.chance(0.15).then(|| rng.within(1..16) as u8),
        ..Chain::default()
    };
    loop {
        let slot_ms = *rng.pick(&[2000, 3000, 4000, 6000, 12_000]);
        let deadline_ms = *rng.pick(&[1000, 2000, 3000, 4000, 4000, 6000, 10_000]);
        let notice_ms = *rng.pick(&[None, Some(1000), Some(slot_ms)]);
        let chain = Chain { slot_ms, deadline_ms, notice_ms, ..usual.clone() };
        if chain.timing().is_ok() {
            return chain;
        }
    }
}

/// Links that differ as real ones do. Their scale is yet to be [fitted](fit_links).
fn links(chain: &Chain, rng: &mut SeededRng) -> Links {
    let count = rng.within(1..4);
    let class = |_| {
        let down_mbit = *rng.pick(&[1.0, 1.0, 2.0, 10.0]);
        let up_mbit = down_mbit * rng.pick(&[1.0, 1.0, 0.5, 0.1]);
        LinkClass { share: 1.0 / count as f64, up_mbit, down_mbit }
    };
    let mut classes = Vec::from_iter((0..count).map(class));
    classes.sort_by(|a, b| b.down_mbit.total_cmp(&a.down_mbit));
    let is_worldwide = chain.deadline_ms >= WORLDWIDE_FROM_MS && rng.chance(0.7);
    Links {
        classes,
        classes_by_stake: rng.chance(0.4),
        latency: if is_worldwide { Latency::World } else { Latency::RoundTrip(ms(30)) },
        loss: *rng.pick(&[0.0, 0.01]),
        builder_up_mbit: 1e6,
        ..Links::default()
    }
}

fn builder(slot: u64, rng: &mut SeededRng) -> BuilderPlan {
    use BuilderBehaviour::*;
    BuilderPlan {
        slots: slot_set(slot.to_string()),
        behaviour: *rng.pick(&[Honest, Honest, Honest, Withhold, Victims]),
        pattern: *rng.pick(&[Pattern::Columns, Pattern::Columns, Pattern::Square]),
        victims: rng.within(1..4) as usize,
        ..BuilderPlan::default()
    }
}

fn groups(network: &Network, rng: &mut SeededRng) -> Vec<Group> {
    use Behaviour::*;
    let count = *rng.pick(&[0, 1, 1, 1, 2, 2]);
    let group = |_| Group {
        share: at_most(network.colluders_max / f64::from(count), network),
        behaviour: *rng.pick(&[Silent, Liar, Turncoat, Victims, Deny, Ruthless]),
        placement: *rng.pick(&[Placement::Random, Placement::Richest, Placement::Poorest]),
        ..Group::default()
    };
    (0..count).map(group).collect()
}

/// A share that takes no more than `share` of the stake. Among equals the lab would round it to the nearest validator.
fn at_most(share: f64, network: &Network) -> f64 {
    let nodes = network.nodes as f64;
    if network.stake == Stake::Equal { (share * nodes).floor() / nodes } else { share }
}

/// Gives the nodes and the builder links that are wider by this `slack` than the least that are accepted, and says
/// whether any are.
fn fit_links(scenario: &mut Scenario, slack: f64) -> bool {
    let drawn = scenario.links.classes.clone();
    let scale_nodes = |scenario: &mut Scenario, scale: f64| {
        for (class, drawn) in scenario.links.classes.iter_mut().zip(&drawn) {
            (class.up_mbit, class.down_mbit) = (scale * drawn.up_mbit, scale * drawn.down_mbit);
        }
    };
    let scale_builder = |scenario: &mut Scenario, scale| scenario.links.builder_up_mbit = scale;
    let is_accepted = |scenario: &Scenario| {
        let population = Population::new(scenario.clone(), World::built_in());
        population.expect("the built-in world will do").check_capacity().is_ok()
    };
    for set_scale in [&scale_nodes as &dyn Fn(&mut Scenario, f64), &scale_builder] {
        let [mut low, mut high] = SCALES;
        for _ in 0..HALVINGS {
            let middle = (low * high).sqrt();
            set_scale(scenario, middle);
            *(if is_accepted(scenario) { &mut high } else { &mut low }) = middle;
        }
        set_scale(scenario, high * slack);
    }
    is_accepted(scenario)
}
