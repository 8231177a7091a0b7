//! Keeping the uplink for the protocol.
//!
//! discv5 answers whatever reaches it, with up to ten times as much if the asker has made a
//! handshake. So once it has sent its share, the kernel drops all that comes for it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use discv5::Discv5;
use larkspur_chain_view::state::NodeState;
use larkspur_runtime::system_time;
use tokio::time::sleep;

use super::service::Service;

/// What discovery may send while one slot is decided: enough for some handshakes and clock checks.
const WHILE_DECIDING_BYTES: f64 = 64e3;
/// The share of the uplink that it may take at other times.
const UPLINK_SHARE: f64 = 0.25;
/// What it may send at once at those times: the loads of two measurements of a link.
const BURST_BYTES: f64 = 1e6;
/// How often what it has sent is looked at.
const LOOK_EVERY: Duration = Duration::from_millis(25);

/// Meters `service` for ever.
pub(super) async fn run(service: Arc<Service>, state: NodeState, up_bits_per_s: u64) {
    let bytes_per_s = UPLINK_SHARE * up_bits_per_s as f64 / 8.0;
    let (mut credit, mut while_deciding) = (BURST_BYTES, 0.0);
    let (mut total, mut looked_at, mut is_deaf) = (0, Instant::now(), false);
    loop {
        sleep(LOOK_EVERY).await;
        let before = std::mem::replace(&mut total, Discv5::metrics().bytes_sent);
        let sent = total.wrapping_sub(before) as f64;
        let passed = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
        credit = BURST_BYTES.min(credit + bytes_per_s * passed.as_secs_f64()) - sent;
        let is_deciding = state.read(|snapshot| snapshot.schedule.is_deciding(system_time()));
        while_deciding = if is_deciding { while_deciding + sent } else { 0.0 };
        if is_deaf != (credit < 0.0 || while_deciding > WHILE_DECIDING_BYTES) {
            is_deaf = !is_deaf;
            service.set_deaf(is_deaf);
        }
    }
}
