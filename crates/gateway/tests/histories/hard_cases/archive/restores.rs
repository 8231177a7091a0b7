//! A `data_dir` that is lost or goes back, alone or together with its archive.

use larkspur_rollup::bundle::ENTRY_BYTES;

use super::super::notes::world_and_files;
use super::*;
use crate::PutStatus;

fn later() -> Payload {
    Payload::new("a later batch".into())
}

#[tokio::test(start_paused = true)]
async fn an_offer_made_just_after_a_backup_is_not_denied() {
    let (world, shelf, files) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    assert!(timeout(SECOND, running.put(&batch())).await.is_err());
    let backup = files.copy();
    assert!(timeout(SECOND, running.put(&later())).await.is_err());
    drop(running);
    files.roll_back(backup);
    let running = world.start(&shelf, USUAL);
    sleep(SECOND).await;
    assert!(running.gateway.may_yet_publish(later().digest));
    sleep(3 * SLOT).await;
    assert_eq!(world.chain.truth().published[&later().digest], 1);
    assert!(!running.gateway.may_yet_publish(NEVER_PUT));
}

/// A backup that `is_torn` has copied the ledger later than the payloads and their receipts.
#[tokio::test(start_paused = true)]
async fn a_restore_without_data_dir_loses_no_put_of_the_last_hour() {
    for (is_torn, restarts) in [(false, false), (true, false), (false, true)] {
        let (world, shelf, files) = world_and_files().await;
        let running = world.start(&shelf, USUAL);
        running.put(&batch()).await;
        let mut backup = shelf.disk.lock().objects.clone();
        sleep(5 * SLOT).await;
        let slot = running.put(&later()).await.slot;
        drop(running);
        sleep(RETENTION / 4).await;
        let objects = shelf.disk.lock().objects.clone();
        backup.extend(objects.into_iter().filter(|(name, _)| is_torn && *name > path("puts")));
        shelf.disk.lock().objects = backup;
        files.roll_back(Default::default());
        if restarts {
            world.start(&shelf, USUAL).put(&Payload::new("a third batch".into())).await;
            // That run did not get as far as this slot.
            ["blobs", "kept"]
                .iter()
                .for_each(|folder| shelf.remove_all(&format!("{folder}/{slot}/")));
        }
        let running = world.start(&shelf, USUAL);
        sleep(OVER_AN_HOUR).await;
        assert_eq!(running.get(later().digest).await, Ok(later().bytes), "{is_torn} {restarts}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_own_namespaces_of_blobs_from_before_a_start_are_kept() {
    let (world, shelf, files) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    running.put(&batch()).await;
    let own = running.gateway.ledger.own().await.namespace_for(None, 1);
    let payload =
        |text: &'static str, namespace| Payload { namespace, ..Payload::new(text.into()) };
    let [logged, other] = ["logged", "other"].map(|name| name.parse().ok());
    let before = [payload("1", own), payload("2", logged), payload("3", other), payload("4", None)];
    for payload in &before {
        world.list(payload, 1).await;
    }
    drop(running);
    files.roll_back(Default::default());
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    running.gateway.keeper.recover_in(logged);
    let after = [payload("5", own), payload("6", logged)];
    for payload in &after {
        world.list(payload, 2).await;
    }
    let mut kept = Vec::new();
    for payload in before.iter().chain(&after) {
        kept.push(running.gateway.finder.is_archived(payload.digest).await);
    }
    assert_eq!(kept, [true, true, false, false, false, false]);
}

#[tokio::test(start_paused = true)]
async fn a_plain_restart_copies_nothing() {
    let (world, shelf, _) = world_and_files().await;
    let slot = world.start(&shelf, USUAL).put(&batch()).await.slot;
    let _running = world.start(&shelf, USUAL);
    sleep(5 * SLOT).await;
    let receipts = Archive::new(shelf, NETWORK).receipts(slot).await.unwrap();
    assert!(receipts.iter().all(|receipt| receipt.digest().is_some()), "{receipts:?}");
}

#[tokio::test(start_paused = true)]
async fn the_longest_puts_outlast_snapshots_of_both_folders() {
    for spare_bytes in [0, ENTRY_BYTES - 1, ENTRY_BYTES] {
        let (world, shelf, files) = world_and_files().await;
        let running = world.start(&shelf, USUAL);
        let (objects, notes) = (shelf.disk.lock().objects.clone(), files.copy());
        let payload =
            Payload::new(vec![1; running.gateway.payload_bytes_max() - spare_bytes].into());
        running.put(&payload).await;
        drop(running);
        shelf.disk.lock().objects = objects;
        files.roll_back(notes);
        let running = world.start(&shelf, USUAL);
        sleep(OVER_AN_HOUR).await;
        assert!(running.get(payload.digest).await == Ok(payload.bytes), "{spare_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_put_that_custodians_do_not_give_is_reported() {
    let (world, shelf, files) = world_and_files().await;
    world.start(&shelf, USUAL).put(&batch()).await;
    sleep(SECOND).await;
    ["blobs/", "kept/", "log/", "payloads/"].iter().for_each(|folder| shelf.remove_all(folder));
    files.roll_back(Default::default());
    world.chain.truth().custody.clear();
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    assert!(running.gateway.keeper.status().unarchived_slots > 0);
    sleep(OVER_AN_HOUR).await;
    assert_eq!(running.gateway.keeper.status().missed, 1);
}

#[tokio::test(start_paused = true)]
async fn a_put_that_snapshots_of_both_folders_lack_is_saved() {
    for is_control in [true, false] {
        let (world, shelf, files) = world_and_files().await;
        let running = world.start(&shelf, USUAL);
        running.put(&batch()).await;
        let (objects, notes) = (shelf.disk.lock().objects.clone(), files.copy());
        running.put(&later()).await;
        drop(running);
        shelf.disk.lock().objects = objects;
        if !is_control {
            files.roll_back(notes);
        }
        let running = world.start(&shelf, USUAL);
        sleep(OVER_AN_HOUR).await;
        demand(is_control, running.get(later().digest).await.is_ok(), "a put is lost");
    }
}

/// Such a backup is of bb811bb2, or the gateway was a standby when it was made.
#[tokio::test(start_paused = true)]
async fn a_backup_without_this_gateways_offers_loses_no_put_of_the_last_hour() {
    for starts_early in [false, true] {
        let (world, shelf, files) = world_and_files().await;
        let running = world.start(&shelf, USUAL);
        running.put(&batch()).await;
        let backup = shelf.disk.lock().objects.clone();
        running.put(&later()).await;
        drop(running);
        files.roll_back(Default::default());
        sleep(5 * SLOT).await;
        if starts_early {
            shelf.disk.lock().objects.clear();
            let (running, early) = (world.start(&shelf, USUAL), Payload::new("early".into()));
            assert!(running.gateway.put(&client(0), &early).await.is_err());
        }
        shelf.disk.lock().objects = backup;
        shelf.remove_all("puts/offered/");
        let running = world.start(&shelf, USUAL);
        sleep(OVER_AN_HOUR).await;
        assert_eq!(running.get(later().digest).await, Ok(later().bytes), "{starts_early}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_begins_or_joins_an_archive_keeps_no_blob_whole() {
    let (world, first, joiner) =
        (World::new().await, Shelf::with_data_dir(), Shelf::with_data_dir());
    world.list(&later(), 5).await;
    let running = world.start(&first, USUAL);
    running.put(&batch()).await;
    world.list(&later(), 5).await;
    joiner.disk.lock().objects = first.disk.lock().objects.clone();
    // Here all gateways have one key.
    joiner.remove_all("puts/offered/");
    let _joined = world.start(&joiner, USUAL);
    sleep(10 * SLOT).await;
    assert!(!joiner.disk.lock().objects.keys().any(|name| name.ends_with("/all")));
}

/// Whether a new gateway keeps blobs whole, on an archive whose first gateway stopped `idle` before.
async fn does_a_joiner_keep_blobs_whole(setup: Setup, idle: Duration) -> bool {
    let (world, first, joiner) =
        (World::new().await, Shelf::with_data_dir(), Shelf::with_data_dir());
    let running = world.start(&first, setup);
    running.queue(&batch()).await;
    world.list(&later(), 12).await;
    assert!(matches!(running.status(&batch()).await, Some(PutStatus::Published(_))), "set-up");
    joiner.disk.lock().objects = first.disk.lock().objects.clone();
    // Here all gateways have one key.
    joiner.remove_all("puts/offered/");
    sleep(idle).await;
    let _joined = world.start(&joiner, setup);
    sleep(10 * SLOT).await;
    joiner.disk.lock().objects.keys().any(|name| name.ends_with("/all"))
}

#[tokio::test(start_paused = true)]
async fn a_joiner_keeps_no_blob_whole_however_late_decisions_are() {
    for slots_late in [0, 1, 3, 4] {
        let setup = Setup { decisions_late: slots_late * SLOT, ..USUAL };
        assert!(!does_a_joiner_keep_blobs_whole(setup, 5 * SLOT).await, "{slots_late} late");
        assert!(!does_a_joiner_keep_blobs_whole(setup, Duration::ZERO).await, "{slots_late} late");
    }
}

#[tokio::test(start_paused = true)]
async fn decisions_in_epochs_feign_no_unattended_archive() {
    for (is_control, epoch_slots) in [(true, 1), (false, 8)] {
        let setup = Setup { epoch_slots, ..USUAL };
        let keeps_whole = does_a_joiner_keep_blobs_whole(setup, Duration::ZERO).await;
        demand(is_control, !keeps_whole, "a standby keeps blobs whole");
    }
}

/// The backup has copied `puts/` later than the payloads and their receipts.
#[tokio::test(start_paused = true)]
async fn an_outcome_without_its_payload_confirms_no_repeat() {
    for lost in [&["blobs/", "kept/", "payloads/", "puts/offered/"][..], &["blobs/"]] {
        let (world, shelf, files) = world_and_files().await;
        let running = world.start(&shelf, USUAL);
        running.queue(&batch()).await;
        sleep(50 * SLOT).await;
        running.queue(&later()).await;
        sleep(3 * SLOT).await;
        drop(running);
        lost.iter().for_each(|folder| shelf.remove_all(folder));
        files.roll_back(Default::default());
        let running = world.start(&shelf, USUAL);
        running.gateway.put_durably(&client(0), later()).await.unwrap();
        let slot = loop {
            match running.status(&later()).await {
                Some(PutStatus::Published(place)) => break place.slot,
                Some(PutStatus::Queued { .. }) => sleep(SECOND).await,
                status => panic!("{status:?}"),
            }
        };
        assert!(shelf.has(&format!("blobs/{slot}/0")), "without {lost:?}");
        assert_eq!(world.chain.truth().published[&later().digest], 1);
    }
}

#[tokio::test(start_paused = true)]
async fn an_outcome_without_its_payload_is_reported() {
    let (world, shelf, files) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    running.queue(&batch()).await;
    sleep(OVER_AN_HOUR).await;
    drop(running);
    ["blobs/", "inventory/", "kept/"].iter().for_each(|folder| shelf.remove_all(folder));
    files.roll_back(Default::default());
    let running = world.start(&shelf, USUAL);
    sleep(RETENTION / 4).await;
    assert_eq!(running.gateway.keeper.status().damaged_slots, 1);
    shelf.remove_all("kept/");
    sleep(RETENTION / 4).await;
    assert_eq!(running.gateway.keeper.status().damaged_slots, 0, "it cannot be given up");
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_was_cut_short_denies_no_outcome() {
    let (world, shelf, _) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    sleep(SLOT).await;
    let mut backup = shelf.disk.lock().objects.clone();
    for payload in [batch(), later()] {
        running.queue(&payload).await;
        sleep(3 * SLOT).await;
    }
    let published = running.status(&batch()).await;
    drop(running);
    sleep(OVER_AN_HOUR).await;
    let (objects, repaired) = (shelf.disk.lock().objects.clone(), later().id().to_string());
    backup.extend(objects.into_iter().filter(|(name, _)| name.ends_with(&repaired)));
    shelf.disk.lock().objects = backup;
    assert_eq!(world.start(&shelf, USUAL).status(&batch()).await, published);
}

#[tokio::test(start_paused = true)]
async fn outcomes_from_before_an_upgrade_outlast_a_restore() {
    let (world, shelf, files) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    sleep(SLOT).await;
    let backup = shelf.disk.lock().objects.clone();
    running.queue(&batch()).await;
    sleep(3 * SLOT).await;
    let published = running.status(&batch()).await;
    drop(running);
    files.roll_back(
        files.copy().into_iter().filter(|(name, _)| !name.starts_with("outcomes")).collect(),
    );
    let upgraded = world.start(&shelf, USUAL);
    sleep(2 * SLOT).await;
    drop(upgraded);
    shelf.disk.lock().objects = backup;
    assert_eq!(world.start(&shelf, USUAL).status(&batch()).await, published);
}

#[tokio::test(start_paused = true)]
async fn a_put_that_a_backup_lacks_is_found_for_a_relay_before_it_is_mended() {
    let (world, shelf, _) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    let slot = running.put(&batch()).await.slot;
    drop(running);
    shelf.remove_all("kept/");
    // So the receipt cannot come back before the search.
    shelf.disk.lock().condition = Condition::Full;
    let running = world.start_untold(&shelf, USUAL);
    let found = running.gateway.keeper.find_puts(&[slot], &BTreeSet::new()).await;
    assert!(matches!(found.as_deref(), Ok([(_, true)])), "{found:?}");
    sleep(SLOT).await;
    assert_eq!(running.gateway.ledger.archive.returned_puts(), [slot].into());
}
