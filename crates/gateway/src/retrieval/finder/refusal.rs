//! Why a gateway gives no payload, proof or listing.

use larkspur_rollup::commitment::Place;

use super::Result;
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::catalogue::Catalogue;
use crate::retrieval::ledger::IdentityError;

/// Why a get did not succeed. All but the first may succeed later, or at another gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum GetRefusal {
    #[error("the chain has accepted no blob that holds this payload")]
    Unknown,
    #[error("too many gets are waiting")]
    Busy,
    #[error("this gateway's ledger has not caught up with the chain")]
    Behind,
    #[error(
        "no other host has reported how far the chain has got; name some in `gateway.nodes`, unless the chain's next slot is overdue"
    )]
    Unreported,
    #[error("it may be in slot {0}, of which this gateway's ledger has no record")]
    Gap(u64),
    #[error("this gateway's ledger begins at slot {0}")]
    BeforeOrigin(u64),
    #[error("the chain has not decided this slot yet, as far as this gateway has heard")]
    Undecided,
    #[error(
        "a receipt or the consensus client contradicts the record of slot {0} in this gateway's ledger"
    )]
    Disputed(u64),
    #[error("it was confirmed in slot {0}, whose record this gateway's ledger has lost")]
    Lost(u64),
    #[error("{}", IdentityError::Foreign)]
    ForeignArchive,
    #[error("this gateway has yet to read its notes in `data_dir`; its log says why")]
    Unrecalled,
    #[error("the custodians did not deliver the payload in time")]
    Unread,
    #[error(
        "it may be in slot {0}, whose record waits for a decision from the consensus client, or a table from `archive.sources`"
    )]
    Unfilled(u64),
    #[error(
        "a blob lists it, and neither this archive nor any of `archive.sources` has given its bytes"
    )]
    Sources,
    #[error("this gateway can neither find the payload nor rule out that it was published: {0}")]
    Archive(#[from] ArchiveError),
    #[error("the builder committed to other bytes than its blob has, so there is no proof")]
    Unprovable,
}

/// Succeeds if the ledger has every slot that could hold a payload which was confirmed, at `place`
/// or anywhere, before it was asked for. `horizon` is the last of those, if that is known.
pub(super) fn completeness(
    catalogue: &Catalogue,
    place: Option<&Place>,
    (first_served, horizon): (Option<u64>, Option<u64>),
) -> Result<()> {
    // A ledger that has not begun has no gaps, and yet shows nothing.
    let begins = catalogue.origin.unwrap_or(catalogue.first_slot());
    let horizon = horizon.filter(|slot| *slot >= begins).ok_or(GetRefusal::Behind);
    let gap = match place {
        Some(place) if catalogue.is_settled(place.slot) => None,
        Some(place) => (place.slot <= horizon?).then_some(place.slot),
        None if !catalogue.knows_first_slot() => return Err(GetRefusal::Behind),
        None => catalogue.gaps(first_served, horizon?).last().map(|gap| *gap.end()),
    };
    gap.map_or(Ok(()), |slot| Err(GetRefusal::Gap(slot)))
}
