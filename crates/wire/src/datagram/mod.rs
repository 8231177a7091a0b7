//! What is in a datagram: an envelope around at most one message.
//!
//! Integers are little-endian, and nothing is optional or self-describing, so each value has one
//! encoding. The first byte is the version.
//!
//! Invariant: decoding never panics, and no datagram is longer than
//! [`DATAGRAM_BYTES_MAX`](crate::DATAGRAM_BYTES_MAX). `spec/datagrams.md` specifies every byte.

pub mod chunk;
mod codec;
pub mod envelope;
pub mod foreseen;
pub mod hello;
pub mod mac;
mod mac_batch;
pub mod message;
pub mod straight;
pub mod stream;
