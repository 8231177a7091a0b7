//! The datagrams that the kernel has refused to send.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use larkspur_wire::SLOT;
use parking_lot::Mutex;
use socket2::SockAddr;

/// How long every datagram must be refused before the port counts as mute. Anybody can name an
/// address that has no route, but a member also sends to its peers in every slot.
const MUTE_AFTER: Duration = SLOT;
/// How often refusals for one cause are logged.
const WARN_EVERY: Duration = Duration::from_secs(60);

/// What all the threads that send from one port have found.
#[derive(Debug, Default)]
pub struct Refusals(Mutex<Tally>);

#[derive(Debug, Default)]
struct Tally {
    count: u64,
    /// When each cause was last logged.
    warned_at: HashMap<ErrorKind, Instant>,
    /// The first and the last refusal since the kernel last took a datagram.
    unbroken: Option<(Instant, Instant)>,
}

impl Refusals {
    /// How many datagrams have been refused.
    pub fn count(&self) -> u64 {
        self.0.lock().count
    }

    /// Whether the kernel has refused all datagrams for a slot, and has taken none since.
    pub fn is_mute(&self) -> bool {
        self.0.lock().unbroken.is_some_and(|(first, last)| last - first >= MUTE_AFTER)
    }

    /// Notes that of some datagrams from the main port the kernel has `taken` and `refused` so many.
    pub(super) fn note(&self, taken: usize, refused: usize, now: impl FnOnce() -> Instant) {
        let mut tally = self.0.lock();
        if taken > 0 {
            tally.unbroken = None;
        } else if refused > 0 {
            let now = now();
            tally.unbroken = Some((tally.unbroken.map_or(now, |(first, _)| first), now));
        }
    }

    /// Counts a datagram of so many `bytes` that a socket could not send to an address, and logs why.
    pub(super) fn report(
        &self,
        (socket, to): (&UdpSocket, &SockAddr),
        bytes: usize,
        error: &io::Error,
    ) {
        let (mut tally, kind) = (self.0.lock(), error.kind());
        tally.count += 1;
        if tally.warned_at.get(&kind).is_some_and(|at| at.elapsed() < WARN_EVERY) {
            return;
        }
        tally.warned_at.insert(kind, Instant::now());
        drop(tally);
        let cause = match kind {
            ErrorKind::PermissionDenied => "a firewall or a route on this host forbids it",
            ErrorKind::NetworkUnreachable | ErrorKind::HostUnreachable => "there is no route",
            ErrorKind::WouldBlock => "the socket's buffer is full",
            _ => "the address or the length cannot be used",
        };
        let port = socket.local_addr().map_or(0, |address| address.port());
        let to = to.as_socket().map(tracing::field::display);
        tracing::warn!(to, bytes, %error, "cannot send from UDP port {port}: {cause}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_mute_only_while_all_that_it_sends_is_refused() {
        let (refusals, start) = (Refusals::default(), Instant::now());
        refusals.note(0, 5, || start);
        refusals.note(1, 5, || start + SLOT / 2);
        refusals.note(0, 5, || start + SLOT);
        assert!(!refusals.is_mute());
        refusals.note(0, 5, || start + 2 * SLOT);
        assert!(refusals.is_mute());
        refusals.note(1, 0, || start + 2 * SLOT);
        assert!(!refusals.is_mute());
    }
}
