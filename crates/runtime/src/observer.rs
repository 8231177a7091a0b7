//! How the rest of a process sees what its machine takes in and gives out.

use larkspur_protocol::{Counters, Input, Output};
use larkspur_wire::Time;

/// Watches a machine from its own thread. It must not block.
pub trait Observer {
    /// The machine is about to take in `input`.
    fn input(&mut self, _now: Time, _input: &Input) {}

    /// The runtime is about to act on `output`. A datagram's tag may still be blank.
    fn output(&mut self, _now: Time, _output: &Output) {}

    /// The machine has nothing more to do for now. This comes at least once a second.
    fn rest(&mut self, _now: Time, _counters: &Counters) {}
}

impl Observer for () {}

impl<O: Observer> Observer for Option<O> {
    fn input(&mut self, now: Time, input: &Input) {
        self.iter_mut().for_each(|observer| observer.input(now, input));
    }

    fn output(&mut self, now: Time, output: &Output) {
        self.iter_mut().for_each(|observer| observer.output(now, output));
    }

    fn rest(&mut self, now: Time, counters: &Counters) {
        self.iter_mut().for_each(|observer| observer.rest(now, counters));
    }
}

impl<A: Observer, B: Observer> Observer for (A, B) {
    fn input(&mut self, now: Time, input: &Input) {
        self.0.input(now, input);
        self.1.input(now, input);
    }

    fn output(&mut self, now: Time, output: &Output) {
        self.0.output(now, output);
        self.1.output(now, output);
    }

    fn rest(&mut self, now: Time, counters: &Counters) {
        self.0.rest(now, counters);
        self.1.rest(now, counters);
    }
}
