//! A `data_dir` whose writes or reads fail for a while.

use super::*;

pub(super) async fn world_and_files() -> (World, Arc<Shelf>, Arc<Memory>) {
    let files = Arc::new(Memory::default());
    (World::new().await, Shelf::beside(Notebook::new(files.clone())), files)
}

#[tokio::test(start_paused = true)]
async fn a_put_is_confirmed_only_once_its_receipt_is_on_disk() {
    let (world, shelf, files) = world_and_files().await;
    let (running, payload) = (world.start(&shelf, USUAL), batch());
    let backup = shelf.disk.lock().objects.clone();
    files.set_unwritable(Some("receipts/"));
    let recover = async { (sleep(2 * SLOT).await, files.set_unwritable(None)) };
    let (place, _) = tokio::join!(running.put(&payload), recover);
    drop(running);
    shelf.disk.lock().objects = backup;
    let _running = world.start(&shelf, USUAL);
    sleep(4 * SLOT).await;
    assert!(shelf.has(&format!("blobs/{}/0", place.slot)), "the restore has lost the put");
}

#[tokio::test(start_paused = true)]
async fn receipts_that_cannot_be_read_are_reported_and_read_again() {
    let (world, shelf, files) = world_and_files().await;
    Archive::new(shelf.clone(), NETWORK).begin(0).await.unwrap();
    let backup = shelf.disk.lock().objects.clone();
    world.start(&shelf, USUAL).put(&batch()).await;
    sleep(OVER_AN_HOUR).await;
    shelf.disk.lock().objects = backup;
    files.set_unreadable(Some("receipts/"));
    let running = world.start(&shelf, USUAL);
    sleep(2 * SLOT).await;
    assert!(running.gateway.keeper.status().has_unread_notes);
    files.set_unreadable(None);
    sleep(2 * SLOT).await;
    let status = running.gateway.keeper.status();
    assert!(!status.has_unread_notes && status.damaged_slots == 1, "{status:?}");
}

#[tokio::test(start_paused = true)]
async fn a_dispute_is_written_when_the_disk_recovers() {
    let (world, shelf, files) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    let truth = world.next_decision().await;
    let lie = Arc::new(Decision { accepted: None, ..Decision::clone(&truth) });
    sleep(OVER_AN_HOUR).await;
    files.set_unwritable(Some(""));
    assert!(!tell(&running.gateway, &lie).await);
    sleep(SLOT).await;
    files.set_unwritable(None);
    sleep(SLOT).await;
    drop(running);
    let answer = world.start(&shelf, USUAL).insist(&Commitment::Keccak(NEVER_PUT)).await;
    assert_eq!(answer, Err(GetRefusal::Disputed(truth.info.slot)));
}

#[tokio::test(start_paused = true)]
async fn no_offer_is_made_without_its_note() {
    let (world, shelf, files) = world_and_files().await;
    files.set_unwritable(Some(""));
    let running = world.start(&shelf, USUAL);
    assert_eq!(running.gateway.put(&client(0), &batch()).await, Err(PutRefusal::NoDisk));
    sleep(3 * SLOT).await;
    assert!(world.chain.truth().published.is_empty());
    files.set_unwritable(None);
    running.put(&batch()).await;
}

#[tokio::test(start_paused = true)]
async fn an_offer_whose_note_cannot_be_read_is_not_denied() {
    let (world, shelf, files) = world_and_files().await;
    assert!(timeout(SECOND, world.start(&shelf, USUAL).put(&batch())).await.is_err());
    files.set_unreadable(Some("log"));
    let running = world.start(&shelf, USUAL);
    sleep(SECOND).await;
    assert!(running.gateway.may_yet_publish(batch().digest));
    assert_eq!(running.gateway.hindrance(), Some(crate::Hindrance::UnreadableQueue));
    files.set_unreadable(None);
    sleep(4 * SLOT).await;
    assert!(!running.gateway.may_yet_publish(NEVER_PUT));
}

#[tokio::test(start_paused = true)]
async fn a_failing_disk_refills_no_quota() {
    let (world, shelf, files) = world_and_files().await;
    let quota = || Some(Arc::new(Quota::new(1000, Duration::from_hours(1))));
    let put = async |running: &Running, client: &Client, byte: u8| {
        running.gateway.put(client, &Payload::new(vec![byte; 900].into())).await
    };
    let running = world.start(&shelf, USUAL);
    let recover = async {
        sleep(SECOND).await;
        files.set_unwritable(Some("log"));
        sleep(2 * SLOT).await;
        files.set_unwritable(None);
    };
    let payer = Client { quota: quota(), ..client(0) };
    tokio::join!(put(&running, &payer, 1), recover).0.unwrap();
    sleep(SLOT).await;
    drop(running);
    files.set_unreadable(Some("log"));
    let (running, payer) = (world.start(&shelf, USUAL), Client { quota: quota(), ..client(0) });
    assert!(put(&running, &payer, 2).await.is_err());
    files.set_unreadable(None);
    assert!(matches!(put(&running, &payer, 2).await, Err(PutRefusal::QuotaSpent(_))));
}

#[tokio::test(start_paused = true)]
async fn a_dispute_outlasts_a_data_dir_that_fails_or_is_lost() {
    for is_wiped in [false, true] {
        let (world, shelf, files) = world_and_files().await;
        let (running, unknown) = (world.start(&shelf, USUAL), Commitment::Keccak(NEVER_PUT));
        let truth = world.next_decision().await;
        let lie = Arc::new(Decision { accepted: None, ..Decision::clone(&truth) });
        sleep(OVER_AN_HOUR).await;
        files.set_unwritable((!is_wiped).then_some(""));
        assert!(!tell(&running.gateway, &lie).await);
        drop(running);
        files.set_unwritable(None);
        if is_wiped {
            files.roll_back(Default::default());
        }
        let running = world.start(&shelf, USUAL);
        assert_eq!(running.insist(&unknown).await, Err(GetRefusal::Disputed(truth.info.slot)));
        assert!(tell(&running.gateway, &truth).await);
        drop(running);
        assert_eq!(world.start(&shelf, USUAL).insist(&unknown).await, Err(GetRefusal::Unknown));
    }
}
