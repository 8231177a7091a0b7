//! A machine's *steady clock*, on which all its durations, leases and timers run.
//!
//! A driver speaks in the wall clock's time, because the chain does, and that clock can be set. This
//! is the one place where the two meet. The steady clock is the wall clock without its jumps, so the
//! two agree until the first of those. Inside a machine the wall clock only [places](SteadyClock::place)
//! a slot, and dates what must outlive a restart.
//!
//! Invariant: the steady clock never goes back, whatever a driver gives it.

use std::sync::Arc;

use larkspur_wire::{SlotInfo, Time};

use super::Input;

/// One moment, as both clocks show it: that of the driver's latest reading.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SteadyClock {
    steady: Time,
    wall: Time,
    has_begun: bool,
}

impl SteadyClock {
    /// Takes the driver's reading of the `wall` clock, and the `input` that came with it, if any. If
    /// that clock has been set, it gives what it would otherwise show.
    pub fn read(&mut self, wall: Time, input: Option<&Input>) -> Option<Time> {
        if !std::mem::replace(&mut self.has_begun, true) {
            (self.steady, self.wall) = (wall, wall);
        }
        let unset = match input {
            Some(&Input::ClockSet { from }) => from,
            Some(Input::ClockStepped) => self.wall,
            _ => wall,
        };
        let unset = unset.max(self.wall);
        (self.steady, self.wall) = (self.steady + unset.since(self.wall), wall);
        (unset != wall).then_some(unset)
    }

    /// The steady clock's reading.
    pub fn now(&self) -> Time {
        self.steady
    }

    /// The wall clock's reading.
    pub fn wall(&self) -> Time {
        self.wall
    }

    /// What the steady clock shows when the `wall` clock shows this, unless that is set meanwhile.
    pub fn steady_at(&self, wall: Time) -> Time {
        wall.moved(self.wall, self.steady)
    }

    /// What the wall clock shows when the `steady` clock shows this, unless the former is set meanwhile.
    pub fn wall_at(&self, steady: Time) -> Time {
        steady.moved(self.steady, self.wall)
    }

    /// A slot as the chain has `announced` it, but with its start on the steady clock.
    pub fn place(&self, announced: &Arc<SlotInfo>) -> Arc<SlotInfo> {
        match self.steady_at(announced.start) {
            start if start == announced.start => announced.clone(),
            start => Arc::new(SlotInfo { start, ..SlotInfo::clone(announced) }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_that_has_passed_counts() {
        let mut clock = SteadyClock::default();
        let mut read = |wall, input: Option<Input>| {
            (clock.read(Time(wall), input.as_ref()).map(|it| it.0), clock.now().0)
        };
        assert_eq!(read(1000, Some(Input::ClockStepped)), (None, 1000));
        assert_eq!(read(1010, None), (None, 1010));
        assert_eq!(read(9000, Some(Input::ClockSet { from: Time(1020) })), (Some(1020), 1020));
        assert_eq!(read(9000, Some(Input::ClockStepped)), (None, 1020));
        assert_eq!(read(5, Some(Input::ClockSet { from: Time(9010) })), (Some(9010), 1030));
        assert_eq!(read(500, Some(Input::ClockStepped)), (Some(5), 1030), "by an unknown amount");
        assert_eq!(read(400, None), (Some(500), 1030), "back, and untold");
        assert_eq!(read(410, None), (None, 1040));
        assert_eq!(
            (clock.steady_at(Time(400)), clock.wall_at(Time(1050))),
            (Time(1030), Time(420))
        );
    }
}
