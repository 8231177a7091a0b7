//! A machine's network and clock, behind one seam.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use larkspur_protocol::{Input, Time};

use super::{Bell, Received, Socket};

/// Where a machine's datagrams and its time come from.
pub trait Transport {
    /// The machine's clock.
    fn now(&self) -> Time;

    /// The next [`Input::Datagram`] or [`Input::Overrun`], if one is waiting.
    fn receive(&mut self) -> io::Result<Option<Input>>;

    /// Sends a datagram, by the next [`Transport::wait`] at the latest. It may be lost.
    fn send(&mut self, to: SocketAddr, bytes: Bytes);

    /// Sleeps on `bell` until it rings, there may be something to receive, or `until` has come.
    fn wait(&mut self, bell: &Bell, until: Option<Time>) -> io::Result<()>;
}

/// The system's clock.
pub fn system_time() -> Time {
    Time(SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64))
}

/// A plain UDP socket, and the system's clock.
#[derive(Debug)]
pub struct Udp(Socket);

impl Udp {
    /// Listens on `address`.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Socket::bind(address).map(Self)
    }

    /// Where it listens.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.0.address()
    }
}

impl Transport for Udp {
    fn now(&self) -> Time {
        system_time()
    }

    fn receive(&mut self) -> io::Result<Option<Input>> {
        if self.0.take_drops() > 0 {
            return Ok(Some(Input::Overrun));
        }
        let Some(Received { from, bytes, at }) = self.0.receive()? else { return Ok(None) };
        Ok(Some(Input::Datagram { from, bytes, waited: system_time().since(at) }))
    }

    fn send(&mut self, to: SocketAddr, bytes: Bytes) {
        self.0.send(to, bytes);
    }

    fn wait(&mut self, bell: &Bell, until: Option<Time>) -> io::Result<()> {
        self.0.flush();
        if self.0.has_unread() {
            return Ok(());
        }
        bell.wait(Some(self.0.as_fd()), until.map(|until| until.since(system_time())))
    }
}
