//! What a node must say in a roll call. Every listener's safety rests on honest nodes saying this.
//!
//! Invariant: a witness that does not hold a listener's blob never leaves it in silence.
//!
//! | The witness | Unasked, once in a window | To a poll |
//! |---|---|---|
//! | lacks its columns | "not yet", from the timetable's time on | "not yet", and it keeps the poll |
//! | holds them under the listener's header | | "yes" |
//! | holds them under another | | that header |
//! | may be missing polls | "not yet" or its header, at any time | |
//!
//! A flood can keep every question from a witness, but cannot stop what it says unasked.

use rustc_hash::FxHashMap;

use crate::timetable::{Class, Question, Start, Timetable};
use crate::{Moment, Peer};

/// What a node has that it could vouch for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing<Header> {
    /// Nothing so far. That includes columns that failed their check.
    Lacks,
    /// What the question asks about, under this header.
    Holds(Header),
    /// Its disk has refused its columns. That says nothing about the builder, so it counts as down.
    Down,
}

/// One thing that a node says in a roll call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word<Header> {
    /// "I lack my columns."
    NotYet,
    /// "I vouch for your header."
    Yes,
    /// "This is the header that I hold." If it is not the listener's, the builder has signed two.
    Shows(Header),
}

impl<Header> Standing<Header> {
    /// The same standing, with its header borrowed.
    pub fn as_ref(&self) -> Standing<&Header> {
        match self {
            Self::Lacks => Standing::Lacks,
            Self::Holds(header) => Standing::Holds(header),
            Self::Down => Standing::Down,
        }
    }
}

impl<Header: Copy> Standing<Header> {
    /// The answer to a poll. `is_asked` says whether a header is the one that the poll names.
    ///
    /// A node that lacks what is asked about must keep the poll, and answer it again once it holds.
    pub fn answer(
        self,
        question: Question,
        is_asked: impl Fn(Header) -> bool,
    ) -> Option<Word<Header>> {
        match (self, question) {
            (Self::Holds(header), _) if is_asked(header) => Some(Word::Yes),
            (Self::Holds(header), Question::Witness) => Some(Word::Shows(header)),
            (Self::Lacks, Question::Witness) => Some(Word::NotYet),
            _ => None,
        }
    }
}

/// A node's duties to one class of listeners in one slot.
#[derive(Clone, Debug)]
pub struct Witness {
    timetable: Timetable,
    start: Start,
    counts: Question,
    polls: FxHashMap<(Peer, Question), u32>,
}

impl Witness {
    /// The duties to `class`, in a slot with so many `validators` of whom so many are `members`.
    pub fn new(class: Class, validators: u32, members: u32, start: Start) -> Self {
        let (timetable, counts) = (Timetable::new(class, validators), class.counts(members));
        Self { timetable, start, counts, polls: FxHashMap::default() }
    }

    /// The timetable of its listeners.
    pub fn timetable(&self) -> &Timetable {
        &self.timetable
    }

    /// When it begins to say "not yet" unasked.
    pub fn speaks_from(&self) -> Moment {
        self.start.earliest() + self.timetable.speaks_from
    }

    /// What it must say to each of its listeners once in a window, if anything. `full_at` is when its
    /// downlink was last so full that it may have dropped a poll.
    pub fn unasked<Header>(
        &self,
        standing: Standing<Header>,
        now: Moment,
        full_at: Option<Moment>,
    ) -> Option<Word<Header>> {
        let may_miss_polls = full_at.is_some_and(|at| now < at + self.timetable.window);
        match standing {
            Standing::Lacks if may_miss_polls || now >= self.speaks_from() => Some(Word::NotYet),
            Standing::Holds(header) if may_miss_polls => {
                cov_mark::hit!(flooded_holder_shows_its_header);
                Some(Word::Shows(header))
            }
            _ => None,
        }
    }

    /// Whether a poll from `peer` is one that an honest listener might send, and so must be answered.
    /// `is_listener` says whether this node is that peer's witness.
    ///
    /// The limit is a number and not a rate, so no stall or queue can make an honest poll look early.
    pub fn admits(
        &mut self,
        peer: Peer,
        question: Question,
        is_listener: impl Fn() -> bool,
    ) -> bool {
        let allowed = match question {
            Question::Witness if is_listener() => self.timetable.laps,
            _ if question == self.counts => 1,
            _ => return false,
        };
        let polls = self.polls.entry((peer, question)).or_default();
        *polls = polls.saturating_add(1);
        *polls <= allowed
    }
}
