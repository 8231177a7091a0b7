//! The grid filling up, as a row of snapshots.
//!
//! Each snapshot is the grid itself, with a stripe for each band. A stripe darkens with the share
//! of the band's honest custodians that hold it, so a band that lags stands out as a pale line.

use std::collections::BTreeMap;

use super::svg::{Svg, legend, seconds};
use crate::breakdown::Breakdown;
use crate::check::Histogram;
use crate::records::micros;

/// How many shades a stripe can have. Stripes of one shade share a path, to keep the page small.
const SHADES: u64 = 5;

pub(super) fn snapshots(slot: &Breakdown, side: u32) -> String {
    let figures: String = moments(slot).into_iter().map(|at| snapshot(slot, side, at)).collect();
    let keys = legend([("c1", "column band rebuilt"), ("voters", "row band on disk")]);
    format!(r#"<div class="snapshots">{figures}</div>{keys}"#)
}

/// Moments that catch the columns, and then the rows, while they are filling.
fn moments(slot: &Breakdown) -> Vec<i64> {
    let during = |bands: &BTreeMap<u32, Histogram>, percents: &[u64], otherwise_us: i64| {
        let mut times = Histogram::default();
        for band in bands.values() {
            let mut before = 0;
            for (time_ms, within) in band.cumulative() {
                times.extend((before..within).map(|_| Some(time_ms)));
                before = within;
            }
        }
        let moment = |&percent: &u64| times.percentile(percent).unwrap_or(otherwise_us / 1000);
        percents.iter().map(moment).collect::<Vec<_>>()
    };
    let columns = during(&slot.columns, &[3, 20, 50, 80, 100], micros(slot.timing.deadline()));
    let mut moments =
        [columns, during(&slot.rows, &[15, 50, 100], micros(slot.timing.span()))].concat();
    moments.sort_unstable();
    moments.dedup();
    moments
}

fn snapshot(slot: &Breakdown, side: u32, at_ms: i64) -> String {
    let mut svg = Svg::new(side.into(), side.into(), "Bands held by honest custodians");
    let column = |first, width| format!("M{first} 0h{width}V{side}H{first}Z");
    let row = |first, width| format!("M0 {first}v{width}H{side}V{first}Z");
    let columns = stripes(&mut svg, "c1", &slot.columns, side, at_ms, column);
    let rows = stripes(&mut svg, "voters", &slot.rows, side, at_ms, row);
    let held = if rows > 0 { format!("rows {rows}%") } else { format!("columns {columns}%") };
    format!(
        "<figure>{}<figcaption><b>{}</b>{held}</figcaption></figure>",
        svg.finish(),
        seconds(Some(at_ms))
    )
}

/// Draws `bands`, and returns the percentage of their custodians that hold them.
fn stripes(
    svg: &mut Svg,
    class: &str,
    bands: &BTreeMap<u32, Histogram>,
    side: u32,
    at_ms: i64,
    outline: impl Fn(u32, u32) -> String,
) -> u64 {
    // Bands are a power of two wide and start at multiples of that, which gives their width away.
    let width = 1 << bands.keys().fold(side, |bits, first| bits | first).trailing_zeros().min(31);
    let mut paths = BTreeMap::<u64, String>::new();
    let (mut holders, mut custodians) = (0, 0);
    for (&first, times) in bands {
        let by_then = times.cumulative().take_while(|&(time_ms, _)| time_ms <= at_ms);
        let held = by_then.last().map_or(0, |(_, within)| within);
        *paths.entry((held * SHADES).div_ceil(times.total())).or_default() +=
            &outline(first, width);
        holders += held;
        custodians += times.total();
    }
    for (shade, steps) in paths.range(1..) {
        svg.path(&format!("shade{shade} {class}"), steps);
    }
    holders * 100 / custodians.max(1)
}
