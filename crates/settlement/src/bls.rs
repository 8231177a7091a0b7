//! BLS12-381 signatures, with keys in G1 and the ciphersuite of Ethereum's validators.
//!
//! Invariant: a [`PublicKey`] is in the subgroup, and is not the point at infinity.

use std::fmt;

use blst::{BLST_ERROR, min_pk};
use larkspur_wire::Malformed;

use crate::tree::{Hash, keccak};

const SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";

/// A point of G1 without compression, which the EVM cannot undo cheaply.
pub(crate) type KeyPoint = [u8; 96];
/// The same for a point of G2.
pub(crate) type SignaturePoint = [u8; 192];

/// A signer's secret.
#[derive(Clone)]
pub struct SecretKey(min_pk::SecretKey);

/// A signer's public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicKey(min_pk::PublicKey);

/// One signer's signature, compressed. Its bytes may be anything until it has been checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signature(pub [u8; 96]);

/// What a validator gives the chain in order to be a signer. It may be anything until it has been checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Registration {
    /// Its public key, compressed.
    pub key: [u8; 48],
    /// Proof that it has the secret. Without one, a key could be chosen to cancel all the others.
    pub possession: Signature,
}

impl SecretKey {
    /// Derives a key from `seed`, by the standard's `KeyGen`. The key does not betray the seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(min_pk::SecretKey::key_gen(seed, b"larkspur signer v1").expect("32 bytes are enough"))
    }

    /// The secret, which does not betray the seed either.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// Reads that secret.
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self, Malformed> {
        min_pk::SecretKey::from_bytes(bytes).map(Self).map_err(|_| Malformed)
    }

    /// Its public key.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.sk_to_pk())
    }

    /// Its registration on `chain`, for the validator whose Ed25519 key is `owner`.
    pub fn register(&self, chain: &Hash, owner: &larkspur_wire::PublicKey) -> Registration {
        let key = self.public().to_bytes();
        let proof = self.0.sign(&possession_message(chain, owner, &key), POSSESSION_TAG, &[]);
        Registration { key, possession: Signature(proof.compress()) }
    }

    pub(crate) fn sign(&self, message: &Hash) -> Signature {
        Signature(self.0.sign(message, SIGNATURE_TAG, &[]).compress())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SecretKey(..)")
    }
}

impl PublicKey {
    /// The compressed encoding.
    pub fn to_bytes(&self) -> [u8; 48] {
        self.0.compress()
    }

    /// Reads that encoding. It does not show that anybody has the secret: see [`Registration::check`].
    pub fn from_bytes(bytes: &[u8; 48]) -> Result<Self, Malformed> {
        min_pk::PublicKey::key_validate(bytes).map(Self).map_err(|_| Malformed)
    }

    pub(crate) fn point(&self) -> KeyPoint {
        self.0.serialize()
    }

    /// Whether `signature`, compressed or not, is this key's on `message`.
    pub(crate) fn has_signed(&self, message: &Hash, signature: &[u8]) -> bool {
        self.verifies(SIGNATURE_TAG, message, signature)
    }

    fn verifies(&self, tag: &[u8], message: &Hash, signature: &[u8]) -> bool {
        min_pk::Signature::sig_validate(signature, true).is_ok_and(|signature| {
            signature.verify(false, message, tag, &[], &self.0, false) == BLST_ERROR::BLST_SUCCESS
        })
    }

    /// The key that is left of `sum` without `parts`, unless nothing is.
    pub(crate) fn remainder(sum: &KeyPoint, parts: impl Iterator<Item = KeyPoint>) -> Option<Self> {
        let read = |point: &KeyPoint| {
            let key = min_pk::PublicKey::deserialize(point).ok()?;
            Some(min_pk::AggregatePublicKey::from_public_key(&key))
        };
        let mut left = read(sum)?;
        for part in parts {
            left.sub_aggregate(&read(&part)?);
        }
        Some(left.to_public_key()).filter(|key| key.validate().is_ok()).map(Self)
    }
}

impl Registration {
    /// The key, if it is valid and its secret's holder has registered it for `owner` on `chain`.
    pub fn check(&self, chain: &Hash, owner: &larkspur_wire::PublicKey) -> Option<PublicKey> {
        let message = possession_message(chain, owner, &self.key);
        let key = PublicKey::from_bytes(&self.key).ok();
        key.filter(|key| key.verifies(POSSESSION_TAG, &message, &self.possession.0))
    }
}

fn possession_message(chain: &Hash, owner: &larkspur_wire::PublicKey, key: &[u8; 48]) -> Hash {
    keccak(&[b"larkspur possession v1", chain, &owner.0, key])
}

/// The sum of `keys`, of which there is at least one.
pub(crate) fn sum_keys<'a>(keys: impl Iterator<Item = &'a PublicKey>) -> KeyPoint {
    let sum = min_pk::AggregatePublicKey::aggregate(&Vec::from_iter(keys.map(|key| &key.0)), false);
    sum.expect("there is a key").to_public_key().serialize()
}

/// The sum of `signatures`, unless there is none or one is not a point.
pub(crate) fn sum_signatures(signatures: &[Signature]) -> Option<SignaturePoint> {
    let points = signatures.iter().map(|signature| min_pk::Signature::uncompress(&signature.0));
    let points = points.collect::<Result<Vec<_>, _>>().ok()?;
    let sum = min_pk::AggregateSignature::aggregate(&Vec::from_iter(&points), false).ok()?;
    Some(sum.to_signature().serialize())
}
