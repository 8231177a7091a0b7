//! Sets of strands, and what a member knows of which strands exist.
//!
//! Only the strands that reached an honest distributor are sure to have pieces, and nobody can list
//! those. A member learns of them from its own lane and from the pieces that it is streamed.

use std::collections::VecDeque;

use larkspur_wire::Time;

use crate::tuning::stream::{MISSES_DOUBTED, SETTLED};

/// The words of a set. The largest blob has 4,096 strands.
pub(super) const WORDS: usize = 64;

/// A set of strands, whose words are open so that sets can be combined a word at a time.
#[derive(Clone)]
pub(super) struct StrandSet(pub [u64; WORDS]);

impl Default for StrandSet {
    fn default() -> Self {
        Self([0; WORDS])
    }
}

impl StrandSet {
    /// The set with a strand for each set bit of `bytes`, lowest first.
    pub fn from_bitmap(bytes: &[u8]) -> Self {
        let mut set = Self::default();
        for (at, &byte) in bytes.iter().enumerate().take(8 * WORDS) {
            set.0[at / 8] |= u64::from(byte) << (8 * (at % 8));
        }
        set
    }

    pub fn contains(&self, strand: u16) -> bool {
        self.0[usize::from(strand / 64)] >> (strand % 64) & 1 == 1
    }

    pub fn set(&mut self, strand: u16, is_in: bool) {
        let word = &mut self.0[usize::from(strand / 64)];
        *word = *word & !(1 << (strand % 64)) | u64::from(is_in) << (strand % 64);
    }
}

/// The strands of which a member has seen a piece in any lane.
pub(super) struct Sightings {
    pub seen: StrandSet,
    /// Those that have reached its own lane, and their number. Any other may be one that only colluders have.
    pub own: StrandSet,
    pub count: usize,
    /// Those of its own that came long enough ago for every lane to have its piece.
    pub settled: StrandSet,
    settling: VecDeque<(Time, u16)>,
    /// When the latest of its own came.
    pub grew_at: Time,
    /// Those that few working custodians have had.
    pub doubted: StrandSet,
    /// The highest. The builder sends them in order.
    pub frontier: u16,
    /// For each strand, how often working custodians have had its piece and how often they have not.
    /// A colluding distributor can give a strand to only a few lanes.
    luck: Vec<[u8; 2]>,
    /// For each strand, in how many lanes the member has its piece.
    pub lanes: Vec<u8>,
}

impl Default for Sightings {
    fn default() -> Self {
        let (seen, own, settled, settling, grew_at, doubted) = Default::default();
        Self {
            seen,
            own,
            count: 0,
            settled,
            settling,
            grew_at,
            doubted,
            frontier: 0,
            luck: vec![[0; 2]; 64 * WORDS],
            lanes: vec![0; 64 * WORDS],
        }
    }
}

impl Sightings {
    /// Notes a piece of `strand` that has verified.
    pub fn see(&mut self, strand: u16) {
        self.seen.set(strand, true);
        self.frontier = self.frontier.max(strand);
    }

    /// Notes that `strand` has reached its own lane for the first time.
    pub fn see_own(&mut self, now: Time, strand: u16) {
        self.see(strand);
        self.own.set(strand, true);
        (self.count, self.grew_at) = (self.count + 1, now);
        self.settling.push_back((now + SETTLED, strand));
    }

    /// The next strand that has become settled. Most of its bad luck so far was only haste.
    pub fn settle(&mut self, now: Time) -> Option<u16> {
        let (_, strand) = self.settling.pop_front_if(|(at, _)| *at <= now)?;
        self.settled.set(strand, true);
        self.luck[usize::from(strand)][1] /= 3;
        self.judge(strand);
        Some(strand)
    }

    /// Notes whether a custodian that was asked for `strand` had it.
    pub fn tried(&mut self, strand: u16, was_there: bool) {
        let count = &mut self.luck[usize::from(strand)][usize::from(!was_there)];
        *count = count.saturating_add(1);
        self.judge(strand);
    }

    fn judge(&mut self, strand: u16) {
        let [hits, misses] = self.luck[usize::from(strand)];
        self.doubted.set(strand, misses >= MISSES_DOUBTED && hits < misses / 4);
    }

    /// The chance that a custodian has `strand`, if that is `usual` for its kind. Colluders can lie
    /// about that, so it is kept within bounds.
    pub fn odds(&self, strand: u16, usual: f32) -> f32 {
        let [hits, misses] = self.luck[usize::from(strand)].map(f32::from);
        ((hits + usual) / (hits + misses + 1.0)).clamp(usual / 3.0, (2.0 * usual).min(0.9))
    }
}
