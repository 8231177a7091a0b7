//! Bar charts: where the time went, and where the bytes did.

use super::svg::{bytes, count, escape, legend, seconds};
use crate::breakdown::{Breakdown, WAITS};

const WAIT_CLASSES: [&str; WAITS.len()] = ["c0", "c1", "c2", "c3", "c4"];
/// A narrower part of a bar has no room for its figure, which its tooltip still gives.
const LABELLED_PERCENT_MIN: f64 = 5.0;

/// What the nodes waited for on their way to "available". The track ends at the deadline.
pub(super) fn waits(slot: &Breakdown) -> String {
    let groups = [
        ("All honest nodes", slot.waits_of_honest_ms),
        ("Committee", slot.waits_of_committee_ms),
        ("Slowest 1% of the committee", slot.waits_of_slowest_ms),
    ];
    let bars: String =
        groups.into_iter().filter_map(|(name, waits)| Some(wait_bar(slot, name, waits?))).collect();
    if bars.is_empty() {
        return note("Nobody said “available” in this slot.");
    }
    bars + &legend(WAIT_CLASSES.into_iter().zip(WAITS))
}

fn wait_bar(slot: &Breakdown, group: &str, waits_ms: [i64; WAITS.len()]) -> String {
    let parts = WAIT_CLASSES.into_iter().zip(WAITS).zip(waits_ms.map(|ms| ms as u64));
    let total = seconds(Some(waits_ms.iter().sum()));
    stacked("timed", group, &total, slot.timing.deadline().as_millis() as u64, parts)
}

/// A bar of `parts`, each a class, a name and an amount, on a track that stands for `whole`.
pub(super) fn stacked<'a>(
    class: &str,
    heading: &str,
    figure: &str,
    whole: u64,
    parts: impl Iterator<Item = ((&'a str, &'a str), u64)>,
) -> String {
    let part = |((class, name), amount): ((&str, &str), u64)| {
        let percent = amount as f64 * 100.0 / whole.max(1) as f64;
        let label = if percent < LABELLED_PERCENT_MIN { String::new() } else { count(amount) };
        let style = format!("width:{percent:.2}%");
        format!(r#"<i class="{class}" style="{style}" title="{name}: {amount}">{label}</i>"#)
    };
    let parts: String = parts.map(part).collect();
    format!(r#"<div class="stack {class}"><p>{heading}<b>{figure}</b></p><div>{parts}</div></div>"#)
}

/// What an honest node sent, by purpose.
pub(super) fn node_bytes(slot: &Breakdown) -> String {
    let rows = slot.upload.iter().map(|(purpose, it)| (purpose.as_str(), it.mean, Some(it.max)));
    let (up, down) = (slot.upload_total, slot.download);
    let [sent, most, received] = [up.mean, up.max, down.mean].map(bytes);
    let amounts = format!("sent <b>{sent}</b> (at most {most}) and received <b>{received}</b>");
    note(&format!("An honest node {amounts}.")) + &byte_bars(rows.collect())
}

/// What the builder sent, by purpose, and what the queues dropped.
pub(super) fn builder_bytes(slot: &Breakdown) -> String {
    let rows = slot.builder_upload.iter().map(|(purpose, sent)| (purpose.as_str(), *sent, None));
    let total = bytes(slot.builder_upload.iter().map(|(_, sent)| sent).sum());
    let drops = slot.drops.iter().map(|(queue, &it)| format!("{} {}", words(queue), count(it)));
    let drops = drops.reduce(|list, next| format!("{list}, {next}")).unwrap_or("none".into());
    note(&format!("The builder sent <b>{total}</b>."))
        + &byte_bars(rows.collect())
        + &note(&format!("Packets dropped: {drops}."))
}

pub(super) fn note(html: &str) -> String {
    format!(r#"<p class="note">{html}</p>"#)
}

/// A name from the records, as a reader would write it.
pub(super) fn words(name: &str) -> String {
    escape(&name.replace('_', " "))
}

/// A bar for each purpose and its mean, with a paler one behind it up to the maximum.
fn byte_bars(mut rows: Vec<(&str, u64, Option<u64>)>) -> String {
    rows.sort_by_key(|&(_, mean, _)| std::cmp::Reverse(mean));
    let widest = rows.iter().map(|&(_, mean, max)| max.unwrap_or(mean)).fold(1, u64::max);
    let row = |(purpose, mean, max): (&str, u64, Option<u64>)| {
        let [solid, pale] = [mean, max.unwrap_or(0)].map(|it| it as f64 * 100.0 / widest as f64);
        let pale = format!(r#"<i class="pale" style="width:{pale:.1}%"></i>"#);
        let solid = format!(r#"<i style="width:{solid:.1}%"></i>"#);
        format!("<span>{}</span><div>{pale}{solid}</div><b>{}</b>", words(purpose), bytes(mean))
    };
    format!(r#"<div class="bytes">{}</div>"#, rows.into_iter().map(row).collect::<String>())
}
