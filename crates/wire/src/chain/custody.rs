//! What a validator set's members keep, and how they are counted, on one network.

use std::num::NonZeroU8;
use std::sync::Arc;

use larkspur_grid::Context;
use larkspur_verdict::{Premises, Stakes};

use crate::assignment::{Band, column_bands};
use crate::chain::slot::Network;
use crate::chain::validators::ValidatorSet;
use crate::duties::{Duties, KeptBands, Terms};
use crate::header::{HeaderId, HeaderTag};
use crate::identity::{Identity, digest};
use crate::limits::FIRST_VERSION;

impl ValidatorSet {
    /// How many column bands its members keep on `network`, unless they are equals who keep one each.
    pub fn duties(&self, network: &Network) -> Option<Arc<Duties>> {
        self.duties_on(self.terms(network)).into_owned()
    }

    /// Whether it has [duties](Self::duties) on `network`.
    pub(crate) fn has_duties(&self, network: &Network) -> bool {
        self.duties_on(self.terms(network)).is_some()
    }

    /// How many column bands its slots have on `network`.
    pub(crate) fn bands_on(&self, network: &Network) -> u16 {
        match &*self.duties_on(self.terms(network)) {
            Some(duties) => duties.bands(),
            None => column_bands(network.side, self.len() as u32, network.band_custodians),
        }
    }

    fn terms(&self, &Network { side, band_custodians, colluders_max, .. }: &Network) -> Terms {
        let (version, is_staked, lanes_max) = (self.version(), self.is_staked(), self.lanes_max());
        Terms { side, band_custodians, colluders_max, version, is_staked, lanes_max }
    }

    /// The tag by which polls and vouchers name `header` in its slots on `network`.
    ///
    /// From version 2 on it also covers all that decides the duties. Parties who differ on those would mean other
    /// lanes by a "yes", so they must not count each other's.
    pub fn poll_tag(&self, network: &Network, header: HeaderId) -> HeaderTag {
        let Terms { side, band_custodians, colluders_max, version, is_staked, lanes_max } =
            self.terms(network);
        if version == FIRST_VERSION {
            return header.tag();
        }
        let parts: [&[u8]; 6] = [
            &header.0,
            &(side.get() as u16).to_le_bytes(),
            &band_custodians.to_le_bytes(),
            &colluders_max.thousandths().to_le_bytes(),
            &[version, is_staked.into(), lanes_max.map_or(0, NonZeroU8::get)],
            self.members_digest(),
        ];
        let hash = digest("larkspur poll v1", &parts);
        std::array::from_fn(|index| hash[index])
    }

    /// The limits of its counts on `network`, if it has [duties](Self::duties) and its slots have a roll call.
    pub fn count_limits(&self, network: &Network) -> Option<Arc<Stakes>> {
        let duties = self.duties(network)?;
        Premises::has_roll_call(network.bands(self))
            .then(|| duties.limits(self.numbers().iter().copied().zip(self.stakes())))
    }

    /// The row and the column bands that `node` keeps in the slot of `context`, if it is a member.
    pub fn bands_of(&self, network: &Network, context: &Context, node: Identity) -> [KeptBands; 2] {
        let [row, home] = Band::both_assigned(context, &node.key).map(KeptBands::from);
        let count = self
            .duties(network)
            .and_then(|duties| Some(duties.bands_at(self.index_of(node.validator)?)));
        [row, count.map_or(home, |count| KeptBands::drawn(context, &node.key, count))]
    }
}
