//! What a datagram costs through the runtime's socket, and through `quinn-udp`.
//!
//! ```text
//! cargo run --release -p larkspur-lab --example socket_costs
//! ```
//!
//! One thread sends bursts over loopback and then reads them, so sending includes delivering. Each
//! figure is the median over many bursts, for one datagram.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::time::Instant;

use bytes::Bytes;
use larkspur_node::runtime::Socket;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};

const BURSTS: usize = 3000;
/// A name, a datagram's length, and the datagrams of a burst as so many runs of so many.
const TRAFFIC: [(&str, usize, usize, usize); 3] =
    [("polls", 60, 16, 1), ("pieces", 1400, 16, 1), ("seeds", 1400, 1, 44)];

/// One way to use a socket.
trait Port {
    fn open() -> io::Result<(SocketAddr, Self)>
    where
        Self: Sized;
    fn send(&mut self, runs: &[SocketAddr], datagram: &Bytes, run: usize) -> io::Result<()>;
    /// Reads all that waits, and counts it.
    fn drain(&mut self) -> io::Result<usize>;
}

impl Port for Socket {
    fn open() -> io::Result<(SocketAddr, Self)> {
        let socket = Socket::bind(([0, 0, 0, 0], 0).into())?;
        Ok((socket.address()?, socket))
    }

    fn send(&mut self, runs: &[SocketAddr], datagram: &Bytes, run: usize) -> io::Result<()> {
        runs.iter().for_each(|&to| (0..run).for_each(|_| Socket::send(self, to, datagram.clone())));
        self.flush();
        Ok(())
    }

    fn drain(&mut self) -> io::Result<usize> {
        std::iter::from_fn(|| self.receive().transpose()).map(|it| it.map(|_| 1)).sum()
    }
}

struct Quinn {
    socket: UdpSocket,
    state: UdpSocketState,
    run: Vec<u8>,
    /// It always asks the kernel to merge arrivals, so each buffer must hold a whole packet.
    buffers: Vec<Vec<u8>>,
}

impl Port for Quinn {
    fn open() -> io::Result<(SocketAddr, Self)> {
        let socket = UdpSocket::bind("0.0.0.0:0")?;
        let (state, buffers) =
            (UdpSocketState::new((&socket).into())?, vec![vec![0; 1 << 16]; BATCH_SIZE]);
        Ok((socket.local_addr()?, Self { socket, state, run: Vec::new(), buffers }))
    }

    fn send(&mut self, runs: &[SocketAddr], datagram: &Bytes, run: usize) -> io::Result<()> {
        runs.iter().try_for_each(|&destination| {
            self.run.clear();
            (0..run).for_each(|_| self.run.extend_from_slice(datagram));
            let (contents, segment_size) = (&self.run, Some(datagram.len()));
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            self.state.try_send((&self.socket).into(), &transmit)
        })
    }

    fn drain(&mut self) -> io::Result<usize> {
        let mut buffers: Vec<_> = self.buffers.iter_mut().map(|it| IoSliceMut::new(it)).collect();
        let mut notes = [RecvMeta::default(); BATCH_SIZE];
        let packets = self.state.recv((&self.socket).into(), &mut buffers, &mut notes)?;
        let filled = buffers.iter().zip(&notes).take(packets);
        let datagrams = filled.flat_map(|(buffer, note)| buffer[..note.len].chunks(note.stride));
        Ok(datagrams.map(|it| std::hint::black_box(Bytes::copy_from_slice(it))).count())
    }
}

fn measure<P: Port>(name: &str) -> io::Result<()> {
    let ((_, mut sender), (address, mut receiver)) = (P::open()?, P::open()?);
    for (kind, len, runs, run) in TRAFFIC {
        let to: Vec<_> =
            (1..=runs as u8).map(|it| ([127, 0, 0, it], address.port()).into()).collect();
        let (datagram, mut sending, mut receiving) = (vec![1; len].into(), Vec::new(), Vec::new());
        for _ in 0..BURSTS {
            let began = Instant::now();
            sender.send(&to, &datagram, run)?;
            let sent = Instant::now();
            assert_eq!(receiver.drain()?, runs * run);
            receiving.push(sent.elapsed());
            sending.push(sent - began);
        }
        let [send, receive] = [sending, receiving].map(|mut times| {
            times.sort_unstable();
            times[BURSTS / 2].as_nanos() as usize / (runs * run)
        });
        println!("{name:<10}{kind:<8}send{send:>6} ns, receive{receive:>6} ns");
    }
    Ok(())
}

fn main() -> io::Result<()> {
    measure::<Socket>("ours")?;
    measure::<Quinn>("quinn-udp")
}
