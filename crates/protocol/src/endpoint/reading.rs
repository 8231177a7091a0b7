//! Asking a validator for pages and cells as a reader would, with a cookie and no MAC.
//!
//! A MAC covers its sender's latest slot. So a node whose consensus client has stopped exchanges none with its
//! peers, and cannot prove its address to a new one. It still serves readers.
//!
//! Invariants:
//! - No more datagrams without a MAC are read from an address than have been asked of it.
//! - An address that is not proven is sent a few short requests in each slot, and beyond those at most three
//!   times what it has sent.

use std::net::SocketAddr;

use larkspur_wire::{Contact, Cookie, Datagram, HEADERS_BYTES, Message, Purpose, Validator};
use rustc_hash::FxHashMap;

use crate::machine::{Dropped, Output};
use crate::tuning::endpoint::{AMPLIFICATION_MAX, PROBES_PER_SLOT};

/// What has passed between this node and one address that it asks as a reader.
#[derive(Debug)]
struct Link {
    peer: Validator,
    cookie: Cookie,
    /// How many more datagrams may come from there.
    expected: usize,
    /// How many more bytes may go there, if the address is not proven.
    credit_bytes: usize,
    /// The short requests that have gone there in this slot without credit.
    probes: u8,
    /// Whether it has been asked in this slot.
    is_used: bool,
}

/// The validators that this node may ask as a reader.
#[derive(Debug, Default)]
pub(super) struct Reading {
    /// The latest address that a third party has given for each validator outside the view.
    hints: FxHashMap<Validator, SocketAddr>,
    links: FxHashMap<SocketAddr, Link>,
}

impl Reading {
    /// Keeps the unproven address of a validator that the chain has named.
    pub fn hint(&mut self, contact: Contact) {
        self.hints.insert(contact.validator, contact.address);
    }

    pub fn has_hint(&self, peer: Validator) -> bool {
        self.hints.contains_key(&peer)
    }

    /// The datagram with `request` for `peer`, which goes to its `proven` address if it has one. Where credit is
    /// lacking, one page is asked for instead, which earns more.
    pub fn ask(
        &mut self,
        peer: Validator,
        proven: Option<SocketAddr>,
        mut request: Message,
    ) -> Option<Output> {
        let to = proven.or_else(|| self.hints.get(&peer).copied())?;
        let cookie = Cookie::default();
        let new = Link { peer, cookie, expected: 0, credit_bytes: 0, probes: 0, is_used: true };
        let link = self.links.entry(to).or_insert(new);
        (link.peer, link.is_used) = (peer, true);
        let encode = |request: &Message| Datagram::Request(link.cookie, request.clone()).encode();
        let mut bytes = encode(&request);
        if proven.is_none() {
            match link.credit_bytes.checked_sub(bytes.len() + HEADERS_BYTES) {
                Some(left) => link.credit_bytes = left,
                None if link.probes < PROBES_PER_SLOT => {
                    request = Message::FetchPages { slot: request.slot()?, first: 0, count: 1 };
                    bytes = encode(&request);
                    link.probes += 1;
                }
                None => return None,
            }
        }
        link.expected += usize::from(request.datagrams_paid());
        Some(Output::Send { to, bytes, purpose: Purpose::Read })
    }

    /// Takes a cookie that came `from` an address in a datagram of this `size`.
    pub fn take_cookie(
        &mut self,
        from: SocketAddr,
        size: usize,
        cookie: Cookie,
    ) -> Result<(), Dropped> {
        self.admit(from, size).map(|link| link.cookie = cookie)
    }

    /// The validator that has been asked at the address `from` which an answer of this `size` came.
    pub fn sender(&mut self, from: SocketAddr, size: usize) -> Result<Validator, Dropped> {
        self.admit(from, size).map(|link| link.peer)
    }

    fn admit(&mut self, from: SocketAddr, size: usize) -> Result<&mut Link, Dropped> {
        let link = self.links.get_mut(&from).ok_or(Dropped::Misdirected)?;
        link.expected = link.expected.checked_sub(1).ok_or(Dropped::Misdirected)?;
        link.credit_bytes += AMPLIFICATION_MAX * size;
        Ok(link)
    }

    /// Forgets the links that have been idle for a slot, and the hints that are not `needed`.
    pub fn next_slot(&mut self, needed: impl Fn(Validator) -> bool) {
        self.hints.retain(|&peer, _| needed(peer));
        self.links.retain(|_, link| {
            (link.probes, link.expected) = (0, link.expected / 2);
            std::mem::take(&mut link.is_used)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: Validator = Validator(1);

    fn hinted() -> (Reading, SocketAddr) {
        let (mut reading, address) = (Reading::default(), ([127, 0, 0, 1], 1).into());
        reading.hint(Contact { validator: PEER, address });
        (reading, address)
    }

    #[test]
    fn a_silent_hint_gets_only_probes() {
        let (mut reading, _) = hinted();
        let request = Message::FetchPages { slot: 0, first: 0, count: 16 };
        let sent = (0..100).filter_map(|_| reading.ask(PEER, None, request.clone())?.sends());
        let sizes: Vec<_> = sent.map(|(bytes, ..)| bytes).collect();
        assert_eq!(sizes.len(), usize::from(PROBES_PER_SLOT));
        assert!(sizes.iter().all(|&bytes| bytes < 200), "{sizes:?}");
    }

    #[test]
    fn only_answers_that_were_asked_for_are_read() {
        let (mut reading, address) = hinted();
        assert_eq!(reading.sender(address, 1000), Err(Dropped::Misdirected));
        reading.ask(PEER, Some(address), Message::FetchPages { slot: 0, first: 0, count: 3 });
        assert_eq!((0..100).filter(|_| reading.sender(address, 1000) == Ok(PEER)).count(), 3);
    }
}
