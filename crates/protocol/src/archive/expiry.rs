//! Which slots had expired before the custody period was lengthened, and so are owed to nobody.
//!
//! A folder knows only when its own period grew, and its peers' may have grown long before. A new one knows
//! nothing. So an expiry is *doubted* until peers confirm it. Slots expire in order, so their word that one has
//! expired stands for all older ones.

use larkspur_wire::{Declined, Time, Timing};

use super::entry::Entry;
use super::inventory::Inventory;
use super::replies::{Gist, Replies};
use super::retries::Ending;
use super::search::Stage;
use crate::endpoint::Env;
use crate::tuning::archive::FRUITLESS_ATTEMPTS_MAX;

impl Inventory {
    /// The slots that the node lacks and takes for expired, and that peers may still keep, newest first.
    pub fn doubted_expiries(&self, now: Time) -> impl Iterator<Item = &Entry> {
        let unconfirmed = self.in_custody(now).rev();
        unconfirmed.take_while(|entry| Some(entry.info.slot) > self.expiry_confirmed).filter(
            |entry| {
                let may_have_blob = entry.accepted().is_some() || entry.search != Stage::Closed;
                entry.is_expired && may_have_blob && entry.is_short()
            },
        )
    }

    /// The newest of those, about which peers are asked first.
    pub fn doubted_expiry(&self, now: Time) -> Option<u64> {
        self.doubted_expiries(now).next().map(|entry| entry.info.slot)
    }

    /// Takes `slot`, which peers lack, and all before it for expired if their `replies` show that. A new disk
    /// has no other way to learn that the period was shorter. None is shorter than the default.
    pub fn learn_expiry(&mut self, env: &Env, slot: u64, ending: Ending, replies: &Replies) {
        let Some(entry) = self.entries.get(&slot) else { return };
        let newest = self.entries.values().next_back().unwrap_or(entry);
        let is_shown = entry.info.start + Timing::DEFAULT.custody() < env.now()
            && match ending {
                Ending::Found | Ending::Interrupted => false,
                // Validators that have left need not stay beyond the period that they knew.
                Ending::Unanswered => [entry, newest]
                    .iter()
                    .any(|entry| replies.show_expiry_despite_silence(env, &entry.info.validators)),
                Ending::Absent | Ending::Unreadable => {
                    replies.show_expiry(&entry.info.validators, env.network().colluders_max)
                }
            };
        if is_shown {
            self.expiry_confirmed = self.expiry_confirmed.max(Some(slot));
            if !entry.is_expired {
                self.expired_until(entry.announced.deadline());
            }
        }
    }

    /// Ends the doubt about `slot`, if the node takes it for expired and the `replies` to its attempts agree.
    pub fn confirm_expiry(&mut self, slot: u64, ending: Ending, replies: &Replies) {
        let Some(entry) = self.entries.get(&slot).filter(|entry| entry.is_expired) else { return };
        let is_confirmed = match ending {
            Ending::Found | Ending::Interrupted => false,
            // Peers with a shorter period may never have been told of the slot, and then say nothing.
            Ending::Unanswered
                if replies.gist() != Gist::Mixed
                    && entry.retries.unanswered >= FRUITLESS_ATTEMPTS_MAX =>
            {
                true
            }
            _ => {
                entry.search == Stage::Closed
                    && (entry.accepted().is_some() || replies.has(Declined::Expired))
            }
        };
        self.expiry_confirmed = self.expiry_confirmed.max(is_confirmed.then_some(slot));
    }

    /// Asks about the expired slots anew, because a keeper that was silent is back and may have them.
    pub fn doubt_expiry_again(&mut self, now: Time) {
        if self.expiry_confirmed.take().is_none() {
            return;
        }
        for entry in self.entries.values_mut().filter(|entry| entry.is_expired) {
            if !entry.deniers.are_all(&entry.info.validators) {
                entry.search_anew();
            }
            entry.retries.unanswered = 0;
            entry.retry_soon(now);
        }
    }
}
