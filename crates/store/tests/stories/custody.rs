//! What is saved comes back checked, or not at all.

use std::sync::Arc;

use larkspur_grid::{Axis, Context, Grid, LineId, Side};
use larkspur_protocol::tuning::archive::slots_kept;
use larkspur_protocol::{Custody, DiskError, DiskReply, DiskRequest};
use larkspur_store::{CustodyStore, FakeFolder, Fault, Folder, Pool, Store, evidence};
use larkspur_wire::{Band, Evidence, Header, Offence, RETENTION, SecretKey, Timing};

use crate::{blob, open};

const NAME: &str = "0000000001.columns";

fn band_of(side: Side, slot: u64, axis: Axis) -> Custody {
    let context =
        Context { bands: side.get() as u16 / 4, ..Context::square([1; 32], slot, [2; 32], side) };
    let grid = Grid::commit(context, &blob(slot, side.capacity_bytes())).unwrap();
    let manifest = grid.manifest().clone();
    let header = Header::sign(&SecretKey::from_seed(&[3; 32]), &context, *manifest.commitment());
    let lines = Band::new(&context, axis, 1).lines().map(|id| Arc::new(grid.line(id))).collect();
    Custody { header, manifest, lines }
}

fn columns(slot: u64) -> Custody {
    band_of(Side::MIN, slot, Axis::Column)
}

fn save(store: &mut Store, custody: &Custody) -> Result<(), DiskError> {
    match store.execute(DiskRequest::SaveCustody(custody.clone())) {
        Some(DiskReply::CustodySaved { result, .. }) => result,
        other => panic!("a save was answered with {other:?}"),
    }
}

/// Which lines come back, having checked that they are those of `saved`.
fn load(folder: &FakeFolder, saved: &Custody) -> Result<Vec<LineId>, DiskError> {
    let loaded = CustodyStore::load(folder, *saved.manifest.context(), Axis::Column)?;
    assert!(loaded.lines.iter().all(|line| saved.lines.contains(line)));
    Ok(loaded.lines.iter().map(|line| line.id()).collect())
}

fn ids(custody: &Custody) -> Vec<LineId> {
    custody.lines.iter().map(|line| line.id()).collect()
}

#[test]
fn the_columns_of_a_prepared_slot_take_one_sync() {
    let (folder, band) = (FakeFolder::default(), columns(1));
    let mut store = open(&folder);
    store.execute(DiskRequest::PrepareCustody { slot: 1 });
    assert_eq!(load(&folder, &band), Err(DiskError::Unwritten));
    folder.take_syncs();
    save(&mut store, &band).unwrap();
    assert_eq!(folder.take_syncs(), 1);
    folder.lose_power(0);
    assert_eq!(load(&folder, &band), Ok(ids(&band)));
}

#[test]
fn a_crash_at_any_step_loses_no_line_that_was_confirmed() {
    cov_mark::check!(part_of_a_band_is_saved);
    let band = columns(1);
    for (steps, seed) in (0..16).flat_map(|steps| (0..16).map(move |seed| (steps, seed))) {
        let folder = FakeFolder::default();
        let mut store = open(&folder);
        folder.fail_after(steps);
        store.execute(DiskRequest::PrepareCustody { slot: 1 });
        let parts = [2..3, 0..1, 0..band.lines.len()];
        let parts = parts.map(|part| Custody { lines: band.lines[part].to_vec(), ..band.clone() });
        let saved = parts.iter().filter(|part| save(&mut store, part).is_ok());
        let confirmed: Vec<LineId> = saved.flat_map(ids).collect();
        folder.lose_power(seed);
        let kept = load(&folder, &band).unwrap_or_default();
        assert!(confirmed.iter().all(|id| kept.contains(id)), "{steps} steps, seed {seed}");
    }
}

#[test]
fn bands_that_are_saved_one_by_one_are_all_kept() {
    let (folder, band) = (FakeFolder::default(), columns(1));
    let grid = Grid::commit(*band.manifest.context(), &[7; 1000]).unwrap();
    let header = Header { commitment: *grid.manifest().commitment(), ..band.header };
    let (mut store, mut all) =
        (open(&folder), Custody { header, manifest: grid.manifest().clone(), lines: Vec::new() });
    for band in Band::all(grid.manifest().context(), Axis::Column) {
        let lines: Vec<_> = band.lines().map(|id| grid.line(id).into()).collect();
        all.lines.extend(lines.clone());
        store.execute(DiskRequest::SaveSomeBands(Custody { lines, ..all.clone() }));
        assert_eq!(load(&folder, &all), Ok(ids(&all)));
    }
}

#[test]
fn lines_that_come_under_a_second_signature_are_added_to_those_of_the_first() {
    let (folder, band) = (FakeFolder::default(), columns(1));
    let (mut store, mut first, mut second) = (open(&folder), band.clone(), band.clone());
    second.lines = first.lines.split_off(1);
    second.header.signature.0[0] ^= 1;
    [first, second].iter().for_each(|part| save(&mut store, part).unwrap());
    assert_eq!(load(&folder, &band), Ok(ids(&band)));
}

#[test]
fn part_of_a_band_does_not_replace_lines_that_could_not_be_read() {
    let (folder, band) = (FakeFolder::default(), columns(1));
    let (mut store, mut first, mut second) = (open(&folder), band.clone(), band.clone());
    second.lines = first.lines.split_off(1);
    save(&mut store, &first).unwrap();
    folder.fail_next_read();
    assert!(save(&mut store, &second).is_err());
    assert_eq!(load(&folder, &band), Ok(ids(&first)));
}

#[test]
fn a_band_that_can_never_be_read_is_replaced_part_by_part_in_the_end() {
    let (folder, band) = (FakeFolder::default(), columns(1));
    let (mut store, mut first, mut second) = (open(&folder), band.clone(), band.clone());
    second.lines = first.lines.split_off(1);
    save(&mut store, &band).unwrap();
    for is_replaced in [false, false, true] {
        folder.fail_next_read();
        assert_eq!(save(&mut store, &first).is_ok(), is_replaced);
    }
    save(&mut store, &second).unwrap();
    assert_eq!(load(&folder, &band), Ok(ids(&band)));
}

#[test]
fn damage_anywhere_is_never_loaded_as_good() {
    cov_mark::check!(band_is_damaged);
    let (folder, band) = (FakeFolder::default(), columns(1));
    save(&mut open(&folder), &band).unwrap();
    for offset in (0..200).chain((200..folder.used_bytes()).step_by(37)) {
        let (flipped, cut) = (folder.snapshot(0), folder.snapshot(0));
        flipped.damage(NAME, |bytes| bytes[offset] ^= 1 << (offset % 8));
        match CustodyStore::load(&flipped, *band.manifest.context(), Axis::Column) {
            // The store does not know the builder's key. The archive does.
            Ok(loaded) => assert_ne!(loaded.header.signature, band.header.signature),
            Err(error) => assert_eq!(error, DiskError::Damaged),
        }
        cut.damage(NAME, |bytes| bytes.truncate(offset));
        assert_ne!(load(&cut, &band), Ok(ids(&band)));
    }
}

#[test]
fn another_slots_file_is_not_taken_for_this_ones() {
    let folder = FakeFolder::default();
    save(&mut open(&folder), &columns(2)).unwrap();
    folder.rename("0000000002.columns", NAME).unwrap();
    assert_eq!(load(&folder, &columns(1)), Err(DiskError::Damaged));
}

#[test]
fn a_full_disk_shows_in_the_health_until_there_is_room() {
    cov_mark::check!(failing_disk_is_probed);
    let folder = FakeFolder::default();
    let mut store = open(&folder);
    folder.set_fault(Some(Fault::Full));
    assert_eq!(save(&mut store, &columns(1)), Err(DiskError::Full));
    store.execute(DiskRequest::PrepareCustody { slot: 2 });
    assert_eq!(store.health.trouble(), Some(DiskError::Full));
    folder.set_fault(None);
    store.execute(DiskRequest::PrepareCustody { slot: 3 });
    assert_eq!(store.health.trouble(), None);
}

#[test]
fn evidence_outlives_custody() {
    let (folder, old, new) = (FakeFolder::default(), columns(1), columns(2));
    let mut store = open(&folder);
    [&old, &new].into_iter().for_each(|band| save(&mut store, band).unwrap());
    let proof = Arc::new(Evidence::TwoHeaders([old.header, new.header]));
    store.execute(DiskRequest::SaveEvidence { slot: 1, evidence: proof.clone() });
    store.execute(DiskRequest::ExpireCustody { before: 2, spared: 0 });
    assert_eq!(load(&folder, &old), Err(DiskError::Missing));
    assert_eq!(load(&folder, &new), Ok(ids(&new)));
    assert_eq!(evidence::load(&folder, 1, Offence::Equivocation), Ok(proof.to_bytes()));
    let as_ever = [old.header.to_bytes(), new.header.to_bytes()].concat();
    assert_eq!(folder.read("0000000001.evidence", 1000).unwrap(), as_ever);
}

#[test]
fn the_newest_slots_are_spared_whatever_the_node_says_and_a_full_disk_still_makes_room() {
    let (folder, bands) = (FakeFolder::default(), [columns(1), columns(2)]);
    let mut store = open(&folder);
    bands.iter().for_each(|band| save(&mut store, band).unwrap());
    let kept_after_expiry = |store: &mut Store| {
        store.execute(DiskRequest::ExpireCustody { before: 1000, spared: 2 });
        bands.each_ref().map(|band| load(&folder, band).is_ok())
    };
    assert_eq!(kept_after_expiry(&mut store), [true, true]);
    folder.set_fault(Some(Fault::Full));
    store.execute(DiskRequest::PrepareCustody { slot: 1000 });
    assert_eq!(kept_after_expiry(&mut store), [false, true]);
}

#[test]
fn an_hour_at_the_full_size_fits_400_mb() {
    let folder = FakeFolder::new(&Pool::spilling().unwrap());
    let mut store = open(&folder);
    let bands = [Axis::Row, Axis::Column].map(|axis| band_of(Side::FULL, 1, axis));
    bands.iter().for_each(|band| save(&mut store, band).unwrap());
    assert_eq!(load(&folder, &bands[1]), Ok(ids(&bands[1])));
    assert!(folder.used_bytes() * (slots_kept(Timing::DEFAULT, RETENTION) + 1) <= 400_000_000);
}
