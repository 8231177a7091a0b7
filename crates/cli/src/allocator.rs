//! Two allocators in one program.
//!
//! A node wants little memory, which the system's allocator gives it. The simulator passes millions
//! of packets a second from thread to thread, and mimalloc does that in a third less time. The
//! choice is made at the first allocation, from the subcommand, and never changes.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::LazyLock;

use mimalloc::MiMalloc;
use rustix::fs::{Mode, OFlags};

#[global_allocator]
static ALLOCATOR: BySubcommand = BySubcommand;

static IS_SIMULATOR: LazyLock<bool> = LazyLock::new(|| is_simulator().unwrap_or(false));

struct BySubcommand;

/// It must not allocate, which rules out [`std::env::args`].
fn is_simulator() -> rustix::io::Result<bool> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC;
    let file = rustix::fs::open(c"/proc/self/cmdline", flags, Mode::empty())?;
    let mut line = [0; 1024];
    let length = rustix::io::read(file, &mut line)?;
    Ok(matches!(line[..length].split(|&byte| byte == 0).nth(1), Some(b"sim" | b"swarm")))
}

fn chosen() -> &'static dyn GlobalAlloc {
    if *IS_SIMULATOR { &MiMalloc } else { &System }
}

// SAFETY: every call goes, unchanged, to the same sound allocator.
unsafe impl GlobalAlloc for BySubcommand {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { chosen().alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { chosen().alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above, and the block came from the same allocator.
        unsafe { chosen().realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { chosen().dealloc(block, layout) }
    }
}
