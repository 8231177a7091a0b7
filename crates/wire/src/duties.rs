//! How many column bands each validator keeps, and which.
//!
//! In a set without stakes everybody keeps one. In a set with stakes the bands are as narrow as they
//! can be, and a validator keeps several, scattered over the grid. That has two reasons:
//!
//! - Its bands grow with its stake, so each band has enough honest custodians whoever colludes.
//! - A builder who withholds half of the bands can then serve few validators in full. So yeses prove
//!   much more than they would for one wide band, and a small set can be counted.
//!
//! Invariant: all of this is worked out in integers, from the set and the network's parameters alone.

use std::iter;
use std::sync::{Arc, OnceLock};

use larkspur_grid::{Axis, Context, LineId};
use larkspur_verdict::{Stakeholder, Stakes};

use crate::assignment::Band;
use crate::chain::slot::Network;
use crate::chain::validators::ValidatorSet;
use crate::identity::{PublicKey, digest};
use crate::limits::{BANDS_OF_POOREST_MAX, DOWN_THOUSANDTHS, HONEST_CUSTODIANS_THOUSANDTHS};

/// The weights of all validators in all of their bands come to about this much.
pub const WHOLE_WEIGHT: u64 = 1 << 40;

/// How many column bands each member of a set with stakes keeps, on one network.
#[derive(Debug)]
pub struct Duties {
    network: Network,
    bands: u16,
    /// Each member's number of bands and its weight, in the set's order.
    members: Vec<(u16, u64)>,
    stakes: OnceLock<Arc<Stakes>>,
}

impl Duties {
    pub(crate) fn new(network: &Network, set: &ValidatorSet) -> Self {
        let (bands, total) = (network.bands(set), u128::from(set.total_stake()));
        let lost = network.colluders_max.thousandths() + DOWN_THOUSANDTHS;
        let honest = 1000_u16.saturating_sub(lost).max(DOWN_THOUSANDTHS);
        let custodians = u128::from(network.band_custodians);
        let places = u128::from(bands)
            * (custodians * u128::from(HONEST_CUSTODIANS_THOUSANDTHS) / u128::from(honest));
        let with_least = |least: u16| {
            set.stakes().map(move |stake| {
                let by_stake = (u128::from(stake) * places).div_ceil(total);
                let kept = by_stake.max(least.into()).min(bands.into());
                let weight = u128::from(stake) * u128::from(WHOLE_WEIGHT) / total / kept;
                (kept as u16, weight.max(1) as u64)
            })
        };
        // The stake must be spread over the bands as evenly as by `band_custodians` equals in each.
        let is_even = |&least: &u16| {
            let square = |(kept, weight)| u128::from(kept) * u128::from(weight).pow(2);
            with_least(least).map(square).sum::<u128>()
                <= u128::from(WHOLE_WEIGHT).pow(2) / (u128::from(bands) * custodians.max(1))
        };
        // The fewer are honest, the more each of them relays for every band that it keeps.
        let affordable = (7 * honest / 1000).clamp(1, BANDS_OF_POOREST_MAX);
        let least = (1..affordable).find(is_even).unwrap_or(affordable);
        let members = with_least(least).collect();
        Self { network: *network, bands, members, stakes: OnceLock::new() }
    }

    /// Whether they are also the duties on `other`.
    pub(crate) fn are_for(&self, other: &Network) -> bool {
        let terms =
            |network: &Network| (network.side, network.band_custodians, network.colluders_max);
        terms(&self.network) == terms(other)
    }

    /// How many column bands the member at this `index` of the set keeps.
    pub fn bands_at(&self, index: usize) -> u16 {
        self.members[index].0
    }

    /// The *weight* of the member at this `index`: its share of the stake, divided among its bands, in
    /// units of [`WHOLE_WEIGHT`]. A band's work goes to its custodians by their weights.
    pub fn weight_at(&self, index: usize) -> u64 {
        self.members[index].1
    }

    /// What a count needs to know of `set`, which must be the one that these are the duties of.
    pub(crate) fn stakes(&self, set: &ValidatorSet) -> Arc<Stakes> {
        let work_out = || {
            let members = set.numbers().iter().zip(set.stakes()).zip(&self.members);
            let holders = members.map(|((number, stake), &(bands, _))| Stakeholder {
                peer: number.0,
                stake,
                bands,
            });
            Arc::new(Stakes::new(holders.collect(), self.bands, self.network.colluders_max.get()))
        };
        self.stakes.get_or_init(work_out).clone()
    }
}

/// The bands that one validator keeps along one axis of one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeptBands {
    home: Band,
    /// A bit for each of them if they are several, and otherwise 0.
    several: u128,
}

impl From<Band> for KeptBands {
    fn from(home: Band) -> Self {
        Self { home, several: 0 }
    }
}

impl KeptBands {
    /// The column bands of `node` in the slot of `context`, if it keeps `count` of them. Every choice
    /// of so many is as likely as any other.
    pub fn drawn(context: &Context, node: &PublicKey, count: u16) -> Self {
        let home = Band::assigned(context, node, Axis::Column);
        if count <= 1 {
            return home.into();
        }
        assert!(count <= context.bands && u32::from(context.bands) <= u128::BITS);
        let (slot, mut several) = (context.slot.to_le_bytes(), 1_u128 << home.index);
        let hash = |block: u32| {
            let parts: [&[u8]; 4] = [&node.0, &slot, &context.randomness, &block.to_le_bytes()];
            digest("larkspur further bands v1", &parts)
        };
        for draw in (0..).flat_map(hash) {
            if several.count_ones() == u32::from(count) {
                break;
            }
            several |= 1 << (u16::from(draw) % context.bands);
        }
        Self { home, several }
    }

    /// The *home band*: the one that is drawn first, in which the pages of the manifest travel.
    pub fn home(self) -> Band {
        self.home
    }

    /// How many they are.
    pub fn count(self) -> usize {
        self.several.count_ones().max(1) as usize
    }

    /// How many lines they have together.
    pub fn width(self) -> u16 {
        self.count() as u16 * self.home.width
    }

    /// Each of them, in ascending order.
    pub fn iter(self) -> impl Iterator<Item = Band> + Clone {
        let without_lowest = |&bits: &u128| Some(bits & bits.wrapping_sub(1));
        let index = move |bits: u128| match bits {
            0 => self.home.index,
            _ => bits.trailing_zeros() as u16,
        };
        let remaining = iter::successors(Some(self.several), without_lowest).take(self.count());
        remaining.map(move |bits| Band { index: index(bits), ..self.home })
    }

    /// Their lines, in ascending order.
    pub fn lines(self) -> impl Iterator<Item = LineId> + Clone {
        self.iter().flat_map(Band::lines)
    }

    /// The lanes in which they travel, in ascending order.
    pub fn lanes(self) -> impl Iterator<Item = u8> + Clone {
        self.iter().flat_map(Band::lanes)
    }

    /// Whether `line` is one of their lines.
    pub fn contains(self, line: LineId) -> bool {
        self.place_of_line(line).is_some()
    }

    /// The place of the band with this `index` in [`KeptBands::iter`], if it is one of them.
    pub fn place_of_band(self, index: u16) -> Option<usize> {
        if self.several == 0 {
            return (index == self.home.index).then_some(0);
        }
        let bit = 1_u128.checked_shl(index.into())?;
        (self.several & bit != 0).then(|| (self.several & (bit - 1)).count_ones() as usize)
    }

    /// The place of `line` in [`KeptBands::lines`], if it is there.
    pub fn place_of_line(self, line: LineId) -> Option<usize> {
        self.place(line.index(), self.home.width).filter(|_| line.axis() == self.home.axis)
    }

    /// The place of `lane` in [`KeptBands::lanes`], if it is there.
    pub fn place_of_lane(self, lane: u8) -> Option<usize> {
        self.place(lane.into(), self.home.lanes().len() as u16)
    }

    fn place(self, index: u16, in_each_band: u16) -> Option<usize> {
        let band = self.place_of_band(index / in_each_band)?;
        Some(band * usize::from(in_each_band) + usize::from(index % in_each_band))
    }
}
