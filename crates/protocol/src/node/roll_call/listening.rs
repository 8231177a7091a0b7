//! Sending a [`Listener`]'s polls, and telling it what comes back.
//!
//! It keeps one timetable, whatever it hears. It polls for its count from the header on, and polls
//! its witnesses from a fixed time, or a member from when it has its own columns if that is sooner.
//! Each stops once it has served its purpose.

use std::time::Duration;

use larkspur_grid::Axis;
use larkspur_verdict::{
    Count, HeadersShown, Listener, Premises, Question, Silence, Start, Timetable, Window,
};
use larkspur_wire::{Band, Ground, HeaderTag, Heard, Message, Poll, Time, Validator};
use rand::RngExt;

use super::pace::Pace;
use super::{class_of, is_witness};
use crate::endpoint::Env;
use crate::machine::{Dropped, Op};
use crate::node::context::{Addressed, SlotContext};
use crate::node::timers::{Timer, Timers};
use crate::tuning::DROWNED_LAG;
use crate::tuning::roll_call::{BATCH, Polling, polling};

/// This node's listening in one roll call, from its header on.
pub(super) struct Listening {
    slot: u64,
    header: HeaderTag,
    listener: Listener,
    premises: Premises,
    polling: Polling,
    timetable: (Timetable, Start),
    /// What the count asks, the nonce of all its polls, and their pace.
    count: (Question, u32, Pace),
    /// The peers among which it will find its witnesses, and when, until the window opens.
    unopened: Option<(Vec<Validator>, Time)>,
    window_pace: Option<Pace>,
    /// The arrival up to which the window has been told of a full downlink.
    gauged_at: Time,
    judged_at: Time,
    /// Whether a "yes" has come since it last judged. Nothing else that it hears can make it pass.
    has_news: bool,
    heard: Heard,
}

impl Listening {
    /// Begins to poll about `header`. `known` are the peers that it had before the randomness.
    pub fn new(
        env: &mut Env,
        slot: &SlotContext,
        known: Vec<Validator>,
        header: HeaderTag,
        (start, silence): (Start, Silence),
    ) -> Self {
        let (info, class) = (&slot.info, class_of(&slot.info, env.me().validator));
        let premises = env.network().premises(info.validators.len(), known.len());
        let premises = Premises { committee: info.committee.len() as u32, ..premises };
        let numbers = |peers: &[Validator]| peers.iter().map(|it| it.0).collect();
        let question = class.counts(premises.committee);
        let count = if question == Question::Member {
            Count::of_members(&mut env.rng, &premises, numbers(&info.committee))
        } else {
            let bands = Band::all(&slot.context, Axis::Column);
            let bands = bands.map(|band| numbers(slot.custodians.all(band))).collect();
            Count::of_custodians(&mut env.rng, &premises, bands)
        };
        let (timetable, polling) = (Timetable::new(class, premises.validators), polling(class));
        let count_pace =
            Pace::new(Timer::PollCount, Duration::from_secs(1) / polling.count_per_s, env.now());
        Self {
            slot: info.slot,
            header,
            listener: Listener::new(count, silence),
            premises,
            polling,
            timetable: (timetable, start),
            count: (question, env.rng.random(), count_pace),
            unopened: Some((known, (start.earliest() + timetable.polls_from).into())),
            window_pace: None,
            gauged_at: env.downlink().arrived_at(),
            judged_at: Time::default(),
            has_news: false,
            heard: Heard::default(),
        }
    }

    /// Opens the window now, if it is not open. Polls draw a "yes" only once the data is out.
    pub fn open_early(&mut self) {
        self.unopened.iter_mut().for_each(|(_, at)| *at = Time::ZERO);
    }

    /// Opens the window if it is time, and judges what has been heard.
    pub fn advance(&mut self, env: &mut Env, slot: &SlotContext, shown: HeadersShown) {
        let now = env.now();
        if let Some((known, _)) = self.unopened.take_if(|(_, at)| *at <= now)
            && self.listener.wants_window()
        {
            env.work.add(Op::DrawLot, known.len());
            let witnesses = known.into_iter().filter(|&peer| is_witness(env, &slot.info, peer));
            let witnesses = witnesses.map(|peer| peer.0).collect();
            let (timetable, surplus) = (self.timetable, self.polling.surplus);
            let window = Window::new(&mut env.rng, &self.premises, timetable, witnesses, surplus);
            self.window_pace = Some(Pace::new(Timer::PollWindow, window.poll_gap(), now));
            self.listener.open(window);
        }
        self.gauge(env);
        let is_due = self.has_news && !(self.judged_at..self.judged_at + BATCH).contains(&now);
        if is_due || self.listener.awaits_headers() {
            (self.has_news, self.judged_at) = (false, now);
            self.listener.judge(shown);
        }
        slot.timers.set(Timer::OpenWindow, self.unopened.as_ref().map(|&(_, at)| at));
        slot.timers.set(Timer::Judge, self.has_news.then(|| self.judged_at + BATCH));
    }

    /// Tells the window if the downlink has been full since the arrival before the latest.
    fn gauge(&mut self, env: &Env) {
        let since = std::mem::replace(&mut self.gauged_at, env.downlink().arrived_at());
        let full_at = env.downlink().full_at().filter(|&at| at >= since);
        if let (Some(window), Some(full_at)) = (self.listener.window(), full_at) {
            window.link_was_full((since - DROWNED_LAG).into()..full_at.into());
        }
    }

    /// The next poll that is due.
    pub fn next_poll(&mut self, env: &mut Env, timers: &Timers) -> Option<Addressed> {
        let (peer, question, nonce) =
            self.next_of_window(env, timers).or_else(|| self.next_of_count(env, timers))?;
        self.heard.polled += 1;
        let poll = Poll { slot: self.slot, question, header: self.header, nonce };
        Some((Validator(peer), Message::Poll(poll)))
    }

    fn next_of_window(&mut self, env: &mut Env, timers: &Timers) -> Option<(u32, Question, u32)> {
        let window = self.listener.window()?;
        let nonce =
            self.window_pace.as_mut()?.take_turn(env.now(), timers).then(|| env.rng.random())?;
        Some((window.next_to_poll(env.now().into(), nonce)?, Question::Witness, nonce))
    }

    fn next_of_count(&mut self, env: &Env, timers: &Timers) -> Option<(u32, Question, u32)> {
        let (count, (question, nonce, pace)) = (self.listener.count()?, &mut self.count);
        let mut turns = std::iter::from_fn(|| count.next_to_poll());
        let is_known = |&peer: &u32| env.view().is_validated(Validator(peer));
        let peer = pace.take_turn(env.now(), timers).then(|| turns.find(is_known))??;
        Some((peer, *question, *nonce))
    }

    /// Takes a "yes".
    pub fn said_yes(&mut self, env: &Env, peer: Validator, nonce: u32) -> Result<(), Dropped> {
        let at = env.downlink().arrived_at().into();
        let is_awaited = match nonce == self.count.1 {
            true => self.listener.count().map(|count| count.said_yes(peer.0)),
            false => self.listener.window().map(|window| window.said_yes(peer.0, nonce, at)),
        };
        self.heard.answered += u32::from(is_awaited == Some(true));
        self.has_news |= is_awaited == Some(true);
        if is_awaited == Some(false) { Err(Dropped::Misdirected) } else { Ok(()) }
    }

    /// Takes a "not yet", which counts if it is from one of this node's witnesses.
    pub fn said_not_yet(
        &mut self,
        env: &Env,
        slot: &SlotContext,
        peer: Validator,
    ) -> Result<(), Dropped> {
        let Some(window) = self.listener.window() else { return Ok(()) };
        let key = slot.info.validators.key(peer).filter(|_| is_witness(env, &slot.info, peer));
        let band = Band::assigned(&slot.context, key.ok_or(Dropped::Misdirected)?, Axis::Column);
        window.said_not_yet(peer.0, band.index, env.downlink().arrived_at().into());
        Ok(())
    }

    /// See [`Listener::ignore_silence`].
    pub fn ignore_silence(&mut self) {
        self.listener.ignore_silence();
    }

    /// The best ground on which the roll call has passed.
    pub fn ground(&self) -> Option<Ground> {
        self.listener.ground()
    }

    /// What has been heard so far, and how the latest window was judged.
    pub fn heard(&self) -> Heard {
        let tally = self.listener.tally();
        let noes_allowed = tally.and_then(|it| it.allowed).unwrap_or(0);
        Heard { noes: tally.map_or(0, |it| it.noes), noes_allowed, ..self.heard }
    }
}
