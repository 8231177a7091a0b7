//! The fewest lanes with which the honest validators pass a count: the duties of version 2.
//!
//! One number, the *level*, gives each validator its lanes by its share of the stake. The rule looks for the lowest
//! level at which a count is forecast to pass. The very rich may keep more, so that few lanes lack an honest custodian.
//! `spec/shares.md` has it exactly.
//!
//! No verdict's safety rests on this module. A [count](larkspur_verdict::Stakes) works out its own limits from whatever
//! lanes the validators keep, and is free to improve, while this forecast is part of the format.
//!
//! Invariant: every machine gets the same lanes. Floats are only added, subtracted, multiplied, divided and rooted, in
//! a fixed order, and IEEE 754 defines each of those results to the last bit.

use std::cmp::Reverse;

use crate::chain::share::Share;
use crate::limits::DOWN_THOUSANDTHS;

/// The share of the stake from which a count should pass, so that 45% may be out.
const AIM: f64 = 0.55;
/// How far a forecast stays below the share that is to pass, so that no rounding of the count's matters.
const MARGIN: f64 = 0.000_05;
/// The most that a validator may add to the moment of Chernoff's bound, at a tilt equal to the level. The cheapest
/// duties have about the same term for everybody.
const TERM_MAX: f64 = 0.25;
/// A lane has none of some validators among its custodians with a chance of at most `e^(-this * their share)`. That is one
/// in 15 for those who are honest and up, so that few samples need their rows.
const COVERAGE: f64 = 4.5;
/// The inverse of the chance that one test of a count is wrong.
const ODDS: f64 = 8e9;
/// What a count pays, as a logarithm, for trying each subset of the richest.
const SUBSETS_SURPRISE: f64 = 6.0;
/// Levels and tilts are on a ladder with so many rungs for each doubling.
const RUNGS_PER_OCTAVE: u32 = 64;
/// The rungs of the levels, and the first and last rung of the tilts.
const LEVELS: u32 = 2047;
const TILTS: (u32, u32) = (256, 1280);
/// `exp` and `ln` square, or take the root, so many times.
const SQUARINGS: u32 = 20;

/// Some validators whose stakes are within a thirty-second of each other. They keep as many lanes each.
struct Class {
    /// How many they are.
    size: usize,
    /// The share of the stake that the richest of them has, and that they have together.
    each: f64,
    together: f64,
}

/// A validator set, as far as the number of lanes depends on it.
struct Forecast {
    lanes: u16,
    colluding: f64,
    /// The richest first.
    classes: Vec<Class>,
    /// By a number of lanes, the chance that they all lie within a given choice of too few.
    chance_within: Vec<f64>,
    /// The logarithm of the builder's choices of lanes, times [`ODDS`].
    surprise: f64,
}

/// What a set's lanes depend on besides its stakes.
#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    /// The lanes of the grid.
    pub lanes: u16,
    pub colluders_max: Share,
    /// The most lanes that the chain lets a validator keep, if it has said.
    pub lanes_max: Option<u16>,
    /// Whether the set is so large that version 1 would give each validator a single lane.
    pub is_large: bool,
}

/// How many lanes each validator keeps, in the order of their `stakes`, and whether the honest pass a count with those.
pub(crate) fn fewest_lanes(bounds: Bounds, stakes: &[u64]) -> (Vec<u16>, bool) {
    let mut richest_first = Vec::from_iter(0..stakes.len());
    richest_first.sort_by_key(|&index| Reverse(stakes[index]));
    let sorted = Vec::from_iter(richest_first.iter().map(|&index| stakes[index]));
    let forecast = Forecast::new(bounds, &sorted);
    let for_count = forecast.choose(bounds);
    let honest_pass =
        forecast.passes(&for_count, honest_share(bounds.colluders_max), bounds.lanes_max);
    let by_class = forecast.classes.iter().zip(for_count);
    let covering = |(class, for_count): (&Class, u16)| {
        let for_samples =
            (f64::from(bounds.lanes) * (1.0 - 1.0 / exp(COVERAGE * class.each))).ceil();
        let kept = for_count.max(for_samples as u16).min(bounds.lanes_max.unwrap_or(u16::MAX));
        std::iter::repeat_n(kept, class.size)
    };
    let by_rank = by_class.flat_map(covering);
    let mut kept = vec![0; stakes.len()];
    richest_first.into_iter().zip(by_rank).for_each(|(index, lanes)| kept[index] = lanes);
    (kept, honest_pass)
}

/// The share of the stake that is honest and up.
fn honest_share(colluders_max: Share) -> f64 {
    f64::from(1000 - DOWN_THOUSANDTHS - colluders_max.thousandths()) / 1000.0
}

impl Forecast {
    fn new(Bounds { lanes, colluders_max, .. }: Bounds, richest_first: &[u64]) -> Self {
        let total: u64 = richest_first.iter().sum();
        let leading_bits = |stake: u64| {
            let units = (u128::from(stake) << 32) / u128::from(total);
            let dropped = units.max(32).ilog2() - 5;
            units >> dropped << dropped
        };
        let (richest, rest) = richest_first.split_at(richest_first.len().min(RICHEST));
        let runs =
            richest.chunks(1).chain(rest.chunk_by(|&a, &b| leading_bits(a) == leading_bits(b)));
        let class = |run: &[u64]| Class {
            size: run.len(),
            each: run[0] as f64 / total as f64,
            together: run.iter().sum::<u64>() as f64 / total as f64,
        };
        let mut chance_within = vec![1.0];
        for drawn in 0..lanes / 2 {
            let (left, all) = (f64::from(lanes / 2 - 1 - drawn), f64::from(lanes - drawn));
            chance_within.push(chance_within[usize::from(drawn)] * left / all);
        }
        // The one choice that holds the most lanes that are too few has this chance.
        let one_choice = chance_within[usize::from(lanes / 2 - 1)];
        Self {
            lanes,
            colluding: colluders_max.get(),
            classes: runs.map(class).collect(),
            chance_within,
            surprise: ln(ODDS / one_choice),
        }
    }

    /// The lanes that a count needs of each class.
    fn choose(&self, Bounds { lanes_max, is_large, colluders_max, .. }: Bounds) -> Vec<u16> {
        let (quarter, half) = (self.lanes / 4, self.lanes / 2);
        let honest = honest_share(colluders_max);
        let passes = |kept: &[u16], share| self.passes(kept, share, None);
        let free_level = self.lowest_level(half, |kept| passes(kept, AIM)).unwrap_or(LEVELS);
        let free = self.kept(free_level, half);
        let costs_at_most =
            |kept: &[u16], quarters| 4 * self.sum(kept) <= quarters * self.sum(&free);
        let Some(cap) = lanes_max.map(|cap| cap.min(half)) else {
            // So many validators may be at home, where a second lane would double the work of each.
            let single = self.kept(0, 1);
            if is_large && passes(&single, honest) {
                return single;
            }
            let level = self.lowest_level(quarter, |kept| passes(kept, AIM));
            let capped = level.map(|level| self.kept(level, quarter));
            return capped.filter(|kept| costs_at_most(kept, 5)).unwrap_or(free);
        };
        let level_for = |share| self.lowest_level(cap, |kept| self.passes(kept, share, Some(cap)));
        let with_slack = level_for(AIM).filter(|&level| costs_at_most(&self.kept(level, cap), 8));
        // The cap takes the slack, so the others make up for it only as far as the honest need.
        let without = || level_for(honest).or_else(|| level_for(honest + DOWN)).unwrap_or(0);
        self.kept(with_slack.unwrap_or_else(|| without().max(free_level)), cap)
    }

    /// The lanes of each class at a `level`, if nobody keeps more than `cap`.
    fn kept(&self, level: u32, cap: u16) -> Vec<u16> {
        let lanes_of = |class: &Class| {
            let gain = exp(rung(level) * class.each) - 1.0;
            let is_enough =
                |&lanes: &u16| self.chance_within[usize::from(lanes)] * gain <= TERM_MAX;
            (1..cap).find(is_enough).unwrap_or(cap)
        };
        self.classes.iter().map(lanes_of).collect()
    }

    fn sum(&self, kept: &[u16]) -> usize {
        self.classes.iter().zip(kept).map(|(class, &lanes)| class.size * usize::from(lanes)).sum()
    }

    /// The lowest level whose lanes are enough, as bisection finds it.
    fn lowest_level(&self, cap: u16, is_enough: impl Fn(&[u16]) -> bool) -> Option<u32> {
        let is_enough = |level| is_enough(&self.kept(level, cap));
        is_enough(LEVELS).then(|| bisect((0, LEVELS), is_enough))
    }

    /// Whether a count passes in which this `share` of the stake says "yes". With a `cap`, it may go by the deal of
    /// those of the richest who keep that many.
    fn passes(&self, kept: &[u16], share: f64, cap: Option<u16>) -> bool {
        let lead = share - MARGIN - self.colluding - DOWN;
        let by_deal = |cap| self.most_served(&self.as_dealt(kept, cap), SUBSETS_SURPRISE) <= lead;
        self.most_served(kept, 0.0) <= lead
            || self.has_lead(kept, share)
            || cap.filter(|&cap| 8 * cap >= self.lanes).is_some_and(by_deal)
    }

    /// Chernoff's bound on the honest stake that a builder can serve with too few lanes.
    fn most_served(&self, kept: &[u16], more_surprise: f64) -> f64 {
        let bound = |tilt_rung| {
            let tilt = rung(tilt_rung);
            let ln_moment = self.greatest(1.0 - self.colluding, kept, |class, lanes| {
                let (chance, gain) = (self.chance_within[usize::from(lanes)], tilt * class.each);
                match chance == 0.0 {
                    true => 0.0,
                    false => (gain + ln(chance + (1.0 - chance) / exp(gain))) / class.each,
                }
            });
            (ln_moment + self.surprise + more_surprise) / tilt
        };
        bound(bisect(TILTS, |tilt_rung| bound(tilt_rung) <= bound(tilt_rung + 1)))
    }

    /// The same lanes, but that the builder cannot serve more of the capped richest than are likely to fit together.
    fn as_dealt(&self, kept: &[u16], cap: u16) -> Vec<u16> {
        let (mut dealt, mut untouched) = (kept.to_vec(), 1.0);
        for lanes in dealt.iter_mut().take(RICHEST).filter(|lanes| **lanes == cap) {
            untouched *= f64::from(self.lanes - cap) / f64::from(self.lanes);
            if untouched < 0.4375 {
                *lanes = self.lanes / 2;
            }
        }
        dealt
    }

    /// Whether the poorer half of the lanes has the lead that a count asks, even with bad luck.
    fn has_lead(&self, kept: &[u16], share: f64) -> bool {
        let (colluding, lanes) = (self.colluding, f64::from(self.lanes));
        let squares =
            |part| self.greatest(part, kept, |class, lanes| class.each / f64::from(lanes));
        let scatter =
            |yeses| colluding * colluding * squares(1.0) + (1.0 - 2.0 * colluding) * squares(yeses);
        let shortfall = (0.4 * lanes.sqrt() + 2.0) * scatter(share).sqrt();
        let limit = DOWN + (scatter(colluding) * self.surprise / 2.0).sqrt();
        (share - colluding) * (0.5 + 1.0 / lanes) - shortfall >= limit
    }

    /// The greatest sum that this `part` of the stake can have, if each unit of a class adds its `rate`.
    fn greatest(&self, part: f64, kept: &[u16], rate: impl Fn(&Class, u16) -> f64) -> f64 {
        let classes = self.classes.iter().zip(kept);
        let mut rates =
            Vec::from_iter(classes.map(|(class, &lanes)| (rate(class, lanes), class.together)));
        rates.sort_by(|(a, _), (b, _)| b.total_cmp(a));
        let (mut sum, mut left) = (0.0, part);
        for (rate, stake) in rates {
            sum += rate * stake.min(left);
            left -= stake.min(left);
        }
        sum
    }
}

/// How many of the richest validators are each a class of their own. A count can go by the deal of so many.
const RICHEST: usize = 16;
const DOWN: f64 = DOWN_THOUSANDTHS as f64 / 1000.0;

/// The number from `low` to `high` at which bisection finds that `holds` begins.
fn bisect((mut low, mut high): (u32, u32), holds: impl Fn(u32) -> bool) -> u32 {
    while low < high {
        let middle = (low + high) / 2;
        if holds(middle) { high = middle } else { low = middle + 1 }
    }
    low
}

/// The level or the tilt with this `number`: 1 for the first, and twice as much every [`RUNGS_PER_OCTAVE`].
fn rung(number: u32) -> f64 {
    let (octave, step) = (number / RUNGS_PER_OCTAVE, number % RUNGS_PER_OCTAVE);
    (u64::from(RUNGS_PER_OCTAVE + step) << octave) as f64 / f64::from(RUNGS_PER_OCTAVE)
}

/// Nearly `e^x`. A library's function may differ in its last bit from one machine to the next.
fn exp(x: f64) -> f64 {
    (0..SQUARINGS).fold(1.0 + x / f64::from(1 << SQUARINGS), |power, _| power * power)
}

/// The inverse of [`exp`].
fn ln(x: f64) -> f64 {
    ((0..SQUARINGS).fold(x, |root, _| root.sqrt()) - 1.0) * f64::from(1 << SQUARINGS)
}
