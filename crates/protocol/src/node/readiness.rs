//! Whether a node is fit to decide a slot. The same test qualifies the node's verdict, and is shown
//! to its operator as the node's health.
//!
//! A node that fails it *abstains*: it does not blame the builder for the node's own state. It still
//! does what it can for others.
//!
//! | [`Abstention`] | What the node records |
//! |---|---|
//! | `UnknownVersion` | Nothing. It takes no part in the slot at all. |
//! | `NotGiven` | Nothing, since the consensus client has not given it the slot. |
//! | `Closed` | Nothing, since an earlier process has closed the slot, or the announcement came too late. |
//! | `Rival` | Nothing, since another process of its validator has claimed the slot. |
//! | `ThinView` | A verdict by the deadline, as always. If it has to give up, the reason is [`Reason::ThinView`]. |
//!
//! A thin view does not excuse a node from its verdict, because peers can cause one and keep it up.
//!
//! Invariant: the test never leads to "available". It can only keep a verdict back, or change
//! the reason of an "unavailable".

use std::fmt;

use larkspur_verdict::{Class, DOWN_MAX, Ground, Premises, Reach, reach};
use larkspur_wire::{Network, Reason, Validator, ValidatorSet};
use strum::VariantNames;

use super::settings::NodeSettings;
use crate::endpoint::Env;
use crate::tuning::slot::VIEW_HONEST_SHARE_MIN;

/// Why a node cannot decide a slot.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr, strum::VariantNames,
)]
#[strum(serialize_all = "snake_case")]
pub enum Abstention {
    /// The slot has this version of the protocol, which the node does not implement.
    #[error("it has version {0} of the protocol, and this program must be upgraded")]
    UnknownVersion(u8),
    /// The consensus client has given the slot to no process, or to one that may have had another log.
    #[error("the consensus client has not given the slot to this process")]
    NotGiven,
    /// An earlier process on this log has closed the slot, or its announcement came too late.
    #[error("an earlier process has closed the slot, or it was announced too late")]
    Closed,
    /// Peers have shown the claim of another process of this validator.
    #[error("another process of this validator has claimed the slot")]
    Rival,
    /// The node knows too few peers for any ground, so to it a healthy slot may
    /// look no different from a withheld blob.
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
    pub const NAMES: [&str; Self::VARIANTS.len()] = *Self::VARIANTS.first_chunk().unwrap();

    /// Its name in metrics and in JSON.
    pub fn name(self) -> &'static str {
        self.into()
    }
}

/// The grounds on which a member could say "available" of a long blob in a healthy slot. A blob that is
/// short enough for a plain download can be held in any view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grounds {
    reach: Reach,
    has_roll_call: bool,
}

impl Grounds {
    /// Whether `ground` is one of them.
    pub fn contains(self, ground: Ground) -> bool {
        match ground {
            Ground::Held => self.reach.held,
            Ground::Counted => self.reach.counted,
            Ground::Silence => false,
        }
    }

    /// Whether the slot has a roll call. If not, every node holds the blob, and needs no other ground.
    pub fn has_roll_call(self) -> bool {
        self.has_roll_call
    }

    /// Each of them, the strongest first.
    pub fn iter(self) -> impl Iterator<Item = Ground> {
        Ground::ALL.into_iter().filter(move |&ground| self.contains(ground))
    }
}

impl fmt::Display for Grounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.iter().map(Ground::name).collect();
        if names.is_empty() { f.write_str("none") } else { f.write_str(&names.join(", ")) }
    }
}

/// The facts that say whether a node is fit to decide one slot. They are fixed when the slot is
/// announced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Readiness {
    /// The slot.
    pub slot: u64,
    /// Whether the node is one of the slot's validators. If not, it has nothing to decide.
    pub is_validator: bool,
    /// Whether the fence lets this process decide the slot.
    admission: Result<(), Abstention>,
    /// The slot's version of the protocol, if this program lacks it.
    unknown_version: Option<u8>,
    validators: u32,
    /// How many of them are in the view. If too few of those reach this node where it now is for
    /// colluders to be the cause, it is only those that do.
    known: u32,
    /// Whether they have enough stake for a count, if the slot has a roll call by stake.
    can_count_stake: Option<bool>,
    network: Network,
    /// Whether its operator lets it fetch a whole blob before the deadline.
    may_hold: bool,
}

impl Readiness {
    /// The node's readiness for `slot`, which has these `validators`, if it were announced now.
    pub(super) fn new(
        env: &Env,
        settings: NodeSettings,
        (slot, validators): (u64, &ValidatorSet),
        admission: Result<(), Abstention>,
    ) -> Self {
        let network = env.network();
        // A view is measured by its stake. The node's own counts too, beyond that of one validator.
        let (me, is_validator) = (env.me().validator, validators.contains(env.me().validator));
        let measure = |peers: &mut dyn Iterator<Item = Validator>| {
            validators.equivalent_of(peers.chain([me])).saturating_sub(is_validator.into())
        };
        let met = measure(&mut env.view().peers(validators));
        let settled = measure(&mut env.settled_peers(validators));
        let is_reached = can_reach_custodians(&env.network(), settled as f64 / met.max(1) as f64);
        let known = if is_reached { met } else { settled };
        let answering = (1.0 - DOWN_MAX) * (known + 1) as f64 / validators.len() as f64;
        Self {
            slot,
            is_validator,
            admission,
            unknown_version: (!validators.is_version_known()).then(|| validators.version()),
            validators: validators.len() as u32,
            known: known as u32,
            can_count_stake: validators
                .count_limits(&network)
                .map(|limits| limits.is_likely_to_pass(answering)),
            network,
            may_hold: settings.holdable_bytes != Some(0),
        }
    }

    /// Takes note of a later word on whether it may decide the slot.
    pub(super) fn set_admission(&mut self, admission: Result<(), Abstention>) {
        self.admission = admission;
    }

    /// The test: why the node cannot decide the slot, or `None` if it can.
    pub fn abstention(&self) -> Option<Abstention> {
        let refusal = self.admission.err().filter(|_| self.is_validator);
        if let Some(version) = self.unknown_version {
            Some(Abstention::UnknownVersion(version))
        } else if refusal.is_some() {
            refusal
        } else if self.grounds().iter().next().is_none() {
            let known = self.known + u32::from(self.is_validator);
            Some(Abstention::ThinView { known, validators: self.validators })
        } else {
            None
        }
    }

    /// The grounds that the node's view and its settings can reach. They are those of a member of
    /// the committee, so that a node's health does not change with each draw.
    pub fn grounds(&self) -> Grounds {
        // A node outside the set is judged as if it were a validator, which has one peer fewer to
        // know.
        let known = self.known.min(self.validators - 1);
        let premises = self.network.premises(self.validators as usize, known as usize);
        let Reach { held, counted } = reach(&premises, Class::Member);
        let counted = self.can_count_stake.unwrap_or(counted);
        let has_roll_call =
            Premises::has_roll_call(premises.bands) || self.can_count_stake.is_some();
        let share = f64::from(known + 1) / f64::from(self.validators);
        let can_fetch = can_reach_custodians(&self.network, share);
        let held = held && can_fetch && (self.may_hold || !has_roll_call);
        Grounds { reach: Reach { held, counted }, has_roll_call }
    }

    /// The reason to record for a verdict that was reached for `reason`. If something did not
    /// arrive and the node knew too few peers to get it from, that is no evidence against the
    /// builder, and the reason becomes [`Reason::ThinView`].
    pub(super) fn qualify(&self, reason: Reason) -> Reason {
        let is_for_want =
            matches!(reason, Reason::NoHeader | Reason::SamplesMissing | Reason::Unproven);
        if is_for_want && self.abstention().is_some() { Reason::ThinView } else { reason }
    }
}

/// Whether a view with this `share` of the validators will do for sending and fetching data, which
/// is all that a builder or a reader needs. The threshold is below the share that is honest and up,
/// so colluders cannot make a view fail by keeping silent.
pub fn can_reach_custodians(network: &Network, share: f64) -> bool {
    share >= VIEW_HONEST_SHARE_MIN * (1.0 - network.colluders_max.get() - DOWN_MAX)
}
