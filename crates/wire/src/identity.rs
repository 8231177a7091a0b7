//! Who is who: numbers, keys and addresses.
//!
//! One Ed25519 key is a node's identity. It signs votes, it is hashed into the assignment, and in
//! its Montgomery form it agrees on a key with each peer, so no handshake is ever needed. A validator
//! set may give that last job to a *network key*, which the next set can replace.
//!
//! Ed25519 is that of RFC 8032, with strict verification, and the key agreement is X25519 (RFC
//! 7748).

use std::net::SocketAddr;
use std::sync::{Mutex, PoisonError};

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use larkspur_grid::Hash;
use rustc_hash::FxHashMap;

/// The most pairwise secrets that a key remembers, at 66 bytes each. It only has those that it has needed.
const SECRETS_KEPT: usize = 1_500_000;

/// An Ed25519 public key, which is also its owner's node ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublicKey(pub [u8; 32]);

/// An Ed25519 signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Signature(pub [u8; 64]);

/// A validator's number on the chain: the short name by which packets refer to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Validator(pub u32);

/// A number on the chain, and the key that it stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The number.
    pub validator: Validator,
    /// The key.
    pub key: PublicKey,
}

/// Where to find a validator. Its key comes from the chain, and never from a contact.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contact {
    /// Who it is.
    pub validator: Validator,
    /// Its UDP address.
    pub address: SocketAddr,
}

/// A secret key and the public-key operations that go with it.
///
/// This is a trait so that a simulator of ten thousand nodes can charge for these operations
/// instead of performing them.
pub trait Keys: Send + Sync {
    /// This key's public half.
    fn public(&self) -> PublicKey;
    /// Signs a domain-separated digest.
    fn sign(&self, digest: &Hash) -> Signature;
    /// Checks anybody's signature.
    fn verify(&self, signer: &PublicKey, digest: &Hash, signature: &Signature) -> bool;
    /// The key that only this node and `peer` can compute, or `None` if `peer` is not a sound key.
    fn shared(&self, peer: &PublicKey) -> Option<Hash>;
    /// The key that `own` shares with `peer`, or `None` if this lacks the secret half of `own`.
    fn shared_as(&self, own: &PublicKey, peer: &PublicKey) -> Option<Hash> {
        (*own == self.public()).then(|| self.shared(peer)).flatten()
    }
}

/// A node's secret key, with real Ed25519 and X25519.
///
/// It remembers shared secrets, and the keys that are unsound. So a driver can take their cost off
/// the deadline's path by calling [`Keys::shared`] once for each peer, from any thread, ahead of
/// time.
pub struct SecretKey {
    signing: SigningKey,
    agreed: Mutex<FxHashMap<PublicKey, Option<Hash>>>,
}

impl SecretKey {
    /// The key with this 32-byte seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self { signing: SigningKey::from_bytes(seed), agreed: Mutex::default() }
    }

    fn agree(&self, peer: &PublicKey) -> Option<Hash> {
        let point = VerifyingKey::from_bytes(&peer.0).ok().filter(|key| !key.is_weak())?;
        // This is X25519, but multiplying before changing curves uses the faster vector code.
        let secret = point.to_edwards().mul_clamped(self.signing.to_scalar_bytes()).to_montgomery();
        let (low, high) = (self.public().min(*peer), self.public().max(*peer));
        Some(digest("larkspur pairwise key v1", &[secret.as_bytes(), &low.0, &high.0]))
    }
}

impl Keys for SecretKey {
    fn public(&self) -> PublicKey {
        PublicKey(self.signing.verifying_key().to_bytes())
    }

    fn sign(&self, digest: &Hash) -> Signature {
        Signature(self.signing.sign(digest).to_bytes())
    }

    fn verify(&self, signer: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        VerifyingKey::from_bytes(&signer.0)
            .is_ok_and(|key| key.verify_strict(digest, &signature).is_ok())
    }

    fn shared(&self, peer: &PublicKey) -> Option<Hash> {
        let remembered = || self.agreed.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(key) = remembered().get(peer) {
            return *key;
        }
        let key = self.agree(peer);
        let mut remembered = remembered();
        make_room(&mut remembered, SECRETS_KEPT, peer);
        remembered.insert(*peer, key);
        key
    }
}

/// Forgets about one secret in 256 if `most` are `remembered`, so that there is room for that of `peer`.
/// A node goes through all its peers in turn, and would miss every one of them if it forgot all at once.
fn make_room(remembered: &mut FxHashMap<PublicKey, Option<Hash>>, most: usize, peer: &PublicKey) {
    let mut forgotten = peer.0[1];
    while remembered.len() >= most {
        remembered.retain(|other, _| other.0[0] != forgotten);
        forgotten = forgotten.wrapping_add(1);
    }
}

/// Hashes fixed-length `parts` in a domain of their own.
pub fn digest(domain: &str, parts: &[&[u8]]) -> Hash {
    // One call of `hash` has much less to set up than a `Hasher`.
    let mut input = Vec::with_capacity(2 * blake3::BLOCK_LEN);
    input.push(domain.len() as u8);
    input.extend_from_slice(domain.as_bytes());
    parts.iter().for_each(|part| input.extend_from_slice(part));
    blake3::hash(&input).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_nodes_agree_on_a_key_that_a_third_does_not_get() {
        let [a, b, c] = [1, 2, 3].map(|n| SecretKey::from_seed(&[n; 32]));
        assert_eq!(a.shared(&b.public()), b.shared(&a.public()));
        assert_ne!(a.shared(&b.public()), c.shared(&b.public()));
    }

    #[test]
    fn a_few_more_peers_than_fit_cost_only_a_few_agreements() {
        let (mut remembered, most) = (FxHashMap::default(), 4000);
        let peers = (0..4100_u32).map(|number| PublicKey(digest("peer", &[&number.to_le_bytes()])));
        let mut is_missed = |peer: &PublicKey| {
            if !remembered.contains_key(peer) {
                make_room(&mut remembered, most, peer);
            }
            remembered.insert(*peer, None).is_none()
        };
        let misses = [(); 3].map(|()| peers.clone().filter(&mut is_missed).count());
        assert!(misses[2] < 400 && remembered.len() <= most, "{misses:?}");
    }

    #[test]
    fn a_key_of_small_order_shares_nothing() {
        let mut identity = [0; 32];
        identity[0] = 1;
        assert_eq!(SecretKey::from_seed(&[1; 32]).shared(&PublicKey(identity)), None);
    }
}
