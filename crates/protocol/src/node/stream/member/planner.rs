//! Sharing a member's rate among its lanes, and among each lane's custodians.
//!
//! The blob is whole when the weakest of the lanes that it needs is. So the lanes are ranked by what
//! they have and by how many work for them, the best that make the blob are *chosen*, and each request
//! goes to the chosen lane that would take longest to finish. What the link has to spare goes to the others,
//! whose pieces [make up](super::mending) for those that weak lanes lack.

use std::cmp::Reverse;
use std::collections::VecDeque;

use larkspur_wire::seeding::HONEST_SHARE_MIN;
use larkspur_wire::{Message, Want};

use super::lane::{Lane, Stage};
use super::picker::{Order, Part, Picked, Risk, pick};
use super::source::Source;
use super::strands::Strands;
use super::trees::Trees;
use crate::endpoint::Env;
use crate::machine::Op;
use crate::node::context::Addressed;
use crate::node::stream::Terms;
use crate::node::stream::terms::{lanes_needed, pieces_owed};
use crate::tuning::stream::{
    BITMAP_LOW_SHARE, LAST_PIECES, REQUEST_PRICE, STAKE, STRENGTHS, TTL, TTL_EARLY,
};

/// What a round of requests is for. They are made in this order.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    /// What the chosen lanes lack.
    Need,
    /// What the spare lanes lack.
    Spare,
    /// What the chosen lanes have asked of others, against loss and stalling, once custodians are complete.
    Haste,
    /// Custodians that are not trusted, or not yet tried, in all lanes.
    Retry,
}

/// One tick's planning.
pub(super) struct Planner<'a> {
    pub terms: &'a Terms,
    pub lanes: &'a mut [Lane],
    pub strands: &'a mut Strands,
    pub trees: &'a Trees,
    pub outbox: &'a mut VecDeque<Addressed>,
    /// The pieces that rebuild a lane.
    pub needed: usize,
    /// Whether the link is too busy for pieces that may well come twice.
    pub is_busy: bool,
    /// How many more pieces the member's rate lets it expect. A request may overdraw that.
    pub budget: &'a mut f32,
}

impl Planner<'_> {
    /// Makes requests, and says whether the rate has kept it from making all that were promising.
    pub fn plan(mut self, env: &mut Env) -> bool {
        let strengths: Vec<_> = self.lanes.iter().map(|lane| self.strength(lane)).collect();
        let ranked = self.ranked(&strengths);
        let half = lanes_needed(&self.terms.context).min(ranked.len());
        let mean =
            ranked[..half].iter().map(|&at| self.lanes[at].level()).sum::<f32>() / half as f32;
        let open = |places: &[usize]| -> Vec<_> {
            places.iter().copied().filter(|&at| self.lanes[at].stage == Stage::Gathering).collect()
        };
        let (all, chosen, spare) = (open(&ranked), open(&ranked[..half]), open(&ranked[half..]));
        let passes = [
            (Pass::Need, chosen),
            (Pass::Spare, spare),
            (Pass::Haste, all.clone()),
            (Pass::Retry, all),
        ];
        for (pass, mut places) in passes {
            let mut candidates = vec![None; self.lanes.len()];
            while let Some(next) = self.next_lane(pass, &places, &strengths) {
                if *self.budget <= 0.0 {
                    return true;
                }
                let (place, lane) = (places[next], &self.lanes[places[next]]);
                let lacking = (self.needed - lane.count()) as f32;
                let extra =
                    if pass == Pass::Haste { 4.0 + lacking.min(LAST_PIECES as f32) } else { 0.0 };
                let room = lacking + extra - lane.expected;
                // Only a lane that lags, and is far from its end, stakes much on one custodian.
                let lag = if pass == Pass::Spare { 0.0 } else { (mean - lane.level()).max(0.0) };
                let most = |scale: f32| {
                    room.min(lag + scale * STAKE).min(1.0 + scale * lacking / STAKE).ceil() as usize
                };
                let rank = ranked.iter().position(|&other| other == place);
                let part = match rank.expect("it is ranked") {
                    rank if rank >= half => Part::Spare,
                    rank if rank >= half / 2 => Part::Weak,
                    _ => Part::Strong,
                };
                let sources =
                    candidates[place].get_or_insert_with(|| free_sources(env, lane, pass));
                let mut sources = std::iter::from_fn(|| sources.pop()).take_while(|_| room > 0.0);
                match sources.find_map(|at| self.ask(env, (place, at), most, (pass, part))) {
                    Some(pieces) => *self.budget -= pieces + REQUEST_PRICE,
                    None => _ = places.remove(next),
                }
            }
        }
        false
    }

    /// How many times larger than usual the requests are to one of a lane's `sharers`. They grow once each would
    /// have more than a [`STAKE`] to send, so that a narrow band takes no more round trips than a wide one.
    fn scale(&self, sharers: usize) -> f32 {
        (self.needed as f32 / sharers as f32 / STAKE).max(1.0)
    }

    /// What works for `lane`, where 1 is the usual weight of honest custodians.
    fn strength(&self, lane: &Lane) -> f32 {
        if self.terms.band.lanes().contains(&lane.index) {
            return 1.0;
        }
        let usual =
            self.terms.custodians.total_weight() as f32 / f32::from(self.terms.context.bands);
        let honest = HONEST_SHARE_MIN as f32;
        lane.sources.iter().map(|source| source.weight * source.worth(honest)).sum::<f32>()
            / (honest * usual)
    }

    /// The places of the lanes that can still pass, best first.
    fn ranked(&self, strengths: &[f32]) -> Vec<usize> {
        let (needed, half) = (self.needed as f32, lanes_needed(&self.terms.context) as f32);
        let progress =
            (self.lanes.iter().map(|lane| lane.count() as f32).sum::<f32>() / half).min(needed);
        // A lane with the usual number of honest custodians has all that it could want of them. Each one
        // fewer costs it a share of what is still to come.
        let score = |at: usize| match self.lanes[at].stage {
            Stage::Gathering => {
                self.lanes[at].level() + (1.1 * needed - progress) * strengths[at].min(1.0)
            }
            _ => f32::MAX,
        };
        let mut places: Vec<_> =
            (0..self.lanes.len()).filter(|&at| self.lanes[at].stage != Stage::Spoilt).collect();
        places.sort_by_cached_key(|&at| -(score(at) as i32));
        places
    }

    /// Which of the lanes at `places` gets the next request of this `pass`.
    fn next_lane(&self, pass: Pass, places: &[usize], strengths: &[f32]) -> Option<usize> {
        (0..places.len()).min_by_key(|&at| match pass {
            Pass::Retry => self.lanes[places[at]].probed as isize,
            Pass::Need | Pass::Haste => {
                let lacking = self.needed as f32 - self.lanes[places[at]].level();
                -(lacking / strengths[places[at]].clamp(STRENGTHS.start, STRENGTHS.end)) as isize
            }
            Pass::Spare => at as isize,
        })
    }

    /// Asks the source `at` of the lane at `place` for pieces, or only for its bitmap, unless neither is of use.
    /// `most` limits the pieces, given the source's [scale](Self::scale). Gives the pieces that are expected of it.
    fn ask(
        &mut self,
        env: &mut Env,
        (place, at): (usize, usize),
        most: impl Fn(f32) -> usize,
        (pass, part): (Pass, Part),
    ) -> Option<f32> {
        let sources = &self.lanes[place].sources;
        let sharers = sources[at].crowd.min(sources.len());
        let scale = self.scale(sharers);
        let most = most(scale);
        let (now, needed, lane) = (env.now(), self.needed, &mut self.lanes[place]);
        let source = &lane.sources[at];
        let room = source.room(pieces_owed(needed, source.crowd), scale);
        let (is_ending, is_probe) = (lane.count() + LAST_PIECES > needed, !source.is_trusted());
        let unclaimed = || self.strands.own.count().saturating_sub(lane.count());
        let most = if is_probe { most.min(1 + unclaimed() / (2 * sharers)) } else { most };
        let count = Some(most.min(room)).filter(|&count| count > 0)?;
        let risk = match pass {
            Pass::Haste if is_ending => Risk::Leased,
            Pass::Haste => Risk::Doubtful,
            _ if is_probe && !self.is_busy => Risk::Doubtful,
            _ => Risk::Lapsed,
        };
        let offered = source.has.as_deref().unwrap_or(&self.strands.own);
        let Picked { list, left } =
            pick(env, (lane, self.strands), offered, Order { count, risk, part, needed });
        env.work.add(Op::DrawLot, 1 + list.len());
        let wants_bitmap = match list.is_empty() {
            // Haste has the first call on a complete custodian.
            true if source.is_complete == (pass == Pass::Haste) || is_probe => {
                source.is_worth_polling(now).then_some(true)?
            }
            true => return None,
            false if source.has.is_none() => true,
            false => !source.is_complete && (left as f32) < BITMAP_LOW_SHARE * needed as f32,
        };
        let count = list.len().clamp(1, count) as u8;
        let strands = list.iter().map(|&strand| self.trees.entry(strand, lane.index)).collect();
        let ttl = if !is_probe && 3 * lane.count() < 2 * needed { TTL_EARLY } else { TTL };
        let (turn, pieces) = lane.sources[at].ask(now, count, ttl, list);
        lane.lease(at, pieces, self.strands);
        let (slot, ttl_ms) = (self.terms.info.slot, ttl.as_millis() as u16);
        let want = Want { slot, turn, lane: lane.index, count, ttl_ms, wants_bitmap, strands };
        self.outbox.push_back((lane.sources[at].peer, Message::Want(want)));
        lane.probed += usize::from(is_probe);
        Some(pieces)
    }
}

/// The places of the sources of `lane` that may be asked in this `pass`, the best last.
///
/// Only a lane that has run out of trusted custodians tries a new one, so a narrow link tries few.
fn free_sources(env: &Env, lane: &Lane, pass: Pass) -> Vec<usize> {
    let is_in_pass = |source: &Source| match pass {
        Pass::Need | Pass::Spare => source.is_trusted() || source.is_untried(),
        Pass::Haste => source.is_trusted() && source.is_complete,
        Pass::Retry => !source.is_trusted(),
    };
    let is_fit = |&at: &usize| lane.sources[at].is_free(env.now()) && is_in_pass(&lane.sources[at]);
    let mut places: Vec<_> = (0..lane.sources.len()).filter(is_fit).collect();
    places.sort_by_cached_key(|&at| {
        Reverse(match lane.sources[at].is_untried() {
            true => (pass != Pass::Retry, lane.sources[at].order),
            false => (pass == Pass::Retry, lane.sources[at].cost()),
        })
    });
    places
}
