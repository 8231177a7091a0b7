//! The roll call, by which a node learns that honest nodes hold the blob.
//!
//! Its rules are in [`larkspur_verdict`], which says what a witness must say and when a listener has
//! heard enough. This module gives them messages and timers, and decides nothing.
//!
//! | Module | What it does |
//! |---|---|
//! | `listening` | sends this node's polls, and passes on what comes back |
//! | `speaking` | says "not yet" unasked, and answers other nodes' polls |
//! | `pace` | spaces both evenly |
//!
//! Invariants:
//! - What the rules have a node say unasked goes before all else on its uplink.
//! - Nothing is carried from one slot to the next.

mod listening;
mod pace;
mod speaking;

use std::sync::Arc;

use larkspur_verdict::{
    Class, HeadersShown, Lot, Premises, Question, Silence, Standing, Start, Timetable,
};
use larkspur_wire::{
    DEADLINE, GRACE_PERIOD, Ground, Header, Heard, Poll, SlotInfo, Time, Validator,
};

use self::listening::Listening;
use self::speaking::{Answers, Speaker, Vouched};
use super::context::{Addressed, SlotContext};
use super::settings::NodeSettings;
use super::timers::{Timer, Timers};
use crate::endpoint::Env;
use crate::machine::{Dropped, EventKind};

/// Whether `peer` is one of this node's witnesses in a slot.
pub fn is_witness(env: &Env, info: &SlotInfo, peer: Validator) -> bool {
    let me = env.me().validator;
    let timetable = Timetable::new(class_of(info, me), info.validators.len() as u32);
    lot(env, info, peer, me).is_some_and(|lot| timetable.pairs(lot))
}

/// Whether this node is one of the witnesses of `peer` in a slot.
pub fn is_listener(env: &Env, info: &SlotInfo, peer: Validator) -> bool {
    let timetable = Timetable::new(class_of(info, peer), info.validators.len() as u32);
    lot(env, info, env.me().validator, peer).is_some_and(|lot| timetable.pairs(lot))
}

/// The lot of two validators of a slot, one of which is this node.
fn lot(env: &Env, info: &SlotInfo, witness: Validator, listener: Validator) -> Option<Lot> {
    let peer = if witness == env.me().validator { listener } else { witness };
    let secret = env.keys().shared(info.validators.key(peer)?)?;
    Some(Lot::draw(&secret, &info.randomness, witness.0, listener.0))
}

fn class_of(info: &SlotInfo, validator: Validator) -> Class {
    if info.in_committee(validator) { Class::Member } else { Class::Other }
}

/// This node's part in one slot's roll call, as a listener and as a witness.
pub(super) struct RollCall {
    info: Arc<SlotInfo>,
    start: Start,
    silence: Silence,
    /// The validators that it knew before the slot's randomness was out, until it begins to listen.
    known: Option<Vec<Validator>>,
    /// [`Env::upsets`] when the slot was announced.
    upsets: u32,
    listening: Option<Box<Listening>>,
    /// One for the members and one for the other listeners, if the slot has a roll call.
    speakers: Option<[Speaker; 2]>,
    /// Whether its columns are on disk, and whether it can vouch for the blob as a member.
    as_custodian: Standing<Vouched>,
    as_member: Standing<Vouched>,
    /// The polls that a window or a member waits for.
    urgent: Answers,
    /// The polls by which other nodes count this one, as a custodian and as a member.
    counts: [Answers; 2],
}

impl RollCall {
    /// The roll call of a slot that is being announced now.
    pub fn new(env: &Env, slot: &SlotContext, settings: &NodeSettings) -> Self {
        let (info, is_needed) = (&slot.info, Premises::has_roll_call(slot.context.bands));
        let start = Start::new(info.start.into(), env.now().into());
        let speaker = |class| Speaker::new(class, info, start, &slot.timers);
        Self {
            info: info.clone(),
            start,
            silence: settings.silence,
            known: is_needed.then(|| {
                env.settled_peers(&info.validators, settings.randomness_out(start)).collect()
            }),
            upsets: env.upsets(),
            listening: None,
            speakers: is_needed.then(|| [Class::Member, Class::Other].map(speaker)),
            as_custodian: Standing::Lacks,
            as_member: if slot.in_committee { Standing::Lacks } else { Standing::Down },
            urgent: Answers::default(),
            counts: Default::default(),
        }
    }

    /// The slot's number.
    pub fn number(&self) -> u64 {
        self.info.slot
    }

    /// Takes another node's poll.
    pub fn polled(&mut self, env: &Env, from: Validator, poll: Poll) -> Result<(), Dropped> {
        let speakers = self.speakers.as_mut().filter(|_| self.info.validators.contains(from));
        let class = class_of(&self.info, from);
        let speaker = &mut speakers.ok_or(Dropped::Misdirected)?[class as usize];
        if !speaker.admits(env, &self.info, from, &poll) {
            return Err(Dropped::OverBudget);
        }
        match (class, poll.question) {
            (Class::Member, _) | (_, Question::Witness) => self.urgent.push(from, poll),
            (_, Question::Custodian) => self.counts[0].push(from, poll),
            (_, Question::Member) => self.counts[1].push(from, poll),
        }
        Ok(())
    }

    /// Takes a "yes". Answers come whether or not this node is still listening.
    pub fn said_yes(&mut self, env: &Env, from: Validator, nonce: u32) -> Result<(), Dropped> {
        self.listening.as_mut().map_or(Ok(()), |it| it.said_yes(env, from, nonce))
    }

    /// Takes a "not yet".
    pub fn said_not_yet(
        &mut self,
        env: &Env,
        slot: &SlotContext,
        from: Validator,
    ) -> Result<(), Dropped> {
        self.listening.as_mut().map_or(Ok(()), |it| it.said_not_yet(env, slot, from))
    }

    /// Takes the listener's next steps. `header` is the one that this node stays with.
    pub fn listen(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        header: &Header,
        shown: HeadersShown,
    ) {
        if let Some(known) = self.known.take() {
            let (tag, terms) = (header.id(&slot.context).tag(), (self.start, self.silence));
            self.listening = Some(Box::new(Listening::new(env, slot, known, tag, terms)));
        }
        let Some(listening) = &mut self.listening else { return };
        // Silence proves nothing if the witnesses' words might not be reaching this node. That is
        // so if it has moved or its clock has stepped; if it does not know its own address, and so
        // could move without noticing; or if it has been told of a slot two numbers on, and so
        // refuses the MACs of witnesses that have not.
        let is_ahead = env.registry().latest_slot() > Some(self.info.slot + 1);
        if self.upsets != env.upsets() || !env.own_address().given().are_sure() || is_ahead {
            cov_mark::hit!(silence_is_given_up);
            listening.ignore_silence();
        }
        if slot.in_committee && matches!(self.as_custodian, Standing::Holds(_)) {
            listening.open_early();
        }
        let had_passed = listening.ground().is_some();
        listening.advance(env, slot, shown);
        if !had_passed && listening.ground().is_some() {
            env.note(self.info.slot, EventKind::RollCallPassed(listening.heard()));
        }
    }

    /// The best ground on which the roll call has passed, while this node is listening.
    pub fn ground(&self) -> Option<Ground> {
        self.listening.as_ref()?.ground()
    }

    /// What has been heard, while this node is listening.
    pub fn heard(&self) -> Heard {
        self.listening.as_ref().map(|it| it.heard()).unwrap_or_default()
    }

    /// Ends the listening, or keeps it from beginning. The node goes on being a witness.
    pub fn stop_listening(&mut self, timers: &Timers) {
        timers.stop(Timer::LISTENER);
        (self.known, self.listening) = (None, None);
    }

    /// Notes that this node's columns have passed under `header`, and are on disk.
    pub fn columns_synced(&mut self, slot: &SlotContext, header: Header) {
        let vouched = Standing::Holds((header.id(&slot.context).tag(), header));
        assert!(!self.has_columns() || self.as_custodian == vouched, "a \"yes\" is for good");
        self.as_custodian = vouched;
    }

    /// Whether this node's columns are on disk.
    pub fn has_columns(&self) -> bool {
        matches!(self.as_custodian, Standing::Holds(_))
    }

    /// Notes that this node's disk has refused its columns.
    pub fn disk_failed(&mut self) {
        if !self.has_columns() {
            self.as_custodian = Standing::Down;
        }
    }

    /// Whether this node is a member that does not yet say "yes" to the others.
    pub fn has_yet_to_vouch(&self) -> bool {
        self.as_member == Standing::Lacks
    }

    /// Has a member say "yes" about `header` to the other nodes from now on.
    pub fn vouch(&mut self, slot: &SlotContext, header: Header) {
        assert!(self.has_yet_to_vouch());
        self.as_member = Standing::Holds((header.id(&slot.context).tag(), header));
    }

    /// When every honest listener has surely stopped listening.
    pub fn ends_at(&self) -> Time {
        Time::from(self.start.latest()) + DEADLINE + GRACE_PERIOD
    }

    /// The next message that others' safety rests on, or that the committee waits for. The timetable
    /// bounds these, so they can go before everything else.
    pub fn next_urgent(&mut self, env: &mut Env, timers: &Timers) -> Option<Addressed> {
        let (info, standing) = (&self.info, self.as_custodian.as_ref());
        let unasked = self
            .speakers
            .iter_mut()
            .flatten()
            .find_map(|it| it.next_unasked(env, info, timers, standing));
        unasked.or_else(|| self.urgent.next(standing))
    }

    pub fn next_poll(&mut self, env: &mut Env, timers: &Timers) -> Option<Addressed> {
        self.listening.as_mut()?.next_poll(env, timers)
    }

    /// A "yes" for the count of a node outside the committee.
    pub fn next_yes(&mut self) -> Option<Addressed> {
        let [as_custodian, as_member] = &mut self.counts;
        (as_custodian.next(self.as_custodian.as_ref()))
            .or_else(|| as_member.next(self.as_member.as_ref()))
    }
}
