//! When each node and builder hears from the chain, by the scenario's `[chain]` table.
//!
//! Every honest member has a client of its own, and the clients fail independently. The adversary
//! always hears on time.

use std::time::Duration;

use super::{Population, Who};
use crate::rng::SeededRng;

/// The longest stall that ends, in slots.
const STALL_SLOTS_MAX: u64 = 300;
/// The announcements that a stall has held back come in any order within this time.
const CATCH_UP: Duration = Duration::from_millis(200);

/// How the announcement of one slot reaches one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Announcement {
    /// When the member's client learns of the slot.
    pub at: Duration,
    /// Whether the client fails to pass it on, so that the member hears of it only by a restart.
    pub is_dropped: bool,
}

impl Population {
    /// How `who` is told of `slot`; `None` if the chain skips it, or stalls for good.
    pub fn announcement(&self, who: Who, slot: u64) -> Option<Announcement> {
        let chain = &self.scenario.chain;
        let on_time =
            Announcement { at: self.slot_start(slot) - self.timing().notice(), is_dropped: false };
        if chain.is_reliable() || who.node().is_some_and(|node| !self.is_honest(node)) {
            return Some(on_time);
        }
        let resumes = (slot..slot + STALL_SLOTS_MAX).find(|&it| !chain.stalled.contains(it));
        let resumes = resumes.filter(|_| !chain.skipped.contains(slot))?;
        let mut rng = self.rng(&format!("announcement {slot}"), who.code());
        let catch_up = if resumes > slot { CATCH_UP.mul_f64(rng.unit()) } else { Duration::ZERO };
        Some(Announcement {
            at: self.slot_start(resumes) - self.timing().notice()
                + catch_up
                + self.client_lag(who, &mut rng),
            is_dropped: self.has_bad_client(who) && rng.chance(chain.dropped),
        })
    }

    /// How far behind the client is that joins `who` to the chain in its `life`th run. It may have
    /// restarted too, and so know less than it has already told an earlier run.
    pub fn lag_at_join(&self, who: Who, life: u32) -> Duration {
        self.client_lag(who, &mut self.rng(&format!("join {life}"), who.code()))
    }

    /// Whether `node` is told of `slot` before that starts.
    pub(super) fn is_told_in_time(&self, node: u32, slot: u64) -> bool {
        let announcement = self.announcement(Who::Node(node), slot);
        announcement.is_some_and(|it| !it.is_dropped && it.at <= self.slot_start(slot))
    }

    fn client_lag(&self, who: Who, rng: &mut SeededRng) -> Duration {
        let most_ms = if self.has_bad_client(who) { self.scenario.chain.lag_ms } else { 0 };
        Duration::from_millis(most_ms).mul_f64(rng.unit())
    }

    fn has_bad_client(&self, who: Who) -> bool {
        who.node().is_none_or(|node| self.is_honest(node))
            && self.rng("client", who.code()).chance(self.scenario.chain.share)
    }
}
