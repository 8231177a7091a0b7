//! A network in memory, in virtual time.
//!
//! A validator whose machine has not been started is a scripted peer: the story speaks for it with
//! [`TestNet::say`], and reads its mail with [`TestNet::mail`]. In every story, the network checks that no
//! timer spins, that datagrams fit a packet, and that votes come from the disk and in time.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::{
    Builder, Dropped, Endpoint, Event, Input, Machine, Node, NodeSettings, Output,
};
use larkspur_wire::{DATAGRAM_BYTES_MAX, Datagram, Hello, Message, Offence, Time, Verdict, Vote};

use super::{Disk, Population, Who, ms};

/// How long every datagram takes.
pub const LATENCY: Duration = ms(20);

/// A datagram that a machine has sent.
#[derive(Clone, Debug)]
pub struct Sent {
    pub at: Time,
    pub from: Who,
    pub to: SocketAddr,
    pub bytes: Bytes,
}

impl Sent {
    pub fn datagram(&self) -> Datagram {
        Datagram::decode(self.bytes.clone()).expect("a machine sends only what can be parsed")
    }

    pub fn message(&self) -> Option<Message> {
        match self.datagram() {
            Datagram::Open(message) | Datagram::Request(_, message) => Some(message),
            Datagram::FromPeer(authentic) => Some(authentic.message),
            Datagram::Cookie(_) => None,
        }
    }

    pub fn hello(&self) -> Option<Hello> {
        let Message::Hello(hello) = self.message()? else { return None };
        Some(*hello)
    }
}

/// What a scripted peer says to `hello`: that it is where that was sent, and has validated its sender.
pub fn answer_to(hello: &Hello) -> Hello {
    let to = hello.from.iter().next().expect("a machine has an address");
    Hello { echo: hello.cookie, is_settled: true, ..Hello::new(hello.to, to) }
}

#[derive(Default)]
pub struct Host {
    pub machine: Option<Box<dyn Machine>>,
    /// Until then it does nothing, and its inputs wait.
    pub paused_until: Time,
    /// How far its clock is behind.
    pub clock_lag: Duration,
    /// How far it is ahead.
    pub clock_lead: Duration,
    /// Where it is, if that is no longer where the population says.
    pub moved_to: Option<SocketAddr>,
    /// How long its workers take for a job.
    pub job_delay: Duration,
    pub disk: Disk,
    pub events: Vec<Event>,
    pub votes: Vec<Vote>,
}

impl Host {
    /// What its clock shows at the true time `now`.
    pub fn clock(&self, now: Time) -> Time {
        now + self.clock_lead - self.clock_lag
    }
}

pub struct TestNet {
    pub population: Arc<Population>,
    pub now: Time,
    /// The latest slot announced.
    pub epoch: u64,
    pub hosts: Vec<Host>,
    /// Every datagram from a machine, lost or not, that the story has not yet taken.
    pub sent: Vec<Sent>,
    /// Says which datagrams are lost.
    pub loses: Box<dyn FnMut(&Sent) -> bool>,
    /// Further addresses, and whose they are.
    pub also_at: Vec<(SocketAddr, Who)>,
    inputs: BTreeMap<(Time, u64), (Who, Input)>,
    inputs_made: u64,
}

impl TestNet {
    /// A network of scripted peers, a little before slot 0 is announced.
    pub fn new(population: Population) -> Self {
        Self {
            now: population.chain.start_of(0) - population.network.timing.notice() - ms(1000),
            epoch: 0,
            hosts: population.contacts.iter().map(|_| Host::default()).collect(),
            sent: Vec::new(),
            loses: Box::new(|_| false),
            also_at: Vec::new(),
            inputs: BTreeMap::new(),
            inputs_made: 0,
            population: Arc::new(population),
        }
    }

    /// A network in which the builder and all nodes run, and know each other.
    pub fn running(nodes: usize) -> Self {
        Self::running_in(Population::new(nodes))
    }

    /// The same as [`Self::running`], for a `population` whose settings are not the default.
    pub fn running_in(population: Population) -> Self {
        let mut net = Self::new(population);
        net.population.nodes().for_each(|who| net.start_node(who, |_| true));
        net.start_builder();
        net
    }

    /// Starts `machine` in place of any that `who` had, and tells it what the chain has announced.
    pub fn start(&mut self, who: Who, machine: impl Machine + 'static) {
        self.stop(who);
        self.hosts[who].machine = Some(Box::new(machine));
        self.give(who, Input::Validators(self.population.chain.sets[0].clone()));
        let announced = self.population.chain.announced_by(self.now).map_or(0, |slot| slot + 1);
        let slots = (0..announced).map(|slot| self.population.chain.slot(slot));
        self.give(who, Input::Joined(slots.collect()));
    }

    /// Starts a node that, as at full size, can hold an eighth of a full blob before the deadline.
    pub fn start_node(&mut self, who: Who, knows: impl FnMut(Who) -> bool) {
        let setup = self.population.setup(who, knows);
        let holdable_bytes = Some(self.population.network.side.capacity_bytes() / 8);
        let settings = NodeSettings { holdable_bytes, ..NodeSettings::default() };
        self.start(who, Endpoint::new(setup, Node::new(settings)));
    }

    pub fn start_builder(&mut self) {
        let builder = self.population.builder;
        self.start(
            builder,
            Endpoint::new(self.population.setup(builder, |_| true), Builder::new()),
        );
    }

    /// Kills a machine. Its disk stays.
    pub fn stop(&mut self, who: Who) {
        self.hosts[who].machine = None;
        self.inputs.retain(|_, (to, _)| *to != who);
    }

    /// Runs until it is time to announce `slot`, and does.
    pub fn announce(&mut self, slot: u64) {
        let info = self.population.chain.slot(slot);
        self.run_until(info.start - info.timing.notice());
        self.epoch = slot;
        (0..self.hosts.len()).for_each(|who| self.give(who, Input::Slot(info.clone())));
    }

    /// Announces `slot`, and runs until it starts.
    pub fn begin(&mut self, slot: u64) {
        self.announce(slot);
        self.run_until(self.population.chain.start_of(slot));
    }

    /// Begins `slot`, and gives the builder its blob.
    pub fn publish(&mut self, slot: u64, bytes: Bytes) {
        self.begin(slot);
        self.give(self.population.builder, Input::Blob { slot, bytes });
    }

    /// Runs until the latest slot's deadline.
    pub fn finish(&mut self) {
        self.run_until(self.population.chain.slot(self.epoch).deadline());
    }

    pub fn give(&mut self, who: Who, input: Input) {
        self.give_at(self.now, who, input);
    }

    /// Sets the clock of `who` so that it is `ahead_ms` of the true time, and tells it as a runtime does.
    pub fn set_clock(&mut self, who: Who, ahead_ms: i64) {
        self.run_until(self.now);
        let host = &mut self.hosts[who];
        let from = host.clock(self.now);
        let [lead, lag] = [ahead_ms, -ahead_ms].map(|it| Duration::from_millis(it.max(0) as u64));
        (host.clock_lead, host.clock_lag) = (lead, lag);
        self.feed(who, Input::ClockSet { from });
        self.feed(who, Input::ClockStepped);
    }

    /// Hands `to` a datagram that claims to come from `from`.
    pub fn deliver(&mut self, from: SocketAddr, to: Who, bytes: Bytes) {
        self.give(to, Input::datagram(from, bytes));
    }

    /// Has `from` say something, properly authenticated, from its own address.
    pub fn say(&mut self, from: Who, to: Who, message: Message) {
        self.deliver(
            self.population.address(from),
            to,
            self.population.datagram(from, to, self.epoch, &message),
        );
    }

    /// Takes the datagrams that have been sent to an address.
    pub fn take_sent(&mut self, to: SocketAddr) -> Vec<Sent> {
        self.sent.extract_if(.., |sent| sent.to == to).collect()
    }

    /// Takes the messages that have been sent to `who`.
    pub fn mail(&mut self, who: Who) -> Vec<Message> {
        self.take_sent(self.population.address(who)).iter().filter_map(Sent::message).collect()
    }

    pub fn verdict(&self, who: Who, slot: u64) -> Option<&Verdict> {
        self.hosts[who].disk.verdicts.get(&slot)
    }

    /// What a third party finds in the evidence that `who` has kept of slot 0, if it has kept any.
    pub fn proven_offence(&self, who: Who) -> Option<Offence> {
        let (evidence, population) = (self.hosts[who].disk.evidence.get(&0)?, &self.population);
        let (context, builder) = (population.context(0), population.identity(population.builder));
        let keys = &*population.keys[0];
        Some(Offence::proven_by(&evidence.to_bytes(), keys, &context, &builder.key).unwrap())
    }

    pub fn dropped(&self, who: Who, cause: Dropped) -> u64 {
        self.hosts[who].machine.as_ref().map_or(0, |machine| machine.counters().get(cause))
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_until(self.now + span);
    }

    pub fn run_until(&mut self, end: Time) {
        loop {
            let timer = (0..self.hosts.len()).filter_map(|who| Some((self.wake_at(who)?, who)));
            let timer = timer.min().filter(|&(at, _)| at <= end);
            let limit = timer.map_or(end, |(at, _)| at);
            if let Some(first) = self.inputs.first_entry().filter(|it| it.key().0 <= limit) {
                let ((at, _), (who, input)) = first.remove_entry();
                self.now = self.now.max(at);
                self.feed(who, input);
            } else if let Some((at, who)) = timer {
                self.now = self.now.max(at);
                self.drain(who);
            } else {
                self.now = self.now.max(end);
                return;
            }
        }
    }

    fn give_at(&mut self, at: Time, who: Who, input: Input) {
        self.inputs_made += 1;
        self.inputs.insert((at, self.inputs_made), (who, input));
    }

    fn wake_at(&self, who: Who) -> Option<Time> {
        let host = &self.hosts[who];
        let at = host.machine.as_ref()?.wake_at()?;
        Some((at + host.clock_lag - host.clock_lead).max(host.paused_until))
    }

    fn feed(&mut self, who: Who, input: Input) {
        let clock = self.hosts[who].clock(self.now);
        let Host { machine: Some(machine), paused_until, .. } = &mut self.hosts[who] else {
            return;
        };
        if *paused_until > self.now {
            let at = *paused_until;
            return self.give_at(at, who, input);
        }
        machine.handle(clock, input);
        self.drain(who);
    }

    fn drain(&mut self, who: Who) {
        let clock = self.hosts[who].clock(self.now);
        while let Some(output) = self.hosts[who].machine.as_mut().and_then(|it| it.poll(clock)) {
            self.act(who, output);
        }
        assert!(self.wake_at(who).is_none_or(|at| at > self.now), "{who}'s timer would spin");
    }

    fn act(&mut self, who: Who, output: Output) {
        let host = &mut self.hosts[who];
        match output {
            Output::Send { to, bytes, .. } => {
                self.send(Sent { at: self.now, from: who, to, bytes })
            }
            Output::Disk(request) => {
                let done_at = self.now + host.disk.delay;
                if let Some(reply) = host.disk.execute(request) {
                    self.give_at(done_at, who, Input::Disk(reply));
                }
            }
            Output::Compute(job) => {
                let done_at = self.now + host.job_delay;
                self.give_at(done_at, who, Input::Computed(job.run()));
            }
            Output::Vote(vote) => {
                let verdict = host.disk.verdicts.get(&vote.slot).expect("a vote is on disk");
                assert_eq!(vote.available, verdict.header.filter(|_| verdict.is_available()));
                assert!(host.clock(self.now) <= self.population.chain.slot(vote.slot).deadline());
                host.votes.push(*vote);
            }
            Output::Event(event) => host.events.push(event),
            Output::SealAndSend { .. } | Output::Screen(_) => unreachable!("it has no threads"),
        }
    }

    fn send(&mut self, sent: Sent) {
        assert!(sent.bytes.len() <= DATAGRAM_BYTES_MAX, "{sent:?} would be fragmented");
        let stayed = self
            .population
            .at(sent.to)
            .filter(|&it| self.hosts.get(it).is_some_and(|it| it.moved_to.is_none()));
        let at = stayed.or_else(|| self.hosts.iter().position(|it| it.moved_to == Some(sent.to)));
        let at = at.or_else(|| Some(self.also_at.iter().find(|it| it.0 == sent.to)?.1));
        if let Some(to) = at.filter(|_| !(self.loses)(&sent)) {
            let from = self.hosts[sent.from]
                .moved_to
                .unwrap_or_else(|| self.population.address(sent.from));
            let bytes = sent.bytes.clone();
            self.give_at(self.now + LATENCY, to, Input::datagram(from, bytes));
        }
        self.sent.push(sent);
    }
}
