//! Values that the unit tests of several crates need.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use larkspur_wire::{
    Certificate, Decision, HeaderId, PublicKey, SLOT, SlotBuilder, SlotInfo, Time, Validator,
    ValidatorSet,
};

/// The builder and the only validator of every [`slot`].
pub const BUILDER: SlotBuilder = SlotBuilder {
    validator: Validator(0),
    key: PublicKey([0; 32]),
    address: SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1),
};

/// A slot with no committee.
pub fn slot(slot: u64, start: Time) -> SlotInfo {
    let validators = Arc::new(ValidatorSet::new(0, [BUILDER.identity()]).unwrap());
    SlotInfo {
        slot,
        start,
        timing: <_>::default(),
        randomness: [0; 32],
        validators,
        committee: vec![],
        builder: BUILDER,
    }
}

/// A decision that accepts the header whose bytes are all `header`, or none.
pub fn decision(slot: u64, previous: Option<u64>, header: Option<u8>) -> Arc<Decision> {
    let info = self::slot(slot, Time(0) + SLOT * slot as u32);
    let accept = |byte| Certificate { header: HeaderId([byte; 32]), votes: Vec::new() };
    Arc::new(Decision { info: Arc::new(info), previous, accepted: header.map(accept) })
}
