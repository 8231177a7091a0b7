//! Lies about what a custodian needs and what a distributor has room for, where pieces go straight.

use larkspur_wire::{Message, Need, Room};

use crate::scenario::Appetite;

/// What a node with this `appetite` says in place of `message`.
pub(super) fn feign(appetite: Appetite, message: Message) -> Message {
    let (lacks_pages, pieces_per_s, strands, gap_us) = match appetite {
        Appetite::True => return message,
        Appetite::Endless => (true, u32::MAX, u16::MAX, 1),
        Appetite::Sated => (false, 0, 0, 0),
        Appetite::Crawling => (true, 1, 0, u32::MAX),
    };
    match message {
        Message::Need(need) => Message::Need(Need { lacks_pages, supply: 0, pieces_per_s, ..need }),
        Message::Room(room) => Message::Room(Room { strands, gap_us, ..room }),
        message => message,
    }
}
