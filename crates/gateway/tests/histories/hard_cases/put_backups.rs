//! No outage fails a durable put, and no restore changes what has become of one.

use std::collections::BTreeMap;

use super::notes::world_and_files;
use super::put_lines::{assert_in_order, queue_all};
use super::put_log::numbered;
use super::*;
use crate::PutStatus;

/// A chain that the test drives, and a gateway's two folders.
pub(super) struct Site {
    pub world: World,
    pub shelf: Arc<Shelf>,
    pub files: Arc<Memory>,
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
}

/// What `data_dir` has after a restore, given the live files and a backup of them.
type WayBack =
    fn(BTreeMap<String, Vec<u8>>, BTreeMap<String, Vec<u8>>) -> BTreeMap<String, Vec<u8>>;

/// Has a line wait under this `patience` for longer than a put used to live. Then the archive goes back
/// to when it was queued, `data_dir` takes this `way_back`, and the patience is raised.
async fn restore_amid_an_outage(patience: Duration, way_back: WayBack) {
    let (site, line) = (Site::new(), numbered(3));
    let running = site.world.start(&site.shelf, Setup { patience, ..USUAL });
    site.pass(2, false, false).await;
    queue_all(&running, &client(0), &line).await;
    let (came, backup) =
        (site.world.chain.now(), (site.shelf.disk.lock().objects.clone(), site.files.copy()));
    let is_queued = async |running: &Running| {
        let status = running.status(&line[0]).await;
        assert!(
            matches!(status, Some(PutStatus::Queued { since, .. }) if since <= came),
            "{status:?}"
        );
    };
    site.pass(64, false, false).await;
    is_queued(&running).await;
    drop(running);
    site.shelf.disk.lock().objects = backup.0;
    site.files.roll_back(way_back(site.files.copy(), backup.1));
    let running = site.world.start(&site.shelf, Setup { patience: 160 * SECOND, ..USUAL });
    is_queued(&running).await;
    site.pass(6, true, false).await;
    assert_in_order(&running, &line).await;
    assert!(site.world.chain.truth().published.values().all(|copies| *copies == 1));
}

#[tokio::test(start_paused = true)]
async fn snapshots_of_both_folders_change_no_status() {
    restore_amid_an_outage(USUAL.patience, |_, backup| backup).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_keeps_newer_files_changes_no_status() {
    restore_amid_an_outage(USUAL.patience, |live, backup| backup.into_iter().chain(live).collect())
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_over_the_live_files_changes_no_status() {
    restore_amid_an_outage(USUAL.patience, |live, backup| live.into_iter().chain(backup).collect())
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_raised_patience_changes_no_status() {
    restore_amid_an_outage(40 * SECOND, |_, _| BTreeMap::new()).await;
}

#[tokio::test(start_paused = true)]
async fn a_queue_outlasts_hours_without_blobs() {
    let (site, line) = (Site::new(), numbered(3));
    let running = site.world.start(&site.shelf, USUAL);
    queue_all(&running, &client(0), &line).await;
    for _ in 0..3 {
        site.pass(250, false, false).await;
    }
    site.pass(3, true, false).await;
    assert_in_order(&running, &line).await;
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_reached_no_builder_outlasts_a_stop_of_hours() {
    let ((world, shelf, _), line) = (world_and_files().await, numbered(3));
    world.chain.truth().builder_down_since = Some(tokio::time::Instant::now() - SLOT);
    let running = world.start(&shelf, USUAL);
    queue_all(&running, &client(0), &line).await;
    sleep(3 * SLOT).await;
    let status = running.status(&line[0]).await;
    assert!(
        matches!(&status, Some(PutStatus::Queued { cause, .. }) if cause.contains("builder")),
        "{status:?}"
    );
    drop(running);
    sleep(3 * RETENTION).await;
    world.chain.truth().builder_down_since = None;
    let running = world.start(&shelf, USUAL);
    sleep(40 * SLOT).await;
    assert_in_order(&running, &line).await;
}

#[tokio::test(start_paused = true)]
async fn a_source_settles_a_put_that_a_long_stop_has_left_unknown() {
    for is_taken in [true, false] {
        let ((world, shelf, _), line) = (world_and_files().await, numbered(2));
        let source = world.start(&Shelf::new(), Setup { everything: true, ..USUAL });
        let running = world.start(&shelf, USUAL);
        running.queue(&line[0]).await;
        sleep(SECOND).await;
        drop(running);
        if !is_taken {
            world.chain.restart_builder();
        }
        sleep(OVER_AN_HOUR).await;
        let running = world.start(&shelf, USUAL);
        running.queue(&line[1]).await;
        sleep(40 * SLOT).await;
        assert!(matches!(running.status(&line[0]).await, Some(PutStatus::Unknown(_))));
        drop(running);
        let running = world.start_behind(&source, &shelf, USUAL);
        sleep(100 * SLOT).await;
        assert_in_order(&running, &line).await;
        assert!(world.chain.truth().published.values().all(|copies| *copies == 1));
        assert!(running.gateway.finder.is_archived(line[0].digest).await);
    }
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_put_stays_so_unless_its_offer_is_taken() {
    for is_taken in [true, false] {
        let site = Site::new();
        let running = site.world.start(&site.shelf, USUAL);
        running.queue(&batch()).await;
        let stale = site.files.copy();
        let abandon = async {
            sleep(NOTICE / 2).await;
            running.gateway.abandon(&client(0), batch().id()).await
        };
        assert_eq!(
            tokio::join!(abandon, site.pass(3, is_taken, false)).0,
            Ok(Some(PutStatus::Abandoned))
        );
        let told = running.status(&batch()).await;
        assert_eq!(matches!(told, Some(PutStatus::Published(_))), is_taken, "{told:?}");
        drop(running);
        assert!(site.shelf.filled("spool/").is_empty());
        site.files.roll_back(stale);
        let running = site.world.start(&site.shelf, USUAL);
        site.pass(4, true, false).await;
        assert_eq!(running.status(&batch()).await, told);
        assert_eq!(site.world.chain.truth().published.len(), usize::from(is_taken));
    }
}
