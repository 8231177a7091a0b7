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

use larkspur_protocol::{Builder, Computed, Env, Input, Job, Output, Party, Role};
use larkspur_wire::{Message, SlotInfo, Time};

pub use self::pooled_strands::PooledStrands;
pub(super) use self::reserve::withheld_columns;
use self::strategy::BuilderStrategy;
use crate::population::Population;
use crate::scenario::{BuilderBehaviour, Tactic};

struct Honest;

impl BuilderStrategy for Honest {}

/// One slot of a malicious builder, with an honest builder of its own, so that slots can overlap.
struct Turn {
    info: Arc<SlotInfo>,
    honest: Builder,
    strategy: Box<dyn BuilderStrategy>,
}

/// The result of a job, and the slot whose turn has started it.
struct ForTurn(u64, Computed);

impl Turn {
    /// Lets the strategy `act`, and marks the jobs that it starts as this turn's.
    fn play<T>(
        &mut self,
        env: &mut Env,
        act: impl FnOnce(&mut dyn BuilderStrategy, &mut Env, &mut Builder) -> T,
    ) -> T {
        let (earlier, slot) = (env.outputs_mut().len(), self.info.slot);
        let outcome = act(&mut *self.strategy, env, &mut self.honest);
        for output in env.outputs_mut().split_off(earlier) {
            env.outputs_mut().push_back(match output {
                Output::Compute(job) => {
                    Output::Compute(Job::new(job.work, move || ForTurn(slot, job.run())))
                }
                other => other,
            });
        }
        outcome
    }
}

/// The role of a builder in a scenario with `[[builder]]` entries.
pub(super) struct MaliciousBuilder {
    population: Arc<Population>,
    /// The latest slot announced, and before it those that had yet to reach their deadline by then.
    turns: Vec<Turn>,
}

impl MaliciousBuilder {
    pub fn new(population: &Arc<Population>) -> Self {
        Self { population: population.clone(), turns: Vec::new() }
    }

    fn turn(&mut self, slot: u64) -> Option<&mut Turn> {
        self.turns.iter_mut().find(|turn| turn.info.slot == slot)
    }

    /// Begins the turn of the slot of `info`, whose honest builder gets the chain's `input`.
    fn announced(&mut self, env: &mut Env, info: &Arc<SlotInfo>, input: Input) {
        if self.turns.last().is_some_and(|latest| latest.info.slot >= info.slot) {
            return;
        }
        self.turns.retain(|turn| turn.info.deadline() > info.start - info.timing.notice());
        let (population, plan) =
            (&self.population, self.population.scenario().builder_plan(info.slot));
        let strategy: Box<dyn BuilderStrategy> = match plan.behaviour {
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
        let mut honest = Builder::new();
        honest.handle(env, input);
        self.turns.push(Turn { info: info.clone(), honest, strategy });
    }
}

impl Role for MaliciousBuilder {
    fn receive(&mut self, env: &mut Env, from: Party, message: Message) {
        let named = self.turns.iter().position(|turn| Some(turn.info.slot) == message.slot());
        if let Some(place) = named.or(self.turns.len().checked_sub(1)) {
            let turn = &mut self.turns[place];
            turn.play(env, |strategy, env, honest| strategy.receive(env, honest, from, message));
        }
    }

    fn handle(&mut self, env: &mut Env, input: Input) {
        match input {
            Input::Slot(info) => self.announced(env, &info, Input::Slot(info.clone())),
            Input::Joined(slots) => {
                for info in &slots[slots.len().saturating_sub(env.timing().slots_open())..] {
                    self.announced(env, info, Input::Joined(vec![info.clone()]));
                }
            }
            // It has no turn if the chain has not told it of this slot in time.
            Input::Blob { slot, bytes } => {
                if let Some(turn) = self.turn(slot) {
                    turn.play(env, |strategy, env, honest| {
                        strategy.publish(env, honest, slot, bytes)
                    });
                }
            }
            Input::Computed(result) => {
                if let Ok(ForTurn(slot, result)) = result.take()
                    && let Some(turn) = self.turn(slot)
                {
                    turn.play(env, |strategy, env, honest| strategy.computed(env, honest, result));
                }
            }
            input => self.turns.last_mut().map_or((), |turn| turn.honest.handle(env, input)),
        }
    }

    fn tick(&mut self, env: &mut Env) {
        for turn in &mut self.turns {
            turn.play(env, |strategy, env, honest| {
                strategy.tick(env);
                honest.tick(env);
            });
        }
    }

    fn wake_at(&self) -> Option<Time> {
        Time::earliest(
            self.turns.iter().flat_map(|it| [it.strategy.wake_at(), it.honest.wake_at()]),
        )
    }

    fn next_message(&mut self, env: &mut Env) -> Option<(Party, Message)> {
        let next = |turn: &mut Turn| turn.play(env, |it, env, honest| it.next_message(env, honest));
        self.turns.iter_mut().find_map(next)
    }
}
