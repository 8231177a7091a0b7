//! Archives that are swapped for others, and archives that only seem to be.

use super::*;
use crate::retrieval::ledger::adopt;

const UNKNOWN: Commitment = Commitment::Keccak(NEVER_PUT);

/// A gateway that has confirmed a batch, in a ledger that `has_origin` or has not.
async fn in_use(has_origin: bool) -> (World, Arc<Shelf>, Running) {
    let (world, shelf) = (World::new().await, Shelf::with_data_dir());
    if has_origin {
        Archive::new(shelf.clone(), NETWORK).begin(0).await.unwrap();
    }
    let running = world.start(&shelf, USUAL);
    running.put(&batch()).await;
    sleep(2 * SLOT).await;
    (world, shelf, running)
}

impl Running {
    /// Whether it confirms a new put, and whether it denies what was never put.
    async fn confirms_and_denies(&self) -> [bool; 2] {
        let payload = Payload::new(format!("{:?}", tokio::time::Instant::now()).into());
        let is_confirmed = self.gateway.put(&client(0), &payload).await.is_ok();
        [is_confirmed, self.insist(&UNKNOWN).await == Err(GetRefusal::Unknown)]
    }
}

impl Shelf {
    /// The operator's step for an archive that a gateway does not take for its own.
    pub(super) async fn adopt(self: &Arc<Self>) {
        adopt(&Archive::new(self.clone(), NETWORK), &self.notebook).await.unwrap();
    }

    pub(super) async fn forget_archive(&self) {
        self.notebook.work(|files| files.remove("archive")).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_unmounted_archive_takes_no_put_until_it_is_back() {
    for (has_origin, restarts) in [(true, true), (true, false), (false, true), (false, false)] {
        let (world, shelf, mut running) = in_use(has_origin).await;
        let volume = std::mem::take(&mut shelf.disk.lock().objects);
        for is_restarted in [restarts, true] {
            if is_restarted {
                drop(running);
                running = world.start(&shelf, USUAL);
            }
            assert_eq!(running.confirms_and_denies().await, [false; 2], "{has_origin} {restarts}");
            assert!(running.gateway.keeper.status().is_failing);
        }
        assert_eq!(running.get(batch().digest).await, Ok(batch().bytes));
        shelf.disk.lock().objects = volume;
        sleep(20 * SLOT).await;
        assert_eq!(running.confirms_and_denies().await, [true; 2], "{has_origin} {restarts}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_archive_takes_one_step_though_it_begins_alike() {
    let (world, shelf, running) = in_use(true).await;
    drop(running);
    shelf.disk.lock().objects.clear();
    Archive::new(shelf.clone(), NETWORK).begin(0).await.unwrap();
    let running = world.start(&shelf, USUAL);
    assert_eq!(running.confirms_and_denies().await, [false; 2]);
    shelf.forget_archive().await;
    sleep(2 * SLOT).await;
    assert_eq!(running.confirms_and_denies().await, [true; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_change_to_an_empty_archive_takes_one_step() {
    let (world, shelf, running) = in_use(true).await;
    drop(running);
    shelf.disk.lock().objects.clear();
    shelf.adopt().await;
    assert_eq!(world.start(&shelf, USUAL).confirms_and_denies().await, [true; 2]);
}

#[tokio::test(start_paused = true)]
async fn no_gateway_names_an_empty_archive() {
    for has_notes in [true, false] {
        let (world, shelf, running) = in_use(true).await;
        drop(running);
        let volume = std::mem::take(&mut shelf.disk.lock().objects);
        if !has_notes {
            shelf.forget_archive().await;
        }
        // The second start finds the records that the first has written.
        for _ in 0..2 {
            let running = world.start(&shelf, USUAL);
            sleep(5 * SLOT).await;
            assert!(running.gateway.put_durably(&client(0), batch()).await.is_err());
            assert_eq!(running.confirms_and_denies().await, [false; 2], "{has_notes}");
            assert!(running.gateway.keeper.status().is_foreign && !shelf.has("identity"));
        }
        let running = world.start(&shelf, USUAL);
        sleep(5 * SLOT).await;
        shelf.disk.lock().objects = volume;
        sleep(20 * SLOT).await;
        assert_eq!(running.confirms_and_denies().await, [true; 2], "a late mount, {has_notes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_before_identities_takes_one_step() {
    for (has_origin, has_notes) in [(true, true), (true, false), (false, true), (false, false)] {
        let (world, shelf, running) = in_use(has_origin).await;
        drop(running);
        shelf.remove_all("identit");
        if !has_notes {
            shelf.forget_archive().await;
        }
        let running = world.start(&shelf, USUAL);
        assert_eq!(running.get(batch().digest).await, Ok(batch().bytes));
        assert_eq!(running.confirms_and_denies().await, [false; 2]);
        shelf.adopt().await;
        sleep(2 * SLOT).await;
        assert_eq!(running.confirms_and_denies().await, [true; 2], "{has_origin} {has_notes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_note_takes_one_step() {
    // The second is how 4bc85499 noted an empty archive that stood in for its own.
    for text in ["rot", "not 7\n\n"] {
        let (world, shelf, running) = in_use(true).await;
        drop(running);
        shelf.notebook.replace("archive".into(), text.into()).insist().await;
        let running = world.start(&shelf, USUAL);
        assert_eq!(running.confirms_and_denies().await, [false; 2]);
        shelf.adopt().await;
        sleep(2 * SLOT).await;
        assert_eq!(running.confirms_and_denies().await, [true; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_origin_that_cannot_be_read_is_mended_or_reported() {
    for has_notes in [true, false] {
        let (world, shelf, running) = in_use(true).await;
        drop(running);
        if !has_notes {
            shelf.forget_archive().await;
        }
        shelf.spoil_sector("origin");
        let running = world.start(&shelf, USUAL);
        sleep(3 * SLOT).await;
        let status = running.gateway.keeper.status();
        assert_eq!((status.mended > 0, status.damaged_objects > 0), (has_notes, !has_notes));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_put_is_reported_after_an_early_start_and_after_each_restore() {
    let (world, shelf, running) = in_use(true).await;
    let backup = shelf.disk.lock().objects.clone();
    running.put(&Payload::new("a later batch".into())).await;
    drop(running);
    sleep(OVER_AN_HOUR).await;
    for objects in [Default::default(), backup.clone(), backup] {
        shelf.disk.lock().objects = objects;
        let running = world.start(&shelf, USUAL);
        sleep(5 * SLOT).await;
        let status = running.gateway.keeper.status();
        assert_eq!(usize::from(status.is_foreign) + status.damaged_slots, 1, "{status:?}");
        drop(running);
        sleep(SLOT).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_durable_put_waits_for_its_archive_and_none_is_denied_meanwhile() {
    let (world, shelf, running) = in_use(true).await;
    let payload = Payload::new("a durable batch".into());
    running.gateway.put_durably(&client(0), payload.clone()).await.unwrap();
    drop(running);
    sleep(SECOND).await;
    let volume = std::mem::take(&mut shelf.disk.lock().objects);
    let running = world.start(&shelf, USUAL);
    sleep(RETENTION / 3).await;
    assert!(running.gateway.status(batch().id()).await.is_err());
    drop(running);
    sleep(SECOND).await;
    shelf.disk.lock().objects = volume;
    let running = world.start(&shelf, USUAL);
    sleep(10 * SLOT).await;
    assert!(running.gateway.finder.is_archived(payload.digest).await);
    assert_eq!(world.chain.truth().published[&payload.digest], 1);
}

#[tokio::test(start_paused = true)]
async fn one_gateways_report_of_a_loss_gives_up_no_others_receipt() {
    let (world, shelves) = (World::new().await, [Shelf::with_data_dir(), Shelf::with_data_dir()]);
    Archive::new(shelves[0].clone(), NETWORK).begin(0).await.unwrap();
    let mut objects = shelves[0].disk.lock().objects.clone();
    shelves[1].disk.lock().objects = objects.clone();
    let ([first, second], payloads) = (
        shelves.each_ref().map(|shelf| world.start(shelf, USUAL)),
        [batch(), Payload::new("another".into())],
    );
    let (place, other) = tokio::join!(first.put(&payloads[0]), second.put(&payloads[1]));
    assert_eq!(place.slot, other.slot, "set-up");
    drop((first, second));
    sleep(OVER_AN_HOUR).await;
    for (shelf, payload) in shelves.iter().zip(payloads) {
        shelf.disk.lock().objects = objects;
        let _running = world.start(shelf, USUAL);
        sleep(5 * SLOT).await;
        assert!(shelf.has(&format!("kept/{}/{}", place.slot, hex::encode(payload.digest.0))));
        objects = shelf.disk.lock().objects.clone();
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_backup_that_lacks_no_put_is_not_damaged() {
    let (world, shelf, running) = in_use(true).await;
    let early = shelf.disk.lock().objects.clone();
    world.list(&Payload::new("another's batch".into()), 3).await;
    sleep(OVER_AN_HOUR).await;
    drop(running);
    shelf.disk.lock().objects.retain(|name, _| early.contains_key(name) || *name > path("index"));
    let running = world.start(&shelf, USUAL);
    sleep(RETENTION / 4).await;
    assert_eq!(running.gateway.keeper.status().damaged_slots, 0);
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_loses_its_identity_stays_in_use() {
    for (has_origin, restarts) in [(false, false), (true, false), (true, true)] {
        let (world, shelf, running) = in_use(has_origin).await;
        let running = (!restarts).then_some(running);
        let lost = [path("identity"), path("origin")];
        shelf.disk.lock().objects.retain(|name, _| !lost.contains(name));
        let running = running.unwrap_or_else(|| world.start(&shelf, USUAL));
        assert_eq!(running.confirms_and_denies().await, [true; 2], "{has_origin} {restarts}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_a_newcomer_has_renamed_stays_in_use() {
    let (world, shelf, running) = in_use(true).await;
    drop(running);
    let shared = Shelf::with_data_dir();
    shared.disk.lock().objects = shelf.disk.lock().objects.clone();
    shared.disk.lock().objects.insert(path("identity"), "rot".into());
    assert_eq!(world.start(&shared, USUAL).confirms_and_denies().await, [true; 2], "set-up");
    shelf.disk.lock().objects = shared.disk.lock().objects.clone();
    assert_eq!(world.start(&shelf, USUAL).confirms_and_denies().await, [true; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_before_identities_is_taken_after_a_newcomer() {
    for adopts_first in [false, true] {
        let (world, shelf, running) = in_use(true).await;
        drop(running);
        shelf.remove_all("identit");
        let shared = Shelf::with_data_dir();
        shared.disk.lock().objects = shelf.disk.lock().objects.clone();
        if adopts_first {
            shared.adopt().await;
        }
        assert_eq!(world.start(&shared, USUAL).confirms_and_denies().await, [adopts_first; 2]);
        shelf.disk.lock().objects = shared.disk.lock().objects.clone();
        shelf.adopt().await;
        assert_eq!(world.start(&shelf, USUAL).confirms_and_denies().await, [true; 2]);
        shared.disk.lock().objects = shelf.disk.lock().objects.clone();
        assert_eq!(world.start(&shared, USUAL).confirms_and_denies().await, [true; 2]);
    }
}
