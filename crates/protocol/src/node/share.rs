//! A share of the uplink, within which one class of messages goes ahead of a more urgent one.

use larkspur_wire::{HEADERS_BYTES, Message, Time};

use crate::endpoint::{Env, Pacer};

/// About what a peer's datagram takes on the link besides its data: headers, MAC and small fields.
pub(super) const DATAGRAM_OVERHEAD_BYTES: usize = HEADERS_BYTES + 32;

/// About the bytes that `message` takes on the link.
pub(super) fn link_bytes(message: &Message) -> usize {
    DATAGRAM_OVERHEAD_BYTES + message.data_len()
}

/// Keeps a class of messages from being starved. Beyond its share, the class has its usual turn.
pub(super) struct Share(Pacer);

impl Share {
    /// This `share` of the node's uplink.
    pub fn new(env: &Env, share: f64) -> Self {
        Self(Pacer::new((share * env.link().up_bits_per_s as f64) as u64))
    }

    /// The `next` message of the class, if the share has room for one.
    pub fn take<To>(
        &mut self,
        now: Time,
        next: impl FnOnce() -> Option<(To, Message)>,
    ) -> Option<(To, Message)> {
        let addressed = self.0.is_ready(now).then(next)??;
        self.0.sent(now, link_bytes(&addressed.1) - HEADERS_BYTES);
        Some(addressed)
    }
}
