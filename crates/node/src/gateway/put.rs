//! A [`Gateway`], and how it puts a payload: offer it, have it confirmed from the slot's blob,
//! and otherwise try the next slot. Nothing that a builder says counts towards a confirmation.

use std::sync::Arc;
use std::time::Duration;

use larkspur_protocol::{Network, SLOT, SlotInfo};
use tokio::time::{sleep, timeout};

use super::admission::{Admission, Client, PutRefusal};
use super::commitment::Place;
use super::offer::{Answer, Builders};
use super::retrieval::{Archive, Retrieval};
use crate::bundle::{Payload, payload_bytes_max};
use crate::runtime::system_time;
use crate::state::NodeState;

/// How long to leave a builder that does not answer alone.
const OFFER_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// A running gateway.
pub(crate) struct Gateway {
    network: Network,
    state: NodeState,
    pub retrieval: Retrieval,
    admission: Admission,
    builders: Builders,
}

impl Gateway {
    /// Starts a gateway on the current `tokio` runtime. Its reads share `read_bits_per_s`.
    /// Builders know it by the key with `seed`, and a put waits for `patience` at most.
    pub fn start(
        network: Network,
        state: NodeState,
        archive: Archive,
        read_bits_per_s: u64,
        seed: &[u8; 32],
        patience: Duration,
    ) -> Arc<Self> {
        Arc::new(Self {
            network,
            retrieval: Retrieval::start(network, state.clone(), archive, read_bits_per_s),
            state,
            admission: Admission::new(network.side, patience),
            builders: Builders::new(seed),
        })
    }

    /// The length of the longest payload.
    pub fn payload_bytes_max(&self) -> usize {
        payload_bytes_max(self.network.side)
    }

    /// Tells whether a put of `bytes` would be taken on now, so that a refusal need not wait for
    /// the upload. It reserves nothing.
    pub fn would_take(&self, client: &Client, bytes: usize) -> Result<(), PutRefusal> {
        client.quota.iter().try_for_each(|it| it.check(bytes)).map_err(PutRefusal::QuotaSpent)?;
        if self.retrieval.archive.is_failing() {
            return Err(PutRefusal::NoArchive);
        }
        self.admission.check(client)
    }

    /// Returns once `payload` is in an accepted blob, and in the archive.
    pub async fn put(&self, client: &Client, payload: &Payload) -> Result<Place, PutRefusal> {
        let bytes = payload.bytes.len();
        let ticket = self.admission.admit(client, bytes)?;
        client.quota.iter().try_for_each(|it| it.spend(bytes)).map_err(PutRefusal::QuotaSpent)?;
        let outcome = timeout(self.admission.patience, self.publish(ticket.pseudonym, payload));
        let outcome = outcome.await.unwrap_or(Err(PutRefusal::Late));
        match outcome {
            Ok(_) => ticket.served(),
            Err(_) => client.quota.iter().for_each(|quota| quota.refund(bytes)),
        }
        outcome
    }

    /// Offers `payload` for one slot after another, until a blob has it or there is no prospect.
    async fn publish(&self, client: u64, payload: &Payload) -> Result<Place, PutRefusal> {
        let (mut is_first_slot, give_up) = (true, system_time() + self.admission.patience);
        loop {
            let Ok(info) = timeout(2 * SLOT, self.next_slot()).await else {
                return Err(PutRefusal::NoSlot);
            };
            // This slot and the next are then the last that the client will wait for.
            let is_urgent = info.deadline() + 2 * SLOT > give_up;
            let answer = self.offer(&info, client, payload, is_urgent).await?;
            // Only a newcomer is turned away, so that one builder cannot end the puts that wait.
            match answer {
                Answer::Full if is_first_slot => return Err(PutRefusal::Overloaded),
                Answer::TooLarge if is_first_slot => return Err(PutRefusal::TooLargeForNow),
                _ => {}
            }
            // The blob is worth a look even after a refusal: an earlier offer may have stood.
            if let Some(place) = self.retrieval.blobs.confirm(info.slot, payload).await {
                return Ok(place);
            }
            is_first_slot = false;
        }
    }

    /// Offers `payload` to the builder of a slot, until that answers or the slot starts.
    async fn offer(
        &self,
        info: &SlotInfo,
        client: u64,
        payload: &Payload,
        is_urgent: bool,
    ) -> Result<Answer, PutRefusal> {
        loop {
            match self.builders.offer(info, client, payload, is_urgent).await {
                Answer::None if self.builders.are_out_of_reach() => {
                    return Err(PutRefusal::NoBuilder);
                }
                Answer::None if system_time() + OFFER_AGAIN_AFTER < info.start => {
                    sleep(OFFER_AGAIN_AFTER).await;
                }
                answer => return Ok(answer),
            }
        }
    }

    /// The first slot that has been announced and has not started.
    async fn next_slot(&self) -> Arc<SlotInfo> {
        let open = |info: &&Arc<SlotInfo>| info.start > system_time();
        self.state
            .wait_for(|snapshot| snapshot.slots.values().rev().take_while(open).last().cloned())
            .await
    }
}
