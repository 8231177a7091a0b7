//! Sending in batches, with segmentation offload.
//!
//! One system call takes a batch of packets. A run of datagrams of one length for one address, such
//! as a strand's seeds, is one packet, which the kernel or the device cuts up at the last moment.
//!
//! While the kernel looks for a dead host on this machine's subnet, which takes 3 s, it keeps up to
//! 208 KB for it and charges that to the socket. A few such hosts fill a common buffer, and anybody
//! can name enough for any. So a socket that stays full is left for a new one on the same port.

use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{SockAddr, SockRef};

use super::refusals::Refusals;
use super::sys::{self, BATCH, SEGMENTS_MAX};
use super::twin_of;

/// The slowest that a full buffer is waited for to drain. The kernel wakes a sender when half of it
/// is free, so the largest takes 100 ms.
const DRAINED_BYTES_PER_S: f64 = 42e6;

/// Datagrams on their way into a socket.
#[derive(Debug)]
pub(crate) struct Outbox {
    socket: Arc<UdpSocket>,
    unsent: Vec<(SockAddr, Bytes)>,
    /// The address to send from, if not the system's choice.
    pub(super) source: Option<sys::Source>,
    /// Whether to wait for room in a full socket before it is left.
    is_patient: bool,
    pub(super) refusals: Arc<Refusals>,
}

impl Outbox {
    pub(super) fn new(socket: Arc<UdpSocket>) -> Self {
        Self {
            socket,
            unsent: Vec::new(),
            source: None,
            is_patient: false,
            refusals: Arc::default(),
        }
    }

    /// Another outbox for the same socket and source, which waits for room.
    pub(super) fn patient(&self) -> Self {
        let (source, refusals) = (self.source, self.refusals.clone());
        Self { source, is_patient: true, refusals, ..Self::new(self.socket.clone()) }
    }

    /// Sends a datagram, by the next [`Outbox::flush`] at the latest.
    pub fn send(&mut self, to: SocketAddr, bytes: Bytes) {
        let to = SockAddr::from(to);
        // A full batch waits for the end of the run that it ends with.
        let continues_run = self.unsent.last().is_some_and(|last| last.0 == to);
        if self.unsent.len() >= if continues_run { SEGMENTS_MAX } else { BATCH } {
            self.flush();
        }
        self.unsent.push((to, bytes));
    }

    /// Hands every datagram to the kernel. One that it refuses is counted and lost.
    pub fn flush(&mut self) {
        if self.unsent.is_empty() {
            return;
        }
        let (mut unsent, mut segments) = (&self.unsent[..], true);
        let (mut refused, mut is_socket_new) = (0, false);
        while let Some((to, _)) = unsent.first() {
            match sys::send(self.socket.as_fd(), self.source.as_ref(), unsent, segments) {
                Ok(sent) => (unsent, is_socket_new) = (&unsent[sent..], false),
                Err(error) if error.kind() == ErrorKind::WouldBlock && self.finds_room() => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock && !is_socket_new => {
                    is_socket_new = true;
                    twin_of(&self.socket).into_iter().for_each(|it| self.socket = Arc::new(it));
                }
                // A run is refused by a device that cannot make checksums, and on a path whose MTU
                // calls for fragments. Any peer can name such a path, so this is not remembered.
                Err(_) if segments => segments = false,
                Err(error) => {
                    tracing::debug!(to = ?to.as_socket(), %error, "datagram refused");
                    (unsent, refused) = (&unsent[1..], refused + 1);
                }
            }
        }
        self.refusals.note(self.unsent.len() - refused, refused, Instant::now);
        self.unsent.clear();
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
