//! Decides when the contract moves to its next term.
//!
//! A handover shuts out the roots of the term before the one that signs it, and until it is sent the
//! contract takes no root of the next. So it waits for each older root that may still be had, and for
//! nothing else. Well before the expiry it goes whatever is lacking, since the contract would die.
//!
//! A reorganisation may undo roots that are not final, and mine the handover first. So until then its
//! transaction names those roots, and reverts if one is lacking.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_settlement::{Certificate, Subject};
use tokio::time::Instant;

use super::attempts::certificate_of;
use super::roots::Taken;
use super::{Concern, Relay};
use crate::report::{Item, RelayError};
use crate::served::ServedTerm;
use crate::view::View;

/// A handover goes with half of the time to spare that it had when it was first seen, within these bounds.
const SPARE: (Duration, Duration) = (Duration::from_mins(1), Duration::from_hours(2));
/// How long a handover waits for another account's root to become final, for each slot of its term. If a
/// reorganisation undid both, they could be mined again in either order, while an account's own keep theirs.
/// This is a quarter of the shortest slot, so that the contract keeps up with terms of any length.
const BURIAL_PER_SLOT: Duration = Duration::from_millis(500);
/// The bounds of that wait. Finality takes up to 19 minutes, unless Ethereum has lost it.
const BURIAL: (Duration, Duration) = (Duration::from_secs(24), Duration::from_mins(25));
/// How many roots a handover's transaction names, which takes about as much gas as 48 roots do. A term
/// with more waits for their finality.
const NAMED_MAX: usize = 2048;
/// How long a last look at the roots that are gone counts, and how much longer for each of them. That lets
/// one look end, however many they are and though some requests fail.
const LAST_LOOK_LASTS: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(2));

/// A handover that the gateway has served.
pub(super) struct Hold {
    certificate: Certificate,
    /// The roots that it shuts out are before this slot.
    first_slot: u64,
    /// The Unix second at which it waits no longer.
    deadline: u64,
    /// How long it waits for another account's root to become final.
    burial: Duration,
    /// When it last began to ask again for the roots that are gone.
    last_look_at: Option<Instant>,
}

impl Relay<'_> {
    pub(super) fn wants_handover(&self, view: &View) -> bool {
        self.goal.is_none_or(|(_, term)| view.newest.number < term)
    }

    /// The handover of the contract's newest term, if it is wanted and the gateway serves it. At its
    /// deadline it is enough that the gateway once did.
    pub(super) fn due_handover(
        &mut self,
        view: &View,
        served: Option<ServedTerm>,
    ) -> Option<Certificate> {
        let (term, item) = (view.newest.number, Item::Handover(view.newest.number));
        self.troubles.retain(
            |concern, _| !matches!(concern, Concern::Item(Item::Handover(old)) if *old < term),
        );
        if !self.wants_handover(view) {
            return None;
        }
        let Some(bytes) = served.and_then(|served| served.handover) else {
            if self.goal.is_some() {
                self.troubles.insert(Concern::Item(item), format!("{item} has no certificate yet"));
            }
            return self.is_last_call(view).then(|| self.holds[&term].certificate.clone());
        };
        let Ok(certificate @ Certificate { subject: Subject::Handover(next), .. }) =
            certificate_of(item, &bytes)
        else {
            return self.note(Concern::Item(item), Err(RelayError::WrongAnswer));
        };
        let expiry = view.newest.expiry.min(next.expiry);
        let spare = (self.time_until(expiry) / 2).clamp(SPARE.0, SPARE.1);
        let (first_slot, deadline) =
            (view.newest.first_slot, expiry.saturating_sub(spare.as_secs()));
        let slots = next.first_slot.saturating_sub(first_slot).try_into().unwrap_or(u32::MAX);
        self.holds.entry(term).or_insert(Hold {
            certificate: certificate.clone(),
            first_slot,
            deadline,
            burial: (BURIAL_PER_SLOT * slots).clamp(BURIAL.0, BURIAL.1),
            last_look_at: None,
        });
        Some(certificate)
    }

    /// The Unix second at which the next handover stops waiting for older roots.
    pub(super) fn handover_deadline(&self, view: &View) -> u64 {
        self.holds.get(&view.newest.number).map_or(u64::MAX, |hold| hold.deadline)
    }

    /// Whether the handover must go in this round, so that older roots get their last try.
    pub(super) fn is_last_call(&self, view: &View) -> bool {
        let item = Item::Handover(view.newest.number);
        self.time_until(self.handover_deadline(view)).is_zero() && !self.outbox.is_waiting(item)
    }

    pub(super) async fn send_handover(
        &mut self,
        view: &View,
        handover: Certificate,
        knows_older_roots: bool,
        is_last_call: bool,
    ) {
        let item = Item::Handover(view.newest.number);
        if self.outbox.is_waiting(item) || self.attempts_at(item).due_at > Some(Instant::now()) {
            return;
        }
        let burial = self.burial(view);
        let older = self.roots.older(view);
        let awaited =
            Vec::from_iter(older.filter(|&(slot, taken)| self.awaits(slot, taken, burial)));
        if is_last_call || (awaited.is_empty() && knows_older_roots) {
            if !is_last_call && !self.take_last_look(view) {
                return;
            }
            let after = if is_last_call { Vec::new() } else { self.unfinal_older_roots(view) };
            let step = self.plan(item, &handover, &after, self.handover_deadline(view)).await;
            self.take(view, item, step).await;
        } else if !knows_older_roots
            || awaited
                .iter()
                .any(|(slot, _)| self.attempts_at(Item::Root(*slot)).failed_at.is_some())
        {
            self.warn(Concern::Item(item), RelayError::Held(item).to_string());
        } else {
            self.troubles.remove(&Concern::Item(item));
        }
    }

    /// How long the next handover waits for another account's root to become final.
    ///
    /// A chain may skip slot numbers, so a term can be far shorter than they suggest. The time from one expiry
    /// to the next shows that. It takes two such steps, since a chain may change how long its terms stay valid.
    fn burial(&self, view: &View) -> Duration {
        let Hold { certificate, burial, .. } = &self.holds[&view.newest.number];
        if let Subject::Handover(next) = certificate.subject
            && let Some(previous) = self.roots.previous_expiry(view)
            && (previous < view.newest.expiry && view.newest.expiry < next.expiry)
        {
            let term_s = (view.newest.expiry - previous).max(next.expiry - view.newest.expiry);
            return (Duration::from_secs(term_s) / 4).clamp(BURIAL.0, *burial);
        }
        *burial
    }

    /// Has each older root that is gone asked for once more, and tells whether all have been. Such roots
    /// are otherwise tried seldom, and the gateway's operator may have restored one since.
    fn take_last_look(&mut self, view: &View) -> bool {
        let older = self.roots.older(view).filter(|(_, taken)| taken.is_none());
        let gone = Vec::from_iter(older.map(|(slot, _)| Item::Root(slot)));
        let lasts = LAST_LOOK_LASTS.0 + LAST_LOOK_LASTS.1 * gone.len() as u32;
        let hold = self.holds.get_mut(&view.newest.number).expect("a due handover has a hold");
        hold.last_look_at.take_if(|at| at.elapsed() > lasts);
        let began = *hold.last_look_at.get_or_insert_with(Instant::now);
        let mut is_done = true;
        for item in gone {
            if let Some(attempts) = self.attempts.get_mut(&item)
                && attempts.failed_at.is_some_and(|(_, last)| last < began)
            {
                (attempts.due_at, is_done) = (None, false);
            }
        }
        is_done
    }

    /// Whether a handover should wait for the older root of `slot`.
    fn awaits(&self, slot: u64, taken: Option<Taken>, burial: Duration) -> bool {
        let Some(Taken { block, at }) = taken else {
            return !self.attempts_at(Item::Root(slot)).is_gone;
        };
        at.elapsed() < burial && !self.is_final(block) && !self.outbox.has_sent(Item::Root(slot))
    }

    fn is_final(&self, block: u64) -> bool {
        self.finalized.is_some_and(|finalized| block <= finalized.number.0)
    }

    /// The slots of the older roots that a reorganisation could still undo, from the last that was taken.
    fn unfinal_older_roots(&self, view: &View) -> Vec<u64> {
        let taken = self.roots.older(view).filter_map(|(slot, taken)| Some((taken?.block, slot)));
        let unfinal = BTreeSet::from_iter(taken.filter(|(block, _)| !self.is_final(*block)));
        unfinal.into_iter().rev().take(NAMED_MAX).map(|(_, slot)| slot).collect()
    }

    /// Stops sending each handover that could now overtake the root of `slot`, whose block has been replaced.
    pub(super) fn withdraw_handovers_after(&mut self, slot: u64) {
        if !self.outbox.has_sent(Item::Root(slot)) {
            for (term, _) in self.holds.iter().filter(|(_, hold)| slot < hold.first_slot) {
                self.outbox.withdraw(Item::Handover(*term));
            }
        }
    }

    /// Forgets the handovers of terms that begin before `slot`.
    pub(super) fn drop_holds_before(&mut self, slot: u64) {
        for (term, _) in Vec::from_iter(self.holds.extract_if(.., |_, hold| hold.first_slot < slot))
        {
            self.forget(Item::Handover(term));
        }
    }
}
