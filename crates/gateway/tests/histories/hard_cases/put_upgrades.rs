//! What 4bc85499 and bb811bb2 stored of puts opens whole, however often it is taken in.

use larkspur_wire::HeaderId;

use super::notes::world_and_files;
use super::put_lines::{assert_in_order, batches};
use super::put_log::numbered;
use super::*;
use crate::PutStatus;
use crate::notebook::Files;

/// A gateway's two folders, as an earlier version leaves them.
struct Old {
    world: World,
    shelf: Arc<Shelf>,
    files: Arc<Memory>,
    cells: u64,
}

impl Old {
    async fn new() -> Self {
        let (world, shelf, files) = world_and_files().await;
        let old = Self { world, shelf, files, cells: 0 };
        old.confirm(&Payload::new("an early batch".into())).await;
        old
    }

    /// Has `payload` confirmed, with no trace of that in a log.
    async fn confirm(&self, payload: &Payload) -> Place {
        let place = self.world.start(&self.shelf, USUAL).put(payload).await;
        sleep(SECOND).await;
        self.shelf.remove_all("log/");
        self.files.remove("log").unwrap();
        place
    }

    async fn write(&self, name: &str, content: &[u8]) {
        Archive::new(self.shelf.clone(), NETWORK).write_object(name, content).await.unwrap();
    }

    /// Stores `file` in `data_dir`, and in the next cell of the archive.
    async fn mirror(&mut self, file: &str, bytes: &[u8]) {
        let folder = format!("queues/{}", hex::encode([0; 32]));
        self.files.store(file, bytes).unwrap();
        self.write(&format!("{folder}/{}-0", self.cells), bytes).await;
        self.write(
            &format!("{folder}/{}", self.cells),
            format!("{} {file}", bytes.len()).as_bytes(),
        )
        .await;
        self.cells += 1;
        self.write(&format!("{folder}/cells"), &self.cells.to_le_bytes()).await;
    }

    /// Queues `payload` as 4bc85499 does for the client with this `key`, and gives its ticket's number.
    async fn queue(&mut self, folder: &str, key: u8, payload: &Payload) -> u64 {
        let serial = self.world.chain.now().0;
        let file = format!("{folder}/{}+{:032x}+{serial}", payload.id(), client(key).id().0);
        self.mirror(&file, if folder == "puts" { &payload.bytes } else { &[] }).await;
        serial
    }

    /// Queues the batch as bb811bb2 does.
    fn queue_undated(&self) {
        self.files.store(&format!("puts/{}+{:032x}+1", batch().id(), 77), &batch().bytes).unwrap();
    }

    /// Writes an outcome of the batch.
    async fn end(&self, kind: &str, suffix: &str, content: &[u8]) {
        let id = batch().id();
        self.write(&format!("puts/{kind}/{:02x}/{id}{suffix}", id.digest.0[0]), content).await;
    }

    /// Publishes the batch as a durable put.
    async fn publish(&self) -> Option<PutStatus> {
        let place = self.confirm(&batch()).await;
        self.end("published", "", &self.success(&place)).await;
        Some(PutStatus::Published(place))
    }

    fn success(&self, place: &Place) -> Vec<u8> {
        let commitment = Commitment::Generic(place.clone(), batch().digest).to_bytes();
        [&self.world.chain.now().0.to_le_bytes()[..], &commitment].concat()
    }

    async fn upgrade(&self) -> Running {
        let running = self.world.start(&self.shelf, USUAL);
        sleep(6 * SLOT).await;
        running
    }

    fn copies(&self) -> usize {
        self.world.chain.truth().published.get(&batch().digest).map_or(0, |copies| *copies)
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_is_taken_in_once_from_either_folder() {
    for lost in ["nothing", "data_dir", "queues/"] {
        let (mut old, line) = (Old::new().await, [batches(6), vec![batch()]].concat());
        for payload in &line[..6] {
            old.queue("puts", 0, payload).await;
        }
        let backup = (old.shelf.disk.lock().objects.clone(), old.files.copy());
        old.shelf.remove_all(lost);
        if lost == "data_dir" {
            old.files.roll_back(Default::default());
        }
        let running = old.world.start(&old.shelf, USUAL);
        running.queue(&batch()).await;
        sleep(6 * SLOT).await;
        assert_in_order(&running, &line).await;
        assert!(
            old.files.list("puts").unwrap().is_empty() && old.shelf.filled("queues/").len() <= 1
        );
        drop(running);
        old.shelf.disk.lock().objects = backup.0;
        old.files.roll_back(backup.1);
        assert_in_order(&old.upgrade().await, &line[..6]).await;
        assert!(old.world.chain.truth().published.values().all(|copies| *copies == 1), "{lost}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_shared_payload_keeps_its_place_in_both_lines() {
    let (mut old, line) = (Old::new().await, [batches(6), numbered(1), vec![batch()]].concat());
    for payload in &line[..6] {
        old.queue("puts", 0, payload).await;
        old.queue("shares", 1, payload).await;
    }
    old.queue("puts", 1, &line[6]).await;
    let running = old.world.start(&old.shelf, USUAL);
    running.gateway.put_durably(&client(1), batch()).await.unwrap();
    sleep(6 * SLOT).await;
    assert_in_order(&running, &line).await;
}

#[tokio::test(start_paused = true)]
async fn an_offer_that_stands_is_not_made_again() {
    for is_durable in [true, false] {
        let mut old = Old::new().await;
        if is_durable {
            old.queue("puts", 0, &batch()).await;
        }
        let info = old.world.next_decision().await.info.clone();
        let (slot, lapses) = (info.slot + 1, info.start + 3 * SLOT);
        old.world.extras.lock().unwrap().push(batch());
        let trail = format!("\n{} {slot} {}", batch().id(), hex::encode(info.builder.key.0));
        old.files.append(&format!("offers/{}", lapses.0), &trail).unwrap();
        old.world.next_decision().await;
        old.world.extras.lock().unwrap().clear();
        let running = old.world.start(&old.shelf, Setup { decisions_late: 2 * SLOT, ..USUAL });
        assert_eq!(running.put(&batch()).await.slot, slot);
        sleep(4 * SLOT).await;
        assert_eq!(old.copies(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_that_may_have_failed_is_offered_only_if_it_is_retried() {
    for case in ["undated", "undated and failed", "failed", "old"] {
        let mut old = Old::new().await;
        match case.starts_with("undated") {
            true => old.queue_undated(),
            false => _ = old.queue("puts", 0, &batch()).await,
        }
        if case.ends_with("failed") {
            old.end("failed", "", b"too late").await;
        }
        sleep(if case == "old" { 10 * USUAL.patience } else { SECOND }).await;
        drop(old.upgrade().await);
        old.files.roll_back(Default::default());
        let running = old.upgrade().await;
        assert!(matches!(running.status(&batch()).await, Some(PutStatus::Unknown(_))), "{case}");
        assert_eq!((old.copies(), running.gateway.queue_status().unknown), (0, 1));
        running.gateway.retry(&client(0), batch().id()).await.unwrap();
        sleep(3 * SLOT).await;
        assert_in_order(&running, &[batch()]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_undated_put_is_published_once() {
    for minutes in [5, 40] {
        let old = Old::new().await;
        let published = old.publish().await;
        sleep(minutes * 60 * SECOND).await;
        old.queue_undated();
        let status = old.upgrade().await.status(&batch()).await;
        assert_eq!(old.copies(), 1);
        assert!(
            status == published || (minutes > 30 && matches!(status, Some(PutStatus::Unknown(_))))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_failure_stands_unless_the_put_was_repeated() {
    for kind in ["failed", "dropped", "retried"] {
        let mut old = Old::new().await;
        old.end("failed", "", b"too late").await;
        if kind != "failed" {
            let serial = old.queue("puts", 0, &batch()).await;
            old.end(kind, &format!("+{serial}"), b"too late").await;
        }
        let running = old.upgrade().await;
        if kind != "retried" {
            assert_eq!(running.status(&batch()).await, Some(PutStatus::Failed("too late".into())));
            assert_eq!(old.copies(), 0);
            running.queue(&batch()).await;
            sleep(3 * SLOT).await;
        }
        assert_in_order(&running, &[batch()]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_migration_fails_no_put_that_was_published_since() {
    let old = Old::new().await;
    old.end("failed", "", b"too late").await;
    let running = old.upgrade().await;
    running.queue(&batch()).await;
    sleep(3 * SLOT).await;
    assert_in_order(&running, &[batch()]).await;
    drop(running);
    // A gateway that joins the archive has no such mark either.
    old.shelf.remove(&format!("log/{}/migrated", hex::encode([0; 32])));
    assert_in_order(&old.upgrade().await, &[batch()]).await;
}

#[tokio::test(start_paused = true)]
async fn a_repeat_that_failed_has_no_earlier_puts_status() {
    for is_only_noted in [false, true] {
        let old = Old::new().await;
        old.end("failed", "", b"an earlier failure").await;
        let Some(PutStatus::Published(place)) = old.publish().await else { unreachable!() };
        let cause = format!("too late; it repeated a put of slot {}", place.slot);
        let note = format!("\n{} {} failed", batch().id(), hex::encode(&cause));
        match is_only_noted {
            true => old.files.append("outcomes/99", &note).unwrap(),
            false => old.end("failed", "", cause.as_bytes()).await,
        }
        let status = old.world.start(&old.shelf, USUAL).status(&batch()).await;
        assert_eq!(status, Some(PutStatus::Failed(cause)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_failure_hides_no_later_success() {
    let old = Old::new().await;
    let (published, id) = (old.publish().await, batch().id());
    let failure = path(&format!("puts/failed/{:02x}/{id}", id.digest.0[0]));
    old.shelf.disk.lock().objects.insert(failure, "rot".into());
    old.files.roll_back(Default::default());
    assert_eq!(old.upgrade().await.status(&batch()).await, published);
}

#[tokio::test(start_paused = true)]
async fn a_success_that_only_the_notes_have_outlasts_the_upgrade() {
    let (old, place) =
        (Old::new().await, Place { slot: 1 << 20, header: HeaderId([1; 32]), range: 48..55 });
    let note = format!("\n{} {} published", batch().id(), hex::encode(old.success(&place)));
    old.files.append("outcomes/7", &note).unwrap();
    drop(old.upgrade().await);
    old.files.roll_back(Default::default());
    assert_eq!(old.upgrade().await.status(&batch()).await, Some(PutStatus::Published(place)));
}

#[tokio::test(start_paused = true)]
async fn a_quota_keeps_its_debt() {
    for holds in [
        "\n",
        &format!(
            "\nNOW 400 {} 100 closed\nNOW 500 {} 200 paid\nNOW 9",
            numbered(1)[0].id(),
            batch().id()
        ),
    ] {
        let old = Old::new().await;
        let text = format!("NOW 500{holds}").replace("NOW", &old.world.chain.now().0.to_string());
        old.files.replace(&format!("quotas/{}", "00".repeat(32)), &text).unwrap();
        let payer =
            Client { quota: Some(Arc::new(Quota::new(1000, 1000 * RETENTION))), ..client(0) };
        assert_eq!(old.upgrade().await.gateway.spent_by(&payer), 500);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "limit puts-39: BROKEN: it has the earlier put's status"]
async fn a_repeat_that_failed_under_the_last_release_is_not_reported_as_published() {
    let old = Old::new().await;
    old.publish().await;
    sleep(OVER_AN_HOUR).await;
    // bb811bb2 wrote the bare cause, whether or not there was a success.
    old.end("failed", "", b"late").await;
    let is_failed =
        matches!(old.upgrade().await.status(&batch()).await, Some(PutStatus::Failed(_)));
    demand(false, is_failed, "it has the earlier put's status");
}
