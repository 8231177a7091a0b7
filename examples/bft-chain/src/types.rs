//! Keys, signatures and validators, in Borsh for this chain and in JSON for Larkspur.

use std::fmt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use eyre::{Result, WrapErr};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Exactly `N` bytes, which JSON has as `0x` and hex.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Hex<const N: usize>(pub [u8; N]);

/// A BLAKE3 hash.
pub type Hash = Hex<32>;
/// An Ed25519 public key.
pub type PublicKey = Hex<32>;
/// An Ed25519 signature.
pub type Signature = Hex<64>;

impl<const N: usize> Hex<N> {
    /// Reads hex, with or without `0x`.
    pub fn parse(text: &str) -> Result<Self, hex::FromHexError> {
        let mut bytes = [0; N];
        hex::decode_to_slice(text.trim().trim_start_matches("0x"), &mut bytes).map(|()| Self(bytes))
    }

    /// Reads a file of hex, such as a key from `larkspur keygen`.
    pub fn read(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).wrap_err_with(|| path.display().to_string())?;
        Self::parse(&text).wrap_err_with(|| path.display().to_string())
    }
}

impl<const N: usize> fmt::Display for Hex<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "0x{}", hex::encode(self.0))
    }
}

impl<const N: usize> fmt::Debug for Hex<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl<const N: usize> Serialize for Hex<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de, const N: usize> Deserialize<'de> for Hex<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text: String = Deserialize::deserialize(deserializer)?;
        Self::parse(&text).map_err(de::Error::custom)
    }
}

/// Defines an integer that JSON has as a decimal string.
macro_rules! decimal {
    ($(#[$doc:meta])* $name:ident($integer:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(into = "String", try_from = "String")]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl From<$name> for String {
            fn from(number: $name) -> Self {
                number.to_string()
            }
        }

        impl TryFrom<String> for $name {
            type Error = std::num::ParseIntError;

            fn try_from(text: String) -> Result<Self, Self::Error> {
                text.parse().map(Self)
            }
        }
    };
}

decimal! {
    /// A validator's number, which is the same on this chain and in Larkspur.
    Number(u32)
}

decimal! {
    /// The height of a block, which is also the number of the slot that it decides.
    Height(u64)
}

decimal! {
    /// An amount of the chain's coin.
    Stake(u64)
}

decimal! {
    /// Microseconds since the Unix epoch.
    Time(u64)
}

impl Time {
    /// The time by this machine's clock.
    pub fn now() -> Self {
        Self(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }
}

impl std::ops::Add<Duration> for Time {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros() as u64))
    }
}

/// A validator or a builder.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Member {
    pub validator: Number,
    pub key: PublicKey,
    /// All the validators of a set have one, or none has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stake: Option<Stake>,
    /// The key that its Larkspur node runs on, if `key` is kept from that node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub network_key: Option<PublicKey>,
}

impl Member {
    /// Its stake. Validators without stakes count the same.
    pub fn weight(&self) -> u64 {
        self.stake.map_or(1, |stake| stake.0)
    }
}

/// Validators, in ascending order of their numbers.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
pub struct ValidatorSet {
    /// The first slot that has this set.
    pub first_slot: Height,
    pub validators: Vec<Member>,
}

impl ValidatorSet {
    /// The validator with this number, if it is a member.
    pub fn member(&self, validator: Number) -> Option<&Member> {
        self.validators.iter().find(|member| member.validator == validator)
    }

    /// The weight of all its members.
    pub fn total_weight(&self) -> u64 {
        self.validators.iter().map(Member::weight).sum()
    }

    /// The weight of those of `numbers` that are members. None may come twice.
    pub fn weight_of<'a>(&self, numbers: impl IntoIterator<Item = &'a Number>) -> u64 {
        numbers.into_iter().filter_map(|&number| self.member(number)).map(Member::weight).sum()
    }

    /// Whether `signature` is that of the member `signer` on `digest`.
    pub fn has_signed(&self, signer: Number, digest: Hash, signature: &Signature) -> bool {
        self.member(signer).is_some_and(|member| verify(&member.key, digest, signature))
    }
}

/// Hashes `parts` in a domain of their own, as `H` does in Larkspur's documents. Borsh writes
/// integers in little-endian and arrays as they are, which is what `H` needs.
pub fn digest(domain: &str, parts: &impl BorshSerialize) -> Hash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&[domain.len() as u8]).update(domain.as_bytes());
    parts.serialize(&mut hasher).expect("a hasher takes any bytes");
    Hex(hasher.finalize().into())
}

/// Signs a digest.
pub fn sign(key: &SigningKey, digest: Hash) -> Signature {
    Hex(key.sign(&digest.0).to_bytes())
}

/// Whether `signature` is that of `key` on `digest`.
pub fn verify(key: &PublicKey, digest: Hash, signature: &Signature) -> bool {
    let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
    VerifyingKey::from_bytes(&key.0).is_ok_and(|it| it.verify_strict(&digest.0, &signature).is_ok())
}
