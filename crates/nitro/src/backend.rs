//! What the provider needs of a gateway.

use bytes::Bytes;
use larkspur_gateway::retrieval::finder::GetRefusal;
use larkspur_gateway::{Client, PutRefusal};
use larkspur_http::ration::Claim;
use larkspur_rollup::commitment::Commitment;
use larkspur_settlement::{PayloadProof, Term};

/// A gateway, with the keys, limits and quotas of its other routes.
pub trait Backend: Send + Sync + 'static {
    /// The length of the longest payload.
    fn payload_bytes_max(&self) -> usize;

    /// Takes on a call of a poster or of a reader, for as long as the claim is kept.
    fn admit(&self, client: &Client, is_write: bool) -> Option<Claim>;

    /// Returns once `payload` is in an accepted blob, and in the archive. `held` is the claim with
    /// which it has come, if it is long.
    fn put(
        &self,
        client: &Client,
        payload: Bytes,
        held: Option<Claim>,
    ) -> impl Future<Output = Result<Commitment, PutRefusal>> + Send;

    /// The payload that `commitment` names, and the claim on its memory.
    fn get(
        &self,
        client: &Client,
        commitment: &Commitment,
    ) -> impl Future<Output = Result<(Bytes, Claim), GetRefusal>> + Send;

    /// The proof of a payload and the term that has certified its slot, once one has.
    fn prove(
        &self,
        commitment: &Commitment,
    ) -> impl Future<Output = Option<(PayloadProof, Term)>> + Send;

    /// Whether the signers have certified each handover between the terms with these numbers.
    fn has_handovers(&self, from: u64, to: u64) -> impl Future<Output = bool> + Send;
}
