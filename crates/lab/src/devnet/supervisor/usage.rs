//! What a machine has room for, and what its nodes really use.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};

use larkspur_wire::{Network, column_bands};

use crate::devnet::{DevnetError, Result, at};
use crate::population::Population;

/// The file in the records' folder that has each slot's figures, to show any drift.
pub(super) const TABLE: &str = "usage.csv";

/// Refuses to run more nodes than the machine has memory for.
pub(super) fn check_room(population: &Population, nodes: usize) -> Result<()> {
    let (needed_mib, free_mib) = (nodes as u64 * node_mib(population), free_mib());
    if needed_mib > free_mib {
        return Err(DevnetError::TooLarge { nodes, needed_mib, free_mib });
    }
    Ok(())
}

/// The memory to allow for a node: 3 MiB, the kernel's share included, and room for four copies of
/// its whole columns.
fn node_mib(population: &Population) -> u64 {
    let Network { side, band_custodians, .. } = population.network();
    let bands = column_bands(side, population.nodes(), band_custodians);
    let columns_bytes = 4 * population.network().capacity() / usize::from(bands);
    (3 + side.get() / 40 + ((4 * columns_bytes) >> 20)) as u64
}

fn free_mib() -> u64 {
    kib("/proc/meminfo", "MemAvailable:").map_or(u64::MAX, |kib| kib / 1024)
}

fn kib(path: &str, key: &str) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    text.lines().find_map(|line| line.strip_prefix(key))?.split_whitespace().next()?.parse().ok()
}

/// A process's time on a processor so far, in and out of the kernel.
fn cpu_ms(pid: u32) -> Option<f64> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let ticks = text.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: u64 = ticks.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(ticks as f64 * 1e3 / rustix::param::clock_ticks_per_second() as f64)
}

/// How long a process's event loop has been ready to run so far, and had no processor. The simulator
/// gives each node cores of its own, so all of this time is the host's doing.
fn queued_ms(pid: u32) -> Option<f64> {
    let text = fs::read_to_string(format!("/proc/{pid}/schedstat")).ok()?;
    Some(text.split_whitespace().nth(1)?.parse::<f64>().ok()? / 1e6)
}

fn pss_mib(pid: u32) -> Option<f64> {
    Some(kib(&format!("/proc/{pid}/smaps_rollup"), "Pss:")? as f64 / 1024.0)
}

fn mean(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    let (sum, count) = values.into_iter().fold((0.0, 0), |(sum, count), it| (sum + it, count + 1));
    (count > 0).then(|| sum / f64::from(count))
}

/// Means over honest nodes and over slots.
#[derive(Default)]
pub(super) struct Usage {
    pub(super) cpu_ms_per_slot: Option<f64>,
    pub(super) pss_mib: Option<f64>,
}

/// Takes readings on a thread of its own, because one of a thousand processes takes a while.
pub(super) struct Meter {
    config: Sender<(u64, Vec<u32>)>,
    thread: JoinHandle<Usage>,
}

impl Meter {
    pub(super) fn start(out: &Path) -> Result<Self> {
        let path = out.join(TABLE);
        let is_new = !path.exists();
        let mut table = File::options().create(true).append(true).open(&path).map_err(at(&path))?;
        if is_new {
            writeln!(table, "slot,node_cpu_ms,node_pss_mib,node_queued_ms").map_err(at(&path))?;
        }
        let (config, ordered) = mpsc::channel();
        Ok(Self { config, thread: thread::spawn(move || measure(ordered, table)) })
    }

    /// Reads the processes `pids`, shortly before `next_slot` starts.
    pub(super) fn read(&self, next_slot: u64, pids: Vec<u32>) {
        _ = self.config.send((next_slot, pids));
    }

    pub(super) fn finish(self) -> Usage {
        drop(self.config);
        self.thread.join().unwrap_or_default()
    }
}

/// The mean by which `counter` has grown for `pids` since the `last` readings, which it replaces.
fn growth(
    last: &mut BTreeMap<u32, f64>,
    pids: &[u32],
    counter: fn(u32) -> Option<f64>,
) -> Option<f64> {
    let readings = pids.iter().filter_map(|&pid| Some((pid, counter(pid)?))).collect();
    let before = std::mem::replace(last, readings);
    mean(last.iter().filter_map(|(pid, ms)| Some(ms - before.get(pid)?)))
}

fn measure(config: impl IntoIterator<Item = (u64, Vec<u32>)>, mut table: File) -> Usage {
    let (mut last_cpu, mut last_queued, mut slots) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for (next_slot, pids) in config {
        let cpu_ms = growth(&mut last_cpu, &pids, cpu_ms);
        let queued_ms = growth(&mut last_queued, &pids, queued_ms);
        let queued_ms = queued_ms.map_or_else(String::new, |ms| format!("{ms:.1}"));
        if let Some((cpu_ms, pss_mib)) = cpu_ms.zip(mean(pids.into_iter().filter_map(pss_mib))) {
            _ = writeln!(table, "{},{cpu_ms:.1},{pss_mib:.2},{queued_ms}", next_slot - 1);
            slots.push((cpu_ms, pss_mib));
        }
    }
    let cpu_ms_per_slot = mean(slots.iter().map(|slot| slot.0));
    Usage { cpu_ms_per_slot, pss_mib: mean(slots.iter().map(|slot| slot.1)) }
}
