//! The roots that the contract should have, and the order in which they are sent.
//!
//! The contract takes the roots of its newest term, and the *older* roots, which are those of the
//! term before. A slot's number says which it is, whichever term the gateway lists it under.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use larkspur_settlement::{TermId, keccak};
use tokio::time::Instant;

use super::attempts::{Step, certificate_of};
use super::lasting::Lasting;
use super::{Concern, Relay};
use crate::outbox::AT_ONCE;
use crate::report::{Event, Item, RelayError, Result, Unserved};
use crate::served::{ServedRoot, ServedTerm, get};
use crate::view::View;

/// How many roots may wait for a block. That is eight times what the shortest slots make in one,
/// and about 12 million gas.
const WAITING_MAX: usize = 48;
/// How long a round goes on looking at roots. After a restart there are two terms of them.
const LOOK_FOR: Duration = Duration::from_secs(6);
/// How many of the latest roots go before a backlog, since somebody may be waiting for them.
const LATEST: usize = 4;
/// How many older roots go before any other. If a reorganisation has undone them, an earlier run's
/// handover may be waiting just behind their nonces.
const OLDER_FIRST: usize = WAITING_MAX / 2;
/// How many older roots are then looked at for each of the newest term, which have more time.
const OLDER_FOR_EACH_NEWER: usize = 4;
/// How many numbers are tried for the previous term, if the gateway does not name it.
const SEARCHED_TERMS_MAX: u64 = 16;
/// How long that search may find nothing before the gateway is taken to lack the term. Its operator
/// has that long to upgrade it, in case the term lies further back.
const UNNAMED_FOR_MAX: Duration = Duration::from_hours(1);

/// When a root was first seen in the contract.
#[derive(Clone, Copy)]
pub(super) struct Taken {
    pub block: u64,
    pub at: Instant,
}

/// The part of a term that says which roots it can bring.
#[derive(Clone, Copy)]
struct Span {
    id: TermId,
    first_slot: u64,
    expiry: u64,
}

#[derive(Default)]
pub(super) struct Roots {
    slots: BTreeMap<u64, Option<Taken>>,
    /// The contract's previous term, as the gateway last served it.
    previous: Option<Span>,
    /// A term's number, and how long the gateway has shown no term before it.
    unnamed: (u64, Lasting),
    /// A slot, and the number of a block after which the contract takes no root before that slot.
    closed: Option<(u64, u64)>,
}

impl Roots {
    /// Wants those roots again that were seen after the block `shared`, and gives their slots.
    pub fn undo_after(&mut self, shared: Option<u64>) -> Vec<u64> {
        self.closed.take_if(|(_, block)| Some(*block) > shared);
        let undo = |(slot, taken): (&u64, &mut Option<Taken>)| {
            taken.take_if(|taken| Some(taken.block) > shared).map(|_| *slot)
        };
        self.slots.iter_mut().filter_map(undo).collect()
    }

    /// The older roots, which the next handover shuts out.
    pub fn older(&self, view: &View) -> impl Iterator<Item = (u64, Option<Taken>)> {
        let slots = self.slots.range(self.first_open_slot(view)..view.newest.first_slot);
        slots.map(|(slot, taken)| (*slot, *taken))
    }

    /// The first slot whose root the contract may still take.
    pub fn first_open_slot(&self, view: &View) -> u64 {
        let Some(id) = view.previous else { return view.newest.first_slot };
        match self.previous.filter(|span| span.id == id) {
            Some(span) if span.expiry <= view.block.timestamp.0 => view.newest.first_slot,
            Some(span) => span.first_slot.min(view.newest.first_slot),
            None => 0,
        }
    }

    /// The expiry of the contract's previous term, if the gateway has served that.
    pub fn previous_expiry(&self, view: &View) -> Option<u64> {
        self.previous.filter(|span| Some(span.id) == view.previous).map(|span| span.expiry)
    }

    fn want(&mut self, slots: impl IntoIterator<Item = u64>) {
        for slot in slots {
            self.slots.entry(slot).or_default();
        }
    }
}

impl Relay<'_> {
    /// Adds the slots with puts of the contract's two terms, and tells whether all older ones are known.
    pub(super) async fn list_roots(&mut self, view: &View, newest: Option<&ServedTerm>) -> bool {
        self.roots.want(self.goal.map(|(slot, _)| slot));
        let Some(newest) = newest else { return false };
        if self.goal.is_none() {
            self.roots.want(newest.slots_with_puts.iter().map(|slot| slot.0));
        }
        if self.roots.first_open_slot(view) == view.newest.first_slot {
            self.troubles.remove(&Concern::PreviousTerm);
            return true;
        }
        let is_complete = |term: &ServedTerm| term.incomplete != Some(true);
        let Some(id) = view.previous else { return is_complete(newest) };
        let served = self.term_before(newest, id).await;
        let Some(served) = self.note(Concern::PreviousTerm, served) else { return false };
        let Some(served) = served else { return is_complete(newest) };
        // Otherwise the gateway has missed that term, and has none of its certificates.
        if served.id.0 == id.0 {
            let (first_slot, expiry) = (served.first_slot.0, served.expiry_unix_s.0);
            self.roots.previous = Some(Span { id, first_slot, expiry });
            if self.wants_handover(view) && view.block.timestamp.0 < expiry {
                self.roots.want(served.slots_with_puts.iter().map(|slot| slot.0));
            }
        }
        is_complete(&served) && is_complete(newest)
    }

    /// The gateway's term before `newest`, if it has one. The contract knows that term by its `id` alone.
    async fn term_before(&mut self, newest: &ServedTerm, id: TermId) -> Result<Option<ServedTerm>> {
        let term = |number: u64| get::<ServedTerm>(self.source, format!("terms/{number}"));
        if let Some(number) = newest.previous {
            return term(number.0).await.map(Some);
        } else if newest.incomplete.is_some() {
            return Ok(None);
        }
        let first = newest.term.0.saturating_sub(SEARCHED_TERMS_MAX);
        for number in (first..newest.term.0).rev() {
            match term(number).await {
                Ok(served) if served.id.0 == id.0 => return Ok(Some(served)),
                Ok(_) | Err(RelayError::Gateway(Unserved::NotYet(_) | Unserved::Never(_))) => {}
                Err(error) => return Err(error),
            }
        }
        let why = "the gateway does not name the contract's previous term; upgrade it";
        if self.roots.unnamed.0 != newest.term.0 {
            self.roots.unnamed = (newest.term.0, Lasting::default());
        }
        if first == 0 || self.roots.unnamed.1.see() >= UNNAMED_FOR_MAX {
            Ok(None)
        } else {
            Err(Unserved::Failed(why.into()).into())
        }
    }

    /// Looks at the roots that are due, and sends those that the contract lacks.
    pub(super) async fn send_roots(&mut self, view: &View, is_last_call: bool) {
        let (began, mut due) = (Instant::now(), self.due_roots(view, is_last_call).into_iter());
        while began.elapsed() < LOOK_FOR {
            let room = WAITING_MAX.saturating_sub(self.outbox.waiting().count());
            let slots = Vec::from_iter(due.by_ref().take(room.min(AT_ONCE)));
            if slots.is_empty() {
                return;
            }
            let steps = join_all(slots.iter().map(|&slot| self.look_at(view, slot))).await;
            for (slot, step) in slots.into_iter().zip(steps) {
                if let Ok(Step::Done(block)) = step {
                    let taken = Taken { block, at: Instant::now() };
                    self.roots.slots.insert(slot, Some(taken));
                }
                if !self.take(view, Item::Root(slot), step).await {
                    return;
                }
            }
        }
    }

    fn due_roots(&self, view: &View, is_last_call: bool) -> Vec<u64> {
        let (now, account) = (Instant::now(), self.wallet.address());
        let due_at = |slot: u64| self.attempts_at(Item::Root(slot)).due_at;
        let open = self.roots.slots.range(self.roots.first_open_slot(view)..);
        let wanted = open
            .filter(|(slot, taken)| taken.is_none() && !self.outbox.is_waiting(Item::Root(**slot)));
        let (mut older, mut newer): (Vec<_>, Vec<_>) =
            wanted.map(|(slot, _)| *slot).partition(|slot| *slot < view.newest.first_slot);
        let latest = self.roots.slots.keys().nth_back(LATEST - 1).copied().unwrap_or(0);
        // Each account has an order of its own, so that two relays share a backlog.
        for slots in [&mut older, &mut newer] {
            slots.sort_by_cached_key(|&slot| {
                (slot < latest, due_at(slot), keccak(&[&account.0, &slot.to_be_bytes()]))
            });
        }
        if is_last_call {
            newer.retain(|&slot| due_at(slot) <= Some(now));
            return [older, newer].concat();
        }
        let ranked = |slots: Vec<u64>, first: usize, step| {
            let due = slots.into_iter().filter(move |&slot| due_at(slot) <= Some(now));
            (first..).step_by(step).zip(due)
        };
        let mut all: Vec<(usize, u64)> =
            ranked(older, 0, 1).chain(ranked(newer, OLDER_FIRST, OLDER_FOR_EACH_NEWER)).collect();
        all.sort_unstable();
        all.into_iter().map(|(_, slot)| slot).collect()
    }

    async fn look_at(&self, view: &View, slot: u64) -> Result<Step> {
        if self.contract.has_root(slot, &view.block).await? {
            // A handover waits for older roots to become final, and a new relay has not seen their age.
            return Ok(match self.finalized {
                Some(finalized)
                    if slot < view.newest.first_slot
                        && self.contract.has_root(slot, &finalized).await.unwrap_or(false) =>
                {
                    Step::Done(finalized.number.0)
                }
                _ => Step::Done(view.block.number.0),
            });
        }
        let ServedRoot { certificate, .. } = get(self.source, format!("slots/{slot}")).await?;
        let certificate = certificate_of(Item::Root(slot), &certificate)?;
        let mut deadline = certificate.term.expiry;
        if certificate.term.number > view.newest.number {
            return Err(Unserved::NotYet("the contract has not reached its term".into()).into());
        } else if certificate.term.number < view.newest.number {
            deadline = deadline.min(self.handover_deadline(view));
        }
        self.plan(Item::Root(slot), &certificate, &[], deadline).await
    }

    /// Forgets the roots that the contract no longer takes as of a final block, and reports those that it lacks.
    pub(super) async fn drop_closed_roots(&mut self, view: &View) {
        let present = (self.roots.first_open_slot(view), view.block.number.0);
        let (end, block) = *self.roots.closed.get_or_insert(present);
        let Some(finalized) = self.finalized.filter(|finalized| finalized.number.0 >= block) else {
            return;
        };
        self.roots.slots.retain(|slot, taken| *slot >= end || taken.is_none());
        let unseen =
            Vec::from_iter(self.roots.slots.range(..end).map(|(slot, _)| *slot).take(AT_ONCE));
        if unseen.is_empty() {
            self.roots.closed = None;
            self.drop_holds_before(end);
        }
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
