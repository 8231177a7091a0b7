//! What a datagram costs through the runtime's socket.
//!
//! ```text
//! cargo run --release -p larkspur-lab --example socket_costs
//! ```
//!
//! One thread sends bursts over loopback and then reads them, so sending includes delivering. Each
//! figure is the median over many bursts, for one datagram.

use std::io;
use std::net::SocketAddr;
use std::time::Instant;

use bytes::Bytes;
use larkspur_runtime::Socket;

const BURSTS: usize = 3000;
/// A name, a datagram's length, and the datagrams of a burst as so many runs of so many.
const TRAFFIC: [(&str, usize, u8, usize); 3] =
    [("polls", 60, 16, 1), ("pieces", 1400, 16, 1), ("seeds", 1400, 1, 44)];

fn main() -> io::Result<()> {
    let anywhere = SocketAddr::from(([0, 0, 0, 0], 0));
    let (mut sender, mut receiver) = (Socket::bind(anywhere)?, Socket::bind(anywhere)?);
    let port = receiver.address()?.port();
    for (kind, len, runs, run) in TRAFFIC {
        let recipients = |number| vec![SocketAddr::from(([127, 0, 0, number], port)); run];
        let burst: Vec<_> = (1..=runs).flat_map(recipients).collect();
        let (datagram, mut sending, mut receiving) = (Bytes::from(vec![1; len]), vec![], vec![]);
        for _ in 0..BURSTS {
            let began = Instant::now();
            burst.iter().for_each(|&to| sender.send(to, datagram.clone()));
            sender.flush();
            let sent = Instant::now();
            while receiver.receive()?.is_some() {}
            receiving.push(sent.elapsed());
            sending.push(sent - began);
        }
        let [send, receive] = [sending, receiving].map(|mut times| {
            times.sort_unstable();
            times[BURSTS / 2].as_nanos() as usize / burst.len()
        });
        println!("{kind:<8}send{send:>6} ns, receive{receive:>6} ns");
    }
    Ok(())
}
