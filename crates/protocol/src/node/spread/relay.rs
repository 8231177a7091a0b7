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
//! Members' streams can starve the back for good. So where there are streams, pages and a relay's first
//! pieces go to all mates at once, and a mate that brings its first piece gets what it has been waiting for.
//!
//! Invariant: a node relays a chunk once at most, and only a chunk that it has verified.

use std::collections::BTreeMap;

use larkspur_wire::{Hop, Message, ROUNDS_ACCEPTED, Validator};
use rustc_hash::FxHashSet;

use super::chunks::{Chunk, ChunkId, ChunkStore, LaneChunks};
use super::mates::{Mates, RelayOrder};
use crate::endpoint::Env;
use crate::node::context::Addressed;
use crate::tuning::spread::RELAY_LINGER;
use crate::tuning::stream::FIRST_RELAYS;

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
    /// The chunks in `queue` that have not been cancelled.
    wanted: FxHashSet<ChunkId>,
    /// The chunk that is going to the front of its [`RelayOrder`].
    front: Option<Fanout>,
    /// The chunks that have yet to go to the back of their [`RelayOrder`].
    backs: BTreeMap<Turn, Fanout>,
    /// Whether streams may starve the back.
    has_streams: bool,
    pieces_begun: u32,
    /// The copies that were in the back for mates who have since brought a piece.
    promoted: Vec<Addressed>,
}

impl Relay {
    pub fn new(has_streams: bool) -> Self {
        Self { has_streams, ..Self::default() }
    }

    /// Moves the copies that wait for `mate` to the front, because it has brought its first piece.
    pub fn promote(&mut self, mate: Validator) {
        for (message, back) in self.backs.values_mut().filter(|_| self.has_streams) {
            let waiting = back.extract_if(.., |other| *other == mate);
            self.promoted.extend(waiting.map(|mate| (mate, message.clone())));
        }
    }

    /// Takes on a chunk that has just been stored, from this `round` of its distributor.
    pub fn enqueue(&mut self, id: ChunkId, round: usize) {
        debug_assert!(round < ROUNDS_ACCEPTED, "no honest distributor makes so many rounds");
        self.wanted.insert(id);
        self.queue.insert((round, self.taken_on), id);
        self.taken_on += 1;
    }

    /// Notes that a mate is relaying this chunk, so that this node need not begin to.
    pub fn cancel(&mut self, id: ChunkId) {
        self.wanted.remove(&id);
    }

    /// The next datagram for a mate that has brought pieces.
    pub fn next_for_front(
        &mut self,
        env: &mut Env,
        mates: &Mates,
        store: &ChunkStore,
    ) -> Option<Addressed> {
        loop {
            if let Some(addressed) =
                self.front.as_mut().and_then(next_of).or_else(|| self.promoted.pop())
            {
                return Some(addressed);
            }
            let (turn, id @ (lane, index)) = self.queue.pop_first()?;
            // Shortly after this node has enough chunks of a lane, its mates have too, because they
            // are sent the same ones. From then on it relays no more of that lane.
            let is_needed =
                |it: &&LaneChunks| it.completed_at().is_none_or(|at| env.now() < at + RELAY_LINGER);
            let chunk = store.of(lane).filter(is_needed).and_then(|held| held.get(index));
            if let (true, Some(chunk)) = (self.wanted.remove(&id), chunk) {
                self.begin(turn, chunk, mates.relay_order(env, lane));
            }
        }
    }

    /// The next datagram for any other mate.
    pub fn next_for_back(&mut self) -> Option<Addressed> {
        loop {
            if let Some(addressed) = next_of(self.backs.values_mut().next()?) {
                return Some(addressed);
            }
            self.backs.pop_first();
        }
    }

    fn begin(
        &mut self,
        turn: Turn,
        chunk: &Chunk,
        RelayOrder { mut front, mut back, room }: RelayOrder,
    ) {
        let is_piece = matches!(chunk, Chunk::Piece(_));
        self.pieces_begun += u32::from(is_piece);
        if self.has_streams && (!is_piece || self.pieces_begun <= FIRST_RELAYS) {
            front.splice(..0, back.drain(back.len().saturating_sub(room)..));
        }
        let message = chunk.message(Hop::ToMate);
        self.backs.insert(turn, (message.clone(), back));
        self.front = Some((message, front));
    }
}

fn next_of((message, mates): &mut Fanout) -> Option<Addressed> {
    Some((mates.pop()?, message.clone()))
}
