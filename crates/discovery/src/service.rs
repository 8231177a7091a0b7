//! The discv5 service: its own record, and one exchange with another node.

use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use discv5::{ConfigBuilder, Discv5, Enr, Event, ListenConfig, NodeContact};
use futures_util::future::join_all;
use larkspur_chain_view::location::Location;
use larkspur_protocol::AddressBook;
use larkspur_runtime::{LocalAddresses, SidePort};
use larkspur_wire::{Addresses, SecretKey, Validator};
use parking_lot::{Mutex, RwLock};
use tokio::net::UdpSocket;
use tokio::sync::mpsc::Receiver;
use tokio::time::{sleep, timeout};

use super::informants::Informants;
use super::path::Echoes;
use super::record;
use super::sockets::{self, Sockets};

/// How long an answer is waited for: a handshake and a retry.
const PATIENCE: Duration = Duration::from_secs(3);
/// The records in an answer to `FINDNODE`, besides the node's own. They fit one datagram. discv5
/// takes in one request for each datagram that it sends, and queues the others without bound.
const RECORDS_MAX: usize = 3;
/// The buckets that a stock boot node is asked for. All but one record in 256 are in these.
const STOCK_DISTANCES: RangeInclusive<u64> = 249..=256;
/// What one start of discv5 may take in for itself. A peer can make it keep some thirty times that
/// until it stops, such as the parts of answers that are never finished.
const INTAKE_BYTES_MAX: usize = 512 << 10;
/// The same while a slot is decided. A peer can also make it save up a request for each of its own,
/// and then send them all at once.
const INTAKE_WHILE_DECIDING_BYTES_MAX: usize = 64 << 10;
/// What it must also have sent. It keeps little of a datagram that it does not answer.
const WORN_SENT_BYTES_MIN: usize = 64 << 10;
/// What it may take in even so. An answer that the kernel refuses does not count as sent.
const UNANSWERED_INTAKE_BYTES_MAX: usize = 32 << 20;
/// How long a start lasts at least between slots, so that handshakes get through under any flood.
const LIFE_MIN: Duration = Duration::from_secs(1);
/// How often the intake is looked at.
const INTAKE_LOOK_EVERY: Duration = Duration::from_millis(25);
/// The datagram of a `TALKREQ`, or of an answer, that has no content.
const TALK_BYTES_MIN: usize = 90;
/// How long discv5 shuns a peer that has misbehaved. Its list of those has no bound.
const BAN: Duration = Duration::from_secs(12);

/// A running discv5 service, which can be started again on the same sockets.
pub struct Service {
    running: RwLock<Arc<Running>>,
    pub(super) seed: [u8; 32],
    /// The key that the chain knows this node by.
    pub(super) key: SecretKey,
    port: Mutex<Port>,
    /// Sends probes, which are no packets of discv5, from its port.
    pub(super) side_port: Mutex<SidePort>,
    pub(super) echoes: Echoes,
    /// Whom to ask for addresses and for reports on the chain.
    pub informants: Informants,
}

/// Discovery's port, and the sockets on it that discv5 uses at present.
struct Port {
    sockets: Sockets,
    in_use: Vec<Arc<UdpSocket>>,
    /// The addresses that those were chosen for, and the same for the side port.
    local: Option<Addresses>,
    side_sources: LocalAddresses,
    is_deaf: bool,
}

impl Port {
    /// The sockets for a machine whose `local` addresses are these. They are kept until those change.
    fn sockets_at(&mut self, local: Addresses) -> io::Result<Vec<Arc<UdpSocket>>> {
        if self.local.replace(local) != Some(local) {
            let register = |socket| UdpSocket::from_std(socket).map(Arc::new);
            self.in_use =
                self.sockets.at(local)?.into_iter().map(register).collect::<Result<_, _>>()?;
            self.side_sources.set(local);
            self.set_deaf(self.is_deaf);
        }
        Ok(self.in_use.clone())
    }

    fn set_deaf(&mut self, is_deaf: bool) {
        self.is_deaf = is_deaf;
        self.in_use.iter().for_each(|socket| sockets::set_deaf((&**socket).into(), is_deaf));
    }
}

/// One start of discv5, which fixes its IP families. It stops once it is dropped.
struct Running {
    discv5: Arc<Discv5>,
    /// An address of each family that this machine could send in.
    families: Addresses,
    /// The addresses of the protocol's port.
    own: Addresses,
    /// What the process had received before this start, and what discv5 has handed on since.
    spared_bytes: AtomicUsize,
    /// What the process had sent before this start, and when that was.
    began: (usize, Instant),
}

impl Running {
    /// Starts discv5 with `record`. It uses IPv6 only if `own` has that family, since it then prefers
    /// that for its look-ups.
    async fn start(
        sockets: &[Arc<UdpSocket>],
        seed: &[u8; 32],
        record: Enr,
        own: Addresses,
    ) -> io::Result<(Arc<Self>, Receiver<Event>)> {
        let of = |is_ipv6| {
            sockets
                .iter()
                .find(|it| it.local_addr().is_ok_and(|it| it.is_ipv6() == is_ipv6))
                .cloned()
        };
        let ipv4 = of(false);
        let ipv6 = of(true).filter(|_| ipv4.is_none() || own.iter().any(|it| it.is_ipv6()));
        let bound = [&ipv4, &ipv6].into_iter().flatten().filter_map(|it| it.local_addr().ok());
        let families = bound.filter(|&it| own.is_empty() || own.like(it).is_some()).collect();
        let config = ConfigBuilder::new(ListenConfig::FromSockets { ipv4, ipv6 })
            .table_filter(record::filter_for(own))
            .max_nodes_response(RECORDS_MAX)
            .ban_duration(Some(BAN))
            .disable_report_discovered_peers()
            .disable_enr_update()
            .build();
        let failed = |error: discv5::Error| io::Error::other(error.to_string());
        let mut discv5 =
            Discv5::new(record, record::key(seed), config).map_err(io::Error::other)?;
        discv5.start().await.map_err(failed)?;
        let events = discv5.event_stream().await.map_err(failed)?;
        let before = Discv5::metrics();
        let (spared_bytes, began) = (before.bytes_recv.into(), (before.bytes_sent, Instant::now()));
        Ok((
            Arc::new(Self { discv5: Arc::new(discv5), families, own, spared_bytes, began }),
            events,
        ))
    }

    fn is_worn_out(&self, is_deciding: bool) -> bool {
        let (now, (sent_before, began_at)) = (Discv5::metrics(), self.began);
        let intake = now.bytes_recv.saturating_sub(self.spared_bytes.load(Ordering::Relaxed));
        is_worn_out(
            intake,
            now.bytes_sent.saturating_sub(sent_before),
            began_at.elapsed(),
            is_deciding,
        )
    }
}

/// Whether a start of this `age` is due to end, after these bytes in and out.
fn is_worn_out(intake: usize, sent: usize, age: Duration, is_deciding: bool) -> bool {
    match (sent >= WORN_SENT_BYTES_MIN, is_deciding) {
        (false, _) => intake >= UNANSWERED_INTAKE_BYTES_MAX && age >= LIFE_MIN,
        (true, false) => intake >= INTAKE_BYTES_MAX && age >= LIFE_MIN,
        (true, true) => intake >= INTAKE_WHILE_DECIDING_BYTES_MAX,
    }
}

impl Service {
    /// Starts the service of the node whose secret is `seed`, in the IP families of its `location`, with a
    /// record that has no address.
    pub async fn start(
        sockets: Sockets,
        seed: [u8; 32],
        location: &Location,
    ) -> io::Result<(Self, Receiver<Event>)> {
        let side_sources = LocalAddresses::default();
        let side_port =
            SidePort::new(sockets.iter(), side_sources.clone(), &Arc::default())?.into();
        let mut port =
            Port { sockets, in_use: Vec::new(), local: None, side_sources, is_deaf: false };
        let in_use = port.sockets_at(location.local)?;
        let blank = Enr::empty(&record::key(&seed)).map_err(io::Error::other)?;
        let (running, events) = Running::start(&in_use, &seed, blank, location.protocol).await?;
        let (key, (informants, echoes)) = (SecretKey::from_seed(&seed), Default::default());
        let (running, port) = (running.into(), port.into());
        Ok((Self { running, seed, key, port, side_port, echoes, informants }, events))
    }

    /// Starts it again at `location`, with the record and the peers that it had.
    pub async fn restart(&self, location: &Location) -> io::Result<Receiver<Event>> {
        let (old, sockets) = (self.discv5(), self.port.lock().sockets_at(location.local)?);
        let (new, events) =
            Running::start(&sockets, &self.seed, old.local_enr(), location.protocol).await?;
        old.table_entries_enr().into_iter().for_each(|record| _ = new.discv5.add_enr(record));
        *self.running.write() = new;
        Ok(events)
    }

    /// The addresses of the protocol's port when discv5 was last started.
    pub(super) fn own(&self) -> Addresses {
        self.running().own
    }

    /// Puts a `boot` node in the table. A stock one, whose record lacks Larkspur's entry, has no place
    /// there, and nor has one at a private address. Such a one is asked for its records, and those go in.
    pub fn enter_by(&self, boot: Enr) -> impl Future<Output = ()> + use<> {
        let discv5 = self.discv5();
        let is_stock = !record::filter_for(self.own())(&boot);
        if !is_stock {
            _ = discv5.add_enr(boot.clone());
        }
        let asked = STOCK_DISTANCES.filter(|_| is_stock);
        let asks: Vec<_> = asked
            .map(|distance| discv5.find_node_designated_peer(boot.clone(), vec![distance]))
            .collect();
        // A discv5 that has been replaced must not be kept running by a boot node that is silent.
        let discv5 = Arc::downgrade(&discv5);
        async move {
            let found = join_all(asks).await.into_iter().flatten().flatten();
            if let Some(discv5) = discv5.upgrade() {
                found.for_each(|record| _ = discv5.add_enr(record));
            }
        }
    }

    /// Waits until discv5 has taken in so much that a restart is due, to free what it may have kept.
    pub async fn wear_out(&self, is_deciding: impl Fn() -> bool) {
        while !self.running().is_worn_out(is_deciding()) {
            sleep(INTAKE_LOOK_EVERY).await;
        }
    }

    /// Notes that discv5 has handed on a `TALKREQ` or an answer with `content_bytes`, and so has not
    /// kept it. Hence neither a flood of questions nor the load that measures a link wears it much.
    pub fn handed_on(&self, content_bytes: usize) {
        self.running().spared_bytes.fetch_add(TALK_BYTES_MIN + content_bytes, Ordering::Relaxed);
    }

    /// The discv5 that runs now. One that has been replaced runs for as long as it is held.
    pub fn discv5(&self) -> Arc<Discv5> {
        self.running().discv5.clone()
    }

    fn running(&self) -> Arc<Running> {
        self.running.read().clone()
    }

    /// Has the kernel drop all that comes to the service, or let it through again.
    pub fn set_deaf(&self, is_deaf: bool) {
        self.port.lock().set_deaf(is_deaf);
    }

    /// Signs a new record for `validator`, with the addresses of its two ports, and gives its text.
    pub fn publish(
        &self,
        validator: Validator,
        protocol: Addresses,
        discovery: Addresses,
    ) -> String {
        let (key, before) = (record::key(&self.seed), self.discv5().local_enr().seq());
        let record = record::sign(&key, before, validator, protocol, discovery);
        *self.discv5().external_enr().write() = record.clone();
        record.to_base64()
    }

    /// The address at which this machine can talk to `peer`'s discovery, if they share a family.
    pub fn address_of(&self, peer: &Enr) -> Option<SocketAddr> {
        self.addresses_of(peer).iter().next()
    }

    /// The addresses of `peer`'s discovery in all the families that it shares with this machine.
    pub fn addresses_of(&self, peer: &Enr) -> Addresses {
        record::discovery(peer).iter().filter(|&address| self.has_family_of(address)).collect()
    }

    /// Whether this machine's discovery can send in the IP family of `address`.
    pub(super) fn has_family_of(&self, address: SocketAddr) -> bool {
        self.running().families.like(address).is_some()
    }

    /// Whether this machine would talk to `peer` at an IP address that its validator has proven. A
    /// record can copy the address of one IP family, and have anybody's in the other.
    pub fn reaches_proven(&self, peer: &Enr, peers: &AddressBook) -> bool {
        let ip = self.address_of(peer).map(|it| it.ip());
        record::contacts(peer)
            .any(|it| peers.get(it.validator) == Some(&it) && Some(it.address.ip()) == ip)
    }

    /// Sends `peer` a `TALKREQ`, and gives its answer if one comes in time. It asks again after a restart.
    pub async fn talk(&self, peer: &Enr, protocol: &[u8], request: Vec<u8>) -> Option<Vec<u8>> {
        let contact =
            NodeContact::new(peer.public_key(), self.address_of(peer)?, Some(peer.clone()));
        self.exchange(contact, protocol, request).await
    }

    async fn exchange(
        &self,
        contact: NodeContact,
        protocol: &[u8],
        request: Vec<u8>,
    ) -> Option<Vec<u8>> {
        let answer = async {
            loop {
                let began = self.running().began;
                let answer =
                    self.discv5().talk_req(contact.clone(), protocol.into(), request.clone());
                let answer = answer.await.ok();
                if answer.is_some() || self.running().began == began {
                    return answer;
                }
            }
        };
        timeout(PATIENCE, answer).await.ok()?.inspect(|body| self.handed_on(body.len()))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::net::Ipv4Addr;

    use larkspur_wire::Contact;

    use super::*;

    /// A service on loopback.
    pub async fn service(seed: u8) -> (Service, Receiver<Event>) {
        let sockets = Sockets::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let own = Addresses::from_iter([SocketAddr::from(([127, 0, 0, 1], sockets.port))]);
        let (service, events) =
            Service::start(sockets, [seed; 32], &Location { protocol: own, ..Location::default() })
                .await
                .unwrap();
        service.publish(Validator(seed.into()), own, own);
        (service, events)
    }

    #[tokio::test]
    async fn a_stock_boot_node_leads_to_the_records_that_it_has() {
        let sockets = Sockets::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let key = record::key(&[3; 32]);
        let boot = Enr::builder().ip4(Ipv4Addr::LOCALHOST).udp4(sockets.port).build(&key).unwrap();
        let ipv4 = sockets
            .iter()
            .next()
            .map(|socket| Arc::new(UdpSocket::from_std(socket.try_clone().unwrap()).unwrap()));
        let config = ConfigBuilder::new(ListenConfig::FromSockets { ipv4, ipv6: None }).build();
        let mut stock: Discv5 = Discv5::new(boot.clone(), key, config).unwrap();
        stock.start().await.unwrap();
        let ((newcomer, _), (known, _)) = (service(1).await, service(2).await);
        let known = known.discv5().local_enr();
        stock.add_enr(known.clone()).unwrap();
        // A node asks again in each sweep, and on a busy machine an answer can be too late.
        for _ in 0..10 {
            newcomer.enter_by(boot.clone()).await;
            if newcomer.discv5().table_entries_enr().contains(&known) {
                return;
            }
        }
        panic!("the boot node has led to nobody");
    }

    #[test]
    fn a_flood_that_draws_no_answer_wears_a_start_out_slowly() {
        assert!(!is_worn_out(8 << 20, 0, LIFE_MIN, true));
        assert!(is_worn_out(64 << 20, 0, LIFE_MIN, false));
    }

    #[tokio::test]
    async fn a_question_outlasts_a_restart() {
        // On a busy machine an answer can be too late.
        for _ in 0..10 {
            let ((asker, _), (peer, mut events)) = (service(1).await, service(2).await);
            let answer_the_second = async {
                let mut first = None;
                while let Some(event) = events.recv().await {
                    let Event::TalkRequest(request) = event else { continue };
                    if first.is_some() {
                        _ = request.respond(vec![1]);
                    } else {
                        first = Some(request);
                        asker.restart(&Location::default()).await.unwrap();
                    }
                }
            };
            let record = peer.discv5().local_enr();
            tokio::select! {
                answer = asker.talk(&record, b"test", Vec::new()) => if answer.is_some() { return },
                () = answer_the_second => unreachable!("the peer runs on"),
            }
        }
        panic!("no question is answered");
    }

    #[tokio::test]
    async fn a_record_is_not_reached_at_the_address_that_it_has_copied() {
        let (service, _) = service(1).await;
        let [ipv4, ipv6] = ["192.0.2.1:9300", "[2001:db8::1]:9300"].map(|it| it.parse().unwrap());
        let both = Addresses::from_iter([ipv4, ipv6]);
        let record = record::sign(&record::key(&[2; 32]), 0, Validator(2), both, both);
        let proven = |address| AddressBook::new(vec![Contact { validator: Validator(2), address }]);
        assert!(service.reaches_proven(&record, &proven(ipv4)));
        assert!(!service.reaches_proven(&record, &proven(ipv6)));
    }
}
