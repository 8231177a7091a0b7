//! The inputs of the files in `spec/vectors/settlement`, and the signers that they share.

mod payloads;
mod terms;

use larkspur_settlement::{SecretKey, Signer, Signers, Statement, Subject, Term};
use larkspur_wire::{HeaderId, Validator};

pub use self::payloads::{
    listings, read_payload, validate_certificate, validate_read_preimage, verify_payload,
};
pub use self::terms::{signers, submit};
use super::{CONTEXT, seed_of};

const HEADER: HeaderId = HeaderId([0x4d; 32]);
const ANCHOR: [u8; 32] = [0xa7; 32];
/// The term `n` begins at slot `100 n`, and expires this many seconds plus `1000 n` after 1970.
const EXPIRY: u64 = 1_900_000_000;

/// A term's signers, with their secrets.
struct Office {
    keys: Vec<SecretKey>,
    signers: Signers,
    term: Term,
}

impl Office {
    /// The term `number`, whose signers have these `weights`, and whose other seats have no key.
    fn new(number: u64, weights: &[u64], total_weight: u64) -> Self {
        let key = |index| SecretKey::from_seed(&seed_of(1000 * number as u32 + index));
        let keys = Vec::from_iter((0..weights.len() as u32).map(key));
        let members = keys.iter().zip(weights).zip(0..).map(|((key, &weight), index)| Signer {
            validator: Validator(index),
            key: key.public(),
            weight,
        });
        let signers = Signers::new(members.collect(), total_weight).expect("they have a quorum");
        let term = signers.term(CONTEXT.chain, number, 100 * number, EXPIRY + 1000 * number);
        Self { keys, signers, term }
    }

    /// Seven signers, who have 59 of a weight of 60. A quorum is 51.
    fn small(number: u64) -> Self {
        Self::new(number, &[1, 2, 30, 5, 9, 11, 1], 60)
    }

    /// A certificate that all but the `absent` have signed.
    fn certify(&self, subject: Subject, absent: &[u32]) -> Vec<u8> {
        let statement = Statement { term: self.term.id(), subject };
        let present = (0..).zip(&self.keys).filter(|(index, _)| !absent.contains(index));
        let signatures = present.map(|(index, key)| (Validator(index), statement.sign(key)));
        let certificate = self.signers.certify(self.term, subject, &signatures.collect());
        certificate.expect("somebody has signed").to_bytes()
    }
}

/// `bytes` with `part` written over it at `place`.
fn overwritten(bytes: &[u8], place: usize, part: &[u8]) -> Vec<u8> {
    [&bytes[..place], part, &bytes[place + part.len()..]].concat()
}
