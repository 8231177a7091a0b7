//! The proof of an address, on the wire: a number that is sent there and must come back, as in
//! QUIC's path validation (RFC 9000, 8.2).

use std::net::SocketAddr;

use bytes::BufMut;

use crate::addresses::Addresses;
use crate::cursor::{Cursor, Malformed, put_address};

/// A number that only somebody at a given address can have been sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cookie(pub [u8; 8]);

/// The one message by which two validators prove their addresses to each other.
///
/// A MAC does not cover the addresses in an IP header, so the ones that matter are in here. A third
/// party can pass the message on, but cannot put its own address in the sender's place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// What the recipient must send back, to show that it receives at `to`.
    pub cookie: Cookie,
    /// The cookie of the hello that this one answers, or zeros.
    pub echo: Cookie,
    /// Whether the sender already has proof that the recipient is at `to`, and so needs no answer.
    pub is_settled: bool,
    /// Where the sender has sent this.
    pub to: SocketAddr,
    /// Where the sender wants to be reached.
    pub from: Addresses,
}

impl Hello {
    /// The length of the longest, with its kind: one to an IPv6 address, from both families.
    pub const BYTES_MAX: usize = 1 + 2 * size_of::<Cookie>() + 1 + 19 + (7 + 19);

    /// A hello that asks for an answer, with no cookies yet.
    pub fn new(from: impl Into<Addresses>, to: SocketAddr) -> Self {
        let blank = Cookie::default();
        Self { cookie: blank, echo: blank, is_settled: false, to, from: from.into() }
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.cookie.0);
        out.put_slice(&self.echo.0);
        out.put_u8(self.is_settled.into());
        [self.to].into_iter().chain(self.from.iter()).for_each(|it| put_address(out, it));
    }

    pub(super) fn decode(input: &mut Cursor) -> Result<Self, Malformed> {
        let (cookie, echo) = (Cookie(input.array()?), Cookie(input.array()?));
        let (is_settled, to) = (input.bool()?, input.address()?);
        let listed = input.list(Cursor::address)?;
        let from = Addresses::from_iter(listed.iter().copied());
        from.iter()
            .eq(listed)
            .then_some(Self { cookie, echo, is_settled, to, from })
            .ok_or(Malformed)
    }
}
