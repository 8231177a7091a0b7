//! Stands between the engine and its write-ahead log, so that a restart replays all of a height.
//!
//! By itself Malachite 0.5 logs no proposal of another validator's. It drops the votes that arrived
//! before their height began, because it files them under the height before. And it goes on when the
//! log fails.

use std::path::Path;

use eyre::Result;
use malachite::consensus::WalEntry;
use malachite::metrics::SharedRegistry;
use malachite::spawn::spawn_wal_actor;
use malachite::types::ProposedValue;
use malachite_engine::wal::{Msg, WalRef};
use ractor::{Actor, ActorProcessingErr, call};

use super::Borsh;
use super::context::{Context, Proposal};
use crate::types::Height;

/// The actor that the engine takes for its log. It stops at the first write that fails.
#[derive(Clone)]
pub(super) struct Log(pub WalRef<Context>);

impl Log {
    /// Opens the log in `folder`.
    pub async fn open(folder: &Path, registry: &SharedRegistry) -> Result<Self> {
        let file = spawn_wal_actor(&Context, Borsh, folder, registry).await?;
        Ok(Self(Actor::spawn(None, Writer(file), ()).await?.0))
    }

    /// Logs `proposal` before whatever the engine logs next.
    pub fn append(&self, proposal: Proposal) {
        let (height, unheard) = (proposal.block.height, tokio::sync::oneshot::channel().0);
        // This fails only if the log has stopped, which ends the process.
        _ = self.0.cast(Msg::Append(
            height,
            WalEntry::ProposedValue(proposal.into()),
            unheard.into(),
        ));
    }
}

struct Writer(WalRef<Context>);

/// The height that the log is about, and the proposals that it has.
#[derive(Default)]
struct Logged {
    height: Height,
    proposals: Vec<ProposedValue<Context>>,
}

impl Logged {
    /// Notes `entry`, and says whether it is new. A replay offers each proposal again.
    fn note(&mut self, entry: &WalEntry<Context>) -> bool {
        let WalEntry::ProposedValue(proposal) = entry else { return true };
        let is_new = !self.proposals.contains(proposal);
        self.proposals.extend(is_new.then(|| proposal.clone()));
        is_new
    }
}

#[ractor::async_trait]
impl Actor for Writer {
    type Msg = Msg<Context>;
    type State = Logged;
    type Arguments = ();

    async fn pre_start(&self, _: WalRef<Context>, (): ()) -> Result<Logged, ActorProcessingErr> {
        Ok(Logged::default())
    }

    /// A reply can fail only if it is not awaited.
    async fn handle(
        &self,
        _: WalRef<Context>,
        request: Msg<Context>,
        logged: &mut Logged,
    ) -> Result<(), ActorProcessingErr> {
        match request {
            Msg::StartedHeight(height, reply_to) => {
                // Without a replay the validator may miss votes, and casts no wrong one.
                let entries = call!(self.0, Msg::StartedHeight, height)?;
                *logged = Logged { height, proposals: Vec::new() };
                for entry in entries.iter().flatten().flatten() {
                    logged.note(entry);
                }
                _ = reply_to.send(entries);
            }
            Msg::Append(_, entry, reply_to) => {
                if logged.note(&entry) {
                    call!(self.0, Msg::Append, logged.height, entry)??;
                }
                _ = reply_to.send(Ok(()));
            }
            Msg::Flush(reply_to) => {
                call!(self.0, Msg::Flush)??;
                _ = reply_to.send(Ok(()));
            }
            other => self.0.cast(other)?,
        }
        Ok(())
    }
}
