//! Storms of well-formed requests at the honest custodians of the bands in focus, and of
//! useless messages at the committee.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_protocol::Party;
use larkspur_protocol::quota::Quota;
use larkspur_wire::{ASK_CELLS_MAX, Band, Hello, Message, Quotas, Time, Validator};

use super::attacker::{Attacker, SlotState};
use super::flood::ask;

/// Requests for a lane's cells with which an asker uses up what one custodian will serve it.
const LANES_EACH: usize = 14;
/// How long before the slot's start samples are asked for, so that they are first in line.
const SAMPLES_MS: [u64; 2] = [6000, 200];

/// The body of a useless message. One from each of 6,000 colluders within 380 ms takes over half of a
/// member's downlink.
const CHATTER: &[u8] = &[0; 143];

/// The kinds of message in a storm.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Request {
    /// A sample that is within the quota.
    OwedSample(Band),
    Sample(Band),
    Lane(Band),
    Poll,
    Hello,
    /// A request for repair that only takes up the recipient's downlink.
    Chatter,
}

/// One colluder's requests in one slot. There can be tens of thousands, so each is made only when
/// it leaves.
#[derive(Default)]
pub(super) struct Storm {
    plan: VecDeque<(Time, Validator, Request)>,
}

impl Storm {
    /// Plans what the group's keys ask for, against the honest members and the honest custodians of
    /// the bands in `focus`.
    pub fn plan(attacker: &mut Attacker, focus: &[(Band, Vec<Validator>)]) -> Self {
        let (group, info) = (&attacker.memory.group, &attacker.current.info);
        let is_member = info.in_committee(attacker.env.me().validator);
        let early = SAMPLES_MS.map(|ms| info.start - Duration::from_millis(ms));
        let late = group.storm_ms.map(|ms| info.start + Duration::from_millis(ms));
        let chatting = group.chatters_ms.map(|ms| info.start + Duration::from_millis(ms));
        let greeting = group.hellos_ms.map(|ms| info.start + Duration::from_millis(ms));
        let Quotas { assigned_servers, .. } = Quotas::of(&attacker.env.network(), &info.validators);
        let mut wanted = Vec::new();
        for (band, peer, quota) in quotas(attacker, focus) {
            let owed = if group.spends_quota && !is_member { quota.samples } else { 0 };
            let crowds = group.crowds_samples && !is_member;
            let spends_lanes = match is_member {
                true => group.spends_samples,
                false => group.spends_rows && quota.place < assigned_servers,
            };
            wanted.extend([
                (Request::OwedSample(band), peer, owed, early),
                (Request::Sample(band), peer, crowds.into(), early),
                (Request::Lane(band), peer, if spends_lanes { LANES_EACH } else { 0 }, early),
                (Request::Poll, peer, group.storm.into(), late),
                (Request::Hello, peer, group.hellos.into(), greeting),
            ]);
        }
        let chatter = usize::from(chatting[0] < chatting[1]);
        let members = info.members().filter(|&member| attacker.is_honest(member));
        wanted.extend(members.map(|member| (Request::Chatter, member, chatter, chatting)));

        let mut plan = Vec::new();
        for (request, peer, count, [from, until]) in wanted {
            for _ in 0..count {
                let arrives = from + until.since(from).mul_f64(attacker.memory.rng.unit());
                plan.push((arrives - attacker.flight_to(peer), peer, request));
            }
        }
        plan.sort_unstable();
        Self { plan: plan.into() }
    }

    /// The next request that is due.
    pub fn next(&mut self, attacker: &mut Attacker) -> Option<(Party, Message)> {
        let now = attacker.env.now();
        let (_, peer, request) = self.plan.pop_front_if(|(at, ..)| *at <= now)?;
        if self.plan.len() < self.plan.capacity() / 4 {
            self.plan.shrink_to_fit();
        }
        let message = match request {
            Request::OwedSample(band) | Request::Sample(band) => ask(attacker, band, 1)?,
            Request::Lane(band) => ask(attacker, band, ASK_CELLS_MAX as u8)?,
            Request::Poll => attacker.poll(),
            Request::Hello => {
                let from = attacker.env.own_address().given().iter().next()?;
                Hello::new(from, attacker.env.view().validated_address(peer)?).into()
            }
            Request::Chatter => Message::Repair {
                slot: attacker.slot(),
                lane: 0,
                wanted: 0,
                settled_ms: 0,
                have: CHATTER.into(),
            },
        };
        Some((Party::Peer(peer), message))
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.plan.front().map(|&(at, ..)| at)
    }
}

/// The honest custodians in `focus` that the attacker can reach, and what each of them owes it.
fn quotas(attacker: &Attacker, focus: &[(Band, Vec<Validator>)]) -> Vec<(Band, Validator, Quota)> {
    let (env, SlotState { info, context, .. }) = (&attacker.env, attacker.current);
    let custodians = env.custodians(context, &info.validators);
    let mut quotas = Vec::new();
    for &(band, ref honest) in focus {
        let quota =
            |peer| Quota::new(&env.network(), info, (band, &custodians), env.me().validator, peer);
        let reachable = honest.iter().filter(|&&peer| env.view().is_validated(peer));
        quotas.extend(reachable.map(|&peer| (band, peer, quota(peer))));
    }
    quotas
}
