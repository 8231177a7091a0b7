//! Finding a member who holds the whole blob, when the custodians do not have it.
//!
//! A builder can give its blob to one member and to nobody else, and that member may then rightly
//! say "available". So a fetch that has run out of other ways asks every member for one datagram of
//! what it lacks. Whoever sends it is then asked for the rest. The builder may have spoilt half of
//! the columns, so each round asks for another, drawn in secret.

use std::collections::{BTreeSet, VecDeque};

use larkspur_grid::LineId;
use larkspur_wire::{Declined, Message, Validator};
use rand::Rng;
use rand::seq::SliceRandom;

/// A search among the members of a slot's committee, or among all validators.
#[derive(Debug, Default)]
pub(crate) struct HolderSearch {
    /// The members who have not answered this round.
    open: BTreeSet<Validator>,
    /// The column that this round asks for, unless it asks for a page.
    column: Option<LineId>,
    unsent: VecDeque<(Validator, Message)>,
    /// Whether a member has said that it is busy, as a holder does while it loads its blob.
    pub has_met_busy: bool,
    /// How many rounds have begun.
    pub rounds: usize,
}

impl HolderSearch {
    /// Begins a round in which each of `members` is sent `question`. Their order is random, since a
    /// slow uplink may not get through them all before the next round.
    pub fn begin_round(&mut self, members: &[Validator], question: &Message, rng: &mut impl Rng) {
        self.rounds += 1;
        self.column = if let Message::Fetch(fetch) = question { Some(fetch.line) } else { None };
        self.open = members.iter().copied().collect();
        self.unsent = members.iter().map(|&member| (member, question.clone())).collect();
        self.unsent.make_contiguous().shuffle(rng);
    }

    pub fn next_question(&mut self) -> Option<(Validator, Message)> {
        self.unsent.pop_front()
    }

    /// Notes that `peer` has sent `data`, and says whether that answers this round's question. Other cells may
    /// be of its own band.
    pub fn answered(&mut self, peer: Validator, data: &Message) -> bool {
        let column = if let Message::Cells(cells) = data { Some(cells.line) } else { None };
        column == self.column && self.open.remove(&peer)
    }

    /// Notes that `peer` has declined a request.
    pub fn declined(&mut self, peer: Validator, reason: Declined) {
        self.has_met_busy |= reason == Declined::Busy && self.open.contains(&peer);
    }
}
