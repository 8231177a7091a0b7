//! What a real node process costs at the full size, measured on one machine.
//!
//! ```text
//! cargo run --release -p larkspur-lab --example node_cost -- scenarios/liveness/hostile-liar.toml [SLOTS]
//! ```
//!
//! One machine cannot run 10,000 nodes in real time, so this goes in two steps:
//!
//! 1. `script` simulates the scenario, and notes all that reaches a few honest nodes.
//! 2. Those few then run as `node` processes, with the ordinary runtime, real keys, sockets and
//!    disks, and the whole view. `peers` plays everybody else. It sends what came unasked at the
//!    time that it came, and answers the nodes' own questions as the honest would.
//!
//! The simulation takes most of the time. To compare versions that send the same, keep its result
//! in a file named by `LARKSPUR_NODE_COST_SCRIPT`.
//!
//! The nodes have the machine's caches to themselves, as an operator's node does. On a crowded
//! devnet host the same work takes longer. A run counts only if every verdict is "available".

mod node;
mod peers;
mod script;

use std::error::Error;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use larkspur_lab::participants::{Directory, Participants, real_keys};
use larkspur_lab::population::{LabTime, Population, Who};
use larkspur_lab::scenario::{Overrides, Scenario};
use larkspur_lab::world::World;
use larkspur_runtime::system_time;
use larkspur_wire::{DEADLINE, Time, Timing};

use self::node::{Process, Usage};
use self::peers::Peers;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

/// How many nodes are real. Their loads differ, with the strands and pieces that they are dealt.
const REAL_NODES: usize = 12;
/// The time that they get to start in.
const START_UP: Duration = Duration::from_secs(5);
/// Everybody has an address of its own on the loopback network, and this port.
const PORT: u16 = 9099;
/// Names a file that keeps the script from one run to the next.
const SCRIPT: &str = "LARKSPUR_NODE_COST_SCRIPT";

fn main() -> Result {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    match &arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        [scenario] => measure(scenario, "3"),
        [scenario, slots] => measure(scenario, slots),
        [scenario, slots, number, boot_us] => {
            let boot = Time(boot_us.parse()?);
            node::run(participants(population(scenario, slots)?, boot), number.parse()?, boot)
        }
        _ => Err("give a scenario file, and optionally a number of slots".into()),
    }
}

fn measure(scenario: &str, slots: &str) -> Result {
    let real = real_nodes(&population(scenario, slots)?);
    let simulate = || script::write(population(scenario, slots)?, &real);
    let script = match std::env::var_os(SCRIPT) {
        Some(path) => script::kept_in(Path::new(&path), simulate)?,
        None => simulate()?,
    };
    let mut peers = Peers::new(participants(population(scenario, slots)?, Time(0)), &real, script)?;
    let boot = system_time() + START_UP;
    let start = |node: &u32| Process::start([scenario, slots], *node, boot);
    let processes = real.iter().map(start).collect::<Result<Vec<_>>>()?;
    let read = || processes.iter().map(Process::usage).collect::<Result<Vec<_>>>();
    let slots = slots.parse()?;
    peers.play(boot, Timing::DEFAULT.slot_start(0))?;
    let mut before = read()?;
    for slot in 0..slots {
        let parts = [
            ("before", Timing::DEFAULT.slot_start(slot) + DEADLINE),
            ("after", Timing::DEFAULT.slot_start(slot + 1)),
        ];
        for (part, ends) in parts {
            peers.play(boot, ends)?;
            let after = read()?;
            print!("slot {slot}, {part} the deadline: ");
            report(&before, &after, peers.take_traffic());
            before = after;
        }
    }
    processes.into_iter().try_for_each(|process| process.finish(slots))
}

fn report(before: &[Usage], after: &[Usage], (datagrams, up_bytes): (usize, usize)) {
    let spread = |values: Vec<f64>| {
        let mean = values.iter().sum::<f64>() / values.len() as f64;
        format!("{mean:.1} (most {:.1})", values.into_iter().fold(0.0, f64::max))
    };
    println!(
        "CPU {} ms, {} wake-ups, peak memory {} MiB; {} datagrams both ways, {} kB up",
        spread(before.iter().zip(after).map(|(then, now)| now.cpu_ms - then.cpu_ms).collect()),
        spread(before.iter().zip(after).map(|(then, now)| now.wake_ups - then.wake_ups).collect()),
        spread(after.iter().map(|usage| usage.peak_mib).collect()),
        datagrams / after.len(),
        up_bytes / after.len() / 1000,
    );
}

fn population(scenario: &str, slots: &str) -> Result<Population> {
    let overrides = Overrides { slots: Some(slots.parse()?), ..Overrides::default() };
    Ok(Population::new(Scenario::load(Path::new(scenario))?.with(overrides)?, World::built_in())?)
}

fn participants(population: Population, boot: Time) -> Participants {
    let directory = Directory::new(&population, real_keys, address);
    Participants::new(
        Arc::new(population),
        directory,
        boot + Timing::DEFAULT.slot_start(0),
        real_keys,
    )
}

fn address(who: Who) -> SocketAddr {
    let (network, number) = match who {
        Who::Node(number) => (1, number),
        Who::Builder(number) | Who::Reader(number) => (2, number),
    };
    (Ipv4Addr::from_bits((127 << 24 | network << 20) + number), PORT).into()
}

/// The first honest nodes that no fault touches and that never vote, as most do not in any slot.
fn real_nodes(population: &Population) -> Vec<u32> {
    let is_ordinary = |node, slot| {
        population.is_steady(node, slot) && !population.committee(slot).contains(&node)
    };
    let slots = 0..population.scenario().slots;
    let nodes =
        population.honest_nodes().filter(|&node| slots.clone().all(|slot| is_ordinary(node, slot)));
    nodes.take(REAL_NODES).collect()
}
