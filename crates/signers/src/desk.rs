//! What a process has heard from the chain about settlement, and what it has to say to it.
//!
//! Nothing here is on disk. After a restart the chain names the terms again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use larkspur_chain_view::decisions::decisions_kept;
use larkspur_chain_view::state::NodeState;
use larkspur_settlement::Term;
use larkspur_wire::{Decision, Network};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::pacing::in_lull;
use crate::roster::{Roster, TermJson};
use crate::share::{Intake, Share, Tally, Topic};

/// The most terms that are kept, at up to 50 kB each. Beyond that the oldest goes, though it has not expired.
const TERMS_MAX: usize = 1024;
/// How many shares are verified before the next look at the clock. They take under 100 ms.
const SHARES_AT_ONCE: usize = 32;

/// Why a term was not taken.
#[derive(Debug, thiserror::Error)]
pub enum TermRefusal {
    /// Its validators are no set.
    #[error(transparent)]
    Validators(#[from] larkspur_wire::Contradiction),
    /// It differs from the term with this number, or is out of order with it.
    #[error("it contradicts term {0}, and terms are final")]
    Contradiction(u64),
}

/// One process's terms and shares.
pub struct Desk {
    pub(crate) network: Network,
    pub(crate) state: NodeState,
    terms: watch::Sender<BTreeMap<u64, Arc<Roster>>>,
    /// The terms that were last found to have expired, which a gateway archives all the same.
    expired: Mutex<VecDeque<Term>>,
    /// The numbers of the terms that are void.
    void: Mutex<BTreeSet<u64>>,
    /// The shares that the chain has brought.
    pub(crate) pool: Mutex<BTreeMap<Topic, Tally>>,
    outbox: watch::Sender<Outbox>,
}

/// This process's own shares that are still of use, each with its place in the order of signing.
#[derive(Default)]
struct Outbox {
    shares: VecDeque<(u64, Topic, Share)>,
    next: u64,
}

impl Desk {
    /// The desk of a process that knows `state` of the chain.
    pub fn new(network: Network, state: NodeState) -> Arc<Self> {
        let (terms, expired, void, pool, outbox) = Default::default();
        Arc::new(Self { network, state, terms, expired, void, pool, outbox })
    }

    /// Draws the signers of a term that the chain has named. To repeat one is harmless.
    ///
    /// A term whose signers could make no certificate is *void*, and gives `None`. The term before it
    /// keeps its slots, and hands over to the one after it.
    pub async fn name_term(&self, named: TermJson) -> Result<Option<Arc<Roster>>, TermRefusal> {
        let (chain, number) = (self.network.chain, named.term.0);
        let first_slot = named.first_slot.0;
        let roster = in_lull(&self.state, move || named.draw(chain)).await?.map(Arc::new);
        // This lock also keeps two terms from being checked at once.
        let mut void = self.void.lock();
        let contradicts = |known: &Term| match known.number == number {
            true => Some(*known) != roster.as_ref().map(|roster| roster.term),
            false => known.number.cmp(&number) != known.first_slot.cmp(&first_slot),
        };
        if let Some(rival) = self.named_terms().into_iter().find(contradicts) {
            return Err(TermRefusal::Contradiction(rival.number));
        }
        match &roster {
            Some(_) if void.contains(&number) => return Err(TermRefusal::Contradiction(number)),
            Some(roster) => {
                self.terms.send_modify(|terms| _ = terms.insert(number, roster.clone()));
                let signers = roster.term.count;
                tracing::info!(term = number, first_slot, signers, "the chain has named a term");
            }
            None => {
                if void.insert(number) && void.len() > TERMS_MAX {
                    void.pop_first();
                }
                tracing::warn!(term = number, "a term is void: too few have a signer's key");
            }
        }
        drop(void);
        self.forget_the_old();
        Ok(roster)
    }

    /// Each term whose handover is due, with its successor. A term that this process has missed may
    /// lie between two others, so every number between them must be known to be void.
    pub(crate) fn handovers(&self) -> Vec<[Arc<Roster>; 2]> {
        let latest = self.latest_decision().map(|decision| decision.info.slot);
        let (rosters, void) = (self.rosters(), self.void.lock());
        let is_due = |[roster, next]: &&[Arc<Roster>; 2]| {
            latest >= Some(next.term.first_slot)
                && (roster.term.number + 1..next.term.number).all(|number| void.contains(&number))
        };
        rosters.array_windows().filter(is_due).cloned().collect()
    }

    /// The greatest number below `number` that is not known to be that of a void term.
    pub(crate) fn last_not_void_before(&self, number: u64) -> Option<u64> {
        let void = self.void.lock();
        (0..number).rev().find(|number| !void.contains(number))
    }

    /// Verifies shares that the chain has brought, and keeps those that are new.
    pub async fn take_shares(self: &Arc<Self>, shares: &[Vec<u8>]) -> Vec<Intake> {
        self.forget_the_old();
        let mut intakes = Vec::new();
        for some in shares.chunks(SHARES_AT_ONCE) {
            let (desk, some) = (self.clone(), some.to_vec());
            let take = move || Vec::from_iter(some.iter().map(|share| desk.take_share(share)));
            intakes.extend(in_lull(&self.state, take).await);
        }
        intakes
    }

    /// This process's shares from the place `from` on, and the place after them. If there are none
    /// it waits for one, for `patience` at most.
    pub async fn own_shares(&self, from: u64, patience: Duration) -> (Vec<Share>, u64) {
        let mut outbox = self.outbox.subscribe();
        _ = tokio::time::timeout(patience, outbox.wait_for(|outbox| outbox.next != from)).await;
        let outbox = outbox.borrow();
        // Such a place is one of an earlier run.
        let from = if from > outbox.next { 0 } else { from };
        let later = outbox.shares.iter().filter(|(place, ..)| *place >= from);
        (later.map(|(.., share)| *share).collect(), outbox.next)
    }

    /// Waits until the chain has told the process of the slots in custody.
    pub async fn wait_for_join(&self) {
        self.state.wait_for(|snapshot| snapshot.schedule.first_slot_after_join).await;
    }

    pub(crate) fn hand_in(&self, topic: Topic, share: Share) {
        self.outbox.send_modify(|outbox| {
            outbox.shares.push_back((outbox.next, topic, share));
            outbox.next += 1;
        });
        self.forget_the_old();
    }

    /// Waits until there is a term that is `wanted`.
    pub(crate) async fn wait_for_term(&self, wanted: impl Fn(&Roster) -> bool) {
        _ = self
            .terms
            .subscribe()
            .wait_for(|terms| terms.values().any(|roster| wanted(roster)))
            .await;
    }

    /// The terms that have not expired, in order.
    pub(crate) fn rosters(&self) -> Vec<Arc<Roster>> {
        self.terms.borrow().values().cloned().collect()
    }

    /// The terms that the chain has named to this run, whether or not they have expired.
    pub(crate) fn named_terms(&self) -> Vec<Term> {
        let mut terms = Vec::from_iter(self.rosters().iter().map(|roster| roster.term));
        terms.extend(self.expired.lock().iter());
        terms
    }

    /// The term that signs `slot`.
    pub(crate) fn roster_of(&self, slot: u64) -> Option<Arc<Roster>> {
        self.terms.borrow().values().rfind(|roster| roster.term.first_slot <= slot).cloned()
    }

    pub(crate) fn latest_decision(&self) -> Option<Arc<Decision>> {
        self.state.read(|snapshot| snapshot.decisions.latest().cloned())
    }

    /// The slots in custody that have a blob, newest first.
    pub(crate) fn accepted_decisions(&self) -> impl Iterator<Item = Arc<Decision>> {
        let all = self.state.read(|snapshot| Vec::from_iter(snapshot.decisions.iter().cloned()));
        all.into_iter().rev().filter(|decision| decision.accepted.is_some())
    }

    /// Those of them that have a term.
    pub(crate) fn accepted(&self) -> Vec<(Arc<Decision>, Arc<Roster>)> {
        self.accepted_decisions()
            .filter_map(|decision| Some((decision.clone(), self.roster_of(decision.info.slot)?)))
            .collect()
    }

    fn take_share(&self, bytes: &[u8]) -> Intake {
        let Ok(share @ Share { signer, signature, statement }) = Share::from_bytes(bytes) else {
            return Intake::Invalid;
        };
        let roster =
            self.terms.borrow().values().rfind(|roster| roster.id == statement.term).cloned();
        let Some(roster) = roster else { return Intake::Unknown };
        let topic = Topic::of(&roster, &statement.subject);
        if let Some(slot) = topic.slot {
            if slot < self.first_slot_kept()
                || self.roster_of(slot).is_none_or(|own| own.id != roster.id)
            {
                return Intake::Stale;
            }
            if !self.state.read(|known| {
                known.schedule.slots.contains_key(&slot) || known.decisions.get(slot).is_some()
            }) {
                return Intake::Unknown;
            }
        }
        if self.pool.lock().get(&topic).is_some_and(|tally| tally.has_heard(signer)) {
            return Intake::Stale;
        }
        match roster.signers.get(signer) {
            Some(member) if statement.is_signed_by(&member.key, &signature) => {
                self.pool.lock().entry(topic).or_default().add(share)
            }
            _ => Intake::Invalid,
        }
    }

    /// The slots before this one have left custody.
    fn first_slot_kept(&self) -> u64 {
        let kept = decisions_kept(self.network.timing);
        self.state.read(|snapshot| {
            let slots = &snapshot.schedule.slots;
            let by_decisions = snapshot.decisions.expired().map(|last| last + 1);
            slots.keys().rev().nth(kept - 1).copied().max(by_decisions).unwrap_or(0)
        })
    }

    /// Drops the terms that have expired by the chain's time, and the shares that are of no more use.
    fn forget_the_old(&self) {
        let now_s = self.latest_decision().map_or(0, |latest| latest.info.start.0 / 1_000_000);
        self.terms.send_if_modified(|terms| {
            while terms.len() > TERMS_MAX
                || terms.first_key_value().is_some_and(|(_, oldest)| oldest.term.expiry <= now_s)
            {
                let (_, oldest) = terms.pop_first().expect("there is one");
                let mut expired = self.expired.lock();
                expired.retain(|term| term.number != oldest.term.number);
                expired.push_front(oldest.term);
                expired.truncate(TERMS_MAX);
            }
            false
        });
        let first_term = self.terms.borrow().keys().next().copied().unwrap_or(u64::MAX);
        let first_slot = self.first_slot_kept();
        let is_live = |topic: &Topic| {
            topic.term >= first_term && topic.slot.is_none_or(|slot| slot >= first_slot)
        };
        self.pool.lock().retain(|topic, _| is_live(topic));
        self.outbox.send_if_modified(|outbox| {
            outbox.shares.retain(|(_, topic, _)| is_live(topic));
            false
        });
    }
}
