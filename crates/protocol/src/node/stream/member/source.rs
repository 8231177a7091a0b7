//! One custodian of one lane, as a member's stream sees it: its request, and what it has earned.
//!
//! Nothing but verified pieces earns anything. A custodian that has delivered none is only *probed*: it
//! is asked for a piece or two, which are leased to it only the first time. One that stops delivering goes back to that,
//! after a pause that doubles. So an outage is not for good, and a colluder soon costs little.
//!
//! Invariant: a piece earns credit only if it was listed in the open request, and only once.

use std::time::Duration;

use larkspur_wire::{Time, Validator};

use super::strands::StrandSet;
use crate::node::stream::terms::REQUEST_TURNS;
use crate::tuning::ms;
use crate::tuning::stream::{
    LAPSED, LATE, OVERDUE, PIECE_LINK_BYTES, QUEUEING, REORDERING, RETRY_PAUSE, ROUND_TRIP_GUESS,
    ROUND_TRIP_MAX, WINDOW_MAX,
};

/// The pieces beyond those asked for that a custodian may send, since a network can duplicate a datagram.
const COPIES_BORNE: u16 = 4;

/// A request that is open.
#[derive(Default)]
pub(super) struct Request {
    sent: Time,
    count: u8,
    ttl: Duration,
    pub list: Vec<u16>,
    /// How many strands at the head of the list are asked of nobody else meanwhile.
    pub leases: usize,
    /// A bit for each place in the list whose piece has come.
    came: u128,
    /// How far down the list the custodian has got.
    pub reached: usize,
    /// When it ends, if its last datagram has come before some of the others.
    closes: Option<Time>,
    pub is_overdue: bool,
    /// Whether a piece came before it was overdue.
    was_prompt: bool,
}

impl Request {
    pub fn got(&self) -> u8 {
        self.came.count_ones() as u8
    }

    /// How well it went, from 0 to 1. A colluder must not stay trusted by a piece at the last moment.
    fn merit(&self) -> f32 {
        match (self.was_prompt, self.got()) {
            (true, _) => 1.0,
            (false, 0) => 0.0,
            (false, _) => 0.2,
        }
    }
}

/// How a request has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    /// The custodian has sent all that it had of the list, up to the count.
    Served,
    /// It has said that its uplink had no room for more.
    Busy,
    /// It has said nothing in time.
    Lapsed,
    /// The same, while the member's own link was congested or silent.
    Outage,
}

/// Where an open request stands.
pub(super) enum Standing {
    /// So many more pieces are expected of it.
    Expected(f32),
    /// It has just ceased to be counted on.
    Overdue,
    Over(End),
}

/// What a verified piece was to its sender's requests.
pub(super) enum Arrival {
    /// The open request has asked for it, and perhaps for no more.
    Listed { is_filled: bool },
    /// It is a copy, or has only just missed its request. It earns nothing.
    Stray,
    /// It came long after its request, when another had been asked in its place.
    Late,
    /// It was not asked for.
    Unlisted,
}

pub(super) struct Source {
    pub peer: Validator,
    pub request: Option<Box<Request>>,
    /// The strands that it has said that it has.
    pub has: Option<Box<StrandSet>>,
    pub is_banned: bool,
    /// The quickest answer so far.
    round_trip: Option<Duration>,
    /// How long its requests have lately been open.
    latency: Duration,
    /// The turn of its latest request, and of the latest that an outage has ended.
    turn: u8,
    excused_turn: u8,
    /// The pieces that it has been asked for and has not sent. No more are even checked.
    unanswered: u16,
    delivered: u16,
    /// The share of what it was asked for that it has lately delivered.
    odds: f32,
    /// The share of its latest requests that have brought anything in good time.
    works: f32,
    /// How many pieces it may be asked for at once.
    window: u8,
    /// How many requests in a row have brought nothing, and how many have lapsed.
    empties: u8,
    lapses: u8,
    /// How many in a row have brought their pieces only once they were overdue.
    delays: u8,
    ended_at: Time,
    idle_until: Time,
}

impl Source {
    pub fn new(peer: Validator) -> Self {
        Self {
            peer,
            request: None,
            has: None,
            is_banned: false,
            round_trip: None,
            latency: ROUND_TRIP_GUESS,
            turn: 0,
            excused_turn: 0,
            unanswered: COPIES_BORNE,
            delivered: 0,
            odds: 0.6,
            works: 0.8,
            window: 2,
            empties: 0,
            lapses: 0,
            delays: 0,
            ended_at: Time::ZERO,
            idle_until: Time::ZERO,
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or(ROUND_TRIP_GUESS)
    }

    /// The bytes a second that each piece which is expected of it stands for.
    pub fn weight(&self) -> f32 {
        PIECE_LINK_BYTES / (self.round_trip() + QUEUEING).as_secs_f32()
    }

    /// Whether it has delivered, and still answers. One that has delivered much is forgiven another lapse.
    pub fn is_live(&self) -> bool {
        self.delivered > 0 && !self.is_banned && self.lapses < 2 + u8::from(self.delivered > 16)
    }

    /// Whether it is trusted with leases. A colluder that sits on one keeps those strands from the honest.
    pub fn is_trusted(&self) -> bool {
        self.is_live() && self.works >= 0.55 && self.odds >= 0.3
    }

    /// Whether its last request brought nothing.
    pub fn has_missed(&self) -> bool {
        self.empties > 0
    }

    pub fn is_untried(&self) -> bool {
        self.turn == 0
    }

    /// How many pieces it may be asked for now, if it owes a member so many in all.
    pub fn room(&self, now: Time, owed: usize) -> usize {
        let is_free = self.request.is_none() && self.idle_until <= now && !self.is_banned;
        let may_ask = is_free && self.turn < *REQUEST_TURNS.end();
        if may_ask { owed.saturating_sub(self.delivered.into()).min(self.window.into()) } else { 0 }
    }

    /// About the time that a piece takes by way of it, if every attempt also costs this `wait`.
    pub fn cost(&self, wait: Duration) -> u32 {
        ((self.latency + wait).as_millis() as f32 / (self.odds * self.odds)) as u32
    }

    /// What it is worth to its lane, where 1 is a custodian that works and is at the usual distance.
    /// Until its first probe has ended it is taken to work by the chance `untried`.
    pub fn worth(&self, untried: f32) -> f32 {
        let nearness = 0.55 / (self.round_trip().as_secs_f32() + 0.4);
        match self.is_live() {
            true => (1.25 * self.works).min(1.0) * nearness,
            false if self.ended_at == Time::ZERO => untried,
            false => 0.0,
        }
    }

    /// Opens a request. Gives its turn, and how many pieces are expected of it.
    pub fn ask(&mut self, now: Time, count: u8, ttl: Duration, list: Vec<u16>) -> (u8, f32) {
        debug_assert!(self.request.is_none() && list.len() <= u128::BITS as usize);
        let leases = match self.is_trusted() {
            true => list.len(),
            false if self.is_untried() => list.len().min(count.into()),
            false => 0,
        };
        let request = Request { sent: now, count, ttl, list, leases, ..Request::default() };
        self.request = Some(Box::new(request));
        self.turn += 1;
        self.unanswered += u16::from(count);
        (self.turn, f32::from(count) * self.odds)
    }

    /// Starts the open request's time anew, because it is only now leaving.
    pub fn sent(&mut self, now: Time) {
        self.request.iter_mut().for_each(|request| request.sent = now);
    }

    /// Counts a piece that has come from it, and says whether it has been asked for so many.
    pub fn admits_piece(&mut self) -> bool {
        let is_admitted = !self.is_banned && self.unanswered > 0;
        self.unanswered -= u16::from(is_admitted);
        is_admitted
    }

    /// Takes note of a verified piece of `strand`, which answers the request of `turn`.
    pub fn piece(&mut self, now: Time, turn: u8, strand: u16, is_last: bool) -> Arrival {
        let Some(request) = self.request.as_mut().filter(|_| turn == self.turn) else {
            let is_straggler = self.lapses == 0
                && self.turn.wrapping_sub(turn) <= 1
                && now <= self.ended_at + LATE;
            return if is_straggler || turn <= self.excused_turn {
                Arrival::Stray
            } else {
                Arrival::Late
            };
        };
        let Some(place) = request.list.iter().position(|&listed| listed == strand) else {
            return Arrival::Unlisted;
        };
        if request.came >> place & 1 == 1 {
            cov_mark::hit!(streamed_piece_is_an_echo);
            return Arrival::Stray;
        }
        request.came |= 1 << place;
        request.was_prompt |= !request.is_overdue;
        request.reached = request.reached.max(place + 1);
        let is_filled = request.got() >= request.count;
        if is_last && !is_filled {
            (request.reached, request.closes) = (request.list.len(), Some(now + REORDERING));
        }
        self.delivered += 1;
        // Only a listed piece shows the round trip. Any other answer could have left before the request.
        let took = now.since(request.sent).min(ROUND_TRIP_MAX);
        self.round_trip = Some(self.round_trip.map_or(took, |least| least.min(took)));
        Arrival::Listed { is_filled }
    }

    /// Takes its word that the request of `turn` gets nothing more, and says how that has ended.
    pub fn spent(&mut self, turn: u8, is_busy: bool) -> Option<End> {
        let request = self.request.as_mut().filter(|_| turn == self.turn)?;
        if is_busy {
            return Some(End::Busy);
        }
        request.reached = request.list.len();
        Some(End::Served)
    }

    /// Where the open request stands, if there is one. `deaf_at` is when the member last had trouble with its own link.
    pub fn review(&mut self, now: Time, deaf_at: Time) -> Option<Standing> {
        let round_trip = self.round_trip();
        let request = self.request.as_mut()?;
        let age = now.since(request.sent);
        Some(match request.closes {
            Some(at) if at <= now => Standing::Over(End::Served),
            Some(_) => Standing::Expected(0.0),
            None if age > round_trip + request.ttl + LAPSED => {
                Standing::Over(if request.sent <= deaf_at { End::Outage } else { End::Lapsed })
            }
            None if age <= round_trip + OVERDUE => {
                Standing::Expected(f32::from(request.count - request.got()) * self.odds)
            }
            None if std::mem::replace(&mut request.is_overdue, true) => Standing::Expected(0.0),
            None => Standing::Overdue,
        })
    }

    /// Ends the open request, if there is one, and sets the terms of the next by how it went.
    pub fn end(&mut self, now: Time, end: End) -> Option<Box<Request>> {
        let request = self.request.take()?;
        self.ended_at = now;
        if end == End::Outage {
            self.excused_turn = self.turn;
            return Some(request);
        }
        let got = request.got();
        self.latency = (self.latency + now.since(request.sent)) / 2;
        self.odds = (0.6 * self.odds + 0.4 * f32::from(got) / f32::from(request.count)).max(0.1);
        self.works = 0.65 * self.works + 0.35 * request.merit();
        self.delays = if request.was_prompt { 0 } else { self.delays + u8::from(got > 0) };
        self.empties = if got == 0 { self.empties + 1 } else { 0 };
        self.lapses = match end {
            End::Lapsed => self.lapses.saturating_add(1),
            _ if got == 0 && !self.is_live() => self.lapses,
            _ => 0,
        };
        let earned = (2 + self.delivered).min(WINDOW_MAX.into()) as u8;
        self.window = match end {
            End::Served if got > 0 => (2 * got).max(self.window).min(earned),
            End::Lapsed => got.max(1),
            _ => (got + 2).max(self.window - self.window / 3).min(earned),
        };
        self.idle_until = now + self.pause();
        Some(request)
    }

    /// Takes its leases away for a while, because its pieces waste the link.
    pub fn was_late(&mut self, now: Time) {
        (self.lapses, self.window) = (self.lapses.max(4), 1);
        self.idle_until = now + self.pause();
    }

    fn pause(&self) -> Duration {
        if !self.is_live() {
            return RETRY_PAUSE * (1 << self.lapses.max(self.empties.saturating_sub(1)).min(5));
        }
        // Overdue pieces mostly come twice. An honest custodian whose uplink is full saves up meanwhile.
        if !self.is_trusted() && self.delays > 0 {
            return RETRY_PAUSE / 2 * (1 << (self.delays - 1).min(5));
        }
        // An honest custodian lacks the newest pieces now and then, and is soon worth asking again.
        (ms(10) * u32::from(self.empties).pow(2)).min(2 * RETRY_PAUSE)
    }
}
