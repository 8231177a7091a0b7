//! Reading neighbouring parts of a blob in one go.
//!
//! The puts of a slot ask for its segments all at once. One long read fills its custodians' windows,
//! and needs no proof with each datagram, where many short ones each take a thread and a few round trips.

use std::ops::Range;

use async_trait::async_trait;
use larkspur_protocol::Retrieved;
use larkspur_wire::{Decision, HeaderId};
use tokio::sync::OnceCell;

use super::{Custodians, Excerpt, ReadClass, Unread};
use crate::gathering::Gatherings;

/// The most that reads are joined to. A put waits for all of the read that has its bytes.
const RUN_BYTES_MAX: usize = 4 << 20;

/// Some bytes that are read together, with the outcome. A failure is told to the caller who made the read.
type Run = (Range<usize>, OnceCell<Option<Excerpt>>);

/// Custodians that are asked once for the neighbouring bytes that several callers want.
pub struct Joined<C> {
    custodians: C,
    gatherings: Gatherings<(ReadClass, Option<HeaderId>), Range<usize>, Vec<Run>>,
}

impl<C> Joined<C> {
    /// Joins the reads from `custodians`.
    pub fn new(custodians: C) -> Self {
        Self { custodians, gatherings: Gatherings::default() }
    }
}

/// Runs of bytes, such that each of `wanted` is within one.
fn runs_of(mut wanted: Vec<Range<usize>>) -> Vec<Run> {
    wanted.sort_by_key(|bytes| (bytes.start, usize::MAX - bytes.end));
    let mut runs = Vec::<Run>::new();
    for bytes in wanted {
        match runs.last_mut() {
            Some((run, _)) if bytes.end <= run.end => {}
            Some((run, _)) if bytes.start <= run.end && bytes.end - run.start <= RUN_BYTES_MAX => {
                run.end = bytes.end;
            }
            _ => runs.push((bytes, OnceCell::new())),
        }
    }
    runs
}

#[async_trait]
impl<C: Custodians> Custodians for Joined<C> {
    async fn read(
        &self,
        class: ReadClass,
        decision: &Decision,
        bytes: Range<usize>,
    ) -> Result<Retrieved, Unread> {
        self.custodians.read(class, decision, bytes).await
    }

    async fn excerpt(
        &self,
        class: ReadClass,
        decision: &Decision,
        bytes: Range<usize>,
    ) -> Result<Excerpt, Unread> {
        // A get's memory is counted by its own bytes, and a slice would keep all of a run.
        if matches!(class, ReadClass::Get(_)) {
            return self.custodians.excerpt(class, decision, bytes).await;
        }
        let (runs, _) =
            self.gatherings.join((class, decision.header()), bytes.clone(), runs_of).await;
        let run = runs.iter().find(|(run, _)| run.start <= bytes.start && bytes.end <= run.end);
        let (run, outcome) = run.expect("the plan has every item");
        let mut failure = Unread::Shared;
        let read = async {
            let read = self.custodians.excerpt(class, decision, run.clone()).await;
            read.map_err(|error| failure = error).ok()
        };
        let whole = outcome.get_or_init(|| read).await.clone().ok_or(failure)?;
        let [start, end] = [bytes.start, bytes.end].map(|at| whole.bytes.len().min(at - run.start));
        Ok(Excerpt { bytes: whole.bytes.slice(start..end), ..whole })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SEGMENT: usize = 512 << 10;

    #[test]
    fn neighbours_are_joined_up_to_the_limit_and_never_across_a_gap() {
        let segments =
            (0..10).chain([11, 3]).map(|number| number * SEGMENT..(number + 1) * SEGMENT);
        let runs = runs_of(segments.collect()).into_iter();
        let runs = Vec::from_iter(runs.map(|(run, _)| run.start / SEGMENT..run.end / SEGMENT));
        assert_eq!(runs, [0..8, 8..10, 11..12]);
    }

    proptest! {
        #[test]
        fn every_read_is_within_a_run(wanted in prop::collection::vec((0..20_usize, 0..12_usize), 0..20)) {
            let wanted = Vec::from_iter(wanted.iter().map(|(at, length)| at * SEGMENT..(at + length) * SEGMENT));
            let runs = runs_of(wanted.clone());
            for bytes in wanted {
                prop_assert!(runs.iter().any(|(run, _)| run.start <= bytes.start && bytes.end <= run.end));
            }
        }
    }
}
