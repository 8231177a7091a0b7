//! Reads, rebuilds, audits and local floods. Each is an outside client of the network, with a thread and a socket
//! of its own.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use larkspur_node::runtime::{Runtime, Udp};
use larkspur_protocol::{Counters, Input, Machine, Output, Reader, Work};
use larkspur_wire::{Purpose, Time};

use super::{News, Rank, local_flood};
use crate::adversary::Flood;
use crate::audit::Audit;
use crate::devnet::clock::Clock;
use crate::devnet::shaper::{Cities, Shaper};
use crate::devnet::{Progress, Result, doing};
use crate::participants::Participants;
use crate::population::{Who, slot_start};
use crate::reader_task::{ReadPurpose, ReaderTask};
use crate::records::{Actor, Entry, Fact};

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
    /// The probes that wait, by time and then by number.
    waiting: BTreeMap<(Duration, u32), Probe>,
    count: u32,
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
        let context = Arc::new(ProbeContext {
            cities: Cities::new(&participants),
            participants,
            clock,
            shaping,
            news,
        });
        Self { context, waiting: BTreeMap::new(), count: 0, host, running: Vec::new() }
    }

    pub(super) fn send_reader(&mut self, task: ReaderTask) {
        let reader = self.count.wrapping_mul(self.host.count).wrapping_add(self.host.index);
        self.add(task.at, Box::new(move |context| context.read(reader, task)));
    }

    /// Audits `custodians` when `slot` is `age` old.
    pub(super) fn send_auditors(&mut self, slot: u64, age: Duration, custodians: &[u32]) {
        for nodes in custodians.chunks(AUDITS_PER_THREAD).map(<[u32]>::to_vec) {
            self.add(
                slot_start(slot) + age,
                Box::new(move |context| context.audit(slot, age, &nodes)),
            );
        }
    }

    /// Sends `flood` from this host, at its time.
    pub(super) fn send_flood(&mut self, flood: Flood) {
        let send = move |context: &ProbeContext| {
            let share = local_flood::send(&context.participants, &flood, context.clock)?;
            _ = context.news.send(News::Progress(Progress::Flooded { slot: flood.slot, share }));
            Ok(())
        };
        self.add(Duration::ZERO, Box::new(send));
    }

    fn add(&mut self, due: Duration, probe: Probe) {
        self.count = self.count.wrapping_add(1);
        self.waiting.insert((due, self.count), probe);
    }

    /// When the next probe is due, if there is room for it.
    pub(super) fn next_due(&self) -> Option<Duration> {
        let first = self.waiting.first_key_value().map(|(key, _)| key.0);
        first.filter(|_| self.running.len() < THREADS_MAX)
    }

    pub(super) fn last_due(&self) -> Option<Duration> {
        self.waiting.last_key_value().map(|(key, _)| key.0)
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
        while self.next_due().is_some_and(|due| due <= now) {
            let (_, probe) = self.waiting.pop_first().expect("one is due");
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
        Runtime::new()?.run_until(&mut reader, &mut shaper, &mut (), Reader::is_finished)?;
        let outcome = reader.take_outcome().expect("the reader has finished");
        let fact = task.fact(participants.population(), outcome, self.clock.now());
        let is_client = matches!(task.purpose, ReadPurpose::Read { .. });
        let by = if is_client { Actor::Reader(number) } else { Actor::Lab };
        self.note(task.slot, by, task.at, fact);
        Ok(())
    }

    fn audit(&self, slot: u64, age: Duration, nodes: &[u32]) -> io::Result<()> {
        let (chain, now) = (self.participants.chain(), self.clock.now());
        let context = chain.slot(slot).context(&chain.network);
        let begin = |&node: &u32| {
            let (who, participants) = (Who::Node(node), &self.participants);
            let audit = Audit::new(now, context, &participants.identity(who)?.key, age);
            Some((participants.contact(who)?.address, (node, audit)))
        };
        let audits = nodes.iter().filter_map(begin).collect();
        let mut auditor = Auditor::new(self.clock, audits);
        let mut udp = Udp::bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
        Runtime::new()?.run_until(&mut auditor, &mut udp, &mut (), |it| it.audits.is_empty())?;
        for (node, fact) in auditor.results {
            self.note(slot, Actor::Node(node), now, fact);
        }
        Ok(())
    }

    fn note(&self, slot: u64, by: Actor, at: Duration, fact: Fact) {
        let at_us = at.saturating_sub(slot_start(slot)).as_micros() as i64;
        _ = self.news.send(News::Entry(Box::new(Entry { slot, by, at_us, fact })));
    }
}

/// Several audits behind one socket. They go by the true clock.
struct Auditor {
    clock: Clock,
    audits: BTreeMap<SocketAddr, (u32, Audit)>,
    results: Vec<(u32, Fact)>,
    outputs: VecDeque<Output>,
    wake_at: Option<Time>,
    counters: Counters,
}

impl Auditor {
    fn new(clock: Clock, audits: BTreeMap<SocketAddr, (u32, Audit)>) -> Self {
        let (results, outputs, counters) = Default::default();
        Self { clock, audits, results, outputs, wake_at: None, counters }
    }

    fn advance(&mut self, lab_now: Duration) {
        self.audits.retain(|&to, (node, audit)| {
            if let Some(audited) = audit.outcome(lab_now) {
                self.results.push((*node, Fact::Audited(audited)));
                return false;
            }
            while let Some(bytes) = audit.poll(lab_now) {
                self.outputs.push_back(Output::Send { to, bytes, purpose: Purpose::Read });
            }
            true
        });
    }
}

impl Machine for Auditor {
    fn handle(&mut self, _: Time, input: Input) {
        if let Input::Datagram { from, bytes, .. } = input
            && let Some((_, audit)) = self.audits.get_mut(&from)
        {
            audit.receive(self.clock.now(), bytes);
        }
    }

    fn poll(&mut self, now: Time) -> Option<Output> {
        if self.outputs.is_empty() {
            let lab_now = self.clock.now();
            self.advance(lab_now);
            let due = self.audits.values().map(|(_, audit)| audit.wake_at()).min();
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
