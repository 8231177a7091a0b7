//! Keeps a flood of strangers out of the kernel's queue of new connections.
//!
//! That queue is first come, first served, so a consensus client would wait in it behind every stranger.
//! While the gate is shut, the kernel drops each SYN that is not from a *familiar* address: this host's
//! loopback address, or one from which a trusted party has called. TCP sends a dropped SYN again.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::{SockFilter, SockRef};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep_until};

/// How many addresses of trusted parties are remembered.
const TRUSTED_MAX: usize = 8;
/// The least time for which the gate stays shut, since the kernel compiles a filter each time.
const SHUT_MIN: Duration = Duration::from_millis(20);

/// The addresses from which trusted parties have last called.
#[derive(Debug, Default)]
pub(super) struct Familiar(Mutex<VecDeque<IpAddr>>);

impl Familiar {
    const LOOPBACK: [IpAddr; 2] =
        [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];

    /// Notes that a trusted party has called from `address`.
    pub fn add(&self, address: IpAddr) {
        let (mut latest, address) = (self.0.lock(), address.to_canonical());
        latest.retain(|&other| other != address);
        latest.push_front(address);
        latest.truncate(TRUSTED_MAX);
    }

    /// Whether `address` is familiar.
    pub fn contains(&self, address: IpAddr) -> bool {
        let address = address.to_canonical();
        Self::LOOPBACK.contains(&address) || self.0.lock().contains(&address)
    }

    /// A classic BPF program that drops the SYNs of all other addresses. It passes every other
    /// segment, because accepted sockets inherit it.
    fn filter(&self) -> Vec<SockFilter> {
        // Offsets count from the TCP header, or from the IP header if `SKF_NET_OFF` is added.
        const IP: u32 = (-0x10_0000_i32).cast_unsigned();
        const TCP_FLAGS: u32 = 13;
        const SYN: u32 = 2;
        let load_byte = |offset| SockFilter::new(0x30, 0, 0, offset);
        let load_word = |offset| SockFilter::new(0x20, 0, 0, offset);
        let mask = |bits| SockFilter::new(0x54, 0, 0, bits);
        let skip_unless = |value, steps| SockFilter::new(0x15, 0, steps, value);
        let keep = |bytes| SockFilter::new(0x06, 0, 0, bytes);

        let mut program = vec![load_byte(TCP_FLAGS), mask(SYN), skip_unless(0, 1), keep(u32::MAX)];
        for address in Self::LOOPBACK.iter().chain(&*self.0.lock()) {
            let (version, source, octets) = match address {
                IpAddr::V4(ip) => (0x40, IP + 12, ip.octets().to_vec()),
                IpAddr::V6(ip) => (0x60, IP + 8, ip.octets().to_vec()),
            };
            // A mismatch skips to the next address: two steps for each word that is left, and `keep`.
            let words = octets.as_chunks().0;
            let mut left = 2 * words.len() as u8 + 1;
            program.extend([load_byte(IP), mask(0xf0), skip_unless(version, left)]);
            for (&word, offset) in words.iter().zip((source..).step_by(4)) {
                left -= 2;
                program.extend([load_word(offset), skip_unless(u32::from_be_bytes(word), left)]);
            }
            program.push(keep(u32::MAX));
        }
        program.push(keep(0));
        program
    }
}

/// Decides whether strangers can connect to a listener.
pub(super) struct Gate<'a> {
    listener: SockRef<'a>,
    /// When it opens, if it is shut.
    opens_at: Option<Instant>,
    /// The strangers who have been accepted since it was shut.
    stragglers: usize,
}

impl<'a> Gate<'a> {
    /// An open gate. A socket that a supervisor keeps may still have the filter of an earlier run.
    pub fn new(listener: &'a TcpListener) -> Self {
        let mut gate = Self { listener: listener.into(), opens_at: None, stragglers: 0 };
        gate.open();
        gate
    }

    /// Keeps all but the `familiar` out `until` then, because a stranger was accepted beyond the budget.
    /// Returns how many such strangers there have been since the gate was last open.
    pub fn shut(&mut self, familiar: &Familiar, until: Instant) -> usize {
        if self.opens_at.replace(until.max(Instant::now() + SHUT_MIN)).is_none()
            && let Err(error) = self.listener.attach_filter(&familiar.filter())
        {
            tracing::debug!(%error, "cannot keep a flood of connections out");
        }
        self.stragglers += 1;
        self.stragglers
    }

    /// Opens the gate when that is due. It never returns if the gate is open.
    pub async fn reopen(&mut self) {
        let Some(opens_at) = self.opens_at else { return std::future::pending().await };
        sleep_until(opens_at).await;
        self.open();
    }

    fn open(&mut self) {
        // This fails if there is no filter.
        _ = self.listener.detach_filter();
        (self.opens_at, self.stragglers) = (None, 0);
    }
}
