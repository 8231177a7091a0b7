//! The order of frames, in virtual time. The case `concurrent_batcher` has it on a real L1.

use std::io::Write;
use std::sync::Arc;

use bytes::Bytes;
use flate2::Compression;
use flate2::write::ZlibEncoder;
use futures_util::future::BoxFuture;
use larkspur_gateway::retrieval::finder::GetRefusal;
use larkspur_relay::{Ethereum, EthereumError, Transport};
use larkspur_rollup::commitment::Commitment;
use larkspur_text::json::Hex;
use serde_json::{Value, json};

use super::channel::{Start, start};
use super::watch::STALL_MAX;
use super::*;

const SECOND: Duration = Duration::from_secs(1);
const PUT_TIMEOUT: Duration = Duration::from_secs(64);

/// An L1 with an empty inbox, and an op-node at genesis.
#[derive(Clone, Copy)]
enum Nodes {
    Down,
    Stuck,
    RunningSince(Instant),
}

impl Transport for Nodes {
    fn request(
        &self,
        method: &'static str,
        _: Value,
    ) -> BoxFuture<'_, Result<Value, EthereumError>> {
        let height = match self {
            Self::Down => return Box::pin(async { Err(EthereumError::Behind) }),
            Self::Stuck => 0,
            Self::RunningSince(began) => began.elapsed().as_secs() / 12,
        };
        let answer = match method {
            "optimism_rollupConfig" => json!({
                "genesis": { "l2_time": 100 }, "block_time": 2, "batch_inbox_address": Hex([1; 20]),
            }),
            "optimism_syncStatus" => json!({ "local_safe_l2": { "timestamp": 100 } }),
            _ => json!({
                "number": format!("{height:#x}"), "hash": Hex([0; 32]), "parentHash": Hex([0; 32]),
                "timestamp": "0x0", "baseFeePerGas": "0x0", "transactions": [],
            }),
        };
        Box::pin(async { Ok(answer) })
    }
}

impl Payloads for () {
    async fn get(&self, _: &Commitment) -> Result<Bytes, GetRefusal> {
        Err(GetRefusal::Unknown)
    }
}

fn order(nodes: Option<Nodes>) -> FrameOrder {
    let nodes = nodes.map(|nodes| Ethereum(Arc::new(nodes)));
    FrameOrder::new(
        nodes.map(|nodes| Watch::new(nodes.clone(), nodes, Hex([2; 20]))),
        false,
        PUT_TIMEOUT,
    )
}

fn zlib(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = ZlibEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

/// Frame `number` of a channel that begins at the rollup's `block`.
fn frame(block: u8, number: u16) -> Payload {
    let data = zlib(&[0x82, 1, 2 * block]);
    let length = (data.len() as u32).to_be_bytes();
    Payload::new(
        [&[0][..], &[block; 16], &number.to_be_bytes(), &length, &data, &[0]].concat().into(),
    )
}

/// Whether a put by `client` is confirmed, which comes after `seconds.0` and is published in `seconds.1`.
async fn put(order: &FrameOrder, client: u64, payload: Payload, seconds: (u32, u32)) -> bool {
    sleep(SECOND * seconds.0).await;
    let Ok(put) = order.begin(Party::Client(client), &payload) else { return false };
    sleep(SECOND * seconds.1).await;
    put.unwrap().clear(&()).await.is_ok()
}

/// How long a batcher must repeat a put until it is confirmed, if that takes under an hour.
async fn time_to_confirm(order: &FrameOrder, payload: Payload) -> Option<Duration> {
    let began = Instant::now();
    while began.elapsed() < 3600 * SECOND {
        if put(order, 1, payload.clone(), (1, 1)).await {
            return Some(began.elapsed());
        }
    }
    None
}

#[tokio::test(start_paused = true)]
async fn concurrent_frames_are_all_refused() {
    let order = order(None);
    let answers = tokio::join!(
        put(&order, 1, frame(1, 1), (0, 8)),
        put(&order, 1, frame(1, 0), (7, 8)),
        put(&order, 2, frame(1, 0), (1, 8)),
    );
    assert_eq!(answers, (false, false, true));
    assert!(put(&order, 1, frame(1, 0), (0, 0)).await);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_is_not_concurrent() {
    let order = order(None);
    let answers =
        tokio::join!(put(&order, 1, frame(1, 0), (0, 8)), put(&order, 1, frame(1, 0), (1, 8)));
    assert_eq!(answers, (true, true));
}

#[tokio::test(start_paused = true)]
async fn a_frame_cannot_pass_a_failed_one() {
    let order = order(None);
    drop(order.begin(Party::Client(1), &frame(1, 0)));
    let answers =
        tokio::join!(put(&order, 1, frame(1, 1), (0, 0)), put(&order, 1, frame(1, 0), (6, 0)));
    assert_eq!(answers, (false, false));
}

#[tokio::test(start_paused = true)]
async fn a_lost_frame_holds_its_channel_for_ten_minutes() {
    let order = order(Some(Nodes::RunningSince(Instant::now())));
    let waited = time_to_confirm(&order, frame(1, 1)).await.unwrap();
    assert!((STALL_MAX..STALL_MAX + PUT_TIMEOUT).contains(&waited), "{waited:?}");
    sleep(12 * SECOND).await;
    let rest =
        tokio::join!(put(&order, 1, frame(1, 2), (0, 2)), put(&order, 1, frame(1, 3), (1, 2)));
    assert_eq!(rest, (true, true));
    // The batcher begins anew, and its frames are ordered again.
    assert!(put(&order, 1, frame(1, 0), (0, 1)).await);
    assert!(!put(&order, 1, frame(2, 0), (0, 1)).await);
}

#[tokio::test(start_paused = true)]
async fn failed_nodes_leave_the_default_rule() {
    for (nodes, number) in
        [(Nodes::Down, 0), (Nodes::Down, 1), (Nodes::Stuck, 0), (Nodes::Stuck, 1)]
    {
        let order = order(Some(nodes));
        assert!(time_to_confirm(&order, frame(2, number)).await.unwrap() >= STALL_MAX);
        assert_eq!(
            time_to_confirm(&order, frame(3, number)).await.map(|time| time <= HOLD + SECOND),
            Some(true)
        );
        let answers = tokio::join!(
            put(&order, 1, frame(4, number), (0, 2)),
            put(&order, 1, frame(5, number), (1, 2)),
        );
        assert_eq!(answers, (false, false));
    }
}

#[tokio::test(start_paused = true)]
async fn a_batchers_absence_is_no_stall() {
    let order = order(Some(Nodes::RunningSince(Instant::now())));
    assert!(!put(&order, 1, frame(1, 1), (0, 1)).await);
    assert!(!put(&order, 1, frame(1, 1), (3600, 1)).await);
}

#[test]
fn a_channels_start_is_read_from_a_prefix() {
    let hash = [&[0xa0][..], &[7; 32]].concat();
    let singular = [&[0xb9, 9, 0, 0, 0xf9, 8, 0][..], &hash, &[0x82, 1, 1], &hash, &[0x82, 1, 44]];
    let stream = zlib(&[singular.concat(), Vec::from_iter(0..=255)].concat());
    assert_eq!(start(&stream[..stream.len() - 20]), Some(Start::Unix(300)));
    // Brotli's stream of a span batch, less its last bytes.
    let brotli = hex::decode(
        "011bba0bf88d94aac33b70c8ed6920947bf37207e271dd24b2e2c7b8831d0c00dca38a73e2778d9b70e4a5ff\
        7b9e18d417dc43d6c91a6f021cac4a8b2db2366e7a9ea7acfeb49df5b291c684bf87fc",
    );
    assert_eq!(start(&brotli.unwrap()), Some(Start::AfterGenesis(300)));
    for other in [&[][..], &[1], &[1, 0x11, 0x1e], &stream[..4], &zlib(&[0x82, 1, 0x80]), &[9; 99]]
    {
        assert_eq!(start(other), None);
    }
}
