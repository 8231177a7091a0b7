//! The JSON-RPC methods, and the reading of their parameters.

use bytes::Bytes;
use jsonrpsee_types::{Id, Request, Response, ResponsePayload};
use larkspur_relay::Quantity;
use larkspur_settlement::{Hash, NitroCertificate, keccak};
use larkspur_text::json::{Data, Hex};
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::failure::Failure;

/// The bytes of a sequencer message before its certificate.
pub(crate) const MESSAGE_HEAD_BYTES: usize = 40;
/// The longest ID that is text. It is kept for as long as its call lasts.
const ID_BYTES_MAX: usize = 256;
/// More than any transaction can post. A message with such a certificate must get its "invalid",
/// however small blobs are, or the poster could stall every reader.
pub(crate) const CERTIFICATE_BYTES_MAX: usize = 1 << 20;

pub(crate) enum Call {
    HeaderBytes,
    Read(Read),
    /// Of a certificate, or of bytes that are none.
    Validity(Vec<u8>),
    Write(Write),
}

/// A call that needs a batch's bytes.
pub(crate) enum Read {
    /// Of the `batch` with this number, which was posted in this Ethereum `block`.
    Batch { batch: u64, block: Hash, message: Vec<u8>, forms: Forms },
    /// Of the proof of 32 bytes.
    Opening { certificate: NitroCertificate, offset: u64 },
}

/// Which of Nitro's two forms of a batch are wanted.
#[derive(Clone, Copy)]
pub(crate) struct Forms {
    pub as_payload: bool,
    pub as_preimage: bool,
}

/// A call of the batch poster.
pub(crate) enum Write {
    MaxSize,
    Store(Bytes),
    Start(Start),
    Chunk { stream: u64, index: u64, bytes: Vec<u8> },
    Commit { stream: u64 },
}

/// The announcement of a batch that will come in chunks.
#[derive(Clone, Copy)]
pub(crate) struct Start {
    pub unix_s: u64,
    pub chunks: u64,
    pub chunk_bytes: u64,
    pub total_bytes: u64,
}

/// Reads a request, and gives its ID if it has one.
pub(crate) fn parse(text: &[u8]) -> (Id<'static>, Result<Call, Failure>) {
    match serde_json::from_slice::<Request>(text) {
        Ok(request) if request.id.as_str().is_none_or(|id| id.len() <= ID_BYTES_MAX) => {
            (request.id.clone().into_owned(), call(&request))
        }
        _ => (Id::Null, Err(Failure::NoRequest)),
    }
}

/// The text of the response to the call `id`.
pub(crate) fn respond(id: Id, outcome: Result<Value, Failure>) -> String {
    let payload = outcome.map_or_else(ResponsePayload::error, ResponsePayload::success);
    serde_json::to_string(&Response::new(payload, id)).expect("a response is JSON")
}

fn call(request: &Request) -> Result<Call, Failure> {
    Ok(match request.method.strip_prefix("daprovider_").ok_or(Failure::NoMethod)? {
        "getSupportedHeaderBytes" => Call::HeaderBytes,
        "recoverPayload" => recover(request, true, false)?,
        "collectPreimages" => recover(request, false, true)?,
        "recoverPayloadAndPreimages" => recover(request, true, true)?,
        "generateReadPreimageProof" => {
            let (Quantity(offset), Data(bytes)) =
                parameters(request, "expected an offset and a certificate, in hex")?;
            let certificate = NitroCertificate::from_bytes(&bytes)
                .map_err(|_| Failure::WrongParameters("those bytes are no certificate"))?;
            Call::Read(Read::Opening { certificate, offset })
        }
        "generateCertificateValidityProof" => {
            let (Data(bytes),) = parameters(request, "expected a certificate, in hex")?;
            Call::Validity(postable(bytes)?)
        }
        method => Call::Write(write(method, request)?),
    })
}

fn recover(request: &Request, as_payload: bool, as_preimage: bool) -> Result<Call, Failure> {
    let (Quantity(batch), Hex(block), Data(message)) =
        parameters(request, "expected a batch's number, its block's hash and its message, in hex")?;
    // The inbox writes the head, so a message without one is the caller's mistake and not the poster's.
    if message.len() < MESSAGE_HEAD_BYTES {
        return Err(Failure::WrongParameters("a sequencer message begins with 40 bytes of head"));
    }
    let message = postable(message)?;
    Ok(Call::Read(Read::Batch { batch, block, message, forms: Forms { as_payload, as_preimage } }))
}

/// Refuses `bytes` that are too long to have been posted, before they are sent on to Ethereum.
fn postable(bytes: Vec<u8>) -> Result<Vec<u8>, Failure> {
    let too_long = Failure::WrongParameters("a certificate has at most 1 MiB");
    (bytes.len() <= MESSAGE_HEAD_BYTES + CERTIFICATE_BYTES_MAX).then_some(bytes).ok_or(too_long)
}

/// An archive keeps a batch for good, so its expiry is ignored.
fn write(method: &str, request: &Request) -> Result<Write, Failure> {
    Ok(match method {
        "getMaxMessageSize" => Write::MaxSize,
        "store" => {
            let (Data(batch), Quantity(_expiry)) =
                parameters(request, "expected a batch and its expiry, in hex")?;
            Write::Store(batch.into())
        }
        "startChunkedStore" => {
            let expected = "expected a time, a count, two sizes, an expiry and their hash, in hex";
            let (time, count, each, total, expiry, Hex(hash)) = parameters(request, expected)?;
            let numbers = [time, count, each, total, expiry].map(|Quantity(number)| number);
            check(hash, &[], &numbers)?;
            let [unix_s, chunks, chunk_bytes, total_bytes, _expiry] = numbers;
            Write::Start(Start { unix_s, chunks, chunk_bytes, total_bytes })
        }
        "sendChunk" => {
            let (Quantity(stream), Quantity(index), Data(bytes), Hex(hash)) =
                parameters(request, "expected an ID, an index, a chunk and their hash, in hex")?;
            check(hash, &bytes, &[stream, index])?;
            Write::Chunk { stream, index, bytes }
        }
        "commitChunkedStore" => {
            let (Quantity(stream), Hex(hash)) =
                parameters(request, "expected an ID and its hash, in hex")?;
            check(hash, &[], &[stream])?;
            Write::Commit { stream }
        }
        _ => return Err(Failure::NoMethod),
    })
}

/// The parser's own error would quote the caller, so `expected` stands in for it.
fn parameters<T: DeserializeOwned>(
    request: &Request,
    expected: &'static str,
) -> Result<T, Failure> {
    request.params().parse().map_err(|_| Failure::WrongParameters(expected))
}

/// Checks the `hash` that ends each call of a stream. It shows damage, and authenticates nothing.
fn check(hash: Hash, chunk: &[u8], numbers: &[u64]) -> Result<(), Failure> {
    let numbers = Vec::from_iter(numbers.iter().flat_map(|number| number.to_be_bytes()));
    let mismatch = Failure::WrongParameters("the hash is not that of the other parameters");
    (hash == keccak(&[chunk, &numbers])).then_some(()).ok_or(mismatch)
}
