//! A node around the real [`Listener`], which plays one history from its header to the deadline.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_verdict::{
    Count, Ground, LISTENING_MAX, Listener, Moment, Peer, Premises, Question, ROUND_TRIP_MAX,
    Timetable, WINDOW, Window,
};
use rand::seq::index::sample;
use rand_chacha::ChaCha8Rng;

use crate::bugs::Bug;
use crate::link::Trouble;
use crate::millis;
use crate::peers::{Arrival, Header, Message, Peers};
use crate::schedule::{BATCHES_FIRST, FIRST_PING_GAP};
use crate::timing::Timing;
use crate::world::World;

/// The node reads its socket this many milliseconds apart.
const STEP: f64 = 10.0;
/// The milliseconds that its uplink takes over one datagram.
const SENDING: f64 = 0.03;
/// For how many milliseconds after a batch colluders take a ping to be about that batch.
const CLOSE: f64 = 20.0;

/// Plays one history, and says on which ground the listener passed and when, if it did.
pub fn play(rng: &mut ChaCha8Rng, world: &World, bug: Option<Bug>) -> Option<(Ground, f64)> {
    let peers = Peers::draw(rng, world, bug);
    let Premises { validators, committee, .. } = peers.premises;
    let question = world.class.counts(committee);
    let count = if question == Question::Member {
        let members = sample(rng, validators as usize, committee as usize);
        Count::of_members(rng, &peers.premises, members.iter().map(|it| it as u32).collect())
    } else {
        let count = Count::of_custodians(rng, &peers.premises, peers.bands());
        count.surviving(peers.premises.crashes())
    };
    let listener = Listener::new(count, world.silence);
    let last_noes = vec![f64::NEG_INFINITY; validators as usize];
    let mut node = Node { world, bug, peers, listener, last_noes, pings: Vec::new() };
    let by_silence = if node.listener.wants_window() { node.listen(rng) } else { None };
    by_silence.or_else(|| node.count(question))
}

struct Node<'a> {
    world: &'a World,
    bug: Option<Bug>,
    peers: Peers<'a>,
    listener: Listener,
    /// When each validator's last "not yet" was taken. Only a bug looks at this.
    last_noes: Vec<f64>,
    /// For each nonce, when its ping was sent and the delay of the batch that it went with, if any.
    pings: Vec<(f64, Option<f64>)>,
}

impl Node<'_> {
    /// Subscribes to the witnesses, and judges what comes back until the deadline.
    fn listen(&mut self, rng: &mut ChaCha8Rng) -> Option<(Ground, f64)> {
        let (world, timing) = (self.world, self.world.listener);
        let timetable = Timetable::new(world.class, world.validators);
        let start = match self.bug {
            Some(Bug::TheListenerGoesByItsClockAlone) => Timing::start_by_clock_alone(),
            _ => timing.start(),
        };
        let mut premises = self.peers.premises;
        if self.bug == Some(Bug::TheViewIsTakenToBeFull) {
            premises.known = premises.validators - 1;
        }
        let witnesses = self.peers.witnesses.clone();
        let pace = (world.schedule.surplus, Duration::from_secs_f64(world.schedule.ping_gap / 1e3));
        let mut window = Window::new(rng, &premises, (timetable, start), witnesses, pace);

        let time = start.of_listening();
        let opens_at = timing.when(time.start).max(world.schedule.subscribes_from);
        let mut inbox = Inbox::new(opens_at, timing.when(time.end));
        self.send(rng, &mut window, &mut inbox);
        for &witness in &self.peers.witnesses {
            self.peers.speak(rng, witness, |arrival| inbox.push(arrival));
        }
        self.listener.open(window.looking_back(world.look_back));

        for step in 0..inbox.steps.len() {
            let now = opens_at + STEP * step as f64;
            self.gauge(now);
            for arrival in inbox.take(step) {
                if self.read(arrival)
                    && world.is_eager
                    && let Some(passed) = self.judge(arrival.at)
                {
                    return Some(passed);
                }
            }
            if let Some(passed) = self.judge(now + STEP) {
                return Some(passed);
            }
        }
        None
    }

    /// Sends all the subscriptions and pings, before any answer is read. Only the repeats of batches
    /// depend on what the node hears, and a pong's time is known as soon as its ping is sent.
    fn send(&mut self, rng: &mut ChaCha8Rng, window: &mut Window, inbox: &mut Inbox) {
        let schedule = self.world.schedule;
        let (wait, gap) = schedule.spacing.wait_and_gap(window.batches().1);
        let leases_at = inbox.opens_at.max(schedule.leases_from);
        let mut batch_due = inbox.opens_at + wait;
        let trains_at = inbox.opens_at.max(leases_at + schedule.pings_after);
        let mut ping_due = leases_at.min(trains_at);
        // When the uplink is free, and when the latest batch was sent and who got it.
        let (mut now, mut latest) = (inbox.opens_at, (f64::NEG_INFINITY, 0.0));
        // For each batch that has been sent just once: when it counts as lost, unless it has left by then.
        let (mut missing, mut repeats_left) = (VecDeque::new(), schedule.repeats);
        while batch_due.min(ping_due) < inbox.closes_at {
            now = now.max(batch_due.min(ping_due));
            let is_batch = batch_due <= ping_due;
            let is_train = !is_batch && ping_due >= trains_at;
            let is_new_batch = is_batch && window.batches().0 < window.batches().1;
            let delay = Duration::from_millis((leases_at - now).max(0.0) as u64);
            if is_batch {
                let is_ignored = self.bug == Some(Bug::TheListenerIgnoresTheDelay);
                let noted = if is_ignored { Duration::ZERO } else { delay };
                let (dated, (sent, all)) = (self.date(now, true), window.batches());
                let batch = match missing.front().filter(|_| repeats_left > 0) {
                    _ if sent < all => {
                        missing.push_back((sent, now + millis(ROUND_TRIP_MAX)));
                        window.next_batch(dated, noted).to_vec()
                    }
                    Some(&(batch, lost_at)) if lost_at <= now => {
                        missing.pop_front();
                        (repeats_left, batch_due) = (repeats_left - 1, now);
                        window.repeat_batch(batch, dated, noted).to_vec()
                    }
                    later => {
                        batch_due = later.map_or(f64::INFINITY, |&(_, lost_at)| lost_at);
                        continue;
                    }
                };
                let colluders = batch.iter().filter(|&&it| self.peers.colludes(it)).count();
                latest = (now, colluders as f64 / batch.len() as f64);
                for witness in batch {
                    now += SENDING;
                    self.peers.subscribe(rng, witness, now, delay);
                }
                batch_due += gap;
                if window.batches().0 == BATCHES_FIRST {
                    batch_due = batch_due.max(schedule.bulk_from);
                }
            } else if is_train {
                ping_due += schedule.ping_gap;
            } else {
                ping_due = trains_at.min(ping_due + FIRST_PING_GAP);
            }
            let mut answered_at = f64::INFINITY;
            for _ in 0..if is_batch { schedule.pings_after_batch } else { 1 } {
                now += SENDING;
                let first = self.pings.len() as u32;
                let nonces =
                    Vec::from_iter((first..).take(if is_train { window.train() } else { 1 }));
                let dated = self.date(now, is_batch);
                let witness = match (is_batch, is_train) {
                    (true, _) => window.next_to_ping_behind_batch(dated, first),
                    (_, true) => window.next_train(dated, &nonces),
                    _ => window.next_to_ping(dated, first),
                };
                let Some(witness) = witness else { break };
                self.pings.extend(nonces.iter().map(|_| (now, is_batch.then_some(millis(delay)))));
                let colluding = (now <= latest.0 + CLOSE).then_some(latest.1);
                self.peers.ping(rng, (witness, &nonces), now, colluding, |arrival| {
                    if matches!(arrival.message, Message::Pong(_)) {
                        answered_at = answered_at.min(arrival.at);
                    }
                    inbox.push(arrival);
                });
            }
            missing.pop_back_if(|&mut (_, lost_at)| is_new_batch && answered_at < lost_at);
        }
    }

    /// The time that the window is told for something that happens `at` a true time.
    fn date(&self, at: f64, is_of_batch: bool) -> Moment {
        let is_backdated = is_of_batch && self.bug == Some(Bug::ABatchCountsOnceItHasLeft);
        self.world.listener.clock(if is_backdated { at - millis(ROUND_TRIP_MAX) } else { at })
    }

    /// Takes the count all at once. It knows no time, and never fails once it has passed, so this is
    /// its best chance.
    fn count(&mut self, question: Question) -> Option<(Ground, f64)> {
        let count = self.listener.count()?;
        while let Some(peer) = count.next_to_poll() {
            if self.peers.says_yes(peer, question) {
                count.said_yes(peer);
            }
        }
        count.passes().then_some((Ground::Counted, millis(LISTENING_MAX)))
    }

    /// Tells the window if the downlink is full in the step that begins `now`.
    fn gauge(&mut self, now: f64) {
        let is_full = self.world.link.down.iter().any(|trouble| {
            matches!(trouble, Trouble::Full(span) if span.start < now + STEP && now < span.end)
        });
        if is_full
            && self.bug != Some(Bug::AFullDownlinkGoesUnnoticed)
            && let Some(window) = self.listener.window()
        {
            let timing = self.world.listener;
            window.link_was_full(timing.clock(now)..timing.clock(now + STEP));
        }
    }

    /// Takes one datagram, and says whether it was an awaited pong.
    fn read(&mut self, Arrival { at, from, message }: Arrival) -> bool {
        match message {
            Message::Pong(nonce) => return self.ponged(from, nonce, at),
            Message::Astray(nonce) => {
                let at = self.world.listener.clock(at);
                assert!(self.listener.window().is_none_or(|it| it.strayed(from, nonce, at)));
            }
            Message::Word(standing) if standing.denies(Header::Ours) => self.denied(from, at),
            Message::Word(_) => {}
        }
        false
    }

    fn ponged(&mut self, from: Peer, nonce: u32, at: f64) -> bool {
        let (pinged_at, delay) = self.pings[nonce as usize];
        let at = match (self.bug, delay) {
            (Some(Bug::ABatchLeftWhenItWasSent), Some(_)) => pinged_at,
            (Some(Bug::TheDelayRunsFromTheSending), Some(delay)) => pinged_at.max(at - delay),
            _ => at,
        };
        let at = self.date(at, delay.is_some());
        self.listener.window().is_some_and(|window| window.ponged(from, nonce, at))
    }

    fn denied(&mut self, from: Peer, at: f64) {
        let last = &mut self.last_noes[from as usize];
        let is_discarded = match self.bug {
            Some(Bug::ANoThatComesTooSoonIsDiscarded) => at < *last + 0.9 * millis(WINDOW),
            Some(Bug::ARepeatedNoIsDiscarded) => last.is_finite(),
            _ => false,
        };
        if let Some(window) = self.listener.window().filter(|_| !is_discarded) {
            *last = at;
            window.said_not_yet(from, self.peers.band(from), self.world.listener.clock(at));
        }
    }

    fn judge(&mut self, now: f64) -> Option<(Ground, f64)> {
        self.listener.judge();
        Some((self.listener.ground()?, now))
    }
}

/// The datagrams that will arrive while the window is open, by the step in which they are read.
struct Inbox {
    opens_at: f64,
    closes_at: f64,
    steps: Vec<Vec<Arrival>>,
}

impl Inbox {
    fn new(opens_at: f64, closes_at: f64) -> Self {
        let steps = vec![Vec::new(); ((closes_at - opens_at) / STEP) as usize];
        Self { opens_at, closes_at, steps }
    }

    fn push(&mut self, arrival: Arrival) {
        let step = (arrival.at - self.opens_at) / STEP;
        if let Some(step) = self.steps.get_mut(step as usize).filter(|_| step >= 0.0) {
            step.push(arrival);
        }
    }

    fn take(&mut self, step: usize) -> Vec<Arrival> {
        let mut arrivals = std::mem::take(&mut self.steps[step]);
        arrivals.sort_unstable_by(|a, b| a.at.total_cmp(&b.at));
        arrivals
    }
}
