//! Getting a payload into a blob: offer it, and read the ledger to see what came of that.
//!
//! Invariant: a payload is offered again only once the ledger shows that every slot which could have
//! taken it has left it out, even if the put has been repeated or the gateway restarted.
//! Nothing that a builder says counts towards a confirmation.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use larkspur_builder::{Standing, offer_stands};
use larkspur_http::Party;
use larkspur_rollup::bundle::{Digest, Payload};
use larkspur_rollup::commitment::Place;
use larkspur_wire::{SlotInfo, Time, Timing};
use tokio::time::{Instant, sleep, timeout};

use crate::gateway::Gateway;
use crate::offer::Answer;
use crate::quota::Bill;
use crate::refusal::PutRefusal;
use crate::repeats::REPEATS_WITHIN;
use crate::ticket::Ticket;
use crate::trails::Trail;

/// For how many slots in a row builders must say that a payload never fits, before it makes way for
/// its line. The chain may only be busy for a while, so a put that holds up nobody goes on.
pub(crate) const MISFITS_MAX: u32 = 10;

/// How long to leave a builder that does not answer alone.
fn offer_again_after(timing: Timing) -> Duration {
    timing.notice() / 4
}

/// How long before a slot an offer that stands may still be renewed. If a renewal reached an older
/// builder just after it had taken the payload, it would be a new offer, and publish it twice.
fn renewal_margin(timing: Timing) -> Duration {
    timing.notice() / 4
}

/// For whom a payload is published, and how.
#[derive(Clone, Copy)]
pub(crate) struct Terms<'a> {
    /// Whose share of the trails it takes.
    pub party: Party,
    /// The pseudonym of its client.
    pub client: u64,
    /// When its client stops waiting.
    pub give_up: Instant,
    /// Its place in line, if it is a durable put.
    pub ticket: Option<&'a Ticket>,
    pub bill: &'a Bill,
}

/// The listings of a payload that none of its offers need have led to.
struct Listings {
    /// One that the ledger's recent records may lack.
    archived: Option<u64>,
    /// The slots from which it could not be confirmed.
    refuted: BTreeSet<u64>,
}

impl Gateway {
    /// Offers `payload` for one slot after another, until a blob has it or there is no prospect.
    pub(crate) async fn publish(
        &self,
        terms: Terms<'_>,
        payload: &Payload,
    ) -> Result<Place, PutRefusal> {
        let (Terms { party, ticket, .. }, id) = (terms, payload.id());
        let slot_wait = 2 * self.pace();
        let is_told = self.state.wait_for(|snapshot| {
            (!snapshot.schedule.slots.is_empty() || snapshot.decisions.latest().is_some())
                .then_some(())
        });
        timeout(slot_wait, is_told).await.map_err(|_| PutRefusal::NoSlot)?;
        let (mut trail, mut listings) = Box::pin(self.look_back(terms, payload)).await;
        let (mut is_newcomer, mut misfits) = (ticket.is_none(), 0);
        // Whether any builder may have the payload. A durable put needs its trail in any case.
        let mut is_sent = trail.is_some() || ticket.is_some();
        loop {
            if let Some(place) = self.confirm_listed(terms, payload, &mut listings).await? {
                return Ok(place);
            }
            if is_newcomer {
                terms.bill.open().await?;
            }
            // The ledger does not answer for slots before its origin, so nothing is put there.
            let origin = self.ledger.known_origin();
            let first = trail.map_or(0, |trail| trail.unseen).max(origin);
            let leads = ticket.is_some_and(|ticket| self.outbox.lock().leads_others(ticket));
            let next = timeout(slot_wait, self.next_slot(first, trail, leads)).await;
            let (info, is_open) = next.map_err(|_| self.why_no_slot(origin))?;
            if self.listing(terms, payload, &listings).is_some() {
                continue;
            }
            let builder = info.builder.key;
            let mut current =
                trail.unwrap_or(Trail { unseen: info.slot, lapses: Time(0), builder });
            if is_open {
                let turn = ticket.map(|ticket| self.outbox.lock().offer(ticket, info.slot));
                let after = match turn.transpose() {
                    Ok(after) => after.flatten(),
                    Err(earlier) => {
                        cov_mark::hit!(put_waits_for_its_line);
                        earlier.moved().await;
                        continue;
                    }
                };
                // That is noted first, since the put or the process may end while the offer is on its way.
                (current.lapses, current.builder) =
                    (info.start + offer_stands(info.timing), builder);
                let take_back = || match trail {
                    Some(trail) => self.trails.note(party, id, trail),
                    None => self.trails.forget(id),
                };
                if self.unknown_offers_lapse().is_some_and(|lapses| self.is_undecided(lapses)) {
                    self.trails.note_incomplete(current.lapses);
                }
                self.trails.save(party, id, current).await.inspect_err(|_| take_back())?;
                Box::pin(self.note_offers_for(&info)).await;
                let answer = tokio::select! {
                    biased;
                    answer = self.offer(&info, terms, payload, after) => answer,
                    () = self.builder_changes(&info) => Ok(Answer::None),
                };
                let (Ok(last) | Err(last)) = answer;
                is_sent |= last != Answer::Unsent;
                let Ok(answer) = answer else {
                    if !is_sent {
                        self.trails.forget(id);
                    }
                    return Err(PutRefusal::NoBuilder);
                };
                let refusal = match answer {
                    Answer::Full => Some(PutRefusal::Overloaded),
                    // No honest builder's smallest blob is under an eighth of a full one.
                    Answer::TooLarge if payload.bytes.len() > self.payload_bytes_max() / 8 => {
                        Some(PutRefusal::TooLargeForNow)
                    }
                    Answer::TooLarge
                    | Answer::NeverFits
                    | Answer::Queued
                    | Answer::Unsent
                    | Answer::None => None,
                };
                // Only a newcomer is turned away, so that one builder cannot end the puts that wait.
                if let Some(refusal) = refusal.filter(|_| is_newcomer) {
                    take_back();
                    return Err(refusal);
                }
                // An older builder counts from when the offer arrived, which may have been late.
                current.lapses = current.lapses.max((self.clock)() + offer_stands(info.timing));
                is_newcomer = false;
                self.trails.note(party, id, current);
                // No honest builder says that of a payload of under half a blob.
                if answer == Answer::NeverFits
                    && payload.packed_bytes() > self.payload_bytes_max() / 2
                {
                    misfits += 1;
                    self.admission.note_progress();
                } else {
                    misfits = 0;
                }
                if misfits >= MISFITS_MAX && leads {
                    return Err(PutRefusal::NeverFits);
                }
            }
            // The blob is worth a look even after a refusal: an earlier offer may have stood.
            while current.unseen <= info.slot {
                match self.read_back(current.unseen, payload, ticket.is_some()).await {
                    Ok(place) => return Ok(place),
                    Err(left_out_of) => {
                        listings.refuted.insert(left_out_of);
                        current.unseen = left_out_of + 1;
                    }
                }
                self.trails.note(party, id, current);
            }
            trail = Some(current);
        }
    }

    /// Waits until the ledger shows what it can of earlier puts of `payload`. Gives the trail that they
    /// have left, or may have.
    async fn look_back(&self, terms: Terms<'_>, payload: &Payload) -> (Option<Trail>, Listings) {
        // Any payload may be among the last offers of earlier runs: `data_dir` may be a copy from amid them.
        let (id, unknown) = (payload.id(), self.last_offer_of_earlier_runs().await);
        let own = match terms.ticket {
            // The trail may be an earlier put's, whose copy does not count for this one.
            Some(ticket) => self.trails.get(id).map(|trail| Trail {
                unseen: trail.unseen.max(ticket.first_slot.unwrap_or(0)),
                ..trail
            }),
            None => self.trails.resume(id),
        };
        let unknown = unknown.filter(|last| own.is_none_or(|own| own.lapses < last.lapses));
        if let Some(last) = unknown.filter(|last| last.unseen > self.ledger.known_origin()) {
            let reached = self.state.wait_for(|snapshot| {
                let decided = &snapshot.decisions.latest()?.info;
                (decided.slot >= last.unseen - 1 || decided.start >= last.lapses).then_some(())
            });
            reached.await;
        }
        let unknown = unknown.filter(|last| self.is_undecided(last.lapses));
        let archived = self.find_copy(id).await;
        (unknown.or(own), Listings { archived, refuted: BTreeSet::new() })
    }

    /// The next slot that lists `payload`. For a durable put, the half hour counts from when it came.
    fn listing(&self, terms: Terms<'_>, payload: &Payload, listings: &Listings) -> Option<u64> {
        let (id, Listings { archived, refuted }) = (payload.id(), listings);
        let since_it_came = || {
            let (came, first) = (terms.ticket?.time()?, terms.ticket?.first_slot?);
            let age = REPEATS_WITHIN + (self.clock)().since(came);
            self.keeper.listing_among(id, age, |slot| slot >= first && !refuted.contains(&slot))
        };
        let archived = archived.filter(|slot| !refuted.contains(slot));
        archived
            .or_else(since_it_came)
            .or_else(|| self.keeper.recent_listing(id, REPEATS_WITHIN, refuted))
    }

    /// Confirms `payload` from a recent blob, if one has it. That goes by the ledger, and so works after
    /// a restart and at another gateway too.
    async fn confirm_listed(
        &self,
        terms: Terms<'_>,
        payload: &Payload,
        listings: &mut Listings,
    ) -> Result<Option<Place>, PutRefusal> {
        while let Some(slot) = self.listing(terms, payload, listings) {
            Box::pin(self.open_unless_archived(terms.bill, payload.digest)).await?;
            if let Ok(place) = self.read_back(slot, payload, terms.ticket.is_some()).await {
                return Ok(Some(place));
            }
            listings.refuted.insert(slot);
        }
        Ok(None)
    }

    /// Makes no more offers of a durable put, and waits for the ledger to show what became of the last.
    pub(crate) async fn outlast_offers(
        &self,
        terms: Terms<'_>,
        payload: &Payload,
    ) -> Option<Place> {
        let (trail, mut listings) = self.look_back(terms, payload).await;
        if let Some(Trail { mut unseen, lapses, .. }) = trail {
            loop {
                let left_out_of = match self.read_back(unseen, payload, true).await {
                    Ok(place) => return Some(place),
                    Err(slot) => slot,
                };
                if self.state.read(|snapshot| Some(snapshot.decisions.get(left_out_of)?.info.start))
                    >= Some(lapses)
                {
                    break;
                }
                unseen = left_out_of + 1;
            }
        }
        self.confirm_listed(terms, payload, &mut listings).await.expect("it has been paid for")
    }

    fn why_no_slot(&self, origin: u64) -> PutRefusal {
        match self.state.read(|snapshot| snapshot.schedule.slots.keys().next_back().copied()) {
            Some(latest) if latest < origin => PutRefusal::BeforeOrigin(origin),
            _ => PutRefusal::NoSlot,
        }
    }

    /// Offers `payload` to the builder of a slot, until that answers or the slot starts. If builders are
    /// out of reach, the error says whether this one may have it.
    async fn offer(
        &self,
        info: &SlotInfo,
        Terms { client, ticket, give_up, .. }: Terms<'_>,
        payload: &Payload,
        after: Option<Digest>,
    ) -> Result<Answer, Answer> {
        let give_up = (self.clock)() + (give_up - Instant::now());
        // This slot and the next are then the last that the client will wait for.
        let is_urgent = info.deadline() + 2 * self.network.timing.slot() > give_up;
        // A put that ends before this slot is decided should not use up a large payload's turn.
        let last_large = match give_up < info.start + self.network.timing.slot() / 2 {
            true => info.start,
            false => self.last_large.lock().get(&client).copied().unwrap_or_default(),
        };
        let ticket = ticket.map(|ticket| ticket.serial);
        let standing = Standing { is_urgent, last_large, after, ticket };
        let namespace =
            self.ledger.own().await.namespace_for(payload.namespace, payload.bytes.len());
        let payload = &Payload { namespace, ..payload.clone() };
        let (mut unanswered, pause) = (Answer::Unsent, offer_again_after(self.network.timing));
        loop {
            match self.builders.offer(info, client, payload, standing).await {
                Answer::Unsent => {}
                Answer::None => unanswered = Answer::None,
                answer => return Ok(answer),
            }
            if self.builders.are_out_of_reach() {
                return Err(unanswered);
            }
            if (self.clock)() + pause >= info.start {
                return Ok(unanswered);
            }
            sleep(pause).await;
        }
    }

    /// The first announced slot from `first` on that could have a payload, and whether it is still
    /// open to offers. One that is not could have it only by the last offer of its `trail`.
    ///
    /// A payload that `leads` a line needs time for the others' uploads too. Where decisions come late,
    /// a line that got into its slot only in part would wait for them once more.
    async fn next_slot(
        &self,
        first: u64,
        trail: Option<Trail>,
        leads: bool,
    ) -> (Arc<SlotInfo>, bool) {
        let (lapses, builder) =
            trail.map_or((Time(0), None), |trail| (trail.lapses, Some(trail.builder)));
        let next = self.state.wait_for(|snapshot| {
            let (now, decided) =
                ((self.clock)(), snapshot.decisions.latest().map(|it| it.info.slot));
            let is_unannounced =
                trail.is_some() && snapshot.schedule.slots.range(..=first).next().is_none();
            let mut before =
                snapshot.schedule.slots.range(..first).next_back().map(|(_, info)| info);
            snapshot.schedule.slots.range(first..).find_map(|(&slot, info)| {
                // A slot whose announcement was missed may have taken the offer. It is looked for first.
                let follows_unheard = before.replace(info).is_some_and(|it| {
                    first.max(it.slot + 1) < slot
                        && it.start + self.network.timing.slot() < lapses
                        && it.start + 2 * self.network.timing.slot() <= info.start
                });
                // After a restart, the client need not announce again the slots of an earlier run's offer.
                if follows_unheard || is_unannounced {
                    return Some((info.clone(), false));
                }
                let is_covered = info.start < lapses && builder == Some(info.builder.key);
                let arrives_by = if is_covered || leads {
                    now + renewal_margin(self.network.timing)
                } else {
                    now
                };
                let is_open = arrives_by < info.start && decided < Some(slot);
                (is_open || is_covered).then(|| (info.clone(), is_open))
            })
        });
        next.await
    }

    /// Returns when the slot of `info` is decided, and another builder or a standby is next. An upload
    /// that is still running would then only keep its payload from that one.
    async fn builder_changes(&self, info: &SlotInfo) {
        let changes = self.state.wait_for(|snapshot| {
            let (_, next) = snapshot.schedule.slots.range(info.slot + 1..).next()?;
            (next.builder != info.builder)
                .then(|| snapshot.decisions.settling(info.slot))?
                .map(drop)
        });
        changes.await;
    }
}
