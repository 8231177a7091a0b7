//! Equivocation: two honest builders publish two blobs for one slot, each to half of the nodes.
//!
//! The twin starts `delay_ms` after the first header is signed. With a delay of a second or more,
//! some nodes have decided before there is any second header to see.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::{
    Builder, Computed, Env, Event, EventKind, Input, Job, Output, Party, Role,
};
use larkspur_wire::{Message, SlotInfo, Time};

use super::strategy::BuilderStrategy;
use crate::population::Population;
use crate::rng::mix;

/// The result of one of the twin's jobs.
struct ForTwin(Computed);

pub(super) struct Equivocation {
    twin: Builder,
    slot: u64,
    /// Decides which half a node is in.
    salt: u64,
    delay: Duration,
    /// The twin's blob until it is published, and when that will be.
    blob: Option<Bytes>,
    publish_at: Option<Time>,
    twin_has_the_turn: bool,
}

impl Equivocation {
    pub fn new(env: &mut Env, population: &Population, info: &Arc<SlotInfo>) -> Self {
        let mut twin = Builder::new();
        twin.handle(env, Input::Slot(info.clone()));
        Self {
            twin,
            slot: info.slot,
            salt: population.rng("halves", info.slot).bits(),
            delay: Duration::from_millis(population.scenario().builder_plan(info.slot).delay_ms),
            blob: None,
            publish_at: None,
            twin_has_the_turn: false,
        }
    }

    fn sees_twin(&self, party: Party) -> bool {
        matches!(party, Party::Peer(peer) if mix(self.salt ^ u64::from(peer.0)) & 1 == 1)
    }

    /// Lets the twin act, and marks the jobs that it starts as its own.
    fn as_twin<T>(&mut self, env: &mut Env, act: impl FnOnce(&mut Builder, &mut Env) -> T) -> T {
        let earlier = env.outputs_mut().len();
        let outcome = act(&mut self.twin, env);
        for output in env.outputs_mut().split_off(earlier) {
            env.outputs_mut().push_back(match output {
                Output::Compute(job) => Output::Compute(Job::new(job.work, || ForTwin(job.run()))),
                other => other,
            });
        }
        outcome
    }

    fn next_of(
        &mut self,
        env: &mut Env,
        honest: &mut Builder,
        twin: bool,
    ) -> Option<(Party, Message)> {
        loop {
            let (to, message) = match twin {
                true => self.as_twin(env, Builder::next_message)?,
                false => honest.next_message(env)?,
            };
            if self.sees_twin(to) == twin {
                return Some((to, message));
            }
        }
    }
}

impl BuilderStrategy for Equivocation {
    fn publish(&mut self, env: &mut Env, honest: &mut Builder, slot: u64, blob: Bytes) {
        self.blob = Some(blob.iter().map(|byte| !byte).collect());
        honest.publish(env, slot, blob, None);
    }

    fn computed(&mut self, env: &mut Env, honest: &mut Builder, result: Computed) {
        match result.take() {
            Ok(ForTwin(result)) => {
                self.as_twin(env, |twin, env| twin.handle(env, Input::Computed(result)));
            }
            Err(result) => honest.handle(env, Input::Computed(result)),
        }
        let is_header =
            |it: &Output| matches!(it, Output::Event(Event { kind: EventKind::Published(_), .. }));
        if self.blob.is_some() && env.outputs_mut().iter().any(is_header) {
            self.publish_at.get_or_insert(env.now() + self.delay);
        }
    }

    fn receive(&mut self, env: &mut Env, honest: &mut Builder, from: Party, message: Message) {
        if self.sees_twin(from) { &mut self.twin } else { honest }.receive(env, from, message);
    }

    fn next_message(&mut self, env: &mut Env, honest: &mut Builder) -> Option<(Party, Message)> {
        self.twin_has_the_turn ^= true;
        let turn = self.twin_has_the_turn;
        self.next_of(env, honest, turn).or_else(|| self.next_of(env, honest, !turn))
    }

    fn tick(&mut self, env: &mut Env) {
        let is_due = self.publish_at.take_if(|at| *at <= env.now()).is_some();
        let (slot, blob) = (self.slot, self.blob.take_if(|_| is_due));
        self.as_twin(env, |twin, env| {
            blob.into_iter().for_each(|blob| twin.publish(env, slot, blob, None));
            twin.tick(env);
        });
    }

    fn wake_at(&self) -> Option<Time> {
        Time::earliest([self.publish_at, self.twin.wake_at()])
    }
}
