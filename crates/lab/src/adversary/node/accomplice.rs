//! A member of a `victims` group: the best of peers to the slot's victims, and no use to others.
//!
//! It says "yes" to a victim from the first moment and at every beat, and has the builder send it
//! whatever it asks for. With `drown`, it also goes for the noes that the victim would hear.

use std::time::Duration;

use larkspur_grid::{Axis, Column, LineId};
use larkspur_protocol::wire::{Fetch, Message};
use larkspur_protocol::{Band, Party, Time, Validator};

use super::Conduct;
use super::flood::{Throttle, bulk};
use super::idlers::claiming;
use super::stage::{Stage, is_request_for_data, is_unasked_data};
use crate::adversary::builder::withheld_columns;
use crate::adversary::tip::Tip;
use crate::scenario::Drown;

/// When a flood begins. By then the victims have the manifest and most of their samples.
const DROWN_FROM: Duration = Duration::from_millis(1000);
/// Copies of each "yes" to a victim that is being drowned, so that one gets through.
const YES_COPIES: usize = 4;

#[derive(Default)]
pub(super) struct Accomplice {
    /// The latest slot announced, and its victims in order.
    victims: (u64, Vec<u32>),
    /// Whom it floods in that slot.
    drowned: Vec<Validator>,
    throttle: Throttle,
}

impl Accomplice {
    fn victim(&self, stage: &Stage, party: Party) -> Option<Validator> {
        let Party::Peer(peer) = party else { return None };
        let (slot, victims) = &self.victims;
        (*slot == stage.slot() && victims.binary_search(&peer.0).is_ok()).then_some(peer)
    }
}

impl Conduct for Accomplice {
    fn begin(&mut self, stage: &mut Stage) {
        let victims = stage.plot.cast.victims(stage.slot());
        self.drowned = match stage.plot.group.drown {
            Drown::Deniers if !victims.is_empty() => deniers(stage, &victims),
            Drown::Victims => victims.iter().copied().map(Validator).collect(),
            _ => Vec::new(),
        };
        self.throttle = Throttle::opening_at(stage.scene.info.start + DROWN_FROM);
        self.victims = (stage.slot(), victims);
    }

    fn hear(&mut self, stage: &mut Stage, from: Party, message: Message) -> Option<Message> {
        let Some(victim) = self.victim(stage, from) else {
            let is_question = is_request_for_data(&message) || matches!(message, Message::Poll(_));
            return (!is_question).then_some(message);
        };
        let (columns, first, count) = match message {
            Message::Ask { position, .. } => {
                (position.column.0..position.column.0 + 1, position.row.0, 1)
            }
            Message::Fetch(Fetch { line: LineId::Column(column), lines, first, count, .. }) => {
                (column.0..column.0 + u16::from(lines), first, count)
            }
            message => return Some(message),
        };
        for column in columns {
            let tip = Tip { victim, line: LineId::Column(Column(column)), first, count };
            stage.send(stage.builder(), tip.encode(stage.slot()));
        }
        None
    }

    fn say(&mut self, stage: &mut Stage, to: Party, message: Message) -> Option<Message> {
        let is_victim = self.victim(stage, to).is_some();
        match message {
            Message::Status(status) if is_victim => {
                if stage.plot.group.drown == Drown::Victims {
                    (1..YES_COPIES).for_each(|_| stage.send(to, claiming(true, status)));
                }
                Some(claiming(true, status))
            }
            Message::Done { .. } if !is_victim => None,
            message => (is_victim || !is_unasked_data(&message)).then_some(message),
        }
    }

    fn volunteer(&mut self, stage: &mut Stage) -> Option<(Party, Message)> {
        if self.drowned.is_empty() || !self.throttle.is_open(stage) {
            return None;
        }
        let (to, junk) = (*stage.plot.dice.pick(&self.drowned), bulk(stage.slot()));
        self.throttle.charge(stage, to, &junk);
        Some((Party::Peer(to), junk))
    }

    fn wake_at(&self) -> Option<Time> {
        (!self.drowned.is_empty()).then(|| self.throttle.wake_at())
    }
}

/// The honest nodes whose columns are withheld.
fn deniers(stage: &Stage, victims: &[u32]) -> Vec<Validator> {
    let (view, context) = (&stage.env.view, &stage.scene.context);
    let columns = withheld_columns(&stage.plot.cast, context, view);
    let bands = columns.iter().step_by(Band::width(Axis::Column).into());
    let custodians = view.custodians(context);
    let keepers = bands.flat_map(|&it| custodians.of(view, Band::of_line(LineId::Column(it))));
    keepers.filter(|&peer| stage.is_honest(peer) && !victims.contains(&peer.0)).collect()
}
