//! The inputs of each file, and the one small slot that several of them share.

pub mod chain;
pub mod evidence;
pub mod grid;
pub mod rollups;
pub mod seeding;
pub mod settlement;
pub mod wire;

use larkspur_grid::{Context, Grid, Hash, Manifest, Side};
use larkspur_rollup::bundle::Digest;
use larkspur_wire::{Header, Keys, SecretKey};
use serde_json::{Value, json};

use crate::input::{hex, noise};

const CONTEXT: Context = Context::square([0xc1; 32], 0x0129, [0x7a; 32], Side::MIN);

/// The validators' numbers. They have gaps, and the last does not fit a signed integer.
const NUMBERS: [u32; 9] = [0, 1, 2, 5, 8, 13, 21, 70_000, 1 << 31];

/// The builder's number, which is outside the set.
const BUILDER: u32 = 99;

/// The shared slot: a bundle that uses three rows of the smallest grid.
struct Slot {
    /// The first lies within one column, the second crosses two, and the third ends the blob.
    payloads: [Vec<u8>; 3],
    blob: Vec<u8>,
    context: Context,
    grid: Grid,
    header: Header,
}

impl Slot {
    fn new() -> Self {
        let payloads = [noise("one", 1000), noise("two", 700), noise("three", 9000)];
        Self::of(bundle(&payloads), payloads)
    }

    fn of(blob: Vec<u8>, payloads: [Vec<u8>; 3]) -> Self {
        Self::in_context(CONTEXT, blob, payloads)
    }

    fn in_context(context: Context, blob: Vec<u8>, payloads: [Vec<u8>; 3]) -> Self {
        let grid = Grid::of_blob(context, blob.clone()).expect("it fits");
        let header = Header::sign(&key_of(BUILDER), &context, *grid.manifest().commitment());
        Self { payloads, blob, context, grid, header }
    }
}

/// A blob with a table of `payloads`, written from the specification and not by the builder's code.
fn bundle(payloads: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut blob = [&b"LARKSPR\x01"[..], &(payloads.len() as u32).to_le_bytes()].concat();
    for payload in payloads.iter().map(AsRef::as_ref) {
        blob.extend(Digest::of(payload).0);
        blob.extend((payload.len() as u32).to_le_bytes());
    }
    blob.extend(payloads.iter().flat_map(AsRef::as_ref));
    blob
}

fn seed_of(number: u32) -> Hash {
    blake3::hash(&number.to_le_bytes()).into()
}

fn key_of(number: u32) -> SecretKey {
    SecretKey::from_seed(&seed_of(number))
}

fn public_of(number: u32) -> Value {
    hex(key_of(number).public().0)
}

fn validator_set() -> Value {
    let member = |number: u32| json!({"validator": number.to_string(), "key": public_of(number)});
    json!({"first_slot": "256", "validators": NUMBERS.map(member)})
}

/// The signature of a vote, over a digest that is written from the specification.
/// A vote's signature. With no header it is what earlier versions signed for "unavailable".
fn vote_signature(voter: u32, slot: u64, header_id: Option<Hash>) -> Value {
    let (flag, id) = ([u8::from(header_id.is_some())], header_id.unwrap_or_default());
    let parts = [&b"\x10larkspur vote v1"[..], &CONTEXT.chain, &slot.to_le_bytes(), &flag, &id];
    hex(key_of(voter).sign(blake3::hash(&parts.concat()).as_bytes()).0)
}

fn context_json() -> Value {
    let Context { chain, slot, randomness, side, .. } = CONTEXT;
    json!({"chain": hex(chain), "slot": slot, "randomness": hex(randomness), "side": side.get()})
}

/// An input that has `manifest`, with its context and its commitment, beside the other `fields`.
fn with_manifest(manifest: &Manifest, mut fields: Value) -> Value {
    fields["context"] = context_json();
    fields["commitment"] = hex(manifest.commitment().to_bytes());
    fields["manifest"] = hex(manifest.as_bytes());
    fields
}

/// `bytes` with the lowest bit of one byte flipped.
fn flipped(bytes: &[u8], place: usize) -> Value {
    let mut bytes = bytes.to_vec();
    bytes[place] ^= 1;
    hex(bytes)
}

/// Reads hex with spaces between fields, where `ab*3` is `ababab`.
fn spelt(text: &str) -> Value {
    let field = |field: &str| {
        let (digits, times) = field.split_once('*').unwrap_or((field, "1"));
        digits.repeat(times.parse().expect("a count follows the star"))
    };
    json!(format!("0x{}", text.split_whitespace().map(field).collect::<String>()))
}
