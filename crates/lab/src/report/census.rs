//! The committee beside the other nodes: what their verdicts rest on, and what they send.

use std::collections::BTreeMap;

use super::bars::{note, stacked, words};
use super::svg::{bytes, count, legend, seconds};
use crate::breakdown::Breakdown;
use crate::check::{ByGroup, Census, Outcomes};
use crate::records::Sent;

const OUTCOME_CLASSES: [&str; Outcomes::NAMES.len()] = ["c2", "c1", "missed", "c0"];

/// What one node sent of one kind of message, before the deadline and after it.
type Row = [Sent<f64>; 2];

fn named<T>(groups: &ByGroup<T>) -> [(&'static str, &T); 2] {
    [("Committee", &groups.committee), ("Other nodes", &groups.others)]
}

/// How many nodes passed on each ground, and how soon members without a count had the blob.
pub(super) fn grounds(slot: &Breakdown) -> String {
    let keys = || OUTCOME_CLASSES.into_iter().zip(Outcomes::NAMES);
    let bars = named(&slot.grounds).map(|(group, outcomes)| {
        let (counts, confirmed) = (outcomes.counts(), count(outcomes.confirmed));
        let total = counts.iter().sum();
        let figure = format!("{confirmed} of {} have the whole blob", count(total));
        stacked("", group, &figure, total, keys().zip(counts))
    });
    let times = &slot.confirmations;
    let confirmations = (times.total() > 0).then(|| {
        let [median, p99] = [50, 99].map(|percent| seconds(times.percentile(percent)));
        let (total, never) = (count(times.total()), count(times.misses()));
        note(&format!(
            "The {total} steady members without a count confirmed after <b>{median}</b> \
             (p99 <b>{p99}</b>), and {never} never did."
        ))
    });
    let (bars, confirmations) = (bars.concat(), confirmations.unwrap_or_default());
    format!(r#"<div class="pair">{bars}</div>{confirmations}{}"#, legend(keys()))
}

/// The datagrams and bytes of each kind of message. Both groups are drawn to one scale.
pub(super) fn kinds(slot: &Breakdown) -> String {
    let groups = named(&slot.sent_by_kind).map(|(group, census)| (group, rows(census)));
    let all = || groups.iter().flat_map(|(_, rows)| rows).map(|(_, row)| row);
    let most = |amount: fn(&Sent<f64>) -> f64| {
        all().map(|row| row.iter().map(amount).sum()).fold(1.0, f64::max)
    };
    let (datagrams_max, bytes_max) = (most(|it| it.datagrams), most(|it| it.bytes));
    let tables = groups.each_ref().map(|(group, rows)| {
        let row = |(kind, row): &(&str, Row)| {
            let datagrams = bar(row.map(|it| it.datagrams), datagrams_max, count);
            format!("<span>{}</span>{datagrams}", words(kind))
                + &bar(row.map(|it| it.bytes), bytes_max, bytes)
        };
        let early = || rows.iter().map(|(_, [before, _])| before);
        let datagrams = count(early().map(|it| it.datagrams).sum::<f64>() as u64);
        let bytes = bytes(early().map(|it| it.bytes).sum::<f64>() as u64);
        let rows: String = rows.iter().map(row).collect();
        format!(
            r#"<div class="bytes kinds"><h3>{group}</h3><h3>{datagrams} datagrams by the deadline</h3>
<h3>{bytes} by the deadline</h3>{rows}</div>"#
        )
    });
    let keys = legend([("voters", "before the deadline"), ("after", "after it")]);
    format!(r#"<div class="pair">{}</div>{keys}"#, tables.concat())
}

/// The kinds of which a node sent at least half a datagram, the most frequent first.
fn rows(census: &Census) -> Vec<(&str, Row)> {
    let mut rows = BTreeMap::<&str, Row>::new();
    for (part, kinds) in [&census.before_deadline, &census.after_deadline].into_iter().enumerate() {
        kinds.iter().for_each(|(kind, &sent)| rows.entry(kind).or_default()[part] = sent);
    }
    let total = |[before, after]: &Row| (before.datagrams + after.datagrams).round() as u64;
    let mut rows: Vec<_> = rows.into_iter().filter(|(_, row)| total(row) > 0).collect();
    rows.sort_by_key(|(_, row)| std::cmp::Reverse(total(row)));
    rows
}

/// A bar of what came before the deadline, a paler one for the whole slot, and the whole's figure.
fn bar([before, after]: [f64; 2], widest: f64, figure: fn(u64) -> String) -> String {
    let part = |class, amount: f64| {
        format!(r#"<i class="{class}" style="width:{:.1}%"></i>"#, amount * 100.0 / widest)
    };
    let (whole, early) = (part("after", before + after), part("voters", before));
    format!("<div>{whole}{early}</div><b>{}</b>", figure((before + after).round() as u64))
}
