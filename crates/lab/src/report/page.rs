//! The page around the charts.

use larkspur_grid::CELL_BYTES;

use super::svg::{count, escape, seconds};
use super::{bars, census, grid, times};
use crate::breakdown::Breakdown;
use crate::check::{Check, Finding, Judgement, Summary};
use crate::records::{Mode, Setup};

pub(super) fn render(
    setup: &Setup,
    judgement: &Judgement,
    overview: &[times::Range],
    slots: &[Breakdown],
) -> String {
    let (title, facts) = (escape(&setup.scenario), facts(setup, overview.len()));
    let outcome = match judgement.findings.failed().len() {
        0 => r##"<a class="badge pass" href="#checks">✓ every check passes</a>"##.into(),
        failed => {
            format!(r##"<a class="badge fail" href="#checks">✕ failed checks: {failed}</a>"##)
        }
    };
    let warning = |text: &String| format!(r#"<p class="warning">{}</p>"#, escape(text));
    let warnings: String = judgement.warnings.iter().map(warning).collect();
    let tiles = tiles(&judgement.summary);
    let tab = |slot: &Breakdown| format!(r##"<a href="#slot-{0}">{0}</a>"##, slot.slot);
    let tabs: String = slots.iter().map(tab).collect();
    let panels: String = slots.iter().map(|slot| panel(slot, setup.grid)).collect();
    let overview = card(
        "Slot by slot",
        "The committee's “available”, from p1 to p99. The dot is the median.",
        &times::overview(overview, setup.timing),
    );
    let checks: String = judgement.findings.iter().map(check).collect();
    let checks = card("Checks", "Judged from the records alone.", &format!("<ul>{checks}</ul>"));
    let (style, script) = (include_str!("style.css"), include_str!("tabs.js"));
    format!(
        r#"<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<title>{title} · Larkspur</title><link rel="icon" href="data:,"><style>{style}</style>
<main><header><div><h1><small>Larkspur</small>{title}</h1><p>{facts}</p></div>{outcome}</header>
{warnings}<div class="tiles">{tiles}</div><nav><span>Slot</span>{tabs}</nav>{panels}
{overview}<div id="checks">{checks}</div></main><script>{script}</script></html>
"#
    )
}

fn facts(setup: &Setup, slots: usize) -> String {
    let mode = match (setup.mode, setup.hosts) {
        (Mode::Sim, _) => "Simulated".into(),
        (Mode::Devnet, 1) => "Real processes on one host".into(),
        (Mode::Devnet, hosts) => format!("Real processes on {hosts} hosts"),
    };
    let Setup { grid, seed, .. } = setup;
    let (nodes, world) = (count(setup.nodes), world(&setup.world));
    let square_bytes = (*grid as usize / 2).pow(2) * CELL_BYTES;
    let bytes = setup.blob_bytes.map_or(square_bytes, |bytes| bytes as usize);
    let height = bytes.div_ceil(square_bytes) * *grid as usize;
    let blob = match bytes {
        bytes @ ..0x10_0000 => format!("{} KiB", bytes >> 10),
        bytes => format!("{} MiB", bytes >> 20),
    };
    format!(
        "<b>{mode}</b> · {nodes} nodes · {height} × {grid} cells · blobs of up to {blob} · \
         {slots} slots · seed {seed} · {world}"
    )
}

/// The page gets passed around, so it gives a world's folder without the path to it.
fn world(name: &str) -> String {
    match name.trim_end_matches('/').rsplit_once('/') {
        Some((_, folder)) => format!("latencies from {}/", escape(folder)),
        None => format!("world: {}", escape(name)),
    }
}

fn tiles(summary: &Summary) -> String {
    let tile = |name: &str, figure: String, note: String| {
        format!("<div><span>{name}</span><b>{figure}</b><span>{note}</span></div>")
    };
    let percent = |share: Option<f64>| {
        share.map_or("–".into(), |share| format!("{}%", (share * 1e4 + 1e-9).floor() / 100.0))
    };
    let time = |time_ms| summary.committee_on_time.map_or("–".into(), |_| seconds(time_ms));
    let median = |time_ms| format!("median {}", time(time_ms));
    [
        tile("Committee p99", time(summary.committee_p99_ms), median(summary.committee_p50_ms)),
        tile(
            "Committee on time",
            percent(summary.committee_on_time),
            format!("all honest nodes {}", percent(summary.honest_on_time)),
        ),
        tile("All honest p99", time(summary.honest_p99_ms), median(summary.honest_p50_ms)),
        tile(
            "False “available”",
            count(summary.false_available),
            "honest nodes that were fooled".into(),
        ),
    ]
    .concat()
}

fn card(heading: &str, note: &str, body: &str) -> String {
    format!(r#"<section><h2>{heading}<small>{note}</small></h2>{body}</section>"#)
}

fn panel(slot: &Breakdown, side: u32) -> String {
    let (honest, voters) = (slot.honest_verdicts().total(), slot.committee_verdicts().total());
    let who = format!(
        "Thin lines are all {} steady honest nodes; {} of them vote.",
        count(honest),
        count(voters)
    );
    let curves = card("Verdicts against the deadline", &who, &times::curves(slot));
    let grid = card(
        "The grid filling up",
        "A stripe darkens as its honest custodians get it.",
        &grid::snapshots(slot, side),
    );
    let waits =
        card("Where the time went", "Mean ms. The track ends at the deadline.", &bars::waits(slot));
    let table = card("Milestones", "Since the slot's start.", &times::table(slot));
    let node = card("Bytes by purpose", "Mean, and in pale the most.", &bars::node_bytes(slot));
    let builder =
        card("The builder's bytes", "With IP and UDP headers.", &bars::builder_bytes(slot));
    let grounds = card(
        "What the verdicts rest on",
        "All honest nodes, steady or not.",
        &census::grounds(slot),
    );
    let kinds = card(
        "What a node sends, by kind of message",
        "Mean over the steady honest nodes, with IP and UDP headers.",
        &census::kinds(slot),
    );
    format!(
        r#"<div id="slot-{}" class="slot">{curves}{grounds}{grid}<div class="pair">{waits}{table}</div>
{kinds}<div class="pair">{node}{builder}</div></div>"#,
        slot.slot
    )
}

fn check((check, finding): (Check, &Finding)) -> String {
    let (name, claim, cases) = (check.name(), check.claim(), count(finding.cases));
    let (class, tally) = match finding.offences {
        0 => ("pass", format!("{cases} cases")),
        offences => ("fail", format!("{} of {cases} cases fail", count(offences))),
    };
    let offence = |offence: &String| format!("<samp>{}</samp>", escape(offence));
    let offences: String = finding.first_offences.iter().map(offence).collect();
    format!(r#"<li class="{class}"><code>{name}</code><em>{tally}</em><p>{claim}</p>{offences}"#)
}
