//! Checks a proof in the form in which a gateway serves it. Nothing here uses the network.

use larkspur_rollup::commitment::Commitment;
use larkspur_rollup::proof::{Proof, ProofError, Trusted};
use larkspur_text::json::from_json;

/// Why a proof does not hold. Its message ends with the specification's name for that.
#[derive(Debug, thiserror::Error)]
pub enum Unproven {
    /// The text is no proof.
    #[error("the proof fails at its format: {0} [malformed]")]
    Malformed(String),
    /// One of its parts is false.
    #[error("the proof fails at its {0} [{reason}]", reason = .0.reason())]
    False(#[from] ProofError),
}

/// A proof that has held.
#[derive(Debug)]
#[non_exhaustive]
pub struct Verified {
    /// The generic commitment that it proves.
    pub commitment: Commitment,
    /// The proof, which has [the payload](Proof::payload).
    pub proof: Proof,
}

impl Verified {
    /// Checks the proof in `json`, and that it is one of `sought` if that is given.
    pub fn check(
        json: &[u8],
        trusted: &Trusted,
        sought: Option<&Commitment>,
    ) -> Result<Self, Unproven> {
        let proof = parse(json)?;
        Ok(Self { commitment: proof.verify_for(trusted, sought)?, proof })
    }
}

pub(crate) fn parse(json: &[u8]) -> Result<Proof, Unproven> {
    from_json(json).map_err(|error| Unproven::Malformed(error.to_string()))
}
