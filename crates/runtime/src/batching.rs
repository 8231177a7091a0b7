//! How the event loop batches its work: how long a turn takes in datagrams, and how it then sleeps.
//!
//! The simulator drives its machines by these same rules, so that it does not flatter them.

use std::time::Duration;

use larkspur_protocol::tuning::endpoint::PACER_LEAD;

/// The least kernel buffers to ask for: 300 ms of a home's downlink. It grants twice `net.core.rmem_max`
/// at most, and twice this if it can, for it counts its own bookkeeping too.
pub const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// The receive buffer that a node with this downlink asks for: 100 ms of it, up to 256 MiB. The kernel takes
/// memory only for what waits there.
pub fn receive_buffer_bytes(down_bits_per_s: u64) -> usize {
    (down_bits_per_s / 8 / 10).clamp(SOCKET_BUFFER_BYTES as u64, 256 << 20) as usize
}

/// How long a turn takes in datagrams before the machine may send. Datagrams that are left stay in
/// the socket, so a flood that outruns the loop costs what it receives, and never what it sends.
pub const RECEIVE_TIME_MAX: Duration = Duration::from_millis(2);
const _: () =
    assert!(2 * RECEIVE_TIME_MAX.as_micros() < PACER_LEAD.as_micros(), "the uplink would idle");

/// How fast small datagrams may fill the kernel's buffer, where each takes up about a kilobyte.
const BUFFER_BYTES_PER_MS: usize = 200_000;

/// How much delay a process gives for fewer wake-ups, each of which costs as much as several
/// datagrams.
#[derive(Clone, Copy, Debug)]
pub struct Batching {
    /// How long datagrams may gather after some were taken in. It adds about half as long to a hop.
    gathering: Duration,
    /// How late timers fire. It is within what the machine's pacing allows for.
    timer_delay: Duration,
}

/// How a process sleeps between two turns. Another thread can always wake it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sleep {
    /// The longest that the sleep lasts.
    pub timeout: Option<Duration>,
    /// Whether a datagram that arrives ends the sleep.
    pub watches_socket: bool,
}

impl Batching {
    /// The batching of a builder or a reader, which never delays anything.
    pub const EAGER: Self = Self { gathering: Duration::ZERO, timer_delay: Duration::ZERO };

    /// The batching of a node whose socket has been granted `buffer_bytes`.
    pub fn frugal(buffer_bytes: usize) -> Self {
        let room = Duration::from_millis((buffer_bytes / BUFFER_BYTES_PER_MS) as u64);
        let gathering = room.min(Duration::from_millis(10));
        Self { gathering, timer_delay: Duration::from_micros(1500) }
    }

    /// How long datagrams may gather in the socket.
    pub fn gathering(self) -> Duration {
        self.gathering
    }

    /// The sleep after a turn that emptied the socket, if the machine's next timer is due in `timer`.
    pub fn sleep(self, took_datagrams: bool, timer: Option<Duration>) -> Sleep {
        let timer = timer.map(|timer| timer + self.timer_delay);
        let gathering = Some(self.gathering).filter(|it| took_datagrams && !it.is_zero());
        let timeout = timer.into_iter().chain(gathering).min();
        Sleep { timeout, watches_socket: gathering.is_none() }
    }
}
