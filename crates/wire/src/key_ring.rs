//! All the secret keys of one process.

use std::sync::{Arc, PoisonError, RwLock};

use larkspur_grid::Hash;

use crate::identity::{Keys, PublicKey, SecretKey, Signature};

/// A main key, which signs, and any network keys that a validator set may name in its place.
///
/// A process holds the old and the new network key while one replaces the other, so it changes over
/// in the very slot in which its peers do.
pub struct KeyRing {
    main: Arc<SecretKey>,
    network: RwLock<Vec<Arc<SecretKey>>>,
}

impl KeyRing {
    /// A ring with only the key that has this seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self { main: Arc::new(SecretKey::from_seed(seed)), network: RwLock::default() }
    }

    /// Adds the network keys that it lacks. None is ever dropped, since a set may still name it, and a key
    /// that no set names is never used.
    pub fn add_network_keys(&self, seeds: &[[u8; 32]]) {
        for key in seeds.iter().map(SecretKey::from_seed) {
            if self.get(&key.public()).is_none() {
                self.network.write().unwrap_or_else(PoisonError::into_inner).insert(0, key.into());
            }
        }
    }

    /// The secret half of `public`, if the ring has it.
    pub fn get(&self, public: &PublicKey) -> Option<Arc<SecretKey>> {
        let network = self.network.read().unwrap_or_else(PoisonError::into_inner);
        network.iter().chain([&self.main]).find(|key| key.public() == *public).cloned()
    }
}

impl Keys for KeyRing {
    fn public(&self) -> PublicKey {
        self.main.public()
    }

    fn sign(&self, digest: &Hash) -> Signature {
        self.main.sign(digest)
    }

    fn verify(&self, signer: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        self.main.verify(signer, digest, signature)
    }

    fn shared(&self, peer: &PublicKey) -> Option<Hash> {
        self.main.shared(peer)
    }

    fn shared_as(&self, own: &PublicKey, peer: &PublicKey) -> Option<Hash> {
        // This runs for every datagram, so the usual case takes no lock of the ring's.
        if *own == self.public() { self.shared(peer) } else { self.get(own)?.shared(peer) }
    }
}
