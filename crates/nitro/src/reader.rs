//! The answers to a node that reads a batch, or proves it.

use std::time::Duration;

use bytes::Bytes;
use jsonrpsee_types::Id;
use larkspur_gateway::Client;
use larkspur_http::ration::Claim;
use larkspur_runtime::compute::compute;
use larkspur_settlement::{Hash, NitroCertificate, keccak, open_payload};
use larkspur_text::json::{Data, Hex};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::backend::Backend;
use crate::calls::{Forms, MESSAGE_HEAD_BYTES, Read, respond};
use crate::ethereum::{Block, CannotTell, Tag, unix_s};
use crate::failure::Failure;
use crate::rollup::{Rollup, Verdict};
use crate::text::Text;

/// Nitro's number for the preimages that an external provider supplies.
const PREIMAGE_KIND: &str = "3";
/// A node whose latest block is older than this may have missed a relay.
const HEAD_AGE_MAX_S: u64 = 300;
/// How long a node may take to show a new block. That allows for two missed ones.
const NEXT_BLOCK_WITHIN: Duration = Duration::from_secs(40);

const BEHIND: CannotTell = CannotTell("the Ethereum node is behind");

/// What the prover's contract would say of `certificate` in a dispute now.
///
/// The call names no batch, so only the age of a node's head shows that it lacks no root. A wrong claim
/// cannot win a dispute, since the prover checks it.
pub(crate) async fn is_valid_now(
    backend: &impl Backend,
    rollup: &Rollup,
    certificate: &[u8],
) -> Result<bool, CannotTell> {
    let called_at = unix_s();
    let head = Block::with_tag(&rollup.ethereum, Tag::Latest).await?;
    if rollup.is_valid(certificate, head.state()).await? {
        return Ok(true);
    }
    if called_at.saturating_sub(head.timestamp.0) > HEAD_AGE_MAX_S {
        return Err(BEHIND);
    }
    if !is_certified(backend, certificate).await {
        return Ok(false);
    }
    // Its root may be in a block that the node lacks, however recent its head.
    let next_block = async {
        loop {
            match Block::with_tag(&rollup.ethereum, Tag::Latest).await? {
                head if head.timestamp.0 > called_at => return Ok(head),
                _ => sleep(Duration::from_secs(1)).await,
            }
        }
    };
    let head = timeout(NEXT_BLOCK_WITHIN, next_block).await.unwrap_or(Err(BEHIND))?;
    rollup.is_valid(certificate, head.state()).await
}

/// Whether the signers have certified the very proof in `certificate`.
async fn is_certified(backend: &impl Backend, certificate: &[u8]) -> bool {
    let Ok(NitroCertificate { proof, .. }) = NitroCertificate::from_bytes(certificate) else {
        return false;
    };
    backend.prove(&proof.commitment()).await.is_some_and(|(true_proof, _)| true_proof == proof)
}

/// A read that may be answered with its batch, however often that answer must be made.
#[derive(Clone)]
pub(crate) struct ValidRead {
    certificate: NitroCertificate,
    wanted: Wanted,
}

#[derive(Clone, Copy)]
enum Wanted {
    Batch(Forms),
    Opening { offset: u64 },
}

/// Refuses a `read` of a batch whose certificate is not known to be valid.
pub(crate) async fn validate(rollup: &Rollup, read: Read) -> Result<ValidRead, Failure> {
    let (batch, block, message, forms) = match read {
        Read::Batch { batch, block, message, forms } => (batch, block, message, forms),
        Read::Opening { certificate, offset } => {
            return Ok(ValidRead { certificate, wanted: Wanted::Opening { offset } });
        }
    };
    let certificate = &message[MESSAGE_HEAD_BYTES..];
    // A poster reads its batch back before it posts it, and then names no block.
    if block == Hash::default() {
        if !rollup.is_valid(certificate, json!(Tag::Finalized)).await? {
            return Err(Failure::NotNow("no final block shows the unposted certificate as valid"));
        }
    } else if let Verdict::Invalid(invalid) = rollup.judge(batch, block, &message).await? {
        tracing::warn!(batch, block = %Hex(block), "a Nitro batch has an invalid certificate");
        return Err(Failure::Invalid(invalid));
    }
    let certificate = NitroCertificate::from_bytes(certificate).map_err(|_| {
        Failure::NotNow("the batch is valid, but its certificate is not Larkspur's")
    })?;
    Ok(ValidRead { certificate, wanted: Wanted::Batch(forms) })
}

/// The response to `read`, and the claim on its batch's memory.
pub(crate) async fn answer(
    backend: &impl Backend,
    client: &Client,
    id: Id<'static>,
    read: ValidRead,
) -> Result<(Text, Claim), Failure> {
    let (batch, memory) = backend.get(client, &read.certificate.proof.commitment()).await?;
    Ok((response(id, &read, batch).await, memory))
}

async fn response(id: Id<'static>, read: &ValidRead, batch: Bytes) -> Text {
    let Forms { as_payload, as_preimage } = match read.wanted {
        Wanted::Batch(forms) => forms,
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
