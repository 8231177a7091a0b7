//! What a consensus client has told this node since it started, and the checks on what it says next.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::http::StatusCode;
use larkspur_builder::OwnBlobs;
use larkspur_chain_view::state::NodeState;
use larkspur_gateway::Gateway;
use larkspur_http::http::Problem;
use larkspur_protocol::{Input, Registry};
use larkspur_runtime::{InputSender, system_time};
use larkspur_signers::Desk;
use larkspur_store::Folder;
use larkspur_text::json::{SlotJson, ValidatorSetJson};
use larkspur_wire::{
    Contradiction, Identity, Network, SLOT_NUMBER_MAX, SlotInfo, Timing, ValidatorSet,
};

use super::fence::{Fence, Given, Life};

/// How many announcements are remembered beyond those of the custody period.
const SLOTS_SPARE: usize = 20;
/// How far ahead a slot may start. One wrong start time would otherwise block all later slots.
pub(super) const NOTICE_MAX: Duration = Duration::from_secs(60);
/// How much earlier than its chain's notice a slot may come, since the clocks of node and client differ.
const EARLY_MAX: Duration = Duration::from_secs(10);

/// What the routes of the chain interface need of their node.
pub(crate) struct ChainApi {
    pub network: Network,
    /// A gateway that is not a validator has no number.
    pub me: Option<Identity>,
    pub jwt_secret: [u8; 32],
    /// Whether calls from other hosts are refused, because their tokens would cross the network in the clear.
    pub is_loopback_only: bool,
    pub state: NodeState,
    pub send_input: InputSender,
    pub gateway: Option<Arc<Gateway>>,
    /// Where a builder takes the chain's own blobs.
    pub own_blobs: Option<Arc<OwnBlobs>>,
    pub desk: Arc<Desk>,
    /// Where a node keeps evidence.
    pub folder: Option<Arc<dyn Folder>>,
    /// The ID of a node's verdict log.
    pub log_id: Option<u64>,
}

/// One life of the node, as its consensus client knows it.
pub(super) struct Session {
    pub api: ChainApi,
    pub life: Life,
    /// What the chain has said, which is `None` until the join. The lock also keeps inputs in order
    /// on their way to the machine.
    told: Mutex<Option<Announcements>>,
}

/// The refusal of a request that has to wait for a join.
pub(super) fn must_join(why: &str) -> Problem {
    Problem::new(StatusCode::PRECONDITION_FAILED, format!("{why}; read /chain/v1/status and join"))
}

impl Session {
    /// A new life, in which nothing has been told.
    pub fn new(api: ChainApi) -> Self {
        Self { life: Life::new(api.log_id), api, told: Mutex::default() }
    }

    /// The latest slot that has been announced, if any. It is `None` altogether before the join.
    pub fn latest_since_join(&self) -> Option<Option<u64>> {
        let told = self.told.lock().unwrap_or_else(PoisonError::into_inner);
        told.as_ref().map(|told| told.slots.keys().next_back().copied())
    }

    /// Whether a set of the last hour, or one that is to come, has this node. Peers hear no other.
    pub fn is_validator(&self) -> bool {
        let told = self.told.lock().unwrap_or_else(PoisonError::into_inner);
        told.as_ref()
            .zip(self.api.me)
            .is_some_and(|(told, me)| told.registry.is_validator(me.validator))
    }

    /// Takes all of `sets` and `slots`, or nothing. `given` says which processes have been given slots.
    pub fn tell(
        &self,
        sets: Vec<Arc<ValidatorSet>>,
        slots: Vec<SlotJson>,
        given: &[Given],
        joining: bool,
    ) -> Result<StatusCode, Problem> {
        let mut told = self.told.lock().unwrap_or_else(PoisonError::into_inner);
        if told.is_none() && !joining {
            return Err(must_join("the node has not joined since it started"));
        }
        let before = told
            .clone()
            .unwrap_or_else(|| Announcements::new(self.api.me, self.api.network.timing));
        let before = before.with_sets(&sets).map_err(refuse)?;
        // A client that joins again may well list more than the hour.
        let slots = slots.into_iter().filter(|text| !before.registry.has_forgotten(text.slot()));
        let slots = slots.map(|text| self.complete(text, &before.registry));
        let slots = slots.collect::<Result<_, _>>()?;
        let (mut after, new) = before.with(slots).map_err(refuse)?;
        after.fence.add(self.life, given);
        let skipped = self.api.state.read(|snapshot| {
            let skipping = |it: &Arc<SlotInfo>| {
                Some((it.slot, snapshot.decisions.settling(it.slot)?.info.slot))
            };
            new.iter().filter_map(skipping).find(|(slot, decided)| slot != decided)
        });
        if let Some((slot, decided)) = skipped {
            return Err(refuse(Conflict::WasSkipped(slot, decided)));
        }
        // A set goes first, since it cannot be added once a slot that it covers has been.
        let named = sets.into_iter().map(Input::Validators).try_for_each(&*self.api.send_input);
        let inputs = after.fence.inputs(new, told.is_none());
        *told = Some(after);
        let delivered = inputs.into_iter().try_for_each(&*self.api.send_input);
        named
            .and(delivered)
            .map_err(|stopped| Problem::new(StatusCode::SERVICE_UNAVAILABLE, stopped))?;
        Ok(StatusCode::NO_CONTENT)
    }

    /// Completes the slot of a decision, and checks it and its `previous` against the announcements.
    pub fn decided_slot(
        &self,
        text: SlotJson,
        previous: Option<u64>,
    ) -> Result<Arc<SlotInfo>, Problem> {
        let told = self.told.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let told = told.filter(|told| told.registry.set_of(text.slot()).is_some());
        let told = told.ok_or_else(|| must_join("the node has no validator set for that slot"))?;
        let info = self.complete(text, &told.registry)?;
        let before = told.slots.range(..info.slot).next_back().map(|(&slot, _)| slot);
        if let Some(skipped) = before.filter(|_| before > previous) {
            return Err(refuse(Conflict::Skipped(skipped)));
        }
        told.with(vec![info.clone()]).map_err(refuse)?;
        Ok(info)
    }

    /// Runs `decide`, and if that succeeds takes the slot of `info` as announced. A decision stands in
    /// for its announcement, and binds the chain just as that does, but gives the slot to nobody.
    pub fn decide(
        &self,
        info: &Arc<SlotInfo>,
        decide: impl FnOnce() -> Result<bool, Problem>,
    ) -> Result<(), Problem> {
        let mut told = self.told.lock().unwrap_or_else(PoisonError::into_inner);
        let before = told.clone().ok_or_else(|| must_join("the node has not joined"))?;
        let (mut after, new) = before.with(vec![info.clone()]).map_err(refuse)?;
        decide()?;
        let inputs = after.fence.inputs(new, false);
        *told = Some(after);
        let delivered = inputs.into_iter().try_for_each(&*self.api.send_input);
        delivered.map_err(|stopped| Problem::new(StatusCode::SERVICE_UNAVAILABLE, stopped))
    }

    /// Whether the chain has named the validators of `slot`, and the node still remembers them.
    pub fn has_set_of(&self, slot: u64) -> bool {
        let told = self.told.lock().unwrap_or_else(PoisonError::into_inner);
        told.as_ref().is_some_and(|told| told.registry.set_of(slot).is_some())
    }

    /// Whether the chain has announced `slot`, and the node still remembers it. That is so as soon as
    /// the announcement is answered, when it may still be on its way to the machine and the snapshot.
    pub fn is_announced(&self, slot: u64) -> bool {
        self.announced(slot).is_ok()
    }

    /// That announcement, or else a 404.
    pub fn announced(&self, slot: u64) -> Result<Arc<SlotInfo>, Problem> {
        let told = self.told.lock().unwrap_or_else(PoisonError::into_inner);
        let unknown = || format!("slot {slot} is not among those announced in the last hour");
        let info = told.as_ref().and_then(|told| told.slots.get(&slot).cloned());
        info.ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, unknown()))
    }

    /// Completes a slot with the set that `registry` has for it.
    fn complete(&self, text: SlotJson, registry: &Registry) -> Result<Arc<SlotInfo>, Problem> {
        let set = registry.set_of(text.slot()).ok_or(Conflict::NoSet(text.slot()));
        complete_slot(&self.api.network, text, set.map_err(refuse)?)
    }
}

/// Refuses a set that is empty, or has a number or a key twice.
pub(super) fn checked_sets(sets: Vec<ValidatorSetJson>) -> Result<Vec<Arc<ValidatorSet>>, Problem> {
    let sets = sets.into_iter().map(|json| ValidatorSet::try_from(json).map(Arc::new));
    sets.collect::<Result<_, _>>().map_err(Problem::bad_request)
}

/// Gives a slot its validator `set`, and checks what can be checked of one slot alone.
pub(super) fn complete_slot(
    network: &Network,
    text: SlotJson,
    set: &Arc<ValidatorSet>,
) -> Result<Arc<SlotInfo>, Problem> {
    let info = text.with(set.clone(), network.timing);
    let fault = if info.slot > SLOT_NUMBER_MAX {
        "its number does not fit the 32 bits that datagrams have for it"
    } else if info.start > system_time() + NOTICE_MAX.max(network.timing.notice() + EARLY_MAX) {
        "it starts more than a minute from now"
    } else if info.committee.len() > network.committee as usize {
        "its committee is larger than the network's"
    } else if has_wrong_seats(&info, network.committee) {
        "its set has stakes, so its committee must list the seats that spec/stake.md draws"
    } else if !info.committee.iter().all(|&member| info.validators.contains(member)) {
        "its committee has a member that is not in its validator set"
    } else {
        return Ok(Arc::new(info));
    };
    Err(Problem::bad_request(format!("slot {}: {fault}", info.slot)))
}

fn refuse(conflict: Conflict) -> Problem {
    tracing::warn!(%conflict, "the chain's input was refused");
    Problem::new(StatusCode::CONFLICT, conflict)
}

/// How input contradicts what the chain said before.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
enum Conflict {
    #[error("slot {0} has been announced with other values")]
    Differs(u64),
    #[error("slot {1} does not start at least {seconds} s after slot {0}, as this node's `network.slot_ms` demands", seconds = .2.as_secs_f64())]
    TooClose(u64, u64, Duration),
    #[error("slot {0} has no validator set; post one to /chain/v1/validators first")]
    NoSet(u64),
    #[error("`previous` skips slot {0}, which has been announced")]
    Skipped(u64),
    #[error("slot {0} was skipped, as the decision on slot {1} says")]
    WasSkipped(u64, u64),
    #[error(transparent)]
    Validators(#[from] Contradiction),
}

/// The slots and validator sets that the chain has named since the process started.
#[derive(Clone, Debug)]
struct Announcements {
    slots: BTreeMap<u64, Arc<SlotInfo>>,
    registry: Registry,
    fence: Fence,
    timing: Timing,
}

impl Announcements {
    fn new(me: impl Into<Option<Identity>>, timing: Timing) -> Self {
        let (slots, fence) = Default::default();
        Self { timing, slots, registry: Registry::new(me, timing), fence }
    }

    fn with_sets(mut self, sets: &[Arc<ValidatorSet>]) -> Result<Self, Conflict> {
        sets.iter().try_for_each(|set| self.registry.add_set(set))?;
        Ok(self)
    }

    /// Adds `slots`, in any order, and tells which of them are new. To repeat a slot is harmless.
    ///
    /// Slots stay a slot's length apart, which is what lets custody measure time by counting them.
    fn with(mut self, slots: Vec<Arc<SlotInfo>>) -> Result<(Self, Vec<Arc<SlotInfo>>), Conflict> {
        let mut new = Vec::new();
        for info in slots {
            match self.slots.get(&info.slot) {
                Some(known) if *known == info => continue,
                Some(_) => return Err(Conflict::Differs(info.slot)),
                None => {}
            }
            let before = self.slots.range(..info.slot).next_back().map(|(_, it)| (it, &info));
            let after = self.slots.range(info.slot..).next().map(|(_, it)| (&info, it));
            let mut neighbours = before.into_iter().chain(after);
            if let Some((first, second)) = neighbours.find(|(a, b)| b.start < a.next_start()) {
                return Err(Conflict::TooClose(first.slot, second.slot, self.timing.slot()));
            }
            self.slots.insert(info.slot, info.clone());
            self.registry.add_slot(&info)?;
            new.push(info);
        }
        while self.slots.len() > self.timing.slots_in(self.timing.custody()) + SLOTS_SPARE {
            self.slots.pop_first();
        }
        Ok((self, new))
    }
}

/// Whether the slot's set has stakes, and its `seats` were not drawn by them. Seats that were drawn by
/// heads would let cheap keys convince the nodes outside the committee.
fn has_wrong_seats(info: &SlotInfo, seats: u32) -> bool {
    info.validators.is_staked()
        && info.committee != info.validators.draw_committee(info.randomness, seats)
}

#[cfg(test)]
mod tests {
    use larkspur_chain_view::testing;
    use larkspur_wire::{Identity, PublicKey, SLOT, Time, Validator, ValidatorSet};

    use super::*;

    fn slot(slot: u64, randomness: u8) -> Arc<SlotInfo> {
        let info = testing::slot(slot, Time(0) + SLOT * slot as u32);
        Arc::new(SlotInfo { randomness: [randomness; 32], ..info })
    }

    #[test]
    fn a_committee_that_ignores_its_sets_stakes_is_refused() {
        let member = |number: u8| Identity {
            validator: Validator(number.into()),
            key: PublicKey([number; 32]),
        };
        let set = ValidatorSet::staked(0, (0..4).map(member).zip([1000, 1, 1, 1])).unwrap();
        let seated = |committee| SlotInfo {
            validators: Arc::new(set.clone()),
            committee,
            ..SlotInfo::clone(&slot(1, 0))
        };
        assert!(has_wrong_seats(&seated(set.numbers().to_vec()), 4));
        assert!(!has_wrong_seats(&seated(set.draw_committee([0; 32], 4)), 4));
    }

    #[test]
    fn the_longest_notice_leaves_room_for_a_clock_that_is_behind() {
        let timing = Timing::new(60_000, 4000, Some(60_000), 3600).unwrap();
        let network = Network { timing, ..Network::full_size([0; 32]) };
        let is_taken = |ahead_s| {
            let info = testing::slot(1, system_time() + Duration::from_secs(ahead_s));
            complete_slot(&network, SlotJson::from(&info), &info.validators).is_ok()
        };
        assert_eq!([62, 600].map(is_taken), [true, false]);
    }

    #[test]
    fn a_slot_may_be_repeated_skipped_or_late_but_never_changed_or_squeezed_in() {
        let (told, _) = Announcements::new(testing::BUILDER.identity(), Timing::DEFAULT)
            .with(vec![slot(1, 0), slot(3, 0)])
            .unwrap();
        let new = |slots| told.clone().with(slots).map(|(_, new)| new);
        assert_eq!(new(vec![slot(3, 0), slot(4, 0)]), Ok(vec![slot(4, 0)]));
        assert_eq!(new(vec![slot(4, 0), slot(3, 9)]), Err(Conflict::Differs(3)));
        assert_eq!(new(vec![slot(2, 0), slot(0, 0)]), Ok(vec![slot(2, 0), slot(0, 0)]));
        let at = |start| Arc::new(SlotInfo { start, ..SlotInfo::clone(&slot(2, 0)) });
        assert_eq!(new(vec![at(slot(1, 0).start)]), Err(Conflict::TooClose(1, 2, SLOT)));
        assert_eq!(new(vec![at(slot(3, 0).start)]), Err(Conflict::TooClose(2, 3, SLOT)));
    }
}
