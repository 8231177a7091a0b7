//! Why a gateway does not confirm a put.

use std::time::Duration;

/// Why a put did not succeed. It may be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum PutRefusal {
    /// The quota will cover the payload after this long.
    #[error("the quota of this API key is spent")]
    QuotaSpent(Duration),
    #[error("more is waiting than the next blobs hold")]
    Overloaded,
    #[error("full blobs are failing, so builders keep them small; try again, or split the payload")]
    TooLargeForNow,
    #[error("no blob has taken a payload of this gateway lately")]
    Stuck,
    #[error("no builder is taking this gateway's offers; its log says why")]
    NoBuilder,
    #[error("the chain has announced no slot to put it in")]
    NoSlot,
    #[error("this gateway's ledger begins at slot {0}, which has not been announced")]
    BeforeOrigin(u64),
    #[error("this gateway's archive is failing; its log says why")]
    NoArchive,
    #[error("no accepted blob has taken the payload in time")]
    Late,
    #[error("an earlier put of this batcher has failed, so this one would be out of order")]
    OutOfOrder,
}
