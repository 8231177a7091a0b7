//! A [`Breakdown`] as a compact table for the terminal.

use std::fmt::{self, Display, Formatter};

use super::{Breakdown, Bytes, MILESTONES, WAITS};
use crate::check::{Histogram, Outcomes};

impl Display for Breakdown {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        self.write_milestones(out)?;
        self.write_grounds(out)?;
        self.write_reads(out)?;
        self.write_slowest(out)?;
        self.write_bytes(out)
    }
}

impl Breakdown {
    fn write_milestones(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let heading = |group: &str, times: &Histogram| {
            columns([&format!("{} {group} p1", times.total()), "p50", "p90", "p99", "max"])
        };
        let committee = heading("voters", self.committee_verdicts());
        let honest = heading("honest", self.honest_verdicts());
        writeln!(out, "{:<18}{committee}{honest}", format!("slot {} (ms)", self.slot))?;

        let groups = self.committee.iter().zip(&self.honest);
        for ((name, _), (committee, honest)) in MILESTONES.iter().zip(groups) {
            write!(out, "  {name:<16}{}{}", percentiles(committee), percentiles(honest))?;
            if honest.misses() > 0 {
                write!(out, "  never: {} voters, {} honest", committee.misses(), honest.misses())?;
            }
            writeln!(out)?;
        }
        Ok(())
    }

    fn write_grounds(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let (times, grounds) = (&self.confirmations, &self.grounds);
        if times.total() > 0 {
            let (total, never) = (times.total(), times.misses());
            let name = "confirmed";
            writeln!(
                out,
                "  {name:<16}{}  over {total} without a count; never: {never}",
                percentiles(times)
            )?;
        }
        let told = |outcomes: Outcomes| {
            list(Outcomes::NAMES.into_iter().zip(outcomes.counts()).filter(|&(_, count)| count > 0))
        };
        if self.by_victimhood[1].counts() != [0; 4] {
            let [rest, victims] = self.by_victimhood.map(told);
            writeln!(out, "  victims: {victims}; the rest: {rest}")?;
        }
        let [voters, others] = [grounds.committee, grounds.others].map(told);
        writeln!(out, "  all honest voters: {voters}; others: {others}")?;
        let steady = self.committee_verdicts().total();
        match grounds.committee.counts().iter().sum::<u64>().saturating_sub(steady) {
            0 => Ok(()),
            touched => writeln!(
                out,
                "  {touched} of those voters were down or touched by a fault, and count in no percentile or share"
            ),
        }
    }

    fn write_reads(&self, out: &mut Formatter<'_>) -> fmt::Result {
        self.reads.iter().try_for_each(|(length, times)| {
            let name = format!("read {} KiB", length.div_ceil(1024));
            writeln!(out, "  {name:<16}{}  over {} reads", percentiles(times), times.total())
        })
    }

    fn write_slowest(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let groups = [
            ("the mean voter", self.waits_of_committee_ms),
            ("the slowest 1% of voters", self.waits_of_slowest_ms),
        ];
        for (group, waits_ms) in groups {
            if let Some(waits_ms) = waits_ms {
                writeln!(out, "  {group} waited for: {}", list(WAITS.iter().zip(waits_ms)))?;
            }
        }
        let median = |times: &Histogram| times.percentile(50).unwrap_or(i64::MAX);
        if let Some((column, times)) = self.columns.iter().max_by_key(|(_, times)| median(times)) {
            let [first, median, last] = [0, 50, 100].map(|it| milliseconds(times.percentile(it)));
            write!(out, "  the slowest band, at column {column} ({} honest): ", times.total())?;
            writeln!(out, "rebuilt first at {first}, median {median}, last {last}")?;
        }
        Ok(())
    }

    fn write_bytes(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let (down, up) = (self.download, self.upload_total);
        let purposes = list(self.upload.iter().map(|(purpose, bytes)| (purpose, bytes)));
        writeln!(out, "  a node's kB, mean/max: down {down}, up {up} ({purposes})")?;

        for (who, census) in
            [("voter", &self.sent_by_kind.committee), ("other", &self.sent_by_kind.others)]
        {
            let kinds =
                census.before_deadline.iter().map(|(kind, it)| (kind, it.datagrams.round()));
            writeln!(
                out,
                "  datagrams by the deadline, per {who}: {}",
                list(kinds.filter(|it| it.1 > 0.0))
            )?;
        }

        let [committed, seeded] = [self.committed_ms, self.seeded_ms].map(milliseconds);
        let sent = list(self.builder_upload.iter().map(|(purpose, sent)| (purpose, sent / 1000)));
        writeln!(
            out,
            "  the builder: committed at {committed}, seeded until {seeded}; kB: {sent}"
        )?;
        writeln!(out, "  packets dropped: {}", list(self.drops.iter()))
    }
}

/// Mean and maximum, in kilobytes.
impl Display for Bytes {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        write!(out, "{}/{}", self.mean / 1000, self.max / 1000)
    }
}

fn milliseconds(time_ms: Option<i64>) -> String {
    time_ms.map_or("inf".into(), |time_ms| time_ms.to_string())
}

fn percentiles(times: &Histogram) -> String {
    columns([1, 50, 90, 99, 100].map(|percent| milliseconds(times.percentile(percent))))
}

fn columns([p1, p50, p90, p99, max]: [impl Display; 5]) -> String {
    format!("{p1:>16}{p50:>6}{p90:>6}{p99:>6}{max:>6}")
}

fn list(items: impl Iterator<Item = (impl Display, impl Display)>) -> String {
    let items: Vec<String> = items.map(|(name, value)| format!("{name} {value}")).collect();
    if items.is_empty() { "none".into() } else { items.join(", ") }
}
