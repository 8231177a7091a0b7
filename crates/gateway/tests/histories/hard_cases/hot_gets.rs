//! Gets of another archive's payloads, with the cache that a real gateway has before its custodians.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::future::join_all;
use larkspur_protocol::Retrieved;
use tokio::time::Instant;

use super::*;
use crate::retrieval::custodians::{Cached, Custodians, ReadClass, Unread};

/// Custodians who count the reads that reach them.
struct Counted(Arc<Chain>, Arc<AtomicUsize>);

#[async_trait]
impl Custodians for Counted {
    async fn read(
        &self,
        class: ReadClass,
        decision: &Decision,
        bytes: Range<usize>,
    ) -> Result<Retrieved, Unread> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.read(class, decision, bytes).await
    }
}

#[tokio::test(start_paused = true)]
async fn gets_share_what_has_been_read_of_the_same_blob_within_bounds() {
    let (world, reads) = (World::new().await, Arc::new(AtomicUsize::new(0)));
    let cached = Cached::new(
        Counted(world.chain.clone(), reads.clone()),
        NETWORK.capacity(),
        NETWORK.timing,
    );
    let mut blobs = Vec::new();
    for step in 1..=3 {
        let bytes = Bytes::from_iter((0..30_000_u32).map(|index| (index * step % 251) as u8));
        *world.extras.lock().unwrap() = vec![Payload::new(bytes)];
        blobs.push(world.next_decision().await);
    }
    let get = ReadClass::Get(client(0).party);
    // How many reads reach the custodians if these bytes are asked for so often at once.
    let cost = async |class, blob: usize, bytes: Range<usize>, times| {
        let decision = &blobs[blob];
        for read in join_all((0..times).map(|_| cached.read(class, decision, bytes.clone()))).await
        {
            let truth = world.chain.truth();
            assert!(read.unwrap().bytes == truth.custody[&decision.info.slot].bytes[bytes.clone()]);
        }
        reads.swap(0, Ordering::Relaxed)
    };
    assert_eq!(cost(get, 0, 0..1024, 100).await, 1);
    assert_eq!(cost(ReadClass::Background, 0, 1024..30_000, 1).await, 1);
    assert_eq!(cost(get, 0, 512..2048, 100).await, 0);
    assert_eq!(cost(ReadClass::Put, 0, 512..2048, 1).await, 1);
    assert_eq!(cost(get, 1, 0..30_000, 1).await, 1);
    assert_eq!(cost(get, 2, 0..30_000, 1).await, 1);
    assert_eq!(cost(get, 1, 512..2048, 1).await, 0);
    assert_eq!(cost(get, 0, 512..2048, 1).await, 1, "two newer blobs have taken its place");
    sleep(2 * SLOT).await;
    assert_eq!(cost(get, 2, 512..2048, 1).await, 1);
}

/// How many gets are served in the last 20 s of 90, if one key makes `rate` a second of so many
/// `payloads` that only the custodians have. They can serve it about 160 reads a second.
async fn gets_served_late(rate: u32, payloads: u32) -> usize {
    let served = gets_served(rate, payloads).await;
    served.iter().filter(|(_, ended)| (70..90).contains(&ended.as_secs())).count()
}

/// When each of the gets that are served began and ended.
async fn gets_served(rate: u32, payloads: u32) -> Vec<(Duration, Duration)> {
    let world = World::new().await;
    let running = world.start(&Shelf::new(), USUAL);
    let payload = |number: u32| Payload::new((number % payloads).to_le_bytes().to_vec().into());
    *world.extras.lock().unwrap() = (0..payloads).map(payload).collect();
    world.next_decision().await;
    world.extras.lock().unwrap().clear();
    sleep(SLOT).await;
    let (mut gets, began) = (JoinSet::new(), Instant::now());
    for number in 0..90 * rate {
        tokio::time::sleep_until(began + SECOND * number / rate).await;
        let (gateway, payload) = (running.gateway.clone(), payload(number));
        if !gateway.finder.is_backlogged(client(0).party) {
            gets.spawn(async move {
                let asked = began.elapsed();
                let answer = gateway.finder.get(&Commitment::Keccak(payload.digest)).await;
                assert!(
                    answer == Ok(payload.bytes) || answer == Err(GetRefusal::Busy),
                    "{answer:?}"
                );
                answer.is_ok().then(|| (asked, began.elapsed()))
            });
        }
    }
    gets.join_all().await.into_iter().flatten().collect()
}

#[tokio::test(start_paused = true)]
async fn gets_past_the_capacity_cost_no_goodput() {
    let mut served = Vec::new();
    for rate in [160, 260, 1600] {
        served.push(gets_served_late(rate, 400).await);
    }
    let peak = *served.iter().max().unwrap();
    assert!(served.iter().all(|count| 10 * count >= 9 * peak) && peak > 3000, "{served:?}");
    // They end in bunches of dozens, so a count within a window would depend on where its edges fall.
    let prompt =
        gets_served(260, 1).await.into_iter().filter(|(asked, ended)| *ended < *asked + SECOND);
    assert_eq!(prompt.count(), 260 * 90, "gets of one payload share a read");
}
