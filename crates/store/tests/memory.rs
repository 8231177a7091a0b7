//! Once a node holds a full hour, neither its memory nor its disk grows.
//!
//! This is a program of its own, because it counts every allocation in its process.

#[expect(dead_code, reason = "this story needs little of the net")]
#[path = "stories/net.rs"]
mod net;

use std::alloc::System;

use larkspur_wire::SLOT;
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

use self::net::{NODES, TestNet};

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Two slots after the hour, each just after a trim of the verdict log.
const SLOTS: [u64; 2] = [384, 448];
/// A node that kept 32 bytes of each slot would reach this.
const GROWTH_BYTES_MAX: usize = 2048;

/// A node's share of the heap, which holds the fake disks too, and of those disks alone.
fn bytes_before(net: &mut TestNet, slot: u64) -> (usize, usize) {
    net.run_until(slot * SLOT.as_secs() - 1);
    net.hosts.iter_mut().for_each(|host| host.votes = Vec::new());
    let disks: usize = net.hosts.iter().map(|host| host.folder.used_bytes()).sum();
    let heap = HEAP.stats();
    ((heap.bytes_allocated - heap.bytes_deallocated) / NODES, disks / NODES)
}

#[test]
fn memory_and_disk_are_flat_after_the_first_hour() {
    let mut net = TestNet::new(SLOTS[1] as usize);
    let [(heap, disk), (later_heap, later_disk)] = SLOTS.map(|slot| bytes_before(&mut net, slot));
    assert!((0..NODES).all(|who| net.holds(who, SLOTS[1] - 1)), "the net was at work to the end");
    assert!(later_heap < heap + GROWTH_BYTES_MAX, "a node grew from {heap} to {later_heap} bytes");
    assert!(later_disk <= disk, "its disk grew from {disk} to {later_disk} bytes");
}
