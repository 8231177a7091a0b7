//! What the chain service and its clients say. A frame is a 32-bit length and that many bytes.

use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;

use bytes::BufMut;
use larkspur_grid::Side;
use larkspur_settlement::Registration;
use larkspur_wire::{
    Contact, Cursor, Decision, HeaderId, Malformed, Network, PublicKey, Share, Signature,
    SlotCodec, SlotInfo, Timing, Validator, Vote,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

/// The longest frame that the service reads, which is more than any request needs.
pub(super) const REQUEST_BYTES_MAX: u32 = 512;
/// The longest frame that a client reads. It has room for the contacts of half a million
/// validators.
pub(super) const ANSWER_BYTES_MAX: u32 = 64 << 20;

/// The first frame from a client.
pub(super) enum Request {
    /// Asks for the network's parameters.
    Network,
    /// Asks for the contacts of the peers that the chain knows.
    Peers,
    /// Asks to make a key a validator. The answer is its number.
    Enrol(PublicKey),
    /// Asks for a list of the slots announced so far, and then for a list of one for each new slot. A node
    /// names its validator and the ID of its verdict log. Each slot comes with whether it has been given to that log.
    Follow(Option<(Validator, u64)>),
    /// Hands in a vote. The answer is an empty frame if the vote counts.
    Vote(Box<Vote>),
    /// Asks for a frame for each decision of the last hour, and then for each new one.
    Decisions,
    /// Answered by the list of those who have enrolled.
    Newcomers,
    /// Registers the `signer`, and asks for a frame for each term, and for each share too if the client
    /// `collects` them. Each further frame from the client is a share.
    Settle { signer: Option<Box<(Validator, Registration)>>, collects: bool },
    /// Asks for the decision on this slot and on some before it, oldest first.
    History(u64),
}

impl Request {
    pub(super) fn encode(&self) -> Vec<u8> {
        match self {
            Self::Network => vec![0],
            Self::Peers => vec![1],
            Self::Enrol(key) => [&[2][..], &key.0].concat(),
            Self::Follow(node) => {
                let mut out = vec![3];
                if let Some((validator, log_id)) = node {
                    out.put_u32_le(validator.0);
                    out.put_u64_le(*log_id);
                }
                out
            }
            Self::Decisions => vec![9],
            Self::Newcomers => vec![10],
            Self::Settle { signer, collects } => {
                let mut out = vec![20, (*collects).into()];
                if let Some((validator, Registration { key, possession })) = signer.as_deref() {
                    out.put_u32_le(validator.0);
                    out.extend(key.iter().chain(&possession.0));
                }
                out
            }
            Self::History(slot) => [&[11][..], &slot.to_le_bytes()].concat(),
            Self::Vote(vote) => {
                let mut out = vec![4];
                out.put_u64_le(vote.slot);
                out.put_u32_le(vote.voter.0);
                out.put_u8(vote.available.is_some().into());
                out.put_slice(&vote.available.map_or([0; 32], |id| id.0));
                out.put_slice(&vote.signature.0);
                out
            }
        }
    }

    pub(super) fn decode(input: &mut Cursor) -> Result<Self, Malformed> {
        Ok(match input.u8()? {
            0 => Self::Network,
            1 => Self::Peers,
            2 => Self::Enrol(PublicKey(input.array()?)),
            3 => Self::Follow(input.list(|input| Ok((input.validator()?, input.u64()?)))?.pop()),
            4 => Self::Vote(Box::new(Vote {
                slot: input.u64()?,
                voter: input.validator()?,
                available: input.bool()?.then_some(HeaderId(input.array()?)),
                signature: Signature(input.array()?),
            })),
            9 => Self::Decisions,
            10 => Self::Newcomers,
            20 => {
                let collects = input.bool()?;
                let mut signers = input.list(|input| {
                    let (validator, key) = (input.validator()?, input.array()?);
                    Ok((
                        validator,
                        Registration {
                            key,
                            possession: larkspur_settlement::Signature(input.array()?),
                        },
                    ))
                })?;
                Self::Settle { signer: signers.pop().map(Box::new), collects }
            }
            11 => Self::History(input.u64()?),
            _ => return Err(Malformed),
        })
    }
}

pub(super) fn put_network(out: &mut Vec<u8>, network: &Network) {
    out.put_slice(&network.chain);
    out.put_u16_le(network.side.get() as u16);
    out.put_u16_le(network.blob_bytes.map_or(0, |bytes| (bytes >> 20) as u16));
    let numbers = [network.committee, network.samples];
    numbers.into_iter().for_each(|number| out.put_u32_le(number));
    out.put_u16_le(network.colluders_max.thousandths());
    out.put_u32_le(network.member_down_mbit);
    let timing = network.timing;
    for span in [timing.slot(), timing.deadline(), timing.notice()] {
        out.put_u64_le(span.as_millis() as u64);
    }
    out.put_u64_le(timing.custody().as_secs());
}

pub(super) fn network(input: &mut Cursor) -> Result<Network, Malformed> {
    Ok(Network {
        chain: input.array()?,
        side: Side::new(input.u16()?.into()).map_err(|_| Malformed)?,
        blob_bytes: Some(u32::from(input.u16()?).saturating_mul(1 << 20))
            .filter(|&bytes| bytes > 0),
        committee: input.u32()?,
        samples: input.u32()?,
        colluders_max: Share::from_thousandths(input.u16()?).ok_or(Malformed)?,
        member_down_mbit: input.u32()?,
        timing: Timing::new(input.u64()?, input.u64()?, Some(input.u64()?), input.u64()?)
            .map_err(|_| Malformed)?,
        band_custodians: larkspur_wire::BAND_CUSTODIANS,
    })
}

pub(super) fn slots(
    codec: &mut SlotCodec,
    input: &mut Cursor,
) -> Result<Vec<(Arc<SlotInfo>, bool)>, Malformed> {
    input.list(|input| Ok((Arc::new(codec.decode(input)?), input.bool()?)))
}

pub(super) fn write_decision(
    stream: impl Write,
    codec: &mut SlotCodec,
    decision: &Decision,
) -> io::Result<()> {
    let mut frame = Vec::new();
    decision.encode(codec, &mut frame);
    write(stream, &frame)
}

pub(super) fn contacts(input: &mut Cursor) -> Result<Vec<Contact>, Malformed> {
    input.list(Cursor::contact)
}

pub(super) fn write(mut stream: impl Write, frame: &[u8]) -> io::Result<()> {
    stream.write_all(&with_length(frame))
}

/// Writes a frame.
pub(super) async fn send(stream: &mut (impl AsyncWrite + Unpin), frame: &[u8]) -> io::Result<()> {
    stream.write_all(&with_length(frame)).await
}

/// Reads a frame from the service.
pub(super) fn read_answer<T>(
    mut stream: impl Read,
    decode: impl FnOnce(&mut Cursor) -> Result<T, Malformed>,
) -> io::Result<T> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let mut frame = room_for(u32::from_le_bytes(length), ANSWER_BYTES_MAX)?;
    stream.read_exact(&mut frame)?;
    decode_whole(&frame, decode)
}

/// Reads a client's frame.
pub(super) async fn receive_request(stream: &mut TcpStream) -> io::Result<Request> {
    decode_whole(&receive(stream, REQUEST_BYTES_MAX).await?, Request::decode)
}

/// Reads a frame of up to `bytes_max`.
pub(super) async fn receive(
    stream: &mut (impl AsyncRead + Unpin),
    bytes_max: u32,
) -> io::Result<Vec<u8>> {
    let mut frame = room_for(stream.read_u32_le().await?, bytes_max)?;
    stream.read_exact(&mut frame).await?;
    Ok(frame)
}

fn with_length(frame: &[u8]) -> Vec<u8> {
    [&(frame.len() as u32).to_le_bytes(), frame].concat()
}

fn room_for(length: u32, bytes_max: u32) -> io::Result<Vec<u8>> {
    let room = (length <= bytes_max).then(|| vec![0; length as usize]);
    room.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, Malformed))
}

fn decode_whole<T>(
    frame: &[u8],
    decode: impl FnOnce(&mut Cursor) -> Result<T, Malformed>,
) -> io::Result<T> {
    let mut input = Cursor::new(frame);
    let value = decode(&mut input).and_then(|value| input.end().map(|()| value));
    value.map_err(|malformed| io::Error::new(ErrorKind::InvalidData, malformed))
}
