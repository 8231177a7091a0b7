//! How a header gets to every denier before a window may count on their having seen it.
//!
//! Every node that learns of a header, by whatever way, shows it once to a few of its witnesses. It
//! takes so many that one is all but certainly honest. That one passes it on in turn, or has two
//! headers and passes on both. So [`SPREAD_MAX`] later, no denier can hold another header in silence.
//!
//! Invariant: a listener counts only on polls that it has seen to leave, and from when it saw that.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::Moment;
use crate::premises::{Premises, ln_budget};
use crate::timetable::Start;

/// The longest that a header takes from one honest node to all: four hops across the world.
const SPREAD_MAX: Duration = Duration::from_millis(1000);
/// The least chance that a poll which is seen to leave gets to an honest witness.
const ARRIVES_MIN: f64 = 0.9;

/// Polls go in batches of so many. One receipt shows that its batch has left.
const SHOWS_IN_BATCH: usize = 8;

/// One node's showing of its header.
#[derive(Clone, Debug)]
pub struct Herald {
    begins_at: Moment,
    needed: usize,
    /// The nonce of each poll that has been sent, in order.
    nonces: Vec<u32>,
    /// The batches that have had a receipt.
    left: BTreeSet<usize>,
    spread_at: Option<Moment>,
}

impl Herald {
    /// A showing that has not begun.
    pub fn new(premises: &Premises, start: Start) -> Self {
        let honest = f64::from(premises.honest()) / f64::from(premises.known.max(1));
        let needed = (ln_budget(3.0) / (-ARRIVES_MIN * honest).ln_1p()).abs().ceil() as usize;
        let (begins_at, left) = (start.of_answers().start, BTreeSet::new());
        Self { begins_at, needed, nonces: Vec::new(), left, spread_at: None }
    }

    /// When every witness knows of the slot. The builder must not be able to spend a showing sooner.
    pub fn begins_at(&self) -> Moment {
        self.begins_at
    }

    /// How many polls have been sent beyond those that it takes, if those have all been sent.
    pub fn spare(&self) -> Option<usize> {
        self.nonces.len().checked_sub(self.needed)
    }

    /// Whether the latest batch has had some of its polls, and not all.
    pub fn is_in_batch(&self) -> bool {
        !self.nonces.len().is_multiple_of(SHOWS_IN_BATCH)
    }

    /// Notes a poll with this unguessable `nonce`, to a witness that has not had one.
    pub fn sent(&mut self, now: Moment, nonce: u32) {
        assert!(now >= self.begins_at);
        self.nonces.push(nonce);
    }

    /// Takes a receipt, and says whether it is for one of these polls.
    pub fn received(&mut self, nonce: u32, at: Moment) -> bool {
        let Some(place) = self.nonces.iter().position(|&it| it == nonce) else { return false };
        self.left.insert(place / SHOWS_IN_BATCH);
        if self.left.len() * SHOWS_IN_BATCH >= self.needed {
            self.spread_at.get_or_insert(at + SPREAD_MAX);
        }
        true
    }

    /// From when every denier has seen the header, once that is known.
    pub fn spread_at(&self) -> Option<Moment> {
        self.spread_at
    }
}
