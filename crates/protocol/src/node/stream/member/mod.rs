//! A member's side of the streams: it gathers half of the lanes while their pieces are still spreading.
//!
//! | Module | What it does |
//! |---|---|
//! | `strands` | knows which strands exist |
//! | `trees` | checks pieces, and says how much proof each still needs |
//! | `source` | keeps one custodian's request, and what it has earned |
//! | `lane` | keeps a lane's pieces and leases, and decodes it |
//! | `picker` | chooses the strands of one request |
//! | `planner` | chooses the lanes and the custodians to ask |
//! | `pings`, `rate` | find how fast to ask |
//!
//! Invariant: a piece counts only once it has verified, and a lane only once its columns have passed
//! against the manifest. All else here can cost only time.

mod lane;
mod picker;
mod pings;
mod planner;
mod rate;
mod source;
mod strands;
mod trees;

use std::collections::VecDeque;

use larkspur_grid::{PIECE_BYTES_MAX, StrandLayout};
use larkspur_wire::{Band, Message, Origin, Piece, Streamed, Time, Validator};

pub(in crate::node) use self::lane::Decoded;
use self::lane::{Lane, Stage};
use self::pings::Pings;
use self::planner::Planner;
use self::rate::Rate;
use self::source::{Arrival, End};
use self::strands::{Sightings, StrandSet};
use self::trees::Trees;
use super::Terms;
use super::terms::{PING_TURNS, lanes_needed, lanes_owed};
use crate::endpoint::Env;
use crate::machine::{Custody, Dropped, Op};
use crate::node::context::Addressed;
use crate::node::settings::ColumnCheck;
use crate::tuning::spread::THIN_VIEW;
use crate::tuning::stream::{DELAY_MAX, DELAY_SPAN, FLOWS_UNTIL, TICK};

/// One member's stream of one slot's blob.
pub(super) struct Member {
    /// The lanes of its own band, and then those that it is owed.
    lanes: Vec<Lane>,
    sightings: Sightings,
    /// How the blob is cut and what has verified of it, once the builder has said the former.
    blob: Option<(StrandLayout, Trees)>,
    /// The header and the manifest.
    known: Option<Custody>,
    check_column: ColumnCheck,
    pings: Pings,
    rate: Rate,
    was_limited: bool,
    outbox: VecDeque<Addressed>,
    /// When a custodian last answered, and when a piece was last of use.
    heard_at: Time,
    pub progressed_at: Time,
}

impl Member {
    /// A stream that has no custodians yet.
    pub fn new(env: &Env, terms: &Terms, check_column: ColumnCheck) -> Self {
        let asked_of_members = 1_000_000 * u64::from(env.network().member_down_mbit);
        Self {
            lanes: terms.band.lanes().map(|lane| Lane::new(lane, Vec::new())).collect(),
            sightings: Sightings::default(),
            blob: None,
            known: None,
            check_column,
            pings: Pings::default(),
            rate: Rate::new(env.link().down_bits_per_s.max(asked_of_members) as f32 / 8.0),
            was_limited: false,
            outbox: VecDeque::new(),
            heard_at: Time::ZERO,
            progressed_at: Time::ZERO,
        }
    }

    /// Finds the custodians of the lanes that it is owed. If it lacks many addresses it takes it that
    /// many lack its own, and greets them, so that no answer has to wait for a proof of its address.
    pub fn find_custodians(&mut self, env: &mut Env, terms: &Terms) {
        let Terms { info, context, custodians, .. } = terms;
        let (mut all, mut known) = (0, Vec::new());
        for lane in lanes_owed(info, context, custodians, env.me().validator) {
            let band = Band::of_lane(context, lane);
            let peers = custodians.of(env.view(), band);
            all += custodians.all(band).len();
            known.extend(&peers);
            self.lanes.push(Lane::new(lane, peers));
        }
        self.pings = Pings::new(env, &self.lanes);
        if (known.len() as f64) < THIN_VIEW * all as f64 && env.now() < info.start {
            known.sort_unstable();
            known.dedup();
            self.outbox
                .extend(known.into_iter().map(|to| (to, Message::Greet { slot: info.slot })));
        }
    }

    /// How the blob is cut, if a piece or the manifest has shown that.
    pub fn layout(&self) -> Option<StrandLayout> {
        self.blob.as_ref().map(|(layout, _)| *layout)
    }

    /// Takes the builder's word for how many rows the blob uses, unless it has that already.
    fn learn_rows(&mut self, terms: &Terms, used_rows: usize) {
        if self.blob.is_none() {
            let layout = larkspur_wire::seeding::layout(&terms.context, used_rows);
            self.blob = layout.map(|layout| (layout, Trees::new(layout)));
        }
    }

    /// Takes a new piece of its own band, which shows that its strand exists.
    pub fn own_piece(&mut self, env: &mut Env, terms: &Terms, piece: &Piece) {
        self.learn_rows(terms, piece.used_rows().into());
        let Some((layout, trees)) = &mut self.blob else { return };
        let lane = &mut self.lanes[usize::from(piece.lane() - terms.band.lanes().start)];
        lane.count = layout.needed().min(lane.count + 1);
        let (id, used_rows) = ((piece.strand(), piece.lane()), piece.used_rows());
        let origin = Origin { used_rows, proof: piece.proof() };
        if !self.sightings.own.contains(piece.strand())
            && trees.verify(env, terms, id, piece.proven(), Some(&origin)).is_some()
        {
            self.sightings.see_own(env.now(), piece.strand());
        }
    }

    /// Takes the manifest, against which full lanes can now be checked.
    pub fn manifest_known(&mut self, env: &mut Env, terms: &Terms, known: &Custody) {
        self.learn_rows(terms, known.manifest.layout().used_rows());
        self.known = Some(known.clone());
        (0..self.lanes.len()).for_each(|place| self.decode(env, place));
    }

    /// Notes whether the columns of `lane` have passed.
    pub fn checked(&mut self, lane: u8, has_passed: bool) {
        let lanes = self.lanes.iter_mut().filter(|other| other.index == lane);
        lanes.for_each(|lane| lane.stage = if has_passed { Stage::Passed } else { Stage::Spoilt });
    }

    fn decode(&mut self, env: &mut Env, place: usize) {
        if let Some((layout, known)) = self.layout().zip(self.known.as_ref())
            && let Some(job) = self.lanes[place].job(layout, known, self.check_column)
        {
            env.compute(job);
        }
    }

    /// Where `peer` is among the sources: its lane's place, and its own in that lane.
    fn place(&self, peer: Validator, lane: u8) -> Result<(usize, usize), Dropped> {
        let at = self.lanes.iter().position(|other| other.index == lane);
        at.and_then(|at| Some((at, self.lanes[at].place(peer)?))).ok_or(Dropped::Misdirected)
    }

    /// Takes a piece. A wrong one, or one that was not asked for, bans its sender for the slot.
    pub fn streamed(
        &mut self,
        env: &mut Env,
        terms: &Terms,
        from: Validator,
        piece: Streamed,
    ) -> Result<(), Dropped> {
        let Streamed { turn, lane: index, strand, is_last, origin, proven, .. } = piece;
        let ((at, place), now) = (self.place(from, index)?, env.now());
        let (lane, blob) = (&mut self.lanes[at], self.blob.as_mut());
        let (layout, trees) =
            blob.filter(|_| lane.sources[place].admits_piece()).ok_or(Dropped::OverBudget)?;
        if trees.verify(env, terms, (strand, index), &proven, origin.as_deref()).is_none() {
            cov_mark::hit!(streamed_piece_is_wrong);
            self.ban(now, from);
            return Err(Dropped::Unverifiable);
        }
        self.heard_at = now;
        if lane.keep(strand, proven.slice(..PIECE_BYTES_MAX), layout.needed()) {
            self.progressed_at = now;
        }
        match lane.sources[place].piece(now, turn, strand, is_last) {
            Arrival::Stray => {}
            Arrival::Listed { is_filled } => {
                self.sightings.see(strand);
                if is_filled {
                    lane.end_request(now, place, End::Served, &mut self.sightings);
                }
            }
            Arrival::Late => {
                lane.end_request(now, place, End::Lapsed, &mut self.sightings);
                lane.sources[place].was_late(now);
            }
            Arrival::Unlisted => self.ban(now, from),
        }
        self.decode(env, at);
        Ok(())
    }

    fn ban(&mut self, now: Time, peer: Validator) {
        for lane in &mut self.lanes {
            if let Some(place) = lane.place(peer) {
                lane.sources[place].is_banned = true;
                lane.end_request(now, place, End::Lapsed, &mut self.sightings);
            }
        }
    }

    /// Takes a pong, or a custodian's word that a request gets nothing more.
    pub fn spent(
        &mut self,
        now: Time,
        (from, lane): (Validator, u8),
        turn: u8,
        is_busy: bool,
    ) -> Result<(), Dropped> {
        let (at, place) = self.place(from, lane)?;
        if PING_TURNS.contains(&turn) {
            self.heard_at =
                self.pings.ponged(now, (from, lane), turn).map_or(self.heard_at, |()| now);
        } else if let Some(end) = self.lanes[at].sources[place].spent(turn, is_busy) {
            self.heard_at = now;
            self.lanes[at].end_request(now, place, end, &mut self.sightings);
        }
        Ok(())
    }

    /// Takes a custodian's bitmap. A false one spoils only the requests to that custodian.
    pub fn has(&mut self, from: Validator, lane: u8, strands: &[u8]) -> Result<(), Dropped> {
        let (at, place) = self.place(from, lane)?;
        let source = &mut self.lanes[at].sources[place];
        source.has = source.is_live().then(|| Box::new(StrandSet::from_bitmap(strands)));
        Ok(())
    }

    /// Has so many landmarks pinged.
    pub fn ping(&mut self, count: usize) {
        self.pings.ping(count);
    }

    /// Looks at the link, once in each tick.
    pub fn gauge(&mut self, env: &Env) {
        let (now, downlink) = (env.now(), env.downlink());
        let is_overrun = downlink.overrun_at().is_some_and(|at| now.since(at) < 4 * TICK);
        let is_congested = is_overrun || self.pings.queue(now) > DELAY_MAX;
        let was_limited = std::mem::take(&mut self.was_limited);
        self.rate.tick((downlink.arrived_at(), downlink.bytes()), is_congested, was_limited);
        self.pings.ping(1);
    }

    /// Ends the requests whose time is over, and makes new ones, once in each tick.
    pub fn plan(&mut self, env: &mut Env, terms: &Terms) {
        let now = env.now();
        while let Some(strand) = self.sightings.settle(now) {
            self.lanes.iter_mut().for_each(|lane| lane.cold.set(strand, false));
        }
        let timeout = if now.since(self.heard_at) > DELAY_SPAN { End::Outage } else { End::Lapsed };
        let load = self.lanes.iter_mut().map(|lane| lane.review(now, timeout, &mut self.sightings));
        let load = load.sum();
        env.work
            .add(Op::DrawLot, self.lanes.iter().map(|lane| lane.sources.len()).sum::<usize>() / 20);
        let has = |lane: &&Lane| matches!(lane.stage, Stage::Full | Stage::Passed);
        let is_whole = self.lanes.iter().filter(has).count() >= lanes_needed(&terms.context);
        // While the uplink is behind with the last tick's requests, more would only go stale.
        let Some((layout, trees)) =
            self.blob.as_ref().filter(|_| !is_whole && self.outbox.is_empty())
        else {
            return;
        };
        let is_flowing =
            self.lanes[0].count < layout.needed() && now < terms.info.start + FLOWS_UNTIL;
        let planner = Planner {
            terms,
            lanes: &mut self.lanes,
            sightings: &self.sightings,
            trees,
            outbox: &mut self.outbox,
            needed: layout.needed(),
            is_flowing,
            rate: self.rate.get(),
            load,
        };
        self.was_limited = planner.plan(env);
    }

    /// The next ping, greeting or request.
    pub fn next_message(&mut self, now: Time, slot: u64) -> Option<Addressed> {
        self.pings.next_ping(now, slot).or_else(|| {
            let (to, message) = self.outbox.pop_front()?;
            if let Message::Want(want) = &message
                && let Ok((at, place)) = self.place(to, want.lane)
            {
                self.lanes[at].sources[place].sent(now);
            }
            Some((to, message))
        })
    }
}
