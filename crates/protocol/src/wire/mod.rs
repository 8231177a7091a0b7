//! The wire format: what is in a datagram.
//!
//! A datagram is a [`Datagram`] envelope around at most one [`Message`]. Integers are
//! little-endian, and nothing is optional or self-describing, so each value has one encoding.
//! The first byte is the [`VERSION`].
//!
//! Invariant: decoding never panics, and no datagram is longer than [`DATAGRAM_BYTES_MAX`].
//! `spec/datagrams.md` specifies every byte.

mod chunk;
mod cursor;
mod datagram;
mod hello;
mod limits;
mod mac;
mod message;

pub use chunk::{Hop, Page, Piece, StrandProof};
pub use cursor::{Cursor, Malformed, put_address, put_contact};
pub use datagram::Datagram;
pub use hello::{Cookie, Hello};
pub use larkspur_verdict::Question;
pub use limits::*;
pub use mac::{Channel, PeerDatagram, Unsealed};
pub use message::{Cells, Declined, Fetch, Message, Poll, Seed};

/// The version of the protocol that this program implements. Every datagram begins with it.
pub const VERSION: u8 = 1;

/// The highest slot number that a datagram can name. At one slot in 12 s it is 1,600 years away.
pub const SLOT_NUMBER_MAX: u64 = u32::MAX as u64;

/// The IPv4 and UDP headers, which count against a link like any other byte.
pub const HEADERS_BYTES: usize = 28;

/// The largest payload that fits a 1,500 B packet.
pub const DATAGRAM_BYTES_MAX: usize = 1500 - HEADERS_BYTES;
