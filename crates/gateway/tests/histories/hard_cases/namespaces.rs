//! Listing a namespace, and keeping one.

use larkspur_rollup::namespace::Namespace;

use super::*;

const ANYBODY: Party = Party::Key([0; 32]);

fn rollup() -> Namespace {
    "rollup".parse().unwrap()
}

fn own_batch() -> Payload {
    Payload { namespace: Some(rollup()), ..batch() }
}

impl Running {
    async fn list(&self, slot: u64) -> Result<Vec<Commitment>, GetRefusal> {
        Ok(self.gateway.finder.list(rollup(), slot).await?.commitments)
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_outside_a_namespace_neither_confirms_nor_delays_a_put_into_it() {
    let world = World::new().await;
    let running = world.start(&Shelf::new(), USUAL);
    let outside = running.put(&batch()).await;
    world.extras.lock().unwrap().push(batch());
    let inside = running.put(&own_batch()).await;
    assert_eq!((running.list(outside.slot).await, inside.slot), (Ok(vec![]), outside.slot + 1));
    let name = Commitment::Generic(inside.clone(), batch().digest);
    assert_eq!(running.ask(&name).await, Ok(batch().bytes));
    assert_eq!(running.list(inside.slot).await, Ok(vec![name]));
    assert_eq!(running.list(inside.slot + 1).await, Err(GetRefusal::Undecided));
}

#[tokio::test(start_paused = true)]
async fn an_archive_of_one_namespace_serves_and_proves_it_after_the_hour_and_keeps_no_other() {
    let world = World::new().await;
    let elsewhere = world.start(&Shelf::new(), USUAL);
    let follower = world.start(&Shelf::new(), Setup { namespaces: &["rollup"], ..USUAL });
    let (place, other) = (elsewhere.put(&own_batch()).await, Payload::new("other".into()));
    let empty_slot = elsewhere.put(&other).await.slot;
    sleep(OVER_AN_HOUR).await;
    let (finder, name) =
        (&follower.gateway.finder, Commitment::Generic(place.clone(), batch().digest));
    assert_eq!(follower.ask(&name).await, Ok(batch().bytes));
    for (slot, listed) in [(place.slot, vec![name]), (empty_slot, vec![])] {
        assert_eq!(follower.list(slot).await, Ok(listed));
        assert_eq!(
            finder.prove_table(ANYBODY, slot).await.map(|(proof, _)| proof.slot()),
            Ok(slot)
        );
    }
    assert!(!finder.is_archived(other.digest).await);
    assert_eq!(follower.gateway.keeper.status().missed, 0);
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_the_ledger_lacks_is_never_listed_as_empty() {
    let world = World::new().await;
    let slot = world.start(&Shelf::new(), USUAL).put(&own_batch()).await.slot;
    sleep(OVER_AN_HOUR).await;
    let late = world.start(&Shelf::new(), USUAL);
    sleep(5 * SLOT).await;
    assert_eq!(late.list(slot).await, Err(GetRefusal::Gap(slot)));
    late.gateway.ledger.archive.begin(100).await.unwrap();
    sleep(2 * SLOT).await;
    assert_eq!(late.list(slot).await, Err(GetRefusal::BeforeOrigin(100)));
}

#[tokio::test(start_paused = true)]
async fn a_false_record_from_another_gateway_is_never_listed_as_empty() {
    let (world, shelf) = (World::new().await, Shelf::new());
    world.extras.lock().unwrap().push(own_batch());
    let truth = world.next_decision().await;
    let misled = world.start_untold(&shelf, USUAL);
    assert!(
        tell(&misled.gateway, &Arc::new(Decision { accepted: None, ..Decision::clone(&truth) }))
            .await
    );
    sleep(SECOND).await;
    let running = world.start(&shelf, USUAL);
    for _ in 0..1000 {
        assert!(running.list(truth.info.slot).await.is_err());
        sleep(SECOND / 50).await;
    }
}

#[tokio::test(start_paused = true)]
async fn without_audits_a_namespace_has_every_answer_and_nothing_else_a_wrong_one() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let follower = world.start(&shelf, Setup { namespaces: &["rollup"], audits: false, ..USUAL });
    let (other, outside) = (Payload::new("another's batch".into()), Digest([8; 32]));
    world.list(&own_batch(), 1).await;
    world.list(&Payload { digest: NEVER_PUT, ..own_batch() }, 1).await;
    let earlier = world.list(&other, 1).await;
    let slot = world.list(&Payload { digest: outside, ..batch() }, 1).await;
    sleep(OVER_AN_HOUR).await;
    assert_eq!(follower.get(batch().digest).await, Ok(batch().bytes));
    assert_eq!(follower.get(NEVER_PUT).await, Err(GetRefusal::Unknown));
    assert!(!shelf.has(&format!("audits/{slot}")));
    // In a full blob, others' payloads lie beyond the table's segment.
    for (slot, digest) in [(earlier, other.digest), (slot, outside)] {
        shelf.remove(&format!("blobs/{slot}/0"));
        assert!(matches!(follower.get(digest).await, Err(GetRefusal::Archive(_))));
    }
}
