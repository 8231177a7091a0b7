//! The engine's network, started afresh whenever the chain stands still.
//!
//! The engine dials each peer once. It never does so again after a connection is lost, and has no
//! call for it. So this actor stands in for its network, and replaces the real one to dial anew.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use malachite::config::ConsensusConfig;
use malachite::metrics::{Registry, SharedRegistry};
use malachite::spawn::spawn_network_actor;
use malachite::types::Keypair;
use malachite_engine::network::{Msg, NetworkEvent, NetworkRef, Subscriber};
use malachite_engine::util::output_port::{OutputPort, OutputPortSubscriberTrait};
use ractor::{Actor, ActorProcessingErr};

use super::{Borsh, Context};
use crate::types::Height;

/// How long the chain may stand still. A slot that has to be confirmed takes up to 21 s.
const REDIAL_AFTER: Duration = Duration::from_secs(30);

type Event = NetworkEvent<Context>;

/// The actor that the rest of the engine takes for its network.
pub struct Redialler {
    pub config: ConsensusConfig,
    pub identity: Keypair,
}

pub struct State {
    network: NetworkRef<Context>,
    subscribers: Vec<Shared>,
    /// The latest final block.
    tip: Height,
    /// When that came, or when the peers were last dialled if that is later.
    since: Instant,
}

impl Redialler {
    async fn dial(&self) -> eyre::Result<NetworkRef<Context>> {
        // Nobody reads these metrics, and a shared registry would grow with each network.
        let registry = SharedRegistry::new(Registry::default(), None);
        spawn_network_actor(&self.config, self.identity.clone(), &registry, Borsh).await
    }
}

#[ractor::async_trait]
impl Actor for Redialler {
    type Msg = Msg<Context>;
    type State = State;
    type Arguments = ();

    async fn pre_start(&self, _: NetworkRef<Context>, (): ()) -> Result<State, ActorProcessingErr> {
        let (network, since) = (self.dial().await?, Instant::now());
        Ok(State { network, subscribers: Vec::new(), tip: Height(0), since })
    }

    async fn handle(
        &self,
        _: NetworkRef<Context>,
        message: Self::Msg,
        state: &mut State,
    ) -> Result<(), ActorProcessingErr> {
        // The engine gives its status twice a second, which serves as the timer.
        if let Msg::BroadcastStatus(status) = &message {
            if std::mem::replace(&mut state.tip, status.tip_height) != state.tip {
                state.since = Instant::now();
            } else if state.since.elapsed() >= REDIAL_AFTER {
                tracing::warn!("no block has come, so all peers are dialled again");
                _ = state.network.stop_and_wait(None, Some(REDIAL_AFTER)).await;
                (state.network, state.since) = (self.dial().await?, Instant::now());
                for subscriber in &state.subscribers {
                    _ = state.network.cast(Msg::Subscribe(Box::new(subscriber.clone())));
                }
            }
        }
        let message = match message {
            Msg::Subscribe(subscriber) => {
                let shared = Shared(Arc::new(Mutex::new(subscriber)));
                state.subscribers.push(shared.clone());
                Msg::Subscribe(Box::new(shared))
            }
            other => other,
        };
        // A network that has failed loses messages, as any may, until it too is replaced.
        _ = state.network.cast(message);
        Ok(())
    }
}

/// A subscriber that can be given to one network after another.
#[derive(Clone)]
struct Shared(Arc<Mutex<Box<dyn Subscriber<Event>>>>);

impl Subscriber<Event> for Shared {
    fn send(&self, event: Event) {
        self.0.lock().expect("no subscriber panics").send(event);
    }
}

impl OutputPortSubscriberTrait<Event> for Shared {
    fn subscribe_to_port(&self, port: &OutputPort<Event>) {
        self.0.lock().expect("no subscriber panics").subscribe_to_port(port);
    }
}
