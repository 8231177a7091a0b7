//! `addresses`: lie about where everybody is, and follow those who move before they know it.
//!
//! The lies are told on the wire, below any strategy, because an endpoint keeps hellos to itself:
//!
//! - Every hello tells its recipient that it is at one colluder's address. All liars name the same
//!   one, and another in each slot. They also say so unasked, to a few honest nodes in each slot.
//! - Whatever is for a peer goes to where that peer's datagrams last came from. So a node that has
//!   moved without noticing still hears the colluders, and nobody else.
//!
//! A group that *shuns* sends no hello at all, and does the rest.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use larkspur_protocol::{Counters, Input, Machine, Output, Work};
use larkspur_wire::{
    Channel, Contact, Datagram, Hello, Keys, Message, Purpose, SlotInfo, Time, Validator,
};
use rustc_hash::FxHashMap;

use crate::participants::Participants;
use crate::population::{Population, Who};
use crate::rng::SeededRng;
use crate::scenario::AddressConduct;

/// The honest nodes that one liar misleads unasked in a slot. Between them, the liars reach each
/// honest node about a dozen times.
const LIES_PER_SLOT: usize = 8;

/// A malicious node's machine, with its hellos rewritten.
pub(super) struct AddressLiar {
    inner: Box<dyn Machine>,
    conduct: AddressConduct,
    me: Contact,
    keys: Arc<dyn Keys>,
    population: Arc<Population>,
    /// Where everybody was at the start.
    book: Arc<larkspur_protocol::AddressBook>,
    rng: SeededRng,
    slot: Option<Arc<SlotInfo>>,
    /// The peers that have sent it a hello, by the addresses that they have had.
    askers: FxHashMap<SocketAddr, Validator>,
    /// Where each peer that has moved was last heard from, by the address that it had at the start.
    followed: FxHashMap<SocketAddr, SocketAddr>,
    outbox: VecDeque<(SocketAddr, Bytes)>,
}

impl AddressLiar {
    /// Wraps the machine of the node `number`.
    pub fn new(
        participants: &Participants,
        number: u32,
        conduct: AddressConduct,
        inner: Box<dyn Machine>,
    ) -> Self {
        let (who, population) = (Who::Node(number), participants.population().clone());
        Self {
            inner,
            conduct,
            me: *participants.contact(who).expect("a node has a contact"),
            keys: participants.keys(who),
            book: participants.book().clone(),
            rng: population.rng("address lies", number.into()),
            population,
            slot: None,
            askers: FxHashMap::default(),
            followed: FxHashMap::default(),
            outbox: VecDeque::new(),
        }
    }

    /// The false address of this slot, with the port of `true_address`.
    fn false_address(&self, true_address: SocketAddr) -> SocketAddr {
        let turn = self.slot.as_ref().map_or(0, |info| info.slot as usize);
        let is_colluder = |it: &&Contact| self.population.group(it.validator.0).is_some();
        let chosen = self.book.contacts().iter().filter(is_colluder).cycle().nth(turn % 16);
        SocketAddr::new(chosen.expect("it is one itself").address.ip(), true_address.port())
    }

    fn encode(&mut self, recipient: Validator, message: &Message) -> Option<Bytes> {
        let info = self.slot.as_ref()?;
        let secret = self.keys.shared(info.validators.key(recipient)?)?;
        let chain = self.population.network().chain;
        let channel = Channel { secret, chain, sender: self.me.validator, recipient };
        Some(channel.encode(info.slot, self.rng.bits() as u16, message))
    }

    fn lie_unasked(&mut self) {
        for _ in 0..LIES_PER_SLOT {
            let Contact { validator, address } = *self.rng.pick(self.book.contacts());
            let address = self.followed.get(&address).copied().unwrap_or(address);
            let lie = Hello::new(self.me.address, self.false_address(address));
            let lie = self.encode(validator, &Hello { is_settled: true, ..lie }.into());
            let is_honest = self.population.is_honest_node(validator.0);
            self.outbox.extend(lie.filter(|_| is_honest).map(|bytes| (address, bytes)));
        }
    }

    fn overhear(&mut self, from: SocketAddr, bytes: &Bytes) {
        let Ok(Datagram::FromPeer(datagram)) = Datagram::decode(bytes.clone()) else { return };
        let Some(&Contact { validator, address: first }) = self.book.get(datagram.sender) else {
            return;
        };
        if from != first {
            self.followed.insert(first, from);
        }
        if let Message::Hello(_) = datagram.message {
            self.askers.extend([(first, validator), (from, validator)]);
        }
    }

    /// What to send in place of `bytes`, a hello for the peer at `to`.
    fn falsify(&mut self, to: SocketAddr, bytes: Bytes) -> Option<Bytes> {
        let (Ok(Datagram::FromPeer(datagram)), Some(&peer)) =
            (Datagram::decode(bytes.clone()), self.askers.get(&to))
        else {
            return Some(bytes);
        };
        match datagram.message {
            Message::Hello(hello) => {
                self.encode(peer, &Hello { to: self.false_address(to), ..*hello }.into())
            }
            _ => Some(bytes),
        }
    }
}

impl Machine for AddressLiar {
    fn handle(&mut self, now: Time, input: Input) {
        match &input {
            Input::Datagram { from, bytes, .. } => self.overhear(*from, bytes),
            Input::Slot(info) => {
                self.slot = Some(info.clone());
                if self.conduct == AddressConduct::Lie {
                    self.lie_unasked();
                }
            }
            _ => {}
        }
        self.inner.handle(now, input);
    }

    fn poll(&mut self, now: Time) -> Option<Output> {
        if let Some((to, bytes)) = self.outbox.pop_front() {
            return Some(Output::Send { to, bytes, purpose: Purpose::Hello });
        }
        loop {
            let output = self.inner.poll(now)?;
            let Output::Send { to, bytes, purpose } = output else { return Some(output) };
            let bytes = match purpose {
                Purpose::Hello if self.conduct == AddressConduct::Shun => None,
                Purpose::Hello | Purpose::Greeting => self.falsify(to, bytes),
                _ => Some(bytes),
            };
            if let Some(bytes) = bytes {
                let to = self.followed.get(&to).copied().unwrap_or(to);
                return Some(Output::Send { to, bytes, purpose });
            }
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.inner.wake_at()
    }

    fn take_work(&mut self) -> Work {
        self.inner.take_work()
    }

    fn counters(&self) -> &Counters {
        self.inner.counters()
    }
}
