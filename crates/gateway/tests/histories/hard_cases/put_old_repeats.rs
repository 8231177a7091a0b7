//! A durable put of bytes that were published over half an hour ago is a new put, with its own outcome.

use super::notes::world_and_files;
use super::put_lines::{assert_in_order, batches};
use super::*;
use crate::PutStatus;
use crate::notebook::Files;
use crate::repeats::REPEATS_WITHIN;
use crate::retrieval::archive::outcomes::Outcome;

/// The name under which bb811bb2 queues the batch.
fn old_file() -> String {
    format!("puts/{}+{:032x}+1", batch().id(), 77)
}

fn failure_object() -> String {
    format!("puts/failed/{:02x}/{}", batch().digest.0[0], batch().id())
}

#[tokio::test(start_paused = true)]
async fn an_old_trail_confirms_no_new_put() {
    // The first ages lie around the end of the half hour.
    let ages = (0..5).map(|step| REPEATS_WITHIN - SLOT + step * 9 * SECOND);
    for (case, age) in ages.chain([45 * 60 * SECOND, OVER_AN_HOUR]).enumerate() {
        let (world, shelf, _) = world_and_files().await;
        let mut running = world.start(&shelf, USUAL);
        if case % 2 == 0 {
            assert!(timeout(SECOND, running.put(&batch())).await.is_err(), "set-up");
        } else {
            running.put(&batch()).await;
            drop(running);
            running = world.start(&shelf, USUAL);
        }
        sleep(age).await;
        let mut line = batches(6);
        for payload in &line {
            running.queue(payload).await;
        }
        let answer = running.gateway.put_durably(&client(0), batch()).await.unwrap();
        line.extend(matches!(answer, PutStatus::Queued { .. }).then(batch));
        sleep(5 * SLOT).await;
        println!("{age:?}: {answer:?}");
        assert_in_order(&running, &line).await;
        assert_eq!(world.chain.truth().published[&batch().digest], line.len() - 5);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_that_the_last_release_has_queued_is_published() {
    for (minutes, is_durable, copies) in [(5, true, 1), (40, false, 2), (70, true, 2)] {
        let (world, shelf, files) = world_and_files().await;
        let running = world.start(&shelf, USUAL);
        match is_durable {
            true => running.queue(&batch()).await,
            false => _ = running.put(&batch()).await,
        }
        sleep(minutes * 60 * SECOND).await;
        running.put(&Payload::new("takes the first one's trail away".into())).await;
        drop(running);
        files.store(&old_file(), &batch().bytes).unwrap();
        let running = world.start(&shelf, USUAL);
        sleep(5 * SLOT).await;
        assert_eq!(world.chain.truth().published[&batch().digest], copies, "{minutes}");
        let status = running.status(&batch()).await;
        assert!(matches!(status, Some(PutStatus::Published(it)) if (it.slot > 5) == (copies > 1)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_that_fails_is_not_reported_as_published() {
    let site = super::put_backups::Site::new();
    let mut running = site.world.start(&site.shelf, USUAL);
    running.queue(&batch()).await;
    site.pass(160, true, false).await;
    assert_in_order(&running, &[batch()]).await;
    for _ in 0..2 {
        running.queue(&batch()).await;
        let backup = site.shelf.disk.lock().objects.clone();
        site.pass(64, false, false).await;
        let told = running.status(&batch()).await;
        assert!(matches!(told, Some(PutStatus::Failed(_))), "{told:?}");
        // The notes give the failure back to an archive that has lost it.
        drop(running);
        site.shelf.disk.lock().objects = backup;
        running = site.world.start(&site.shelf, USUAL);
        site.pass(4, true, false).await;
        assert!(matches!(running.status(&batch()).await, Some(PutStatus::Failed(_))));
    }
    running.queue(&batch()).await;
    site.pass(4, true, false).await;
    let status = running.status(&batch()).await;
    assert!(matches!(status, Some(PutStatus::Published(place)) if place.slot > 160));
}

#[tokio::test(start_paused = true)]
async fn an_old_trail_leaves_no_doubt_about_a_failure() {
    let site = super::put_backups::Site::new();
    let running = site.world.start(&site.shelf, USUAL);
    let hang_up = async { timeout(NOTICE / 2, running.put(&batch())).await.is_err() };
    assert!(tokio::join!(hang_up, site.pass(250, true, false)).0, "set-up");
    assert_eq!(site.world.chain.truth().published[&batch().digest], 1, "set-up");
    running.queue(&batch()).await;
    site.pass(64, false, false).await;
    assert_eq!(
        running.status(&batch()).await,
        Some(PutStatus::Failed(PutRefusal::Late.to_string()))
    );
}

#[tokio::test(start_paused = true)]
async fn a_failure_outranks_an_earlier_success_that_was_unreadable() {
    let (world, shelf, _) = world_and_files().await;
    let (running, id) = (world.start(&shelf, USUAL), batch().id());
    running.queue(&batch()).await;
    sleep(3 * SLOT).await;
    assert_in_order(&running, &[batch()]).await;
    shelf.spoil_sector(&format!("puts/published/{:02x}/{id}", id.digest.0[0]));
    let failure = Outcome::Failed("too late".into());
    running.gateway.outcomes.record(id, 3, &failure).await.unwrap();
    shelf.unreadable.lock().unwrap().clear();
    assert!(matches!(running.status(&batch()).await, Some(PutStatus::Failed(_))));
}

/// Starts a gateway that has published the batch, after a failure if it `has_failed`.
async fn publish_batch(world: &World, shelf: &Arc<Shelf>, has_failed: bool) -> Running {
    let running = world.start(shelf, USUAL);
    if has_failed {
        let failure = Outcome::Failed("too late".into());
        running.gateway.outcomes.record(batch().id(), 0, &failure).await.unwrap();
        sleep(2 * SLOT).await;
    }
    running.queue(&batch()).await;
    sleep(4 * SLOT).await;
    assert_in_order(&running, &[batch()]).await;
    running
}

#[tokio::test(start_paused = true)]
async fn a_status_waits_for_the_failure_that_a_restore_took_away() {
    let (world, shelf, _) = world_and_files().await;
    let running = publish_batch(&world, &shelf, false).await;
    let (backup, failure) = (shelf.disk.lock().objects.clone(), Outcome::Failed("late".into()));
    running.gateway.outcomes.record(batch().id(), 99, &failure).await.unwrap();
    for later in batches(6) {
        sleep(SLOT).await;
        running.gateway.outcomes.record(later.id(), 0, &failure).await.unwrap();
    }
    drop(running);
    shelf.disk.lock().objects = backup;
    let status = world.start(&shelf, USUAL).status(&batch()).await;
    assert!(matches!(status, Some(PutStatus::Failed(_))), "{status:?}");
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-48: BROKEN: it has the earlier put's status"]
async fn an_older_failure_in_a_backup_hides_no_failure_of_a_repeat() {
    for is_control in [true, false] {
        let (world, shelf, _) = world_and_files().await;
        let (running, failure) = (world.start(&shelf, USUAL), Outcome::Failed("late".into()));
        sleep(SLOT).await;
        let without_failure = shelf.disk.lock().objects.clone();
        running.gateway.outcomes.record(batch().id(), 0, &failure).await.unwrap();
        let backup = if is_control { without_failure } else { shelf.disk.lock().objects.clone() };
        sleep(2 * SLOT).await;
        running.queue(&batch()).await;
        sleep(4 * SLOT).await;
        assert_in_order(&running, &[batch()]).await;
        running.gateway.outcomes.record(batch().id(), 99, &failure).await.unwrap();
        assert!(matches!(running.status(&batch()).await, Some(PutStatus::Failed(_))), "set-up");
        drop(running);
        shelf.disk.lock().objects = backup;
        let running = world.start(&shelf, USUAL);
        let mut was_published = false;
        for _ in 0..36 {
            let status = running.gateway.status(batch().id()).await;
            was_published |= matches!(status, Ok(Some(PutStatus::Published(_))));
            sleep(SECOND).await;
        }
        let status = running.status(&batch()).await;
        assert!(matches!(status, Some(PutStatus::Failed(_))), "it is never repaired: {status:?}");
        demand(is_control, !was_published, "it has the earlier put's status");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_failure_beside_a_success_is_repaired_to_the_latest_one() {
    for has_failed_again in [false, true] {
        let (world, shelf, _) = world_and_files().await;
        let running = publish_batch(&world, &shelf, true).await;
        if has_failed_again {
            let failure = Outcome::Failed("late again".into());
            running.gateway.outcomes.record(batch().id(), 99, &failure).await.unwrap();
        }
        let truth = running.gateway.status(batch().id()).await;
        // The damage comes at several points of a round of checks.
        for pause in 0..12 {
            sleep(pause * SECOND).await;
            shelf.disk.lock().objects.insert(path(&failure_object()), "rot".into());
            let repaired = async {
                loop {
                    if let status @ Ok(_) = running.gateway.status(batch().id()).await {
                        return status;
                    }
                    sleep(SECOND / 4).await;
                }
            };
            assert_eq!(timeout(5 * SLOT, repaired).await.expect("it is repaired"), truth);
        }
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-43: BROKEN: it has no status"]
async fn a_damaged_failure_that_has_no_note_hides_no_later_success() {
    for is_control in [true, false] {
        let (world, shelf, files) = world_and_files().await;
        drop(publish_batch(&world, &shelf, true).await);
        if !is_control {
            files.restore(Default::default());
        }
        shelf.disk.lock().objects.insert(path(&failure_object()), "rot".into());
        let running = world.start(&shelf, USUAL);
        sleep(5 * SLOT).await;
        let status = running.gateway.status(batch().id()).await;
        demand(is_control, matches!(status, Ok(Some(PutStatus::Published(_)))), "it has no status");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-39: BROKEN: it has the earlier put's status"]
async fn a_repeat_that_failed_under_the_last_release_is_not_reported_as_published() {
    let (world, shelf, _) = world_and_files().await;
    drop(publish_batch(&world, &shelf, false).await);
    sleep(OVER_AN_HOUR).await;
    // That version wrote the bare cause, as this one does where there is no success.
    let (elsewhere, name) = (Shelf::new(), path(&failure_object()));
    let (archive, failure) =
        (Archive::new(elsewhere.clone(), NETWORK), Outcome::Failed("late".into()));
    archive.put_outcome(batch().id(), 0, &failure).await.unwrap();
    let object = elsewhere.disk.lock().objects[&name].clone();
    shelf.disk.lock().objects.insert(name, object);
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    let is_failed = matches!(running.status(&batch()).await, Some(PutStatus::Failed(_)));
    demand(false, is_failed, "it has the earlier put's status");
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-40: BROKEN: it is published twice"]
async fn a_restored_put_of_the_last_release_is_published_once() {
    for (is_control, minutes) in [(true, 5), (false, 40)] {
        let (world, shelf, files) = world_and_files().await;
        files.store(&old_file(), &batch().bytes).unwrap();
        let (copy, running) = (files.copy(), world.start(&shelf, USUAL));
        sleep(minutes * 60 * SECOND).await;
        assert_in_order(&running, &[batch()]).await;
        drop(running);
        files.restore(copy);
        let _running = world.start(&shelf, USUAL);
        sleep(5 * SLOT).await;
        let copies = world.chain.truth().published[&batch().digest];
        demand(is_control, copies == 1, "it is published twice");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-40: BROKEN: it is given up"]
async fn a_young_put_of_the_last_release_outlasts_a_wipe() {
    for is_control in [true, false] {
        let (world, shelf, files) = world_and_files().await;
        files.store(&old_file(), &batch().bytes).unwrap();
        let untold = world.start_untold(&shelf, USUAL);
        sleep(SLOT).await;
        drop(untold);
        if !is_control {
            files.restore(Default::default());
        }
        let running = world.start(&shelf, USUAL);
        sleep(5 * SLOT).await;
        let status = running.status(&batch()).await.expect("the archive has it");
        demand(is_control, matches!(status, PutStatus::Published(_)), "it is given up");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_success_that_is_repaired_after_a_new_put_came_does_not_end_that() {
    let (world, shelf, _) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    running.queue(&batch()).await;
    sleep(OVER_AN_HOUR).await;
    running.put(&Payload::new("takes the first one's trail away".into())).await;
    let success = path(&failure_object().replace("failed", "published"));
    let sound = shelf.disk.lock().objects.insert(success.clone(), "damaged".into()).unwrap();
    running.queue(&batch()).await;
    shelf.disk.lock().objects.insert(success, sound);
    sleep(5 * SLOT).await;
    let status = running.status(&batch()).await;
    assert!(matches!(&status, Some(PutStatus::Published(it)) if it.slot > 5), "{status:?}");
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-46: BROKEN: it is published in its old slot"]
async fn an_old_success_that_is_repaired_ends_no_put_that_came_just_after_a_start() {
    for is_control in [true, false] {
        let (world, shelf, files) = world_and_files().await;
        let running = world.start(&shelf, USUAL);
        running.queue(&batch()).await;
        sleep(OVER_AN_HOUR).await;
        running.put(&Payload::new("takes the first one's trail away".into())).await;
        drop(running);
        // Without its note, the success comes back only when this test says so.
        for slot in files.list("outcomes").unwrap() {
            files.remove(&format!("outcomes/{slot}")).unwrap();
        }
        let success = path(&failure_object().replace("failed", "published"));
        let sound = shelf.disk.lock().objects.insert(success.clone(), "damaged".into()).unwrap();
        let start = if is_control { World::start } else { World::start_untold };
        let running = start(&world, &shelf, USUAL);
        sleep(2 * SLOT).await;
        running.queue(&batch()).await;
        shelf.disk.lock().objects.insert(success, sound);
        drop(running);
        let running = world.start(&shelf, USUAL);
        sleep(5 * SLOT).await;
        let status = running.status(&batch()).await;
        let Some(PutStatus::Published(place)) = status else { panic!("set-up: {status:?}") };
        demand(is_control, place.slot > 5, "it is published in its old slot");
    }
}
