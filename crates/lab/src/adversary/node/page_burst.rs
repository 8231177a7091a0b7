//! The page burst: colluders make every coded page of the manifest, which costs them nothing, and
//! all hand theirs to their honest mates at one moment, marked "relay me".

use std::time::Duration;

use larkspur_grid::{Manifest, Pages, page_count, pages_needed};
use larkspur_protocol::Party;
use larkspur_wire::{Band, Hop, Message, Page, Validator};
use rustc_hash::FxHashMap;

use super::attacker::Attacker;

/// The burst is spread over this long, so that it fits the mates' downlinks.
const SPREAD_US: u64 = 30_000;

/// One colluder's part in one slot's burst.
#[derive(Default)]
pub(super) struct PageBurst {
    pages: FxHashMap<u16, Page>,
    is_over: bool,
}

impl PageBurst {
    /// Takes in a page. Colluders pool the builder's pages in `bands`, to have the manifest first.
    pub fn page(
        &mut self,
        attacker: &mut Attacker,
        bands: &[(Band, Vec<Validator>)],
        from: Party,
        page: &Page,
    ) {
        if from == attacker.builder() {
            for &(band, _) in bands {
                let mates = attacker.colluders_in(band);
                if !mates.is_empty() {
                    let mate = *attacker.memory.rng.pick(&mates);
                    attacker.send(Party::Peer(mate), Message::Page(page.with_hop(Hop::ToRelay)));
                }
            }
        }
        let is_wanted = bands.iter().any(|it| it.0 == attacker.current.band) && !self.is_over;
        if !is_wanted || self.pages.insert(page.index(), page.clone()).is_some() {
            return;
        }
        let mates = attacker.colluders_in(attacker.current.band);
        if page.hop() == Hop::ToRelay {
            let copy = Message::Page(page.with_hop(Hop::ToMate));
            mates.iter().for_each(|&mate| attacker.send(Party::Peer(mate), copy.clone()));
        }
        if self.pages.len() >= pages_needed(attacker.env.network().side) {
            self.is_over = true;
            self.burst(attacker, page, &mates);
        }
    }

    /// Makes this colluder's share of the pages, and times each to arrive with the rest.
    fn burst(&mut self, attacker: &mut Attacker, any: &Page, colluders: &[Validator]) {
        let (header, pages) = (any.header(), std::mem::take(&mut self.pages));
        let pages = pages.values().map(|page| (page.index(), page.proven()));
        let Ok(manifest) = Manifest::from_pages(attacker.current.context, header.commitment, pages)
        else {
            return;
        };
        let (coded, honest) = (Pages::new(&manifest), attacker.honest_mates());
        let rank = colluders.iter().filter(|&&mate| mate < attacker.env.me().validator).count();
        let due = attacker.at(attacker.memory.group.page_burst_ms as i64);
        for index in (rank..page_count(attacker.env.network().side)).step_by(colluders.len() + 1) {
            let index = index as u16;
            let page = Page::new(Hop::ToRelay, attacker.slot(), index, &header, &coded.page(index));
            for &mate in &honest {
                let arrives = due + Duration::from_micros(attacker.memory.rng.below(SPREAD_US));
                let leaves = arrives - attacker.flight_to(mate);
                attacker.send_at(leaves, Party::Peer(mate), Message::Page(page.clone()));
            }
        }
    }
}
