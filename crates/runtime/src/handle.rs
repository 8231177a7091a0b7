//! How other threads reach a running machine: a bounded queue, and a [`Waker`] for the loop.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;

use larkspur_protocol::Input;
use larkspur_wire::Time;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::Errno;

/// The most commands that may wait for the loop. Beyond that, their senders wait.
const COMMANDS_MAX: usize = 64;
/// The longest sleep, and so the longest that a step of the clock goes unnoticed.
const SLEEP_MAX: Duration = Duration::from_secs(1);

type Call<M> = Box<dyn FnOnce(&mut M, Time) + Send>;

pub(super) enum Command<M: ?Sized> {
    Input(Input),
    Call(Call<M>),
    Stop,
}

/// The machine is no longer running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node has stopped")]
pub struct Stopped;

/// Gives a running machine an input, without naming the machine's type.
pub type InputSender = Arc<dyn Fn(Input) -> Result<(), Stopped> + Send + Sync>;

/// Reaches a running machine from any thread but its own.
pub struct Handle<M: ?Sized> {
    commands: SyncSender<Command<M>>,
    waker: Arc<Waker>,
}

impl<M: ?Sized> Clone for Handle<M> {
    fn clone(&self) -> Self {
        Self { commands: self.commands.clone(), waker: self.waker.clone() }
    }
}

impl<M: ?Sized> Handle<M> {
    /// Gives the machine an input.
    pub fn input(&self, input: Input) -> Result<(), Stopped> {
        self.send(Command::Input(input))
    }

    /// Has `call` run on the machine's thread, with its clock's reading. It must not block.
    pub fn call(&self, call: impl FnOnce(&mut M, Time) + Send + 'static) -> Result<(), Stopped> {
        self.send(Command::Call(Box::new(call)))
    }

    /// Runs `call` on the machine's thread, and waits for its result. `call` must not block.
    pub fn ask<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut M, Time) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let (answer, answered) = mpsc::sync_channel(1);
        self.call(move |machine, now| _ = answer.send(call(machine, now)))?;
        answered.recv().map_err(|_| Stopped)
    }

    /// Ends the loop, if it is still running.
    pub fn stop(&self) {
        _ = self.send(Command::Stop);
    }

    fn send(&self, command: Command<M>) -> Result<(), Stopped> {
        self.commands.send(command).map_err(|_| Stopped)?;
        self.waker.wake();
        Ok(())
    }
}

/// What an event loop sleeps on, so that a [`Handle`] can wake it.
#[derive(Debug)]
pub struct Waker(OwnedFd);

impl Waker {
    /// A waker with no wake-up pending.
    pub fn new() -> io::Result<Self> {
        Ok(Self(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    fn wake(&self) {
        // This fails only if a wake-up is pending already.
        _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }

    /// Sleeps until it is woken, `socket` can be read, or `timeout` or a second has passed.
    pub fn wait(&self, socket: Option<BorrowedFd>, timeout: Option<Duration>) -> io::Result<()> {
        let timeout = timeout.map_or(SLEEP_MAX, |timeout| timeout.min(SLEEP_MAX));
        let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
        let waker = self.0.as_fd();
        let mut watched =
            [waker, socket.unwrap_or(waker)].map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
        match poll(&mut watched[..1 + usize::from(socket.is_some())], Some(&timeout)) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        if !watched[0].revents().is_empty() {
            rustix::io::read(&self.0, &mut [0; 8])?;
        }
        Ok(())
    }
}

/// The event loop's end of the queue of commands.
pub(super) struct Inbox<M: ?Sized> {
    commands: Receiver<Command<M>>,
    handle: Handle<M>,
}

impl<M: ?Sized> Inbox<M> {
    pub(super) fn new() -> io::Result<Self> {
        let waker = Arc::new(Waker::new()?);
        let (sender, commands) = mpsc::sync_channel(COMMANDS_MAX);
        Ok(Self { commands, handle: Handle { commands: sender, waker } })
    }

    pub(super) fn handle(&self) -> Handle<M> {
        self.handle.clone()
    }

    pub(super) fn waker(&self) -> &Waker {
        &self.handle.waker
    }

    pub(super) fn commands(&self) -> impl Iterator<Item = Command<M>> {
        self.commands.try_iter()
    }
}
