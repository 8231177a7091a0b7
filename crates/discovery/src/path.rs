//! Finding the longest datagram that gets to another node, and from it.
//!
//! discv5's packets have 1,280 bytes at most, so a probe is a datagram of its own on the same port. discv5 cuts
//! it short and hands it on as one that it cannot read. That it has come at all shows that the path carries it.
//!
//! | Datagram | Bytes |
//! |---|---|
//! | probe | [`PROBE`] (16), a token (16), the length of its echo (2, little-endian), and any padding |
//! | echo | [`ECHO`] (16), the token, and zeros up to that length |
//!
//! Invariants:
//! - An echo has at most three times the bytes of its probe, whose source is not proven.
//! - An address gets a long probe only once it has echoed a short one, since a record can name anybody's.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use discv5::Event;
use futures_util::future::join_all;
use larkspur_protocol::tuning::endpoint::AMPLIFICATION_MAX;
use larkspur_wire::{Cursor, DATAGRAM_BYTES_MAX};
use parking_lot::Mutex;
use tokio::sync::mpsc::Receiver;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::probe::Direction;
use super::service::Service;

const PROBE: [u8; 16] = *b"larkspur/path/1?";
const ECHO: [u8; 16] = *b"larkspur/path/1!";
/// The length of a short probe or echo, which every path carries.
const SHORT_BYTES: usize = 64;
/// How long an echo is waited for.
const PATIENCE: Duration = Duration::from_millis(700);
/// How long one is waited for after the echo of a later probe has come.
const REORDERING: Duration = Duration::from_millis(60);
/// For how many rounds of probes a peer that has answered may be silent, as it is while it decides a slot.
const SILENCES_MAX: usize = 30;
/// How often a length must be lost, each time just before a short probe that is not, to count as too long.
const LOSSES_MIN: usize = 3;
/// The lengths that are tried at once in the search for the longest. They fit a shallow queue.
const RUNGS: usize = 7;

type Token = [u8; 16];

/// What one direction of a path does to a long datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    /// It gets through.
    Clear,
    /// It is lost, and short ones are not.
    Narrow,
}

/// The probes whose echoes are awaited.
#[derive(Debug, Default)]
pub(super) struct Echoes(Mutex<HashMap<Token, oneshot::Sender<()>>>);

impl Service {
    /// Whether a datagram of `bytes` gets between this machine and the discovery port at `peer`. It is `None`
    /// if that answers no probes, as while it decides a slot.
    pub async fn passage(
        &self,
        peer: SocketAddr,
        direction: Direction,
        bytes: usize,
    ) -> Option<Passage> {
        timeout(PATIENCE, self.probe(peer, direction, SHORT_BYTES)).await.ok()?.ok()?;
        Some(match self.longest_of(peer, direction, &[bytes], 0).await? {
            Some(_) => Passage::Clear,
            None => Passage::Narrow,
        })
    }

    /// The longest datagram of up to `bytes` that gets through, unless `peer` stops answering. It must have
    /// shown a [passage](Self::passage).
    pub async fn widest(
        &self,
        peer: SocketAddr,
        direction: Direction,
        bytes: usize,
    ) -> Option<usize> {
        let (mut passes, mut is_lost) = (SHORT_BYTES, bytes + 1);
        while is_lost - passes > 1 {
            let step = (is_lost - passes).div_ceil(RUNGS + 1);
            let rungs = Vec::from_iter((passes + step..is_lost).step_by(step));
            passes =
                self.longest_of(peer, direction, &rungs, SILENCES_MAX).await?.unwrap_or(passes);
            is_lost = is_lost.min(passes + step);
        }
        Some(passes)
    }

    /// The longest of `lengths`, which ascend, that gets through. The outer `None` is for a `peer` that is
    /// silent in more rounds than `silences` before it first answers, or in too many after that.
    async fn longest_of(
        &self,
        peer: SocketAddr,
        direction: Direction,
        lengths: &[usize],
        mut silences: usize,
    ) -> Option<Option<usize>> {
        let (mut longest, mut losses) = (None, 0);
        while losses < LOSSES_MIN && longest.as_ref() != lengths.last() {
            let untried = lengths.iter().filter(|&&length| Some(length) > longest);
            let long = Vec::from_iter(
                untried.map(|&length| (length, self.probe(peer, direction, length))),
            );
            if timeout(PATIENCE, self.probe(peer, direction, SHORT_BYTES)).await.is_ok() {
                (losses, silences) = (losses + 1, SILENCES_MAX);
            } else {
                silences = silences.checked_sub(1)?;
            }
            let echoed = long.into_iter().map(|(length, echo)| async move {
                timeout(REORDERING, echo).await.ok().map(|_| length)
            });
            longest = join_all(echoed).await.into_iter().fold(longest, Option::max);
        }
        Some(longest)
    }

    /// Sends a probe that has `length`, or whose echo has, and gives the arrival of that echo.
    fn probe(
        &self,
        peer: SocketAddr,
        direction: Direction,
        length: usize,
    ) -> oneshot::Receiver<()> {
        let (probe_bytes, echo_bytes) = match direction {
            Direction::Up => (length, SHORT_BYTES),
            Direction::Down => (length.div_ceil(AMPLIFICATION_MAX).max(SHORT_BYTES), length),
        };
        let (token, (arrived, arrival)) = (rand::random::<Token>(), oneshot::channel());
        let mut probe = [&PROBE[..], &token, &(echo_bytes as u16).to_le_bytes()].concat();
        probe.resize(probe_bytes, 0);
        let mut awaited = self.echoes.0.lock();
        awaited.retain(|_, arrived| !arrived.is_closed());
        awaited.insert(token, arrived);
        self.side_port.lock().send(peer, probe.into());
        arrival
    }

    /// Takes in the echoes among the `events` of a service that answers nobody, until that service ends.
    pub async fn take_echoes(&self, mut events: Receiver<Event>) {
        while let Some(event) = events.recv().await {
            if let Event::UnrecognizedFrame(frame) = event {
                self.receive_frame(frame.src_address, &frame.packet, || false);
            }
        }
    }

    /// Takes a datagram that discv5 could not read. A probe is answered if this node `may_echo`.
    pub(super) fn receive_frame(
        &self,
        from: SocketAddr,
        frame: &[u8],
        may_echo: impl FnOnce() -> bool,
    ) {
        if let Some(token) = frame.strip_prefix(&ECHO).and_then(<[u8]>::first_chunk::<16>) {
            self.echoes.0.lock().remove(token).into_iter().for_each(|arrived| _ = arrived.send(()));
        } else if let Some(echo) = echo_of(frame).filter(|_| may_echo()) {
            self.side_port.lock().send(from, echo.into());
        }
    }
}

/// The answer to `frame`, if that is a probe which pays for it.
fn echo_of(frame: &[u8]) -> Option<Vec<u8>> {
    let mut input = Cursor::new(frame.strip_prefix(&PROBE)?);
    let (token, length) =
        (input.array::<16>().ok()?, u16::from_le_bytes(input.array().ok()?).into());
    let allowed = SHORT_BYTES..=DATAGRAM_BYTES_MAX.min(AMPLIFICATION_MAX * frame.len());
    let mut echo = [ECHO, token].concat();
    allowed.contains(&length).then(|| echo.resize(length, 0))?;
    Some(echo)
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;
    use crate::service::tests::service;

    #[tokio::test]
    async fn a_silent_address_gets_only_a_short_probe() {
        let ((service, _), silent) = (service(1).await, UdpSocket::bind("127.0.0.1:0").unwrap());
        for direction in [Direction::Up, Direction::Down] {
            let passage = service.passage(silent.local_addr().unwrap(), direction, 1441).await;
            assert_eq!((passage, silent.recv(&mut [0; 2000]).unwrap()), (None, SHORT_BYTES));
        }
        silent.set_nonblocking(true).unwrap();
        assert!(silent.recv(&mut [0; 2000]).is_err());
    }

    #[test]
    fn a_probe_pays_for_a_third_of_its_echo() {
        let echoed = |probe_bytes, length: u16| {
            let mut probe = [&PROBE[..], &[7; 16], &length.to_le_bytes()].concat();
            probe.resize(probe_bytes, 0);
            echo_of(&probe).map(|echo| echo.len())
        };
        assert_eq!([echoed(481, 1441), echoed(1280, 64)], [Some(1441), Some(64)]);
        assert_eq!(
            [echoed(480, 1441), echoed(1280, 1473), echoed(64, 0), echoed(33, 64)],
            [None; 4]
        );
    }

    #[test]
    fn an_echo_is_not_echoed() {
        assert_eq!(echo_of(&[&ECHO[..], &[0; 16], &[64, 0], &[0; 100]].concat()), None);
    }
}
