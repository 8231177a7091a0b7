//! A streamed blob, which the store is given as pieces before it has any column.

use std::ops::Range;

use larkspur_grid::Side;
use larkspur_protocol::{Custody, DiskError, DiskReply, DiskRequest, LanePiece};
use larkspur_store::{CustodyStore, FakeFolder, Fault, Folder, Store};
use larkspur_wire::seeding;

use crate::drafts::{columns, reads_back, write};
use crate::open;

pub const NAME: &str = "0000000001.blob";

/// Eight lanes, each of which 32 pieces rebuild.
pub fn small() -> Custody {
    columns(Side::new(32).unwrap(), 1, 1)
}

/// Gives the store the pieces at these `places` in each of `lanes`, and the columns of the lanes that have `passed`.
/// Each lane has other strands. Says whether the store calls the blob durable.
fn stream(
    store: &mut Store,
    all: &Custody,
    (lanes, places): (Range<u8>, Range<u16>),
    passed: Range<usize>,
) -> Result<bool, DiskError> {
    let context = all.manifest.context();
    let layout = seeding::layout(context, context.side.half()).unwrap();
    let (width, mut pieces) = (layout.lane_width(), Vec::new());
    for lane in lanes {
        let lines = all.lines[usize::from(lane) * width..][..width].iter();
        let halves: Vec<_> =
            lines.map(|line| line.prefix(all.manifest.layout().column_bytes()).to_vec()).collect();
        let strands: Vec<_> = places.clone().map(|place| 3 * place + u16::from(lane)).collect();
        for (&strand, bytes) in strands.iter().zip(layout.encode_lane(&halves, &strands)) {
            pieces.push(LanePiece { lane, strand, bytes: bytes.into() });
        }
    }
    let lines = all.lines[passed.start * width..passed.end * width].to_vec();
    let columns = Custody { lines, ..all.clone() };
    match store.execute(DiskRequest::HoldPieces { pieces, columns }) {
        Some(DiskReply::ColumnsHeld { result, .. }) => result.map(|header| header.is_some()),
        other => panic!("a write was answered with {other:?}"),
    }
}

/// Streams a part of five lanes, and then the rest of four.
pub fn stream_whole(store: &mut Store, all: &Custody) -> Result<bool, DiskError> {
    assert_ne!(stream(store, all, (2..7, 0..20), 0..0), Ok(true));
    assert_ne!(stream(store, all, (3..7, 20..32), 3..6), Ok(true));
    stream(store, all, (0..0, 0..0), 6..7)
}

#[test]
fn a_blob_that_was_called_durable_survives_a_power_cut_at_any_step() {
    let (all, mut held) = (small(), 0);
    for steps in 0..60 {
        let folder = FakeFolder::default();
        let mut store = open(&folder);
        folder.fail_after(steps);
        let is_held = stream_whole(&mut store, &all) == Ok(true);
        store.execute(DiskRequest::TidyBlob(*all.manifest.context()));
        drop(store);
        folder.lose_power(steps as u64);
        let mut store = open(&folder);
        let is_listed = store.custody.labelled_blobs().unwrap() == [(1, all.header_id())];
        assert!(is_listed || !is_held, "lost after {steps} steps");
        assert_eq!(reads_back(&mut store, &all), is_listed, "after {steps} steps");
        held += usize::from(is_held);
    }
    assert!((20..60).contains(&held), "{held} cuts came after the blob was held");
}

#[test]
fn a_tidied_log_is_the_file_that_its_columns_would_have_made() {
    let (all, [streamed, downloaded]) = (small(), [(); 2].map(|()| FakeFolder::default()));
    let mut store = open(&streamed);
    assert_eq!(stream_whole(&mut store, &all), Ok(true));
    store.execute(DiskRequest::TidyBlob(*all.manifest.context()));
    assert_eq!(write(&mut open(&downloaded), &all, 12..28), Ok(true));
    assert!(streamed.read(NAME, 1 << 20).unwrap() == downloaded.read(NAME, 1 << 20).unwrap());
}

#[test]
fn a_log_is_served_from_a_disk_that_is_too_full_to_tidy_it() {
    let (all, folder) = (small(), FakeFolder::default());
    let mut store = open(&folder);
    assert_eq!(stream_whole(&mut store, &all), Ok(true));
    folder.set_fault(Some(Fault::Full));
    store.execute(DiskRequest::TidyBlob(*all.manifest.context()));
    assert!(reads_back(&mut store, &all));
    let (_, bytes) = CustodyStore::read_blob(&folder, *all.manifest.context()).unwrap();
    assert!(bytes == crate::blob(1, all.manifest.layout().length()));
}

#[test]
fn a_download_finishes_what_a_stream_has_logged() {
    cov_mark::check!(unfinished_log_becomes_columns);
    let (all, mut store) = (small(), open(&FakeFolder::default()));
    assert_eq!(stream(&mut store, &all, (0..5, 0..20), 0..0), Ok(false));
    assert_eq!(stream(&mut store, &all, (0..2, 20..32), 0..2), Ok(false));
    assert_eq!(write(&mut store, &all, 16..23), Ok(false));
    assert_eq!(write(&mut store, &all, [30]), Ok(true));
    assert!(reads_back(&mut store, &all));
}

#[test]
fn logged_pieces_of_another_blob_do_not_stand_for_columns_that_were_downloaded() {
    let (all, mut store) = (small(), open(&FakeFolder::default()));
    let forged = Custody { lines: columns(Side::new(32).unwrap(), 1, 2).lines, ..all.clone() };
    assert_eq!(stream(&mut store, &forged, (0..4, 0..32), 0..0), Ok(false));
    assert_eq!(write(&mut store, &all, 0..16), Ok(true));
    assert!(reads_back(&mut store, &all));
}

#[test]
fn columns_whose_first_pieces_were_dropped_are_written_themselves() {
    let (all, mut store) = (small(), open(&FakeFolder::default()));
    assert_eq!(stream(&mut store, &all, (0..4, 0..20), 0..0), Ok(false));
    store.execute(DiskRequest::DropDraft { slot: 1 });
    assert_eq!(stream(&mut store, &all, (0..4, 20..32), 0..4), Ok(true));
    assert!(reads_back(&mut store, &all));
}

#[test]
fn lanes_that_pass_all_at_once_leave_little_to_sync() {
    let (folder, all) = (FakeFolder::default(), columns(Side::new(256).unwrap(), 1, 1));
    let mut store = open(&folder);
    assert_eq!(stream(&mut store, &all, (0..32, 0..240), 0..0), Ok(false));
    folder.take_flushed_bytes();
    assert_eq!(stream(&mut store, &all, (0..32, 240..256), 0..32), Ok(true));
    let bytes = folder.take_flushed_bytes();
    assert!((1..1 << 20).contains(&bytes), "{bytes} bytes of 8 MiB are synced at the end");
}

#[test]
fn a_signer_reads_the_same_blob_from_a_log_and_from_columns() {
    let (all, folder) = (small(), FakeFolder::default());
    let (mut store, context) = (open(&folder), *all.manifest.context());
    let blob = larkspur_grid::rebuild_blob(&all.manifest, all.lines.iter().map(|line| &**line));
    let expected = Ok((all.header_id(), blob.unwrap()));
    assert_eq!(stream_whole(&mut store, &all), Ok(true));
    assert!(larkspur_store::CustodyStore::read_blob(&folder, context) == expected);
    store.execute(DiskRequest::TidyBlob(context));
    assert!(larkspur_store::CustodyStore::read_blob(&folder, context) == expected);
}

pub fn load(store: &mut Store, all: &Custody) -> Result<Custody, DiskError> {
    match store.execute(DiskRequest::LoadBlob(*all.manifest.context())) {
        Some(DiskReply::BlobLoaded { result, .. }) => result,
        other => panic!("a read was answered with {other:?}"),
    }
}

#[test]
fn a_power_cut_while_a_download_finishes_a_log_loses_no_held_blob_and_leaves_no_draft() {
    let (all, mut held) = (small(), 0);
    for (steps, seed) in (0..40).cycle().zip(0..160) {
        let folder = FakeFolder::default();
        let mut store = open(&folder);
        folder.fail_after(steps);
        assert_ne!(stream(&mut store, &all, (0..5, 0..20), 0..0), Ok(true));
        assert_ne!(stream(&mut store, &all, (0..2, 20..32), 0..2), Ok(true));
        let is_held = write(&mut store, &all, 16..24) == Ok(true);
        drop(store);
        folder.lose_power(seed);
        let mut store = open(&folder);
        let is_listed = store.custody.labelled_blobs().unwrap() == [(1, all.header_id())];
        assert!(is_listed || !is_held, "lost after {steps} steps");
        assert_eq!(reads_back(&mut store, &all), is_listed, "after {steps} steps");
        store.execute(DiskRequest::ExpireCustody { before: 0, spared: 1 });
        assert!(!folder.list().unwrap().iter().any(|name| name.ends_with(".draft")));
        held += usize::from(is_held);
    }
    assert!((1..160).contains(&held), "{held} cuts came after the blob was held");
}

#[test]
fn a_log_that_is_cut_short_or_ruined_gives_the_true_blob_or_none() {
    let (all, whole) = (small(), FakeFolder::default());
    assert_eq!(stream_whole(&mut open(&whole), &all), Ok(true));
    let (truth, mut refused) = (crate::blob(1, all.manifest.layout().length()), 0);
    // Its start, and two batches of 100 and 48 pieces of a kibibyte.
    let pieces_end = 220 + all.manifest.as_bytes().len() + 2 * 4 + 148 * (3 + 1024);
    for at in (0..whole.read(NAME, 1 << 20).unwrap().len()).step_by(1999) {
        for is_cut in [true, false] {
            let folder = whole.snapshot(0);
            folder.damage(NAME, |bytes| match is_cut {
                true => bytes.truncate(at),
                false => bytes[at..].iter_mut().take(20_000).for_each(|byte| *byte ^= 1),
            });
            let read = CustodyStore::read_blob(&folder, *all.manifest.context());
            let lacks_pieces = is_cut && at < pieces_end;
            assert!(read.iter().all(|(_, bytes)| !lacks_pieces && *bytes == truth), "at {at}");
            assert_eq!(load(&mut open(&folder), &all).is_ok(), read.is_ok(), "at {at}");
            refused += usize::from(!is_cut && read.is_err());
        }
    }
    assert!(refused > 0);
}

#[test]
fn one_failed_read_does_not_make_a_sound_log_damaged() {
    let (all, folder) = (small(), FakeFolder::default());
    let mut store = open(&folder);
    assert_eq!(stream_whole(&mut store, &all), Ok(true));
    folder.fail_next_read();
    assert_ne!(load(&mut store, &all).err(), Some(DiskError::Damaged));
}
