//! Relaying: passing what a spinner sent on to every mate.
//!
//! Several custodians of a band get the same piece, in different rounds. One that has already had
//! it from a mate stays quiet. That evidence is the piece itself, so a liar can silence a relay
//! only by delivering.
//!
//! Nothing proves that a request to relay came from a spinner, so an attacker can make a whole band
//! relay one piece. Parcels therefore take turns on the uplink, and if there are many, one that
//! keeps coming in from mates is dropped half-way. The attack then mostly delivers pieces.

use std::collections::VecDeque;

use rand::RngExt;

use super::mates::Mates;
use super::slot::Addressed;
use crate::tuning::{
    RELAY_COPIES_MAX, RELAY_CROWDED, RELAY_LINGER_PAGES, RELAY_LINGER_PIECES, RELAY_QUEUE_MAX,
};
use crate::wire::{Hop, Message, Page, Piece};
use crate::{Dropped, Env, Time};

/// A piece or a page that has verified.
pub(super) enum Parcel {
    Piece(Piece),
    Page(Page),
}

impl Parcel {
    fn hop(&self) -> Hop {
        match self {
            Self::Piece(piece) => piece.hop(),
            Self::Page(page) => page.hop(),
        }
    }

    fn is_in(&self, message: &Message) -> bool {
        match (self, message) {
            (Self::Piece(one), Message::Piece(other)) => one.strand() == other.strand(),
            (Self::Page(one), Message::Page(other)) => one.index() == other.index(),
            _ => false,
        }
    }

    fn for_mates(&self) -> Message {
        match self {
            Self::Piece(piece) => Message::Piece(piece.with_hop(Hop::ToMate)),
            Self::Page(page) => Message::Page(page.with_hop(Hop::ToMate)),
        }
    }
}

/// One parcel on its way to the mates.
struct Duty {
    message: Message,
    /// The place in the list of mates to start from.
    first: usize,
    mates_passed: usize,
    copies_seen: usize,
}

#[derive(Default)]
pub(super) struct Relay {
    duties: VecDeque<Duty>,
}

impl Relay {
    /// Notes a parcel. `completed_at` is when this node had enough of its kind; a little after
    /// that, so will its honest mates, and only liars would still be listening.
    pub fn saw(&mut self, env: &mut Env, parcel: Parcel, is_new: bool, completed_at: Option<Time>) {
        let linger = match parcel {
            Parcel::Piece(_) => RELAY_LINGER_PIECES,
            Parcel::Page(_) => RELAY_LINGER_PAGES,
        };
        match parcel.hop() {
            Hop::ToRelay if is_new && completed_at.is_none_or(|at| env.now < at + linger) => {
                self.take_on(env, &parcel);
            }
            Hop::ToMate if !is_new => self.saw_copy(&parcel),
            _ => {}
        }
    }

    /// A copy of a parcel that we have begun to send may be our own, echoed by an attacker. So it
    /// stops us only when the uplink is crowded, which an attacker can arrange only by delivering.
    fn saw_copy(&mut self, parcel: &Parcel) {
        let is_crowded = self.duties.len() >= RELAY_CROWDED;
        self.duties.retain_mut(|duty| {
            duty.copies_seen += usize::from(parcel.is_in(&duty.message));
            match duty.mates_passed {
                0 => duty.copies_seen == 0,
                _ => !is_crowded || duty.copies_seen < RELAY_COPIES_MAX,
            }
        });
    }

    fn take_on(&mut self, env: &mut Env, parcel: &Parcel) {
        if self.duties.len() >= RELAY_QUEUE_MAX {
            return env.counters.count(Dropped::QueueFull);
        }
        let (message, first) = (parcel.for_mates(), usize::from(env.rng.random::<u16>()));
        self.duties.push_back(Duty { message, first, mates_passed: 0, copies_seen: 0 });
    }

    pub fn next_message(&mut self, mates: &Mates) -> Option<Addressed> {
        let mates = mates.all();
        loop {
            let mut duty = self.duties.pop_front()?;
            let is_page = matches!(duty.message, Message::Page(_));
            while duty.mates_passed < mates.len() {
                let mate = &mates[(duty.first + duty.mates_passed) % mates.len()];
                duty.mates_passed += 1;
                if mate.present && (is_page || !mate.done) {
                    let message = duty.message.clone();
                    self.duties.push_back(duty);
                    return Some((mate.peer, message));
                }
            }
        }
    }
}
