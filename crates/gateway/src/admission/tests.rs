use std::future::{pending, ready};

use futures_util::future::join_all;
use larkspur_grid::Side;
use larkspur_wire::{Network, SLOT};
use tokio::time::timeout;

use super::*;

const BLOB: usize = Side::MIN.capacity_bytes();

fn admission() -> Admission {
    let patience = Duration::from_secs(64);
    let network = Network { side: Side::MIN, ..Network::full_size([0; 32]) };
    Admission::new(SLOT, patience, &Memory::new(&network, patience, None))
}

fn client(key: u8) -> Client {
    Client { party: Party::Key([key; 32]), name: String::new(), quota: None }
}

#[test]
fn hogs_are_refused_while_another_client_still_fits_a_whole_blob() {
    let admission = admission();
    let hog = |key| admission.admit(&client(key), 1000).ok();
    let claims: Vec<_> = (0..1000).filter_map(|turn| hog((turn % 8) as u8)).collect();
    assert!(claims.len() * 1000 > 3 * BLOB && claims.len() * 1000 < 5 * BLOB);
    assert!(admission.admit(&client(9), BLOB).is_ok());
}

#[test]
fn a_hog_and_a_whole_blob_together_leave_room_for_a_modest_client() {
    let admission = admission();
    let _hog: Vec<_> = std::iter::from_fn(|| admission.admit(&client(1), BLOB / 4).ok()).collect();
    let _whale = admission.admit(&client(2), BLOB).unwrap();
    let modest: Vec<_> = (0..6).map(|_| admission.admit(&client(3), BLOB / 32)).collect();
    assert!(modest.iter().all(Result::is_ok));
}

#[test]
fn no_more_is_taken_on_than_the_blob_being_confirmed_and_those_within_the_patience_hold() {
    let admission = admission();
    let claims: Vec<_> = (0..64).map(|key| admission.admit(&client(key), BLOB * 2 / 3)).collect();
    assert_eq!(claims.iter().flatten().count(), 6);
}

#[tokio::test(start_paused = true)]
async fn clients_with_one_large_put_each_cost_a_quiet_client_no_put() {
    for large in [BLOB, BLOB / 2 + 1, BLOB / 3, BLOB / 8, BLOB / 20] {
        let admission = admission();
        let put = async |key, bytes| {
            let _room = admission.admit(&client(key), bytes)?;
            sleep(SLOT).await;
            Ok::<_, PutRefusal>(())
        };
        let busy = async |key| loop {
            if put(key, large).await.is_err() {
                sleep(SLOT / 12).await;
            }
        };
        let quiet = async |turn| {
            sleep(SLOT / 4 * turn).await;
            put(255, BLOB / 200).await
        };
        tokio::select! {
            _ = join_all((0..200).map(busy)) => {}
            puts = join_all((1..=30).map(quiet)) => assert_eq!(puts, vec![Ok(()); 30], "beside {large}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_is_stuck_takes_one_put_of_each_client_until_one_is_served() {
    cov_mark::check!(gateway_is_stuck);
    let admission = admission();
    let check = |key| admission.admit(&client(key), 1).map(drop);
    let first = admission.admit(&client(1), 1).unwrap();
    _ = timeout(admission.patience, admission.watch::<()>(pending(), || STUCK_SLOTS * SLOT)).await;
    assert_eq!(check(1), Err(PutRefusal::Stuck));
    drop(first);
    let _probe = admission.admit(&client(2), 1).unwrap();
    assert_eq!((check(2), check(3)), (Err(PutRefusal::Stuck), Ok(())));
    admission.watch(ready(Ok(())), || STUCK_SLOTS * SLOT).await.unwrap();
    assert_eq!(check(2), Ok(()));
}
