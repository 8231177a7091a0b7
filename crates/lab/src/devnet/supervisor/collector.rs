//! Empties the journals into the history while a run without an end goes on.
//!
//! A run that has an end is left alone until then, so that nothing disturbs what it measures.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};

use larkspur_wire::Timing;

use crate::devnet::clock::Clock;
use crate::population::LabTime;
use crate::records::History;

pub(super) struct Collector {
    running: Sender<()>,
    thread: JoinHandle<History>,
}

impl Collector {
    pub(super) fn start(
        mut history: History,
        clock: Clock,
        timing: Timing,
        is_endless: bool,
    ) -> Self {
        let (running, ended) = mpsc::channel();
        // Late between a deadline and the next slot, rows are complete and all is quiet.
        let lead = (timing.span() - timing.deadline()) * 3 / 8;
        let wait = move || {
            let next_slot = timing.slot_at(clock.now() + lead) + 1;
            ended.recv_timeout(clock.until(timing.slot_start(next_slot) - lead))
        };
        let collect = move || {
            while is_endless && wait() == Err(RecvTimeoutError::Timeout) {
                if let Err(error) = history.collect() {
                    eprintln!("warning: the journals will grow until the run ends: {error}");
                    break;
                }
            }
            history
        };
        Self { running, thread: thread::spawn(collect) }
    }

    pub(super) fn finish(self) -> History {
        drop(self.running);
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}
