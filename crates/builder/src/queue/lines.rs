//! Payloads that must be published in order.
//!
//! An offer can say that its payload comes [after](crate::Standing::after) another. Only a blob that
//! has that other before it may then take it. Once the other is published, the gateway renews the
//! offer without the condition, so a builder need not know what earlier blobs held.

use std::collections::HashMap;

use larkspur_rollup::namespace::PutId;

use super::Waiting;

/// Where a payload goes in a blob: the latest arrival among it and those that it follows, and how many those are.
pub(super) type Rank = (u64, usize);

/// The rank of each of `payloads` whose whole line is among them. The others cannot be taken yet.
pub(super) fn ranks<'a>(payloads: impl Iterator<Item = &'a Waiting>) -> HashMap<PutId, Rank> {
    let mut followers = HashMap::<_, Vec<_>>::new();
    payloads.for_each(|waiting| followers.entry(waiting.after()).or_default().push(waiting));
    let (mut ranks, mut reached) = (HashMap::new(), vec![(None, (0, 0))]);
    while let Some((earlier, (serial, depth))) = reached.pop() {
        for waiting in followers.remove(&earlier).unwrap_or_default() {
            let (id, rank) = (waiting.payload.id(), (waiting.serial.max(serial), depth + 1));
            ranks.insert(id, rank);
            reached.push((Some(id), rank));
        }
    }
    ranks
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use larkspur_grid::Side;
    use larkspur_http::Party;
    use larkspur_rollup::bundle::{ENTRIES_MAX, Payload, Table, pack};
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
        let (mut queue, line) =
            (Queue::new(Side::MIN, Timing::DEFAULT), [1, 2, 3].map(|number| payload(number, 10)));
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
        let (mut queue, victim, never) =
            (Queue::new(Side::MIN, Timing::DEFAULT), payload(1, 10), payload(2, 10));
        for (gateway, after) in [(1, Some(&never)), (0, None), (1, Some(&never))] {
            assert!(offer(&mut queue, gateway, &victim, after));
        }
        assert_eq!(take(&mut queue), [victim]);
    }

    #[test]
    fn followers_that_fill_the_queue_do_not_keep_out_the_payload_that_they_wait_for() {
        let (mut queue, first) = (Queue::new(Side::MIN, Timing::DEFAULT), payload(0, 4000));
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
            (Queue::new(Side::MIN, Timing::DEFAULT), [0, 1, 2, 3, 4].map(line_of));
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
            let (mut queue, mut blob) = (Queue::new(side, Timing::DEFAULT), Vec::new());
            for number in 0..ENTRIES_MAX {
                let namespace = Some(number.to_string().parse().unwrap());
                offer(&mut queue, 0, &Payload { namespace, ..payload(0, 1) }, None);
            }
            pack(&take(&mut queue), &mut blob);
            assert!(blob.len() <= side.capacity_bytes());
            assert_eq!(Table::digests_in("0".parse().unwrap(), &blob, blob.len()).len(), 1);
        }
    }
}
