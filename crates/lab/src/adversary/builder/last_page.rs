//! A builder that makes good disks look slow, so that members give up early in a later slot.
//!
//! It keeps back one page of the manifest, which arrives just before the slot is over. Its
//! recipients are then still syncing their columns. Real colluders would bring that page to every
//! node. Here the builder sends it alone, so it picks those who will vote two slots later.

use std::sync::Arc;
use std::time::Duration;

use larkspur_grid::pages_needed;
use larkspur_protocol::{Builder, Env, Party, Role};
use larkspur_wire::{GRACE_PERIOD, Hop, Message, Page, SlotInfo, Time, Validator};

use super::{BuilderStrategy, Parting};
use crate::population::{Population, Who};

/// How long before the slot is over the page would arrive, were there no jitter.
const LEAD: Duration = Duration::from_millis(12);

pub(super) struct LastPage {
    population: Arc<Population>,
    info: Arc<SlotInfo>,
    page: Option<Page>,
}

impl LastPage {
    pub fn new(population: &Arc<Population>, info: &Arc<SlotInfo>) -> Self {
        Self { population: population.clone(), info: info.clone(), page: None }
    }
}

impl BuilderStrategy for LastPage {
    fn next_message(&mut self, env: &mut Env, honest: &mut Builder) -> Option<(Party, Message)> {
        loop {
            match honest.next_message(env)? {
                (_, Message::Page(page))
                    if usize::from(page.index()) + 1 >= pages_needed(env.network().side) =>
                {
                    self.page = Some(page.with_hop(Hop::ToMate));
                }
                other => return Some(other),
            }
        }
    }

    fn parting(&self) -> Parting {
        let (population, slot) = (&self.population, self.info.slot);
        let home = population.city(Who::Builder(population.builder_of(slot)));
        let arrives: Time = self.info.deadline() + GRACE_PERIOD - LEAD;
        let voters = population.committee(slot + 2).into_iter();
        let timed = voters.filter(|&it| population.is_honest_node(it)).filter_map(|voter| {
            let at = arrives - population.one_way(home, population.city(Who::Node(voter)));
            Some(((at, Validator(voter)), Message::Page(self.page.clone()?)))
        });
        timed.collect()
    }
}
