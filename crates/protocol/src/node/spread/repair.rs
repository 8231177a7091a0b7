//! Repair: pulling chunks from mates when the flow from the relays is not enough.
//!
//! A node cannot tell a slot with few honest distributors from one in which relays pass it over:
//! either way few pieces come. So it keeps *probing*: it shows a few mates what it has, and they
//! send what they have long had and it has not. Usually that is next to nothing. If it is much, or
//! if the flow stops, the node is *starved*, and asks more often, and for fresh chunks too. Each
//! mate is asked for a different stripe of the indexes, so the answers do not overlap.
//!
//! Invariant: a mate is served a bounded number of chunks in a slot, all of them already held,
//! and of mates with the same standing, whoever has had least is served first.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_grid::{page_count, pages_needed};
use larkspur_wire::{Hop, MANIFEST_LANE, Message, REQUEST_DATAGRAMS_MAX, Time, Validator};
use rand::RngExt;
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;

use super::chunks::{Chunk, ChunkStore, LaneChunks};
use super::mates::Mates;
use crate::endpoint::Env;
use crate::machine::Dropped;
use crate::node::context::{Addressed, SlotContext};
use crate::node::timers::Timer;
use crate::tuning::{
    PAGES_ASKED_OF, PAGES_OVERDUE, PROBE_FIRST, PROBE_GAP, PROBE_GAP_STARVED, PROBE_MATES,
    PROBE_SETTLED, REPAIR_CHUNKS_MEMBER, REPAIR_CHUNKS_OTHER, REQUEST_CHUNKS_MAX, STARVED_SHARE,
    STARVED_WINDOW,
};

/// Indexes past the highest that has come, which a request still shares out among the stripes.
const INDEXES_AHEAD: usize = 256;

/// The side of repair that asks.
pub(super) struct RepairClient {
    /// When next to ask, starved or not.
    probe_at: Time,
    requests: Vec<Addressed>,
}

impl RepairClient {
    pub fn new(slot: &SlotContext) -> Self {
        let probe_at = slot.info.start + PROBE_FIRST;
        slot.timers.set(Timer::Repair, probe_at);
        Self { probe_at, requests: Vec::new() }
    }

    /// Looks whether this node is starved or a probe is due, and asks accordingly. It keeps looking
    /// until the node has all that it needs.
    pub fn look(&mut self, env: &mut Env, slot: &SlotContext, store: &ChunkStore, mates: &Mates) {
        if store.incomplete().next().is_some() {
            slot.timers.set(Timer::Repair, env.now() + PROBE_GAP_STARVED);
        }
        let is_probe_due = env.now() >= self.probe_at;
        if is_probe_due {
            self.probe_at = env.now() + PROBE_GAP;
        }
        self.requests.clear();
        // Until something has come the builder may be absent, and one request shows that as well
        // as one for each lane.
        let has_begun = [store.pages(), &store.lanes()[0]].iter().any(|it| it.needed().is_some());
        for (lane, held) in store.incomplete() {
            let is_starved = is_starved(env.now(), held);
            if is_starved || is_probe_due && (has_begun || lane == MANIFEST_LANE) {
                let settled = if is_starved { Duration::ZERO } else { PROBE_SETTLED };
                self.ask_mates(slot, &mates.pick_for_repair(env, PROBE_MATES), lane, held, settled);
            }
        }
        let is_overdue = env.now() >= slot.info.start + PAGES_OVERDUE;
        if is_probe_due && is_overdue && store.pages().completed_at().is_none() {
            self.ask_strangers_for_pages(env, slot, store.pages());
        }
    }

    fn ask_mates(
        &mut self,
        slot: &SlotContext,
        mates: &[Validator],
        lane: u8,
        held: &LaneChunks,
        settled: Duration,
    ) {
        let lacking = held.needed().map_or(usize::MAX, |needed| needed - held.chunks().len());
        let (wanted, settled_ms) = (lacking.min(REQUEST_CHUNKS_MAX) as _, settled.as_millis() as _);
        let request = |(stripe, &mate)| {
            let have = bitmap(held, |index| index % mates.len() == stripe).into();
            (mate, Message::Repair { slot: slot.info.slot, lane, wanted, settled_ms, have })
        };
        self.requests.extend(mates.iter().enumerate().map(request));
    }

    /// Asks peers of any band, since a node needs the manifest even if its whole band has failed.
    fn ask_strangers_for_pages(&mut self, env: &mut Env, slot: &SlotContext, pages: &LaneChunks) {
        let side = slot.context.side;
        let count =
            (pages_needed(side) + 1 - pages.chunks().len()).min(REQUEST_DATAGRAMS_MAX.into());
        for _ in 0..PAGES_ASKED_OF {
            let first = env.rng.random_range(0..=page_count(side) - count) as u16;
            let request = Message::FetchPages { slot: slot.info.slot, first, count: count as u16 };
            let peer = env.draw_peer(&slot.info.validators);
            self.requests.extend(peer.map(|peer| (peer, request)));
        }
    }

    pub fn next_request(&mut self) -> Option<Addressed> {
        self.requests.pop()
    }
}

/// The side of repair that answers.
#[derive(Default)]
pub(super) struct RepairServer {
    /// How many chunks each mate has been promised.
    served: FxHashMap<Validator, usize>,
    /// Keyed by whether the mate waits for those that give something back, and then by how many it
    /// had been promised before.
    answers: BTreeMap<(bool, usize, Validator), Chunk>,
}

impl RepairServer {
    /// Promises `mate` up to `wanted` chunks, at random, that have been in `held` for `settled`
    /// and whose bits in `have` are not set.
    pub fn serve(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        (mate, goes_first): (Validator, bool),
        held: &LaneChunks,
        (wanted, settled): (u16, Duration),
        have: &[u8],
    ) -> Result<(), Dropped> {
        let served = self.served.entry(mate).or_default();
        let is_member = slot.info.in_committee(mate);
        let each_lane = if is_member { REPAIR_CHUNKS_MEMBER } else { REPAIR_CHUNKS_OTHER };
        let quota = each_lane * slot.band.lanes().len();
        let budget = quota - *served;
        if budget == 0 {
            return Err(Dropped::OverBudget);
        }
        let now = env.now();
        let old = held.chunks().iter().take_while(|(at, _)| now.since(*at) >= settled);
        let useful = old.map(|(_, chunk)| chunk).filter(|chunk| {
            let index = usize::from(chunk.id().1);
            have.get(index / 8).is_none_or(|byte| byte >> (index % 8) & 1 == 0)
        });
        let count = usize::from(wanted).min(REQUEST_CHUNKS_MAX).min(budget);
        for chunk in useful.sample(&mut env.rng, count) {
            self.answers.insert((!goes_first, *served, mate), chunk.clone());
            *served += 1;
        }
        debug_assert!(*served <= quota);
        Ok(())
    }

    /// The next answer for a mate that [goes first](Mates::goes_first).
    pub fn next_for_front(&mut self) -> Option<Addressed> {
        let (&(waits, ..), _) = self.answers.first_key_value()?;
        (!waits).then(|| self.next_answer())?
    }

    /// The next answer, for whichever mate has had least.
    pub fn next_answer(&mut self) -> Option<Addressed> {
        self.answers.pop_first().map(|((.., mate), chunk)| (mate, chunk.message(Hop::ToAsker)))
    }
}

/// Whether the flow into `held` has stopped, or much of it lately has had to be asked for.
fn is_starved(now: Time, held: &LaneChunks) -> bool {
    let latest = || held.chunks().iter().rev().take(STARVED_WINDOW);
    let pulled = latest().filter(|(_, chunk)| chunk.hop() == Hop::ToAsker).count();
    let has_stalled = latest().next().is_some_and(|(at, _)| now.since(*at) >= PROBE_GAP / 2);
    has_stalled || pulled as f64 > STARVED_SHARE * latest().count() as f64
}

/// A set bit for each index that is in `held`, or that is not `in_stripe`.
fn bitmap(held: &LaneChunks, in_stripe: impl Fn(usize) -> bool) -> Vec<u8> {
    let held = || held.chunks().iter().map(|(_, chunk)| usize::from(chunk.id().1));
    let mut bits = vec![0; (held().max().unwrap_or(0) + INDEXES_AHEAD).div_ceil(8)];
    let others = (0..8 * bits.len()).filter(|&index| !in_stripe(index));
    for index in others.chain(held()) {
        bits[index / 8] |= 1 << (index % 8);
    }
    bits
}
