//! The model's JSON-RPC, with the habits of a provider: a pool of nodes, a rate limit and outages.

use std::time::Duration;

use futures_util::future::BoxFuture;
use larkspur_relay::{EthereumError, Quantity, Transport};
use larkspur_settlement::{Hash, PayloadProof, Subject, abi, keccak};
use larkspur_text::json::{Data, Hex};
use rand::RngExt;
use serde_json::{Value, from_value, json};
use tokio::time::sleep;

use crate::chain::{Block, Transaction, submitted};
use crate::world::{State, World};

const LATENCY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Habits {
    pub is_down: bool,
    /// The share of the calls that reach a node which is behind, and by how many blocks it is.
    pub lag: (f64, usize),
    /// A method that always reaches that node.
    pub lagging_method: &'static str,
    /// A method that always fails.
    pub failing_method: &'static str,
    pub calls_per_second: Option<u32>,
    pub omits_revert_data: bool,
    pub shows_pending: bool,
    /// The second of the last call, and how many there have been in it.
    calls: (u64, u32),
}

/// The provider as one account reaches it.
pub struct Provider(pub World, pub u8);

impl Transport for Provider {
    fn request(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> BoxFuture<'_, Result<Value, EthereumError>> {
        Box::pin(async move {
            sleep(LATENCY / 2).await;
            let answer = answer(&mut self.0.state(), self.1, method, &parameters);
            sleep(LATENCY / 2).await;
            answer
        })
    }
}

fn refusal(message: &str) -> EthereumError {
    EthereumError::Refused { message: message.into(), data: Vec::new() }
}

fn quantity(number: u64) -> Value {
    format!("{number:#x}").into()
}

fn word(number: u64) -> Hash {
    [&[0; 24][..], &number.to_be_bytes()].concat().try_into().unwrap()
}

fn answer(
    state: &mut State,
    account: u8,
    method: &str,
    parameters: &Value,
) -> Result<Value, EthereumError> {
    let now = state.now();
    let State { chain, habits, random, .. } = state;
    habits.calls = (now, if habits.calls.0 == now { habits.calls.1 + 1 } else { 1 });
    if habits.is_down {
        return Err(EthereumError::Unreachable("connection refused".into()));
    } else if method == habits.failing_method
        || habits.calls_per_second.is_some_and(|most| habits.calls.1 > most)
    {
        return Err(refusal("try again later"));
    }
    let lags = method == habits.lagging_method || random.random_bool(habits.lag.0);
    let seen = &chain.blocks
        [..chain.blocks.len().saturating_sub(if lags { habits.lag.1 } else { 0 }).max(1)];
    let find = |name: &Value| match name.as_str() {
        Some("finalized") => seen.get(seen.len().saturating_sub(1 + chain.finality)),
        _ if let Ok(Quantity(number)) = from_value(name.clone()) => seen.get(number as usize),
        None if name.is_object() => {
            seen.iter().rfind(|block| json!(Hex(block.hash)) == name["blockHash"])
        }
        _ => seen.last(),
    };
    let at = |name| find(name).ok_or(refusal("header not found"));
    let data = || from_value::<Data>(parameters[0]["data"].clone()).unwrap().0;
    Ok(match method {
        "eth_chainId" => quantity(1),
        "eth_maxPriorityFeePerGas" => quantity(chain.tip_demanded),
        "eth_getBlockByNumber" => json!(find(&parameters[0]).map(|block| json!({
            "number": quantity(block.number),
            "hash": Hex(block.hash),
            "parentHash": Hex(block.parent),
            "timestamp": quantity(block.time),
            "baseFeePerGas": quantity(chain.base_fee),
        }))),
        "eth_getTransactionCount" => quantity(at(&parameters[1])?.counts[usize::from(account)]),
        "eth_call" if parameters[1] == "pending" && habits.shows_pending => {
            let (mut block, call) = (chain.head().clone(), data());
            let matters = |waiting: &&Transaction| match submitted(&waiting.data).unwrap().subject {
                Subject::Root { slot, .. } => call == abi::receipt(slot),
                Subject::Handover(_) => call == abi::newest_term(),
            };
            chain
                .pool
                .values()
                .filter(matters)
                .for_each(|waiting| _ = block.execute(&waiting.data));
            json!(Data(view(&block, &call)))
        }
        "eth_call" => json!(Data(view(at(&parameters[1])?, &data()))),
        "eth_estimateGas" if parameters[0]["from"].is_null() => quantity(27_000),
        "eth_estimateGas" => match at(&parameters[1])?.clone().execute(&data()) {
            Ok(()) => quantity(250_000),
            Err(_) if habits.omits_revert_data => return Err(refusal("reverted")),
            Err(why) => {
                let data = keccak(&[format!("{why:?}()").as_bytes()])[..4].to_vec();
                return Err(EthereumError::Refused { message: "reverted".into(), data });
            }
        },
        "eth_getTransactionReceipt" => {
            let Hex(hash) = from_value(parameters[0].clone()).unwrap();
            let found = seen
                .iter()
                .rev()
                .flat_map(|block| &block.transactions)
                .find(|(mined, _)| mined.hash == hash);
            json!(found.map(|(_, has_succeeded)| json!({
                "transactionHash": Hex(hash),
                "gasUsed": quantity(250_000),
                "status": quantity((*has_succeeded).into()),
            })))
        }
        "eth_sendRawTransaction" => {
            let transaction =
                Transaction::decode(account, &from_value::<Data>(parameters[0].clone()).unwrap().0);
            assert!(transaction.tip <= transaction.cap && transaction.cap <= crate::world::FEE_MAX);
            let hash = json!(Hex(transaction.hash));
            chain.offer(transaction).map_err(refusal)?;
            hash
        }
        _ => panic!("the model lacks {method}"),
    })
}

fn view(block: &Block, call: &[u8]) -> Vec<u8> {
    let Some(contract) = &block.contract else { return Vec::new() };
    if call == abi::newest_term() {
        let term = contract.newest_term();
        let numbers =
            [term.number, term.first_slot, term.expiry].into_iter().chain(block.first_term);
        return term.id().0.into_iter().chain(numbers.flat_map(word)).collect();
    }
    let slot = u64::from_be_bytes(*call.last_chunk().unwrap());
    if call == abi::receipt(slot) {
        return contract
            .receipt(slot)
            .map_or([[0; 32]; 2], |receipt| [receipt.root, receipt.anchor])
            .concat();
    }
    let proof = &call[100..][..call[99].into()];
    word(contract.verify_payload(PayloadProof::from_bytes(proof).unwrap().digest(), proof).into())
        .to_vec()
}
