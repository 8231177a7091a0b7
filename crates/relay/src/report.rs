//! What a relay sends, and what it tells its operator.

use std::fmt;

use larkspur_settlement::Refusal;
use larkspur_text::json::Hex;

use crate::ethereum::{Address, EthereumError};

pub(crate) type Result<T, E = RelayError> = std::result::Result<T, E>;

/// What one transaction relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Item {
    /// The root of this slot.
    Root(u64),
    /// The successor of this term.
    Handover(u64),
}

impl fmt::Display for Item {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Root(slot) => write!(f, "the root of slot {slot}"),
            Self::Handover(term) => write!(f, "the handover of term {term}"),
        }
    }
}

/// A line for the operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A deployment is about to be sent, and will have this address.
    Deploying(Address),
    /// The contract has taken an item, for so much gas, in the transaction with this hash.
    Relayed(Item, u64, Hex<32>),
    /// A final block shows that the contract lacks an item, and can never take it.
    Lost(Item),
    /// Something has failed, and will be tried again.
    Trouble(String),
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Deploying(address) => write!(f, "deploying the contract at {address}"),
            Self::Relayed(item, gas, hash) => write!(f, "relayed {item}: {gas} gas, in {hash}"),
            Self::Lost(item) => {
                write!(f, "warning: skipped {item}: its term has expired")
            }
            Self::Trouble(trouble) => write!(f, "warning: {trouble}; trying again"),
        }
    }
}

/// Why a gateway has not given something, in its own words.
#[derive(Debug, thiserror::Error)]
pub enum Unserved {
    /// It may have it later.
    #[error("{0}")]
    NotYet(String),
    /// It says itself that it never will.
    #[error("{0}")]
    Never(String),
    /// It could not answer.
    #[error("{0}")]
    Failed(String),
}

/// Why a relay has not done all that it was to.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum RelayError {
    #[error(transparent)]
    Gateway(#[from] Unserved),
    #[error(transparent)]
    Ethereum(#[from] EthereumError),
    /// It has why a Nitro chain's contracts are not as a command needs them.
    #[error("{0}")]
    Unfit(String),
    #[error("the gateway gave a wrong answer")]
    WrongAnswer,
    #[error("the Ethereum node shows no settlement contract at {0}")]
    NoContract(Address),
    #[error("the gateway's term {0} has the ID {1}, and not {2}")]
    OtherTerm(u64, Hex<32>, Hex<32>),
    #[error(
        "the contract's term {0} has expired with no handover, in a block that is not final yet"
    )]
    Expiring(u64),
    #[error(
        "the contract has halted for good, since its term {0} has expired with no handover; deploy a new one"
    )]
    Expired(u64),
    #[error("the contract refuses {0}: {1}")]
    Refused(Item, Refusal),
    #[error(
        "the contract at {0} keeps only two terms, so a handover could shut out roots; deploy a new one, and until then run the relay that deployed it"
    )]
    Outdated(Address),
    #[error(
        "term {0} began under half an hour ago, so a repeated put may be confirmed in a slot that the contract could never take; begin with term {1}, or wait"
    )]
    TooYoung(u64, u64),
    /// It has what has kept failing.
    #[error("{0}")]
    TimedOut(String),
    #[error("{1}; the deployment may still be mined, at {0}")]
    Unconfirmed(Address, Box<Self>),
}
