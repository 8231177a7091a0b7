//! Queued puts outlast the loss of either copy of the log and of its spools.

use std::collections::BTreeMap;

use super::notes::world_and_files;
use super::put_lines::{assert_in_order, batches, queue_all};
use super::*;
use crate::notebook::Files;
use crate::{Hindrance, PutStatus};

impl Shelf {
    /// The names of the objects in `folder` that are not empty.
    pub(super) fn filled(&self, folder: &str) -> Vec<String> {
        let (disk, folder) = (self.disk.lock(), path(folder));
        let objects = disk.objects.iter().filter(|(name, _)| name.starts_with(&folder));
        let filled = objects.filter(|(_, content)| content.len() > blake3::OUT_LEN);
        filled.map(|(name, _)| name[path("").len()..].into()).collect()
    }
}

pub(super) fn numbered(count: u32) -> Vec<Payload> {
    (0..count).map(|number| Payload::new((!number).to_le_bytes().repeat(2).into())).collect()
}

fn batch_of_log(number: u64) -> String {
    format!("log/{}/{number:012}", hex::encode([0; 32]))
}

#[tokio::test(start_paused = true)]
async fn lines_outlast_a_wipe_and_a_restore() {
    for is_wiped in [true, false] {
        let (world, shelf, files) = world_and_files().await;
        let (untold, line) =
            (world.start_untold(&shelf, USUAL), [batches(6), numbered(30)].concat());
        queue_all(&untold, &client(0), &line[..2]).await;
        let copy = if is_wiped { Default::default() } else { files.copy() };
        queue_all(&untold, &client(0), &line[2..]).await;
        drop(untold);
        files.roll_back(copy);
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
        files.roll_back(Default::default());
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
        sleep(SLOT).await;
        assert!(timeout(SECOND, running.put(&numbered(1)[0])).await.is_err());
        copy = files.copy();
    }
    assert!(timeout(SECOND, running.gateway.put(&client(1), &batch())).await.is_err());
    drop(running);
    files.roll_back(copy);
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
async fn an_offer_that_a_snapshot_has_just_missed_cuts_no_line() {
    assert!(keeps_its_place_beside_a_lost_offer(true).await);
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_the_archive_lacks_is_copied_at_the_start() {
    let (world, shelf, files) = world_and_files().await;
    world.start_untold(&shelf, USUAL).queue(&batch()).await;
    ["log/", "spool/"].iter().for_each(|folder| shelf.remove_all(folder));
    world.start_untold(&shelf, USUAL).queue(&batch()).await;
    files.roll_back(Default::default());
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

/// Queues three puts and backs the archive up. Gives them, and that backup.
async fn backed_up(world: &World, shelf: &Arc<Shelf>) -> (Vec<Payload>, BTreeMap<String, Bytes>) {
    queue_all(&world.start_untold(shelf, USUAL), &client(0), &numbered(3)).await;
    (numbered(3), shelf.disk.lock().objects.clone())
}

#[tokio::test(start_paused = true)]
async fn an_old_backup_publishes_nothing_again() {
    restore_both_after(10).await;
    restore_both_after(43).await;
}

/// Has a line published, and over an hour later takes the archive back to when that was queued. Gives a
/// gateway that has followed the chain, the line, and what `data_dir` had then.
async fn restored_after_an_hour(
    (world, shelf, files): &(World, Arc<Shelf>, Arc<Memory>),
) -> (Running, Vec<Payload>, BTreeMap<String, Vec<u8>>) {
    let source = world.start(&Shelf::new(), Setup { everything: true, ..USUAL });
    let ((line, backup), snapshot) = (backed_up(world, shelf).await, files.copy());
    let running = world.start(shelf, USUAL);
    sleep(3 * SLOT).await;
    assert_in_order(&running, &line).await;
    drop(running);
    sleep(70 * 60 * SECOND).await;
    world.chain.restart_builder();
    shelf.disk.lock().objects = backup;
    (source, line, snapshot)
}

fn assert_published_once(world: &World) {
    assert!(world.chain.truth().published.values().all(|copies| *copies == 1), "a second copy");
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_before_the_hour_publishes_nothing_again() {
    let site @ (world, shelf, files) = &world_and_files().await;
    let (source, line, _) = restored_after_an_hour(site).await;
    files.roll_back(Default::default());
    // At the second start, the two copies of the log agree.
    for _ in 0..2 {
        let running = world.start(shelf, USUAL);
        sleep(40 * SLOT).await;
        assert_published_once(world);
        for payload in &line {
            assert!(matches!(running.status(payload).await, Some(PutStatus::Unknown(_))));
        }
    }
    let running = world.start_behind(&source, shelf, USUAL);
    sleep(100 * SLOT).await;
    assert_published_once(world);
    assert_in_order(&running, &line).await;
}

#[tokio::test(start_paused = true)]
async fn snapshots_publish_nothing_again_where_there_are_sources() {
    let site @ (world, shelf, files) = &world_and_files().await;
    let (source, line, snapshot) = restored_after_an_hour(site).await;
    files.roll_back(snapshot);
    let running = world.start_behind(&source, shelf, USUAL);
    sleep(100 * SLOT).await;
    assert_published_once(world);
    assert_in_order(&running, &line).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-55: a second copy"]
async fn snapshots_from_before_the_hour_publish_nothing_again() {
    let site @ (world, shelf, files) = &world_and_files().await;
    let (_, line, snapshot) = restored_after_an_hour(site).await;
    files.roll_back(snapshot);
    let running = world.start(shelf, USUAL);
    sleep(40 * SLOT).await;
    assert_in_order(&running, &line).await;
    assert_published_once(world);
}

#[tokio::test(start_paused = true)]
async fn a_retry_frees_a_line_that_a_wipe_and_a_long_stop_have_left_unknown() {
    let (world, shelf, files) = world_and_files().await;
    let (line, _) = backed_up(&world, &shelf).await;
    files.roll_back(Default::default());
    sleep(OVER_AN_HOUR).await;
    let running = world.start(&shelf, USUAL);
    sleep(40 * SLOT).await;
    assert!(world.chain.truth().published.is_empty());
    for payload in &line {
        running.gateway.retry(&client(0), payload.id()).await.unwrap();
    }
    drop(running);
    let running = world.start(&shelf, USUAL);
    sleep(40 * SLOT).await;
    assert_in_order(&running, &line).await;
}

async fn restore_both_after(minutes: u32) {
    let (world, shelf, files) = world_and_files().await;
    let (line, backup) = backed_up(&world, &shelf).await;
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    assert_in_order(&running, &line).await;
    drop(running);
    sleep(minutes * 60 * SECOND).await;
    shelf.disk.lock().objects = backup;
    files.roll_back(Default::default());
    let running = world.start(&shelf, USUAL);
    sleep(40 * SLOT).await;
    assert!(
        world.chain.truth().published.values().all(|copies| *copies == 1),
        "a second copy after {minutes} minutes"
    );
    assert_in_order(&running, &line).await;
}

#[tokio::test(start_paused = true)]
async fn a_put_whose_window_is_lost_waits_for_a_slow_ledger() {
    let (world, shelf, files) = world_and_files().await;
    world.start_untold(&shelf, USUAL).queue(&batch()).await;
    let (backup, running) = (shelf.disk.lock().objects.clone(), world.start(&shelf, USUAL));
    sleep(2 * SECOND).await;
    drop(running);
    sleep(50 * 60 * SECOND).await;
    assert_eq!(world.chain.truth().published[&batch().digest], 1, "set-up");
    shelf.disk.lock().objects = backup;
    files.roll_back(Default::default());
    // This client tells the past newest first, and takes a while for what is over half an hour old.
    let running = world.start_untold(&shelf, USUAL);
    let (mut state, chain) = (running.gateway.ledger.state.clone(), &world.chain);
    let past = Vec::from_iter(chain.truth().decisions.iter().map(|(decision, _)| decision.clone()));
    state.input(chain.now(), &Input::Joined(chain.truth().slots.clone()));
    for decision in past[past.len() / 4..].iter().rev() {
        tell(&running.gateway, decision).await;
    }
    for _ in 0..5 {
        let decision = world.next_decision().await;
        tell(&running.gateway, &decision).await;
        sleep(SLOT - NOTICE - SECOND / 2).await;
        state.input(chain.now(), &Input::Slot(chain.truth().slots.last().unwrap().clone()));
    }
    let all = chain.truth().decisions.clone();
    for (decision, _) in all.iter().rev() {
        tell(&running.gateway, decision).await;
    }
    sleep(3 * SLOT).await;
    assert_in_order(&running, &[batch()]).await;
    assert_eq!(world.chain.truth().published[&batch().digest], 1);
}

#[tokio::test(start_paused = true)]
async fn a_put_after_a_restart_on_a_late_chain_is_confirmed() {
    for is_control in [true, false] {
        let (world, shelf, _) = world_and_files().await;
        let setup = Setup { decisions_late: 3 * SLOT, ..USUAL };
        let running = world.start(&shelf, setup);
        sleep(5 * SLOT).await;
        if !is_control {
            assert!(timeout(SECOND, running.put(&numbered(1)[0])).await.is_err(), "set-up");
        }
        drop(running);
        let answer = world.start(&shelf, setup).gateway.put(&client(0), &batch()).await;
        demand(is_control, answer.is_ok(), "the put is refused");
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_data_dir_lacks_is_copied_at_the_start() {
    let (world, shelf, files) = world_and_files().await;
    let untold = world.start_untold(&shelf, USUAL);
    sleep(SLOT).await;
    let empty = shelf.disk.lock().objects.clone();
    untold.queue(&batch()).await;
    drop(untold);
    files.roll_back(Default::default());
    world.start_untold(&shelf, USUAL).queue(&batch()).await;
    shelf.disk.lock().objects = empty;
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    assert_in_order(&running, &[batch()]).await;
}

#[tokio::test(start_paused = true)]
async fn a_burst_shares_its_spools_and_batches() {
    let (world, shelf, _) = world_and_files().await;
    let (running, line) = (world.start(&shelf, USUAL), numbered(1200));
    sleep(2 * SLOT).await;
    futures_util::future::join_all(line.iter().map(|payload| running.queue(payload))).await;
    let objects = shelf.filled("log/").len() + shelf.filled("spool/").len();
    assert!(objects <= 8, "{objects} objects");
    sleep(6 * SLOT).await;
    assert_eq!((shelf.filled("spool/"), shelf.files_in("spool").await), (Vec::new(), Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_start_reads_only_from_the_last_checkpoint() {
    let (world, shelf, files) = world_and_files().await;
    let (running, line) = (world.start(&shelf, USUAL), numbered(1600));
    let (first, early) = line.split_first().unwrap();
    running.queue(first).await;
    let stale = files.copy();
    running.queue(&batch()).await;
    sleep(3 * SLOT).await;
    let published = running.status(first).await;
    for payload in early {
        running.queue(payload).await;
    }
    sleep(OVER_AN_HOUR).await;
    drop(running);
    shelf.spoil_sector(&batch_of_log(100));
    for copy in [Default::default(), stale] {
        files.roll_back(copy);
        let running = world.start(&shelf, USUAL);
        sleep(30 * SLOT).await;
        assert_eq!(running.status(first).await, published);
        assert!(running.gateway.log.book().entries.len() < line.len());
        assert_in_order(&running, &line).await;
    }
    assert!(world.chain.truth().published.values().all(|copies| *copies == 1));
}

#[tokio::test(start_paused = true)]
async fn a_lost_batch_or_spool_is_written_again() {
    for (folder, is_removed) in
        [("log/", true), ("log/", false), ("spool/", true), ("spool/", false)]
    {
        let (world, shelf, files) = world_and_files().await;
        let (untold, line) = (world.start_untold(&shelf, USUAL), numbered(3));
        queue_all(&untold, &client(0), &line).await;
        let name = &shelf.filled(folder)[1];
        shelf.remove(name);
        shelf.disk.lock().objects.extend((!is_removed).then(|| (path(name), "rot".into())));
        sleep(30 * SLOT).await;
        drop(untold);
        files.roll_back(Default::default());
        let running = world.start(&shelf, USUAL);
        sleep(4 * SLOT).await;
        assert_in_order(&running, &line).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_is_read_from_the_archive() {
    let (world, shelf, files) = world_and_files().await;
    let (line, _) = backed_up(&world, &shelf).await;
    files.store(&format!("spool/{}", files.list("spool").unwrap()[0]), b"rot").unwrap();
    files.store("log", b"rot").unwrap();
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    assert_in_order(&running, &line).await;
}

#[tokio::test(start_paused = true)]
async fn a_payload_that_both_copies_lack_waits_for_its_bytes() {
    let (world, shelf, files) = world_and_files().await;
    let (line, _) = backed_up(&world, &shelf).await;
    let spool = format!(
        "spool/{}",
        files.list("spool").unwrap().iter().min_by_key(|name| name.split('-').nth(2)).unwrap()
    );
    files.remove(&spool).unwrap();
    shelf.remove_all(&spool);
    let running = world.start(&shelf, USUAL);
    sleep(5 * SLOT).await;
    let status = running.status(&line[0]).await;
    assert!(
        matches!(&status, Some(PutStatus::Queued { cause, .. }) if cause.contains("lost")),
        "{status:?}"
    );
    running.queue(&line[0]).await;
    sleep(4 * SLOT).await;
    assert_in_order(&running, &line).await;
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_batch_or_spool_is_waited_for() {
    for folder in ["log/", "spool/"] {
        let (world, shelf, files) = world_and_files().await;
        let (line, _) = backed_up(&world, &shelf).await;
        files.roll_back(Default::default());
        shelf.spoil_sector(&shelf.filled(folder)[1]);
        let running = world.start(&shelf, USUAL);
        sleep(900 * SECOND).await;
        shelf.unreadable.lock().unwrap().clear();
        sleep(4 * SLOT).await;
        assert_in_order(&running, &line).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_sector_in_the_log_is_reported_until_it_is_given_up() {
    for is_wiped in [true, false] {
        let (world, shelf, files) = world_and_files().await;
        backed_up(&world, &shelf).await;
        if is_wiped {
            files.roll_back(Default::default());
        }
        shelf.spoil_sector(&batch_of_log(1));
        let running = world.start(&shelf, USUAL);
        sleep(5 * SLOT).await;
        assert_eq!(running.gateway.hindrance(), is_wiped.then_some(Hindrance::UnreadableQueue));
        if is_wiped {
            shelf.remove(&batch_of_log(1));
            shelf.unreadable.lock().unwrap().clear();
        }
        running.put(&batch()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_write_of_the_last_run_loses_no_put() {
    let (world, shelf, files) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    running.queue(&numbered(1)[0]).await;
    sleep(3 * SLOT).await;
    drop(running);
    // Every write of that run that may replace an object comes again.
    let mut late = shelf.disk.lock().objects.clone();
    late.retain(|name, _| name.contains("/spool/") || name.ends_with("/head"));
    assert!(!late.is_empty() && shelf.filled("spool/").is_empty(), "set-up");
    world.start_untold(&shelf, USUAL).queue(&batch()).await;
    shelf.disk.lock().objects.extend(late);
    files.roll_back(Default::default());
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    assert_in_order(&running, &[batch()]).await;
}

#[tokio::test(start_paused = true)]
async fn a_late_batch_of_the_last_run_is_taken_in() {
    let (world, shelf, files) = world_and_files().await;
    let (line, volume) = backed_up(&world, &shelf).await;
    shelf.remove(&batch_of_log(2));
    files.roll_back(Default::default());
    let untold = world.start_untold(&shelf, USUAL);
    sleep(SLOT).await;
    shelf.disk.lock().objects.extend(volume);
    untold.queue(&batch()).await;
    drop(untold);
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    assert_in_order(&running, &[line, vec![batch()]].concat()).await;
}

#[tokio::test(start_paused = true)]
async fn a_mount_amid_a_put_overwrites_no_queued_one() {
    for moment in 0..20 {
        let (world, shelf, files) = world_and_files().await;
        let (line, volume) = backed_up(&world, &shelf).await;
        files.roll_back(Default::default());
        shelf.disk.lock().objects.clear();
        let untold = world.start_untold(&shelf, USUAL);
        sleep(SLOT).await;
        let mount =
            async { (sleep(SECOND / 50 * moment).await, shelf.disk.lock().objects = volume) };
        _ = tokio::join!(async { untold.gateway.put_durably(&client(1), batch()).await }, mount);
        sleep(SLOT).await;
        drop(untold);
        files.remove("archive").unwrap();
        let running = world.start(&shelf, USUAL);
        sleep(5 * SLOT).await;
        assert_in_order(&running, &line).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_copy_of_a_live_folder_hides_no_put() {
    for lost in ["log", "spool/"] {
        let (world, shelf, files) = world_and_files().await;
        let (running, line) = (world.start(&shelf, USUAL), batches(8));
        queue_all(&running, &client(0), &line).await;
        while !matches!(running.status(&line[0]).await, Some(PutStatus::Published(_))) {
            sleep(SECOND / 4).await;
        }
        drop(running);
        files.roll_back(
            files.copy().into_iter().filter(|(name, _)| !name.starts_with(lost)).collect(),
        );
        let running = world.start(&shelf, USUAL);
        sleep(5 * SLOT).await;
        assert_in_order(&running, &line).await;
        assert!(world.chain.truth().published.values().all(|copies| *copies == 1));
    }
}
