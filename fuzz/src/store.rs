//! The store's files: however they are damaged, nothing is read back that was not written.

use std::collections::BTreeSet;
use std::sync::Arc;

use larkspur_grid::Axis;
use larkspur_protocol::{Custody, DiskRequest};
use larkspur_store::{CustodyStore, FakeFolder, Folder, Pool, Store, evidence};
use larkspur_wire::{Band, Evidence, Offence};

use crate::fixture::honest;
use crate::tape::Tape;
use crate::wire::some_verdict;

fn open(folder: &FakeFolder) -> Store {
    Store::open(Arc::new(folder.clone())).expect("nobody else has the folder")
}

/// A log that is damaged, has anything appended, and is then used.
pub fn verdict_log(input: &[u8]) {
    let (mut tape, folder) = (Tape(input), FakeFolder::new(&Pool::default()));
    let mut store = open(&folder);
    (0..4).for_each(|slot| _ = store.verdicts.record(some_verdict(slot)).unwrap());
    drop(store);
    let next = some_verdict(tape.byte().into());
    folder.damage("verdicts", |bytes| *bytes = [&tape.damage(bytes), tape.0].concat());

    let mut store = open(&folder);
    let stands = store.verdicts.record(next.clone());
    let all = store.verdicts.all().unwrap();
    let slots = BTreeSet::from_iter(all.iter().map(|synced| synced.verdict().slot));
    assert_eq!(slots.len(), all.len(), "a slot has two verdicts");
    assert!(stands.is_err() || all.contains(&stands.unwrap()));
    drop(store);
    assert_eq!(open(&folder).verdicts.all().unwrap(), all);
    // The checksum is not secret, so only the bytes that were written are held to be unforgeable.
    if tape.is_empty() {
        all.iter().for_each(|it| assert_eq!(*it.verdict(), some_verdict(it.verdict().slot)));
    }
}

/// A band's file and an evidence file, damaged, in a folder with a stray name.
pub fn custody_files(input: &[u8]) {
    let (mut tape, folder, fixtures) = (Tape(input), FakeFolder::new(&Pool::default()), honest());
    let axis = if tape.byte() % 2 == 0 { Axis::Row } else { Axis::Column };
    let lines = Band::new(fixtures.grid.manifest().context(), axis, 1)
        .lines()
        .map(|id| Arc::new(fixtures.grid.line(id)))
        .collect();
    let (header, manifest) = (fixtures.header, fixtures.grid.manifest().clone());
    let mut store = open(&folder);
    store.execute(DiskRequest::SaveCustody(Custody { header, manifest, lines }));
    store.execute(DiskRequest::SaveEvidence {
        slot: 0,
        evidence: Evidence::TwoHeaders([header; 2]).into(),
    });
    for name in folder.list().unwrap().iter().filter(|name| name.starts_with('0')) {
        folder.damage(name, |bytes| *bytes = tape.damage(bytes));
    }

    _ = evidence::load(&folder, 0, Offence::Equivocation);
    if let Ok(custody) = CustodyStore::load(&folder, *fixtures.grid.manifest().context(), axis) {
        assert_eq!(custody.header.commitment, header.commitment);
        custody.lines.iter().for_each(|line| assert!(**line == fixtures.grid.line(line.id())));
    }
    _ = folder.create(&String::from_utf8_lossy(tape.0));
    store.execute(DiskRequest::ExpireCustody { before: 1, spared: 0 });
}

pub fn undamaged() -> Vec<Vec<u8>> {
    vec![vec![0], vec![1], vec![5], [&[0; 3], &b"0000000007.rows"[..]].concat()]
}
