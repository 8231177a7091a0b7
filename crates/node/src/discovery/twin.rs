//! Noticing a *twin*: a second process that follows the same chain with this node's key.
//!
//! Each would keep its own log, so the two could report different verdicts. The one that began to follow
//! the chain later gives way. Boot nodes bring the two together, in discv5's `TALKREQ`. A request lists the
//! asker's own discovery addresses, and the answer depends on whose key its session has:
//!
//! | The asker's key | The answer |
//! |---|---|
//! | another | the addresses that holders of that key have lately given |
//! | the answerer's own | the answerer's [`Claim`], or nothing if it is not following a chain |
//!
//! Invariant: a node gives way only on a fresh answer to its own request, in a session that its own key
//! has authenticated, from another run. Only the key's holder can make that. So whatever boot nodes and
//! peers say, replay or relay, they can hide a twin, but not feign one.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use discv5::Enr;
use enr::NodeId;
use futures_util::future::join_all;
use hashlink::LruCache;
use larkspur_grid::Hash;
use larkspur_wire::{Cursor, NOTICE, SLOT, Time, put_address};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::service::Service;
use crate::runtime::system_time;
use crate::state::NodeState;

pub(super) const PROTOCOL: &[u8] = b"larkspur/twin/1";
/// How often a node looks whether it has anything to ask.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// How often it gives the boot nodes its addresses again.
const REGISTER_EVERY: Duration = Duration::from_secs(300);
/// How long an address is kept after it was last given.
const KEPT: Duration = REGISTER_EVERY.saturating_mul(2);
/// The addresses that are kept for one key: those of two processes, in both IP families.
const ADDRESSES_MAX: usize = 4;
/// The keys whose addresses a boot node keeps, in under 8 MB.
const KEYS_MAX: usize = 1 << 14;

/// A process's statement that it is following a chain. Of two on one chain, the lesser goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    chain: Hash,
    /// Since when it has followed without a break, by its own clock. A wrong clock only changes which
    /// process goes on, since both compare the same two numbers.
    since: Time,
    /// A random number that tells one process from another.
    run: u64,
}

impl Claim {
    fn encode(self) -> Vec<u8> {
        [&self.chain[..], &self.since.0.to_le_bytes(), &self.run.to_le_bytes()].concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut input = Cursor::new(bytes);
        let (chain, since) = (input.array().ok()?, Time(input.u64().ok()?));
        Some(Self { chain, since, run: input.u64().ok()? })
    }

    fn gives_way_to(self, other: Self) -> bool {
        other.chain == self.chain && other.run != self.run && other < self
    }
}

/// What a process knows of twins, its own and those of the nodes that it is a boot node to.
pub(super) struct Twins {
    own: NodeId,
    /// The addresses that each key's holders have given, each with when, the newest first.
    addresses: Mutex<LruCache<NodeId, Vec<(SocketAddr, Instant)>>>,
    /// This process's claim, and when it was last found to hold.
    claim: Mutex<Option<(Claim, Instant)>>,
}

impl Twins {
    pub fn new(own: NodeId) -> Self {
        Self { own, addresses: Mutex::new(LruCache::new(KEYS_MAX)), claim: Mutex::default() }
    }

    /// The answer to a `request` that came in a session with the key of `asker`.
    pub fn answer(&self, asker: NodeId, request: &[u8]) -> Option<Vec<u8>> {
        let given = decode(request);
        self.note(asker, &given);
        if asker == self.own {
            return self.claim().map(Claim::encode);
        }
        Some(encode(&self.addresses_of(asker)))
    }

    fn note(&self, holder: NodeId, addresses: &[SocketAddr]) {
        let mut all = self.addresses.lock();
        let mut known = all.remove(&holder).unwrap_or_default();
        known.retain(|(address, _)| !addresses.contains(address));
        let new = addresses.iter().map(|&address| (address, Instant::now()));
        all.insert(holder, new.chain(known).take(ADDRESSES_MAX).collect());
    }

    fn addresses_of(&self, holder: NodeId) -> Vec<SocketAddr> {
        let known = self.addresses.lock().get(&holder).cloned().unwrap_or_default();
        known
            .into_iter()
            .filter(|(_, at)| at.elapsed() < KEPT)
            .map(|(address, _)| address)
            .collect()
    }

    /// This process's claim. A pause ends it, so that a standby which has taken over is the one to go on.
    fn claim(&self) -> Option<Claim> {
        self.claim.lock().filter(|(_, at)| at.elapsed() < NOTICE).map(|(claim, _)| claim)
    }

    /// Keeps the claim up to date, for ever.
    async fn follow(&self, chain: Hash, state: &NodeState) {
        let run = rand::random();
        loop {
            let now = system_time();
            let claim = self.claim().unwrap_or(Claim { chain, since: now, run });
            let is_following = state.read(|snapshot| snapshot.is_current(now));
            *self.claim.lock() = is_following.then(|| (claim, Instant::now()));
            sleep(LOOK_EVERY).await;
        }
    }
}

/// Looks for a twin through the `boot` nodes. Gives the address of one to which this process must give way.
pub(crate) async fn find_elder(
    service: Arc<Service>,
    boot: Vec<Enr>,
    chain: Hash,
    state: NodeState,
) -> SocketAddr {
    let registering = join_all(boot.iter().map(|boot| register(&service, boot)));
    let upkeep = async { tokio::join!(registering, service.twins.follow(chain, &state)) };
    tokio::select! {
        elder = challenge(&service) => elder,
        _ = upkeep => unreachable!("a claim is kept for ever"),
    }
}

/// For ever, tells a `boot` node where this process is, and notes where else it has seen this key.
async fn register(service: &Service, boot: &Enr) {
    let (mut told, mut due, mut retry) = (Vec::new(), Instant::now(), LOOK_EVERY);
    loop {
        let own = own_addresses(service);
        if own != told || Instant::now() >= due {
            let answer = service.talk(boot, PROTOCOL, encode(&own)).await;
            let seen = answer.as_deref().map(decode);
            retry = if seen.is_some() { REGISTER_EVERY } else { (2 * retry).min(REGISTER_EVERY) };
            service.twins.note(service.twins.own, &seen.unwrap_or_default());
            (told, due) = (own, Instant::now() + retry);
        }
        sleep(LOOK_EVERY).await;
    }
}

/// While this process follows the chain, asks each other address of its key for a claim: at once, and then
/// in every slot. The request also tells a twin where this process is, so that it can ask in turn.
async fn challenge(service: &Service) -> SocketAddr {
    let (twins, mut asked, mut due) = (&service.twins, Vec::new(), Instant::now());
    loop {
        sleep(LOOK_EVERY).await;
        let (own, mut others) = (own_addresses(service), twins.addresses_of(twins.own));
        others.retain(|address| !own.contains(address));
        let is_due = Instant::now() >= due || others.iter().any(|other| !asked.contains(other));
        if !is_due || twins.claim().is_none() {
            continue;
        }
        let asks =
            others.iter().map(|&other| service.talk_to_own_key(other, PROTOCOL, encode(&own)));
        for (&address, answer) in others.iter().zip(join_all(asks).await) {
            match twins.claim().zip(answer.as_deref().and_then(Claim::decode)) {
                Some((ours, theirs)) if ours.gives_way_to(theirs) => return address,
                Some((ours, theirs)) if theirs.gives_way_to(ours) => {
                    tracing::warn!(%address, "a second process has this key, and is to give way");
                }
                _ => {}
            }
        }
        (asked, due) = (others, Instant::now() + SLOT);
    }
}

fn own_addresses(service: &Service) -> Vec<SocketAddr> {
    let record = service.discv5().local_enr();
    let (ipv4, ipv6) = (record.udp4_socket().map(Into::into), record.udp6_socket().map(Into::into));
    [ipv4, ipv6].into_iter().flatten().collect()
}

fn encode(addresses: &[SocketAddr]) -> Vec<u8> {
    let mut bytes = Vec::new();
    addresses.iter().for_each(|&address| put_address(&mut bytes, address));
    bytes
}

fn decode(bytes: &[u8]) -> Vec<SocketAddr> {
    let mut input = Cursor::new(bytes);
    std::iter::from_fn(|| input.address().ok()).take(ADDRESSES_MAX).collect()
}

#[cfg(test)]
mod tests {
    use discv5::Event;
    use tokio::net::UdpSocket;
    use tokio::time::timeout;

    use super::super::service::tests::service;
    use super::*;

    const CLAIM: Claim = Claim { chain: [1; 32], since: Time(5), run: 5 };

    /// A service with the key of `seed`, which makes this `claim`, or gives it to anybody if it `lies`.
    async fn claimant(seed: u8, claim: Claim, lies: bool) -> Arc<Service> {
        let (service, mut events) = service(seed).await;
        let service = Arc::new(service);
        *service.twins.claim.lock() = Some((claim, Instant::now() + KEPT));
        let answering = service.clone();
        crate::tasks::errand(async move {
            while let Some(event) = events.recv().await {
                let Event::TalkRequest(request) = event else { continue };
                let honest = answering.twins.answer(*request.node_id(), request.body());
                _ = request.respond(if lies { claim.encode() } else { honest.unwrap_or_default() });
            }
        });
        service
    }

    /// The address of a relay that passes whatever comes from `victim` back to it.
    async fn mirror(victim: SocketAddr) -> SocketAddr {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let address = socket.local_addr().unwrap();
        crate::tasks::errand(async move {
            let mut buffer = [0; 1500];
            while let Ok(length) = socket.recv(&mut buffer).await {
                _ = socket.send_to(&buffer[..length], victim).await;
            }
        });
        address
    }

    #[test]
    fn of_two_processes_on_one_chain_just_the_later_gives_way() {
        for later in [Claim { since: Time(6), run: 1, ..CLAIM }, Claim { run: 6, ..CLAIM }] {
            assert!(later.gives_way_to(CLAIM) && !CLAIM.gives_way_to(later));
        }
        let own_earlier = Claim { since: Time(1), ..CLAIM };
        let on_another_chain = Claim { chain: [0; 32], since: Time(1), run: 1 };
        assert!(!CLAIM.gives_way_to(own_earlier) && !CLAIM.gives_way_to(on_another_chain));
    }

    #[tokio::test(start_paused = true)]
    async fn a_boot_node_tells_each_key_only_of_its_own_recent_addresses() {
        let (boot, [holder, stranger]) =
            (Twins::new(NodeId::random()), [(); 2].map(|()| NodeId::random()));
        let at = |port| SocketAddr::from(([192, 0, 2, 1], port));
        let ask = |who, port| decode(&boot.answer(who, &encode(&[at(port)])).unwrap());
        assert_eq!([ask(holder, 1), ask(stranger, 2)], [[at(1)], [at(2)]]);
        assert_eq!(ask(holder, 3), [at(3), at(1)]);
        sleep(KEPT).await;
        assert_eq!(ask(holder, 3), [at(3)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_ends_a_claim() {
        let twins = Twins::new(NodeId::random());
        *twins.claim.lock() = Some((CLAIM, Instant::now()));
        assert_eq!(twins.answer(twins.own, &[]), Some(CLAIM.encode()));
        sleep(NOTICE).await;
        assert_eq!(twins.answer(twins.own, &[]), None);
    }

    /// A lying boot node has named a colluder with the same claim as the true twin's, and a mirror.
    #[tokio::test]
    async fn only_the_keys_holder_can_make_a_node_give_way() {
        let elder = Claim { since: Time(1), run: 1, ..CLAIM };
        let (victim, colluder) = (claimant(1, CLAIM, false).await, claimant(2, elder, true).await);
        let feigned = [own_addresses(&colluder)[0], mirror(own_addresses(&victim)[0]).await];
        victim.twins.note(victim.twins.own, &feigned);
        assert!(timeout(Duration::from_secs(5), challenge(&victim)).await.is_err());

        let twin = own_addresses(&*claimant(1, elder, false).await);
        victim.twins.note(victim.twins.own, &twin);
        assert_eq!(timeout(5 * SLOT, challenge(&victim)).await, Ok(twin[0]));
    }
}
