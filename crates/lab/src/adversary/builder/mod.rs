//! A malicious builder: an honest one, with a [`BuilderStrategy`] for each slot that the scenario names.

mod band_sender;
mod best_bands;
mod decoy;
mod equivocate;
mod forge;
mod late;
mod pooled_strands;
mod reserve;
mod strategy;
mod whole_blob;
mod withhold;

use std::sync::Arc;

use larkspur_protocol::{Builder, Env, Input, Party, Role};
use larkspur_wire::{Message, SlotInfo, Time};

pub use self::pooled_strands::PooledStrands;
pub(super) use self::reserve::withheld_columns;
use self::strategy::BuilderStrategy;
use crate::population::Population;
use crate::scenario::{BuilderBehaviour, Tactic};

struct Honest;

impl BuilderStrategy for Honest {}

/// The role of a builder in a scenario with `[[builder]]` entries.
pub(super) struct MaliciousBuilder {
    population: Arc<Population>,
    honest: Builder,
    /// The strategy for the latest slot announced. The slot before has reached its deadline by
    /// then.
    strategy: Box<dyn BuilderStrategy>,
    /// The number of the latest slot announced.
    latest: Option<u64>,
}

impl MaliciousBuilder {
    pub fn new(population: &Arc<Population>, honest: Builder) -> Self {
        Self { population: population.clone(), honest, strategy: Box::new(Honest), latest: None }
    }

    fn announced(&mut self, env: &mut Env, info: &Arc<SlotInfo>) {
        if self.latest >= Some(info.slot) {
            return;
        }
        self.latest = Some(info.slot);
        let (population, plan) =
            (&self.population, self.population.scenario().builder_plan(info.slot));
        self.strategy = match plan.behaviour {
            BuilderBehaviour::Honest => Box::new(Honest),
            BuilderBehaviour::Late => Box::new(late::Late::new(info, plan)),
            BuilderBehaviour::Absent => Box::new(late::Absent),
            BuilderBehaviour::Equivocate => {
                Box::new(equivocate::Equivocation::new(env, population, info))
            }
            BuilderBehaviour::Victims if plan.tactic == Tactic::Decoy => {
                Box::new(decoy::Decoy::new(population, info))
            }
            BuilderBehaviour::Victims if plan.tactic == Tactic::WholeBlob => {
                Box::new(whole_blob::WholeBlob::new(population, info))
            }
            BuilderBehaviour::Withhold
            | BuilderBehaviour::Victims
            | BuilderBehaviour::BadEncoding => {
                Box::new(withhold::Withholding::new(population, info))
            }
        };
    }
}

impl Role for MaliciousBuilder {
    fn receive(&mut self, env: &mut Env, from: Party, message: Message) {
        self.strategy.receive(env, &mut self.honest, from, message);
    }

    fn handle(&mut self, env: &mut Env, input: Input) {
        match &input {
            Input::Slot(info) => self.announced(env, info),
            Input::Joined(slots) => slots.last().into_iter().for_each(|it| self.announced(env, it)),
            _ => {}
        }
        match input {
            // The chain has not told it of this slot in time.
            Input::Blob { slot, .. } if self.latest != Some(slot) => {}
            Input::Blob { slot, bytes } => {
                self.strategy.publish(env, &mut self.honest, slot, bytes)
            }
            Input::Computed(result) => self.strategy.computed(env, &mut self.honest, result),
            input => self.honest.handle(env, input),
        }
    }

    fn tick(&mut self, env: &mut Env) {
        self.strategy.tick(env);
        self.honest.tick(env);
    }

    fn wake_at(&self) -> Option<Time> {
        Time::earliest([self.strategy.wake_at(), self.honest.wake_at()])
    }

    fn next_message(&mut self, env: &mut Env) -> Option<(Party, Message)> {
        self.strategy.next_message(env, &mut self.honest)
    }
}
