//! The listening side of a roll call: whom to poll when, and putting what is heard to the [`Rule`].
//!
//! A healthy slot is settled by a short count: of custodians for a member, and of members for
//! anybody else. Only if that does not come does a listener go on polling, as silence requires.
//! Nothing here bears on safety but the time of listening and the spacing of tallies.
//!
//! Invariant: no tally is taken sooner than [`TALLY_GAP`] after the last.

use std::ops::Range;
use std::time::Duration;

use super::backoff::Backoff;
use super::poller::{Poller, count_allowing};
use super::rule::{Judgement, Premises, Rule};
use super::schedule::{COMMITTEE_POLL_LAP, Schedule, Start};
use super::silence::Silence;
use crate::node::context::{Addressed, Estimate, SlotContext};
use crate::tuning::ms;
use crate::tuning::roll_call::{
    DOWN_MAX, HEALTHY_MISSING, HEALTHY_WAIT, ONE_WAY_MAX, ROUND_TRIP_MAX, TALLY_GAP,
};
use crate::wire::Witnesses;
use crate::{DEADLINE, Dropped, Env, Ground, HeaderTag, Heard, Time, Validator};

/// The share of yeses from the committee that shows that its honest members have begun to pass.
const MEMBERS_PASSED: f64 = 0.1;
/// The custodians that a node outside the committee polls at first, to see whether most answer.
const PROBE_POLLS: usize = 40;
/// The share of those that must answer for it to go on waiting for the committee's count.
const MOST_ANSWER: f64 = 0.6;
/// What a node outside the committee leaves between its window and the deadline: the margin by
/// which it gives up early, and some slack.
const VERDICT_TIME: Duration = ms(300);

/// This node's listening in one roll call, from its header until it passes or gives up.
pub(super) struct Listener {
    header: HeaderTag,
    schedule: Schedule,
    rule: Rule,
    /// The time in which every honest denier is surely speaking, and its words can have arrived.
    listening_time: Range<Time>,
    committee: Option<Poller>,
    /// The peers that the rule was made for, until their polling begins.
    known: Vec<Validator>,
    custodians: Option<(Poller, Silence)>,
    /// Present outside the committee. Members are few, and keep their pace whatever happens.
    backoff: Option<Backoff>,
    /// When next to widen the polling.
    widen_at: Option<Time>,
    tallied_at: Time,
    /// Whether any "yes" has come since the last tally. Nothing else can make one pass.
    has_news: bool,
    heard: Heard,
}

impl Listener {
    /// A listener that begins to poll those whom it has `known`, now, about `header`.
    pub fn new(
        env: &mut Env,
        slot: &SlotContext,
        known: Vec<Validator>,
        header: HeaderTag,
        schedule: Schedule,
        start: Start,
    ) -> Self {
        let info = &slot.info;
        let members: Vec<_> = known.iter().copied().filter(|&it| info.in_committee(it)).collect();
        let rule = Rule::new(&Premises {
            validators: info.validators.len() as u32,
            known: known.len() as u32,
            committee: info.committee.len() as u32,
            committee_known: members.len() as u32,
            bands: slot.context.bands,
            colluders_max: env.network().colluders_max,
            schedule,
        });
        let head = |witnesses| count_allowing(&rule, witnesses, HEALTHY_MISSING);
        let relies_on_committee = !slot.in_committee && head(Witnesses::Committee).is_some();
        let committee = head(Witnesses::Committee).filter(|_| relies_on_committee).map(|head| {
            let pace = (COMMITTEE_POLL_LAP / info.committee.len() as u32, head);
            Poller::new(env, slot, (&rule, Witnesses::Committee), members, pace)
        });
        let mut listener = Self {
            header,
            schedule,
            rule,
            listening_time: start.latest + schedule.begins + ONE_WAY_MAX..start.earliest + DEADLINE,
            committee,
            known,
            custodians: None,
            backoff: (!slot.in_committee).then(Backoff::default),
            widen_at: None,
            tallied_at: Time::default(),
            has_news: false,
            heard: Heard::default(),
        };
        if !relies_on_committee {
            listener.poll_custodians(env, slot);
        }
        listener
    }

    fn poll_custodians(&mut self, env: &mut Env, slot: &SlotContext) {
        self.custodians.get_or_insert_with(|| {
            let (rule, known) = (&self.rule, std::mem::take(&mut self.known));
            let head = if slot.in_committee { healthy_count(rule) } else { PROBE_POLLS };
            let gap = self.schedule.poll_lap / slot.info.validators.len() as u32;
            let runs_from = self.listening_time.start.max(env.now() + ROUND_TRIP_MAX);
            let quickens_at =
                self.listening_time.start + (self.schedule.quickens - self.schedule.begins);
            let poller = Poller::new(env, slot, (rule, Witnesses::Custodians), known, (gap, head));
            (poller, Silence::new(self.schedule.lap, gap, runs_from, quickens_at))
        });
    }

    /// Goes on to poll custodians steadily, once a short count is not going to settle the slot.
    pub fn widen(&mut self, env: &mut Env, slot: &SlotContext, estimate: &Estimate) {
        let useful_at = self.listening_time.start - ROUND_TRIP_MAX;
        if estimate.is_supply_low() || env.now() >= useful_at {
            self.poll_custodians(env, slot);
        }
        // The answers to held polls all come at once, so only a healthy slot is worth that burst.
        let is_healthy = estimate.supply.is_some() && !estimate.is_supply_low();
        if let (None, Some((custodians, _))) = (&self.committee, &mut self.custodians)
            && is_healthy
        {
            custodians.extend_head(healthy_count(&self.rule));
        }
        let persist_at = self.count_fails_at(estimate).max(useful_at);
        if let Some((custodians, _)) = self.custodians.as_mut().filter(|_| persist_at <= env.now())
        {
            custodians.persist();
        }
        let stalls_at = self.widen_committee(env.now(), estimate);
        let timers = [Some(useful_at), Some(persist_at), stalls_at];
        self.widen_at = Time::earliest(timers.map(|at| at.filter(|&at| at > env.now())));
    }

    /// Widens the count of the committee, and gives the time at which it will next have cause to.
    fn widen_committee(&mut self, now: Time, estimate: &Estimate) -> Option<Time> {
        let head = self
            .committee
            .as_ref()
            .and(estimate.is_supply_low().then(|| self.tolerant_count()))
            .flatten();
        let committee = self.committee.as_mut()?;
        committee.extend_head(head.unwrap_or(0));
        // If most have said "yes" and the rest do not, all of the committee may be enough.
        let most_have = committee.share_of_yeses() >= MOST_ANSWER;
        let stalls_at = committee.answered_at().filter(|_| most_have)? + HEALTHY_WAIT / 2;
        if stalls_at <= now {
            committee.persist();
        }
        Some(stalls_at)
    }

    /// The size of the smallest count of the committee that passes though some members are down or
    /// late, if any does.
    fn tolerant_count(&self) -> Option<usize> {
        count_allowing(&self.rule, Witnesses::Committee, DOWN_MAX + HEALTHY_MISSING)
    }

    /// When to stop waiting for a short count, on what has been heard so far.
    fn count_fails_at(&self, estimate: &Estimate) -> Time {
        let Some(committee) = &self.committee else {
            // Steady polls must be a round trip ahead of the last noes, which trail the data.
            return match estimate.is_supply_low() {
                true => estimate.out_at - ROUND_TRIP_MAX * 3 / 4,
                false => estimate.out_at + HEALTHY_WAIT,
            };
        };
        // In a thin view the count of the committee has no room for the members that are down.
        let has_room = self.tolerant_count().is_some();
        // Other nodes' polls are most of a slot's packets, so they wait until members have passed.
        // By then a few custodians have shown whether enough answer for the committee's count.
        let few_answer = committee.share_of_yeses() >= MEMBERS_PASSED
            && self.custodians.as_ref().is_some_and(|(it, _)| it.share_of_yeses() < MOST_ANSWER);
        if !has_room || few_answer {
            return estimate.out_at;
        }
        let answered_at = committee.answered_at().unwrap_or_default();
        // Colluders can trickle their yeses, so the wait ends while silence still has time to pass.
        (answered_at.max(self.listening_time.start) + ROUND_TRIP_MAX).min(self.last_chance())
    }

    /// The latest time from which steady polls leave room for a round trip, the shortest window,
    /// and then the verdict.
    fn last_chance(&self) -> Time {
        let window = self.rule.windows().next().unwrap_or_default();
        self.listening_time.end - (ROUND_TRIP_MAX + window + VERDICT_TIME)
    }

    /// The next poll that is due: of a custodian first, and otherwise of a member.
    pub fn next_poll(&mut self, env: &mut Env) -> Option<Addressed> {
        let of_custodians = self.custodians.as_mut().and_then(|(poller, silence)| {
            let slowness = self.backoff.as_ref().map_or(1, Backoff::slowness);
            // A custodian with a rival header shows it only when polled, so a break must pass first.
            if slowness > 1 || poller.has_slipped(env.now()) {
                silence.suspend_until(env.now() + ROUND_TRIP_MAX);
            }
            poller.next_poll(env, self.header, slowness)
        });
        let poll =
            of_custodians.or_else(|| self.committee.as_mut()?.next_poll(env, self.header, 1))?;
        self.heard.polled += 1;
        Some(poll)
    }

    /// Takes a "yes".
    pub fn answered(&mut self, env: &Env, witness: Validator, nonce: u32) -> Result<(), Dropped> {
        if let Some((poller, silence)) = &mut self.custodians
            && let Some(polled_at) = poller.answered(env.now(), witness, nonce)
        {
            // Colluders must not save up nonces, and spend them when the link is bad.
            let is_prompt = env.downlink().arrived_at().since(polled_at) <= ROUND_TRIP_MAX;
            if is_prompt {
                silence.answered(env.downlink());
            }
            if let Some(backoff) = &mut self.backoff {
                backoff.answered(env.now(), is_prompt);
            }
        } else {
            let poller = self.committee.as_mut().ok_or(Dropped::Misdirected)?;
            poller.answered(env.now(), witness, nonce).ok_or(Dropped::Misdirected)?;
        }
        self.heard.answered += 1;
        self.has_news = true;
        Ok(())
    }

    /// Takes a "not yet". One from a peer that was not known when the rule was made is not needed.
    pub fn denied(&mut self, env: &Env, custodian: Validator) -> Result<(), Dropped> {
        let Some((poller, silence)) = &mut self.custodians else { return Ok(()) };
        poller.index_of(custodian).map_or(Ok(()), |index| silence.denied(env.downlink(), index))
    }

    /// Takes a tally if one is due, and says whether the roll call has passed.
    pub fn passes(&mut self, now: Time, bands: usize) -> Option<Ground> {
        self.pollers().for_each(|poller| poller.tick(now));
        if !self.has_news || (self.tallied_at..self.tallied_at + TALLY_GAP).contains(&now) {
            return None;
        }
        (self.has_news, self.tallied_at) = (false, now);
        let custodians = self.custodians.as_ref();
        let mut pollers = self.committee.iter().chain(custodians.map(|(poller, _)| poller));
        let count = pollers.find_map(|poller| poller.passing_count(&self.rule));
        let judgement = count.or_else(|| {
            let (poller, silence) = custodians.filter(|_| now <= self.listening_time.end)?;
            silence.best_window(&self.rule, bands, |index| poller.group_if_lacking(index))
        });
        if let Some(Judgement { found, allowed }) = judgement {
            (self.heard.noes, self.heard.noes_allowed) = (found, allowed);
        }
        judgement
            .filter(|it| it.passes())
            .map(|_| count.map_or(Ground::Silence, |_| Ground::Counted))
    }

    pub fn heard(&self) -> Heard {
        self.heard
    }

    pub fn wake_at(&self) -> Option<Time> {
        Time::earliest([
            self.committee.as_ref().and_then(Poller::wake_at),
            self.custodians.as_ref().and_then(|(poller, _)| poller.wake_at()),
            self.has_news.then(|| self.tallied_at + TALLY_GAP),
            self.widen_at,
        ])
    }

    fn pollers(&mut self) -> impl Iterator<Item = &mut Poller> {
        self.committee.iter_mut().chain(self.custodians.iter_mut().map(|(poller, _)| poller))
    }
}

/// How many custodians to poll for a count that passes in a healthy slot.
fn healthy_count(rule: &Rule) -> usize {
    count_allowing(rule, Witnesses::Custodians, HEALTHY_MISSING).unwrap_or(usize::MAX)
}
