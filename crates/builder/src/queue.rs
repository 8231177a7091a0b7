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

mod limits;
mod lines;
mod link;
mod stock;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::hash::Hash;
use std::time::{Duration, Instant};

use larkspur_rollup::bundle::{ENTRY_BYTES, HEAD_BYTES, Payload, table_bytes};
use larkspur_rollup::namespace::PutId;
use larkspur_wire::{Time, Timing};

pub use self::limits::Limits;
use self::lines::Lines;
use self::link::Link;
use self::stock::{Backlogs, Stock, Waiting};
use super::offer::{Offer, Refusal, Sender, offer_stands};

/// How many full blobs may wait.
pub(crate) const BLOBS_MAX: usize = 5;
/// How many blobs may come before a new payload. Later arrivals pass it, so behind more it would
/// wait longer than a gateway's clients do by default.
const BLOBS_AHEAD_MAX: usize = 2;
/// The most slots that a sender waits between two large payloads, however small its share is.
const LARGE_EVERY_MAX: u32 = 16;
/// The fewest and the most of its last blobs by which a builder judges what the chain leaves of them.
const OWN_PAYLOADS_SEEN: (usize, usize) = (3, 64);
/// How long before its start a slot can be announced, and so be named by an offer.
const NOTICE_MAX: Duration = Duration::from_secs(60);
/// The least time between two searches for lapsed offers, which go through all that wait.
const SWEEP_EVERY: Duration = Duration::from_millis(250);

/// The payloads that wait for a blob.
#[derive(Debug)]
pub struct Queue {
    limits: Limits,
    /// The most that may wait.
    cost_max: usize,
    timing: Timing,
    /// How many of the next blobs are kept small, and to how many bytes.
    small: (usize, usize),
    waiting: Stock,
    /// When lapsed offers were last dropped.
    swept: Option<Instant>,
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
    /// An empty queue for blobs of up to `capacity`, on a chain with this `timing`.
    pub fn new(capacity: usize, timing: Timing) -> Self {
        let (waiting, serials, follows, leads, taken) = Default::default();
        Self {
            limits: Limits { bytes: capacity, has_pages: true },
            cost_max: BLOBS_MAX * capacity,
            timing,
            small: (0, 0),
            waiting,
            swept: None,
            serials,
            last_start: None,
            own_bytes: VecDeque::new(),
            follows,
            leads,
            taken,
        }
    }

    /// Lets no more than so many `bytes` wait.
    pub fn within(self, bytes: usize) -> Self {
        Self { cost_max: self.cost_max.min(bytes), ..self }
    }

    /// Keeps blobs to these `limits` from now on.
    pub fn keep_to(&mut self, limits: Limits) {
        self.limits = limits;
    }

    /// Limits the next `blobs` blobs to `bytes` each, until this is called again.
    pub fn keep_small(&mut self, blobs: usize, bytes: usize) {
        self.small = (blobs, bytes);
    }

    /// The most bytes that each of the next blobs may have.
    fn next_blobs(&self) -> [usize; BLOBS_AHEAD_MAX] {
        let ((blobs, bytes), full) = (self.small, self.limits.bytes);
        std::array::from_fn(|blob| if blob < blobs { bytes.clamp(HEAD_BYTES, full) } else { full })
    }

    /// The most bytes that the next blob may have.
    pub fn blob_bytes_max(&self) -> usize {
        self.next_blobs()[0]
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
        if let Some(mut waiting) = self.waiting.remove(id) {
            (waiting.offered, waiting.offer.start) = (now, waiting.offer.start.max(offer.start));
            if waiting.offer.sender.gateway == offer.sender.gateway {
                waiting.offer.standing = offer.standing;
            }
            waiting.links.entry(offer.sender.gateway).or_insert(link).renew(link);
            self.waiting.insert(waiting);
            return Ok(());
        }
        let payload = upload.ok_or(Refusal::Unknown)?;
        if self.next_blobs().iter().all(|room| HEAD_BYTES + payload.packed_bytes() > *room) {
            return Err(Refusal::TooLarge);
        }
        if self.swept.is_none_or(|swept| now >= swept + SWEEP_EVERY) {
            self.drop_lapsed(now);
        }
        let (cost, room) = (self.limits.cost(payload.bytes.len()), self.next_blobs().iter().sum());
        if self.waiting.cost() > room && self.bytes_before(&offer) > room {
            cov_mark::hit!(offer_is_hopeless);
            return Err(Refusal::Full);
        }
        self.serials += 1;
        let (serial, links) = (self.serials, BTreeMap::from([(offer.sender.gateway, link)]));
        self.waiting.insert(Waiting { payload, cost, serial, offer, offered: now, links });
        while self.waiting.cost() > self.cost_max {
            cov_mark::hit!(offers_outgrow_the_queue);
            self.waiting.evict();
        }
        self.waiting.get(id).map(drop).ok_or(Refusal::Full)
    }

    /// Drops the payloads whose offers have not been renewed. One for a slot that is yet to come stays longer.
    fn drop_lapsed(&mut self, now: Instant) {
        let lapsed = self.waiting.values().filter(|Waiting { offer, offered, .. }| {
            let notice = if offer.start > self.last_start { NOTICE_MAX } else { Duration::ZERO };
            now >= *offered + notice + offer_stands(self.timing)
        });
        for id in Vec::from_iter(lapsed.map(|waiting| waiting.payload.id())) {
            self.waiting.remove(id);
        }
        self.swept = Some(now);
    }

    /// Takes the payloads of the slot that begins at `start`, in order of arrival, but none before one that it follows.
    pub fn take(&mut self, start: Time, now: Instant) -> Vec<Payload> {
        self.note_own_bytes(0);
        self.take_entries(start, now, None)
    }

    /// The same for a blob that begins with the chain's `own` payload. The others share what it leaves.
    pub fn take_behind(&mut self, own: Payload, start: Time, now: Instant) -> Vec<Payload> {
        self.note_own_bytes(own.packed_bytes());
        let others = self.take_entries(start, now, Some(&own));
        [own].into_iter().chain(others).collect()
    }

    fn note_own_bytes(&mut self, bytes: usize) {
        self.own_bytes.push_front(bytes);
        self.own_bytes.truncate(OWN_PAYLOADS_SEEN.1);
    }

    /// Whether the waiting payload `id` is large, and no recent blob had room for it beside the chain's own.
    pub fn never_fits(&self, id: PutId) -> bool {
        let Some(Waiting { payload, .. }) = self.waiting.get(id) else { return false };
        let (bytes, room) = (payload.packed_bytes(), self.limits.bytes - HEAD_BYTES);
        bytes > room / 2
            && self.own_bytes.len() >= OWN_PAYLOADS_SEEN.0
            && self.own_bytes.iter().all(|own| own + bytes > room)
    }

    fn take_entries(&mut self, start: Time, now: Instant, own: Option<&Payload>) -> Vec<Payload> {
        self.drop_lapsed(now);
        self.taken.retain(|_, (taken, _)| start.since(*taken) < offer_stands(self.timing));
        self.leads.retain(|(led, ..)| start.since(*led) < self.timing.slot() * LARGE_EVERY_MAX);
        let room = (self.blob_bytes_max() - HEAD_BYTES)
            .saturating_sub(own.map_or(0, Payload::packed_bytes));
        (self.last_start, self.swept) = (Some(start), None);
        // While blobs are kept small, the payloads that do not fit hold up nobody.
        let fitting = || self.waiting.values().filter(|waiting| waiting.bytes() <= room);
        let lines = Lines::new(fitting(), start, self.timing);
        let rank = |waiting: &Waiting| lines.rank(waiting.payload.id());
        let (mut large, mut small): (Vec<_>, Vec<_>) = fitting()
            .filter(|waiting| rank(waiting).is_some())
            .partition(|waiting| waiting.bytes() > room / 2);
        // Only the first of a line can lead a blob.
        large.retain(|waiting| lines.is_first(waiting));
        let long = small
            .iter()
            .copied()
            .filter(|waiting| waiting.bytes() > room / 8 && lines.is_first(waiting));
        let lead = self.large_lead((start, room), &large, &small).or_else(|| {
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
        small.sort_by_cached_key(|waiting| (served.contains(&waiting.offer.sender), rank(waiting)));
        let mut turns = by_bytes_before(lead.into_iter().chain(small), |sender| sender);
        turns.sort_by_cached_key(|waiting| {
            !(waiting.offer.standing.is_urgent && is_modest(waiting))
        });
        let turns = by_bytes_before(turns, |sender| sender.gateway);
        let (mut lane, mut left, mut chosen) = (room / 2, room, BTreeMap::new());
        let modest = turns
            .iter()
            .filter(|waiting| is_modest(waiting) && take_from(&mut lane, waiting.bytes()));
        let (mut markers, mut in_order) = (HashSet::new(), HashSet::new());
        for waiting in lead.iter().chain(modest).chain(&turns) {
            let marker = waiting.payload.namespace.filter(|namespace| !markers.contains(namespace));
            let payloads = chosen.len() + 1 + usize::from(own.is_some());
            let namespaces = markers.len() + usize::from(marker.is_some());
            // A table with pages is longer than its entries alone.
            let plain_bytes = HEAD_BYTES + ENTRY_BYTES * (payloads + namespaces);
            if self.limits.allow(payloads, namespaces)
                && waiting.bytes() + table_bytes(payloads, namespaces) <= left + plain_bytes
                && !chosen.contains_key(&rank(waiting))
                && lines.may_follow(waiting, |rank| chosen.contains_key(&rank), &mut in_order)
                && take_from(&mut left, waiting.bytes())
            {
                chosen.insert(rank(waiting), waiting.payload.id());
                markers.extend(marker);
            }
        }

        self.leads.extend(lead.map(|lead| (start, lead.offer.sender, lead.bytes())));
        let chosen = Vec::from_iter(chosen.values().filter_map(|id| self.waiting.remove(*id)));
        self.taken
            .extend(chosen.iter().map(|taken| (taken.payload.id(), (start, taken.offer.sender))));
        self.follow(
            start + self.timing.slot(),
            chosen.iter().map(|taken| taken.payload.bytes.len()).max().unwrap_or(0),
        );
        chosen.into_iter().map(|taken| taken.payload).collect()
    }

    /// The one of the `large` payloads that goes into the `room` of the slot at `start`, where the `small` ones wait too.
    fn large_lead<'a>(
        &self,
        (start, room): (Time, usize),
        large: &[&'a Waiting],
        small: &[&Waiting],
    ) -> Option<&'a Waiting> {
        let slot = start.0 / self.timing.slot().as_micros() as u64;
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

    /// The start of the last slot that a payload of over `bytes` has led, whose sender `is_meant`.
    fn last_lead(&self, bytes: usize, is_meant: impl Fn(Sender) -> bool) -> Time {
        let last =
            self.leads.iter().rfind(|(_, sender, length)| *length > bytes && is_meant(*sender));
        last.map_or(Time(0), |(start, ..)| *start)
    }

    /// What comes before the payload of a new `offer`: its sender's backlog, but for what has a later
    /// ticket, and as much again from each rival.
    fn bytes_before(&mut self, Offer { sender, standing, .. }: &Offer) -> usize {
        let (blob_bytes, modest) = (self.blob_bytes_max(), self.blob_bytes_max() / 4);
        let (backlogs, own) = self.waiting.fitting(blob_bytes, (*sender, standing.ticket));
        let with = |own: usize, rivals: Vec<usize>| {
            own + rivals.iter().map(|bytes| own.min(*bytes)).sum::<usize>()
        };
        let [gateways, clients] = backlogs.rivals(*sender);
        let lane = backlogs.of_clients().filter(|bytes| *bytes < modest);
        let by_lane = if own < modest {
            2 * lane.map(|bytes| own.min(bytes)).sum::<usize>()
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
