//! What a reader is given, and what it gives back.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use larkspur_grid::Manifest;
use larkspur_wire::{Header, HeaderId, Keys, Network, SlotInfo};

use crate::endpoint::LinkRates;
use crate::peers::View;

/// What a reader is given.
pub struct ReaderSetup {
    /// The network's parameters.
    pub network: Network,
    /// Any keys. They are used only to check the builder's signature.
    pub keys: Arc<dyn Keys>,
    /// The nodes that it may ask.
    pub view: View,
    /// Its link, which it fills.
    pub link: LinkRates,
    /// The source of its choices.
    pub secret: [u8; 32],
}

/// What to read.
#[derive(Clone, Debug)]
pub struct Read {
    /// The slot, as the chain tells it.
    pub slot: Arc<SlotInfo>,
    /// The header that the chain accepted. Without it, any that the builder signed will do.
    pub header: Option<HeaderId>,
    /// The bytes of the blob. Whatever lies beyond its end is left out.
    pub bytes: Range<usize>,
    /// How long to try.
    pub patience: Duration,
}

/// Bytes that have been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Retrieved {
    /// The ID of the header that commits to the bytes.
    pub header: HeaderId,
    /// The header that commits to the bytes, with the builder's signature.
    pub signed: Header,
    /// The manifest that the header commits to.
    pub manifest: Arc<Manifest>,
    /// The length of the whole blob.
    pub blob_length: usize,
    /// The bytes that were asked for.
    pub bytes: Vec<u8>,
    /// Whether their own columns have passed, and are zero after the blob's end, so that they have an inclusion proof.
    /// Bytes that were rebuilt from other columns may have one too.
    pub is_provable: bool,
}

/// How far a read has come. Both numbers are zero until the manifest is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The bytes that have arrived.
    pub done_bytes: usize,
    /// The bytes to be read.
    pub total_bytes: usize,
}

/// Why a read ended without its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// Nobody had a header, and clearly more validators said so than can be colluding: the slot
    /// had no blob, or it has expired. A read that names a header never ends so, since one holder is
    /// enough for that blob to exist.
    #[error("this slot has no blob: {absent} of {asked} validators say that they hold none")]
    NoManifest {
        /// The validators that were polled.
        asked: usize,
        /// The polled validators that hold nothing of the slot.
        absent: usize,
    },
    /// No header came, and too few validators said that there is none. The blob may well exist.
    #[error(
        "too few nodes answered, so try again: of {asked} validators, {busy} are busy, \
         {absent} hold nothing of this slot, and the rest are silent"
    )]
    Unanswered {
        /// The validators that were polled.
        asked: usize,
        /// The polled validators that said that they are busy.
        busy: usize,
        /// The polled validators that hold nothing of the slot.
        absent: usize,
    },
    /// Clearly more validators lack the wanted header than can be colluding, and the builder was
    /// seen to have signed another.
    #[error("the blob of this slot has another header")]
    OtherHeader,
    /// The builder committed to something that is not the encoding of a blob.
    #[error("the builder's encoding is wrong, so this slot has no blob")]
    BadEncoding,
    /// The slot has a header, but too little of its blob came in time.
    #[error("custodians served only {done_bytes} of {total_bytes} bytes in time")]
    TimedOut {
        /// The bytes that had arrived.
        done_bytes: usize,
        /// The bytes to be read, or zero if not even the manifest came.
        total_bytes: usize,
    },
}
