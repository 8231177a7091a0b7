//! Every region of a held blob's file is covered, in both of its forms. No band file is there to help.

use std::ops::Range;
use std::sync::Arc;

use larkspur_grid::{Axis, Context, Grid, LineId, Side, rebuild_blob};
use larkspur_protocol::{Custody, DiskReply, DiskRequest};
use larkspur_store::{CustodyStore, FakeFolder, Fault, Folder};
use larkspur_wire::{Band, Header, SecretKey};
use rayon::prelude::*;

use crate::drafts::{reads_back, write};
use crate::piece_logs::{NAME, small, stream_whole};
use crate::{blob, open};

const SECTOR: usize = 4096;
/// The size of a column's record in [`mostly_empty`].
const RECORD: usize = 2 + 512;

/// A folder with the blob as a log of pieces, and one with it as columns.
fn both_forms(all: &Custody) -> [FakeFolder; 2] {
    let [log, columns] = [(); 2].map(|()| FakeFolder::default());
    assert_eq!(stream_whole(&mut open(&log), all), Ok(true));
    assert_eq!(write(&mut open(&columns), all, 12..28), Ok(true));
    [log, columns]
}

fn length(folder: &FakeFolder) -> usize {
    folder.read(NAME, usize::MAX).unwrap().len()
}

/// Where the first column or batch of pieces begins.
fn start_bytes(all: &Custody) -> usize {
    68 + 4 + Header::BYTES + all.manifest.as_bytes().len()
}

/// Whether both a signer and the store read the true blob, and the store the true signature.
fn survives(folder: &FakeFolder, all: &Custody) -> bool {
    let truth = rebuild_blob(&all.manifest, all.lines.iter().map(Arc::as_ref)).unwrap();
    CustodyStore::read_blob(folder, *all.manifest.context()) == Ok((all.header_id(), truth))
        && reads_back(&mut open(folder), all)
}

fn altered(whole: &FakeFolder, range: Range<usize>, bits: u8) -> FakeFolder {
    let folder = whole.snapshot(0);
    folder.damage(NAME, |bytes| bytes[range].iter_mut().for_each(|byte| *byte ^= bits));
    folder
}

#[test]
fn a_blob_survives_an_altered_byte_anywhere() {
    let all = small();
    for (form, whole) in both_forms(&all).iter().enumerate() {
        let (start, end) = (start_bytes(&all), length(whole));
        let places = [0..300, start..start + 320, end - 400..end].into_iter().flatten();
        let places: Vec<_> = places.chain((0..end).step_by(211)).collect();
        places.into_par_iter().for_each(|at| {
            assert!(survives(&altered(whole, at..at + 1, 0x12), &all), "form {form}, byte {at}");
        });
    }
}

#[test]
fn a_blob_survives_an_altered_or_unreadable_sector_anywhere() {
    let all = small();
    for (form, whole) in both_forms(&all).iter().enumerate() {
        for at in (0..=length(whole) - SECTOR).step_by(1500) {
            assert!(survives(&altered(whole, at..at + SECTOR, 1), &all), "form {form}, from {at}");
        }
        for at in (0..length(whole)).step_by(SECTOR) {
            let folder = whole.snapshot(0);
            folder.spoil_sectors(NAME, at..at + SECTOR);
            assert!(survives(&folder, &all), "form {form}, sector at {at}");
        }
    }
}

#[test]
fn a_log_without_parity_is_read_and_takes_a_damaged_manifest_from_a_band() {
    let all = small();
    let [folder, _] = both_forms(&all);
    folder.damage(NAME, |bytes| bytes.truncate(start_bytes(&all) + 2 * 4 + 148 * (3 + 1024)));
    assert!(survives(&folder.snapshot(0), &all));
    let band = Custody { lines: all.lines[..1].into(), ..all.clone() };
    open(&folder).execute(DiskRequest::SaveCustody(band));
    assert!(survives(&altered(&folder, 300..301, 1), &all));
}

/// Every column of a blob that leaves columns 6 to 15 empty. Those have equal roots.
fn mostly_empty(bands: u16) -> Custody {
    let side = Side::new(32).unwrap();
    let context = Context { chain: [1; 32], slot: 1, randomness: [2; 32], side, bands };
    let grid = Grid::commit(context, &blob(1, 3000)).unwrap();
    let manifest = grid.manifest().clone();
    let header = Header::sign(&SecretKey::from_seed(&[3; 32]), &context, *manifest.commitment());
    let column = |index| Arc::new(grid.line(LineId::new(Axis::Column, index)));
    Custody { header, manifest, lines: (0..32).map(column).collect() }
}

#[test]
fn a_blob_survives_any_other_number_on_an_empty_column() {
    let all = mostly_empty(4);
    let (context, number) = (*all.manifest.context(), start_bytes(&all) + 10 * RECORD);
    for bits in 1..32 {
        let folder = FakeFolder::default();
        let mut store = open(&folder);
        assert_eq!(write(&mut store, &all, (0..14).chain([20, 21])), Ok(true));
        let band = Band::new(&context, Axis::Column, 1);
        store.execute(DiskRequest::LoadHeldBand(context, band));
        folder.damage(NAME, |bytes| bytes[number] ^= bits);
        assert!(survives(&folder.snapshot(0), &all), "column {}", 10 ^ bits);

        folder.set_fault(Some(Fault::Full));
        let reply = store.execute(DiskRequest::LoadHeldBand(context, band));
        let Some(DiskReply::HeldBandLoaded { result: Ok(read), .. }) = reply else { panic!() };
        assert!(band.lines().all(|id| read.lines.iter().any(|line| line.id() == id)), "{read:?}");
    }
}

#[test]
fn a_band_with_another_number_on_an_empty_column_keeps_its_other_columns() {
    let (all, folder) = (mostly_empty(1), FakeFolder::default());
    open(&folder).execute(DiskRequest::SaveCustody(all.clone()));
    folder.damage("0000000001.columns", |bytes| bytes[start_bytes(&all) - 68 + 10 * RECORD] ^= 1);
    let read = CustodyStore::load(&folder, *all.manifest.context(), Axis::Column).unwrap();
    assert!(read.lines.iter().map(|line| line.id().index()).eq((0..10).chain(11..16)));
}

#[test]
#[ignore = "known bug custody-23: the blob is lost"]
fn a_blob_survives_an_altered_byte_in_each_of_three_columns() {
    let all = small();
    let [_, folder] = both_forms(&all);
    let places = [0, 1, 2].map(|column| start_bytes(&all) + column * (2 + 16 * 512) + 100);
    folder.damage(NAME, |bytes| places.into_iter().for_each(|at| bytes[at] ^= 1));
    assert!(survives(&folder, &all), "the blob is lost");
}
