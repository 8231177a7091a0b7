//! Sharing a member's rate among its lanes, and among each lane's custodians.
//!
//! The blob is whole when the weakest of the lanes that it needs is. So the lanes are ranked by what
//! they have and by how many work for them, the best that make the blob are *chosen*, and each request
//! goes to the chosen lane that is furthest behind. What the link has to spare goes to the others,
//! whose pieces [make up](super::mending) for those that weak lanes lack.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_wire::seeding::HONEST_SHARE_MIN;
use larkspur_wire::{Band, Message, Want};

use super::lane::{Lane, Stage};
use super::picker::Wish;
use super::source::Source;
use super::strands::Sightings;
use super::trees::Trees;
use crate::endpoint::Env;
use crate::machine::Op;
use crate::node::context::Addressed;
use crate::node::stream::Terms;
use crate::node::stream::terms::{lanes_needed, pieces_owed};
use crate::tuning::ms;
use crate::tuning::stream::{LAST_PIECES, PIECE_LINK_BYTES, SPARE_SHARE, TICK, TTL};

/// The most pieces that a request asks for in a lane that is not behind the others.
const STAKE: f32 = 6.0;

/// What a round of requests is for. They are made in this order.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    /// What the chosen lanes lack.
    Need,
    /// More of that, against loss and overdue leases.
    Haste,
    /// What the spare lanes lack.
    Spare,
    /// Custodians that are not trusted, or not yet tried, in all lanes.
    Retry,
}

/// One tick's planning.
pub(super) struct Planner<'a> {
    pub terms: &'a Terms,
    pub lanes: &'a mut [Lane],
    pub sightings: &'a Sightings,
    pub trees: &'a Trees,
    pub outbox: &'a mut VecDeque<Addressed>,
    /// The pieces that rebuild a lane.
    pub needed: usize,
    /// Whether the builder's strands are still coming.
    pub is_flowing: bool,
    /// Whether the link is too busy for pieces that may well come twice.
    pub is_busy: bool,
    /// The bytes a second that may be asked for, and those that the open requests stand for.
    pub rate: f32,
    pub load: f32,
}

impl Planner<'_> {
    /// Makes requests, and says whether the rate has kept it from making all that were promising.
    pub fn plan(mut self, env: &mut Env) -> bool {
        let ranked = self.ranked();
        let half = lanes_needed(&self.terms.context).min(ranked.len());
        let mean =
            ranked[..half].iter().map(|&at| self.lanes[at].level()).sum::<f32>() / half as f32;
        let open = |places: &[usize]| -> Vec<_> {
            places.iter().copied().filter(|&at| self.lanes[at].stage == Stage::Gathering).collect()
        };
        let (all, chosen, spare) = (open(&ranked), open(&ranked[..half]), open(&ranked[half..]));
        // Answers to requests that leave together must not overflow a short queue.
        let mut burst = (2.0 * self.rate * TICK.as_secs_f32() / PIECE_LINK_BYTES).max(1.0);
        let (mut hasty, mut is_limited) = (chosen.clone(), false);
        for pass in [Pass::Need, Pass::Haste, Pass::Spare, Pass::Retry] {
            let (mut places, share) = match pass {
                Pass::Need => (chosen.clone(), 1.0),
                Pass::Haste => (hasty.clone(), 1.0),
                Pass::Spare => (spare.clone(), SPARE_SHARE),
                Pass::Retry if self.is_busy => break,
                Pass::Retry => (all.clone(), 1.0),
            };
            while let Some(next) = self.next_lane(pass, &places) {
                if self.load >= share * self.rate || burst <= 0.0 {
                    match pass {
                        Pass::Spare if burst > 0.0 => is_limited = true,
                        _ => return is_limited || pass != Pass::Retry,
                    }
                    break;
                }
                let lane = &self.lanes[places[next]];
                let lacking = (self.needed - lane.count) as f32;
                let extra =
                    if pass == Pass::Haste { 4.0 + lacking.min(LAST_PIECES as f32) } else { 0.0 };
                let room = lacking + extra - lane.expected;
                // Only a lane that lags, and is far from its end, stakes much on one custodian.
                let lag = if pass == Pass::Spare { 0.0 } else { (mean - lane.level()).max(0.0) };
                let most = room.min(lag + STAKE).min(1.0 + lacking / STAKE).ceil() as usize;
                if let Some(pieces) = self.ask(env, places[next], most, pass) {
                    burst -= pieces;
                    continue;
                }
                let place = places.remove(next);
                // A lane that has run out of custodians or of strands gains nothing by haste, until its end.
                if pass == Pass::Need && room > 0.0 && lacking >= LAST_PIECES as f32 {
                    hasty.retain(|&other| other != place);
                }
            }
        }
        is_limited
    }

    /// The places of the lanes that can still pass, best first.
    fn ranked(&self) -> Vec<usize> {
        let (needed, half) = (self.needed as f32, lanes_needed(&self.terms.context) as f32);
        let progress =
            (self.lanes.iter().map(|lane| lane.count as f32).sum::<f32>() / half).min(needed);
        // A lane with the usual number of honest custodians has all that it could want of them. Each one
        // fewer costs it a share of what is still to come.
        let custodians = self.terms.custodians.sizes() as f32 / f32::from(self.terms.context.bands);
        let enough = HONEST_SHARE_MIN as f32 * custodians;
        let score = |lane: &Lane| {
            let working = match self.terms.band.lanes().contains(&lane.index) {
                true => enough,
                false => {
                    lane.sources.iter().map(|source| source.worth(HONEST_SHARE_MIN as f32)).sum()
                }
            };
            match lane.stage {
                Stage::Gathering => {
                    lane.level() + (1.1 * needed - progress) * (working / enough).min(1.0)
                }
                _ => f32::MAX,
            }
        };
        let mut places: Vec<_> =
            (0..self.lanes.len()).filter(|&at| self.lanes[at].stage != Stage::Spoilt).collect();
        places.sort_by_cached_key(|&at| -(score(&self.lanes[at]) as i32));
        places
    }

    /// Which of the lanes at `places` gets the next request of this `pass`.
    fn next_lane(&self, pass: Pass, places: &[usize]) -> Option<usize> {
        (0..places.len()).min_by_key(|&at| match pass {
            Pass::Retry => self.lanes[places[at]].probed,
            Pass::Need | Pass::Haste => self.lanes[places[at]].level() as usize,
            Pass::Spare => at,
        })
    }

    /// Makes one request for `most` pieces at most, if the lane at `place` has a custodian and strands
    /// for it. Gives the pieces that are expected of it.
    fn ask(&mut self, env: &mut Env, place: usize, most: usize, pass: Pass) -> Option<f32> {
        let (now, needed, lane) = (env.now(), self.needed, &mut self.lanes[place]);
        let band = Band::of_lane(&self.terms.context, lane.index);
        let owed = pieces_owed(needed, self.terms.custodians.size(band));
        let is_ending = lane.count + LAST_PIECES > needed;
        // Only a lane that has run out of trusted custodians tries a new one, so a narrow link tries few. It
        // begins at a place of its own, so that members do not all try the same ones.
        let own_place = env.me().validator.0 as usize;
        let rank = |at: usize, source: &Source| match source.is_untried() {
            true => (pass != Pass::Retry, ((at + own_place) % lane.sources.len()) as u32),
            // A lane's last pieces are found sooner in a bitmap than by trying.
            false if is_ending && source.has.is_none() => {
                (pass == Pass::Retry, source.cost(ms(200)))
            }
            false => (pass == Pass::Retry, source.cost(ms(100))),
        };
        let is_fit = |source: &Source| {
            let is_in_pass = source.is_untried() || source.is_trusted() != (pass == Pass::Retry);
            most > 0 && is_in_pass && source.room(now, owed) > 0
        };
        let fit = lane.sources.iter().enumerate().filter(|(_, source)| is_fit(source));
        let (at, _) = fit.min_by_key(|&(at, source)| rank(at, source))?;
        let source = &lane.sources[at];
        let is_probe = !source.is_trusted();
        let unclaimed = self.sightings.count.saturating_sub(lane.count);
        let most = if is_probe { most.min(1 + unclaimed / (3 * lane.sources.len())) } else { most };
        let wish = Wish {
            count: most.min(source.room(now, owed)),
            has: source.has.as_deref(),
            takes_stale: !is_probe && (pass == Pass::Haste || pass == Pass::Need && !self.is_busy),
            takes_leased: pass == Pass::Haste && is_ending,
            guesses: self.is_flowing || self.sightings.count < needed,
            is_probe,
        };
        let (mut list, found) = wish.pick(env, lane, self.sightings);
        list.retain(|&strand| usize::from(strand) < self.trees.strand_count());
        env.work.add(Op::DrawLot, 4 + list.len() / 4);
        let may_be_complete = !self.is_flowing || self.sightings.count >= needed;
        // Colluding distributors can fill the lists with strands that no honest custodian has.
        let is_guessing = 3 * lane.count > 2 * needed || found < 0.5 || source.has_missed();
        let wants_bitmap = wish.has.is_none() && may_be_complete && is_guessing && source.is_live();
        if found < 0.5 && (self.is_flowing || list.is_empty() && !wants_bitmap) {
            return None;
        }
        let count = wish.count.min(found.max(1.0).ceil() as usize) as u8;
        let ttl: Duration = if pass == Pass::Haste || is_ending { TTL / 2 } else { TTL };
        let strands = list.iter().map(|&strand| self.trees.entry(strand, lane.index)).collect();
        let source = &mut lane.sources[at];
        let (turn, pieces) = source.ask(now, count, ttl, list);
        let leases = source.request.as_ref().map_or(&[][..], |open| &open.list[..open.leases]);
        for &strand in leases {
            lane.leased.set(strand, true);
            lane.stale.set(strand, false);
        }
        lane.expected += if leases.is_empty() { 0.0 } else { pieces };
        let (slot, ttl_ms) = (self.terms.info.slot, ttl.as_millis() as u16);
        let want = Want { slot, turn, lane: lane.index, count, ttl_ms, wants_bitmap, strands };
        self.outbox.push_back((source.peer, Message::Want(want)));
        self.load += pieces * source.weight();
        lane.probed += usize::from(is_probe);
        Some(pieces)
    }
}
