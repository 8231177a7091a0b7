//! Why a call fails.
//!
//! Invariant: no message repeats a caller's or a peer's text. Nitro looks for its three phrases
//! anywhere in a message, so an Ethereum node's error could otherwise empty a batch.

use jsonrpsee_types::error::{CALL_EXECUTION_FAILED_CODE, ErrorCode};
use jsonrpsee_types::{ErrorObject, ErrorObjectOwned};
use larkspur_gateway::PutRefusal;
use larkspur_gateway::retrieval::finder::GetRefusal;

use crate::ethereum::CannotTell;
use crate::rollup::Invalid;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Failure {
    /// Nitro counts the batch as empty, for good.
    #[error("certificate validation failed")]
    Invalid(Invalid),
    /// The poster tries its next writer, and finally Ethereum.
    #[error("DA provider requests fallback to next writer: {0}")]
    Fallback(&'static str),
    /// The poster asks for the size again, and builds a smaller batch.
    #[error("message too large for current DA backend")]
    TooLarge,
    #[error("not now: {0}")]
    NotNow(&'static str),
    #[error("not now: {0}")]
    Put(PutRefusal),
    #[error("not now: {0}")]
    Get(#[from] GetRefusal),
    #[error("{0}")]
    WrongParameters(&'static str),
    #[error("there is no such method")]
    NoMethod,
    #[error("a request is one JSON-RPC 2.0 call, with an ID")]
    NoRequest,
}

impl From<CannotTell> for Failure {
    fn from(CannotTell(why): CannotTell) -> Self {
        Self::NotNow(why)
    }
}

impl From<Failure> for ErrorObjectOwned {
    fn from(failure: Failure) -> Self {
        let code = match failure {
            Failure::WrongParameters(_) => ErrorCode::InvalidParams.code(),
            Failure::NoMethod => ErrorCode::MethodNotFound.code(),
            Failure::NoRequest => ErrorCode::InvalidRequest.code(),
            _ => CALL_EXECUTION_FAILED_CODE,
        };
        ErrorObject::owned(code, failure.to_string(), None::<()>)
    }
}
