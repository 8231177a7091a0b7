//! Sending in batches, with segmentation offload.
//!
//! One system call takes a batch of packets. A run of datagrams of one length for one address, such
//! as a strand's seeds, is one packet, which the kernel or the device cuts up at the last moment.
//!
//! While the kernel looks for a dead host on this machine's subnet, which takes 3 s, it keeps up to
//! 208 KB for it and charges that to the socket. A few such hosts fill a common buffer, and anybody
//! can name enough for any. So a socket that stays full is left for a new one on the same port.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{SockAddr, SockRef};

use super::ports::twin_of;
use super::refusals::Refusals;
use super::sys::{self, Outgoing, SENT_MAX};

/// The slowest that a full buffer is waited for to drain. The kernel wakes a sender when half of it
/// is free, so the largest takes 100 ms.
const DRAINED_BYTES_PER_S: f64 = 42e6;

/// Datagrams on their way into a socket.
#[derive(Debug)]
pub(crate) struct Outbox {
    socket: Arc<UdpSocket>,
    unsent: Vec<Outgoing>,
    /// Whether it sends from a side port, which says nothing about the main one.
    is_aside: bool,
    /// Whether to wait for room in a full socket before it is left.
    is_patient: bool,
    pub(super) refusals: Arc<Refusals>,
}

impl Outbox {
    pub(super) fn new(socket: Arc<UdpSocket>) -> Self {
        Self {
            socket,
            unsent: Vec::new(),
            is_aside: false,
            is_patient: false,
            refusals: Arc::default(),
        }
    }

    /// Another outbox for the same socket. If it `is_patient`, it waits for room.
    pub(super) fn another(&self, is_patient: bool) -> Self {
        Self { is_patient, refusals: self.refusals.clone(), ..Self::new(self.socket.clone()) }
    }

    /// An outbox for a side port, whose `refusals` are counted with the main port's.
    pub(super) fn aside(socket: Arc<UdpSocket>, refusals: Arc<Refusals>) -> Self {
        Self { is_aside: true, refusals, ..Self::new(socket) }
    }

    /// Sends a datagram, by the next [`Outbox::flush`] at the latest. With no `from` the system chooses.
    pub fn send(&mut self, to: SocketAddr, from: Option<IpAddr>, bytes: Bytes) {
        if self.unsent.len() == SENT_MAX {
            self.flush();
        }
        self.unsent.push(Outgoing { to: SockAddr::from(to), from, bytes });
    }

    /// Hands every datagram to the kernel, and says whether it took all. One that it refuses is counted
    /// and lost.
    pub fn flush(&mut self) -> bool {
        if self.unsent.is_empty() {
            return true;
        }
        let (mut done, mut segments) = (0, true);
        let (mut refused, mut is_socket_new) = (0, false);
        while done < self.unsent.len() {
            match sys::send(self.socket.as_fd(), &self.unsent[done..], segments) {
                Ok(sent) => (done, is_socket_new) = (done + sent, false),
                Err(error) if error.kind() == ErrorKind::WouldBlock && self.finds_room() => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock && !is_socket_new => {
                    is_socket_new = true;
                    twin_of(&self.socket).into_iter().for_each(|it| self.socket = Arc::new(it));
                }
                // A run is refused by a device that cannot make checksums, and on a path whose MTU
                // calls for fragments. Any peer can name such a path, so this is not remembered.
                Err(_) if segments => segments = false,
                Err(error) if may_be_of_source(&error) && self.unsent[done].from.is_some() => {
                    self.unsent[done].from = None;
                }
                Err(error) => {
                    let Outgoing { to, bytes, .. } = &self.unsent[done];
                    self.refusals.report((&self.socket, to), bytes.len(), &error);
                    (done, refused) = (done + 1, refused + 1);
                }
            }
        }
        if !self.is_aside {
            self.refusals.note(done - refused, refused, Instant::now);
        }
        self.unsent.clear();
        refused == 0
    }

    fn finds_room(&self) -> bool {
        self.is_patient && {
            let bytes = SockRef::from(&self.socket).send_buffer_size().unwrap_or(0) / 2;
            let patience = Duration::from_secs_f64(bytes as f64 / DRAINED_BYTES_PER_S);
            let patience = Timespec::try_from(patience).expect("it is short");
            poll(&mut [PollFd::new(&self.socket, PollFlags::OUT)], Some(&patience)) == Ok(1)
        }
    }
}

/// Whether this is how IPv4 or IPv6 refuses a source address that has just left the machine.
fn may_be_of_source(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NetworkUnreachable | ErrorKind::InvalidInput)
}
