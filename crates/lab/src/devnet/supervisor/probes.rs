//! Reads, rebuilds, audits and local floods. Each is an outside client of the network, with a thread and a socket
//! of its own.

use std::collections::VecDeque;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use larkspur_protocol::{Counters, Input, Machine, Output, Reader, Work};
use larkspur_runtime::{Observer, Runtime, Udp};
use larkspur_wire::{Purpose, Time, Timing};

use super::{News, Rank, local_flood};
use crate::adversary::Flood;
use crate::devnet::clock::Clock;
use crate::devnet::shaper::{Cities, Shaper};
use crate::devnet::{Progress, Result, doing};
use crate::participants::Participants;
use crate::population::Who;
use crate::probes::{AuditRound, Audits, ReaderTask};
use crate::records::{Entry, Recorder};
use crate::timer_queue::{NEVER, TimerQueue};

/// The most probes that run at once. Further probes wait, and a read's time goes on running while
/// it does.
const THREADS_MAX: usize = 1024;
/// Custodians that one thread audits at once. More would overflow its socket.
const AUDITS_PER_THREAD: usize = 32;

/// What every probe works with.
struct ProbeContext {
    participants: Arc<Participants>,
    cities: Cities,
    clock: Clock,
    shaping: bool,
    news: SyncSender<News>,
}

type Probe = Box<dyn FnOnce(&ProbeContext) -> io::Result<()> + Send>;

/// The probes of one host that are under way, or waiting for their time.
pub(super) struct Probes {
    context: Arc<ProbeContext>,
    waiting: TimerQueue<Probe>,
    /// How many readers this host has sent.
    readers: u32,
    /// This host's place among the hosts. They take turns at readers' numbers, so that no two
    /// readers have the same.
    host: Rank,
    running: Vec<JoinHandle<io::Result<()>>>,
}

impl Probes {
    /// Probes for `host`, whose entries go to `news`.
    pub(super) fn new(
        participants: Arc<Participants>,
        clock: Clock,
        shaping: bool,
        host: Rank,
        news: SyncSender<News>,
    ) -> Self {
        let cities = Cities::new(&participants);
        let context = Arc::new(ProbeContext { participants, cities, clock, shaping, news });
        Self { context, waiting: TimerQueue::default(), readers: 0, host, running: Vec::new() }
    }

    pub(super) fn send_reader(&mut self, task: ReaderTask) {
        let reader = self.readers.wrapping_mul(self.host.count).wrapping_add(self.host.index);
        self.readers = self.readers.wrapping_add(1);
        self.waiting.add(task.at, Box::new(move |context| context.read(reader, task)));
    }

    pub(super) fn send_auditors(&mut self, round: AuditRound, custodians: &[u32]) {
        for nodes in custodians.chunks(AUDITS_PER_THREAD).map(<[u32]>::to_vec) {
            self.waiting.add(round.at(), Box::new(move |context| context.audit(round, &nodes)));
        }
    }

    /// Sends `flood` from this host, at its time.
    pub(super) fn send_flood(&mut self, flood: Flood) {
        let send = move |context: &ProbeContext| {
            let share = local_flood::send(&context.participants, &flood, context.clock)?;
            _ = context.news.send(News::Progress(Progress::Flooded { slot: flood.slot, share }));
            Ok(())
        };
        self.waiting.add(Duration::ZERO, Box::new(send));
    }

    /// When the next probe is due, or [`NEVER`] if there is no room for it.
    pub(super) fn next_at(&self) -> Duration {
        if self.running.len() < THREADS_MAX { self.waiting.next_at() } else { NEVER }
    }

    pub(super) fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub(super) fn is_running(&self) -> bool {
        !self.running.is_empty()
    }

    /// Starts the probes that are due, and fails if one could not use the network.
    pub(super) fn act(&mut self, now: Duration) -> Result<()> {
        for ended in self.running.extract_if(.., |thread| thread.is_finished()) {
            let outcome = ended.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            outcome.map_err(doing("probing the network"))?;
        }
        while self.next_at() <= now {
            let (_, probe) = self.waiting.pop_due(now).expect("one is due");
            let context = self.context.clone();
            let thread = thread::Builder::new().name("probe".into()).spawn(move || probe(&context));
            self.running.push(thread.map_err(doing("starting a thread"))?);
        }
        Ok(())
    }
}

impl ProbeContext {
    fn read(&self, number: u32, task: ReaderTask) -> io::Result<()> {
        let (who, participants) = (Who::Reader(number), &*self.participants);
        let mut shaper = Shaper::new(participants, who, self.shaping, &self.cities, self.clock)?;
        let mut reader = task.reader(participants, who);
        let mut recorder = Recorder::new(participants, who);
        Runtime::new()?.run_until(&mut reader, &mut shaper, &mut recorder, Reader::is_finished)?;
        let outcome = reader.take_outcome().expect("the reader has finished");
        let fact = task.fact(participants.population(), outcome, self.clock.now());
        recorder.note(self.clock.boot() + task.at, task.slot, fact);
        recorder.flush(self.clock.time());
        _ = self.news.send(News::Entries(recorder.drain().collect()));
        Ok(())
    }

    fn audit(&self, round: AuditRound, nodes: &[u32]) -> io::Result<()> {
        let (participants, mut audits) = (&*self.participants, Audits::default());
        for &node in nodes {
            let contact = participants.contact(Who::Node(node)).expect("a node has a contact");
            audits.begin(participants, self.clock.now(), round, (node, contact.address));
        }
        let (results, outputs, wake_at, counters) = Default::default();
        let mut auditor = Auditor {
            timing: self.participants.population().timing(),
            clock: self.clock,
            audits,
            results,
            outputs,
            wake_at,
            counters,
        };
        let mut udp = Udp::bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
        let has_ended = |it: &Auditor| it.audits.next_at() == NEVER;
        Runtime::new()?.run_until(&mut auditor, &mut udp, &mut (), has_ended)?;
        _ = self.news.send(News::Entries(auditor.results));
        Ok(())
    }
}

/// Lets a reader's datagrams be counted, as everybody else's are.
impl Observer for Recorder {
    fn input(&mut self, now: Time, input: &Input) {
        Recorder::input(self, now, input);
    }

    fn output(&mut self, now: Time, output: &Output) {
        Recorder::output(self, now, output);
    }
}

/// Several audits behind one socket. They go by the true clock.
struct Auditor {
    timing: Timing,
    clock: Clock,
    audits: Audits,
    results: Vec<Entry>,
    outputs: VecDeque<Output>,
    wake_at: Option<Time>,
    counters: Counters,
}

impl Machine for Auditor {
    fn handle(&mut self, _: Time, input: Input) {
        if let Input::Datagram { from, bytes, .. } = input {
            self.audits.receive(self.clock.now(), from, bytes);
        }
    }

    fn poll(&mut self, now: Time) -> Option<Output> {
        if self.outputs.is_empty() {
            let (lab_now, purpose) = (self.clock.now(), Purpose::Read);
            let send = |to, bytes| self.outputs.push_back(Output::Send { to, bytes, purpose });
            self.results.extend(self.audits.advance(self.timing, lab_now, send));
            let due = Some(self.audits.next_at()).filter(|&due| due != NEVER);
            self.wake_at = due.map(|due| now + due.saturating_sub(lab_now));
        }
        self.outputs.pop_front()
    }

    fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }

    fn take_work(&mut self) -> Work {
        Work::default()
    }

    fn counters(&self) -> &Counters {
        &self.counters
    }
}
