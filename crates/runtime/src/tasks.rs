//! The only ways to start a task or a thread, so that none can die unnoticed.
//!
//! A process that has lost one of its standing tasks is of no use, and may look healthy. So a panic
//! in one ends the process, and its supervisor starts it again. That is as safe as a power cut.
//!
//! What a stranger's request or answer sets off must not have that power, or whoever found a panic
//! could end the process at will. It runs as an [`errand`], or in its listener's `JoinSet`.

#![allow(clippy::disallowed_methods, reason = "these are the wrappers that the rule points to")]

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::{io, process, thread};

use tokio::runtime::{Builder, Runtime};
use tokio::task::{JoinHandle, JoinSet};

/// The status with which a panic of the main thread ends a process.
const PANICKED: i32 = 101;

/// The threads that run a process's tasks: so many `workers`, or else one for each core.
///
/// They are never shut down, and end with the process. A shutdown cancels blocking work, which a task
/// that waits for it would take for a panic.
pub fn runtime(workers: Option<usize>) -> io::Result<&'static Runtime> {
    let mut builder = Builder::new_multi_thread();
    workers.into_iter().for_each(|count| _ = builder.worker_threads(count));
    Ok(Box::leak(builder.enable_all().build()?.into()))
}

/// Starts a task that the process needs. If it panics, the process ends.
pub fn spawn<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    tokio::spawn(needed(task))
}

/// The same for a task that ends with `set`, which forgets those that have ended.
pub fn spawn_in(set: &mut JoinSet<()>, task: impl Future<Output = ()> + Send + 'static) {
    while set.try_join_next().is_some() {}
    set.spawn(needed(task));
}

async fn needed<T>(task: impl Future<Output = T>) -> T {
    let mut task = pin!(task);
    poll_fn(|context| or_exit(|| task.as_mut().poll(context))).await
}

/// Starts a thread that the process needs. If it panics, the process ends.
pub fn spawn_thread(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name(name.into()).spawn(|| or_exit(work)).map(drop)
}

/// Starts a task that does one thing and ends. A panic costs only that thing.
pub fn errand<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    tokio::spawn(task)
}

fn or_exit<T>(work: impl FnOnce() -> T) -> T {
    // The panic's message has been printed by now.
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| process::exit(PANICKED))
}

#[cfg(test)]
mod tests {
    use std::env;

    use super::*;

    #[tokio::test]
    async fn a_panic_in_a_set_ends_the_process() {
        const IS_CHILD: &str = "LARKSPUR_TEST_PANICS";
        if env::var_os(IS_CHILD).is_some() {
            let mut set = JoinSet::new();
            spawn_in(&mut set, async { panic!("on purpose") });
            set.join_next().await;
            return;
        }
        let mut child = process::Command::new(env::current_exe().unwrap());
        let ended = child.arg("a_panic_in_a_set_ends_the_process").env(IS_CHILD, "1").output();
        assert_eq!(ended.unwrap().status.code(), Some(PANICKED));
    }
}
