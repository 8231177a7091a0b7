//! Relaying: passing a chunk from a distributor on to every mate.
//!
//! Several custodians of a band get the same chunk, in different rounds. One that has had a copy
//! from a mate before it begins stays quiet. Colluders can use that to leave some mates out, and
//! those then pull what they lack (`repair`).
//!
//! Chunks are relayed one at a time, those of the earliest round first. That limits what a
//! colluding distributor gains by giving a piece to the custodians of all its rounds at once: where
//! uplinks are busy, the custodian of the earliest round relays it first, and its copy cancels the
//! others.
//!
//! Where few custodians are honest their uplinks are the limit, and most of what they send goes to
//! mates that give nothing back. So a relay serves two groups: the *front* is the mates that
//! have brought it pieces, and the *back* is everybody else. The back gets its copies when
//! the uplink has nothing better to send.
//!
//! Members' streams can starve the back for good, and each copy for the front delays them. So where there are
//! streams, a mate's place in the front is *credit*: a few pieces to begin with, and a few more for each that it brings.
//! While streams are being served, or mates keep relaying what this node has, a piece also waits for a random time, in proportion to its round. That gives the copy from an
//! earlier round time to cancel it, even if the distributor has made all its rounds at once.
//!
//! Invariant: a node relays a chunk once at most, and only a chunk that it has verified.

use std::collections::BTreeMap;

use larkspur_wire::{Hop, Message, ROUNDS_ACCEPTED, Time, Validator};
use rand::RngExt;
use rustc_hash::{FxHashMap, FxHashSet};

use super::chunks::{Chunk, ChunkId, ChunkStore, LaneChunks};
use super::mates::{Mates, RelayOrder};
use crate::endpoint::Env;
use crate::node::context::{Addressed, SlotContext};
use crate::node::timers::Timer;
use crate::tuning::spread::{
    BACKLOG_PAUSE, RACES_BORNE, RELAY_LINGER, RELAY_SURPLUS, SOCKET_BACKLOG, WAIT_FACTORS,
};
use crate::tuning::stream::{CONTENDED_FOR, FIRST_RELAYS, RELAYS_EARNED, ROUND_WAIT};

/// A message, and the mates that are still to get it, next last.
type Fanout = (Message, Vec<Validator>);

/// Orders the chunks: by the round in which this node was asked, and then by age.
type Turn = (usize, u32);

/// The chunks that this node has to relay. A chunk is taken on only when it is new to its
/// [`LaneChunks`], whose bound is therefore also the bound of these queues.
#[derive(Default)]
pub(super) struct Relay {
    /// Chunks that have not been begun. Cancelled ones stay until their turn.
    queue: BTreeMap<Turn, ChunkId>,
    taken_on: u32,
    /// The chunks in `queue` that have not been cancelled, each with the end of its wait for an earlier round.
    wanted: FxHashMap<ChunkId, Time>,
    /// The chunk that is going to the front of its [`RelayOrder`].
    front: Option<Fanout>,
    /// The chunks that have yet to go to the back of their [`RelayOrder`].
    backs: BTreeMap<Turn, Fanout>,
    /// Whether streams may starve the back.
    has_streams: bool,
    /// How many more pieces each mate gets in the front, if streams may. It is [`FIRST_RELAYS`] at first.
    credits: FxHashMap<Validator, u32>,
    /// Until when streams are taken to compete for the uplink.
    contended_until: Time,
    /// The pieces that this node has begun to relay, and how many mates' copies of those have come all the same.
    begun: FxHashSet<ChunkId>,
    races: usize,
    /// The copies that were in the back for mates who have since brought a piece.
    promoted: Vec<Addressed>,
}

impl Relay {
    pub fn new(has_streams: bool) -> Self {
        Self { has_streams, ..Self::default() }
    }

    /// Gives `mate` credit for a piece that it has brought, and spends that on the copies that wait for it.
    ///
    /// Where validators have stakes (`is_weighted`), a light one is given few pieces to bring, so one is enough.
    pub fn reward(&mut self, mate: Validator, is_weighted: bool) {
        if !self.has_streams {
            return;
        }
        let credit = self.credits.entry(mate).or_insert(FIRST_RELAYS);
        let may_have_copies_waiting = *credit <= FIRST_RELAYS;
        *credit = if is_weighted { u32::MAX } else { *credit + RELAYS_EARNED };
        let mut backs = self.backs.values_mut().take_while(|_| may_have_copies_waiting);
        while *credit > 0
            && let Some((message, back)) = backs.next()
        {
            if back.extract_if(.., |other| *other == mate).count() > 0 {
                *credit -= 1;
                self.promoted.push((mate, message.clone()));
            }
        }
    }

    /// Notes that the uplink has just served a member's stream.
    pub fn streamed(&mut self, now: Time) {
        self.contended_until = now + CONTENDED_FOR;
    }

    /// Whether needless relaying is costly: streams compete for the uplink, or mates keep relaying the same pieces.
    pub fn is_contended(&self, now: Time) -> bool {
        now < self.contended_until || self.races >= RACES_BORNE + self.begun.len() / 4
    }

    /// Takes on a chunk that has just been stored, from this `round` of its distributor.
    pub fn enqueue(&mut self, env: &mut Env, id: ChunkId, round: usize) {
        debug_assert!(round < ROUNDS_ACCEPTED, "no honest distributor makes so many rounds");
        let factor = if self.has_streams { env.rng.random_range(WAIT_FACTORS) } else { 0.0 };
        self.wanted.insert(id, env.now() + ROUND_WAIT.mul_f32(factor * round as f32));
        self.queue.insert((round, self.taken_on), id);
        self.taken_on += 1;
    }

    /// Notes that a mate is relaying this chunk, so that this node need not begin to.
    pub fn cancel(&mut self, id: ChunkId) {
        self.wanted.remove(&id);
        self.races += usize::from(self.begun.contains(&id));
    }

    /// The next datagram for a mate that has brought pieces.
    pub fn next_for_front(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        mates: &Mates,
        store: &ChunkStore,
    ) -> Option<Addressed> {
        loop {
            if let Some(addressed) =
                self.front.as_mut().and_then(next_of).or_else(|| self.promoted.pop())
            {
                return Some(addressed);
            }
            if self.queue.is_empty() || self.has_streams && must_read_first(env, slot) {
                return None;
            }
            let (turn, id @ (lane, index)) = self.pop_due(env.now())?;
            // Shortly after this node has enough chunks of a lane, its mates have too, because they
            // are sent the same ones. From then on it relays no more of that lane.
            let is_needed = |held: &&LaneChunks| {
                held.surplus() <= RELAY_SURPLUS
                    && held.completed_at().is_none_or(|at| env.now() < at + RELAY_LINGER)
            };
            let chunk = store.of(lane).filter(is_needed).and_then(|held| held.get(index));
            if let (Some(_), Some(chunk)) = (self.wanted.remove(&id), chunk) {
                self.begin(turn, chunk, mates.relay_order(env, lane));
            }
        }
    }

    /// The next datagram for any other mate.
    pub fn next_for_back(&mut self, env: &Env, slot: &SlotContext) -> Option<Addressed> {
        if self.backs.is_empty() || self.has_streams && must_read_first(env, slot) {
            return None;
        }
        loop {
            if let Some(addressed) = next_of(self.backs.values_mut().next()?) {
                return Some(addressed);
            }
            self.backs.pop_first();
        }
    }

    /// Takes the first chunk from the queue that need not wait for an earlier round's copy.
    fn pop_due(&mut self, now: Time) -> Option<(Turn, ChunkId)> {
        let is_contended = self.is_contended(now);
        let waits =
            |id: &ChunkId| is_contended && self.wanted.get(id).is_some_and(|&end| now < end);
        self.queue.extract_if(.., |_, id| !waits(id)).next()
    }

    fn begin(
        &mut self,
        turn: Turn,
        chunk: &Chunk,
        RelayOrder { mut front, mut back, room }: RelayOrder,
    ) {
        match chunk {
            Chunk::Piece(_) if self.has_streams => {
                self.begun.insert(chunk.id());
                let mut places = room.saturating_add(front.len());
                let spends_credit = |&mate: &Validator| {
                    let credit = self.credits.entry(mate).or_insert(FIRST_RELAYS);
                    let has_place = *credit > 0 && places > 0;
                    *credit -= u32::from(has_place);
                    places -= usize::from(has_place);
                    has_place
                };
                (front, back) = back.into_iter().chain(front).rev().partition(spends_credit);
                front.reverse();
                back.reverse();
            }
            // Few mates have earned anything when the pages come.
            Chunk::Page(_) if self.has_streams => {
                front.splice(..0, back.drain(back.len().saturating_sub(room)..));
            }
            _ => {}
        }
        let message = chunk.message(Hop::ToMate);
        self.backs.insert(turn, (message.clone(), back));
        self.front = Some((message, front));
    }
}

/// Whether relaying must wait because this node's socket has a backlog. If so, a timer ends the wait.
///
/// A rich validator has enough copies for silent mates to keep its thread sending. It would lose its own pieces
/// meanwhile, and the mates' copies that cancel its relaying.
fn must_read_first(env: &Env, slot: &SlotContext) -> bool {
    let read_at = env.downlink().read_at();
    let until = read_at + BACKLOG_PAUSE;
    let must_read = slot.custodians.is_weighted()
        && read_at.since(env.downlink().arrived_at()) >= SOCKET_BACKLOG
        && env.now() < until;
    if must_read {
        let timer = slot.timers.get(Timer::Advance);
        slot.timers.set(Timer::Advance, Time::earliest([timer, Some(until)]));
    }
    must_read
}

fn next_of((message, mates): &mut Fanout) -> Option<Addressed> {
    Some((mates.pop()?, message.clone()))
}
