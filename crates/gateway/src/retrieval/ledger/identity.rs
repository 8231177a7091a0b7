//! Whether the archive is the one that this gateway's `data_dir` has known.
//!
//! A volume that is not mounted, or a mistyped location, looks like a new archive. Such a *foreign*
//! archive is still filled and repaired, since the true one may be lost. But no put is confirmed into
//! it, and no payload is denied by it, until the operator removes the note `archive` from `data_dir`.
//!
//! Invariant: a new archive gets an identity of its own before it gets an origin or a record. So one
//! that has those and no identity has lost just that, or is a backup from before there were any.
//!
//! A gateway with no notes gives a new identity to an archive that has lost its own. The others still
//! know that archive by the mark of the old one.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use futures_util::TryStreamExt;
use tokio::sync::Mutex;

use super::Ledger;
use crate::notebook::{Files, STAMP};
use crate::retrieval::archive::ArchiveError;

const NOTE: &str = "archive";
/// Stands for the archive of a note that is damaged.
const UNNAMED: Known = Known { identity: 0, origin: None, reach: None, is_stray: false };

/// Why nothing may be confirmed into an archive, or denied by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum IdentityError {
    #[error(
        "`archive.location` is not the archive that this gateway has used. Mount or restore that \
         one, or stop the gateway and remove `gateway/*/archive` from `data_dir` to go on with this one"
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
    /// Whether one has ended, other than for want of the store.
    has_looked: AtomicBool,
    has_passed: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    known: Option<Known>,
    /// What the note in `data_dir` says.
    noted: Option<Known>,
    /// The identity that this run has last taken for its own.
    accepted: Option<u64>,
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
    /// Whether this is an empty one that stood in for the gateway's own, whose identity was never noted.
    is_stray: bool,
}

impl Known {
    fn parse(text: &str) -> Option<Self> {
        let (identity, slots) = text.split_once('\n')?;
        let [origin, reach] = [0, 1].map(|line| slots.lines().nth(line)?.parse().ok());
        let (is_stray, identity) =
            (identity.starts_with("not "), identity.trim_start_matches("not "));
        Some(Self { identity: identity.parse().ok()?, origin, reach, is_stray })
    }

    fn text(self) -> String {
        let not = if self.is_stray { "not " } else { "" };
        let [origin, reach] = [self.origin, self.reach]
            .map(|slot| slot.map_or(String::new(), |slot| slot.to_string()));
        format!("{not}{}\n{origin}\n{reach}", self.identity)
    }
}

impl Ledger {
    /// Succeeds if the archive is this gateway's own, by a read that begins after this call. Callers
    /// that wait together share one.
    pub async fn check_identity(&self) -> Result<(), IdentityError> {
        let Identity { begun, has_looked, has_passed, state } = &self.identity;
        let earlier = begun.load(Ordering::SeqCst);
        let mut state = state.lock().await;
        if let Some((_, outcome)) = state.latest.filter(|(number, _)| *number >= earlier) {
            return outcome;
        }
        let number = begun.fetch_add(1, Ordering::SeqCst);
        let outcome = Box::pin(self.identify(&mut state)).await;
        state.latest = Some((number, outcome));
        has_looked.fetch_or(!matches!(outcome, Err(IdentityError::Archive(_))), Ordering::SeqCst);
        has_passed.fetch_or(outcome.is_ok(), Ordering::SeqCst);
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
        match self.identity.has_passed.load(Ordering::SeqCst) && !self.archive.is_foreign() {
            true => Ok(()),
            false => self.check_identity().await,
        }
    }

    /// Makes sure that a new archive has its identity, before a record is written to it.
    pub(super) async fn name_if_new(&self) -> Result<(), ArchiveError> {
        if !self.identity.has_looked.load(Ordering::SeqCst)
            && let Err(IdentityError::Archive(error)) = self.check_identity().await
        {
            return Err(error);
        }
        Ok(())
    }

    /// The identity of the archive, if the last check has found it to be this gateway's own, and that
    /// is noted durably.
    pub(crate) async fn own_identity(&self) -> Option<u64> {
        let known = {
            let state = self.identity.state.lock().await;
            state.latest?.1.ok().and(state.known)?
        };
        self.notebook.changes_to(NOTE.into()).saved().await.ok().map(|()| known.identity)
    }

    /// The origin that this gateway has last seen its archive to have, in any run.
    pub(in crate::retrieval) async fn noted_origin(&self) -> Option<u64> {
        self.identity.state.lock().await.known?.origin
    }

    async fn identify(&self, state: &mut State) -> Result<(), IdentityError> {
        // The operator may have removed the note.
        if self.notebook.has_files() && (state.known.is_none() || self.archive.is_foreign()) {
            let read = async {
                self.notebook.changes_to(NOTE.into()).saved_soon().await?;
                self.notebook.read(NOTE.into()).await
            };
            let text = read.await.map_err(|_| IdentityError::NoteUnread)?;
            state.noted = (!text.is_empty()).then(|| Known::parse(&text).unwrap_or(UNNAMED));
            state.known = state.noted;
        }
        let identity = match self.archive.identity().await {
            Ok(identity) => identity,
            Err(error @ ArchiveError::Unreachable) => return Err(error.into()),
            Err(error) => self.name_archive(state, error == ArchiveError::Missing).await?,
        };
        let known = state.known.unwrap_or(Known { identity, ..UNNAMED });
        let identity = match (known.is_stray, known.identity == identity) {
            (false, true) | (true, false) => identity,
            (false, false) if self.has_had(known.identity).await? => known.identity,
            _ => return Err(IdentityError::Foreign),
        };
        // Only a start reads the queue. This run would deny those puts, and overwrite them.
        if state.accepted.is_some_and(|accepted| accepted != identity)
            && let Some(key) = self.key()
            && self.archive.queue(key).may_have_files().await?
        {
            return Err(IdentityError::Foreign);
        }
        state.accepted = Some(identity);
        known.reach.into_iter().for_each(|slot| self.reach_back_to(slot));
        let origin = self.catalogue.borrow().origin.or(known.origin);
        let reach = self.catalogue.borrow().filled_from();
        self.remember(state, Known { identity, origin, reach, is_stray: false });
        Ok(())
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

    fn remember(&self, state: &mut State, known: Known) {
        state.known = Some(known);
        if state.noted.replace(known) != Some(known) {
            self.notebook.replace(NOTE.into(), known.text()).in_background();
        }
    }

    /// Names an archive whose identity `is_missing`, or is damaged. It gets the known one if it looks
    /// like the known archive.
    async fn name_archive(&self, state: &mut State, is_missing: bool) -> Result<u64, ArchiveError> {
        let archive = &self.archive;
        let origin = self.if_sound(true, || archive.origin()).await?;
        let has_records = async || {
            Ok::<_, ArchiveError>(Box::pin(archive.recorded_slots()).try_next().await?.is_some())
        };
        // After the first look, the records may be this gateway's own, in an archive that was emptied.
        let is_first_look = !self.identity.has_looked.load(Ordering::SeqCst);
        let mut identity = archive.draw();
        match (state.known.filter(|known| !known.is_stray), origin) {
            (Some(UNNAMED), _) => {}
            (Some(known), _) if self.has_had(known.identity).await? => identity = known.identity,
            (Some(known), Some(_)) if origin == known.origin => identity = known.identity,
            (Some(known), None) if !is_missing && !archive.is_foreign() => {
                identity = known.identity
            }
            (Some(known), None)
                if known.origin.is_none() && is_first_look && has_records().await? =>
            {
                identity = known.identity;
            }
            (None, None)
                if is_missing && self.is_newly_upgraded().await && !has_records().await? =>
            {
                let identity = archive.name(identity).await?;
                self.remember(state, Known { identity, is_stray: true, ..UNNAMED });
                return Ok(identity);
            }
            _ => {}
        }
        let named = archive.name(identity).await?;
        if state.known.is_some_and(|known| known.identity == named) {
            tracing::warn!("the archive had lost its identity, and has been mended");
        }
        Ok(named)
    }

    /// Whether `data_dir` shows that a version which noted no identity has archived something. If it
    /// has a stamp, the identity was noted, and the operator has removed it.
    async fn is_newly_upgraded(&self) -> bool {
        let is_unstamped =
            |files: &dyn Files| !files.read(STAMP).is_ok_and(|text| !text.is_empty());
        let look =
            move |files: &dyn Files| Ok(is_unstamped(files) && !files.list("receipts")?.is_empty());
        self.notebook.work(look).await == Ok(true)
    }
}
