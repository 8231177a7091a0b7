//! Builders and sources that try to keep history from a follower, or to fill its disk.

use larkspur_grid::{Column, Position, Row, extend};

use super::*;

impl World {
    /// Has the chain accept a blob of `payloads` whose builder has committed wrongly to one `column`.
    async fn spoil(self, payloads: &[Payload], column: u16) -> Self {
        self.next_decision().await;
        let Self { chain, extras, _task } = self;
        drop(_task);
        sleep(SLOT - NOTICE - SECOND).await;
        chain.announce(0);
        sleep(NOTICE + SECOND).await;
        chain.decide(Some(payloads.to_vec()));
        {
            let truth = &mut *chain.truth();
            let decision = &mut truth.decisions.last_mut().unwrap().0;
            let (context, blob) = (
                decision.info.context(&NETWORK),
                truth.custody.get_mut(&decision.info.slot).unwrap(),
            );
            let mut cells = extend(NETWORK.side, &blob.bytes).unwrap();
            let row = Row(NETWORK.side.get() as u16 - 1);
            cells.cell_mut(Position { row, column: Column(column) })[0] ^= 1;
            blob.manifest =
                Grid::commit_cells(context, blob.blob_length, cells).unwrap().manifest().clone();
            blob.signed = Header::sign(builder_key(0), &context, *blob.manifest.commitment());
            blob.header = blob.signed.id(&context);
            Arc::make_mut(decision).accepted =
                Some(Certificate { header: blob.header, votes: Vec::new() });
        }
        sleep(SLOT - NOTICE - SECOND).await;
        Self::resume(chain, extras)
    }
}

#[tokio::test(start_paused = true)]
async fn a_spoilt_column_keeps_no_other_from_followers() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let first = world.start(&Shelf::new(), Setup { everything: true, ..USUAL });
    let world = world.spoil(&[batch(), Payload::new(vec![1; 5000].into())], 3).await;
    sleep(OVER_AN_HOUR).await;
    let (name, spoilt) = (Commitment::Keccak(batch().digest), Digest::of(&[1; 5000]));
    let follower = world.start_behind(&first, &shelf, USUAL);
    assert_eq!(follower.insist(&name).await, Ok(batch().bytes));
    shelf
        .disk
        .lock()
        .objects
        .retain(|name, _| !name.contains("/blobs/") || !name.contains("column"));
    sleep(RETENTION / 4).await;
    drop(follower);
    let alone = world.start(&shelf, USUAL);
    let second = world.start_behind(&alone, &Shelf::new(), USUAL);
    for running in [&alone, &second] {
        assert_eq!(running.insist(&name).await, Ok(batch().bytes));
        assert!(is_not_now(&running.get(spoilt).await));
        assert_eq!(running.gateway.keeper.status().damaged_slots, 0);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug open-17: BROKEN: Err(Unfilled("]
async fn a_spoilt_table_leaves_a_follower_no_gap() {
    for (is_control, column) in [(true, 3), (false, 0)] {
        let world = World::new().await;
        let first = world.start(&Shelf::new(), USUAL);
        let world = world.spoil(&[batch(), Payload::new(vec![1; 5000].into())], column).await;
        sleep(OVER_AN_HOUR).await;
        let follower = world.start_behind(&first, &Shelf::new(), USUAL);
        let answer = follower.insist(&Commitment::Keccak(NEVER_PUT)).await;
        demand(is_control, answer == Err(GetRefusal::Unknown), format!("{answer:?}"));
    }
}

/// A source that takes each request, and never answers.
struct Silent;

#[async_trait]
impl Source for Silent {
    async fn part(&self, _: u64, _: Part) -> Result<Option<Bytes>, String> {
        std::future::pending().await
    }

    fn name(&self) -> String {
        "silent".into()
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_source_hides_no_batch_behind_its_copies() {
    let (world, shelf, own) = (World::new().await, Shelf::new(), Shelf::new());
    let first = world.start(&shelf, USUAL);
    world.list(&batch(), 4).await;
    sleep(RETENTION * 2 / 3).await;
    first.put(&batch()).await;
    sleep(OVER_AN_HOUR).await;
    let honest = Peer(world.chain.clone(), first.gateway.clone(), Conduct::Honest);
    *own.sources.lock().unwrap() = Sources::of(vec![Box::new(Silent), Box::new(honest)]);
    let follower = world.give_history(world.start(&own, USUAL));
    assert_eq!(follower.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
    assert_eq!(follower.get(batch().digest).await, Ok(batch().bytes));
}

#[tokio::test(start_paused = true)]
async fn a_table_with_more_than_its_proof_is_refused() {
    let decision = World::new().await.next_decision().await;
    let (forged, evidence, blob) = forge(&decision, &[Payload::new(vec![1; 5000].into())]);
    let part = |end: usize| {
        let inclusion =
            larkspur_grid::Inclusion::prove(&evidence.manifest, 0..end, &blob[..end]).unwrap();
        let count = (inclusion.siblings.len() as u32).to_le_bytes();
        [
            &evidence.accepted.header.to_bytes()[..],
            &count,
            inclusion.siblings.as_flattened(),
            &blob[..end],
        ]
        .concat()
    };
    assert_eq!(
        [1024, 2048].map(|end| check_table(&NETWORK, &forged, &part(end)).is_some()),
        [true, false]
    );

    let context = decision.info.context(&NETWORK);
    let header = Header::sign(
        builder_key(0),
        &context,
        *Grid::commit(context, &[]).unwrap().manifest().commitment(),
    );
    let empty = Decision {
        accepted: Some(Certificate { header: header.id(&context), votes: Vec::new() }),
        ..forged
    };
    let part = |count: u32| {
        [&header.to_bytes()[..], &count.to_le_bytes(), &vec![7; 32 * count as usize]].concat()
    };
    assert_eq!(
        [0, 9].map(|count| check_table(&NETWORK, &empty, &part(count)).is_some()),
        [true, false]
    );
}
