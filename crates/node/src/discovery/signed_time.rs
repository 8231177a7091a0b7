//! Asking a validator for the time, in discv5's `TALKREQ`. Anybody can make a record that names a
//! validator, so the answer is signed with the key that the chain has named.
//!
//! - The question is a random token (16 bytes).
//! - The answer is the clock in microseconds (8 bytes, little-endian), and a signature (64) of
//!   the digest of the token and those bytes, in the domain `larkspur time v1`.
//!
//! Invariant: whoever passes an answer on, delays it or repeats it cannot make the time earlier.

use discv5::Enr;
use larkspur_grid::Hash;
use larkspur_wire::{Keys, PublicKey, Signature, Time, digest};

use super::service::Service;

pub(super) const PROTOCOL: &[u8] = b"larkspur/time/1";

type Token = [u8; 16];

impl Service {
    /// What the clock of the owner of `key` said at some moment of this call, if `peer` tells that.
    pub async fn signed_time(&self, peer: &Enr, key: &PublicKey) -> Option<Time> {
        let token: Token = rand::random();
        let answer = self.talk(peer, PROTOCOL, token.into()).await?;
        checked(&self.key, key, &token, &answer)
    }
}

/// The answer to another node's `question`, when it is `now`.
pub(super) fn answer(own: &dyn Keys, question: &[u8], now: Time) -> Option<Vec<u8>> {
    let time = now.0.to_le_bytes();
    let signature = own.sign(&signed(question.try_into().ok()?, &time));
    Some([&time[..], &signature.0].concat())
}

/// The time in `answer`, if `signer` has signed it for this `token`.
fn checked(keys: &dyn Keys, signer: &PublicKey, token: &Token, answer: &[u8]) -> Option<Time> {
    let (time, signature) = answer.split_first_chunk()?;
    let signature = Signature(signature.try_into().ok()?);
    keys.verify(signer, &signed(token, time), &signature).then_some(Time(u64::from_le_bytes(*time)))
}

fn signed(token: &Token, time: &[u8; 8]) -> Hash {
    digest("larkspur time v1", &[token, time])
}

#[cfg(test)]
mod tests {
    use larkspur_wire::SecretKey;

    use super::*;

    #[test]
    fn a_time_counts_only_under_the_validators_key_and_for_this_question() {
        let [validator, stranger] = [1, 2].map(|it| SecretKey::from_seed(&[it; 32]));
        let time = |answer: &[u8]| checked(&stranger, &validator.public(), &[1; 16], answer);
        let mut honest = answer(&validator, &[1; 16], Time(7)).unwrap();
        assert_eq!(time(&honest), Some(Time(7)));
        assert_eq!(time(&answer(&stranger, &[1; 16], Time(7)).unwrap()), None);
        assert_eq!(time(&answer(&validator, &[2; 16], Time(7)).unwrap()), None);
        honest[0] -= 1;
        assert_eq!([time(&honest), time(&honest[..8]), time(&[])], [None; 3]);
        assert_eq!(answer(&validator, &[1; 32], Time(7)), None);
    }
}
