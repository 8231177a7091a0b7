//! Reads from a channel's first frame at which block of the rollup the channel begins.
//!
//! A channel is a compressed run of RLP strings, each of which is a batch: a byte for its kind,
//! and then its fields.

use std::io::Read;

use alloy_rlp::{Decodable, Header};
use brotli_decompressor::Decompressor;
use flate2::read::ZlibDecoder;

/// More than the fields of a batch up to its timestamp can take.
const PREFIX_BYTES: u64 = 128;
/// The first byte of a channel that Brotli has compressed.
const BROTLI: u8 = 1;
/// The first byte of a Brotli stream with a window of up to 1 GiB, which the standard forbids.
const LARGE_WINDOW: u8 = 0x11;

/// The time of a channel's first block, in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Start {
    /// As a singular batch gives it.
    Unix(u64),
    /// As a span batch gives it.
    AfterGenesis(u64),
}

/// The start of the channel whose first frame has this `data`, if that can be read from it.
pub(super) fn start(data: &[u8]) -> Option<Start> {
    let reader: Box<dyn Read> = match data {
        [BROTLI, LARGE_WINDOW, ..] => return None,
        [BROTLI, stream @ ..] => Box::new(Decompressor::new(stream, 4096)),
        _ => Box::new(ZlibDecoder::new(data)),
    };
    let mut prefix = Vec::new();
    // The stream may go on in the next frame, so an error only ends the prefix.
    let _ = reader.take(PREFIX_BYTES).read_to_end(&mut prefix);
    match skip_length(&prefix)? {
        [0, list @ ..] => {
            let mut fields = skip_length(list)?;
            // The parent's hash, and the number and hash of the L1 origin.
            for _ in 0..3 {
                Header::decode_bytes(&mut fields, false).ok()?;
            }
            u64::decode(&mut fields).ok().map(Start::Unix)
        }
        [1, fields @ ..] => {
            let varint = &fields[..=fields.iter().take(9).position(|byte| *byte < 0x80)?];
            let seconds = varint.iter().rfold(0, |high, byte| high << 7 | u64::from(byte & 0x7f));
            Some(Start::AfterGenesis(seconds))
        }
        _ => None,
    }
}

/// What follows the length of an RLP string or list. `Header` would demand all of its contents.
fn skip_length(item: &[u8]) -> Option<&[u8]> {
    let length_bytes = (item.first()? & 0x3f).saturating_sub(55);
    item.get(1 + usize::from(length_bytes)..)
}
