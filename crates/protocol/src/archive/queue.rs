//! The orders of one class of askers: they take turns, and share one rate.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::order::Order;
use super::shelf::Shelf;
use crate::tuning::archive::{ClassBudget, ORDER_LIFE, ORDERS_PER_PARTY_MAX, RESUME_DATAGRAMS};
use crate::wire::Message;
use crate::{Dropped, Env, Party, Time};

/// A pair of cells with its proof, on the link. Budgets count every answer as one of these.
const DATAGRAM_BITS: f64 = 8.0 * 1350.0;

#[derive(Debug)]
pub(super) struct Queue {
    budget: ClassBudget,
    /// Datagrams sent beyond the rate, which wears off with time, and when that was worked out.
    debt: (f64, Time),
    /// Each party's orders, with the time after which nobody is waiting for them.
    orders: FxHashMap<Party, VecDeque<(Order, Time)>>,
    turns: VecDeque<Party>,
    /// When to go on, if the rate has run out.
    pub resume_at: Option<Time>,
}

impl Queue {
    pub fn new(budget: ClassBudget) -> Self {
        let (orders, turns) = Default::default();
        Self { budget, debt: (0.0, Time::default()), orders, turns, resume_at: None }
    }

    pub fn push(&mut self, now: Time, party: Party, order: Order) -> Result<(), Dropped> {
        if !self.orders.contains_key(&party) {
            if self.turns.len() >= self.budget.parties_max {
                return Err(Dropped::QueueFull);
            }
            self.turns.push_back(party);
        }
        let orders = self.orders.entry(party).or_default();
        if orders.len() >= ORDERS_PER_PARTY_MAX {
            return Err(Dropped::OverBudget);
        }
        orders.push_back((order, now + ORDER_LIFE));
        Ok(())
    }

    /// Charges the class for other work, as if it were so many datagrams, unless it is in arrears.
    pub fn charge(&mut self, env: &Env, datagrams: u16) -> bool {
        let can_pay = self.credit(env) > 0.0;
        self.debt.0 += if can_pay { datagrams.into() } else { 0.0 };
        can_pay
    }

    pub fn next_answer(&mut self, env: &mut Env, shelf: &mut Shelf) -> Option<(Party, Message)> {
        if self.turns.is_empty() || self.resume_at.is_some() {
            return None;
        }
        let credit = self.credit(env);
        if credit <= 0.0 {
            let wait_s = (RESUME_DATAGRAMS - credit) / self.datagrams_per_s(env);
            self.resume_at = Some(env.now + Duration::from_secs_f64(wait_s.max(1e-3)));
            return None;
        }
        while let Some(party) = self.turns.pop_front() {
            let orders = self.orders.get_mut(&party).expect("a party has a turn for its orders");
            let answer = first_answer(orders, env, shelf);
            if orders.is_empty() {
                self.orders.remove(&party);
            } else {
                self.turns.push_back(party);
            }
            if let Some(answer) = answer {
                self.debt.0 += 1.0;
                return Some((party, answer));
            }
        }
        None
    }

    /// How many datagrams the class may be sent at once.
    fn credit(&mut self, env: &Env) -> f64 {
        let repaid = env.now.since(self.debt.1).as_secs_f64() * self.datagrams_per_s(env);
        self.debt = ((self.debt.0 - repaid).max(0.0), env.now);
        self.budget.burst_datagrams - self.debt.0
    }

    fn datagrams_per_s(&self, env: &Env) -> f64 {
        (self.budget.uplink_share * env.link.up_bits_per_s as f64 / DATAGRAM_BITS).max(1.0)
    }
}

/// Takes a datagram from the first order that still has one, and drops the orders that do not.
fn first_answer(
    orders: &mut VecDeque<(Order, Time)>,
    env: &mut Env,
    shelf: &mut Shelf,
) -> Option<Message> {
    loop {
        let (order, stale_at) = orders.front_mut()?;
        let answer = if env.now < *stale_at { order.next_answer(env, shelf) } else { None };
        if answer.is_none() || order.remaining.is_empty() {
            orders.pop_front();
        }
        if answer.is_some() {
            return answer;
        }
    }
}
