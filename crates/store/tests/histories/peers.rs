//! The scripted validators around the node, of whom three in five collude.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_grid::{Axis, LineId, pages_needed};
use larkspur_wire::{Band, Cells, Declined, Hop, Message};
use rand::RngExt;

use crate::support::{Fixtures, Who};
use crate::world::{BLOBS, NODE, World};

/// What some of the peers do, for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Silent,
    /// They say that they have nothing, and accept every offer.
    Lacking,
    Serving,
    ServingTheRival,
    /// They send one true datagram for a request, now and then.
    Dripping,
}

pub struct Peers {
    pub honest: Conduct,
    pub colluders: Conduct,
    /// Whether honest peers say that the rejected slots have no blob. Otherwise nobody answers about those.
    pub deny_rejected: bool,
    /// The pairs of the true blobs that each honest custodian has been handed.
    handed: BTreeMap<(u64, Who, LineId), BTreeSet<u16>>,
}

fn colludes(who: Who) -> bool {
    who % 5 >= 2
}

impl Peers {
    pub fn new() -> Self {
        let (honest, colluders) = (Conduct::Serving, Conduct::Silent);
        Self { honest, colluders, deny_rejected: false, handed: BTreeMap::new() }
    }

    /// How many columns of `blob` honest custodians have been handed.
    pub fn columns_handed(&self, blob: &Fixtures) -> usize {
        let needed = blob.grid.manifest().layout().used_rows().div_ceil(2);
        let whole = self.handed.iter().filter(|it| it.0.0 == blob.slot && it.1.len() >= needed);
        whole.map(|it| it.0.2).collect::<BTreeSet<_>>().len()
    }
}

/// What somebody who has all of `blob` would answer.
fn answers(blob: &Fixtures, request: &Message) -> Vec<Message> {
    match *request {
        Message::FetchPages { first, count, .. } => {
            (first..first + count).map(|it| blob.page(it.into(), Hop::ToAsker)).collect()
        }
        Message::Fetch(fetch) => {
            let line = |step| LineId::new(fetch.line.axis(), fetch.line.index() + u16::from(step));
            let pair = |line: LineId, first: u16| {
                if !fetch.bare {
                    return blob.cells(line, first, 2);
                }
                let cells = [first, first + 1].map(|it| blob.grid.cell(line.position(it)));
                let proven = cells.concat().into();
                Message::Cells(Cells { slot: blob.slot, line, first, count: 2, proven })
            };
            let pairs = |line| fetch.pairs().map(move |it| pair(line, 2 * it as u16));
            (0..fetch.lines).map(line).flat_map(pairs).collect()
        }
        _ => Vec::new(),
    }
}

impl World<'_> {
    /// Has `who` take in what the node has sent it.
    pub fn hear(&mut self, who: Who, message: &Message) {
        let Some(slot) = message.slot() else { return };
        if slot >= BLOBS {
            let is_request = matches!(message, Message::Fetch(_) | Message::FetchPages { .. });
            if is_request && self.peers.deny_rejected && !colludes(who) {
                self.say(who, &Message::Decline { slot, reason: Declined::Absent });
            }
            return;
        }
        let [blob, rival] = &self.cast.blobs[slot as usize];
        let conduct = if colludes(who) { self.peers.colluders } else { self.peers.honest };
        let said = match (conduct, message) {
            (Conduct::Silent, _) => Vec::new(),
            (_, Message::Cells(cells)) => {
                let is_true = *message == blob.cells(cells.line, cells.first, 2);
                if is_true && !colludes(who) {
                    let pairs = self.peers.handed.entry((slot, who, cells.line)).or_default();
                    pairs.insert(cells.first);
                }
                Vec::new()
            }
            (_, Message::Offer { .. }) if conduct == Conduct::Lacking || colludes(who) => {
                vec![Message::Accept { slot, lacks_manifest: true }]
            }
            (_, Message::Accept { .. }) => {
                let blob = if conduct == Conduct::ServingTheRival { rival } else { blob };
                parcel(blob, self.cast.band(slot, Axis::Column))
            }
            (Conduct::Lacking, Message::Fetch(_) | Message::FetchPages { .. }) => {
                vec![Message::Decline { slot, reason: Declined::Absent }]
            }
            (Conduct::Lacking, _) => Vec::new(),
            (Conduct::Serving, _) => answers(blob, message),
            (Conduct::ServingTheRival, _) => answers(rival, message),
            (Conduct::Dripping, _) => {
                let count = self.rng.random_bool(0.05).into();
                answers(blob, message).into_iter().take(count).collect()
            }
        };
        said.iter().for_each(|message| self.say(who, message));
    }

    /// Has a holder offer the node its columns of `slot`.
    pub fn offer(&mut self, slot: u64) {
        let who = self.rng.random_range(NODE + 1..self.cast.population.builder);
        let is_rival = colludes(who) && self.peers.colluders == Conduct::ServingTheRival;
        let header = self.cast.blobs[slot as usize][usize::from(is_rival)].id.tag();
        self.say(who, &Message::Offer { slot, header });
    }
}

/// What a holder sends to a custodian of `band`.
fn parcel(blob: &Fixtures, band: Band) -> Vec<Message> {
    let side = blob.layout.side();
    let pages = (0..pages_needed(side.square())).map(|it| blob.page(it, Hop::ToAsker));
    let pairs = |line| (0..side.half() as u16).step_by(2).map(move |it| blob.cells(line, it, 2));
    pages.chain(band.lines().flat_map(pairs)).collect()
}
