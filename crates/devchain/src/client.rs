//! A node's side of the chain service.

use std::net::{SocketAddr, TcpStream};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use larkspur_node::operator::{ChainFeed, History, Settling};
use larkspur_protocol::Input;
use larkspur_runtime::{InputSender, Stopped};
use larkspur_wire::{
    Contact, Cursor, Decision, Malformed, Network, PublicKey, SlotCodec, Validator, Vote,
};

use crate::courier;
use crate::enrolment::{self, Newcomer};
use crate::frames::{self, Request};

/// How long the service may take over a request.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// For how many slots the service may announce nothing before it is taken for lost.
const SILENT_SLOTS_MAX: f64 = 2.5;
/// How long to wait before trying a lost service again.
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// A client of a [`ChainServer`](super::ChainServer) at this address. Its calls block.
#[derive(Clone, Copy, Debug)]
pub struct ChainClient(pub SocketAddr);

impl ChainClient {
    /// The network's parameters.
    pub fn network(&self) -> io::Result<Network> {
        self.ask(&Request::Network, frames::network)
    }

    /// The peers that the chain knows of.
    pub fn peers(&self) -> io::Result<Vec<Contact>> {
        self.ask(&Request::Peers, frames::contacts)
    }

    /// Makes `key` a validator of the slots that are yet to be announced, and gives its number,
    /// which is the same every time.
    pub fn enrol(&self, key: PublicKey) -> io::Result<Validator> {
        self.ask(&Request::Enrol(key), |input| input.validator())
    }

    /// Those who have enrolled.
    pub(super) fn newcomers(&self) -> io::Result<Vec<Newcomer>> {
        self.ask(&Request::Newcomers, enrolment::decode)
    }

    /// The decision on the slot `last`, however old it is, after some of those before it.
    pub fn decisions_until(&self, last: u64) -> io::Result<Vec<Decision>> {
        let mut codec = SlotCodec::new(self.network()?.timing);
        self.ask_history(last, &mut codec)
    }

    pub(super) fn ask_history(
        &self,
        last: u64,
        codec: &mut SlotCodec,
    ) -> io::Result<Vec<Decision>> {
        self.ask(&Request::History(last), |all| all.list(|next| Decision::decode(codec, next)))
    }

    /// Hands in a vote, and waits until it is counted.
    pub fn vote(&self, vote: &Vote) -> io::Result<()> {
        self.ask(&Request::Vote(Box::new(*vote)), |_| Ok(()))
    }

    /// Starts a thread that gives `deliver` one [`Input::Joined`] and then an [`Input::Slot`] for
    /// each later slot, until it refuses one. The thread outlasts any outage of the service.
    ///
    /// A `node` names its validator and the ID of its verdict log, and gets an [`Input::Given`] where one is needed.
    pub fn follow(
        self,
        node: Option<(Validator, u64)>,
        mut deliver: impl FnMut(Input) -> Result<(), Stopped> + Send + 'static,
    ) -> io::Result<()> {
        let mut next = None;
        self.keep_listening(move || self.relay(node, &mut next, &mut deliver))
    }

    /// Starts a thread that gives `deliver` each decision of the last hour and then each new one,
    /// until it refuses one. After an outage of the service, it gives the whole hour again.
    pub fn follow_decisions(
        self,
        mut deliver: impl FnMut(Arc<Decision>) -> Result<(), Stopped> + Send + 'static,
    ) -> io::Result<()> {
        self.keep_listening(move || {
            let (stream, mut codec) = self.open_slots(&Request::Decisions)?;
            let mut next = || frames::read_answer(&stream, |it| Decision::decode(&mut codec, it));
            while deliver(Arc::new(next()?)).is_ok() {}
            Ok(())
        })
    }

    /// Opens a stream that has a frame for each slot, and gives it with its codec.
    fn open_slots(&self, request: &Request) -> io::Result<(TcpStream, SlotCodec)> {
        let timing = self.network()?.timing;
        Ok((self.open(request, timing.span().mul_f64(SILENT_SLOTS_MAX))?, SlotCodec::new(timing)))
    }

    /// Starts a thread that runs `listen` again after every failure.
    fn keep_listening(
        self,
        mut listen: impl FnMut() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let follow = move || {
            while let Err(error) = listen() {
                tracing::warn!(chain = %self.0, %error, "the chain cannot be heard");
                thread::sleep(RETRY_AFTER);
            }
        };
        thread::Builder::new().name("chain".into()).spawn(follow).map(drop)
    }

    /// Passes on one connection's slots from `next` on, which is `None` until the first answer.
    fn relay(
        &self,
        node: Option<(Validator, u64)>,
        next: &mut Option<u64>,
        deliver: &mut impl FnMut(Input) -> Result<(), Stopped>,
    ) -> io::Result<()> {
        let (stream, mut codec) = self.open_slots(&Request::Follow(node))?;
        loop {
            let mut slots = frames::read_answer(&stream, |input| frames::slots(&mut codec, input))?;
            slots.retain(|(info, _)| Some(info.slot) >= *next);
            let newest = slots.last().map(|(info, _)| info.slot);
            let after = newest.map_or(next.unwrap_or(0), |slot| slot.saturating_add(1));
            let is_join = next.replace(after).is_none();
            let given = slots.iter().filter(|(_, is_ours)| node.is_some() && *is_ours == is_join);
            let given = given.map(|&(ref info, is_ours)| Input::Given { slot: info.slot, is_ours });
            let mut inputs = Vec::from_iter(given);
            let slots = slots.into_iter().map(|(info, _)| info);
            match is_join {
                true => inputs.push(Input::Joined(slots.collect())),
                false => inputs.extend(slots.map(Input::Slot)),
            }
            let delivered = inputs.into_iter().try_for_each(&mut *deliver);
            if delivered.is_err() {
                return Ok(());
            }
        }
    }

    fn ask<T>(
        &self,
        request: &Request,
        decode: impl FnOnce(&mut Cursor) -> Result<T, Malformed>,
    ) -> io::Result<T> {
        frames::read_answer(self.open(request, ANSWER_TIMEOUT)?, decode)
    }

    fn open(&self, request: &Request, timeout: Duration) -> io::Result<TcpStream> {
        let stream = TcpStream::connect_timeout(&self.0, ANSWER_TIMEOUT)?;
        stream.set_read_timeout(Some(timeout))?;
        frames::write(&stream, &request.encode())?;
        Ok(stream)
    }
}

impl ChainFeed for ChainClient {
    fn subscribe(
        &self,
        node: Option<(Validator, u64)>,
        slots: InputSender,
        decisions: Box<dyn Fn(Arc<Decision>) + Send>,
    ) -> io::Result<()> {
        self.follow(node, move |input| slots(input))?;
        self.follow_decisions(move |decision| {
            decisions(decision);
            Ok(())
        })
    }

    fn settle(&self, part: Settling) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        Box::pin(courier::settle(self.0, part, RETRY_AFTER))
    }

    fn history(&self) -> History {
        let client = *self;
        Arc::new(move |last| client.decisions_until(last))
    }

    fn hand_in(&self, vote: &Vote) {
        let (client, vote) = (*self, *vote);
        let complain = move |error| tracing::warn!(slot = vote.slot, %error, "a vote was lost");
        // There is one vote in a slot at most, so each can have a thread.
        let hand_in = move || client.vote(&vote).map_err(complain);
        _ = thread::Builder::new().name("vote".into()).spawn(hand_in).map_err(complain);
    }
}
