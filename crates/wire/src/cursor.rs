//! Reading untrusted bytes without ever indexing past their end.
//!
//! Invariant: input that is too short gives [`Malformed`], and never a panic.

use std::net::{IpAddr, SocketAddr};

use bytes::BufMut;

use crate::identity::{Contact, Validator};

/// The bytes are not a valid encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding")]
pub struct Malformed;

/// A position in bytes that are being decoded. Each method takes one value, or fails.
#[derive(Clone, Debug)]
pub struct Cursor<'a>(&'a [u8]);

#[expect(missing_docs, reason = "each method is named for the type that it reads")]
impl<'a> Cursor<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (head, rest) = self.0.split_first_chunk().ok_or(Malformed)?;
        self.0 = rest;
        Ok(*head)
    }

    pub fn bytes(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..length).ok_or(Malformed)
    }

    pub fn bool(&mut self) -> Result<bool, Malformed> {
        match self.u8()? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(Malformed),
        }
    }

    pub fn u8(&mut self) -> Result<u8, Malformed> {
        self.array().map(u8::from_le_bytes)
    }

    pub fn u16(&mut self) -> Result<u16, Malformed> {
        self.array().map(u16::from_le_bytes)
    }

    pub fn u32(&mut self) -> Result<u32, Malformed> {
        self.array().map(u32::from_le_bytes)
    }

    pub fn u64(&mut self) -> Result<u64, Malformed> {
        self.array().map(u64::from_le_bytes)
    }

    /// Slots travel as 32 bits, which last 1,600 years.
    pub fn slot(&mut self) -> Result<u64, Malformed> {
        self.u32().map(u64::from)
    }

    pub fn validator(&mut self) -> Result<Validator, Malformed> {
        self.u32().map(Validator)
    }

    pub fn contact(&mut self) -> Result<Contact, Malformed> {
        Ok(Contact { validator: self.validator()?, address: self.address()? })
    }

    pub fn address(&mut self) -> Result<SocketAddr, Malformed> {
        let ip = match self.bool()? {
            false => IpAddr::from(self.array::<4>()?),
            true => IpAddr::from(self.array::<16>()?),
        };
        Ok(SocketAddr::new(ip, self.u16()?))
    }

    /// Values of one kind, up to the end.
    pub fn list<T>(
        &mut self,
        mut item: impl FnMut(&mut Self) -> Result<T, Malformed>,
    ) -> Result<Vec<T>, Malformed> {
        std::iter::from_fn(|| (!self.0.is_empty()).then(|| item(self))).collect()
    }

    /// Everything that is left.
    pub fn rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    /// Fails if anything is left.
    pub fn end(self) -> Result<(), Malformed> {
        if self.0.is_empty() { Ok(()) } else { Err(Malformed) }
    }
}

/// Writes what [`Cursor::contact`] reads.
pub fn put_contact(out: &mut Vec<u8>, Contact { validator, address }: &Contact) {
    out.put_u32_le(validator.0);
    put_address(out, *address);
}

/// Writes what [`Cursor::address`] reads.
pub fn put_address(out: &mut Vec<u8>, address: SocketAddr) {
    out.put_u8(address.is_ipv6().into());
    match address.ip() {
        IpAddr::V4(ip) => out.put_slice(&ip.octets()),
        IpAddr::V6(ip) => out.put_slice(&ip.octets()),
    }
    out.put_u16_le(address.port());
}
