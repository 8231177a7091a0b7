//! The ground `silence`, for a network that trusts it: this node's part as a witness, and as a
//! listener to its own witnesses.
//!
//! | Module | What it does |
//! |---|---|
//! | `subscribing` | sends this node's subscriptions and pings, and passes on what comes back |
//! | `speaking` | says "not yet" to its subscribers |
//! | `refusing` | all that is left where silence is off: it tells whoever pings not to count on it |
//!
//! Invariant: a node answers a ping with a pong only if it would also say "not yet".

mod refusing;
mod speaking;
mod subscribing;

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_verdict::{Class, Lot, Standing, Start, Timetable};
use larkspur_wire::{Contact, HeaderTag, Message, SlotInfo, Validator};

use self::refusing::Refusal;
use self::speaking::Speaker;
pub(super) use self::subscribing::Subscriber;
use super::class_of;
use crate::endpoint::{Env, Voice};
use crate::node::context::Addressed;
use crate::node::timers::Timers;

/// Whether `peer` is one of this node's witnesses in a slot.
fn is_witness(env: &Env, info: &SlotInfo, peer: Validator) -> bool {
    let me = env.me().validator;
    lot(env, info, peer, me).is_some_and(|lot| timetable_of(info, me).pairs(lot))
}

/// Whether this node is one of the witnesses of `peer` in a slot.
pub fn is_listener(env: &Env, info: &SlotInfo, peer: Validator) -> bool {
    lot(env, info, env.me().validator, peer).is_some_and(|lot| timetable_of(info, peer).pairs(lot))
}

fn timetable_of(info: &SlotInfo, listener: Validator) -> Timetable {
    Timetable::new(class_of(info, listener), info.validators.len() as u32)
}

/// The lot of two validators of a slot, one of which is this node.
fn lot(env: &Env, info: &SlotInfo, witness: Validator, listener: Validator) -> Option<Lot> {
    let peer = if witness == env.me().validator { listener } else { witness };
    let secret = info.validators.contains(peer).then(|| env.shared_secret(info.slot, peer))??;
    Some(Lot::draw(&secret, &info.randomness, witness.0, listener.0))
}

/// What this node owes in one slot to the peers that listen for silence.
pub(super) struct Witnessing {
    duty: Duty,
    /// The answers to pings.
    answers: VecDeque<Addressed>,
}

enum Duty {
    /// The network trusts silence. One speaker is for the members, and one for the other listeners.
    Speak(Box<[Speaker; 2]>),
    /// It does not, by this node's configuration.
    Refuse(Refusal),
}

impl Witnessing {
    /// The duty in a slot that has a roll call, and is being announced now.
    pub fn new(env: &Env, info: &SlotInfo, start: Start) -> Self {
        let duty = if env.network().among(&info.validators).trusts_silence() {
            let speaker = |class| Speaker::new(class, info, start);
            Duty::Speak(Box::new([Class::Member, Class::Other].map(speaker)))
        } else {
            Duty::Refuse(Refusal::default())
        };
        Self { duty, answers: VecDeque::new() }
    }

    /// Whether this node's answers reach a `listener` that has pinged it from that address.
    pub fn voice(&self, env: &Env, info: &SlotInfo, listener: Contact) -> Voice {
        let home = env.view().validated_address(listener.validator);
        if let Duty::Speak(speakers) = &self.duty {
            let witness = &speakers[class_of(info, listener.validator) as usize].witness;
            let is_out_of_reach = home.is_none() && witness.has_subscriber(listener.validator.0);
            if is_out_of_reach || !witness.is_on_duty(env.now().into()) {
                return Voice::Mute;
            }
        }
        match home {
            Some(home) if home != listener.address => Voice::Doubtful,
            _ => Voice::Clear,
        }
    }

    /// Takes a subscription to `header`, and says whether it is within the sender's rights.
    pub fn subscribe(
        &mut self,
        env: &Env,
        info: &SlotInfo,
        from: Validator,
        (header, delay): (HeaderTag, Duration),
    ) -> bool {
        let Duty::Speak(speakers) = &mut self.duty else { return false };
        let witness = &mut speakers[class_of(info, from) as usize].witness;
        let begins = env.downlink().arrived_at() + delay;
        is_listener(env, info, from) && witness.subscribe(from.0, header, begins.into())
    }

    /// Takes a ping, and says whether it is within the sender's rights.
    pub fn ping(&mut self, env: &Env, info: &SlotInfo, from: Validator, nonce: u32) -> bool {
        if !is_listener(env, info, from) {
            return false;
        }
        let answer = match &mut self.duty {
            Duty::Speak(speakers) => {
                let witness = &mut speakers[class_of(info, from) as usize].witness;
                witness.admits_ping(from.0).then_some(Message::Pong { slot: info.slot, nonce })
            }
            Duty::Refuse(refusal) => refusal.answer(info, from, nonce),
        };
        answer.map(|answer| self.answers.push_back((from, answer))).is_some()
    }

    /// Notes that this node's columns are on disk, or that its disk has refused them.
    pub fn stand(&mut self, standing: Standing<HeaderTag>) {
        if let Duty::Speak(speakers) = &mut self.duty {
            speakers.iter_mut().for_each(|speaker| speaker.witness.stand(standing));
        }
    }

    /// The next word that is due, or else the next answer to a ping.
    pub fn next_message(
        &mut self,
        env: &mut Env,
        info: &SlotInfo,
        timers: &Timers,
    ) -> Option<Addressed> {
        let word = match &mut self.duty {
            Duty::Speak(speakers) => {
                speakers.iter_mut().find_map(|speaker| speaker.next_word(env, info, timers))
            }
            Duty::Refuse(_) => None,
        };
        word.or_else(|| self.answers.pop_front())
    }
}
