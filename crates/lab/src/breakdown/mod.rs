//! Where a slot's time and bytes went. This steers the work on speed, and judges nothing.

mod text;

use std::collections::BTreeMap;

use larkspur_wire::Timing;

use crate::check::{ByGroup, Census, Histogram, Node, Outcomes, Slot};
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
    /// The chain's timing.
    pub timing: Timing,
    /// When the committee passed each of the [`MILESTONES`].
    pub committee: [Histogram; MILESTONES.len()],
    /// When all steady honest nodes passed each of the [`MILESTONES`].
    pub honest: [Histogram; MILESTONES.len()],
    /// How long all nodes that said "available" spent on each of the [`WAITS`], on average.
    pub waits_of_honest_ms: Option<[i64; WAITS.len()]>,
    /// How long the committee spent on each of the [`WAITS`], on average.
    pub waits_of_committee_ms: Option<[i64; WAITS.len()]>,
    /// How long the committee's slowest 1% spent on each of the [`WAITS`], on average.
    pub waits_of_slowest_ms: Option<[i64; WAITS.len()]>,
    /// What all honest nodes decided, steady or not, and on which grounds.
    pub grounds: ByGroup<Outcomes>,
    /// The same for those that are no victims of the builder, and for those that are.
    pub by_victimhood: [Outcomes; 2],
    /// When the members whose count did not pass had the whole blob.
    pub confirmations: Histogram,
    /// What a node sent of each kind of message, on average.
    pub sent_by_kind: ByGroup<Census>,
    /// When each column band's custodians had rebuilt it, by the band's first column.
    pub columns: BTreeMap<u32, Histogram>,
    /// When each row band's custodians had it on disk, by the band's first row.
    pub rows: BTreeMap<u32, Histogram>,
    /// What a node sent for each purpose, the costliest first.
    pub upload: Vec<(String, Bytes)>,
    /// What a node sent in all.
    pub upload_total: Bytes,
    /// What a node received.
    pub download: Bytes,
    /// When the builder had committed to its grid.
    pub committed_ms: Option<i64>,
    /// When the builder stopped seeding.
    pub seeded_ms: Option<i64>,
    /// What the builder sent, by purpose.
    pub builder_upload: Vec<(String, u64)>,
    /// Packets dropped at honest nodes and the builder, by queue.
    pub drops: BTreeMap<String, u64>,
    /// How long reads of this slot's blob took, by their length in bytes.
    pub reads: BTreeMap<u64, Histogram>,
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
        let (mut grounds, mut sent) =
            (ByGroup::<Outcomes>::default(), ByGroup::<Census>::default());
        grounds.add(slot);
        sent.add(slot);
        let mut by_victimhood = [Outcomes::default(); 2];
        slot.honest().for_each(|node| by_victimhood[usize::from(node.standing.victim)].add(node));
        Self {
            slot: slot.number,
            timing: slot.timing,
            grounds,
            by_victimhood,
            confirmations: slot.uncounted().map(Node::confirmed_ms).collect(),
            sent_by_kind: sent.per_node(),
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
            committed_ms: slot.builder_reached_ms(Phase::Committed),
            seeded_ms: slot.builder_reached_ms(Phase::Seeded),
            builder_upload: builder_upload.map(|(name, bytes)| (name.to_owned(), bytes)).collect(),
            drops: drops(honest.iter().flat_map(|node| &node.entries).chain(slot.builder())),
            reads: reads(&slot.others),
        }
    }

    /// When the committee's "available" verdicts became durable.
    pub fn committee_verdicts(&self) -> &Histogram {
        &self.committee[verdict_index()]
    }

    /// When the "available" verdicts of all honest nodes became durable.
    pub fn honest_verdicts(&self) -> &Histogram {
        &self.honest[verdict_index()]
    }
}

fn verdict_index() -> usize {
    MILESTONES.iter().take_while(|(_, phase)| phase.is_some()).count()
}

fn available_ms(node: &Node) -> Option<i64> {
    node.durable().filter(|(verdict, _)| verdict.is_available()).map(|(_, at_ms)| at_ms)
}

fn milestones(nodes: &[&Node]) -> [Histogram; MILESTONES.len()] {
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

fn by_band(nodes: &[&Node], band: fn((u32, u32)) -> u32, phase: Phase) -> BTreeMap<u32, Histogram> {
    let mut bands = BTreeMap::<u32, Histogram>::new();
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

fn reads(entries: &[Entry]) -> BTreeMap<u64, Histogram> {
    let mut by_length = BTreeMap::<u64, Histogram>::new();
    for entry in entries {
        if let Fact::Read(read) = &entry.fact {
            let took_ms = read.got.is_ok().then_some(read.took_us / 1000);
            by_length.entry(read.length).or_default().extend([took_ms]);
        }
    }
    by_length
}

impl FromIterator<u64> for Bytes {
    fn from_iter<I: IntoIterator<Item = u64>>(amounts: I) -> Self {
        let add = |(count, sum, max): (u64, u64, u64), it| (count + 1, sum + it, max.max(it));
        let (count, sum, max) = amounts.into_iter().fold((0, 0, 0), add);
        Self { mean: sum / count.max(1), max }
    }
}
