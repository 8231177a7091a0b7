//! The answers to a node that reads a batch, or proves it.

use bytes::Bytes;
use jsonrpsee_types::Id;
use larkspur_gateway::Client;
use larkspur_http::ration::Claim;
use larkspur_runtime::compute::compute;
use larkspur_settlement::{NitroCertificate, keccak, open_payload};
use larkspur_text::json::{Data, Hex};
use serde_json::json;

use crate::backend::Backend;
use crate::calls::{Read, Wanted, respond};
use crate::contract::Contract;
use crate::failure::Failure;
use crate::text::Text;

/// Nitro's number for the preimages that an external provider supplies.
const PREIMAGE_KIND: &str = "3";

/// What the contract would say of `certificate` in a dispute now.
pub(crate) async fn is_valid_now(
    backend: &impl Backend,
    contract: &Contract,
    certificate: &NitroCertificate,
) -> Result<bool, Failure> {
    let NitroCertificate { proof, .. } = certificate;
    match backend.prove(&proof.commitment()).await {
        Some((true_proof, _)) if true_proof == *proof => {
            contract.judge_certified_now(certificate).await
        }
        _ => contract.judge_now(certificate).await,
    }
}

/// A read that may be answered with its batch, however often that answer must be made.
#[derive(Clone)]
pub(crate) struct ValidRead(Read);

/// Refuses a `read` of a batch whose certificate is not known to be valid.
pub(crate) async fn validate(contract: &Contract, read: Read) -> Result<ValidRead, Failure> {
    if let Wanted::Batch { block, .. } = read.wanted
        && !contract.judge(&read.certificate, block).await?
    {
        tracing::warn!(block = %Hex(block), "a Nitro batch has an invalid certificate");
        return Err(Failure::Invalid);
    }
    Ok(ValidRead(read))
}

/// The response to `read`, and the claim on its batch's memory.
pub(crate) async fn answer(
    backend: &impl Backend,
    client: &Client,
    id: Id<'static>,
    ValidRead(read): ValidRead,
) -> Result<(Text, Claim), Failure> {
    let (batch, memory) = backend.get(client, &read.certificate.proof.commitment()).await?;
    Ok((response(id, &read, batch).await, memory))
}

async fn response(id: Id<'static>, read: &Read, batch: Bytes) -> Text {
    let (as_payload, as_preimage) = match read.wanted {
        Wanted::Batch { as_payload, as_preimage, .. } => (as_payload, as_preimage),
        Wanted::Opening { offset } => {
            let proof = compute(batch.len(), move || open_payload(&batch, offset)).await;
            let pieces = vec![respond(id, Ok(json!({ "proof": Data(proof) })))];
            return Text { pieces, batch: Bytes::new() };
        }
    };
    // It stands in for the batch. The caller's ID cannot contain it, since that is shorter.
    let gap = "*".repeat(id.as_str().map_or(0, str::len) + 1);
    let mut fields = json!({});
    if as_payload {
        fields["Payload"] = gap.as_str().into();
    }
    if as_preimage {
        let hash = Hex(keccak(&[&read.certificate.to_bytes()])).to_string();
        fields["Preimages"][PREIMAGE_KIND][hash] = gap.as_str().into();
    }
    Text { pieces: respond(id, Ok(fields)).split(&gap).map(String::from).collect(), batch }
}
