//! Sets of strands, and how far a member has got with each strand across its lanes.
//!
//! None of this says what a custodian has. Colluding distributors choose who gets their strands, so only
//! the custodian's own bitmap does.

/// The words of a set.
pub(super) const WORDS: usize = larkspur_grid::SQUARE_STRANDS_MAX / 64;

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

    /// The strands whose entries in `counts` are at least `least`.
    fn at_least(counts: &[u8], least: u8) -> Self {
        let mut set = Self::default();
        for (word, counts) in set.0.iter_mut().zip(counts.chunks(64)) {
            *word =
                counts.iter().rev().fold(0, |word, &count| word << 1 | u64::from(count >= least));
        }
        set
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    /// Its strands, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u16> {
        self.0.iter().zip((0..).step_by(64)).flat_map(|(&word, first): (_, u16)| {
            let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
            rests
                .take_while(|&rest| rest != 0)
                .map(move |rest| first + rest.trailing_zeros() as u16)
        })
    }

    pub fn contains(&self, strand: u16) -> bool {
        self.0[usize::from(strand / 64)] >> (strand % 64) & 1 == 1
    }

    pub fn set(&mut self, strand: u16, is_in: bool) {
        let word = &mut self.0[usize::from(strand / 64)];
        *word = *word & !(1 << (strand % 64)) | u64::from(is_in) << (strand % 64);
    }
}

/// What a member has of each strand, over all its lanes.
pub(super) struct Strands {
    /// Those that have reached its own band. Most other bands have them too, unless they are decoys.
    pub own: StrandSet,
    /// Those that trusted custodians offer in half of the lanes. Only these can make up for a weak lane.
    pub common: StrandSet,
    /// For each strand, in how many lanes the member has its piece.
    pub lanes: Vec<u8>,
    /// The same, with the pieces that trusted custodians are about to send.
    expected: Vec<u8>,
    /// The strands for which that is half of the lanes. Their other pieces will be computed.
    pub covered: StrandSet,
    half: u8,
}

impl Strands {
    /// No strands yet, of a blob that `half` lanes make.
    pub fn new(half: usize) -> Self {
        let (own, common, covered) = Default::default();
        let (lanes, expected) = (vec![0; 64 * WORDS], vec![0; 64 * WORDS]);
        Self { own, common, lanes, expected, covered, half: half as u8 }
    }

    /// Finds the [common](Self::common) strands anew, from the strands that are to be had in each lane.
    pub fn survey(&mut self, offers: impl Iterator<Item = StrandSet>) {
        let mut reach = vec![0_u8; 64 * WORDS];
        for offer in offers {
            offer.iter().for_each(|strand| reach[usize::from(strand)] += 1);
        }
        self.common = StrandSet::at_least(&reach, self.half);
    }

    /// Forgets which pieces are about to come, so that they can be counted anew.
    pub fn expect_none(&mut self) {
        self.expected.copy_from_slice(&self.lanes);
        self.covered = StrandSet::at_least(&self.lanes, self.half);
    }

    /// In how many lanes it has or expects a piece of `strand`.
    pub fn expected(&self, strand: u16) -> u8 {
        self.expected[usize::from(strand)]
    }

    /// Notes that a piece of `strand` is about to come in one more lane.
    pub fn expect(&mut self, strand: u16) {
        let lanes = &mut self.expected[usize::from(strand)];
        *lanes = lanes.saturating_add(1);
        self.covered.set(strand, *lanes >= self.half);
    }
}
