//! The junk that reaches one host's downlink, made on the spot instead of being sent.
//!
//! Each flood arrives as a Poisson stream. Every datagram that finds room in the downlink's queue
//! is made and handled like any other. Those that would find the queue full are only counted: the
//! stream has no memory, so skipping to the moment when there is room changes nothing.

use std::sync::Arc;
use std::time::Duration;

use crate::adversary::{Flood, JunkSource, time_to_send};
use crate::link::Flight;
use crate::participants::Participants;
use crate::population::Who;
use crate::rng::SeededRng;
use crate::sim::packet::Packet;
use crate::timer_queue::NEVER;

/// The floods that are aimed at one host.
#[derive(Default)]
pub(super) struct Floods(Vec<Stream>);

struct Stream {
    flood: Arc<Flood>,
    target: Who,
    junk: JunkSource,
    mbit: f64,
    next_at: Duration,
    rng: SeededRng,
}

impl Floods {
    /// Adds a flood at `target`, which is this host.
    pub(super) fn add(&mut self, participants: &Participants, flood: Arc<Flood>, target: Who) {
        let rng = |purpose| {
            participants.population().rng(&format!("{purpose} {}", flood.slot), target.code())
        };
        let (junk, rng) = (JunkSource::new(participants, &flood, rng("junk")), rng("arrivals"));
        let (mbit, next_at) = (flood.mbit_per_target(), flood.during.start);
        self.0.push(Stream { flood, target, junk, mbit, next_at, rng });
    }

    /// When the next datagram arrives.
    pub(super) fn next_at(&self) -> Duration {
        self.0.iter().map(|stream| stream.next_at).min().unwrap_or(NEVER)
    }

    /// The datagram that is due, or else the number that are dropped before the queue has room
    /// again at `room_at`.
    pub(super) fn take(
        &mut self,
        participants: &Participants,
        room_at: Duration,
    ) -> Result<Packet, u64> {
        let stream = self.0.iter_mut().min_by_key(|it| it.next_at).expect("a datagram is due");
        let (arrives, mut len) = (stream.next_at, stream.junk.usual_len());
        let taken = if room_at > arrives {
            let gap = time_to_send(len, stream.mbit);
            Err(1 + (room_at - arrives).div_duration_f64(gap).round() as u64)
        } else {
            let attacker = stream.rng.pick(&stream.flood.attackers).0;
            let (port, bytes) = stream.junk.next(participants, attacker, stream.target);
            len = bytes.len();
            Ok(Packet::new(Flight { arrives, side: 0 }, Who::Node(attacker), 0, bytes)
                .between(port, 0))
        };
        let gap = time_to_send(len, stream.mbit).mul_f64(stream.rng.exponential());
        stream.next_at = arrives.max(room_at) + gap;
        self.0.retain(|stream| stream.next_at < stream.flood.during.end);
        taken
    }
}
