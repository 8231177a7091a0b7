//! What a gateway says of a put just after a start holds, whichever copy has gone back.

use super::notes::world_and_files;
use super::put_lines::assert_in_order;
use super::put_log::numbered;
use super::*;
use crate::PutStatus;

#[tokio::test(start_paused = true)]
async fn a_put_that_both_backups_lack_stays_published() {
    for namespace in [None, Some("red".parse().unwrap())] {
        let (world, shelf, files) = world_and_files().await;
        let (running, payload) = (world.start(&shelf, USUAL), Payload { namespace, ..batch() });
        running.put(&Payload { namespace, ..numbered(1).remove(0) }).await;
        sleep(SLOT).await;
        let backup = (shelf.disk.lock().objects.clone(), files.copy());
        running.queue(&payload).await;
        sleep(3 * SLOT).await;
        let published = running.status(&payload).await;
        assert!(matches!(published, Some(PutStatus::Published(_))), "set-up");
        drop(running);
        shelf.disk.lock().objects = backup.0;
        files.roll_back(backup.1);
        let running = world.start(&shelf, USUAL);
        assert_eq!(running.status(&payload).await, published);
        sleep(OVER_AN_HOUR).await;
        assert_eq!(running.status(&payload).await, published);
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_data_dir_queues_no_published_put() {
    let (world, shelf, files) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    running.queue(&batch()).await;
    let stale = files.copy();
    sleep(3 * SLOT).await;
    let published = running.status(&batch()).await;
    assert!(matches!(published, Some(PutStatus::Published(_))), "set-up");
    for payload in numbered(2000) {
        running.queue(&payload).await;
    }
    assert!(running.gateway.log.entry(batch().id()).confirmed.is_none(), "set-up");
    drop(running);
    files.roll_back(stale);
    assert_eq!(world.start_untold(&shelf, USUAL).status(&batch()).await, published);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_is_acknowledged_only_once_both_logs_have_the_put() {
    let (world, shelf, files) = world_and_files().await;
    world.start_untold(&shelf, USUAL).queue(&batch()).await;
    // So it is if the process was killed between its two writes.
    shelf.remove_all("log/");
    shelf.disk.lock().slow_folders = &["/log/"];
    world.start_untold(&shelf, USUAL).queue(&batch()).await;
    shelf.disk.lock().slow_folders = &[];
    assert!(!shelf.filled("log/").is_empty(), "the archive lacks the put");
    files.roll_back(Default::default());
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    assert_in_order(&running, &[batch()]).await;
}

#[tokio::test(start_paused = true)]
async fn offers_during_a_short_unmount_hide_no_later_put() {
    let (world, shelf, files) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    running.put(&Payload::new("first".into())).await;
    sleep((world.next_decision().await.info.start + SLOT - NOTICE).since(world.chain.now())).await;
    sleep(3 * SECOND).await;
    let volume = std::mem::take(&mut shelf.disk.lock().objects);
    for payload in numbered(12) {
        _ = timeout(SECOND / 8, running.gateway.put(&client(1), &payload)).await;
    }
    shelf.disk.lock().objects = volume;
    running.queue(&batch()).await;
    drop(running);
    files.roll_back(Default::default());
    let running = world.start(&shelf, USUAL);
    assert!(running.status(&batch()).await.is_some(), "the put is lost");
    sleep(3 * SLOT).await;
    assert_in_order(&running, &[batch()]).await;
}
