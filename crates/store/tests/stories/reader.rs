//! A reader ends with the right bytes or with a clear error.

use std::cell::RefCell;

use bytes::Bytes;
use larkspur_grid::{Axis, LineId};
use larkspur_protocol::ReadError;
use larkspur_wire::{Cells, Datagram, Declined, HeaderId, Message};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::blob;
use crate::net::{NODES, TestNet};

const LENGTH: usize = 30_000;

fn net_with_a_blob() -> TestNet {
    let mut net = TestNet::new(0);
    net.lengths = vec![LENGTH];
    net.run_until(12);
    net
}

/// A net in which no cell of these lines reaches a reader.
fn net_without(is_withheld: fn(LineId) -> bool) -> TestNet {
    let mut net = net_with_a_blob();
    net.tamper = Box::new(move |_, _, bytes| match Datagram::decode(bytes.clone()) {
        Ok(Datagram::Open(Message::Cells(cells))) if is_withheld(cells.line) => None,
        _ => Some(bytes),
    });
    net
}

#[test]
fn any_range_comes_back_and_is_cut_off_at_the_blobs_end() {
    let (mut net, blob) = (net_with_a_blob(), blob(0, LENGTH));
    for range in [0..1, 4000..9000, 29_999..40_000, 0..usize::MAX, 7..7, 50_000..60_000] {
        let retrieved = net.read(0, None, range.clone()).unwrap();
        assert_eq!(retrieved.bytes, blob[range.start.min(LENGTH)..range.end.min(LENGTH)]);
        assert_eq!(Some(retrieved.header), net.hosts[0].votes[0].available);
    }
}

#[test]
fn two_nodes_in_three_may_be_silent_or_corrupt() {
    let mut net = net_with_a_blob();
    net.tamper = Box::new(|from, _, bytes| match from % 3 {
        _ if from >= NODES || bytes.len() < 100 => Some(bytes),
        0 => Some(bytes),
        1 => None,
        _ => {
            let mut wrong = bytes.to_vec();
            wrong[from * 17 % bytes.len()] ^= 1;
            Some(Bytes::from(wrong))
        }
    });
    for _ in 0..8 {
        assert_eq!(net.read(0, None, 0..LENGTH).unwrap().bytes, blob(0, LENGTH));
    }
}

#[test]
fn a_column_that_nobody_serves_is_rebuilt_from_the_rows() {
    let mut net = net_without(|line| matches!(line, LineId::Column(_)));
    assert_eq!(net.read(0, None, 100..200).unwrap().bytes, blob(0, LENGTH)[100..200]);
}

#[test]
fn without_rows_it_is_rebuilt_from_any_half_of_the_columns() {
    let mut net = net_without(|line| matches!(line, LineId::Row(_)) || line.index() < 8);
    assert_eq!(net.read(0, None, 100..200).unwrap().bytes, blob(0, LENGTH)[100..200]);
}

#[test]
fn with_less_than_half_it_says_how_far_it_came() {
    let mut net = net_without(|line| matches!(line, LineId::Row(_)) || line.index() > 6);
    let timed_out = ReadError::TimedOut { done_bytes: 7 * 4096, total_bytes: LENGTH };
    assert_eq!(net.read(0, None, 0..LENGTH), Err(timed_out));
}

#[test]
fn a_slot_without_a_blob_or_with_another_header_is_told_apart() {
    let mut net = net_with_a_blob();
    assert_eq!(net.read(0, Some(HeaderId([1; 32])), 0..1), Err(ReadError::OtherHeader));
    let Err(ReadError::NoManifest { absent, .. }) = net.read(1, None, 0..1) else { panic!() };
    assert!(absent > NODES / 2);
}

#[test]
fn columns_that_nobody_has_do_not_crowd_out_the_rest_of_their_band() {
    // Each band's last two columns are all that is left, and only one node has each.
    let mut net = net_with_a_blob();
    let keeper = |column: u16| {
        let mut mates = (0..NODES).filter(|&it| net.band(it, 0, Axis::Column).index == column / 4);
        mates.nth(usize::from(column % 4)).filter(|_| column % 4 >= 2)
    };
    let keepers: Vec<_> = (0..16).map(keeper).collect();
    net.tamper = Box::new(move |from, _, bytes| match Datagram::decode(bytes.clone()) {
        Ok(Datagram::Open(Message::Cells(Cells { line, .. }))) => {
            let is_kept = keepers[usize::from(line.index())] == Some(from);
            (line.axis() == Axis::Column && is_kept).then_some(bytes)
        }
        _ => Some(bytes),
    });
    for turn in 0..200 {
        let read = net.read(0, None, 0..LENGTH);
        assert_eq!(read.map(|read| read.bytes == blob(0, LENGTH)), Ok(true), "read {turn}");
    }
}

fn decline(reason: Declined) -> Bytes {
    Datagram::Open(Message::Decline { slot: 0, reason }).encode()
}

/// Whether a datagram is a page or cells on its way to a reader.
fn is_answer(to: usize, bytes: &Bytes) -> bool {
    to > NODES && matches!(Datagram::decode(bytes.clone()), Ok(Datagram::Open(_)))
}

#[test]
fn busy_or_silent_custodians_are_not_taken_for_no_blob_even_if_every_colluder_says_so() {
    for honest_say in [None, Some(decline(Declined::Busy))] {
        let (mut net, is_told) = (net_with_a_blob(), honest_say.is_some());
        net.tamper = Box::new(move |from, to, bytes| match is_answer(to, &bytes) {
            true if from % 5 < 3 => Some(decline(Declined::Absent)),
            true => honest_say.clone(),
            false => Some(bytes),
        });
        let outcome = net.read(0, None, 0..1);
        let Err(ReadError::Unanswered { busy, .. }) = outcome else { panic!("{outcome:?}") };
        assert_eq!(busy > NODES / 3, is_told);
    }
}

#[test]
fn a_read_succeeds_where_one_answer_in_fifty_comes_and_colluders_only_say_busy() {
    let (mut net, rng) = (net_with_a_blob(), RefCell::new(ChaCha8Rng::seed_from_u64(0)));
    net.tamper = Box::new(move |from, to, bytes| match rng.borrow_mut().random_range(0..50) {
        _ if !is_answer(to, &bytes) => Some(bytes),
        _ if from % 5 < 3 => Some(decline(Declined::Busy)),
        0 => Some(bytes),
        1..6 => Some(decline(Declined::Busy)),
        _ => None,
    });
    assert_eq!(net.read(0, None, 0..LENGTH).map(|it| it.bytes == blob(0, LENGTH)), Ok(true));
}
