//! Starts Malachite, an implementation of Tendermint (Buchman, Kwon and Milosevic, 2018).
//!
//! The engine brings its own network (libp2p), write-ahead log and block sync. It asks the
//! application for everything else in [`HostMsg`]s, which [`Engine::requests`] delivers.

mod context;
mod log;
mod redial;
mod voter;

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use eyre::{Result, ensure};
use malachite::config::{ConsensusConfig, TransportProtocol, ValueSyncConfig};
use malachite::events::TxEvent;
use malachite::metrics::{Metrics, SharedRegistry};
use malachite::spawn;
use malachite::streaming::{StreamContent, StreamId, StreamMessage};
use malachite::types::codec::Codec;
use malachite::types::core::{Validity, ValueOrigin};
use malachite::types::{Keypair, ProposedValue};
use malachite_engine::host::{HostMsg, HostRef};
use malachite_engine::{consensus, network, sync};
use ractor::{Actor, ActorCell, ActorProcessingErr, ActorStatus};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

pub use self::context::{Context, Gossip, Proposal, Signer, Vote};
use self::log::Log;
use self::redial::Redialler;
pub use self::voter::Ballots;
use self::voter::Voter;
use crate::chain::Chain;
use crate::store::Store;
use crate::types::{Height, Number};

/// How long a round waits for its proposal. A proposer that is down costs a slot this much.
const PROPOSE_TIMEOUT: Duration = Duration::from_millis(1500);
/// How often peers say how far they are. It is how soon one that is behind finds out.
const STATUS_EVERY: Duration = Duration::from_millis(500);

/// A running engine.
pub struct Engine {
    /// What the engine asks of the application.
    pub requests: UnboundedReceiver<HostMsg<Context>>,
    consensus: consensus::ConsensusRef<Context>,
    network: network::NetworkRef<Context>,
    sync: sync::SyncRef<Context>,
    /// The rounds, the network, the sync and the log.
    parts: [ActorCell; 4],
}

impl Engine {
    /// Connects to `peers`, and keeps its write-ahead log in `folder`. Its votes go to `store`, from
    /// which `ballots` has the earlier ones.
    pub async fn start(
        chain: &Chain,
        me: Number,
        signer: Signer,
        (store, ballots): (Store, Ballots),
        folder: &Path,
        listen: SocketAddr,
        peers: &[SocketAddr],
    ) -> Result<Self> {
        let address = |it: &SocketAddr| {
            TransportProtocol::Tcp.multiaddr(&it.ip().to_string(), it.port().into())
        };
        let mut config = ConsensusConfig::default();
        config.p2p.listen_addr = address(&listen);
        config.p2p.persistent_peers =
            peers.iter().filter(|it| **it != listen).map(address).collect();
        config.timeouts.timeout_propose = PROPOSE_TIMEOUT;
        config.timeouts.timeout_prevote = PROPOSE_TIMEOUT / 3;
        config.timeouts.timeout_precommit = PROPOSE_TIMEOUT / 3;
        let syncing =
            ValueSyncConfig { status_update_interval: STATUS_EVERY, ..Default::default() };

        let (registry, (forward, requests)) = (SharedRegistry::global(), mpsc::unbounded_channel());
        let (host, _) = Actor::spawn(None, Forwarder(forward), ()).await?;
        // Every message is signed by a validator's own key, so the transport's key may be any.
        let identity = Keypair::generate_ed25519();
        let redialler = Redialler { config: config.clone(), identity };
        let (network, _) = Actor::spawn(None, redialler, ()).await?;
        let log = Log::open(folder, registry).await?;
        let voter = Voter { signer, ballots: ballots.into(), store, log: log.clone() };
        let sync =
            spawn::spawn_sync_actor(Context, network.clone(), host.clone(), &syncing, registry);
        let sync = sync.await?.expect("sync is enabled by default");
        let consensus = spawn::spawn_consensus_actor(
            chain.open_slot().slot,
            chain.validators().clone(),
            me,
            Context,
            config,
            &syncing,
            Box::new(voter),
            network.clone(),
            host,
            log.0.clone(),
            Some(sync.clone()),
            Metrics::register(registry),
            TxEvent::new(),
        );
        let consensus = consensus.await?;
        let parts = [consensus.get_cell(), network.get_cell(), sync.get_cell(), log.0.get_cell()];
        Ok(Self { requests, consensus, network, sync, parts })
    }

    /// Fails if a part of the engine has ended, as it does at a panic. The others would go on without it.
    pub fn check(&self) -> Result<()> {
        let has_ended = |part: &ActorCell| part.get_status() == ActorStatus::Stopped;
        ensure!(!self.parts.iter().any(has_ended), "a part of the engine has stopped");
        Ok(())
    }

    /// The actor that runs the rounds, for a test to end.
    #[cfg(test)]
    pub fn rounds(&self) -> ActorCell {
        self.consensus.get_cell()
    }

    /// Starts the rounds that decide the open slot.
    pub fn start_height(&self, chain: &Chain) -> Result<()> {
        let start = consensus::Msg::StartHeight(chain.open_slot().slot, chain.validators().clone());
        Ok(self.consensus.cast(start)?)
    }

    /// Lets peers fetch the blocks below `height`, long before the rounds at `height` start.
    pub fn advertise(&self, height: Height) -> Result<()> {
        Ok(self.sync.cast(sync::Msg::StartedHeight(height, false))?)
    }

    /// Asks again for the block at `height`, if a peer has it. The engine would wait for ever on an
    /// answer that it had put by and then found wrong, or that the application did not take.
    pub fn fetch_again(&self, height: Height) -> Result<()> {
        Ok(self.sync.cast(sync::Msg::StartedHeight(height, true))?)
    }

    /// Puts a valid proposal before the rounds.
    pub fn consider(&self, proposal: Proposal) -> Result<()> {
        let message =
            consensus::Msg::ReceivedProposedValue(proposal.into(), ValueOrigin::Consensus);
        Ok(self.consensus.cast(message)?)
    }

    /// Sends `gossip` to all peers.
    pub fn publish(&self, gossip: Gossip) -> Result<()> {
        let part = StreamMessage::new(StreamId::new(Bytes::new()), 0, StreamContent::Data(gossip));
        Ok(self.network.cast(network::Msg::PublishProposalPart(part))?)
    }
}

impl From<Proposal> for ProposedValue<Context> {
    fn from(Proposal { round, block, valid_round, proposer }: Proposal) -> Self {
        let (height, validity) = (block.height, Validity::Valid);
        Self { height, round, valid_round, proposer, value: block, validity }
    }
}

/// The actor that stands for the application. It only passes requests on.
struct Forwarder(UnboundedSender<HostMsg<Context>>);

#[ractor::async_trait]
impl Actor for Forwarder {
    type Msg = HostMsg<Context>;
    type State = ();
    type Arguments = ();

    async fn pre_start(&self, _: HostRef<Context>, (): ()) -> Result<(), ActorProcessingErr> {
        Ok(())
    }

    async fn handle(
        &self,
        _: HostRef<Context>,
        request: Self::Msg,
        (): &mut (),
    ) -> Result<(), ActorProcessingErr> {
        self.0.send(request).map_err(|_| "the application has stopped".into())
    }
}

/// The encoding of all that the engine sends or logs.
#[derive(Clone)]
struct Borsh;

impl<T: BorshSerialize + BorshDeserialize> Codec<T> for Borsh {
    type Error = io::Error;

    fn decode(&self, bytes: Bytes) -> io::Result<T> {
        borsh::from_slice(&bytes)
    }

    fn encode(&self, message: &T) -> io::Result<Bytes> {
        borsh::to_vec(message).map(Bytes::from)
    }
}
