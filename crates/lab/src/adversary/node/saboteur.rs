//! Those who do real work, but only where it does harm.
//!
//! This protocol judges the whole network by one band, lets a relay stay quiet if a mate has sent
//! it the same piece, and believes a piece that says "pass me on". Each conduct here turns one of
//! those savings against it. Their roll call is a turncoat's.

use larkspur_grid::Axis;
use larkspur_protocol::wire::{Hop, Message};
use larkspur_protocol::{Band, Party, Validator};
use rustc_hash::FxHashSet;

use super::Conduct;
use super::idlers::Turncoat;
use super::stage::Stage;
use crate::dice::mix;

/// Copies that are sent back to a relay.
const ECHOES: usize = 2;

/// Works well for all column bands but a few, and says "done" with the rest.
///
/// The other bands finish early and ease off, and so may the builder. Nearly every node has a
/// sample in a band that is left behind.
#[derive(Default)]
pub(super) struct Boycott {
    starved: Vec<Band>,
}

impl Conduct for Boycott {
    fn begin(&mut self, stage: &mut Stage) {
        let bands: Vec<_> = Band::all(stage.env.network.side, Axis::Column).collect();
        let count = (stage.plot.group.starve_share * bands.len() as f64).ceil() as usize;
        self.starved = stage.plot.cast.dice("starved", stage.slot()).choose(bands, count);
        if self.starved.contains(&stage.scene.band) {
            let done = Message::Done { slot: stage.slot() };
            stage.send_at(stage.scene.info.start, stage.builder(), done);
        }
    }

    fn hear(&mut self, stage: &mut Stage, from: Party, message: Message) -> Option<Message> {
        Turncoat.hear(stage, from, message)
    }

    fn say(&mut self, stage: &mut Stage, to: Party, message: Message) -> Option<Message> {
        match (&message, to) {
            (Message::Piece(_), Party::Peer(peer)) => {
                stage.band_of(peer).filter(|band| !self.starved.contains(band)).map(|_| message)
            }
            (Message::Done { .. }, _) => Some(message),
            _ => Turncoat.say(stage, to, message),
        }
    }

    fn uses_strands(&self) -> bool {
        true
    }
}

/// Relays to all its mates but the committee's members and a few more.
///
/// A later, honest relay has then had the piece already, and sees no reason to pass it on.
#[derive(Default)]
pub(super) struct Favouritism {
    /// Chooses the few, and is the same for all colluders.
    salt: u64,
}

impl Conduct for Favouritism {
    fn begin(&mut self, stage: &mut Stage) {
        self.salt = stage.plot.cast.dice("starved", stage.slot()).bits();
    }

    fn hear(&mut self, stage: &mut Stage, from: Party, message: Message) -> Option<Message> {
        Turncoat.hear(stage, from, message)
    }

    fn say(&mut self, stage: &mut Stage, to: Party, message: Message) -> Option<Message> {
        let (true, Party::Peer(peer)) = (is_relayed(&message), to) else {
            return Turncoat.say(stage, to, message);
        };
        let draw = mix(self.salt ^ u64::from(peer.0)) as f64 / u64::MAX as f64;
        let is_starved =
            stage.scene.info.in_committee(peer) || draw < stage.plot.group.starve_share;
        (!is_starved).then_some(message)
    }
}

/// Tells every honest mate that it is the relay of a piece, so that all of them relay it.
#[derive(Default)]
pub(super) struct Incitement {
    mates: FxHashSet<Party>,
}

impl Conduct for Incitement {
    fn begin(&mut self, stage: &mut Stage) {
        self.mates = stage.honest_mates().into_iter().map(Party::Peer).collect();
    }

    fn hear(&mut self, stage: &mut Stage, from: Party, message: Message) -> Option<Message> {
        Turncoat.hear(stage, from, message)
    }

    fn say(&mut self, stage: &mut Stage, to: Party, message: Message) -> Option<Message> {
        match &message {
            Message::Piece(piece) if self.mates.contains(&to) => {
                Some(Message::Piece(piece.with_hop(Hop::ToRelay)))
            }
            Message::Page(page) if self.mates.contains(&to) && page.hop() == Hop::ToMate => {
                Some(Message::Page(page.with_hop(Hop::ToRelay)))
            }
            _ => Turncoat.say(stage, to, message),
        }
    }
}

/// Sends each piece straight back to the relay that it came from, as if mates had relayed it too.
///
/// A crowded relay takes copies to mean that its work is done, and drops its remaining mates.
#[derive(Default)]
pub(super) struct Hush {
    mates: Vec<Validator>,
}

impl Conduct for Hush {
    fn begin(&mut self, stage: &mut Stage) {
        self.mates = stage.honest_mates();
    }

    fn hear(&mut self, stage: &mut Stage, from: Party, message: Message) -> Option<Message> {
        let is_honest_relay =
            |peer: &Validator| stage.env.view.address(*peer).map(Party::Guest) == Some(from);
        if is_relayed(&message) && self.mates.iter().any(is_honest_relay) {
            (0..ECHOES).for_each(|_| stage.send(from, message.clone()));
        }
        Turncoat.hear(stage, from, message)
    }

    fn say(&mut self, stage: &mut Stage, to: Party, message: Message) -> Option<Message> {
        Turncoat.say(stage, to, message)
    }
}

fn is_relayed(message: &Message) -> bool {
    match message {
        Message::Piece(piece) => piece.hop() == Hop::ToMate,
        Message::Page(page) => page.hop() == Hop::ToMate,
        _ => false,
    }
}
