use std::cell::Cell;

use futures_util::FutureExt;
use futures_util::future::join_all;
use tokio::time::sleep;

use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn party(number: u64) -> Party {
    Party::Client(number)
}

#[tokio::test]
async fn a_party_with_many_calls_holds_half_and_keeps_no_other_waiting() {
    let ration = Ration::new("reads", 8, 1.0);
    let mut calls: Vec<_> = (0..20).map(|_| Box::pin(ration.claim(party(1), 2))).collect();
    let held: Vec<_> = calls.iter_mut().filter_map(|call| call.now_or_never()).collect();
    assert_eq!(held.len(), 2);
    assert!(ration.claim(party(2), 4).now_or_never().is_some());
    drop((held, calls));
    let state = ration.0.lock();
    assert_eq!((state.free, state.accounts.len(), state.waiting.len()), (8, 0, 0));
}

#[tokio::test(start_paused = true)]
async fn whoever_holds_most_loses_its_idlest_connection_and_never_a_busy_one() {
    let ration = Ration::new("connections", 4, f64::INFINITY);
    let seize = |number| ration.seize(party(number), 60 * SECOND).unwrap();
    let claims = [seize(1), seize(2), seize(2), seize(2)];
    claims[1].set_due(None);
    let _newcomer = seize(2);
    assert_eq!(claims.map(|claim| claim.is_revoked()), [false, false, true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_burst_from_one_address_displaces_idlers_at_many() {
    let ration = Ration::new("connections", 100, f64::INFINITY);
    let _idlers: Vec<_> = (0..100).map(|host| ration.seize(party(host), SECOND)).collect();
    sleep(2 * SECOND).await;
    let burst: Vec<_> = (0..64).flat_map(|_| ration.seize(party(1000), SECOND)).collect();
    assert_eq!(burst.iter().filter(|claim| !claim.is_revoked()).count(), 64);
}

#[tokio::test(start_paused = true)]
async fn a_paced_claim_gives_way_only_to_a_far_smaller_party_or_when_it_is_overdue() {
    let (ration, began) = (Ration::new("bytes", 90, f64::INFINITY), Instant::now());
    let claims = [1, 1, 2].map(|number| ration.try_claim(party(number), 30).unwrap());
    claims.iter().for_each(|claim| claim.set_due(Some(began + 10 * SECOND)));
    let _small = ration.claim(party(3), 10).now_or_never().unwrap();
    assert_eq!(claims.each_ref().map(Claim::is_revoked), [false, true, false]);
    let _equal = ration.claim(party(4), 30).await;
    assert_eq!(began.elapsed().as_secs(), 10);
}

#[tokio::test(start_paused = true)]
async fn a_claim_of_nearly_everything_is_not_passed_for_ever_by_smaller_ones() {
    // The worst moment to come is just after the others have asked again, as they do at whole seconds.
    let moments = (19_999..25_000).step_by(1000).flat_map(|ms| [ms, ms + 1]);
    let crowds = [(1, 2), (4, 1), (8, 2)];
    for (ms, (parties, each)) in moments.flat_map(|ms| crowds.map(|crowd| (ms, crowd))) {
        let ration = Ration::new("bytes", 144, 2.0);
        let busy = async |index: u32| {
            sleep(SECOND * index).await;
            loop {
                let _claim = ration.claim(party((index % parties).into()), 32).await;
                sleep(5 * SECOND).await;
            }
        };
        let large = async {
            sleep(Duration::from_millis(ms)).await;
            timeout(15 * SECOND, ration.claim(party(99), 126)).await
        };
        // Within one instant the others act first, so a grant at exactly 15 s is never a timeout.
        tokio::select! {
            biased;
            _ = join_all((0..parties * each).map(busy)) => {}
            claim = large => assert!(claim.is_ok(), "at {ms} ms, beside {parties} parties"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_claim_is_granted_beside_many_small_ones_or_one_of_its_own() {
    for (parties, weight, own) in [(40, 1, 0), (8, 32, 1)] {
        let ration = Ration::new("bytes", 144, 2.0);
        let _own = ration.claim(party(99), own).await;
        let busy = async |index: u32| {
            sleep(SECOND * index / 8).await;
            loop {
                let _claim = ration.claim(party(index.into()), weight).await;
                sleep(5 * SECOND).await;
            }
        };
        let large = async {
            sleep(21 * SECOND).await;
            timeout(15 * SECOND, ration.claim(party(99), 126)).await
        };
        tokio::select! {
            biased;
            _ = join_all((0..parties).map(busy)) => {}
            claim = large => assert!(claim.is_ok(), "beside {parties} parties"),
        }
    }
}

#[tokio::test]
async fn small_claims_go_on_in_the_room_that_a_waiting_large_one_leaves() {
    let ration = Ration::new("bytes", 144, 2.0);
    let _earlier = ration.claim(party(98), 32).await;
    let mut large = Box::pin(ration.claim(party(99), 126));
    assert!((&mut large).now_or_never().is_none());
    let small = Vec::from_iter((0..30).flat_map(|key| ration.claim(party(key), 1).now_or_never()));
    assert_eq!(small.len(), 18);
}

#[tokio::test(start_paused = true)]
async fn only_a_party_whose_claim_has_waited_for_long_is_backlogged() {
    let ration = Ration::new("bytes", 1, 1.0);
    let _all = ration.claim(party(1), 1).await;
    let mut waiting = Box::pin(ration.claim(party(2), 1));
    for (wait, is_backlogged) in [(BACKLOGGED_AFTER - SECOND, false), (2 * SECOND, true)] {
        assert!(timeout(wait, &mut waiting).await.is_err());
        assert_eq!(
            [1, 2].map(|number| ration.is_backlogged(party(number))),
            [false, is_backlogged]
        );
    }
    drop(waiting);
    assert!(!ration.is_backlogged(party(2)));
}

/// What is served in 100 s, how much of that is a quiet party's 100 calls, and how many calls begin and are cut off, if
/// `hogs` together make `rate` calls a second. There is room for 16 of a quarter of a second, so for up to 64 a second.
async fn served(hogs: u64, rate: u32) -> (u32, u32, u32) {
    let (ration, counts) = (Ration::new("bytes", 16, 8.0), [0; 3].map(Cell::new));
    let call = async |(at, number)| {
        sleep(at).await;
        if ration.is_backlogged(party(number)) {
            return;
        }
        let mut pace = Pace::new(ration.claim(party(number), 1).await, 1, SECOND);
        let is_served = pace.step(sleep(SECOND / 4), |()| 1).await.is_some();
        for (count, is_meant) in
            counts.iter().zip([is_served, is_served && number == hogs, !is_served])
        {
            count.set(count.get() + u32::from(is_meant));
        }
    };
    let busy = (0..100 * rate).map(|index| (SECOND * index / rate, u64::from(index) % hogs));
    let quiet = (0..100).map(|second| (SECOND * second, hogs));
    _ = timeout(101 * SECOND, join_all(busy.chain(quiet).map(call))).await;
    counts.map(Cell::into_inner).into()
}

#[tokio::test(start_paused = true)]
async fn ten_times_the_capacity_costs_no_goodput_and_a_quiet_party_no_call() {
    for hogs in [1, 8] {
        let (peak, ..) = served(hogs, 64).await;
        let (all, quiet, cut_off) = served(hogs, 640).await;
        assert!(
            10 * all >= 9 * peak && 50 * cut_off <= all,
            "{all} of {peak}, and {cut_off} cut off"
        );
        assert_eq!(quiet, 100);
    }
}
