//! Measuring oneself against another node, in discv5's `TALKREQ`: one's clock, one's link, and
//! whether a stranger's datagram gets in. The first byte of a request says which:
//!
//! | Byte | Then | The other node |
//! |---|---|---|
//! | 0 | nothing | answers with its clock, in microseconds (8 bytes, little-endian) |
//! | 1 | a token (16 bytes) and an address | sends the token's hash there, from discovery's port, and answers 1 |
//! | 2 | a flag, and any padding | answers with one byte, or with [`LOAD_BYTES`] if the flag is set |
//!
//! An empty answer is a refusal. What is learned here is shown to the operator, and changes nothing
//! that a node does.

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use discv5::Enr;
use futures_util::future::join_all;
use larkspur_runtime::{steady_now, system_time};
use larkspur_wire::{Cursor, Time, put_address};
use tokio::net::UdpSocket;
use tokio::time::timeout;

use super::service::Service;

/// The period in which the answers to probes are counted against their limit.
pub const COUNTED_FOR: Duration = Duration::from_secs(12);

pub(super) const PROTOCOL: &[u8] = b"larkspur/probe/1";
const CLOCK: u8 = 0;
const DIAL: u8 = 1;
const LOAD: u8 = 2;

/// The payload of one datagram of a load. With discv5's own bytes it nearly fills one.
const LOAD_BYTES: usize = 1100;
/// What such a datagram takes on the link: its payload, and the headers of discv5, UDP and IP.
const LOAD_LINK_BYTES: usize = LOAD_BYTES + 135;
/// The datagrams of one load. They are more than a shaper lets through in a burst.
const LOAD_DATAGRAMS: usize = 300;
/// The requests for a load that a node serves in one slot: those of two measurements each way.
const LOADS_PER_SLOT: usize = 4 * LOAD_DATAGRAMS;
/// The datagrams that a node sends to third parties in one slot.
const DIALS_PER_SLOT: usize = 1200;
/// The probes of a path that a node answers in one slot. That is 2 Mbit/s at most.
const ECHOES_PER_SLOT: usize = 2000;
/// Answers that come later than this may be to a request that discv5 has repeated.
const LOAD_TIME_MAX: Duration = Duration::from_millis(950);
/// How long a datagram that was asked for may take to come.
const DIAL_TIME_MAX: Duration = Duration::from_millis(700);

/// One way of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From this node to its peer.
    Up,
    /// From its peer to this node.
    Down,
}

/// How far this machine's clock is from another's.
#[derive(Clone, Copy, Debug)]
pub struct Skew {
    /// By how much it is ahead.
    pub ahead_ms: f64,
    /// By how much that may be wrong: half the round trip.
    pub error_ms: f64,
}

impl Skew {
    /// The outcome of an exchange that was `sent` at that time, and in which the other
    /// said `theirs`. It is taken to have said so halfway through the `round_trip`.
    fn new(sent: Time, round_trip: Duration, theirs: Time) -> Self {
        let error_ms = round_trip.as_secs_f64() * 500.0;
        let ahead_ms = (sent.0 as f64 - theirs.0 as f64) / 1e3 + error_ms;
        Self { ahead_ms, error_ms }
    }
}

impl Service {
    /// This machine's clock against `peer`'s, from the quickest of a few exchanges.
    pub async fn skew(&self, peer: &Enr) -> Option<Skew> {
        let mut skews = Vec::new();
        for _ in 0..4 {
            let (sent, began) = (system_time(), steady_now());
            let Some(answer) = self.talk(peer, PROTOCOL, vec![CLOCK]).await else { break };
            let theirs = answer.try_into().map(|bytes| Time(u64::from_le_bytes(bytes)));
            skews.extend(theirs.map(|theirs| Skew::new(sent, steady_now() - began, theirs)));
        }
        skews.into_iter().min_by(|a, b| a.error_ms.total_cmp(&b.error_ms))
    }

    /// The IP address from which `peer` sees this machine's datagrams come.
    pub async fn seen_at(&self, peer: &Enr) -> Option<IpAddr> {
        Some(self.discv5().send_ping(peer.clone()).await.ok()?.ip)
    }

    /// Whether a datagram that `peer` sends to `address` comes out of `socket`. It is `None` if
    /// `peer` has sent none.
    pub async fn is_let_in(
        &self,
        peer: &Enr,
        address: SocketAddr,
        socket: &UdpSocket,
    ) -> Option<bool> {
        let token: [u8; 16] = rand::random();
        let mut request = [&[DIAL], &token[..]].concat();
        put_address(&mut request, address);
        let arrival = || async {
            let mut buffer = [0; 32];
            while socket.recv(&mut buffer).await.is_err() || blake3::hash(&token) != buffer {}
        };
        for _ in 0..3 {
            // A peer that is measuring another's link can lose a request, so each is made twice.
            let ask = || self.talk(peer, PROTOCOL, request.clone());
            let answer = if let Some(answer) = ask().await { Some(answer) } else { ask().await };
            answer.filter(|answer| answer == &[1])?;
            if timeout(DIAL_TIME_MAX, arrival()).await.is_ok() {
                return Some(true);
            }
        }
        Some(false)
    }

    /// Sends `bytes` to an address that an asker has named, and says whether they have left.
    pub(super) fn dial(&self, to: SocketAddr, bytes: &[u8]) -> bool {
        let is_in_reach = self.has_family_of(to) && !self.own().shuns(to);
        is_in_reach && self.side_port.lock().send(to, bytes.to_vec().into())
    }

    /// The rate in Mbit/s at which a burst gets between this machine and `peer`. The answers are
    /// spaced by the narrowest link on the way, so this machine's own is at least as fast.
    pub async fn rate(&self, peer: &Enr, direction: Direction) -> Option<f64> {
        let (mut request, answer_bytes) = match direction {
            Direction::Up => (vec![0; LOAD_BYTES], 1),
            Direction::Down => (vec![1; 2], LOAD_BYTES),
        };
        request[0] = LOAD;
        // The first exchange makes the session, and shows whether `peer` is willing.
        self.talk(peer, PROTOCOL, request.clone()).await.filter(|answer| !answer.is_empty())?;
        let began = Instant::now();
        let exchange = || async {
            let answer = timeout(LOAD_TIME_MAX, self.talk(peer, PROTOCOL, request.clone())).await;
            Some((answer.ok()??.len() == answer_bytes).then(|| began.elapsed()))
        };
        let answers = join_all((0..LOAD_DATAGRAMS).map(|_| exchange())).await;
        let is_cut_short = answers.contains(&Some(None));
        let times = Vec::from_iter(answers.into_iter().flatten().flatten());
        // A little that was served before a refusal may be no more than a shaper's burst.
        (!is_cut_short || times.len() >= LOAD_DATAGRAMS / 3).then(|| steady_mbit(times))?
    }
}

/// The rate of the datagrams that came at `times`, leaving out the first half, which a shaper may
/// have let through at once, and the stragglers.
fn steady_mbit(mut times: Vec<Duration>) -> Option<f64> {
    times.sort_unstable();
    let steady = &times[times.len() / 2..times.len() * 19 / 20];
    let span = *steady.last().filter(|_| steady.len() >= 10)? - steady[0];
    Some(((steady.len() - 1) * LOAD_LINK_BYTES * 8) as f64 / span.as_secs_f64() / 1e6)
}

/// Answers other nodes' probes.
#[derive(Debug)]
pub(super) struct Helper {
    /// When the current slot's worth of requests began to be counted.
    counted_from: Instant,
    loads: usize,
    dials: usize,
    echoes: usize,
}

impl Helper {
    pub fn new() -> Self {
        Self { counted_from: Instant::now(), loads: 0, dials: 0, echoes: 0 }
    }

    /// Whether another probe of a path may be answered.
    pub fn may_echo(&mut self) -> bool {
        self.renew();
        self.echoes += 1;
        self.echoes <= ECHOES_PER_SLOT
    }

    fn renew(&mut self) {
        if self.counted_from.elapsed() >= COUNTED_FOR {
            *self = Self::new();
        }
    }

    /// The answer to `request`. A node that `is_busy` with a slot takes no load. `dial` sends a datagram to a
    /// third party, and says whether it has.
    pub fn answer(
        &mut self,
        request: &[u8],
        is_busy: bool,
        dial: impl FnOnce(SocketAddr, &[u8]) -> bool,
    ) -> Option<Vec<u8>> {
        self.renew();
        let mut input = Cursor::new(request);
        match input.u8().ok()? {
            CLOCK => Some(system_time().0.to_le_bytes().into()),
            DIAL if self.dials < DIALS_PER_SLOT => {
                self.dials += 1;
                let (token, to) = (input.array::<16>().ok()?, input.address().ok()?);
                // A hash, so that the asker cannot choose what a third party is sent.
                dial(to, blake3::hash(&token).as_bytes()).then(|| vec![1])
            }
            LOAD if !is_busy => {
                self.loads += 1;
                let length = if input.bool().ok()? { LOAD_BYTES } else { 1 };
                (self.loads <= LOADS_PER_SLOT).then(|| vec![0; length])
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shapers_burst_does_not_count_towards_the_rate() {
        let gap = Duration::from_secs_f64(LOAD_LINK_BYTES as f64 * 8.0 / 20e6);
        let times = (0..300u32).map(|index| gap * index.saturating_sub(100)).collect();
        assert_eq!(steady_mbit(times).map(f64::round), Some(20.0));
        assert_eq!(steady_mbit(vec![gap; 5]), None);
    }

    #[test]
    fn loads_have_a_budget_and_wait_for_the_slot() {
        let mut helper = Helper::new();
        assert_eq!(helper.answer(&[LOAD, 1], true, |_, _| false), None);
        let served =
            (0..2 * LOADS_PER_SLOT).filter_map(|_| helper.answer(&[LOAD, 1], false, |_, _| false));
        assert_eq!(served.count(), LOADS_PER_SLOT);
    }
}
