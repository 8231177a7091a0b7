//! What a node must say in a roll call. Every listener's safety rests on honest nodes saying this.
//!
//! Invariant: a witness that does not hold a listener's blob never leaves it in silence.
//!
//! | The witness | Unasked, once in a window | To a poll |
//! |---|---|---|
//! | lacks its columns | "not yet", from the timetable's time on | a receipt |
//! | holds them under the listener's header | | a receipt |
//! | holds them under another | | that header |
//! | has seen two headers | both, at any time and for good | both |
//! | may have missed a header | its own, from the timetable's time on | |
//!
//! A flood can keep every question from a witness, but cannot stop what it says unasked.

use rustc_hash::FxHashMap;

use crate::timetable::{AFTER_HEADER, Class, Question, Start, Timetable};
use crate::{Moment, Peer};

/// What a node has that it could vouch for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing<Header> {
    /// Nothing so far. That includes columns that failed their check.
    Lacks,
    /// What the question asks about, under this header.
    Holds(Header),
    /// Proof that the builder signed two headers, which it keeps for good.
    SawTwo,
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
    /// "The builder has signed both of these."
    ShowsBoth,
}

impl<Header> Standing<Header> {
    /// The same standing, with its header borrowed.
    pub fn as_ref(&self) -> Standing<&Header> {
        match self {
            Self::Lacks => Standing::Lacks,
            Self::Holds(header) => Standing::Holds(header),
            Self::SawTwo => Standing::SawTwo,
            Self::Down => Standing::Down,
        }
    }
}

impl<Header: Copy> Standing<Header> {
    /// The answer to a poll. `is_asked` says whether a header is the one that the poll names.
    ///
    /// A node that lacks what a count asks about must keep the poll, and answer it again once it holds.
    pub fn answer(
        self,
        question: Question,
        is_asked: impl Fn(Header) -> bool,
    ) -> Option<Word<Header>> {
        match (self, question) {
            (Self::Holds(header), _) if is_asked(header) => Some(Word::Yes),
            (Self::Holds(header), Question::Witness) => Some(Word::Shows(header)),
            (Self::Lacks, Question::Witness) => Some(Word::Yes),
            (Self::SawTwo, Question::Witness) => Some(Word::ShowsBoth),
            _ => None,
        }
    }
}

/// A node's duties to one class of listeners in one slot.
#[derive(Clone, Debug)]
pub struct Witness {
    timetable: Timetable,
    start: Start,
    /// When it first saw a header, or may have missed one.
    header_at: Option<Moment>,
    counts: Question,
    polls: FxHashMap<(Peer, Question), u32>,
}

impl Witness {
    /// The duties to `class`, in a slot with so many `validators` of whom so many are `members`.
    pub fn new(class: Class, validators: u32, members: u32, start: Start) -> Self {
        let (timetable, counts) = (Timetable::new(class, validators), class.counts(members));
        Self { timetable, start, header_at: None, counts, polls: FxHashMap::default() }
    }

    /// The timetable of its listeners.
    pub fn timetable(&self) -> &Timetable {
        &self.timetable
    }

    /// When it begins to say "not yet" unasked.
    pub fn speaks_from(&self) -> Moment {
        let by_timetable = self.start.earliest() + self.timetable.speaks_from;
        self.header_at.map_or(by_timetable, |at| by_timetable.min(at + AFTER_HEADER))
    }

    /// Notes that it has seen a header, or that a full downlink may have hidden one, `at`.
    pub fn header_seen(&mut self, at: Moment) {
        if at >= self.start.randomness_out() {
            self.header_at.get_or_insert(at);
        }
    }

    /// What it must say to each of its listeners once in a window, if anything. `full_at` is when its
    /// downlink was last so full that it may have dropped a poll.
    pub fn unasked<Header>(
        &self,
        standing: Standing<Header>,
        now: Moment,
        full_at: Option<Moment>,
    ) -> Option<Word<Header>> {
        // The header may have come just once, so a flood at any time of the slot can have hidden it.
        let may_have_missed = full_at.is_some_and(|at| at >= self.start.randomness_out());
        match standing {
            Standing::SawTwo => Some(Word::ShowsBoth),
            _ if now < self.speaks_from() => None,
            Standing::Lacks => Some(Word::NotYet),
            Standing::Holds(header) if may_have_missed => Some(Word::Shows(header)),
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
            Question::Witness if is_listener() => self.timetable.laps + 1,
            _ if question == self.counts => 1,
            _ => return false,
        };
        let polls = self.polls.entry((peer, question)).or_default();
        *polls = polls.saturating_add(1);
        *polls <= allowed
    }
}
