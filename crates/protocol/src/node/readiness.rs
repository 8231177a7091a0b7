//! The one test of whether a node can decide a slot. It gates the node's vote, and its operator
//! sees the same test as the node's health.
//!
//! A node that fails it *abstains*: it casts no "unavailable", which would blame the builder for
//! the node's own state. It still does what it can for others.
//!
//! | [`Abstention`] | What the node records |
//! |---|---|
//! | `UnknownVersion` | Nothing. It takes no part in the slot at all. |
//! | `Restarted` | Nothing, since an earlier run may have recorded a verdict. |
//! | `ThinView` | A verdict by the deadline, as always. If it has to give up, the reason is [`Reason::ThinView`], which is not voted. |
//!
//! A thin view does not excuse a node from its verdict, because peers can cause one and keep it up.
//!
//! Invariant: the test never leads to "available". It can only keep a vote back.

use larkspur_verdict::{DOWN_MAX, Premises};

use super::roll_call;
use super::settings::NodeSettings;
use crate::tuning::VIEW_HONEST_SHARE_MIN;
use crate::wire::VERSION;
use crate::{Env, Network, Reason, Time, ValidatorSet, column_bands};

/// Why a node cannot decide a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Abstention {
    /// The slot has this version of the protocol, which the node does not implement.
    #[error("it has version {0} of the protocol, and this program must be upgraded")]
    UnknownVersion(u8),
    /// An earlier run of the node may have decided the slot.
    #[error("the slot was announced before this run of the node joined, or after a later slot")]
    Restarted,
    /// With so few peers, a healthy slot looks no different from a withheld blob.
    #[error("too few of the validators are in the view: {known} of {validators}")]
    ThinView {
        /// The validators in the view, counting this node.
        known: u32,
        /// The slot's validators.
        validators: u32,
    },
}

impl Abstention {
    /// Every [`Abstention::name`].
    pub const NAMES: [&str; 3] = ["unknown_version", "restarted", "thin_view"];

    /// Its name in metrics and in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::UnknownVersion(_) => "unknown_version",
            Self::Restarted => "restarted",
            Self::ThinView { .. } => "thin_view",
        }
    }
}

/// What a node has to go on in one slot. It is fixed when the slot is announced, because the roll
/// call counts only on the peers that were known by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Readiness {
    /// The slot.
    pub slot: u64,
    /// Whether the node is one of the slot's validators. If not, it has nothing to decide.
    pub is_validator: bool,
    /// Whether the restart guard lets this run of the node decide the slot.
    is_admitted: bool,
    version: u8,
    validators: u32,
    /// How many of them are in the view and reach this node where it now is.
    known: u32,
    network: Network,
    settings: NodeSettings,
}

impl Readiness {
    /// The node's readiness for `slot`, which has these `validators`, if it were announced now. Only
    /// the peers that it `knew_by` that time count towards a roll call.
    pub(super) fn new(
        env: &Env,
        settings: NodeSettings,
        (slot, validators): (u64, &ValidatorSet),
        knew_by: Time,
        is_admitted: bool,
    ) -> Self {
        let bands = roll_call::premises(&env.network(), validators.len(), 0).bands;
        let knew_by = if Premises::has_roll_call(bands) { knew_by } else { Time(u64::MAX) };
        Self {
            slot,
            is_validator: validators.contains(env.me().validator),
            is_admitted,
            version: validators.version(),
            validators: validators.len() as u32,
            known: env.settled_peers(validators, knew_by).count() as u32,
            network: env.network(),
            settings,
        }
    }

    /// The test: why the node cannot decide the slot, or `None` if it can.
    pub fn abstention(&self) -> Option<Abstention> {
        let known = self.known + u32::from(self.is_validator);
        if self.version != VERSION {
            Some(Abstention::UnknownVersion(self.version))
        } else if self.is_validator && !self.is_admitted {
            Some(Abstention::Restarted)
        } else if !self.is_view_enough(f64::from(known) / f64::from(self.validators)) {
            Some(Abstention::ThinView { known, validators: self.validators })
        } else {
            None
        }
    }

    /// The reason to record for a verdict that was reached for `reason`. That something did not
    /// come says nothing about the builder if the node knew too few peers to hear it from.
    pub(super) fn qualify(&self, reason: Reason) -> Reason {
        let is_for_want =
            matches!(reason, Reason::NoHeader | Reason::SamplesMissing | Reason::RollCallFailed);
        if is_for_want && self.abstention().is_some() { Reason::ThinView } else { reason }
    }

    /// Whether a view with this `share` of the validators can lead to "available". A roll call
    /// cannot pass while all that a node knows may be colluding or down.
    fn is_view_enough(&self, share: f64) -> bool {
        let Network { side, band_custodians, colluders_max, .. } = self.network;
        let needs_roll_call = self.settings.needs_roll_call()
            && Premises::has_roll_call(column_bands(side, self.validators, band_custodians));
        match needs_roll_call {
            true => share >= colluders_max.get() + DOWN_MAX,
            false => can_reach_custodians(&self.network, share),
        }
    }
}

/// Whether a view with this `share` of the validators will do for sending and fetching data, which
/// is all that a builder or a reader needs. It asks for no more than silent colluders must leave.
pub fn can_reach_custodians(network: &Network, share: f64) -> bool {
    share >= VIEW_HONEST_SHARE_MIN * (1.0 - network.colluders_max.get() - DOWN_MAX)
}
