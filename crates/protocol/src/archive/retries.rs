//! What a slot's failed repairs add up to: which queue it waits in, and whether it is lost.
//!
//! Invariant: silence and slowness never count towards a loss. They lengthen the next attempt's timeout.

use crate::tuning::archive::MISSES_TO_GIVE_UP;

/// What an attempt has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ending {
    /// It has found lines.
    Found,
    /// It had to give way, which shows nothing.
    Interrupted,
    /// Peers that may have the lines were silent or busy.
    Unanswered,
    /// The custodians lack the lines. Holders and the whole blob were not sought.
    Absent,
    /// Nobody who was asked holds the blob either, and it cannot be rebuilt. Or the lines are forged.
    Unreadable,
}

/// The queues of slots that wait for a repair, from the most urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Queue {
    /// Slots whose repair has not failed.
    Fresh,
    /// Slots on which peers have been silent.
    Unanswered,
    /// Slots that are probably not to be had, or that nobody is owed.
    Doubtful,
}

/// How a slot's repairs have gone so far.
#[derive(Debug, Default)]
pub(super) struct Retries {
    /// Attempts since something last changed, which set the wait before the next.
    pub attempts: u8,
    /// The attempts that went unanswered, each of which doubles the timeout.
    pub unanswered: u8,
    /// Whether peers have said that they lack the lines, and nothing has changed since.
    pub is_absent: bool,
    /// How many attempts have found it unreadable although the node's connection was seen to work.
    misses: u8,
    /// How many bands peers had delivered, of any slot, at the latest miss.
    deliveries_at_miss: u64,
    /// Whether an earlier run has counted it as lost.
    pub was_lost: bool,
}

impl Retries {
    pub fn new(deliveries: u64) -> Self {
        Self { deliveries_at_miss: deliveries, ..Self::default() }
    }

    /// Forgets all failures, because the slot has since been accepted, or whole.
    pub fn reset(&mut self) {
        *self = Self::new(self.deliveries_at_miss);
    }

    /// Notes how an attempt has ended.
    pub fn ended(&mut self, ending: Ending) {
        match ending {
            Ending::Interrupted => {}
            Ending::Found => (self.is_absent, self.misses, self.was_lost) = (false, 0, false),
            Ending::Unanswered => {
                (self.is_absent, self.unanswered) = (false, self.unanswered.saturating_add(1));
            }
            Ending::Absent | Ending::Unreadable => self.is_absent = true,
        }
    }

    /// Notes that an attempt has tried every way in vain, when peers had made so many `deliveries` in all.
    ///
    /// Those who said "absent" may be the colluders, who alone are in the view of a node that is cut off.
    /// So it counts only if peers have delivered something else since the last miss.
    pub fn missed(&mut self, deliveries: u64) {
        if self.deliveries_at_miss < deliveries {
            (self.misses, self.deliveries_at_miss) = (self.misses.saturating_add(1), deliveries);
        }
    }

    pub fn queue(&self) -> Queue {
        match self {
            Self { is_absent: true, .. } | Self { misses: 1.., .. } => Queue::Doubtful,
            Self { unanswered: 1.., .. } => Queue::Unanswered,
            _ => Queue::Fresh,
        }
    }

    pub fn has_given_up(&self) -> bool {
        let has_tried_again = self.is_absent || self.unanswered > 0;
        self.misses >= MISSES_TO_GIVE_UP || self.was_lost && has_tried_again
    }
}
