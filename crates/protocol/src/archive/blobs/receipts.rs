//! Finding out that a blob which has been handed on no longer depends on its holder.
//!
//! An acceptance shows nothing, and neither does silence. So the holder polls every custodian, and
//! counts the yeses as a roll call does, but takes off as many as may crash. That trusts neither its
//! link nor its clock. Validators that keep quiet can keep the count from passing, and the handover goes
//! on whatever it shows.

use std::collections::BTreeSet;

use larkspur_grid::Axis;
use larkspur_verdict::{Count, Counter, DOWN_MAX, Premises, StakeCount};
use larkspur_wire::{Band, HeaderId, Message, Poll, Question, Time, Validator};
use rand::RngExt;

use crate::archive::entry::Entry;
use crate::endpoint::Env;
use crate::tuning::blobs::ROUND_GAP;

/// The yeses so far.
#[derive(Debug)]
enum Yeses {
    /// By heads, of which so many may crash.
    Heads(Count, u32),
    /// By stake, whose limits allow for crashes already.
    Stake(StakeCount),
}

impl Yeses {
    fn counter(&mut self) -> &mut dyn Counter {
        match self {
            Self::Heads(count, _) => count,
            Self::Stake(count) => count,
        }
    }
}

/// The custodians' word that they have their columns of one blob.
#[derive(Debug)]
pub(super) struct Receipts {
    yeses: Yeses,
    poll: Poll,
    /// Those who have not said "yes".
    awaited: BTreeSet<Validator>,
    /// Those of them whom this turn has yet to poll.
    unsent: Vec<Validator>,
    /// Turns of polling and of counting alternate.
    turns: u32,
    turn_at: Time,
}

impl Receipts {
    /// A count that has yet to poll anybody. A slot with no roll call has none.
    pub fn new(env: &mut Env, entry: &Entry, header: HeaderId) -> Option<Self> {
        let (info, context) = (&entry.info, entry.context(env));
        let custodians = env.custodians(&context, &info.validators);
        let premises = env.network().premises(info.validators.len(), 0);
        Premises::has_roll_call(context.bands).then_some(())?;
        let numbers = |band| custodians.all(band).iter().map(|it| it.0).collect();
        let bands = Band::all(&context, Axis::Column).map(numbers).collect();
        let crashes = (DOWN_MAX * f64::from(premises.validators)).ceil() as u32;
        let mut yeses = match info.validators.count_limits(&env.network()) {
            Some(limits) => Yeses::Stake(StakeCount::new(&mut env.rng, limits, bands)),
            None => Yeses::Heads(Count::of_custodians(&mut env.rng, &premises, bands), crashes),
        };
        let (header, nonce) = (info.validators.poll_tag(&env.network(), header), env.rng.random());
        Some(Self {
            awaited: std::iter::from_fn(|| yeses.counter().next_to_poll()).map(Validator).collect(),
            yeses,
            poll: Poll { slot: info.slot, question: Question::Custodian, header, nonce },
            unsent: Vec::new(),
            turns: 0,
            turn_at: env.now() + env.timing().slot(),
        })
    }

    /// Takes the next turn if it is due, and says whether the count has then passed. The pauses double,
    /// so an hour has eight polls of a custodian at most.
    pub fn tick(&mut self, env: &Env) -> bool {
        if self.wake_at().is_none_or(|at| at > env.now()) {
            return false;
        }
        self.turns += 1;
        if self.turns % 2 == 1 {
            let known = self.awaited.iter().filter(|&&it| env.view().is_validated(it));
            (self.unsent, self.turn_at) = (known.copied().collect(), env.now() + ROUND_GAP);
            return false;
        }
        self.turn_at = env.now() + env.timing().slot() * 2u32.saturating_pow(self.turns / 2);
        match &self.yeses {
            Yeses::Heads(count, crashes) => count.passes_without(*crashes),
            Yeses::Stake(count) => count.passes(),
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.unsent.is_empty().then_some(self.turn_at)
    }

    pub fn next_poll(&mut self, now: Time) -> Option<(Validator, Message)> {
        let to = self.unsent.pop()?;
        self.turn_at = now + ROUND_GAP;
        Some((to, Message::Poll(self.poll)))
    }

    pub fn said_yes(&mut self, from: Validator, nonce: u32) {
        if nonce == self.poll.nonce && self.awaited.remove(&from) {
            self.yeses.counter().said_yes(from.0);
        }
    }
}
