//! Values that a scenario writes as strings: slot sets, times, placements, regions and latency.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smart_default::SmartDefault;
use strum::IntoEnumIterator;

/// A string that is not what its key wants.
#[derive(Debug, thiserror::Error)]
#[error("\"{text}\" is not {wanted}")]
pub struct ValueError {
    text: String,
    wanted: &'static str,
}

pub(super) fn not(text: &str, wanted: &'static str) -> ValueError {
    ValueError { text: text.into(), wanted }
}

/// Has serde write a value as it is displayed, and read it back by parsing that.
pub(crate) mod as_string {
    use super::{Deserialize, Deserializer, FromStr, Serializer, de, fmt};

    pub fn serialize<S: Serializer>(value: &impl fmt::Display, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(value)
    }

    pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
    where
        T: FromStr<Err: fmt::Display>,
        D: Deserializer<'de>,
    {
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}

macro_rules! written_as_string {
    ($($value:ty),*) => {$(
        impl Serialize for $value {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                as_string::serialize(self, serializer)
            }
        }

        impl<'de> Deserialize<'de> for $value {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                as_string::deserialize(deserializer)
            }
        }
    )*};
}

written_as_string!(SlotSet, Span, Region, Placement, Latency);

/// Some slots: `""`, `"all"` or like `"0-3,7"`.
#[derive(Clone, Debug, PartialEq, Eq, SmartDefault)]
pub struct SlotSet {
    /// `None` for all of them. By default the set is empty.
    #[default(Some(Vec::new()))]
    ranges: Option<Vec<RangeInclusive<u64>>>,
}

impl SlotSet {
    /// No slot.
    pub const NONE: Self = Self { ranges: Some(Vec::new()) };
    /// Every slot.
    pub const ALL: Self = Self { ranges: None };

    /// Whether `slot` is in the set.
    pub fn contains(&self, slot: u64) -> bool {
        self.ranges.as_ref().is_none_or(|ranges| ranges.iter().any(|range| range.contains(&slot)))
    }

    /// Whether the set has no slot.
    pub fn is_empty(&self) -> bool {
        *self == Self::NONE
    }

    /// The greatest member that is less than `end`.
    pub fn last_below(&self, end: u64) -> Option<u64> {
        let ranges = self.ranges.as_deref().unwrap_or(&[0..=u64::MAX]);
        let begun = ranges.iter().filter(|range| *range.start() < end);
        begun.map(|range| (*range.end()).min(end - 1)).max()
    }
}

impl FromStr for SlotSet {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let range = first.trim().parse().ok()?..=last.trim().parse().ok()?;
            (!range.is_empty()).then_some(range)
        };
        match text.trim() {
            "" => Ok(Self::NONE),
            "all" => Ok(Self::ALL),
            list => match list.split(',').map(range).collect() {
                None => Err(not(text, "a slot set, such as \"\", \"all\" or \"0-3,7\"")),
                ranges => Ok(Self { ranges }),
            },
        }
    }
}

impl fmt::Display for SlotSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(ranges) = &self.ranges else { return f.write_str("all") };
        let part = |range: &RangeInclusive<u64>| match (range.start(), range.end()) {
            (first, last) if first == last => first.to_string(),
            (first, last) => format!("{first}-{last}"),
        };
        f.write_str(&ranges.iter().map(part).collect::<Vec<_>>().join(","))
    }
}

/// A length of time, written in `ms`, `s` or `m`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span(pub Duration);

impl Span {
    /// A year: sums of a few such spans still fit 64 bits of nanoseconds.
    const NANOS_MAX: f64 = 365.0 * 86_400e9;
}

impl FromStr for Span {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        [("ms", 1e6), ("s", 1e9), ("m", 60e9)]
            .into_iter()
            .find_map(|(unit, ns)| Some(text.strip_suffix(unit)?.trim().parse::<f64>().ok()? * ns))
            .filter(|nanos| (0.0..=Self::NANOS_MAX).contains(nanos))
            .map(|nanos| Self(Duration::from_nanos(nanos.round() as u64)))
            .ok_or_else(|| not(text, "a time, such as \"200ms\", \"1.5s\" or \"59m\""))
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.subsec_nanos() {
            0 => write!(f, "{}s", self.0.as_secs()),
            _ => write!(f, "{}ms", self.0.as_nanos() as f64 / 1e6),
        }
    }
}

/// A part of the world.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::EnumIter)]
#[strum(serialize_all = "kebab-case")]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Region {
    Europe,
    NorthAmerica,
    Asia,
    Oceania,
    SouthAmerica,
    Africa,
}

impl FromStr for Region {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        Self::iter().find(|region| region.to_string() == text).ok_or_else(|| {
            not(text, "a region (europe, north-america, asia, oceania, south-america or africa)")
        })
    }
}

/// Which nodes a group or a fault takes. If it holds too few, all of them are taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// Any.
    Random,
    /// Those with the lowest round trip to slot 0's builder.
    NearestBuilder,
    /// Those in one region.
    Region(Region),
    /// The committee of the slot in which a fault starts.
    Committee,
    /// The victims of the slot in which a fault starts, or of the last slot if it starts after that.
    Victims,
    /// Those with the most stake.
    Richest,
    /// Those with the least.
    Poorest,
}

impl FromStr for Placement {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        match (text, text.strip_prefix("region:")) {
            (_, Some(region)) => region.parse().map(Self::Region),
            ("random", _) => Ok(Self::Random),
            ("nearest-builder", _) => Ok(Self::NearestBuilder),
            ("committee", _) => Ok(Self::Committee),
            ("victims", _) => Ok(Self::Victims),
            ("richest", _) => Ok(Self::Richest),
            ("poorest", _) => Ok(Self::Poorest),
            _ => Err(not(
                text,
                "a placement (random, nearest-builder, region:NAME, richest, poorest, committee or victims)",
            )),
        }
    }
}

impl fmt::Display for Placement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Random => f.write_str("random"),
            Self::NearestBuilder => f.write_str("nearest-builder"),
            Self::Region(region) => write!(f, "region:{region}"),
            Self::Committee => f.write_str("committee"),
            Self::Victims => f.write_str("victims"),
            Self::Richest => f.write_str("richest"),
            Self::Poorest => f.write_str("poorest"),
        }
    }
}

/// Where round trips come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Latency {
    /// The world's table of cities.
    World,
    /// One round trip for all.
    RoundTrip(Duration),
}

impl FromStr for Latency {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        match (text, text.parse()) {
            ("world", _) => Ok(Self::World),
            (_, Ok(Span(round_trip))) => Ok(Self::RoundTrip(round_trip)),
            _ => Err(not(text, "\"world\" or a round trip, such as \"80ms\"")),
        }
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::World => f.write_str("world"),
            Self::RoundTrip(round_trip) => Span(round_trip).fmt(f),
        }
    }
}

/// Reads a string, or a list of them, as a list.
pub(super) fn one_or_many<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a city or a list of cities")]
    enum Cities {
        One(String),
        Many(Vec<String>),
    }
    Ok(match Cities::deserialize(from)? {
        Cities::One(city) => vec![city],
        Cities::Many(cities) => cities,
    })
}
