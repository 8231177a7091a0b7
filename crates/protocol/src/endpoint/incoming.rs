//! A datagram's way in: it is parsed, its MAC or its cookie is checked, a replay is refused, and the role gets the rest.

use std::net::SocketAddr;

use bytes::Bytes;
use larkspur_wire::{
    Channel, Contact, Cookie, Datagram, HEADERS_BYTES, Hello, Hop, Message, PeerDatagram, Purpose,
    Validator,
};

use super::{Endpoint, Env, Party, Role};
use crate::machine::Dropped;
use crate::tuning::endpoint::{AMPLIFICATION_MAX, STATELESS_REPLIES_MAX};

/// The size on the link of the longest hello.
const HELLO_BYTES: usize = HEADERS_BYTES + Channel::OVERHEAD_BYTES + Hello::BYTES_MAX;

// The shortest message must earn its sender enough credit for a hello.
const _: () = assert!(HELLO_BYTES <= AMPLIFICATION_MAX * (HEADERS_BYTES + Channel::OVERHEAD_BYTES));

impl<R: Role> Endpoint<R> {
    pub(super) fn receive(&mut self, from: SocketAddr, bytes: Bytes) -> Result<(), Dropped> {
        let size = bytes.len() + HEADERS_BYTES;
        if Datagram::other_version(&bytes).is_some_and(|it| self.env.registry.key(it.1).is_some()) {
            return Err(Dropped::UnknownVersion);
        }
        match Datagram::decode(bytes).map_err(|_| Dropped::Malformed)? {
            Datagram::FromPeer(datagram) => {
                self.authenticate(&datagram)?;
                let sender = Contact { validator: datagram.sender, address: from };
                self.receive_from_peer(sender, size, datagram.message)?;
            }
            Datagram::Request(cookie, request) if self.is_cookie(cookie, from) => {
                self.role.receive(&mut self.env, Party::Reader(from), request);
            }
            Datagram::Request(..) if self.stateless_replies.len() < STATELESS_REPLIES_MAX => {
                self.stateless_replies.push_back(from);
            }
            Datagram::Request(..) => return Err(Dropped::QueueFull),
            Datagram::Cookie(cookie) => self.env.reading.take_cookie(from, size, cookie)?,
            Datagram::Open(answer) => {
                let sender = Party::Unauthenticated(self.env.reading.sender(from, size)?);
                // Only what proves itself counts, so a refusal does not.
                if answer.is_data() {
                    self.role.receive(&mut self.env, sender, answer);
                }
            }
        }
        Ok(())
    }

    /// Checks a datagram's MAC, and refuses a replay. A message about a slot counts only from one
    /// of that slot's validators, or from its builder. But any validator may ask for its data, as any
    /// reader may, and may answer such a request, since it may hold the blob.
    fn authenticate(&mut self, datagram: &PeerDatagram) -> Result<(), Dropped> {
        let (Env { registry, .. }, sender) = (&self.env, datagram.sender);
        let is_read = match &datagram.message {
            Message::Fetch(_) | Message::FetchPages { .. } | Message::Decline { .. } => true,
            Message::Page(page) => page.hop() == Hop::ToAsker,
            Message::Cells(cells) => cells.count == 2,
            _ => false,
        };
        let key = match datagram.message.slot() {
            Some(_) if is_read && registry.is_validator(sender) => registry.key(sender),
            Some(slot) => registry.key_in_slot(slot, sender),
            None => registry.key(sender),
        };
        let senders_slot = self.senders_slot(datagram);
        let key_slot = datagram.key_slot(senders_slot).filter(|_| key.is_some());
        let channel = key_slot.and_then(|slot| self.channel_from(sender, slot));
        let made_in =
            channel.and_then(|channel| self.foreseen.verify(&channel, datagram, senders_slot));
        let made_in = made_in.ok_or(Dropped::Unauthenticated)?;
        // Data that comes twice changes nothing, and there is too much of it to remember. A
        // roll call's keys are of any slot, and must not open a generation of the filter each.
        let senders = registry.set_from(made_in).map_or(1, |set| set.len());
        let generation = made_in.clamp(self.latest_slot.saturating_sub(1), self.latest_slot + 1);
        let is_new = datagram.message.is_data()
            || (made_in != generation && datagram.message.purpose() == Purpose::RollCall)
            || self.replays.admit(generation, sender, senders, datagram.replay_tag());
        is_new.then_some(()).ok_or(Dropped::Replayed)
    }

    /// A slot within one of the latest that the sender of `datagram` knew. That is this machine's own,
    /// unless the chain has skipped numbers between the two.
    fn senders_slot(&self, datagram: &PeerDatagram) -> u64 {
        let latest = self.latest_slot;
        if datagram.key_slot(latest).is_some() {
            return latest;
        }
        let is_its_slot = |&slot: &u64| datagram.key_slot(slot) == Some(slot);
        // The next slot's number is unknown, so any will do for a message about the latest.
        let is_current = datagram.message.slot() == Some(latest);
        let next = (latest..).take(if is_current { 256 } else { 0 });
        self.env
            .registry
            .slot_before(latest)
            .into_iter()
            .chain(next)
            .find(is_its_slot)
            .unwrap_or(latest)
    }

    pub(super) fn channel_from(&self, sender: Validator, key_slot: u64) -> Option<Channel> {
        let (secret, chain) = (self.env.shared_secret(key_slot, sender)?, self.env.network.chain);
        let channel = Channel { secret, chain, sender, recipient: self.env.me.validator };
        Some(channel.directed(!self.builds_for_validator()))
    }

    fn receive_from_peer(
        &mut self,
        from: Contact,
        size: usize,
        message: Message,
    ) -> Result<(), Dropped> {
        if let Message::Hello(hello) = &message {
            return self.receive_hello(from, hello);
        }
        if let Message::Claim { slot, nonce, claim } = &message {
            return self.registrar.receive(self.env.now(), from, (*slot, *nonce), claim);
        }
        let builder = message.slot().and_then(|slot| self.env.registry.builder_of(slot));
        let home = self.env.view.validated_address(from.validator);
        match home {
            _ if builder == Some(from) => _ = self.builders_heard.insert(from.validator, true),
            Some(home) => self.notice_source(from, home),
            None => {
                self.env.view.credit(from, AMPLIFICATION_MAX * size - HELLO_BYTES);
                self.greet(from);
            }
        }
        self.deliver(from.validator, message)
    }

    /// Gives the role a message, and notes whether it wasted a signature check. Only the sender's
    /// data is refused afterwards: a dishonest builder can make an honest peer's data fail, and
    /// must not thereby cancel that peer's other messages.
    fn deliver(&mut self, peer: Validator, message: Message) -> Result<(), Dropped> {
        let data_for = message.slot().filter(|_| message.is_data()).map(|slot| (peer, slot));
        if data_for.is_some_and(|it| self.distrusted.contains(&it)) {
            return Err(Dropped::OverBudget);
        }
        let wasted = self.env.work.wasted_checks;
        self.role.receive(&mut self.env, Party::Peer(peer), message);
        if self.env.work.wasted_checks > wasted {
            self.distrusted.extend(data_for);
        }
        Ok(())
    }

    pub(super) fn is_cookie(&self, cookie: Cookie, address: SocketAddr) -> bool {
        self.cookie_key.accepts(cookie, address, self.latest_slot)
    }
}
