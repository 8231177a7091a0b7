//! Distributing: turning one strand into a piece for every lane, and getting each to a relay.
//!
//! A distributor cannot reach ten thousand nodes in time, and cannot tell who would pass a piece
//! on. So it sends each lane's piece to one custodian, then to another, round after round, and the
//! first honest one relays it. Where a third are honest that takes three rounds on average. Pages
//! are distributed in the same way, with one copy for each band.
//!
//! Invariant: nothing that a peer does or says lowers a distributor's effort. The builder sets the
//! pace of the rounds, and only it can end them early.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use larkspur_grid::{Axis, Shape, page_count, pages_needed};
use larkspur_wire::seeding::{self, ProvenStrand, SeedShape};
use larkspur_wire::{
    Band, Hop, MANIFEST_LANE, Message, Network, Page, Seed, Time, Validator, lanes_sent,
};
use rand::RngExt;
use rustc_hash::FxHashMap;

use super::order;
use crate::endpoint::Env;
use crate::machine::{Dropped, EventKind, Op};
use crate::node::context::{Addressed, SlotContext};
use crate::node::timers::{Timer, Timers};
use crate::peers::Custodians;
use crate::tuning::spread::{
    DISTRIBUTOR_SHARES_MAX, FIRST_GAPS_IN_SLACK, PAGE_SLACK, ROUND_GAP_MAX, ROUND_GAP_MIN, ROUNDS,
    ROUNDS_SPARE, ROUNDS_THIN, THIN_VIEW,
};

/// What is being distributed.
enum Payload {
    Strand(Box<ProvenStrand>),
    /// A page, ready to send.
    Page(Page),
}

/// One payload on its way through its rounds.
struct Task {
    payload: Payload,
    /// How long the payload may take to arrive without delaying the slot. The builder works that out
    /// for a strand, and says it in each seed.
    slack: Duration,
    rounds: usize,
    /// The lanes that travel in this slot.
    lanes: usize,
    /// Which lane, or which band, goes first in each round.
    offset: usize,
    round_began: Time,
    /// Datagrams of the current round that have been dealt with.
    sent: usize,
}

/// The custodians of one band, each with its seat, in ascending order of the seats.
type Seats = Vec<(u32, Validator)>;

/// Orders the tasks: by the number of the next round, and then by age.
type TaskKey = (usize, u32);

/// The strands and pages that the builder has given this node, on their way to the relays.
#[derive(Default)]
pub(super) struct Distributor {
    /// The seeds of each strand so far, or `None` once it is whole.
    arriving: FxHashMap<u16, Option<Vec<(u8, Bytes)>>>,
    pages_taken: usize,
    tasks_begun: u32,
    /// Tasks whose next round is due.
    ready: BTreeMap<TaskKey, Task>,
    /// The other tasks, by when their next round is due.
    waiting: BTreeMap<(Time, TaskKey), Task>,
    custodians: Vec<Seats>,
    /// In a set with stakes, the weights, and the custodians whose home each band is.
    weighted: Option<(Custodians, Vec<Seats>)>,
}

impl Distributor {
    /// Takes a seed from the builder, and returns its strand once that is whole.
    pub fn receive_seed(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        seed: Seed,
    ) -> Result<Option<ProvenStrand>, Dropped> {
        let Seed { used_rows, strand: index, .. } = seed;
        let layout = seeding::layout(&slot.context, used_rows.into()).ok_or(Dropped::Malformed)?;
        let shape = SeedShape::of(&layout);
        if seed.shard.len() != shape.shard_bytes || usize::from(seed.index) >= shape.count {
            return Err(Dropped::Malformed);
        }
        let is_known = self.arriving.contains_key(&index);
        if !is_known && self.arriving.len() >= tasks_max(env, slot, layout.strand_count()) {
            return Err(Dropped::OverBudget);
        }
        let arriving = self.arriving.entry(index).or_insert(Some(Vec::new()));
        if let Some(shards) = arriving.as_mut().filter(|it| it.iter().all(|it| it.0 != seed.index))
        {
            shards.push((seed.index, seed.shard));
        }
        let Some(shards) = arriving.take_if(|shards| shards.len() >= shape.needed) else {
            return Ok(None);
        };
        env.work.add(Op::Decode, layout.strand_bytes());
        env.work.add(Op::ExtendStrand, layout.strand_bytes());
        let (proof, data) = shape.join(&layout, &shards).ok_or(Dropped::Malformed)?;
        env.note(seed.slot, EventKind::Distributing);
        Ok(Some(ProvenStrand::extend(seed.slot, layout, index, proof, &data)))
    }

    /// Begins to distribute `strand`, whose pieces can take `slack` to arrive.
    pub fn add_strand(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        strand: ProvenStrand,
        slack: Duration,
    ) {
        let first_spare = seeding::worst_case(&env.network(), strand.layout.needed());
        let is_spare = usize::from(strand.index) >= first_spare;
        self.begin(env, slot, Payload::Strand(Box::new(strand)), slack, is_spare);
    }

    /// How many strands it has had seeds of.
    pub fn strands_taken(&self) -> usize {
        self.arriving.len()
    }

    /// Whether it takes on a further page from the builder. If so, that is counted.
    pub fn admits_page(&mut self, env: &Env, slot: &SlotContext, shape: Shape) -> bool {
        let has_room = self.pages_taken < tasks_max(env, slot, page_count(shape));
        self.pages_taken += usize::from(has_room);
        has_room
    }

    /// Begins to distribute a page from the builder, which has verified.
    pub fn add_page(&mut self, env: &mut Env, slot: &SlotContext, page: &Page) {
        let shape = page.header(&slot.context).commitment.shape(slot.context.side);
        // The first pages suffice if everybody is honest. The rest can take their time only if
        // a large blob keeps the slot waiting anyway.
        let side = slot.context.side;
        let slack = match usize::from(page.index()) < seeding::burst(pages_needed(shape)) {
            true => PAGE_SLACK,
            false => {
                let used_rows =
                    side.used_rows(page.header(&slot.context).commitment.length as usize);
                PAGE_SLACK * used_rows.min(side.half()) as u32 / side.half() as u32
            }
        };
        self.begin(env, slot, Payload::Page(page.with_hop(Hop::ToRelay)), slack, false);
    }

    /// Makes a task for `payload`. A spare strand is one beyond those that the worst tolerated
    /// adversary makes necessary, and gets fewer rounds.
    fn begin(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        payload: Payload,
        slack: Duration,
        is_spare: bool,
    ) {
        if self.custodians.is_empty() {
            for band in Band::all(&slot.context, Axis::Column) {
                let seated = |peer| Some((order::seat(env, slot, peer)?, peer));
                let known = slot.custodians.of(env.view(), band).into_iter();
                let mut seats: Vec<_> = known.filter_map(seated).collect();
                seats.sort_unstable();
                // A seat takes about a fifth of the hashing of a proof.
                env.work.add(Op::CheckProof, seats.len() / 5);
                self.custodians.push(seats);
            }
            if slot.custodians.is_weighted() {
                let homes = slot.custodians.at_home();
                let at_home = |(band, seats): (Band, &Seats)| {
                    let is_home =
                        |(_, peer): &(u32, Validator)| homes.all(band).binary_search(peer).is_ok();
                    seats.iter().copied().filter(is_home).collect()
                };
                let bands = Band::all(&slot.context, Axis::Column).zip(&self.custodians);
                self.weighted = Some((slot.custodians.clone(), bands.map(at_home).collect()));
            }
        }
        let each_once = self.weighted.as_ref().map_or(&self.custodians, |(_, homes)| homes);
        let known =
            slot.info.validators.equivalent_of(each_once.iter().flatten().map(|&(_, peer)| peer));
        let rounds = rounds(&env.network(), known, slot.info.validators.len());
        let rounds = if is_spare { rounds.min(ROUNDS_SPARE) } else { rounds };
        let offset = usize::from(env.rng.random::<u16>());
        let lanes = lanes_sent(&slot.context);
        let task = Task { payload, slack, rounds, lanes, offset, round_began: env.now(), sent: 0 };
        self.ready.insert((0, self.tasks_begun), task);
        self.tasks_begun += 1;
    }

    /// Ends every task, because the builder says that all bands are complete.
    pub fn stop(&mut self, timers: &Timers) {
        timers.stop([Timer::Distribute]);
        self.ready.clear();
        self.waiting.clear();
    }

    /// The next datagram that is due in one of a task's first `rounds` rounds.
    pub fn next_message(&mut self, now: Time, timers: &Timers, rounds: usize) -> Option<Addressed> {
        loop {
            let mut entry = self.ready.first_entry().filter(|it| it.key().0 < rounds)?;
            let ((round, age), task) = (*entry.key(), entry.get_mut());
            let (weights, custodians) = match (&self.weighted, &task.payload) {
                (Some((weights, homes)), Payload::Page(_)) => (Some(weights), homes),
                (weighted, _) => (weighted.as_ref().map(|(weights, _)| weights), &self.custodians),
            };
            if let Some(addressed) = task.next_in_round(now, round, custodians, weights) {
                return Some(addressed);
            }
            let task = Task { sent: 0, ..entry.remove() };
            if round + 1 < task.rounds {
                let due = task.round_began + task.gap_after(round);
                self.waiting.insert((due, (round + 1, age)), task);
                self.release(now, timers);
            }
        }
    }

    /// Makes ready the tasks whose next round is due.
    pub fn release(&mut self, now: Time, timers: &Timers) {
        while let Some(entry) = self.waiting.first_entry().filter(|it| it.key().0 <= now) {
            let ((_, key), task) = entry.remove_entry();
            self.ready.insert(key, task);
        }
        timers.set(Timer::Distribute, self.waiting.keys().next().map(|&(due, _)| due));
    }
}

impl Task {
    /// The next datagram of `round`, or `None` at its end. `custodians` has a list for each band.
    fn next_in_round(
        &mut self,
        now: Time,
        round: usize,
        custodians: &[Seats],
        weights: Option<&Custodians>,
    ) -> Option<Addressed> {
        if self.sent == 0 {
            self.round_began = now;
        }
        let targets = match &self.payload {
            Payload::Strand(_) => self.lanes,
            Payload::Page(_) => custodians.len(),
        };
        while self.sent < targets {
            let target = (self.offset + self.sent) % targets;
            self.sent += 1;
            let band = &custodians[target * custodians.len() / targets];
            if round < band.len() {
                let (chunk, message) = match &self.payload {
                    Payload::Strand(strand) => {
                        let piece = strand.piece(target as u8, Hop::ToRelay);
                        ((piece.lane(), piece.strand()), Message::Piece(piece))
                    }
                    Payload::Page(it) => ((MANIFEST_LANE, it.index()), Message::Page(it.clone())),
                };
                return Some((order::relay(band, weights, chunk, round), message));
            }
        }
        None
    }

    /// The time from the start of `round` to the start of the next.
    ///
    /// A custodian that is given a piece before the copy from an earlier round has reached it
    /// relays a duplicate to the whole band. So the rounds are spread over all the time that there
    /// is. The first gap is the longest, since in a healthy network only the first round matters.
    fn gap_after(&self, round: usize) -> Duration {
        let gaps = if round == 0 { FIRST_GAPS_IN_SLACK } else { self.rounds as u32 };
        (self.slack / gaps).clamp(ROUND_GAP_MIN, ROUND_GAP_MAX)
    }
}

/// The rounds of a distributor that has the addresses of `known` of all `validators`. Those that
/// it lacks may all be honest, and then it takes more rounds to find a relay.
///
/// Where more are honest, fewer rounds leave a weak band without as few pieces.
fn rounds(network: &Network, known: usize, validators: usize) -> usize {
    let is_thin = ((known + 1) as f64) < THIN_VIEW * validators as f64;
    let most = if is_thin { ROUNDS_THIN } else { ROUNDS };
    let share = seeding::HONEST_SHARE_MIN / seeding::honest_share(network);
    (share * most as f64).round() as usize
}

/// How many of a slot's `count` strands or pages one node takes on. A builder must not be able to
/// spend a node's uplink on many times its share.
fn tasks_max(env: &Env, slot: &SlotContext, count: usize) -> usize {
    let set = &slot.info.validators;
    let [own, all] = [set.stake(env.me().validator), set.total_stake()].map(u128::from);
    DISTRIBUTOR_SHARES_MAX * (count as u128 * own).div_ceil(all) as usize
}
