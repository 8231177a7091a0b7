//! The packets that one thread has sent, by the window of time in which they arrive.
//!
//! Millions are in flight, so a packet has left every cache by the time that it arrives. Those of one
//! window therefore lie side by side, and so do their payloads: they are written and read in order,
//! and freed together.

use std::collections::BTreeMap;

use bytes::BytesMut;

use super::packet::Packet;
use crate::link::PACKET_BYTES_MAX;

/// How much memory is taken at once for payloads. It lives as long as any of them.
const BLOCK_BYTES: usize = 32 << 10;

#[derive(Debug, Default)]
pub(super) struct Calendar(BTreeMap<u64, Window>);

#[derive(Debug, Default)]
struct Window {
    packets: Vec<Packet>,
    /// What is left of the latest block.
    room: BytesMut,
}

impl Calendar {
    /// Adds a packet that arrives in the window with this `number`, and gives it its `payload`.
    pub(super) fn add(&mut self, number: u64, mut packet: Packet, payload: &[u8]) {
        let Window { packets, room } = self.0.entry(number).or_default();
        if room.capacity() < payload.len() {
            *room = BytesMut::with_capacity(BLOCK_BYTES);
        }
        room.extend_from_slice(payload);
        packet.bytes = room.split().freeze();
        // The memory for the next packets is fetched meanwhile.
        prefetch(room.as_ptr().wrapping_add(PACKET_BYTES_MAX - payload.len()), payload.len());
        packets.push(packet);
        prefetch(packets.as_ptr_range().end.cast(), size_of::<Packet>());
    }

    /// The number of the first window that has packets.
    pub(super) fn first(&self) -> Option<u64> {
        self.0.keys().next().copied()
    }

    /// Takes the packets of the window with this `number`.
    pub(super) fn take(&mut self, number: u64) -> Option<Vec<Packet>> {
        self.0.remove(&number).map(|window| window.packets)
    }

    /// Drops the packets for the hosts at these `places`, which are in ascending order.
    pub(super) fn forget(&mut self, places: &[u32]) {
        for window in self.0.values_mut() {
            window.packets.retain(|packet| places.binary_search(&packet.place).is_err());
        }
    }
}

/// [`prefetch`] for one `value`, without what it points to.
pub(super) fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Asks the processor to bring `len` bytes from `start` on into its cache, without waiting for them.
#[allow(unsafe_code, unused_variables)]
pub(super) fn prefetch(start: *const u8, len: usize) {
    #[cfg(target_arch = "x86_64")]
    for line in 0..=len.div_ceil(64) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: every x86-64 processor has the instruction, which takes any address and reads nothing.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(start.wrapping_add(64 * line).cast()) }
    }
}
