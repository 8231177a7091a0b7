//! A start does not offer a put that may have failed, and does not take an earlier put's outcome for its own.

use super::notes::world_and_files;
use super::put_lines::assert_in_order;
use super::*;
use crate::PutStatus;
use crate::notebook::{Files, WayBack};
use crate::retrieval::archive::outcomes::Outcome;

/// A chain that the test drives, and a gateway's two folders.
pub(super) struct Site {
    pub world: World,
    pub shelf: Arc<Shelf>,
    files: Arc<Memory>,
}

impl Site {
    pub fn new() -> Self {
        let world =
            World { chain: Chain::new(None), extras: Arc::default(), _task: JoinSet::new() };
        let files = Arc::new(Memory::default());
        Self { world, shelf: Shelf::beside(Notebook::new(files.clone())), files }
    }

    /// Lets so many `slots` pass. If they are `busy`, the chain has data of its own in each blob.
    pub async fn pass(&self, slots: u8, is_accepted: bool, is_busy: bool) {
        let chain = &self.world.chain;
        for slot in 0..slots {
            chain.announce(0);
            sleep(NOTICE).await;
            let payloads = match is_busy {
                true => chain.take_offers_behind(Payload::new(vec![slot; 500].into())),
                false => chain.take_offers(),
            };
            chain.decide(is_accepted.then_some(payloads));
            sleep(SLOT - NOTICE).await;
        }
    }

    /// Starts a gateway on a healthy chain, and demands that `payload` stays failed.
    async fn assert_stays_failed(&self, payload: &Payload) {
        self.assert_stays_failed_with(USUAL, payload).await;
    }

    async fn assert_stays_failed_with(&self, setup: Setup, payload: &Payload) {
        let running = self.world.start(&self.shelf, setup);
        self.pass(6, true, false).await;
        let is_published = self.world.chain.truth().published.contains_key(&payload.digest);
        demand(false, !is_published, "it is revived");
        assert!(matches!(running.status(payload).await, Some(PutStatus::Failed(_))));
    }
}

/// Has a put fail, and then has the archive go back to when it was queued, and `data_dir` too if there is a way to `go_back`.
async fn restore_after_a_failure(go_back: Option<WayBack>, is_a_retry: bool) {
    let site = Site::new();
    let running = site.world.start(&site.shelf, USUAL);
    site.pass(2, false, false).await;
    if is_a_retry {
        let failure = Outcome::Failed("too late".into());
        running.gateway.ledger.archive.put_outcome(batch().id(), 0, &failure).await.unwrap();
    }
    running.queue(&batch()).await;
    let backup = (site.shelf.disk.lock().objects.clone(), site.files.copy());
    site.pass(64, false, false).await;
    assert!(matches!(running.status(&batch()).await, Some(PutStatus::Failed(_))), "set-up");
    drop(running);
    site.shelf.disk.lock().objects = backup.0;
    if let Some(go_back) = go_back {
        go_back(&site.files, backup.1);
    }
    site.assert_stays_failed(&batch()).await;
}

#[tokio::test(start_paused = true)]
async fn no_restore_revives_a_put_that_ran_out_of_time() {
    restore_after_a_failure(Some(Memory::restore), false).await;
    restore_after_a_failure(Some(Memory::restore), true).await;
    restore_after_a_failure(None, true).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-31: BROKEN: it is revived"]
async fn snapshots_of_both_folders_revive_no_failed_put() {
    restore_after_a_failure(Some(Memory::roll_back), false).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_over_the_live_files_revives_no_put_that_failed_unoffered() {
    let site = Site::new();
    let running = site.world.start(&site.shelf, USUAL);
    site.pass(2, false, false).await;
    drop(running);
    let untold = site.world.start_untold(&site.shelf, USUAL);
    untold.queue(&batch()).await;
    let backup = (site.shelf.disk.lock().objects.clone(), site.files.copy());
    site.pass(220, false, false).await;
    assert!(matches!(untold.status(&batch()).await, Some(PutStatus::Failed(_))), "set-up");
    drop(untold);
    site.shelf.disk.lock().objects = backup.0;
    site.files.overwrite(backup.1);
    site.assert_stays_failed(&batch()).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-47: BROKEN: it is revived"]
async fn a_copy_that_keeps_newer_files_revives_no_failed_put() {
    // As with `cp -au`, only the files that are gone come back.
    let keep_newer: WayBack = |files, mut copy| {
        copy.extend(files.copy());
        files.roll_back(copy);
    };
    restore_after_a_failure(Some(keep_newer), false).await;
}

/// Has a put fail under this `patience`, and restores the archive alone for a gateway with the most that is allowed.
async fn restore_with_more_patience_than(patience: Duration) {
    let site = Site::new();
    let running = site.world.start(&site.shelf, Setup { patience, ..USUAL });
    site.pass(2, false, false).await;
    running.queue(&batch()).await;
    let backup = site.shelf.disk.lock().objects.clone();
    site.pass(patience.as_secs() as u8, false, false).await;
    assert!(matches!(running.status(&batch()).await, Some(PutStatus::Failed(_))), "set-up");
    drop(running);
    site.shelf.disk.lock().objects = backup;
    site.files.restore(Default::default());
    site.assert_stays_failed_with(Setup { patience: 160 * SECOND, ..USUAL }, &batch()).await;
}

#[tokio::test(start_paused = true)]
async fn a_patience_raised_from_the_default_revives_no_failed_put() {
    restore_with_more_patience_than(USUAL.patience).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-42: BROKEN: it is revived"]
async fn a_patience_raised_from_below_the_default_revives_no_failed_put() {
    restore_with_more_patience_than(40 * SECOND).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-28: BROKEN: a queued put is lost"]
async fn a_mount_amid_a_put_overwrites_no_queued_one() {
    for is_control in [true, false] {
        let (world, shelf, files) = world_and_files().await;
        world.start_untold(&shelf, USUAL).queue(&batch()).await;
        let volume = std::mem::take(&mut shelf.disk.lock().objects);
        files.restore(Default::default());
        let untold = world.start_untold(&shelf, USUAL);
        sleep(SLOT).await;
        let stall = untold.gateway.ledger.notebook.stall_long_jobs().await;
        let (other, later) = (client(1), Payload::new("a later put".into()));
        assert!(timeout(SECOND, untold.gateway.put_durably(&other, later)).await.is_err());
        shelf.disk.lock().objects = volume;
        if is_control {
            assert!(untold.gateway.ledger.check_identity().await.is_err(), "set-up");
        }
        drop(stall);
        sleep(SLOT).await;
        drop(untold);
        files.remove("archive").unwrap();
        let _running = world.start(&shelf, USUAL);
        sleep(5 * SLOT).await;
        let is_published = world.chain.truth().published.contains_key(&batch().digest);
        demand(is_control, is_published, "a queued put is lost");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_revives_no_put_that_never_fitted() {
    let site = Site::new();
    let running = site.world.start(&site.shelf, USUAL);
    let longest = Payload::new(vec![1; running.gateway.payload_bytes_max()].into());
    running.queue(&longest).await;
    running.queue(&batch()).await;
    let backup = site.shelf.disk.lock().objects.clone();
    site.pass(20, true, true).await;
    assert!(matches!(running.status(&longest).await, Some(PutStatus::Failed(_))), "set-up");
    drop(running);
    site.shelf.disk.lock().objects = backup;
    site.files.restore(Default::default());
    site.assert_stays_failed(&longest).await;
}

#[tokio::test(start_paused = true)]
async fn an_original_data_dir_keeps_its_queue_over_a_long_stop() {
    let site = Site::new();
    let running = site.world.start(&site.shelf, USUAL);
    site.pass(2, false, false).await;
    running.queue(&batch()).await;
    drop(running);
    site.pass(64, false, false).await;
    let running = site.world.start(&site.shelf, USUAL);
    site.pass(6, true, false).await;
    assert_in_order(&running, &[batch()]).await;
}

#[tokio::test(start_paused = true)]
async fn a_failure_that_cannot_be_read_still_counts() {
    for is_damaged in [false, true] {
        let site = Site::new();
        let untold = site.world.start_untold(&site.shelf, USUAL);
        untold.queue(&batch()).await;
        // The last release writes only this, and removes the file.
        let failure = Outcome::Failed("too late".into());
        untold.gateway.ledger.archive.put_outcome(batch().id(), 0, &failure).await.unwrap();
        drop(untold);
        site.files.restore(Default::default());
        let name = format!("puts/failed/{:02x}/{}", batch().digest.0[0], batch().id());
        match is_damaged {
            true => drop(site.shelf.disk.lock().objects.insert(path(&name), "rot".into())),
            false => site.shelf.spoil_sector(&name),
        }
        let recover = async {
            sleep(SLOT).await;
            site.shelf.unreadable.lock().unwrap().clear();
        };
        let payload = batch();
        tokio::join!(site.assert_stays_failed(&payload), recover);
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_sector_in_the_mirror_is_reported_until_it_is_given_up() {
    for is_wiped in [true, false] {
        let (world, shelf, files) = world_and_files().await;
        let running = world.start(&shelf, USUAL);
        running.queue(&batch()).await;
        sleep(3 * SLOT).await;
        drop(running);
        if is_wiped {
            files.restore(Default::default());
        }
        let label = format!("queues/{}/0", hex::encode([0; 32]));
        shelf.spoil_sector(&label);
        let running = world.start(&shelf, USUAL);
        sleep(30 * SLOT).await;
        let hindrance = is_wiped.then_some(crate::Hindrance::UnreadableQueue);
        assert_eq!(running.gateway.hindrance(), hindrance);
        if is_wiped {
            shelf.remove(&label);
            shelf.unreadable.lock().unwrap().clear();
        }
        running.put(&Payload::new("a later put".into())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_copy_of_a_live_folder_hides_no_repeat_of_a_published_put() {
    let (world, shelf, files) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    running.queue(&batch()).await;
    sleep(35 * 60 * SECOND).await;
    running.put(&Payload::new("a later put".into())).await;
    drop(running);
    world.start_untold(&shelf, USUAL).queue(&batch()).await;
    // The copy has missed its file, and has the note that a later put left.
    files.remove(&format!("puts/{}", files.list("puts").unwrap()[0])).unwrap();
    files.replace("ended", &format!("0 {}", world.chain.now().0)).unwrap();
    let _running = world.start(&shelf, USUAL);
    sleep(6 * SLOT).await;
    assert_eq!(world.chain.truth().published[&batch().digest], 2);
}
