//! Why a call fails.

use crate::verify::Unproven;

/// Why a call failed. No message has the password of a URL.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// There was no answer.
    #[error("cannot reach {0}: {1}")]
    Unreachable(String, String),
    /// The node said no, with this HTTP status.
    #[error("{1} (HTTP {0})")]
    Refused(u16, String),
    /// Something other than a node, such as a proxy, denied the call. That says nothing of what was published.
    #[error("{0} does not lead to a Larkspur node")]
    Foreign(String),
    /// The node's answer is not what was asked for.
    #[error("{0} gave a wrong answer")]
    Wrong(String),
    /// The node's proof does not hold.
    #[error(transparent)]
    Unproven(#[from] Unproven),
    /// The slot has this version of the protocol, which this program does not implement.
    #[error("the slot has version {0} of the protocol, and this program must be upgraded")]
    UnknownVersion(u8),
}

impl ClientError {
    /// The one to report of several gateways' `errors`. A refusal counts only if all have refused.
    pub(crate) fn least_final(errors: Vec<Self>) -> Self {
        let least = errors.into_iter().min_by_key(|error| (error.is_final(), error.is_not_found()));
        least.expect("there is a gateway")
    }

    /// Whether the payload is said never to have been published.
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Refused(404, _))
    }

    /// Whether the call itself was refused, so that it is no use to repeat it.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Refused(status @ ..500, _) if ![408, 425, 429].contains(status))
            || matches!(self, Self::Foreign(_))
    }
}
