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

/// Tunes the allocator of a process that has a gateway. It must come before that starts its threads.
///
/// Payloads pass through hundreds of threads, and glibc would keep up to 64 MiB in each thread's arena.
/// With this, few arenas reuse segments and batches of up to op-node's 1 MB, and longer blocks go back when they are freed.
pub fn reuse_short_blocks() {
    #[cfg(target_env = "gnu")]
    #[expect(unsafe_code, reason = "the call has no safe wrapper")]
    // SAFETY: it takes no pointer, and changes only where later blocks come from.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 4);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1200 << 10);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 << 20);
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
