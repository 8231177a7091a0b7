//! Batches that are older than the contract which the configuration names for them.

use super::*;

/// A node with the state of old blocks. In that of the batch, the contract `is_deployed` or not.
pub(super) struct OldState {
    pub is_deployed: bool,
}

impl Transport for OldState {
    fn request(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> Pin<Box<dyn Future<Output = Result<Value, EthereumError>> + Send + '_>> {
        Box::pin(async move {
            if method == "eth_call" && parameters[1]["blockHash"] == json!(Hex([7; 32])) {
                return Ok(json!(Data(vec![0; if self.is_deployed { 64 } else { 0 }])));
            }
            // The batch is in block 7, and its anchor is block 2. Any contract may have taken its root.
            let number = [2, 7].into_iter().find(|&number| {
                [json!(Hex([number; 32])), json!(format!("{number:#x}"))].contains(&parameters[0])
            });
            let mut answer = settled().request(method, parameters).await?;
            if method.starts_with("eth_getBlock") {
                let number = number.unwrap_or(9);
                answer["number"] = json!(format!("{number:#x}"));
                answer["hash"] = json!(Hex([number; 32]));
                answer["logsBloom"] = json!(Hex([255; 256]));
            }
            Ok(answer)
        })
    }
}

#[tokio::test]
async fn a_contract_empties_no_batch_of_another_from_before_its_deployment() {
    let certificate = NitroCertificate { anchor: [2; 32], proof: proof() };
    let judge = async |is_deployed| {
        let (address, ethereum) = (Hex([3; 20]), Ethereum(Arc::new(OldState { is_deployed })));
        let new = Contract { address, ethereum, earlier: Some(Vec::new()), ..settled().contract() };
        new.judge(&certificate, [7; 32]).await
    };
    assert_eq!(judge(true).await, Ok(false), "a poster's own contract must stall no node");
    let judged = judge(false).await;
    assert!(matches!(judged, Err(Failure::NotNow(why)) if why.contains("earlier")), "{judged:?}");
}
