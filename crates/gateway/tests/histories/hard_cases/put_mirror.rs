//! Queued puts come back from the archive, and those that have ended do not.

use std::collections::BTreeMap;

use super::durable_puts::unsteady_world;
use super::notes::world_and_files;
use super::put_lines::{assert_in_order, batches, queue_all};
use super::*;
use crate::PutStatus;
use crate::notebook::{Files, WayBack};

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
async fn keeps_its_place_beside_a_lost_offer(amid: bool, go_back: WayBack) -> bool {
    let (world, shelf, files) = world_and_files().await;
    let (running, mut copy) = (world.start(&shelf, USUAL), Default::default());
    if amid {
        // By then the folder has its stamp.
        sleep(SLOT).await;
        assert!(timeout(SECOND, running.put(&numbered(1)[0])).await.is_err());
        copy = files.copy();
    }
    assert!(timeout(SECOND, running.gateway.put(&client(1), &batch())).await.is_err());
    drop(running);
    go_back(&files, copy);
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
    assert!(keeps_its_place_beside_a_lost_offer(false, Memory::restore).await);
}

#[tokio::test(start_paused = true)]
async fn an_offer_that_a_copy_has_just_missed_cuts_no_line() {
    assert!(keeps_its_place_beside_a_lost_offer(true, Memory::restore).await);
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-22: BROKEN: it has passed"]
async fn an_offer_that_a_snapshot_has_just_missed_cuts_no_line() {
    demand(
        false,
        keeps_its_place_beside_a_lost_offer(true, Memory::roll_back).await,
        "it has passed its line",
    );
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
async fn a_repair_of_outcomes_that_was_cut_short_revives_no_failed_put() {
    let (world, files) = (unsteady_world(0, 0.0).await, Arc::new(Memory::default()));
    let shelf = Shelf::beside(Notebook::new(files.clone()));
    let running = world.start(&shelf, USUAL);
    running.queue(&batch()).await;
    let backup = shelf.disk.lock().objects.clone();
    sleep(12 * USUAL.patience).await;
    let told = running.status(&batch()).await;
    assert!(matches!(told, Some(PutStatus::Failed(_))), "set-up: {told:?}");
    drop(running);
    shelf.disk.lock().objects = backup;
    // Later notes need repair too, but for the newest, which is as far as the last run got.
    let mut notes = files.copy();
    let note = notes.iter().find(|(name, _)| name.starts_with("outcomes/")).unwrap().1;
    let note = String::from_utf8(note.clone()).unwrap();
    for (slot, other) in (1000..).zip(numbered(40)) {
        let note = note.replace(&batch().id().to_string(), &other.id().to_string());
        notes.insert(format!("outcomes/{slot}"), note.into());
    }
    notes.insert("outcomes/2000".into(), Vec::new());
    files.roll_back(notes);
    let running = world.start(&shelf, USUAL);
    sleep(SLOT).await;
    assert_eq!(running.status(&batch()).await, told);
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_is_away_does_not_show_that_a_put_has_ended() {
    let (world, shelf, _) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    running.put(&numbered(1)[0]).await;
    assert_eq!(running.gateway.outcomes.may_have(batch().id()).await, Ok(false), "set-up");
    shelf.disk.lock().objects.clear();
    assert!(running.gateway.outcomes.may_have(batch().id()).await.is_err());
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

#[tokio::test(start_paused = true)]
async fn a_burst_shares_the_writes_of_the_count() {
    let (world, shelf, _) = world_and_files().await;
    let (running, client) = (world.start(&shelf, USUAL), client(0));
    sleep(2 * SLOT).await;
    let payloads = (0..1200_u32).map(|number| Payload::new(number.to_le_bytes().to_vec().into()));
    shelf.disk.lock().slow_folders = &["/cells"];
    let puts = payloads.map(|payload| running.gateway.put_durably(&client, payload));
    let answers = futures_util::future::join_all(puts).await;
    assert_eq!(answers.into_iter().find_map(Result::err), None);
}

/// Queues three puts and backs the archive up. Gives them, and that backup.
async fn backed_up(world: &World, shelf: &Arc<Shelf>) -> (Vec<Payload>, BTreeMap<String, Bytes>) {
    queue_all(&world.start_untold(shelf, USUAL), &client(0), &numbered(3)).await;
    (numbered(3), shelf.disk.lock().objects.clone())
}

#[tokio::test(start_paused = true)]
async fn an_old_backup_publishes_nothing_again() {
    for minutes in [10, 43, 70] {
        let (world, shelf, files) = world_and_files().await;
        let (line, backup) = backed_up(&world, &shelf).await;
        let running = world.start(&shelf, USUAL);
        sleep(3 * SLOT).await;
        assert_in_order(&running, &line).await;
        drop(running);
        sleep(minutes * 60 * SECOND).await;
        shelf.disk.lock().objects = backup;
        files.restore(Default::default());
        let running = world.start(&shelf, USUAL);
        sleep(20 * SLOT).await;
        assert!(world.chain.truth().published.values().all(|copies| *copies == 1), "{minutes}");
        match running.status(&line[0]).await {
            Some(PutStatus::Failed(cause)) if minutes > 60 => assert!(cause.contains("may have")),
            _ => assert_in_order(&running, &line).await,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_fresh_backup_revives_no_failed_put() {
    let (world, files) = (unsteady_world(0, 0.0).await, Arc::new(Memory::default()));
    let shelf = Shelf::beside(Notebook::new(files.clone()));
    let (line, backup) = backed_up(&world, &shelf).await;
    let running = world.start(&shelf, USUAL);
    sleep(12 * USUAL.patience).await;
    assert!(matches!(running.status(&line[0]).await, Some(PutStatus::Failed(_))), "set-up");
    drop(running);
    shelf.disk.lock().objects = backup;
    files.restore(Default::default());
    let status = world.start(&shelf, USUAL).status(&line[0]).await;
    demand(false, !matches!(status, Some(PutStatus::Queued { .. })), "it is queued again");
}

#[tokio::test(start_paused = true)]
async fn a_failure_under_the_last_release_stands_unless_the_put_is_repeated() {
    for is_repeated in [false, true] {
        let (world, shelf, files) = world_and_files().await;
        let untold = world.start_untold(&shelf, USUAL);
        if !is_repeated {
            untold.queue(&batch()).await;
        }
        // That version writes only this, and removes the file.
        let failure = crate::retrieval::archive::outcomes::Outcome::Failed("too late".into());
        untold.gateway.ledger.archive.put_outcome(batch().id(), 0, &failure).await.unwrap();
        if is_repeated {
            untold.queue(&batch()).await;
        }
        drop(untold);
        files.restore(Default::default());
        let running = world.start(&shelf, USUAL);
        sleep(4 * SLOT).await;
        match is_repeated {
            true => assert_in_order(&running, &[batch()]).await,
            false => {
                let told = Some(PutStatus::Failed("too late".into()));
                assert_eq!(running.status(&batch()).await, told);
                assert!(world.chain.truth().published.is_empty());
            }
        }
    }
}

/// Whether a line outlasts a wipe, if the object `name` cannot be read for a `time` after it.
async fn outlasts_an_outage(name: &str, time: Duration) -> bool {
    let (world, shelf, files) = world_and_files().await;
    let (line, _) = backed_up(&world, &shelf).await;
    files.restore(Default::default());
    shelf.spoil_sector(&shelf.mirror_object(name));
    let running = world.start(&shelf, USUAL);
    sleep(time).await;
    shelf.unreadable.lock().unwrap().clear();
    sleep(4 * SLOT).await;
    assert_in_order(&running, &[line[0].clone(), line[2].clone()]).await;
    matches!(running.status(&line[1]).await, Some(PutStatus::Published(_)))
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_cell_is_waited_for() {
    for name in ["1", "1-0"] {
        assert!(outlasts_an_outage(name, 60 * SECOND).await, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cell_outlasts_a_long_outage() {
    demand(false, outlasts_an_outage("1", 900 * SECOND).await, "the put is lost");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_is_read_from_its_cell() {
    let (world, shelf, files) = world_and_files().await;
    let (line, _) = backed_up(&world, &shelf).await;
    let name = files.list("puts").unwrap().remove(0);
    files.store(&format!("puts/{name}"), b"rot").unwrap();
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    assert_in_order(&running, &line).await;
}

/// Whether a put outlasts a wipe, some `time` after an earlier run's write that emptied the object `name` has come again.
async fn outlasts_a_late_write(name: &str, time: Duration) -> bool {
    let (world, shelf, files) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    running.queue(&numbered(1)[0]).await;
    sleep(3 * SLOT).await;
    drop(running);
    let name = path(&shelf.mirror_object(name));
    let emptied = shelf.disk.lock().objects[&name].clone();
    let untold = world.start_untold(&shelf, USUAL);
    untold.queue(&batch()).await;
    shelf.disk.lock().objects.insert(name, emptied);
    sleep(time).await;
    drop(untold);
    files.restore(Default::default());
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    matches!(running.status(&batch()).await, Some(PutStatus::Published(_)))
}

#[tokio::test(start_paused = true)]
async fn a_label_that_a_late_write_empties_is_written_again() {
    assert!(outlasts_a_late_write("0", 2 * SLOT).await);
}

#[tokio::test(start_paused = true)]
async fn a_part_that_a_late_write_empties_is_written_again() {
    demand(false, outlasts_a_late_write("0-0", 2 * SLOT).await, "the put is lost");
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-29: BROKEN: the put is lost"]
async fn a_late_write_of_the_last_run_loses_no_put() {
    demand(false, outlasts_a_late_write("0", Duration::ZERO).await, "the put is lost");
}

#[tokio::test(start_paused = true)]
async fn a_cell_rests_after_a_write_that_was_repeated() {
    for repeats in [[false, false], [true, false], [false, true]] {
        let (world, shelf, _) = world_and_files().await;
        let running = world.start(&shelf, USUAL);
        *shelf.repeats_writes.lock().unwrap() = repeats[0];
        running.queue(&numbered(1)[0]).await;
        *shelf.repeats_writes.lock().unwrap() = repeats[1];
        sleep(5 * SLOT).await;
        running.queue(&batch()).await;
        assert_eq!(shelf.has(&shelf.mirror_object("1")), repeats.contains(&true), "{repeats:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_is_read_from_an_archive_that_is_mounted_late() {
    let (world, shelf, files) = world_and_files().await;
    let (line, volume) = backed_up(&world, &shelf).await;
    files.restore(Default::default());
    shelf.disk.lock().objects.clear();
    let running = world.start(&shelf, USUAL);
    sleep(3 * SLOT).await;
    shelf.disk.lock().objects = volume;
    sleep(5 * SLOT).await;
    assert_in_order(&running, &line).await;
}

#[tokio::test(start_paused = true)]
async fn no_cell_of_a_foreign_archive_is_overwritten() {
    let (world, shelf, files) = world_and_files().await;
    let (line, volume) = backed_up(&world, &shelf).await;
    files.restore(Default::default());
    shelf.disk.lock().objects.clear();
    let untold = world.start_untold(&shelf, USUAL);
    sleep(SLOT).await;
    *shelf.room.lock().unwrap() = Some(0);
    assert!(untold.gateway.put_durably(&client(1), batch()).await.is_err(), "set-up");
    shelf.disk.lock().objects = volume;
    sleep(SLOT).await;
    *shelf.room.lock().unwrap() = None;
    sleep(SLOT).await;
    drop(untold);
    files.remove("archive").unwrap();
    let running = world.start(&shelf, USUAL);
    sleep(5 * SLOT).await;
    assert_in_order(&running, &line).await;
}

#[tokio::test(start_paused = true)]
async fn a_put_with_no_trail_waits_for_a_slow_ledger() {
    let (world, shelf, files) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    running.queue(&batch()).await;
    sleep(SECOND).await;
    drop(running);
    sleep(50 * 60 * SECOND).await;
    assert_eq!(world.chain.truth().published[&batch().digest], 1, "set-up");
    files.restore(Default::default());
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

/// Restores a slow copy of the live folder under a queued line, whose last put `is_a_retry` of one that had failed.
async fn restore_a_slow_copy(is_a_retry: bool) {
    let (world, shelf, files) = world_and_files().await;
    let (running, line, short) = (world.start(&shelf, USUAL), batches(8), numbered(2));
    if is_a_retry {
        let failure = crate::retrieval::archive::outcomes::Outcome::Failed("too late".into());
        running.gateway.ledger.archive.put_outcome(line[7].id(), 0, &failure).await.unwrap();
    }
    running.gateway.put_durably(&client(1), short[0].clone()).await.unwrap();
    queue_all(&running, &client(0), &line).await;
    running.gateway.put_durably(&client(1), short[1].clone()).await.unwrap();
    while !matches!(running.status(&short[1]).await, Some(PutStatus::Published(_))) {
        sleep(SECOND / 4).await;
    }
    assert!(matches!(running.status(&line[7]).await, Some(PutStatus::Queued { .. })), "set-up");
    drop(running);
    // The copy listed that folder before the puts came.
    let mut copy = files.copy();
    copy.retain(|name, _| !name.starts_with("puts/"));
    files.restore(copy);
    let running = world.start(&shelf, USUAL);
    sleep(10 * SLOT).await;
    let is_published = matches!(running.status(&line[7]).await, Some(PutStatus::Published(_)));
    demand(!is_a_retry, is_published, "the queued put is dropped");
    assert_in_order(&running, &line).await;
    assert!(world.chain.truth().published.values().all(|copies| *copies == 1));
}

#[tokio::test(start_paused = true)]
async fn a_slow_copy_of_a_live_folder_hides_no_put() {
    restore_a_slow_copy(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_copy_of_a_live_folder_hides_no_retry() {
    restore_a_slow_copy(true).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-35: BROKEN: the put is refused"]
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
