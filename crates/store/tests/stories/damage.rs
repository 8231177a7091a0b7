//! Every region of a held blob is covered, in each of its forms: a log of pieces, a file of columns, and the
//! band of a small network. No other file is there to help.

use std::ops::Range;
use std::sync::Arc;

use larkspur_grid::{Axis, Context, Grid, LineId, Side, rebuild_blob};
use larkspur_protocol::{Custody, DiskReply, DiskRequest};
use larkspur_store::{CustodyStore, FakeFolder, Fault, Folder};
use larkspur_wire::{Band, Header, SecretKey};
use rayon::prelude::*;

use crate::drafts::{columns, reads_back, write};
use crate::piece_logs::{NAME, small, stream_whole};
use crate::{blob, open};

const BAND: &str = "0000000001.columns";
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
    every_column(32, bands, 3000)
}

pub fn every_column(side: u16, bands: u16, length: usize) -> Custody {
    let (indexes, side) = (0..side, Side::new(side.into()).unwrap());
    let context = Context { bands, ..Context::square([1; 32], 1, [2; 32], side) };
    let grid = Grid::commit(context, &blob(1, length)).unwrap();
    let manifest = grid.manifest().clone();
    let header = Header::sign(&SecretKey::from_seed(&[3; 32]), &context, *manifest.commitment());
    let column = |index| Arc::new(grid.line(LineId::new(Axis::Column, index)));
    Custody { header, manifest, lines: indexes.map(column).collect() }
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
    // Parity would repair it, so this is a file without.
    folder.damage(BAND, |bytes| bytes.truncate(start_bytes(&all) - 68 + 16 * RECORD));
    folder.damage(BAND, |bytes| bytes[start_bytes(&all) - 68 + 10 * RECORD] ^= 1);
    let read = CustodyStore::load(&folder, *all.manifest.context(), Axis::Column).unwrap();
    assert!(read.lines.iter().map(|line| line.id().index()).eq((0..10).chain(11..16)));
}

#[test]
fn a_blob_survives_an_altered_byte_in_each_of_three_columns() {
    let all = small();
    let [_, folder] = both_forms(&all);
    let places = [0, 1, 2].map(|column| start_bytes(&all) + column * (2 + 16 * 512) + 100);
    folder.damage(NAME, |bytes| places.into_iter().for_each(|at| bytes[at] ^= 1));
    assert!(survives(&folder, &all), "the blob is lost");
}

/// The place of a tall blob's columns follows from its header, so that is sought in the spare copy.
#[test]
fn a_tall_blob_survives_a_burst_over_its_header_and_a_lower_limit() {
    let (all, whole) = (every_column(32, 4, 700_000), FakeFolder::default());
    assert!(all.manifest.layout().length() > all.manifest.context().capacity);
    assert_eq!(write(&mut open(&whole), &all, 12..28), Ok(true));
    assert!(survives(&whole, &all));
    for burst in [74..75, 70..12 * SECTOR] {
        assert!(survives(&altered(&whole, burst.clone(), 0x12), &all), "{burst:?}");
    }
}

/// A folder in which `band` has been saved as in a live slot.
fn saved(band: &Custody) -> FakeFolder {
    let folder = FakeFolder::default();
    let mut store = open(&folder);
    store.execute(DiskRequest::PrepareCustody { slot: 1 });
    store.execute(DiskRequest::SaveCustody(band.clone()));
    folder
}

/// Whether the store reads all of `band` after this `damage` to a copy of `whole`, and durably repairs the file.
fn band_survives(whole: &FakeFolder, band: &Custody, damage: impl FnOnce(&FakeFolder)) -> bool {
    let folder = whole.snapshot(0);
    damage(&folder);
    let load = DiskRequest::ScrubCustody(*band.manifest.context(), Axis::Column);
    let Some(DiskReply::CustodyLoaded { result: Ok(read), .. }) = open(&folder).execute(load)
    else {
        return false;
    };
    folder.lose_power(0);
    (read.header, &read.lines) == (band.header, &band.lines)
        && folder.read(BAND, usize::MAX).ok() == whole.read(BAND, usize::MAX).ok()
}

#[test]
fn a_band_that_is_the_blob_survives_a_byte_or_a_sector_anywhere() {
    // The only band, either of two, and both, as a rich validator keeps them.
    let duties = [(1, 0..16), (2, 0..8), (2, 8..16), (2, 0..16)];
    duties.into_par_iter().for_each(|(bands, kept)| {
        for blob_bytes in [1, 30_000, 70_000] {
            let all = every_column(16, bands, blob_bytes);
            let band = Custody { lines: all.lines[kept.clone()].into(), ..all };
            let whole = saved(&band);
            let end = whole.length(BAND).unwrap();
            let places = (0..200).chain((200..end).step_by(97)).chain(end - 200..end);
            let sectors = (0..=end - SECTOR).step_by(700).map(|at| at..at + SECTOR);
            for range in places.map(|at| at..at + 1).chain(sectors) {
                let alter = |bytes: &mut Vec<u8>| range.clone().for_each(|at| bytes[at] ^= 0x12);
                let survives = band_survives(&whole, &band, |folder| folder.damage(BAND, alter));
                assert!(survives, "columns {kept:?} of {blob_bytes} bytes, altered at {range:?}");
            }
            for at in (0..end).step_by(SECTOR) {
                let spoil = |folder: &FakeFolder| folder.spoil_sectors(BAND, at..at + SECTOR);
                assert!(band_survives(&whole, &band, spoil), "columns {kept:?}, sector at {at}");
            }
        }
    });
}

#[test]
fn a_large_blob_survives_eight_damaged_sectors_in_each_mebibyte() {
    let scatter = |bytes: &mut Vec<u8>| (0..16).for_each(|n| bytes[n * 32 * SECTOR + 100] ^= 1);
    let burst = 40 * SECTOR..48 * SECTOR;
    let band = every_column(128, 1, 2 << 20);
    let whole = saved(&band);
    assert!(band_survives(&whole, &band, |folder| folder.damage(BAND, scatter)));
    assert!(band_survives(&whole, &band, |folder| folder.spoil_sectors(BAND, burst)));

    let (all, folder) = (columns(Side::new(128).unwrap(), 1, 1), FakeFolder::default());
    assert_eq!(write(&mut open(&folder), &all, 30..94), Ok(true));
    folder.damage(NAME, scatter);
    assert!(survives(&folder, &all));
}

#[test]
fn a_blob_survives_any_two_altered_sectors() {
    let all = small();
    for (form, whole) in both_forms(&all).iter().enumerate() {
        let end = length(whole);
        let sector = |number: usize| number * SECTOR..end.min((number + 1) * SECTOR);
        (0..end.div_ceil(SECTOR)).into_par_iter().for_each(|second| {
            for first in 0..second {
                let folder = altered(&altered(whole, sector(first), 1), sector(second), 1);
                assert!(survives(&folder, &all), "form {form}, sectors {first} and {second}");
            }
        });
    }
}
