//! Who says "yes" to whom without being polled.
//!
//! A poll tells its recipient only that somebody wants its "yes", which the slot's randomness can say as
//! well. So each group that is counted, be it a band or the committee, stands in a public *ring*. A listener's
//! *vouchers* are an arc of each ring, as long as a healthy count needs, and they send it a
//! [`Vouch`](crate::Message::Vouch) unasked. That halves the datagrams of a count.
//!
//! Invariant: an arc is a uniform draw from its group, as long as the validators' numbers do not depend on
//! the slot's randomness. A count assumes that much of the bands already.

use larkspur_verdict::{Class, Question};

use crate::chain::slot::{Network, SlotInfo};
use crate::identity::Validator;
use crate::limits::SHARING_COLLUDERS_MAX;
use crate::lottery::ring_key;

/// One group that is counted, in the order of its ring.
pub struct Ring {
    order: Vec<Validator>,
    arc: usize,
}

/// How many of each group vouch to a listener of this `class`.
///
/// None do where a count goes by stake, or by several bands each. Nor do custodians vouch to the many nodes outside a
/// small committee, which poll for their yeses.
pub fn arc(network: &Network, info: &SlotInfo, class: Class) -> usize {
    let question = info.question_of(network, class);
    let colluders = usize::from(network.colluders_max.thousandths());
    let is_polled = match question {
        Question::Custodian => class == Class::Other || info.validators.duties(network).is_some(),
        Question::Member => info.validators.is_staked(),
    };
    if is_polled {
        return 0;
    }
    let bands = usize::from(network.bands(&info.validators));
    match (class, question) {
        // The honest alone can make a count, so colluders who keep quiet need delay no vote.
        (Class::Member, _) if network.colluders_max <= SHARING_COLLUDERS_MAX => usize::MAX,
        // The lead that the count needs over all bands: for crashes, for the builder's choice of bands, and for luck.
        // One in ten may be down or slow.
        (_, Question::Custodian) => (100 * info.validators.len() + 5000 * bands + 40_000)
            .div_ceil(bands * 900_usize.saturating_sub(colluders).max(1)),
        (_, Question::Member) => 40_000_usize.div_ceil((1000 - colluders).max(1)),
    }
}

impl Ring {
    /// The ring of `group` in the slot of `info`, where an `arc` of so many vouch to each listener.
    pub fn new(info: &SlotInfo, group: &[Validator], arc: usize) -> Self {
        let mut order = if arc == 0 { Vec::new() } else { group.to_vec() };
        order.sort_by_cached_key(|&peer| ring_key(&info.randomness, peer));
        Self { arc: arc.min(order.len()), order }
    }

    /// Those who vouch to `listener`.
    pub fn vouchers(&self, listener: Validator) -> impl Iterator<Item = Validator> {
        (0..self.arc).map(move |step| self.order[(listener.0 as usize + step) % self.order.len()])
    }

    /// Those of `listeners` to whom `voucher` vouches.
    pub fn listeners(
        &self,
        voucher: Validator,
        listeners: impl Iterator<Item = Validator>,
    ) -> Vec<Validator> {
        let Some(place) = self.order.iter().position(|&peer| peer == voucher) else {
            return Vec::new();
        };
        let size = self.order.len();
        let step = |listener: Validator| (place + size - listener.0 as usize % size) % size;
        listeners.filter(|&listener| listener != voucher && step(listener) < self.arc).collect()
    }
}
