//! The faults that are in force on one link, and what they come to at each moment.

use std::ops::Range;
use std::time::Duration;

use crate::population::Strike;
use crate::rng::SeededRng;
use crate::scenario::{Fault, FaultKind};

/// How long a fault is remembered after its end. A link is told of faults up to three slots ahead,
/// and its two directions keep their own order of time.
const KEPT: Duration = Duration::from_secs(60);

/// The recent, present and coming faults of one link. Usually there are none.
#[derive(Debug, Default)]
pub(super) struct Impairments(Vec<Impairment>);

#[derive(Debug)]
pub(super) struct Impairment {
    fault: Fault,
    /// The draw that chose the node, which names its side of a partition.
    draw: u64,
    /// When it is in force. For a crowd, this starts at the packet that comes next.
    during: Range<Duration>,
}

/// What partitions and degradations do to every packet at one moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Effect {
    /// What the link's rates are multiplied by.
    pub(super) rate: f64,
    loss: f64,
    /// The link's side of any partitions.
    pub(super) side: u64,
}

impl Effect {
    pub(super) fn loses(&self, rng: &mut SeededRng) -> bool {
        self.loss > 0.0 && rng.chance(self.loss)
    }
}

impl Impairments {
    /// Adds the fault of `strike`, which is set off at `began`.
    pub(super) fn add(&mut self, strike: &Strike, began: Duration) {
        self.0.retain(|it| began < it.during.end + KEPT);
        let (fault, from) = (strike.fault, began + strike.lag);
        self.0.push(Impairment { fault, draw: strike.draw, during: from..from + fault.lasts.0 });
    }

    /// The faults of one `kind` that are in force at `now`.
    pub(super) fn in_force(
        &self,
        kind: FaultKind,
        now: Duration,
    ) -> impl Iterator<Item = &Impairment> {
        self.0.iter().filter(move |it| it.fault.kind == kind && it.during.contains(&now))
    }

    pub(super) fn effect(&self, now: Duration) -> Effect {
        let degrading = || self.in_force(FaultKind::Degrade, now).map(|it| &it.fault);
        Effect {
            rate: degrading().map(|fault| fault.rate).product(),
            loss: degrading().map(|fault| fault.loss).sum(),
            side: self.in_force(FaultKind::Partition, now).fold(0, |side, it| side ^ it.draw),
        }
    }

    /// The first moment from `now` on at which the link is not stalled.
    pub(super) fn resumes_at(&self, mut now: Duration) -> Duration {
        while let Some(stall) = self.in_force(FaultKind::Stall, now).next() {
            now = stall.during.end;
        }
        now
    }

    /// The delay and the loss that detours add at `now` to a packet from another region.
    pub(super) fn detour(&self, now: Duration, is_colluders: bool) -> (Duration, f64) {
        let detours = self.in_force(FaultKind::Detour, now).map(|it| &it.fault);
        let taken = detours.filter(|fault| !(fault.spares_colluders && is_colluders));
        taken.fold((Duration::ZERO, 0.0), |(delay, loss), it| (delay + it.delay.0, loss + it.loss))
    }

    /// The first packet that a crowd sends before `now`: which crowd's, when, and that crowd's load.
    pub(super) fn next_of_crowds(&self, now: Duration) -> Option<(usize, Duration, f64)> {
        let crowds = self.0.iter().enumerate().filter(|(_, it)| it.fault.kind == FaultKind::Crowd);
        let due = crowds.filter(|(_, it)| it.during.start < it.during.end.min(now));
        due.map(|(crowd, it)| (crowd, it.during.start, it.fault.load)).min_by_key(|it| it.1)
    }

    /// Has the next packet of `crowd` come at `next`.
    pub(super) fn advance_crowd(&mut self, crowd: usize, next: Duration) {
        self.0[crowd].during.start = next;
    }
}
