//! The stores by themselves, and then under whole nodes in a small town.

mod custody;
mod node;
mod reader;
mod town;
mod verdicts;

use std::sync::Arc;

use larkspur_store::{FakeFolder, Store};

fn open(folder: &FakeFolder) -> Store {
    Store::open(Arc::new(folder.clone())).unwrap()
}

/// Bytes that differ from slot to slot, and that do not repeat.
fn blob(slot: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&slot.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}
