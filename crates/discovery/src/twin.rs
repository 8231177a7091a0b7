//! Noticing a *twin*: a second process that follows the same chain with this node's key.
//!
//! Each would keep its own log, so the two could report different verdicts. The one that began to follow
//! the chain later gives way, once both have been told of the same slot. Boot nodes bring the two together,
//! in discv5's `TALKREQ`. A request has a random token and the asker's own discovery addresses, and the
//! answer depends on whose key its session names:
//!
//! | The asker's key | The answer |
//! |---|---|
//! | another | the addresses that holders of that key have lately given |
//! | the answerer's own | the answerer's `Claim`, signed with the token, or nothing if it is not following a chain |
//!
//! Invariant: a node gives way only on a claim of another run, which its validator's key has signed since
//! the node asked. discv5 lets a session name any key, so that proves nothing. Whatever boot nodes and
//! peers say, replay or relay, they can hide a twin, but not feign one.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use discv5::Enr;
use futures_util::future::join_all;
use larkspur_chain_view::state::NodeState;
use larkspur_grid::Hash;
use tokio::time::{Instant, sleep};

use super::service::Service;
use super::twin_claims::{Claim, LOOK_EVERY, REGISTER_EVERY, Token, decode, encode};

/// How often the other addresses of its own key are asked for their claims.
const CHALLENGE_EVERY: Duration = Duration::from_secs(12);

pub(super) const PROTOCOL: &[u8] = b"larkspur/twin/1";
/// Looks for a twin through the `boot` nodes. Gives the address of one to which this process must give way.
pub async fn find_elder(
    service: Arc<Service>,
    boot: Vec<Enr>,
    chain: Hash,
    state: NodeState,
) -> SocketAddr {
    let registering = join_all(boot.iter().map(|boot| register(&service, boot)));
    let upkeep = async { tokio::join!(registering, service.twins.follow(chain, &state)) };
    let first_slot =
        || state.read(|snapshot| snapshot.schedule.first_slot_after_join.unwrap_or(u64::MAX));
    tokio::select! {
        elder = challenge(&service, first_slot) => elder,
        _ = upkeep => unreachable!("a claim is kept for ever"),
    }
}

/// For ever, tells a `boot` node where this process is, and notes where else it has seen this key.
async fn register(service: &Service, boot: &Enr) {
    let (mut told, mut due, mut retry) = (Vec::new(), Instant::now(), LOOK_EVERY);
    loop {
        let own = own_addresses(service);
        if boot.node_id() == service.twins.own {
            // A fleet may share one list of boot nodes, so the twin can be on it.
            service.twins.note(service.twins.own, &addresses_in(boot));
        } else if own != told || Instant::now() >= due {
            let answer = service.talk(boot, PROTOCOL, request(&rand::random(), &own)).await;
            let seen = answer.as_deref().map(decode);
            retry = if seen.is_some() { REGISTER_EVERY } else { (2 * retry).min(REGISTER_EVERY) };
            service.twins.note(service.twins.own, &seen.unwrap_or_default());
            (told, due) = (own, Instant::now() + retry);
        }
        sleep(LOOK_EVERY).await;
    }
}

/// While this process follows the chain, asks each other address of its key for a claim: at once, and then
/// in every slot, or all the time while an elder answers. The request also tells a twin where this process
/// is, so that it can ask in turn.
async fn challenge(service: &Service, first_slot: impl Fn() -> u64) -> SocketAddr {
    let (twins, mut asked, mut due) = (&service.twins, Vec::new(), Instant::now());
    loop {
        sleep(LOOK_EVERY).await;
        let (own, mut others) = (own_addresses(service), twins.addresses_of(twins.own));
        others.retain(|address| !own.contains(address));
        let is_due = Instant::now() >= due || others.iter().any(|other| !asked.contains(other));
        if !is_due || twins.claim().is_none() {
            continue;
        }
        let token = rand::random();
        let ask = |&other| service.talk_to_own_key(other, PROTOCOL, request(&token, &own));
        let answers = join_all(others.iter().map(ask)).await;
        due = Instant::now() + CHALLENGE_EVERY;
        for (&address, answer) in others.iter().zip(answers) {
            let theirs = answer.and_then(|answer| Claim::checked(&answer, &service.key, &token));
            match twins.claim().zip(theirs) {
                Some((ours, theirs)) if ours.gives_way_to(theirs, first_slot()) => return address,
                Some((ours, theirs)) if ours.is_junior_to(theirs) => due = Instant::now(),
                Some((ours, theirs)) if theirs.is_junior_to(ours) => {
                    tracing::warn!(%address, "a second process follows the chain with this key");
                }
                _ => {}
            }
        }
        asked = others;
    }
}

fn own_addresses(service: &Service) -> Vec<SocketAddr> {
    addresses_in(&service.discv5().local_enr())
}

fn addresses_in(record: &Enr) -> Vec<SocketAddr> {
    let (ipv4, ipv6) = (record.udp4_socket().map(Into::into), record.udp6_socket().map(Into::into));
    [ipv4, ipv6].into_iter().flatten().collect()
}

fn request(token: &Token, own: &[SocketAddr]) -> Vec<u8> {
    [&token[..], &encode(own)].concat()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use discv5::Event;
    use enr::NodeId;
    use larkspur_wire::{NOTICE, SecretKey, Time};
    use tokio::net::UdpSocket;
    use tokio::time::timeout;

    use super::super::service::tests::service;
    use super::*;
    use crate::twin_claims::{KEPT, Twins};

    const CLAIM: Claim = Claim { chain: [1; 32], since: Time(5), run: 5, next_slot: 10 };
    const TOKEN: Token = [3; 16];

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_seed(&[seed; 32])
    }

    /// A service with the key of `seed`, which makes this `claim`, or gives it to anybody if it `lies`.
    async fn claimant(seed: u8, claim: Claim, lies: bool) -> Arc<Service> {
        let (service, mut events) = service(seed).await;
        let service = Arc::new(service);
        *service.twins.claim.lock() = Some((claim, Instant::now() + KEPT));
        let answering = service.clone();
        larkspur_runtime::tasks::errand(async move {
            while let Some(event) = events.recv().await {
                let Event::TalkRequest(request) = event else { continue };
                let Service { twins, key, .. } = &*answering;
                let asker = if lies { twins.own } else { *request.node_id() };
                let answer = twins.answer(key, asker, request.body());
                _ = request.respond(answer.unwrap_or_default());
            }
        });
        service
    }

    /// The address of a relay that passes whatever comes from `victim` back to it.
    async fn mirror(victim: SocketAddr) -> SocketAddr {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let address = socket.local_addr().unwrap();
        larkspur_runtime::tasks::errand(async move {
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
            assert!(later.gives_way_to(CLAIM, 9) && !CLAIM.gives_way_to(later, 9));
        }
        let own_earlier = Claim { since: Time(1), ..CLAIM };
        let on_another_chain = Claim { chain: [0; 32], since: Time(1), run: 1, ..CLAIM };
        assert!(!CLAIM.gives_way_to(own_earlier, 9) && !CLAIM.gives_way_to(on_another_chain, 9));
    }

    #[test]
    fn a_standby_does_not_give_way_to_a_process_that_its_client_has_left() {
        let standby = Claim { since: Time(6), run: 1, ..CLAIM };
        assert!(!standby.gives_way_to(CLAIM, 10), "neither has heard of a slot since the join");
        assert!(!Claim { next_slot: 11, ..standby }.gives_way_to(CLAIM, 10));
    }

    #[test]
    fn a_claim_counts_only_under_the_own_key_and_for_this_token() {
        let checked = |answer: &[u8]| Claim::checked(answer, &key(1), &TOKEN);
        let mut answer = CLAIM.sign(&key(1), &TOKEN);
        assert_eq!(checked(&answer), Some(CLAIM));
        assert_eq!(checked(&CLAIM.sign(&key(2), &TOKEN)), None);
        assert_eq!(checked(&CLAIM.sign(&key(1), &[4; 16])), None);
        answer[32] ^= 1;
        assert_eq!([checked(&answer), checked(&[])], [None; 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_boot_node_tells_each_key_only_of_its_own_recent_addresses() {
        let (boot, [holder, stranger]) =
            (Twins::new(NodeId::random()), [(); 2].map(|()| NodeId::random()));
        let at = |port| SocketAddr::from(([192, 0, 2, 1], port));
        let ask =
            |who, port| decode(&boot.answer(&key(1), who, &request(&TOKEN, &[at(port)])).unwrap());
        assert_eq!([ask(holder, 1), ask(stranger, 2)], [[at(1)], [at(2)]]);
        assert_eq!(ask(holder, 3), [at(3), at(1)]);
        sleep(KEPT).await;
        assert_eq!(ask(holder, 3), [at(3)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_ends_a_claim() {
        let twins = Twins::new(NodeId::random());
        *twins.claim.lock() = Some((CLAIM, Instant::now()));
        assert_eq!(twins.answer(&key(1), twins.own, &TOKEN), Some(CLAIM.sign(&key(1), &TOKEN)));
        sleep(NOTICE).await;
        assert_eq!(twins.answer(&key(1), twins.own, &TOKEN), None);
    }

    /// A lying boot node has named a colluder with the same claim as the true twin's, and a mirror.
    #[tokio::test]
    async fn only_the_keys_holder_can_make_a_node_give_way() {
        let elder = Claim { since: Time(1), run: 1, ..CLAIM };
        let (victim, colluder) = (claimant(1, CLAIM, false).await, claimant(2, elder, true).await);
        let feigned = [own_addresses(&colluder)[0], mirror(own_addresses(&victim)[0]).await];
        victim.twins.note(victim.twins.own, &feigned);
        assert!(timeout(Duration::from_secs(5), challenge(&victim, || 9)).await.is_err());

        let twin = own_addresses(&*claimant(1, elder, false).await);
        victim.twins.note(victim.twins.own, &twin);
        assert_eq!(timeout(5 * CHALLENGE_EVERY, challenge(&victim, || 9)).await, Ok(twin[0]));
    }
}
