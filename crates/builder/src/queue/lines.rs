//! Payloads that must be published in order.
//!
//! An offer can say that its payload comes [after](crate::Standing::after) another. Only a blob that
//! has that other before it may then take it. Once the other is published, the gateway renews the
//! offer without the condition, so a builder need not know what earlier blobs held.
//!
//! A line is one gateway's. Another offer of the same bytes, in any namespace, waits for that line as
//! long as it [yields](crate::Standing::yields). Its own gateway says for how long, so nobody can hold
//! a payload back beyond that, however often the builder changes. An offer that does not yield brings
//! that one payload forward, and frees nothing that is behind it.

use std::collections::{HashMap, HashSet};

use larkspur_http::Party;
use larkspur_rollup::bundle::Digest;
use larkspur_rollup::namespace::PutId;
use larkspur_wire::{Time, Timing};

use super::stock::Waiting;

/// Where a payload goes in a blob: the latest arrival among it and those that it follows, how many
/// those are, and its own arrival.
pub(super) type Rank = (u64, usize, u64);

/// The lines that one blob may take from, each as far as it has no hole.
pub(super) struct Lines {
    ranks: HashMap<PutId, Rank>,
    /// The payload before each, in each gateway's line.
    earlier: HashMap<(Party, PutId), Option<PutId>>,
    /// All that any offer puts before each payload. One that has lapsed counts too, since its gateway
    /// renews it only once the chain has decided.
    awaited: HashMap<Digest, Vec<PutId>>,
}

impl Lines {
    /// The lines among `payloads`, by the offers that hold for the slot at `start`.
    pub fn new<'a>(
        payloads: impl Iterator<Item = &'a Waiting>,
        start: Time,
        timing: Timing,
    ) -> Self {
        let (mut followers, mut reached) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        let mut awaited = HashMap::<_, Vec<_>>::new();
        for waiting in payloads {
            let before = waiting.links.values().filter_map(|link| link.after);
            awaited.entry(waiting.payload.digest).or_default().extend(before);
            for (&gateway, link) in
                waiting.links.iter().filter(|(_, link)| link.stands(start, timing))
            {
                followers.entry((gateway, link.after)).or_default().push(waiting);
                reached.extend(link.after.is_none().then_some((gateway, None, (0, 0, 0))));
            }
        }
        let mut lines = Self { ranks: HashMap::new(), earlier: HashMap::new(), awaited };
        while let Some((gateway, earlier, (serial, depth, _))) = reached.pop() {
            for waiting in followers.remove(&(gateway, earlier)).unwrap_or_default() {
                let id = waiting.payload.id();
                let rank = (waiting.serial.max(serial), depth + 1, waiting.serial);
                let latest = lines.ranks.entry(id).or_default();
                *latest = rank.max(*latest);
                lines.earlier.insert((gateway, id), earlier);
                reached.push((gateway, Some(id), rank));
            }
        }
        lines
    }

    /// The rank of `id`, if some line reaches it.
    pub fn rank(&self, id: PutId) -> Option<Rank> {
        self.ranks.get(&id).copied()
    }

    /// Whether some gateway offers `waiting` with no condition, and waits for no other's.
    pub fn is_first(&self, waiting: &Waiting) -> bool {
        let id = waiting.payload.id();
        self.unheld(waiting, |_| false)
            .any(|gateway| self.earlier.get(&(gateway, id)) == Some(&None))
    }

    /// The gateways whose offer of `waiting` no other offer holds back, given what `is_before` it.
    fn unheld(
        &self,
        waiting: &Waiting,
        is_before: impl Fn(PutId) -> bool,
    ) -> impl Iterator<Item = Party> {
        let is_free = self.awaited[&waiting.payload.digest].iter().copied().all(is_before);
        let links = waiting.links.iter().filter(move |(_, link)| is_free || !link.yields);
        links.map(|(gateway, _)| *gateway)
    }

    /// Whether the blob has all that is before `waiting` in some gateway's line, in that order.
    /// `in_order` remembers of which payloads that is known, so that no line is walked twice.
    pub fn may_follow(
        &self,
        waiting: &Waiting,
        is_chosen: impl Fn(Option<Rank>) -> bool,
        in_order: &mut HashSet<(Party, PutId)>,
    ) -> bool {
        let is_before =
            |earlier, id| is_chosen(self.rank(earlier)) && self.rank(earlier) < self.rank(id);
        self.unheld(waiting, |earlier| is_before(earlier, waiting.payload.id())).any(|gateway| {
            let mut id = waiting.payload.id();
            while !in_order.contains(&(gateway, id)) {
                id = match self.earlier.get(&(gateway, id)) {
                    Some(None) => break,
                    Some(&Some(earlier)) if is_before(earlier, id) => earlier,
                    _ => return false,
                };
            }
            in_order.insert((gateway, waiting.payload.id()));
            true
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use larkspur_grid::Side;
    use larkspur_http::Party;
    use larkspur_rollup::bundle::{PLAIN_ENTRIES_MAX, Payload, Table, pack};
    use larkspur_wire::{Time, Timing};

    use crate::{Offer, Queue, Sender, Standing};

    fn payload(number: u8, length: usize) -> Payload {
        Payload::new(vec![number; length].into())
    }

    fn offer(queue: &mut Queue, gateway: u8, payload: &Payload, after: Option<&Payload>) -> bool {
        let sender = Sender { gateway: Party::Key([gateway; 32]), client: 0 };
        let (after, ticket) = (after.map(|earlier| earlier.digest), Some(payload.bytes[0].into()));
        let standing = Standing { after, ticket, ..Standing::default() };
        let offer = Offer { sender, start: None, standing };
        queue.offer(payload.id(), Some(payload.clone()), offer, Instant::now()).is_ok()
    }

    fn take(queue: &mut Queue) -> Vec<Payload> {
        queue.take(Time(0), Instant::now())
    }

    #[test]
    fn a_line_is_taken_in_order_however_it_arrives_and_never_past_a_hole() {
        let (mut queue, line) = (
            Queue::new(Side::MIN.capacity_bytes(), Timing::DEFAULT),
            [1, 2, 3].map(|number| payload(number, 10)),
        );
        assert!(
            offer(&mut queue, 0, &line[2], Some(&line[1]))
                && offer(&mut queue, 0, &line[1], Some(&line[0]))
        );
        assert_eq!(take(&mut queue), []);
        assert!(offer(&mut queue, 0, &line[0], None));
        assert_eq!(take(&mut queue), line);
    }

    #[test]
    fn another_gateway_cannot_hold_a_payload_back_behind_one_that_never_comes() {
        let (mut queue, victim, never) = (
            Queue::new(Side::MIN.capacity_bytes(), Timing::DEFAULT),
            payload(1, 10),
            payload(2, 10),
        );
        for (gateway, after) in [(1, Some(&never)), (0, None), (1, Some(&never))] {
            assert!(offer(&mut queue, gateway, &victim, after));
        }
        assert_eq!(take(&mut queue), [victim]);
    }

    #[test]
    fn another_gateways_offer_frees_no_follower() {
        let mut queue = Queue::new(Side::MIN.capacity_bytes(), Timing::DEFAULT);
        let line = [payload(1, 20_000), payload(2, 20_000), payload(3, 10), payload(4, 10)];
        assert!((0..4).all(|at| offer(&mut queue, 0, &line[at], line[..at].last())));
        assert!(offer(&mut queue, 1, &line[2], None));
        assert_eq!(take(&mut queue), [line[0].clone(), line[2].clone()]);
    }

    fn yielding(gateway: u8) -> Offer {
        let sender = Sender { gateway: Party::Key([gateway; 32]), client: 0 };
        Offer { sender, start: None, standing: Standing { yields: true, ..Standing::default() } }
    }

    #[test]
    fn an_offer_that_yields_passes_no_line() {
        for (length, namespace) in [(10, None), (10, "red".parse().ok()), (20_000, None)] {
            let mut queue = Queue::new(Side::MIN.capacity_bytes(), Timing::DEFAULT);
            let line = [payload(1, 20_000), payload(2, 20_000), payload(3, length)];
            let same = Payload { namespace, ..line[2].clone() };
            queue.offer(same.id(), Some(same), yielding(1), Instant::now()).unwrap();
            let mut taken = Vec::new();
            for slot in 1..8 {
                let rest = &line[taken.len().min(3)..];
                (0..rest.len())
                    .for_each(|at| _ = offer(&mut queue, 0, &rest[at], rest[..at].last()));
                let blob = queue.take(Time(0) + Timing::DEFAULT.slot() * slot, Instant::now());
                taken.extend(blob.iter().map(|payload| payload.bytes[0]));
            }
            assert_eq!(taken[..3], [1, 2, 3], "{length}, {namespace:?}");
        }
    }

    #[test]
    fn a_hold_ends_when_the_offer_stops_yielding() {
        let (mut queue, victim) =
            (Queue::new(Side::MIN.capacity_bytes(), Timing::DEFAULT), payload(1, 10));
        assert!(offer(&mut queue, 1, &victim, Some(&payload(2, 10))));
        queue.offer(victim.id(), None, yielding(0), Instant::now()).unwrap();
        assert_eq!(take(&mut queue), []);
        assert!(offer(&mut queue, 0, &victim, None));
        assert_eq!(take(&mut queue), [victim]);
    }

    #[test]
    fn two_followers_of_one_payload_do_not_stand_in_for_each_other() {
        let mut queue = Queue::new(Side::MIN.capacity_bytes(), Timing::DEFAULT);
        let [first, short, long, last] =
            [payload(1, 20_000), payload(2, 10), payload(3, 15_000), payload(4, 10)];
        for (own, after) in
            [(&short, Some(&first)), (&long, Some(&first)), (&last, Some(&long)), (&first, None)]
        {
            assert!(offer(&mut queue, 0, own, after));
        }
        assert_eq!(take(&mut queue), [first, short]);
    }

    #[test]
    fn an_offer_waits_for_the_slot_that_it_names() {
        let (timing, now, own) = (Timing::DEFAULT, Instant::now(), payload(1, 10));
        let (mut queue, start) =
            (Queue::new(Side::MIN.capacity_bytes(), timing), |slot| Time(0) + timing.slot() * slot);
        let sender = Sender { gateway: Party::Key([0; 32]), client: 0 };
        let offer = Offer { sender, start: Some(start(4)), standing: Standing::default() };
        queue.offer(own.id(), Some(own), offer, now).unwrap();
        let blobs =
            [1, 2, 3, 4].map(|slot| queue.take(start(slot), now + timing.slot() * slot).len());
        assert_eq!(blobs, [0, 0, 0, 1]);
    }

    #[test]
    fn followers_that_fill_the_queue_do_not_keep_out_the_payload_that_they_wait_for() {
        let (mut queue, first) =
            (Queue::new(Side::MIN.capacity_bytes(), Timing::DEFAULT), payload(0, 4000));
        assert!(!(1..100).all(|number| offer(
            &mut queue,
            0,
            &payload(number, 4000),
            Some(&payload(number - 1, 4000))
        )));
        assert!(offer(&mut queue, 0, &first, None));
        assert_eq!(take(&mut queue)[0], first);
    }

    #[test]
    fn long_lines_fill_the_blobs_in_whatever_order_they_are_offered() {
        // Each gateway has the two blobs' worth that one key may queue, and offers it all for each slot.
        let line_of =
            |gateway: usize| Vec::from_iter((0..190).map(|number| payload(number, 300 + gateway)));
        let (mut queue, mut lines) =
            (Queue::new(Side::MIN.capacity_bytes(), Timing::DEFAULT), [0, 1, 2, 3, 4].map(line_of));
        for slot in 0..6 {
            for at in (1..=190).map(|turn| turn * 67 % 190) {
                for (gateway, line) in (0..).zip(&lines).filter(|(_, line)| at < line.len()) {
                    offer(&mut queue, gateway, &line[at], line[..at].last());
                }
            }
            let taken = take(&mut queue);
            lines.iter_mut().for_each(|line| line.retain(|payload| !taken.contains(payload)));
            let bytes = taken.iter().map(Payload::packed_bytes).sum::<usize>();
            let is_used = bytes > Side::MIN.capacity_bytes() / 2;
            assert!(is_used || slot < 3, "the blob is half empty in slot {slot}: {bytes} bytes");
        }
    }

    #[test]
    fn markers_overflow_neither_the_table_nor_the_blob() {
        for side in [Side::MIN, Side::new(64).unwrap()] {
            let (mut queue, mut blob) =
                (Queue::new(side.capacity_bytes(), Timing::DEFAULT), Vec::new());
            for number in 0..2 * PLAIN_ENTRIES_MAX {
                let namespace = Some(number.to_string().parse().unwrap());
                offer(&mut queue, 0, &Payload { namespace, ..payload(0, 1) }, None);
            }
            pack(&take(&mut queue), &mut blob);
            assert!(blob.len() <= side.capacity_bytes());
            assert_eq!(
                Table::parse(&blob, blob.len(), 2).digests_in("0".parse().unwrap()).len(),
                1
            );
        }
    }
}
