//! The roll call, by which a node learns that honest nodes hold the blob.
//!
//! Samples alone prove nothing to a node that colluders have chosen, for they can answer its 75
//! requests and nobody else's. What they cannot do is silence the honest custodians who got
//! nothing. So every node listens for those.
//!
//! A *listener* is a node that wants to know, and its *witnesses* are the nodes that it hears from.
//! A *denier* is a witness that lacks its columns. Every node is both a listener and a witness.
//!
//! Noes are pushed and yeses are pulled. A custodian says "not yet" unasked, to one listener after
//! another, until its columns are on disk. From then on it answers polls with "yes". A listener
//! passes if so many say "yes" that no room is left for the deniers, or if it has listened for long
//! enough and heard too few noes. A "not yet" has no lifetime: it just falls out of the window.
//!
//! Nodes outside the committee also poll its members, who say "yes" once their own roll call has
//! passed. Once more members have said so than can be colluding, an honest one has. That settles a
//! healthy slot in about 70 polls.
//!
//! | Module | What it is |
//! |---|---|
//! | `rule` | the pure function that says whether a tally passes, and its assumptions |
//! | `schedule` | from when, and at what pace, nodes speak and poll |
//! | `witness` | what a node says, unasked and when polled |
//! | `listener` | whom a node polls when, by way of the next two |
//! | `poller`, `silence` | the yeses and the noes that it has heard |
//! | `lap` | going round a list of peers in a secret order |
//!
//! Invariants:
//! - Nothing that a node hears makes it say "not yet" less often.
//! - It passes only once every header that was shown before its tally has been checked.
//! - Nothing is carried from one slot to the next.
//!
//! The attack is the *selective share disclosure* of Al-Bassam, Sonnino and Buterin (2018). Their
//! defence is an anonymous network, and the roll call is this project's own.

mod backoff;
mod lap;
mod listener;
mod poller;
mod rule;
mod schedule;
mod silence;
mod witness;

use std::sync::Arc;

use larkspur_verdict::{Ground, Silence};

use self::listener::Listener;
pub use self::rule::{Count, Judgement, Premises, Rule, Tally};
pub use self::schedule::Schedule;
use self::schedule::{CATCH_UP_MAX, COMMITTEE_POLL_LAP, Start};
use self::witness::{Answers, Speaker};
use super::context::{Addressed, Estimate, HeadersShown, SlotContext};

use crate::wire::{Message, Poll, Witnesses};
use crate::{
    DEADLINE, Dropped, Env, EventKind, GRACE_PERIOD, Header, Heard, SlotInfo, Time, Validator,
};

/// Whether a slot with so many column `bands` has a roll call. With two or fewer, a node's own
/// columns rebuild the blob.
pub fn is_needed(bands: u16) -> bool {
    bands > 2
}

/// How far this node has got as a listener.
enum Listening {
    /// This node has no header yet, or needs no roll call. Its witnesses are the validators that it
    /// knew when the slot was announced. After that, colluders could introduce it to the honest
    /// custodians of chosen bands, which would make it count on deniers that it does not know.
    NotYet(Vec<Validator>),
    Now(Box<Listener>),
    Over {
        ground: Option<Ground>,
        heard: Heard,
    },
}

/// This node's part in one slot's roll call, as a listener and as a witness.
pub(super) struct RollCall {
    info: Arc<SlotInfo>,
    start: Start,
    /// The schedule on which this node listens.
    schedule: Schedule,
    listening: Listening,
    /// [`Env::moves`] when the witnesses were chosen. If the node moves, they speak to nobody.
    moves: u32,
    /// The first tally that passed, and how many shown headers had been queued by then. Any of them
    /// may be a rival, so the roll call passes once they are checked. Later ones cannot delay it.
    passing_tally: Option<(Ground, Heard, usize)>,
    silence: Silence,
    /// One speaker for the members and one for the other listeners, as far as there are any.
    speakers: Vec<Speaker>,
    /// The header under which this node's columns are on disk, and since when.
    held: Option<(Header, Time)>,
    /// The polls of members that this node must answer as a custodian.
    answers_to_members: Answers,
    /// The polls of nodes outside the committee that it must answer as a custodian.
    answers_to_others: Answers,
    /// The polls of nodes outside the committee that it must answer as a member.
    answers_as_member: Answers,
}

impl RollCall {
    /// The roll call of a slot that is being announced now.
    pub fn new(env: &Env, slot: &SlotContext, silence: Silence) -> Self {
        let (info, start) = (&slot.info, Start::new(&slot.info, env.now()));
        let (all, member_count) = (info.validators.len(), info.committee.len());
        let (members, others) =
            (Schedule::of_members(all, member_count), Schedule::of_others(all, member_count));
        let classes =
            [(true, members, member_count), (false, others, all.saturating_sub(member_count))];
        let speakers = classes.into_iter().filter(|it| it.2 > 0 && is_needed(slot.context.bands));
        Self {
            info: info.clone(),
            start,
            schedule: if slot.in_committee { members } else { others },
            listening: Listening::NotYet(env.witnesses(&info.validators).collect()),
            moves: env.moves(),
            passing_tally: None,
            silence,
            speakers: speakers
                .map(|it| Speaker::new(info.clone(), it.0, it.1, start.earliest))
                .collect(),
            held: None,
            answers_to_members: Answers::new(members.poll_lap),
            answers_to_others: Answers::new(others.poll_lap),
            answers_as_member: Answers::new(COMMITTEE_POLL_LAP),
        }
    }

    /// Whether `message` is one for [`RollCall::receive`].
    pub fn takes(&self, message: &Message) -> bool {
        matches!(message, Message::NotYet { .. } | Message::Poll(_) | Message::Yes { .. })
            && message.slot() == Some(self.info.slot)
    }

    /// Takes in a message that [`RollCall::takes`].
    pub fn receive(&mut self, env: &Env, from: Validator, message: Message) -> Result<(), Dropped> {
        if !self.info.validators.contains(from) {
            return Err(Dropped::Misdirected);
        }
        match (message, &mut self.listening) {
            (Message::Poll(poll), _) => self.polled(env, from, poll),
            (Message::Yes { nonce, .. }, Listening::Now(it)) => it.answered(env, from, nonce),
            (Message::NotYet { .. }, Listening::Now(it)) => it.denied(env, from),
            // Witnesses speak whether or not this node is listening.
            _ => Ok(()),
        }
    }

    fn polled(&mut self, env: &Env, from: Validator, poll: Poll) -> Result<(), Dropped> {
        let answers = match poll.witnesses {
            Witnesses::Custodians if self.info.in_committee(from) => &mut self.answers_to_members,
            Witnesses::Custodians => &mut self.answers_to_others,
            Witnesses::Committee if self.info.in_committee(env.me().validator) => {
                &mut self.answers_as_member
            }
            Witnesses::Committee => return Err(Dropped::Misdirected),
        };
        answers.hold(env.now(), from, poll)
    }

    /// Takes the listener's next steps. `header` is the one that this node stays with.
    pub fn listen(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        header: &Header,
        (estimate, shown): (&Estimate, HeadersShown),
    ) {
        // Polls are held, so the first few go at once, while the links have room.
        if let Listening::NotYet(known) = &mut self.listening
            && is_needed(slot.context.bands)
        {
            let tag = header.id(&slot.context).tag();
            let listener =
                Listener::new(env, slot, std::mem::take(known), tag, self.schedule, self.start);
            self.listening = Listening::Now(Box::new(listener));
        }
        let Listening::Now(listener) = &mut self.listening else { return };
        listener.widen(env, slot, estimate);
        if let Some(ground) = listener.passes(env.now(), slot.context.bands.into())
            && (ground != Ground::Silence
                || (self.silence == Silence::Trust && self.moves == env.moves()))
        {
            self.passing_tally.get_or_insert((ground, listener.heard(), shown.queued));
        }
        if let Some((ground, heard, _)) = self.passing_tally.filter(|it| it.2 <= shown.checked) {
            self.answers_as_member.vouch_for(header.id(&slot.context).tag(), *header);
            self.pass(env, ground, heard);
        }
    }

    fn pass(&mut self, env: &mut Env, ground: Ground, heard: Heard) {
        self.listening = Listening::Over { ground: Some(ground), heard };
        env.note(self.info.slot, EventKind::RollCallPassed(heard));
    }

    /// Notes that this node's columns have passed under `header`, and are on disk.
    pub fn columns_synced(&mut self, env: &mut Env, slot: &SlotContext, header: Header) {
        let tag = header.id(&slot.context).tag();
        self.held = Some((header, env.now()));
        self.answers_to_members.vouch_for(tag, header);
        self.answers_to_others.vouch_for(tag, header);
        if !is_needed(slot.context.bands) && matches!(self.listening, Listening::NotYet(_)) {
            self.pass(env, Ground::Held, Heard::default());
        }
    }

    /// Notes that this node's disk has refused its columns. It then counts as down and says
    /// nothing, because its "not yet" would tell nothing about the builder.
    pub fn disk_failed(&mut self) {
        self.speakers.clear();
    }

    /// Ends the listening, and says what was heard. The node goes on being a witness.
    pub fn stop_listening(&mut self) -> Heard {
        let heard = self.heard();
        self.listening = Listening::Over { ground: self.ground(), heard };
        heard
    }

    /// The ground on which the roll call has passed, if it has.
    pub fn ground(&self) -> Option<Ground> {
        if let Listening::Over { ground, .. } = self.listening { ground } else { None }
    }

    /// What has been heard so far, and how the latest tally was judged.
    pub fn heard(&self) -> Heard {
        match &self.listening {
            Listening::NotYet(_) => Heard::default(),
            Listening::Now(listener) => listener.heard(),
            Listening::Over { heard, .. } => *heard,
        }
    }

    /// When every honest listener has surely stopped listening.
    pub fn ends_at(&self) -> Time {
        self.start.latest + DEADLINE + GRACE_PERIOD
    }

    /// The next message that others' safety rests on, or that the committee waits for: anything
    /// said unasked, and the answers to members. The schedule bounds these, so they can go before
    /// everything else.
    pub fn next_urgent(&mut self, env: &mut Env) -> Option<Addressed> {
        let unasked = self.next_unasked(env);
        let answers = &mut self.answers_to_members;
        unasked.or_else(|| answers.next_yes()).or_else(|| answers.next_header())
    }

    /// The next message to a listener that has not asked: "not yet" while this node lacks its
    /// columns, and its header if it has them but may be missing polls.
    fn next_unasked(&mut self, env: &mut Env) -> Option<Addressed> {
        if let Some((_, held_at)) = self.held {
            let owed_since = self.answers_to_others.waiting_since().map(|at| at.max(held_at));
            let is_behind = owed_since.is_some_and(|at| env.now().since(at) > CATCH_UP_MAX);
            if !is_behind && !env.downlink().was_full_since(self.start.earliest) {
                return None;
            }
        }
        let listener = self.speakers.iter_mut().find_map(|speaker| speaker.next_listener(env))?;
        let slot = self.info.slot;
        let shown = self.held.map(|(header, _)| Message::Header { slot, header: Box::new(header) });
        Some((listener, shown.unwrap_or(Message::NotYet { slot })))
    }

    pub fn next_poll(&mut self, env: &mut Env) -> Option<Addressed> {
        let Listening::Now(listener) = &mut self.listening else { return None };
        listener.next_poll(env)
    }

    /// A "yes" for a node outside the committee.
    pub fn next_yes(&mut self) -> Option<Addressed> {
        self.answers_to_others.next_yes().or_else(|| self.answers_as_member.next_yes())
    }

    /// This node's header, for a listener outside the committee that has polled about another.
    /// Colluders can ask for thousands of these, so they go last. If they are late, the header is
    /// shown unasked in the meantime.
    pub fn next_header(&mut self) -> Option<Addressed> {
        self.answers_to_others.next_header().or_else(|| self.answers_as_member.next_header())
    }

    /// Runs the witness's timers. The listener's are run by [`RollCall::listen`].
    pub fn tick(&mut self, now: Time) {
        self.speakers.iter_mut().for_each(|speaker| speaker.tick(now));
    }

    pub fn wake_at(&self) -> Option<Time> {
        let listener = match &self.listening {
            Listening::Now(listener) => listener.wake_at(),
            Listening::NotYet(_) | Listening::Over { .. } => None,
        };
        Time::earliest(self.speakers.iter().map(Speaker::wake_at).chain([listener]))
    }
}
