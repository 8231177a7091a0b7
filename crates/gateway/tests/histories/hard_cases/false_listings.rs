//! Tables that list a digest over other bytes.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_false_listing_does_not_keep_a_withheld_batch_from_its_404_after_the_hour() {
    for (is_control, age) in [(true, SLOT), (false, OVER_AN_HOUR)] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let running = world.start(&shelf, USUAL);
        let slot = world.list(&Payload { digest: NEVER_PUT, ..batch() }, 1).await;
        sleep(age).await;
        let record = running.gateway.ledger.archive.record(slot).await.unwrap();
        let generic = Commitment::Generic(record.place_of(NEVER_PUT).unwrap(), NEVER_PUT);
        let answers =
            [running.insist(&Commitment::Keccak(NEVER_PUT)).await, running.insist(&generic).await];
        let holds = answers.iter().all(|it| *it == Err(GetRefusal::Unknown));
        demand(is_control, holds, format!("{answers:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_false_listing_that_has_been_refuted_stays_so_after_a_restart() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let mut running = world.start(&shelf, USUAL);
        world.list(&Payload { digest: NEVER_PUT, ..batch() }, 1).await;
        assert_eq!(running.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
        sleep(OVER_AN_HOUR).await;
        if !is_control {
            running = world.start(&shelf, USUAL);
        }
        let answer = running.insist(&Commitment::Keccak(NEVER_PUT)).await;
        demand(is_control, answer == Err(GetRefusal::Unknown), format!("{answer:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn digests_that_start_alike_do_not_keep_a_withheld_batch_from_its_404() {
    let world = World::new().await;
    let running = world.start(&Shelf::new(), Setup { everything: true, ..USUAL });
    let mut near_miss = NEVER_PUT;
    near_miss.0[31] ^= 1;
    world.list(&Payload { digest: near_miss, ..batch() }, 2500).await;
    // The control is listed falsely in all those blobs. The other is listed in none.
    for (is_control, digest) in [(true, near_miss), (false, NEVER_PUT)] {
        let answer = running.insist(&Commitment::Keccak(digest)).await;
        demand(is_control, answer == Err(GetRefusal::Unknown), format!("{answer:?}"));
    }
}

/// The listing's bytes are gone, and an archive that 2bef8d9 wrote has no audits. It is the same
/// archive, but for the header's ID, whether the listing was true or false.
#[tokio::test(start_paused = true)]
#[ignore = "limit archive-14: BROKEN: Err(Archive(Missing))"]
async fn a_false_listing_from_before_the_upgrade_does_not_keep_a_withheld_batch_from_its_404() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let running = world.start(&shelf, USUAL);
        world.list(&Payload { digest: NEVER_PUT, ..batch() }, 1).await;
        sleep(OVER_AN_HOUR).await;
        drop(running);
        shelf.disk.lock().objects.retain(|name, _| is_control || !name.contains("/audits/"));
        let answer = world.start(&shelf, USUAL).insist(&Commitment::Keccak(NEVER_PUT)).await;
        demand(is_control, answer == Err(GetRefusal::Unknown), format!("{answer:?}"));
    }
}

/// An audit has no proof, so one that was fetched from another gateway would be that gateway's word.
#[tokio::test(start_paused = true)]
async fn a_true_listing_with_no_audit_is_not_denied_and_would_be_on_an_audit_from_a_liar() {
    let (world, shelf, payload) = (World::new().await, Shelf::new(), batch());
    let running = world.start(&shelf, USUAL);
    let slot = world.list(&payload, 1).await;
    sleep(OVER_AN_HOUR).await;
    drop(running);
    shelf.remove(&format!("audits/{slot}"));
    let (running, name) = (world.start(&shelf, USUAL), Commitment::Keccak(payload.digest));
    assert!(matches!(running.insist(&name).await, Err(GetRefusal::Archive(_))));
    let archive = &running.gateway.ledger.archive;
    let listing = archive.record(slot).await.unwrap().blob.unwrap();
    archive.put_audit(slot, &listing, &[payload.digest]).await.unwrap();
    assert_eq!(running.insist(&name).await, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_wrong_place_in_a_slot_whose_record_is_being_written_waits_for_its_404() {
    let (world, shelf, payload) = (World::new().await, Shelf::new(), batch());
    let (elsewhere, running) = (world.start(&Shelf::new(), USUAL), world.start(&shelf, USUAL));
    sleep(2 * SLOT).await;
    world.next_decision().await;
    sleep(SECOND).await;
    shelf.disk.lock().condition = Condition::Full;
    let mut place = elsewhere.put(&payload).await;
    sleep(SECOND).await;
    let is_pending = running.gateway.ledger.catalogue.borrow().pending.contains_key(&place.slot);
    assert!(is_pending, "set-up: the record has been made, and not written");
    place.range.start += 1;
    let mend = async {
        sleep(SECOND).await;
        shelf.disk.lock().condition = Condition::Sound;
    };
    let name = Commitment::Generic(place, payload.digest);
    assert_eq!(tokio::join!(running.gateway.finder.get(&name), mend).0, Err(GetRefusal::Unknown));
}

/// Has the digest of a batch lead to a slot that lists it falsely, as when that slot's record is
/// replaced while the batch has no pointer.
async fn lead_astray(world: &World, running: &Running) {
    let slot = world.list(&Payload { bytes: "forged".into(), ..batch() }, 1).await;
    running.gateway.ledger.archive.put_slot_of(batch().digest, slot).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_confirmed_put_takes_its_digest_back_from_a_false_listing() {
    for everything in [false, true] {
        let world = World::new().await;
        let running = world.start(&Shelf::new(), Setup { everything, ..USUAL });
        let slot = running.put(&batch()).await.slot;
        lead_astray(&world, &running).await;
        sleep(OVER_AN_HOUR).await;
        assert_eq!(running.gateway.keeper.slots_listing(batch().digest).await, Ok(vec![slot]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_digest_that_was_put_twice_stays_with_its_later_slot() {
    for lost in ["kept", "blobs"] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let running = world.start(&shelf, USUAL);
        let first = running.put(&batch()).await.slot;
        sleep(OVER_AN_HOUR).await;
        let second = running.put(&batch()).await.slot;
        assert!(first < second, "set-up");
        drop(running);
        sleep(OVER_AN_HOUR).await;
        shelf.remove_all(&format!("{lost}/{second}/"));
        let running = world.start(&shelf, USUAL);
        sleep(RETENTION).await;
        assert_eq!(running.gateway.keeper.confirmed_slot(batch().digest).await, Ok(Some(second)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_get_that_is_led_to_a_false_listing_waits_for_the_ledger_to_load() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let setup = Setup { everything: true, volume_slots: 4, ..USUAL };
    let running = world.start(&shelf, setup);
    world.list(&batch(), 1).await;
    lead_astray(&world, &running).await;
    sleep(OVER_AN_HOUR).await;
    drop(running);
    assert_eq!(world.start(&shelf, setup).get(batch().digest).await, Ok(batch().bytes));
}

/// A settlement proof of a Keccak commitment is looked for in these slots and no others.
#[tokio::test(start_paused = true)]
async fn a_proof_is_sought_past_a_pointer_to_a_false_listing() {
    for is_control in [true, false] {
        let world = World::new().await;
        let running = world.start(&Shelf::new(), Setup { everything: true, ..USUAL });
        let (slot, digest) = (world.list(&batch(), 1).await, batch().digest);
        sleep(2 * SLOT).await;
        if !is_control {
            lead_astray(&world, &running).await;
        }
        sleep(2 * OVER_AN_HOUR).await;
        assert_eq!(running.get(digest).await, Ok(batch().bytes), "set-up");
        let mut sought = running.gateway.ledger.archive.earlier_slots_of(digest).await.unwrap();
        sought.extend(running.gateway.keeper.slots_listing(digest).await.unwrap());
        let (finder, name) = (&running.gateway.finder, Commitment::Keccak(digest));
        let listing = Vec::from_iter(sought.clone());
        sought.extend(finder.further_slot(larkspur_http::Party::Client(0), &name, &listing).await);
        let figure = format!("a proof is sought only in {sought:?}, and not in slot {slot}");
        demand(is_control, sought.contains(&slot), figure);
    }
}
