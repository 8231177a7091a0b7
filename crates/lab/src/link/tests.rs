use larkspur_wire::Timing;

use super::*;
use crate::population::LabTime;
use crate::scenario::Scenario;
use crate::world::World;

const FULL: usize = PACKET_BYTES_MAX - HEADERS_BYTES;

fn population(text: &str) -> Population {
    let text = format!("links.latency = '80ms'\nlinks.jitter_ms = 0\n{text}");
    Population::new(Scenario::parse_on(&text, 50.0).unwrap(), World::built_in()).unwrap()
}

#[test]
fn a_burst_is_paced_until_the_queue_is_full() {
    let mut link = Link::new(&population("links.loss = 0"), Who::Node(0));
    let fates: Vec<_> = (0..300).map(|_| link.send(Duration::ZERO, FULL, 0)).collect();
    // 1,500 B take 480 us at 25 Mbit/s, so 100 ms hold 208 behind the one being sent.
    assert_eq!(fates[1].unwrap().arrives, Duration::from_micros(40_960));
    assert!(fates[208].is_ok());
    assert_eq!(fates[209], Err(Dropped::Uplink));
    assert_eq!(link.send(Timing::DEFAULT.slot_start(0), FULL + 1, 0), Err(Dropped::Oversize));
}

#[test]
fn a_policer_passes_its_bucket_at_once_and_drops_the_rest() {
    let mut link = Link::new(&population("links.policer_kb = 16"), Who::Node(0));
    for flight in [arriving(0), arriving(10)] {
        let fates = Vec::from_iter((0..11).map(|_| link.receive(flight, FULL)));
        assert_eq!(fates[..10], [Ok(flight.arrives); 10]);
        assert_eq!(fates[10], Err(Dropped::Downlink));
    }
}

#[test]
fn a_narrow_path_drops_only_long_packets() {
    let mut link = Link::new(&population("links.loss = 0\nlinks.mtu = 1400"), Who::Node(0));
    assert!(link.send(Duration::ZERO, 1372, 0).is_ok());
    assert_eq!(link.send(Duration::ZERO, 1373, 0), Err(Dropped::Oversize));
}

#[test]
fn losses_have_the_share_and_the_run_length_asked_for() {
    let mut link = Link::new(&population("links.loss = 0.03\nlinks.loss_burst = 3"), Who::Node(0));
    let lost: Vec<bool> =
        (0..1_000_000).map(|ms| link.send(Duration::from_millis(ms), 1, 0).is_err()).collect();
    let losses = lost.iter().filter(|&&lost| lost).count();
    let runs = lost.windows(2).filter(|pair| pair == &[false, true]).count();
    assert!(losses.abs_diff(30_000) < 1500 && runs.abs_diff(10_000) < 500, "{losses} {runs}");
}

#[test]
fn a_partition_cuts_off_the_builder_until_it_ends() {
    let population = population("links.loss = 0\n[[fault]]\nkind = 'partition'");
    let strikes = population.strikes(Timing::DEFAULT.slot_start(0)..Timing::DEFAULT.slot_start(1));
    let [mut one, mut other] = [&strikes[0], &strikes[1]].map(|strike| {
        let mut link = Link::new(&population, Who::Node(strike.node));
        link.impair(strike, strike.at);
        link
    });
    let mut builder = Link::new(&population, Who::Builder(0));
    let mut reaches = |from: &mut Link, at| one.receive(from.send(at, 1, 0).unwrap(), 1).is_ok();
    assert!(reaches(&mut other, Timing::DEFAULT.slot_start(0)));
    assert!(!reaches(&mut builder, Timing::DEFAULT.slot_start(0)));
    assert!(reaches(&mut builder, Timing::DEFAULT.slot_start(1)));
}

/// The link of a node that `fault` strikes at the start of slot 0, on a path that loses nothing.
fn struck(fault: &str) -> Link {
    let population = population(&format!("links.loss = 0\n[[fault]]\n{fault}"));
    let strike =
        &population.strikes(Timing::DEFAULT.slot_start(0)..Timing::DEFAULT.slot_start(1))[0];
    let mut link = Link::new(&population, Who::Node(strike.node));
    link.impair(strike, strike.at);
    link
}

fn arriving(ms: u64) -> Flight {
    Flight { arrives: Timing::DEFAULT.slot_start(0) + Duration::from_millis(ms), side: 0 }
}

#[test]
fn framing_takes_time_on_the_downlink_only() {
    let mut link = Link::new(&population("links.loss = 0\nlinks.framing_bytes = 18"), Who::Node(0));
    let (flight, len) = (arriving(0), 100 - HEADERS_BYTES);
    assert_eq!(link.receive(flight, len), Ok(flight.arrives + Duration::from_nanos(118 * 160)));
    assert_eq!(link.depart(Duration::ZERO, len).unwrap().arrives, Duration::from_nanos(100 * 320));
}

#[test]
fn a_stall_holds_more_than_a_queue_would_and_passes_it_on_in_order() {
    let mut link = struck("kind = 'stall'\nfor = '1s'");
    let down: Vec<_> = (0..3000).map(|ms| link.receive(arriving(ms), FULL).unwrap()).collect();
    let up: Vec<_> =
        (0..3000).map(|ms| link.depart(arriving(ms).arrives, FULL).unwrap().arrives).collect();
    for through in [down, up] {
        assert!(through.is_sorted() && through[0] > arriving(1000).arrives);
        assert!(through[2999] < arriving(3000).arrives, "the link has caught up");
    }
}

#[test]
fn a_crowd_takes_its_share_of_the_downlink_while_it_lasts() {
    let share_through = |load, during: std::ops::Range<u64>| {
        let mut link = struck(&format!("kind = 'crowd'\nfor = '10s'\nload = {load}"));
        let total = during.clone().count() as f64;
        during.filter(|&ms| link.receive(arriving(ms), 1).is_ok()).count() as f64 / total
    };
    assert_eq!(share_through(0.8, 0..10_000), 1.0);
    assert!((0.18..0.23).contains(&share_through(5.0, 0..10_000)));
    assert_eq!(share_through(5.0, 10_001..11_000), 1.0);
}

#[test]
fn a_detour_delays_or_loses_and_may_spare_the_colluders() {
    let (during, after) = (arriving(0).arrives, arriving(3000).arrives);
    let mut link = struck("kind = 'detour'\ndelay = '150ms'");
    assert_eq!(link.detour(during, true), Ok(Duration::from_millis(150)));
    assert_eq!(link.detour(after, true), Ok(Duration::ZERO));
    let mut link = struck("kind = 'detour'\nloss = 1.0\nspares_colluders = true");
    assert_eq!(link.detour(during, false), Err(Dropped::Path));
    assert_eq!(link.detour(during, true), Ok(Duration::ZERO));
    assert!(link.depart(during, 1).is_ok() && link.receive(arriving(0), 1).is_ok());
}

#[test]
fn a_spread_fault_begins_at_each_node_by_itself_and_unsteadies_those_that_it_reaches_in_time() {
    let population = population("[[fault]]\nkind = 'stall'\nat = '3s'\nspread = '2s'");
    let strikes = population.strikes(Timing::DEFAULT.slot_start(0)..Timing::DEFAULT.slot_start(1));
    let is_stalled_at_4_s = |strike: &&Strike| {
        let mut link = Link::new(&population, Who::Node(strike.node));
        link.impair(strike, strike.at);
        let is_stalled = link.receive(arriving(4000), 1).unwrap() > arriving(5000).arrives;
        assert_eq!(population.is_steady(strike.node, 0), !is_stalled);
        is_stalled
    };
    assert!((200..300).contains(&strikes.iter().filter(is_stalled_at_4_s).count()));
}
