//! The `whole-blob` tactic: the victims can have everything, and no other honest node gets a byte.
//!
//! The builder sends nothing but the manifest, and that only to its victims. Its accomplices have
//! the whole grid, and serve them whatever they ask. A victim that fetches the blob is then right
//! to call it available, and is the only honest node that knows so much as its header.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use larkspur_grid::{Grid, Pages, page_count};
use larkspur_protocol::{Builder, Computed, Env, EventKind, Job, Party, Publication, Work};
use larkspur_wire::{Header, Hop, Message, Page, SlotInfo, Validator};

use super::strategy::BuilderStrategy;
use crate::population::Population;

pub(super) struct WholeBlob {
    info: Arc<SlotInfo>,
    victims: Vec<u32>,
    pages: VecDeque<(Party, Message)>,
}

impl WholeBlob {
    pub fn new(population: &Population, info: &Arc<SlotInfo>) -> Self {
        Self { info: info.clone(), victims: population.victims(info.slot), pages: VecDeque::new() }
    }
}

impl BuilderStrategy for WholeBlob {
    fn publish(&mut self, env: &mut Env, _: &mut Builder, _: u64, blob: Bytes) {
        let (context, keys) = (self.info.context(&env.network()), env.keys_for_job());
        env.compute(Job::new(Work::default(), move || {
            let grid = Arc::new(Grid::commit(context, &blob).expect("the blob fits"));
            let header = Header::sign(&*keys, &context, *grid.manifest().commitment());
            Publication { header, grid }
        }));
    }

    fn computed(&mut self, env: &mut Env, _: &mut Builder, result: Computed) {
        let Ok(publication) = result.take::<Publication>() else { return };
        let (slot, coded) = (self.info.slot, Pages::new(publication.grid.manifest()));
        for index in 0..page_count(publication.grid.manifest().shape()) as u16 {
            // A page that is marked as asked for is not relayed.
            let page =
                Page::new(Hop::ToAsker, slot, index, &publication.header, &coded.page(index));
            let copy = |&victim| (Party::Peer(Validator(victim)), Message::Page(page.clone()));
            self.pages.extend(self.victims.iter().map(copy));
        }
        env.note(slot, EventKind::Published(Box::new(publication)));
    }

    fn next_message(&mut self, _: &mut Env, _: &mut Builder) -> Option<(Party, Message)> {
        self.pages.pop_front()
    }
}
