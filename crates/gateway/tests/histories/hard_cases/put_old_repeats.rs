//! A durable put of bytes that were published over half an hour ago is a new put, with its own outcome.

use super::notes::world_and_files;
use super::put_lines::{assert_in_order, batches};
use super::*;
use crate::PutStatus;
use crate::notebook::Files;
use crate::repeats::REPEATS_WITHIN;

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
        files.store(&format!("puts/{}+{:032x}+1", batch().id(), 77), &batch().bytes).unwrap();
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
    let failure = crate::retrieval::archive::outcomes::Outcome::Failed("too late".into());
    running.gateway.outcomes.record(id, 3, &failure).await.unwrap();
    shelf.unreadable.lock().unwrap().clear();
    assert!(matches!(running.status(&batch()).await, Some(PutStatus::Failed(_))));
}
