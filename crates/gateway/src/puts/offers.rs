//! Making one offer of a payload, whose window the planner has opened.

use std::sync::Arc;

use larkspur_builder::{Standing, offer_stands};
use larkspur_rollup::bundle::{Digest, ENTRY_BYTES, Payload};
use larkspur_rollup::namespace::PutId;
use larkspur_wire::SlotInfo;
use tokio::time::{Instant, sleep};

use super::record::Put;
use crate::gateway::Gateway;
use crate::offer::Answer;
use crate::refusal::PutRefusal;

/// For whom a payload is offered.
pub(crate) enum Sender {
    /// An ordinary put, with the pseudonym of its client and the time at which that stops waiting.
    Waiting(Payload, u64, Instant),
    Durable(Put),
}

/// What came of an offer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Offered {
    pub answer: Answer,
    /// Why it could not be made.
    pub trouble: Option<PutRefusal>,
}

impl Gateway {
    /// The payload of the durable `put` of `id`, from its spool.
    pub(crate) async fn payload_of(&self, id: PutId, put: &Put) -> Result<Payload, PutRefusal> {
        let bytes = self.spools.read(put.spot.as_ref().ok_or(PutRefusal::Damaged)?).await?;
        Ok(Payload { digest: id.digest, bytes, namespace: id.namespace })
    }

    /// Offers `id` for the slot of `info`, to follow the payload `after`, once its window is `logged`.
    pub(crate) async fn offer(
        &self,
        logged: impl Future<Output = Result<(), PutRefusal>>,
        (id, sender): (PutId, Sender),
        info: Arc<SlotInfo>,
        after: Option<Digest>,
    ) -> Offered {
        let (client, ticket, give_up) = match &sender {
            Sender::Waiting(_, client, give_up) => (*client, None, Some(*give_up)),
            Sender::Durable(put) => (self.admission.pseudonym_of(put.client), Some(put.turn), None),
        };
        let came = if let Sender::Durable(put) = &sender { Some(put.since) } else { None };
        let prepare = async {
            logged.await?;
            let payload = match sender {
                Sender::Waiting(payload, ..) => payload,
                Sender::Durable(put) => self.payload_of(id, &put).await?,
            };
            let namespace =
                self.ledger.own().await.namespace_for(id.namespace, payload.bytes.len());
            Ok(Payload { namespace, ..payload })
        };
        let payload = match prepare.await {
            Ok(payload) => payload,
            Err(refusal) => return Offered { answer: Answer::Unsent, trouble: Some(refusal) },
        };
        let (now, slot) = ((self.clock)(), self.network.timing.slot());
        if now >= info.start + offer_stands(info.timing) {
            return Offered { answer: Answer::Unsent, trouble: None };
        }
        let give_up = give_up.map(|give_up| now + (give_up - Instant::now()));
        // This slot and the next are then the last that the client will wait for.
        let is_last = |give_up| info.deadline() + 2 * slot > give_up;
        let is_urgent = give_up.is_some_and(is_last);
        // Another gateway's line holds a durable put back for no longer than an ordinary one.
        let yields =
            !is_urgent && !came.is_some_and(|came| is_last(came + self.admission.patience));
        // A put that ends before this slot is decided should not use up a large payload's turn.
        let last_large = match give_up.is_some_and(|give_up| give_up < info.start + slot / 2) {
            true => info.start,
            false => self.jobs.lock().last_large.get(&client).copied().unwrap_or_default(),
        };
        let standing = Standing { is_urgent, last_large, after, ticket, yields };
        let (mut answer, pause) = (Answer::Unsent, self.network.timing.notice() / 4);
        loop {
            match self.builders.offer(&info, client, &payload, standing).await {
                Answer::Unsent => {}
                Answer::None => answer = Answer::None,
                answer => return Offered { answer, trouble: None },
            }
            if self.builders.are_out_of_reach() {
                return Offered { answer, trouble: Some(PutRefusal::NoBuilder) };
            }
            if (self.clock)() + pause >= info.start {
                return Offered { answer, trouble: None };
            }
            sleep(pause).await;
        }
    }

    /// Why a builder's `answer` leaves a payload of `length` no prospect, if it does and can be believed.
    pub(crate) fn trouble_in(&self, answer: Answer, length: usize) -> Option<PutRefusal> {
        let longest = self.filling_bytes();
        match answer {
            Answer::Full => Some(PutRefusal::Overloaded),
            // No honest builder's smallest blob is under an eighth of a full one.
            Answer::TooLarge if length > longest / 8 => Some(PutRefusal::TooLargeForNow),
            // No honest builder says that of a payload of under half a blob.
            Answer::NeverFits if length + 2 * ENTRY_BYTES > longest / 2 => {
                Some(PutRefusal::NeverFits)
            }
            _ => None,
        }
    }
}
