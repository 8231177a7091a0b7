//! What becomes of history once it is in an archive: it is answered for, checked and mended.

use super::*;

const SMALL_VOLUMES: Setup = Setup { volume_slots: 4, ..USUAL };
const MIRROR: Setup = Setup { everything: true, ..USUAL };
const UNKNOWN: Commitment = Commitment::Keccak(NEVER_PUT);

impl World {
    /// Starts a gateway with an honest `source`, and a client that gives old decisions.
    pub(in super::super) fn start_behind(
        &self,
        source: &Running,
        shelf: &Arc<Shelf>,
        setup: Setup,
    ) -> Running {
        let peer = Peer(self.chain.clone(), source.gateway.clone(), Conduct::Honest);
        *shelf.sources.lock().unwrap() = Sources::of(vec![Box::new(peer)]);
        self.give_history(self.start(shelf, setup))
    }
}

impl Shelf {
    fn flip(&self, name: &str) {
        let objects = &mut self.disk.lock().objects;
        let mut content = objects[&path(name)].to_vec();
        content[0] ^= 1;
        objects.insert(path(name), content.into());
    }

    fn content(&self, name: &str) -> Option<Bytes> {
        self.disk.lock().objects.get(&path(name)).cloned()
    }
}

fn slot_of(name: &Commitment) -> u64 {
    let Commitment::Generic(place, _) = name else { panic!("it names no slot") };
    place.slot
}

#[tokio::test(start_paused = true)]
async fn filled_history_is_not_denied_once_the_sources_are_gone() {
    let ((world, first, names), shelf) = (with_an_old_batch().await, Shelf::new());
    let origin = world.next_decision().await.info.slot;
    Archive::new(shelf.clone(), NETWORK).begin(origin).await.unwrap();
    let follower = world.start_behind(&first, &shelf, SMALL_VOLUMES);
    assert_eq!(follower.insist(&UNKNOWN).await, Err(GetRefusal::Unknown));
    assert_eq!(follower.insist(&names[1]).await, Ok(batch().bytes));
    sleep(2 * SLOT).await;
    drop(follower);
    // An earlier version wrote no `reach`, and a lost record must not hide those before it.
    for lost in ["reach".into(), format!("slots/{}", origin - 400.min(origin - 6))] {
        shelf.remove_all(&lost);
        let alone = world.start(&shelf, SMALL_VOLUMES);
        assert_eq!(alone.insist(&names[1]).await, Ok(batch().bytes), "without {lost}");
        sleep(2 * SLOT).await;
    }
}

#[tokio::test(start_paused = true)]
async fn history_from_begins_a_ledger_that_has_no_origin() {
    let (world, shelf) = (World::new().await, Shelf::new());
    sleep(OVER_AN_HOUR).await;
    let first = world.start(&Shelf::new(), USUAL);
    let history_from = first.put(&batch()).await.slot;
    let follower = world.start_behind(&first, &shelf, Setup { history_from, ..USUAL });
    assert_eq!(follower.insist(&UNKNOWN).await, Err(GetRefusal::Unknown));
    sleep(OVER_AN_HOUR).await;
    drop(follower);
    let raised = world.start(&shelf, Setup { history_from: history_from + 3, ..USUAL });
    assert_eq!(raised.insist(&UNKNOWN).await, Err(GetRefusal::Unknown));
    assert!(is_not_now(&raised.get(batch().digest).await));
}

#[tokio::test(start_paused = true)]
async fn fetched_history_is_mended_or_reported() {
    for has_receipts in [true, false] {
        let ((world, first, names), shelf) = (with_an_old_batch().await, Shelf::new());
        let follower = world.start_behind(&first, &shelf, USUAL);
        assert_eq!(follower.insist(&names[0]).await, Ok(batch().bytes));
        sleep(5 * SLOT).await;
        if !has_receipts {
            ["kept/", "migrated"].iter().for_each(|name| shelf.remove_all(name));
            sleep(RETENTION / 4).await;
        }
        let segment = format!("blobs/{}/0", slot_of(&names[0]));
        shelf.remove(&segment);
        sleep(RETENTION / 4).await;
        assert!(shelf.has(&segment), "it is not mended");
        drop(follower);
        shelf.flip(&segment);
        let alone = world.start(&shelf, USUAL);
        sleep(RETENTION / 4).await;
        assert_eq!(alone.gateway.keeper.status().damaged_slots, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_record_is_mended_from_the_archive_or_from_a_source() {
    for has_source in [false, true] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let source = world.start(&Shelf::new(), MIRROR);
        let running = match has_source {
            true => world.start_behind(&source, &shelf, SMALL_VOLUMES),
            false => world.start(&shelf, SMALL_VOLUMES),
        };
        let place = running.put(&batch()).await;
        sleep(OVER_AN_HOUR).await;
        shelf.flip(&format!("slots/{}", place.slot));
        for folder in ["blobs", "decisions", "tables"].iter().filter(|_| has_source) {
            shelf.remove_all(&format!("{folder}/{}", place.slot));
        }
        let name = Commitment::Generic(place, batch().digest);
        assert_eq!(running.insist(&name).await, Ok(batch().bytes));
    }
}

#[tokio::test(start_paused = true)]
async fn everything_keeps_the_proof_of_a_blob_that_lists_nothing() {
    let world = World::new().await;
    let running = world.start(&Shelf::new(), Setup { namespaces: &["red"], ..MIRROR });
    sleep(OVER_AN_HOUR).await;
    assert_eq!(running.gateway.finder.prove_table(client(0).party, 1).await.err(), None);
}

#[tokio::test(start_paused = true)]
async fn slots_that_an_outage_has_hidden_are_copied_or_counted() {
    for source_has_all in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let source = world.start(&Shelf::new(), Setup { everything: source_has_all, ..USUAL });
        let running = world.start(&shelf, MIRROR);
        sleep(3 * SLOT).await;
        drop(running);
        let slot = world.list(&batch(), 1).await;
        sleep(OVER_AN_HOUR).await;
        let running = world.start(&shelf, MIRROR);
        sleep(5 * SLOT).await;
        drop(running);
        let running = world.start_behind(&source, &shelf, MIRROR);
        sleep(10 * SLOT).await;
        let outcome =
            (shelf.has(&format!("blobs/{slot}/0")), running.gateway.keeper.status().missed > 0);
        assert_eq!(outcome, (source_has_all, !source_has_all));
    }
}

#[tokio::test(start_paused = true)]
async fn a_source_from_before_tables_were_kept_fills_a_ledger() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let first = world.start(&shelf, USUAL);
    first.put(&batch()).await;
    sleep(OVER_AN_HOUR).await;
    ["tables/", "decisions/", "inventory/"].iter().for_each(|folder| shelf.remove_all(folder));
    let follower = world.start_behind(&first, &Shelf::new(), USUAL);
    assert_eq!(follower.insist(&UNKNOWN).await, Err(GetRefusal::Unknown));
    assert_eq!(first.gateway.keeper.status().damaged_slots, 0);
}

/// `name`, without the numbers and hashes in it.
fn kind_of(name: &str) -> String {
    let is_word =
        |part: &&str| part.bytes().all(|byte| byte.is_ascii_lowercase()) && part.len() > 2;
    Vec::from_iter(name.split(['/', '-']).filter(is_word)).join("/")
}

/// Each object is struck while its gateway runs, when the validators have nothing of its slot any more.
#[tokio::test(start_paused = true)]
async fn an_object_of_every_kind_is_mended_or_reported() {
    let (world, shelf) = (World::new().await, Shelf::with_data_dir());
    let source = world.start(&Shelf::new(), MIRROR);
    Archive::new(shelf.clone(), NETWORK).begin(1).await.unwrap();
    let setup = Setup { namespaces: &["red"], volume_slots: 64, ..USUAL };
    let running = world.start_behind(&source, &shelf, setup);
    let (keeper, archive) = (&running.gateway.keeper, &running.gateway.ledger.archive);
    running.gateway.put_durably(&client(0), batch()).await.unwrap();
    archive.annex("certificates/1", b"a certificate").await.unwrap();
    sleep(65 * SLOT).await;
    crate::retrieval::index::Volume::note_late(archive, 0, 0).await.unwrap();
    let names =
        Vec::from_iter(shelf.disk.lock().objects.keys().map(|it| it[path("").len()..].to_owned()));
    let mut kinds =
        std::collections::BTreeMap::from_iter(names.iter().rev().map(|it| (kind_of(it), it)));
    kinds.retain(|kind, _| !["once", "probes"].contains(&&kind[..]));
    // A checkpoint makes up for a batch, and these spools have ended. `put_log` strikes both kinds.
    kinds.retain(|kind, _| !kind.starts_with("log") && !kind.starts_with("spool"));
    assert!(kinds.len() >= 20, "set-up: {kinds:?}");
    sleep(OVER_AN_HOUR).await;
    let mut neglected = Vec::new();
    for (name, is_lost) in kinds.values().flat_map(|name| [(name, true), (name, false)]) {
        // A receipt is only its name.
        if name.starts_with("kept/") && !is_lost {
            continue;
        }
        let sound = shelf.content(name).unwrap();
        if is_lost {
            shelf.remove(name)
        } else {
            shelf.flip(name)
        };
        let (struck, began) = (shelf.content(name), tokio::time::Instant::now());
        // Neither a source nor this crate can make these anew.
        let has_copy = !name.starts_with("settlement/") && !name.starts_with("puts/");
        let is_reported = || keeper.status().damaged_slots + keeper.status().damaged_objects > 0;
        while shelf.content(name) == struck && (has_copy || !is_reported()) {
            if began.elapsed() > 2 * RETENTION {
                neglected.push((name, is_lost));
                break;
            }
            sleep(SECOND).await;
        }
        if shelf.content(name) == struck {
            shelf.disk.lock().objects.insert(path(name), sound);
        }
        sleep(5 * SLOT).await;
        assert!(!is_reported(), "{name} is still reported");
    }
    assert_eq!(neglected, []);
}

#[tokio::test(start_paused = true)]
#[ignore = "limit archive-14: BROKEN: the follower keeps a gap"]
async fn a_source_from_before_tables_were_kept_fills_in_anothers_blob() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let first = world.start(&shelf, USUAL);
        world.list(&batch(), 1).await;
        sleep(OVER_AN_HOUR).await;
        if !is_control {
            ["tables/", "decisions/", "inventory/"]
                .iter()
                .for_each(|folder| shelf.remove_all(folder));
        }
        let answer = world.start_behind(&first, &Shelf::new(), USUAL).insist(&UNKNOWN).await;
        demand(is_control, answer == Err(GetRefusal::Unknown), "the follower keeps a gap");
    }
}

#[tokio::test(start_paused = true)]
async fn filled_history_is_not_denied_after_a_restore() {
    let ((world, first, names), shelf) = (with_an_old_batch().await, Shelf::with_data_dir());
    let origin = world.next_decision().await.info.slot;
    Archive::new(shelf.clone(), NETWORK).begin(origin).await.unwrap();
    let backup = shelf.disk.lock().objects.clone();
    let follower = world.start_behind(&first, &shelf, USUAL);
    assert_eq!(follower.insist(&names[1]).await, Ok(batch().bytes));
    sleep(2 * SLOT).await;
    drop(follower);
    shelf.disk.lock().objects = backup;
    let (alone, name) = (world.start(&shelf, USUAL), Commitment::Keccak(batch().digest));
    assert_ne!(alone.insist(&name).await, Err(GetRefusal::Unknown));
    assert!(alone.gateway.keeper.status().unsure_slots > 0);
}
