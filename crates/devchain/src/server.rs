//! The chain's side: a task for each connection, and the tallies that they share.
//!
//! A connection stops being a stranger's to the listener when it brings a valid vote, or when it
//! asks to follow the chain. The second needs no key, and is shared out by address.

mod settling;

use std::collections::BTreeMap;
use std::future::pending;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::num::NonZeroU64;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use larkspur_http::{Connection, Party};
use larkspur_protocol::AddressBook;
use larkspur_wire::{
    Cursor, Decision, DevChain, PublicKey, SecretKey, SlotCodec, SlotInfo, Time, Validator, Vote,
    VoteError, VoteTally, put_contact,
};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::runtime::Runtime;

use crate::client::ChainClient;
use crate::enrolment::{self, Enrolments};
use crate::fence::Fence;
use crate::finaliser::{Finaliser, slots_kept};
use crate::frames::{self, Request};
use crate::terms::Board;

/// How often a service that does not decide copies the list of newcomers.
const COPY_EVERY: Duration = Duration::from_secs(1);
/// How long the other hosts get to copy a newcomer, before its first slot is announced.
const COPY_NOTICE: Duration = Duration::from_secs(3);

/// How many old decisions one answer has.
const HISTORY_SLOTS: u64 = 256;

/// What a chain service is made of.
pub struct ChainSetup {
    /// The source of the slots that the service announces.
    pub chain: DevChain,
    /// The peers that a newcomer is told of.
    pub book: Arc<AddressBook>,
    /// The chain's own clock, which must never step back.
    pub clock: Box<dyn Fn() -> Time + Send + Sync>,
    /// Who turns votes into decisions.
    pub deciding: Deciding,
    /// The file in which the deciding service keeps those who have enrolled.
    pub newcomers: PathBuf,
    /// Whether other hosts have services of the same chain.
    pub has_other_hosts: bool,
    /// How many slots a term of settlement has, if the chain names terms. That takes a single host.
    pub term_slots: Option<NonZeroU64>,
}

/// Where a chain's decisions are made. Each host of a devnet has a service, and only one decides.
pub enum Deciding {
    /// This service decides. The other hosts' services reach it through the listener, if there is
    /// one, which serves votes, decisions and enrolments, and nothing else.
    Here(Finaliser, Option<TcpListener>),
    /// Another host's service decides, and this one passes votes and enrolments on to it.
    Elsewhere(ChainClient),
}

/// A running chain service. Dropping it ends the service.
pub struct ChainServer {
    service: Arc<Service>,
    address: SocketAddr,
    runtime: Option<Runtime>,
}

struct Service {
    setup: ChainSetup,
    tallies: Mutex<BTreeMap<u64, VoteTally>>,
    enrolments: Mutex<Enrolments>,
    fence: Fence,
    board: tokio::sync::watch::Sender<Board>,
}

/// Whom a listener is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Callers {
    ThisHost,
    OtherHosts,
}

impl ChainServer {
    /// Serves on `listener`.
    pub fn start(listener: TcpListener, setup: ChainSetup) -> io::Result<Self> {
        let address = listener.local_addr()?;
        let (tallies, enrolments, board) = Default::default();
        let fence = Fence::new(setup.chain.announced_by((setup.clock)()));
        let service = Arc::new(Service { setup, tallies, fence, enrolments, board });
        service.load_newcomers();
        let mut listeners = vec![(listener, Callers::ThisHost)];
        if let Deciding::Here(_, Some(listener)) = &service.setup.deciding {
            listeners.push((listener.try_clone()?, Callers::OtherHosts));
        }
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(2).thread_name("chain").enable_all().build()?;
        for (listener, callers) in listeners {
            let service = service.clone();
            let serve =
                move |stream, connection| service.clone().serve(stream, connection, callers);
            runtime.spawn(larkspur_http::serve(listener, pending::<()>(), serve));
        }
        if let Deciding::Elsewhere(finaliser) = service.setup.deciding {
            runtime.spawn(service.clone().follow_enrolments(finaliser));
        }
        if let Some(slots) = service.setup.term_slots {
            runtime.spawn(service.clone().name_terms(slots));
        }
        Ok(Self { service, address, runtime: Some(runtime) })
    }

    /// The address at which the service listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The numbers of the committee of `slot`, in order. A newcomer changes the whole draw.
    pub fn committee(&self, slot: u64) -> Vec<u32> {
        self.service.slot(slot).committee.iter().map(|member| member.0).collect()
    }

    /// How many votes this service has been handed for `slot`, if that is in the last hour.
    pub fn votes(&self, slot: u64) -> usize {
        self.service.tallies().get(&slot).map_or(0, VoteTally::available)
    }
}

impl Drop for ChainServer {
    fn drop(&mut self) {
        // A vote may be on its way to another host, and that is not worth waiting for.
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Service {
    async fn serve(
        self: Arc<Self>,
        mut stream: TcpStream,
        connection: Connection,
        callers: Callers,
    ) -> io::Result<()> {
        let ChainSetup { chain, book, .. } = &self.setup;
        let (mut answer, address) = (Vec::new(), Party::at(connection.peer));
        match frames::receive_request(&mut stream).await? {
            Request::Vote(vote) => {
                self.count(&vote).map_err(io::Error::other)?;
                connection.trust(address);
                tokio::task::spawn_blocking(move || self.pass_on(&vote)).await??;
            }
            Request::Decisions => {
                connection.trust(address);
                return self.tell_decisions(&mut stream).await;
            }
            Request::History(last) => {
                connection.trust(address);
                let decisions = tokio::task::spawn_blocking(move || self.history(last)).await??;
                let mut codec = SlotCodec::default();
                decisions.iter().for_each(|decision| decision.encode(&mut codec, &mut answer));
            }
            Request::Enrol(key) => answer.extend(self.enrol(key)?.0.to_le_bytes()),
            Request::Newcomers => answer = self.enrolments().encode(),
            _ if callers == Callers::OtherHosts => return Err(io::ErrorKind::Unsupported.into()),
            Request::Network => frames::put_network(&mut answer, &chain.network),
            Request::Peers => book.contacts().iter().for_each(|it| put_contact(&mut answer, it)),
            Request::Settle { signer, collects } => {
                connection.trust(address);
                self.board
                    .send_modify(|board| board.registrations.extend(signer.map(|boxed| *boxed)));
                return self.settle(&mut stream, collects).await;
            }
            Request::Follow(node) => {
                connection.trust(address);
                return self.announce(&mut stream, node).await;
            }
        }
        frames::send(&mut stream, &answer).await
    }

    fn enrol(&self, key: PublicKey) -> io::Result<Validator> {
        let ChainSetup { chain, clock, deciding, newcomers, has_other_hosts, .. } = &self.setup;
        // The clock is read under the lock, so that no slot is announced in between.
        let mut enrolments = self.enrolments();
        let number = enrolments.number(chain, key).ok_or(io::ErrorKind::AlreadyExists)?;
        if let Deciding::Elsewhere(_) = deciding {
            enrolments.applicants.push(key);
        } else {
            let notice = if *has_other_hosts { COPY_NOTICE } else { Duration::ZERO };
            let first_slot = chain.announced_by(clock() + notice).map_or(0, |slot| slot + 1);
            enrolments.add(chain, (key, first_slot));
            enrolments.save(newcomers)?;
        }
        Ok(number)
    }

    /// Takes up those who enrolled before this service started.
    fn load_newcomers(&self) {
        let earlier = match &self.setup.deciding {
            Deciding::Elsewhere(finaliser) => finaliser.newcomers().ok(),
            Deciding::Here(..) => std::fs::read(&self.setup.newcomers)
                .ok()
                .and_then(|list| enrolment::decode(&mut Cursor::new(&list)).ok()),
        };
        earlier.into_iter().flatten().for_each(|it| self.enrolments().add(&self.setup.chain, it));
    }

    async fn follow_enrolments(self: Arc<Self>, finaliser: ChainClient) {
        loop {
            let service = self.clone();
            _ = tokio::task::spawn_blocking(move || service.copy_enrolments(finaliser)).await;
            tokio::time::sleep(COPY_EVERY).await;
        }
    }

    /// Passes on this host's applicants, and copies the list. This blocks.
    fn copy_enrolments(&self, finaliser: ChainClient) -> io::Result<()> {
        let mut applicants = std::mem::take(&mut self.enrolments().applicants);
        applicants.retain(|&key| finaliser.enrol(key).is_err());
        self.enrolments().applicants.extend(applicants);
        let newcomers = finaliser.newcomers()?;
        let mut enrolments = self.enrolments();
        // A host that was cut off from the deciding one adds a newcomer later than the others.
        let unannounced = self.slots_out().end;
        for (key, first_slot) in newcomers {
            enrolments.add(&self.setup.chain, (key, first_slot.max(unannounced)));
        }
        Ok(())
    }

    /// What the chain says about `slot`, which must have been announced.
    fn slot(&self, slot: u64) -> Arc<SlotInfo> {
        self.enrolments().slot(&self.setup.chain, slot)
    }

    fn enrolments(&self) -> MutexGuard<'_, Enrolments> {
        self.enrolments.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn count(&self, vote: &Vote) -> Result<(), VoteError> {
        let (chain, out) = (&self.setup.chain, self.slots_out());
        if !out.contains(&vote.slot) {
            return Err(VoteError::NotInCommittee);
        }
        let mut tallies = self.tallies();
        tallies.retain(|slot, _| *slot >= out.start);
        let fresh = || VoteTally::new(chain.network, self.slot(vote.slot));
        // Any key can check a signature.
        tallies.entry(vote.slot).or_insert_with(fresh).add(&SecretKey::from_seed(&[0; 32]), vote)
    }

    /// Hands a vote that has been counted to whoever decides. This blocks.
    fn pass_on(&self, vote: &Vote) -> io::Result<()> {
        match &self.setup.deciding {
            Deciding::Here(finaliser, _) => {
                let consider = |tally| finaliser.consider(tally, &self.setup.clock);
                self.tallies().get(&vote.slot).map_or(Ok(()), consider)
            }
            Deciding::Elsewhere(deciding) => deciding.vote(vote),
        }
    }

    /// The decision on the slot `last`, after some of those before it. This blocks.
    fn history(&self, last: u64) -> io::Result<Vec<Decision>> {
        let ChainSetup { chain, clock, deciding, .. } = &self.setup;
        if last >= self.slots_out().end {
            return Err(io::ErrorKind::NotFound.into());
        }
        match deciding {
            Deciding::Elsewhere(other) => {
                other.ask_history(last, &mut SlotCodec::new(chain.network.timing))
            }
            Deciding::Here(finaliser, _) => {
                let slots =
                    (last.saturating_sub(HISTORY_SLOTS - 1)..=last).map(|slot| self.slot(slot));
                finaliser.recall(slots.collect(), clock)
            }
        }
    }

    async fn tell_decisions(&self, stream: &mut TcpStream) -> io::Result<()> {
        let ChainSetup { clock, deciding, .. } = &self.setup;
        let finaliser = match deciding {
            Deciding::Here(finaliser, _) => finaliser,
            Deciding::Elsewhere(other) => {
                let mut source = TcpStream::connect(other.0).await?;
                frames::send(&mut source, &Request::Decisions.encode()).await?;
                // This also ends when the client gives up on a source that has gone silent.
                let (mut from_client, mut to_client) = stream.split();
                return tokio::select! {
                    copied = tokio::io::copy(&mut source, &mut to_client) => copied.map(drop),
                    _ = from_client.read_u8() => Ok(()),
                };
            }
        };
        let mut codec = SlotCodec::default();
        for slot in self.slots_out().start.. {
            // The slot's validators are settled only once it is out.
            self.await_announcement(slot).await;
            if let Some(decision) = finaliser.wait_for(self.slot(slot), clock).await {
                let mut frame = Vec::new();
                decision.encode(&mut codec, &mut frame);
                frames::send(stream, &frame).await?;
            }
        }
        Ok(())
    }

    async fn announce(
        &self,
        stream: &mut TcpStream,
        node: Option<(Validator, u64)>,
    ) -> io::Result<()> {
        let (mut slots, mut codec) = (self.slots_out(), SlotCodec::default());
        loop {
            let mut frame = Vec::new();
            for info in slots.clone().map(|slot| self.slot(slot)) {
                codec.encode(&mut frame, &info);
                let now = (self.setup.clock)();
                frame.push(node.is_some_and(|node| self.fence.give(now, &info, node)).into());
            }
            frames::send(stream, &frame).await?;
            slots = slots.end..slots.end + 1;
            // A slot must not go to a process that has ended.
            tokio::select! {
                biased;
                _ = stream.read_u8() => return Ok(()),
                () = self.await_announcement(slots.start) => {}
            }
        }
    }

    async fn await_announcement(&self, slot: u64) {
        let ChainSetup { chain, clock, .. } = &self.setup;
        let due = chain.start_of(slot) - chain.network.timing.notice();
        while clock() < due {
            tokio::time::sleep(due.since(clock())).await;
        }
    }

    /// The slots of the last hour that have been announced.
    fn slots_out(&self) -> Range<u64> {
        let end = self.setup.chain.announced_by((self.setup.clock)()).map_or(0, |slot| slot + 1);
        end.saturating_sub(slots_kept(self.setup.chain.network.timing))..end
    }

    fn tallies(&self) -> MutexGuard<'_, BTreeMap<u64, VoteTally>> {
        self.tallies.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
