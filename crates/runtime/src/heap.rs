//! Giving freed memory back to the system.
//!
//! glibc returns only the top of its heap, and a few small things that last an hour pin that. Left
//! alone, a process keeps the memory of the worst slot that it has ever had, and creeps upwards.

use larkspur_protocol::DiskRequest;

/// Slots between trims: five minutes. The slot after one has to fault its memory in again.
const TRIM_EVERY_SLOTS: u64 = 25;

/// Trims the heap if `request` marks the announcement of a slot before which that is due.
pub(super) fn trim_now_and_then(request: &DiskRequest) {
    // Nodes that share a machine do not all pay in the same slot.
    let turn = u64::from(std::process::id()) % TRIM_EVERY_SLOTS;
    if matches!(request, DiskRequest::PrepareCustody { slot } if slot % TRIM_EVERY_SLOTS == turn) {
        trim();
    }
}

/// Has every block of 128 KiB or more go back to the system when it is freed, from now on.
///
/// A gateway needs that. Its payloads pass through hundreds of threads, and glibc would otherwise raise
/// the threshold to 32 MiB and keep twice that in each thread's arena, where no trim reaches it.
pub fn map_long_blocks() {
    #[cfg(target_env = "gnu")]
    #[expect(unsafe_code, reason = "the call has no safe wrapper")]
    // SAFETY: it takes no pointer, and changes only where later blocks come from.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 128 << 10);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 128 << 10);
    }
}

/// Gives back the free pages of every arena.
#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "the call has no safe wrapper")]
pub fn trim() {
    // SAFETY: it takes no pointer, and locks each arena as any allocation does.
    unsafe { libc::malloc_trim(0) };
}

#[cfg(not(target_env = "gnu"))]
pub fn trim() {}
