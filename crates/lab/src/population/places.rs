//! Where everybody is, what link they have, and which nodes a placement takes.

use std::cmp::Reverse;
use std::time::Duration;

use super::{Population, Who, stakes};
use crate::rng::{SeededRng, apportion};
use crate::scenario::{Latency, Placement, Scenario, ScenarioError, Stake};
use crate::world::World;

#[derive(Debug)]
pub(super) struct Places {
    /// Each node's city.
    cities: Vec<u16>,
    /// Each node's place in `links.classes`.
    classes: Vec<u16>,
    /// Each builder's city.
    builders: Vec<u16>,
    /// The builder for each entry of `links.builder_city`.
    turns: Vec<u32>,
}

impl Places {
    pub(super) fn new(scenario: &Scenario, world: &World) -> Result<Self, ScenarioError> {
        let deck = |weights: &[f64]| -> Vec<u16> {
            let counts = apportion(scenario.network.nodes, weights).into_iter().enumerate();
            counts.flat_map(|(index, count)| std::iter::repeat_n(index as u16, count)).collect()
        };
        let deal = |purpose, weights: &[f64]| {
            SeededRng::new(scenario.seed, purpose, 0).choose(deck(weights), usize::MAX)
        };
        let by_stake =
            |deck: Vec<u16>| stakes::ranks(scenario).into_iter().map(|rank| deck[rank]).collect();
        let shares: Vec<f64> = scenario.links.classes.iter().map(|class| class.share).collect();
        let mut places = Self {
            cities: deal("cities", &city_weights(scenario, world)?),
            classes: match scenario.links.classes_by_stake {
                true => by_stake(deck(&shares)),
                false => deal("classes", &shares),
            },
            builders: Vec::new(),
            turns: Vec::new(),
        };
        for name in &scenario.links.builder_city {
            places.add_turn(world.find(name).ok_or_else(|| ScenarioError::Invalid {
                key: "links.builder_city".into(),
                rule: format!("name a city of the world ({}), not \"{name}\"", world.name()),
            })? as u16);
        }
        Ok(places)
    }

    fn add_turn(&mut self, city: u16) {
        let builder = self.builders.iter().position(|&other| other == city).unwrap_or_else(|| {
            self.builders.push(city);
            self.builders.len() - 1
        });
        self.turns.push(builder as u32);
    }

    /// Gives the next newcomer the link of the node that it replaces.
    pub(super) fn pass_class_on(&mut self, leaver: u32) {
        self.classes.push(self.classes[leaver as usize]);
    }

    pub(super) fn class(&self, node: u32) -> usize {
        self.classes[node as usize % self.classes.len()].into()
    }
}

/// The world's weights, stretched so that each region has the share that the scenario asks for.
fn city_weights(scenario: &Scenario, world: &World) -> Result<Vec<f64>, ScenarioError> {
    let mut weights: Vec<f64> = world.cities().iter().map(|city| city.weight).collect();
    let shares = &scenario.links.regions;
    if shares.is_empty() {
        return Ok(weights);
    }
    let total = |region| -> f64 {
        world.cities().iter().filter(|city| city.region == region).map(|city| city.weight).sum()
    };
    if let Some((region, _)) = shares.iter().find(|&(&at, &share)| share > 0.0 && total(at) == 0.0)
    {
        let rule =
            format!("give {region} no share: the world ({}) has no nodes there", world.name());
        return Err(ScenarioError::Invalid { key: "links.regions".into(), rule });
    }
    for (weight, city) in
        weights.iter_mut().zip(world.cities()).filter(|(weight, _)| **weight > 0.0)
    {
        *weight *= shares.get(&city.region).unwrap_or(&0.0) / total(city.region);
    }
    Ok(weights)
}

impl Population {
    /// How many builders there are.
    pub fn builders(&self) -> u32 {
        self.places.builders.len() as u32
    }

    /// The builder of `slot`.
    pub fn builder_of(&self, slot: u64) -> u32 {
        self.places.turns[(slot % self.places.turns.len() as u64) as usize]
    }

    /// The city of `who`, as an index into the world's.
    pub fn city(&self, who: Who) -> usize {
        let cities = &self.places.cities;
        usize::from(match who {
            Who::Builder(builder) => self.places.builders[builder as usize],
            // The nodes' cities are shuffled, so going round them places others alike.
            Who::Node(number) | Who::Reader(number) => cities[number as usize % cities.len()],
        })
    }

    /// How long a packet takes from one city to another, before jitter and queues.
    pub fn one_way(&self, from: usize, to: usize) -> Duration {
        match self.scenario.links.latency {
            Latency::World => self.world.one_way(from, to),
            Latency::RoundTrip(round_trip) => round_trip / 2,
        }
    }

    /// Takes `share` of the stake out of `candidates`, or as many as the placement holds.
    pub(super) fn place(
        &self,
        mut candidates: Vec<u32>,
        placement: Placement,
        share: f64,
        slot: u64,
        rng: &mut SeededRng,
    ) -> Vec<u32> {
        let count = (share * f64::from(self.nodes())).round() as usize;
        let city = |node| self.city(Who::Node(node));
        match placement {
            // The timeline of faults, which says who the victims are, has left only those.
            Placement::Random | Placement::Victims => {}
            Placement::Region(region) => {
                candidates.retain(|&node| self.world.cities()[city(node)].region == region);
            }
            Placement::Committee => {
                let committee = self.committee(slot);
                candidates.retain(|node| committee.binary_search(node).is_ok());
            }
            Placement::NearestBuilder => {
                let builder = self.city(Who::Builder(self.builder_of(0)));
                candidates = rng.choose(candidates, usize::MAX);
                candidates.sort_by_cached_key(|&node| self.one_way(builder, city(node)));
            }
            Placement::Richest => candidates.sort_by_key(|&node| Reverse(self.stake(node))),
            Placement::Poorest => candidates.sort_by_key(|&node| self.stake(node)),
        }
        let is_ordered = matches!(
            placement,
            Placement::NearestBuilder | Placement::Richest | Placement::Poorest
        );
        if self.scenario.network.stake == Stake::Equal {
            candidates.truncate(if is_ordered { count } else { usize::MAX });
            return rng.choose(candidates, count);
        }
        self.take_stake(
            if is_ordered { candidates } else { rng.choose(candidates, usize::MAX) },
            share,
        )
    }
}
