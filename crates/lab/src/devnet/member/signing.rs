//! A member's part in settlement. Every node registers, and the honest ones run the ordinary signer.

use std::sync::Arc;

use larkspur_chain_view::state::NodeState;
use larkspur_devchain::ChainClient;
use larkspur_node::operator::{ChainFeed, Settling};
use larkspur_protocol::Machine;
use larkspur_runtime::{Handle, tasks};
use larkspur_settlement::SecretKey;
use larkspur_signers::{Desk, Signer};
use larkspur_store::{Folder, RealFolder};

use super::MemberConfig;
use crate::devnet::{Result, at, doing};
use crate::participants::{Participants, real_keys};

/// How fast a signer that has left the validator set reads blobs.
const LEAVERS_BITS_PER_S: u64 = 100_000_000;

/// Starts the part of `node`, and gives the state that its machine has to keep up to date.
pub(super) fn start(
    config: &MemberConfig,
    participants: &Participants,
    (node, seed): (u32, &[u8; 32]),
    machine: Handle<dyn Machine>,
) -> Result<NodeState> {
    let (network, chain) = (participants.chain().network, ChainClient(config.chain));
    let me = participants.contact(config.who).expect("a node has a contact").validator;
    let (state, key) = (NodeState::new(network.timing), SecretKey::from_seed(seed));
    let (desk, deciding) = (Desk::new(network, state.clone()), state.clone());
    let threads = tasks::runtime(Some(1)).map_err(doing("starting a thread"))?;
    let signer = Some((me, key.register(&network.chain, &real_keys(seed).public())));
    threads.spawn(chain.settle(Settling { desk: desk.clone(), signer, collects: false }));
    let following = chain.follow_decisions(move |decision| Ok(_ = deciding.decide(&decision)));
    following.map_err(doing("starting a thread"))?;
    if participants.population().is_honest(node) {
        let disk = config.data.disk(node);
        let folder: Arc<dyn Folder> = Arc::new(RealFolder::open(&disk).map_err(at(&disk))?);
        let (holdings, pledges) = (Arc::new(folder), disk.with_extension("signed"));
        let send_input = Arc::new(move |input| machine.input(input));
        let (keys, down_bits_per_s) = (vec![key], LEAVERS_BITS_PER_S);
        threads
            .spawn(Signer { desk, me, keys, send_input, holdings, down_bits_per_s, pledges }.run());
    }
    Ok(state)
}
