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
use std::time::Duration;

use super::mates::Mates;
use super::slot::Addressed;
use crate::tuning::{
    RELAY_COPIES_MAX, RELAY_CROWDED, RELAY_FRONT, RELAY_LINGER_PAGES, RELAY_LINGER_PIECES,
    RELAY_QUEUE_MAX,
};
use crate::wire::{Hop, Message, Page, Piece};
use crate::{Dropped, Env, Time, Validator};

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

    fn index(&self) -> u16 {
        match self {
            Self::Piece(piece) => piece.strand(),
            Self::Page(page) => page.index(),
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
    /// The places of the mates that are still to get it, next last.
    waiting: Vec<u16>,
    /// How many of them are not at the front.
    back: usize,
    mates_passed: usize,
    taken_at: Time,
    copies_seen: usize,
}

#[derive(Default)]
pub(super) struct Relay {
    duties: VecDeque<Duty>,
    wake_at: Option<Time>,
}

impl Relay {
    /// Notes a parcel. `completed_at` is when this node had enough of its kind; a little after
    /// that, so will its honest mates, and only liars would still be listening.
    pub fn saw(
        &mut self,
        env: &mut Env,
        mates: &Mates,
        from: Option<Validator>,
        parcel: Parcel,
        is_new: bool,
        completed_at: Option<Time>,
    ) {
        let linger = match parcel {
            Parcel::Piece(_) => RELAY_LINGER_PIECES,
            Parcel::Page(_) => RELAY_LINGER_PAGES,
        };
        match parcel.hop() {
            Hop::ToRelay if is_new && completed_at.is_none_or(|at| env.now < at + linger) => {
                self.take_on(env, mates, &parcel);
            }
            Hop::ToMate if !is_new => self.saw_copy(env.me.validator, from, &parcel),
            _ => {}
        }
    }

    /// A copy of a parcel that we have begun to send may be our own, echoed by an attacker. So it
    /// stops us only when the uplink is crowded, which an attacker can arrange only by delivering.
    fn saw_copy(&mut self, me: Validator, from: Option<Validator>, parcel: &Parcel) {
        let yields = from.is_some_and(|mate| (mate < me) == parcel.index().is_multiple_of(2));
        let is_crowded = self.duties.len() >= RELAY_CROWDED;
        self.duties.retain_mut(|duty| {
            if !parcel.is_in(&duty.message) {
                return true;
            }
            duty.copies_seen += 1;
            if yields {
                duty.waiting.drain(..duty.back.min(duty.waiting.len()));
                duty.back = 0;
            }
            match duty.mates_passed {
                0 => duty.copies_seen == 0,
                _ => !is_crowded || duty.copies_seen < RELAY_COPIES_MAX,
            }
        });
    }

    fn take_on(&mut self, env: &mut Env, mates: &Mates, parcel: &Parcel) {
        if self.duties.len() >= RELAY_QUEUE_MAX {
            return env.counters.count(Dropped::QueueFull);
        }
        let (message, waiting) = (parcel.for_mates(), mates.by_merit(env));
        let back = ((1.0 - RELAY_FRONT) * waiting.len() as f64) as usize;
        self.duties.push_back(Duty {
            message,
            waiting,
            back,
            taken_at: env.now,
            mates_passed: 0,
            copies_seen: 0,
        });
    }

    /// The next message for a mate at the front of a parcel's line.
    pub fn next_urgent(&mut self, mates: &Mates) -> Option<Addressed> {
        self.next_where(mates, |duty| duty.waiting.len() > duty.back)
    }

    /// The next for any other, once the parcel has been here for `hold`.
    pub fn next_message(&mut self, now: Time, mates: &Mates, hold: Duration) -> Option<Addressed> {
        let message = self.next_where(mates, |duty| duty.taken_at + hold <= now);
        self.wake_at = self.duties.front().map(|duty| duty.taken_at + hold).filter(|&at| at > now);
        message
    }

    pub fn tick(&mut self, now: Time) {
        self.wake_at.take_if(|at| *at <= now);
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }

    fn next_where(&mut self, mates: &Mates, is_due: impl Fn(&Duty) -> bool) -> Option<Addressed> {
        loop {
            self.duties.retain(|duty| !duty.waiting.is_empty());
            let due = self.duties.iter_mut().filter(|duty| is_due(duty));
            let duty = due.min_by_key(|duty| duty.mates_passed)?;
            let mate = &mates.all()[usize::from(duty.waiting.pop()?)];
            duty.mates_passed += 1;
            if matches!(duty.message, Message::Page(_)) || !mate.done {
                return Some((mate.peer, duty.message.clone()));
            }
        }
    }
}
