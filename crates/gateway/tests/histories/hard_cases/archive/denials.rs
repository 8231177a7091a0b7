//! Ledgers that lose, or are made to lose, what was confirmed.

use super::*;
use crate::retrieval::index::Volume;
use crate::retrieval::keeper::Keeper;
use crate::retrieval::record::Record;

#[tokio::test(start_paused = true)]
async fn a_batch_with_a_receipt_is_not_denied_by_a_ledger_that_begins_later() {
    let (world, shelf) = (World::new().await, Shelf::with_data_dir());
    let slot = world.start(&shelf, USUAL).put(&batch()).await.slot;
    sleep(OVER_AN_HOUR).await;
    shelf.disk.lock().objects.clear();
    shelf.forget_archive().await;
    let (archive, now) = (Archive::new(shelf.clone(), NETWORK), world.next_decision().await);
    archive.begin(now.info.slot).await.unwrap();
    // Listings never end, so only the notes can tell.
    *shelf.listing_time.lock().unwrap() = OVER_AN_HOUR;
    let running = world.start(&shelf, USUAL);
    assert_eq!(running.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
    assert_ne!(running.get(batch().digest).await, Err(GetRefusal::Unknown));
    *shelf.listing_time.lock().unwrap() = Duration::ZERO;
    sleep(10 * SLOT).await;
    let copy = Shelf::new();
    copy.disk.lock().objects = shelf.disk.lock().objects.clone();
    let name = Commitment::Keccak(batch().digest);
    assert_ne!(world.start(&copy, USUAL).insist(&name).await, Err(GetRefusal::Unknown));
    drop(running);
    shelf.remove("origin");
    assert!(archive.begin(slot + 1).await.is_err(), "a ledger begins after a receipt");
}

#[tokio::test(start_paused = true)]
async fn a_record_that_is_overwritten_denies_no_confirmed_put() {
    for is_running in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let running = world.start(&shelf, USUAL);
        let place = running.put(&batch()).await;
        let running = is_running.then_some(running);
        let (name, other) = (path(&format!("slots/{}", place.slot)), Shelf::new());
        let truth = Archive::new(shelf.clone(), NETWORK).record(place.slot).await.unwrap();
        let lie = Record { blob: None, ..truth };
        Archive::new(other.clone(), NETWORK).put_record(&lie).await.unwrap();
        shelf.disk.lock().objects.insert(name.clone(), other.disk.lock().objects[&name].clone());
        sleep(OVER_AN_HOUR).await;
        drop(running);
        let running = world.start(&shelf, USUAL);
        let answer = running.insist(&Commitment::Generic(place, batch().digest)).await;
        assert!(answer.is_ok() == is_running && answer != Err(GetRefusal::Unknown), "{answer:?}");
        sleep(RETENTION).await;
        assert_eq!(running.gateway.keeper.status().damaged_slots, usize::from(!is_running));
    }
}

/// A store that honours `If-None-Match` until its flag is set.
struct Fickle(Arc<Shelf>, Mutex<bool>);

#[async_trait]
impl Store for Fickle {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        self.0.get(name).await
    }

    async fn put(&self, name: &str, content: Bytes, may_replace: bool) -> Result<bool, Failure> {
        let replaces = may_replace || *self.1.lock().unwrap();
        self.0.put(name, content, replaces).await
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<String, Failure>> {
        self.0.list(folder)
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_is_refused_while_it_replaces_objects() {
    let (world, store) = (World::new().await, Arc::new(Fickle(Shelf::new(), false.into())));
    let archive = Archive::new(store.clone(), NETWORK);
    let ledger = Ledger::new(archive, NodeState::default(), world.chain.clone(), VOLUME_SLOTS);
    let chain = world.chain.clone();
    let clock = Arc::new(move || chain.now());
    let keeper = Arc::new(Keeper::new(ledger.into(), false.into(), clock));
    let mut tasks = JoinSet::new();
    tasks.spawn(keeper.clone().run());
    for replaces in [false, true, false] {
        *store.1.lock().unwrap() = replaces;
        sleep(2 * SLOT).await;
        assert_eq!(keeper.status().is_failing, replaces);
    }
}

/// Has a ledger of 17 slots, one of whose records denies the blob with a batch. Gives its slot.
async fn recorded_falsely(world: &World, shelf: &Arc<Shelf>, setup: Setup) -> u64 {
    let slot = world.list(&batch(), 1).await;
    sleep(16 * SLOT).await;
    let (misled, decisions) =
        (world.start_untold(shelf, setup), world.chain.truth().decisions.clone());
    for (truth, _) in decisions {
        let accepted = truth.accepted.clone().filter(|_| truth.info.slot != slot);
        let told = Arc::new(Decision { accepted, ..Decision::clone(&truth) });
        assert!(tell(&misled.gateway, &told).await);
    }
    sleep(SLOT).await;
    assert_eq!(shelf.has("index/0/head"), setup.volume_slots == 4, "set-up");
    slot
}

#[tokio::test(start_paused = true)]
async fn a_running_gateway_learns_of_a_slot_that_another_has_mended() {
    for volume_slots in [4, VOLUME_SLOTS] {
        assert_ne!(
            get_after_anothers_repair(volume_slots).await,
            Err(GetRefusal::Unknown),
            "{volume_slots}"
        );
    }
}

async fn get_after_anothers_repair(volume_slots: u64) -> Result<Bytes, GetRefusal> {
    let (world, shelf, setup) = (World::new().await, Shelf::new(), Setup { volume_slots, ..USUAL });
    get_after_repair(&world, &shelf, setup).await
}

/// What a running gateway says of a batch, just after another has replaced the record that denied it.
async fn get_after_repair(
    world: &World,
    shelf: &Arc<Shelf>,
    setup: Setup,
) -> Result<Bytes, GetRefusal> {
    let slot = recorded_falsely(world, shelf, setup).await;
    let (truth, blob) = {
        let truth = world.chain.truth();
        (truth.decisions[slot as usize].0.clone(), truth.custody[&slot].clone())
    };
    let recorder = world.start(shelf, setup);
    sleep(OVER_AN_HOUR).await;
    drop(recorder);
    // The reader is another gateway, but here all have one key.
    shelf.remove_all("disputes/");
    let (reader, name) = (world.start(shelf, setup), Commitment::Keccak(batch().digest));
    assert_eq!(reader.insist(&name).await, Err(GetRefusal::Unknown), "set-up");
    shelf.remove(&format!("slots/{slot}"));
    world.next_decision().await;
    world.chain.truth().custody.insert(slot, blob);
    let sound = world.start_untold(shelf, setup);
    assert!(tell(&sound.gateway, &truth).await);
    sleep(3 * SECOND).await;
    assert!(shelf.has(&format!("slots/{slot}")), "set-up");
    reader.ask(&name).await
}

#[tokio::test(start_paused = true)]
async fn late_slots_that_are_named_at_once_are_all_kept() {
    let (world, shelf) = (World::new().await, Shelf::new());
    recorded_falsely(&world, &shelf, Setup { volume_slots: 4, ..USUAL }).await;
    let archive = Archive::new(shelf.clone(), NETWORK);
    let notes = (0..4).map(|slot| Volume::note_late(&archive, 0, slot));
    futures_util::future::try_join_all(notes).await.unwrap();
    let volume = Volume::load(&archive, 0, 0).await.unwrap();
    assert_eq!(volume.search(&archive, NEVER_PUT).await.unwrap().len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_shows_while_it_grows() {
    let world = World::new().await;
    let running = world.start(&Shelf::new(), Setup { everything: true, ..USUAL });
    let whole = Payload::new(vec![1; running.gateway.payload_bytes_max()].into());
    for (full_read, is_behind) in [(SLOT / 2, false), (2 * SLOT, true), (SLOT / 2, false)] {
        world.chain.truth().full_read = full_read;
        world.list(&whole, 20).await;
        assert_eq!(running.gateway.keeper.status().is_falling_behind, is_behind);
    }
}

#[tokio::test(start_paused = true)]
async fn a_false_record_that_is_replaced_before_any_check_denies_nothing() {
    let (world, shelf) = (World::new().await, Shelf::new());
    // Every check begins with a listing, so none gets anywhere.
    *shelf.listing_time.lock().unwrap() = 2 * OVER_AN_HOUR;
    assert_ne!(get_after_repair(&world, &shelf, USUAL).await, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_probe_that_was_never_written_denies_no_outcome() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let (place, id) = (world.start(&shelf, USUAL).put(&batch()).await, batch().id());
    sleep(SECOND).await;
    shelf.remove_all("log/");
    let running = world.start(&shelf, USUAL);
    assert_eq!(running.gateway.status(id).await, Ok(Some(crate::PutStatus::Published(place))));
    shelf.spoil_sector(&format!("payloads/{:02x}/{id}", id.digest.0[0]));
    *shelf.room.lock().unwrap() = Some(0);
    sleep(SECOND).await;
    shelf.remove_all("probes/");
    assert_eq!(running.gateway.status(id).await, Err(PutRefusal::NoArchive));
}

#[tokio::test(start_paused = true)]
async fn what_a_false_record_left_out_is_served_once_that_is_replaced() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let setup = Setup { volume_slots: 4, ..USUAL };
    let slot = recorded_falsely(&world, &shelf, setup).await;
    let archive = Archive::new(shelf.clone(), NETWORK);
    // An attempt to enter the true record leaves this behind.
    archive.put_slot_of(batch().digest, slot).await.unwrap();
    let running = world.start(&shelf, setup);
    sleep(2 * SLOT).await;
    assert!(running.get(batch().digest).await.is_err(), "set-up");
    shelf.remove(&format!("slots/{slot}"));
    let truth = world.chain.truth().decisions[slot as usize].0.clone();
    assert!(tell(&running.gateway, &truth).await, "set-up");
    sleep(2 * SLOT).await;
    let place = archive.record(slot).await.unwrap().place_of(batch().digest).unwrap();
    for name in [Commitment::Generic(place, batch().digest), Commitment::Keccak(batch().digest)] {
        assert_eq!(running.ask(&name).await, Ok(batch().bytes), "{name}");
    }
}
