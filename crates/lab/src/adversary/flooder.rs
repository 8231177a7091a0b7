//! Sends one attacker's share of the [floods](super::drown) in a devnet.

use std::sync::Arc;
use std::time::Duration;

use larkspur_protocol::{Counters, Input, Machine, Output, Work};
use larkspur_wire::{Purpose, SlotInfo, Time};

use super::drown::{Flood, time_to_send};
use super::junk::JunkSource;
use super::ports;
use crate::participants::Participants;
use crate::population::{LabTime, Who};
use crate::rng::SeededRng;
use crate::scenario::Drown;

/// How far a flooder lets its uplink's queue, and its own rate, run ahead or fall behind.
const SLACK: Duration = Duration::from_millis(20);

/// A real attacker's machine, which also sends its share of each flood.
///
/// Its other messages go first, and the junk takes what they leave of the uplink.
pub struct Flooder {
    inner: Box<dyn Machine>,
    participants: Arc<Participants>,
    node: u32,
    up_mbit: f64,
    uplink_free_at: Time,
    shares: Vec<Share>,
    rng: SeededRng,
}

/// One attacker's part in a flood, on its own clock.
struct Share {
    flood: Flood,
    junk: JunkSource,
    mbit: f64,
    next_at: Time,
    until: Time,
}

impl Flooder {
    /// The machine of `who`, wrapped if its group floods anybody.
    pub fn around(
        inner: Box<dyn Machine>,
        participants: &Arc<Participants>,
        who: Who,
    ) -> Box<dyn Machine> {
        let population = participants.population();
        let floods =
            |&node: &u32| population.group(node).is_some_and(|it| it.drown != Drown::Nobody);
        let Some((node, rates)) = who.node().filter(floods).zip(population.rates(who)) else {
            return inner;
        };
        Box::new(Self {
            inner,
            participants: participants.clone(),
            node,
            up_mbit: rates.up_mbit,
            uplink_free_at: Time::default(),
            shares: Vec::new(),
            rng: population.rng("flooder", who.code()),
        })
    }

    fn announced(&mut self, info: &SlotInfo) {
        let own_time = |at| info.start + at - info.timing.slot_start(info.slot);
        for flood in Flood::all(&self.participants, info.slot) {
            if let Some(&(_, mbit)) = flood.attackers.iter().find(|it| it.0 == self.node) {
                let rng = self.participants.population().rng("junk", self.rng.bits());
                let junk = JunkSource::new(&self.participants, &flood, rng);
                // Attackers do not send in step.
                let gap = time_to_send(junk.usual_len(), mbit);
                let next_at = own_time(flood.during.start) + gap.mul_f64(self.rng.unit());
                self.shares.push(Share {
                    mbit,
                    next_at,
                    until: own_time(flood.during.end),
                    flood,
                    junk,
                });
            }
        }
    }

    fn next_junk(&mut self, now: Time) -> Option<Output> {
        self.shares.retain(|share| now < share.until);
        let has_room = self.uplink_free_at <= now + SLACK;
        let share = self.shares.iter_mut().find(|share| has_room && share.next_at <= now)?;
        let target = *self.rng.pick(&share.flood.targets);
        let (port, bytes) = share.junk.next(&self.participants, self.node, target);
        share.next_at = share.next_at.max(now - SLACK) + time_to_send(bytes.len(), share.mbit);
        let to = ports::through(port, self.participants.contact(target)?.address);
        Some(Output::Send { to, bytes, purpose: Purpose::Greeting })
    }
}

impl Machine for Flooder {
    fn handle(&mut self, now: Time, input: Input) {
        if let Input::Slot(info) = &input {
            self.announced(info);
        }
        self.inner.handle(now, input);
    }

    fn poll(&mut self, now: Time) -> Option<Output> {
        let output = self.inner.poll(now).or_else(|| self.next_junk(now))?;
        if let Some((bytes, _)) = output.sends() {
            let takes = time_to_send(bytes, self.up_mbit);
            self.uplink_free_at = self.uplink_free_at.max(now) + takes;
        }
        Some(output)
    }

    fn wake_at(&self) -> Option<Time> {
        let junk_at = self.shares.iter().map(|share| share.next_at).min();
        let junk_at = junk_at.map(|at| at.max(self.uplink_free_at - SLACK));
        Time::earliest([junk_at, self.inner.wake_at()])
    }

    fn take_work(&mut self) -> Work {
        self.inner.take_work()
    }

    fn counters(&self) -> &Counters {
        self.inner.counters()
    }
}
