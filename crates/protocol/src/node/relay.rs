//! Relaying: passing what a spinner sent on to every mate.
//!
//! Several custodians of a band get the same piece, in different rounds. One that has already had
//! it from a mate stays quiet. That evidence is the piece itself, so a liar can silence a relay
//! only by delivering.

use std::collections::VecDeque;

use rand::RngExt;

use super::mates::Mates;
use super::slot::Addressed;
use crate::tuning::{RELAY_HOLD, RELAY_LINGER_PAGES, RELAY_LINGER_PIECES, RELAY_QUEUE_MAX};
use crate::wire::{Hop, Message, Page, Piece};
use crate::{Env, Time};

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

    fn is_copy_of(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Piece(one), Self::Piece(other)) => one.strand() == other.strand(),
            (Self::Page(one), Self::Page(other)) => one.index() == other.index(),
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

/// One parcel on its way to the mates, starting from a random one.
struct Round {
    message: Message,
    places: std::ops::Range<usize>,
}

#[derive(Default)]
pub(super) struct Relay {
    /// Parcels to pass on, each with the time from which it may go.
    waiting: VecDeque<(Time, Parcel)>,
    current: Option<Round>,
    wake_at: Option<Time>,
}

impl Relay {
    /// Notes a parcel. `completed_at` is when this node had enough of its kind; a little after
    /// that, so will its honest mates, and only liars would still be listening.
    pub fn saw(&mut self, now: Time, parcel: Parcel, is_new: bool, completed_at: Option<Time>) {
        let linger = match parcel {
            Parcel::Piece(_) => RELAY_LINGER_PIECES,
            Parcel::Page(_) => RELAY_LINGER_PAGES,
        };
        let wanted = is_new
            && completed_at.is_none_or(|at| now < at + linger)
            && self.waiting.len() < RELAY_QUEUE_MAX;
        match parcel.hop() {
            Hop::ToFirstRelay if wanted => self.waiting.push_back((now, parcel)),
            Hop::ToLaterRelay if wanted => self.waiting.push_back((now + RELAY_HOLD, parcel)),
            Hop::ToMate if !is_new => self.waiting.retain(|(_, ours)| !ours.is_copy_of(&parcel)),
            _ => {}
        }
    }

    pub fn next_message(&mut self, env: &mut Env, mates: &Mates) -> Option<Addressed> {
        let mates = mates.all();
        loop {
            if let Some(Round { message, places }) = &mut self.current {
                let is_page = matches!(message, Message::Page(_));
                let mut rest = places.map(|place| &mates[place % mates.len()]);
                if let Some(mate) = rest.find(|mate| mate.present && (is_page || !mate.done)) {
                    return Some((mate.peer, message.clone()));
                }
            }
            self.current = None;
            let Some(ready) = self.waiting.iter().position(|(from, _)| *from <= env.now) else {
                self.wake_at = self.waiting.iter().map(|(from, _)| *from).min();
                return None;
            };
            let (_, parcel) = self.waiting.remove(ready)?;
            let first = usize::from(env.rng.random::<u16>());
            self.current =
                Some(Round { message: parcel.for_mates(), places: first..first + mates.len() });
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.wake_at.take_if(|at| *at <= now);
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }
}
