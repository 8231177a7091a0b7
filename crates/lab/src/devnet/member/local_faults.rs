//! The faults that a member's own process applies: those of its link and its disk, and those that
//! wait for its vote. Its supervisor applies the rest.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Signal, getpid, kill_process};

use super::disk::FullSpans;
use super::{MemberConfig, Notice};
use crate::devnet::clock::Clock;
use crate::devnet::shaper::Tap;
use crate::population::{Population, Strike, Who};
use crate::scenario::{Fault, FaultKind, Trigger};

pub(super) struct LocalFaults {
    population: Arc<Population>,
    /// The node's number, unless none of the scenario's faults is one that a member applies itself.
    node: Option<u32>,
    clock: Clock,
    tap: Rc<RefCell<Tap>>,
    full: FullSpans,
    /// How many of the node's strikes have been looked at.
    seen: usize,
    /// When to look for more.
    next_look: Duration,
    armed: Vec<Strike>,
    spent: Vec<u64>,
}

impl LocalFaults {
    pub(super) fn new(
        population: Arc<Population>,
        config: &MemberConfig,
        clock: Clock,
        tap: Rc<RefCell<Tap>>,
        full: FullSpans,
    ) -> Self {
        let is_own = |fault: &Fault| fault.on == Trigger::Vote || !fault.kind.stops_node();
        let node = match config.who {
            Who::Node(node) if population.scenario().fault.iter().any(is_own) => Some(node),
            _ => None,
        };
        let (armed, spent, next_look) = (Vec::new(), config.spent.clone(), Duration::ZERO);
        let mut local_faults =
            Self { population, node, clock, tap, full, seen: 0, next_look, armed, spent };
        local_faults.look_ahead();
        local_faults
    }

    /// Gets ready for the strikes of the next slots. Call it at least once a slot.
    pub(super) fn look_ahead(&mut self) {
        let Some(node) = self.node else { return };
        let now = self.clock.now();
        if now < self.next_look {
            return;
        }
        self.next_look = now + self.population.timing().slot();
        for strike in self
            .population
            .strikes_on(node, now + 3 * self.population.timing().slot())
            .into_iter()
            .skip(self.seen)
        {
            self.seen += 1;
            match strike.armed_until {
                None => self.impair(&strike, strike.at),
                Some(_) if self.spent.contains(&strike.draw) => {}
                Some(_) => self.armed.push(strike),
            }
        }
    }

    /// Takes the strikes that a vote sets off now.
    pub(super) fn take_armed(&mut self) -> Vec<Strike> {
        let now = self.clock.now();
        self.armed.retain(|strike| strike.armed_until >= Some(now));
        self.armed.extract_if(.., |strike| strike.at <= now).collect()
    }

    /// Lets `strikes` begin. If one of them cuts the power, this does not return.
    pub(super) fn suffer(&mut self, strikes: &[Strike]) {
        let began = self.clock.now();
        for strike in strikes {
            self.impair(strike, began);
            Notice::Struck { node: strike.node, draw: strike.draw, began }.send();
        }
        if strikes.iter().any(|strike| strike.fault.kind.cuts_power()) {
            kill_process(getpid(), Signal::KILL).expect("a process may always kill itself");
        }
    }

    fn impair(&self, strike: &Strike, began: Duration) {
        self.tap.borrow_mut().link.impair(strike, began);
        if strike.fault.kind == FaultKind::DiskFull {
            self.full.add(began..began + strike.fault.lasts.0);
        }
    }
}
