//! What reaches Larkspur other than by its own datagrams: files, clients, discovery and the chain.

#[allow(dead_code, reason = "only its decoders are fuzzed")]
#[path = "../../crates/devchain/src/frames.rs"]
mod frames;

use std::path::Path;
use std::sync::LazyLock;

use bytes::Bytes;
use enr::{CombinedKey, Enr};
use larkspur_discovery::{record, referral};
use larkspur_lab::population::Population;
use larkspur_lab::scenario::{Overrides, Scenario};
use larkspur_lab::world::World;
use larkspur_node::api::jwt;
use larkspur_node::operator::Config;
use larkspur_rollup::bundle::{Digest, Table};
use larkspur_rollup::commitment::Commitment;
use larkspur_wire::{Cursor, SlotCodec};

use crate::fixture;

/// A scenario that is accepted can be written out, scaled, and population.
pub fn scenario(input: &[u8]) {
    static WORLD: LazyLock<World> = LazyLock::new(|| World::open(None).unwrap());
    let Ok(scenario) = Scenario::parse(&String::from_utf8_lossy(input)) else { return };
    assert_eq!(Scenario::parse(&scenario.to_toml()).ok().as_ref(), Some(&scenario));
    let Ok(small) = scenario.with(Overrides { grid: Some(16), ..<_>::default() }) else { return };
    if let Some(Ok(population)) =
        (small.network.nodes < 1000).then(|| Population::new(small, WORLD.clone()))
    {
        _ = (
            population.committee(0),
            population.reads(1),
            population.blob_len(0),
            population.audit_ages(0).count(),
        );
        _ = population.strikes(population.slot_start(0)..population.slot_start(1));
    }
}

pub fn scenarios() -> Vec<Vec<u8>> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../scenarios");
    let folders = folder.read_dir().unwrap().flat_map(|it| it.unwrap().path().read_dir());
    let mut files: Vec<_> = folders.flatten().map(|it| it.unwrap().path()).collect();
    files.sort();
    files.iter().filter_map(|file| std::fs::read(file).ok()).collect()
}

pub fn config(input: &[u8]) {
    if let Ok(config) = Config::parse(&String::from_utf8_lossy(input)) {
        Config::parse(&config.to_toml().unwrap()).expect("what was written can be read");
    }
}

pub fn configs() -> Vec<Vec<u8>> {
    vec![include_bytes!("../../deploy/node.toml").into()]
}

/// The same bytes as a bundle, as a commitment in both forms, and as a bearer token.
pub fn gateway(input: &[u8]) {
    let start = &input[..Table::bytes_needed(input, 2).min(input.len())];
    let table = Table::parse(start, input.len(), 2);
    for digest in input.array_windows().skip(12).step_by(36) {
        if let Some(range) = table.find(Digest(*digest)) {
            assert!(input.get(range.start as usize..range.end as usize).is_some());
        }
    }
    let text = String::from_utf8_lossy(input);
    if let Ok(commitment) = Commitment::from_bytes(input) {
        assert_eq!(commitment.to_bytes(), input);
        assert_eq!(commitment.to_string().parse(), Ok(commitment));
    }
    if let Ok(commitment) = text.parse::<Commitment>() {
        assert_eq!(commitment.to_string(), text.to_lowercase());
    }
    assert!(jwt::check(&[1; 32], &text, 1000.0).is_err(), "a token was forged");
}

pub fn gateway_inputs() -> Vec<Vec<u8>> {
    let bundle = [&b"LARKSPR\x01\x01\0\0\0"[..], &[7; 32], b"\x02\0\0\0hi"].concat();
    let generic = [&b"\x01L\0"[..], &[7; 80]].concat();
    let (keccak, token) = (format!("0x00{}", "ab".repeat(32)), "Bearer e30.e30.AAAA");
    vec![bundle, generic, keccak.into(), token.into()]
}

/// The bytes as a record's text, as a boot node's list of its callers, and as Larkspur's entry in a
/// record that is properly signed.
pub fn node_record(input: &[u8]) {
    if let Ok(record) = String::from_utf8_lossy(input).parse() {
        record::contacts(&record).for_each(drop);
    }
    referral::records_in(input).iter().flat_map(record::contacts).for_each(drop);
    for contact in signed_record(input).iter().flat_map(record::contacts) {
        assert_eq!(contact.validator.0.to_be_bytes(), input[..4]);
        assert!(matches!(input.len(), 6 | 8), "an entry has one port or two");
    }
}

fn signed_record(entry: &[u8]) -> Option<Enr<CombinedKey>> {
    let key = CombinedKey::ed25519_from_bytes(&mut [1; 32]).unwrap();
    let mut record = Enr::builder();
    record.ip4([192, 0, 2, 1].into()).add_value("larkspur", &Bytes::copy_from_slice(entry));
    record.build(&key).ok()
}

pub fn node_records() -> Vec<Vec<u8>> {
    let text = signed_record(&[7; 6]).unwrap().to_base64();
    vec![vec![7; 6], format!("{text}\n{text}\n").into(), text.into()]
}

/// The bytes as each frame of the development chain's service.
pub fn chain_frames(input: &[u8]) {
    let framed = [&(input.len() as u32).to_le_bytes(), input].concat();
    _ = frames::read_answer(input, frames::Request::decode);
    _ = frames::read_answer(&framed[..], frames::Request::decode);
    _ = frames::read_answer(&framed[..], frames::network);
    _ = frames::read_answer(&framed[..], frames::contacts);
    let decode = |frame: &[u8]| frames::slots(&mut SlotCodec::default(), &mut Cursor::new(frame));
    if let Ok(slots) = decode(input) {
        let (mut again, mut codec) = (Vec::new(), SlotCodec::default());
        for (info, is_given) in &slots {
            codec.encode(&mut again, info);
            again.push((*is_given).into());
        }
        assert_eq!(decode(&again), Ok(slots));
    }
}

pub fn some_frames() -> Vec<Vec<u8>> {
    let (population, mut network, mut slot) = (fixture::population(), Vec::new(), Vec::new());
    frames::put_network(&mut network, &population.network);
    SlotCodec::default().encode(&mut slot, &population.chain.slot(0));
    vec![network, slot, [&[4][..], &[0; 109]].concat()]
}
