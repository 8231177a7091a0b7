//! Stand-ins for signatures and key agreement, which cost virtual time instead of real time.
//!
//! They keep what the protocol can observe: a signature fits one key and one digest, and each pair
//! of nodes has a key of its own. They keep no secret, so the lab's adversaries must forge only
//! what real keys would let them.

use std::sync::Arc;

use larkspur_grid::Hash;
use larkspur_wire::{Keys, PublicKey, Signature};

struct StandIn(PublicKey);

/// Stand-in keys from their seed.
pub fn stand_in_keys(seed: &[u8; 32]) -> Arc<dyn Keys> {
    Arc::new(StandIn(PublicKey(blake3::hash(seed).into())))
}

fn signature(signer: &PublicKey, digest: &Hash) -> Signature {
    let mut bytes = [0; 64];
    blake3::Hasher::new_keyed(&signer.0).update(digest).finalize_xof().fill(&mut bytes);
    Signature(bytes)
}

impl Keys for StandIn {
    fn public(&self) -> PublicKey {
        self.0
    }

    fn sign(&self, digest: &Hash) -> Signature {
        signature(&self.0, digest)
    }

    fn verify(&self, signer: &PublicKey, digest: &Hash, claimed: &Signature) -> bool {
        signature(signer, digest) == *claimed
    }

    fn shared(&self, peer: &PublicKey) -> Option<Hash> {
        Some(std::array::from_fn(|index| self.0.0[index] ^ peer.0[index]))
    }
}
