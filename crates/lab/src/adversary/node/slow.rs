//! A node that does everything, late.
//!
//! Its late pieces still fill downlinks and set honest relays to work, long after they could help.

use std::time::Duration;

use larkspur_protocol::Party;
use larkspur_wire::Message;

use super::attacker::Attacker;
use super::strategy::Strategy;
use crate::scenario::Delays;

pub(super) struct Slow;

impl Strategy for Slow {
    fn hear(&mut self, _: &mut Attacker, _: Party, message: Message) -> Option<Message> {
        Some(message)
    }

    fn say(&mut self, attacker: &mut Attacker, to: Party, message: Message) -> Option<Message> {
        let is_data = matches!(
            message,
            Message::Piece(_)
                | Message::Slim(_)
                | Message::Page(_)
                | Message::Cells(_)
                | Message::Streamed(_)
        );
        if attacker.memory.group.delays == Delays::Cells && !is_data {
            return Some(message);
        }
        let [least_us, most_us] = attacker.memory.group.delay_ms.map(|ms| ms * 1000);
        let delay = Duration::from_micros(attacker.memory.rng.within(least_us..most_us));
        attacker.send_at(attacker.env.now() + delay, to, message);
        None
    }

    fn uses_strands(&self) -> bool {
        true
    }
}
