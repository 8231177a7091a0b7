//! The accept loop itself, and what a handler knows of its connection.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Party;
use super::ration::{Claim, Ration};
use super::turns::Turns;

/// Connections of strangers on one port.
const STRANGERS_MAX: usize = 2048;
/// How long a stranger's connection counts as new. An honest client needs three round trips.
const STRANGER_GRACE: Duration = Duration::from_secs(2);
/// Identified connections on one port: one for each put that can wait, or each node of a host.
const IDENTIFIED_MAX: usize = 16_384;
/// How long an identified connection may be idle and not be the first to go, whoever has most.
const IDENTIFIED_GRACE: Duration = Duration::from_hours(24 * 365);
/// Connections that the kernel keeps until they are accepted.
const BACKLOG: i32 = 4096;
/// How long to wait after the system has refused to accept a connection.
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(10);

/// What a handler knows of the connection that it serves.
#[derive(Clone, Debug)]
pub struct Connection {
    /// The address of the other end.
    pub peer: SocketAddr,
    identified: Arc<Ration>,
    /// Its place among those, or `None` if every one of them had a call in progress.
    place: Arc<OnceLock<Option<Claim>>>,
}

impl Connection {
    /// Records that `party` has a right to use this port. The first call counts.
    pub fn identify(&self, party: Party) {
        self.place.get_or_init(|| self.identified.seize(party, IDENTIFIED_GRACE));
    }

    /// Does `work` for this connection, which meanwhile cannot be closed to make room. All such
    /// calls on one port must together stay within [`calls_max`].
    pub async fn kept_open<T>(&self, work: impl Future<Output = T>) -> T {
        let place = self.place.get().and_then(Option::as_ref);
        place.inspect(|place| place.set_due(None));
        // If `work` is dropped before its end, so is the connection.
        let done = work.await;
        place.inspect(|place| place.set_due(Some(Instant::now() + IDENTIFIED_GRACE)));
        done
    }
}

/// The files that this process may open.
fn files_max() -> usize {
    getrlimit(Resource::Nofile).maximum.map_or(usize::MAX, |files| files as usize)
}

/// The identified connections on one port, so that a process with two cannot run out of file descriptors.
fn identified_max() -> usize {
    IDENTIFIED_MAX.min(files_max() / 3)
}

/// The calls that may be in progress on one port. The other connections are idle, or being refused.
pub fn calls_max() -> usize {
    identified_max() / 16 * 15
}

/// Listens at `address`, or takes over standard input if that is a socket which already does.
///
/// A supervisor that keeps the socket, as systemd does with `StandardInput=socket`, lets clients
/// wait through a start or a restart, where they would otherwise be refused.
pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let inherited = io::stdin().as_fd().try_clone_to_owned().map(TcpListener::from).ok();
    let inherited = inherited.filter(|it| it.local_addr().is_ok_and(|bound| bound == address));
    inherited.map_or_else(|| TcpListener::bind(address), Ok)
}

/// Runs `handle` on each connection until `closing`, and then waits for those that are open.
/// Dropping the future closes them all.
pub async fn serve<F: Future + Send + 'static>(
    listener: TcpListener,
    closing: impl Future,
    handle: impl Fn(TcpStream, Connection) -> F,
) -> io::Result<()> {
    socket2::SockRef::from(&listener).listen(BACKLOG)?;
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let port = Arc::new(Port::new(listener.local_addr()?));
    let (mut closing, mut open) = (pin!(closing), JoinSet::new());
    loop {
        let accepted = tokio::select! {
            _ = &mut closing => break,
            Some(_) = open.join_next() => continue,
            accepted = listener.accept() => accepted,
        };
        let Ok((stream, peer)) = accepted else {
            tokio::time::sleep(ACCEPT_AGAIN_AFTER).await;
            continue;
        };
        // A vote must not wait for the acknowledgement of the verdict just before it.
        _ = stream.set_nodelay(true);
        let connection =
            Connection { peer, identified: port.identified.clone(), place: Arc::default() };
        let Some(place) = port.strangers.seize(Party::at(peer), STRANGER_GRACE) else { continue };
        open.spawn(port.clone().attend(place, connection.clone(), handle(stream, connection)));
    }
    drop(listener);
    while open.join_next().await.is_some() {}
    Ok(())
}

/// What the connections to one port share.
struct Port {
    strangers: Ration,
    identified: Arc<Ration>,
    turns: Turns,
}

impl Port {
    fn new(address: SocketAddr) -> Self {
        let maximum = getrlimit(Resource::Nofile).maximum;
        _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let connections = |whose, count| {
            Ration::new(format!("connections of {whose} to {address}"), count, f64::INFINITY)
        };
        Self {
            strangers: connections("strangers", STRANGERS_MAX.min(files_max() / 8)),
            identified: Arc::new(connections("known clients", identified_max())),
            turns: Turns::new(),
        }
    }

    /// Runs `handler` until it ends, or until its connection loses its place.
    async fn attend(self: Arc<Self>, place: Claim, connection: Connection, handler: impl Future) {
        let mut handler = pin!(handler);
        let as_stranger =
            self.turns
                .run_until(Party::at(connection.peer), handler.as_mut(), || connection.place.get());
        let identified =
            tokio::select! { identified = as_stranger => identified, () = place.revoked() => None };
        drop(place);
        if let Some(Some(place)) = identified {
            tokio::select! { _ = handler => (), () = place.revoked() => () }
        }
    }
}

#[cfg(test)]
mod tests;
