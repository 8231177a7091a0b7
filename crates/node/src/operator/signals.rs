//! SIGINT and SIGTERM, from the first moment of a process.
//!
//! Left to the kernel, a signal during the start would give another status than 0, and would be
//! lost on a container's process 1.

use std::io;
use std::sync::{Mutex, PoisonError};

use tokio::signal::unix::{SignalKind, signal};

/// What stops the process in good order, once it has something to finish.
static STOP: Mutex<Option<Box<dyn FnOnce() + Send>>> = Mutex::new(None);

/// Listens from now on. The first signal ends the process, unless [`stop_by`] has been called.
pub(super) fn listen() -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let entered = runtime.enter();
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    drop(entered);
    let wait = move || {
        runtime.block_on(async {
            tokio::select! { _ = interrupt.recv() => (), _ = terminate.recv() => () }
        });
        match STOP.lock().unwrap_or_else(PoisonError::into_inner).take() {
            Some(stop) => stop(),
            None => std::process::exit(0),
        }
    };
    crate::tasks::spawn_thread("signals", wait).map(drop)
}

/// Has the first signal call `stop`.
pub(super) fn stop_by(stop: impl FnOnce() + Send + 'static) {
    *STOP.lock().unwrap_or_else(PoisonError::into_inner) = Some(Box::new(stop));
}
