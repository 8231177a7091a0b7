//! Troubles that an operator or a client has ended, and that must not come back for good.

use super::super::notes::world_and_files;
use super::*;
use crate::PutStatus;

/// Has a gateway publish a durable put of the batch and stop. Gives the slot.
async fn published_durably(world: &World, shelf: &Arc<Shelf>) -> u64 {
    let running = world.start(shelf, USUAL);
    running.queue(&batch()).await;
    sleep(4 * SLOT).await;
    match running.status(&batch()).await {
        Some(PutStatus::Published(place)) => place.slot,
        status => panic!("set-up: {status:?}"),
    }
}

/// Removes the payloads of `slot`, and both copies of their receipts.
fn remove_payloads(shelf: &Shelf, files: &Memory, slot: u64) {
    ["blobs", "kept"].iter().for_each(|folder| shelf.remove_all(&format!("{folder}/{slot}/")));
    let note = format!("receipts/{slot}");
    files.roll_back(files.copy().into_iter().filter(|(name, _)| *name != note).collect());
}

/// A gateway whose operator has removed the false record by which a durable put was published.
async fn corrected_gateway() -> (World, Running) {
    let (world, shelf, files) = world_and_files().await;
    let slot = published_durably(&world, &shelf).await;
    let lie = world.chain.truth().decisions[slot as usize].0.clone();
    world.chain.truth().decisions[slot as usize].0 =
        Arc::new(Decision { accepted: None, ..Decision::clone(&lie) });
    remove_payloads(&shelf, &files, slot);
    shelf.remove(&format!("slots/{slot}"));
    shelf.remove_all("index/");
    let running = world.start(&shelf, USUAL);
    sleep(RETENTION / 4).await;
    (world, running)
}

#[tokio::test(start_paused = true)]
async fn an_outcome_casts_no_doubt_on_a_corrected_record() {
    let (_world, running) = corrected_gateway().await;
    assert_eq!(running.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
    assert_eq!(running.gateway.keeper.status().damaged_slots, 0);
}

#[tokio::test(start_paused = true)]
async fn a_corrected_record_takes_back_its_outcomes() {
    let (_world, running) = corrected_gateway().await;
    let status = running.status(&batch()).await;
    assert!(matches!(status, Some(PutStatus::Failed(_))), "{status:?}");
    running.queue(&batch()).await;
    sleep(3 * SLOT).await;
    assert!(matches!(running.status(&batch()).await, Some(PutStatus::Published(_))));
    assert_eq!(running.get(batch().digest).await, Ok(batch().bytes));
}

#[tokio::test(start_paused = true)]
#[ignore = "limit archive-40: BROKEN: the slot is damaged again"]
async fn a_slot_that_was_given_up_before_an_upgrade_stays_so() {
    for is_control in [true, false] {
        let (world, shelf, files) = world_and_files().await;
        let slot = published_durably(&world, &shelf).await;
        let running = world.start(&shelf, USUAL);
        sleep(OVER_AN_HOUR).await;
        drop(running);
        remove_payloads(&shelf, &files, slot);
        // bb811bb2 wrote neither.
        ["inventory/", "reported/"].iter().for_each(|folder| shelf.remove_all(folder));
        let running = world.start(&shelf, USUAL);
        sleep(RETENTION / 4).await;
        if is_control {
            shelf.remove_all(&format!("kept/{slot}/"));
            sleep(RETENTION / 4).await;
        }
        let holds = running.gateway.keeper.status().damaged_slots == 0;
        demand(is_control, holds, "the slot is damaged again");
    }
}

#[tokio::test(start_paused = true)]
async fn the_client_is_asked_about_an_old_dispute_until_it_agrees() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let (running, unknown) = (world.start(&shelf, USUAL), Commitment::Keccak(NEVER_PUT));
    let truth = Decision::clone(&*world.next_decision().await);
    let (slot, lie) = (truth.info.slot, Decision { accepted: None, ..truth.clone() });
    sleep(OVER_AN_HOUR).await;
    assert!(!tell(&running.gateway, &Arc::new(lie.clone())).await);
    drop(running);
    let running = world.start(&shelf, USUAL);
    for answer in [lie, truth] {
        assert_eq!(running.insist(&unknown).await, Err(GetRefusal::Disputed(slot)));
        assert_eq!(running.gateway.ledger.wanted_history(), Some(slot));
        running.gateway.ledger.take_history(vec![answer]).await;
    }
    sleep(SLOT).await;
    assert_eq!(running.insist(&unknown).await, Err(GetRefusal::Unknown));
    drop(running);
    assert_eq!(world.start(&shelf, USUAL).insist(&unknown).await, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
async fn what_an_earlier_version_never_kept_of_an_empty_blob_is_no_damage() {
    for was_kept in [false, true] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let setup = Setup { everything: true, ..USUAL };
        let running = world.start(&shelf, setup);
        sleep(4 * SLOT).await;
        drop(running);
        shelf.remove_all("blobs/1/");
        if !was_kept {
            shelf.remove("kept/1/table");
        }
        let running = world.start(&shelf, setup);
        sleep(4 * SLOT).await;
        assert!(shelf.has("blobs/1/evidence"));
        assert_eq!(running.gateway.keeper.status().mended, u64::from(was_kept));
    }
}
