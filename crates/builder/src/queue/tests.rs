use larkspur_grid::Side;
use larkspur_http::Party;
use larkspur_rollup::bundle::{PAYLOADS_MAX, PLAIN_ENTRIES_MAX, Table, pack};
use larkspur_wire::SLOT;

use super::*;
use crate::Standing;

const LARGEST: usize = Side::MIN.capacity_bytes() - HEAD_BYTES - ENTRY_BYTES;

/// Offers payloads that begin with their gateway's number, to a builder of 32 KiB blobs.
struct Bench {
    queue: Queue,
    now: Instant,
    serial: u32,
    /// The next slot, and what offers say of themselves.
    slot: u32,
    standing: Standing,
}

fn start(slot: u32) -> Time {
    Time(0) + SLOT * slot
}

impl Bench {
    /// A builder that has never built, whose `slot` follows a blob whose longest payload had `before` bytes.
    fn following(slot: u32, before: usize) -> Self {
        let mut queue = Queue::new(Side::MIN.capacity_bytes(), Timing::DEFAULT);
        queue.follow(start(slot), before);
        Self { queue, now: Instant::now(), serial: 0, slot, standing: Standing::default() }
    }

    fn new() -> Self {
        Self::following(100, 0)
    }

    fn offer(&mut self, gateway: u8, client: u64, length: usize) -> Result<(), Refusal> {
        self.serial += 1;
        let mut bytes = [&[gateway][..], &self.serial.to_le_bytes()].concat();
        bytes.resize(length, 0);
        let (sender, payload) =
            (Sender { gateway: Party::Key([gateway; 32]), client }, Payload::new(bytes.into()));
        self.queue.offer(
            payload.digest,
            Some(payload),
            Offer { sender, start: None, standing: self.standing },
            self.now,
        )
    }

    /// The gateway and the length of each payload of the next blob.
    fn next_blob(&mut self) -> Vec<(u8, usize)> {
        self.slot += 1;
        let payloads = self.queue.take(start(self.slot - 1), self.now);
        payloads.iter().map(|payload| (payload.bytes[0], payload.bytes.len())).collect()
    }

    fn next_blob_has_from(&mut self, gateway: u8) -> usize {
        self.next_blob().iter().filter(|(from, _)| *from == gateway).count()
    }
}

#[test]
fn a_hog_that_has_filled_the_queue_is_refused_and_a_latecomer_is_in_the_next_blob() {
    let mut bench = Bench::new();
    while bench.offer(1, 0, 4000).is_ok() {}
    assert!(bench.queue.bytes() <= BLOBS_MAX * Side::MIN.capacity_bytes());
    (0..4).for_each(|_| bench.offer(2, 0, 4000).unwrap());
    assert_eq!(bench.next_blob_has_from(2), 4);
}

#[test]
fn hogs_at_many_gateways_push_out_each_others_last_payloads_and_all_have_a_turn() {
    cov_mark::check!(offers_outgrow_the_queue);
    let mut bench = Bench::new();
    for gateway in 0..12 {
        while bench.offer(gateway, 0, 4000).is_ok() {}
    }
    assert!(bench.queue.bytes() <= BLOBS_MAX * Side::MIN.capacity_bytes());
    let taken: Vec<_> = (0..BLOBS_AHEAD_MAX).flat_map(|_| bench.next_blob()).collect();
    assert!((0..12).all(|gateway| taken.contains(&(gateway, 4000))), "{taken:?}");
}

#[test]
fn a_gateway_that_invents_a_client_for_each_payload_still_gets_only_half() {
    let mut bench = Bench::new();
    (0..20).for_each(|client| _ = bench.offer(1, client, 4000));
    (0..20).for_each(|_| _ = bench.offer(2, 0, 4000));
    assert_eq!(bench.next_blob_has_from(2), 4);
}

#[test]
fn a_payload_as_large_as_a_blob_is_not_starved_by_small_ones() {
    let mut bench = Bench::new();
    bench.offer(1, 0, LARGEST).unwrap();
    let waited = (0..10).position(|_| {
        bench.offer(2, 0, 100).unwrap();
        bench.next_blob_has_from(1) == 1
    });
    assert_eq!(waited, Some(0));
}

#[test]
fn a_long_payload_goes_before_the_small_ones_that_would_leave_it_no_gap() {
    let mut bench = Bench::new();
    (0..40).for_each(|client| bench.offer(1, client, 1000).unwrap());
    bench.offer(1, 99, 12_000).unwrap();
    assert!(bench.next_blob().contains(&(1, 12_000)));
}

#[test]
fn the_largest_payload_is_not_starved_by_busy_clients_at_its_own_gateway_and_at_four_others() {
    let (mut bench, largest) = (Bench::new(), LARGEST);
    for slot in 0..8 {
        (0..100).for_each(|it| _ = bench.offer(it % 5, (it % 4).into(), 500 + it as usize * 20));
        if slot == 7 {
            bench.offer(0, 9, largest).unwrap();
        }
        assert_eq!(bench.next_blob().contains(&(0, largest)), slot == 7);
    }
}

/// How many slots the largest payload waits at two builders that take turns, while in each slot
/// another gateway offers payloads of the `lengths` for that slot. The first are for the slot before.
fn wait_of_the_largest(lengths: impl Fn(usize) -> [usize; 2]) -> Option<usize> {
    let (mut builders, largest) = ([Bench::new(), Bench::new()], LARGEST);
    let mut before = lengths(0)[0];
    builders.iter_mut().for_each(|it| it.offer(1, 0, largest).unwrap());
    (1..20).position(|slot| {
        let bench = &mut builders[slot % 2];
        lengths(slot).into_iter().for_each(|length| _ = bench.offer(2, 0, length));
        bench.slot = slot as u32 + 99;
        bench.queue.follow(start(bench.slot), before);
        before = bench.next_blob().iter().map(|it| it.1).max().unwrap_or(0);
        before == largest
    })
}

#[test]
fn the_largest_payload_is_not_starved_by_smaller_large_ones_where_builders_take_turns() {
    let largest = LARGEST;
    for percent in [52, 76, 98] {
        assert_eq!(wait_of_the_largest(|_| [largest * percent / 100, 200]), Some(0));
    }
    // Each of these just fits beside its own slot's small one, and would not beside the next's.
    let shrinking = |slot| [largest - ENTRY_BYTES - 200 - slot, 200 + slot];
    assert_eq!(wait_of_the_largest(shrinking), Some(1));
}

#[test]
fn the_largest_payload_waits_one_slot_at_most_whatever_sizes_others_choose() {
    let largest = LARGEST;
    let wait = wait_of_the_largest(|slot| [largest - ENTRY_BYTES - 200 - slot, 200 + slot]);
    assert!(matches!(wait, Some(0 | 1)), "the largest payload waits for longer: {wait:?}");
}

#[test]
fn whole_blobs_get_their_share_of_the_bytes_and_no_more() {
    let (mut bench, mut bytes) = (Bench::new(), [0; 4]);
    for _ in 0..100 {
        _ = bench.offer(0, 0, LARGEST);
        _ = bench.offer(1, 0, 30_000);
        (0..40).for_each(|it| _ = bench.offer(2 + it % 2, 0, 1000));
        bench.next_blob().into_iter().for_each(|(from, length)| bytes[from as usize] += length);
    }
    let share = |own: usize| 100 * own / bytes.iter().sum::<usize>();
    assert!(bytes.iter().all(|&own| (22..=28).contains(&share(own))), "{bytes:?}");
}

#[test]
fn a_gateway_that_invents_a_client_for_each_whole_blob_gets_only_its_share() {
    let (mut bench, mut whole_blobs) = (Bench::new(), 0);
    for client in 0..40 {
        _ = bench.offer(0, client, LARGEST);
        (0..120).for_each(|turn| _ = bench.offer(1 + turn % 3, 0, 1000));
        whole_blobs += bench.next_blob_has_from(0);
    }
    assert_eq!(whole_blobs, 10);
}

#[test]
fn urgent_payloads_pass_their_equals_at_their_own_gateway_and_nobody_elses() {
    let mut bench = Bench::new();
    (0..8).for_each(|client| bench.offer(1, client, 3998).unwrap());
    bench.standing.is_urgent = true;
    (8..16).for_each(|client| bench.offer(1, client, 3999).unwrap());
    bench.standing.is_urgent = false;
    (0..8).for_each(|_| bench.offer(2, 0, 4000).unwrap());
    assert_eq!(bench.next_blob(), [[(1, 3999); 4], [(2, 4000); 4]].concat());
}

#[test]
fn a_payload_that_a_small_blob_cannot_take_waits_and_holds_up_nobody() {
    // The third slot from this one is the turn of gateway 1.
    let mut bench = Bench::following(102, 0);
    bench.offer(1, 0, 30_000).unwrap();
    bench.queue.keep_small(6, 4096);
    assert_eq!(bench.offer(1, 0, 20_000), Err(Refusal::TooLarge));
    (0..4).for_each(|_| bench.offer(1, 0, 1000).unwrap());
    (0..4).for_each(|_| bench.offer(2, 0, 1000).unwrap());
    assert_eq!(bench.next_blob(), [(1, 1000), (1, 1000), (2, 1000)]);

    bench.queue.keep_small(1, 4096);
    bench.offer(2, 0, 20_000).unwrap();
    assert_eq!(bench.next_blob().len(), 3);
    bench.queue.keep_small(0, 4096);
    assert!(bench.next_blob().contains(&(1, 30_000)));
    assert_eq!(bench.next_blob(), [(2, 20_000)]);
}

#[test]
fn an_offer_counts_once_and_lapses_unless_it_is_renewed() {
    let (mut queue, now) =
        (Queue::new(Side::MIN.capacity_bytes(), Timing::DEFAULT), Instant::now());
    let sender = Sender { gateway: Party::Key([1; 32]), client: 0 };
    let [kept, left] = ["kept", "left"].map(|text| Payload::new(text.into()));
    let offer = Offer { sender, start: None, standing: Standing::default() };
    for payload in [&kept, &kept, &left] {
        queue.offer(payload.digest, Some(payload.clone()), offer, now).unwrap();
    }
    assert_eq!(queue.offer(kept.digest, None, offer, now + SLOT), Ok(()));
    assert_eq!(queue.take(start(1), now + offer_stands(Timing::DEFAULT)), [kept]);
    assert_eq!(queue.bytes(), 0);
}

/// The next blob of a builder that follows one with a payload of 18,000 bytes. The first of the
/// `lengths` is offered by a gateway that had a large one so many `slots_ago`, and the second by another.
fn blob_after(slots_ago: u32, lengths: [usize; 2]) -> Vec<(u8, usize)> {
    let mut bench = Bench::following(100, 18_000);
    bench.standing.last_large = start(100 - slots_ago);
    bench.offer(1, 0, lengths[0]).unwrap();
    bench.standing.last_large = Time(0);
    bench.offer(2, 0, lengths[1]).unwrap();
    bench.next_blob()
}

#[test]
fn a_large_payload_does_not_yield_to_a_backlog_that_fits_beside_it() {
    assert_eq!(blob_after(1, [18_000, 8_600]), [(1, 18_000), (2, 8_600)]);
}

#[test]
fn a_gateway_that_names_no_last_large_payload_does_not_pass_one_that_does_for_good() {
    assert_eq!(blob_after(3, [30_000, 18_000]), [(1, 30_000)]);
}

/// How many of 100 blobs, each from a new builder, have the large payload of an honest gateway. Its
/// rival always has one too, and `says` when its last was, given the truth.
fn honest_blobs_beside(says: impl Fn(Time) -> Time) -> usize {
    const LENGTH: usize = 20_000;
    let (mut had, mut honest_blobs) = ([Time(0); 2], 0);
    for slot in 100..200 {
        let start = start(slot);
        let mut bench =
            Bench::following(slot, if had.contains(&(start - SLOT)) { LENGTH } else { 0 });
        for (gateway, last_large) in [(0, had[0]), (1, says(had[1]))] {
            bench.standing.last_large = last_large;
            bench.offer(gateway, 0, LENGTH).unwrap();
        }
        for (gateway, _) in bench.next_blob() {
            had[usize::from(gateway)] = start;
            honest_blobs += usize::from(gateway == 0);
        }
    }
    honest_blobs
}

#[test]
fn large_payloads_of_two_honest_gateways_take_turns_among_many_builders() {
    assert_eq!(honest_blobs_beside(|truth| truth), 50);
}

#[test]
fn a_gateway_that_falsely_names_an_old_slot_does_not_pass_others_large_payloads() {
    let blobs = honest_blobs_beside(|_| Time(0) + SLOT);
    assert!(blobs >= 40, "the honest gateway has had {blobs} blobs of 100");
}

/// A liar has the `lengths` waiting that it likes, given the slot. How long
/// an honest gateway with the key `own` goes without one of its whole blobs, at most.
fn longest_wait_beside(own: u8, lengths: impl Fn(u32) -> Vec<usize>) -> u32 {
    let (largest, mut before, mut had, mut longest) = (LARGEST, 0, 99, 0);
    for slot in 100..200 {
        let mut bench = Bench::following(slot, before);
        bench.standing.last_large = start(had);
        bench.offer(own, 0, largest).unwrap();
        bench.standing.last_large = Time(1);
        lengths(slot).into_iter().for_each(|length| _ = bench.offer(1, 0, length));
        let blob = bench.next_blob();
        before = blob.iter().map(|it| it.1).max().unwrap_or(0);
        longest = longest.max(slot - had);
        had = if blob.contains(&(own, largest)) { slot } else { had };
    }
    longest
}

#[test]
fn a_lying_gateway_does_not_shut_out_whole_blobs_whatever_it_offers_and_when() {
    let largest = LARGEST;
    let offers =
        [vec![largest], vec![largest, 200], vec![17_000, 200], vec![17_000, 16_000], vec![200]];
    // Every way to go round four of those.
    for (own, plan) in [0, 2].into_iter().flat_map(|own| (0..625).map(move |plan| (own, plan))) {
        let wait =
            longest_wait_beside(own, |slot| offers[plan / 5_usize.pow(slot % 4) % 5].clone());
        assert!(wait <= 7, "with key {own} and plan {plan}, it waits for {wait} slots");
    }
}

/// Gateway 0 has eight modest clients, who offer so many payloads of 1,000 bytes in each slot, and
/// each of the `rivals` has a busy one. From slot 20 on, a ninth always has the largest payload waiting.
/// Gives the slots of 100 that have one, the modest payloads that are left, and the gateway's percent of all bytes.
fn beside_the_express_lane(rivals: u8, modest: u64) -> (Vec<u64>, usize, usize) {
    let (mut bench, largest) = (Bench::new(), LARGEST);
    let (mut slots, mut left, mut own, mut all) = (Vec::new(), 0, 0, 0);
    for slot in 0..100 {
        for gateway in 1..=rivals {
            (0..40).for_each(|_| _ = bench.offer(gateway, 0, 1000));
        }
        (0..modest).for_each(|it| _ = bench.offer(0, (slot * modest + it) % 8, 1000));
        if slot >= 20 && bench.queue.waiting.values().all(|it| it.payload.bytes.len() < largest) {
            _ = bench.offer(0, 8, largest);
        }
        let blob = bench.next_blob();
        slots.extend(blob.contains(&(0, largest)).then_some(slot));
        left = left + modest as usize - blob.iter().filter(|it| **it == (0, 1000)).count();
        own += blob.iter().filter(|it| it.0 == 0).map(|it| it.1).sum::<usize>();
        all += blob.iter().map(|it| it.1).sum::<usize>();
    }
    (slots, left, 100 * own / all)
}

#[test]
fn modest_clients_who_take_more_than_their_gateways_share_do_not_starve_its_largest_payload() {
    for (rivals, modest) in [(2, 13), (4, 10)] {
        let (slots, left, _) = beside_the_express_lane(rivals, modest);
        assert!(matches!(slots[..], [20 | 21, _, _, ..]), "{rivals} rivals: slots {slots:?}");
        assert!(left < modest as usize, "{left} modest payloads are left");
    }
}

#[test]
fn a_gateway_that_fills_the_express_lane_and_sends_whole_blobs_gets_little_over_half() {
    let (.., percent) = beside_the_express_lane(1, 16);
    assert!(percent <= 55, "{percent}%");
}

#[test]
fn gateways_share_what_the_chains_payload_leaves() {
    let mut bench = Bench::new();
    for gateway in [1, 1, 1, 2, 2, 2] {
        bench.offer(gateway, 0, 3000).unwrap();
    }
    let mut behind = |slot, bytes| {
        let own = Payload::new(vec![9; bytes].into());
        let payloads = bench.queue.take_behind(own, start(slot), bench.now);
        Vec::from_iter(payloads.iter().map(|payload| payload.bytes[0]))
    };
    assert_eq!(behind(98, LARGEST), [9]);
    assert_eq!(behind(99, LARGEST - 2 * (ENTRY_BYTES + 3000)), [9, 1, 2]);
    assert_eq!(bench.next_blob().len(), 4);
}

#[test]
fn short_payloads_fill_the_table_or_the_blob_and_overflow_neither() {
    let cases = [
        (32 << 20, true, PAYLOADS_MAX),
        (32 << 20, false, PLAIN_ENTRIES_MAX),
        (512 << 10, true, 10_890),
    ];
    for (bytes, has_pages, expected) in cases {
        let mut bench = Bench { queue: Queue::new(bytes, Timing::DEFAULT), ..Bench::new() };
        bench.queue.keep_to(Limits { bytes, has_pages });
        (0..2 * expected as u64)
            .for_each(|number| _ = bench.offer(number as u8 % 3, number % 50, 8));
        let (own, mut blob) = (Payload::new("the own".into()), Vec::new());
        pack(&bench.queue.take_behind(own, start(100), bench.now), &mut blob);
        assert!(blob.len() <= bytes);
        assert_eq!(Table::parse(&blob, blob.len(), 2).entries().count(), expected);
    }
}
