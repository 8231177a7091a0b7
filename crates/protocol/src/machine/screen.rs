//! What a builder reads while it seeds, as a test that another thread can make.
//!
//! Invariant: a screen admits one datagram for each validator at most. So neither strangers nor
//! colluders can give the builder's own thread more work than a healthy network does.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_grid::Hash;
use larkspur_wire::{Channel, Datagram, Keys, Message, Validator, ValidatorSet};
use rustc_hash::FxHashSet;

/// Picks each validator's first authentic "done" of one slot out of all that arrives.
pub struct Screen {
    slot: u64,
    validators: Arc<ValidatorSet>,
    chain: Hash,
    builder: Validator,
    keys: Arc<dyn Keys>,
    admitted: FxHashSet<Validator>,
}

impl Screen {
    /// The screen of `builder`, who has `keys`, for a `slot` of `chain` with these `validators`.
    pub fn new(
        chain: Hash,
        (slot, validators): (u64, Arc<ValidatorSet>),
        (builder, keys): (Validator, Arc<dyn Keys>),
    ) -> Self {
        Self { slot, validators, chain, builder, keys, admitted: FxHashSet::default() }
    }

    /// Whether the builder needs this datagram.
    pub fn admits(&mut self, bytes: &Bytes) -> bool {
        let Ok(Datagram::FromPeer(datagram)) = Datagram::decode(bytes.clone()) else {
            return false;
        };
        let (sender, recipient) = (datagram.sender, self.builder);
        let is_authentic = || {
            let own = self.validators.network_key(recipient).copied();
            let own = own.unwrap_or_else(|| self.keys.public());
            let secret = self.keys.shared_as(&own, self.validators.network_key(sender)?)?;
            Channel { secret, chain: self.chain, sender, recipient }
                .directed(false)
                .verify(&datagram, self.slot)
        };
        datagram.message == Message::Done { slot: self.slot }
            && is_authentic().is_some()
            && self.admitted.insert(sender)
    }
}

/// Leaves out the keys.
impl std::fmt::Debug for Screen {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Screen").field("slot", &self.slot).finish_non_exhaustive()
    }
}
