//! The custody period under which a folder was last used, so that a longer one does not make the node owe
//! slots that every node has rightly deleted.
//!
//! It is in the name of an empty file, with the time before which slots had expired when the period last
//! changed. A folder without one has only ever had the default period, or comes from a version that noted
//! none. So only what is older than all its bands is taken to have expired.

use std::time::Duration;

use larkspur_protocol::DiskError;
use larkspur_wire::{Time, Timing};

use crate::Folder;
use crate::names::parse_name;

const PREFIX: &str = "period-";

/// Notes that custody lasts for `period` from `now` on, and gives the time before which slots have expired.
///
/// `starts` has the number and the start of each known slot, oldest first.
pub(crate) fn note(
    folder: &dyn Folder,
    period: Duration,
    now: Time,
    starts: &[(u64, Time)],
) -> Result<Time, DiskError> {
    let names = folder.list()?;
    let noted = names.iter().filter_map(|name| parse(name)).max();
    let (until, earlier_s) = noted.unwrap_or((Time::ZERO, Timing::DEFAULT.custody().as_secs()));
    if earlier_s == period.as_secs() {
        return Ok(until);
    }
    let has_custody = names.iter().any(|name| parse_name(name).is_some());
    let until = if has_custody { until.max(now - Duration::from_secs(earlier_s)) } else { until };
    let kept_since = if noted.is_none() { kept_since(&names, starts) } else { None };
    let until = kept_since.map_or(until, |start| until.min(start));
    let name = format!("{PREFIX}{}-{}", period.as_secs(), until.0);
    let named = match names.iter().find(|name| noted.is_some() && parse(name) == noted) {
        Some(old) => folder.rename(old, &name),
        None => folder.create(&name).map(drop),
    };
    if let Err(error) = named.and_then(|()| folder.sync()) {
        tracing::warn!("{name} cannot be written: {error}");
    }
    Ok(until)
}

/// The start of the first known slot that is no older than the oldest band among `names`. Evidence does not
/// count, since it outlives custody.
fn kept_since(names: &[String], starts: &[(u64, Time)]) -> Option<Time> {
    let files = names.iter().filter_map(|name| parse_name(name));
    let (oldest, _) = files.filter(|&(_, kind)| matches!(kind, "rows" | "columns")).min()?;
    starts.iter().find(|&&(slot, _)| slot >= oldest).map(|&(_, start)| start)
}

/// The time and the period's seconds in such a file's `name`.
fn parse(name: &str) -> Option<(Time, u64)> {
    let (period_s, until) = name.strip_prefix(PREFIX)?.split_once('-')?;
    Some((Time(until.parse().ok()?), period_s.parse().ok()?))
}
