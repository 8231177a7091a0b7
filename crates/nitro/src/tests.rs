//! The provider's waits, against models of a gateway and of an Ethereum node, in virtual time.

mod deployments;
mod pools;

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use jsonrpsee_types::Id;
use larkspur_gateway::retrieval::finder::GetRefusal;
use larkspur_gateway::{Client, PutRefusal};
use larkspur_http::Party;
use larkspur_http::answers::parts_ration;
use larkspur_http::ration::{Claim, Ration};
use larkspur_http::uploads::Uploads;
use larkspur_relay::{Ethereum, EthereumError, Transport};
use larkspur_rollup::bundle::{Payload, pack};
use larkspur_rollup::commitment::Commitment;
use larkspur_settlement::{Listings, NitroCertificate, PayloadProof, Term, abi};
use larkspur_text::json::{Data, Hex};
use larkspur_wire::HeaderId;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::calls::{Call, Read, Wanted, Write};
use crate::contract::{Earlier, unix_s};
use crate::failure::Failure;
use crate::reader::{self, is_valid_now};
use crate::routes::{Memory, Provider};
use crate::socket::Output;
use crate::writer::Writer;
use crate::{Backend, Contract};

const BATCH: Bytes = Bytes::from_static(b"batch");
const SLOT: Duration = Duration::from_secs(12);
/// The only contract that gets the batch's root.
const CONTRACT: Hex<20> = Hex([1; 20]);
/// The contract's first and newest term.
const NEWEST: u64 = 5;

/// How far the settlement of the batch ever gets.
#[derive(Clone, Copy)]
struct Model {
    term: u64,
    is_relayed: bool,
    is_final: bool,
    is_arbitrum: bool,
    /// The Unix second of the node's latest block.
    head_time: u64,
}

fn settled() -> Model {
    Model {
        term: NEWEST,
        is_relayed: true,
        is_final: true,
        is_arbitrum: false,
        head_time: unix_s(),
    }
}

fn proof() -> PayloadProof {
    proof_of(BATCH)
}

fn proof_of(batch: Bytes) -> PayloadProof {
    let (payload, mut blob) = (Payload::new(batch), Vec::new());
    pack(std::slice::from_ref(&payload), &mut blob);
    Listings::of_blob(7, HeaderId([1; 32]), &blob).prove(payload.digest).unwrap()
}

fn client() -> Client {
    Client { party: Party::Client(0), name: String::new(), quota: None }
}

impl Model {
    fn contract(self) -> Contract {
        Contract {
            ethereum: Ethereum(Arc::new(self)),
            address: CONTRACT,
            earlier: None,
            has_unlisted: Some(false),
        }
    }

    async fn answer(self, writer: &Writer, write: Write) -> Result<Value, Failure> {
        writer.answer(&self, &self.contract(), &client(), write, None).await
    }
}

impl Transport for Model {
    fn request(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> Pin<Box<dyn Future<Output = Result<Value, EthereumError>> + Send>> {
        let word = |number: u64| [&[0; 24][..], &number.to_be_bytes()].concat();
        let has_root = if parameters[1] == "finalized" { self.is_final } else { self.is_relayed };
        let answer = match method {
            "eth_getBlockByNumber" | "eth_getBlockByHash" => json!({
                "number": "0x9",
                "hash": Hex([9; 32]),
                "parentHash": Hex([8; 32]),
                "timestamp": format!("{:#x}", self.head_time),
                "baseFeePerGas": "0x1",
                "l1BlockNumber": self.is_arbitrum.then_some("0x1"),
                "logsBloom": Hex([0; 256]),
            }),
            "eth_call" if parameters[0]["data"] == json!(Data(abi::newest_term())) => {
                json!(Data([1, NEWEST, 0, self.head_time + 1, NEWEST].map(word).concat()))
            }
            "eth_call" if has_root && parameters[0]["to"] == json!(CONTRACT) => {
                json!(Data([proof().root(), [2; 32]].concat()))
            }
            "eth_call" => json!(Data(vec![0; 64])),
            _ => Value::Null,
        };
        Box::pin(async { Ok(answer) })
    }
}

/// Two nodes behind one URL. The one that takes `eth_call` lacks the other's latest block.
struct Pool {
    ahead: Model,
    behind: Model,
}

impl Transport for Pool {
    fn request(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> Pin<Box<dyn Future<Output = Result<Value, EthereumError>> + Send + '_>> {
        match method {
            "eth_call" if parameters[1].is_object() => {
                Box::pin(async { Err(EthereumError::Behind) })
            }
            "eth_call" => self.behind.request(method, parameters),
            _ => self.ahead.request(method, parameters),
        }
    }
}

impl Backend for Model {
    fn payload_bytes_max(&self) -> usize {
        unreachable!()
    }

    fn renew(&self, _: &Client) -> Option<Client> {
        unreachable!()
    }

    fn admit(&self, _: &Client, _: bool) -> Option<Claim> {
        unreachable!()
    }

    async fn put(&self, _: &Client, _: Bytes, _: Option<Claim>) -> Result<Commitment, PutRefusal> {
        Ok(proof().commitment())
    }

    async fn get(&self, _: &Client, _: &Commitment) -> Result<(Bytes, Claim), GetRefusal> {
        Err(GetRefusal::Unknown)
    }

    async fn prove(&self, _: &Commitment) -> Option<(PayloadProof, Term)> {
        Some((proof(), Term { number: self.term, ..Term::from_bytes(&[0; 202]).unwrap() }))
    }

    async fn has_handovers(&self, from: u64, to: u64) -> bool {
        from >= to
    }
}

/// A node that has dropped every block but its latest.
struct PrunedNode;

impl Transport for PrunedNode {
    fn request(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> Pin<Box<dyn Future<Output = Result<Value, EthereumError>> + Send>> {
        let kept = [json!("latest"), json!("finalized"), json!("0x9"), json!(Hex([9; 32]))];
        Box::pin(async move {
            if method.starts_with("eth_getBlock") && !kept.contains(&parameters[0]) {
                return Ok(Value::Null);
            }
            settled().request(method, parameters).await
        })
    }
}

/// A node whose contract has the root of a batch of whole words, and either takes that length or not.
struct WholeWords {
    certificate: NitroCertificate,
    is_taken: bool,
    /// The contracts that its logs show to have taken that root in one block.
    takers: Vec<Hex<20>>,
}

impl Transport for WholeWords {
    fn request(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> Pin<Box<dyn Future<Output = Result<Value, EthereumError>> + Send>> {
        if method == "eth_getLogs" {
            let logs =
                Value::from_iter(self.takers.iter().map(|taker| json!({ "address": taker })));
            return Box::pin(async { Ok(logs) });
        }
        let NitroCertificate { anchor, proof } = &self.certificate;
        let asks = |call| parameters[0]["data"] == json!(Data(call));
        let answer = if asks(abi::receipt(proof.slot())) {
            [proof.root(), *anchor].concat()
        } else if asks(abi::validate_certificate(&self.certificate)) {
            [&[0; 31][..], &[self.is_taken.into()]].concat()
        } else {
            return Box::pin(async move { settled().request(method, parameters).await });
        };
        Box::pin(async { Ok(json!(Data(answer))) })
    }
}

/// A node that answers until it is taken down.
#[derive(Default)]
struct FailingNode {
    is_down: AtomicBool,
}

impl Transport for FailingNode {
    fn request(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> Pin<Box<dyn Future<Output = Result<Value, EthereumError>> + Send + '_>> {
        Box::pin(async move {
            if self.is_down.load(Ordering::Relaxed) {
                return Err(EthereumError::Behind);
            }
            settled().request(method, parameters).await
        })
    }
}

/// A gateway that only gets a long batch, for one unit of this ration.
struct Archive(Arc<Ration>);

impl Backend for Archive {
    fn payload_bytes_max(&self) -> usize {
        1 << 20
    }

    fn renew(&self, _: &Client) -> Option<Client> {
        unreachable!()
    }

    fn admit(&self, _: &Client, _: bool) -> Option<Claim> {
        unreachable!()
    }

    async fn put(&self, _: &Client, _: Bytes, _: Option<Claim>) -> Result<Commitment, PutRefusal> {
        unreachable!()
    }

    async fn get(&self, client: &Client, _: &Commitment) -> Result<(Bytes, Claim), GetRefusal> {
        Ok((vec![7; 200_000].into(), self.0.claim(client.party, 1).await))
    }

    async fn prove(&self, _: &Commitment) -> Option<(PayloadProof, Term)> {
        unreachable!()
    }

    async fn has_handovers(&self, _: u64, _: u64) -> bool {
        unreachable!()
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_is_made_again_without_ethereum() {
    let (node, memory) = (Arc::new(FailingNode::default()), Arc::new(Ration::new("gets", 1, 1.0)));
    let contract = Contract { ethereum: Ethereum(node.clone()), ..settled().contract() };
    let parts = Arc::new(parts_ration(Archive(memory.clone()).payload_bytes_max()));
    let shared = Memory { uploads: &Uploads::new(1, 1), parts, streams: None };
    let provider = Arc::new(Provider::new(Archive(memory.clone()), contract, SLOT, shared));
    let read = Read {
        certificate: NitroCertificate { anchor: [2; 32], proof: proof() },
        wanted: Wanted::Batch { block: [9; 32], as_payload: true, as_preimage: false },
    };
    let ask = async || provider.answer(&client(), Id::Null, Call::Read(read.clone()), None).await;
    let send = async |response| {
        let mut sent = Vec::new();
        Output::new(&mut sent).answer(response).await.expect("the socket stays open");
        sent
    };
    let whole = send(ask().await).await;
    assert!(whole.len() > 200_000);

    let unread = ask().await;
    node.is_down.store(true, Ordering::Relaxed);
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
        let answer = model.answer(&Writer::new(1000, SLOT, None), Write::Store(BATCH)).await;
        assert!(matches!(answer, Err(Failure::Fallback(_))), "{answer:?}");
        assert_eq!(began.elapsed(), Duration::from_mins(minutes));
    }
}

#[tokio::test(start_paused = true)]
async fn neither_an_old_head_nor_a_past_term_fails_a_batch_that_has_settled() {
    for model in [Model { head_time: 1000, ..settled() }, Model { term: NEWEST - 1, ..settled() }] {
        model.answer(&Writer::new(1000, SLOT, None), Write::Store(BATCH)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_lagging_node_neither_fails_a_store_nor_shows_an_expiry() {
    let ahead = settled();
    let store = async |behind| {
        let ethereum = Ethereum(Arc::new(Pool { ahead, behind }));
        let contract = Contract { ethereum, ..ahead.contract() };
        Writer::new(1000, SLOT, None)
            .answer(&ahead, &contract, &client(), Write::Store(BATCH), None)
            .await
    };
    store(ahead).await.unwrap();
    let before_handover = Model { head_time: ahead.head_time - 12, ..ahead };
    assert!(matches!(store(before_handover).await, Err(Failure::NotNow(_))));
}

#[tokio::test(start_paused = true)]
async fn a_replaced_contract_proves_nothing_valid_after_its_last_block() {
    let certificate = NitroCertificate { anchor: [2; 32], proof: proof() };
    let judge = async |model: Model, last_block| {
        let earlier = Some(vec![Earlier { contract: CONTRACT, last_block }]);
        Contract { address: Hex([3; 20]), earlier, ..model.contract() }
            .judge_now(&certificate)
            .await
    };
    assert_eq!(judge(settled(), 9).await, Ok(true));
    assert_eq!(judge(settled(), 8).await, Ok(false));
    let stale = Model { head_time: 1000, ..settled() };
    assert!(matches!(judge(stale, 9).await, Err(Failure::NotNow(_))));
}

#[tokio::test(start_paused = true)]
async fn a_node_without_old_blocks_empties_no_batch_of_an_unlisted_contract() {
    let older = NitroCertificate { anchor: [3; 32], proof: proof() };
    let contract = Contract { ethereum: Ethereum(Arc::new(PrunedNode)), ..settled().contract() };
    for block in [[4; 32], [9; 32]] {
        let judged = contract.judge(&older, block).await;
        assert!(matches!(judged, Err(Failure::NotNow(_))), "{judged:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_is_just_too_long_lowers_the_limit() {
    let writer = Writer::new(1000, SLOT, None);
    for (length, limit) in [(2000, 1000), (1003, 744)] {
        let answer = settled().answer(&writer, Write::Store(vec![0; length].into())).await;
        assert_eq!(answer, Err(Failure::TooLarge));
        assert_eq!(
            settled().answer(&writer, Write::MaxSize).await,
            Ok(json!({ "maxSize": limit }))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_block_from_after_the_call_shows_that_a_true_root_is_lacking() {
    let certificate = NitroCertificate { anchor: [2; 32], proof: proof() };
    let judge = async |head_time| {
        let model = Model { head_time, is_relayed: false, ..settled() };
        is_valid_now(&model, &model.contract(), &certificate).await
    };
    assert!(matches!(judge(unix_s() - 20).await, Err(Failure::NotNow(_))));
    assert_eq!(judge(unix_s() + 3600).await, Ok(false));
}

#[tokio::test(start_paused = true)]
async fn nothing_is_stored_or_judged_on_an_arbitrum_chain() {
    let model = Model { is_arbitrum: true, ..settled() };
    let stored = model.answer(&Writer::new(1000, SLOT, None), Write::Store(BATCH)).await;
    let early = NitroCertificate { anchor: [2; 32], proof: proof() };
    let judged = Model { is_relayed: false, ..model }.contract().judge(&early, [9; 32]).await;
    assert!(matches!((stored, judged), (Err(Failure::NotNow(_)), Err(Failure::NotNow(_)))));
}

#[tokio::test]
async fn each_deployment_decides_on_a_batch_of_whole_words() {
    let certificate = NitroCertificate { anchor: [9; 32], proof: proof_of(vec![1; 64].into()) };
    for is_taken in [true, false] {
        let node =
            WholeWords { certificate: certificate.clone(), is_taken, takers: vec![CONTRACT] };
        let contract = Contract { ethereum: Ethereum(Arc::new(node)), ..settled().contract() };
        assert_eq!(contract.judge(&certificate, [9; 32]).await, Ok(is_taken));
        assert_eq!(contract.judge_now(&certificate).await, Ok(is_taken));
    }
}

async fn assert_unjudged(contract: &Contract, certificate: &NitroCertificate) {
    for judged in [
        contract.judge(certificate, [9; 32]).await,
        contract.judge(certificate, [0; 32]).await,
        contract.judge_now(certificate).await,
    ] {
        assert!(matches!(judged, Err(Failure::NotNow(_))), "{judged:?}");
    }
}

#[tokio::test]
async fn a_shared_anchor_empties_no_batch_of_an_unlisted_contract() {
    let certificate = NitroCertificate { anchor: [9; 32], proof: proof_of(vec![1; 64].into()) };
    for takers in [vec![CONTRACT, Hex([3; 20])], vec![]] {
        let node = WholeWords { certificate: certificate.clone(), is_taken: false, takers };
        let contract = Contract { ethereum: Ethereum(Arc::new(node)), ..settled().contract() };
        assert_unjudged(&contract, &certificate).await;
        let stale = Contract { earlier: Some(Vec::new()), has_unlisted: Some(true), ..contract };
        assert_unjudged(&stale, &certificate).await;
    }
}

#[tokio::test]
async fn nothing_is_valid_or_stored_while_a_served_contract_is_unlisted() {
    let contract = Contract { has_unlisted: Some(true), ..settled().contract() };
    assert_unjudged(&contract, &NitroCertificate { anchor: [2; 32], proof: proof() }).await;
    let writer = Writer::new(1000, SLOT, None);
    let stored = writer.answer(&settled(), &contract, &client(), Write::Store(BATCH), None).await;
    assert!(matches!(stored, Err(Failure::Fallback(_))), "{stored:?}");
}

#[tokio::test]
#[ignore = "known bug settlement-46: BROKEN: a batch that was valid is called invalid"]
async fn a_gateway_without_notes_empties_no_batch_of_an_unlisted_contract() {
    let certificate = NitroCertificate { anchor: [2; 32], proof: proof() };
    let old = Contract { earlier: Some(Vec::new()), ..settled().contract() };
    assert_eq!(old.judge(&certificate, [9; 32]).await, Ok(true));
    let judged = Contract { address: Hex([3; 20]), ..old }.judge(&certificate, [9; 32]).await;
    assert!(judged != Ok(false), "BROKEN: a batch that was valid is called invalid");
}

#[tokio::test]
async fn a_batch_whose_last_read_would_be_empty_goes_to_ethereum() {
    for (length, is_provable) in [(63, true), (64, false), (65, true)] {
        // Nitro's byte for Brotli, the header of a block that is not compressed, that block, and an empty last one.
        let header = ((length as u32 - 6) << 4 | 1 << 20).to_le_bytes();
        let batch = [&[0], &header[..3], &vec![7; length - 5], &[3]].concat();
        let answer =
            settled().answer(&Writer::new(1000, SLOT, None), Write::Store(batch.into())).await;
        assert!(
            matches!((&answer, is_provable), (Ok(_), true) | (Err(Failure::Fallback(_)), false)),
            "{answer:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug open-2: BROKEN: the prover's contract calls a stored batch invalid"]
async fn nothing_is_stored_for_a_prover_with_another_contract() {
    let stored = settled().answer(&Writer::new(1000, SLOT, None), Write::Store(BATCH)).await;
    let provers = Contract { address: Hex([3; 20]), ..settled().contract() };
    let judged = provers.judge_now(&NitroCertificate { anchor: [2; 32], proof: proof() }).await;
    assert!(
        stored.is_err() || judged == Ok(true),
        "BROKEN: the prover's contract calls a stored batch invalid"
    );
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug open-20: BROKEN: the node can neither read the batch nor skip it"]
async fn a_node_gets_past_a_valid_batch_that_its_archive_lacks() {
    let certificate = NitroCertificate { anchor: [2; 32], proof: proof() };
    let read = Read {
        certificate,
        wanted: Wanted::Batch { block: [9; 32], as_payload: true, as_preimage: false },
    };
    let read = reader::validate(&settled().contract(), read).await.unwrap();
    let answer = reader::answer(&settled(), &client(), Id::Null, read).await;
    assert!(
        !matches!(answer, Err(Failure::Get(_))),
        "BROKEN: the node can neither read the batch nor skip it"
    );
}
