//! The ground that follows from all that a node has found out about one header.
//!
//! Invariants:
//! - There is no ground while a sample is missing, or once the header has been refuted.
//! - A member vouches to other nodes only on its count, which assumes nothing about its link or its life.

use crate::Moment;
use crate::count::Count;
use crate::ground::{Ground, Silence};
use crate::stake_count::Counter;
use crate::window::{Tally, Window};

/// What one node has heard in one roll call, and the best ground that it has passed on.
#[derive(Clone, Debug)]
pub struct Listener<C = Count> {
    silence: Silence,
    /// The count, until it has passed.
    count: Option<C>,
    /// The window, from when it is opened until anything has passed.
    window: Option<Window>,
    /// The latest tally, and the end of its window.
    tally: Option<(Tally, Moment)>,
    ground: Option<Ground>,
}

impl<C: Counter> Listener<C> {
    /// A listener that takes this `count`, and has no window yet.
    pub fn new(count: C, silence: Silence) -> Self {
        let count = Some(count);
        Self { silence, count, window: None, tally: None, ground: None }
    }

    /// Whether a window could still be of use.
    pub fn wants_window(&self) -> bool {
        self.silence == Silence::Trust && self.ground.is_none()
    }

    /// Begins to listen for silence. A listener has one window at most, because each is a further try.
    pub fn open(&mut self, window: Window) {
        assert!(self.wants_window() && self.window.is_none() && self.tally.is_none());
        self.window = Some(window);
    }

    /// Gives up listening for silence, because the witnesses may not be reaching this node.
    pub fn ignore_silence(&mut self) {
        (self.silence, self.window) = (Silence::Ignore, None);
    }

    /// The count, if it is still being taken.
    pub fn count(&mut self) -> Option<&mut C> {
        self.count.as_mut()
    }

    /// The window, if it is open.
    pub fn window(&mut self) -> Option<&mut Window> {
        self.window.as_mut()
    }

    /// Judges what has been heard. A count goes on after silence has passed, as the better ground.
    pub fn judge(&mut self) {
        if let Some(window) = &self.window
            && let ends_at = window.span().map(|span| span.end)
            && ends_at != self.tally.map(|(_, ends_at)| ends_at)
        {
            self.tally = window.tally().zip(ends_at);
            self.ground = self.tally().is_some_and(Tally::passes).then_some(Ground::Silence);
        }
        if self.count.take_if(|count| count.passes()).is_some() {
            self.ground = Some(Ground::Counted);
        }
        if !self.wants_window() {
            self.window = None;
        }
    }

    /// The latest tally of the window.
    pub fn tally(&self) -> Option<Tally> {
        self.tally.map(|(tally, _)| tally)
    }

    /// The best ground on which the roll call has passed.
    pub fn ground(&self) -> Option<Ground> {
        self.ground
    }
}

/// All that a node has found out about the header that it stays with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Findings {
    /// Whether every one of its samples has arrived and verified.
    pub has_samples: bool,
    /// Whether it has proof against the builder: a second header, or a column that fails its check.
    pub is_refuted: bool,
    /// Whether it has the whole blob, checked, on its disk.
    pub holds_blob: bool,
    /// The [ground](Listener::ground) on which its roll call has passed.
    pub roll_call: Option<Ground>,
}

impl Findings {
    /// The ground on which the node may say "available", if there is any.
    pub fn ground(self) -> Option<Ground> {
        assert_ne!(self.roll_call, Some(Ground::Held), "no peer's word is the blob");
        let best = if self.holds_blob { Some(Ground::Held) } else { self.roll_call };
        best.filter(|_| self.has_samples && !self.is_refuted)
    }

    /// Whether a member may say "yes" to other nodes, which takes its count. Silence will not do, for
    /// everybody would inherit its trust in its link. Nor will the blob, which a builder can give to the
    /// members alone, who are few enough to crash. Its own samples are nothing to the others.
    pub fn vouches(self) -> bool {
        self.roll_call == Some(Ground::Counted) && !self.is_refuted
    }
}
