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

    /// Replaces the network keys. One that stays keeps the secrets that it has agreed on.
    pub fn set_network_keys(&self, seeds: &[[u8; 32]]) {
        let keys = seeds.iter().map(SecretKey::from_seed);
        let keys = keys.map(|key| self.get(&key.public()).unwrap_or_else(|| key.into())).collect();
        *self.network.write().unwrap_or_else(PoisonError::into_inner) = keys;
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
