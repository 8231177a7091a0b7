//! Fencing: a run decides a slot, or signs its header, only once it has claimed the slot at its peers.
//!
//! Every run of a validator goes to the same few peers, its *registrars*. Each keeps the claim, and answers
//! with those of the validator's other runs, its *rivals*. A run leaves alone any slot that a rival's claim
//! covers, and any slot in which it hears from nobody. None of that rests on a disk, a clock or a client.
//! `spec/claims.md` has the rules.
//!
//! A run that did not hold the last slot first only asks, with a claim that does not cover the new one. So a
//! second process that is started by mistake finds the slot taken, and does not spoil it for the first.
//!
//! Invariants:
//! - If one honest registrar answers two runs in time, one of them at most has the right to a slot.
//! - Nothing that peers say keeps the only run of a validator from a slot, and neither does the silence of most.
//! - Views differ, so a run goes on asking until most of the *first* candidates, which are the same for all, have answered.
//! - While no registrar answers, further peers get the claim too. Their answers can take a right away, and never hasten one.
//! - Waiting is counted in tries and not in time, so a pause does not pass for the registrars' silence.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use larkspur_grid::Hash;
use larkspur_wire::{Claim, Message, SlotInfo, Time, Validator, digest, put_address};
use rand::RngExt;

use crate::endpoint::Env;
use crate::tuning::claims::{
    DOUBLINGS_MAX, HEAD_START_IN, INSISTS_IN, NEW_FOR_SLOTS, NEW_VIEW_SHARE, REGISTRARS, RUNS_KEPT,
    TRIES_AWAITED, TRIES_MAX, TRY_GAPS,
};
use crate::tuning::slot::SLOTS_LIVE_MAX;

/// The step between a validator's registrars in the list of a set. It is a prime above any set's size,
/// so the steps reach everybody, and it keeps neighbours, who may share a host, apart.
const STRIDE: u64 = 2_654_435_761;

/// Whether a run may act in a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    /// It has yet to find out.
    Pending,
    /// It has heard from no peer since it asked, and goes on asking.
    Unanswered,
    /// It may, unless a late answer still shows a rival.
    Granted,
    /// It may not, because a rival has claimed the slot or this run has not.
    Refused,
}

/// One run's claims.
pub(crate) struct Claimant {
    /// Its claim, but for the slot and the tag.
    own: Claim,
    /// Whether it held the last slot.
    is_holder: bool,
    /// Until when it is new to claiming, and may still be finding its peers.
    is_new_until: Time,
    /// For a builder, until when it has only just joined, and cannot go by a part of the stake.
    must_find_all_until: Time,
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
    /// If the run was new when the slot was announced, and did not hold the last: the share of the stake
    /// that it must have found, if it has found none of its first candidates.
    share_needed: Option<f64>,
    /// Until when it insists on a majority of the first candidates.
    insists_until: Time,
    /// Whether what it is sending covers the slot.
    is_claiming: bool,
    right: Right,
    /// When it asks a second time, before any claim. By then a rival that is alive has asked too.
    asks_again_at: Option<Time>,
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
    /// [`Env::hellos_answered`] at the first try.
    heard_before: u64,
    /// How many tries it has made while it was in touch. Earlier ones may all have been lost in a cut.
    tries_in_touch: u32,
    /// How often each registrar has been asked.
    asked: BTreeMap<Validator, u32>,
    answered: BTreeSet<Validator>,
    /// How often the number of candidates that get the question has doubled, and the spares that have answered.
    doublings: u32,
    spares: BTreeSet<Validator>,
    unsent: Vec<Validator>,
}

impl Asking {
    fn new(env: &mut Env, first_try: Time) -> Self {
        Self { nonce: env.rng.random(), next_try: Some(first_try), ..Self::default() }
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

    /// Whether a datagram has got to some peer, and its answer back, since the first try.
    fn is_in_touch(&self, env: &Env) -> bool {
        !self.answered.is_empty() || env.hellos_answered > self.heard_before
    }
}

impl Claimant {
    /// The claimant of a builder's process, which has followed the chain since `joined`.
    pub fn of_builder(env: &mut Env, joined: Time) -> Self {
        let run = env.rng.random();
        let mut claimant = Self::of_node(env, run, 0, false);
        claimant.own.is_builder = true;
        claimant.must_find_all_until = joined + env.timing().slot() * NEW_FOR_SLOTS;
        claimant
    }

    /// The claimant of a node whose log has the number `run`, and that has joined before `first_slot`.
    pub fn of_node(env: &Env, run: u64, first_slot: u64, is_resumed: bool) -> Self {
        Self {
            own: Claim { run, since: env.wall_time(), ..Claim::default() },
            is_holder: is_resumed,
            is_new_until: env.now() + env.timing().slot() * NEW_FOR_SLOTS,
            must_find_all_until: Time::ZERO,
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

    /// Begins to ask about a slot, and to claim it if it `is_wanted`. Slots must come in ascending order.
    pub fn begin(&mut self, env: &mut Env, info: Arc<SlotInfo>, is_wanted: bool) {
        let (now, timing) = (env.now(), env.timing());
        let gap = now.since(std::mem::replace(&mut self.heard_at, now));
        if !self.own.is_builder && gap > timing.slot() * 7 / 4 {
            (self.may_be_replaced, self.first_slot, self.is_holder) = (true, info.slot, false);
            // The junior that it had named may be that standby, and must not end for it.
            (self.own.junior, self.junior_rank) = Default::default();
        }
        let head_start = (now + timing.notice() / HEAD_START_IN).min(env.steady_at(info.start));
        self.is_holder &= is_wanted;
        let is_claiming = self.is_holder;
        let asks_again_at = (!is_claiming && !self.own.is_builder).then_some(head_start);
        if is_claiming {
            self.own.until = self.own.until.max(info.end());
        }
        let right = if is_wanted { Right::Pending } else { Right::Refused };
        if self.rounds.len() == SLOTS_LIVE_MAX {
            self.rounds.pop_front();
        }
        let ends_at = env.steady_at(info.deadline()).max(now + timing.slot());
        let asking = Asking::new(env, now);
        // A builder signs as soon as it may, so no registrar that it finds later can stop it.
        let share = if now < self.must_find_all_until { 1.0 } else { NEW_VIEW_SHARE };
        let is_new = !self.is_holder && now < self.is_new_until;
        let insists_until = match is_new && self.own.is_builder {
            true => (now + timing.notice() / INSISTS_IN).min(env.steady_at(info.start)),
            false => Time::ZERO,
        };
        self.rounds.push_back(Round {
            info,
            is_wanted,
            share_needed: is_new.then_some(share),
            insists_until,
            is_claiming,
            right,
            asks_again_at,
            ends_at,
            asking,
        });
    }

    /// Whether this run may act in `slot`.
    pub fn right_to(&self, slot: u64) -> Right {
        let round = self.rounds.iter().find(|round| round.info.slot == slot);
        round.map_or(Right::Refused, |round| round.right)
    }

    /// Whether a senior run has shown that it is following the chain at the same time as this one.
    pub fn must_give_way(&self) -> bool {
        self.must_give_way
    }

    /// Takes a registrar's answer.
    pub fn receive(&mut self, env: &mut Env, from: Validator, nonce: u32, claims: &[u8]) {
        // A late answer to an earlier question can still show a rival.
        for bytes in claims.chunks(Claim::BYTES).take(RUNS_KEPT) {
            Claim::from_bytes(bytes).into_iter().for_each(|rival| self.consider(env, rival));
        }
        let mut is_registrar = false;
        for Round { asking, .. } in self.rounds.iter_mut().filter(|it| it.asking.nonce == nonce) {
            if asking.asked.contains_key(&from) {
                asking.answered.insert(from);
                is_registrar = true;
            } else {
                asking.spares.insert(from);
            }
        }
        if is_registrar {
            self.advance(env);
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
        for round in self.rounds.iter_mut().filter(|round| round.right != Right::Refused) {
            let goes_first = !round.is_claiming
                && rival.slot == round.info.slot
                && rival.is_senior_to(&own)
                && !own.is_builder;
            if (goes_first || rival.covers(&round.info)) && is_authentic(round) {
                cov_mark::hit!(rival_has_claimed_the_slot);
                (round.right, self.is_holder) = (Right::Refused, false);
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

    /// Takes each round whose question has had answers enough to its next step.
    fn advance(&mut self, env: &mut Env) {
        for round in &mut self.rounds {
            let is_open = matches!(round.right, Right::Pending | Right::Unanswered);
            if !round.is_answered(env) {
                if is_open && round.asking.tries > TRIES_MAX {
                    round.right = Right::Unanswered;
                }
            } else if let Some(at) = round.asks_again_at.take().filter(|&at| at > env.now()) {
                round.asking = Asking::new(env, at);
            } else if is_open && round.is_claiming {
                (round.right, self.is_holder) = (Right::Granted, true);
                self.may_be_replaced = false;
                env.must_tell_everybody |= std::mem::take(&mut self.has_seen_twin);
            } else if is_open {
                self.own.until = self.own.until.max(round.info.end());
                (round.is_claiming, round.right) = (true, Right::Pending);
                round.asking = Asking::new(env, env.now());
            }
        }
    }

    /// Makes the tries that are due. None counts while the machine `is_deaf` to answers.
    pub fn tick(&mut self, env: &mut Env, is_deaf: bool) {
        // A try can end one question, and the next is then due at once.
        while self.wake_at().is_some_and(|at| at <= env.now()) {
            self.try_again(env, is_deaf);
            self.advance(env);
        }
    }

    fn try_again(&mut self, env: &mut Env, is_deaf: bool) {
        let (now, newest) = (env.now(), self.rounds.len().saturating_sub(1));
        for (place, round) in self.rounds.iter_mut().enumerate() {
            if round.asking.next_try.is_none_or(|at| now < at) {
                continue;
            }
            let is_needed = round.is_wanted || place == newest;
            if is_needed && round.asking.unsent.is_empty() {
                round.try_again(env);
            }
            if is_deaf {
                (round.asking.tries, round.asking.tries_in_touch) = (0, 0);
                round.asking.asked.values_mut().for_each(|tries| *tries = 0);
            }
            let is_early = round.asking.tries < TRIES_MAX || round.asking.tries_in_touch == 1;
            let gap = if is_early { TRY_GAPS.0 } else { TRY_GAPS.1 };
            let goes_on = is_needed && now < round.ends_at && !round.has_majority(env);
            round.asking.next_try = goes_on.then_some(now + gap);
        }
    }

    /// When the next try is due.
    pub fn wake_at(&self) -> Option<Time> {
        Time::earliest(self.rounds.iter().map(|round| round.asking.next_try))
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
    /// Queues the question for each registrar that has yet to answer it.
    fn try_again(&mut self, env: &mut Env) {
        // Without the slot's network key, a run could be seen by no rival.
        if self.has_majority(env) || env.shared_secret(self.info.slot, env.me().validator).is_none()
        {
            return;
        }
        let asking = &mut self.asking;
        if asking.tries == 0 {
            asking.heard_before = env.hellos_answered;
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
        // All registrars may be hostile, or keep no claims. Any answer to a hello then shows that this
        // run is not cut off, so each try greets other peers.
        if asking.tries > 0 && !asking.is_in_touch(env) {
            let peers = Vec::from_iter(
                registrars(env, &self.info).take(REGISTRARS * asking.tries as usize),
            );
            env.to_greet.extend(
                peers.chunks(REGISTRARS).cycle().nth(asking.tries as usize - 1).unwrap_or_default(),
            );
        }
        asking.tries += 1;
        asking.tries_in_touch += u32::from(asking.is_in_touch(env));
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

    /// Whether the run may go on. It cannot insist on a majority, because most peers may be hostile.
    fn is_answered(&self, env: &Env) -> bool {
        // If only a hello shows that it is in touch, the registrars first get one try's time to answer.
        let is_in_touch = !self.asking.answered.is_empty() || self.asking.tries_in_touch > 1;
        let has_waited = self.asking.asked.values().any(|&tries| tries > TRIES_AWAITED)
            || (self.asking.tries > TRIES_AWAITED && !self.asking.answered.is_empty());
        let has_many = 2 * self.asking.answered.len() > self.first_candidates(env).count();
        let may_go_on = env.now() >= self.insists_until && !self.is_astray(env);
        self.has_majority(env) || (may_go_on && ((has_waited && is_in_touch) || has_many))
    }

    /// Whether the run is new, and has so far heard only peers at which no other run would claim.
    fn is_astray(&self, env: &Env) -> bool {
        let (set, Asking { asked, answered, .. }) = (&self.info.validators, &self.asking);
        let has_had_its_say =
            |it| answered.contains(&it) || asked.get(&it).is_some_and(|&n| n > TRIES_AWAITED);
        self.share_needed.is_some_and(|share| {
            !self.first_candidates(env).any(has_had_its_say)
                && (set.stake_of(env.view().peers(set)) as f64) < share * set.total_stake() as f64
        })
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
