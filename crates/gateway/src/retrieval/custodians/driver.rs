//! Running a [`Reader`] on a real socket.
//!
//! A reader has a socket of its own, so nothing here touches the node's own socket or its queues.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use larkspur_protocol::{
    AddressBook, LinkRates, Machine, Output, Progress, Read, ReadError, Reader, ReaderSetup,
    Retrieved, View,
};
use larkspur_runtime::{Transport, Udp, Waker};
use larkspur_wire::{Network, SecretKey, Time};

/// Datagrams that a reader takes in before it looks at its timers.
const TURN_DATAGRAMS_MAX: usize = 1024;

/// Runs one read to its end on this thread, asking the custodians that are in `peers`.
///
/// The outer error is this machine's own, such as having no socket.
pub fn read_from_custodians(
    network: Network,
    peers: Arc<AddressBook>,
    bits_per_s: u64,
    read: Read,
    mut show: impl FnMut(Progress),
) -> io::Result<Result<Retrieved, ReadError>> {
    Driver::new(network, bind_for(peers, false)?, bits_per_s, read)?.run(|reader, _, _| {
        show(reader.progress());
        Ok(())
    })
}

/// A reader with its socket and its clock.
pub(super) struct Driver {
    pub reader: Reader,
    udp: Udp,
    waker: Waker,
    /// A reader has only timers, so it goes by a clock that never steps.
    began: (Time, Instant),
}

impl Driver {
    pub fn new(
        network: Network,
        (udp, peers): (Udp, Arc<AddressBook>),
        bits_per_s: u64,
        read: Read,
    ) -> io::Result<Self> {
        let setup = ReaderSetup {
            network,
            // A reader signs nothing. It needs keys only to verify the builder's signature.
            keys: Arc::new(SecretKey::from_seed(&[0; 32])),
            view: View::new(peers, |_| true),
            link: LinkRates::new(bits_per_s, bits_per_s),
            secret: rand::random(),
        };
        let began = (udp.now(), Instant::now());
        Ok(Self { reader: Reader::new(setup, read), udp, waker: Waker::new()?, began })
    }

    pub fn now(&self) -> Time {
        self.began.0 + self.began.1.elapsed()
    }

    /// Runs the read to its end. `steer` is given the reader after each turn, with its time and its socket's
    /// address. An error from it ends the read.
    pub fn run(
        &mut self,
        mut steer: impl FnMut(&mut Reader, Time, SocketAddr) -> io::Result<()>,
    ) -> io::Result<Result<Retrieved, ReadError>> {
        let address = self.udp.address()?;
        loop {
            self.turn()?;
            let now = self.now();
            steer(&mut self.reader, now, address)?;
            if let Some(outcome) = self.reader.take_outcome() {
                return Ok(outcome);
            }
            let wake_at = self.reader.wake_at().map(|at| self.udp.now() + at.since(self.now()));
            self.udp.wait(&self.waker, wake_at)?;
        }
    }

    /// Gives the reader what has arrived, and sends all that it has to say.
    fn turn(&mut self) -> io::Result<()> {
        for _ in 0..TURN_DATAGRAMS_MAX {
            let Some(input) = self.udp.receive()? else { break };
            self.reader.handle(self.now(), input);
        }
        while let Some(output) = self.reader.poll(self.now()) {
            if let Output::Send { to, bytes, .. } = output {
                self.udp.send(to, bytes);
            }
        }
        self.udp.flush();
        Ok(())
    }
}

/// A socket that reaches as many of `peers` as this host can, and those peers. One that
/// `needs_ipv6` for other lists has it if the host does.
pub(super) fn bind_for(
    peers: Arc<AddressBook>,
    needs_ipv6: bool,
) -> io::Result<(Udp, Arc<AddressBook>)> {
    let ipv4 = || Udp::bind(SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)));
    if !needs_ipv6 && peers.contacts().iter().all(|contact| contact.address.is_ipv4()) {
        return Ok((ipv4()?, peers));
    }
    // A socket at `[::]` reaches both IP families. A host may have no IPv6 at all, though.
    let error = match Udp::bind(SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0))) {
        Ok(udp) => return Ok((udp, peers)),
        Err(error) => error,
    };
    let reachable: Vec<_> =
        peers.contacts().iter().filter(|it| it.address.is_ipv4()).copied().collect();
    if reachable.is_empty() {
        Err(error)
    } else {
        Ok((ipv4()?, Arc::new(AddressBook::new(reachable))))
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Duration;

    use larkspur_chain_view::testing;
    use larkspur_wire::Contact;

    use super::*;

    /// The socket batches what it sends. Here nothing follows the turn, so a request that was left
    /// in the batch never arrives. The timeout only keeps the test from hanging.
    #[test]
    fn requests_leave_in_the_turn_that_made_them() {
        let custodian = UdpSocket::bind("127.0.0.1:0").unwrap();
        custodian.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let (validator, address) = (testing::BUILDER.validator, custodian.local_addr().unwrap());
        let peers = Arc::new(AddressBook::new(vec![Contact { validator, address }]));
        let slot = Arc::new(testing::slot(0, Time(0)));
        let read = Read { slot, header: None, bytes: 0..1, patience: Duration::from_secs(3600) };
        let udp = Udp::bind(([127, 0, 0, 1], 0).into()).unwrap();

        let mut driver =
            Driver::new(Network::full_size([0; 32]), (udp, peers), 100_000_000, read).unwrap();
        driver.turn().unwrap();

        let (_, from) = custodian.recv_from(&mut [0; 2048]).expect("the request was sent");
        assert_eq!(from, driver.udp.address().unwrap());
    }
}
