//! How a signer gets the blobs of slots whose validator set it is not in.
//!
//! A term outlasts its signers' time as validators, and peers forget a validator an hour after it has
//! left. So a leaver reads each blob from the custodians as a gateway does, which needs no key.

use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_chain_view::state::NodeState;
use larkspur_gateway::retrieval::custodians::{Custodians, Peers, ReadClass};
use larkspur_runtime::tasks;
use larkspur_settlement::{Hash, Listings};
use larkspur_wire::Decision;
use tokio::task::JoinHandle;

use crate::desk::Desk;
use crate::pacing::in_lull;

/// The reads of such blobs, by slot.
pub(crate) struct Reads {
    desk: Arc<Desk>,
    /// Where `custodians` finds its lists of peers. The node's own state has only those that are proven.
    lists: NodeState,
    custodians: Arc<Peers>,
    running: BTreeMap<u64, JoinHandle<Option<Hash>>>,
    roots: BTreeMap<u64, Hash>,
}

impl Reads {
    pub fn new(desk: Arc<Desk>, bits_per_s: u64) -> Self {
        let lists = NodeState::new(desk.network.timing);
        let custodians = Arc::new(Peers::new(desk.network, lists.clone(), bits_per_s));
        Self { desk, lists, custodians, running: BTreeMap::new(), roots: BTreeMap::new() }
    }

    /// The root of the blob of `slot`, if all of that has been read.
    pub fn root(&self, slot: u64) -> Option<Hash> {
        self.roots.get(&slot).copied()
    }

    pub fn is_running(&self, slot: u64) -> bool {
        self.running.contains_key(&slot)
    }

    /// Begins to read the blob that `decision` has accepted. The reader checks it against its header.
    pub fn start(&mut self, decision: Arc<Decision>) {
        let (desk, custodians, slot) =
            (self.desk.clone(), self.custodians.clone(), decision.info.slot);
        let mut lists = vec![desk.state.read(|snapshot| snapshot.peers.clone())];
        lists.extend(desk.state.unverified.lists());
        lists.retain(|list| !list.contacts().is_empty());
        let Some(first) = lists.first().cloned() else {
            return tracing::warn!(
                slot,
                "knows no peer from which to read the blob that it is to sign for"
            );
        };
        self.lists.update(|snapshot| (snapshot.peers, snapshot.peer_lists) = (first, lists));
        let read = async move {
            let (header, all) = (decision.header()?, 0..desk.network.capacity());
            let read = custodians.read(ReadClass::Put, &decision, all).await;
            let blob = read.inspect_err(
                |error| tracing::warn!(slot, %error, "cannot read the blob that it is to sign for"),
            );
            let (blob, version) = (blob.ok()?.bytes, decision.info.version());
            let root = move || Listings::of_blob(slot, version, header, &blob).root();
            Some(in_lull(&desk.state, root).await)
        };
        self.running.insert(slot, tasks::errand(read));
    }

    /// Takes in the reads that have ended, and forgets the slots before `first_slot`.
    pub async fn collect(&mut self, first_slot: u64) {
        for (slot, read) in
            Vec::from_iter(self.running.extract_if(.., |_, read| read.is_finished()))
        {
            self.roots.extend(read.await.ok().flatten().map(|root| (slot, root)));
        }
        self.roots = self.roots.split_off(&first_slot);
    }
}
