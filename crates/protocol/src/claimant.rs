//! Claims: how two processes of one key find each other, if no single consensus client keeps them apart.
//!
//! Every process of a validator sends its claim of a slot to the same few peers, its *registrars*. Each keeps the
//! claim, and answers with those of the validator's other processes, its *rivals*. A process that is shown a
//! rival's claim leaves that slot alone. `spec/claims.md` has the rules.
//!
//! A node that did not hold the last slot first only asks, with a claim that does not cover the new one. So a
//! second process that is started by mistake finds the slot taken, and does not spoil it for the first.
//!
//! Invariants:
//! - Nothing waits for an answer, and nothing that peers say keeps a validator's only process from a slot.
//! - If one honest registrar answers two processes before they act, one of them at most acts.
//! - Views differ, so a process goes on asking until most of the *first* candidates, which are the same for all, have answered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use larkspur_grid::Hash;
use larkspur_wire::{Claim, Message, SlotInfo, Time, Validator, digest, put_address};
use rand::RngExt;

use crate::endpoint::Env;
use crate::tuning::claims::{
    DOUBLINGS_MAX, HEAD_START_IN, REGISTRARS, RUNS_KEPT, TRIES_MAX, TRY_GAPS,
};
use crate::tuning::slot::slots_live_max;

/// The step between a validator's registrars in the list of a set. It is a prime above any set's size,
/// so the steps reach everybody, and it keeps neighbours, who may share a host, apart.
const STRIDE: u64 = 2_654_435_761;

/// One run's claims.
pub(crate) struct Claimant {
    /// Its claim, but for the slot and the tag.
    own: Claim,
    /// Whether it held the last slot.
    is_holder: bool,
    /// When it last heard of a slot.
    heard_at: Time,
    /// Whether it has held no slot since a gap between announcements. The chain may have skipped a slot, or
    /// its client may have left it for a standby.
    may_be_replaced: bool,
    /// The first slot that was announced after it began to follow the chain, or after the last such gap.
    first_slot: u64,
    /// The slot and the `since` of the junior's claim that its own names.
    junior_rank: (u64, Time),
    must_give_way: bool,
    /// The first slot that was announced after its join. A claim for that or a later one is of a run that was alive beside it.
    joined_before: u64,
    /// The latest slot of such a claim.
    twin_slot: Option<u64>,
    /// Whether it has seen such a claim since it last held a slot. Peers may then have taken that run's address.
    has_seen_twin: bool,
    rounds: VecDeque<Round>,
}

/// The exchange with the registrars about one slot.
struct Round {
    info: Arc<SlotInfo>,
    /// Whether the run would act in the slot. If not, it only shows its rivals that it is alive.
    is_wanted: bool,
    /// Whether a rival has claimed the slot.
    has_rival: bool,
    /// When it asks a second time, before any claim. By then a rival that is alive has asked too.
    asks_again_at: Option<Time>,
    /// When it will claim the slot, while what it sends does not yet cover it.
    claims_at: Option<Time>,
    /// When it stops asking.
    ends_at: Time,
    asking: Asking,
}

/// One question, and who has answered it.
#[derive(Default)]
struct Asking {
    nonce: u32,
    tries: u32,
    next_try: Option<Time>,
    /// How often each registrar has been asked.
    asked: BTreeMap<Validator, u32>,
    answered: BTreeSet<Validator>,
    /// How often the number of candidates that get the question has doubled, and the spares that have answered.
    doublings: u32,
    spares: BTreeSet<Validator>,
    unsent: Vec<Validator>,
}

impl Asking {
    fn new(env: &mut Env) -> Self {
        Self { nonce: env.rng.random(), next_try: Some(env.now()), ..Self::default() }
    }

    /// Queues the question for the *spares*, who follow the registrars among the candidates `in_view`. A view
    /// keeps peers that are down, and a rival that never had those in its own claims at the next ones.
    fn leave_with_spares(&mut self, in_view: impl Iterator<Item = Validator>) {
        if self.spares.is_empty() {
            self.doublings = self.tries.min(DOUBLINGS_MAX);
        } else if self.tries >= self.doublings + TRIES_MAX {
            return;
        }
        let spares = in_view.take(REGISTRARS << self.doublings).skip(REGISTRARS);
        self.unsent.extend(spares.filter(|spare| !self.spares.contains(spare)));
    }
}

impl Claimant {
    /// The claimant of a builder's process.
    pub fn of_builder(env: &mut Env) -> Self {
        let run = env.rng.random();
        let mut claimant = Self::of_node(env, run, 0);
        claimant.own.is_builder = true;
        claimant
    }

    /// The claimant of a node whose log has the ID `run`, and that has joined before `first_slot`.
    pub fn of_node(env: &Env, run: u64, first_slot: u64) -> Self {
        Self {
            own: Claim { run, since: env.wall_time(), ..Claim::default() },
            is_holder: false,
            heard_at: env.now(),
            may_be_replaced: false,
            first_slot,
            junior_rank: Default::default(),
            must_give_way: false,
            joined_before: first_slot,
            twin_slot: None,
            has_seen_twin: false,
            rounds: VecDeque::new(),
        }
    }

    /// Makes this node junior to every other, because its consensus client has given an open slot to another.
    pub fn step_down(&mut self, env: &Env) {
        (self.own.since, self.own.junior, self.junior_rank) = (env.wall_time(), 0, <_>::default());
    }

    /// Begins to ask about a slot, and to claim it if it `is_wanted`. Slots must come in ascending order.
    pub fn begin(&mut self, env: &mut Env, info: Arc<SlotInfo>, is_wanted: bool) {
        let (now, timing) = (env.now(), env.timing());
        let gap = now.since(std::mem::replace(&mut self.heard_at, now));
        if !self.own.is_builder && gap > timing.slot() * 7 / 4 {
            (self.may_be_replaced, self.first_slot, self.is_holder) = (true, info.slot, false);
            // The junior that it had named may be that standby, and must not end for it.
            (self.own.junior, self.junior_rank) = Default::default();
        }
        self.is_holder &= is_wanted;
        // A builder may sign at once. A node's claim must have been answered by the slot's start.
        let round_trip = 2 * TRY_GAPS.0;
        let head_start = match self.is_holder || self.own.is_builder {
            true => now,
            false => now + timing.notice() / HEAD_START_IN + round_trip,
        };
        let claims_at = head_start.min(env.steady_at(info.start) - round_trip).max(now);
        let asks_again_at = Some(claims_at - round_trip).filter(|&at| at > now);
        if self.rounds.len() == slots_live_max(timing) {
            self.rounds.pop_front();
        }
        self.rounds.push_back(Round {
            ends_at: env.steady_at(info.deadline()).max(now + timing.slot()),
            info,
            is_wanted,
            has_rival: false,
            asks_again_at,
            claims_at: is_wanted.then_some(claims_at),
            asking: Asking::new(env),
        });
    }

    /// Whether peers have shown a rival's claim of `slot`, which this process has wanted.
    pub fn has_rival(&self, slot: u64) -> bool {
        self.rounds.iter().any(|round| round.info.slot == slot && round.has_rival)
    }

    /// Whether a senior run has shown that it is following the chain at the same time as this one.
    pub fn must_give_way(&self) -> bool {
        self.must_give_way
    }

    /// Takes a registrar's answer.
    pub fn receive(&mut self, env: &Env, from: Validator, nonce: u32, claims: &[u8]) {
        // A late answer to an earlier question can still show a rival.
        for bytes in claims.chunks(Claim::BYTES).take(RUNS_KEPT) {
            Claim::from_bytes(bytes).into_iter().for_each(|rival| self.consider(env, rival));
        }
        for Round { asking, .. } in self.rounds.iter_mut().filter(|it| it.asking.nonce == nonce) {
            if asking.asked.contains_key(&from) {
                asking.answered.insert(from);
            } else {
                asking.spares.insert(from);
            }
        }
    }

    /// Acts on what may be another run's claim.
    fn consider(&mut self, env: &Env, rival: Claim) {
        let own = self.own;
        if rival.run == own.run || rival.is_builder != own.is_builder {
            return;
        }
        let is_authentic = |round: &Round| {
            tag_key(env, &rival, &round.info).is_some_and(|key| rival.is_tagged_by(&key))
        };
        for round in self.rounds.iter_mut().filter(|round| round.is_wanted && !round.has_rival) {
            let goes_first = round.claims_at.is_some()
                && rival.slot == round.info.slot
                && rival.is_senior_to(&own)
                && !own.is_builder;
            if (goes_first || rival.covers(&round.info)) && is_authentic(round) {
                cov_mark::hit!(rival_has_claimed_the_slot);
                (round.has_rival, round.claims_at, self.is_holder) = (true, None, false);
            }
        }
        // An older claim may be of a run that has ended, or under a key that has been replaced.
        let recent = self.rounds.iter().rev().take(2).map(|round| round.info.slot).min();
        let Some(latest) = self.rounds.back_mut() else { return };
        if own.is_builder || !is_authentic(latest) {
            return;
        }
        let is_recent = Some(rival.slot) >= recent;
        if rival.slot >= self.joined_before && (is_recent || Some(rival.slot) > self.twin_slot) {
            (self.has_seen_twin, self.twin_slot) = (true, self.twin_slot.max(Some(rival.slot)));
        }
        if !is_recent {
            return;
        }
        // A node that its client had left is junior to the standby that has claimed a slot meanwhile.
        if rival.until > own.until && std::mem::take(&mut self.may_be_replaced) {
            cov_mark::hit!(standby_has_taken_over);
            (self.own.since, self.own.junior) = (env.wall_time(), 0);
            latest.asking.unsent = latest.asking.asked.keys().copied().collect();
        }
        if rival.is_senior_to(&self.own) {
            // A senior that knows no slot from after this run's join may have been left by its client.
            self.must_give_way |= rival.junior == own.run && rival.slot >= self.first_slot;
        } else if (rival.slot, rival.since) > self.junior_rank {
            self.junior_rank = (rival.slot, rival.since);
            if std::mem::replace(&mut self.own.junior, rival.run) != rival.run {
                latest.asking.unsent = latest.asking.asked.keys().copied().collect();
            }
        }
    }

    /// Makes the claims and the tries that are due.
    pub fn tick(&mut self, env: &mut Env) {
        let (now, newest) = (env.now(), self.rounds.len().saturating_sub(1));
        for (place, round) in self.rounds.iter_mut().enumerate() {
            if round.asks_again_at.take_if(|at| *at <= now).is_some() {
                round.asking = Asking::new(env);
            }
            if round.claims_at.take_if(|at| *at <= now).is_some() {
                self.own.until = self.own.until.max(round.info.next_start());
                (self.is_holder, self.may_be_replaced) = (true, false);
                env.must_tell_everybody |= std::mem::take(&mut self.has_seen_twin);
                round.asking = Asking::new(env);
            }
            if round.asking.next_try.take_if(|at| *at <= now).is_some()
                && (round.is_wanted || place == newest)
                && now < round.ends_at
                && !round.has_majority(env)
            {
                round.try_again(env);
            }
        }
    }

    /// When it next has something to do.
    pub fn wake_at(&self) -> Option<Time> {
        let due = |round: &Round| [round.asks_again_at, round.claims_at, round.asking.next_try];
        Time::earliest(self.rounds.iter().flat_map(due))
    }

    /// The next claim to send.
    pub fn next_message(&mut self, env: &Env) -> Option<(Validator, Message)> {
        self.rounds.iter_mut().find_map(|Round { info, asking, .. }| {
            let (to, slot) = (asking.unsent.pop()?, info.slot);
            let claim = Claim { slot, ..self.own };
            let claim = claim.tagged(&tag_key(env, &claim, info)?).to_bytes().into();
            Some((to, Message::Claim { slot, nonce: asking.nonce, claim }))
        })
    }
}

impl Round {
    /// Queues the question for each registrar that has yet to answer it, and sets the time of the next try.
    fn try_again(&mut self, env: &Env) {
        let asking = &mut self.asking;
        let gap = if asking.tries < TRIES_MAX { TRY_GAPS.0 } else { TRY_GAPS.1 };
        asking.next_try = Some(env.now() + gap);
        // Without the slot's network key, a process could be seen by no rival.
        if !asking.unsent.is_empty()
            || env.shared_secret(self.info.slot, env.me().validator).is_none()
        {
            return;
        }
        if asking.answered.is_empty() {
            asking.leave_with_spares(registrars(env, &self.info));
        }
        for peer in registrars(env, &self.info).take(REGISTRARS) {
            let asked = asking.asked.entry(peer).or_default();
            if asking.answered.is_empty()
                || (*asked < TRIES_MAX && !asking.answered.contains(&peer))
            {
                *asked += 1;
                asking.unsent.push(peer);
            }
        }
        asking.tries += 1;
    }

    /// The candidates at which a run with a full view claims.
    fn first_candidates(&self, env: &Env) -> impl Iterator<Item = Validator> {
        candidates(env.me().validator, &self.info).take(REGISTRARS)
    }

    /// Whether most of the first candidates have answered, so that no rival can have had most answers from the others.
    fn has_majority(&self, env: &Env) -> bool {
        let answers = self.first_candidates(env).filter(|it| self.asking.answered.contains(it));
        2 * answers.count() > self.first_candidates(env).count()
    }
}

/// Everybody else who has a part in the slot, in the order in which they serve `me` as registrars.
fn candidates(me: Validator, info: &SlotInfo) -> impl Iterator<Item = Validator> {
    let (numbers, builder) = (info.validators.numbers(), info.builder.validator);
    let count = numbers.len() as u64;
    let validators =
        (0..count).map(move |step| numbers[((u64::from(me.0) + step * STRIDE) % count) as usize]);
    let builder = (!info.validators.contains(builder)).then_some(builder);
    validators.chain(builder).filter(move |&peer| peer != me)
}

/// The candidates that are in the view. The first [`REGISTRARS`] of them are asked.
fn registrars(env: &Env, info: &SlotInfo) -> impl Iterator<Item = Validator> {
    candidates(env.me().validator, info).filter(|&peer| env.view().is_validated(peer))
}

/// The key of the tag of `claim`. Builders at different addresses are no rivals, since the chain names one.
fn tag_key(env: &Env, claim: &Claim, info: &SlotInfo) -> Option<Hash> {
    let me = env.me().validator;
    let mut whose = me.0.to_le_bytes().to_vec();
    if claim.is_builder {
        put_address(&mut whose, info.builder.address);
    }
    Some(digest(
        "larkspur claim v1",
        &[&env.shared_secret(claim.slot, me)?, &env.network().chain, &whose],
    ))
}
