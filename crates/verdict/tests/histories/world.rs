//! The circumstances of one listener's slot, and the count that it takes in them.

use larkspur_verdict::{Class, Count, Findings, Peer, Premises, Question, Standing};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom, index};
use rand_chacha::ChaCha8Rng;

use crate::bugs::Bug;

/// The sizes of network and their weights. A history costs more in a larger one.
const SIZES: [(u32, u32); 8] =
    [(256, 16), (400, 16), (512, 16), (1000, 16), (2048, 16), (5000, 8), (10_000, 11), (20_000, 1)];

/// What the builder does with the listener's header.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Builder {
    /// Every custodian gets its columns.
    Honest,
    /// It sees the listener's order, and withholds the bands with the fewest honest custodians in the first
    /// `aim` of it. There it serves the earliest honest ones, who then crash, up to the `doomed` share of all who
    /// may. The `rival` share of the rest get another header's columns. Every member gets the whole blob.
    Withholds { aim: f64, doomed: f64, rival: f64 },
}

/// The headers of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Header {
    Ours,
    Rival,
}

/// Everything about one history, but for the draws that are made as it is played. The colluders have the
/// lowest numbers, and all their yeses arrive.
#[derive(Clone, Copy, Debug)]
pub struct World {
    pub class: Class,
    pub validators: u32,
    pub colluders: u32,
    /// The share of the honest validators whose yeses reach the listener.
    pub view: f64,
    /// The share of the validators who are its vouchers, and so have the first turns.
    pub vouchers: f64,
    /// How many copies of each "yes" come.
    pub copies: usize,
    pub builder: Builder,
}

impl World {
    /// Draws a withheld blob, in circumstances that keep the assumptions.
    pub fn draw(rng: &mut ChaCha8Rng) -> Self {
        let validators = SIZES.choose_weighted(rng, |&(_, weight)| weight).unwrap().0;
        let mut share = || rng.random_range(-0.5..1.5_f64).clamp(0.0, 1.0);
        let (vouchers, aim, doomed, rival) = (share(), share(), share(), share());
        Self {
            class: if rng.random() { Class::Member } else { Class::Other },
            validators,
            colluders: validators * [60, 60, 50, 34].choose(rng).unwrap() / 100,
            view: *[1.0, 1.0, 1.0, 0.9, 0.7, 0.5, 0.2, 0.03].choose(rng).unwrap(),
            vouchers,
            copies: rng.random_range(1..=3),
            builder: Builder::Withholds { aim, doomed, rival },
        }
    }

    /// Draws a world in which a count is weakest: every "yes" arrives, and all who may crash are served.
    pub fn draw_aimed(rng: &mut ChaCha8Rng) -> Self {
        let builder = Builder::Withholds { aim: rng.random(), doomed: 1.0, rival: 1.0 };
        Self { view: 1.0, builder, ..Self::draw(rng) }
    }

    /// Plays one history, and says whether the listener passes.
    pub fn play(&self, rng: &mut ChaCha8Rng, bug: Option<Bug>) -> bool {
        let premises = Premises {
            validators: self.validators,
            colluders: self.colluders,
            committee: 400.min(self.validators / 3),
            known: 0,
            bands: 1 << (self.validators / 64).min(128).ilog2(),
        };
        let peers = 0..self.validators;
        let bands = Vec::from_iter(peers.clone().map(|_| rng.random_range(0..premises.bands)));
        let is_heard =
            Vec::from_iter(peers.map(|peer| self.colludes(peer) || rng.random_bool(self.view)));
        let mut count = self.count(rng, premises, &bands, &is_heard, bug);

        // Colluders also say "yes" before their turns.
        let is_taken_early = (0..self.colluders).any(|peer| count.said_yes(peer));
        assert!(!is_taken_early);
        let order = Vec::from_iter(std::iter::from_fn(|| count.next_to_poll()));
        let standings = match self.class.counts(premises.committee) {
            Question::Custodian => self.custodians(rng, &premises, &bands, &order),
            Question::Member => vec![self.member(bug); bands.len()],
        };
        let says_yes = |peer: Peer| match (standings[peer as usize], bug) {
            (Standing::Holds(_), Some(Bug::HoldersOfARivalSayYes))
            | (Standing::Lacks, Some(Bug::CustodiansSayYesEarly)) => true,
            (standing, _) => self.colludes(peer) || standing.vouches_for(Header::Ours),
        };
        let yeses = order.into_iter().filter(|&peer| is_heard[peer as usize] && says_yes(peer));
        let mut arrivals = Vec::from_iter(yeses).repeat(self.copies);
        arrivals.shuffle(rng);
        // A listener judges while yeses are still on their way, too.
        let (sooner, later) = arrivals.split_at(rng.random_range(0..=arrivals.len()));
        [sooner, later].into_iter().any(|arrivals| {
            arrivals.iter().for_each(|&peer| _ = count.said_yes(peer));
            count.passes()
        })
    }

    fn colludes(&self, peer: Peer) -> bool {
        peer < self.colluders
    }

    /// The listener's count, if each validator keeps one of `bands`.
    fn count(
        &self,
        rng: &mut ChaCha8Rng,
        mut premises: Premises,
        bands: &[u16],
        is_heard: &[bool],
        bug: Option<Bug>,
    ) -> Count {
        let mut peers = Vec::from_iter(0..self.validators);
        let is_first = Vec::from_iter(peers.iter().map(|&peer| match bug {
            Some(Bug::TheQuickestGoFirst) => self.colludes(peer),
            _ => rng.random_bool(self.vouchers),
        }));
        let count = if self.class.counts(premises.committee) == Question::Member {
            let members = index::sample(rng, peers.len(), premises.committee as usize);
            Count::of_members(rng, &premises, members.iter().map(|seat| seat as Peer).collect())
        } else if bug == Some(Bug::BandsAreNotToldApart) {
            let everybody = Premises { committee: self.validators, ..premises };
            Count::of_members(rng, &everybody, peers).surviving(premises.crashes())
        } else {
            if bug == Some(Bug::OnlyTheViewHasTurns) {
                peers.retain(|&peer| is_heard[peer as usize]);
                premises.validators = peers.len() as u32;
                premises.colluders = self.colluders * premises.validators / self.validators;
            }
            let mut groups = vec![Vec::new(); premises.bands.into()];
            peers.iter().for_each(|&peer| groups[usize::from(bands[peer as usize])].push(peer));
            let crashes = if bug == Some(Bug::NoMarginForCrashes) { 0 } else { premises.crashes() };
            Count::of_custodians(rng, &premises, groups).surviving(crashes)
        };
        count.beginning_with(|peer| is_first[peer as usize])
    }

    /// What each honest validator has as a custodian, once the builder has seen the listener's `order`.
    fn custodians(
        &self,
        rng: &mut ChaCha8Rng,
        premises: &Premises,
        bands: &[u16],
        order: &[Peer],
    ) -> Vec<Standing<Header>> {
        let mut standings = vec![Standing::Holds(Header::Ours); bands.len()];
        let Builder::Withholds { aim, doomed, rival } = self.builder else { return standings };
        let band_of = |peer: Peer| usize::from(bands[peer as usize]);
        let honest = Vec::from_iter(order.iter().copied().filter(|&peer| !self.colludes(peer)));
        let mut early = Vec::from_iter((0..usize::from(premises.bands)).map(|band| (0, band)));
        let aimed_at = &honest[..(aim * honest.len() as f64) as usize];
        aimed_at.iter().for_each(|&peer| early[band_of(peer)].0 += 1);
        early.sort_unstable();
        let mut is_withheld = vec![false; early.len()];
        early[..=early.len() / 2].iter().for_each(|&(_, band)| is_withheld[band] = true);
        let starved = honest.into_iter().filter(|&peer| is_withheld[band_of(peer)]);
        for peer in starved.skip((doomed * f64::from(premises.crashes())) as usize) {
            standings[peer as usize] = if rng.random_bool(rival) {
                Standing::Holds(Header::Rival)
            } else {
                Standing::Lacks
            };
        }
        standings
    }

    /// What an honest member can vouch for. Its own count of a withheld blob fails, as other histories show.
    fn member(&self, bug: Option<Bug>) -> Standing<Header> {
        let has_counted = self.builder == Builder::Honest;
        let found =
            Findings { has_samples: true, is_refuted: false, holds_blob: true, has_counted };
        let vouches = found.vouches() || bug == Some(Bug::MembersVouchOnHolding);
        if vouches { Standing::Holds(Header::Ours) } else { Standing::Down }
    }
}
