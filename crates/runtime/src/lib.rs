//! The driver of a real [`Machine`]: one thread that owns it, and workers for all that may block.
//!
//! ```text
//!  Transport  <-- datagrams -->  event loop  -- requests -->  verdict disk, custody disk, pool
//!                                  |     ^                                  |
//!                            Observer   Handle  <-- answers ----------------+
//! ```
//!
//! Each turn of the loop takes in datagrams, runs the timers, sends, and sleeps. Invariants:
//! - However fast datagrams come, the machine gets to send every [`RECEIVE_TIME_MAX`].
//! - Just before its timers run, the machine has either emptied the socket or been told how long
//!   its latest datagram waited. So it never mistakes its own absence for its peers' silence.
//!
//! A fast uplink's transport has threads of its own, which seal and send what the loop gives them. While
//! a builder seeds, another reads the socket, and the loop gets only what it needs.
//!
//! The runtime does nothing with votes and events but show them to its [`Observer`].

mod agreement;
mod batching;
mod clock;
pub mod compute;
mod handle;
pub mod heap;
mod observer;
mod screener;
mod sealing;
mod senders;
mod socket;
mod spacing;
pub mod tasks;
#[cfg(test)]
mod tests;
mod transport;
pub mod watch;
mod workers;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::{DiskReply, Input, LogEnd, Machine, Output};
use larkspur_store::Sealer;
use larkspur_wire::{Foreseen, Time};

pub use self::agreement::KeyAgreement;
pub use self::batching::{
    Batching, RECEIVE_TIME_MAX, SOCKET_BUFFER_BYTES, Sleep, receive_buffer_bytes,
};
#[cfg(any(test, feature = "testing"))]
pub use self::clock::FEIGNED_SUSPENSION;
use self::clock::{Jump, StepWatch};
pub use self::clock::{sleep_until_wall, slot_start, steady_now, system_time};
use self::handle::{Command, Inbox};
pub use self::handle::{Handle, InputSender, Stopped, Waker};
pub use self::observer::Observer;
pub use self::screener::Screener;
use self::sealing::Blanks;
pub use self::senders::sender_count;
pub use self::socket::{
    LocalAddresses, ReadingPort, Received, Refusals, SidePort, Socket, bind_shared, bind_udp,
    is_local, narrow_to, route_source,
};
pub use self::transport::{Transport, Udp};
use self::workers::Workers;
pub use self::workers::{Disk, Disks};

/// The most commands in a turn. It is far more than their queue holds, so only a sender that never
/// pauses reaches it.
const TURN_COMMANDS_MAX: usize = 1024;
/// If one look at the socket took longer than this, what it showed is out of date.
const STALL: Duration = Duration::from_millis(2);

/// An event loop for a machine of type `M`, which may be `dyn Machine`.
pub struct Runtime<M: ?Sized> {
    inbox: Inbox<M>,
    workers: Workers<M>,
    log: Option<LogEnd>,
}

impl<M: Machine + ?Sized + 'static> Runtime<M> {
    /// A runtime whose machine has no disk, as a builder and a reader have none.
    pub fn new() -> io::Result<Self> {
        let inbox = Inbox::new()?;
        Ok(Self { workers: Workers::new(inbox.handle()), inbox, log: None })
    }

    /// A runtime whose machine has these disks.
    pub fn with_disks(disks: Disks) -> io::Result<Self> {
        let mut runtime = Self::new()?;
        runtime.workers.attach(disks)?;
        Ok(runtime)
    }

    /// A runtime whose machine has these disks, and first of all hears where their `log` ends.
    pub fn with_log(disks: Disks, log: LogEnd) -> io::Result<Self> {
        Ok(Self { log: Some(log), ..Self::with_disks(disks)? })
    }

    /// Has the loop itself bar slots with the log's `sealer`, so that no sync can hold that up.
    pub fn with_sealer(mut self, sealer: Sealer) -> Self {
        self.workers.sealer = Some(sealer);
        self
    }

    /// A handle by which other threads reach the machine.
    pub fn handle(&self) -> Handle<M> {
        self.inbox.handle()
    }

    /// Drives `machine` on this thread until [`Handle::stop`], then lets the disks finish.
    pub fn run(
        self,
        machine: &mut M,
        transport: &mut impl Transport,
        observer: &mut impl Observer,
    ) -> io::Result<()> {
        self.run_until(machine, transport, observer, |_| false)
    }

    /// Drives `machine` on this thread until [`Handle::stop`], or until a turn leaves it `done`.
    pub fn run_until(
        mut self,
        machine: &mut M,
        transport: &mut impl Transport,
        observer: &mut impl Observer,
        done: impl Fn(&M) -> bool,
    ) -> io::Result<()> {
        assert!(!larkspur_grid::memo::is_installed(), "a real machine must check all bytes itself");
        let watch = StepWatch::new(|| transport.now());
        let mut turn = Turn { machine, transport, observer, watch, blanks: Blanks::default() };
        if let Some(log) = self.log.take() {
            turn.feed(Input::Disk(DiskReply::LogOpened(log)));
        }
        let outcome = self.turn_until(&mut turn, done);
        // A disk that is waiting for room in the inbox has to be let go first.
        drop(self.inbox);
        self.workers.finish();
        outcome
    }

    fn turn_until<T: Transport, O: Observer>(
        &mut self,
        turn: &mut Turn<M, T, O>,
        done: impl Fn(&M) -> bool,
    ) -> io::Result<()> {
        loop {
            for command in self.inbox.commands().take(TURN_COMMANDS_MAX) {
                match command {
                    Command::Input(input) => turn.feed(input),
                    Command::Call(call) => {
                        let now = turn.now();
                        call(turn.machine, now);
                    }
                    Command::Stop => return Ok(()),
                }
            }
            let is_empty = turn.take_in()?;
            turn.act(&self.workers, &self.inbox);
            if done(turn.machine) {
                return Ok(());
            }
            if is_empty {
                turn.transport.wait(self.inbox.waker(), turn.machine.wake_at())?;
            }
        }
    }
}

/// What every turn of the loop works with.
struct Turn<'a, M: ?Sized, T, O> {
    machine: &'a mut M,
    transport: &'a mut T,
    observer: &'a mut O,
    watch: StepWatch,
    blanks: Blanks,
}

impl<M: Machine + ?Sized + 'static, T: Transport, O: Observer> Turn<'_, M, T, O> {
    /// Reads the clock. If it has jumped, the machine is told so before it is given the new time.
    fn now(&mut self) -> Time {
        let jump = self.watch.look(|| self.transport.now());
        let now = self.watch.reading();
        if let Some(Jump { from, is_step }) = jump {
            let from = if self.transport.keeps_real_time() { from } else { now };
            let set = (is_step || from != now).then_some(Input::ClockSet { from });
            for input in set.into_iter().chain(is_step.then_some(Input::ClockStepped)) {
                self.observer.input(now, &input);
                self.machine.handle(now, input);
            }
        }
        now
    }

    /// Takes in datagrams until none is left or the time is up. It says whether none was left.
    fn take_in(&mut self) -> io::Result<bool> {
        let began = self.now();
        let (mut looked_at, mut foreseen) = (began, 0);
        loop {
            let input = self.transport.receive()?;
            if let Some(Input::Datagram { bytes, .. }) = &input
                && Foreseen::is_worth_it(bytes)
            {
                foreseen = if foreseen == 0 { self.foresee(bytes) } else { foreseen - 1 };
            }
            let is_empty = input.map(|input| self.feed(input)).is_none();
            // A clock that has stepped back must not make the turn endless.
            let has_time = |now| (began..began + RECEIVE_TIME_MAX).contains(&now);
            // Feeding has just read the clock, which is enough to go on by.
            let goes_on = !is_empty && has_time(self.watch.reading());
            let now = if goes_on { self.watch.reading() } else { self.now() };
            let is_fresh = now.since(std::mem::replace(&mut looked_at, now)) < STALL;
            if is_fresh && (is_empty || !has_time(now)) {
                return Ok(is_empty);
            }
        }
    }

    /// Shows the machine a long datagram and the long ones behind it, and says how many those are.
    fn foresee(&mut self, first: &Bytes) -> usize {
        let behind = self.transport.upcoming().take(8 * Foreseen::BATCH);
        let mut batch = Vec::with_capacity(Foreseen::BATCH);
        batch.push(first);
        batch.extend(behind.filter(|bytes| Foreseen::is_worth_it(bytes)).take(Foreseen::BATCH - 1));
        if batch.len() > 2 {
            self.machine.foresee(&batch);
        }
        batch.len() - 1
    }

    fn feed(&mut self, input: Input) {
        let now = self.now();
        self.observer.input(now, &input);
        self.machine.handle(now, input);
    }

    /// Runs the machine's timers at the latest reading of the clock, and does all that it then wants.
    fn act(&mut self, workers: &Workers<M>, inbox: &Inbox<M>) {
        while let Some(output) = self.machine.poll(self.watch.reading()) {
            let (output, seal) =
                if self.transport.has_senders() { (output, None) } else { output.with_blank_tag() };
            self.observer.output(self.watch.reading(), &output);
            match output {
                Output::Send { to, bytes, purpose } => {
                    self.blanks.send(self.transport, (to, purpose), bytes, seal);
                }
                Output::SealAndSend { to, datagram, .. } => {
                    self.transport.seal_and_send(to, datagram);
                }
                Output::Screen(screen) => {
                    let handle = inbox.handle();
                    self.transport.screen(screen, Arc::new(move |input| handle.input(input)));
                }
                Output::Disk(request) => {
                    workers.ask_disk(request).into_iter().for_each(|it| self.feed(Input::Disk(it)));
                }
                Output::Compute(job) => workers.compute(job),
                _ => {}
            }
        }
        self.blanks.flush(self.transport);
        self.transport.flush();
        self.observer.rest(self.watch.reading(), self.machine.counters());
    }
}
