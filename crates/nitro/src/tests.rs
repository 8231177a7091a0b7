//! The provider's waits and failures, against models, in virtual time. The case `nitro_pool` has the
//! histories that need the real contracts.

mod model;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use axum::body::to_bytes;
use axum::response::Response;
use bytes::Bytes;
use jsonrpsee_types::Id;
use larkspur_http::Party;
use larkspur_http::answers::parts_ration;
use larkspur_http::ration::Ration;
use larkspur_http::uploads::Uploads;
use larkspur_relay::EthereumError;
use larkspur_text::json::{Data, Hex};
use serde_json::{Value, json};
use tokio::time::Instant;

use self::model::*;
use crate::Rollup;
use crate::calls::{Call, Write};
use crate::ethereum::unix_s;
use crate::failure::Failure;
use crate::reader::{self, is_valid_now};
use crate::routes::{Memory, Provider};
use crate::writer::Writer;

const SLOT: Duration = Duration::from_secs(12);

async fn store_at(rollup: &Rollup, term: u64, batch: Bytes) -> Result<Value, Failure> {
    let gateway = Gateway { term, archive: None };
    Writer::new(1000, SLOT, None)
        .answer(&gateway, rollup, &client(), Write::Store(batch), None)
        .await
}

async fn store(model: Model) -> Result<Value, Failure> {
    store_at(&model.rollup(), model.term, BATCH).await
}

async fn judge(rollup: &Rollup, block: [u8; 32]) -> Result<(), Failure> {
    reader::validate(rollup, read(block)).await.map(drop)
}

#[tokio::test]
async fn only_the_contracts_word_empties_a_batch() {
    let saying = |answer: Arc<dyn Fn() -> Answer + Send + Sync>| {
        rollup(move |method, parameters| match judges(parameters) {
            true => answer(),
            false => settled().answer(method, parameters),
        })
    };
    let returning = |bytes: Vec<u8>| saying(Arc::new(move || Ok(json!(Data(bytes.clone())))));
    assert_eq!(judge(&returning(word(1)), HEAD).await, Ok(()));
    assert!(matches!(judge(&returning(word(2)), HEAD).await, Err(Failure::Invalid(_))));

    let message = || "certificate validation failed".to_string();
    for rollup in [
        returning(Vec::new()),
        returning(word(0)),
        returning(word(3)),
        returning(vec![2]),
        returning([word(2), word(2)].concat()),
        saying(Arc::new(|| Ok(Value::Null))),
        saying(Arc::new(move || Err(EthereumError::Unreachable(message())))),
        saying(Arc::new(move || Err(EthereumError::Refused { message: message(), data: word(2) }))),
    ] {
        let failure = judge(&rollup, HEAD).await.unwrap_err();
        assert!(matches!(failure, Failure::NotNow(why) if !why.contains(&message())), "{failure}");
    }
}

#[tokio::test]
async fn an_unposted_batch_is_never_invalid() {
    assert_eq!(judge(&settled().rollup(), [0; 32]).await, Ok(()));
    let judged = judge(&Model { is_final: false, ..settled() }.rollup(), [0; 32]).await;
    assert!(matches!(judged, Err(Failure::NotNow(_))), "{judged:?}");
}

#[tokio::test(start_paused = true)]
async fn an_answer_is_made_again_without_ethereum() {
    let (is_down, memory) =
        (Arc::new(AtomicBool::default()), Arc::new(Ration::new("gets", 1, 1.0)));
    let fails = is_down.clone();
    let rollup = rollup(move |method, parameters| match fails.load(Ordering::Relaxed) {
        true => Err(EthereumError::Behind),
        false => settled().answer(method, parameters),
    });
    let parts = Arc::new(parts_ration(1 << 20));
    let shared = Memory { uploads: &Uploads::new(1, 1), parts, streams: None };
    let gateway = Gateway { term: NEWEST, archive: Some(memory.clone()) };
    let provider = Arc::new(Provider::new(gateway, rollup, SLOT, shared));
    let ask = async || provider.answer(&client(), Id::Null, Call::Read(read(HEAD)), None).await;
    let send = async |response: Response| to_bytes(response.into_body(), usize::MAX).await.unwrap();
    let whole = send(ask().await).await;
    assert!(whole.len() > 200_000);

    let unread = ask().await;
    is_down.store(true, Ordering::Relaxed);
    // Another client takes the memory of the unread answer.
    drop(memory.claim(Party::Client(1), 1).await);
    assert!(send(unread).await == whole);
    assert!(String::from_utf8_lossy(&send(ask().await).await).contains(r#""error""#));
}

#[tokio::test(start_paused = true)]
async fn each_overdue_step_sends_the_poster_to_ethereum() {
    let unrelayed = Model { is_relayed: false, is_final: false, ..settled() };
    for (model, minutes) in [
        (Model { term: NEWEST - 1, ..unrelayed }, 0),
        (Model { term: NEWEST + 1, ..unrelayed }, 2),
        (unrelayed, 5),
        (Model { is_relayed: true, ..unrelayed }, 25),
    ] {
        let began = Instant::now();
        let answer = store(model).await;
        assert!(matches!(answer, Err(Failure::Fallback(_))), "{answer:?}");
        assert_eq!(began.elapsed(), Duration::from_mins(minutes));
    }
}

#[tokio::test(start_paused = true)]
async fn neither_an_old_head_nor_a_past_term_fails_a_batch_that_has_settled() {
    for model in [Model { head_time: 1000, ..settled() }, Model { term: NEWEST - 1, ..settled() }] {
        store(model).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_lagging_node_neither_fails_a_store_nor_shows_an_expiry() {
    let ahead = settled();
    // The node that takes `eth_call` lacks the other's latest block.
    let store = async |behind: Model| {
        let pool = rollup(move |method, parameters| match method {
            "eth_call" if parameters[1].is_object() => Err(EthereumError::Behind),
            "eth_call" => behind.answer(method, parameters),
            _ => ahead.answer(method, parameters),
        });
        store_at(&pool, NEWEST, BATCH).await
    };
    store(ahead).await.unwrap();
    let before_handover = Model { head_time: ahead.head_time - 12, ..ahead };
    assert!(matches!(store(before_handover).await, Err(Failure::NotNow(_))));
}

#[tokio::test(start_paused = true)]
async fn nothing_is_stored_for_a_prover_with_another_contract() {
    let stored = store(Model { is_listed: false, ..settled() }).await;
    assert!(matches!(stored, Err(Failure::Fallback(_))), "{stored:?}");
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_is_just_too_long_lowers_the_limit() {
    let (writer, rollup) = (Writer::new(1000, SLOT, None), settled().rollup());
    let ask = async |write| writer.answer(&GATEWAY, &rollup, &client(), write, None).await;
    for (length, limit) in [(2000, 1000), (1003, 744)] {
        assert_eq!(ask(Write::Store(vec![0; length].into())).await, Err(Failure::TooLarge));
        assert_eq!(ask(Write::MaxSize).await, Ok(json!({ "maxSize": limit })));
    }
}

#[tokio::test]
async fn a_batch_whose_last_read_would_be_empty_goes_to_ethereum() {
    for (length, is_provable) in [(63, true), (64, false), (65, true)] {
        let answer = store_at(&settled().rollup(), NEWEST, vec![7; length].into()).await;
        assert!(
            matches!((&answer, is_provable), (Ok(_), true) | (Err(Failure::Fallback(_)), false)),
            "{answer:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_block_from_after_the_call_shows_that_a_true_root_is_lacking() {
    let judge = async |head_time, certificate: &[u8]| {
        let model = Model { head_time, is_relayed: false, ..settled() };
        is_valid_now(&GATEWAY, &model.rollup(), certificate).await.ok()
    };
    let certified = certificate().to_bytes();
    assert_eq!(judge(unix_s() - 20, &certified).await, None);
    assert_eq!(judge(unix_s() + 3600, &certified).await, Some(false));
    assert_eq!(judge(unix_s() - 20, b"other").await, Some(false));
    assert_eq!(judge(1000, b"other").await, None);
}

#[tokio::test(start_paused = true)]
async fn a_lagging_node_proves_no_true_root_invalid() {
    let ahead = Model { head_time: unix_s() + 3600, ..settled() };
    for faults in 0..1 << 10 {
        // A bit for each request, which is set if it reaches the node whose head is block 8. That
        // block lacks the root, and either node has its state.
        let coming = AtomicU32::new(faults);
        let pool = rollup(move |method, parameters| {
            let is_behind =
                coming.swap(coming.load(Ordering::Relaxed) >> 1, Ordering::Relaxed) & 1 == 1;
            let is_relayed = match parameters[1].get("blockHash") {
                Some(hash) => *hash == json!(Hex(HEAD)),
                None => !is_behind,
            };
            let mut answer = Model { is_relayed, ..ahead }.answer(method, parameters)?;
            if is_behind && method == "eth_getBlockByNumber" {
                answer["hash"] = json!(Hex([8; 32]));
                answer["timestamp"] = json!(format!("{:#x}", unix_s() - 20));
            }
            Ok(answer)
        });
        let judged = is_valid_now(&GATEWAY, &pool, &certificate().to_bytes()).await;
        assert_eq!(judged, Ok(true), "{faults:b}");
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_stored_or_judged_on_an_arbitrum_chain() {
    let model = Model { is_arbitrum: true, ..settled() };
    let judged = judge(&Model { is_relayed: false, ..model }.rollup(), HEAD).await;
    assert!(matches!(
        (store(model).await, judged),
        (Err(Failure::NotNow(_)), Err(Failure::NotNow(_)))
    ));
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug open-20: BROKEN: the node can neither read the batch nor skip it"]
async fn a_node_gets_past_a_valid_batch_that_its_archive_lacks() {
    let read = reader::validate(&settled().rollup(), read(HEAD)).await.unwrap();
    let answer = reader::answer(&GATEWAY, &client(), Id::Null, read).await;
    assert!(
        !matches!(answer, Err(Failure::Get(_))),
        "BROKEN: the node can neither read the batch nor skip it"
    );
}
