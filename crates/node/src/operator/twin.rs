//! Ending a node that has a *twin*: an older process that follows the chain as the same validator.

use std::time::Duration;

use larkspur_chain_view::state::NodeState;
use larkspur_protocol::{Endpoint, Node};
use larkspur_runtime::Handle;
use larkspur_store::Sealer;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::error::InvalidSetting;

/// How often the machine is asked whether it has found one.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// Waits until `node` must give way, and gives the reason with which its process is to end.
pub(super) async fn give_way(
    node: Handle<Endpoint<Node>>,
    sealer: Sealer,
    state: NodeState,
) -> InvalidSetting {
    state.wait_for(|snapshot| snapshot.outlook).await;
    while !block_in_place(|| node.ask(|node, _| node.role().must_give_way())).unwrap_or(false) {
        sleep(ASK_EVERY).await;
    }
    // The announced slots are the twin's. A supervisor may restart this process at once, and that
    // run would otherwise take them over and claim them.
    if let Some(slot) = state.read(|snapshot| snapshot.schedule.slots.keys().next_back().copied()) {
        sealer.close(slot);
    }
    let advice = "run one process for a validator, and to move a node stop the old one first";
    InvalidSetting::new("key_file", format!("another node has this key; {advice}"))
}
