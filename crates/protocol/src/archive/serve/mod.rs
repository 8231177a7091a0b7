//! Serving pages and cells: who gets the uplink that the live slot leaves, and who gets the disk.
//!
//! Addresses and ports cost nothing, so nothing here is shared out by who asks, and nobody holds a
//! place. A request pays in bytes for every datagram that it asks for
//! ([`Message::datagrams_paid`]), and when there are too many, a [`Lottery`] decides which are
//! served. An asker's share is then its share of the bytes that reach the node, which a flood can
//! shrink only as far as the downlink lets it. A loser is told that the node is busy, and asks
//! again. This is the "speak-up" defence of Walfish and others (SIGCOMM 2006).
//!
//! Two kinds of request go ahead of that lottery, and the chain bounds both: the cells that a
//! peer's own row needs ([`Quotas`]), and a member's download of the blob ([`MemberQueue`]).
//!
//! Invariant: the chance that a request is served does not depend on any earlier request from the
//! same address, and nothing that an asker has done keeps its request ahead of a later one.

mod cache;
mod lottery;
mod members;
mod quota;
mod request;

use std::collections::VecDeque;

use larkspur_grid::Axis;
use larkspur_wire::{Declined, Message, Time, Validator};

pub(super) use self::cache::BandCache;
use self::lottery::{Lottery, Ticket};
use self::members::MemberQueue;
pub use self::members::pairs_owed_to_member;
use self::quota::Quotas;
pub use self::quota::is_assigned_server;
pub(super) use self::request::Request;
use super::inventory::{AXES, Entry, Inventory};
use crate::endpoint::{Env, Pacer, Party};
use crate::machine::Dropped;
use crate::tuning::serve::{
    CONFIRMING_SHARE, DECLINES_MAX, DECLINES_SHARE, LOAD_GAP, OPEN_SHARE, WAITING_MAX,
};

/// A share of the uplink.
#[derive(Debug)]
struct Budget {
    share: f64,
    /// Made at first use, when the link's rate is known.
    pacer: Option<Pacer>,
}

impl Budget {
    fn new(share: f64) -> Self {
        Self { share, pacer: None }
    }

    fn pacer(&mut self, env: &Env) -> &mut Pacer {
        let bits_per_s = self.share * env.link().up_bits_per_s as f64;
        self.pacer.get_or_insert_with(|| Pacer::new(bits_per_s as u64))
    }
}

/// A lottery for a share of the uplink. Each winner is answered in full before the next draw.
#[derive(Debug)]
struct Class {
    waiting: Lottery,
    winners: VecDeque<Ticket>,
    budget: Budget,
    /// When to go on, if the budget has run out.
    resume_at: Option<Time>,
}

impl Class {
    fn new(waiting_max: usize, share: f64) -> Self {
        let (waiting, budget) = (Lottery::new(waiting_max), Budget::new(share));
        Self { waiting, winners: VecDeque::new(), budget, resume_at: None }
    }

    fn next_answer(&mut self, env: &mut Env, cache: &mut BandCache) -> Option<(Party, Message)> {
        while self.resume_at.is_none() && !(self.winners.is_empty() && self.waiting.is_empty()) {
            if !self.budget.pacer(env).is_ready(env.now()) {
                self.resume_at = Some(self.budget.pacer(env).wake_at());
                break;
            }
            let mut ticket = self.winners.pop_front().or_else(|| self.waiting.draw(env, |_| 1))?;
            if let Some(answer) = ticket.request.next_answer(env, cache) {
                let bytes = env.network().side.proven_cells_bytes(2);
                self.budget.pacer(env).sent(env.now(), bytes);
                let party = ticket.party;
                if !ticket.request.is_answered() {
                    self.winners.push_front(ticket);
                }
                return Some((party, answer));
            }
        }
        None
    }
}

/// Decides which requests for pages and cells are answered, and in what order.
#[derive(Debug)]
pub(super) struct Scheduler {
    /// Requests that are within a quota, and so sure of an answer.
    granted: VecDeque<Ticket>,
    quotas: Quotas,
    members: MemberQueue,
    confirming_budget: Budget,
    /// When to go on serving members, if that budget has run out.
    confirming_at: Option<Time>,
    /// Every other request, from validators and readers alike.
    open: Class,
    /// Requests for bands that are not in memory. They have a lottery of their own, for the disk.
    uncached: Lottery,
    /// The request whose band is being loaded, and since when.
    loading: Option<(Ticket, Time)>,
    /// When the last load ended, and when the next may begin.
    disk_rest: std::ops::Range<Time>,
    load_at: Option<Time>,
    declines: VecDeque<(Party, Message)>,
    decline_budget: Budget,
}

impl Scheduler {
    pub fn new() -> Self {
        Self {
            members: MemberQueue::default(),
            confirming_budget: Budget::new(CONFIRMING_SHARE),
            confirming_at: None,
            granted: VecDeque::new(),
            quotas: Quotas::default(),
            open: Class::new(WAITING_MAX, OPEN_SHARE),
            uncached: Lottery::new(WAITING_MAX),
            loading: None,
            disk_rest: Default::default(),
            load_at: None,
            declines: VecDeque::new(),
            decline_budget: Budget::new(DECLINES_SHARE),
        }
    }

    /// Whether what `request` is for is in memory, or in one of the node's bands on disk.
    pub fn can_answer(
        env: &Env,
        (inventory, cache): (&Inventory, &mut BandCache),
        request: &Request,
    ) -> bool {
        let entry = inventory.entries.get(&request.slot);
        entry
            .is_some_and(|it| is_cached(env, cache, request) || axis_on_disk(it, request).is_some())
    }

    /// Takes a request that it [can answer](Self::can_answer). An error names this or another
    /// request that will not be answered.
    pub fn take(
        &mut self,
        env: &mut Env,
        (inventory, cache): (&Inventory, &mut BandCache),
        party: Party,
        request: Request,
    ) -> Result<(), Dropped> {
        let (slot, is_cached) = (request.slot, is_cached(env, cache, &request));
        let entry = inventory.entries.get(&slot).ok_or(Dropped::Misdirected)?;
        let is_current = inventory.current(env.now()).is_some_and(|it| it.info.slot == slot);
        let to_load = axis_on_disk(entry, &request).filter(|_| !is_cached);
        let ticket = Ticket { party, request, to_load, since: env.now() };
        let loser = match party {
            _ if !is_cached => self.uncached.enter(env, ticket),
            Party::Peer(peer)
                if is_current && self.quotas.claim(env, entry, peer, &ticket.request) =>
            {
                self.granted.push_back(ticket);
                None
            }
            Party::Peer(peer)
                if is_current && self.members.claim(env, (entry, cache), peer, &ticket.request) =>
            {
                None
            }
            _ => self.open.waiting.enter(env, ticket),
        };
        loser.map_or(Ok(()), |loser| Err(self.turn_away(env, &loser)))
    }

    /// Draws the next band to load, unless the disk is resting. [`Self::loaded`] must follow.
    pub fn next_load(&mut self, env: &mut Env) -> Option<(u64, Axis)> {
        debug_assert!(self.loading.is_none(), "one load at a time");
        if self.uncached.is_empty() {
            return None;
        }
        // Loads take turns with the other winners, so they cannot use up the whole budget.
        let is_turn = self.open.winners.iter().all(|winner| winner.to_load.is_none());
        if self.disk_rest.contains(&env.now()) || !is_turn {
            self.load_at = Some(if is_turn { self.disk_rest.end } else { env.now() + LOAD_GAP });
            return None;
        }
        // A load costs the same whatever was asked for, so the odds follow what was paid.
        let winner = self.uncached.draw(env, Request::datagrams_left)?;
        self.loading.insert((winner, env.now())).0.band_to_load()
    }

    /// Whether any request waits for this band to be loaded.
    pub fn waits_for(&self, slot: u64, axis: Axis) -> bool {
        let mut tickets = self.loading.iter().map(|it| &it.0).chain(self.uncached.tickets());
        tickets.any(|ticket| ticket.band_to_load() == Some((slot, axis)))
    }

    /// Moves on the requests that waited for a band. If it did not come, they end unanswered.
    pub fn loaded(&mut self, env: &mut Env, slot: u64, axis: Axis) {
        let waited = |ticket: &Ticket| ticket.band_to_load() == Some((slot, axis));
        if let Some((winner, since)) = self.loading.take_if(|(ticket, _)| waited(ticket)) {
            // The disk rests for as long as it worked, so askers get at most half of its time.
            self.disk_rest = env.now()..env.now() + LOAD_GAP.max(env.now().since(since));
            self.open.winners.push_back(winner);
        }
        for ticket in self.uncached.withdraw(waited) {
            let ticket = Ticket { since: env.now(), to_load: None, ..ticket };
            if let Some(loser) = self.open.waiting.enter(env, ticket) {
                let cause = self.turn_away(env, &loser);
                env.counters.count(cause);
            }
        }
    }

    /// The next datagram: declines, which are tiny, and then answers in their order of urgency.
    /// Before a slot's deadline members get only their share here, even of an idle uplink, or
    /// colluding ones could keep every node's host busy just when verdicts are due.
    pub fn next_answer(
        &mut self,
        env: &mut Env,
        (inventory, cache): (&Inventory, &mut BandCache),
    ) -> Option<(Party, Message)> {
        let is_racing =
            inventory.current(env.now()).is_some_and(|it| env.now() < it.info.deadline());
        let for_member = if is_racing { Self::next_for_confirming } else { Self::next_for_member };
        (self.declines.pop_front())
            .or_else(|| self.next_granted(env, cache))
            .or_else(|| for_member(self, env, cache).map(|(to, it)| (Party::Peer(to), it)))
            .or_else(|| self.open.next_answer(env, cache))
    }

    /// The next datagram that is owed to a member who fetches the whole blob.
    pub fn next_for_member(
        &mut self,
        env: &mut Env,
        cache: &mut BandCache,
    ) -> Option<(Validator, Message)> {
        self.members.next_answer(env, cache)
    }

    /// The same, as far as [`CONFIRMING_SHARE`] of the uplink goes.
    pub fn next_for_confirming(
        &mut self,
        env: &mut Env,
        cache: &mut BandCache,
    ) -> Option<(Validator, Message)> {
        let pacer = self.confirming_budget.pacer(env);
        if !pacer.is_ready(env.now()) {
            self.confirming_at = Some(pacer.wake_at());
            return None;
        }
        let answer = self.members.next_answer(env, cache)?;
        pacer.sent(env.now(), env.network().side.proven_cells_bytes(2));
        Some(answer)
    }

    pub fn wake_at(&self) -> Option<Time> {
        Time::earliest([self.open.resume_at, self.confirming_at, self.load_at])
    }

    /// Clears every timer. Whatever still has to wait sets its own anew.
    pub fn resume(&mut self) {
        (self.open.resume_at, self.confirming_at, self.load_at) = (None, None, None);
    }

    fn next_granted(&mut self, env: &mut Env, cache: &mut BandCache) -> Option<(Party, Message)> {
        loop {
            let ticket = self.granted.front_mut()?;
            match ticket.request.next_answer(env, cache) {
                Some(answer) => return Some((ticket.party, answer)),
                None => self.granted.pop_front(),
            };
        }
    }

    fn turn_away(&mut self, env: &Env, loser: &Ticket) -> Dropped {
        self.decline(env, loser.party, loser.request.slot, Declined::Busy);
        Dropped::QueueFull
    }

    /// Tells `party` that a request will not be answered, if the budget for that has room.
    pub fn decline(&mut self, env: &Env, party: Party, slot: u64, reason: Declined) {
        let pacer = self.decline_budget.pacer(env);
        if pacer.is_ready(env.now()) && self.declines.len() < DECLINES_MAX {
            pacer.sent(env.now(), Declined::DATAGRAM_BYTES);
            self.declines.push_back((party, Message::Decline { slot, reason }));
        }
    }
}

fn is_cached(env: &Env, cache: &mut BandCache, request: &Request) -> bool {
    match request.source() {
        Some(line) => cache.line(env.now(), request.slot, line).is_some(),
        None => cache.any(request.slot).is_some(),
    }
}

/// Which of the slot's two files may have what `request` is for.
fn axis_on_disk(entry: &Entry, request: &Request) -> Option<Axis> {
    match request.source() {
        Some(line) => Some(line.axis()).filter(|&axis| {
            let holding = entry.holding(axis);
            holding.band.contains(line) && (holding.is_unchecked || holding.has(line))
        }),
        // Whoever wants the manifest is likely to want columns next.
        None => AXES.into_iter().rfind(|&axis| entry.holding(axis).may_have_any()),
    }
}
