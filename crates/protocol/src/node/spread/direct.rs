//! The three parts that a node has in a slot whose blob may go [straight](crate::route), and their timer.

use larkspur_wire::{Time, seeding};

use super::intake::Intake;
use super::room::Reporter;
use super::straight::{Class, Straight};
use crate::endpoint::Env;
use crate::node::context::{Addressed, SlotContext};
use crate::node::timers::Timer;
use crate::route::Route;
use crate::tuning::spread::SOCKET_BACKLOG;
use crate::tuning::straight::READING_PAUSE;

/// This node as a distributor and as a custodian, without relays.
pub(super) struct Direct {
    pub route: Route,
    pub sender: Straight,
    pub intake: Intake,
    pub reporter: Reporter,
    /// Until when it sends no bulk, because its own pieces wait in the socket.
    reads_until: Option<Time>,
}

impl Direct {
    /// The parts for `slot`, unless all its blobs go through relays.
    pub fn new(env: &mut Env, slot: &SlotContext) -> Option<Self> {
        let route = slot.route?;
        let (sender, intake) = (Straight::new(env, slot, route), Intake::new(env, slot));
        let new = Self { route, sender, intake, reporter: Reporter::default(), reads_until: None };
        new.set_timer(slot);
        Some(new)
    }

    /// Does what is due. This node has had seeds of so many strands `taken`.
    pub fn tick(&mut self, env: &mut Env, slot: &SlotContext, taken: usize) {
        self.intake.tick(env, slot);
        self.sender.release(env);
        self.reads_until.take_if(|until| *until <= env.now());
        let set = &slot.info.validators;
        // A node that has heard too few may have been cut off, and must not speak for the rest.
        let rests = || {
            let sated = self.sender.all_sated().filter(|_| self.intake.is_sated());
            let stake = sated.map(|peers| set.stake_of(peers.chain([env.me().validator])));
            stake.is_some_and(|stake| is_quorum(stake, env, slot))
        };
        self.reporter.tick(env, slot, &self.sender, (taken, rests));
        self.set_timer(slot);
    }

    /// Notes that a new piece has verified. If that had long waited in the socket, the thread is the
    /// limit, and reading goes first. So distributors slow down together before sockets overflow. Only a
    /// piece that this node needs has that effect, and so not junk.
    pub fn piece_is_read(&mut self, env: &Env, slot: &SlotContext) {
        let downlink = env.downlink();
        let is_late = downlink.read_at().since(downlink.arrived_at()) >= SOCKET_BACKLOG;
        let until = is_late.then(|| env.now() + READING_PAUSE);
        if std::mem::replace(&mut self.reads_until, until).is_none() && is_late {
            self.set_timer(slot);
        }
    }

    /// Whether this node must read its pieces before it sends any bulk.
    pub fn reads_first(&self) -> bool {
        self.reads_until.is_some()
    }

    /// The next word for the builder or for a distributor.
    pub fn next_control(&mut self, now: Time, slot: &SlotContext) -> Option<Addressed> {
        self.reporter.next_message(slot).or_else(|| self.intake.next_message(now))
    }

    /// The next page or piece, if its class is no lower than `lowest`.
    pub fn next_chunk(
        &mut self,
        env: &Env,
        slot: &SlotContext,
        lowest: Class,
    ) -> Option<Addressed> {
        let paced_until = self.sender.wake_at();
        let next = self.sender.next_message(env, lowest);
        if self.sender.wake_at() != paced_until {
            self.set_timer(slot);
        }
        next
    }

    pub fn set_timer(&self, slot: &SlotContext) {
        let times = [
            self.intake.wake_at(slot),
            self.reporter.wake_at(slot),
            self.sender.wake_at(),
            self.reads_until,
        ];
        slot.timers.set(Timer::Straight, Time::earliest(times));
    }
}

fn is_quorum(stake: u64, env: &Env, slot: &SlotContext) -> bool {
    stake as f64
        >= seeding::honest_share(&env.network()) * slot.info.validators.total_stake() as f64
}
