//! One voter among scripted peers, who give it the data and then behave as the story needs.

use std::time::Duration;

use bytes::Bytes;
use larkspur_grid::{LineId, Position};
use larkspur_protocol::Input;
use larkspur_verdict::Class;
use larkspur_wire::{Band, Message, NOTICE, Poll, Time, Verdict};

use crate::support::{Fixtures, Population, TestNet, Who, blob, ms};

pub const NODES: usize = 320;
pub const STEP: Duration = ms(10);

/// What a scripted peer does, with the time that its messages take to arrive.
#[derive(Clone, Copy)]
pub enum Peer {
    /// Answers polls with "yes".
    Holds(Duration),
    /// Answers them by vouching for another header.
    HoldsRival(Duration),
    Silent,
}

pub struct Stage {
    pub net: TestNet,
    pub voter: Who,
    pub fixtures: Fixtures,
    pub sample: fn(&Fixtures, Position) -> Message,
    /// A band whose custodians serve no cells.
    pub dead_band: Option<Band>,
    /// Messages on their way: when they arrive, from whom, and what they say.
    pub flying: Vec<(Time, Who, Message)>,
    /// How long every message waits in the voter's socket.
    pub backlog: Duration,
    /// The true start of the slot, by which the scripted peers go.
    pub start: Time,
    /// Until when the voter's link holds all that comes.
    pub stalled_until: Time,
    /// Until when it drops all that comes.
    pub cut_until: Time,
    /// The times between datagrams of 64 B of junk on the voter's link, which repeat.
    pub junk_gaps: Vec<Duration>,
    /// Whether the voter has said "yes" to anybody.
    pub has_said_yes: bool,
    /// The latest slot that each peer has been told of.
    pub epoch: fn(Who) -> u64,
}

impl Stage {
    pub fn new() -> Self {
        Self::with(|_| true, |net, _| net.begin(0))
    }

    /// A member that `knows` some peers, and gets its manifest and columns once the slot has `begun`.
    pub fn with(knows: fn(Who) -> bool, begun: impl FnOnce(&mut TestNet, Who)) -> Self {
        Self::of(Class::Member, knows, begun)
    }

    /// A listener of this `class` that knows everybody.
    pub fn of_class(class: Class) -> Self {
        Self::of(class, |_| true, |net, _| net.begin(0))
    }

    /// [`Stage::with`] for a listener of either `class`.
    pub fn of(class: Class, knows: fn(Who) -> bool, begun: impl FnOnce(&mut TestNet, Who)) -> Self {
        let mut net = TestNet::new(Population::new(NODES));
        let committee = net.population.committee(0);
        let voter = match class {
            Class::Member => committee[0],
            Class::Other => (0..NODES).find(|who| !committee.contains(who)).unwrap(),
        };
        let fixtures = Fixtures::new(&net.population, 0, &blob(0));
        net.start_node(voter, knows);
        begun(&mut net, voter);
        let (band, start) =
            (net.population.column_band(voter, 0), net.population.chain.start_of(0));
        fixtures.manifest().chain(fixtures.columns(band)).for_each(|it| net.say(NODES, voter, it));
        let (sample, flying) = (Fixtures::sample, Vec::new());
        Self {
            net,
            voter,
            fixtures,
            sample,
            dead_band: None,
            flying,
            backlog: ms(0),
            start,
            stalled_until: start,
            cut_until: Time::ZERO,
            junk_gaps: Vec::new(),
            has_said_yes: false,
            epoch: |_| 0,
        }
    }

    /// Plays the scripted peers for `span`.
    pub fn play(&mut self, span: Duration, peer: impl Fn(Who) -> Peer) {
        let end = self.net.now + span;
        while self.net.now < end {
            self.net.run_for(STEP);
            for sent in std::mem::take(&mut self.net.sent) {
                let who = self.net.population.at(sent.to).unwrap();
                sent.message().into_iter().for_each(|it| self.answer(who, peer(who), it));
            }
            self.land_junk();
            self.land();
        }
    }

    fn answer(&mut self, who: Who, peer: Peer, message: Message) {
        let now = self.net.now;
        match (message, peer) {
            (Message::Ask { position, count, .. }, _)
                if self.dead_band != Some(self.net.population.column_band(who, 0)) =>
            {
                for column in (position.column.0..).take(count.into()) {
                    let position = LineId::Row(position.row).position(column);
                    self.flying.push((now, who, (self.sample)(&self.fixtures, position)));
                }
            }
            (Message::Poll(Poll { slot, nonce, .. }), Peer::Holds(delay)) => {
                self.flying.push((now + delay, who, Message::Yes { slot, nonce }));
            }
            (Message::Poll(Poll { slot, question, .. }), Peer::HoldsRival(delay)) => {
                self.flying.push((
                    now + delay,
                    who,
                    Message::Vouch { slot, question, header: [1; 20] },
                ));
            }
            (Message::Yes { .. }, _) => self.has_said_yes = true,
            _ => {}
        }
    }

    /// Hands over the junk that has come off the link in the last step.
    fn land_junk(&mut self) {
        let (from, mut waited) = (self.net.population.address(NODES), STEP);
        for &gap in self.junk_gaps.iter().cycle() {
            let Some(since) = waited.checked_sub(gap) else { break };
            waited = since;
            let bytes = Bytes::from_static(&[0; 64]);
            self.net.give(self.voter, Input::Datagram { from, bytes, waited });
        }
    }

    fn land(&mut self) {
        let (population, now, waited) = (self.net.population.clone(), self.net.now, self.backlog);
        self.flying.retain(|&(at, ..)| at >= self.cut_until);
        for (_, who, message) in
            self.flying.extract_if(.., |it| it.0.max(self.stalled_until) + waited <= now)
        {
            let bytes = population.datagram(who, self.voter, (self.epoch)(who), &message);
            self.net
                .give(self.voter, Input::Datagram { from: population.address(who), bytes, waited });
        }
    }

    pub fn play_out(&mut self, peer: impl Fn(Who) -> Peer) -> Verdict {
        while self.net.verdict(self.voter, 0).is_none() {
            assert!(self.net.now < self.start + 2 * NOTICE, "there is no verdict");
            self.play(STEP, &peer);
        }
        self.net.verdict(self.voter, 0).unwrap().clone()
    }
}

/// Three in five collude, and are next door. The rest are far away, and most of them got nothing.
pub fn withholding(who: Who) -> Peer {
    match who % 5 {
        0..3 => Peer::Holds(ms(0)),
        3 if who.is_multiple_of(2) => Peer::Holds(ms(300)),
        _ => Peer::Silent,
    }
}

/// The same, where those honest nodes have another blob.
pub fn with_rival(who: Who) -> Peer {
    match withholding(who) {
        Peer::Silent => Peer::HoldsRival(ms(300)),
        other => other,
    }
}

/// An honest slot in which everybody works.
pub fn healthy(_: Who) -> Peer {
    Peer::Holds(ms(100))
}

/// The same, where all that honest nodes send is lost.
pub fn only_colluders(who: Who) -> Peer {
    if who % 5 < 3 { withholding(who) } else { Peer::Silent }
}

/// An honest slot in which three in five say nothing.
pub fn silent_majority(who: Who) -> Peer {
    if who % 5 < 3 { Peer::Silent } else { Peer::Holds(ms(100)) }
}

pub fn announce_late(net: &mut TestNet, lag: Duration) {
    let slot = net.population.chain.slot(0);
    net.run_until(slot.start - NOTICE + lag);
    net.population.clone().nodes().for_each(|who| net.give(who, Input::Slot(slot.clone())));
    net.run_until(slot.start);
}
