//! A machine that a story can look into while the network runs it.

use std::sync::{Arc, Mutex, MutexGuard};

use larkspur_protocol::{Counters, Input, Machine, Output, Work};
use larkspur_wire::Time;

/// One of several handles to a machine.
pub struct Shared<M> {
    machine: Arc<Mutex<M>>,
    /// Its counters as of this handle's last input.
    counters: Counters,
}

impl<M> Shared<M> {
    pub fn new(machine: M) -> Self {
        Self { machine: Arc::new(machine.into()), counters: Counters::default() }
    }

    pub fn lock(&self) -> MutexGuard<'_, M> {
        self.machine.lock().unwrap()
    }
}

impl<M> Clone for Shared<M> {
    fn clone(&self) -> Self {
        Self { machine: self.machine.clone(), counters: self.counters }
    }
}

impl<M: Machine> Machine for Shared<M> {
    fn handle(&mut self, now: Time, input: Input) {
        let mut machine = self.machine.lock().unwrap();
        machine.handle(now, input);
        self.counters = *machine.counters();
    }

    fn poll(&mut self, now: Time) -> Option<Output> {
        self.lock().poll(now)
    }

    fn wake_at(&self) -> Option<Time> {
        self.lock().wake_at()
    }

    fn take_work(&mut self) -> Work {
        self.lock().take_work()
    }

    fn counters(&self) -> &Counters {
        &self.counters
    }
}
