//! Tall grids, from the builder to the disk and back, and after a change of the version.

use std::sync::Arc;

use larkspur_store::FakeFolder;
use larkspur_wire::{LATEST_VERSION, Share};

use crate::blob;
use crate::net::{NODES, TestNet};

/// Columns of two segments, the second of which is not full.
const CAPACITY: usize = 70 << 15;

/// A network that has the latest version from slot 1 on, with blobs of these `lengths`.
fn upgraded(colluders_max: u16, lengths: &[usize]) -> TestNet {
    let mut net = TestNet::on_chain(0, |chain| {
        chain.network.blob_bytes = Some(CAPACITY as u32);
        chain.network.colluders_max = Share::from_thousandths(colluders_max).unwrap();
    });
    net.change_validators(1, NODES);
    let set = Arc::unwrap_or_clone(net.chain.sets.pop().unwrap());
    net.chain.sets.push(Arc::new(set.with_version(LATEST_VERSION)));
    net.lengths = lengths.into();
    net
}

fn votes(net: &TestNet, slot: u64) -> usize {
    let votes = net.hosts.iter().flat_map(|host| &host.votes);
    votes.filter(|vote| vote.slot == slot && vote.available.is_some()).count()
}

#[test]
fn tall_blobs_are_kept_read_and_repaired() {
    for colluders_max in [340, 600] {
        let mut net = upgraded(colluders_max, &[32 << 10, CAPACITY, 100, 100_000]);
        net.run_until(48);
        for slot in 0..4 {
            assert_eq!(votes(&net, slot), NODES, "slot {slot}");
            assert!((0..NODES).all(|who| net.holds(who, slot)), "slot {slot}");
            let whole = blob(slot, net.lengths[slot as usize]);
            assert_eq!(net.read(slot, None, 0..usize::MAX).unwrap().bytes, whole);
            assert_eq!(net.read(slot, None, 50..90).unwrap().bytes, whole[50..90]);
        }
        net.hosts[0].folder = FakeFolder::default();
        net.restart(0, 0);
        net.run_until(180);
        assert!((0..4).all(|slot| net.holds(0, slot)));
    }
}

#[test]
fn a_blob_over_its_slots_capacity_is_not_published() {
    let mut net = upgraded(340, &[(32 << 10) + 1, CAPACITY + 1, 40_000]);
    net.run_until(36);
    assert_eq!([0, 1, 2].map(|slot| votes(&net, slot)), [0, 0, NODES]);
}
