//! A waiting room in which no place can be held.
//!
//! A request is never refused for coming late: when the room is full it replaces one chosen at
//! random. The next to be served is drawn at random too. Arriving early, arriving in bursts or
//! arriving from many addresses therefore gains nothing.
//!
//! Invariant: every choice is made with the node's secret randomness, and none looks at the asker.

use larkspur_grid::Axis;
use larkspur_wire::Time;
use rand::RngExt;

use super::Request;
use crate::endpoint::{Env, Party};
use crate::tuning::serve::REQUEST_LIFE;

/// A request that is waiting, and who made it.
#[derive(Debug)]
pub(super) struct Ticket {
    pub party: Party,
    pub request: Request,
    /// The band that had to be loaded for it when it came.
    pub to_load: Option<Axis>,
    pub since: Time,
}

impl Ticket {
    pub fn band_to_load(&self) -> Option<(u64, Axis)> {
        Some((self.request.slot, self.to_load?))
    }
}

/// A bounded set of tickets, from which the next to be served is drawn at random.
#[derive(Debug)]
pub(super) struct Lottery {
    tickets: Vec<Ticket>,
    tickets_max: usize,
}

impl Lottery {
    pub fn new(tickets_max: usize) -> Self {
        Self { tickets: Vec::new(), tickets_max }
    }

    pub fn is_empty(&self) -> bool {
        self.tickets.is_empty()
    }

    pub fn tickets(&self) -> &[Ticket] {
        &self.tickets
    }

    /// Adds a ticket, and returns the one that had to make room for it, if any.
    pub fn enter(&mut self, env: &mut Env, ticket: Ticket) -> Option<Ticket> {
        if self.tickets.len() < self.tickets_max {
            self.tickets.push(ticket);
            return None;
        }
        let place = env.rng.random_range(0..self.tickets.len());
        Some(std::mem::replace(&mut self.tickets[place], ticket))
    }

    /// Draws a ticket that its asker is still waiting on, with odds in proportion to `weight`.
    pub fn draw(&mut self, env: &mut Env, weight: fn(&Request) -> usize) -> Option<Ticket> {
        self.tickets.retain(|ticket| env.now().since(ticket.since) < REQUEST_LIFE);
        let weights = || self.tickets.iter().map(|ticket| weight(&ticket.request));
        let mut lot = env.rng.random_range(0..weights().sum::<usize>().max(1));
        let place = weights().position(|weight| {
            let is_drawn = lot < weight;
            lot = lot.saturating_sub(weight);
            is_drawn
        })?;
        Some(self.tickets.swap_remove(place))
    }

    /// Takes out the tickets for which `is_chosen` holds.
    pub fn withdraw(&mut self, is_chosen: impl Fn(&Ticket) -> bool) -> Vec<Ticket> {
        self.tickets.extract_if(.., |ticket| is_chosen(ticket)).collect()
    }
}
