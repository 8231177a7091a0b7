//! PANDAS: custodians fetch each other's seeds, and nobody pushes.
//!
//! PANDAS tells each node who was seeded with what, and asks more holders of each cell in every
//! round. Here a request says "send me those of your seeds that are among the first so many
//! copies", and goes to every mate, which comes to the same without the map. Requests are held,
//! and each round replaces them with a fresh list of what is still lacking.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::{ColumnStock, Outgoing, has_bit, is_done, set_bit};
use crate::node::mates::Mates;
use crate::node::slot::Facts;
use crate::rival::RIVAL;
use crate::wire::{Pair, RivalMessage};
use crate::{Time, Validator};

/// A pair that is still wanted this long after it was sent is taken to be lost.
const RESEND_AFTER: Duration = Duration::from_millis(500);

struct Held {
    asker: Validator,
    copies: u16,
    have: Bytes,
    asked_at: Time,
    /// When each seed was last sent to this asker.
    sent: Vec<Option<Time>>,
}

pub(super) struct Fetch {
    /// Each with its copy's number and its place, in order of arrival.
    seeds: Vec<(u8, usize, Pair)>,
    held: VecDeque<Held>,
    /// No held request can be served until a seed or a request comes.
    idle: bool,
    ask_at: Option<Time>,
    copies: usize,
    requests: Vec<Outgoing>,
}

impl Fetch {
    /// The first requests go out early enough to be there before the seeds.
    pub fn new(facts: &Facts) -> Self {
        Self {
            seeds: Vec::new(),
            held: VecDeque::new(),
            idle: true,
            ask_at: Some(facts.info.start - RIVAL.gap),
            copies: RIVAL.fetch_copies,
            requests: Vec::new(),
        }
    }

    pub fn seeded(&mut self, columns: &ColumnStock, copy: u8, pair: &Pair) {
        self.seeds.extend(columns.place(pair).map(|place| (copy, place, pair.clone())));
        self.idle = false;
    }

    pub fn hold(&mut self, now: Time, asker: Validator, copies: u16, have: Bytes) {
        match self.held.iter_mut().find(|held| held.asker == asker) {
            Some(held) => (held.copies, held.have, held.asked_at) = (copies, have, now),
            None => self.held.push_back(Held { asker, copies, have, asked_at: now, sent: vec![] }),
        }
        self.idle = false;
    }

    /// `early` is what has come but cannot be verified yet. It is not asked for again meanwhile.
    pub fn advance(
        &mut self,
        now: Time,
        columns: &ColumnStock,
        early: &[(Option<Validator>, Pair)],
        mates: &Mates,
    ) {
        self.ask_at = self.ask_at.filter(|_| columns.completed_at().is_none());
        if self.ask_at.is_none_or(|at| at > now) {
            return;
        }
        self.ask_at = Some(now + RIVAL.gap);
        if !self.seeds.is_empty() || !columns.all().is_empty() {
            self.copies = RIVAL.copies.min(2 * self.copies);
        }
        let mut have = columns.unwanted();
        let waiting = early.iter().filter_map(|(_, pair)| columns.place(pair));
        waiting.for_each(|place| set_bit(&mut have, place));
        let want = RivalMessage::Want { amount: self.copies as u16, have: have.into() };
        let present = mates.all().iter().filter(|mate| mate.present);
        self.requests = present.map(|mate| (mate.peer, want.clone())).collect();
    }

    /// Own requests first, and then one pair for each asker in turn.
    pub fn next_message(&mut self, now: Time, mates: &Mates) -> Option<Outgoing> {
        if !self.requests.is_empty() || self.idle {
            return self.requests.pop();
        }
        // A request that is not renewed lapses, or liars would be served to the end.
        let is_live = |held: &Held| now < held.asked_at + 2 * RIVAL.gap + RIVAL.gap / 2;
        for _ in 0..self.held.len() {
            self.held.rotate_left(1);
            let held = self.held.back_mut()?;
            if !is_live(held) {
                continue;
            }
            held.sent.resize(self.seeds.len(), None);
            let due = self.seeds.iter().zip(&mut held.sent).find(|((copy, place, _), sent)| {
                u16::from(*copy) < held.copies
                    && !has_bit(&held.have, *place)
                    && sent.is_none_or(|at| held.asked_at >= at + RESEND_AFTER)
            });
            if let Some(((.., pair), sent)) = due.filter(|_| !is_done(mates, held.asker)) {
                *sent = Some(now);
                return Some((held.asker, RivalMessage::AskedPair(pair.clone())));
            }
        }
        self.idle = true;
        None
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.ask_at
    }
}
