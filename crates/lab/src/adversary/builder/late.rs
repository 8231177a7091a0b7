//! Builders that start late, or never.

use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::{Builder, Env, Party, Role};
use larkspur_wire::{Message, SlotInfo, Time};

use super::strategy::BuilderStrategy;
use crate::scenario::BuilderPlan;

/// A builder that holds its blob back until `delay_ms`.
pub(super) struct Late {
    start: Time,
    until: Option<Time>,
}

impl Late {
    pub fn new(info: &SlotInfo, plan: &BuilderPlan) -> Self {
        Self { start: info.start, until: Some(info.start + Duration::from_millis(plan.delay_ms)) }
    }
}

impl BuilderStrategy for Late {
    fn next_message(&mut self, env: &mut Env, honest: &mut Builder) -> Option<(Party, Message)> {
        let is_idle = self.until.is_some_and(|until| (self.start..until).contains(&env.now()));
        if is_idle { None } else { honest.next_message(env) }
    }

    fn tick(&mut self, env: &mut Env) {
        self.until.take_if(|until| *until <= env.now());
    }

    fn wake_at(&self) -> Option<Time> {
        self.until
    }
}

/// A builder that neither answers a greeting nor publishes.
pub(super) struct Absent;

impl BuilderStrategy for Absent {
    fn publish(&mut self, _: &mut Env, _: &mut Builder, _: u64, _: Bytes) {}

    fn receive(&mut self, _: &mut Env, _: &mut Builder, _: Party, _: Message) {}
}
