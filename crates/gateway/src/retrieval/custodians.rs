//! Reading from custodians for real. Each read that is running has a thread and a reader.
//!
//! A reader that has been prompt waits for the next read of its blob, which then needs no socket,
//! manifest, cookies or trials.

mod background;
mod cache;
mod driver;
mod joined;
mod shares;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use larkspur_chain_view::state::NodeState;
use larkspur_grid::Manifest;
use larkspur_http::Party;
use larkspur_protocol::{AddressBook, LinkRates, Read, ReadError, Retrieved};
use larkspur_rollup::bundle::Table;
use larkspur_runtime::{ReadingPort, Udp, system_time};
use larkspur_wire::{Contact, Decision, Header, HeaderId, Network};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{sleep, timeout};

use self::background::is_quiet;
pub use self::background::read_mbit_min;
pub use self::cache::Cached;
pub use self::driver::read_from_custodians;
use self::driver::{Driver, bind_for};
pub use self::joined::Joined;
use self::shares::Link;
use super::informants::Informants;

/// Reads at once for each [`ReadClass`].
pub(super) const READS_MAX: usize = 32;
/// How long the read for a get may take.
const GET_PATIENCE: Duration = Duration::from_secs(30);
/// How often a read's patience doubles at most.
const DOUBLINGS_MAX: u32 = 3;
/// How many reads that have run out of time are remembered.
const SETBACKS_MAX: usize = 4096;
/// How long a read may take, besides twice its bytes' time, before its list of peers is blamed.
const PROMPT: Duration = Duration::from_secs(1);
/// How often a read that is not prompt is given the lists of peers as they then are.
const RELIST_EVERY: Duration = Duration::from_secs(1);
/// The first read of a table. It covers a hundred payloads.
const FIRST_READ_BYTES: usize = 4096;
/// How long a reader waits for another read of its blob. Its custodians' cookies outlast that.
const IDLE_MAX: Duration = Duration::from_secs(5);

/// What a read is for. Each class has threads of its own, so that none can starve another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReadClass {
    /// For a put that waits to be confirmed.
    Put,
    /// For a get of this party, which waits for its bytes.
    Get(Party),
    /// One that nobody waits for. It does not start early in a slot, when links are busiest.
    Background,
}

/// Why a gateway's read failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum Unread {
    #[error(transparent)]
    Network(#[from] ReadError),
    #[error(transparent)]
    Local(#[from] io::Error),
    #[error("the read that several gets were sharing has failed")]
    Shared,
    #[error("this gateway knows no peer yet")]
    NoPeers,
    #[error("this gateway has no decision on that slot, which may be more than an hour old")]
    NoDecision,
}

/// What a read has brought, in memory that several holders can share.
#[derive(Clone)]
pub struct Excerpt {
    /// The header that commits to the bytes, with the builder's signature.
    pub signed: Header,
    /// The manifest that the header commits to.
    pub manifest: Arc<Manifest>,
    /// The bytes that were asked for.
    pub bytes: Bytes,
    /// Whether they are known to have a proof. If not, they may still have one.
    pub is_provable: bool,
}

/// The network's custodians, as a gateway reaches them.
#[async_trait]
pub trait Custodians: Send + Sync {
    /// Reads `bytes` of the blob that `decision` accepted, and verifies them against its header.
    async fn read(
        &self,
        class: ReadClass,
        decision: &Decision,
        bytes: Range<usize>,
    ) -> Result<Retrieved, Unread>;

    /// The same as [`read`](Self::read), but a cache need not copy what it gives.
    async fn excerpt(
        &self,
        class: ReadClass,
        decision: &Decision,
        bytes: Range<usize>,
    ) -> Result<Excerpt, Unread> {
        let Retrieved { signed, manifest, bytes, is_provable, .. } =
            self.read(class, decision, bytes).await?;
        Ok(Excerpt { signed, manifest, bytes: bytes.into(), is_provable })
    }

    /// Reads the start of that blob, with all of its table.
    async fn read_table(&self, class: ReadClass, decision: &Decision) -> Result<Retrieved, Unread> {
        let start = self.read(class, decision, 0..FIRST_READ_BYTES).await?;
        match Table::bytes_needed(&start.bytes, decision.info.version()) {
            ..=FIRST_READ_BYTES => Ok(start),
            needed => self.read(class, decision, 0..needed).await,
        }
    }
}

/// How often the reads of some bytes of a slot have run out of time since the last that succeeded.
///
/// Each attempt begins from nothing, and a rebuild may need more of a shared link than the first
/// patience gives it. So each setback doubles that.
#[derive(Default)]
struct Setbacks(Mutex<BTreeMap<(u64, usize, usize), u32>>);

impl Setbacks {
    fn patience(&self, first: Duration, slot: u64, bytes: &Range<usize>) -> Duration {
        first * (1 << self.0.lock().get(&(slot, bytes.start, bytes.end)).unwrap_or(&0))
    }

    /// Notes how a read has ended. More time is of use only to one that had found the header.
    fn note<T>(&self, slot: u64, bytes: &Range<usize>, outcome: &Result<T, ReadError>) {
        let (mut counts, key) = (self.0.lock(), (slot, bytes.start, bytes.end));
        let earlier = counts.remove(&key).unwrap_or(0);
        if matches!(outcome, Err(ReadError::TimedOut { .. })) {
            counts.insert(key, DOUBLINGS_MAX.min(earlier + 1));
        }
        if counts.len() > SETBACKS_MAX {
            counts.pop_first();
        }
    }
}

/// The readers that wait for another read, oldest first, each with its blob and since when it has waited.
#[derive(Default)]
struct Idle(Mutex<VecDeque<(Option<HeaderId>, Instant, Driver)>>);

impl Idle {
    /// The latest reader of the blob with this `header`. Those that have waited too long are closed.
    fn take(&self, header: Option<HeaderId>) -> Option<Driver> {
        let mut idle = self.0.lock();
        let stale = idle.partition_point(|(_, since, _)| since.elapsed() > IDLE_MAX);
        let _closed = Vec::from_iter(idle.drain(..stale));
        let latest = idle.iter().rposition(|(own, ..)| *own == header);
        let driver = latest.and_then(|at| idle.remove(at));
        drop(idle);
        driver.map(|(.., driver)| driver)
    }

    fn keep(&self, header: Option<HeaderId>, driver: Driver) {
        let mut idle = self.0.lock();
        if idle.len() == READS_MAX {
            idle.pop_front();
        }
        idle.push_back((header, Instant::now(), driver));
    }
}

/// The custodians among a process's peers. Each read has a share of the link.
/// It starts with one list of peers, and tries them all if it is not prompt.
pub struct Peers {
    /// The node in this process, which no list of peers has.
    own: Option<Contact>,
    /// The port to read from, if not a new one for each read.
    port: Option<ReadingPort>,
    network: Network,
    state: NodeState,
    link: Arc<Link>,
    setbacks: Arc<Setbacks>,
    threads: [Arc<Semaphore>; 3],
    informants: Arc<Mutex<Informants>>,
    idle: Arc<Idle>,
}

impl Peers {
    /// Reads from the peers that `state` knows, at up to `bits_per_s`.
    pub fn new(network: Network, state: NodeState, bits_per_s: u64) -> Self {
        let threads = std::array::from_fn(|_| Arc::new(Semaphore::new(READS_MAX)));
        Self {
            own: None,
            port: None,
            network,
            state,
            link: Link::new(bits_per_s),
            setbacks: Arc::default(),
            threads,
            informants: Arc::default(),
            idle: Arc::default(),
        }
    }

    /// Has it ask the node in this process too.
    pub fn beside(self, own: Option<Contact>) -> Self {
        Self { own, ..self }
    }

    /// Has it read from `port`, which serves one read at a time.
    pub fn through(self, port: ReadingPort) -> Self {
        Self { port: Some(port), ..self }
    }

    fn threads(&self, class: ReadClass) -> &Arc<Semaphore> {
        match class {
            ReadClass::Put => &self.threads[0],
            ReadClass::Get(_) => &self.threads[1],
            ReadClass::Background => &self.threads[2],
        }
    }
}

#[async_trait]
impl Custodians for Peers {
    async fn read(
        &self,
        class: ReadClass,
        decision: &Decision,
        bytes: Range<usize>,
    ) -> Result<Retrieved, Unread> {
        if matches!(class, ReadClass::Background) {
            while self.state.read(|snapshot| is_quiet(&snapshot.schedule, system_time())) {
                sleep(Duration::from_millis(100)).await;
            }
        }
        // The others try again, with the peers that are known by then.
        let patience = if matches!(class, ReadClass::Get(_)) {
            GET_PATIENCE
        } else {
            self.network.timing.slot()
        };
        let header = Some(decision.header().expect("only accepted blobs are read"));
        let (slot, setbacks) = (decision.info.clone(), self.setbacks.clone());
        let longer = setbacks.patience(patience, slot.slot, &bytes);
        let read = Read { slot, header, bytes: bytes.clone(), patience: longer };
        // A reader with no peers would only hold a thread and a share of the link.
        let has_peers = self.state.wait_for(|it| (!it.peers.contacts().is_empty()).then_some(()));
        timeout(patience, has_peers).await.map_err(|_| Unread::NoPeers)?;
        let thread = self.threads(class).clone().acquire_owned().await;
        let (network, informants) = (self.network, self.informants.clone());
        let (list, peers) = self.state.read(|snapshot| {
            let list = informants.lock().best(snapshot.peer_lists.len());
            (list, snapshot.peer_lists.get(list).unwrap_or(&snapshot.peers).clone())
        });
        let peers = match self.own.filter(|own| peers.get(own.validator).is_none()) {
            Some(own) => Arc::new(AddressBook::new([peers.contacts(), &[own]].concat())),
            None => peers,
        };
        let (slot, link) = (read.slot.slot, self.link.clone());
        let (state, port, idle) = (self.state.clone(), self.port.clone(), self.idle.clone());
        // The caller's shares end with this call, so the read must not outlive it.
        let (caller, _waiting) = oneshot::channel::<()>();
        let outcome = tokio::task::spawn_blocking(move || {
            let running = link.join(class);
            let mut share = running.bits_per_s();
            let (began, patience, mut least) = (Instant::now(), read.patience, share);
            let mut relist_after = PROMPT;
            let on_link = |share: u64| {
                Duration::from_secs_f64(8.0 * bytes.len() as f64 / share.max(1) as f64)
            };
            let mut driver = match (idle.take(header), &port) {
                (Some(mut driver), _) => {
                    driver.reader.read_on(read.bytes, patience);
                    driver.reader.set_link(driver.now(), LinkRates::new(share, share));
                    driver
                }
                (None, Some(port)) => Driver::new(network, (Udp::on(port)?, peers), share, read)?,
                (None, None) => {
                    let lists = state.read(|snapshot| snapshot.peer_lists.clone());
                    let mut contacts = lists.iter().flat_map(|list| list.contacts());
                    let needs_ipv6 = contacts.any(|contact| contact.address.is_ipv6());
                    Driver::new(network, bind_for(peers, needs_ipv6)?, share, read)?
                }
            };
            let outcome = driver.run(|reader, now, socket| {
                if caller.is_closed() {
                    return Err(io::ErrorKind::Interrupted.into());
                }
                let due = running.bits_per_s();
                if due != share {
                    (share, least) = (due, least.min(due));
                    reader.set_link(now, LinkRates::new(share, share));
                }
                // Reads with equal shares end together, and must not all run out of time together.
                reader.set_patience((3 * on_link(least)).clamp(patience, 4 * patience));
                if began.elapsed() >= relist_after {
                    relist_after = began.elapsed() + RELIST_EVERY;
                    let lists = state.read(|it| match &it.peer_lists[..] {
                        [] => vec![it.peers.clone()],
                        lists => lists.to_vec(),
                    });
                    let can_reach =
                        if socket.is_ipv4() { SocketAddr::is_ipv4 } else { |_: &_| true };
                    reader.also_try(lists, can_reach);
                }
                Ok(())
            });
            let overdue = began.elapsed().saturating_sub(PROMPT + 2 * on_link(least));
            let delay = match outcome {
                Ok(Ok(_)) => overdue,
                // Such a blob has often left custody, and that should not send puts to a liar's list.
                _ if matches!(class, ReadClass::Background) => PROMPT / 100,
                Err(_) if caller.is_closed() => overdue,
                _ => patience,
            };
            // A read that was given up early says nothing for its list.
            if outcome.is_ok() || !delay.is_zero() {
                informants.lock().note(list, delay);
            }
            if port.is_none()
                && matches!(outcome, Ok(Ok(_)))
                && delay.is_zero()
                && driver.reader.rest()
            {
                idle.keep(header, driver);
            }
            drop((running, thread));
            let outcome = outcome?;
            setbacks.note(slot, &bytes, &outcome);
            Ok(outcome?)
        });
        let outcome = outcome.await.map_err(io::Error::other)?;
        if outcome.is_err() && !matches!(class, ReadClass::Background) {
            self.state.update(|snapshot| snapshot.failed_reads += 1);
        }
        outcome.inspect_err(|error| match error {
            Unread::Local(_) => {
                tracing::warn!(slot, %error, "this host cannot read from custodians")
            }
            _ => tracing::debug!(slot, ?class, %error, "a read failed"),
        })
    }
}

#[cfg(test)]
mod tests {
    use larkspur_chain_view::testing;
    use larkspur_grid::Side;
    use larkspur_wire::{BAND_CUSTODIANS, Contact};

    use larkspur_wire::SLOT;

    use super::*;

    const GET: ReadClass = ReadClass::Get(Party::Client(0));
    const NETWORK: Network = Network {
        side: Side::MIN,
        band_custodians: BAND_CUSTODIANS,
        committee: 1,
        samples: 1,
        ..Network::full_size([0; 32])
    };

    #[test]
    fn a_read_that_keeps_running_out_of_time_gets_more_until_it_succeeds() {
        let (setbacks, bytes) = (Setbacks::default(), 0..4096);
        let timed_out = Err::<(), _>(ReadError::TimedOut { done_bytes: 1, total_bytes: 4096 });
        for slots in [1, 2, 4, 8, 8] {
            assert_eq!(setbacks.patience(SLOT, 7, &bytes), slots * SLOT);
            setbacks.note(7, &bytes, &timed_out);
        }
        assert_eq!(setbacks.patience(SLOT, 8, &bytes), SLOT);
        setbacks.note(7, &bytes, &Ok(()));
        assert_eq!(setbacks.patience(SLOT, 7, &bytes), SLOT);
    }

    /// Nothing answers here, so the read would last for all its patience.
    #[tokio::test]
    async fn a_read_ends_when_its_caller_has_gone() {
        let custodian = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (validator, address) = (testing::BUILDER.validator, custodian.local_addr().unwrap());
        let state = NodeState::default();
        state.set_peers(Arc::new(AddressBook::new(vec![Contact { validator, address }])));
        let peers = Peers::new(NETWORK, state, 100_000_000);
        let timed_out = Err::<(), _>(ReadError::TimedOut { done_bytes: 0, total_bytes: 1 });
        (0..DOUBLINGS_MAX).for_each(|_| peers.setbacks.note(0, &(0..1), &timed_out));
        let (decision, mut request) =
            (larkspur_chain_view::testing::decision(0, None, Some(1)), [0; 2048]);
        tokio::select! {
            _ = peers.read(GET, &decision, 0..1) => panic!("nothing has answered"),
            asked = custodian.recv(&mut request) => assert!(asked.is_ok()),
        }
        let threads = peers.threads(GET).acquire_many(READS_MAX as u32);
        assert!(timeout(2 * GET_PATIENCE, threads).await.is_ok(), "the read goes on");
    }
}
