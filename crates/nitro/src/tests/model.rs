//! Models of a gateway and of an Ethereum node, which have one batch.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use larkspur_gateway::retrieval::finder::GetRefusal;
use larkspur_gateway::{Client, PutRefusal};
use larkspur_http::Party;
use larkspur_http::ration::{Claim, Ration};
use larkspur_relay::{Ethereum, EthereumError, Transport};
use larkspur_rollup::bundle::{Payload, pack};
use larkspur_rollup::commitment::Commitment;
use larkspur_settlement::abi::{self, validator};
use larkspur_settlement::{Listings, NitroCertificate, PayloadProof, Term};
use larkspur_text::json::{Data, Hex};
use larkspur_wire::HeaderId;
use serde_json::{Value, json};

use crate::calls::{Forms, MESSAGE_HEAD_BYTES, Read};
use crate::ethereum::unix_s;
use crate::{Backend, Rollup};

pub const BATCH: Bytes = Bytes::from_static(b"batch");
/// The hash of the node's latest block, in which the batch was posted.
pub const HEAD: [u8; 32] = [9; 32];
/// The contract's first and newest term.
pub const NEWEST: u64 = 5;
const BRIDGE: [u8; 20] = [1; 20];

pub type Answer = Result<Value, EthereumError>;

/// How far the settlement of the batch ever gets.
#[derive(Clone, Copy)]
pub struct Model {
    pub term: u64,
    pub is_relayed: bool,
    pub is_final: bool,
    /// Whether the prover's contract lists the one that has the root.
    pub is_listed: bool,
    pub is_arbitrum: bool,
    /// The Unix second of the node's latest block.
    pub head_time: u64,
}

pub fn settled() -> Model {
    Model {
        term: NEWEST,
        is_relayed: true,
        is_final: true,
        is_listed: true,
        is_arbitrum: false,
        head_time: unix_s(),
    }
}

pub fn certificate() -> NitroCertificate {
    let (payload, mut blob) = (Payload::new(BATCH), Vec::new());
    pack(std::slice::from_ref(&payload), &mut blob);
    let proof = Listings::of_blob(7, 2, HeaderId([1; 32]), &blob).prove(payload.digest).unwrap();
    NitroCertificate { anchor: [2; 32], proof }
}

/// A read of the batch, as posted in `block`.
pub fn read(block: [u8; 32]) -> Read {
    let message = [&[0; MESSAGE_HEAD_BYTES][..], &certificate().to_bytes()].concat();
    Read::Batch { batch: 1, block, message, forms: Forms { as_payload: true, as_preimage: false } }
}

pub fn client() -> Client {
    Client { party: Party::Client(0), name: String::new(), quota: None }
}

pub fn word(number: u64) -> Vec<u8> {
    [&[0; 24][..], &number.to_be_bytes()].concat()
}

/// Whether these are the `parameters` of a call of the same function as `call`.
pub fn calls(parameters: &Value, call: &[u8]) -> bool {
    let data = serde_json::from_value(parameters[0]["data"].clone());
    data.is_ok_and(|Data(data)| data.starts_with(&call[..4]))
}

/// Whether these are the `parameters` of a call that judges a posted batch.
pub fn judges(parameters: &Value) -> bool {
    calls(parameters, &validator::judge_batch(BRIDGE, 0, &[], (0, HEAD)))
}

/// The chain behind a URL that answers each method and its parameters as `node` does.
pub fn rollup(node: impl Fn(&str, &Value) -> Answer + Send + Sync + 'static) -> Rollup {
    Rollup::new(Ethereum(Arc::new(Node(node))), Hex(BRIDGE))
}

struct Node<F>(F);

impl<F: Fn(&str, &Value) -> Answer + Send + Sync> Transport for Node<F> {
    fn request(&self, method: &'static str, parameters: Value) -> BoxFuture<'_, Answer> {
        Box::pin(async move { self.0(method, &parameters) })
    }
}

impl Model {
    pub fn rollup(self) -> Rollup {
        rollup(move |method, parameters| self.answer(method, parameters))
    }

    pub fn answer(self, method: &str, parameters: &Value) -> Answer {
        let has_root = if parameters[1] == "finalized" { self.is_final } else { self.is_relayed };
        let returned = if method.starts_with("eth_getBlock") {
            return Ok(json!({
                "number": "0x9",
                "hash": Hex(HEAD),
                "parentHash": Hex([8; 32]),
                "timestamp": format!("{:#x}", self.head_time),
                "baseFeePerGas": "0x1",
                "l1BlockNumber": self.is_arbitrum.then_some("0x1"),
            }));
        } else if calls(parameters, &abi::newest_term()) {
            [1, NEWEST, 0, self.head_time + 1, NEWEST].map(word).concat()
        } else if calls(parameters, &abi::receipt(0)) {
            let NitroCertificate { anchor, proof } = certificate();
            if has_root { [proof.root(), anchor].concat() } else { vec![0; 64] }
        } else if judges(parameters)
            || calls(parameters, &validator::judge_certificate(BRIDGE, &[]))
        {
            word(if has_root && self.is_listed { 1 } else { 2 })
        } else {
            // Every other function gives an address.
            word(7)
        };
        Ok(json!(Data(returned)))
    }
}

/// A gateway whose signers certify the batch in this `term`. If it has an `archive`, that gives a
/// long batch for one unit of this ration.
pub struct Gateway {
    pub term: u64,
    pub archive: Option<Arc<Ration>>,
}

pub const GATEWAY: Gateway = Gateway { term: NEWEST, archive: None };

impl Backend for Gateway {
    fn payload_bytes_max(&self) -> usize {
        1 << 20
    }

    fn admit(&self, _: &Client, _: bool) -> Option<Claim> {
        unreachable!()
    }

    async fn put(&self, _: &Client, _: Bytes, _: Option<Claim>) -> Result<Commitment, PutRefusal> {
        Ok(certificate().proof.commitment())
    }

    async fn get(&self, client: &Client, _: &Commitment) -> Result<(Bytes, Claim), GetRefusal> {
        let memory = self.archive.as_ref().ok_or(GetRefusal::Unknown)?;
        Ok((vec![7; 200_000].into(), memory.claim(client.party, 1).await))
    }

    async fn prove(&self, _: &Commitment) -> Option<(PayloadProof, Term)> {
        let term = Term { number: self.term, ..Term::from_bytes(&[0; 202]).unwrap() };
        Some((certificate().proof, term))
    }

    async fn has_handovers(&self, from: u64, to: u64) -> bool {
        from >= to
    }
}
