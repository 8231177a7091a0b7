//! Giving freed memory back to the system.
//!
//! glibc returns only the top of its heap, and a few small things that last an hour pin that. Left
//! alone, a process keeps the memory of the worst slot that it has ever had, and creeps upwards.

use std::sync::Once;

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
/// It does nothing after [`reuse_short_blocks`].
pub fn map_long_blocks() {
    tune(None, 128 << 10, 128 << 10);
}

/// The same for a process that is only a gateway, before it starts its threads.
///
/// Segments, and batches of up to op-node's 1 MB, then use freed memory again, which saves two thirds of a sync's
/// page faults. Few arenas keep that memory small. A validator's threads should not have to share them.
pub fn reuse_short_blocks() {
    tune(Some(4), 1200 << 10, 2 << 20);
}

/// Sets glibc's limit on arenas and its two thresholds in bytes, unless that has been done.
#[cfg_attr(not(target_env = "gnu"), expect(unused_variables, reason = "only glibc needs them"))]
fn tune(arenas: Option<i32>, map_from: i32, trim_from: i32) {
    static TUNED: Once = Once::new();
    TUNED.call_once(|| {
        #[cfg(target_env = "gnu")]
        #[expect(unsafe_code, reason = "the call has no safe wrapper")]
        // SAFETY: it takes no pointer, and changes only where later blocks come from.
        unsafe {
            if let Some(arenas) = arenas {
                libc::mallopt(libc::M_ARENA_MAX, arenas);
            }
            libc::mallopt(libc::M_MMAP_THRESHOLD, map_from);
            libc::mallopt(libc::M_TRIM_THRESHOLD, trim_from);
        }
    });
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
