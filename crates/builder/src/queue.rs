//! The builder's queue: bounded, and fair in bytes among gateways and among each one's clients.
//!
//! Each blob is shared out anew, since the next may have another builder. A payload's turn is the
//! bytes that its client, and then its gateway, has before it in this blob. *Modest* clients, with
//! under a quarter of a blob waiting, go first with up to half of it, whichever gateway they use.
//!
//! A payload is never split, so each blob starts with a long one, which would find no gap later.
//! A *large* one, of over half a blob, that leaves no room for the small ones must also wait until:
//!
//! - Its sender's last large one is as many slots ago as its fair share of a blob takes to add up to one.
//! - The blob before has had none that would, unless that was smaller and has used up half of this one's turn.
//!
//! Gateways with large payloads take turns by the clock, so nobody's word can take another's turn.
//!
//! An offer *names* its slot, by that slot's start, and holds for it and the next. So however late
//! it arrives, no blob takes it that its gateway is not watching, and none takes it twice.
//!
//! Invariants: a digest is queued once in each namespace, and at most `BLOBS_MAX` blobs' worth is waiting.

mod lines;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::hash::Hash;
use std::time::{Duration, Instant};

use larkspur_grid::Side;
use larkspur_http::Party;
use larkspur_rollup::bundle::{ENTRIES_MAX, ENTRY_BYTES, HEAD_BYTES, Payload, charged_bytes};
use larkspur_rollup::namespace::PutId;
use larkspur_wire::{Time, Timing};

use self::lines::{Lines, Link};
use super::offer::{Offer, Refusal, Sender, offer_stands};

/// How many full blobs may wait.
const BLOBS_MAX: usize = 5;
/// How many blobs may come before a new payload. Later arrivals pass it, so behind more it would
/// wait longer than a gateway's clients do by default.
const BLOBS_AHEAD_MAX: usize = 2;
/// The most slots that a sender waits between two large payloads, however small its share is.
const LARGE_EVERY_MAX: u32 = 16;
/// The fewest and the most of its last blobs by which a builder judges what the chain leaves of them.
const OWN_PAYLOADS_SEEN: (usize, usize) = (3, 64);
/// How long before its start a slot can be announced, and so be named by an offer.
const NOTICE_MAX: Duration = Duration::from_secs(60);

#[derive(Debug)]
struct Waiting {
    payload: Payload,
    /// What it counts as, in bytes.
    cost: usize,
    serial: u64,
    /// Its latest offer, but for the sender, who is the first.
    offer: Offer,
    offered: Instant,
    /// On what terms each gateway offers it. None can change another's.
    links: BTreeMap<Party, Link>,
}

impl Waiting {
    /// What it takes of a blob.
    fn bytes(&self) -> usize {
        self.payload.packed_bytes()
    }
}

/// What each client of each gateway has waiting.
struct Backlogs(BTreeMap<Party, BTreeMap<u64, usize>>);

impl Backlogs {
    fn of<'a>(payloads: impl IntoIterator<Item = &'a Waiting>) -> Self {
        let mut all = BTreeMap::<_, BTreeMap<_, _>>::new();
        for Waiting { offer: Offer { sender, .. }, cost, .. } in payloads {
            *all.entry(sender.gateway).or_default().entry(sender.client).or_default() += cost;
        }
        Self(all)
    }

    /// What the gateway of `sender` has waiting, and what that client has.
    fn own(&self, sender: Sender) -> (usize, usize) {
        let Some(clients) = self.0.get(&sender.gateway) else { return (0, 0) };
        (clients.values().sum(), clients.get(&sender.client).copied().unwrap_or(0))
    }

    /// What each other gateway has waiting, and each other client of the gateway of `sender`.
    fn rivals(&self, sender: Sender) -> [Vec<usize>; 2] {
        let gateways = self.0.iter().filter(|(key, _)| **key != sender.gateway);
        let clients = self.0.get(&sender.gateway).into_iter().flatten();
        let clients = clients.filter(|(key, _)| **key != sender.client).map(|(_, bytes)| *bytes);
        [gateways.map(|(_, clients)| clients.values().sum()).collect(), clients.collect()]
    }
}

/// The payloads that wait for a blob.
#[derive(Debug)]
pub struct Queue {
    side: Side,
    timing: Timing,
    /// The most bytes that each of the next blobs may have.
    next_blobs: [usize; BLOBS_AHEAD_MAX],
    waiting: HashMap<PutId, Waiting>,
    serials: u64,
    /// The start of the last slot that this builder has made a blob for.
    last_start: Option<Time>,
    /// What the chain's own payload has taken of each of its last blobs.
    own_bytes: VecDeque<usize>,
    /// The start of the slot after the last that is known, and the longest payload of that last one.
    follows: Option<(Time, usize)>,
    /// The recent slots that this builder has begun with a long payload, with whose and how long it was.
    leads: Vec<(Time, Sender, usize)>,
    /// The payloads of the last few blobs, each with its slot's start and its sender.
    taken: HashMap<PutId, (Time, Sender)>,
}

impl Queue {
    /// An empty queue for blobs of a grid with this `side`, on a chain with this `timing`.
    pub fn new(side: Side, timing: Timing) -> Self {
        let (waiting, serials, follows, leads, taken) = Default::default();
        let next_blobs = [side.capacity_bytes(); BLOBS_AHEAD_MAX];
        Self {
            side,
            timing,
            next_blobs,
            waiting,
            serials,
            last_start: None,
            own_bytes: VecDeque::new(),
            follows,
            leads,
            taken,
        }
    }

    /// Limits the next `blobs` blobs to `bytes` each, until this is called again.
    pub fn keep_small(&mut self, blobs: usize, bytes: usize) {
        let full = self.side.capacity_bytes();
        let small = bytes.clamp(HEAD_BYTES, full);
        self.next_blobs = std::array::from_fn(|blob| if blob < blobs { small } else { full });
    }

    /// The most bytes that the next blob may have.
    pub fn blob_bytes_max(&self) -> usize {
        self.next_blobs[0]
    }

    /// The bytes that are waiting.
    pub fn bytes(&self) -> usize {
        self.waiting.values().map(|waiting| waiting.payload.bytes.len()).sum()
    }

    /// Says that the slot which begins at `start` follows a blob whose longest payload had `bytes`.
    pub fn follow(&mut self, start: Time, bytes: usize) {
        self.follows = Some((start, bytes));
    }

    /// Takes an `offer` of `id`. Without an `upload`, it can only renew an earlier one.
    pub fn offer(
        &mut self,
        id: impl Into<PutId>,
        upload: Option<Payload>,
        offer: Offer,
        now: Instant,
    ) -> Result<(), Refusal> {
        let id = id.into();
        if offer.start.zip(self.taken.get(&id)).is_some_and(|(start, taken)| start <= taken.0) {
            return Ok(());
        }
        let link = Link::new(id, &offer);
        if let Some(waiting) = self.waiting.get_mut(&id) {
            (waiting.offered, waiting.offer.start) = (now, waiting.offer.start.max(offer.start));
            if waiting.offer.sender.gateway == offer.sender.gateway {
                waiting.offer.standing = offer.standing;
            }
            waiting.links.entry(offer.sender.gateway).or_insert(link).renew(link);
            return Ok(());
        }
        let payload = upload.ok_or(Refusal::Unknown)?;
        if self.next_blobs.iter().all(|room| HEAD_BYTES + payload.packed_bytes() > *room) {
            return Err(Refusal::TooLarge);
        }
        self.drop_lapsed(now);
        let (cost, room) =
            (charged_bytes(self.side, payload.bytes.len()), self.next_blobs.iter().sum());
        let mut total = self.waiting.values().map(|waiting| waiting.cost).sum::<usize>();
        if total > room && self.bytes_before(&offer) > room {
            cov_mark::hit!(offer_is_hopeless);
            return Err(Refusal::Full);
        }
        self.serials += 1;
        let (serial, links) = (self.serials, BTreeMap::from([(offer.sender.gateway, link)]));
        self.waiting.insert(id, Waiting { payload, cost, serial, offer, offered: now, links });
        total += cost;
        while total > BLOBS_MAX * self.side.capacity_bytes() {
            cov_mark::hit!(offers_outgrow_the_queue);
            total -= self.evict().cost;
        }
        self.waiting.contains_key(&id).then_some(()).ok_or(Refusal::Full)
    }

    /// Drops the payloads whose offers have not been renewed. One for a slot that is yet to come stays longer.
    fn drop_lapsed(&mut self, now: Instant) {
        self.waiting.retain(|_, Waiting { offer, offered, .. }| {
            let notice = if offer.start > self.last_start { NOTICE_MAX } else { Duration::ZERO };
            now < *offered + notice + offer_stands(self.timing)
        });
    }

    /// Takes out the busiest sender's payload that is farthest back in line, or else its newest.
    fn evict(&mut self) -> Waiting {
        let backlogs = Backlogs::of(self.waiting.values());
        let last = self.waiting.values().max_by_key(|Waiting { offer, serial, .. }| {
            (backlogs.own(offer.sender), offer.standing.ticket, *serial)
        });
        let id = last.expect("the queue is full").payload.id();
        self.waiting.remove(&id).expect("it is waiting")
    }

    /// Takes the payloads of the slot that begins at `start`, in order of arrival, but none before one that it follows.
    pub fn take(&mut self, start: Time, now: Instant) -> Vec<Payload> {
        self.note_own_bytes(0);
        self.take_entries(start, now, ENTRIES_MAX)
    }

    /// The same for a blob that begins with the chain's `own` payload. The others share what it leaves.
    pub fn take_behind(&mut self, own: Payload, start: Time, now: Instant) -> Vec<Payload> {
        self.note_own_bytes(own.packed_bytes());
        let whole = self.next_blobs[0];
        self.next_blobs[0] = whole.saturating_sub(own.packed_bytes()).max(HEAD_BYTES);
        let others = self.take_entries(start, now, ENTRIES_MAX - 1);
        self.next_blobs[0] = whole;
        [own].into_iter().chain(others).collect()
    }

    fn note_own_bytes(&mut self, bytes: usize) {
        self.own_bytes.push_front(bytes);
        self.own_bytes.truncate(OWN_PAYLOADS_SEEN.1);
    }

    /// Whether the waiting payload `id` is large, and no recent blob had room for it beside the chain's own.
    pub fn never_fits(&self, id: PutId) -> bool {
        let Some(Waiting { payload, .. }) = self.waiting.get(&id) else { return false };
        let (bytes, room) = (payload.packed_bytes(), self.side.capacity_bytes() - HEAD_BYTES);
        bytes > room / 2
            && self.own_bytes.len() >= OWN_PAYLOADS_SEEN.0
            && self.own_bytes.iter().all(|own| own + bytes > room)
    }

    fn take_entries(&mut self, start: Time, now: Instant, entries_max: usize) -> Vec<Payload> {
        self.drop_lapsed(now);
        self.taken.retain(|_, (taken, _)| start.since(*taken) < offer_stands(self.timing));
        self.leads.retain(|(led, ..)| start.since(*led) < self.timing.slot() * LARGE_EVERY_MAX);
        let room = self.blob_bytes_max() - HEAD_BYTES;
        self.last_start = Some(start);
        let lines = Lines::new(self.fitting(), start, self.timing);
        let rank = |waiting: &Waiting| lines.rank(waiting.payload.id());
        let (mut large, mut small): (Vec<_>, Vec<_>) = self
            .fitting()
            .filter(|waiting| rank(waiting).is_some())
            .partition(|waiting| waiting.bytes() > room / 2);
        // Only the first of a line can lead a blob.
        large.retain(|waiting| lines.is_first(waiting));
        let long = small
            .iter()
            .copied()
            .filter(|waiting| waiting.bytes() > room / 8 && lines.is_first(waiting));
        let lead = self.large_lead(start, &large, &small).or_else(|| {
            long.min_by_key(|waiting| {
                (
                    self.last_lead(0, |sender| sender == waiting.offer.sender),
                    Reverse(waiting.cost),
                    waiting.serial,
                )
            })
        });

        let backlogs = Backlogs::of(small.iter().copied());
        let is_modest = |waiting: &Waiting| backlogs.own(waiting.offer.sender).1 < room / 4;
        let served = HashSet::<_>::from_iter(self.taken.values().map(|(_, sender)| *sender));
        // Each sort is stable, so the one before breaks its ties. A busy client's payloads all become urgent, so that counts for nothing.
        small.retain(|waiting| lead.is_none_or(|lead| lead.serial != waiting.serial));
        small.sort_by_key(|waiting| (served.contains(&waiting.offer.sender), rank(waiting)));
        let mut turns = by_bytes_before(lead.into_iter().chain(small), |sender| sender);
        turns.sort_by_key(|waiting| !(waiting.offer.standing.is_urgent && is_modest(waiting)));
        let turns = by_bytes_before(turns, |sender| sender.gateway);
        let (mut lane, mut left, mut chosen) = (room / 2, room, BTreeMap::new());
        let modest = turns
            .iter()
            .filter(|waiting| is_modest(waiting) && take_from(&mut lane, waiting.bytes()));
        let (mut markers, mut in_order) = (HashSet::new(), HashSet::new());
        for waiting in lead.iter().chain(modest).chain(&turns) {
            let marker = waiting.payload.namespace.filter(|namespace| !markers.contains(namespace));
            if chosen.len() + markers.len() + usize::from(marker.is_some()) < entries_max
                && !chosen.contains_key(&rank(waiting))
                && lines.may_follow(waiting, |rank| chosen.contains_key(&rank), &mut in_order)
                && take_from(&mut left, waiting.bytes())
            {
                chosen.insert(rank(waiting), waiting.payload.id());
                markers.extend(marker);
            }
        }

        self.leads.extend(lead.map(|lead| (start, lead.offer.sender, lead.bytes())));
        let chosen = Vec::from_iter(chosen.values().filter_map(|id| self.waiting.remove(id)));
        self.taken
            .extend(chosen.iter().map(|taken| (taken.payload.id(), (start, taken.offer.sender))));
        self.follow(
            start + self.timing.slot(),
            chosen.iter().map(|taken| taken.payload.bytes.len()).max().unwrap_or(0),
        );
        chosen.into_iter().map(|taken| taken.payload).collect()
    }

    /// The one of the `large` payloads that goes into the slot at `start`, where the `small` ones wait too.
    fn large_lead<'a>(
        &self,
        start: Time,
        large: &[&'a Waiting],
        small: &[&Waiting],
    ) -> Option<&'a Waiting> {
        let (room, slot) =
            (self.blob_bytes_max() - HEAD_BYTES, start.0 / self.timing.slot().as_micros() as u64);
        let (backlogs, small_bytes) = (
            Backlogs::of(small.iter().copied()),
            small.iter().map(|waiting| waiting.bytes()).sum::<usize>(),
        );
        let crowds = |bytes: usize| bytes > room / 2 && bytes + small_bytes > room;
        let before = self
            .follows
            .filter(|(next, _)| start.since(*next) < self.timing.slot() / 2)
            .map(|(_, bytes)| ENTRY_BYTES + bytes);
        let last_large = |Waiting { offer, .. }: &Waiting| {
            offer.standing.last_large.max(self.last_lead(room / 2, |sender| sender == offer.sender))
        };
        let has_earned = |last: Time, share: usize| {
            let slots = (room / share.max(1)).min(LARGE_EVERY_MAX as usize) as u32;
            last == Time(0)
                || start.since(last) + self.timing.slot() / 2 >= self.timing.slot() * slots
        };
        let may_crowd = |waiting: &Waiting| {
            let [gateways, clients] = backlogs.rivals(waiting.offer.sender);
            let (gateway, share) = (waiting.offer.sender.gateway, fair_share(room, gateways));
            // Where decisions come late, the blob before is not known, and a put has a try in every second
            // slot. So large payloads get two slots in four, and each put has a try of either kind.
            before.map_or(slot % 4 < 2, |bytes| {
                !crowds(bytes) || slot % 2 == 1 && bytes < waiting.bytes()
            }) && has_earned(self.last_lead(room / 2, |sender| sender.gateway == gateway), share)
                && has_earned(last_large(waiting), fair_share(share, clients))
        };
        let gateways =
            BTreeSet::from_iter(large.iter().map(|waiting| waiting.offer.sender.gateway));
        let turn = slot / if before.is_some() { 2 } else { 4 };
        let in_turn = *gateways.iter().nth(turn as usize % gateways.len().max(1))?;
        let eligible =
            large.iter().copied().filter(|waiting| !crowds(waiting.bytes()) || may_crowd(waiting));
        eligible.min_by_key(|waiting| {
            (
                waiting.offer.sender.gateway != in_turn,
                last_large(waiting),
                Reverse(waiting.cost),
                waiting.serial,
            )
        })
    }

    /// The payloads that the next blob could take. While blobs are kept small, the others hold up nobody.
    fn fitting(&self) -> impl Iterator<Item = &Waiting> {
        self.waiting
            .values()
            .filter(|waiting| HEAD_BYTES + waiting.bytes() <= self.blob_bytes_max())
    }

    /// The start of the last slot that a payload of over `bytes` has led, whose sender `is_meant`.
    fn last_lead(&self, bytes: usize, is_meant: impl Fn(Sender) -> bool) -> Time {
        let last =
            self.leads.iter().rfind(|(_, sender, length)| *length > bytes && is_meant(*sender));
        last.map_or(Time(0), |(start, ..)| *start)
    }

    /// What comes before the payload of a new `offer`: its sender's backlog, but for what has a later
    /// ticket, and as much again from each rival.
    fn bytes_before(&self, Offer { sender, standing, .. }: &Offer) -> usize {
        let (backlogs, modest) = (Backlogs::of(self.fitting()), self.blob_bytes_max() / 4);
        let with = |own: usize, rivals: Vec<usize>| {
            own + rivals.iter().map(|bytes| own.min(*bytes)).sum::<usize>()
        };
        let [gateways, clients] = backlogs.rivals(*sender);
        let is_earlier = |Waiting { offer, .. }: &&Waiting| {
            offer.sender == *sender
                && (standing.ticket.is_none() || offer.standing.ticket < standing.ticket)
        };
        let own: usize = self.fitting().filter(is_earlier).map(|waiting| waiting.cost).sum();
        let lane = backlogs.0.values().flat_map(BTreeMap::values).filter(|bytes| **bytes < modest);
        let by_lane = if own < modest {
            2 * lane.map(|bytes| own.min(*bytes)).sum::<usize>()
        } else {
            usize::MAX
        };
        with(with(own, clients), gateways).min(by_lane)
    }
}

/// Takes `bytes` from `room`, if it has them.
fn take_from(room: &mut usize, bytes: usize) -> bool {
    room.checked_sub(bytes).map(|left| *room = left).is_some()
}

/// Sorts `payloads` by the bytes that come before each on the same `account`.
fn by_bytes_before<'a, K: Eq + Hash>(
    payloads: impl IntoIterator<Item = &'a Waiting>,
    account: impl Fn(Sender) -> K,
) -> Vec<&'a Waiting> {
    let mut sums = HashMap::new();
    let mut turns = Vec::from_iter(payloads.into_iter().map(|waiting| {
        let sum: &mut usize = sums.entry(account(waiting.offer.sender)).or_default();
        (std::mem::replace(sum, *sum + waiting.cost), waiting)
    }));
    turns.sort_by_key(|(before, _)| *before);
    turns.into_iter().map(|(_, waiting)| waiting).collect()
}

/// What is left of `room` for one who wants it all, when each rival gets what it `wants` up to an equal share.
fn fair_share(room: usize, mut wants: Vec<usize>) -> usize {
    wants.sort_unstable();
    let sharers = (2..=wants.len() + 1).rev();
    wants.iter().zip(sharers).fold(room, |left, (want, sharers)| left - (*want).min(left / sharers))
}

#[cfg(test)]
mod tests;
