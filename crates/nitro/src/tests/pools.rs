//! A URL at which some calls fail, or reach a node that is behind or on another fork.

use std::sync::atomic::AtomicU32;

use futures_util::future::BoxFuture;

use super::deployments::OldState;
use super::*;

/// Two nodes behind one URL.
struct Mixed<T> {
    sound: Box<dyn Transport>,
    faulty: T,
    /// A bit for each coming request, the lowest first, which is set if the faulty node takes it.
    faults: AtomicU32,
}

impl<T: Transport> Mixed<T> {
    fn new(sound: impl Transport + 'static, faulty: T, faults: u32) -> Self {
        Self { sound: Box::new(sound), faulty, faults: faults.into() }
    }

    fn next(&self) -> &dyn Transport {
        let faults = self.faults.load(Ordering::Relaxed);
        self.faults.store(faults >> 1, Ordering::Relaxed);
        if faults & 1 == 1 { &self.faulty } else { &*self.sound }
    }
}

impl<T: Transport> Transport for Mixed<T> {
    fn request(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> BoxFuture<'_, Result<Value, EthereumError>> {
        self.next().request(method, parameters)
    }

    fn batch(
        &self,
        calls: Vec<(&'static str, Value)>,
    ) -> BoxFuture<'_, Result<Vec<Value>, EthereumError>> {
        self.next().batch(calls)
    }
}

/// A node that answers as this function does.
struct Node<F>(F);

impl<F> Transport for Node<F>
where
    F: Fn(&'static str, Value) -> BoxFuture<'static, Result<Value, EthereumError>> + Send + Sync,
{
    fn request(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> BoxFuture<'_, Result<Value, EthereumError>> {
        self.0(method, parameters)
    }
}

/// The chain in which the configured contract is newer than the batch.
const CHAIN: OldState = OldState { is_deployed: false };

fn refusal() -> EthereumError {
    EthereumError::Refused { message: "no".into(), data: Vec::new() }
}

fn refusing() -> impl Transport {
    Node(|_, _| Box::pin(async { Err(refusal()) }) as BoxFuture<_>)
}

/// A node of `CHAIN` that has only its first block.
fn lagging() -> impl Transport {
    Node(|method, parameters: Value| {
        Box::pin(async move {
            match method {
                "eth_call" => Err(refusal()),
                _ if parameters[0] == "0x0" => CHAIN.request(method, parameters).await,
                _ => Ok(Value::Null),
            }
        }) as BoxFuture<_>
    })
}

/// The verdict on a batch of a contract that `earlier` omits. The contract at `address` has another anchor, or none.
async fn judge(
    node: impl Transport + 'static,
    address: Hex<20>,
    earlier: Option<Vec<Earlier>>,
) -> Result<bool, Failure> {
    let ethereum = Ethereum(Arc::new(node));
    let contract = Contract { ethereum, address, earlier, ..settled().contract() };
    let anchor = if address == CONTRACT { [9; 32] } else { [2; 32] };
    contract.judge(&NitroCertificate { anchor, proof: proof() }, [7; 32]).await
}

const NEW: Hex<20> = Hex([3; 20]);

#[tokio::test(start_paused = true)]
async fn a_lagging_node_empties_no_batch() {
    for faults in 0..1 << 12 {
        for (address, earlier) in [(NEW, None), (NEW, Some(vec![])), (CONTRACT, Some(vec![]))] {
            let judged = judge(Mixed::new(CHAIN, lagging(), faults), address, earlier).await;
            assert!(matches!(judged, Err(Failure::NotNow(_))), "{faults:b}: {judged:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refused_calls_empty_no_batch() {
    // Each mixture of the first calls, an outage that begins at any call, and a pool that takes turns.
    let outages = (0..32).map(|first| u32::MAX << first);
    let turns = (0..16).map(|first| 0x5555_5555 << first);
    for faults in (0..1 << 12).chain(outages).chain(turns) {
        let judged = judge(Mixed::new(CHAIN, refusing(), faults), NEW, Some(Vec::new())).await;
        assert!(matches!(judged, Err(Failure::NotNow(_))), "{faults:b}: {judged:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_poster_stalls_no_node_that_has_dropped_old_state() {
    let pruned = Node(|method, parameters: Value| {
        Box::pin(async move {
            match parameters[1]["blockHash"] == json!(Hex([7; 32])) {
                true => Err(refusal()),
                false => CHAIN.request(method, parameters).await,
            }
        }) as BoxFuture<_>
    });
    assert_eq!(judge(pruned, NEW, Some(Vec::new())).await, Ok(false));
}

#[tokio::test(start_paused = true)]
async fn a_lagging_node_proves_no_true_root_invalid() {
    let certificate = NitroCertificate { anchor: [2; 32], proof: proof() };
    let ahead = Model { head_time: unix_s() + 3600, ..settled() };
    for faults in 0..1 << 8 {
        // Its head is block 8, which lacks the root. Either node has that block's state.
        let node = |is_behind: bool| {
            Node(move |method, parameters: Value| {
                Box::pin(async move {
                    let is_relayed = match parameters[1].get("blockHash") {
                        Some(hash) => *hash == json!(Hex([9; 32])),
                        None => !is_behind,
                    };
                    let mut answer =
                        Model { is_relayed, ..ahead }.request(method, parameters).await?;
                    if is_behind && method == "eth_getBlockByNumber" {
                        answer["hash"] = json!(Hex([8; 32]));
                        answer["timestamp"] = json!(format!("{:#x}", unix_s() - 20));
                    }
                    Ok(answer)
                }) as BoxFuture<_>
            })
        };
        let ethereum = Ethereum(Arc::new(Mixed::new(node(false), node(true), faults)));
        let contract = Contract { ethereum, earlier: Some(Vec::new()), ..ahead.contract() };
        assert_eq!(is_valid_now(&ahead, &contract, &certificate).await, Ok(true), "{faults:b}");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug settlement-48: BROKEN: a pool that splits a request empties a batch"]
async fn a_pool_that_splits_requests_empties_no_batch() {
    let splitting = Node(|method, parameters: Value| {
        Box::pin(async move {
            match parameters[0] == json!(Hex([2; 32])) {
                true => lagging().request(method, parameters).await,
                false => CHAIN.request(method, parameters).await,
            }
        }) as BoxFuture<_>
    });
    let judged = judge(splitting, NEW, None).await;
    assert!(judged != Ok(false), "BROKEN: a pool that splits a request empties a batch");
}

/// A node that left the chain before the batch's anchor. It has a block of every number, and no receipt.
fn forked() -> impl Transport {
    Node(|method, parameters: Value| {
        Box::pin(async move {
            let own = json!(Hex([6; 32]));
            let is_foreign = |hash: &Value| *hash != own;
            match method {
                "eth_call" if parameters[1].get("blockHash").is_some_and(is_foreign) => {
                    Err(refusal())
                }
                "eth_call" => Ok(json!(Data(vec![0; 64]))),
                "eth_getBlockByHash" if is_foreign(&parameters[0]) => Ok(Value::Null),
                _ => {
                    let mut block = CHAIN.request(method, parameters).await?;
                    block["hash"] = own;
                    Ok(block)
                }
            }
        }) as BoxFuture<_>
    })
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug settlement-51: BROKEN: a fork's final block empties a batch"]
async fn a_forked_node_empties_no_batch_of_a_listed_contract() {
    let certificate = NitroCertificate { anchor: [2; 32], proof: proof() };
    let judge = async |faults| {
        let ethereum = Ethereum(Arc::new(Mixed::new(settled(), forked(), faults)));
        let contract = Contract { ethereum, earlier: Some(Vec::new()), ..settled().contract() };
        contract.judge(&certificate, [9; 32]).await
    };
    assert_eq!(judge(0).await, Ok(true), "the control failed");
    for faults in 1..1 << 8 {
        let judged = judge(faults).await;
        assert!(judged != Ok(false), "BROKEN: a fork's final block empties a batch: {faults:b}");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug settlement-51: BROKEN: a fork's history empties a batch"]
async fn a_forked_node_empties_no_batch_of_an_unlisted_contract() {
    let control = judge(CHAIN, NEW, None).await;
    assert!(matches!(control, Err(Failure::NotNow(_))), "the control failed: {control:?}");
    for faults in 1..1 << 12 {
        let judged = judge(Mixed::new(CHAIN, forked(), faults), NEW, None).await;
        assert!(judged != Ok(false), "BROKEN: a fork's history empties a batch: {faults:b}");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug settlement-52: BROKEN: an outage of old state empties a batch"]
async fn an_outage_of_old_state_empties_no_batch() {
    let judge_after = async |outage| {
        let ends = Instant::now() + outage;
        let provider = Node(move |method, parameters: Value| {
            Box::pin(async move {
                match parameters[1]["blockHash"] == json!(Hex([7; 32])) && Instant::now() < ends {
                    true => Err(EthereumError::Unreachable("503".into())),
                    false => CHAIN.request(method, parameters).await,
                }
            }) as BoxFuture<_>
        });
        judge(provider, NEW, Some(Vec::new())).await
    };
    let control = judge_after(Duration::from_millis(500)).await;
    assert!(matches!(control, Err(Failure::NotNow(_))), "the control failed: {control:?}");
    let judged = judge_after(Duration::from_mins(1)).await;
    assert!(judged != Ok(false), "BROKEN: an outage of old state empties a batch");
}
