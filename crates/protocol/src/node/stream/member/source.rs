//! One custodian of one lane, as a member's stream sees it: its request, and what it has earned.
//!
//! Nothing but verified pieces earns anything. A custodian that has delivered none is only *probed*: it
//! is asked for a few pieces, which are not counted on. One that stops delivering goes back to that,
//! after a pause that doubles. So an outage is not for good, and a colluder soon costs little.
//!
//! Invariant: a piece earns credit only if it was listed in the open request, and only once.

use std::time::Duration;

use larkspur_wire::{Time, Validator};

use super::strands::StrandSet;
use crate::node::stream::terms::REQUEST_TURNS;
use crate::tuning::ms;
use crate::tuning::stream::{
    LAPSED, LATE, LIST_MAX, OVERDUE, POLL_GAPS, REORDERING, RETRY_PAUSE, ROUND_TRIP_GUESS,
    ROUND_TRIP_MAX, WINDOW_FIRST,
};

/// A request that is open.
#[derive(Default)]
pub(super) struct Request {
    sent: Time,
    count: u8,
    /// How many pieces the member's rate has been charged for.
    expected: f32,
    ttl: Duration,
    pub list: Vec<u16>,
    /// Whether the custodian was trusted when it was asked.
    pub is_trusted: bool,
    /// A bit for each place in the list whose piece has come.
    came: u128,
    /// When it ends, if its last datagram has come before some of the others.
    closes: Option<Time>,
    /// Whether an honest custodian's last datagram should have come by now.
    is_overdue: bool,
    /// Whether a piece came before it was overdue.
    was_prompt: bool,
}

impl Request {
    pub fn got(&self) -> u8 {
        self.came.count_ones() as u8
    }

    /// The strands that the custodian sends if it has all that are listed.
    pub fn leases(&self) -> impl Iterator<Item = u16> {
        self.list.iter().copied().take(self.count.into())
    }

    /// How many fewer pieces have come than were expected.
    pub fn shortfall(&self) -> f32 {
        (self.expected - f32::from(self.got())).max(0.0)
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
    Over(End),
}

/// What a verified piece was to its sender's requests.
pub(super) enum Arrival {
    /// The open request has asked for it, and perhaps for no more. So much of it is beyond what was expected.
    Listed { is_filled: bool, surplus: f32 },
    /// It is a copy, or has only just missed its request. It earns nothing.
    Stray,
    /// It came long after its request, when another had been asked in its place.
    Late,
    /// It was not asked for.
    Unlisted,
}

pub(super) struct Source {
    pub peer: Validator,
    /// Its [serving crowd](crate::node::stream::terms::serving_crowd).
    pub crowd: usize,
    /// How much of its band's weight it stands for.
    pub weight: f32,
    /// Among a lane's untried sources, the one with the least of this is tried first.
    pub order: u32,
    pub request: Option<Request>,
    /// The strands that it has said that it has.
    pub has: Option<Box<StrandSet>>,
    /// Whether those rebuild the lane.
    pub is_complete: bool,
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
    /// How often it has been asked for its bitmap alone while it was not trusted. That is no failure.
    polls: u8,
    ended_at: Time,
    idle_until: Time,
}

impl Source {
    pub fn new(peer: Validator, crowd: usize, weight: f32, order: u32) -> Self {
        Self {
            peer,
            crowd,
            weight,
            order,
            request: None,
            has: None,
            is_complete: false,
            is_banned: false,
            round_trip: None,
            latency: ROUND_TRIP_GUESS,
            turn: 0,
            excused_turn: 0,
            unanswered: 0,
            delivered: 0,
            odds: 0.4,
            works: 0.8,
            window: 2,
            empties: 0,
            lapses: 0,
            delays: 0,
            polls: 0,
            ended_at: Time::ZERO,
            idle_until: Time::ZERO,
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or(ROUND_TRIP_GUESS)
    }

    /// Whether it has delivered, and still answers. One that has delivered much is forgiven another lapse.
    pub fn is_live(&self) -> bool {
        self.delivered > 0 && !self.is_banned && self.lapses < 2 + u8::from(self.delivered > 16)
    }

    /// Whether it is trusted with leases. A colluder that sits on one keeps those strands from the honest.
    pub fn is_trusted(&self) -> bool {
        self.is_live() && self.works >= 0.55
    }

    /// Whether its bitmap is old enough to be worth a request by itself. A complete one changes little.
    pub fn is_worth_polling(&self, now: Time) -> bool {
        now >= self.ended_at + POLL_GAPS[usize::from(self.is_complete)]
    }

    /// Whether nothing speaks for or against it yet.
    pub fn is_untried(&self) -> bool {
        self.ended_at == Time::ZERO
    }

    /// Whether it may be given a request now.
    pub fn is_free(&self, now: Time) -> bool {
        let is_idle = self.request.is_none() && self.idle_until <= now;
        is_idle && !self.is_banned && self.turn < *REQUEST_TURNS.end()
    }

    /// How many pieces it may be asked for at once, if it owes a member so many in all, and its requests have this `scale`.
    pub fn room(&self, owed: usize, scale: f32) -> usize {
        let window = match (self.is_untried(), self.is_trusted()) {
            (true, _) => scale * WINDOW_FIRST,
            (false, true) => f32::from(self.window) + (scale - 1.0) * WINDOW_FIRST,
            (false, false) => self.window.into(),
        };
        owed.saturating_sub(self.delivered.into()).min(window as usize).min(LIST_MAX)
    }

    /// About the time that a piece takes by way of it, with a pause after each attempt that fails.
    pub fn cost(&self) -> u32 {
        ((self.latency + RETRY_PAUSE / 2).as_millis() as f32 / (self.odds * self.odds)) as u32
    }

    /// What it is worth to its lane, where 1 is a custodian that works and is at the usual distance.
    /// Until its first probe has ended it is taken to work by the chance `untried`.
    pub fn worth(&self, untried: f32) -> f32 {
        let nearness = 0.55 / (self.round_trip().as_secs_f32() + 0.4);
        match self.is_live() {
            true => (1.25 * self.works).min(1.0) * nearness,
            false if self.is_untried() => untried,
            false => 0.0,
        }
    }

    /// Opens a request. Gives its turn, and how many pieces are expected of it.
    pub fn ask(&mut self, now: Time, count: u8, ttl: Duration, list: Vec<u16>) -> (u8, f32) {
        debug_assert!(self.request.is_none() && list.len() <= u128::BITS as usize);
        let (is_trusted, pieces) = (self.is_trusted(), list.len().min(count.into()) as u16);
        let expected = f32::from(pieces) * self.odds;
        let request =
            Request { sent: now, count, expected, ttl, list, is_trusted, ..Request::default() };
        self.request = Some(request);
        self.turn += 1;
        self.unanswered += pieces;
        (self.turn, expected)
    }

    /// Starts the open request's time anew, because it is only now leaving.
    pub fn sent(&mut self, now: Time) {
        self.request.iter_mut().for_each(|request| request.sent = now);
    }

    /// Counts a piece that has come from it, and says whether it has been asked for so many. One that `is_copy`
    /// of a piece at hand is not counted.
    pub fn admits_piece(&mut self, is_copy: bool) -> bool {
        let is_admitted = !self.is_banned && (is_copy || self.unanswered > 0);
        self.unanswered -= u16::from(is_admitted && !is_copy);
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
        let is_filled = request.got() >= request.count;
        if is_last && !is_filled {
            request.closes = Some(now + REORDERING);
        }
        self.delivered += 1;
        // Only a listed piece shows the round trip. Any other answer could have left before the request.
        let took = now.since(request.sent).min(ROUND_TRIP_MAX);
        self.round_trip = Some(self.round_trip.map_or(took, |least| least.min(took)));
        Arrival::Listed {
            is_filled,
            surplus: (f32::from(request.got()) - request.expected).clamp(0.0, 1.0),
        }
    }

    /// Takes its word that the request of `turn` gets nothing more, and says how that has ended.
    pub fn spent(&self, turn: u8, is_busy: bool) -> Option<End> {
        let end = if is_busy { End::Busy } else { End::Served };
        (self.request.is_some() && turn == self.turn).then_some(end)
    }

    /// Where the open request stands, if there is one. `deaf_at` is when the member last had trouble with its own link.
    pub fn review(&mut self, now: Time, deaf_at: Time) -> Option<Standing> {
        let round_trip = self.round_trip();
        let request = self.request.as_mut()?;
        let age = now.since(request.sent);
        let is_excused = request.sent <= deaf_at;
        request.is_overdue = !is_excused && age > round_trip + request.ttl + OVERDUE;
        Some(match request.closes {
            Some(at) if at <= now => Standing::Over(End::Served),
            None if age > round_trip + request.ttl + LAPSED => {
                Standing::Over(if is_excused { End::Outage } else { End::Lapsed })
            }
            None if age <= round_trip + request.ttl => {
                let left = request.leases().count().saturating_sub(request.got().into());
                Standing::Expected(left as f32 * self.odds)
            }
            _ => Standing::Expected(0.0),
        })
    }

    /// Ends the open request, if there is one, and sets the terms of the next by how it went.
    pub fn end(&mut self, now: Time, end: End) -> Option<Request> {
        let request = self.request.take()?;
        // Decoys make the first guess miss, which is not the custodian's fault.
        if self.turn == 1
            && self.has.is_some()
            && end == End::Served
            && request.got() == 0
            && !request.is_overdue
        {
            return Some(request);
        }
        self.ended_at = now;
        if end == End::Outage {
            self.excused_turn = self.turn;
            return Some(request);
        }
        if request.list.is_empty() && request.is_trusted && end != End::Lapsed {
            // It was only for a bitmap.
            return Some(request);
        }
        if request.list.is_empty() && end == End::Served {
            self.polls = self.polls.saturating_add(1);
            self.idle_until = now + POLL_GAPS[0] * (1 << self.polls.min(6)) / 2;
            return Some(request);
        }
        let got = request.got();
        self.latency = (self.latency + now.since(request.sent)) / 2;
        self.odds = (0.6 * self.odds + 0.4 * f32::from(got) / f32::from(request.count)).max(0.1);
        self.works = 0.65 * self.works + 0.35 * request.merit();
        // An honest uplink is taken up by distributing for a second, and then is as good as before.
        if request.was_prompt && self.delays == 0 {
            self.works = self.works.max(0.6);
        }
        self.delays = match request.was_prompt {
            true => self.delays.saturating_sub(1),
            false => self.delays + u8::from(got > 0),
        };
        self.empties = if got == 0 { self.empties + 1 } else { 0 };
        self.lapses = match end {
            End::Lapsed => self.lapses.saturating_add(1),
            _ if got == 0 && !self.is_live() => self.lapses,
            _ => 0,
        };
        let earned = (3 + self.delivered).min(LIST_MAX as u16) as u8;
        self.window = match end {
            End::Served if got == request.count => (2 * got).max(self.window).min(earned),
            // It has been asked only for what it has, so one piece must not keep it a whole window of leases.
            End::Served if got > 0 => (2 * got).min(earned),
            End::Lapsed => got.max(1),
            _ => (got + 1).max(self.window / 2).min(earned),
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
            let failures = u32::from(self.lapses.max(self.empties));
            // Nearly all that have failed twice, and never delivered, collude or are down.
            return match self.delivered {
                0 => RETRY_PAUSE * 4_u32.pow(failures.min(4)) / 4,
                _ => RETRY_PAUSE * 2_u32.pow(failures.min(6)) / 2,
            };
        }
        // Overdue pieces mostly come twice. An honest custodian whose uplink is full saves up meanwhile.
        if !self.is_trusted() && self.delays > 0 {
            return RETRY_PAUSE / 2 * (1 << (self.delays - 1).min(5));
        }
        // An honest custodian's uplink is full now and then, and it is soon worth asking again.
        // Its bitmap may be just behind its last piece.
        (ms(10) * u32::from(self.empties).pow(2)).clamp(REORDERING / 2, 2 * RETRY_PAUSE)
    }
}
