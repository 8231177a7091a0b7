//! Stores that are odd or slow, and archives that lose something.

mod denials;
mod identity;
mod remedies;
mod restores;

use super::*;

#[tokio::test(start_paused = true)]
async fn a_folder_marker_in_the_store_does_not_stop_the_gateway() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        shelf.marked.lock().unwrap().extend((!is_control).then(|| path("slots")));
        let running = world.start(&shelf, USUAL);
        sleep(3 * SLOT).await;
        let put = running.gateway.put(&client(0), &batch()).await;
        demand(is_control, put.is_ok(), format!("{put:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_keeps_everything_and_is_back_after_56_minutes_misses_no_slot() {
    let (world, shared) = (World::new().await, Shelf::new());
    let other = world.start(&shared, USUAL);
    let whole = Payload::new(vec![1; other.gateway.payload_bytes_max()].into());
    world.chain.truth().full_read = 4 * SECOND;
    let first = world.list(&whole, 280).await;
    let mirror = world.start_untold(&shared, Setup { everything: true, ..USUAL });
    let decisions = world.chain.truth().decisions.clone();
    // Newest first, as a gateway asks for them.
    let mut told = JoinSet::new();
    for (decision, _) in decisions.into_iter().rev() {
        let gateway = mirror.gateway.clone();
        told.spawn(async move { tell(&gateway, &decision).await });
        sleep(SECOND / 200).await;
    }
    sleep(RETENTION / 2).await;
    let missed = (first..first + 280).filter(|slot| !shared.has(&format!("kept/{slot}/all")));
    assert_eq!(Vec::from_iter(missed), [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_lists_slowly_holds_up_no_put() {
    for listing_time in [8 * SECOND, 11 * SECOND] {
        let (world, shelf) = (World::new().await, Shelf::new());
        *shelf.listing_time.lock().unwrap() = listing_time;
        let running = world.start(&shelf, USUAL);
        for turn in 0..10 {
            sleep(turn * SECOND).await;
            let payload = Payload::new(format!("{turn}").into());
            timeout(16 * SECOND, running.put(&payload)).await.expect("a put takes at most 16 s");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_put_is_damage_also_in_a_slot_that_has_yet_to_be_copied_whole() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let slot = world.start(&shelf, USUAL).put(&batch()).await.slot;
    shelf.remove(&format!("blobs/{slot}/0"));
    world.chain.truth().custody.remove(&slot);
    let running = world.start(&shelf, Setup { everything: true, ..USUAL });
    sleep(2 * SLOT).await;
    assert_eq!(running.gateway.keeper.status().damaged_slots, 1);
}

#[tokio::test(start_paused = true)]
async fn a_mended_put_is_reported_also_in_a_slot_that_has_yet_to_be_copied_whole() {
    for is_damaged in [false, true] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let slot = world.start(&shelf, USUAL).put(&batch()).await.slot;
        if is_damaged {
            shelf.remove(&format!("blobs/{slot}/0"));
        }
        let running = world.start(&shelf, Setup { everything: true, ..USUAL });
        sleep(2 * SLOT).await;
        assert!(shelf.has(&format!("blobs/{slot}/0")) && shelf.has(&format!("kept/{slot}/all")));
        assert_eq!(running.gateway.keeper.status().mended > 0, is_damaged);
    }
}

/// The backup was copied in the order of names, so its `slots/` is newer than its `blobs/` and `kept/`.
#[tokio::test(start_paused = true)]
async fn a_backup_that_lacks_a_put_is_mended_within_the_hour_and_reported_after_it() {
    for (age, is_mendable) in [(RETENTION / 2, true), (OVER_AN_HOUR, false)] {
        let (world, shelf, payload) = (World::new().await, Shelf::with_data_dir(), batch());
        let running = world.start(&shelf, USUAL);
        let slot = running.put(&payload).await.slot;
        sleep(age).await;
        drop(running);
        shelf.disk.lock().objects.retain(|name, _| name.contains("/slots/"));
        shelf.adopt().await;
        let running = world.start(&shelf, USUAL);
        sleep(2 * OVER_AN_HOUR).await;
        let (answer, status) = (running.get(payload.digest).await, running.gateway.keeper.status());
        assert_eq!((answer.is_ok(), status.damaged_slots == 0), (is_mendable, is_mendable));
        // The operator gives the payload up, as the guide says.
        if !is_mendable {
            shelf.remove(&format!("kept/{slot}/{}", hex::encode(payload.digest.0)));
            sleep(SLOT).await;
            assert_eq!(running.gateway.keeper.status().damaged_slots, 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_on_a_bad_sector_is_mended_as_a_segment_is() {
    for is_control in [true, false] {
        let (world, shelf, payload) = (World::new().await, Shelf::new(), batch());
        let running = world.start(&shelf, USUAL);
        let place = running.put(&payload).await;
        let slot = place.slot;
        shelf.spoil_sector(&if is_control {
            format!("blobs/{slot}/0")
        } else {
            format!("slots/{slot}")
        });
        sleep(2 * OVER_AN_HOUR).await;
        let answer = running.insist(&Commitment::Generic(place, payload.digest)).await;
        let figure = format!("{answer:?}, with {:?}", running.gateway.keeper.status());
        demand(is_control, answer == Ok(payload.bytes), figure);
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_that_went_bad_while_its_gateway_was_down_is_mended_but_not_with_a_lie() {
    let (world, shelf, payload) = (World::new().await, Shelf::new(), batch());
    let place = world.start(&shelf, USUAL).put(&payload).await;
    shelf.spoil_sector(&format!("slots/{}", place.slot));
    let truth = world.chain.truth().decisions[place.slot as usize].0.clone();
    let misled = world.start_untold(&shelf, USUAL);
    tell(&misled.gateway, &Arc::new(Decision { accepted: None, ..Decision::clone(&truth) })).await;
    sleep(10 * SLOT).await;
    drop(misled);
    let running = world.start(&shelf, USUAL);
    sleep(2 * OVER_AN_HOUR).await;
    let answer = running.insist(&Commitment::Generic(place, payload.digest)).await;
    assert_eq!(answer, Ok(payload.bytes));
}

#[tokio::test(start_paused = true)]
async fn a_page_of_the_index_on_a_bad_sector_is_rebuilt_as_a_missing_one_is() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let running = world.start(&shelf, Setup { volume_slots: 4, ..USUAL });
        let digest = batch().digest;
        running.put(&batch()).await;
        sleep(5 * SLOT).await;
        if is_control {
            shelf.remove("index/0/0")
        } else {
            shelf.spoil_sector("index/0/0")
        }
        // This one would be on that page.
        let unknown = Digest([0xff; 32]);
        assert!(digest < unknown);
        let answer = running.insist(&Commitment::Keccak(unknown)).await;
        demand(is_control, answer == Err(GetRefusal::Unknown), format!("{answer:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_keeps_everything_reports_the_slots_that_it_missed_while_it_was_away() {
    for (is_control, away) in [(true, RETENTION / 2), (false, OVER_AN_HOUR)] {
        let (world, shared, payload) = (World::new().await, Shelf::new(), batch());
        let mirror = Setup { everything: true, ..USUAL };
        let (_other, running) = (world.start(&shared, USUAL), world.start(&shared, mirror));
        sleep(3 * SLOT).await;
        drop(running);
        world.list(&payload, 1).await;
        sleep(away).await;
        let running = world.start(&shared, mirror);
        sleep(2 * OVER_AN_HOUR).await;
        let (answer, status) = (running.get(payload.digest).await, running.gateway.keeper.status());
        let alarms = status.missed + status.unsure_slots + status.damaged_slots as u64;
        demand(is_control, answer.is_ok() || alarms > 0, format!("{answer:?}, with {status:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_that_a_backup_lacks_is_reported_after_a_restart_and_at_other_gateways() {
    for keeps_records in [false, true] {
        let (world, shelf) = (World::new().await, Shelf::with_data_dir());
        let running = world.start(&shelf, USUAL);
        sleep(2 * SLOT).await;
        let backup = shelf.disk.lock().objects.clone();
        let slot = running.put(&batch()).await.slot;
        sleep(2 * OVER_AN_HOUR).await;
        drop(running);
        let is_kept =
            |name: &String| backup.contains_key(name) || keeps_records && name.contains("/slots/");
        shelf.disk.lock().objects.retain(|name, _| is_kept(name));
        let damage = async |shelf: &Arc<Shelf>, wait| {
            let running = world.start(shelf, USUAL);
            sleep(wait).await;
            running.gateway.keeper.status().damaged_slots
        };
        assert_eq!(damage(&shelf, 50 * SLOT).await, 1, "the control failed");
        assert_eq!(damage(&shelf, SECOND).await, 1, "after a restart");
        let copy = Shelf::new();
        copy.disk.lock().objects = shelf.disk.lock().objects.clone();
        assert_eq!(damage(&copy, 2 * RETENTION).await, 1, "at a gateway with no notes");
        shelf.remove(&format!("kept/{slot}/{}", hex::encode(batch().digest.0)));
        assert_eq!([damage(&shelf, SLOT).await, damage(&shelf, SECOND).await], [0; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_nearly_full_shows_as_failing_until_it_has_room() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let running = world.start(&shelf, USUAL);
    running.put(&batch()).await;
    *shelf.room.lock().unwrap() = Some(16 << 10);
    let payload = Payload::new(vec![1; 20_000].into());
    assert!(running.gateway.put(&client(0), &payload).await.is_err(), "set-up");
    for second in 0..300 {
        assert!(running.gateway.keeper.status().is_failing, "it seems well after {second} s");
        sleep(SECOND).await;
    }
    *shelf.room.lock().unwrap() = None;
    sleep(4 * SLOT).await;
    assert!(!running.gateway.keeper.status().is_failing);
    running.put(&payload).await;
}
