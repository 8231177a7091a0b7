//! What every behaviour of a malicious node implements.

use larkspur_protocol::Party;
use larkspur_wire::{Header, Message, Time};

use super::attacker::{Attacker, is_claim, is_help, is_question};

/// The code that plays one of a scenario's behaviours. The default methods serve nothing and
/// claim nothing, but let the node ask for data as usual.
pub(super) trait Strategy: Send {
    /// Prepares for a slot in which the node misbehaves, when it is announced.
    fn begin(&mut self, _: &mut Attacker) {}

    /// Acts on a header that the node sees for the first time.
    fn see_header(&mut self, _: &mut Attacker, _: &Header) {}

    /// Filters what the honest node within receives. That node answers whatever reaches it.
    fn hear(&mut self, _: &mut Attacker, _from: Party, message: Message) -> Option<Message> {
        (!is_question(&message)).then_some(message)
    }

    /// Replaces or drops a message that the honest node within wants to send.
    fn say(&mut self, _: &mut Attacker, _to: Party, message: Message) -> Option<Message> {
        (!is_help(&message) && !is_claim(&message)).then_some(message)
    }

    /// Volunteers a message of the strategy's own, when the uplink has nothing else to do.
    fn volunteer(&mut self, _: &mut Attacker) -> Option<(Party, Message)> {
        None
    }

    /// Volunteers a message about the latest slot that has been announced, which may not have started.
    fn next_planned(&mut self, _: &mut Attacker) -> Option<(Party, Message)> {
        None
    }

    /// When the strategy will next volunteer a message, about either slot.
    fn wake_at(&self) -> Option<Time> {
        None
    }

    /// Whether the strategy does anything with a strand. If not, the node is spared the work of
    /// distributing.
    fn uses_strands(&self) -> bool {
        false
    }
}
