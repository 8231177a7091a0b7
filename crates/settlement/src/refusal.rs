//! Why a certificate or a proof is refused.

use larkspur_wire::Malformed;
use strum::{EnumIter, IntoStaticStr};

/// A reason for a refusal. The contract has an error with the name of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter, IntoStaticStr, thiserror::Error)]
#[strum(serialize_all = "snake_case")]
#[expect(missing_docs, reason = "each has its message")]
pub enum Refusal {
    #[error("the bytes are not a valid encoding")]
    Malformed,
    #[error("the term that signed is neither the first nor one that has been handed over to")]
    UnknownTerm,
    #[error("the term that signed has expired")]
    Expired,
    #[error("the slot is not one of the term that signed")]
    OutOfTerm,
    #[error("the new term does not follow the one that signed")]
    NotSuccessor,
    #[error("the slot already has a root, or the term a successor")]
    Taken,
    #[error("a Merkle path does not lead to its root")]
    WrongRoot,
    #[error("the signers have no more than five sixths of the weight")]
    NoQuorum,
    #[error("the signature is not that of the signers")]
    WrongSignature,
}

impl Refusal {
    /// The specification's name for it.
    pub fn reason(self) -> &'static str {
        self.into()
    }

    pub(crate) fn unless(self, holds: bool) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(self) }
    }
}

impl From<Malformed> for Refusal {
    fn from(Malformed: Malformed) -> Self {
        Self::Malformed
    }
}
