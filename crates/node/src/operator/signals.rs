//! Signals, from the first moment of a process: SIGINT and SIGTERM stop it, and SIGHUP reloads.
//!
//! Left to the kernel, a signal during the start would give another status than 0, and would be
//! lost on a container's process 1. SIGHUP and the user's signals, which tools that rotate logs send,
//! would end the process without a word.

use std::io;

use larkspur_runtime::tasks;
use parking_lot::Mutex;
use tokio::signal::unix::{SignalKind, signal};

use super::reload;

/// What stops the process in good order, once it has something to finish.
static STOP: Mutex<Option<Box<dyn FnOnce() + Send>>> = Mutex::new(None);

/// Listens from now on. The first signal to stop ends the process, unless [`stop_by`] has been called.
pub(super) fn listen() -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let entered = runtime.enter();
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    // A signal's handler outlives its stream, so these are ignored from now on.
    drop((signal(SignalKind::user_defined1())?, signal(SignalKind::user_defined2())?));
    // A reload reads files, so it has a thread of its own: a hung disk must not hold up a stop.
    tasks::spawn(async move {
        while hangup.recv().await.is_some() {
            _ = tokio::task::spawn_blocking(reload::run).await;
        }
    });
    drop(entered);
    let wait = move || {
        runtime.block_on(async {
            tokio::select! { _ = interrupt.recv() => (), _ = terminate.recv() => () }
        });
        let stop = STOP.lock().take();
        match stop {
            Some(stop) => stop(),
            None => std::process::exit(0),
        }
    };
    tasks::spawn_thread("signals", wait).map(drop)
}

/// Has the first signal to stop call `stop`.
pub(super) fn stop_by(stop: impl FnOnce() + Send + 'static) {
    *STOP.lock() = Some(Box::new(stop));
}
