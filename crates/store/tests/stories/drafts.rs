//! A blob that is not yet whole: the store itself knows which columns it has, slot by slot.

use std::sync::Arc;

use larkspur_grid::{Axis, CELL_BYTES, Context, Grid, LineId, Side};
use larkspur_protocol::{Custody, DiskError, DiskReply, DiskRequest};
use larkspur_store::{FakeFolder, Fault, Folder, Store};
use larkspur_wire::{Header, SecretKey};

use crate::{blob, open};

/// Every column of a full blob of `slot`. Each `seed` gives another blob.
pub fn columns(side: Side, slot: u64, seed: u64) -> Custody {
    let context = Context { bands: 4, ..Context::square([1; 32], slot, [2; 32], side) };
    let length = side.half() * side.half() * CELL_BYTES;
    let grid = Grid::commit(context, &blob(seed, length)).unwrap();
    let manifest = grid.manifest().clone();
    let header = Header::sign(&SecretKey::from_seed(&[3; 32]), &context, *manifest.commitment());
    let column = |index| Arc::new(grid.line(LineId::new(Axis::Column, index)));
    Custody { header, manifest, lines: (0..side.get() as u16).map(column).collect() }
}

/// Writes these `indexes` of `all`, and says whether the store calls the blob durable.
pub fn write(
    store: &mut Store,
    all: &Custody,
    indexes: impl IntoIterator<Item = usize>,
) -> Result<bool, DiskError> {
    let lines = indexes.into_iter().map(|index| all.lines[index].clone()).collect();
    match store.execute(DiskRequest::HoldColumns(Custody { lines, ..all.clone() })) {
        Some(DiskReply::ColumnsHeld { result, .. }) => result.map(|header| header.is_some()),
        other => panic!("a write was answered with {other:?}"),
    }
}

pub fn reads_back(store: &mut Store, all: &Custody) -> bool {
    let reply = store.execute(DiskRequest::LoadBlob(*all.manifest.context()));
    matches!(reply, Some(DiskReply::BlobLoaded { result: Ok(read), .. })
        if read.header == all.header && read.lines.len() == all.lines.len())
}

fn drafts(folder: &FakeFolder) -> Vec<String> {
    folder.list().unwrap().into_iter().filter(|name| name.ends_with(".draft")).collect()
}

#[test]
fn a_column_that_is_written_twice_counts_once() {
    let (mut store, all) = (open(&FakeFolder::default()), columns(Side::MIN, 1, 1));
    for indexes in [0..4, 0..4, 3..7] {
        assert_eq!(write(&mut store, &all, indexes), Ok(false));
    }
    assert_eq!(write(&mut store, &all, [6, 6, 0]), Ok(false));
    assert_eq!(write(&mut store, &all, 5..16), Ok(true));
    assert!(reads_back(&mut store, &all));
}

#[test]
fn columns_under_two_headers_do_not_add_up() {
    let mut store = open(&FakeFolder::default());
    let [first, second] = [1, 2].map(|seed| columns(Side::MIN, 1, seed));
    assert_eq!(write(&mut store, &first, 0..4), Ok(false));
    assert_eq!(write(&mut store, &second, 4..8), Ok(false));
    assert_eq!(write(&mut store, &second, 8..12), Ok(true));
    assert!(reads_back(&mut store, &second));
}

#[test]
fn the_drafts_of_several_slots_leave_each_other_alone() {
    let folder = FakeFolder::default();
    let mut store = open(&folder);
    let blobs = [1, 2, 3].map(|slot| columns(Side::MIN, slot, slot));
    blobs.iter().for_each(|all| assert_eq!(write(&mut store, all, 0..4), Ok(false)));
    store.execute(DiskRequest::DropDraft { slot: 2 });
    store.execute(DiskRequest::ExpireCustody { before: 0, spared: 10 });
    assert_eq!(drafts(&folder).len(), 2);
    let are_whole = blobs.each_ref().map(|all| write(&mut store, all, 4..8));
    assert_eq!(are_whole, [Ok(true), Ok(false), Ok(true)]);
    assert!(reads_back(&mut store, &blobs[0]) && reads_back(&mut store, &blobs[2]));
}

#[test]
fn a_failed_write_is_reported_and_no_column_before_it_counts() {
    let (folder, all) = (FakeFolder::default(), columns(Side::MIN, 1, 1));
    let mut store = open(&folder);
    assert_eq!(write(&mut store, &all, 0..4), Ok(false));
    folder.set_fault(Some(Fault::Full));
    assert_eq!(write(&mut store, &all, 4..6), Err(DiskError::Full));
    folder.set_fault(None);
    assert_eq!(write(&mut store, &all, 6..12), Ok(false));
    assert_eq!(write(&mut store, &all, 0..2), Ok(true));
    assert!(reads_back(&mut store, &all));
}

#[test]
fn an_earlier_runs_drafts_count_for_nothing_and_are_deleted() {
    let (folder, all) = (FakeFolder::default(), columns(Side::MIN, 1, 1));
    assert_eq!(write(&mut open(&folder), &all, 0..4), Ok(false));
    folder.create("blob.draft").unwrap();
    assert_eq!(drafts(&folder).len(), 2);
    let mut store = open(&folder);
    store.execute(DiskRequest::ExpireCustody { before: 0, spared: 10 });
    assert!(drafts(&folder).is_empty());
    assert_eq!(write(&mut store, &all, 4..8), Ok(false));
}

#[test]
fn the_last_lane_of_a_large_blob_leaves_little_to_sync() {
    let (folder, all) = (FakeFolder::default(), columns(Side::new(256).unwrap(), 1, 1));
    let mut store = open(&folder);
    for lane in 0..31 {
        assert_eq!(write(&mut store, &all, 4 * lane..4 * lane + 4), Ok(false));
    }
    folder.take_flushed_bytes();
    assert_eq!(write(&mut store, &all, 124..128), Ok(true));
    let bytes = folder.take_flushed_bytes();
    assert!((1..5 << 19).contains(&bytes), "{bytes} bytes of 8 MiB are synced at the end");
}
