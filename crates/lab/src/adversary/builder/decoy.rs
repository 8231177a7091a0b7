//! The `decoy` tactic: the victims get one header, and every honest band but theirs another blob.
//!
//! A custodian that holds the other blob must not say "yes" to the victims. They have no mate that would pass
//! them a page or a piece of it.
//!
//! The builder also chooses when each header comes out. The second blob's pieces go ahead, so that
//! its pages turn all the other custodians into holders at once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use larkspur_grid::{Axis, Grid, Pages, page_count, pages_needed};
use larkspur_protocol::{Builder, Computed, Env, EventKind, Job, Party, Publication, Work};
use larkspur_wire::{Band, Header, Hop, Message, Page, SlotInfo, Time, Validator};

use super::band_sender::BandSender;
use super::strategy::BuilderStrategy;
use super::withhold::Withholding;
use crate::population::Population;

/// The other blob, ready to send.
struct Rival(Publication, BandSender);

/// The pages of one header, which wait for their time.
struct HeldPages {
    /// When they may leave, until that time has come.
    until: Option<Time>,
    pages: VecDeque<(Party, Message)>,
}

impl HeldPages {
    fn new(until: Time) -> Self {
        Self { until: Some(until), pages: VecDeque::new() }
    }

    fn push(&mut self, to: Validator, page: Page) {
        self.pages.push_back((Party::Peer(to), Message::Page(page)));
    }

    fn next(&mut self) -> Option<(Party, Message)> {
        self.pages.pop_front_if(|_| self.until.is_none())
    }
}

pub(super) struct Decoy {
    withholding: Withholding,
    population: Arc<Population>,
    info: Arc<SlotInfo>,
    victims: Vec<u32>,
    for_victims: HeldPages,
    for_others: HeldPages,
    pieces: Option<BandSender>,
}

impl Decoy {
    pub fn new(population: &Arc<Population>, info: &Arc<SlotInfo>) -> Self {
        let headers_ms = population.scenario().builder_plan(info.slot).headers_ms;
        let [for_victims, for_others] =
            headers_ms.map(|ms| HeldPages::new(info.start + Duration::from_millis(ms)));
        Self {
            withholding: Withholding::new(population, info),
            population: population.clone(),
            info: info.clone(),
            victims: population.victims(info.slot),
            for_victims,
            for_others,
            pieces: None,
        }
    }

    fn spread(&mut self, env: &mut Env, Rival(publication, mut pieces): Rival) {
        let (slot, context) = (self.info.slot, self.info.context(&env.network()));
        let custodians = env.custodians(&context, &self.info.validators);
        let coded = Pages::new(publication.grid.manifest());
        let shape = publication.grid.manifest().shape();
        let count = page_count(shape).min(pages_needed(shape) * 5 / 4 + 2);
        for band in Band::all(&context, Axis::Column) {
            let mut relays = custodians.all(band).to_vec();
            if relays.iter().any(|peer| self.victims.contains(&peer.0)) {
                continue;
            }
            let population = &self.population;
            relays.retain(|it| population.is_honest(it.0) && population.is_steady(it.0, slot));
            for (at, &relay) in (0..count as u16).zip(relays.iter().cycle()) {
                let page = Page::new(Hop::ToRelay, slot, at, &publication.header, &coded.page(at));
                self.for_others.push(relay, page);
            }
            pieces.deliver(band, Hop::ToRelay, relays);
        }
        self.pieces = Some(pieces);
        env.note(slot, EventKind::Published(Box::new(publication)));
    }
}

impl BuilderStrategy for Decoy {
    fn publish(&mut self, env: &mut Env, honest: &mut Builder, slot: u64, blob: Bytes) {
        let (context, keys) = (self.info.context(&env.network()), env.keys_for_job());
        self.withholding.publish(env, honest, slot, blob.iter().map(|byte| !byte).collect());
        env.compute(Job::new(Work::default(), move || {
            let grid = Arc::new(Grid::commit(context, &blob).expect("the blob fits"));
            let header = Header::sign(&*keys, &context, *grid.manifest().commitment());
            let pieces = BandSender::new(&*keys, &grid);
            Rival(Publication { header, grid }, pieces)
        }));
    }

    fn computed(&mut self, env: &mut Env, honest: &mut Builder, result: Computed) {
        match result.take() {
            Ok(rival) => self.spread(env, rival),
            Err(result) => self.withholding.computed(env, honest, result),
        }
    }

    fn receive(&mut self, env: &mut Env, honest: &mut Builder, from: Party, message: Message) {
        self.withholding.receive(env, honest, from, message);
    }

    fn next_message(&mut self, env: &mut Env, honest: &mut Builder) -> Option<(Party, Message)> {
        while let Some((to, message)) = self.withholding.next_message(env, honest) {
            let Message::Page(page) = message else { return Some((to, message)) };
            for &victim in &self.victims {
                self.for_victims.push(Validator(victim), page.with_hop(Hop::ToMate));
            }
        }
        (self.for_victims.next())
            .or_else(|| self.for_others.next())
            .or_else(|| self.pieces.as_mut()?.next_message())
    }

    fn tick(&mut self, env: &mut Env) {
        for held in [&mut self.for_victims, &mut self.for_others] {
            held.until.take_if(|at| *at <= env.now());
        }
        self.withholding.tick(env);
    }

    fn wake_at(&self) -> Option<Time> {
        Time::earliest([self.for_victims.until, self.for_others.until, self.withholding.wake_at()])
    }
}
