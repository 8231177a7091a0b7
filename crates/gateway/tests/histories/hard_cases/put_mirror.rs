//! Queued puts come back from the archive, and those that have ended do not.

use super::durable_puts::unsteady_world;
use super::notes::world_and_files;
use super::put_lines::{assert_in_order, batches, queue_all};
use super::*;
use crate::PutStatus;

impl Shelf {
    /// The length of each object of the mirror, but for its checksum.
    fn mirrored(&self) -> Vec<usize> {
        let (disk, folder) = (self.disk.lock(), path("queues/"));
        let objects = disk.objects.iter().filter(|(name, _)| name.starts_with(&folder));
        objects.map(|(_, content)| content.len() - blake3::OUT_LEN).collect()
    }

    fn mirror_object(&self, name: &str) -> String {
        format!("queues/{}/{name}", hex::encode([0; 32]))
    }
}

fn numbered(count: u8) -> Vec<Payload> {
    (0..count).map(|number| Payload::new(vec![number; 100].into())).collect()
}

#[tokio::test(start_paused = true)]
async fn lines_outlast_a_wipe_and_a_restore() {
    for is_wiped in [true, false] {
        let (world, shelf, files) = world_and_files().await;
        let (untold, line) =
            (world.start_untold(&shelf, USUAL), [batches(6), numbered(30)].concat());
        queue_all(&untold, &client(0), &line[..2]).await;
        let copy = if is_wiped { Default::default() } else { files.copy() };
        queue_all(&untold, &client(0), &line[2..6]).await;
        queue_all(&untold, &client(1), &line).await;
        drop(untold);
        files.restore(copy);
        let running = world.start(&shelf, USUAL);
        sleep(7 * SLOT).await;
        assert_in_order(&running, &line).await;
        assert!(world.chain.truth().published.values().all(|copies| *copies == 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_wipe_at_any_moment_leaves_one_copy() {
    for moment in 0..40 {
        let (world, shelf, files) = world_and_files().await;
        let running = world.start(&shelf, USUAL);
        running.queue(&batch()).await;
        sleep(moment * SECOND / 4).await;
        drop(running);
        files.restore(Default::default());
        let running = world.start(&shelf, USUAL);
        assert!(running.status(&batch()).await.is_some(), "moment {moment}");
        sleep(5 * SLOT).await;
        assert_in_order(&running, &[batch()]).await;
        assert_eq!(world.chain.truth().published[&batch().digest], 1);
    }
}

/// Has an offer of the batch outlive a `data_dir`, which goes back to a copy from `amid` that slot's
/// offers, or is wiped. Tells whether a durable put of the batch then keeps its place in a line.
async fn keeps_its_place_beside_a_lost_offer(amid: bool) -> bool {
    let (world, shelf, files) = world_and_files().await;
    let (running, mut copy) = (world.start(&shelf, USUAL), Default::default());
    if amid {
        assert!(timeout(SECOND, running.put(&numbered(1)[0])).await.is_err());
        copy = files.copy();
    }
    assert!(timeout(SECOND, running.gateway.put(&client(1), &batch())).await.is_err());
    drop(running);
    files.restore(copy);
    let (running, line) = (world.start(&shelf, USUAL), batches(5));
    queue_all(&running, &client(0), &line).await;
    let answer = running.gateway.put_durably(&client(0), batch()).await.unwrap();
    sleep(5 * SLOT).await;
    let slot = async |payload| match running.status(payload).await {
        Some(PutStatus::Published(place)) => place.slot,
        status => panic!("set-up: {status:?}"),
    };
    matches!(answer, PutStatus::Published(_)) || slot(&line[4]).await <= slot(&batch()).await
}

#[tokio::test(start_paused = true)]
async fn an_offer_from_before_a_wipe_cuts_no_line() {
    assert!(keeps_its_place_beside_a_lost_offer(false).await);
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-22: BROKEN: it has passed"]
async fn an_offer_that_a_copy_has_just_missed_cuts_no_line() {
    demand(false, keeps_its_place_beside_a_lost_offer(true).await, "it has passed its line");
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_the_archive_lacks_is_copied_at_the_start() {
    let (world, shelf, files) = world_and_files().await;
    world.start_untold(&shelf, USUAL).queue(&batch()).await;
    shelf.remove_all("queues/");
    world.start_untold(&shelf, USUAL).queue(&batch()).await;
    files.restore(Default::default());
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    assert_in_order(&running, &[batch()]).await;
}

#[tokio::test(start_paused = true)]
async fn a_put_is_acknowledged_only_once_the_archive_has_it() {
    let (world, shelf, _) = world_and_files().await;
    let (running, long) = (world.start(&shelf, USUAL), batches(1).remove(0));
    *shelf.room.lock().unwrap() = Some(long.bytes.len() / 2);
    assert_eq!(running.gateway.put_durably(&client(0), long).await, Err(PutRefusal::NoArchive));
}

#[tokio::test(start_paused = true)]
async fn a_restored_archive_revives_no_failed_put() {
    let (world, shelf) = (unsteady_world(0, 0.0).await, Shelf::with_data_dir());
    let running = world.start(&shelf, USUAL);
    running.queue(&batch()).await;
    let backup = shelf.disk.lock().objects.clone();
    sleep(12 * USUAL.patience).await;
    let told = running.status(&batch()).await;
    assert!(matches!(told, Some(PutStatus::Failed(_))), "set-up: {told:?}");
    drop(running);
    shelf.disk.lock().objects = backup;
    let running = world.start(&shelf, USUAL);
    assert_eq!(running.status(&batch()).await, told);
    sleep(SLOT).await;
    assert_eq!(shelf.mirrored().iter().sum::<usize>(), size_of::<u64>());
}

#[tokio::test(start_paused = true)]
async fn a_damaged_mirror_fails_one_put_and_hides_no_other() {
    let (world, shelf, files) = world_and_files().await;
    let line = numbered(20);
    queue_all(&world.start_untold(&shelf, USUAL), &client(0), &line).await;
    for name in ["cells", "0-0"] {
        shelf.disk.lock().objects.insert(path(&shelf.mirror_object(name)), "rot".into());
    }
    files.restore(Default::default());
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    assert!(matches!(running.status(&line[0]).await, Some(PutStatus::Failed(_))));
    assert_in_order(&running, &line[1..]).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_label_and_count_are_written_again() {
    let (world, shelf, files) = world_and_files().await;
    let untold = world.start_untold(&shelf, USUAL);
    untold.queue(&batch()).await;
    ["cells", "0"].iter().for_each(|name| shelf.remove(&shelf.mirror_object(name)));
    sleep(2 * SLOT).await;
    drop(untold);
    files.restore(Default::default());
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    assert_in_order(&running, &[batch()]).await;
}

#[tokio::test(start_paused = true)]
async fn the_mirror_does_not_grow_with_time() {
    let (world, shelf, _) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    for payload in numbered(10) {
        running.queue(&payload).await;
        sleep(3 * SLOT).await;
    }
    assert_eq!(shelf.mirrored(), [0, 0, size_of::<u64>()]);
}
