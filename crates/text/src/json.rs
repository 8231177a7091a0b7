//! How the protocol's values are written in configuration files and in JSON.
//!
//! It follows the Beacon API: bytes are `0x` and hex, and integers in JSON are decimal strings.

use std::fmt;
use std::marker::PhantomData;
use std::net::SocketAddr;
use std::num::NonZeroU8;
use std::str::FromStr;
use std::sync::Arc;

use larkspur_grid::Side;
use larkspur_wire::{
    Contact, Contradiction, FIRST_VERSION, Identity, Network, PublicKey, Reason, Share,
    SlotBuilder, SlotInfo, Time, Timing, TimingError, Validator, ValidatorSet,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Reads JSON. An error names the field that is wrong.
pub fn from_json<T: de::DeserializeOwned>(
    bytes: &[u8],
) -> Result<T, serde_path_to_error::Error<serde_json::Error>> {
    let mut input = serde_json::Deserializer::from_slice(bytes);
    let value = serde_path_to_error::deserialize(&mut input)?;
    let whole_text = || serde_path_to_error::Track::new().path();
    input.end().map_err(|error| serde_path_to_error::Error::new(whole_text(), error))?;
    Ok(value)
}

/// Exactly `N` bytes, written as `0x` and hex.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hex<const N: usize>(pub [u8; N]);

/// Text that is not this many bytes of hex.
#[derive(Debug, thiserror::Error)]
#[error("expected 0x and {} hex digits", 2 * .0)]
pub struct NotHex(usize);

impl<const N: usize> FromStr for Hex<N> {
    type Err = NotHex;

    fn from_str(text: &str) -> Result<Self, NotHex> {
        let (digits, mut bytes) = (text.strip_prefix("0x").ok_or(NotHex(N))?, [0; N]);
        hex::decode_to_slice(digits, &mut bytes).map_err(|_| NotHex(N))?;
        Ok(Self(bytes))
    }
}

impl<const N: usize> fmt::Display for Hex<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "0x{}", hex::encode(self.0))
    }
}

impl<const N: usize> Serialize for Hex<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de, const N: usize> Deserialize<'de> for Hex<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

/// Any number of bytes, written as `0x` and hex.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Data(pub Vec<u8>);

impl Serialize for Data {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("0x{}", hex::encode(&self.0)))
    }
}

impl<'de> Deserialize<'de> for Data {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let bytes = text.strip_prefix("0x").and_then(|digits| hex::decode(digits).ok());
        bytes.map(Self).ok_or(de::Error::custom("expected 0x and pairs of hex digits"))
    }
}

/// An integer that is written as a string, because many JSON readers round large numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decimal<T>(pub T);

impl<T: fmt::Display> Serialize for Decimal<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de, T: FromStr<Err: fmt::Display>> Deserialize<'de> for Decimal<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        // Rust's parser would take these too, and an integer has only one spelling.
        if text.starts_with(['+', '-']) || (text.starts_with('0') && text != "0") {
            return Err(de::Error::custom("an integer has no sign and no leading zero"));
        }
        text.parse().map(Self).map_err(de::Error::custom)
    }
}

/// A struct that is read only from an object. Serde alone would also take an array of its fields.
#[derive(Serialize)]
pub struct Object<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Fields<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> de::Visitor<'de> for Fields<T> {
            type Value = T;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("an object")
            }

            fn visit_map<A: de::MapAccess<'de>>(self, fields: A) -> Result<T, A::Error> {
                T::deserialize(de::value::MapAccessDeserializer::new(fields))
            }
        }

        deserializer.deserialize_map(Fields(PhantomData)).map(Self)
    }
}

/// The `N` bytes at `offset`, which the caller knows to be there.
pub fn field<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    std::array::from_fn(|index| bytes[offset + index])
}

/// The JSON form of a [`Contact`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ContactJson {
    validator: Decimal<u32>,
    address: SocketAddr,
}

impl From<Contact> for ContactJson {
    fn from(Contact { validator, address }: Contact) -> Self {
        Self { validator: Decimal(validator.0), address }
    }
}

impl From<ContactJson> for Contact {
    fn from(ContactJson { validator, address }: ContactJson) -> Self {
        Self { validator: Validator(validator.0), address }
    }
}

/// The JSON form of a [`Network`]. It is used in TOML too, so its small numbers are not strings.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, remote = "Self")]
pub struct NetworkJson {
    chain: Hex<32>,
    #[serde(serialize_with = "write_side", deserialize_with = "read_side")]
    grid: Side,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    blob_mib: Option<u32>,
    committee: u32,
    samples: u32,
    #[serde(serialize_with = "write_share", deserialize_with = "read_share")]
    #[serde(default = "default_colluders_max")]
    colluders_max: Share,
    #[serde(default, skip_serializing, rename = "silence")]
    _silence: RetiredSilence,
    #[serde(default = "default_member_down_mbit")]
    member_down_mbit: u32,
    slot_ms: Option<u64>,
    deadline_ms: Option<u64>,
    notice_ms: Option<u64>,
    custody_s: Option<u64>,
}

impl NetworkJson {
    /// The timing that it describes, with a default for each key that is left out, if that is possible.
    fn timing(&self) -> Result<Timing, TimingError> {
        let default = Timing::DEFAULT;
        Timing::new(
            self.slot_ms.unwrap_or(default.slot().as_millis() as u64),
            self.deadline_ms.unwrap_or(default.deadline().as_millis() as u64),
            self.notice_ms,
            self.custody_s.unwrap_or(default.custody().as_secs()),
        )
    }
}

/// Writes every key, with its default if it was left out.
impl Serialize for NetworkJson {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(&Network::from(*self).into(), serializer)
    }
}

/// Reads the fields as derived, and then refuses an impossible timing.
impl<'de> Deserialize<'de> for NetworkJson {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = Self::deserialize(deserializer)?;
        json.timing().map(|_| json).map_err(de::Error::custom)
    }
}

fn default_member_down_mbit() -> u32 {
    Network::MEMBER_DOWN_MBIT
}

/// The retired key `silence`. A file may still turn it off, and one that turns it on is told how to upgrade.
#[derive(Clone, Copy, Debug, Default)]
pub struct RetiredSilence;

impl<'de> Deserialize<'de> for RetiredSilence {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        const ADVICE: &str = "has been removed, because a node that trusted it could be fooled: delete \
            this line. If the network trusts silence, first restart every node and builder of the old \
            version without that setting, and only then upgrade any";
        let is_off = String::deserialize(deserializer)? == "ignore";
        is_off.then_some(Self).ok_or_else(|| de::Error::custom(ADVICE))
    }
}

fn default_colluders_max() -> Share {
    Network::COLLUDERS_MAX
}

fn write_share<S: Serializer>(share: &Share, serializer: S) -> Result<S::Ok, S::Error> {
    share.get().serialize(serializer)
}

fn read_share<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Share, D::Error> {
    let share = Share::at_least(f64::deserialize(deserializer)?);
    share.ok_or_else(|| de::Error::custom("a share must be from 0 to 1"))
}

fn write_side<S: Serializer>(side: &Side, serializer: S) -> Result<S::Ok, S::Error> {
    side.get().serialize(serializer)
}

fn read_side<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Side, D::Error> {
    Side::new(usize::deserialize(deserializer)?).map_err(de::Error::custom)
}

impl From<Network> for NetworkJson {
    fn from(network: Network) -> Self {
        Self {
            chain: Hex(network.chain),
            grid: network.side,
            blob_mib: network.blob_bytes.map(|bytes| bytes >> 20),
            committee: network.committee,
            samples: network.samples,
            colluders_max: network.colluders_max,
            _silence: RetiredSilence,
            member_down_mbit: network.member_down_mbit,
            slot_ms: Some(network.timing.slot().as_millis() as u64),
            deadline_ms: Some(network.timing.deadline().as_millis() as u64),
            notice_ms: Some(network.timing.notice().as_millis() as u64),
            custody_s: Some(network.timing.custody().as_secs()),
        }
    }
}

impl From<NetworkJson> for Network {
    fn from(json: NetworkJson) -> Self {
        Self {
            chain: json.chain.0,
            side: json.grid,
            blob_bytes: json.blob_mib.map(|mib| mib.saturating_mul(1 << 20)),
            band_custodians: larkspur_wire::BAND_CUSTODIANS,
            committee: json.committee,
            samples: json.samples,
            colluders_max: json.colluders_max,
            member_down_mbit: json.member_down_mbit,
            timing: json.timing().expect("an impossible timing is refused when it is read"),
        }
    }
}

fn first_version() -> Decimal<u8> {
    Decimal(FIRST_VERSION)
}

fn is_first_version(version: &Decimal<u8>) -> bool {
    version.0 == FIRST_VERSION
}

/// The JSON form of a [`ValidatorSet`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorSetJson {
    first_slot: Decimal<u64>,
    #[serde(default = "first_version", skip_serializing_if = "is_first_version")]
    version: Decimal<u8>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    lanes_max: Option<Decimal<NonZeroU8>>,
    validators: Vec<IdentityJson>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    builders: Vec<IdentityJson>,
}

/// The JSON form of one member of a [`ValidatorSet`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IdentityJson {
    validator: Decimal<u32>,
    key: Hex<32>,
    /// It is only read, since no checker of votes needs it.
    #[serde(default, skip_serializing)]
    network_key: Option<Hex<32>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stake: Option<Decimal<u64>>,
}

impl From<Identity> for IdentityJson {
    fn from(Identity { validator, key }: Identity) -> Self {
        Self { validator: Decimal(validator.0), key: Hex(key.0), network_key: None, stake: None }
    }
}

impl IdentityJson {
    /// The member of `set` at this `index` of its numbers, with its stake if the set has stakes.
    pub fn member(set: &ValidatorSet, index: usize) -> Self {
        let validator = set.numbers()[index];
        let member = Identity { validator, key: *set.key(validator).expect("it is a member") };
        Self { stake: set.is_staked().then(|| Decimal(set.stake(validator))), ..member.into() }
    }
}

impl From<&ValidatorSet> for ValidatorSetJson {
    fn from(set: &ValidatorSet) -> Self {
        Self {
            first_slot: Decimal(set.first_slot()),
            version: Decimal(set.version()),
            lanes_max: set.lanes_max().map(Decimal),
            validators: (0..set.len()).map(|index| IdentityJson::member(set, index)).collect(),
            builders: set.builders().iter().map(|&it| it.into()).collect(),
        }
    }
}

impl TryFrom<ValidatorSetJson> for ValidatorSet {
    type Error = Contradiction;

    fn try_from(text: ValidatorSetJson) -> Result<Self, Contradiction> {
        let member = |it: &IdentityJson| Identity {
            validator: Validator(it.validator.0),
            key: PublicKey(it.key.0),
        };
        let has_stake = |party: &&IdentityJson| party.stake.is_some();
        if let Some(builder) = text.builders.iter().find(has_stake) {
            return Err(Contradiction::StakedBuilder(member(builder).validator));
        }
        let with_stake =
            |party: &IdentityJson| (member(party), party.stake.map_or(0, |stake| stake.0));
        let set = match text.validators.iter().find(has_stake) {
            Some(_) => Self::staked(text.first_slot.0, text.validators.iter().map(with_stake))?,
            None => Self::new(text.first_slot.0, text.validators.iter().map(member))?,
        };
        set.with_version(text.version.0)
            .with_lanes_max(text.lanes_max.map(|cap| cap.0))
            .with_builders(text.builders.iter().map(member))
            .map(|set| set.with_network_keys(text.network_keys()))
    }
}

impl ValidatorSetJson {
    fn network_keys(&self) -> impl Iterator<Item = Identity> {
        self.validators.iter().chain(&self.builders).filter_map(|party| {
            Some(Identity {
                validator: Validator(party.validator.0),
                key: PublicKey(party.network_key?.0),
            })
        })
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct BuilderJson {
    validator: Decimal<u32>,
    key: Hex<32>,
    address: SocketAddr,
}

/// The JSON form of a [`SlotInfo`]. It leaves out the validator set, which is large, and is the
/// same for many slots.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlotJson {
    slot: Decimal<u64>,
    start_unix_us: Decimal<u64>,
    randomness: Hex<32>,
    committee: Vec<Decimal<u32>>,
    builder: BuilderJson,
}

impl From<&SlotInfo> for SlotJson {
    fn from(info: &SlotInfo) -> Self {
        let SlotBuilder { validator, key, address } = info.builder;
        Self {
            slot: Decimal(info.slot),
            start_unix_us: Decimal(info.start.0),
            randomness: Hex(info.randomness),
            committee: info.committee.iter().map(|member| Decimal(member.0)).collect(),
            builder: BuilderJson { validator: Decimal(validator.0), key: Hex(key.0), address },
        }
    }
}

impl SlotJson {
    /// The slot's number.
    pub fn slot(&self) -> u64 {
        self.slot.0
    }

    /// Makes the [`SlotInfo`], given the slot's validator set and the chain's timing.
    pub fn with(self, validators: Arc<ValidatorSet>, timing: Timing) -> SlotInfo {
        let mut committee: Vec<_> = self.committee.iter().map(|it| Validator(it.0)).collect();
        committee.sort_unstable();
        // With stakes, a member is listed once for each of its seats.
        if !validators.is_staked() {
            committee.dedup();
        }
        let BuilderJson { validator, key, address } = self.builder;
        SlotInfo {
            slot: self.slot.0,
            start: Time(self.start_unix_us.0),
            timing,
            randomness: self.randomness.0,
            validators,
            committee,
            builder: SlotBuilder {
                validator: Validator(validator.0),
                key: PublicKey(key.0),
                address,
            },
        }
    }
}

/// The name of a verdict's reason, in JSON and in metrics.
pub fn reason_name(reason: Reason) -> &'static str {
    match reason {
        Reason::Available(ground) => ground.name(),
        Reason::NoHeader => "no_header",
        Reason::Equivocation => "equivocation",
        Reason::BadEncoding => "bad_encoding",
        Reason::SamplesMissing => "samples_missing",
        Reason::Unproven => "unproven",
        Reason::RollCallFailed => "roll_call_failed",
        Reason::Late => "late",
        Reason::ThinView => "thin_view",
        Reason::Denied => "denied",
    }
}
