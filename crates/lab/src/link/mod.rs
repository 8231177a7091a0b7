//! The one model of a link that both the simulator and the devnet's shaper use.
//!
//! A packet waits its turn in the sender's uplink, may be lost on the path, travels for half a
//! round trip plus jitter, and waits its turn in the receiver's downlink. Both queues are finite.
//! The sender's [`Link::send`] decides the first three and the receiver's [`Link::receive`] the
//! last. Each end knows only its own state, so the two can be in different threads or on different
//! hosts, with just a [`Flight`] passing between them.
//!
//! Losses come in runs along a sender's stream of packets, as on a poor first hop.

mod impairments;
mod queue;
#[cfg(test)]
mod tests;

use std::time::Duration;

use larkspur_wire::HEADERS_BYTES;

use self::impairments::Impairments;
use self::queue::Queue;
use crate::population::{Population, Strike, Who};
use crate::rng::SeededRng;
use crate::scenario::FaultKind;

/// The largest packet, headers included.
pub const PACKET_BYTES_MAX: usize = 1500;

/// Why a packet went no further. The records give its name in lower case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase")]
pub enum Dropped {
    /// It was longer than the path's MTU.
    Oversize,
    /// The sender's queue was full.
    Uplink,
    /// It crossed the uplink, and was lost on the way.
    Path,
    /// Its ends are on different sides of a partition.
    Partition,
    /// Its receiver is eclipsed, and its sender is no colluder or builder.
    Eclipse,
    /// The receiver's queue was full, or its policer's bucket empty.
    Downlink,
}

/// A packet on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flight {
    /// When it reaches the receiver's downlink, in lab time.
    pub arrives: Duration,
    /// The sender's side of any partitions; 0 for the side that the builder is on.
    pub side: u64,
}

/// One host's connection to the network, in both directions.
#[derive(Debug)]
pub struct Link {
    up: Queue,
    down: Queue,
    /// The time that a byte takes on the scenario's downlink, which a crowd needs even if the link
    /// is otherwise unshaped.
    down_ns_per_byte: f64,
    /// The time to each city.
    one_way: Box<[Duration]>,
    jitter_ns: u64,
    mtu: usize,
    loss: BurstLoss,
    impairments: Impairments,
    rng: SeededRng,
}

impl Link {
    /// The link of `who`, idle and unimpaired.
    pub fn new(population: &Population, who: Who) -> Self {
        let (links, rates, city) =
            (&population.scenario().links, population.rates(who), population.city(who));
        let wait_max = Duration::from_secs_f64(links.queue_ms / 1e3);
        let down = Queue::new(rates.map(|it| it.down_mbit), wait_max, links.framing_bytes);
        let down = if links.policer_kb > 0.0 { down.policed(links.policer_kb * 1e3) } else { down };
        Self {
            up: Queue::new(rates.map(|it| it.up_mbit), wait_max, 0),
            down_ns_per_byte: down.ns_per_byte,
            down,
            one_way: (0..population.world().cities().len())
                .map(|to| population.one_way(city, to))
                .collect(),
            jitter_ns: (links.jitter_ms * 1e6) as u64,
            mtu: links.mtu,
            loss: BurstLoss::new(links.loss, links.loss_burst),
            impairments: Impairments::default(),
            rng: population.rng("link", who.code()),
        }
    }

    /// The same link with no queues, delay or loss, for a real network that has its own.
    pub fn unshaped(mut self) -> Self {
        (self.up.ns_per_byte, self.down.ns_per_byte, self.jitter_ns) = (0.0, 0.0, 0);
        self.one_way.fill(Duration::ZERO);
        Self { loss: BurstLoss::new(0.0, 1.0), ..self }
    }

    /// Applies a fault that is set off at `began`, which may lie ahead, if it is a fault of the link.
    pub fn impair(&mut self, strike: &Strike, began: Duration) {
        match strike.fault.kind {
            FaultKind::Crowd if strike.fault.load == 0.0 => return,
            FaultKind::Crowd => self.down.ns_per_byte = self.down_ns_per_byte,
            kind if !kind.is_of_link() => return,
            _ => {}
        }
        self.impairments.add(strike, began);
    }

    /// Sends a UDP payload of `len` bytes towards `city`. Calls must come in order of `now`.
    pub fn send(&mut self, now: Duration, len: usize, city: usize) -> Result<Flight, Dropped> {
        let flight = self.depart(now, len)?;
        Ok(Flight { arrives: flight.arrives + self.travel(city), ..flight })
    }

    /// Queues a packet in the uplink, which is the first half of [`Link::send`]. The flight ends
    /// where the uplink does.
    pub fn depart(&mut self, now: Duration, len: usize) -> Result<Flight, Dropped> {
        if len + HEADERS_BYTES > PACKET_BYTES_MAX {
            return Err(Dropped::Oversize);
        }
        let effect = self.impairments.effect(now);
        let left = self.up.pass(now, len, &self.impairments).ok_or(Dropped::Uplink)?;
        if len + HEADERS_BYTES > self.mtu {
            return Err(Dropped::Oversize);
        }
        if self.loss.strikes(&mut self.rng) || effect.loses(&mut self.rng) {
            return Err(Dropped::Path);
        }
        Ok(Flight { arrives: left, side: effect.side })
    }

    /// Draws one packet's time on the path to or from `city`, which is the second half of
    /// [`Link::send`]. Either end can work it out.
    pub fn travel(&mut self, city: usize) -> Duration {
        self.one_way[city] + Duration::from_nanos(self.rng.below(self.jitter_ns))
    }

    /// Takes in a UDP payload of `len` bytes, and says when its last bit is through. Calls must
    /// come in order of arrival.
    pub fn receive(&mut self, flight: Flight, len: usize) -> Result<Duration, Dropped> {
        let effect = self.impairments.effect(flight.arrives);
        if effect.side != flight.side {
            return Err(Dropped::Partition);
        }
        if effect.loses(&mut self.rng) {
            return Err(Dropped::Path);
        }
        self.admit_crowds(flight.arrives);
        self.down.pass(flight.arrives, len, &self.impairments).ok_or(Dropped::Downlink)
    }

    /// Whether an eclipse is in force at `now`.
    pub fn is_eclipsed(&self, now: Duration) -> bool {
        self.impairments.in_force(FaultKind::Eclipse, now).next().is_some()
    }

    /// Whether a detour is in force at `now`.
    pub fn has_detour(&self, now: Duration) -> bool {
        self.impairments.in_force(FaultKind::Detour, now).next().is_some()
    }

    /// How much longer a packet from another region takes, if it would have arrived at `now`.
    pub fn detour(&mut self, now: Duration, is_colluders: bool) -> Result<Duration, Dropped> {
        let (delay, loss) = self.impairments.detour(now, is_colluders);
        if loss > 0.0 && self.rng.chance(loss) { Err(Dropped::Path) } else { Ok(delay) }
    }

    /// The time from which the downlink's queue has room for another packet.
    pub fn room_at(&self) -> Duration {
        self.down.room_at()
    }

    /// Offers the downlink the crowds' packets up to `now`. A crowd is a Poisson stream of full
    /// packets. That has no memory, so those which would find the queue full can be skipped.
    fn admit_crowds(&mut self, now: Duration) {
        const LEN: usize = PACKET_BYTES_MAX - HEADERS_BYTES;
        while let Some((crowd, at, load)) = self.impairments.next_of_crowds(now) {
            let gap = self.down.time_for(LEN, load).mul_f64(self.rng.exponential());
            self.down.pass(at, LEN, &self.impairments);
            let next = at.max(self.down.room_at()) + gap.max(Duration::from_nanos(1));
            self.impairments.advance_crowd(crowd, next);
        }
    }
}

/// Gilbert's model: a chain of two states, in one of which every packet is lost.
#[derive(Debug)]
struct BurstLoss {
    /// The chance of a loss after a packet that got through.
    begin: f64,
    /// The chance of a loss after a loss.
    go_on: f64,
    losing: bool,
}

impl BurstLoss {
    fn new(loss: f64, burst: f64) -> Self {
        // Independent losses already make runs of 1 / (1 - loss), and nothing makes shorter ones.
        let go_on = (1.0 - 1.0 / burst).max(loss);
        let begin = if loss < 1.0 { loss * (1.0 - go_on) / (1.0 - loss) } else { 1.0 };
        Self { begin, go_on, losing: false }
    }

    fn strikes(&mut self, rng: &mut SeededRng) -> bool {
        self.losing = rng.chance(if self.losing { self.go_on } else { self.begin });
        self.losing
    }
}
