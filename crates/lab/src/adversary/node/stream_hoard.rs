//! A colluding member that keeps a request for all that it is owed at every honest custodian.
//!
//! It lists strands that have been spreading for a while, so that the custodian has them, and asks
//! for their whole proofs, which cost most. The answers really cross the custodians' uplinks.
//!
//! It can also spend all its pings within a short span. Honest members' pongs then wait behind the hoard,
//! and those members take their own links for congested. Or it lets short requests run out of time, so that the
//! notices for honest members come late, and those take honest custodians for silent.

use std::time::Duration;

use larkspur_protocol::{Party, lanes_owed, may_ping};
use larkspur_wire::{Band, Listed, Message, Time, Validator, Want};

use super::attacker::{Attacker, SlotState};
use crate::rng::mix;

/// The time from one round of requests to the next, unless the uplink takes longer.
const ROUND_GAP: Duration = Duration::from_millis(200);
/// The strands in a request. A round of such requests takes about half of [`ROUND_GAP`] on the
/// default uplink, and no custodian can send more to each of its members in that time.
const LISTED: usize = 40;
/// The same for requests that are meant to run out of time, and the time from their end to the next round.
const LISTED_BRIEFLY: usize = 6;
const BRIEF_GAP: Duration = Duration::from_millis(15);
/// The turn of its first request. It lies above those that its node's own stream has used by then.
const FIRST_TURN: usize = 32;
/// The turn of its first ping, and how many a custodian answers.
const FIRST_PING_TURN: usize = 240;
const PINGS: usize = 16;

/// One colluding member's requests in one slot.
#[derive(Default)]
pub(super) struct StreamHoard {
    /// The honest custodians of the lanes that it is owed, each with how many requests it gets in a round.
    servers: Vec<(Validator, u8, usize)>,
    /// Those of them that it may ping, in ascending order. It wastes no ping on the others.
    landmarks: Vec<(Validator, u8)>,
    round: usize,
    /// The place of the next server, and the requests that it has had in this round.
    place: usize,
    sent: usize,
    /// When this round is due, unless the last is over.
    due: Option<Time>,
    strands: Vec<Listed>,
    /// How many pings of its storm have left, and when the next is due.
    pinged: usize,
    ping_due: Option<Time>,
}

impl StreamHoard {
    pub fn plan(attacker: &Attacker) -> Self {
        let (SlotState { info, context, .. }, group) = (attacker.current, &attacker.memory.group);
        let (me, tricks) = (attacker.env.me().validator, group.streams());
        if tricks.hoards_ms == 0 || !info.in_committee(me) {
            return Self::default();
        }
        let custodians = attacker.env.custodians(context, &info.validators);
        let focus = attacker.weakest_bands(group.focus_share);
        let is_target =
            |&peer: &Validator| attacker.is_honest(peer) && attacker.mistreats(Party::Peer(peer));
        let mut servers = Vec::new();
        for lane in lanes_owed(info, context, &custodians, me) {
            let band = Band::of_lane(context, lane);
            let is_in_focus = focus.iter().any(|(other, _)| *other == band);
            let requests = 1 + if is_in_focus { tricks.empty_wants.into() } else { 0 };
            let peers = custodians.of(attacker.env.view(), band).into_iter().filter(is_target);
            servers.extend(peers.map(|peer| (peer, lane, requests)));
        }
        let landmarks = servers.iter().map(|&(peer, lane, _)| (peer, lane));
        let mut landmarks = Vec::from_iter(
            landmarks.filter(|&landmark| may_ping(context, &custodians, me, landmark)),
        );
        landmarks.sort_unstable();
        let [from, until] = tricks.pings_ms;
        let ping_due = (from < until && !landmarks.is_empty()).then(|| attacker.at(from as i64));
        Self {
            servers,
            landmarks,
            due: Some(attacker.at(tricks.hoards_ms as i64)),
            ping_due,
            ..Self::default()
        }
    }

    /// Whether it speaks for its node, whose own requests would only replace its larger ones.
    pub fn has_begun(&self) -> bool {
        (self.round, self.place, self.sent) != (0, 0, 0)
    }

    /// The next request, once it is time. They leave as fast as the uplink takes them. A server's empty
    /// requests go first, since each replaces the last, and their answers do not wait their turn.
    pub fn next(&mut self, attacker: &Attacker) -> Option<(Party, Message)> {
        let now = attacker.env.now();
        if self.ping_due.is_some_and(|due| due <= now) {
            return self.next_ping(attacker);
        }
        let due = self.due.filter(|&due| due <= now)?;
        let &(server, lane, requests) = self.servers.get(self.place)?;
        let (ttl_ms, listed, gap) = match attacker.memory.group.streams().hoard_ttl_ms {
            0 => (u16::MAX, LISTED, ROUND_GAP),
            ms => (ms, LISTED_BRIEFLY, Duration::from_millis(ms.into()) + BRIEF_GAP),
        };
        if self.place == 0 {
            let strands =
                attacker.current.stock.common_strands(attacker.current.band.lanes().start);
            let whole = |strand| Listed { strand, siblings: Listed::WHOLE };
            self.strands = strands.take(listed).map(whole).collect();
        }
        let earlier = self.round * requests + self.sent;
        let turn = (FIRST_TURN + earlier).min(FIRST_PING_TURN - 1);
        self.sent = (self.sent + 1) % requests;
        let (turn, count, strands) = match self.sent {
            0 => (turn, u8::MAX, self.strands.clone()),
            _ if earlier < PINGS && self.landmarks.binary_search(&(server, lane)).is_ok() => {
                (FIRST_PING_TURN + earlier, 0, Vec::new())
            }
            _ => (turn, 1, Vec::new()),
        };
        self.place += usize::from(self.sent == 0);
        if self.place == self.servers.len() {
            (self.place, self.round) = (0, self.round + 1);
            let ends = attacker.current.info.deadline();
            self.due = Some(now.max(due + gap)).filter(|&next| next < ends);
        }
        let (slot, turn) = (attacker.slot(), turn as u8);
        let want = Want { slot, turn, lane, count, ttl_ms, wants_bitmap: true, strands };
        Some((Party::Peer(server), Message::Want(want)))
    }

    /// The storm's next ping. Each member begins at a server of its own, so that all are pinged evenly.
    fn next_ping(&mut self, attacker: &Attacker) -> Option<(Party, Message)> {
        let (round, all) =
            (self.pinged.checked_div(self.landmarks.len())?, PINGS * self.landmarks.len());
        let first = mix(attacker.env.me().validator.0.into()) as u32 as usize;
        let (server, lane) = self.landmarks[(first + self.pinged) % self.landmarks.len()];
        self.pinged += 1;
        let [from, until] = attacker.memory.group.streams().pings_ms;
        let next_ms = from + (until - from) * self.pinged as u64 / all as u64;
        self.ping_due = (self.pinged < all).then(|| attacker.at(next_ms as i64));
        let (slot, turn, strands) = (attacker.slot(), (FIRST_PING_TURN + round) as u8, Vec::new());
        let ping = Want { slot, turn, lane, count: 0, ttl_ms: 0, wants_bitmap: false, strands };
        Some((Party::Peer(server), Message::Want(ping)))
    }

    pub fn wake_at(&self) -> Option<Time> {
        Time::earliest([self.due, self.ping_due])
    }
}
