//! Evidence is reported only once it is durable, and outlasts a disk that fails for a while.

use std::sync::Arc;

use larkspur_protocol::{DiskError, DiskRequest};
use larkspur_store::{FakeFolder, Fault, Store, evidence};
use larkspur_wire::{Evidence, Header, Offence};

use crate::open;
use crate::verdicts::{no, record_by};

fn save(store: &mut Store) {
    let headers = [1, 2].map(|byte| Header::from_bytes(&[byte; Header::BYTES]));
    let request =
        DiskRequest::SaveEvidence { slot: 1, evidence: Arc::new(Evidence::TwoHeaders(headers)) };
    assert!(request.is_for_verdicts(), "it goes ahead of its verdict, in the same queue");
    store.execute(request);
}

fn survives_a_power_cut(folder: &FakeFolder) -> bool {
    (0..8).all(|seed| evidence::load(&folder.snapshot(seed), 1, Offence::Equivocation).is_ok())
}

#[test]
fn a_failed_write_of_evidence_is_repeated_and_nothing_is_reported_meanwhile() {
    for steps in 0..8 {
        let folder = FakeFolder::default();
        let mut store = open(&folder);
        folder.fail_after(steps);
        save(&mut store);
        let at_once = store.verdicts.take_saved_evidence().len();
        assert!(at_once == 0 || survives_a_power_cut(&folder), "{steps}");
        assert_eq!(store.health.trouble().is_some(), at_once == 0);

        folder.set_fault(None);
        store.execute(DiskRequest::PrepareVerdict);
        assert_eq!(at_once + store.verdicts.take_saved_evidence().len(), 1);
        assert!(survives_a_power_cut(&folder) && store.health.trouble().is_none(), "{steps}");
    }
}

#[test]
fn unsaved_evidence_is_written_before_its_verdict_and_at_a_stop() {
    for stops in [false, true] {
        let folder = FakeFolder::default();
        let mut store = open(&folder);
        folder.set_fault(Some(Fault::Full));
        save(&mut store);
        assert_eq!(store.health.trouble(), Some(DiskError::Full));
        folder.set_fault(None);
        if stops {
            drop(store);
        } else {
            record_by((&mut store, &folder), no(1), 9).unwrap();
        }
        assert!(survives_a_power_cut(&folder));
    }
}
