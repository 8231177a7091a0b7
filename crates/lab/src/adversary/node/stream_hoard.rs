//! A colluding member that keeps a request for all that it is owed at every honest custodian.
//!
//! It lists strands that have been spreading for a while, so that the custodian has them, and asks
//! for their whole proofs, which cost most. The answers really cross the custodians' uplinks.

use std::time::Duration;

use larkspur_protocol::Party;
use larkspur_wire::{Listed, Message, SLOT, Time, Validator, Want};

use super::attacker::Attacker;

/// The time from one round of requests to the next, unless the uplink takes longer.
const ROUND_GAP: Duration = Duration::from_millis(200);
/// The strands in a request. A round of such requests takes about half of [`ROUND_GAP`] on the
/// default uplink, and no custodian can send more to each of its members in that time.
const LISTED: usize = 40;
/// The turn of an honest member's first ping.
const PING_TURN: u8 = 240;

/// One colluding member's requests in one slot.
#[derive(Default)]
pub(super) struct StreamHoard {
    /// The honest custodians of the lanes that it is owed.
    servers: Vec<(Validator, u8)>,
    /// How many requests of this round have left.
    sent: usize,
    round: u8,
    /// When this round is due, unless the last is over.
    due: Option<Time>,
    strands: Vec<Listed>,
}

impl StreamHoard {
    pub fn plan(attacker: &Attacker) -> Self {
        let (info, context) = (&attacker.current.info, &attacker.current.context);
        let (me, hoards_ms) =
            (attacker.env.me().validator, attacker.memory.group.streams().hoards_ms);
        if hoards_ms == 0 || !info.in_committee(me) {
            return Self::default();
        }
        let custodians = attacker.env.view().custodians(context, &info.validators);
        let mut servers = Vec::new();
        for lane in 0..(context.side.get() / 4) as u8 {
            let band =
                custodians.of(attacker.env.view(), larkspur_wire::Band::of_lane(context, lane));
            let is_target = |&peer: &Validator| {
                attacker.is_honest(peer) && attacker.mistreats(Party::Peer(peer))
            };
            servers.extend(band.into_iter().filter(is_target).map(|peer| (peer, lane)));
        }
        Self { servers, due: Some(attacker.at(hoards_ms as i64)), ..Self::default() }
    }

    /// Whether it speaks for its node, whose own requests would only replace its larger ones.
    pub fn has_begun(&self) -> bool {
        self.round > 0 || self.sent > 0
    }

    /// The next request, once it is time. They leave as fast as the uplink takes them.
    pub fn next(&mut self, attacker: &Attacker) -> Option<(Party, Message)> {
        let now = attacker.env.now();
        let due = self.due.filter(|&due| due <= now)?;
        if self.sent == 0 {
            let strands =
                attacker.current.stock.common_strands(attacker.current.band.lanes().start);
            let whole = |strand| Listed { strand, siblings: Listed::WHOLE };
            self.strands = strands.take(LISTED).map(whole).collect();
        }
        let requests_each = 1 + usize::from(attacker.memory.group.streams().empty_wants);
        let &(server, lane) = self.servers.get(self.sent / requests_each)?;
        let slot = attacker.slot();
        let (turn, count, strands) = match self.sent % requests_each {
            0 => (self.round + FIRST_TURN, u8::MAX, self.strands.clone()),
            ping => (PING_TURN + (ping % 16) as u8, 0, Vec::new()),
        };
        self.sent += 1;
        if self.sent == self.servers.len() * requests_each {
            (self.sent, self.round) = (0, self.round + 1);
            let ends = attacker.current.info.start + SLOT / 2;
            self.due = Some(now.max(due + ROUND_GAP)).filter(|&next| next < ends);
        }
        let want = Want { slot, turn, lane, count, ttl_ms: u16::MAX, wants_bitmap: true, strands };
        Some((Party::Peer(server), Message::Want(want)))
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.due
    }
}

/// The turn of its first request. It lies above those that its node's own stream has used by then.
const FIRST_TURN: u8 = 64;
