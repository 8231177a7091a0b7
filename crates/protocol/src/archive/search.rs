//! The search for a blob that may or may not exist, because the chain has rejected its slot or has yet to decide it.
//!
//! | [`Stage`] | Leaves it for | When |
//! |---|---|---|
//! | `Present` | `Missed`, or `Unheard` in a large network | an attempt meets too much silence |
//! | `Unheard` | `Missed` | a peer speaks of that slot or a later one |
//! | `Missed`, `Denied` | `Offered` | a peer sends cells |
//! | `Missed` | `Denied` | enough validators deny the blob |
//! | any | `Closed` | enough deny it, and further attempts are of no use |
//!
//! Only validators that *would know* can deny a blob. One whose disk is newer than the slot, or has lost its file,
//! lacks the blob whether there was one or not, and says so. In a network so small that one band is a blob, those
//! who know of none must outweigh those who have not answered, unless all have answered. In a larger one, where the
//! colluders may be silent for good, one of them is enough.
//!
//! That weighing can be wrong, so it only ends the wait for an undecided slot and makes attempts rare. Whether
//! the slot is [unsure](super::backlog) does not rest on it.
//!
//! Invariant: silence alone closes no search.

use std::collections::BTreeMap;

use larkspur_verdict::DOWN_MAX;
use larkspur_wire::{Validator, ValidatorSet};

use crate::tuning::archive::FRUITLESS_ATTEMPTS_MAX;

/// How far the search for one slot's blob has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// The node was up during the slot, and nothing suggests that it has missed a blob.
    Present,
    /// No peer has answered or spoken since the slot. A node that hears nobody is unready for that reason.
    Unheard,
    /// The node was down or cut off, or has lost its files, so peers may have a blob that it lacks.
    Missed,
    /// A peer has sent cells of a missed blob. So many attempts have since ended without a whole line.
    Offered { fruitless: u8 },
    /// Enough validators have denied a missed blob, in so many attempts. A holder may still be handing it on.
    Denied { fruitless: u8 },
    /// Enough validators know of no blob. One that has not answered may still keep it.
    Closed,
}

/// What moves a search on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Finding {
    /// Too few peers have answered an attempt, and none has sent data.
    Silence { is_small_network: bool },
    /// A peer has spoken of this slot or a later one.
    PeerHeard,
    /// A peer has sent cells that the node lacks.
    Cells,
    /// An attempt has found a whole line, and the node `may_have_lost` more.
    Line { may_have_lost: bool },
    /// An attempt has found no line, and too few have denied the blob.
    Nothing,
    /// An attempt has found no line, and enough have denied the blob. That `is_final` if nobody can still be handing it on.
    Denial { is_final: bool },
}

impl Stage {
    /// The stage after `finding`.
    pub fn after(self, finding: Finding) -> Self {
        use Finding::*;
        use Stage::*;
        match (self, finding) {
            (Present | Unheard, Line { .. }) | (Closed, Line { may_have_lost: false }) => Present,
            (_, Line { .. }) => Offered { fruitless: 0 },

            (Present, Silence { is_small_network: false }) => Unheard,
            (Present, Silence { .. }) | (Unheard, PeerHeard) => Missed,

            (Missed, Cells) => Offered { fruitless: 0 },
            (Denied { fruitless }, Cells) => Offered { fruitless },

            (Present | Unheard, Denial { .. }) | (_, Denial { is_final: true }) => Closed,
            (Missed, Denial { .. }) => Denied { fruitless: 1 },
            (Offered { fruitless }, Denial { .. })
            | (Denied { fruitless }, Denial { .. } | Silence { .. } | Nothing)
                if fruitless >= FRUITLESS_ATTEMPTS_MAX - 1 =>
            {
                Closed
            }
            (Denied { fruitless }, Denial { .. } | Silence { .. } | Nothing) => {
                Denied { fruitless: fruitless + 1 }
            }
            (Offered { fruitless }, Denial { .. } | Silence { .. } | Nothing) => {
                Offered { fruitless: FRUITLESS_ATTEMPTS_MAX.min(fruitless + 1) }
            }
            (stage, _) => stage,
        }
    }

    /// Whether peers may have a blob that the node has missed.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Missed | Self::Offered { .. } | Self::Denied { .. })
    }

    /// Whether a peer has offered lines. An offer that brings none lapses, since a colluder can make it for a blob that
    /// its builder withholds.
    pub fn has_offer(self) -> bool {
        matches!(self, Self::Offered { fruitless } if fruitless < FRUITLESS_ATTEMPTS_MAX)
    }

    /// Whether enough validators have denied the blob.
    pub fn is_denied(self) -> bool {
        matches!(self, Self::Denied { .. } | Self::Closed)
    }
}

/// The validators that lack a slot's lines, each with whether it would know of them.
#[derive(Debug, Default)]
pub(super) struct Deniers(pub BTreeMap<Validator, bool>);

impl Deniers {
    /// Whether all `validators` lack the lines.
    pub fn are_all(&self, validators: &ValidatorSet) -> bool {
        validators.numbers().iter().all(|peer| self.0.contains_key(peer))
    }

    /// Whether those who would know outweigh those who have not answered, by heads and by stake. Keys may be
    /// cheap, so heads with next to no stake do not count against most of it, if that is not the node's alone.
    pub fn outweigh_silence(&self, validators: &ValidatorSet, me: Validator) -> bool {
        let weigh = |answer: Option<bool>| {
            let all = validators.numbers().iter().copied();
            let peers = all.filter(|peer| self.0.get(peer).copied() == answer);
            let heads = peers.clone().count();
            (heads, validators.stake_of(peers) as f64 / validators.total_stake() as f64)
        };
        let ((knowing_heads, knowing_stake), (silent_heads, silent_stake)) =
            (weigh(Some(true)), weigh(None));
        let has_witness = self.0.iter().any(|(&peer, &would_know)| would_know && peer != me);
        knowing_heads > silent_heads && knowing_stake > silent_stake
            || has_witness && knowing_stake > 0.5 && silent_stake <= DOWN_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offer_that_brings_no_line_lapses_for_good() {
        let mut stage = Stage::Missed;
        for _ in 0..FRUITLESS_ATTEMPTS_MAX {
            stage = stage.after(Finding::Cells);
            assert!(stage.has_offer());
            stage = stage.after(Finding::Nothing);
        }
        stage = stage.after(Finding::Cells);
        assert!(stage.is_open() && !stage.has_offer());
    }

    #[test]
    fn silence_closes_no_search() {
        for first in [Stage::Missed, Stage::Offered { fruitless: 0 }] {
            let silence = Finding::Silence { is_small_network: true };
            assert!((0..300).fold(first, |stage, _| stage.after(silence)).is_open());
        }
    }
}
