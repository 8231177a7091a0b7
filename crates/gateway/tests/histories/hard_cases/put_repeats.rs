//! Nothing is published twice, and no outcome changes, whatever is restored or stalls.

use super::super::process::Process;
use super::durable_puts::unsteady_world;
use super::notes::world_and_files;
use super::put_lines::{assert_in_order, batches};
use super::*;
use crate::PutStatus;
use crate::sight::REPEATS_WITHIN;

fn other() -> Payload {
    Payload::new("another".into())
}

#[tokio::test(start_paused = true)]
async fn a_restored_folder_does_not_publish_a_put_again() {
    let (world, shelf, files) = world_and_files().await;
    world.start_untold(&shelf, USUAL).queue(&batch()).await;
    let (copy, running) = (files.copy(), world.start(&shelf, USUAL));
    sleep(Duration::from_mins(40)).await;
    let published = running.status(&batch()).await;
    drop(running);
    files.roll_back(copy);
    let running = world.start(&shelf, USUAL);
    assert_eq!(running.status(&batch()).await, published);
    sleep(4 * SLOT).await;
    assert_eq!(world.chain.truth().published[&batch().digest], 1);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_waits_for_the_ledger_to_be_loaded() {
    for is_same_archive in [true, false] {
        let (world, shelf, _) = world_and_files().await;
        let running = world.start(&shelf, USUAL);
        let place = running.put(&batch()).await;
        running.put(&other()).await;
        drop(running);
        let shelf = if is_same_archive { shelf } else { Shelf::with_data_dir() };
        assert_eq!(world.start(&shelf, USUAL).put(&batch()).await, place);
    }
}

#[tokio::test(start_paused = true)]
async fn repeats_in_a_long_outage_publish_nothing() {
    for is_archive in [true, false] {
        let (world, shelf, _) = world_and_files().await;
        let running = world.start(&shelf, USUAL);
        let place = running.put(&batch()).await;
        world.chain.truth().are_custodians_down = !is_archive;
        shelf.disk.lock().condition = if is_archive { Condition::Hung } else { Condition::Sound };
        for _ in 0..4 {
            let repeat = running.gateway.put(&client(0), &batch()).await;
            assert!(repeat.is_err() || repeat == Ok(place.clone()));
        }
        world.chain.truth().are_custodians_down = false;
        shelf.disk.lock().condition = Condition::Sound;
        sleep(5 * SLOT).await;
        assert_eq!(world.chain.truth().published[&batch().digest], 1);
        assert_eq!(running.put(&batch()).await, place);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wiped_gateway_neither_denies_nor_repeats_its_offer() {
    let (world, shelf, files) = world_and_files().await;
    let late = Setup { decisions_late: 2 * SLOT, ..USUAL };
    assert!(timeout(SECOND, world.start(&shelf, late).put(&batch())).await.is_err());
    files.roll_back(Default::default());
    let running = world.start(&shelf, late);
    sleep(SLOT).await;
    assert!(running.gateway.may_yet_publish(batch().digest));
    assert_eq!(running.put(&batch()).await.slot, 0);
    sleep(3 * SLOT).await;
    assert_eq!(world.chain.truth().published[&batch().digest], 1);
    assert!(!running.gateway.may_yet_publish(NEVER_PUT));
}

#[tokio::test(start_paused = true)]
async fn outcomes_outlast_a_restore_of_the_archive() {
    for wait in [2 * SLOT, OVER_AN_HOUR] {
        let (world, shelf) = (unsteady_world(0, 1.0).await, Shelf::with_data_dir());
        let running = world.start(&shelf, USUAL);
        running.queue(&batch()).await;
        sleep(2 * SECOND).await;
        let backup = shelf.disk.lock().objects.clone();
        sleep(wait).await;
        let told = running.status(&batch()).await;
        drop(running);
        shelf.disk.lock().objects = backup;
        assert_eq!(world.start(&shelf, USUAL).status(&batch()).await, told);
    }
}

#[tokio::test(start_paused = true)]
async fn an_unmounted_archive_denies_no_durable_put() {
    let (world, shelf, files) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    running.queue(&batch()).await;
    sleep(2 * SLOT).await;
    drop(running);
    // Another gateway on that archive would have no note of the outcome.
    files
        .roll_back(files.copy().into_iter().filter(|(name, _)| !name.starts_with("log")).collect());
    shelf.disk.lock().objects.clear();
    let running = world.start(&shelf, USUAL);
    assert_eq!(running.gateway.status(batch().id()).await, Err(PutRefusal::NoArchive));
    assert_eq!(running.gateway.put_durably(&client(0), other()).await, Err(PutRefusal::NoArchive));
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_archive_gives_no_second_commitment() {
    for is_pointer_readable in [false, true] {
        let (world, shelf, _) = world_and_files().await;
        let running = world.start(&shelf, USUAL);
        let place = running.put(&batch()).await;
        running.put(&other()).await;
        sleep(3 * SLOT).await;
        drop(running);
        let pointers = Vec::from_iter(shelf.disk.lock().objects.keys().cloned())
            .into_iter()
            .filter(|name| !is_pointer_readable && name.contains("/payloads/"));
        shelf.unreadable.lock().unwrap().extend(pointers);
        shelf.spoil_sector(&format!("slots/{}", place.slot));
        // The record is not made anew for a while, as if each read of it hung.
        let blob = world.chain.truth().custody.remove(&place.slot).unwrap();
        let running = world.start(&shelf, USUAL);
        for _ in 0..3 {
            let repeat = running.gateway.put(&client(0), &batch()).await;
            assert!(repeat.is_err(), "{repeat:?}");
        }
        world.chain.truth().custody.insert(place.slot, blob);
        sleep(5 * SLOT).await;
        assert_eq!(running.put(&batch()).await, place);
    }
}

#[tokio::test(start_paused = true)]
async fn repeats_on_a_slow_store_publish_nothing() {
    let (world, shelf, _) = world_and_files().await;
    let running = world.start(&shelf, Setup { patience: 2 * SLOT + SECOND, ..USUAL });
    let long = Payload::new(vec![1; running.gateway.payload_bytes_max()].into());
    shelf.disk.lock().slow_folders = &["/blobs/"];
    world.chain.truth().full_read = 11 * SECOND;
    assert_eq!(running.gateway.put(&client(0), &long).await, Err(PutRefusal::Late));
    for _ in 0..9 {
        let repeat = running.gateway.put(&client(0), &long).await;
        assert!(matches!(repeat, Ok(Place { slot: 0, .. }) | Err(PutRefusal::Late)), "{repeat:?}");
    }
    assert_eq!(world.chain.truth().published[&long.digest], 1);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_uploads_only_the_segments_that_a_bucket_lacks() {
    let (world, disk) = (World::new().await, Disk::new(StdRng::seed_from_u64(0), None));
    disk.lock().is_remote = true;
    let process = Process::start(&world.chain, disk.clone(), false, StdRng::seed_from_u64(0));
    let put = async || process.gateway.put(&client(0), &batch()).await.unwrap();
    let segment = path(&format!("blobs/{}/0", put().await.slot));
    let (written, sound) = {
        let disk = disk.lock();
        (disk.written[&segment], disk.objects[&segment].clone())
    };
    sleep(2 * SLOT).await;
    put().await;
    assert_eq!(disk.lock().written[&segment], written);
    disk.lock().objects.insert(segment.clone(), "rot".into());
    put().await;
    assert_eq!(disk.lock().objects[&segment], sound);
}

#[tokio::test(start_paused = true)]
async fn a_queued_put_outlasts_its_data_dir() {
    for is_control in [true, false] {
        let (world, shelf, files) = world_and_files().await;
        world.start_untold(&shelf, USUAL).queue(&batch()).await;
        if !is_control {
            files.roll_back(Default::default());
        }
        let running = world.start(&shelf, USUAL);
        sleep(5 * SLOT).await;
        let status = running.status(&batch()).await;
        demand(is_control, status.is_some(), "an acknowledged put is unknown");
    }
}

#[tokio::test(start_paused = true)]
async fn a_folder_from_amid_a_slots_offers_leads_to_no_second_copy() {
    for is_control in [true, false] {
        let (world, shelf, files) = world_and_files().await;
        let late = Setup { decisions_late: 2 * SLOT, ..USUAL };
        let running = world.start(&shelf, late);
        sleep(5 * SLOT).await;
        assert!(timeout(SECOND, running.put(&other())).await.is_err());
        let copy = files.copy();
        assert!(timeout(SECOND, running.put(&batch())).await.is_err());
        drop(running);
        if !is_control {
            files.roll_back(copy);
        }
        let running = world.start(&shelf, late);
        sleep(SLOT).await;
        running.put(&batch()).await;
        sleep(3 * SLOT).await;
        let copies = world.chain.truth().published[&batch().digest];
        demand(is_control, copies == 1, format!("it has {copies} copies"));
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_copy_confirms_no_new_put() {
    // The first ages lie around the end of the half hour.
    let ages = (0..5).map(|step| REPEATS_WITHIN - SLOT + step * 9 * SECOND);
    for (case, age) in ages.chain([45 * 60 * SECOND, OVER_AN_HOUR]).enumerate() {
        let (world, shelf, _) = world_and_files().await;
        let mut running = world.start(&shelf, USUAL);
        if case % 2 == 0 {
            assert!(timeout(SECOND, running.put(&batch())).await.is_err(), "set-up");
        } else {
            running.put(&batch()).await;
            drop(running);
            running = world.start(&shelf, USUAL);
        }
        sleep(age).await;
        let mut line = batches(6);
        for payload in &line {
            running.queue(payload).await;
        }
        let answer = running.gateway.put_durably(&client(0), batch()).await.unwrap();
        line.extend(matches!(answer, PutStatus::Queued { .. }).then(batch));
        sleep(5 * SLOT).await;
        println!("{age:?}: {answer:?}");
        assert_in_order(&running, &line).await;
        assert_eq!(world.chain.truth().published[&batch().digest], line.len() - 5);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_after_half_an_hour_never_has_the_earlier_puts_status() {
    for (is_told, has_lost_log) in [(true, false), (true, true), (false, true)] {
        let site = super::put_backups::Site::new();
        let running = site.world.start(&site.shelf, USUAL);
        running.queue(&batch()).await;
        site.pass(160, true, false).await;
        assert_in_order(&running, &[batch()]).await;
        drop(running);
        let (sound, notes) = (site.shelf.disk.lock().objects.clone(), site.files.copy());
        if has_lost_log {
            ["log/", "payloads/"].iter().for_each(|folder| site.shelf.remove_all(folder));
            site.files.roll_back(Default::default());
        }
        let start = if is_told { World::start } else { World::start_untold };
        start(&site.world, &site.shelf, USUAL).queue(&batch()).await;
        // The archive goes back to before the repeat, with all that it had of the first put.
        site.shelf.disk.lock().objects = sound;
        let mut merged = site.files.copy();
        merged.get_mut("log").unwrap().extend(&notes["log"]);
        site.files.roll_back(merged);
        let running = site.world.start(&site.shelf, USUAL);
        for _ in 0..64 {
            assert!(matches!(running.status(&batch()).await, Some(PutStatus::Queued { .. })));
            site.pass(1, false, false).await;
        }
        site.pass(3, true, false).await;
        let status = running.status(&batch()).await;
        assert!(matches!(status, Some(PutStatus::Published(place)) if place.slot > 160));
    }
}
