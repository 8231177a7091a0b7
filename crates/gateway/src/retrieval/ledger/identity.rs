//! Whether the archive is this gateway's own.
//!
//! A volume that is not mounted, or a mistyped location, looks like a new archive. So only an
//! operator's command gives an archive its identity, and a gateway notes in `data_dir` the first that it
//! sees. An archive with no identity, or without the mark of the noted one, is *foreign*. It takes no
//! put and denies no payload. The last hour is still copied into it, since the true one may be lost.
//!
//! Invariant: the identity that a run has taken for its own never changes.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::sleep;

use super::Ledger;
use crate::notebook::Notebook;
use crate::retrieval::archive::{Archive, ArchiveError};
use crate::retrieval::own::Own;

const NOTE: &str = "archive";
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// Why nothing may be confirmed into an archive, or denied by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum IdentityError {
    #[error(
        "`archive.location` is not this gateway's archive. Mount or restore that one, or run \
         `larkspurd adopt-archive` to go on with this one"
    )]
    Foreign,
    #[error("this gateway has yet to read its notes in `data_dir`; its log says why")]
    NoteUnread,
    #[error(transparent)]
    Archive(#[from] ArchiveError),
}

/// The state of the checks.
#[derive(Default)]
pub(super) struct Identity {
    /// How many checks have begun.
    begun: AtomicU64,
    /// The identity that this run has taken for its own.
    accepted: OnceLock<u64>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    known: Option<Known>,
    /// The number and the outcome of the latest check.
    latest: Option<(u64, Result<(), IdentityError>)>,
}

/// An archive as a gateway remembers it.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Known {
    identity: u64,
    origin: Option<u64>,
    /// The slot back to which its ledger has been filled. A backup may not go back as far.
    reach: Option<u64>,
}

impl Known {
    fn parse(text: &str) -> Option<Self> {
        let (identity, slots) = text.split_once('\n')?;
        let [origin, reach] = [0, 1].map(|line| slots.lines().nth(line)?.parse().ok());
        Some(Self { identity: identity.parse().ok()?, origin, reach })
    }

    fn text(self) -> String {
        let [origin, reach] = [self.origin, self.reach]
            .map(|slot| slot.map_or(String::new(), |slot| slot.to_string()));
        format!("{}\n{origin}\n{reach}", self.identity)
    }
}

/// Makes `archive` the own archive of the gateway with this `notebook`, which may be running.
///
/// The archive gets the identity that the gateway knows, so that its puts are still found in the last
/// hour's blobs. Only an operator may ask for this.
pub async fn adopt(archive: &Archive, notebook: &Notebook) -> Result<(), IdentityError> {
    let text = notebook.read(NOTE.into()).await.map_err(|_| IdentityError::NoteUnread)?;
    let known = Known::parse(&text);
    match known {
        Some(known) => archive.name(known.identity).await?,
        None => archive.name_if_new().await?,
    };
    if known.is_none() && !text.is_empty() {
        notebook.remove(NOTE.into()).saved().await.map_err(|_| IdentityError::NoteUnread)?;
    }
    Ok(())
}

impl Ledger {
    /// Succeeds if the archive is this gateway's own, by a read that begins after this call. Callers
    /// that wait together share one.
    pub async fn check_identity(&self) -> Result<(), IdentityError> {
        let Identity { begun, state, .. } = &self.identity;
        let earlier = begun.load(Ordering::SeqCst);
        let mut state = state.lock().await;
        if let Some((_, outcome)) = state.latest.filter(|(number, _)| *number >= earlier) {
            return outcome;
        }
        let number = begun.fetch_add(1, Ordering::SeqCst);
        let outcome = Box::pin(self.identify(&mut state)).await;
        state.latest = Some((number, outcome));
        match outcome {
            Ok(()) if self.archive.set_foreign(false) => {
                tracing::info!("the archive is in use again")
            }
            Err(error @ IdentityError::Foreign) if self.archive.set_foreign(true) => {
                tracing::error!(%error, "no put is confirmed, and no payload is denied");
            }
            _ => {}
        }
        outcome
    }

    /// The same, but the last check that the store answered will do. What is in memory rests on that one.
    pub(in crate::retrieval) async fn recall_identity(&self) -> Result<(), IdentityError> {
        match self.identity.accepted.get().is_some() && !self.archive.is_foreign() {
            true => Ok(()),
            false => self.check_identity().await,
        }
    }

    /// Waits until the archive has once been seen to be this gateway's own.
    pub async fn own(&self) -> Own {
        loop {
            if let Some(&identity) = self.identity.accepted.get() {
                return Own { identity, capacity: self.archive.network.capacity() };
            }
            if self.check_identity().await.is_err() {
                sleep(RETRY_AFTER).await;
            }
        }
    }

    /// The origin that this gateway has last seen its archive to have, in any run.
    pub(in crate::retrieval) async fn noted_origin(&self) -> Option<u64> {
        self.identity.state.lock().await.known?.origin
    }

    async fn identify(&self, state: &mut State) -> Result<(), IdentityError> {
        // Until the run has an archive, the operator may remove the note.
        if self.notebook.has_files() && self.identity.accepted.get().is_none() {
            let text = self.notebook.read(NOTE.into()).await;
            let text = text.map_err(|_| IdentityError::NoteUnread)?;
            state.known = Known::parse(&text);
            if state.known.is_none() && !text.is_empty() {
                return Err(IdentityError::Foreign);
            }
        }
        let noted = state.known.map(|known| known.identity);
        let named = match self.archive.identity().await {
            Ok(named) => named,
            Err(error @ ArchiveError::Unreachable) => return Err(error.into()),
            Err(_) => self.repair_identity(noted).await?,
        };
        let identity = noted.unwrap_or(named);
        if identity != named && !self.has_had(identity).await? {
            return Err(IdentityError::Foreign);
        }
        let known = state.known.unwrap_or(Known { identity, origin: None, reach: None });
        known.reach.into_iter().for_each(|slot| self.reach_back_to(slot));
        let origin = self.catalogue.borrow().origin.or(known.origin);
        let known = Known { identity, origin, reach: self.catalogue.borrow().filled_from() };
        if state.known.replace(known) != Some(known) {
            self.notebook.replace(NOTE.into(), known.text()).in_background();
        }
        self.identity.accepted.get_or_init(|| identity);
        Ok(())
    }

    /// Writes a lost or damaged identity again from its mark, which is the `noted` one if there is a note.
    async fn repair_identity(&self, noted: Option<u64>) -> Result<u64, IdentityError> {
        let marked = match noted {
            Some(noted) => self.has_had(noted).await?.then_some(noted),
            None => self.archive.identities().await?.pop_first(),
        };
        let named = self.archive.name(marked.ok_or(IdentityError::Foreign)?).await?;
        tracing::warn!("the archive had lost its identity, and has been mended");
        Ok(named)
    }

    async fn has_had(&self, identity: u64) -> Result<bool, ArchiveError> {
        match self.archive.mark(identity).await {
            Err(error @ ArchiveError::Unreachable) => Err(error),
            mark => Ok(mark != Err(ArchiveError::Missing)),
        }
    }

    /// Makes sure that this gateway's own archive has the mark by which it knows it.
    pub(in crate::retrieval) async fn keep_mark(&self) -> Result<(), IdentityError> {
        let Some(known) = self.identity.state.lock().await.known else { return Ok(()) };
        if self.archive.mark(known.identity).await.is_err() {
            // It may be missing because the volume has just been unmounted.
            self.check_identity().await?;
            self.archive.put_mark(known.identity).await?;
        }
        Ok(())
    }
}
