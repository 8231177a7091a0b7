//! Making the MACs of one turn's datagrams side by side, which takes a fraction of the time.

use std::net::SocketAddr;

use bytes::Bytes;
use larkspur_wire::{Purpose, Seal};

use crate::transport::Transport;

/// The most datagrams that wait for their MACs.
const BLANKS_MAX: usize = 32;

/// Where a datagram goes, and what it is for.
type Route = (SocketAddr, Purpose);

/// The datagrams of this turn whose tags are still blank.
#[derive(Default)]
pub(super) struct Blanks {
    routes: Vec<Route>,
    datagrams: Vec<(Bytes, Seal)>,
}

impl Blanks {
    /// Sends a datagram. One that has a `seal` gets its tag first, by the next [`Blanks::flush`] at the latest.
    pub fn send(
        &mut self,
        transport: &mut impl Transport,
        route: Route,
        bytes: Bytes,
        seal: Option<Seal>,
    ) {
        let Some(seal) = seal else { return send(transport, route, bytes) };
        self.routes.push(route);
        self.datagrams.push((bytes, seal));
        if self.routes.len() == BLANKS_MAX {
            self.flush(transport);
        }
    }

    /// Seals and sends them all, in their order.
    pub fn flush(&mut self, transport: &mut impl Transport) {
        if !self.routes.is_empty() {
            let sealed = self.routes.drain(..).zip(Seal::fill_in(&mut self.datagrams));
            sealed.for_each(|(route, bytes)| send(transport, route, bytes));
        }
    }
}

fn send(transport: &mut impl Transport, (to, purpose): Route, bytes: Bytes) {
    match purpose {
        Purpose::Hello => transport.send_as_stranger(to, bytes),
        _ => transport.send(to, bytes),
    }
}
