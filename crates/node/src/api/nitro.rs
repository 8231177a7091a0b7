//! The gateway behind Nitro's route, with the keys, limits and billing of its other routes.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_builder::hash_payload;
use larkspur_gateway::retrieval::finder::GetRefusal;
use larkspur_gateway::{Client, Gateway, PutRefusal};
use larkspur_http::ration::Claim;
use larkspur_nitro::Backend;
use larkspur_rollup::commitment::Commitment;
use larkspur_settlement::{Certificate, PayloadProof, Subject, Term};
use larkspur_signers::Collector;

use super::limits::{Limits, admit_get};

pub(super) struct NitroBackend {
    pub gateway: Arc<Gateway>,
    pub collector: Arc<Collector>,
    pub limits: Arc<Limits>,
}

impl Backend for NitroBackend {
    fn payload_bytes_max(&self) -> usize {
        self.gateway.payload_bytes_max()
    }

    fn admit(&self, client: &Client, is_write: bool) -> Option<Claim> {
        match is_write {
            true => self.limits.puts.try_claim(client.party, 1),
            false => admit_get(&self.gateway, &self.limits, client.party).ok(),
        }
    }

    async fn put(
        &self,
        client: &Client,
        payload: Bytes,
        held: Option<Claim>,
    ) -> Result<Commitment, PutRefusal> {
        let payload = hash_payload(payload).await;
        drop(held);
        let place = Box::pin(self.gateway.put(client, &payload)).await?;
        self.limits.count_bytes(client, "put", payload.bytes.len());
        Ok(Commitment::Generic(place, payload.digest))
    }

    async fn get(
        &self,
        client: &Client,
        commitment: &Commitment,
    ) -> Result<(Bytes, Claim), GetRefusal> {
        let found = Box::pin(self.gateway.finder.get_for(client.party, commitment)).await;
        found.inspect(|(payload, _)| self.limits.count_bytes(client, "get", payload.len()))
    }

    async fn prove(&self, commitment: &Commitment) -> Option<(PayloadProof, Term)> {
        let slots = self.collector.slots_of(commitment).await.ok()?;
        let proof = self.collector.prove(commitment, &slots).await.ok()?;
        let term = self.collector.certificate(proof.slot()).await.ok()?.term;
        Some((proof, term))
    }

    async fn has_handovers(&self, from: u64, to: u64) -> bool {
        let mut term = from;
        while term < to {
            match self.collector.handover(term).await {
                Ok(Some(Certificate { subject: Subject::Handover(next), .. })) => {
                    term = next.number
                }
                _ => return false,
            }
        }
        true
    }
}
