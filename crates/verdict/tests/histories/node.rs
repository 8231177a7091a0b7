//! A node around the real [`Listener`], which plays one history from its header to the deadline.

use larkspur_verdict::{
    Count, DEADLINE, Findings, Ground, HeadersShown, Listener, Moment, Premises, Question, Silence,
    Timetable, Window, Word,
};
use rand::seq::index::sample;
use rand_chacha::ChaCha8Rng;

use crate::bugs::Bug;
use crate::link::Trouble;
use crate::millis;
use crate::peers::{Arrival, Peers};
use crate::world::{Timing, World};

/// The node sends its polls and reads its socket this many milliseconds apart.
const BATCH: f64 = 10.0;

/// Plays one history, and says on which ground the listener passed and when, if it did.
pub fn play(rng: &mut ChaCha8Rng, world: &World, bug: Option<Bug>) -> Option<(Ground, f64)> {
    let peers = Peers::draw(rng, world, bug);
    let Premises { validators, committee, .. } = peers.premises;
    let question = world.class.counts(committee);
    let count = if question == Question::Member {
        let members = sample(rng, validators as usize, committee as usize);
        Count::of_members(rng, &peers.premises, members.iter().map(|it| it as u32).collect())
    } else {
        Count::of_custodians(rng, &peers.premises, peers.bands())
    };
    let listener = Listener::new(count, Silence::Trust);
    let last_noes = vec![f64::NEG_INFINITY; validators as usize];
    let mut node = Node { world, bug, peers, listener, last_noes, rival_at: None };
    node.listen(rng).or_else(|| node.count(question))
}

struct Node<'a> {
    world: &'a World,
    bug: Option<Bug>,
    peers: Peers<'a>,
    listener: Listener,
    /// When each validator's last "not yet" was taken. Only a bug looks at this.
    last_noes: Vec<f64>,
    /// When it was first shown a rival header.
    rival_at: Option<f64>,
}

impl Node<'_> {
    /// Polls the witnesses, and judges what comes back until the deadline.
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
        let window = Window::new(rng, &premises, (timetable, start), witnesses, world.surplus);
        let poll_gap = millis(window.poll_gap());
        self.listener.open(window);

        let opens_at = world.polls_from;
        let mut inbox = Inbox::new(opens_at, timing.when(start.earliest() + DEADLINE));
        for &witness in &self.peers.witnesses {
            self.peers.unasked(rng, witness, |arrival| inbox.push(arrival));
        }
        let mut polls = 0;
        for batch in 0..inbox.batches.len() {
            let now = opens_at + BATCH * batch as f64;
            while opens_at + poll_gap * f64::from(polls) <= now
                && let Some(window) = self.listener.window()
                && let Some(witness) = window.next_to_poll(timing.clock(now), polls)
            {
                self.peers
                    .poll(rng, (witness, polls), now)
                    .into_iter()
                    .for_each(|it| inbox.push(it));
                polls += 1;
            }
            self.gauge(now);
            for arrival in inbox.take(batch) {
                if self.read(arrival, millis(timetable.window))
                    && world.is_eager
                    && self.listener.window().is_some_and(|it| it.ends_at() != inbox.judged)
                {
                    inbox.judged = self.listener.window().and_then(|it| it.ends_at());
                    if let Some(passed) = self.judge(arrival.at) {
                        return Some(passed);
                    }
                }
            }
            let passed = self.judge(now + BATCH);
            if passed.is_some() || self.is_refuted(now) {
                return passed;
            }
        }
        None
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
        count.passes().then_some((Ground::Counted, millis(DEADLINE)))
    }

    /// Tells the window if the downlink is full in the batch that begins `now`.
    fn gauge(&mut self, now: f64) {
        let is_full = self.world.link.down.iter().any(|trouble| {
            matches!(trouble, Trouble::Full(span) if span.start < now + BATCH && now < span.end)
        });
        if is_full
            && self.bug != Some(Bug::AFullDownlinkGoesUnnoticed)
            && let Some(window) = self.listener.window()
        {
            let timing = self.world.listener;
            window.link_was_full(timing.clock(now)..timing.clock(now + BATCH));
        }
    }

    /// Takes one word, and says whether it was an awaited "yes".
    fn read(&mut self, Arrival { at, from, word, nonce }: Arrival, lap: f64) -> bool {
        let moment = self.world.listener.clock(at);
        match (word, self.listener.window()) {
            (Word::Shows(_), _) => _ = self.rival_at.get_or_insert(at),
            (Word::Yes, Some(window)) => return window.said_yes(from, nonce, moment),
            (Word::NotYet, Some(window)) => {
                let last = &mut self.last_noes[from as usize];
                let is_discarded = match self.bug {
                    Some(Bug::ANoThatComesTooSoonIsDiscarded) => at < *last + 0.9 * lap,
                    Some(Bug::ARepeatedNoIsDiscarded) => last.is_finite(),
                    _ => false,
                };
                if !is_discarded {
                    *last = at;
                    window.said_not_yet(from, self.peers.band(from), moment);
                }
            }
            (_, None) => {}
        }
        false
    }

    fn is_refuted(&self, now: f64) -> bool {
        self.rival_at.is_some_and(|at| at + self.world.check_takes <= now)
    }

    fn judge(&mut self, now: f64) -> Option<(Ground, f64)> {
        let is_refuted = self.is_refuted(now);
        let shown = match self.bug {
            Some(Bug::UncheckedHeadersAreNotAwaited) => HeadersShown::default(),
            _ => HeadersShown { queued: self.rival_at.iter().len(), checked: is_refuted.into() },
        };
        self.listener.judge(shown);
        let roll_call = self.listener.ground();
        let findings = Findings { has_samples: true, is_refuted, holds_blob: false, roll_call };
        Some((findings.ground()?, now))
    }
}

/// The words that will arrive while the window is open, by the batch in which they are read.
struct Inbox {
    opens_at: f64,
    batches: Vec<Vec<Arrival>>,
    /// The end of the last window that was judged in the midst of a batch.
    judged: Option<Moment>,
}

impl Inbox {
    fn new(opens_at: f64, closes_at: f64) -> Self {
        let batches = vec![Vec::new(); ((closes_at - opens_at) / BATCH) as usize];
        Self { opens_at, batches, judged: None }
    }

    fn push(&mut self, arrival: Arrival) {
        let batch = (arrival.at - self.opens_at) / BATCH;
        if let Some(batch) = self.batches.get_mut(batch as usize).filter(|_| batch >= 0.0) {
            batch.push(arrival);
        }
    }

    fn take(&mut self, batch: usize) -> Vec<Arrival> {
        let mut arrivals = std::mem::take(&mut self.batches[batch]);
        arrivals.sort_unstable_by(|a, b| a.at.total_cmp(&b.at));
        arrivals
    }
}
