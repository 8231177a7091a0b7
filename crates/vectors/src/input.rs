//! Between JSON and the protocol's values. A vector that is not in its documented form is a mistake
//! in the file, so these functions panic on one.

use larkspur_grid::{Axis, Commitment, Context, LineId, Manifest, Side};
use larkspur_text::json::ValidatorSetJson;
use larkspur_wire::{PublicKey, SecretKey, ValidatorSet};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

pub fn hex(bytes: impl AsRef<[u8]>) -> Value {
    json!(format!("0x{}", hex::encode(bytes)))
}

pub fn bytes(value: &Value) -> Vec<u8> {
    let digits = value.as_str().and_then(|text| text.strip_prefix("0x"));
    hex::decode(digits.expect("bytes start with 0x")).expect("bytes are hex")
}

pub fn array<const N: usize>(value: &Value) -> [u8; N] {
    bytes(value).try_into().expect("the field has a fixed length")
}

pub fn key(value: &Value) -> PublicKey {
    PublicKey(array(value))
}

/// A number, a list of numbers, or anything else that Serde reads.
pub fn plain<T: DeserializeOwned>(value: &Value) -> T {
    T::deserialize(value).expect("the field has its documented type")
}

pub fn list(value: &Value) -> &[Value] {
    value.as_array().expect("the field is a list")
}

/// The value, unless it is `null`.
pub fn optional(value: &Value) -> Option<&Value> {
    Some(value).filter(|it| !it.is_null())
}

/// A list of `{index, bytes}`.
pub fn indexed<T: DeserializeOwned>(value: &Value) -> Vec<(T, Vec<u8>)> {
    list(value).iter().map(|it| (plain(&it["index"]), bytes(&it["bytes"]))).collect()
}

pub fn borrowed<T: Copy>(items: &[(T, Vec<u8>)]) -> impl Iterator<Item = (T, &[u8])> {
    items.iter().map(|(index, bytes)| (*index, &bytes[..]))
}

pub fn context(input: &Value) -> Context {
    let context = &input["context"];
    let side = Side::new(plain(&context["side"])).expect("the side is valid");
    let (chain, randomness) = (array(&context["chain"]), array(&context["randomness"]));
    let square = Context::square(chain, plain(&context["slot"]), randomness, side);
    let capacity = context.get("capacity").map_or(square.capacity, plain);
    Context { capacity, version: context.get("version").map_or(square.version, plain), ..square }
}

pub fn commitment(input: &Value) -> Commitment {
    Commitment::from_bytes(&array(&input["commitment"]))
}

pub fn manifest(input: &Value) -> Manifest {
    let manifest =
        Manifest::from_bytes(context(input), commitment(input), &bytes(&input["manifest"]));
    manifest.expect("the manifest matches its commitment")
}

pub fn line(value: &Value) -> LineId {
    let axis = if value["axis"] == "row" { Axis::Row } else { Axis::Column };
    LineId::new(axis, plain(&value["index"]))
}

pub fn line_json(line: LineId) -> Value {
    json!({"axis": if line.axis() == Axis::Row { "row" } else { "column" }, "index": line.index()})
}

pub fn validators(input: &Value) -> ValidatorSet {
    plain::<ValidatorSetJson>(&input["validators"]).try_into().expect("the set is valid")
}

/// The first `length` bytes of the extended output of BLAKE3 of `text`.
pub fn noise(text: &str, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(text.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

/// A key with which to check other parties' signatures.
pub fn any_key() -> SecretKey {
    SecretKey::from_seed(&[0; 32])
}
