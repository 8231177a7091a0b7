//! Why a gateway does not confirm a put, and the HTTP status of each refusal.

use std::time::Duration;

use larkspur_http::http::Problem;
use reqwest::StatusCode;

use crate::notebook::NotesError;
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::finder::GetRefusal;
use crate::retrieval::ledger::IdentityError;

/// When a client is told to try again if the network has failed its put.
pub(crate) const RETRY_AFTER: Duration = Duration::from_secs(12);

/// Why a put did not succeed. It may be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum PutRefusal {
    /// The quota will cover the payload after this long.
    #[error("the quota of this API key is spent")]
    QuotaSpent(Duration),
    #[error("the quota of this API key is held for failed puts that may yet be published")]
    QuotaHeld,
    #[error("the payload is longer than this API key's whole quota of {0} bytes")]
    OverQuota(u64),
    #[error("more is waiting than the next blobs hold")]
    Overloaded,
    #[error("full blobs are failing, so builders keep them small; try again, or split the payload")]
    TooLargeForNow,
    #[error("the chain's own payloads leave no room for one so long; split it")]
    NeverFits,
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
    #[error("this gateway cannot use its `data_dir`; its log says why")]
    NoDisk,
    #[error("no accepted blob has taken the payload in time")]
    Late,
    #[error("an earlier put of this batcher has failed, so this one would be out of order")]
    OutOfOrder,
    #[error("another put of these bytes is under way, and has not been confirmed in time")]
    OutOfTurn,
    #[error("both copies of the payload are lost or cannot be read; put it again, or abandon it")]
    Damaged,
    #[error("`after` is beyond slot {0}, which is the latest that has been announced")]
    AfterUnannounced(u64),
    #[error("this put is another API key's")]
    NotOwn,
    #[error("this gateway cannot tell yet whether the payload has been published")]
    Unsure,
}

impl From<NotesError> for PutRefusal {
    fn from(NotesError: NotesError) -> Self {
        Self::NoDisk
    }
}

impl From<ArchiveError> for PutRefusal {
    fn from(_: ArchiveError) -> Self {
        Self::NoArchive
    }
}

impl From<IdentityError> for PutRefusal {
    fn from(error: IdentityError) -> Self {
        if error == IdentityError::NoteUnread { Self::NoDisk } else { Self::NoArchive }
    }
}

impl From<PutRefusal> for Problem {
    fn from(refusal: PutRefusal) -> Self {
        let (status, wait) = match refusal {
            PutRefusal::QuotaSpent(wait) => (StatusCode::TOO_MANY_REQUESTS, wait),
            PutRefusal::OverQuota(_) => return Self::new(StatusCode::PAYLOAD_TOO_LARGE, refusal),
            PutRefusal::AfterUnannounced(_) => return Self::bad_request(refusal),
            PutRefusal::NotOwn => return Self::new(StatusCode::FORBIDDEN, refusal),
            // Room comes back a blob at a time.
            _ => (StatusCode::SERVICE_UNAVAILABLE, RETRY_AFTER),
        };
        Self::new(status, refusal).retry_after(wait)
    }
}

impl From<GetRefusal> for Problem {
    fn from(refusal: GetRefusal) -> Self {
        let status = match refusal {
            GetRefusal::Unknown => StatusCode::NOT_FOUND,
            GetRefusal::BeforeOrigin(_) => StatusCode::GONE,
            GetRefusal::Undecided => StatusCode::TOO_EARLY,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self::new(status, refusal)
    }
}
