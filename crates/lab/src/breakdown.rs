//! Where a slot's time and bytes went. This steers the work on speed, and judges nothing.

use std::collections::BTreeMap;
use std::fmt;

use crate::check::{Node, Slot, Spread};
use crate::records::{Entry, Fact, Phase};

/// The milestones of a node's slot. `None` stands for the durable "available" that ends it.
pub const MILESTONES: [(&str, Option<Phase>); 7] = [
    ("manifest", Some(Phase::Manifest)),
    ("column rebuilt", Some(Phase::ColumnRebuilt)),
    ("column synced", Some(Phase::ColumnSynced)),
    ("samples complete", Some(Phase::SamplesComplete)),
    ("roll call passed", Some(Phase::RollCallPassed)),
    ("verdict durable", None),
    ("row synced", Some(Phase::RowSynced)),
];

/// What a node waits for on its way to "available", one thing after another.
pub const WAITS: [&str; 5] = ["manifest", "column", "samples", "roll call", "sync"];

/// One slot's figures, over its steady honest nodes.
#[derive(Clone, Debug)]
pub struct Breakdown {
    /// The slot's number.
    pub slot: u64,
    /// When the committee passed each of the [`MILESTONES`].
    pub committee: [Spread; MILESTONES.len()],
    /// When all nodes did.
    pub honest: [Spread; MILESTONES.len()],
    /// How long all nodes that said "available" spent on each of the [`WAITS`], on average.
    pub waits_of_honest_ms: Option<[i64; WAITS.len()]>,
    /// The same for the committee.
    pub waits_of_committee_ms: Option<[i64; WAITS.len()]>,
    /// The same for its slowest 1%.
    pub waits_of_slowest_ms: Option<[i64; WAITS.len()]>,
    /// When each column band's custodians had rebuilt it, by the band's first column.
    pub columns: BTreeMap<u32, Spread>,
    /// When each row band's custodians had it on disk, by the band's first row.
    pub rows: BTreeMap<u32, Spread>,
    /// What a node sent for each purpose, the costliest first.
    pub upload: Vec<(String, Bytes)>,
    /// What a node sent in all.
    pub upload_total: Bytes,
    /// What a node received.
    pub download: Bytes,
    /// What the builder sent, by purpose.
    pub builder_upload: Vec<(String, u64)>,
    /// Packets dropped at honest nodes and the builder, by queue.
    pub drops: BTreeMap<String, u64>,
}

/// An amount of bytes that differs from node to node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bytes {
    /// The mean over the nodes.
    pub mean: u64,
    /// The most of any node.
    pub max: u64,
}

impl Breakdown {
    /// Works out the figures of `slot`.
    pub fn of(slot: &Slot) -> Self {
        let honest: Vec<&Node> = slot.steady().collect();
        let committee: Vec<&Node> = slot.committee().collect();
        let uploads: Vec<_> = honest.iter().map(|node| node.up_bytes()).collect();
        let builder_upload = slot.builder_up_bytes().into_iter();
        Self {
            slot: slot.number,
            committee: milestones(&committee),
            honest: milestones(&honest),
            waits_of_honest_ms: mean_waits(&honest, 100),
            waits_of_committee_ms: mean_waits(&committee, 100),
            waits_of_slowest_ms: mean_waits(&committee, 1),
            columns: by_band(&honest, |(_, column)| column, Phase::ColumnRebuilt),
            rows: by_band(&honest, |(row, _)| row, Phase::RowSynced),
            upload: by_purpose(&uploads),
            upload_total: uploads.iter().map(|upload| upload.values().sum()).collect(),
            download: honest.iter().map(|node| node.down_bytes()).collect(),
            builder_upload: builder_upload.map(|(name, bytes)| (name.to_owned(), bytes)).collect(),
            drops: drops(honest.iter().flat_map(|node| &node.entries).chain(slot.builder())),
        }
    }

    /// When the committee's "available" verdicts became durable.
    pub fn committee_verdicts(&self) -> &Spread {
        &self.committee[verdict_index()]
    }

    /// When those of all honest nodes did.
    pub fn honest_verdicts(&self) -> &Spread {
        &self.honest[verdict_index()]
    }

    /// The column band whose first custodian was the last to rebuild it.
    fn slowest_band(&self) -> Option<(&u32, &Spread)> {
        self.columns.iter().max_by_key(|(_, times)| times.percentile(0).unwrap_or(i64::MAX))
    }
}

fn verdict_index() -> usize {
    MILESTONES.iter().take_while(|(_, phase)| phase.is_some()).count()
}

fn available_ms(node: &Node) -> Option<i64> {
    node.durable().filter(|(verdict, _)| verdict.is_available()).map(|(_, at_ms)| at_ms)
}

fn milestones(nodes: &[&Node]) -> [Spread; MILESTONES.len()] {
    MILESTONES.map(|(_, phase)| {
        let time =
            |node: &&Node| phase.map_or_else(|| available_ms(node), |it| node.reached_ms(it));
        nodes.iter().map(time).collect()
    })
}

/// Cuts a node's time to "available" into the [`WAITS`]. They overlap in truth, so each is charged
/// only for the time by which it outlasted those before it. The node's own column is no condition
/// of its verdict, but tells the wait for the data to exist from the wait for samples to travel.
fn waits(node: &Node) -> Option<[i64; WAITS.len()]> {
    let end_ms = available_ms(node)?;
    let reached = |phase| node.reached_ms(phase).unwrap_or(0).min(end_ms);
    let samples_ms = reached(Phase::SamplesComplete);
    let column_ms = node.reached_ms(Phase::ColumnRebuilt).unwrap_or(end_ms).min(samples_ms);
    let ends =
        [reached(Phase::Manifest), column_ms, samples_ms, reached(Phase::RollCallPassed), end_ms];
    let mut clock_ms = 0;
    Some(ends.map(|end_ms| {
        let wait_ms = (end_ms - clock_ms).max(0);
        clock_ms += wait_ms;
        wait_ms
    }))
}

/// The mean waits of the slowest `percent` of those `nodes` that said "available".
fn mean_waits(nodes: &[&Node], percent: usize) -> Option<[i64; WAITS.len()]> {
    let mut all: Vec<_> = nodes.iter().filter_map(|node| waits(node)).collect();
    all.sort_by_key(|waits| -waits.iter().sum::<i64>());
    all.truncate((all.len() * percent).div_ceil(100));
    let mean = |index| all.iter().map(|waits| waits[index]).sum::<i64>() / all.len() as i64;
    (!all.is_empty()).then(|| std::array::from_fn(mean))
}

fn by_band(nodes: &[&Node], band: fn((u32, u32)) -> u32, phase: Phase) -> BTreeMap<u32, Spread> {
    let mut bands = BTreeMap::<u32, Spread>::new();
    for node in nodes {
        if let Some(line) = node.bands().map(band) {
            bands.entry(line).or_default().extend([node.reached_ms(phase)]);
        }
    }
    bands
}

fn by_purpose(uploads: &[BTreeMap<&str, u64>]) -> Vec<(String, Bytes)> {
    let mut purposes = BTreeMap::new();
    for &purpose in uploads.iter().flat_map(BTreeMap::keys) {
        let bytes = uploads.iter().map(|upload| upload.get(purpose).copied().unwrap_or(0));
        purposes.entry(purpose).or_insert_with(|| bytes.collect::<Bytes>());
    }
    let mut purposes: Vec<_> = purposes.into_iter().map(|(it, bytes)| (it.into(), bytes)).collect();
    purposes.sort_by_key(|(_, bytes)| std::cmp::Reverse(bytes.mean));
    purposes
}

fn drops<'a>(entries: impl Iterator<Item = &'a Entry>) -> BTreeMap<String, u64> {
    let mut totals = BTreeMap::new();
    let traffic = entries.map(|entry| &entry.fact).filter_map(Fact::traffic);
    for (queue, packets) in traffic.flat_map(|traffic| &traffic.drops) {
        *totals.entry(queue.clone()).or_default() += packets;
    }
    totals
}

impl FromIterator<u64> for Bytes {
    fn from_iter<I: IntoIterator<Item = u64>>(amounts: I) -> Self {
        let add = |(count, sum, max): (u64, u64, u64), it| (count + 1, sum + it, max.max(it));
        let (count, sum, max) = amounts.into_iter().fold((0, 0, 0), add);
        Self { mean: sum / count.max(1), max }
    }
}

/// Mean and maximum, in kilobytes.
impl fmt::Display for Bytes {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}/{}", self.mean / 1000, self.max / 1000)
    }
}

/// A compact table for the terminal.
impl fmt::Display for Breakdown {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heading = |group: &str, times: &Spread| {
            format!(
                "{:>16}{:>6}{:>6}{:>6}",
                format!("{} {group} p1", times.total()),
                "p50",
                "p99",
                "max"
            )
        };
        let committee = heading("voters", self.committee_verdicts());
        let honest = heading("honest", self.honest_verdicts());
        writeln!(out, "{:<18}{committee}  {honest}", format!("slot {} (ms)", self.slot))?;
        for (((name, _), committee), honest) in
            MILESTONES.iter().zip(&self.committee).zip(&self.honest)
        {
            let never = match honest.misses() {
                0 => String::new(),
                misses => format!("  never: {} voters, {misses} honest", committee.misses()),
            };
            writeln!(out, "  {name:<16}{}  {}{never}", quantiles(committee), quantiles(honest))?;
        }
        if let Some(waits_ms) = self.waits_of_slowest_ms {
            writeln!(
                out,
                "  slowest 1% of voters waited for: {}",
                list(WAITS.iter().zip(waits_ms))
            )?;
        }
        if let Some((column, times)) = self.slowest_band() {
            let [first, last] = [0, 100].map(|percent| milliseconds(times, percent));
            let custodians = times.total();
            writeln!(
                out,
                "  slowest band: column {column}, {custodians} honest custodians, rebuilt from {first} to {last}"
            )?;
        }
        let upload = list(self.upload.iter().map(|(purpose, bytes)| (purpose, bytes)));
        writeln!(
            out,
            "  node kB, mean/max: down {}, up {} ({upload})",
            self.download, self.upload_total
        )?;
        let builder = self.builder_upload.iter().map(|(purpose, bytes)| (purpose, bytes / 1000));
        writeln!(
            out,
            "  builder kB: {}; packets dropped: {}",
            list(builder),
            list(self.drops.iter())
        )
    }
}

fn milliseconds(times: &Spread, percent: u64) -> String {
    times.percentile(percent).map_or("inf".into(), |time_ms| time_ms.to_string())
}

fn quantiles(times: &Spread) -> String {
    let [p1, p50, p99, max] = [1, 50, 99, 100].map(|percent| milliseconds(times, percent));
    format!("{p1:>16}{p50:>6}{p99:>6}{max:>6}")
}

fn list(items: impl Iterator<Item = (impl fmt::Display, impl fmt::Display)>) -> String {
    let items: Vec<String> = items.map(|(name, value)| format!("{name} {value}")).collect();
    if items.is_empty() { "none".into() } else { items.join(", ") }
}
