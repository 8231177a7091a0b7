//! The listener's peers: who they are, and what they say and when.

use std::time::Duration;

use larkspur_verdict::{
    DEADLINE, DOWN_MAX, Findings, Ground, Lot, Peer, Premises, Question, ROUND_TRIP_MAX, Standing,
    Timetable, Witness, Word,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::bugs::Bug;
use crate::link::End;
use crate::millis;
use crate::world::{Builder, Tactic, Timing, World};

/// How long after the deadline a witness stays in a slot.
const GRACE_PERIOD: Duration = Duration::from_millis(400);

/// The headers of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header {
    /// The listener's.
    Ours,
    /// Another that the builder has signed.
    Rival,
}

/// A word on its way to the listener.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub at: f64,
    pub from: Peer,
    pub word: Word<Header>,
    pub nonce: u32,
}

#[derive(Clone, Copy)]
struct Validator {
    end: End,
    band: u16,
    is_known: bool,
    is_flooded: bool,
    standing: Standing<Header>,
}

/// All the validators of a slot. The colluders have the lowest numbers, and the listener the last.
pub struct Peers<'a> {
    world: &'a World,
    bug: Option<Bug>,
    all: Vec<Validator>,
    /// The duties of each of the two timings. They tally polls by pair, so one serves many nodes.
    duties: [Witness; 2],
    pub premises: Premises,
    pub witnesses: Vec<Peer>,
}

impl<'a> Peers<'a> {
    /// Draws the bands, the view, the paths and the lots, and lets the builder choose.
    pub fn draw(rng: &mut ChaCha8Rng, world: &'a World, bug: Option<Bug>) -> Self {
        let Premises { validators, colluders, committee, bands, .. } = world.premises(0);
        let first_up = colluders + (DOWN_MAX * f64::from(validators)) as u32;
        let draw = |peer| Validator {
            end: if peer < colluders { End::Colluder } else { world.link.draw_path(rng) },
            band: rng.random_range(0..bands),
            is_known: peer < colluders || (peer + 1 < validators && rng.random_bool(world.view)),
            is_flooded: false,
            standing: if peer < first_up { Standing::Down } else { Standing::Holds(Header::Ours) },
        };
        let mut all: Vec<_> = (0..validators).map(draw).collect();
        withhold(rng, world, bands, &mut all[first_up as usize..]);

        let timetable = Timetable::new(world.class, validators);
        let known = (0..validators).filter(|&peer| all[peer as usize].is_known);
        let premises = world.premises(known.clone().count() as u32);
        let witnesses = known.filter(|_| timetable.pairs(Lot(rng.random()))).collect();
        let duties = world.witnesses.map(|timing| {
            let is_buggy = bug == Some(Bug::WitnessesGoByTheirClocksAlone);
            let start = if is_buggy { Timing::start_by_clock_alone() } else { timing.start() };
            Witness::new(world.class, validators, committee, start)
        });
        Self { world, bug, all, duties, premises, witnesses }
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

    /// All that `peer` says unasked and that arrives, if it is one of the listener's witnesses.
    pub fn unasked(&self, rng: &mut ChaCha8Rng, peer: Peer, mut arrive: impl FnMut(Arrival)) {
        let (validator, link) = (self.all[peer as usize], &self.world.link);
        if !matches!(validator.standing, Standing::Lacks | Standing::Holds(Header::Rival)) {
            return;
        }
        let (timing, duties) = (self.timing(peer), &self.duties[peer as usize % 2]);
        let window = millis(duties.timetable().window);
        let mut at = timing.announced_at().max(self.world.polls_from - 2000.0);
        at += rng.random_range(0.0..window);
        while is_in_slot(timing, at) {
            let now = timing.clock(at);
            let sees_flood = self.bug != Some(Bug::FloodedWitnessesKeepQuiet);
            let full_at = (self.is_flooded(peer, at) && sees_flood).then_some(now);
            if let Some(word) = duties.unasked(validator.standing, now, full_at)
                && !rng.random_bool(link.unasked_loss)
                && let Some(at) = link.inbound(rng, validator.end, at)
            {
                arrive(Arrival { at, from: peer, word, nonce: 0 });
            }
            at += window;
        }
    }

    /// The answer of the witness `peer` to a poll that is `sent` at some time, if one arrives.
    pub fn poll(
        &mut self,
        rng: &mut ChaCha8Rng,
        (peer, nonce): (Peer, u32),
        sent: f64,
    ) -> Option<Arrival> {
        let (Validator { end, standing, .. }, link) = (self.all[peer as usize], &self.world.link);
        let (word, at) = match end {
            End::Colluder if self.bug == Some(Bug::NoncesCanBeGuessed) => (Word::Yes, sent),
            End::Colluder => {
                let came = link.outbound(rng, end, sent)?;
                (Word::Yes, self.collude(rng, sent, came)?)
            }
            End::Honest(_) => {
                let at = link.outbound(rng, end, sent)?;
                let gets_it = is_in_slot(self.timing(peer), at) && !self.is_flooded(peer, at);
                let duties = &mut self.duties[peer as usize % 2];
                if !gets_it || !duties.admits(peer, Question::Witness, || true) {
                    return None;
                }
                let is_buggy = self.bug == Some(Bug::HoldersOfARivalKeepQuiet);
                let word = standing.answer(Question::Witness, |it| it == Header::Ours);
                (word.filter(|word| !(is_buggy && matches!(word, Word::Shows(_))))?, at)
            }
        };
        Some(Arrival { at: link.inbound(rng, end, at)?, from: peer, word, nonce })
    }

    /// Whether `peer` says "yes" for a count. A loss could only make the count fail, so there is none.
    pub fn says_yes(&self, peer: Peer, question: Question) -> bool {
        let Validator { end, standing, is_known, .. } = self.all[peer as usize];
        let standing = match (end, question) {
            (End::Colluder, _) => return self.world.tactic != Tactic::Silent,
            (_, Question::Member) if standing != Standing::Down => self.as_member(),
            _ => standing,
        };
        is_known && standing.answer(question, |it| it == Header::Ours) == Some(Word::Yes)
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

    /// When a colluder answers a poll that was `sent` at one time, and `came` at another.
    fn collude(&self, rng: &mut ChaCha8Rng, sent: f64, came: f64) -> Option<f64> {
        let (link, last) = (&self.world.link, sent + millis(ROUND_TRIP_MAX) - 2.0);
        let mut spans = link.up.iter().chain(&link.down).map(|trouble| trouble.span());
        let part = f64::from(rng.random::<f32>());
        let between = |from: f64, until: f64| from + part * (until - from);
        let at = match self.world.tactic {
            Tactic::Silent => return None,
            Tactic::Prompt => came,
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

    fn is_flooded(&self, peer: Peer, at: f64) -> bool {
        self.all[peer as usize].is_flooded && at >= self.world.flood.1
    }
}

/// Whether a witness has been told of the slot `at` some time, and has not left it.
fn is_in_slot(timing: Timing, at: f64) -> bool {
    at >= timing.announced_at()
        && timing.clock(at) < timing.start().latest() + DEADLINE + GRACE_PERIOD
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
        denier.is_flooded = rng.random_bool(world.flood.0);
    }
}
