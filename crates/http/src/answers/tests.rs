use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::StreamExt;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use super::*;
use crate::Party;

const LENGTH: usize = 4 << 20;
const SECOND: Duration = Duration::from_secs(1);
/// The pause after each chunk of a client that reads an answer in about 6 s.
const BRISK: Duration = Duration::from_millis(50);

/// A port with as much memory for answers of [`LENGTH`] as a gateway has for whole blobs.
#[derive(Clone)]
struct Port {
    memory: Arc<Ration>,
    parts: Arc<Ration>,
    bytes: Bytes,
    makes: Arc<AtomicUsize>,
    make_time: Duration,
}

impl Port {
    fn new() -> Self {
        let bytes = Bytes::from_iter((0..LENGTH).map(|index| (index % 251) as u8));
        let memory = Arc::new(Ration::new("bytes", LENGTH * 9 / 2, 2.0));
        let parts = Arc::new(parts_ration(LENGTH));
        Self { memory, parts, bytes, makes: Arc::default(), make_time: Duration::ZERO }
    }

    /// Answers the holder of `key` with what `content` gives, given the count of answers made so far.
    async fn send_with(
        &self,
        key: u8,
        content: impl Fn(usize) -> Bytes + Send + 'static,
    ) -> Response {
        let port = self.clone();
        let make = move || {
            let (port, bytes) = (port.clone(), content(port.makes.fetch_add(1, Ordering::Relaxed)));
            async move {
                let claim = port.memory.claim(Party::Key([key; 32]), bytes.len()).await;
                sleep(port.make_time).await;
                Ok::<_, Infallible>((bytes, claim))
            }
        };
        send("x", self.parts.clone(), make).await.unwrap()
    }

    async fn send(&self, key: u8) -> Response {
        let bytes = self.bytes.clone();
        self.send_with(key, move |_| bytes.clone()).await
    }

    /// Whether all of an answer reaches the holder of `key`, who takes `pause` over each chunk.
    async fn serves(&self, key: u8, pause: Duration) -> bool {
        read(self.send(key).await, pause).await == self.bytes
    }
}

async fn read(answer: Response, pause: Duration) -> Vec<u8> {
    let (mut chunks, mut read) = (answer.into_body().into_data_stream(), Vec::new());
    while let Some(Ok(chunk)) = chunks.next().await {
        read.extend_from_slice(&chunk);
        sleep(pause).await;
    }
    read
}

#[tokio::test(start_paused = true)]
async fn answers_that_are_being_read_wait_for_each_other_and_none_is_cut_off_or_made_twice() {
    for keys in [1, 48] {
        let port = Port::new();
        assert_eq!(
            join_all((0..48).map(|index| port.serves(index % keys, BRISK))).await,
            [true; 48]
        );
        assert_eq!(port.makes.load(Ordering::Relaxed), 48);
    }
}

#[tokio::test(start_paused = true)]
async fn unread_answers_give_way_to_another_key_and_to_their_own() {
    let port = Port::new();
    for key in [1, 2] {
        let _unread = join_all((0..16).map(|_| port.send(1))).await;
        assert_eq!(timeout(10 * SECOND, port.serves(key, BRISK)).await, Ok(true));
    }
}

#[tokio::test(start_paused = true)]
async fn forty_keys_that_read_nothing_cost_another_key_no_answer() {
    let port = Port::new();
    let idle = async |key| {
        let mut unread = Vec::new();
        loop {
            unread.push(port.send(key).await);
            sleep(Duration::from_millis(100 + u64::from(key))).await;
        }
    };
    let idlers = join_all((0..200).map(|index| idle(index % 40)));
    let reader = async {
        sleep(SECOND).await;
        for turn in 0..10 {
            let began = Instant::now();
            assert!(port.serves(99, BRISK).await, "in turn {turn}");
            assert!(
                began.elapsed() < SECOND * if turn == 0 { 30 } else { 10 },
                "{:?}",
                began.elapsed()
            );
            sleep(SECOND * turn).await;
        }
    };
    tokio::select! { _ = idlers => {}, () = reader => {} }
}

#[tokio::test(start_paused = true)]
async fn slow_readers_at_any_pace_get_all_their_bytes_and_cost_another_key_no_answer() {
    cov_mark::check!(answer_is_made_again);
    for pause in [200, 400, 1000, 8000].map(Duration::from_millis) {
        let port = Port::new();
        let slow = join_all((0..24).map(|key| port.serves(key, pause)));
        let reader = async {
            for _ in 0..10 {
                sleep(10 * SECOND / 3).await;
                assert_eq!(
                    timeout(36 * SECOND, port.serves(99, BRISK)).await,
                    Ok(true),
                    "at {pause:?}"
                );
            }
        };
        assert!(!tokio::join!(slow, reader).0.contains(&false), "at {pause:?}");
        assert!(port.makes.load(Ordering::Relaxed) <= 24 * 10, "{:?}, at {pause:?}", port.makes);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_readers_get_all_their_bytes_when_there_is_no_room_for_long_parts() {
    let port = Port::new();
    let _all = port.parts.claim(Party::Client(0), usize::MAX).await;
    assert_eq!(join_all((0..24).map(|key| port.serves(key, SECOND))).await, [true; 24]);
    assert!(port.makes.load(Ordering::Relaxed) > 24 * PARTS);
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_differs_when_it_is_made_again_is_cut_off_and_never_spliced() {
    let port = Port::new();
    let slow = async |key| {
        read(port.send_with(key, |made| vec![made as u8; LENGTH].into()).await, 5 * SECOND).await
    };
    let reads = join_all((0..5).map(slow)).await;
    assert!(reads.iter().any(|read| read.len() < LENGTH));
    assert!(reads.iter().all(|read| read.iter().all(|byte| *byte == read[0])));
}

#[tokio::test(start_paused = true)]
async fn answers_that_wait_for_memory_keep_no_small_one_from_being_made() {
    let port = Port::new();
    let small = async {
        sleep(SECOND).await;
        timeout(BRISK, port.send_with(9, |_| "7 bytes".into())).await
    };
    let (_unread, small) =
        tokio::join!(join_all((0..200).map(|index| port.send(index % 8))), small);
    assert!(small.is_ok());
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_is_slow_to_make_keeps_its_memory() {
    let port = Port { make_time: 11 * SECOND, ..Port::new() };
    assert_eq!(join_all((0..48).map(|key| port.serves(key, BRISK))).await, [true; 48]);
    assert_eq!(port.makes.load(Ordering::Relaxed), 48);
}
