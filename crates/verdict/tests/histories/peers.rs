//! The listener's peers: who they are, and what they say and when.

use std::ops::Range;
use std::time::Duration;

use larkspur_verdict::{
    DOWN_MAX, Findings, Ground, LISTENING_MAX, Lot, Peer, Premises, Question, ROUND_TRIP_MAX,
    Standing, Start, Timetable, WINDOW, Witness,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::bugs::Bug;
use crate::link::End;
use crate::millis;
use crate::timing::Timing;
use crate::world::{Builder, Tactic, World};

/// The number under which every witness knows the listener.
const LISTENER: Peer = Peer::MAX;

/// The headers of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header {
    /// The listener's.
    Ours,
    /// Another that the builder has signed.
    Rival,
}

/// A datagram on its way to the listener.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub at: f64,
    pub from: Peer,
    pub message: Message,
}

/// What a witness sends.
#[derive(Clone, Copy, Debug)]
pub enum Message {
    /// The answer to the ping that had this nonce.
    Pong(u32),
    /// The answer to the ping that had this nonce, from a witness whose words may not arrive.
    Astray(u32),
    /// Its standing.
    Word(Standing<Header>),
}

#[derive(Clone, Copy)]
struct Validator {
    end: End,
    band: u16,
    is_known: bool,
    is_flooded: bool,
    /// What it has from `holds_from` on. Until then it lacks its columns.
    standing: Standing<Header>,
    holds_from: f64,
    /// When the listener's subscription reached it, and the delay that it asked for.
    subscribed_at: Option<f64>,
    delay: Duration,
}

/// All the validators of a slot. The colluders have the lowest numbers, and the listener the last.
pub struct Peers<'a> {
    world: &'a World,
    bug: Option<Bug>,
    all: Vec<Validator>,
    /// It admits the pings of all the witnesses, for it tallies them by pair.
    doorman: Witness<Header>,
    pub premises: Premises,
    pub witnesses: Vec<Peer>,
}

impl<'a> Peers<'a> {
    /// Draws the bands, the view, the paths and the lots, and lets the builder choose.
    pub fn draw(rng: &mut ChaCha8Rng, world: &'a World, bug: Option<Bug>) -> Self {
        let Premises { validators, colluders, bands, .. } = world.premises(0);
        let first_up = colluders + (DOWN_MAX * f64::from(validators)) as u32;
        let draw = |peer| Validator {
            end: if peer < colluders { End::Colluder } else { world.link.draw_path(rng) },
            band: rng.random_range(0..bands),
            is_known: peer < colluders || (peer + 1 < validators && rng.random_bool(world.view)),
            is_flooded: rng.random_bool(world.flood.0),
            holds_from: f64::NEG_INFINITY,
            subscribed_at: None,
            delay: Duration::ZERO,
            standing: if peer < first_up { Standing::Down } else { Standing::Holds(Header::Ours) },
        };
        let mut all: Vec<_> = (0..validators).map(draw).collect();
        withhold(rng, world, bands, &mut all[first_up as usize..]);

        let timetable = Timetable::new(world.class, validators);
        let known = (0..validators).filter(|&peer| all[peer as usize].is_known);
        let premises = world.premises(known.clone().count() as u32);
        let witnesses = known.filter(|_| timetable.pairs(Lot(rng.random()))).collect();
        let doorman = Witness::new(timetable, Timing::RIGHT.start());
        Self { world, bug, all, doorman, premises, witnesses }
    }

    /// The column band of `peer`.
    pub fn band(&self, peer: Peer) -> u16 {
        self.all[peer as usize].band
    }

    /// The custodians of each band.
    pub fn bands(&self) -> Vec<Vec<Peer>> {
        let mut bands = vec![Vec::new(); self.premises.bands.into()];
        (0..self.premises.validators).for_each(|it| bands[usize::from(self.band(it))].push(it));
        bands
    }

    /// Whether `peer` colludes.
    pub fn colludes(&self, peer: Peer) -> bool {
        peer < self.world.colluders
    }

    /// Carries a subscription that is `sent` at some time to the witness `peer`.
    pub fn subscribe(&mut self, rng: &mut ChaCha8Rng, peer: Peer, sent: f64, delay: Duration) {
        if rng.random_bool(self.world.link.subscription_loss) {
            return;
        }
        let came = self.reaches(rng, peer, sent).filter(|at| self.time_in_slot(peer).contains(at));
        // Of two subscriptions, a witness goes by the one whose lease begins first.
        let witness = &mut self.all[peer as usize];
        let leased_at =
            witness.subscribed_at.map_or(f64::INFINITY, |at| at + millis(witness.delay));
        if came.is_some_and(|at| at + millis(delay) < leased_at) {
            (witness.subscribed_at, witness.delay) = (came, delay);
        }
    }

    /// Gives the answers of the witness `peer` that arrive, for pings that are `sent` together at some
    /// time. `colluding` is the colluders' share of the latest batch, if that was sent just before.
    pub fn ping(
        &mut self,
        rng: &mut ChaCha8Rng,
        (peer, nonces): (Peer, &[u32]),
        sent: f64,
        colluding: Option<f64>,
        mut arrive: impl FnMut(Arrival),
    ) {
        let (end, link) = (self.all[peer as usize].end, &self.world.link);
        // Datagrams that follow each other on one path wait in the same queues, and are lost one by one.
        let (mut answered, mut arrived) = (None, None);
        for &nonce in nonces {
            let came = match end {
                End::Colluder if self.bug == Some(Bug::NoncesCanBeGuessed) => Some(sent),
                End::Colluder => (link.outbound(rng, end, sent))
                    .and_then(|came| self.collude(rng, (sent, came), colluding)),
                End::Honest(_) => self.reaches(rng, peer, sent),
            };
            let Some(at) = came.map(|it| *answered.get_or_insert(it)) else { continue };
            let (message, copies, at) = match end {
                End::Colluder => (Message::Pong(nonce), link.crowd(at).map_or(1, |it| it.1), at),
                End::Honest(_) => {
                    let witness =
                        Witness::<Header>::new(*self.doorman.timetable(), self.start(peer));
                    let is_on_duty = self.time_in_slot(peer).contains(&at)
                        && witness.is_on_duty(self.timing(peer).clock(at))
                        && self.all[peer as usize].standing != Standing::Down;
                    match is_on_duty && !link.has_moved(sent) {
                        true => (
                            Message::Pong(nonce),
                            self.doorman.admits_ping(peer).into(),
                            self.by_listener(at),
                        ),
                        false => (
                            Message::Astray(nonce),
                            (self.bug != Some(Bug::NobodySaysAstray)).into(),
                            self.by_listener(at),
                        ),
                    }
                }
            };
            let is_lost = |at| !link.has_moved(sent) && link.has_moved(at);
            let arrivals = (0..copies).filter_map(|_| link.inbound(rng, end, at));
            let most = if self.bug == Some(Bug::CopiesOfAPongAreFiltered) { 1 } else { usize::MAX };
            for at in arrivals.filter(|&at| !is_lost(at)).take(most) {
                arrive(Arrival { at: *arrived.get_or_insert(at), from: peer, message });
            }
        }
    }

    /// When a datagram that is `sent` at some time is taken by `peer`, if that is honest and gets it.
    fn reaches(&self, rng: &mut ChaCha8Rng, peer: Peer, sent: f64) -> Option<f64> {
        let Validator { end, standing, is_flooded, .. } = self.all[peer as usize];
        if standing == Standing::Down && !self.world.is_down_astray {
            return None;
        }
        let at = self.world.link.outbound(rng, end, sent)?;
        let at = at + if sent > self.world.schedule.leases_at() { self.world.stop } else { 0.0 };
        (!is_flooded || !self.world.flood.1.contains(&at)).then_some(at)
    }

    /// The listener's time `at` a true one. What comes while it stands still waits for it.
    fn by_listener(&self, at: f64) -> f64 {
        at.min(self.world.schedule.leases_at()).max(at - self.world.stop)
    }

    /// Plays the witness `peer` through the slot, once the listener has sent all that it will, and
    /// gives each word that arrives.
    pub fn speak(&self, rng: &mut ChaCha8Rng, peer: Peer, mut arrive: impl FnMut(Arrival)) {
        let (validator, link) = (self.all[peer as usize], &self.world.link);
        if !validator.standing.denies(Header::Ours) {
            return;
        }
        let (timing, in_slot) = (self.timing(peer), self.time_in_slot(peer));
        let mut witness = Witness::new(*self.doorman.timetable(), self.start(peer));
        let mut subscription = validator.subscribed_at;
        let mut at = in_slot.start + rng.random_range(0.0..millis(WINDOW));
        while at < in_slot.end {
            if let Some(came) = subscription.take_if(|came| *came <= at) {
                witness.subscribe(LISTENER, Header::Ours, timing.clock(came) + validator.delay);
            }
            if (at - millis(WINDOW)..at).contains(&validator.holds_from.max(in_slot.start)) {
                witness.stand(validator.standing);
            }
            let flood = &self.world.flood.1;
            if validator.is_flooded && flood.start <= at && flood.end >= in_slot.start {
                witness.link_was_full(timing.clock(at.min(flood.end)));
            }
            let now = timing.clock(at);
            if let Some(word) =
                witness.word(LISTENER, now).filter(|_| witness.speaks_next(now) == Some(now))
                && !self.bug_silences(validator, word, at)
                && !rng.random_bool(link.word_loss)
                && let Some(at) = link.inbound(rng, validator.end, self.by_listener(at))
                && !link.has_moved(at)
            {
                arrive(Arrival { at, from: peer, message: Message::Word(word) });
            }
            at += millis(WINDOW);
        }
    }

    /// Whether a planted bug keeps a witness from saying `word` `at` some time.
    fn bug_silences(&self, validator: Validator, word: Standing<Header>, at: f64) -> bool {
        let came_before = |time| validator.subscribed_at.is_some_and(|came| came <= time);
        let forgets_after = |time| !came_before(at) && at > self.world.flood.1.end + millis(time);
        match self.bug {
            Some(Bug::FloodedWitnessesKeepQuiet) => !came_before(at),
            Some(Bug::AFloodIsForgottenAfterAWindow) => forgets_after(WINDOW),
            Some(Bug::AFloodIsForgottenAfterALease) => {
                forgets_after(self.doorman.timetable().lease)
            }
            Some(Bug::AFloodIsForgottenASecondEarly) => {
                forgets_after(LISTENING_MAX - Duration::from_secs(1))
            }
            Some(Bug::HoldersOfARivalKeepQuiet) => word != Standing::Lacks,
            Some(Bug::GettingARivalEndsTheLeases) => {
                word != Standing::Lacks && came_before(validator.holds_from)
            }
            Some(Bug::LeasesEndBeforeTheDuty) => {
                came_before(at - millis(self.doorman.timetable().lease + validator.delay))
            }
            Some(Bug::AWitnessSpeaksOnce) => came_before(at - millis(WINDOW + validator.delay)),
            _ => false,
        }
    }

    /// Whether `peer` says "yes" for a count. A loss could only make the count fail, so there is none.
    pub fn says_yes(&self, peer: Peer, question: Question) -> bool {
        let Validator { end, standing, is_known, .. } = self.all[peer as usize];
        let standing = match (end, question) {
            (End::Colluder, _) => return self.world.tactic != Tactic::Silent,
            (_, Question::Member) if standing != Standing::Down => self.as_member(),
            _ => standing,
        };
        is_known && standing.vouches_for(Header::Ours)
    }

    /// The standing of an honest member. If the blob is withheld, junk at a closed port has fooled
    /// every one of them, which is no excuse for the listener.
    fn as_member(&self) -> Standing<Header> {
        let is_out = matches!(self.world.builder, Builder::Honest { .. });
        let is_counted = is_out && self.world.tactic != Tactic::Silent;
        let roll_call = Some(if is_counted { Ground::Counted } else { Ground::Silence });
        let found = Findings { has_samples: true, is_refuted: false, holds_blob: false, roll_call };
        let vouches = found.vouches() || self.bug == Some(Bug::MembersVouchOnSilence);
        if vouches { Standing::Holds(Header::Ours) } else { Standing::Lacks }
    }

    /// When a colluder answers a ping that was `sent` at one time, and `came` at another.
    fn collude(
        &self,
        rng: &mut ChaCha8Rng,
        (sent, came): (f64, f64),
        colluding: Option<f64>,
    ) -> Option<f64> {
        let (link, last) = (&self.world.link, sent + millis(ROUND_TRIP_MAX) - 2.0);
        let mut spans = link.up.iter().chain(&link.down).map(|trouble| trouble.span());
        let part = f64::from(rng.random::<f32>());
        let between = |from: f64, until: f64| from + part * (until - from);
        let at = match self.world.tactic {
            Tactic::Silent => return None,
            Tactic::Picky(least) if colluding.is_some_and(|it| it < least) => return None,
            Tactic::Prompt | Tactic::Picky(_) => came,
            Tactic::Split(prompt) if part < prompt => came,
            Tactic::Split(_) => last,
            Tactic::Spread => between(came, last),
            Tactic::Timed => (spans.find(|it| it.end > came && it.start < last))
                .map_or(came, |it| between(it.start.max(came), it.end.min(last))),
            Tactic::Hoard => (spans.find(|it| it.end > came))
                .map_or(came, |it| between(it.start.max(came), it.end)),
        };
        Some(at.max(came))
    }

    fn timing(&self, peer: Peer) -> Timing {
        self.world.witnesses[peer as usize % 2]
    }

    fn start(&self, peer: Peer) -> Start {
        match self.bug {
            Some(Bug::WitnessesGoByTheirClocksAlone) => Timing::start_by_clock_alone(),
            _ => self.timing(peer).start(),
        }
    }

    /// The time from when a witness is told of the slot until it leaves it.
    fn time_in_slot(&self, peer: Peer) -> Range<f64> {
        let (timing, start) = (self.timing(peer), self.start(peer));
        let leaves_at = match self.bug {
            Some(Bug::WitnessesLeaveAtTheDeadline) => start.earliest() + LISTENING_MAX,
            _ => start.duty_ends(),
        };
        timing.announced_at()..timing.when(leaves_at)
    }
}

/// Takes the columns from those of the `honest` validators whom the builder leaves out.
fn withhold(rng: &mut ChaCha8Rng, world: &World, bands: u16, honest: &mut [Validator]) {
    let rival_share = match world.builder {
        Builder::Withholds { rival_share } => rival_share,
        Builder::Honest { lacking } => {
            honest[..lacking as usize].iter_mut().for_each(|it| it.standing = Standing::Lacks);
            return;
        }
    };
    let mut known: Vec<_> = (0..usize::from(bands)).map(|band| (0, band)).collect();
    honest.iter().for_each(|it| known[usize::from(it.band)].0 += u32::from(it.is_known));
    known.sort_unstable();
    let mut is_withheld = vec![false; bands.into()];
    known[..=known.len() / 2].iter().for_each(|&(_, band)| is_withheld[band] = true);
    for denier in honest.iter_mut().filter(|it| is_withheld[usize::from(it.band)]) {
        let has_rival = rng.random_bool(rival_share);
        denier.standing = if has_rival { Standing::Holds(Header::Rival) } else { Standing::Lacks };
        denier.holds_from = rng.random_range(world.handover.start..=world.handover.end);
    }
}
