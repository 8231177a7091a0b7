//! What a validator set's members keep, and how they are counted, on one network.

use std::sync::Arc;

use larkspur_grid::Context;
use larkspur_verdict::{Premises, Stakes};

use crate::assignment::Band;
use crate::chain::slot::Network;
use crate::chain::validators::ValidatorSet;
use crate::duties::{Duties, KeptBands, Terms};
use crate::identity::Identity;

impl ValidatorSet {
    /// How many column bands its members keep on `network`, if they have stakes.
    pub fn duties(&self, network: &Network) -> Option<Arc<Duties>> {
        let Network { band_custodians, colluders_max, .. } = *network;
        let terms = Terms { bands: network.bands(self), band_custodians, colluders_max };
        self.is_staked().then(|| self.duties_on(terms))
    }

    /// The limits of its counts on `network`, if it has stakes and its slots have a roll call.
    pub fn count_limits(&self, network: &Network) -> Option<Arc<Stakes>> {
        let duties = self.duties(network)?;
        Premises::has_roll_call(network.bands(self))
            .then(|| duties.limits(self.numbers().iter().copied().zip(self.stakes())))
    }

    /// The row and the column bands that `node` keeps in the slot of `context`, if it is a member.
    pub fn bands_of(&self, network: &Network, context: &Context, node: Identity) -> [KeptBands; 2] {
        let [row, home] = Band::both_assigned(context, &node.key).map(KeptBands::from);
        if let Some((duties, index)) = self.duties(network).zip(self.index_of(node.validator))
            && let Some(&first) = duties.first_lanes.get(index)
        {
            return [row, KeptBands::adjacent(context, first, duties.bands_at(index))];
        }
        let count = self
            .duties(network)
            .and_then(|duties| Some(duties.bands_at(self.index_of(node.validator)?)));
        [row, count.map_or(home, |count| KeptBands::drawn(context, &node.key, count))]
    }
}
