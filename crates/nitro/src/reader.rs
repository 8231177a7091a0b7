//! The answers that need a batch's bytes.

use base64::prelude::{BASE64_STANDARD, Engine};
use jsonrpsee_types::Id;
use larkspur_gateway::Client;
use larkspur_http::ration::Claim;
use larkspur_runtime::compute::compute;
use larkspur_settlement::{keccak, open_payload};
use larkspur_text::json::{Data, Hex};
use serde_json::{Value, json};

use crate::backend::Backend;
use crate::calls::{Read, Wanted, respond};
use crate::contract::Contract;
use crate::failure::Failure;

/// Nitro's number for the preimages that an external provider supplies.
const PREIMAGE_KIND: &str = "3";

/// The response to `read`, and the claim on its batch's memory.
pub(crate) async fn answer(
    backend: &impl Backend,
    contract: &Contract,
    client: &Client,
    id: Id<'static>,
    read: Read,
) -> Result<(String, Claim), Failure> {
    if let Wanted::Batch { block, .. } = read.wanted
        && !contract.judge(&read.certificate, block).await?
    {
        tracing::warn!(block = %Hex(block), "a Nitro batch has an invalid certificate");
        return Err(Failure::Invalid);
    }
    let (batch, memory) = backend.get(client, &read.certificate.proof.commitment()).await?;
    let text = compute(batch.len(), move || respond(id, Ok(result(&read, &batch)))).await;
    Ok((text, memory))
}

fn result(read: &Read, batch: &[u8]) -> Value {
    match read.wanted {
        Wanted::Opening { offset } => json!({ "proof": Data(open_payload(batch, offset)) }),
        Wanted::Batch { as_payload, as_preimage, .. } => {
            let mut fields = json!({});
            if as_payload {
                fields["Payload"] = BASE64_STANDARD.encode(batch).into();
            }
            if as_preimage {
                let hash = Hex(keccak(&[&read.certificate.to_bytes()])).to_string();
                fields["Preimages"][PREIMAGE_KIND][hash] = BASE64_STANDARD.encode(batch).into();
            }
            fields
        }
    }
}
