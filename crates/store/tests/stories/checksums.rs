//! Comparing files with their checksums, in place of loading them.

use std::sync::Arc;

use larkspur_grid::Axis;
use larkspur_protocol::{Custody, DiskReply, DiskRequest, SlotFile};
use larkspur_store::{FakeFolder, Folder, RealFolder, Store};

use crate::damage::every_column;
use crate::drafts::write;
use crate::open;
use crate::piece_logs::{NAME as BLOB, small};

const BAND: &str = "0000000001.columns";
const COLUMNS: SlotFile = SlotFile::Band(Axis::Column);

fn is_unchanged(store: &Store, file: SlotFile) -> bool {
    let reply = store.custody.checksums().execute(DiskRequest::CompareFile { slot: 1, file });
    matches!(reply, Some(DiskReply::FileCompared { is_unchanged: true, .. }))
}

/// The first of so many `bands`.
fn first_band(side: u16, bands: u16, blob_bytes: usize) -> Custody {
    let mut band = every_column(side, bands, blob_bytes);
    band.lines.truncate((side / bands).into());
    band
}

#[test]
fn any_change_to_a_band_shows() {
    let changes: [fn(&FakeFolder); 6] = [
        |folder| folder.damage(BAND, |bytes| bytes[0] ^= 1),
        |folder| folder.damage(BAND, |bytes| *bytes.last_mut().unwrap() ^= 1),
        |folder| folder.damage(BAND, |bytes| _ = bytes.pop()),
        |folder| folder.damage(BAND, |bytes| bytes.push(0)),
        |folder| folder.spoil_sectors(BAND, 100..101),
        |folder| folder.remove(BAND).unwrap(),
    ];
    for (bands, change) in [1, 4].into_iter().flat_map(|bands| changes.map(|one| (bands, one))) {
        let folder = FakeFolder::default();
        let mut store = open(&folder);
        store.execute(DiskRequest::SaveCustody(first_band(16, bands, 30_000)));
        assert!(is_unchanged(&store, COLUMNS));
        change(&folder);
        assert!(!is_unchanged(&store, COLUMNS));
    }
}

#[test]
fn parts_and_inherited_files_are_loaded_first() {
    let (folder, mut band) = (FakeFolder::default(), first_band(16, 4, 30_000));
    let load = DiskRequest::ScrubCustody(*band.manifest.context(), Axis::Column);
    open(&folder).execute(DiskRequest::SaveCustody(band.clone()));
    let mut store = open(&folder);
    assert!(!is_unchanged(&store, COLUMNS));
    store.execute(load);
    assert!(is_unchanged(&store, COLUMNS));
    band.lines.pop();
    store.execute(DiskRequest::SaveCustody(band));
    assert!(!is_unchanged(&store, COLUMNS));
}

#[test]
fn a_blob_is_trusted_only_once_it_is_mended() {
    let (folder, all) = (FakeFolder::default(), small());
    let (mut store, context) = (open(&folder), *all.manifest.context());
    assert_eq!(write(&mut store, &all, 12..28), Ok(true));
    store.execute(DiskRequest::LoadBlob(context));
    assert!(is_unchanged(&store, SlotFile::Blob));
    folder.damage(BLOB, |bytes| bytes[5000] ^= 1);
    folder.set_fault(Some(larkspur_store::Fault::Full));
    store.execute(DiskRequest::LoadBlob(context));
    assert!(!is_unchanged(&store, SlotFile::Blob));
    folder.set_fault(None);
    (0..2).for_each(|_| _ = store.execute(DiskRequest::LoadBlob(context)));
    assert!(is_unchanged(&store, SlotFile::Blob));
}

#[test]
fn a_real_disk_is_compared_to_its_last_byte() {
    for band in [first_band(16, 4, 1), first_band(128, 2, 2 << 20)] {
        let directory = tempfile::tempdir().unwrap();
        let mut store = Store::open(Arc::new(RealFolder::open(directory.path()).unwrap())).unwrap();
        store.execute(DiskRequest::PrepareCustody { slot: 1 });
        store.execute(DiskRequest::SaveCustody(band));
        assert!(is_unchanged(&store, COLUMNS));
        let mut bytes = std::fs::read(directory.path().join(BAND)).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        std::fs::write(directory.path().join(BAND), bytes).unwrap();
        assert!(!is_unchanged(&store, COLUMNS));
    }
}
