//! The roots that the contract should have, and the order in which they are sent.
//!
//! A root is wanted from when the gateway lists its slot, until a final block is past its term's expiry.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use larkspur_settlement::keccak;
use tokio::time::Instant;

use super::attempts::{Step, certificate_of};
use super::{Concern, POLL_EVERY, Relay};
use crate::outbox::AT_ONCE;
use crate::report::{Event, Item, Result, Unserved};
use crate::served::{ServedRoot, ServedTerm, get};
use crate::view::View;

/// How many roots may wait for a block. That is eight times what the shortest slots make in one,
/// and about 12 million gas.
const WAITING_MAX: usize = 48;
/// How long a round goes on looking at roots. After a restart there are those of every unexpired term.
const LOOK_FOR: Duration = Duration::from_secs(6);
/// How many of the latest roots go before a backlog, since somebody may be waiting for them.
const LATEST: usize = 4;

#[derive(Default)]
struct Wanted {
    /// The Unix second from which the contract no longer takes it.
    expiry: u64,
    /// The number of the block at which it was first seen in the contract.
    seen_at: Option<u64>,
}

#[derive(Default)]
pub(super) struct Roots {
    slots: BTreeMap<u64, Wanted>,
    /// When the puts of each term before the contract's newest are next listed.
    list_at: BTreeMap<u64, Instant>,
}

impl Roots {
    /// Wants those roots again that were seen after the block `shared`.
    pub fn undo_after(&mut self, shared: Option<u64>) {
        for wanted in self.slots.values_mut() {
            wanted.seen_at.take_if(|block| Some(*block) > shared);
        }
    }

    /// Wants the root of `slot` until `expiry`. A gateway that hears late of a term first lists that
    /// term's slots under the one before, so the later expiry counts.
    pub fn want(&mut self, slot: u64, expiry: u64) {
        let wanted = self.slots.entry(slot).or_default();
        wanted.expiry = wanted.expiry.max(expiry);
    }

    fn want_puts_of(&mut self, term: &ServedTerm, view: &View) {
        let (slots, expiry) = (term.slots_with_puts.iter(), term.expiry_unix_s.0);
        for slot in slots.filter(|_| view.block.timestamp.0 < expiry) {
            self.want(slot.0, expiry);
        }
    }
}

impl Relay<'_> {
    /// Adds the slots with puts of the contract's `newest` term, and of some from its `first_term` on.
    ///
    /// A put can turn up in any of those, as after a repair of the archive. The term that is N before the
    /// newest is listed in every Nth round, so even a thousand take only eight calls a round.
    pub(super) async fn list_roots(&mut self, view: &View, first_term: u64, newest: ServedTerm) {
        self.roots.want_puts_of(&newest, view);
        let open = newest.unexpired.iter().rev().map(|number| number.0);
        let open = Vec::from_iter(open.filter(|number| *number >= first_term));
        self.roots.list_at.retain(|number, _| open.contains(number));
        self.troubles.retain(
            |concern, _| !matches!(concern, Concern::EarlierTerm(number) if !open.contains(number)),
        );
        let list_at = |number: &u64| self.roots.list_at.get(number).copied();
        let mut due = Vec::from_iter((0..).zip(open));
        due.retain(|(_, number)| list_at(number) <= Some(Instant::now()));
        due.sort_by_key(|(_, number)| list_at(number));
        due.truncate(AT_ONCE);
        let lists = due.iter().map(|(_, number)| get(self.source, format!("terms/{number}")));
        for (&(age, number), served) in due.iter().zip(join_all(lists).await) {
            let served: Option<ServedTerm> = self.note(Concern::EarlierTerm(number), served);
            let rounds = if served.as_ref().is_some_and(|term| !term.incomplete) { age } else { 0 };
            self.roots.list_at.insert(number, Instant::now() + POLL_EVERY * rounds);
            served.inspect(|term| self.roots.want_puts_of(term, view));
        }
    }

    /// Looks at the roots that are due, and sends those that the contract lacks.
    pub(super) async fn send_roots(&mut self, view: &View) {
        let (began, mut due) = (Instant::now(), self.due_roots(view).into_iter());
        while began.elapsed() < LOOK_FOR {
            let room = WAITING_MAX.saturating_sub(self.outbox.waiting().count());
            let roots = Vec::from_iter(due.by_ref().take(room.min(AT_ONCE)));
            if roots.is_empty() {
                return;
            }
            let steps = join_all(roots.iter().map(|&(slot, _)| self.look_at(view, slot))).await;
            for ((slot, expiry), step) in roots.into_iter().zip(steps) {
                let seen_at = matches!(step, Ok(Step::Done)).then_some(view.block.number.0);
                self.roots.slots.insert(slot, Wanted { expiry, seen_at });
                if !self.take(view, Item::Root(slot), step, expiry).await {
                    return;
                }
            }
        }
    }

    /// The slots whose roots are due, with their expiries. The latest come first, then those that expire
    /// soonest, and last those that keep failing, since each failure may take long.
    fn due_roots(&self, view: &View) -> Vec<(u64, u64)> {
        let due = self.roots.slots.iter().filter(|(slot, wanted)| {
            wanted.seen_at.is_none()
                && view.block.timestamp.0 < wanted.expiry
                && self.is_due(Item::Root(**slot))
        });
        let mut due = Vec::from_iter(due.map(|(slot, wanted)| (*slot, wanted.expiry)));
        let latest = self.roots.slots.keys().nth_back(LATEST - 1).copied().unwrap_or(0);
        let account = self.wallet.address();
        due.sort_by_cached_key(|&(slot, expiry)| {
            let attempts = self.attempts_at(Item::Root(slot));
            let urgency = if attempts.is_stuck() { u64::MAX } else { expiry };
            // Each account has an order of its own, so that two relays share a backlog.
            (slot < latest, urgency, attempts.due_at, keccak(&[&account.0, &slot.to_be_bytes()]))
        });
        due
    }

    async fn look_at(&self, view: &View, slot: u64) -> Result<Step> {
        if self.contract.has_root(slot, &view.block).await? {
            return Ok(Step::Done);
        }
        let ServedRoot { certificate, .. } = get(self.source, format!("slots/{slot}")).await?;
        let certificate = certificate_of(Item::Root(slot), &certificate)?;
        if certificate.term.number > view.newest.number {
            return Err(Unserved::NotYet("the contract has not reached its term".into()).into());
        }
        self.plan(Item::Root(slot), &certificate).await
    }

    /// Forgets the roots whose terms have expired as of a final block, and reports those that the contract lacks.
    pub(super) async fn drop_expired_roots(&mut self) {
        let Some(finalized) = self.finalized else { return };
        let is_open = |wanted: &Wanted| finalized.timestamp.0 < wanted.expiry;
        self.roots.slots.retain(|_, wanted| is_open(wanted) || wanted.seen_at.is_none());
        let unseen = self.roots.slots.iter().filter(|(_, wanted)| !is_open(wanted));
        let unseen = Vec::from_iter(unseen.map(|(slot, _)| *slot).take(AT_ONCE));
        let answers = join_all(unseen.iter().map(|&slot| self.contract.has_root(slot, &finalized)));
        for (&slot, has_root) in unseen.iter().zip(answers.await) {
            let Ok(has_root) = has_root else { continue };
            self.roots.slots.remove(&slot);
            self.forget(Item::Root(slot));
            if !has_root {
                (self.report)(Event::Lost(Item::Root(slot)));
            }
        }
    }
}
