//! Getting a payload into a blob: offer it, and read the ledger to see what came of that.
//!
//! Invariant: a payload is offered again only once the ledger shows that every slot which could have
//! taken it has left it out, even if the put has been repeated or the gateway restarted.
//! Nothing that a builder says counts towards a confirmation.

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
use crate::outbox::{Ticket, Unended};
use crate::refusal::PutRefusal;
use crate::trails::Trail;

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
    pub patience: Duration,
    /// Its place in line, if it is a durable put.
    pub ticket: Option<&'a Ticket>,
}

impl Gateway {
    /// Offers `payload` for one slot after another, until a blob has it or there is no prospect.
    pub(crate) async fn publish(
        &self,
        terms: Terms<'_>,
        payload: &Payload,
    ) -> Result<Place, PutRefusal> {
        let Terms { party, patience, ticket, .. } = terms;
        let (give_up, id) = (Instant::now() + patience, payload.id());
        // A little less, since the last repeat's patience began just before it was resumed.
        let mut trail = self.trails.resume(
            id,
            self.ledger.latest_decided(),
            patience - offer_again_after(self.network.timing),
        );
        let mut is_newcomer = ticket.is_none();
        loop {
            // The ledger does not answer for slots before its origin, so nothing is put there.
            let origin = self.ledger.known_origin();
            let first = trail.map_or(0, |trail| trail.unseen).max(origin);
            let next = timeout(2 * self.network.timing.slot(), self.next_slot(first, trail)).await;
            let (info, is_open) = next.map_err(|_| self.why_no_slot(origin))?;
            let builder = info.builder.key;
            let mut current =
                trail.unwrap_or(Trail { unseen: info.slot, lapses: Time(0), builder });
            if is_open {
                // That is noted first, since the put or the process may end while the offer is on its way.
                (current.lapses, current.builder) =
                    (info.start + offer_stands(info.timing), builder);
                let take_back = || match trail {
                    Some(trail) => self.trails.note(party, id, trail),
                    None => self.trails.forget(id),
                };
                self.trails.save(party, id, current).await.inspect_err(|_| take_back())?;
                let earlier = ticket.and_then(|ticket| self.outbox.before(ticket));
                let after = earlier.as_ref().map(|earlier| earlier.digest);
                let answer = tokio::select! {
                    biased;
                    answer = self.offer(&info, terms, payload, after, give_up) => answer?,
                    () = self.builder_changes(&info) => Answer::None,
                };
                let refusal = match answer {
                    Answer::Full => Some(PutRefusal::Overloaded),
                    // No honest builder's smallest blob is under an eighth of a full one.
                    Answer::TooLarge if payload.bytes.len() > self.payload_bytes_max() / 8 => {
                        Some(PutRefusal::TooLargeForNow)
                    }
                    Answer::TooLarge | Answer::Queued | Answer::None => None,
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
                if let Some(earlier) = earlier
                    && self.ends_before_decision(earlier, &info).await
                {
                    cov_mark::hit!(offer_is_renewed_in_its_turn);
                    trail = Some(current);
                    continue;
                }
            }
            // The blob is worth a look even after a refusal: an earlier offer may have stood.
            while current.unseen <= info.slot {
                match self.keeper.confirm(current.unseen, payload).await {
                    Ok(place) => return Ok(place),
                    Err(left_out_of) => current.unseen = left_out_of + 1,
                }
                self.trails.note(party, id, current);
            }
            trail = Some(current);
        }
    }

    /// Whether the `earlier` put of a line ends before the slot of `info` is decided. An offer that
    /// names it then has to be renewed, or that slot could not take it.
    async fn ends_before_decision(&self, earlier: Unended, info: &SlotInfo) -> bool {
        let decided = self.state.wait_for(|snapshot| {
            (snapshot.decisions.latest()?.info.slot >= info.slot).then_some(())
        });
        tokio::select! {
            biased;
            () = decided => false,
            () = earlier.ended() => true,
        }
    }

    /// Makes no more offers of `payload`, and waits for the ledger to show what became of the last.
    pub(crate) async fn outlast_offers(&self, payload: &Payload) -> Option<Place> {
        let Trail { mut unseen, lapses, .. } = self.trails.get(payload.id())?;
        loop {
            let left_out_of = match self.keeper.confirm(unseen, payload).await {
                Ok(place) => return Some(place),
                Err(slot) => slot,
            };
            if self.state.read(|snapshot| Some(snapshot.decisions.get(left_out_of)?.info.start))
                >= Some(lapses)
            {
                return None;
            }
            unseen = left_out_of + 1;
        }
    }

    fn why_no_slot(&self, origin: u64) -> PutRefusal {
        match self.state.read(|snapshot| snapshot.schedule.slots.keys().next_back().copied()) {
            Some(latest) if latest < origin => PutRefusal::BeforeOrigin(origin),
            _ => PutRefusal::NoSlot,
        }
    }

    /// Offers `payload` to the builder of a slot, until that answers or the slot starts.
    async fn offer(
        &self,
        info: &SlotInfo,
        Terms { client, ticket, .. }: Terms<'_>,
        payload: &Payload,
        after: Option<Digest>,
        give_up: Instant,
    ) -> Result<Answer, PutRefusal> {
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
        loop {
            match self.builders.offer(info, client, payload, standing).await {
                Answer::None if self.builders.are_out_of_reach() => {
                    return Err(PutRefusal::NoBuilder);
                }
                Answer::None
                    if (self.clock)() + offer_again_after(self.network.timing) < info.start =>
                {
                    sleep(offer_again_after(self.network.timing)).await;
                }
                answer => return Ok(answer),
            }
        }
    }

    /// The first announced slot from `first` on that could have a payload, and whether it is still
    /// open to offers. One that is not could have it only by the last offer of its `trail`.
    async fn next_slot(&self, first: u64, trail: Option<Trail>) -> (Arc<SlotInfo>, bool) {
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
                let arrives_by =
                    if is_covered { now + renewal_margin(self.network.timing) } else { now };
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
