//! Sending in batches, with segmentation offload.
//!
//! One system call takes a batch of packets. A run of datagrams of one length for one address, such
//! as a strand's seeds, is one packet, which the kernel or the device cuts up at the last moment.

use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::SockAddr;

use super::sys::{self, BATCH, SEGMENTS_MAX};

/// Datagrams on their way into a socket.
#[derive(Debug)]
pub(in crate::runtime) struct Outbox {
    socket: Arc<UdpSocket>,
    unsent: Vec<(SockAddr, Bytes)>,
    /// The address to send from, if not the system's choice.
    pub(super) source: Option<sys::Source>,
    /// How long to wait for room in the kernel before a datagram is given up.
    patience: Duration,
}

impl Outbox {
    pub(super) fn new(socket: Arc<UdpSocket>) -> Self {
        Self { socket, unsent: Vec::new(), source: None, patience: Duration::ZERO }
    }

    /// Another outbox for the same socket and source, which waits for room so long.
    pub(super) fn with_patience(&self, patience: Duration) -> Self {
        Self { source: self.source, patience, ..Self::new(self.socket.clone()) }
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

    /// Hands every datagram to the kernel. One that it refuses is lost, as it might be later on.
    pub fn flush(&mut self) {
        let (mut unsent, mut segments) = (&self.unsent[..], true);
        while let Some((to, _)) = unsent.first() {
            match sys::send(self.socket.as_fd(), self.source.as_ref(), unsent, segments) {
                Ok(sent) => unsent = &unsent[sent..],
                Err(error) if error.kind() == ErrorKind::WouldBlock && self.finds_room() => {}
                // A run is refused by a device that cannot make checksums, and on a path whose MTU
                // calls for fragments. Any peer can name such a path, so this is not remembered.
                Err(_) if segments => segments = false,
                Err(error) => {
                    tracing::debug!(to = ?to.as_socket(), %error, "datagram refused");
                    unsent = &unsent[1..];
                }
            }
        }
        self.unsent.clear();
    }

    fn finds_room(&self) -> bool {
        let patience = Timespec::try_from(self.patience).expect("it is short");
        !self.patience.is_zero()
            && poll(&mut [PollFd::new(&self.socket, PollFlags::OUT)], Some(&patience)) == Ok(1)
    }
}
