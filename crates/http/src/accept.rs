//! The accept loop itself, and what a handler knows of its connection.

use std::future::poll_fn;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::pin::{Pin, pin};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Party;
use super::gate::{Familiar, Gate};
use super::ration::{Claim, Ration};
use super::shares::{Share, Shares};
use super::turns::{Turns, timed};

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
/// The strangers who can come after the gate has shut: those who were queued, and those in a handshake.
const STRAGGLERS_MAX: usize = 2 * BACKLOG as usize;
/// How long to wait after the system has refused to accept a connection.
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(10);

/// The right to use a port. Dropping it closes every connection that was last identified with it.
#[derive(Debug, Default)]
pub struct Pass(watch::Sender<()>);

/// What a handler knows of the connection that it serves.
#[derive(Clone, Debug)]
pub struct Connection {
    /// The address of the other end.
    pub peer: SocketAddr,
    identified: Arc<Ration>,
    /// Its place among those, or `None` if every one of them had a call in progress.
    place: Arc<OnceLock<Option<Claim>>>,
    shares: Arc<Shares>,
    standing: Arc<Mutex<Standing>>,
    familiar: Arc<Familiar>,
}

/// In whose time a connection is served.
#[derive(Clone, Debug, Default)]
enum Standing {
    #[default]
    Stranger,
    /// The channel closes with its [`Pass`].
    Client(Arc<Share>, watch::Receiver<()>),
    Trusted,
}

impl Connection {
    /// Records that `party` may use this port for as long as `pass` lasts. A proxy may bring several
    /// parties on one connection. Its place is then the first one's, and all else is the latest one's.
    pub fn identify(&self, party: Party, pass: &Pass) {
        self.admit(party, Standing::Client(self.shares.of(party), pass.0.subscribe()));
    }

    /// Records that `party` is one on which this process depends, so that it never waits for a turn.
    /// New connections from its address then go ahead of other strangers'.
    pub fn trust(&self, party: Party) {
        self.familiar.add(self.peer.ip());
        self.admit(party, Standing::Trusted);
    }

    fn admit(&self, party: Party, standing: Standing) {
        self.place.get_or_init(|| self.identified.seize(party, IDENTIFIED_GRACE));
        *self.standing.lock() = standing;
    }

    /// Waits until this connection may begin another request.
    pub(crate) async fn begin_request(&self) {
        let Standing::Client(share, _) = self.standing.lock().clone() else { return };
        share.begin_request().await;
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
    // To rest would hold up all who are queued. So the gate keeps accepting within its budget, and
    // this loop rests only for a flood that passes the gate.
    let (mut gate, mut must_rest) = (Gate::new(&listener), false);
    loop {
        let next = async {
            if must_rest {
                port.turns.may_accept().await;
            }
            poll_fn(|task| port.turns.charge_accepting(|| listener.poll_accept(task))).await
        };
        let accepted = tokio::select! {
            _ = &mut closing => break,
            Some(_) = open.join_next() => continue,
            () = gate.reopen() => continue,
            accepted = next => accepted,
        };
        let Ok((stream, peer)) = accepted else {
            tokio::time::sleep(ACCEPT_AGAIN_AFTER).await;
            continue;
        };
        let attend = || {
            // A vote must not wait for the acknowledgement of the verdict just before it.
            _ = stream.set_nodelay(true);
            let Some(place) = port.strangers.seize(Party::at(peer), STRANGER_GRACE) else { return };
            let connection = port.connection(peer);
            let handler = Box::pin(handle(stream, connection.clone()));
            open.spawn(port.clone().attend(place, connection, handler));
        };
        let ((), time) = port.turns.charge_accepting(|| timed(attend));
        must_rest = if port.familiar.contains(peer.ip()) {
            !port.turns.accept_express(time)
        } else if let Some(until) = port.turns.accepting_spent_until() {
            port.turns.charge_accepting(|| gate.shut(&port.familiar, until)) > STRAGGLERS_MAX
        } else {
            false
        };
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
    familiar: Arc<Familiar>,
    shares: Arc<Shares>,
}

/// Remembers that a handler wants to be polled, until it has a turn.
#[derive(Default)]
struct Woken(Notify);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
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
            familiar: Arc::default(),
            shares: Arc::new(Shares::new()),
        }
    }

    fn connection(&self, peer: SocketAddr) -> Connection {
        let (identified, shares) = (self.identified.clone(), self.shares.clone());
        let (place, standing) = Default::default();
        Connection { peer, identified, place, shares, standing, familiar: self.familiar.clone() }
    }

    /// Runs `handler` until it ends, or until its connection loses its place or its pass.
    async fn attend(
        self: Arc<Self>,
        place: Claim,
        connection: Connection,
        mut handler: Pin<Box<impl Future>>,
    ) {
        let woken = Arc::new(Woken::default());
        woken.wake_by_ref();
        let as_stranger = async {
            while connection.place.get().is_none() {
                self.poll_in_turn(&connection, handler.as_mut(), &woken).await?;
            }
            connection.place.get()?.as_ref()
        };
        let identified =
            tokio::select! { identified = as_stranger => identified, () = place.revoked() => None };
        drop(place);
        let Some(place) = identified else { return self.turns.charge_accepting(|| drop(handler)) };
        let rest = async {
            while self.poll_in_turn(&connection, handler.as_mut(), &woken).await.is_some() {}
        };
        tokio::select! { () = rest => (), () = place.revoked() => () }
    }

    /// Polls `handler` once it is `woken` and has a turn. `None` means that its connection is to be closed.
    async fn poll_in_turn(
        &self,
        connection: &Connection,
        handler: Pin<&mut impl Future>,
        woken: &Arc<Woken>,
    ) -> Option<()> {
        let waker = Waker::from(woken.clone());
        let poll = || handler.poll(&mut Context::from_waker(&waker)).is_pending().then_some(());
        let standing = connection.standing.lock().clone();
        match standing {
            Standing::Stranger => {
                woken.0.notified().await;
                if self.familiar.contains(connection.peer.ip()) && self.turns.has_express_time() {
                    let polled = self.turns.express(poll);
                    tokio::task::coop::consume_budget().await;
                    return polled;
                }
                self.turns.in_turn(Party::at(connection.peer), poll).await
            }
            Standing::Client(share, mut pass) => {
                let polled = async {
                    woken.0.notified().await;
                    share.in_turn(poll).await
                };
                tokio::select! { biased; _ = pass.changed() => None, polled = polled => polled }
            }
            Standing::Trusted => {
                woken.0.notified().await;
                // A handler that has woken itself must not keep the worker.
                tokio::task::coop::consume_budget().await;
                poll()
            }
        }
    }
}

#[cfg(test)]
mod tests;
