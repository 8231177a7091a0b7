//! What a custodian owes a member's stream, by the rules of [`larkspur_wire::streaming`].

use larkspur_grid::Context;
pub use larkspur_wire::streaming::{PING_TURNS, REQUEST_TURNS, lanes_needed, pieces_owed};
use larkspur_wire::{SlotInfo, Validator, streaming};

use crate::peers::Custodians;

/// The lanes outside its own band in which `member` is owed pieces.
pub fn lanes_owed(
    info: &SlotInfo,
    context: &Context,
    custodians: &Custodians,
    member: Validator,
) -> Vec<u8> {
    let Some(key) = info.validators.key(member) else { return Vec::new() };
    streaming::lanes_owed(context, (member, key), |band| custodians.size(band))
}
