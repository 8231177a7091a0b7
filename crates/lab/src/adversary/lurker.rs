//! `lurk`: prove one's address to everybody at the same moment, with answers waiting for that.
//!
//! A node keeps a few answers for a validator whose address is not proven. Lurkers are known only
//! to the committee. They ask every other honest node for the pages of the slot before, and answer
//! its hello at `from_ms`. If those answers then went first, no "yes" would leave.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_protocol::tuning::endpoint::PARKED_MAX;
use larkspur_protocol::{
    Counters, Endpoint, Env, Input, Machine, Output, Party, Role, Setup, Work,
};
use larkspur_wire::{Message, Time, Validator};

use crate::population::Population;
use crate::scenario::Group;

/// A lurker's machine, which reads nothing until it is time to echo.
pub(super) struct Lurker {
    endpoint: Endpoint<Asker>,
    group: Group,
    echo_at: Option<Time>,
    /// The latest datagram from each address.
    unread: BTreeMap<SocketAddr, Input>,
}

/// Spreads one request to each honest node over the time before a slot starts.
struct Asker {
    population: Arc<Population>,
    plan: Vec<(Time, Validator, u64)>,
    acted_at: Time,
}

impl Lurker {
    pub fn new(setup: Setup, population: &Arc<Population>, group: &Group) -> Self {
        let asker = Asker { population: population.clone(), plan: Vec::new(), acted_at: Time(0) };
        let endpoint = Endpoint::new(setup, asker);
        Self { endpoint, group: group.clone(), echo_at: None, unread: BTreeMap::new() }
    }
}

impl Machine for Lurker {
    fn handle(&mut self, now: Time, input: Input) {
        match &input {
            Input::Datagram { from, .. } => _ = self.unread.insert(*from, input),
            Input::Slot(info) if !self.group.misbehaves_in(info.slot) => {}
            Input::Slot(info) => {
                self.echo_at = Some(info.start + Duration::from_millis(self.group.from_ms));
                self.endpoint.handle(now, input);
            }
            _ => self.endpoint.handle(now, input),
        }
    }

    fn poll(&mut self, now: Time) -> Option<Output> {
        if self.echo_at.take_if(|at| *at <= now).is_some() {
            let unread = std::mem::take(&mut self.unread);
            unread.into_values().for_each(|input| self.endpoint.handle(now, input));
        }
        self.endpoint.poll(now)
    }

    fn wake_at(&self) -> Option<Time> {
        Time::earliest([self.echo_at, self.endpoint.wake_at()])
    }

    fn take_work(&mut self) -> Work {
        self.endpoint.take_work()
    }

    fn counters(&self) -> &Counters {
        self.endpoint.counters()
    }
}

impl Role for Asker {
    fn receive(&mut self, _: &mut Env, _: Party, _: Message) {}

    fn handle(&mut self, env: &mut Env, input: Input) {
        let Input::Slot(info) = input else { return };
        let mut rng = self.population.rng("lurk", env.me().validator.0.into());
        let targets = self.population.honest_nodes().map(Validator);
        let ask = |peer| {
            let at = info.start - info.timing.notice().mul_f64(0.9 * rng.unit());
            (at, peer, info.slot.saturating_sub(1))
        };
        self.plan = targets.filter(|&peer| !info.in_committee(peer)).map(ask).collect();
        self.plan.sort_unstable_by(|a, b| b.cmp(a));
    }

    fn tick(&mut self, env: &mut Env) {
        self.acted_at = env.now();
    }

    fn wake_at(&self) -> Option<Time> {
        self.plan.last().map(|&(at, ..)| at).filter(|&at| at > self.acted_at)
    }

    fn next_message(&mut self, env: &mut Env) -> Option<(Party, Message)> {
        let (_, peer, slot) = self.plan.pop_if(|(at, ..)| *at <= env.now())?;
        Some((Party::Peer(peer), Message::FetchPages { slot, first: 0, count: PARKED_MAX as u16 }))
    }
}
