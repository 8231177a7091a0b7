//! The charts that have time along one side, and the deadline across them.

use larkspur_wire::Timing;

use super::svg::{Svg, legend, seconds};
use crate::breakdown::{Breakdown, MILESTONES};
use crate::check::Histogram;
use crate::records::{Phase, millis};

/// The end of every time axis. It leaves a margin past the deadline, where the misses are drawn.
fn axis_ms(timing: Timing) -> i64 {
    millis(timing.deadline()) * 11 / 10
}

/// A place between `from` and `to` for a time, where `None` is never.
fn along(time_ms: Option<i64>, end_ms: i64, from: f64, to: f64) -> f64 {
    from + (to - from) * time_ms.unwrap_or(end_ms).clamp(0, end_ms) as f64 / end_ms as f64
}

fn milestone_class(phase: Option<Phase>) -> Option<&'static str> {
    match phase {
        Some(Phase::Manifest) => Some("c0"),
        Some(Phase::ColumnRebuilt) => Some("c1"),
        Some(Phase::SamplesComplete) => Some("c2"),
        Some(Phase::RollCallPassed) => Some("c3"),
        None => Some("c4"),
        Some(_) => None,
    }
}

/// The share of the nodes that have passed each milestone, as the slot goes by.
pub(super) fn curves(slot: &Breakdown) -> String {
    let (left, right, top, bottom) = (44.0, 1090.0, 26.0, 256.0);
    let (deadline_ms, end_ms) = (millis(slot.timing.deadline()), axis_ms(slot.timing));
    let x = |time_ms| along(Some(time_ms), end_ms, left, right);
    let y = |share: f64| bottom - (bottom - top) * share;
    let mut svg = Svg::new(1100.0, 314.0, "Share of nodes past each milestone over time");
    for percent in [0, 25, 50, 75, 100] {
        let y = y(f64::from(percent) / 100.0);
        svg.line("rule", (left, y), (right, y));
        svg.text("tick end", (left - 8.0, y + 4.0), format_args!("{percent}%"));
    }
    for time_ms in (0..=deadline_ms).step_by(500 * (deadline_ms as usize).div_ceil(10_000)) {
        svg.text(
            "tick middle",
            (x(time_ms), bottom + 18.0),
            format_args!("{} s", time_ms as f64 / 1e3),
        );
    }
    svg.path("late", &format!("M{:.1} {top}H{right}V{bottom}H{0:.1}Z", x(deadline_ms)));

    if let Some(seeded_ms) = slot.seeded_ms {
        svg.line("seeding", (left, bottom + 36.0), (x(seeded_ms), bottom + 36.0));
        svg.text(
            "tick",
            (left, bottom + 54.0),
            format!("the builder seeds until {}", seconds(Some(seeded_ms))),
        );
    }

    let steps = |times: &Histogram| {
        let step = |(time_ms, within)| {
            format!("H{:.1}V{:.1}", x(time_ms), y(within as f64 / times.total() as f64))
        };
        let visible = times.cumulative().take_while(|&(time_ms, _)| time_ms < end_ms);
        format!("M{left} {bottom}{}H{right}", visible.map(step).collect::<String>())
    };
    let committee = slot.committee_verdicts();
    svg.path("area voters", &format!("{}V{bottom}Z", steps(committee)));
    let mut keys = vec![("voters", "committee: durable “available”")];
    for ((name, phase), times) in MILESTONES.iter().zip(&slot.honest) {
        if let Some(class) = milestone_class(*phase) {
            svg.path(&format!("curve {class}"), &steps(times));
            keys.push((class, name));
        }
    }
    svg.path("curve bold voters", &steps(committee));

    svg.line("deadline", (x(deadline_ms), top - 4.0), (x(deadline_ms), bottom));
    svg.text("alarm", (x(deadline_ms) + 6.0, top + 18.0), "deadline");
    if let Some(p99_ms) = committee.percentile(99) {
        svg.dot("marker voters", (x(p99_ms), y(0.99)), 5.0);
        let label = format!("p99 {}", seconds(Some(p99_ms)));
        svg.text("label middle voters", (x(p99_ms), top - 11.0), label);
    }
    svg.finish() + &legend(keys)
}

/// The committee's times in one slot: all that the overview keeps of it.
pub(super) struct Range {
    slot: u64,
    /// Whether the scenario expects "available". If not, a miss is nothing to be alarmed at.
    expected: bool,
    /// The 1st, 50th and 99th percentiles.
    times_ms: [Option<i64>; 3],
}

impl Range {
    pub(super) fn of(slot: &Breakdown, expected: bool) -> Self {
        let times_ms = [1, 50, 99].map(|percent| slot.committee_verdicts().percentile(percent));
        Self { slot: slot.slot, expected, times_ms }
    }
}

/// The committee's times in every slot, side by side.
pub(super) fn overview(slots: &[Range], timing: Timing) -> String {
    let (left, right, top, bottom) = (44.0, 1090.0, 22.0, 196.0);
    let deadline_ms = millis(timing.deadline());
    let y = |time_ms| along(time_ms, axis_ms(timing), bottom, top);
    let mut svg = Svg::new(1100.0, 220.0, "The committee's verdict times in each slot");
    let ticks = (0..deadline_ms).step_by(1000 * (deadline_ms as usize).div_ceil(10_000));
    for time_ms in ticks.chain([deadline_ms]) {
        let (y, is_deadline) = (y(Some(time_ms)), time_ms == deadline_ms);
        svg.line(if is_deadline { "deadline" } else { "rule" }, (left, y), (right, y));
        svg.text("tick end", (left - 8.0, y + 4.0), format_args!("{} s", time_ms as f64 / 1e3));
    }
    let pitch = (right - left) / slots.len() as f64;
    let half = (pitch * 0.35).min(14.0);
    for (index, Range { slot, expected, times_ms: [p1, p50, p99] }) in slots.iter().enumerate() {
        let x = left + pitch * (index as f64 + 0.5);
        let class = match (p99.is_some_and(|ms| ms <= deadline_ms), expected) {
            (true, _) => "voters",
            (false, true) => "missed",
            (false, false) => "c0",
        };
        let bar =
            format!("M{:.2} {:.1}V{:.1}h{:.2}V{1:.1}Z", x - half, y(*p1), y(*p99), 2.0 * half);
        svg.path(&format!("range {class}"), &bar);
        svg.dot(class, (x, y(*p50)), half.clamp(1.0, 4.0));
        if pitch > 44.0 {
            svg.text(&format!("label middle {class}"), (x, y(*p99) - 5.0), seconds(*p99));
        }
        if index % slots.len().div_ceil(24) == 0 {
            svg.text("tick middle", (x, bottom + 18.0), slot);
        }
    }
    svg.finish()
}

/// The percentiles of every milestone, as a table.
pub(super) fn table(slot: &Breakdown) -> String {
    let cells = |times: &Histogram| {
        [50, 99, 100].map(|percent| format!("<td>{}", seconds(times.percentile(percent)))).concat()
    };
    let rows = MILESTONES.iter().zip(&slot.committee).zip(&slot.honest);
    let rows = rows.map(|(((name, _), committee), honest)| {
        format!("<tr><th>{name}{}{}", cells(committee), cells(honest))
    });
    format!(
        r#"<table class="figures"><thead><tr><th><th colspan="3">committee<th colspan="3">all honest
<tr><th>{}<tbody>{}</table>"#,
        "<th>p50<th>p99<th>max".repeat(2),
        rows.collect::<String>()
    )
}
