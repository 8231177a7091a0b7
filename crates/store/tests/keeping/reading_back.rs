//! After a start, no blob is confirmed until it has been read back.

use larkspur_protocol::{EventKind, Input};
use larkspur_store::{Fault, Folder};
use larkspur_wire::Header;

use crate::holder::{BLOB, HOLDER, net_with_a_holder, without_the_holder};
use crate::net::TestNet;

#[expect(clippy::ptr_arg, reason = "it is passed to `FakeFolder::damage`")]
fn beyond_repair(bytes: &mut Vec<u8>) {
    bytes[12_000..22_000].iter_mut().for_each(|byte| *byte ^= 1);
}

/// Restarts the holder, asks it about slot 0 at once, and says whether it confirms that by `seconds`.
fn is_confirmed_after_a_restart(net: &mut TestNet, seconds: u64) -> bool {
    net.hosts[HOLDER].events.clear();
    net.restart(HOLDER, 0);
    net.give(HOLDER, Input::Confirm { slot: 0 });
    net.run_until(seconds);
    net.hosts[HOLDER].events.iter().any(|event| matches!(event.kind, EventKind::Confirmed(_)))
}

#[test]
fn a_sound_blob_is_confirmed_within_a_second_of_a_restart_with_no_peer() {
    let (mut net, _) = net_with_a_holder();
    net.tamper = without_the_holder();
    assert!(is_confirmed_after_a_restart(&mut net, 31));
}

#[test]
fn a_restart_does_not_confirm_a_blob_that_was_found_damaged_on_a_full_disk() {
    let (mut net, _) = net_with_a_holder();
    net.tamper = without_the_holder();
    net.hosts[HOLDER].folder.damage(BLOB, beyond_repair);
    net.hosts[HOLDER].folder.set_fault(Some(Fault::Full));
    net.run_until(78);
    let said = &net.hosts[HOLDER].events;
    assert!(said.iter().any(|event| matches!(event.kind, EventKind::Unconfirmed)), "{said:?}");
    net.hosts[HOLDER].folder.set_fault(None);
    assert!(!is_confirmed_after_a_restart(&mut net, 150));
}

#[test]
fn a_restart_does_not_confirm_a_blob_whose_signatures_are_both_damaged() {
    let (mut net, _) = net_with_a_holder();
    net.tamper = without_the_holder();
    net.hosts[HOLDER].folder.damage(BLOB, |bytes| {
        let header = bytes[72..72 + Header::BYTES].to_vec();
        let spare = bytes.windows(Header::BYTES).rposition(|window| window == header).unwrap();
        [72, spare].into_iter().for_each(|at| bytes[at + Header::BYTES - 10] ^= 1);
        // The trailer would repair both.
        bytes.truncate(spare + (spare - 72 - 32 - 10 * 4098) - 4);
    });
    assert!(!is_confirmed_after_a_restart(&mut net, 150));
}

#[test]
fn a_restart_does_not_confirm_a_blob_of_which_only_the_label_can_be_read() {
    let (mut net, _) = net_with_a_holder();
    net.tamper = without_the_holder();
    net.hosts[HOLDER].folder.spoil_sectors(BLOB, 4096..usize::MAX);
    assert!(!is_confirmed_after_a_restart(&mut net, 150));
}

#[test]
fn a_damaged_blob_is_kept_and_is_confirmed_once_it_is_whole_again() {
    for is_fetched_again in [false, true] {
        let (mut net, _) = net_with_a_holder();
        net.tamper = without_the_holder();
        net.hosts[HOLDER].folder.damage(BLOB, beyond_repair);
        assert!(!is_confirmed_after_a_restart(&mut net, 78));
        if is_fetched_again {
            net.tamper = Box::new(|_, _, bytes| Some(bytes));
        } else {
            net.hosts[HOLDER].folder.damage(BLOB, beyond_repair);
        }
        assert!(is_confirmed_after_a_restart(&mut net, 100));
    }
}

/// The version before this one left such a mark, also beside a blob that has since become readable.
#[test]
fn a_blob_beside_an_earlier_versions_mark_of_damage_goes_by_its_bytes() {
    let (mut net, _) = net_with_a_holder();
    net.tamper = without_the_holder();
    net.hosts[HOLDER].folder.create("0000000000.damaged").unwrap();
    net.hosts[HOLDER].folder.sync().unwrap();
    assert!(is_confirmed_after_a_restart(&mut net, 31));
}
