//! Sending the subscriptions and pings of a listener's [`Window`], on a [`Schedule`].
//!
//! A node subscribes to its witnesses in batches, from a fixed time in the slot. A member begins
//! sooner if it has its own columns. A subscription starts a *lease*, during which the witness says
//! "not yet" if it lacks its columns. The node also pings its witnesses, because their pongs show
//! that it would have heard them. This ends once the roll call has passed on any ground.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_grid::{Axis, Context};
use larkspur_verdict::{
    Counter, Exposure, LISTENING_MAX, Limit, Listener, Premises, ROUND_TRIP_MAX, Start, Window,
};
use larkspur_wire::{Band, HeaderTag, Message, SlotInfo, Time, Validator};
use rand::RngExt;

use super::{is_witness, timetable_of};
use crate::endpoint::Env;
use crate::machine::{Dropped, Op};
use crate::node::context::{Addressed, SlotContext};
use crate::node::roll_call::class_of;
use crate::node::roll_call::pace::Pace;
use crate::node::timers::{Timer, Timers};
use crate::tuning::endpoint::DROWNED_LAG;
use crate::tuning::roll_call::{
    BATCH_GAP, BATCHES_EARLY, BATCHES_PER_LEFT, BATCHES_REPEATED, FIRST_PING_GAP,
    PINGS_AFTER_BATCH, Schedule,
};

/// This node's listening for silence in one roll call.
pub(in crate::node::roll_call) struct Subscriber {
    context: Context,
    header: HeaderTag,
    premises: Premises,
    schedule: Schedule,
    start: Start,
    /// The peers among which it will find its witnesses, until the window opens.
    known: Option<Vec<Validator>>,
    /// When it opens the window at the latest.
    subscribes_at: Time,
    /// When its leases are to begin.
    leases_at: Time,
    /// When its pings are to begin, until they have.
    pings_at: Option<Time>,
    /// When its next batch of subscriptions is due.
    batch_at: Time,
    /// How many more lost batches it may send again.
    repeats_left: usize,
    ping_pace: Option<Pace>,
    /// When it goes over from single pings to trains, until it has.
    trains_at: Option<Time>,
    /// What is left to send of the latest train.
    train: Vec<Addressed>,
    /// What is left to send of the latest batch: its subscriptions, and then so many pings.
    batch: (VecDeque<Addressed>, u32),
    /// The arrival up to which the window has been told of a full downlink.
    gauged_at: Time,
    /// The most noes that its best window could have, and whether more witnesses have said "not yet".
    noes_max: usize,
    is_denied: bool,
}

impl Subscriber {
    /// Prepares to subscribe to `header`. `known` are the peers that it had before the randomness.
    pub fn new(
        env: &Env,
        slot: &SlotContext,
        header: HeaderTag,
        known: Vec<Validator>,
        (premises, schedule, start): (Premises, Schedule, Start),
    ) -> Self {
        let subscribes_at = start
            .of_listening()
            .start
            .max(start.earliest() + start.timing.hasten(schedule.subscribes_from));
        Self {
            context: slot.context,
            header,
            premises,
            start,
            known: Some(known),
            subscribes_at: subscribes_at.into(),
            leases_at: Time::ZERO,
            pings_at: None,
            repeats_left: if schedule.gives_way { 0 } else { BATCHES_REPEATED },
            schedule,
            batch_at: Time::ZERO,
            ping_pace: None,
            trains_at: None,
            train: Vec::new(),
            batch: Default::default(),
            gauged_at: env.downlink().arrived_at(),
            noes_max: 0,
            is_denied: false,
        }
    }

    /// Opens the window of `listener` if it is time, or if the data `seems_out`.
    pub fn advance(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        listener: &mut Listener<impl Counter>,
        seems_out: bool,
    ) {
        let now = env.now();
        let may_listen = now >= self.start.of_listening().start.into();
        if let Some(known) =
            self.known.take_if(|_| now >= self.subscribes_at || (seems_out && may_listen))
            && listener.wants_window()
            && let Some(window) = self.open(env, &slot.info, known)
        {
            listener.open(window);
        }
        self.gauge(env, listener.window());
        slot.timers.set(Timer::OpenWindow, Some(self.subscribes_at).filter(|&at| at > now));
    }

    /// Finds its witnesses among the `known` peers, and makes a window if they are enough.
    fn open(&mut self, env: &mut Env, info: &SlotInfo, known: Vec<Validator>) -> Option<Window> {
        env.work.add(Op::DrawLot, known.len());
        let witnesses = known.into_iter().filter(|&peer| is_witness(env, info, peer));
        let witnesses: Vec<_> = witnesses.map(|peer| peer.0).collect();
        // With too few witnesses no window could pass, and its pings would go on until the deadline.
        let limit = Limit::new(&self.premises);
        let sent = (witnesses.len() as u32)
            .min((self.schedule.surplus * limit.subscriptions_min()) as u32);
        self.noes_max = limit.allowed(Exposure { working: 1.0, subscribed: sent, sent })? as usize;
        let Schedule { surplus, ping_gap, leases_from, .. } = self.schedule;
        let (premises, timetable) =
            (&self.premises, (timetable_of(info, env.me().validator), self.start));
        let window = Window::new(&mut env.rng, premises, timetable, witnesses, (surplus, ping_gap));
        // However early the deadline is, the leases leave as much time for a round trip and a window.
        let leases_from =
            leases_from.saturating_sub(LISTENING_MAX.saturating_sub(self.start.timing.deadline()));
        self.leases_at = env.now().max((self.start.earliest() + leases_from).into());
        self.pings_at = Some(self.leases_at);
        // Ten thousand nodes must not send their batches at the same moments.
        let gap = batch_gap(&window, self.leases_at.since(env.now()));
        self.batch_at = env.now() + env.rng.random_range(Duration::ZERO..gap);
        Some(window.looking_back(class_of(info, env.me().validator).look_back()))
    }

    /// Tells the window if the downlink has been full since the arrival before the latest.
    fn gauge(&mut self, env: &Env, window: Option<&mut Window>) {
        let since = std::mem::replace(&mut self.gauged_at, env.downlink().arrived_at());
        let full_at = env.downlink().full_at().filter(|&at| at >= since);
        if let (Some(window), Some(full_at)) = (window, full_at) {
            window.link_was_full((since - DROWNED_LAG).into()..full_at.into());
        }
    }

    /// Begins the next batch of subscriptions, if it is due. After the last, that is one that was lost.
    ///
    /// Until the leases begin there is no hurry, so a batch also waits for the one before to have left.
    /// Where hosts are crowded, subscriptions then give way to the data. After that, a node that
    /// `gives_way` sends only a few more for each that has left.
    fn begin_batch(&mut self, now: Time, timers: &Timers, window: &mut Window, gives_way: bool) {
        let (sent, all) = window.batches();
        let missing = (sent == all && all <= BATCHES_EARLY && self.repeats_left > 0)
            .then(|| window.missing_batch())
            .flatten();
        let is_ahead = gives_way && sent > BATCHES_PER_LEFT * window.batches_left();
        let held_until = [
            is_ahead.then_some(self.batch_at + ROUND_TRIP_MAX),
            (sent >= BATCHES_EARLY).then_some(self.subscribes_at),
            window.awaits_batch().then_some(self.leases_at),
            missing.map(|(_, lost_at)| lost_at.into()),
        ];
        let has_more = sent < all || missing.is_some();
        let due_at = held_until.into_iter().flatten().fold(self.batch_at, Time::max);
        if !has_more || now < due_at {
            return timers.set(Timer::Subscribe, has_more.then_some(due_at));
        }
        let delay_ms = self.leases_at.since(now).as_millis() as u16;
        let (slot, header) = (self.context.slot, self.header);
        let subscribe = |&peer| (Validator(peer), Message::Subscribe { slot, header, delay_ms });
        let delay = Duration::from_millis(delay_ms.into());
        let batch = match missing {
            Some((batch, _)) => {
                cov_mark::hit!(lost_batch_is_repeated);
                self.repeats_left -= 1;
                window.repeat_batch(batch, now.into(), delay)
            }
            None => window.next_batch(now.into(), delay),
        };
        self.batch = (batch.iter().map(subscribe).collect(), PINGS_AFTER_BATCH);
        self.batch_at = now + batch_gap(window, self.leases_at.since(now));
    }

    /// Begins the single pings when it is time, and goes over to trains a round trip later.
    /// A node that `gives_way` holds them back until its last batch has gone.
    fn pace_pings(&mut self, now: Time, window: &Window, gives_way: bool) {
        let (sent, all) = window.batches();
        let may_begin = sent == all || !gives_way;
        if let Some(at) = self.pings_at.take_if(|_| may_begin) {
            self.ping_pace = Some(Pace::new(Timer::Ping, FIRST_PING_GAP, at.max(now)));
            self.trains_at = Some(at.max(now) + ROUND_TRIP_MAX);
        }
        if let Some(at) = self.trains_at.take_if(|at| now >= *at) {
            self.ping_pace = Some(Pace::new(Timer::Ping, self.schedule.ping_gap, at));
        }
    }

    /// The next subscription or ping that is due, while it has a `window`. It does not give way to
    /// other traffic if its count is failing, since silence is then its only hope.
    pub fn next_message(
        &mut self,
        env: &mut Env,
        timers: &Timers,
        window: Option<&mut Window>,
        is_count_failing: bool,
    ) -> Option<Addressed> {
        let (slot, now) = (self.context.slot, env.now());
        if let Some(ping) = self.train.pop() {
            return Some(ping);
        }
        let (window, gives_way) = (window?, self.schedule.gives_way && !is_count_failing);
        self.pace_pings(now, window, gives_way);
        if self.batch.1 == 0 {
            self.begin_batch(now, timers, window, gives_way);
        }
        let (subscriptions, pings) = &mut self.batch;
        if let Some(subscription) = subscriptions.pop_front() {
            return Some(subscription);
        }
        let ping = |witness, nonce| (Validator(witness), Message::Ping { slot, nonce });
        if *pings > 0 {
            *pings -= 1;
            let nonce = env.rng.random();
            return Some(ping(window.next_to_ping_behind_batch(now.into(), nonce)?, nonce));
        }
        self.ping_pace.as_mut()?.take_turn(now, timers).then_some(())?;
        if self.trains_at.is_some() {
            let nonce = env.rng.random();
            return Some(ping(window.next_to_ping(now.into(), nonce)?, nonce));
        }
        // After a cut nothing counts for a round trip, and the cause may be a congested host.
        if window.is_cut(now.into()) {
            if self.schedule.gives_way {
                return None;
            }
            let nonce = env.rng.random();
            return Some(ping(window.next_to_ping(now.into(), nonce)?, nonce));
        }
        let nonces: Vec<_> = (0..window.train()).map(|_| env.rng.random()).collect();
        let witness = window.next_train(now.into(), &nonces)?;
        self.train.extend(nonces.into_iter().map(|nonce| ping(witness, nonce)));
        self.train.pop()
    }

    /// Takes a denial of its header, which counts if it is from one of this node's witnesses.
    pub fn denied(
        &mut self,
        env: &Env,
        info: &SlotInfo,
        window: &mut Window,
        peer: Validator,
    ) -> Result<(), Dropped> {
        let key = info.validators.key(peer).filter(|_| is_witness(env, info, peer));
        let band = Band::assigned(&self.context, key.ok_or(Dropped::Misdirected)?, Axis::Column);
        window.said_not_yet(peer.0, band.index, env.downlink().arrived_at().into());
        self.is_denied = window.deniers_heard() > self.noes_max;
        Ok(())
    }

    /// Whether more witnesses have said "not yet" than any window could bear.
    pub fn is_denied(&self) -> bool {
        self.is_denied
    }
}

/// The time from one batch to the next. Those that are left are spread over most of the time
/// `until_leases`, so that the last goes before the rush for samples.
fn batch_gap(window: &Window, until_leases: Duration) -> Duration {
    let (sent, all) = window.batches();
    BATCH_GAP.max(until_leases / (all - sent + 3) as u32)
}
